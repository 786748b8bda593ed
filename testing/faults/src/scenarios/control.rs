//! C12 and C13: what the manager is needed for, and what it is not.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::fault::{Fault, lose};
use crate::history::Verb;
use crate::lab::cluster::Plan;
use crate::lab::network::{Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::rig::{CRUISE, Rig, Shape, VOLUME};
use crate::{MIB, Tally, nemesis};

/// A node that returns counts as failed until it is readmitted. Only a manager could say when that has happened.
const READMISSION: Duration = Duration::from_secs(5);

/// Every node fails in turn and comes back, and then all do, with no manager.
pub fn no_manager() -> Result<Tally> {
    no_control_plane(&Plan::default())
}

/// The same with three managers and all of etcd down.
pub fn no_etcd() -> Result<Tally> {
    no_control_plane(&on_etcd())
}

fn on_etcd() -> Plan {
    Plan { etcd: true, ..Plan::default() }
}

/// A round of random faults in which the manager's death is that of all three, and of etcd.
pub fn random_on_etcd() -> Result<Tally> {
    nemesis::round_on(&on_etcd(), 2, 50)
}

/// Each host of the control plane is killed, paused and cut off in turn, so the active manager and etcd's
/// leader are too. Meanwhile the others must grow the volume and give it to a new owner.
pub fn any_manager() -> Result<Tally> {
    Rig::run(&on_etcd(), Shape::default(), |rig| {
        rig.load.set_rate(CRUISE);
        for place in rig.cluster.control.places() {
            rig.cluster.control.kill(place)?;
            expect_decisions(rig).context("with a manager killed")?;
            rig.cluster.control.start(place)?;
        }
        for place in rig.cluster.control.places() {
            rig.cluster.control.signal(place, Signal::STOP)?;
            expect_decisions(rig).context("with a manager paused")?;
            rig.cluster.control.signal(place, Signal::CONT)?;
        }
        for host in rig.cluster.control.hosts() {
            let reconnect = lose(rig, Loss::both_ways(host, None, Share::All))?;
            expect_decisions(rig).context("with a manager cut off")?;
            reconnect(rig)?;
        }
        Ok(())
    })
}

fn expect_decisions(rig: &mut Rig) -> Result<()> {
    rig.shape.chunks += 1;
    let resize =
        format!("volume resize {VOLUME} --size {}M", rig.shape.chunks * rig.shape.workload.chunk / MIB);
    wait_for("a manager decides", || Ok(admin::attempt(&resize)?.status.success()))?;
    let cure = rig.amid_surge(|rig| Fault::Takeover.inflict(rig, 1, 1, &mut parvol_testbed::rng()))?;
    cure(rig)?;
    rig.expect_service()
}

fn no_control_plane(plan: &Plan) -> Result<Tally> {
    Rig::run(plan, Shape::default(), |rig| {
        rig.cluster.kill_manager()?;
        for (node, fault) in [(1, Fault::Kill), (2, Fault::CutOff), (3, Fault::Pause), (1, Fault::Reboot)] {
            let cure = rig.amid_surge(|rig| fault.inflict(rig, node, node, &mut parvol_testbed::rng()))?;
            rig.expect_service().with_context(|| format!("C12: after a node's {fault:?}"))?;
            cure(rig)?;
            pass(READMISSION)?;
        }
        rig.amid_surge(|rig| rig.cluster.kill(&[1, 2, 3]))?;
        (1..=3).try_for_each(|id| rig.cluster.start_node(id))?;
        rig.expect_service().context("C12: after every node restarted")?;
        rig.cluster.start_manager()
    })
}

/// A node is lost. While its replicas are being copied, so is a source, a target or the manager.
pub fn interrupted_repair() -> Result<Tally> {
    let plan = Plan {
        nodes: 9,
        racks: Some(3),
        repair_wait: Some(Duration::from_secs(4)),
        node_settings: "copy_rate = '16M'",
        ..Plan::default()
    };
    Rig::run(&plan, Shape::default(), |rig| {
        (0..rig.shape.chunks).try_for_each(|chunk| rig.load.perform(rig.cold(Verb::Write, chunk, 32)))?;
        rig.load.set_rate(CRUISE);
        for (fault, is_source) in [(Fault::Kill, true), (Fault::KillManager, true), (Fault::WipedDisk, false)]
        {
            let (lost, rng) = (super::replicas(0)?[0], &mut parvol_testbed::rng());
            let come_back = Fault::LostForGood.inflict(rig, lost, lost, rng)?;
            let mut ends = None;
            wait_for("a copy is under way", || {
                ends = admin::chunks(VOLUME)?.iter().find_map(|chunk| ends_of_copy(chunk, lost));
                Ok(ends.is_some() && admin::status()?.copy_bytes_left > 0)
            })?;
            let victim = ends.map_or(0, |(source, target)| if is_source { source } else { target });
            rig.note(format_args!("node {lost} is lost; {fault:?} (node {victim})"));
            let cure = fault.inflict(rig, victim, victim, rng)?;
            pass(Duration::from_secs(1))?;
            cure(rig)?;
            come_back(rig)?;
            rig.settle()?;
            expect_spread()?;
        }
        let leaver = super::replicas(0)?[0];
        admin::run(&format!("node drain {leaver}"))?;
        admin::run(&format!("node remove {leaver}"))?;
        rig.cluster.kill(&[leaver])?;
        expect_spread()
    })
}

/// The source and the target, if the chunk is being copied to replace that node.
fn ends_of_copy(chunk: &admin::Chunk, lost: u32) -> Option<(u32, u32)> {
    let target = chunk.replicas.iter().find(|node| !chunk.in_sync.contains(node))?;
    Some((chunk.leader.filter(|_| chunk.leaving.contains(&lost))?, *target))
}

fn expect_spread() -> Result<()> {
    let nodes = admin::nodes()?;
    for chunk in admin::chunks(VOLUME)? {
        let holders = nodes.iter().filter(|node| chunk.replicas.contains(&node.id));
        let racks: BTreeSet<_> = holders.map(|node| &node.rack).collect();
        ensure!(racks.len() == 3, "C13: the copies of a chunk share a rack: {chunk:?}");
    }
    Ok(())
}
