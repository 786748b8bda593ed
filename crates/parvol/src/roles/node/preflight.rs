//! What a reload checks before it stops any node, so that a file with a mistake changes nothing.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_io::{Reactor, mailbox};

use super::disk::{self, Backing, NodeDisk};
use super::handle::NodeHandle;
use super::plan::NodePlan;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Fails if a plan would stop a running node and could not start in its place. One that stops none is left to fail
/// by itself, so that a broken disk does not hold up the others.
pub fn check(plans: &[NodePlan], running: &[Arc<NodeHandle>]) -> Result<()> {
    let displaces = |plan: &&NodePlan| {
        let mut disks = running.iter().map(|node| &node.plan.disk);
        disks.any(|disk| *disk != plan.disk && disk.conflict(&plan.disk).is_some())
    };
    for plan in plans.iter().filter(displaces) {
        let (id, plan, running) = (plan.disk.id, plan.clone(), running.to_vec());
        let (sender, verdict) = mpsc::channel();
        // The disk may hang.
        mailbox::spawn("check reload", move || {
            sender.send(check_address(&plan, &running).and_then(|()| check_disk(&plan, &running))).ok();
        })?;
        let verdict = verdict.recv_timeout(TIMEOUT).context("its `data` does not answer").flatten();
        verdict.with_context(|| format!("node {id} could not start"))?;
    }
    Ok(())
}

fn check_address(plan: &NodePlan, running: &[Arc<NodeHandle>]) -> Result<()> {
    let mut address = plan.disk.listen;
    if running.iter().any(|node| node.plan.disk.listen.port() == address.port()) {
        address.set_port(0);
    }
    TcpListener::bind(address).with_context(|| format!("`listen` cannot be {}", plan.disk.listen))?;
    Ok(())
}

fn check_disk(plan: &NodePlan, running: &[Arc<NodeHandle>]) -> Result<()> {
    let config = &plan.disk;
    let cannot = || format!("cannot use {}", config.data.display());
    let backing = Backing::of(&config.data);
    let Some(holder) = running.iter().find(|node| backing.is_some_and(|it| node.has_open(it))) else {
        let mut reactor = Reactor::new()?;
        let mut disk = NodeDisk::claim(&plan.shared.config, config, &mut reactor)?;
        return disk.identify().and_then(|label| plan.shared.retired.check(&label)).with_context(cannot);
    };
    let owner = holder.plan.disk.id;
    ensure!(owner == config.id, "{} belongs to node {owner}; correct `id` or `data`", config.data.display());
    let device_bytes = match backing {
        Some(Backing::Device(_)) => Some(File::open(&config.data)?.seek(SeekFrom::End(0))?),
        _ => None,
    };
    disk::options(&plan.shared.config, config, device_bytes).with_context(cannot)?;
    Ok(())
}
