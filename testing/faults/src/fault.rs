//! The faults: how each is done, and how it is undone.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use crate::crowding;
use crate::history::{Request, Verb};
use crate::lab::network::{Host, Loss, Share};
use crate::lab::process::{shell, start_on};
use crate::lab::{admin, pass, wait_for};
use crate::rig::{Rig, VOLUME};

/// A node that is away for this long has lost every connection, and with them its proof that it was not restored.
pub const UNTIL_UNTRUSTED: Duration = Duration::from_secs(5);

/// Each strikes one node, unless it names another victim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    /// It is killed again and again while it recovers.
    CrashLoop,
    Pause,
    /// It is stopped again and again, mostly too briefly to be taken for dead.
    Stutter,
    /// Another volume is used flat out.
    GreedyNeighbour,
    /// A clean shutdown of its machine.
    Reboot,
    CutOff,
    /// Nothing that it sends arrives.
    Mute,
    /// Nothing arrives for it.
    Deaf,
    /// It cannot talk to one other node.
    CutFromPeer,
    CutFromGateway,
    /// The manager takes it for dead while it serves.
    CutFromManager,
    PacketLoss,
    /// Half of its connections go dead, old and new, while the others work.
    BadPath,
    /// The same leaves holes in its followers' logs, and then it dies.
    KillAmidHoles,
    /// Bytes change between it and other nodes or gateways.
    GarbledPackets,
    /// One node after another is cut off for about as long as it takes to notice.
    Flapping,
    HungDisk,
    FullDisk,
    FailedDisk,
    PowerLoss,
    WipedDisk,
    OldDisk,
    FlippedBits,
    /// It stays away until its replicas have been rebuilt elsewhere, and returns with a new disk.
    LostForGood,
    Drain,
    /// The volume grows by part of a chunk, which the load uses from its next owner on.
    Resize,
    KillEveryNode,
    PowerLossEverywhere,
    KillManager,
    KillGateway,
    /// Its successor is killed too, while it takes over.
    KillGatewayTwice,
    Takeover,
    TakeoverFromPaused,
    TakeoverFromCutOff,
}

/// Ends a fault.
pub type Cure = Box<dyn FnOnce(&mut Rig) -> Result<()>>;

pub fn cure(undo: impl FnOnce(&mut Rig) -> Result<()> + 'static) -> Result<Cure> {
    Ok(Box::new(undo))
}

impl Fault {
    /// `peer` is another node, for the faults that need one.
    pub fn inflict(self, rig: &mut Rig, node: u32, peer: u32, rng: &mut impl Rng) -> Result<Cure> {
        let (host, cluster) = (Host::Node(node), &mut rig.cluster);
        let restart = move |rig: &mut Rig| rig.cluster.start_node(node);
        match self {
            Self::Kill => cluster.kill(&[node]).and(cure(restart)),
            Self::CrashLoop => crash_again_and_again(rig, node, rng).and(cure(restart)),
            Self::Reboot => cluster.shut_down(node).and(cure(restart)),
            Self::PowerLoss => cluster.cut_power(&[node]).and(cure(restart)),
            Self::Pause => {
                cluster.node(node)?.signal(Signal::STOP)?;
                cure(move |rig| rig.cluster.node(node)?.signal(Signal::CONT))
            }
            Self::Stutter => crowding::stutter(rig, node, rng),
            Self::GreedyNeighbour => crowding::add_greedy_neighbour(rig, rng),
            Self::CutOff => lose(rig, Loss::both_ways(host, None, Share::All)),
            Self::Mute => lose(rig, vec![Loss { from: Some(host), to: None, share: Share::All }]),
            Self::Deaf => lose(rig, vec![Loss { from: None, to: Some(host), share: Share::All }]),
            Self::CutFromPeer => lose(rig, some_way(host, Some(Host::Node(peer)), rng)),
            Self::CutFromGateway => lose(rig, some_way(host, Some(rig.gateway_host()), rng)),
            Self::CutFromManager => {
                let managers = cluster.control.hosts();
                lose(rig, managers.flat_map(|manager| some_way(host, Some(manager), rng)).collect())
            }
            Self::PacketLoss => {
                lose(rig, Loss::both_ways(host, None, Share::Percent(rng.random_range(1..=10))))
            }
            Self::BadPath => lose(rig, Loss::both_ways(host, None, Share::Path(rng.random()))),
            Self::KillAmidHoles => kill_amid_holes(rig, node, rng).and(cure(restart)),
            Self::GarbledPackets => {
                let others = cluster.ids().into_iter().map(Host::Node).chain([0, 1].map(Host::Gateway));
                lose(
                    rig,
                    others.flat_map(|other| Loss::both_ways(host, Some(other), Share::Garbled)).collect(),
                )
            }
            Self::Flapping => flap(rig, rng).and(cure(|_| Ok(()))),
            Self::HungDisk => cluster.disk(node).freeze().and(cure(move |rig| rig.cluster.disk(node).thaw())),
            Self::FullDisk => fill_disk(rig, node),
            Self::FailedDisk => fail_disk(rig, node),
            Self::WipedDisk => {
                cluster.kill(&[node])?;
                cluster.disk(node).wipe().and(cure(restart))
            }
            Self::OldDisk => roll_back(rig, node, rng).and(cure(restart)),
            Self::FlippedBits => flip_bits(rig, node, rng),
            Self::LostForGood => lose_for_good(rig, node),
            Self::Drain => {
                admin::run(&format!("node drain {node} --no-wait"))?;
                cure(move |_| {
                    wait_for("the node is drained", || Ok(admin::node(node)?.state == "drained"))?;
                    admin::run(&format!("node resume {node}")).map(drop)
                })
            }
            Self::Resize => {
                let mebibytes = admin::volume(VOLUME)?.size / (1 << 20) + 40;
                admin::run(&format!("volume resize {VOLUME} --size {mebibytes}M")).and(cure(|_| Ok(())))
            }
            Self::KillEveryNode => cluster.kill(&cluster.ids()).and(cure(restart_all)),
            Self::PowerLossEverywhere => cluster.cut_power(&cluster.ids()).and(cure(restart_all)),
            Self::KillManager => cluster.kill_manager().and(cure(|rig| rig.cluster.start_manager())),
            Self::KillGateway | Self::KillGatewayTwice => {
                rig.gateway()?.signal(Signal::KILL)?;
                if self == Self::KillGatewayTwice {
                    let command =
                        format!("attach {VOLUME} --config client.toml --socket doomed.sock --force");
                    let _doomed = start_on(rig.gateway_host(), &command)?;
                    pass(Duration::from_millis(rng.random_range(0..50)))?;
                }
                rig.attach().and(cure(Rig::wait_until_attached))
            }
            Self::Takeover => take_over(rig, cure(|_| Ok(()))?),
            Self::TakeoverFromPaused => {
                rig.gateway()?.signal(Signal::STOP)?;
                take_over(rig, cure(|_| Ok(()))?)
            }
            Self::TakeoverFromCutOff => {
                let reconnect = lose(rig, Loss::both_ways(rig.gateway_host(), None, Share::All))?;
                take_over(rig, reconnect)
            }
        }
    }
}

pub fn lose(rig: &mut Rig, losses: Vec<Loss>) -> Result<Cure> {
    rig.cluster.network.lose(&losses)?;
    cure(move |rig| rig.cluster.network.restore(&losses))
}

/// One direction, the other, or both.
fn some_way(a: Host, b: Option<Host>, rng: &mut impl Rng) -> Vec<Loss> {
    let ways = [0..1, 1..2, 0..2][rng.random_range(0..3)].clone();
    Loss::both_ways(a, b, Share::All)[ways].to_vec()
}

fn restart_all(rig: &mut Rig) -> Result<()> {
    rig.cluster.ids().into_iter().try_for_each(|id| rig.cluster.start_node(id))
}

fn crash_again_and_again(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<()> {
    for _ in 0..5 {
        rig.cluster.kill(&[node])?;
        rig.cluster.start_node(node)?;
        pass(Duration::from_millis(rng.random_range(2..16_u64).pow(2)))?;
    }
    rig.cluster.kill(&[node])
}

fn kill_amid_holes(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<()> {
    let (from, share) = (Some(Host::Node(node)), Share::Path(rng.random()));
    let heal = lose(
        rig,
        rig.cluster.ids().into_iter().map(|id| Loss { from, to: Some(Host::Node(id)), share }).collect(),
    )?;
    pass(Duration::from_millis(100))?;
    rig.cluster.kill(&[node])?;
    heal(rig)
}

fn flap(rig: &mut Rig, rng: &mut impl Rng) -> Result<()> {
    let nodes = rig.cluster.ids();
    (0..6).try_for_each(|_| {
        let heal = lose(rig, some_way(Host::Node(nodes[rng.random_range(0..nodes.len())]), None, rng))?;
        pass(Duration::from_millis(rng.random_range(300..500)))?;
        heal(rig)
    })
}

/// The store cannot grow, and is given new data until it, or another that has reached its capacity, is full.
fn fill_disk(rig: &mut Rig, node: u32) -> Result<Cure> {
    let chunks = admin::chunks(VOLUME)?.into_iter().take(rig.shape.chunks as usize);
    let held = chunks.filter(|chunk| chunk.replicas.contains(&node));
    let cold: Vec<_> = held.flat_map(|chunk| rig.cold(Verb::Write, chunk.index, 55)).collect();
    rig.cluster.disk(node).fill()?;
    let (mut batches, mut full) = (Vec::new(), false);
    for some in cold.chunks(8) {
        let mut writes = rig.load.submit(some.to_vec())?;
        wait_for("C11: writes end, or a node says that it is full", || {
            let ended = writes.ended_within(Duration::from_millis(100)).len();
            full = admin::nodes()?.iter().any(|node| node.full);
            Ok(full || ended == some.len())
        })?;
        batches.push((some.to_vec(), writes));
        if full {
            break;
        }
    }
    rig.tally.add("full disks that a node reported", full.into());
    cure(move |rig| {
        rig.cluster.disk(node).make_room()?;
        // The last batch may be waiting for the room that trimming the others makes.
        batches.into_iter().try_for_each(|(requests, writes)| {
            writes.ended()?;
            let again = |verb| requests.iter().map(move |write| Request(verb, write.1.clone()));
            rig.load.perform(again(Verb::Read).chain(again(Verb::Trim)))
        })
    })
}

/// The node may stop or stay, but must not be counted on. The disk works again after a remount, and the operator
/// deletes the note that retires it.
fn fail_disk(rig: &mut Rig, node: u32) -> Result<Cure> {
    let process = rig.cluster.disown(node)?;
    rig.cluster.disk(node).fail()?;
    cure(move |rig| {
        ensure!(!process.output().contains("panicked"), "C10: node {node} panicked over a failed disk");
        drop(process);
        rig.cluster.disk(node).revive()?;
        shell(&format!("rm -f node-{node}-*.retired"))?;
        rig.cluster.start_node(node)
    })
}

/// Leaves the node dead, with a disk that is a moment old. Its machine may have restarted too.
fn roll_back(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<()> {
    rig.cluster.disk(node).take_image()?;
    pass(Duration::from_millis(rng.random_range(0..1000)))?;
    rig.cluster.kill(&[node])?;
    rig.cluster.disk(node).restore_image()?;
    Ok(())
}

/// Under a node that runs on, or under one that then has to recover from what is there.
fn flip_bits(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<Cure> {
    let stop = if rng.random() { Fault::Pause } else { Fault::Kill };
    let go_on = stop.inflict(rig, node, node, rng)?;
    // A flip rewrites its whole block, so the writes in flight must have landed.
    rig.cluster.disk(node).freeze()?;
    rig.cluster.disk(node).thaw()?;
    rig.cluster.disk(node).flip_bits(64, rng)?;
    go_on(rig).and(cure(|_| Ok(())))
}

/// Returns once the repair is under way, so that a second fault falls into it.
fn lose_for_good(rig: &mut Rig, node: u32) -> Result<Cure> {
    rig.cluster.kill(&[node])?;
    rig.cluster.disk(node).wipe()?;
    let is_replaced = move || Ok(admin::node(node)?.replicas == 0);
    wait_for("C13: repair begins", || Ok(admin::status()?.chunks.moving > 0 || is_replaced()?))?;
    cure(move |rig| {
        wait_for("C13: the lost node's replicas are rebuilt elsewhere", is_replaced)?;
        rig.cluster.start_node(node)
    })
}

/// The old owner comes back to life only after the new one has written.
fn take_over(rig: &mut Rig, reconnect: Cure) -> Result<Cure> {
    let refused = rig.load.totals().refused;
    let mut old = rig.attach()?.context("there was no owner")?;
    cure(move |rig| {
        rig.expect_service()?;
        old.signal(Signal::CONT)?;
        reconnect(rig)?;
        let status = old.wait().context("C6: the old owner did not learn that it was fenced")?;
        ensure!(
            status.code() == Some(1) && old.output().contains("fenced"),
            "C6: the old owner did not say it was fenced"
        );
        ensure!(rig.load.totals().refused > refused, "C6: the old owner did not tell its client");
        Ok(())
    })
}
