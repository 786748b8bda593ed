//! No input is known to make a node panic, so these stand one in that does. `tests/disks/servers.rs` has the rest.

use std::thread;

use clap::Parser;

use super::*;
use crate::cli::Cli;

fn server_of(ids: &[u32]) -> Server {
    let disk = |id| format!("[[disk]]\nid = {id}\nlisten = '127.0.0.1:{id}'\ndata = '{id}'\n");
    let text =
        format!("managers = ['127.0.0.1:9']\ncapacity = '1G'\n{}", String::from_iter(ids.iter().map(disk)));
    let (config, global) =
        (toml::from_str(&text).unwrap(), Cli::parse_from(["parvol", "node", "run"]).global);
    let mut server = Server::new(|node, _| {
        assert_ne!(node.plan.disk.id, NodeId(1), "node 1 always crashes");
        while !node.is_stopping() {
            thread::yield_now();
        }
        Ok(())
    });
    server.reconcile(
        NodePlan::all(
            &global,
            &Shared::new(&config, RetiredDisks::new(None, Path::new(""))),
            &config,
            Path::new(""),
        )
        .unwrap(),
    );
    server
}

#[test]
fn a_node_that_panics_is_restarted_once_and_the_others_run_on() {
    let mut server = server_of(&[1, 2]);
    assert!(server.step(|| unreachable!()));
    assert_eq!(server.due, [NodeId(1)].into());
    let other = server.running[&NodeId(2)].clone();
    assert!(server.step(|| unreachable!()));
    assert!(server.due.is_empty() && server.running.len() == 1 && server.is_current(&other));

    server.sender.send(Event::Stop).unwrap();
    assert!(matches!(server.supervise(|| unreachable!()), Outcome::Stopped));
}

#[test]
fn a_panic_of_the_only_node_is_a_crash_of_the_process() {
    assert!(matches!(server_of(&[1]).supervise(|| unreachable!()), Outcome::Panicked));
}
