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

/// `make crates` builds it beforehand, so that the compiler does not slow the other tests.
fn other_version(name: &str) -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-version");
    let built = Command::new(script).arg(name).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    format!("target/versions/parvol-{name}")
}

#[test]
fn postgresql_commits_all_through_a_rolling_upgrade_to_a_further_level() {
    let (passed, said) = databases(&format!("upgrade-to {}", other_version("next")));
    assert!(passed, "{said}");
}

#[test]
fn postgresql_commits_all_through_a_rolling_upgrade_from_the_last_release() {
    let (passed, said) = databases(&format!("roll-from {}", other_version("0.4.0")));
    assert!(passed, "{said}");
}
