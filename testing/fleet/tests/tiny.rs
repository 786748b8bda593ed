//! Both kinds of run, at a size that has two cells.

use std::process::Command;

fn run_tiny(more: &str) -> String {
    let arguments = format!("--servers 12 --disks 3 --racks 6 --volumes 6 --chunks 20 {more}");
    parvol_testbed::run(Command::new(env!("CARGO_BIN_EXE_parvol-fleet")).args(arguments.split(' '))).unwrap()
}

#[test]
fn a_tiny_fleet_is_repaired_and_outlives_its_manager() {
    let printed = run_tiny("--idle 0s --patience 90s");
    for row in ["| Repair a rack |", "| A standby knows the health |"] {
        assert!(printed.contains(row), "{printed}");
    }
}

#[test]
fn each_chunk_is_placed_in_three_racks_in_whichever_order_the_servers_start() {
    let printed = run_tiny("--placement");
    assert_eq!(printed.matches("120 chunks").count(), 2, "{printed}");
    assert_eq!(printed.matches("| 12 servers |").count(), 2, "{printed}");
}
