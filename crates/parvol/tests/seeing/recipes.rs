//! Pages of the manual, run as they are written.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::kill_process_group;
use tempfile::TempDir;

use crate::harness::{LIMIT, PARVOL, Process, Signal, as_root, free_port, succeed};
use crate::in_tree;

#[test]
fn every_recipe_works_as_written() {
    run_page("docs/operate.md");
}

#[test]
fn the_recipes_for_snapshots_work_as_written() {
    run_page("docs/snapshots.md");
}

#[test]
fn the_recipes_for_backups_work_as_written() {
    // The database's user must reach its programs and its data, and may not be able to enter this tree.
    let dir = tempfile::Builder::new()
        .prefix("parvol-recipes-")
        .permissions(Permissions::from_mode(0o755))
        .tempdir()
        .unwrap();
    let (packages, bin) = (dir.path().join("postgresql"), dir.path().join("bin"));
    succeed(Command::new("cp").arg("-aH").arg(in_tree("target/debian/postgresql")).arg(&packages));
    let version = packages.join("usr/lib/postgresql").read_dir().unwrap().next().unwrap().unwrap().path();
    let libraries = packages.join(format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH));
    fs::create_dir(&bin).unwrap();
    for name in ["initdb", "pg_ctl", "pgbench", "psql"] {
        let (libraries, version) = (libraries.display(), version.display());
        let script =
            format!("#!/bin/sh\nLC_ALL=C LD_LIBRARY_PATH={libraries} exec {version}/bin/{name} \"$@\"\n");
        fs::write(bin.join(name), script).unwrap();
        fs::set_permissions(bin.join(name), Permissions::from_mode(0o755)).unwrap();
    }
    run_page_in("docs/backups.md", &dir);
}

fn run_page(page: &str) {
    run_page_in(
        page,
        &tempfile::Builder::new().prefix("recipes-").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
    );
}

/// The directory's `bin` is on the `PATH`.
fn run_page_in(page: &str, dir: &TempDir) {
    let page = fs::read_to_string(in_tree(page)).unwrap();
    let recipes: Vec<_> =
        page.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect();
    assert_eq!(page.matches("```").count(), 2 * recipes.len(), "a block is not marked as a shell's");
    let steps = recipes.iter().enumerate().map(|(number, recipe)| format!("{recipe}echo > done-{number}\n"));
    let script = steps.collect::<String>();

    let (programs, bin) = (Path::new(PARVOL).parent().unwrap(), dir.path().join("bin"));
    let path = format!("{}:{}:{}", programs.display(), bin.display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-euxc", &script]).current_dir(dir).process_group(0);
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
    kill_databases_in(dir.path());
    kill_parvol_in(dir.path());
    bash.wait();
    kill_process_group(bash.pid(), Signal::KILL).ok();
    // A recipe that fails may leave its file system mounted.
    let mounts = ["mnt", "old", "mnt/db", "mnt/staging", "mnt/restored"];
    as_root("umount").arg("--lazy").args(mounts.map(|it| dir.path().join(it))).output().unwrap();
    assert!(done == recipes.len(), "{}\nthis did not end well:\n{}", bash.log(), recipes[done]);
}

/// Kills every parvol that was started in this directory. A mount runs as root, out of reach of an ordinary user's
/// signals. Left without its cluster, it would wait for ever to unmount, and so would every `sync` on the machine.
fn kill_parvol_in(dir: &Path) {
    let script = r#"cd /proc; for id in [0-9]*; do [ $id/cwd -ef "$1" ] && [ $id/exe -ef "$2" ] && kill -KILL $id; done"#;
    as_root("sh").args(["-c", script, "sh"]).arg(dir).arg(PARVOL).output().unwrap();
}

/// Kills every process of the copy of PostgreSQL in this directory, which `pg_ctl` starts in sessions of their own.
fn kill_databases_in(dir: &Path) {
    let script = r#"cd /proc; for id in [0-9]*; do [ $id/exe -ef "$1"/postgresql/usr/lib/postgresql/*/bin/postgres ] && kill -KILL $id; done"#;
    as_root("sh").args(["-c", script, "sh"]).arg(dir).output().unwrap();
}
