//! C9: who may vote after a restart.

use anyhow::{Context, Result};

use super::expect_stall;
use crate::Tally;
use crate::history::Verb;
use crate::lab::cluster::Plan;
use crate::lab::{admin, wait_for};
use crate::rig::{Rig, Shape};

/// Nodes 1 and 2 alone hold a write. Node 2 forgets it and node 1 is down, so nodes 2 and 3 are a majority
/// that has never heard of it. They must wait for node 1.
pub fn old_disk() -> Result<Tally> {
    type Forget = fn(&mut Rig) -> Result<()>;
    let ways: [(&str, Forget); _] = [
        ("restored after a crash", |rig| rig.cluster.kill(&[2]).and(rig.cluster.disk(2).restore_image())),
        ("restored after a power cut", |rig| {
            rig.cluster.cut_power(&[2]).and(rig.cluster.disk(2).restore_image())
        }),
        ("restored after a shutdown", |rig| {
            rig.cluster.shut_down(2).and(rig.cluster.disk(2).restore_image())
        }),
        ("wiped", |rig| rig.cluster.kill(&[2]).and(rig.cluster.disk(2).wipe())),
    ];
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        for (way, forget) in ways {
            rig.note(way);
            rig.cluster.kill(&[3])?;
            rig.expect_service()?;
            rig.cluster.disk(2).take_image()?;
            rig.expect_service()?;
            rig.cluster.kill(&[1])?;
            forget(rig)?;
            rig.cluster.start_node(2)?;
            rig.cluster.start_node(3)?;
            let mut reads = rig.probe(Verb::Read, 0..rig.shape.chunks)?;
            expect_stall(&mut reads).with_context(|| format!("C9: with a disk that was {way}"))?;
            rig.cluster.start_node(1)?;
            reads.served().with_context(|| format!("C7: with a disk that was {way}"))?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// With node 3 down throughout, node 2 counts again at once after a crash or a clean shutdown.
pub fn crash_and_shutdown() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.kill(&[2, 3]))?;
        rig.cluster.start_node(2)?;
        rig.expect_service().context("C9: after a crash")?;

        rig.amid_surge(|rig| rig.cluster.kill(&[1, 2]))?;
        [1, 2].into_iter().try_for_each(|id| rig.cluster.start_node(id))?;
        rig.expect_service().context("C9: after a crash of both")?;

        rig.amid_surge(|rig| rig.cluster.shut_down(2))?;
        rig.cluster.start_node(2)?;
        rig.expect_service().context("C9: after a clean shutdown")?;
        rig.cluster.start_node(3)
    })
}

/// All three lose power and return by themselves (C1). One loses power while another is down, and waits
/// for the operator's word.
pub fn power_loss() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.cut_power(&[1, 2, 3]))?;
        (1..=3).try_for_each(|id| rig.cluster.start_node(id))?;
        rig.settle()?;

        rig.cluster.kill(&[3])?;
        rig.amid_surge(|rig| rig.cluster.cut_power(&[2]))?;
        rig.cluster.start_node(2)?;
        let mut writes = rig.probe(Verb::Write, 0..rig.shape.chunks)?;
        let advises = || Ok(admin::status()?.problems.iter().any(|problem| problem.contains("node trust 2")));
        wait_for("C9: the status says what to do", advises)?;
        expect_stall(&mut writes).context("C9: with an unproven disk")?;
        admin::run("node trust 2")?;
        writes.served().context("C9: after `node trust`")?;
        rig.load.sweep()?;
        rig.cluster.start_node(3)
    })
}
