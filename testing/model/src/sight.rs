//! Things worth reaching. A check that never reached its subject has shown nothing.

use std::fmt;
use std::ops::{BitAnd, BitOrAssign};

macro_rules! sights {
    ($($name:ident: $text:literal,)*) => {
        /// Something that a run reached.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Sight {
            $(#[doc = $text] $name,)*
        }

        impl Sight {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// What happened.
            pub fn text(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

sights! {
    Hole: "a follower acknowledges past a hole",
    OutOfOrderApply: "an entry is applied past a hole",
    Filled: "a merge fills a hole from a voter",
    Skipped: "a merge makes a no-op",
    CascadedSkip: "a merge drops a sound entry that waits for a no-op",
    Orphan: "a follower drops an orphan",
    ThirdTerm: "the third leader answers a command",
    Duplicate: "a repeated command is recognised",
    LostInCrash: "a crash drops unsynced writes",
    LateCompletion: "an append completes in a later term",
    Released: "a checkpoint releases an entry",
    Copied: "a streamed copy is taken",
    FuzzyResync: "a copy carries a block newer than its checkpoint",
    CopiedIntent: "a copy carries an intent",
    Replaced: "a voter is replaced",
    HandedOver: "a leader hands over",
    Forgot: "a rollback loses a synced entry",
    Readmitted: "a leader clears an untrusted replica",
    UntrustedElected: "an untrusted replica wins by hearing from every voter",
    Repaired: "a damaged entry is rewritten",
    Read: "a read is answered",
    TakenOver: "a takeover returns",
    Refused: "a fenced owner's write is refused",
    Cancelled: "a cancelled write is answered",
    CrossChunkCommitted: "a new owner finds a cross-chunk write committed",
    CrossChunkAborted: "a new owner aborts a cross-chunk write",
    FullLoad: "64 writes are in flight",
    CutShort: "a copy is cut short",
    Completed: "a later copy completes a log-only replica",
    CutRefused: "a follower refuses to have its copy cut short",
    CopiedIntoHeadroom: "a copy adds a block in the headroom",
    OutlastedLoss: "a group with a log-only replica outlasts the loss of any disk",
    LossDuringMove: "a group that is changing members outlasts a blackout and the loss of any disk",
    Limit: "a group stalls at a limit of C11 until it is given room",
    NoRoom: "a write is refused for lack of room",
    Resumed: "a host is set back with its memory",
    Cloned: "a host and its clone are reached in turn",
    Vouched: "an owner is answered in a term that it has vouched for",
    BelowFloor: "an owner ignores an answer from below its floor",
    Reset: "a replica that has diverged is reset",
    Mended: "a replica that may have diverged is mended, and keeps its data",
    NeedlessReset: "a replica is reset although no vouch has followed a rollback",
    Fork: "two replicas find that their logs have forked",
    SetAside: "the odd replica of a fork is set aside",
    OwnerEchoed: "an owner answers as a witness",
    OwnerGone: "a manager stands in for an owner that is gone",
    OwnerSpared: "a leader puts off asking the owner",
    PollSaved: "an announcement or an echo needs no poll",
    Unwitnessed: "a leader drops an entry that lacks witnesses",
    OutlastedTwoFaults: "a group serves with one host dead and another restarted",
}

/// A set of them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Sights(u64);

impl Sights {
    /// Whether this one is among them.
    pub fn contains(self, sight: Sight) -> bool {
        self.0 >> sight as u32 & 1 == 1
    }

    pub(crate) fn note(&mut self, sight: Sight, reached: bool) {
        self.0 |= u64::from(reached) << sight as u32;
    }
}

impl FromIterator<Sight> for Sights {
    fn from_iter<I: IntoIterator<Item = Sight>>(sights: I) -> Self {
        Self(sights.into_iter().fold(0, |bits, sight| bits | 1 << sight as u32))
    }
}

impl BitOrAssign for Sights {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Sights {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl fmt::Debug for Sights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(Sight::ALL.iter().filter(|&&sight| self.contains(sight))).finish()
    }
}
