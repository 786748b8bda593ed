//! Pages of the manual, run as they are written. Each has a script in `recipes/`, which causes the faults that its
//! blocks cure.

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
    run_page("operate");
}

#[test]
fn the_recipes_for_volumes_work_as_written() {
    run_page("volumes");
}

#[test]
fn the_recipes_for_snapshots_work_as_written() {
    run_with_postgresql("snapshots", "");
}

#[test]
fn the_recipes_for_snapshots_work_with_the_log_on_a_second_volume() {
    run_with_postgresql("snapshots", "orders-wal");
}

#[test]
fn the_recipes_for_upgrading_work_as_written() {
    run_page("upgrading");
}

#[test]
fn the_recipes_for_a_first_postgresql_work_as_written() {
    run_with_postgresql("postgresql", "");
}

#[test]
fn the_recipe_for_debians_unit_works_as_written() {
    run_with_postgresql("databases", "");
}

#[test]
fn the_recipes_for_backups_work_as_written() {
    run_with_postgresql("backups", "");
}

#[test]
fn the_recipes_for_backups_work_with_the_log_on_a_second_volume() {
    run_with_postgresql("backups", "orders-wal");
}

#[test]
fn a_second_paste_keeps_a_key_and_a_member_of_etcd() {
    run_page("second-paste");
}

/// Runs as root, as the blocks for a database's host do. An empty `log_volume` keeps the log with the data.
fn run_with_postgresql(page: &str, log_volume: &str) {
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
    for name in ["initdb", "pg_ctl", "pg_isready", "pgbench", "postgres", "psql"] {
        let (libraries, version) = (libraries.display(), version.display());
        let script =
            format!("#!/bin/sh\nLC_ALL=C LD_LIBRARY_PATH={libraries} exec {version}/bin/{name} \"$@\"\n");
        fs::write(bin.join(name), script).unwrap();
        fs::set_permissions(bin.join(name), Permissions::from_mode(0o755)).unwrap();
    }
    let outcome = run_page_in(page, &dir, as_root("env").arg(format!("LOG_VOLUME={log_volume}")));
    as_root("rm").args(["-rf", "--one-file-system"]).arg(dir.path()).output().unwrap();
    outcome.unwrap_or_else(|log| panic!("{log}"));
}

fn run_page(page: &str) {
    let dir = tempfile::Builder::new().prefix("recipes-").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    run_page_in(page, &dir, &mut Command::new("env")).unwrap_or_else(|log| panic!("{log}"));
}

/// Has `env` run the script, with the directory's `bin` on the `PATH`. A failure gives the script's log.
fn run_page_in(page: &str, dir: &TempDir, env: &mut Command) -> Result<(), String> {
    let script = in_tree(&format!("crates/parvol/tests/seeing/recipes/{page}.sh"));
    let (programs, bin) = (Path::new(PARVOL).parent().unwrap(), dir.path().join("bin"));
    let path = std::env::var("PATH").unwrap();
    env.arg(format!("PATH={}:{}:{path}:/usr/sbin:/sbin", programs.display(), bin.display()));
    env.arg(format!("PORT={}", free_port())).arg("bash").arg(script).current_dir(dir).process_group(0);
    let mut bash = Process::spawn(env, dir.path().join("log"));
    let (mut step, mut start) = (0, Instant::now());
    while bash.is_running() && start.elapsed() < LIMIT {
        if dir.path().join(format!("step-{step}")).exists() {
            (step, start) = (step + 1, Instant::now());
        }
        thread::sleep(Duration::from_millis(20));
    }
    let passed = dir.path().join("passed").exists();
    kill_process_group(bash.pid(), Signal::TERM).ok();
    kill_databases_in(dir.path());
    kill_parvol_in(dir.path());
    bash.wait();
    kill_process_group(bash.pid(), Signal::KILL).ok();
    // A recipe that fails may leave its file system mounted.
    let mounts = dir.path().join("srv").read_dir().unwrap().map(|entry| entry.unwrap().path());
    as_root("umount").arg("--lazy").args(mounts).output().unwrap();
    if passed { Ok(()) } else { Err(bash.log()) }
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
