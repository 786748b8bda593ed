//! The known issues agree with the journal.

use std::fs;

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
