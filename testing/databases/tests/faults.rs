//! A short form of `make faults-databases`. It uses the `parvol` that `cargo test --workspace` builds.

use std::process::Command;

/// Whether it passed, and what it said.
fn faults(arguments: &str) -> (bool, String) {
    databases(&format!("faults --rounds 1 {arguments}"))
}

fn databases(arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_parvol-databases"));
    command.args(arguments.split_whitespace()).args("--engine postgresql --mib 32 --clients 2".split(' '));
    command.args(["--dir", env!("CARGO_TARGET_TMPDIR")]);
    let output = command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).output().unwrap();
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

#[test]
fn postgresql_keeps_every_confirmed_commit_when_leaders_and_then_its_host_die() {
    let (passed, said) = faults("");
    assert!(passed, "{said}");
}

#[test]
fn commits_that_were_confirmed_too_early_are_missed() {
    let (passed, said) = faults("--careless");
    assert!(!passed && said.contains("commits are lost"), "{said}");
}

#[test]
fn postgresql_starts_from_a_snapshot_taken_under_pgbench_with_every_earlier_commit() {
    let (passed, said) = databases("snapshot");
    assert!(passed, "{said}");
}
