//! C18: every view of health agrees with what the load gets, under partitions and damage.

use anyhow::{Result, ensure};

use super::damage::{damage, plant};
use crate::Tally;
use crate::fault::{Cure, lose};
use crate::history::Verb;
use crate::lab::cluster::Plan;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::{admin, wait_for};
use crate::rig::{CRUISE, Rig, Shape, VOLUME};

const NODES: [Host; 3] = [Host::Node(1), Host::Node(2), Host::Node(3)];
const MANAGER: Host = Host::Manager(0);

/// The volume serves throughout, while the manager misses every node, one leader, or a majority.
pub fn cut_off_manager() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.load.set_rate(CRUISE);
        let heal = separate(rig, &[MANAGER], &NODES)?;
        expect_health("unknown")?;
        wait_for("no node is said to be up or down", || {
            Ok(admin::nodes()?.iter().all(|node| node.state == "unknown"))
        })?;
        rig.expect_service()?;
        heal(rig)?;
        rig.settle()?;

        wait_for("node 1 leads a chunk", || Ok(admin::node(1)?.leaders > 0))?;
        let heal = separate(rig, &[MANAGER], &NODES[..1])?;
        // A change of leaders alone can make the health unknown, before the node is missed.
        wait_for("node 1 is missed", || Ok(admin::node(1)?.state != "up"))?;
        expect_health("unknown")?;
        ensure!(admin::node(1)?.state == "unknown", "C18: a node that serves is said to be down");
        heal(rig)?;
        rig.settle()?;

        // To the manager and node 3, this looks like the death of the other two.
        let heal = separate(rig, &[MANAGER, NODES[2]], &NODES[..2])?;
        rig.expect_service()?;
        wait_for("two nodes are missed", || {
            Ok(admin::nodes()?.iter().filter(|it| it.state != "up").count() == 2)
        })?;
        expect_health("unknown")?;
        heal(rig)
    })
}

/// Every node is well, and the gateway reaches only the manager. No client is waiting at first.
pub fn cut_off_gateway() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        let gateway = [rig.gateway_host()];
        let heal = separate(rig, &gateway, &NODES)?;
        expect_health("unavailable")?;
        let writes = rig.probe(Verb::Write, [0])?;
        heal(rig)?;
        writes.served()?;
        expect_health("ok")?;

        let heal = separate(rig, &gateway, &[MANAGER])?;
        expect_health("unknown")?;
        rig.expect_service()?;
        heal(rig)
    })
}

/// Every node is well, and a read waits for ever.
pub fn damaged_volume() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape { chunks: 1, ..Shape::default() }, |rig| {
        let write = plant(rig)?;
        damage(rig, &[1, 2, 3], write)?;
        let read = rig.probe(Verb::Read, [0])?;
        // Leaders give way to each other meanwhile, which alone would make the volume unavailable at times.
        let names_the_stall = || Ok(admin::status()?.problems.concat().contains("Volume db is stalled"));
        wait_for("C18: the status names the stall", names_the_stall)?;
        expect_health("unavailable")?;
        // An overwrite would wait behind that read (C3), so a new owner makes it.
        let _old = rig.attach()?;
        rig.wait_until_attached()?;
        ensure!(!read.ended()?[0].answer.is_success(), "C10: a page of which no copy is left was read");
        rig.probe(Verb::Write, [0])?.served().map(drop)
    })
}

fn separate(rig: &mut Rig, these: &[Host], those: &[Host]) -> Result<Cure> {
    let pairs = these.iter().flat_map(|&this| those.iter().map(move |&that| (this, that)));
    lose(rig, pairs.flat_map(|(this, that)| Loss::both_ways(this, Some(that), Share::All)).collect())
}

fn expect_health(health: &str) -> Result<()> {
    wait_for(&format!("C18: every view says {health}"), || {
        Ok(admin::healths(VOLUME)?.iter().all(|said| said == health))
    })
}
