//! C10 and C11: disks that lie, fail or fill up.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{STALL, lasting_leaders, replicas};
use crate::history::{Moment, Verb};
use crate::lab::cluster::Plan;
use crate::lab::network::Host;
use crate::lab::process::start_on;
use crate::lab::{admin, wait_for};
use crate::load::{Load, Tickets};
use crate::rig::{Rig, Shape};
use crate::{PAGE, Tally};

/// Writes a page to chunk 0, and waits until all three replicas hold it.
pub(super) fn plant(rig: &mut Rig) -> Result<Moment> {
    let write = rig.probe(Verb::Write, [0])?.served()?[0].sent;
    admin::run(&format!("volume verify {}", crate::rig::VOLUME)).and(Ok(write))
}

pub(super) fn damage(rig: &Rig, nodes: &[u32], write: Moment) -> Result<()> {
    nodes.iter().try_for_each(|&node| {
        let damaged = rig.cluster.disk(node).damage_sectors(&write.0.to_le_bytes())?;
        ensure!(damaged as u64 >= PAGE, "the page was not found on the disk of node {node}");
        Ok(())
    })
}

/// The proof of a repair is that the page survives the ruin of the other two copies.
fn expect_repaired(rig: &mut Rig, node: u32, write: Moment) -> Result<()> {
    wait_for("C10: the page is repaired", || Ok(admin::node(node)?.count("damage_mended") > 0))?;
    let others: Vec<_> = (1..=3).filter(|&other| other != node).collect();
    damage(rig, &others, write)?;
    rig.probe(Verb::Read, [0])?.served().map(drop)
}

pub fn repair_on_read() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 1, ..Shape::default() }, |rig| {
        let (write, leader) = (plant(rig)?, lasting_leaders()?[0]);
        damage(rig, &[leader], write)?;
        rig.probe(Verb::Read, [0])?.served()?;
        expect_repaired(rig, leader, write)
    })
}

/// Nobody reads the follower's copy.
pub fn scrub() -> Result<Tally> {
    let plan = Plan { node_settings: "scrub_pause = '1s'", ..Plan::default() };
    Rig::run(&plan, Shape { chunks: 1, ..Shape::default() }, |rig| {
        let (write, follower) = (plant(rig)?, replicas(0)?[1]);
        damage(rig, &[follower], write)?;
        expect_repaired(rig, follower, write)
    })
}

/// Damaged is not absent: the read fails, also after a restart, until the page is written again.
pub fn every_copy_damaged() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 1, io_timeout: Some(STALL), ..Shape::default() }, |rig| {
        let write = plant(rig)?;
        damage(rig, &[1, 2, 3], write)?;
        for _ in 0..2 {
            let read = rig.probe(Verb::Read, [0])?.ended()?.remove(0);
            ensure!(!read.answer.is_success(), "C10: a page of which no copy is left was read: {read}");
            rig.load.perform(rig.cold(Verb::Write, 0, 1).chain(rig.cold(Verb::Read, 0, 1)))?;
            rig.cluster.kill(&[1, 2, 3])?;
            (1..=3).try_for_each(|id| rig.cluster.start_node(id))?;
        }
        rig.probe(Verb::Write, [0])?.served().map(drop)
    })
}

/// The first EIO retires the disk: the node says so and stops, and the others carry on.
pub fn failed_disk() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        let mut node = rig.cluster.disown(1)?;
        rig.amid_surge(|rig| rig.cluster.disk(1).fail())?;
        ensure!(
            node.wait()?.code() == Some(1) && node.output().contains("disk"),
            "C10: the node did not say why"
        );
        rig.expect_service()?;
        rig.cluster.disk(1).revive()?;
        rig.cluster.disk(1).wipe()?;
        rig.cluster.start_node(1)
    })
}

pub fn full_store() -> Result<Tally> {
    Rig::run(&Plan { capacity_mib: 160, ..Plan::default() }, Shape::default(), |rig| {
        fill_spare_volume(rig)?;
        live_on_full_disks(rig)
    })
}

/// The stores are far from their capacity, but something else has taken the room to grow into.
pub fn full_file_system() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        fill_spare_volume(rig)?;
        (1..=3).try_for_each(|id| rig.cluster.disk(id).fill())?;
        live_on_full_disks(rig)
    })
}

fn fill_spare_volume(rig: &Rig) -> Result<()> {
    admin::run("volume create spare --size 64M --chunk-size 64M")?;
    let _gateway = start_on(Host::Gateway(0), "attach spare --config client.toml --socket spare.sock")?;
    let address = "nbd+unix:///spare?socket=spare.sock".parse()?;
    let load = Load::start(vec![address], rig.shape.workload, Path::new("spare.jsonl"))?;
    wait_for("the spare volume is attached", || Ok(load.totals().owners > 0))?;
    load.perform(rig.cold(Verb::Write, 0, 32))
}

fn live_on_full_disks(rig: &mut Rig) -> Result<()> {
    let mut fresh = (0..rig.shape.chunks)
        .flat_map(|chunk| rig.cold(Verb::Write, chunk, 55))
        .collect::<Vec<_>>()
        .into_iter();
    let mut fill = |rig: &Rig| -> Result<Tickets> {
        loop {
            let mut write = rig.load.submit([fresh.next().context("the disks never filled up")?])?;
            let mut is_served =
                |time| write.ended_within(time).first().is_some_and(|it| it.answer.is_success());
            let is_full = || anyhow::Ok(admin::nodes()?.iter().any(|node| node.full));
            wait_for("C11: a write is served, or a node says that it is full", || {
                Ok(is_served(STALL) || is_full()?)
            })?;
            if !is_served(Duration::ZERO) {
                return Ok(write);
            }
        }
    };

    let waiting = fill(rig)?;
    rig.load.sweep().context("C11: reading")?;
    for id in 1..=3 {
        rig.cluster.kill(&[id])?;
        rig.probe(Verb::Read, 0..rig.shape.chunks)?.served().context("C11: electing")?;
        rig.cluster.start_node(id)?;
    }
    admin::run("volume delete spare --force --yes")?;
    waiting.ended().context("C11: deleting")?;
    rig.load.perform(rig.cold(Verb::Write, 7, 8)).context("C11: writing after a deletion")?;

    let waiting = fill(rig)?;
    rig.load.perform(rig.cold(Verb::Trim, 0, 55)).context("C11: trimming")?;
    waiting.ended().map(drop).context("C11: writing after a trim")
}
