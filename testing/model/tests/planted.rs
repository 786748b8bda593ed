//! Shows that the checks can fail: each known mistake is planted, and a search must find a run in
//! which it breaks a promise.

use parvol_consensus::Fault;
use parvol_model::search::quick;
use parvol_model::walk::{ONE_SMALL_DISK, SHORT_OF_SPACE, Walked, walk_all};
use parvol_model::{Promise, Setup, Violation, threads};

fn plant(setup: &mut Setup, fault: Fault, promise: Promise) {
    setup.settings.planted = Some(fault);
    // Only these two checks look inside replicas. Without them, harm must reach an owner to count.
    // A merge's check of preconditions stands behind these two rules.
    // So does the check of each offered term history behind the merge.
    setup.settings.also_planted = &[Fault::TrustOrdinaryElections];
    if matches!(fault, Fault::NoSeal | Fault::RetryOverSuccessor) {
        setup.settings.also_planted = &[Fault::MergeAnyBranches, Fault::TrustOrdinaryElections];
    }
    setup.black_box = !matches!(promise, Promise::Durable | Promise::Ordered);
}

/// Runs a search of `make test` with nothing changed but the fault.
fn search(fault: Fault, name: &str, promise: Promise) {
    let mut search = quick().into_iter().find(|search| search.name == name).expect("it is in the catalogue");
    plant(&mut search.setup, fault, promise);
    search.quarry = Some(promise);
    report(fault, &format!("search {name}"), search.run(threads()).violation.map(|found| found.0));
}

/// Walks the seeds of `make test`.
fn walk(fault: Fault, promise: Promise) {
    walk_from(0, fault, promise);
}

fn walk_from(first: u64, fault: Fault, promise: Promise) {
    let breaks = |walk: &Walked| walk.violation.as_ref().is_some_and(|found| found.promise == promise);
    let walks = walk_all(first..first + 3_000, threads(), |setup| plant(setup, fault, promise), breaks);
    let walk = walks.into_iter().find(breaks);
    report(
        fault,
        &format!("walk {}", walk.as_ref().map_or(0, |it| it.seed)),
        walk.and_then(|it| it.violation),
    );
}

fn report(fault: Fault, by: &str, violation: Option<Violation>) {
    let violation = violation.unwrap_or_else(|| panic!("{fault:?} escaped {by}"));
    println!("{fault:?} is caught by {by}. {violation}");
}

#[test]
fn no_sealing() {
    search(Fault::NoSeal, "terms", Promise::Fresh);
}

#[test]
fn apply_that_ignores_the_look_behind() {
    search(Fault::IgnoreLookBehind, "unruly", Promise::Fresh);
}

#[test]
fn an_ack_before_the_sync() {
    search(Fault::AckBeforeSync, "crashes", Promise::Durable);
    search(Fault::AckBeforeSync, "crashes", Promise::Fresh);
}

#[test]
fn a_no_op_below_a_voters_checkpoint() {
    search(Fault::SkipCheckpointed, "checkpoints", Promise::Fresh);
}

#[test]
fn a_duplicate_applied_again() {
    // Not a search: with this fault, repeats make the states endless.
    walk(Fault::ApplyDuplicate, Promise::Ordered);
    walk(Fault::ApplyDuplicate, Promise::Fresh);
}

#[test]
fn a_retried_write_that_lands_over_its_successor() {
    search(Fault::RetryOverSuccessor, "terms", Promise::Ordered);
    search(Fault::RetryOverSuccessor, "terms", Promise::Fresh);
}

#[test]
fn a_rolled_back_replica_that_votes() {
    search(Fault::UntrustedVotes, "rollback", Promise::Fresh);
}

/// `scenarios/restores.rs` has a run for each condition of a vouch. These need no more than a small search.
#[test]
fn a_vouch_without_one_of_its_conditions() {
    search(Fault::VouchWithoutAcked, "vouching", Promise::Fresh);
    search(Fault::VouchWithoutFloor, "vouching", Promise::Fresh);
    search(Fault::JoinDespiteDivergence, "vouching", Promise::Final);
    search(Fault::VouchWithoutEpoch, "vouching-owners", Promise::OneWriter);
    search(Fault::VouchUnarmed, "vouching-owners", Promise::OneWriter);
}

#[test]
fn a_replica_that_counts_although_it_was_restored_with_its_memory_or_the_metadata() {
    search(Fault::UntrustedVotes, "setback", Promise::Fresh);
    search(Fault::UntrustedVotes, "vouching-owners", Promise::OneWriter);
    search(Fault::WriteUnconfirmed, "setback", Promise::Final);
}

#[test]
fn an_original_that_serves_after_a_vouch_for_its_clone() {
    search(Fault::TakeOverWithoutFloor, "clone", Promise::Fresh);
}

#[test]
fn a_cross_chunk_write_aborted_without_an_entry() {
    search(Fault::AbortWithoutEntry, "border", Promise::Atomic);
}

#[test]
fn a_read_without_confirmation() {
    search(Fault::ReadUnconfirmed, "owners", Promise::Fresh);
    search(Fault::ReadUnconfirmed, "owners", Promise::OneWriter);
}

#[test]
fn a_second_membership_change_before_the_barrier() {
    search(Fault::ChangeBeforeBarrier, "members", Promise::Fresh);
}

#[test]
fn a_write_that_only_the_leader_has_room_for() {
    search(Fault::AdmitWithoutRoom, "full", Promise::Live);
}

#[test]
fn a_repeated_epoch_taken_for_the_same_owner() {
    search(Fault::EpochIsItsNumber, "old-metadata", Promise::Fresh);
    search(Fault::EpochIsItsNumber, "old-metadata", Promise::OneWriter);
}

#[test]
fn a_copy_cut_short_before_the_leaders_own_sync() {
    walk_from(SHORT_OF_SPACE, Fault::CutShortBeforeOwnSync, Promise::Durable);
}

#[test]
fn a_copy_cut_short_although_the_other_voter_lacks_its_data() {
    walk_from(SHORT_OF_SPACE, Fault::CutShortWithoutOtherVoter, Promise::Durable);
}

#[test]
fn a_term_that_is_forgotten_while_a_member_needs_it() {
    walk_from(ONE_SMALL_DISK, Fault::ForgetNeededTerm, Promise::Durable);
}

#[test]
fn a_replica_that_serves_without_all_its_blocks() {
    search(Fault::LogOnlyServes, "incomplete", Promise::Fresh);
}
