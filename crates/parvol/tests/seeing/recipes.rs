//! Pages of the manual, run as they are written.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::kill_process_group;

use crate::harness::{LIMIT, PARVOL, Process, Signal, as_root, free_port};
use crate::in_tree;

#[test]
fn every_recipe_works_as_written() {
    run_page("docs/operate.md");
}

#[test]
fn the_recipes_for_snapshots_work_as_written() {
    run_page("docs/snapshots.md");
}

fn run_page(page: &str) {
    let page = fs::read_to_string(in_tree(page)).unwrap();
    let recipes: Vec<_> =
        page.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect();
    assert_eq!(page.matches("```").count(), 2 * recipes.len(), "a block is not marked as a shell's");
    let steps = recipes.iter().enumerate().map(|(number, recipe)| format!("{recipe}echo > done-{number}\n"));
    let script = steps.collect::<String>();

    let dir = tempfile::Builder::new().prefix("recipes-").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path =
        format!("{}:{}", Path::new(PARVOL).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-euxc", &script]).current_dir(&dir).process_group(0);
    let mut bash =
        Process::spawn(bash.env("PATH", path).env("PORT", free_port().to_string()), dir.path().join("log"));
    let is_done = |number: &usize| {
        let (start, mark) = (Instant::now(), dir.path().join(format!("done-{number}")));
        while !mark.exists() && bash.is_running() && start.elapsed() < LIMIT {
            thread::sleep(Duration::from_millis(20));
        }
        mark.exists()
    };
    let done = (0..recipes.len()).take_while(is_done).count();
    kill_process_group(bash.pid(), Signal::TERM).ok();
    kill_parvol_in(dir.path());
    bash.wait();
    kill_process_group(bash.pid(), Signal::KILL).ok();
    // A recipe that fails may leave its file system mounted.
    as_root("umount").arg("--lazy").args(["mnt", "old"].map(|it| dir.path().join(it))).output().unwrap();
    assert!(done == recipes.len(), "{}\nthis did not end well:\n{}", bash.log(), recipes[done]);
}

/// Kills every parvol that was started in this directory. A mount runs as root, out of reach of an ordinary user's
/// signals. Left without its cluster, it would wait for ever to unmount, and so would every `sync` on the machine.
fn kill_parvol_in(dir: &Path) {
    let script = r#"cd /proc; for id in [0-9]*; do [ $id/cwd -ef "$1" ] && [ $id/exe -ef "$2" ] && kill -KILL $id; done"#;
    as_root("sh").args(["-c", script, "sh"]).arg(dir).arg(PARVOL).output().unwrap();
}
