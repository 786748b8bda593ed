//! Snapshots of volumes among the faults (C21).

use parvol_sim::{Plan, demand_promises};
use parvol_types::limits::MAX_SNAPSHOTS;

const SEEDS: u64 = 60;
const THREADS: usize = 4;

fn plans() -> impl Iterator<Item = Plan> + Send {
    (Plan::FIRST_WITH_SNAPSHOTS..).take(SEEDS as usize).map(Plan::draw)
}

#[test]
fn the_fixed_seeds_with_snapshots_keep_every_promise() {
    let longest = (Plan::FIRST_WITH_SNAPSHOTS..).map(Plan::draw).find(|it| it.chain_length == MAX_SNAPSHOTS);
    let soak = demand_promises("snapshots", longest.into_iter().chain(plans()), THREADS);
    for what in [
        "snapshots made",
        "snapshots made in groups",
        "changes that rollbacks undid",
        "rollbacks that were repeated",
        "snapshots given up",
        "snapshots deleted",
        "reads of snapshots checked",
        "lists of changes checked",
        "snapshots that had to be made",
        "chains of the greatest length",
        "deletions of snapshots with a full majority",
    ] {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}

#[cfg(feature = "planted-faults")]
fn assert_caught(plant: fn(&mut Plan)) {
    let is_caught = |soak: &parvol_sim::Soak| soak.failed.iter().any(|it| it.1.is_wrong_answer());
    let planted = plans().map(|mut plan| {
        plant(&mut plan);
        plan
    });
    let soak = parvol_sim::soak(planted, THREADS, |soak| !is_caught(soak));
    assert!(is_caught(&soak), "no seed gave a wrong answer: {:?}", soak.failed);
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_resync_that_ignores_layers_is_caught() {
    assert_caught(|plan| plan.node.group.planted = Some(parvol_consensus::Fault::ResyncIgnoresLayers));
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_write_that_passes_the_freeze_is_caught() {
    assert_caught(|plan| plan.owner_mistake = Some(parvol_client::Fault::WritePassesFreeze));
}
