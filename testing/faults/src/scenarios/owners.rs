//! C2, C4 and C6: what the last owner may do, and what it leaves behind.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{STALL, expect_takeover_to_wait, lasting_leaders, replicas};
use crate::fault::lose;
use crate::history::{Request, Verb};
use crate::lab::cluster::Plan;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::load::Workload;
use crate::rig::{CRUISE, Rig, Shape, VOLUME};
use crate::{MIB, PAGE, Tally};

/// A leader and its gateway are cut off together, so neither hears of the new leader or the new owner.
/// The leader's timeouts never pass (C8). Whatever they then serve is stale, and the history shows it.
pub fn deposed_leader() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.make_credulous(1))?;
        depose(rig, false)?;
        depose(rig, true)
    })
}

/// A leader that runs finds within a second that nothing gets through, and stops serving whatever its reads ask. One that
/// `is_paused` until the takeover has ended knows nothing, so only the round of a read keeps it from answering.
fn depose(rig: &mut Rig, is_paused: bool) -> Result<()> {
    rig.quiesce()?;
    rig.settle()?;
    wait_for("it leads its share again", || Ok(admin::node(1)?.leaders >= 2))?;
    if is_paused {
        ensure!(lasting_leaders()?.contains(&1), "node 1 leads nothing");
    }
    rig.expect_service()?;
    let (fenced, insiders) = (rig.load.owner()?, [Host::Node(1), rig.gateway_host()]);
    let hosts = [Host::Node(2), Host::Node(3), Host::Manager(0), Host::Gateway(0), Host::Gateway(1)];
    let apart = |inside| {
        let outsiders = hosts.into_iter().filter(|host| !insiders.contains(host));
        outsiders.flat_map(move |out| Loss::both_ways(inside, Some(out), Share::All))
    };
    if is_paused {
        rig.gateway()?.signal(Signal::STOP)?;
        rig.cluster.node(1)?.signal(Signal::STOP)?;
    }
    let heal = lose(rig, insiders.into_iter().flat_map(apart).collect())?;
    let mut old = rig.attach()?.context("there was no owner")?;
    rig.expect_service()?;
    if is_paused {
        // The new owner has just changed these pages. The reads wait in the socket, ahead of any write.
        let pages = (0..rig.shape.chunks).map(|chunk| Request(Verb::Read, rig.middle(chunk, PAGE)));
        let mut reads = fenced.submit(pages)?;
        rig.cluster.node(1)?.signal(Signal::CONT)?;
        old.signal(Signal::CONT)?;
        let served =
            reads.ended_within(STALL).iter().find(|it| it.answer.is_success()).map(ToString::to_string);
        ensure!(served.is_none(), "C2: a fenced owner was served: {}", served.unwrap_or_default());
    }
    rig.load.set_rate(CRUISE);
    pass(STALL)?;
    heal(rig)?;
    old.wait().map(drop)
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
