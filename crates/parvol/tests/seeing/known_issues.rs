//! The README's known issues agree with the journal.

use std::fs;

use crate::in_tree;

#[test]
fn the_readme_lists_every_open_bug_and_no_other() {
    let readme = fs::read_to_string(in_tree("README.md")).unwrap();
    for page in fs::read_dir(in_tree("journal/bugs")).unwrap().map(Result::unwrap) {
        let is_open = fs::read_to_string(page.path()).unwrap().contains("**This bug is open.**");
        let name = page.file_name().into_string().unwrap();
        assert_eq!(readme.contains(&name), is_open, "the README and the journal disagree about {name}");
    }
}
