//! A cluster's nodes: making one ready for a condition, and bringing all back to rest afterwards.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parvol_testbed::{Process, pass, wait_until};
use serde::Deserialize;

use super::condition::{Condition, Role};
use super::load::Window;
use super::slow_disk::SlowDisk;
use crate::cluster::{Cluster, Group};

/// The group of users by which the firewall knows the node whose packets it is to delay.
pub const DELAYED_GROUP_ID: u32 = 60_100;
/// Asking starts a process, which should not weigh on the run.
const ASK_EVERY: Duration = Duration::from_millis(50);
/// Longer than a node that has returned waits for its leaderships.
const STILL_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, Deserialize, PartialEq)]
pub struct Share {
    id: u32,
    pub replicas: u64,
    pub leaders: u64,
}

/// How one node differs from the rest.
enum Change {
    Relayed(SlowDisk),
    InDelayedGroup,
    Drained,
    Lost,
}

pub struct Nodes {
    log_chunk: usize,
    durable: bool,
    scratch: PathBuf,
    is_at_rest: bool,
    // Dropped in this order: a node that runs on a slow disk needs it to stop.
    restarted: BTreeMap<u32, Process>,
    changed: Option<(u32, Change)>,
    pub cluster: Cluster,
}

impl Nodes {
    pub fn new(cluster: Cluster, log_chunk: usize, durable: bool, scratch: PathBuf) -> Self {
        Self {
            log_chunk,
            durable,
            scratch,
            is_at_rest: true,
            restarted: BTreeMap::new(),
            changed: None,
            cluster,
        }
    }

    /// Undoes the last condition and prepares this one. Gives the node that it is to befall.
    pub fn prepare(&mut self, condition: Condition) -> Result<Option<u32>> {
        let Some(role) = condition.role() else { return self.restore().map(|()| None) };
        if let Some((node, Change::Relayed(_))) = self.changed
            && condition.has_slow_disk()
            && self.await_health().and_then(|()| self.has_role(node, role))?
        {
            return Ok(Some(node));
        }
        // A restart may give the node the other role.
        for _ in 0..5 {
            self.restore()?;
            let Group { leader, in_sync } = self.cluster.group_of(self.log_chunk)?;
            let node = in_sync.into_iter().find(|&node| (Some(node) == leader) == (role == Role::Leader));
            let node = node.context("the log has no leader")?;
            self.change(node, condition)?;
            self.is_at_rest = false;
            if self.has_role(node, role)? {
                return Ok(Some(node));
            }
        }
        bail!("no node is the log's {role:?} again after its restart")
    }

    pub fn slow_disk(&self) -> Option<&SlowDisk> {
        let Some((_, Change::Relayed(disk))) = &self.changed else { return None };
        Some(disk)
    }

    /// As the manager last heard.
    pub fn share(&self, node: u32) -> Result<Share> {
        Ok(self.shares()?.into_iter().find(|it| it.id == node).unwrap_or_default())
    }

    /// Drains or removes a node, and waits until its replicas are elsewhere.
    pub fn empty(&self, verb: &str, node: u32) -> Result<Window> {
        let start = Instant::now();
        self.cluster.dev.ask(&format!("node {verb} {node} --no-wait"))?;
        await_that("the node has no replicas", || Ok(self.share(node)?.replicas == 0))?;
        Ok(start..Instant::now())
    }

    pub fn await_health(&self) -> Result<()> {
        wait_until("every chunk is whole", || self.is_whole())
    }

    fn change(&mut self, node: u32, condition: Condition) -> Result<()> {
        let change = match condition {
            Condition::Drain => Change::Drained,
            Condition::Rebuild => {
                self.stop(node)?;
                // It may be a link to the node's own disk.
                let dir = self.cluster.dev.path(&format!("node-{node}")).canonicalize()?;
                fs::remove_dir_all(&dir)?;
                DirBuilder::new().mode(0o700).create(dir)?;
                Change::Lost
            }
            Condition::DelayedLeader => {
                self.stop(node)?;
                self.start(node, |command, log| Process::start(command.gid(DELAYED_GROUP_ID), log))?;
                self.await_rest()?;
                Change::InDelayedGroup
            }
            _ if condition.has_slow_disk() => {
                self.stop(node)?;
                let disk = SlowDisk::cover(&self.cluster.store(node), self.durable)?;
                self.changed = Some((node, Change::Relayed(disk)));
                self.start(node, Process::start)?;
                return self.await_rest();
            }
            _ => return Ok(()),
        };
        self.changed = Some((node, change));
        Ok(())
    }

    fn restore(&mut self) -> Result<()> {
        match self.changed {
            Some((node, Change::Relayed(_) | Change::InDelayedGroup)) => {
                self.await_health()?;
                self.stop(node)?;
                self.changed = None;
                self.start(node, Process::start)?;
            }
            Some((node, Change::Drained)) => drop(self.cluster.dev.ask(&format!("node resume {node}"))?),
            Some((node, Change::Lost)) => self.start(node, Process::start)?,
            None => {}
        }
        if let Some((node, _)) = self.changed.take() {
            await_that("the node has replicas again", || Ok(self.share(node)?.replicas > 0))?;
        }
        if std::mem::replace(&mut self.is_at_rest, true) { self.await_health() } else { self.await_rest() }
    }

    fn stop(&self, node: u32) -> Result<()> {
        self.cluster.stop_node(node)?;
        wait_until("the node is missed", || {
            let group = self.cluster.group_of(self.log_chunk)?;
            Ok(group.leader.is_some() && !group.in_sync.contains(&node))
        })
    }

    fn start(&mut self, node: u32, spawn: fn(&mut Command, &Path) -> Result<Process>) -> Result<()> {
        let name = format!("node-{node}");
        let process = self.cluster.dev.start_one(spawn, &name, &self.scratch.join(format!("{name}.log")))?;
        self.restarted.insert(node, process.with_grace());
        Ok(())
    }

    fn has_role(&self, node: u32, role: Role) -> Result<bool> {
        Ok((self.cluster.group_of(self.log_chunk)?.leader == Some(node)) == (role == Role::Leader))
    }

    fn await_rest(&self) -> Result<()> {
        let (mut since, mut last) = (Instant::now(), Vec::new());
        await_that("replicas and leaders have stopped moving", || {
            let shares = self.shares()?;
            if shares != last || !self.is_whole()? {
                (since, last) = (Instant::now(), shares);
            }
            Ok(since.elapsed() >= STILL_FOR)
        })
    }

    fn is_whole(&self) -> Result<bool> {
        let chunks = &self.cluster.dev.ask("status")?["chunks"];
        Ok(["leaderless", "unknown", "degraded", "moving"].iter().all(|kind| chunks[kind] == 0))
    }

    fn shares(&self) -> Result<Vec<Share>> {
        Ok(serde_json::from_value(self.cluster.dev.ask("node list")?)?)
    }
}

pub fn await_that(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_until(what, || Ok(condition()? || pass(ASK_EVERY).map(|()| false)?))
}
