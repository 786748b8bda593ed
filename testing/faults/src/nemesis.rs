//! Faults drawn from a seed, alone and in pairs, within what the promises cover.
//!
//! The seed fixes the faults, their victims and their lengths. What the cluster is doing at that instant
//! is up to the machine, so a run cannot be replayed exactly; the simulator's can.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fault::Fault::{self, *};
use crate::lab::cluster::Plan;
use crate::lab::{admin, pass};
use crate::load::Workload;
use crate::rig::{CRUISE, Rig, Shape, VOLUME};
use crate::{Tally, encryption, partial};

/// How long service may take to resume beside a sound majority, unless a node fails only in part.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// A takeover waits this long for a node that has just fallen silent (C6).
const ROLL_CALL: Duration = Duration::from_secs(5);

/// They take a node's service away, and nothing that it knows.
const OUTAGES: &[Fault] = &[
    Kill,
    CrashLoop,
    Pause,
    Reboot,
    CutOff,
    Mute,
    Deaf,
    CutFromPeer,
    CutFromGateway,
    CutFromManager,
    PacketLoss,
    BadPath,
    KillAmidHoles,
    GarbledPackets,
    Flapping,
    HungDisk,
];
/// They take what a node knows, or its proof of that. Only one replica of a chunk may suffer one at a time.
const LOSSES: &[Fault] = &[FailedDisk, PowerLoss, WipedDisk, OldDisk, FlippedBits, LostForGood];
const NEW_OWNERS: &[Fault] =
    &[KillGateway, KillGatewayTwice, Takeover, TakeoverFromPaused, TakeoverFromCutOff];
const OTHERS: &[Fault] = &[FullDisk, Drain, Resize, KillEveryNode, PowerLossEverywhere, KillManager];
/// The victim goes on answering some calls, so it takes longer to find out.
const PARTIAL: &[Fault] = &[PacketLoss, BadPath, GarbledPackets, Flapping, HungDisk, Stutter];
/// The victim's peers go on hearing it.
const KEEPING_TRUST: &[Fault] = &[CutFromGateway, CutFromManager];
const CROWDING: &[Fault] = &[Stutter, GreedyNeighbour];
/// The short run and some scenarios rely on the faults that the seeds below this one deal.
const FIRST_FREE_SEED: u64 = 100;

/// When a round ends.
#[derive(Clone, Copy)]
pub(crate) enum Length {
    Faults(u64),
    EveryKind,
}

/// Inflicts at least that many faults on a new cluster. Of consecutive seeds, every second has TLS, every
/// third has three nodes and not five, and every fifth has a gateway that gives up on requests quickly.
/// The others have a read-only attachment too. Of every seven, three take snapshots, and four have one writing connection.
/// Of every eleven, four have an encrypted volume.
pub fn round(seed: u64, faults: u64) -> Result<Tally> {
    round_on(&Plan::default(), seed, faults)
}

/// The same, with the control plane of `base`.
pub(crate) fn round_on(base: &Plan, seed: u64, faults: u64) -> Result<Tally> {
    play(base, seed, Length::Faults(faults), seed >= FIRST_FREE_SEED && seed % 7 < 3)
}

/// A round during which snapshots are taken, read and deleted all the time.
pub(crate) fn round_with_snapshots(seed: u64, length: Length) -> Result<Tally> {
    play(&Plan::default(), seed, length, true)
}

fn play(base: &Plan, seed: u64, length: Length, takes_snapshots: bool) -> Result<Tally> {
    let plan = Plan {
        nodes: if seed.is_multiple_of(3) { 3 } else { 5 },
        tls: seed.is_multiple_of(2),
        capacity_mib: if takes_snapshots { 1024 } else { 256 },
        repair_wait: Some(Duration::from_secs(4)),
        node_settings: "scrub_pause = '10s'",
        ..*base
    };
    let shape = Shape {
        workload: Workload { seed, ..Shape::default().workload },
        io_timeout: seed.is_multiple_of(5).then_some(Duration::from_millis(300)),
        is_shared: seed < FIRST_FREE_SEED || seed % 7 % 2 == 1,
        is_encrypted: seed >= FIRST_FREE_SEED && seed % 11 < 4,
        ..Shape::default()
    };
    Rig::run(&plan, shape, |rig| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Dealt like cards, so that a round meets every kind before it meets one again.
        let (mut deck, mut unsettled) = (Vec::new(), Vec::new());
        // A reader does not wait for a write that has timed out, which leaves the checker no order to derive.
        if rig.shape.io_timeout.is_none() {
            rig.attach_reader()?;
        }
        rig.load.set_rate(CRUISE);
        let taker = takes_snapshots.then(|| rig.load.take_snapshots());
        while match length {
            Length::Faults(faults) => rig.tally.get("faults") < faults,
            Length::EveryKind => rig.tally.get("faults") == 0 || !deck.is_empty(),
        } {
            if deck.is_empty() {
                deck = [OUTAGES, LOSSES, NEW_OWNERS, OTHERS].concat();
                deck.extend(CROWDING.iter().filter(|_| seed >= FIRST_FREE_SEED));
                deck.retain(|fault| plan.nodes > 3 || ![LostForGood, Drain].contains(fault));
                deck.shuffle(&mut rng);
            }
            let first = deck.pop().expect("it was dealt");
            let mut partners = partners(first);
            partners.extend(heavy_partners(first).iter().filter(|_| seed >= FIRST_FREE_SEED));
            let second = partners.choose(&mut rng).copied().filter(|_| rng.random());
            let episode: Vec<_> = [first].into_iter().chain(second).collect();
            endure(rig, &episode, &mut unsettled, &mut rng).with_context(|| format!("with {episode:?}"))?;
        }
        if let Some(taker) = taker {
            rig.settle()?;
            rig.tally.absorb(&taker.finish()?);
            ensure!(rig.tally.get("snapshots made") > 1, "C21: no snapshot was made before the faults ended");
        }
        if rig.shape.is_encrypted { encryption::check(rig) } else { Ok(()) }
    })
}

/// The faults that may strike while this one lasts.
fn partners(first: Fault) -> Vec<Fault> {
    match first {
        KillEveryNode | PowerLossEverywhere => vec![KillManager, KillGateway],
        // A takeover needs the manager. A clean shutdown is left to the scenario `no-manager`.
        KillManager => OUTAGES.iter().copied().filter(|&fault| fault != Reboot).collect(),
        FullDisk => [OUTAGES, &[KillManager]].concat(),
        _ if NEW_OWNERS.contains(&first) => OUTAGES.to_vec(),
        _ => [OUTAGES, NEW_OWNERS, &[KillManager, KillManager]].concat(),
    }
}

/// The same, for pairs that both move or drop data.
fn heavy_partners(first: Fault) -> &'static [Fault] {
    match first {
        FullDisk => NEW_OWNERS,
        Drain | Resize => &[FailedDisk, PowerLoss, WipedDisk, OldDisk, FlippedBits],
        _ => &[],
    }
}

/// Inflicts the faults, lets them last, and cures them. Now and then the next fault finds the cluster still
/// catching up, and `unsettled` keeps the faults and their victims since it was last known to be whole.
fn endure(
    rig: &mut Rig,
    episode: &[Fault],
    unsettled: &mut Vec<(Fault, u32)>,
    rng: &mut impl Rng,
) -> Result<()> {
    let is_light =
        |fault: &Fault| OUTAGES.contains(fault) || NEW_OWNERS.contains(fault) || *fault == KillManager;
    if !unsettled.is_empty() && !episode.iter().all(is_light) {
        rig.settle()?;
        unsettled.clear();
    }
    let mut nodes = rig.cluster.ids();
    nodes.shuffle(rng);
    let aimed = Vec::from_iter(episode.iter().copied().zip(nodes.iter().copied()));
    let (before, failed) = (admin::nodes()?, rig.load.totals().failed);
    let owed = chunks_with_a_majority(rig, &aimed, unsettled.is_empty())?;

    let mut cures = Vec::new();
    for (position, &fault) in episode.iter().enumerate() {
        pass(Duration::from_millis(rng.random_range(0..400) * position as u64))?;
        let (node, peer) = (nodes[position], nodes[position + 1]);
        rig.note(format_args!("{fault:?} (node {node}, peer {peer})"));
        cures.push((fault, rig.amid_surge(|rig| fault.inflict(rig, node, peer, rng))?));
        before.iter().filter(|it| restarts(fault, node, it.id)).for_each(|it| rig.count_work_of(it));
        rig.tally.add("faults", 1);
        rig.tally.add(&format!("faults: {fault:?}"), 1);
    }
    rig.tally.add("pairs of faults", episode.len() as u64 - 1);
    pass(Duration::from_millis(*[20, 200, 500, 1000, 2000, 5000].choose(rng).expect("there are some")))?;
    // Some faults are cured before the cluster has had time to react.
    let is_single = episode.iter().map(|&fault| nodes_struck(fault)).sum::<u32>() <= 1;
    let lasts = if is_single { rng.random_bool(0.8) } else { !rig.tally.get("faults").is_multiple_of(5) };
    if lasts && !owed.is_empty() && !may_lack_a_vouch(&aimed, unsettled) {
        rig.note("expecting service");
        expect_service(rig, episode, &owed, "during")
            .with_context(|| format!("while chunks {owed:?} had a sound majority"))?;
        rig.tally.add("faults during which every chunk with a majority served", episode.len() as u64);
    }

    // Some cures wait for the cluster, which the other fault may be holding up.
    cures.sort_by_key(|(fault, _)| match fault {
        FullDisk | Drain | LostForGood | GreedyNeighbour => 1,
        _ => 2 * u8::from(NEW_OWNERS.contains(fault)),
    });
    for (fault, cure) in cures {
        rig.note(format_args!("curing {fault:?}"));
        cure(rig)?;
    }
    expect_service(rig, episode, &Vec::from_iter(0..rig.shape.chunks), "after")?;
    // Unlike the history's check of errors, this also counts requests whose connection was dropped.
    let may_fail = rig.shape.io_timeout.is_some() || episode.iter().any(|fault| NEW_OWNERS.contains(fault));
    ensure!(may_fail || rig.load.totals().failed == failed, "C7: requests failed instead of waiting");
    let hurried = episode.iter().all(is_light) && rng.random_bool(0.4);
    unsettled.extend(aimed);
    if !hurried {
        rig.note("settling");
        rig.settle()?;
        unsettled.clear();
    }
    Ok(())
}

/// The chunks that are sure to keep two sound voters during these faults.
fn chunks_with_a_majority(rig: &Rig, episode: &[(Fault, u32)], is_settled: bool) -> Result<Vec<u64>> {
    let struck = episode.iter().filter(|(fault, _)| nodes_struck(*fault) > 0);
    Ok(match Vec::from_iter(struck.map(|&(fault, node)| (nodes_struck(fault), node)))[..] {
        [] | [(1, _)] => (0..rig.shape.chunks).collect(),
        // A cut between two nodes has a second victim, and an unsettled chunk may be moving.
        [(1, one), (1, other)] if is_settled && episode.iter().all(|(fault, _)| *fault != CutFromPeer) => {
            let chunks = admin::chunks(VOLUME)?.into_iter().take(rig.shape.chunks as usize);
            chunks
                .filter(|it| !(it.replicas.contains(&one) && it.replicas.contains(&other)))
                .map(|it| it.index)
                .collect()
        }
        _ => Vec::new(),
    })
}

/// Whether a node fails while another, earlier victim may still be untrusted, and the owner or its session with the
/// manager is lost too. C9 then lets the chunks wait for the cure.
fn may_lack_a_vouch(episode: &[(Fault, u32)], unsettled: &[(Fault, u32)]) -> bool {
    let has_struck_another = |node| {
        unsettled.iter().any(|&(fault, victim)| {
            !KEEPING_TRUST.contains(&fault) && nodes_struck(fault) > u32::from(victim == node)
        })
    };
    let is_second_failure =
        episode.iter().any(|&(fault, node)| nodes_struck(fault) > 0 && has_struck_another(node));
    let loses_owner = episode.iter().any(|(fault, _)| NEW_OWNERS.contains(fault));
    let loses_session = episode.iter().chain(unsettled).any(|&(fault, _)| fault == KillManager);
    is_second_failure && (loses_owner || loses_session)
}

fn expect_service(rig: &mut Rig, episode: &[Fault], chunks: &[u64], when: &str) -> Result<()> {
    let has = |kinds: &[Fault]| episode.iter().any(|fault| kinds.contains(fault));
    let longest = if has(PARTIAL) {
        partial::LONGEST_WAIT
    } else if has(NEW_OWNERS) && episode.len() > 1 {
        LONGEST_WAIT + ROLL_CALL
    } else {
        LONGEST_WAIT
    };
    let began = Instant::now();
    rig.expect_service_of(chunks)?;
    ensure!(began.elapsed() <= longest, "C7: service {when} the faults took {:.1?}", began.elapsed());
    Ok(())
}

fn nodes_struck(fault: Fault) -> u32 {
    match fault {
        KillManager | Drain | Resize | GreedyNeighbour => 0,
        _ if NEW_OWNERS.contains(&fault) => 0,
        KillEveryNode | PowerLossEverywhere => 2,
        _ => 1,
    }
}

/// Whether a fault aimed at `victim` is sure to reset the counters of `node`.
fn restarts(fault: Fault, victim: u32, node: u32) -> bool {
    match fault {
        KillEveryNode | PowerLossEverywhere => true,
        Kill | CrashLoop | KillAmidHoles | Reboot | FailedDisk | PowerLoss | WipedDisk | OldDisk
        | LostForGood => victim == node,
        _ => false,
    }
}
