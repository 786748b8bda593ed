//! Bug 405: the owner's commands alone do not say what a salvage will read from a replica.

use parvol_types::Epoch;

use crate::stage::{A, B, C, Stage};

#[test]
fn the_etag_changes_when_a_write_moves_between_the_log_and_the_blocks() {
    let mut stage = Stage::new();
    stage.write(A, 1);
    let appends = stage.run_if(|_| false);
    let unapplied = stage.replicas[A].disk.clone();
    stage.in_flight.extend(appends);
    stage.calm();
    let (before, _) = stage.group(A).holdings();
    assert_eq!(before.etag, stage.group(B).holdings().0.etag);

    stage.restore(A, unapplied);
    let (after, _) = stage.group(A).holdings();
    assert_eq!((before.commands, before.has_patches, after.has_patches), (after.commands, false, true));
    assert_ne!(before.etag, after.etag);
}

#[test]
fn a_replica_tells_of_a_hole_that_a_later_fence_hides() {
    let mut stage = Stage::new();
    let hole = stage.write(A, 1);
    stage.fence(A, Epoch::new(9));
    stage.run_if(|letter| letter.to != C || letter.message.entry().is_none_or(|entry| entry.id != hole));
    let [whole, lacking] = [A, C].map(|who| stage.group(who).holdings().0);
    assert_eq!((whole.epoch, whole.commands), (lacking.epoch, lacking.commands));
    assert_eq!((whole.has_holes, lacking.has_holes), (false, true));
}
