//! The known issues agree with the journal.

use std::fs;
use std::path::Path;

use crate::in_tree;

#[test]
fn the_known_issues_list_every_open_bug_and_no_other() {
    let list = fs::read_to_string(in_tree("docs/known-issues.md")).unwrap();
    for page in fs::read_dir(in_tree("journal/bugs")).unwrap().map(Result::unwrap) {
        let is_open = fs::read_to_string(page.path()).unwrap().contains("**This bug is open.**");
        let name = page.file_name().into_string().unwrap();
        assert_eq!(list.contains(&name), is_open, "the known issues and the journal disagree about {name}");
    }
}

#[test]
fn every_known_issue_links_a_test_that_is_expected_to_fail() {
    let list = fs::read_to_string(in_tree("docs/known-issues.md")).unwrap();
    let cases: toml::Table =
        fs::read_to_string(in_tree("testing/cases/cases.toml")).unwrap().parse().unwrap();
    let failing = cases.values().filter(|case| case.get("fails_with").is_some());
    let scripts = Vec::from_iter(failing.filter_map(|case| case["script"].as_str()?.split(' ').next()));
    let rows = Vec::from_iter(list.lines().filter(|line| line.starts_with("| [")));
    assert!(!rows.is_empty());
    for row in rows {
        let bug = row.split(" | ").next().unwrap();
        let link = bug.split_once("[test](../").and_then(|it| it.1.split(')').next());
        let path = link.unwrap_or_else(|| panic!("this links no test: {bug}"));
        let is_expected = match path.strip_prefix("testing/cases/") {
            Some(script) => scripts.contains(&script),
            None => has_known_issue(&in_tree(path)),
        };
        assert!(is_expected, "this links no test that is expected to fail: {bug}");
    }
}

fn has_known_issue(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut files) => files.any(|file| has_known_issue(&file.unwrap().path())),
        Err(_) => fs::read_to_string(path).unwrap().contains("fn known_issue_"),
    }
}
