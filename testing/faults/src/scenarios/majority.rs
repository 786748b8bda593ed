//! C1 and C7: what a majority keeps, what waits for one, and what does not.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{STALL, expect_stall, lasting_leaders, replicas};
use crate::Tally;
use crate::fault::Fault;
use crate::history::Verb;
use crate::holes::Holes;
use crate::lab::cluster::Plan;
use crate::lab::network::{self, Host, Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::rig::{CRUISE, Rig, Shape, VOLUME};

/// A leader dies. Of its acknowledged writes each follower has only some, and of others neither has any.
pub fn holes() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 24, ..Shape::default() }, |rig| {
        let holes = survey_node_1(rig)?;
        let cures = holes.interleave_for_good(rig)?;
        let (last_cure, stranded) = holes.strand(rig)?;
        rig.cluster.kill(&[1])?;
        stranded.into_iter().try_for_each(|writes| writes.served().map(drop))?;
        rig.load.sweep()?;
        let met = || Ok(admin::total("holes_filled", &[1])? > 0 && admin::total("holes_skipped", &[1])? > 0);
        wait_for("the elections are known to have filled holes and skipped others", met)?;
        cures.into_iter().chain([last_cure]).try_for_each(|cure| cure(rig))?;
        rig.cluster.start_node(1)
    })
}

fn survey_node_1(rig: &Rig) -> Result<Holes> {
    let led = (0..).zip(lasting_leaders()?).filter(|&(_, leader)| leader == 1);
    let led: Vec<_> = led.map(|(chunk, _)| chunk).collect();
    ensure!(!led.is_empty(), "node 1 was never given its share to lead");
    Holes::survey(rig, 1, &led)
}

/// Two nodes die. The chunks that they share stall, the others go on, and one node's return is enough.
pub fn no_majority() -> Result<Tally> {
    Rig::run(&Plan { nodes: 5, ..Plan::default() }, Shape::default(), |rig| {
        let chunks = admin::chunks(VOLUME)?;
        let split = |pair: [u32; 2]| {
            let (stalled, well): (Vec<_>, Vec<_>) = (0..chunks.len() as u64)
                .partition(|&index| pair.iter().all(|node| chunks[index as usize].replicas.contains(node)));
            (!stalled.is_empty() && !well.is_empty()).then_some((pair, stalled, well))
        };
        let mut pairs = (1..=5).flat_map(|a| (1..a).map(move |b| [a, b]));
        let (pair, stalled, well) = pairs.find_map(split).context("every chunk is on the same nodes")?;
        rig.cluster.kill(&pair)?;

        let mut reads = rig.probe(Verb::Read, stalled.clone())?;
        let mut writes = rig.probe(Verb::Write, stalled)?;
        rig.probe(Verb::Write, well.clone())?.served()?;
        rig.probe(Verb::Read, well)?.served()?;
        expect_stall(&mut writes)?;
        ensure!(reads.ended_within(Duration::ZERO).is_empty(), "C2: a read was served without a majority");
        wait_for("the status says so", || Ok(admin::status()?.health == "unavailable"))?;

        rig.cluster.start_node(pair[0])?;
        writes.served()?;
        reads.served()?;
        rig.cluster.start_node(pair[1])
    })
}

/// The path of some connections dies for good, first a leader's and then the gateway's, while pings get
/// through. New connections would work.
pub fn dead_connections() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        let holes = survey_node_1(rig)?;
        let _for_good = holes.stop_pages(rig)?;
        rig.expect_service().context("with a leader's connections dead")?;

        let (from, to) = (rig.gateway_host(), Host::Node(1));
        let busiest = network::traffic(from, to)?.into_iter().max_by_key(|&(_, bytes)| bytes);
        let share = Share::Connection(busiest.context("the gateway has no connection")?.0);
        rig.cluster.network.lose(&[Loss { from: Some(from), to: Some(to), share }])?;
        rig.expect_service().context("with a gateway's connection dead")
    })
}

/// Requests fail while there is no majority, and no outcome flips when it returns (C5).
pub fn io_timeout() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { io_timeout: Some(STALL), ..Shape::default() }, |rig| {
        for fault in [Fault::Pause, Fault::CutOff, Fault::Kill, Fault::Mute] {
            let (failed, rng) = (rig.load.totals().failed, &mut parvol_testbed::rng());
            let cures =
                rig.amid_surge(|rig| Ok([fault.inflict(rig, 1, 1, rng)?, fault.inflict(rig, 2, 2, rng)?]))?;
            let probes = rig.probe(Verb::Write, 0..rig.shape.chunks)?.ended()?;
            ensure!(probes.iter().all(|probe| !probe.answer.is_success()), "C1: a write needed no majority");
            wait_for("the load's requests fail", || Ok(rig.load.totals().failed >= failed + 64))?;
            cures.into_iter().try_for_each(|cure| cure(rig))?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// A node was away too long for the log, and is halfway through its copies when another fails. It and the
/// third are a majority, so I/O must resume.
pub fn interrupted_catch_up() -> Result<Tally> {
    let plan = Plan { capacity_mib: 384, node_settings: "copy_rate = '32M'", ..Plan::default() };
    Rig::run(&plan, Shape { chunks: 4, ..Shape::default() }, |rig| {
        for (away, fault) in [(3, Fault::Kill), (2, Fault::CutOff), (1, Fault::HungDisk)] {
            rig.amid_surge(|rig| rig.cluster.kill(&[away]))?;
            (0..8).try_for_each(|turn| rig.load.perform(rig.cold(Verb::Write, turn % 4, 40)))?;
            rig.cluster.start_node(away)?;
            wait_for("a copy is under way", || Ok(admin::status()?.copy_bytes_left > 0))?;
            let source = admin::chunks(VOLUME)?
                .iter()
                .find(|chunk| !chunk.in_sync.contains(&away))
                .and_then(|it| it.leader);
            let source = source.context("no chunk is catching up")?;
            let cure = fault.inflict(rig, source, source, &mut parvol_testbed::rng())?;
            rig.expect_service().with_context(|| format!("after the source's {fault:?}"))?;
            rig.load.sweep()?;
            cure(rig)?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// A follower that comes back, however it left, causes no election.
pub fn returning_node() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 1, ..Shape::default() }, |rig| {
        rig.load.set_rate(CRUISE);
        for fault in [Fault::CutOff, Fault::Deaf, Fault::Mute, Fault::Pause, Fault::Kill, Fault::HungDisk] {
            let nodes = replicas(0)?;
            let elections = admin::node(nodes[0])?.count("elections");
            let cure = fault.inflict(rig, nodes[2], nodes[1], &mut parvol_testbed::rng())?;
            pass(STALL)?;
            cure(rig)?;
            rig.settle()?;
            pass(STALL)?;
            let undisturbed =
                replicas(0)?[0] == nodes[0] && admin::node(nodes[0])?.count("elections") == elections;
            ensure!(undisturbed, "a healthy leader was unseated by a follower's {fault:?}");
        }
        Ok(())
    })
}
