//! C2, C4 and C6: what the last owner may do, and what it leaves behind.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{STALL, expect_takeover_to_wait, replicas};
use crate::fault::lose;
use crate::history::{Request, Verb};
use crate::lab::cluster::Plan;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::load::Workload;
use crate::rig::{CRUISE, Rig, Shape, VOLUME};
use crate::{MIB, Tally};

/// A leader and its gateway are cut off together, so neither hears of the new leader or the new owner.
/// The leader's timeouts never pass (C8). Whatever they then serve is stale, and the history shows it.
pub fn deposed_leader() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.make_credulous(1))?;
        rig.quiesce()?;
        rig.settle()?;
        wait_for("it leads its share again", || Ok(admin::node(1)?.leaders >= 2))?;
        rig.expect_service()?;
        let nodes = [1, 2, 3].map(Host::Node);
        let outsiders = [nodes[1], nodes[2], Host::Manager(0), Host::Gateway(0)];
        let apart = |inside| {
            outsiders.into_iter().flat_map(move |out| Loss::both_ways(inside, Some(out), Share::All))
        };
        let heal = lose(rig, [nodes[0], rig.gateway_host()].into_iter().flat_map(apart).collect())?;
        let mut old = rig.attach()?.context("there was no owner")?;
        rig.expect_service()?;
        rig.load.set_rate(CRUISE);
        pass(STALL)?;
        heal(rig)?;
        old.wait().map(drop)
    })
}

/// Writes of 32 MiB across a border, cut short at many points by the death of the gateway or of a leader.
pub fn longest_writes() -> Result<Tally> {
    let workload = Workload { reach: 17 * MIB, ..Shape::default().workload };
    Rig::run(&Plan::default(), Shape { chunks: 2, workload, ..Shape::default() }, |rig| {
        for turn in 0..18 {
            let start = workload.chunk - 16 * MIB + turn * 7;
            let leader = replicas(turn as usize % 2)?[0];
            let write = rig.load.submit([Request(Verb::Write, start..start + 32 * MIB)])?;
            pass(Duration::from_millis(turn * turn))?;
            if turn % 3 == 0 {
                rig.cluster.kill(&[leader])?;
                rig.load.perform([Request(Verb::Read, start..start + 32 * MIB)])?;
                write.served()?;
                rig.cluster.start_node(leader)?;
            } else {
                rig.gateway()?.signal(Signal::KILL)?;
                rig.attach()?;
            }
            rig.settle()?;
        }
        Ok(())
    })
}

/// An attachment needs `--force`, and then every chunk.
pub fn takeover_waits() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        let refusal = admin::attempt(&format!("attach {VOLUME} --socket intruder.sock"))?;
        let names_owner = String::from_utf8_lossy(&refusal.stderr).contains("process");
        ensure!(
            refusal.status.code() == Some(1) && names_owner,
            "C6: an owned volume was not refused properly"
        );

        rig.amid_surge(|rig| rig.cluster.kill(&[1, 2]))?;
        let mut old = rig.attach()?.context("there was no owner")?;
        expect_takeover_to_wait(rig).context("with two nodes down")?;
        // The old owner may no longer vouch, and the new one cannot yet.
        rig.cluster.start_node(1)?;
        expect_takeover_to_wait(rig).context("C9: with one node down and one restarted")?;
        rig.cluster.start_node(2)?;
        rig.expect_service()?;
        old.wait().map(drop)
    })
}
