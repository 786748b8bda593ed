//! Known mistakes that a test can switch on, to show that the checks can fail.

#[cfg(all(feature = "planted-faults", not(debug_assertions)))]
compile_error!("planted faults must never be part of a release build");

/// One mistake.
#[cfg(feature = "planted-faults")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// An owner takes answers from terms before the one that it has vouched for.
    VouchWithoutFloor,
    /// A chunk stays armed when the session with the manager breaks.
    VouchUnarmed,
    /// An owner does not pass on to the manager what the replicas' nodes know of set-backs.
    VouchWithoutTestimony,
    /// A duplicate's answer counts unless the chunk has applied a number that the owner has yet to issue.
    IgnoreFingerprints,
    /// Two commands with the same number and contents have the same fingerprint.
    TimelessFingerprints,
    /// A reader passes on an answer to which some voter has not agreed, without asking for the floor.
    ReaderAsksNoManager,
    /// An owner never compares the chunk's commands with its own.
    IgnoreForeignCommands,
    /// A write that follows a snapshot does not wait for its chunk's freeze.
    WritePassesFreeze,
    /// A reader never tells a chunk that its intent has been committed.
    ReaderIgnoresIntents,
    /// A reader passes on its first answers from the two sides of a border.
    ReaderJoinsAnyHalves,
    /// A read that had no round of its own waits for no other.
    SharedReadsUnconfirmed,
}

#[cfg(feature = "planted-faults")]
macro_rules! planted {
    ($router:expr, $fault:ident) => {
        $router.planted == Some($crate::Fault::$fault)
    };
}

#[cfg(not(feature = "planted-faults"))]
macro_rules! planted {
    ($router:expr, $fault:ident) => {
        false
    };
}
