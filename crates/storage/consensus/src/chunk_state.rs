//! The replicated state apart from the blocks: the owner, its commands, cross-chunk writes, members and snapshots.

use parvol_types::client_note::{CLIENT_PORTS, ClientNotes};
use parvol_types::control::InitialConfig;
use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};
use parvol_types::request::{Applied, Command, CrossChunkId, Decision, Op, Outcome, RequestError};
use parvol_types::{EntryId, Epoch, Fingerprint, Index, Range, Seq};
use serde::{Deserialize, Serialize};

use crate::encoded_state::EncodedState;
use crate::entry::is_well_formed;
use crate::{
    Action, AppliedAhead, Asked, CommandDigest, Effect, Entry, IndexSet, Intent, IntentKind, Members,
    Snapshots,
};

/// The chunk state once every entry through `index` is applied.
///
/// It and the blocks that go with it may also show later entries. Those are final, and applying the
/// log from `index` on, as every leader does before it serves, gives the same result regardless.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The applied prefix.
    pub index: Index,
    /// The state.
    pub chunk_state: ChunkState,
}

impl Checkpoint {
    pub(crate) fn is_well_formed(&self, chunk_bytes: u64) -> bool {
        let fits =
            |intent: Intent| intent.entry.index <= self.index && is_well_formed(&intent.op(), chunk_bytes);
        self.index.0 <= MAX_COUNTER
            && self.chunk_state.members.is_well_formed()
            && self.chunk_state.digest.is_well_formed(&self.chunk_state.done)
            && match &self.chunk_state.previous {
                Some((_, done)) => self.chunk_state.previous_digest.is_well_formed(done),
                None => self.chunk_state.previous_digest == CommandDigest::default(),
            }
            && self.chunk_state.members.index <= self.index
            && self.chunk_state.snapshots.is_well_formed(self.index)
            && self.chunk_state.ahead.is_well_formed(self.index)
            && self.chunk_state.notes.0.len() <= CLIENT_PORTS
            && self.chunk_state.intent.is_none_or(fits)
    }
}

/// The replicated state apart from the blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedState", into = "EncodedState")]
pub struct ChunkState {
    /// The owner.
    pub epoch: Epoch,
    /// Its commands that have taken effect.
    pub done: IndexSet<Seq>,
    /// The same for the last earlier owner that did anything, so that it can be told the truth.
    /// An owner whose successor has the same epoch number is recorded even if it did nothing.
    pub previous: Option<(Epoch, IndexSet<Seq>)>,
    /// What the commands in `done` were.
    pub digest: CommandDigest,
    /// The same for `previous`.
    pub previous_digest: CommandDigest,
    /// The write across the upper border that awaits its decision.
    pub intent: Option<Intent>,
    /// The last write across the lower border that was decided here. The next cannot be prepared
    /// until this one is resolved, so by then nobody needs it.
    pub decision: Option<(CrossChunkId, Decision)>,
    /// The last slot that has brought a payload, or has brought old blocks back.
    pub last_write: Index,
    /// The members.
    pub members: Members,
    /// The snapshots.
    pub snapshots: Snapshots,
    /// The entries after the applied prefix that it shows.
    pub ahead: AppliedAhead,
    /// What owners have noted of their NBD clients.
    pub notes: ClientNotes,
    /// The last owner that has [shut earlier readers out](Op::FenceReaders), as a rollback does.
    pub readers_fenced_by: Option<Epoch>,
}

impl ChunkState {
    pub(crate) fn initial_config(initial_config: &InitialConfig) -> Self {
        Self {
            epoch: initial_config.epoch,
            done: IndexSet::default(),
            previous: None,
            digest: CommandDigest::default(),
            previous_digest: CommandDigest::default(),
            intent: None,
            decision: None,
            last_write: Index(0),
            members: Members {
                index: Index(0),
                generation: 0,
                voters: initial_config.voters.clone(),
                learners: vec![],
            },
            snapshots: Snapshots::default(),
            ahead: AppliedAhead::default(),
            notes: ClientNotes::default(),
            readers_fenced_by: None,
        }
    }

    /// Applies an entry, and gives what it does to the blocks.
    pub(crate) fn apply(&mut self, entry: &Entry) -> Option<Effect> {
        match &entry.action {
            Action::Command(seq, op, fingerprint) => {
                if self.done.reaches(*seq, MAX_INDEX_SET_SPAN) && !self.done.contains(*seq) {
                    self.done.insert(*seq);
                    self.digest.add(*seq, *fingerprint, matches!(op, Op::Cancel(_)), self.done.last());
                }
                if op.payload_bytes() > 0 {
                    self.last_write = self.last_write.max(entry.id.index);
                }
                return self.apply_op(entry.id, *op, *fingerprint);
            }
            Action::Fence(epoch) => {
                let done = std::mem::take(&mut self.done);
                if done != IndexSet::default() || epoch.number == self.epoch.number {
                    self.previous = Some((self.epoch, done));
                    self.previous_digest = std::mem::take(&mut self.digest);
                }
                self.epoch = *epoch;
            }
            Action::Members(members) => self.members = (**members).clone(),
            Action::DeleteSnapshot(id) => self.snapshots.delete(*id),
        }
        None
    }

    pub(crate) fn apply_op(&mut self, id: EntryId, op: Op, fingerprint: Fingerprint) -> Option<Effect> {
        let store = |entry, range| Effect::Store { entry, range, stamp: id.index };
        let zero = |range| Effect::Zero { range, stamp: id.index };
        let intent = |border, range, kind| Intent { border, range, entry: id, fingerprint, kind };
        match op {
            Op::Write(range) => Some(store(id, range)),
            Op::Zero(range) => Some(zero(range)),
            Op::Cancel(_) => None,
            Op::Note(note) => {
                self.notes.add(self.epoch, note);
                None
            }
            Op::FenceReaders => {
                self.readers_fenced_by = Some(self.epoch);
                None
            }
            // The other half of a write that is still an intent here may be in the next chunk's snapshot.
            Op::Freeze(snapshot) => (self.intent.is_none() && self.snapshots.freeze(snapshot, id.index))
                .then_some(Effect::Freeze(id.index)),
            Op::Rollback(_) if self.intent.is_some() => None,
            Op::Rollback(snapshot) => {
                let base = self.snapshots.roll_back(snapshot)?;
                self.last_write = self.last_write.max(id.index);
                Some(Effect::Rollback { base, stamp: id.index })
            }
            Op::Prepare(border, range) => {
                self.intent = Some(intent(border, range, IntentKind::Write));
                None
            }
            Op::PrepareZero(border, range, lower) => {
                self.intent = Some(intent(border, range, IntentKind::Trim(lower)));
                None
            }
            Op::Decide(border, range) => self.decide(border, Decision::Commit).then(|| store(id, range)),
            Op::DecideZero(border, range) => self.decide(border, Decision::Commit).then(|| zero(range)),
            Op::Abort(border) => {
                self.decide(border, Decision::Abort);
                None
            }
            Op::Resolve(border, decision) => {
                let intent = self.intent.take_if(|intent| intent.border == border)?;
                if let Some(lower) = intent.lower_border() {
                    self.decide(lower, decision);
                }
                (decision == Decision::Commit).then(|| match intent.kind {
                    IntentKind::Write => store(intent.entry, intent.range),
                    IntentKind::Trim(_) => zero(intent.range),
                })
            }
        }
    }

    /// The first decision wins. Returns whether this one did.
    fn decide(&mut self, border: CrossChunkId, decision: Decision) -> bool {
        let first = self.decision.is_none_or(|(last, _)| last < border);
        if first {
            self.decision = Some((border, decision));
        }
        first
    }

    /// What to tell whoever asked for an entry that has just been applied. Every command has an answer, because
    /// the host remembers its caller until then. One that a later decision had overtaken has stored nothing.
    pub(crate) fn answer(&self, action: &Action) -> Option<Effect> {
        let (asked, outcome) = match action {
            Action::Command(seq, op, _) => {
                let outcome = self.outcome(self.epoch, op).unwrap_or(Outcome::Decided(Decision::Abort));
                (Asked::Command(self.epoch, *seq), outcome)
            }
            Action::Fence(epoch) => (Asked::Fence(*epoch), self.owned()),
            Action::Members(_) | Action::DeleteSnapshot(_) => return None,
        };
        Some(Effect::Answer { asked, outcome })
    }

    pub(crate) fn owned(&self) -> Outcome {
        Outcome::Owned { intent: self.intent.map(|intent| intent.border) }
    }

    /// What an owner is told with the answer to a read or to a repeated command, if the chunk state recalls that owner.
    pub fn applied(&self, epoch: Epoch, command: Option<Seq>) -> Option<Applied> {
        let (done, digest) = match &self.previous {
            _ if epoch == self.epoch => (&self.done, &self.digest),
            Some((previous, done)) if epoch == *previous => (done, &self.previous_digest),
            _ => return None,
        };
        Some(Applied {
            epoch,
            done: done.clone(),
            sum: digest.sum,
            is_cancelled: command.is_some_and(|seq| digest.is_cancelled(seq)),
        })
    }

    /// What the present owner is told with the answer to its fence: the same for the last one before it that did anything.
    pub fn applied_before(&self, epoch: Epoch) -> Option<Applied> {
        self.applied(self.previous.as_ref().filter(|_| epoch == self.epoch)?.0, None)
    }

    /// What a reader of the live volume is told with each answer. It names no command.
    pub fn readers_fence(&self) -> Option<Applied> {
        let (epoch, done, sum) = (self.readers_fenced_by?, IndexSet::default(), Fingerprint::default());
        Some(Applied { epoch, done, sum, is_cancelled: false })
    }

    /// The answer to a command whose fate is already final.
    pub(crate) fn recall(&self, command: &Command) -> Option<Result<Outcome, RequestError>> {
        let fenced = |certain| RequestError::Fenced { by: self.epoch, certain };
        if command.epoch >= self.epoch {
            let done = command.epoch == self.epoch && self.done.contains(command.seq);
            return done.then(|| self.outcome(command.epoch, &command.op).ok_or(RequestError::Invalid));
        }
        Some(match &self.previous {
            Some((epoch, _)) if command.epoch < *epoch => Err(fenced(false)),
            Some((epoch, done)) if command.epoch == *epoch && done.contains(command.seq) => {
                self.outcome(command.epoch, &command.op).ok_or(fenced(false))
            }
            _ => Err(fenced(true)),
        })
    }

    /// The outcome of an applied command, unless a later cross-chunk write has replaced its decision.
    fn outcome(&self, epoch: Epoch, op: &Op) -> Option<Outcome> {
        if let Op::Freeze(id) = *op {
            return Some(self.snapshots.slot_of(id).map_or(Outcome::NotFrozen, |_| Outcome::Done));
        } else if let Op::Rollback(id) = *op {
            let is_done = self.intent.is_none() && self.snapshots.is_newest(id);
            return Some(if is_done { Outcome::Done } else { Outcome::NotFrozen });
        }
        let Some(border) = op.decides() else { return Some(Outcome::Done) };
        match self.decision? {
            (last, decision) if last == border => Some(Outcome::Decided(decision)),
            // An earlier owner broke the protocol: it decided a later write before it had resolved this one.
            // The takeover still needs an answer.
            (last, _) if last.epoch < epoch => Some(Outcome::Decided(Decision::Abort)),
            _ => None,
        }
    }

    /// Whether the range waits for a cross-chunk write to be resolved.
    pub(crate) fn is_blocked(&self, range: Range) -> bool {
        self.intent.is_some_and(|intent| intent.range.overlaps(range))
    }
}
