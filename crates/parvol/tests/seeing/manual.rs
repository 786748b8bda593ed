//! The manual's links lead somewhere, and it leaves out no page and no alert.

use std::fs;
use std::path::{Path, PathBuf};

use crate::in_tree;

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap()
}

fn pages() -> impl Iterator<Item = PathBuf> {
    let entries = ["docs", "docs/internals"].into_iter().flat_map(|it| fs::read_dir(in_tree(it)).unwrap());
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some_and(|it| it == "md"))
}

fn has_anchor(page: &Path, anchor: &str) -> bool {
    read(page).lines().filter(|line| line.starts_with('#')).any(|heading| {
        let name = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        name.replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), "") == anchor
    })
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    for page in pages().chain(["README.md", "CHANGELOG.md"].map(in_tree)) {
        let text = read(&page);
        let links = text.split("](").skip(1).map(|rest| rest.split(')').next().unwrap());
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !(target.exists() && (anchor.is_empty() || has_anchor(&target, anchor))) {
                broken.push(format!("{}: {link}", page.file_name().unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_alert_has_a_remedy() {
    let (rules, page) = (read(in_tree("monitoring/alerts.yml")), read(in_tree("docs/troubleshooting.md")));
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(page.contains(&format!("`{alert}`")), "{alert} has no remedy");
    }
}

#[test]
fn the_readme_leads_to_every_page() {
    let readme = read(in_tree("README.md"));
    for page in pages() {
        let link = format!("(docs/{})", page.strip_prefix(in_tree("docs")).unwrap().display());
        assert!(readme.contains(&link), "the README lacks {link}");
    }
}
