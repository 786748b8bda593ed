//! A cluster that runs 0.3.0 at level 1 is told to raise its level, and loses nothing by the attempt to upgrade (C20).

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use parvol_testbed::{DevDir, Process, run, wait_until};
use rustix::process::Signal;

use crate::image::Image;

const ADVICE: &str = "raise the level with `parvol cluster upgrade`";

#[test]
fn a_running_cluster_at_level_1_is_told_to_raise_it_first() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    run(Command::new(root.join("scripts/build-version")).arg("0.3.0"))?;
    let mut image = Image::unpack(&root.join("testing/compat/images/0.2.0/crashed.tar.xz"))?;
    let last = DevDir::new(root.join("target/versions/parvol-0.3.0"), image.path(""));
    fs::write(image.path("client.toml"), format!("managers = [\"{}\"]", image.manager_address()))?;
    let mut nodes = image.start_nodes_of(&last)?;

    let mut manager = image.start_manager()?;
    nodes[0].await_that("the node is told", |it| it.log().contains(ADVICE))?;
    assert!(image.ask("status")?["problems"].to_string().contains(ADVICE));
    manager.stop(Signal::TERM)?;

    let manager = last.start_one(Process::spawn, "manager", &image.path("manager.log"))?;
    wait_until("0.3.0 still finds level 1", || {
        Ok(run(&mut last.command("cluster versions --json")).is_ok_and(|it| it.contains("\"level\": 1")))
    })?;
    drop((manager, nodes));
    image.start()?;
    assert_eq!(image.ask("status")?["level"], 2);
    image.check_volumes()
}
