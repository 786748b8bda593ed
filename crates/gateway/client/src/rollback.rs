//! Sets every chunk of a volume back to a snapshot (C26).
//!
//! It takes two rounds. The first marks each chunk, which then serves no reader. So once the second has changed any chunk,
//! nobody reads another as it was. From level 4 the first also fences the readers so far, whose bytes would change.
//! Either round may be repeated by a later owner.

use parvol_types::SnapshotId;
use parvol_types::request::Op;
use parvol_types::version::Level;
use parvol_wire::Payload;

use crate::overlap::Predecessors;
use crate::session::Sessions;

/// How far an attachment has come with a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RollbackStage {
    /// It has not begun one.
    #[default]
    Idle,
    /// So many commands of the first round are unanswered.
    Marking(usize),
    /// All are marked, and none has changed.
    Marked,
    /// So many chunks have yet to go back.
    Reverting(usize),
    /// All have.
    Done,
    /// This chunk has no place for the mark, lacks the snapshot, or has a later one.
    Refused(u32),
}

impl RollbackStage {
    pub(crate) fn mark(&mut self, level: Level, sessions: &mut Sessions) {
        assert_eq!(*self, Self::Idle, "an attachment makes one rollback");
        let fences = if level >= Level::FOURTH { send_to_all(sessions, |_| Op::FenceReaders) } else { 0 };
        *self = Self::Marking(fences + send_to_all(sessions, |_| Op::Freeze(SnapshotId::ROLLBACK)));
    }

    /// The snapshot has only the first `chunks`. Those that were added since become empty.
    pub(crate) fn revert(&mut self, snapshot: SnapshotId, chunks: usize, sessions: &mut Sessions) {
        assert_eq!(*self, Self::Marked, "every chunk is marked first");
        *self = Self::Reverting(send_to_all(sessions, |at| Op::Rollback((at < chunks).then_some(snapshot))));
    }

    pub(crate) fn answered(&mut self, chunk: usize, is_done: bool) {
        *self = match *self {
            Self::Marking(_) | Self::Reverting(_) if !is_done => Self::Refused(chunk as u32),
            Self::Marking(1) => Self::Marked,
            Self::Marking(left) => Self::Marking(left - 1),
            Self::Reverting(1) => Self::Done,
            Self::Reverting(left) => Self::Reverting(left - 1),
            ended => ended,
        };
    }
}

fn send_to_all(sessions: &mut Sessions, op: impl Fn(usize) -> Op) -> usize {
    let chunks = sessions.router.chunks();
    (0..chunks)
        .for_each(|chunk| _ = sessions.command(chunk, None, op(chunk), Predecessors::new(), Payload::EMPTY));
    chunks
}
