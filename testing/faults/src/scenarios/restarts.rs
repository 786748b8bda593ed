//! C9: when two voters serve without the third, and when they wait.

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::{expect_no_vouch, expect_takeover_to_wait, replicas};
use crate::Tally;
use crate::fault::{Fault, UNTIL_UNTRUSTED, lose};
use crate::history::Verb;
use crate::lab::cluster::Plan;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::rig::{Rig, Shape};

/// With node 3 down throughout, the owner vouches for the others after a crash or a clean shutdown.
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

/// All three lose power and return by themselves (C1). Then one does while another is down, and then two.
pub fn power_loss() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.cut_power(&[1, 2, 3]))?;
        (1..=3).try_for_each(|id| rig.cluster.start_node(id))?;
        rig.settle()?;

        rig.cluster.kill(&[3])?;
        for nodes in [&[2][..], &[1, 2]] {
            rig.amid_surge(|rig| rig.cluster.cut_power(nodes))?;
            nodes.iter().try_for_each(|&id| rig.cluster.start_node(id))?;
            rig.expect_service().with_context(|| format!("C9: after nodes {nodes:?} lost power"))?;
            rig.load.sweep()?;
        }
        rig.cluster.start_node(3)
    })
}

/// Node 3 is dead throughout. The other two take turns to be away for so long that they are no longer trusted.
pub fn second_fault() -> Result<Tally> {
    use Fault::{CrashLoop, CutFromPeer, CutOff, Deaf, HungDisk, KillAmidHoles, Mute, Pause, PowerLoss};
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.kill(&[3]))?;
        let faults = [Pause, CutOff, PowerLoss, Deaf, Mute, KillAmidHoles, CutFromPeer, CrashLoop, HungDisk];
        for (fault, (node, peer)) in faults.into_iter().zip([(1, 2), (2, 1)].into_iter().cycle()) {
            rig.note(format_args!("{fault:?} (node {node})"));
            let cure = rig.amid_surge(|rig| fault.inflict(rig, node, peer, &mut parvol_testbed::rng()))?;
            pass(UNTIL_UNTRUSTED)?;
            rig.note(format_args!("curing {fault:?}"));
            cure(rig)?;
            rig.expect_service().with_context(|| format!("C9: after {fault:?} beside a dead node"))?;
            rig.load.sweep()?;
        }
        rig.cluster.start_node(3)
    })
}

/// A machine dies with the gateway and a chunk's leader or follower on it, under load or after a quiet spell.
/// It closes no connection. That is one failure, so a takeover needs no operator.
pub fn node_and_gateway() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 1, ..Shape::default() }, |rig| {
        for (replica, is_idle) in [(0, false), (1, false), (0, true)] {
            if is_idle {
                rig.quiesce()?;
                pass(UNTIL_UNTRUSTED)?;
            }
            let node = replicas(0)?[replica];
            rig.note(format_args!("node {node} dies with the gateway"));
            let die = |rig: &mut Rig| {
                let hosts = [Host::Node(node), rig.gateway_host()];
                let heal = lose(rig, hosts.map(|host| Loss::both_ways(host, None, Share::All)).concat())?;
                rig.gateway()?.signal(Signal::KILL)?;
                rig.cluster.kill(&[node]).and(Ok(heal))
            };
            let heal = if is_idle { die(rig)? } else { rig.amid_surge(die)? };
            rig.attach()?;
            rig.expect_service().context("C9: after one machine died")?;
            rig.load.sweep()?;
            heal(rig)?;
            rig.cluster.start_node(node)?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// Node 3 is dead and node 2 restarts, with nobody to vouch for it. Without a manager the chunks wait for
/// node 3. Without the owner they wait too, and the command that `status` gives ends that.
pub fn nobody_vouches() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.cluster.kill_manager()?;
        rig.amid_surge(|rig| rig.cluster.kill(&[2, 3]))?;
        rig.cluster.start_node(2)?;
        let mut writes = rig.probe(Verb::Write, 0..rig.shape.chunks)?;
        expect_no_vouch(&mut writes).context("C9: with no manager")?;
        rig.cluster.start_node(3)?;
        writes.served().context("C12: once the third node is back")?;
        rig.cluster.start_manager()?;
        rig.settle()?;

        rig.cluster.kill(&[3])?;
        rig.expect_service()?;
        rig.amid_surge(|rig| rig.cluster.cut_power(&[2]))?;
        rig.gateway()?.signal(Signal::KILL)?;
        rig.cluster.start_node(2)?;
        rig.attach()?;
        expect_takeover_to_wait(rig).context("C9: with an unproven disk")?;
        admin::run(&advice()?)?;
        rig.expect_service().context("C9: after `node trust`")?;
        rig.load.sweep()?;
        rig.cluster.start_node(3)
    })
}

/// The arguments of the `parvol node trust` that `status` recommends.
fn advice() -> Result<String> {
    let mut advice = None;
    wait_for("C9: the status says what to do", || {
        let problems = admin::status()?.problems.concat();
        let mut commands = problems.split('`').filter_map(|quoted| quoted.strip_prefix("parvol "));
        advice = commands.find(|command| command.starts_with("node trust")).map(str::to_owned);
        Ok(advice.is_some())
    })?;
    advice.context("there is no advice")
}
