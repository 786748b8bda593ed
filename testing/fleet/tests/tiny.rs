//! The whole run, at the least size that has two cells.

use std::process::Command;

#[test]
fn a_tiny_fleet_is_repaired_and_outlives_its_manager() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_parvol-fleet"));
    command
        .args("--servers 12 --disks 3 --racks 6 --volumes 6 --chunks 20 --idle 0s --patience 90s".split(' '));
    let printed = parvol_testbed::run(&mut command).unwrap();
    for row in ["| Repair a rack |", "| A standby knows the health |", "| 12 servers |"] {
        assert!(printed.contains(row), "{printed}");
    }
}
