//! Replicas that each have a disk to themselves, emulated with one disk.
//!
//! The stores are in memory but for one follower's. The other follower is paused, so every write waits for a hop and for
//! a disk that carries one copy. That spares the leader a send, and denies it the faster of two disks.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use parvol_testbed::Process;
use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::Cluster;

pub struct OwnDisks {
    paused: Pid,
    _on_disk: Process,
}

impl OwnDisks {
    pub fn arrange(cluster: &Cluster, disk: &Path) -> Result<Self> {
        cluster.await_whole_group()?;
        let leader = cluster.group()?.leader.context("the chunk has no leader")?;
        let (moved, paused) = (leader % 3 + 1, (leader + 1) % 3 + 1);

        cluster.stop_node(moved)?;
        cluster.await_missed(moved)?;
        let (in_memory, on_disk) = (cluster.store(moved), disk.join("store"));
        fs::create_dir_all(disk)?;
        fs::copy(&in_memory, &on_disk)?;
        fs::remove_file(&in_memory)?;
        std::os::unix::fs::symlink(on_disk, in_memory)?;
        let own_disks = Self { paused: cluster.node_pid(paused)?, _on_disk: cluster.start_node(moved)? };
        cluster.await_whole_group()?;

        cluster.signal(paused, Signal::STOP)?;
        cluster.await_missed(paused)?;
        Ok(own_disks)
    }

    pub fn resume(&self) {
        // If it has died, the next look at its processor time or its replica says so.
        kill_process(self.paused, Signal::CONT).ok();
    }
}

impl Drop for OwnDisks {
    fn drop(&mut self) {
        self.resume();
    }
}
