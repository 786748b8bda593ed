//! The commands that this owner has issued to one chunk, to compare with those that the chunk has applied.
//!
//! A gateway that is restored with its memory gives new commands the numbers of forgotten ones, and the chunk
//! answers them as duplicates. So each command has a fingerprint of its contents, and the chunk keeps their sum.
//! A duplicate's answer counts only if that sum is the one that this owner's own commands give.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use parvol_types::limits::MAX_INDEX_SET_SPAN;
use parvol_types::request::{Applied, Command, Op};
use parvol_types::{Fingerprint, IndexSet, Seq};
use parvol_wire::Payload;

use crate::digest::content_hash;

/// How many later answers may overtake a read's before it can no longer be compared. A command's always can: the window
/// of command numbers bounds how many answers come while it waits, and all those are kept.
const RECENT_ANSWERS: usize = 1024;

/// The payload's CRC would not do: it is the same for all blocks that end with their own, such as ext4's superblocks.
/// The nonce tells it from a forgotten command with the same bytes, whose successors must not take it for theirs.
pub(crate) fn fingerprint(nonce: u64, seq: Seq, op: Op, payload: &Payload) -> Fingerprint {
    let mut hasher = DefaultHasher::new();
    (nonce, seq, op, content_hash(payload)).hash(&mut hasher);
    Fingerprint(hasher.finish())
}

/// Whose commands a chunk has applied under this owner's epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Ours,
    /// Too many later answers have overtaken this one, so the sum cannot be compared.
    Unknown,
    /// Some were issued by another copy of this gateway.
    Foreign,
}

#[derive(Debug)]
struct Unanswered {
    seq: Seq,
    fingerprint: Fingerprint,
    /// How many commands had been answered when it was issued.
    answers_before: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Issued {
    last: Seq,
    /// In order.
    unanswered: VecDeque<Unanswered>,
    answers: usize,
    answered: IndexSet<Seq>,
    answered_sum: Fingerprint,
    /// The last of those, while any command is unanswered.
    recent: VecDeque<(Seq, Fingerprint)>,
}

impl Issued {
    pub fn add(&mut self, command: &Command) {
        self.last = command.seq;
        let Command { seq, fingerprint, .. } = *command;
        self.unanswered.push_back(Unanswered { seq, fingerprint, answers_before: self.answers });
    }

    /// The fingerprints of the unanswered commands that this one names.
    pub fn predecessors(&self, command: &Command) -> impl Iterator<Item = Fingerprint> {
        let place = |seq| self.unanswered.binary_search_by_key(seq, |it| it.seq).ok();
        command.after.iter().filter_map(place).map(|at| self.unanswered[at].fingerprint)
    }

    /// The command has taken effect.
    pub fn answered(&mut self, command: &Command) {
        let at = self
            .unanswered
            .binary_search_by_key(&command.seq, |it| it.seq)
            .expect("a command is answered once");
        self.unanswered.remove(at);
        self.answered.insert(command.seq);
        self.answered_sum = self.answered_sum.plus(command.fingerprint);
        self.recent.push_front((command.seq, command.fingerprint));
        self.answers += 1;
        let since_oldest = self.unanswered.front().map(|oldest| self.answers - oldest.answers_before);
        self.recent.truncate(since_oldest.map_or(0, |answers| answers.max(RECENT_ANSWERS)));
        if self.recent.len() <= RECENT_ANSWERS {
            self.recent.shrink_to(2 * RECENT_ANSWERS);
        }
    }

    /// Whether the chunk has applied a number that is yet to be issued.
    pub fn is_outnumbered_by(&self, applied: &Applied) -> bool {
        applied.done.last() > self.last
    }

    /// `command` is the one that `applied` came with the answer to, if any.
    pub fn origin(&self, applied: &Applied, command: Option<&Command>) -> Origin {
        let is_cancelled_here = command.is_some_and(|it| matches!(it.op, Op::Cancel(_)));
        if self.is_outnumbered_by(applied) || applied.is_cancelled && !is_cancelled_here {
            return Origin::Foreign;
        }
        let mut theirs = applied.sum;
        if !applied.done.includes(&self.answered) {
            // Answers on other connections have overtaken this one, so their commands are added to it.
            let mut done = applied.done.clone();
            let recent = self.recent.iter().take(if command.is_some() { usize::MAX } else { RECENT_ANSWERS });
            for &(seq, fingerprint) in recent.filter(|it| !applied.done.contains(it.0)) {
                if done.reaches(seq, MAX_INDEX_SET_SPAN) {
                    done.insert(seq);
                    theirs = theirs.plus(fingerprint);
                }
            }
            if !done.includes(&self.answered) {
                return Origin::Unknown;
            }
        }
        let done = self.unanswered.iter().filter(|it| applied.done.contains(it.seq));
        let sum = done.fold(self.answered_sum, |sum, it| sum.plus(it.fingerprint));
        if sum == theirs { Origin::Ours } else { Origin::Foreign }
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::limits::SESSION_COMMANDS;
    use parvol_types::{Epoch, Range};

    use super::*;

    /// Bug 848.
    #[test]
    fn a_commands_answer_is_compared_however_many_have_overtaken_it() {
        let (epoch, op) = (Epoch::new(1), Op::Zero(Range::new(0, 512)));
        let command =
            |n| Command { epoch, seq: Seq(n), after: Default::default(), op, fingerprint: Fingerprint(n) };
        let mut issued = Issued::default();
        issued.add(&command(1));
        for later in (2..=SESSION_COMMANDS).map(command) {
            issued.add(&later);
            issued.answered(&later);
        }
        for (sum, origin) in [(1, Origin::Ours), (2, Origin::Foreign)] {
            let applied = Applied {
                epoch,
                done: IndexSet::through(Seq(1)),
                sum: Fingerprint(sum),
                is_cancelled: false,
            };
            assert_eq!(issued.origin(&applied, Some(&command(1))), origin);
        }
    }
}
