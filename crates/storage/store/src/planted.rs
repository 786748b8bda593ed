//! Known mistakes that a test can switch on, to show that the checks can fail.

#[cfg(all(feature = "planted-faults", not(debug_assertions)))]
compile_error!("planted faults must never be part of a release build");

/// One mistake.
#[cfg(feature = "planted-faults")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Released space is used again before the journal durably says that it is free.
    ReuseBeforeDurable,
    /// Opening trusts writes that a crashed process left unsynced.
    NoSyncAtOpen,
    /// Opening syncs the writes that it finds, and does not repeat them.
    RecoveryTrustsCache,
    /// A record is committed before the payloads that were issued ahead of it are durable.
    JournalPassesPayloads,
    /// A batch of several unsynced writes counts as durable without the sync that should follow them.
    ScatteredBatchUnsynced,
    /// An append goes into a batch although the first save of its chunk is not durable.
    BatchForUnknownChunk,
    /// Recovery may overwrite the batch headers that it has read before its own commit is durable.
    RecoveryOverwritesHeaders,
    /// A read that waited for a leaf sees the changes that were made meanwhile.
    WaitingReadSeesLaterChanges,
    /// The blocks that only a lost page referred to are never freed.
    NoRecount,
    /// A trim only unmaps its sectors, which uncovers the parent's data.
    TrimUncoversParent,
    /// A merge records the removal of the parent's leaf before the child's new one.
    MergeRemovesParentFirst,
    /// A checkpoint does not repeat which layer is whose parent.
    CheckpointOmitsParents,
    /// Compaction fills a short gap with zeroes although the parent shows through it.
    CompactionFillsGaps,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    /// The mistake that every store on this thread makes.
    pub static PLANTED: std::cell::Cell<Option<Fault>> = const { std::cell::Cell::new(None) };
}

#[cfg(feature = "planted-faults")]
macro_rules! planted {
    ($fault:ident) => {
        $crate::PLANTED.get() == Some($crate::Fault::$fault)
    };
}

#[cfg(not(feature = "planted-faults"))]
macro_rules! planted {
    ($fault:ident) => {
        false
    };
}
