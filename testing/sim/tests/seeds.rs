//! A fixed set of seeds, which must pass, reach what they are meant to reach, and replay exactly.

use std::num::NonZero;
use std::thread::available_parallelism;

use parvol_sim::{Fault, PartialFailure, Plan, demand_promises, run, soak};

const SEEDS: u64 = 400;
const EDGE_SEEDS: u64 = 12;
/// Few of them have two disks forget a write that nobody else knows of.
const RESTORE_SEEDS: usize = 80;

const MUST_REACH: &[&str] = &[
    "changes acknowledged",
    "reads checked",
    "block status checked",
    "requests fenced",
    "requests timed out",
    "elections that met holes",
    "holes filled",
    "holes skipped",
    "entries sent again from the log",
    "passes of copies",
    "damage repaired",
    "damaged disks that count as sound again",
    "verifications that had to pass",
    "steps of repair",
    "steps of balancing",
    "clean shutdowns",
    "verifications",
    "reports of a full disk",
    "stalled writes with a full majority",
    "stalled writes that went through",
    "writes to fill the volumes with a full minority",
    "scattered trims with a full majority",
    "trims that free space with a full majority",
    "deletions with a full majority",
    "restarts with a full majority",
    "elections with a full majority",
    "takeovers with a full majority",
    "outages with a full minority",
    "checks with a full file system",
    "logged: cutting a resync short, since the chunk cannot wait for it",
    "power was lost during a start",
    "outages that were outlasted",
    "rollbacks: Disk",
    "rollbacks: Memory",
    "rollbacks: MemoryAndGateways",
    "rollbacks: DiskAndMetadata",
    "rollbacks: MovedStore",
    "rollbacks: ReplacedDisk",
    "restored gateways that stopped",
    "restored requests that succeeded",
    "gateways that lost power with a node",
    "gateways restored with a node",
    "damaged disks that the operator trusted",
    "returns beside a dead node: PowerLoss",
    "logged: vouching for the replicas that answer",
    "metadata lost",
    "metadata restored from a backup",
    "metadata that fell back a commit",
    "old metadata noticed",
    "recoveries",
    "recoveries with a silent node",
    "logged: cleared to vote again",
    "logged: an earlier owner's cross-chunk write stands",
    "logged: an earlier owner's cross-chunk write is aborted",
    "logged: cancelling a stalled write that nobody waits for",
    "logged: cancelling a stalled write that a trim covers",
    "logged: a resync failed, and will start again",
    "logged: a node retired its disk",
    "logged: a store was too damaged to open",
    "logged: giving up the lead, since damage here is not being repaired",
];

/// Each takes over a gigabyte.
fn threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).min(8)
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    let soak = demand_promises("fixed", (0..SEEDS).map(Plan::draw), threads());
    for &what in MUST_REACH {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}

/// A term's number says what began its period, so the end of an era must be like any other place.
#[test]
fn so_do_seeds_whose_terms_are_at_the_end_of_an_era() {
    let seeds = (0..EDGE_SEEDS).chain((0..EDGE_SEEDS).map(|it| Plan::FIRST_WAIVED + it));
    let plans = seeds.map(Plan::draw).filter(|it| !it.is_short_of_space());
    let soak = demand_promises("eras", plans.map(|it| Plan { uses_up_eras: true, ..it }), threads());
    for what in
        ["eras used up", "disks that the operator trusted", "logged: vouching for the replicas that answer"]
    {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}

/// Both modes, with and without readers. Each seed plays nothing else.
fn with_two_restores() -> impl Iterator<Item = Plan> + Send {
    let seeds = (Plan::FIRST_WITH_READERS..).take(RESTORE_SEEDS);
    let seeds = seeds.flat_map(|seed| [seed, Plan::FIRST_WAIVED + seed]);
    seeds.map(Plan::draw).filter(|it| !it.is_short_of_space()).map(|plan| Plan {
        restores_two_disks: true,
        rounds: 0,
        partial_failure: None,
        rollback: None,
        has_unnoticed_restore: false,
        fails_over: false,
        trusts_damage: false,
        ..plan
    })
}

#[test]
fn two_disks_that_are_restored_at_once_cause_no_wrong_answer() {
    let soak = demand_promises("restores", with_two_restores(), threads());
    for what in ["two restored disks that waited for the operator", "two restored disks that caught up"] {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}

#[cfg(feature = "planted-faults")]
#[test]
fn they_do_if_nodes_ignore_how_far_a_disk_had_got() {
    let plans = with_two_restores().map(|mut plan| {
        plan.node.group.planted = Some(parvol_consensus::Fault::IgnorePositions);
        plan
    });
    let is_caught = |soak: &parvol_sim::Soak| soak.failed.iter().any(|it| it.1.is_wrong_answer());
    assert!(is_caught(&soak(plans, threads(), |soak| !is_caught(soak))));
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let play = || (0..8).map(|seed| run(Plan::draw(seed), false)).collect::<Vec<_>>();
    let (elsewhere, here) = (std::thread::spawn(play), play());
    assert_eq!(elsewhere.join().unwrap(), here);
    assert!(here.windows(2).all(|pair| pair[0].result != pair[1].result));
}

/// The other mistakes need rarer interleavings
/// than seeds find, and are left to `parvol-model`.
#[cfg(feature = "planted-faults")]
#[test]
fn mistakes_planted_in_the_protocol_are_caught() {
    use parvol_consensus::Fault::*;

    for mistake in [
        IgnoreLookBehind,
        AckBeforeSync,
        SkipCheckpointed,
        ApplyDuplicate,
        UntrustedVotes,
        AdmitWithoutRoom,
        LogOnlyServes,
    ] {
        let needs_full_disks = matches!(mistake, AdmitWithoutRoom | LogOnlyServes);
        let is_wanted = |it: &Plan| it.is_short_of_space() == needs_full_disks;
        let plans = (0..1500).map(Plan::draw).filter(is_wanted).map(|mut plan| {
            plan.node.group.planted = Some(mistake);
            plan
        });
        let soak = soak(plans, threads(), |soak| soak.failed.is_empty());
        println!("{mistake:?}: {}", soak.failed.first().unwrap_or_else(|| panic!("{mistake:?} was missed")));
    }
}

/// As in the model, two later checks stand behind this rule and would hide its harm, so they are removed too. The same
/// seed must pass without them alone.
#[cfg(feature = "planted-faults")]
#[test]
fn a_retry_over_its_successor_gives_a_wrong_answer() {
    use parvol_consensus::Fault::{MergeAnyBranches, RetryOverSuccessor, TrustOrdinaryElections};
    use parvol_sim::{Soak, Violation};

    let plan = |seed, mistake| {
        let mut plan = Plan::draw(seed);
        plan.node.group.planted = mistake;
        plan.node.group.also_planted = &[MergeAnyBranches, TrustOrdinaryElections];
        plan
    };
    let harmed = |soak: &Soak| {
        let is_wrong = |it: &Violation| matches!(it, Violation::Missed { .. } | Violation::Premature { .. });
        soak.failed.iter().find(|failed| is_wrong(&failed.1)).map(|failed| failed.0)
    };
    let plans =
        (0..1500).map(|seed| plan(seed, Some(RetryOverSuccessor))).filter(|it| !it.is_short_of_space());
    let seed = harmed(&soak(plans, threads(), |soak| harmed(soak).is_none())).expect("it was missed");
    println!("seed {seed} gives a wrong answer");
    if let Some(failed) = soak([plan(seed, None)].into_iter(), 1, |_| true).failed.first() {
        panic!("it fails without the mistake too: {failed}");
    }
}

/// Each must end in a wrong answer, and not merely in a stall. An owner whose epoch is repeated would stop by
/// itself, so that defence is removed too.
#[cfg(feature = "planted-faults")]
#[test]
fn missing_defences_against_old_metadata_are_caught() {
    use parvol_sim::MetadataMistake::{CountersOnly, NoComparison, UnconfirmedGrowth};
    use parvol_sim::{Soak, Violation};

    let wrong_data: fn(&Violation) -> bool =
        |it| matches!(it, Violation::Missed { .. } | Violation::Premature { .. });
    let wrong_size: fn(&Violation) -> bool = |it| it.to_string().contains("went back from");
    for (mistake, is_harm) in
        [(CountersOnly, wrong_data), (NoComparison, wrong_size), (UnconfirmedGrowth, wrong_size)]
    {
        let metadata_mistake = Some(mistake);
        let plan = |seed| Plan {
            sets_metadata_back: true,
            metadata_mistake,
            owner_mistake: Some(parvol_client::Fault::IgnoreForeignCommands),
            rounds: 1,
            faults_per_round: 2,
            ..Plan::draw(seed)
        };
        let harm =
            |soak: &Soak| soak.failed.iter().find(|failed| is_harm(&failed.1)).map(ToString::to_string);
        let soak = soak((0..3000).map(plan), threads(), |soak| harm(soak).is_none());
        println!("{mistake:?}: {}", harm(&soak).unwrap_or_else(|| panic!("{mistake:?} was missed")));
    }
}

/// Plays the first seeds that begin with a partial failure, without the storms that follow it.
fn endure(failure: PartialFailure, seeds: usize) {
    endure_from(SEEDS, failure, seeds);
}

fn endure_from(first: u64, failure: PartialFailure, seeds: usize) {
    let plans = (first..).map(Plan::draw).filter(|plan| plan.partial_failure == Some(failure)).take(seeds);
    demand_promises(&format!("{failure:?}"), plans.map(|plan| Plan { rounds: 0, ..plan }), threads());
}

#[test]
fn chunks_serve_and_are_repaired_beside_a_disk_whose_reads_hang() {
    endure(PartialFailure::HungReads, 16);
}

#[test]
fn chunks_serve_and_are_repaired_beside_a_hung_disk() {
    endure(PartialFailure::HungDisk, 16);
}

#[test]
fn chunks_serve_and_are_repaired_beside_a_link_that_drops_large_packets() {
    endure(PartialFailure::WrongMtu, 16);
}

#[test]
fn chunks_serve_and_are_repaired_beside_a_blocked_port() {
    endure(PartialFailure::BlockedPort, 16);
}

#[test]
fn chunks_serve_and_are_repaired_after_a_one_way_cut_during_a_move() {
    endure(PartialFailure::CutDuringMove, 16);
}

#[test]
fn chunks_serve_and_are_repaired_on_saturated_disks() {
    endure(PartialFailure::SaturatedDisks, 8);
}

#[test]
fn chunks_serve_beside_a_stuttering_node() {
    endure_from(Plan::FIRST_WITH_CROWDING, PartialFailure::StutteringNode, 16);
}

#[test]
fn chunks_serve_beside_a_greedy_neighbour() {
    endure_from(Plan::FIRST_WITH_CROWDING, PartialFailure::GreedyNeighbour, 8);
}

/// Bug 505: redundancy must come back under load (C13). These plans keep very little for a follower that lags.
#[test]
fn a_slower_follower_stays_in_sync_under_a_flood() {
    let variants =
        |first, count| (first..).take(count).map(move |seed| Plan { seed, rounds: 0, ..Plan::draw(first) });
    let plans = variants(2_000_700_000_573, 24)
        .chain(variants(2_000_900_005_378, 4))
        .chain(variants(2_000_910_010_414, 4));
    if let Some(failed) = soak(plans, threads(), |soak| soak.failed.is_empty()).failed.first() {
        panic!("{failed}");
    }
}

#[test]
fn storms_with_stutters_and_floods_keep_every_promise() {
    let has_both = |plan: &Plan| [Fault::Stutter, Fault::Flood].iter().all(|it| plan.faults.contains(it));
    let plans = (Plan::FIRST_WITH_CROWDING..).map(Plan::draw).filter(has_both).take(24);
    let soak = demand_promises("crowding", plans, threads());
    assert!(soak.reached["stutters"] > 0 && soak.reached["floods"] > 0);
}

fn play(seeds: &[u64]) {
    for &seed in seeds {
        run(Plan::draw(seed), false).result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Bugs 1307 and 1481.
#[test]
fn the_seeds_that_once_stalled_beside_a_broken_node_pass() {
    play(&[2_667_892_000_107, 2_667_892_000_165, 2_938_789_000_250, 2_518_648_000_295]);
}

/// Bugs 1720 and 1721.
#[test]
fn the_seeds_that_once_waited_for_the_operators_command_pass() {
    play(&[2_518_648_000_175, 2_518_648_000_140, 2_518_648_000_199]);
}
