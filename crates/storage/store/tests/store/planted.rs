//! Each known mistake must fail a test that passes without it.

use parvol_store::{Fault, PLANTED};

use crate::model::{LAYERS, LOST_PAGES, PLAIN, run};
use crate::{failed_writes, index, layers, writes};

macro_rules! caught {
    ($($name:ident: $fault:ident by $test:expr;)*) => {$(
        #[test]
        #[should_panic]
        fn $name() {
            PLANTED.set(Some(Fault::$fault));
            $test;
        }
    )*};
}

caught! {
    reuse_before_durable: ReuseBeforeDurable by run(PLAIN);
    no_sync_at_open: NoSyncAtOpen by run(PLAIN);
    recovery_trusts_cached_append: RecoveryTrustsCache by failed_writes::an_append_that_is_only_in_a_cache_is_made_durable_before_it_is_reported();
    recovery_trusts_cached_commit: RecoveryTrustsCache by failed_writes::so_is_a_commit();
    journal_passes_payloads: JournalPassesPayloads by run(PLAIN);
    scattered_batch_unsynced: ScatteredBatchUnsynced by run(PLAIN);
    batch_for_unknown_chunk: BatchForUnknownChunk by run(PLAIN);
    recovery_overwrites_headers: RecoveryOverwritesHeaders by writes::a_crash_during_recovery_finds_the_same_batches_again();
    waiting_read_sees_later_changes: WaitingReadSeesLaterChanges by index::a_read_that_waits_for_a_leaf_is_still_a_snapshot();
    no_recount: NoRecount by run(LOST_PAGES);
    trim_uncovers_parent: TrimUncoversParent by run(LAYERS);
    merge_removes_parent_first: MergeRemovesParentFirst by layers::a_deletion_keeps_the_data_and_frees_the_rest_wherever_a_crash_falls();
    checkpoint_omits_parents: CheckpointOmitsParents by run(LAYERS);
    compaction_fills_gaps: CompactionFillsGaps by run(LAYERS);
}
