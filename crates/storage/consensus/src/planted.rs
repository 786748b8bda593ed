//! Known mistakes that a test can switch on, to show that the checks can fail.

#[cfg(all(feature = "planted-faults", not(debug_assertions)))]
compile_error!("planted faults must never be part of a release build");

/// One mistake.
#[cfg(feature = "planted-faults")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// Old terms are not closed: a merge fills a hole with an entry from any of them.
    NoSeal,
    /// Committed entries are applied as they come.
    IgnoreLookBehind,
    /// An entry counts as stored when its write is started.
    AckBeforeSync,
    /// A merge takes a voter's checkpointed slots for ones that it never had.
    SkipCheckpointed,
    /// A repeated command gets a second entry.
    ApplyDuplicate,
    /// A merge keeps an entry whose predecessor it drops.
    RetryOverSuccessor,
    /// A replica that may have been rolled back votes at once.
    UntrustedVotes,
    /// An abort is answered from what the leader knows, with no entry.
    AbortWithoutEntry,
    /// A read is answered without asking a majority.
    ReadUnconfirmed,
    /// A membership change does not wait for the last one.
    ChangeBeforeBarrier,
    /// Two epochs with the same number count as one.
    EpochIsItsNumber,
    /// A write gets a slot, and keeps it, although only the leader has room for it.
    AdmitWithoutRoom,
    /// A replica whose copy was cut short counts as complete.
    LogOnlyServes,
    /// A copy is cut short before the leader has synced what the follower gives up.
    CutShortBeforeOwnSync,
    /// A copy is cut short although no other voter holds what the follower gives up.
    CutShortWithoutOtherVoter,
    /// A leader forgets a term as soon as it has released that term's entries itself.
    ForgetNeededTerm,
    /// A leader serves a fence or a reader although it lacks what an earlier owner has handed on.
    ServeBelowWatermark,
    /// A vouched candidate wins although it lacks a command that the owner was promised.
    VouchWithoutAcked,
    /// A vouched candidate wins on an earlier term history than one that has answered the owner.
    VouchWithoutHeard,
    /// A vouch counts for a replica that holds a later owner's fence beyond a hole.
    VouchDespiteLaterFence,
    /// A vouched election takes the next term, which a voter may have forgotten.
    VouchWithoutJump,
    /// A vouch counts for two replicas of which the target has dropped one.
    VouchOutsideTarget,
    /// A vouch counts although a target in between may have removed one of its replicas.
    VouchForAnyGeneration,
    /// A replica joins a term history that drops an entry which it has applied.
    JoinDespiteDivergence,
    /// A follower that may have diverged is erased, whoever else holds its data.
    ResetAnyDiverged,
    /// A replica forgets its doubt as soon as a mend has begun.
    ForgetUnfinishedMend,
    /// A replica does not mark the entries that it applies.
    MarkNothingApplied,
    /// A replica keeps no note of the blocks that an unfinished copy has brought.
    ForgetCopiedBlocks,
    /// A candidate believes the applied prefix of a voter that has diverged.
    BelieveDivergedVoter,
    /// A leader serves an owner although it lacks a command that the owner was promised.
    ServeWithoutAcked,
    /// A vouch counts although the owner before had the same epoch number, and so the same terms.
    VouchInSharedTerms,
    /// An owner takes answers from terms before the one that it has vouched for.
    VouchWithoutFloor,
    /// An owner vouches although the manager names another.
    VouchWithoutEpoch,
    /// An owner vouches on the word of a manager that may have been restored since the chunk last gave its status.
    VouchUnarmed,
    /// A node writes its entries and term histories before a peer has confirmed that it was not set back.
    WriteUnconfirmed,
    /// A node that starts trusts the replicas that were trusted when it stopped.
    TrustAfterRestart,
    /// A leader admits a command whatever has touched its range since it was sent.
    AdmitOutdated,
    /// A leader serves a read although an unapplied entry overlaps it.
    ReadPastUndecided,
    /// A pong proves its own connection, however new that is.
    NewConnectionProves,
    /// A node that has lost touch with all its peers still trusts its replicas when it reaches one.
    TrustAfterIsolation,
    /// A connection that a peer has dialled stays open however long that peer is silent.
    KeepSilentConnections,
    /// A node keeps its connections although it was held up for longer than its peers wait.
    ForgiveHoldUp,
    /// A replica that the operator trusts votes in the terms that it may have forgotten.
    TrustInSamePeriod,
    /// In the waived mode, the election after a trust does not ask the owner.
    TrustOverrulesOwner,
    /// A leader counts an ack without asking which entries its slots hold.
    CountAcksBySlot,
    /// A follower stores entries of two lives of its leader side by side.
    ChainNoEntries,
    /// A follower stores an entry although its leader has forgotten an earlier fence.
    AppendPastForgottenFence,
    /// Such a leader's reads are confirmed.
    ReadPastForgottenFence,
    /// A pong shows no cookie.
    HidePeersCookies,
    /// A node shows none of the managers'.
    HideManagersCookies,
    /// A node does not compare its disk with the positions that others have kept.
    IgnorePositions,
    /// A node does not say how long it has held a cookie.
    HideLostTime,
    /// A node's cookies depend on nothing that a restore leaves alone.
    RepeatCookies,
    /// A new node does not pass on what its peers hold of the manager.
    RelayNoTestimony,
    /// A replica stays trusted in the era of a vouch that may have named its clone.
    TrustedInEveryEra,
    /// A vouch holds in the era of a later one.
    VouchInLaterEra,
    /// A new owner is not told the term of the last vouch.
    TakeOverWithoutFloor,
    /// Nor is a replica that gets a new target.
    TargetWithoutFloor,
    /// An owner vouches for a clone that no other voter has heard of.
    VouchForUnknownClone,
    /// A learner is promoted although it may still hear the original of a voter's copied disk.
    PromoteUninformed,
    /// A learner is promoted although a voter that stays may take another copy of its disk for the latest.
    PromoteUnknownCopy,
    /// A readmission begins while another voter may still hear the original of the replica's copied disk.
    ReadmitUnknownCopy,
    /// A term history does not say which trusts it descends from.
    NamelessTrusts,
    /// A newcomer's answer counts although the vouch names a voter with which it could elect another leader.
    VouchForTwoPairs,
    /// A leader admits a fence without word from every voter that it can reach.
    FenceWithoutRollCall,
    /// A leader removes a voter without comparing their logs.
    RemoveWithoutRollCall,
    /// A candidate wins without that.
    ElectWithoutRollCall,
    /// Replicas do not notice that they fill a slot differently.
    IgnoreForks,
    /// A replica joins a term history that drops what it has applied, unless a new period began.
    TrustOrdinaryElections,
    /// A merge keeps an entry whatever fills the slots before it.
    MergeAnyBranches,
    /// A resync leaves the blocks of applied entries as they are, although some voter never had those.
    ResyncAfterApplied,
    /// A follower takes a resync although its entries differ from those that the leader has released.
    ResyncUnseen,
    /// A resync sends only the blocks that have changed on the leader.
    ResyncOnlyLeadersChanges,
    /// A follower does not notice that it lacks entries which it has acknowledged.
    ForgetAcksUnnoticed,
    /// A majority is enough for an owner that shares its machine with a voter.
    ServeWithoutFullRound,
    /// A resync sends only the top layer.
    ResyncIgnoresLayers,
    /// A node has its decisions confirmed by challenges, as at level 2.
    ChallengesForWitnesses,
    /// An entry leaves its leader before any witness has agreed to it.
    SendWithoutWitnesses,
    /// So does a term history.
    LeadWithoutWitnesses,
    /// So does the answer to a read that needs witnesses.
    ReadWithoutWitnesses,
    /// A reader is served although entries that its witnesses hold are not applied.
    ReadPastWitnessed,
    /// A leader counts a witness that has agreed to other entries.
    CountAnyEcho,
    /// It counts one that holds entries which it has not let go.
    IgnoreHeldEntries,
    /// It counts an untrusted voter and the owner as two witnesses.
    TrustEveryEcho,
    /// It counts an owner that was answered for a command which it lacks.
    IgnoreOwnersAnswers,
    /// A new owner, or one on a voter's machine, takes the place of a voter that is not lost.
    AnyOwnerIsAWitness,
    /// A voter forgets what it has agreed to.
    EchoAnything,
    /// A follower takes the rival of what it has agreed to.
    TakeRivalOfEcho,
    /// A voter agrees to a term history that drops its entries.
    EchoAnyTermHistory,
    /// It agrees to one that skips a slot which it has applied.
    EchoPastApplied,
    /// A voter is readmitted before it has echoed the leader's chain itself.
    ReadmitWithoutItsEcho,
    /// An owner takes answers from before a term history that it has agreed to.
    OwnerStaysInOldTerm,
    /// A leader that steps down keeps the entries that no two witnesses have agreed to.
    KeepUnwitnessedEntries,
    /// A follower stays in a term whose witnesses have settled on the rival of an entry that it has agreed to.
    StayOutvoted,
    /// A candidate does not merge again with a vote that comes after its proposal.
    IgnoreLateVotes,
    /// A leader still credits a joining follower with entries that it no longer shows.
    KeepAcksOfJoining,
    /// A voter that holds an entry of the leader's earlier life confirms an owner's read.
    ReadPastHeldEntries,
    /// In the model, a resumed leader gives its rounds the tags that its earlier life did.
    RepeatRoundTags,
}

/// Whether the settings have this [`Fault`] switched on.
#[cfg(feature = "planted-faults")]
#[macro_export]
macro_rules! planted {
    ($settings:expr, $fault:ident) => {
        ($settings.planted == Some($crate::Fault::$fault)
            || $settings.also_planted.contains(&$crate::Fault::$fault))
    };
}

/// Always false, since this build has no planted faults.
#[cfg(not(feature = "planted-faults"))]
#[macro_export]
macro_rules! planted {
    ($settings:expr, $fault:ident) => {{
        let _ = &$settings;
        false
    }};
}

#[cfg(feature = "planted-faults")]
impl Fault {
    /// Together these remove every way to notice or end a fork.
    pub const NO_FORK_REPAIR: &[Self] = &[
        Self::IgnoreForks,
        Self::ResyncUnseen,
        Self::ResyncAfterApplied,
        Self::ResyncOnlyLeadersChanges,
        Self::TrustOrdinaryElections,
    ];
}
