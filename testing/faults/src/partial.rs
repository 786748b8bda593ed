//! Random faults in which a node fails in part: it still answers pings and reports, but cannot do its work.
//!
//! Such a fault does not end by itself, so each lasts until every chunk has shown for some time that it
//! serves without that node (C7), and some until the node's replicas have been rebuilt elsewhere (C13).

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Tally;
use crate::fault::{Cure, Fault, cure, lose};
use crate::history::{Request, Verb};
use crate::lab::cluster::Plan;
use crate::lab::network::{Host, Loss, Share};
use crate::lab::throttle::{HUNG, Limits};
use crate::lab::{admin, pass, wait_for};
use crate::load::Workload;
use crate::rig::{CRUISE, Rig, Shape, VOLUME};

/// How long a request may wait beside a node that fails in part (C7).
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// How long every chunk must go on serving. A node that gave up the lead has time to be handed it again.
const SERVICE: Duration = Duration::from_secs(12);
const MEBIBYTE: u64 = 1 << 20;

/// Each strikes the leader of some chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PartialFault {
    /// Its disk's reads hang and its writes succeed. Few reads are sent, so they hold up no writes.
    HungReads,
    /// Its disk hangs for good.
    DeadDisk,
    /// Its disk is far slower than the load needs.
    SlowDisk,
    /// It dies, and its replicas must be rebuilt on disks that are slower than the load.
    SaturatedDisks,
    /// Large packets from it are lost.
    SendsOnlySmallPackets,
    /// Large packets to it are lost.
    GetsOnlySmallPackets,
    /// Nobody can reach its data port, for good.
    BlockedPort,
    /// It is drained while one of its followers can be called, but cannot call its peers.
    OneWayCutDuringMove,
    /// It is stopped again and again.
    Stutter,
    /// Another volume is used flat out, on every node.
    GreedyNeighbour,
}

/// Inflicts each of these faults once, in an order that the seed fixes. Every second seed has TLS.
pub fn round(seed: u64, faults: &[PartialFault]) -> Result<Tally> {
    let plan = Plan {
        nodes: 4,
        tls: seed.is_multiple_of(2),
        capacity_mib: 384,
        repair_wait: Some(Duration::from_secs(20)),
        ..Plan::default()
    };
    let shape = Shape { workload: Workload { seed, ..Shape::default().workload }, ..Shape::default() };
    Rig::run(&plan, shape, |rig| {
        let (mut rng, mut faults) = (ChaCha8Rng::seed_from_u64(seed), faults.to_vec());
        faults.shuffle(&mut rng);
        faults.into_iter().try_for_each(|it| it.endure(rig, &mut rng).with_context(|| format!("with {it:?}")))
    })
}

impl PartialFault {
    fn endure(self, rig: &mut Rig, rng: &mut impl Rng) -> Result<()> {
        rig.load.set_rate(CRUISE);
        pass(Duration::from_millis(rng.random_range(1000..4000)))?;
        let chunks = admin::chunks(VOLUME)?;
        let led: Vec<_> = chunks.iter().filter_map(|chunk| Some((chunk.leader?, chunk))).collect();
        let &(node, chunk) = led.choose(rng).context("no chunk has a leader")?;
        let follower = chunk.replicas.iter().copied().find(|&it| it != node).context("it has no follower")?;
        rig.note(format_args!("{self:?} (node {node}, follower {follower})"));
        let end = self.inflict(rig, node, follower, rng)?;
        rig.tally.add("faults", 1);
        rig.tally.add(&format!("faults: {self:?}"), 1);

        match self {
            Self::DeadDisk | Self::BlockedPort => expect_repair(rig, node)?,
            Self::SaturatedDisks => {
                let spared = chunks.iter().find(|it| !it.replicas.contains(&node)).unwrap_or(chunk);
                while_saturating(rig, spared.index, || expect_repair(rig, node))?;
            }
            _ => {
                let began = Instant::now();
                while began.elapsed() < SERVICE {
                    expect_prompt_service(rig)?;
                }
            }
        }
        rig.tally.add("faults during which every chunk served", 1);
        rig.note(format_args!("curing {self:?}"));
        rig.load.set_rate(CRUISE);
        end(rig)?;
        rig.settle()
    }

    fn inflict(self, rig: &mut Rig, node: u32, follower: u32, rng: &mut impl Rng) -> Result<Cure> {
        let host = Some(Host::Node(node));
        match self {
            Self::HungReads => {
                rig.quiesce()?;
                throttle(rig, node, Limits { reads: HUNG, writes: None })
            }
            Self::DeadDisk => throttle(rig, node, Limits { reads: HUNG, writes: HUNG }),
            Self::SlowDisk => throttle(rig, node, Limits { reads: Some(MEBIBYTE), writes: Some(MEBIBYTE) }),
            Self::SaturatedDisks => kill_beside_slow_disks(rig, node),
            Self::SendsOnlySmallPackets => {
                lose(rig, vec![Loss { from: host, to: None, share: Share::Large }])
            }
            Self::GetsOnlySmallPackets => lose(rig, vec![Loss { from: None, to: host, share: Share::Large }]),
            Self::BlockedPort => lose(rig, vec![Loss { from: None, to: host, share: Share::Calls }]),
            Self::OneWayCutDuringMove => cut_during_move(rig, node, follower),
            Self::Stutter => Fault::Stutter.inflict(rig, node, follower, rng),
            Self::GreedyNeighbour => Fault::GreedyNeighbour.inflict(rig, node, follower, rng),
        }
    }
}

fn expect_repair(rig: &Rig, useless: u32) -> Result<()> {
    let is_whole = |chunk: &admin::Chunk| chunk.in_sync.iter().filter(|&&node| node != useless).count() >= 3;
    wait_for("C13: the node's replicas are rebuilt elsewhere", || {
        expect_prompt_service(rig)?;
        Ok(admin::chunks(VOLUME)?.iter().all(is_whole))
    })
}

fn expect_prompt_service(rig: &Rig) -> Result<()> {
    for verb in [Verb::Read, Verb::Write] {
        let mut probes = rig.probe(verb, 0..rig.shape.chunks)?;
        let mut unanswered = rig.shape.chunks as usize;
        let began = Instant::now();
        while unanswered > 0 && began.elapsed() < LONGEST_WAIT {
            pass(Duration::from_millis(100))?;
            unanswered = rig.shape.chunks as usize - probes.ended_within(Duration::ZERO).len();
        }
        ensure!(
            unanswered == 0,
            "C7: {unanswered} chunks with a sound majority did not answer a {verb:?} in {LONGEST_WAIT:?}"
        );
        probes.served()?;
    }
    Ok(())
}

fn throttle(rig: &mut Rig, node: u32, limits: Limits) -> Result<Cure> {
    let throttle = rig.cluster.throttle(node, limits)?;
    cure(move |_| {
        drop(throttle);
        Ok(())
    })
}

fn kill_beside_slow_disks(rig: &mut Rig, node: u32) -> Result<Cure> {
    let limits = Limits { reads: None, writes: Some(40 * MEBIBYTE) };
    let others = rig.cluster.ids().into_iter().filter(|&other| other != node);
    let throttles = others.map(|other| rig.cluster.throttle(other, limits)).collect::<Result<Vec<_>>>()?;
    rig.cluster.kill(&[node])?;
    cure(move |rig| {
        drop(throttles);
        rig.cluster.start_node(node)
    })
}

/// Keeps about 32 MiB of writes to one chunk in flight during `check`.
fn while_saturating(rig: &Rig, chunk: u64, check: impl FnOnce() -> Result<()>) -> Result<()> {
    let (writes, is_over) = (rig.cold(Verb::Write, chunk, 32).collect::<Vec<_>>(), AtomicBool::new(false));
    let repeat = |some: &[Request]| {
        while !is_over.load(Ordering::Relaxed) {
            rig.load.submit(some.to_vec())?.served()?;
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let writers: Vec<_> = writes.chunks(2).map(|some| scope.spawn(|| repeat(some))).collect();
        let outcome = check();
        is_over.store(true, Ordering::Relaxed);
        outcome.and(writers.into_iter().try_for_each(|writer| writer.join().expect("it does not panic")))
    })?;
    rig.load.perform(
        writes.into_iter().flat_map(|it| [Verb::Read, Verb::Trim].map(|verb| Request(verb, it.1.clone()))),
    )
}

/// The load is stopped, so that the follower does not fall behind and still looks fit to lead.
fn cut_during_move(rig: &mut Rig, leader: u32, follower: u32) -> Result<Cure> {
    rig.quiesce()?;
    let calls = |id| Loss { from: Some(Host::Node(follower)), to: Some(Host::Node(id)), share: Share::Calls };
    let heal = lose(rig, rig.cluster.ids().into_iter().map(calls).collect())?;
    admin::run(&format!("node drain {leader} --no-wait"))?;
    cure(move |rig| {
        heal(rig)?;
        wait_for("the node is drained", || Ok(admin::node(leader)?.state == "drained"))?;
        admin::run(&format!("node resume {leader}")).map(drop)
    })
}
