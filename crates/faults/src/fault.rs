//! The faults: how each is done, and how it is undone.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use crate::history::Verb;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::{admin, pass, wait_for};
use crate::rig::Rig;

/// Each strikes one node, unless it names another victim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Pause,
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
    PacketLoss,
    /// Half of its connections go dead, old and new, while the others work.
    BadPath,
    /// The same leaves holes in its followers' logs, and then it dies.
    KillAmidHoles,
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
    KillEveryNode,
    PowerLossEverywhere,
    KillManager,
    KillGateway,
    Takeover,
    TakeoverFromPaused,
    TakeoverFromCutOff,
}

/// Ends a fault.
pub type Cure = Box<dyn FnOnce(&mut Rig) -> Result<()>>;

fn cure(undo: impl FnOnce(&mut Rig) -> Result<()> + 'static) -> Result<Cure> {
    Ok(Box::new(undo))
}

impl Fault {
    /// `peer` is another node, for the faults that need one.
    pub fn inflict(self, rig: &mut Rig, node: u32, peer: u32, rng: &mut impl Rng) -> Result<Cure> {
        let (host, cluster) = (Host::Node(node), &mut rig.cluster);
        let restart = move |rig: &mut Rig| rig.cluster.start_node(node);
        match self {
            Self::Kill => cluster.kill(&[node]).and(cure(restart)),
            Self::Reboot => cluster.shut_down(node).and(cure(restart)),
            Self::PowerLoss => cluster.cut_power(&[node]).and(cure(restart)),
            Self::Pause => {
                cluster.node(node)?.signal(Signal::STOP)?;
                cure(move |rig| rig.cluster.node(node)?.signal(Signal::CONT))
            }
            Self::CutOff => lose(rig, Loss::both_ways(host, None, Share::All)),
            Self::Mute => lose(rig, vec![Loss { from: Some(host), to: None, share: Share::All }]),
            Self::Deaf => lose(rig, vec![Loss { from: None, to: Some(host), share: Share::All }]),
            Self::CutFromPeer => lose(rig, some_way(host, Host::Node(peer), rng)),
            Self::CutFromGateway => lose(rig, some_way(host, rig.gateway_host(), rng)),
            Self::PacketLoss => {
                lose(rig, Loss::both_ways(host, None, Share::Percent(rng.random_range(1..=10))))
            }
            Self::BadPath => lose(rig, Loss::both_ways(host, None, Share::Path(rng.random()))),
            Self::KillAmidHoles => {
                let share = Share::Path(rng.random());
                let peers = cluster.ids().into_iter().map(|id| Some(Host::Node(id)));
                let heal = lose(rig, peers.map(|to| Loss { from: Some(host), to, share }).collect())?;
                pass(Duration::from_millis(100))?;
                rig.cluster.kill(&[node])?;
                heal(rig).and(cure(restart))
            }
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
            Self::KillEveryNode => cluster.kill(&cluster.ids()).and(cure(restart_all)),
            Self::PowerLossEverywhere => cluster.cut_power(&cluster.ids()).and(cure(restart_all)),
            Self::KillManager => cluster.kill_manager().and(cure(|rig| rig.cluster.start_manager())),
            Self::KillGateway => {
                rig.gateway()?.signal(Signal::KILL)?;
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
fn some_way(a: Host, b: Host, rng: &mut impl Rng) -> Vec<Loss> {
    let ways = [0..1, 1..2, 0..2][rng.random_range(0..3)].clone();
    Loss::both_ways(a, Some(b), Share::All)[ways].to_vec()
}

fn restart_all(rig: &mut Rig) -> Result<()> {
    rig.cluster.ids().into_iter().try_for_each(|id| rig.cluster.start_node(id))
}

/// The store cannot grow, and new data arrives that it would have to grow for.
fn fill_disk(rig: &mut Rig, node: u32) -> Result<Cure> {
    let cold = |rig: &Rig, verb| {
        (0..rig.shape.chunks).flat_map(|chunk| rig.cold(verb, chunk, 16)).collect::<Vec<_>>()
    };
    rig.cluster.disk(node).fill()?;
    let writes = rig.load.submit(cold(rig, Verb::Write))?;
    cure(move |rig| {
        rig.tally.add("full disks that their node reported", admin::node(node)?.full.into());
        rig.cluster.disk(node).make_room()?;
        writes.ended()?;
        rig.load.perform(cold(rig, Verb::Read).into_iter().chain(cold(rig, Verb::Trim)))
    })
}

/// The node may stop or stay, but must not be counted on. The disk works again after a remount.
fn fail_disk(rig: &mut Rig, node: u32) -> Result<Cure> {
    let process = rig.cluster.disown(node)?;
    rig.cluster.disk(node).fail()?;
    cure(move |rig| {
        ensure!(!process.output()?.contains("panicked"), "C10: node {node} panicked over a failed disk");
        drop(process);
        rig.cluster.disk(node).revive()?;
        rig.cluster.start_node(node)
    })
}

/// Leaves the node dead, with a disk that is a moment old. Its machine may have restarted too.
fn roll_back(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<()> {
    rig.cluster.disk(node).take_image()?;
    pass(Duration::from_millis(rng.random_range(0..1000)))?;
    rig.cluster.kill(&[node])?;
    rig.cluster.disk(node).restore_image()?;
    if rng.random() {
        rig.cluster.disk(node).forget_witness()?;
    }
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
            status.code() == Some(1) && old.output()?.contains("fenced"),
            "C6: the old owner did not say it was fenced"
        );
        ensure!(rig.load.totals().refused > refused, "C6: the old owner did not tell its client");
        Ok(())
    })
}
