//! Bug 405: the owner's commands alone do not say what a salvage will read from a replica.

use parvol_consensus::Overlay;
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::request::{CrossChunkId, Decision, Op};
use parvol_types::salvage::SalvageView::Latest;
use parvol_types::{Epoch, Index, Range, Seq, SnapshotId};

use crate::stage::{A, B, C, Stage, sector};

#[test]
fn the_etag_changes_when_a_write_moves_between_the_log_and_the_blocks() {
    let mut stage = Stage::new();
    stage.write(A, 1);
    let appends = stage.run_if(|_| false);
    let unapplied = stage.replicas[A].disk.clone();
    stage.in_flight.extend(appends);
    stage.calm();
    let (before, _) = stage.group(A).holdings(Latest);
    assert_eq!(before.etag, stage.group(B).holdings(Latest).0.etag);

    stage.restore(A, unapplied);
    let (after, _) = stage.group(A).holdings(Latest);
    assert_eq!((before.commands, before.has_patches, after.has_patches), (after.commands, false, true));
    assert_ne!(before.etag, after.etag);
}

#[test]
fn a_replica_tells_of_a_hole_that_a_later_fence_hides() {
    let mut stage = Stage::new();
    let hole = stage.write(A, 1);
    stage.fence(A, Epoch::new(9));
    stage.run_if(|letter| letter.to != C || letter.message.entry().is_none_or(|entry| entry.id != hole));
    let [whole, lacking] = [A, C].map(|who| stage.group(who).holdings(Latest).0);
    assert_eq!((whole.epoch, whole.commands), (lacking.epoch, lacking.commands));
    assert_eq!((whole.has_holes, lacking.has_holes), (false, true));
}

/// Bug 1582.
#[test]
fn a_log_only_replica_shows_the_trims_across_borders_that_followed_its_writes() {
    let (first, last) = (Range::new(0, 512), Range::new(MIN_CHUNK_BYTES - 512, 512));
    let border = |seq| CrossChunkId { epoch: Epoch::new(1), seq: Seq(seq) };
    let ops = [
        Op::Write(first),
        Op::Write(last),
        Op::DecideZero(border(1), first),
        Op::PrepareZero(border(4), last, None),
        Op::Resolve(border(4), Decision::Abort),
        Op::PrepareZero(border(6), last, None),
        Op::Resolve(border(6), Decision::Commit),
    ];
    let mut stage = Stage::new();
    stage.stop(C);
    for (seq, op) in (1..).zip(ops) {
        stage.submit(A, seq, &[], op).unwrap();
        stage.run();
    }
    stage.restart_log_only(A);
    let (holdings, Overlay { patches, .. }) = stage.group(A).holdings(Latest);
    assert!(holdings.is_log_only);
    let changes = Vec::from_iter(patches.iter().map(|patch| (patch.range, patch.payload.is_some())));
    assert_eq!(changes, [(first, true), (last, true), (first, false), (last, false)]);
}

const SNAPSHOT: SnapshotId = SnapshotId(7);

/// The layer that a salvage would read, as the place of its freeze among `ops`, and the ranges that it would patch. The
/// replica has applied only the first `applied` of them, or has them all and is log-only.
fn overlay_after(ops: &[Op], applied: Option<usize>) -> (Option<u64>, Vec<Range>) {
    let mut stage = Stage::new();
    stage.stop(C);
    let Index(before) = stage.group(A).holdings(Latest).0.last;
    for (at, &op) in ops.iter().enumerate() {
        stage.submit(A, at as u64 + 1, &[], op).unwrap();
        stage.run_if(|_| applied.is_none_or(|applied| at < applied));
    }
    if applied.is_none() {
        stage.restart_log_only(A);
    }
    let Overlay { layer, patches } = stage.group(A).holdings(Latest).1;
    (layer.map(|slot| slot.0 - before - 1), patches.iter().map(|patch| patch.range).collect())
}

/// Bug 2824.
#[test]
fn nothing_that_a_rollback_in_the_log_undoes_is_shown() {
    let [kept, undone, later] = [1, 2, 3].map(sector);
    let (mark, rollback) = (Op::Freeze(SnapshotId::ROLLBACK), Op::Rollback(Some(SNAPSHOT)));
    let ops = [Op::Write(kept), Op::Freeze(SNAPSHOT), Op::Write(undone), mark, rollback, Op::Write(later)];
    assert_eq!(overlay_after(&ops, Some(0)), (Some(1), vec![kept, later]));
    assert_eq!(overlay_after(&ops, Some(4)), (Some(1), vec![later]));
    assert_eq!(overlay_after(&ops, Some(5)), (None, vec![later]));
    assert_eq!(overlay_after(&ops, None), (None, vec![kept, later]));
    assert_eq!(overlay_after(&ops[..4], Some(4)), (Some(1), vec![]), "it has missed the second round");

    let of_added_chunk = [Op::Write(undone), mark, Op::Rollback(None), Op::Write(later)];
    assert_eq!(overlay_after(&of_added_chunk, Some(1)), (None, vec![Range::new(0, MIN_CHUNK_BYTES), later]));
}
