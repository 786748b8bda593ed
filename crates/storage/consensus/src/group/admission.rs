//! The leader turns commands and fences into entries: each once, and after its predecessors.

use parvol_types::limits::{MAX_COUNTER, MAX_PREDECESSORS, SESSION_COMMANDS};
use parvol_types::request::{Command, CrossChunkId, Decision, Op, Outcome, RequestError};
use parvol_types::version::Level;
use parvol_types::{EntryId, Epoch};

use super::leadership::Leader;
use super::{Group, Role};
use crate::entry::is_well_formed;
use crate::{Action, Admission, Entry, IndexSet, Links, LookBehind, Preconditions};

impl Group {
    /// Takes a command. After [`RequestError::Busy`] it is worth trying again after any poll.
    pub fn submit(&mut self, command: &Command, links: &mut impl Links) -> Result<Admission, RequestError> {
        let Command { epoch, seq, ref after, op, fingerprint } = *command;
        if !self.is_well_formed(command) {
            return Err(RequestError::Invalid);
        }
        let leader = self.serving_leader()?;
        if planted!(self.settings, AbortWithoutEntry)
            && let Op::Abort(border) = op
        {
            let known = self.chunk_state.decision.filter(|&(last, _)| last == border);
            return Ok(Admission::Answered(Outcome::Decided(known.map_or(Decision::Abort, |known| known.1))));
        }
        if planted!(self.settings, EpochIsItsNumber)
            && epoch.number == self.chunk_state.epoch.number
            && let Some(fate) =
                self.chunk_state.recall(&Command { epoch: self.chunk_state.epoch, ..command.clone() })
        {
            return fate.map(Admission::Answered);
        }
        let repeat = planted!(self.settings, ApplyDuplicate) && epoch == leader.epoch;
        if !repeat && let Some(fate) = self.chunk_state.recall(command) {
            return fate.map(Admission::Answered);
        }
        // An older epoch is refused only once the fence is applied: until then the fence may vanish.
        if epoch != leader.epoch {
            return Err(RequestError::Busy);
        }
        if !repeat && leader.admitted.contains(seq) {
            return Ok(Admission::Pending);
        }
        if !after.iter().all(|&earlier| leader.admitted.contains(earlier)) || self.must_wait(leader, command)
        {
            return Err(RequestError::Busy);
        }
        let action = Action::Command(seq, op, fingerprint);
        if matches!(op, Op::Zero(_) | Op::PrepareZero(..) | Op::DecideZero(..))
            && self.has_outrun_log_only_voter(links)
        {
            return Err(RequestError::Busy);
        }
        if let Some(demand) = action.demand() {
            self.check_room(demand, links)?;
        }
        let id = self.propose(action)?;
        self.reserve_room(links);
        Ok(Admission::Appended(id))
    }

    /// Whether this replica serves the command's owner as the leader, and has admitted no command of that number.
    pub fn is_new(&self, command: &Command) -> bool {
        self.serving_leader().is_ok_and(|it| it.epoch == command.epoch && !it.admitted.contains(command.seq))
    }

    /// Whether an owner may send this command, whatever the state of the chunk.
    pub fn is_well_formed(&self, command: &Command) -> bool {
        let Command { epoch, seq, ref after, op, .. } = *command;
        let is_ordered = after.len() <= MAX_PREDECESSORS && after.iter().all(|&earlier| earlier < seq);
        // A decision named for a later epoch would overtake every cross-chunk write of the owners until then.
        let is_own_cross_chunk_write = match op {
            Op::Prepare(border, _) | Op::PrepareZero(border, ..) => border == CrossChunkId { epoch, seq },
            Op::Decide(border, _) | Op::DecideZero(border, _) => border.epoch == epoch,
            Op::Abort(border) | Op::Resolve(border, _) => border.epoch <= epoch,
            Op::Write(_) | Op::Zero(_) | Op::Cancel(_) | Op::Freeze(_) => true,
            Op::Rollback(_) => self.settings.level >= Level::THIRD,
            Op::Note(_) | Op::FenceReaders => self.settings.level >= Level::FOURTH,
        };
        seq.0 > 0 && is_ordered && is_own_cross_chunk_write && is_well_formed(&op, self.settings.chunk_bytes)
    }

    /// The latest epoch that this replica has a fence for, whether or not that is applied.
    pub fn latest_epoch(&self) -> Epoch {
        let fences = self.log.after(self.log.applied.prefix()).filter_map(|entry| match entry.action {
            Action::Fence(epoch) => Some(epoch),
            _ => None,
        });
        fences.fold(self.chunk_state.epoch, Epoch::max)
    }

    /// Takes a new owner's fence. It is put off until every voter that is not lost has answered a roll call.
    pub fn fence(&mut self, epoch: Epoch, links: &mut impl Links) -> Result<Admission, RequestError> {
        let leader = self.serving_leader()?;
        if planted!(self.settings, EpochIsItsNumber) && epoch.number == self.chunk_state.epoch.number {
            Ok(Admission::Answered(self.chunk_state.owned()))
        } else if epoch < self.chunk_state.epoch {
            Err(RequestError::Fenced { by: self.chunk_state.epoch, certain: true })
        } else if epoch == self.chunk_state.epoch {
            Ok(Admission::Answered(self.chunk_state.owned()))
        } else if epoch < leader.epoch {
            Err(RequestError::Busy)
        } else if epoch == leader.epoch {
            Ok(Admission::Pending)
        } else if self.has_called_roll_for(epoch, links) {
            self.propose(Action::Fence(epoch)).map(Admission::Appended)
        } else {
            Err(RequestError::Busy)
        }
    }

    fn must_wait(&self, leader: &Leader, command: &Command) -> bool {
        let preparing = !self.log.applied.contains(leader.last_prepare);
        // Half of what a set can span, so that a replica that applies in another order has room too.
        !leader.admitted.reaches(command.seq, SESSION_COMMANDS)
            || match command.op {
                op if op.prepares() => preparing || self.chunk_state.intent.is_some(),
                op => op.range().is_some_and(|range| {
                    let overlaps = |prepare: &Entry| prepare.action.footprint().overlaps(range);
                    self.chunk_state.is_blocked(range)
                        || preparing && self.log.at(leader.last_prepare).is_some_and(overlaps)
                }),
            }
    }

    /// Gives an action the next slot, if the window has one.
    pub(super) fn propose(&mut self, action: Action) -> Result<EntryId, RequestError> {
        // A change of members can replace the absent voter for whose sake the term history is so long.
        if self.must_not_lengthen_term_history() && !matches!(action, Action::Members(_)) {
            return Err(RequestError::Busy);
        }
        let Role::Leader(leader) = &mut self.role else { unreachable!("only a leader proposes") };
        assert!(leader.serving, "a leader applies all that it kept before it admits anything");
        let id = EntryId { index: leader.last.next(), term: self.term };
        let leaving = leader.transfer.is_some() || !leader.members.has_voter(self.me);
        if leaving || id.index.0 > MAX_COUNTER || !self.log.applied.reaches(id.index, self.settings.window) {
            return Err(RequestError::Busy);
        }

        let unapplied = (leader.last.0 - self.log.applied.prefix().0) as usize;
        leader.footprints.drain(..leader.footprints.len() - unapplied);
        let look_behind = if action.may_pass_holes() {
            LookBehind::scan(action.footprint(), leader.footprints.iter().rev().copied())
        } else {
            LookBehind::BARRIER
        };
        leader.footprints.push_back(action.footprint());
        leader.last = id.index;
        let mut entry = Entry { id, look_behind, action, preconditions: None };
        let (epoch, members) = (leader.epoch.number, self.chunk_state.members.index);
        entry.preconditions = Some(Preconditions::of(&entry, &self.log, epoch, members));

        match &entry.action {
            Action::Command(seq, op, _) => {
                leader.admitted.insert(*seq);
                if op.prepares() {
                    leader.last_prepare = id.index;
                }
            }
            Action::Fence(epoch) => (leader.epoch, leader.admitted) = (*epoch, IndexSet::default()),
            Action::Members(members) => leader.set_members(self.me, (**members).clone()),
            Action::DeleteSnapshot(_) => {}
        }
        leader.chain.iter_mut().for_each(|chain| chain.push(&entry));
        leader.witnesses.iter_mut().for_each(|witnesses| witnesses.push(&entry));
        self.append(entry);
        Ok(id)
    }

    pub(super) fn serving_leader(&self) -> Result<&Leader, RequestError> {
        match &self.role {
            Role::Leader(leader) if leader.serving && !self.is_log_only() => Ok(leader),
            Role::Leader(_) | Role::Candidate(_) => Err(RequestError::Busy),
            Role::Follower(follower) => {
                Err(RequestError::NotLeader { leader: follower.leader.map(|id| id.node) })
            }
        }
    }
}
