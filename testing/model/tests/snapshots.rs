//! The models of snapshots hold, and each of their rules is needed.

use parvol_model::snapshots::{Cut, CutMistake, LayerMistake, Layers, Verdict, search};

fn assert_holds(Verdict { states, counterexample }: Verdict) {
    println!("{states} states");
    assert_eq!(counterexample, None);
}

fn assert_breaks(mistake: impl std::fmt::Debug, verdict: Verdict) {
    println!("{mistake:?}: {}", verdict.counterexample.unwrap_or_else(|| panic!("{mistake:?} did no harm")));
}

#[test]
fn layers_stay_right_on_two_replicas() {
    assert_holds(search(Layers { entries: 4, replicas: 2, upsets: 3, rolls_back: false, mistake: None }));
}

#[test]
fn layers_stay_right_when_a_resynced_replica_resyncs_a_third() {
    assert_holds(search(Layers { entries: 3, replicas: 3, upsets: 3, rolls_back: false, mistake: None }));
}

#[test]
fn each_rule_of_layers_is_needed() {
    use LayerMistake::*;
    for mistake in [
        ResyncIgnoresLayers,
        PassFollowsTheTop,
        NewestLayerFirst,
        ReplayIntoTheTop,
        RepairFromAfterTheLayer,
        RepairFromAnOlderLayer,
        RepairFromBeforeTheLayer,
    ] {
        assert_breaks(
            mistake,
            search(Layers { entries: 4, replicas: 2, upsets: 3, rolls_back: false, mistake: Some(mistake) }),
        );
    }
}

#[test]
fn a_rollback_is_whole_on_two_replicas() {
    assert_holds(search(Layers { entries: 4, replicas: 2, upsets: 3, rolls_back: true, mistake: None }));
}

/// The model's own tests have the rules that take three replicas.
#[test]
fn each_rule_of_a_rollback_is_needed() {
    for mistake in [LayerMistake::RollbackLeavesNoStamp, LayerMistake::RollbackAfterACopy] {
        let model = Layers { entries: 4, replicas: 2, upsets: 2, rolls_back: true, mistake: Some(mistake) };
        assert_breaks(mistake, search(model));
    }
}

#[test]
fn a_snapshot_is_one_instant_or_leaves_nothing() {
    assert_holds(search(Cut { writes: 2, mistake: None }));
}

#[test]
fn each_rule_of_the_cut_is_needed() {
    use CutMistake::*;
    for mistake in [
        WritePassesFreeze,
        FreezePassesWrite,
        FreezeBeforeResolving,
        SuccessorFinishes,
        DeletionLeavesNoTrace,
    ] {
        assert_breaks(mistake, search(Cut { writes: 2, mistake: Some(mistake) }));
    }
}
