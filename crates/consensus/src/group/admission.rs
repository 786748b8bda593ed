//! The leader turns commands and fences into entries: each once, and after its predecessors.

use parvol_types::limits::{MAX_COUNTER, MAX_PREDECESSORS, SESSION_COMMANDS};
use parvol_types::request::{BorderId, Command, Decision, Op, Outcome, Refusal};
use parvol_types::{EntryId, Epoch};

use super::leadership::Leader;
use super::{Group, Role};
use crate::entry::is_well_formed;
use crate::{Action, Admission, Entry, Links, LookBehind, Marks};

impl Group {
    /// Takes a command. After [`Refusal::Busy`] it is worth trying again after any poll.
    pub fn submit(&mut self, command: &Command, links: &mut impl Links) -> Result<Admission, Refusal> {
        let Command { epoch, seq, ref after, op, fingerprint } = *command;
        if !self.is_well_formed(command) {
            return Err(Refusal::Invalid);
        }
        let leader = self.serving_leader()?;
        if planted!(self.settings, AbortWithoutEntry)
            && let Op::Abort(border) = op
        {
            let known = self.ledger.decision.filter(|&(last, _)| last == border);
            return Ok(Admission::Answered(Outcome::Decided(known.map_or(Decision::Abort, |known| known.1))));
        }
        if planted!(self.settings, EpochIsItsNumber)
            && epoch.number == self.ledger.epoch.number
            && let Some(fate) = self.ledger.recall(&Command { epoch: self.ledger.epoch, ..command.clone() })
        {
            return fate.map(Admission::Answered);
        }
        let repeat = planted!(self.settings, ApplyDuplicate) && epoch == leader.epoch;
        if !repeat && let Some(fate) = self.ledger.recall(command) {
            return fate.map(Admission::Answered);
        }
        // An older epoch is refused only once the fence is applied: until then the fence may vanish.
        if epoch != leader.epoch {
            return Err(Refusal::Busy);
        }
        if !repeat && leader.admitted.contains(seq) {
            return Ok(Admission::Pending);
        }
        if !after.iter().all(|&earlier| leader.admitted.contains(earlier)) || self.must_wait(leader, command)
        {
            return Err(Refusal::Busy);
        }
        let action = Action::Command(seq, op, fingerprint);
        if matches!(op, Op::Zero(_)) && self.has_outrun_incomplete_voter(links) {
            return Err(Refusal::Busy);
        }
        if let Some(demand) = action.demand() {
            self.check_room(demand, links)?;
        }
        let id = self.propose(action)?;
        self.reserve_room(links);
        Ok(Admission::Appended(id))
    }

    /// Whether an owner may send this command, whatever the state of the chunk.
    pub fn is_well_formed(&self, command: &Command) -> bool {
        let Command { epoch, seq, ref after, op, .. } = *command;
        let is_ordered = after.len() <= MAX_PREDECESSORS && after.iter().all(|&earlier| earlier < seq);
        // A decision named for a later epoch would overtake every border write of the owners until then.
        let is_own_border = match op {
            Op::Prepare(border, _) => border == BorderId { epoch, seq },
            Op::Decide(border, _) => border.epoch == epoch,
            Op::Abort(border) | Op::Resolve(border, _) => border.epoch <= epoch,
            Op::Write(_) | Op::Zero(_) | Op::Cancel(_) => true,
        };
        seq.0 > 0 && is_ordered && is_own_border && is_well_formed(&op, self.settings.chunk_bytes)
    }

    /// The latest epoch that this replica has a fence for, whether or not that is applied.
    pub fn latest_epoch(&self) -> Epoch {
        let fences = self.log.after(self.log.applied.prefix()).filter_map(|entry| match entry.action {
            Action::Fence(epoch) => Some(epoch),
            _ => None,
        });
        fences.fold(self.ledger.epoch, Epoch::max)
    }

    /// Takes a new owner's fence.
    pub fn fence(&mut self, epoch: Epoch) -> Result<Admission, Refusal> {
        let leader = self.serving_leader()?;
        if planted!(self.settings, EpochIsItsNumber) && epoch.number == self.ledger.epoch.number {
            Ok(Admission::Answered(self.ledger.owned()))
        } else if epoch < self.ledger.epoch {
            Err(Refusal::Fenced { by: self.ledger.epoch, certain: true })
        } else if epoch == self.ledger.epoch {
            Ok(Admission::Answered(self.ledger.owned()))
        } else if epoch < leader.epoch {
            Err(Refusal::Busy)
        } else if epoch == leader.epoch {
            Ok(Admission::Pending)
        } else {
            self.propose(Action::Fence(epoch)).map(Admission::Appended)
        }
    }

    fn must_wait(&self, leader: &Leader, command: &Command) -> bool {
        let preparing = !self.log.applied.contains(leader.last_prepare);
        // Half of what a set can span, so that a replica that applies in another order has room too.
        !leader.admitted.reaches(command.seq, SESSION_COMMANDS)
            || match command.op {
                Op::Prepare(..) => preparing || self.ledger.intent.is_some(),
                op => op.range().is_some_and(|range| {
                    let overlaps = |prepare: &Entry| prepare.action.footprint().overlaps(range);
                    self.ledger.is_blocked(range)
                        || preparing && self.log.at(leader.last_prepare).is_some_and(overlaps)
                }),
            }
    }

    /// Gives an action the next slot, if the window has one.
    pub(super) fn propose(&mut self, action: Action) -> Result<EntryId, Refusal> {
        // A change of members can replace the absent voter for whose sake the lineage is so long.
        if self.must_not_lengthen_lineage() && !matches!(action, Action::Members(_)) {
            return Err(Refusal::Busy);
        }
        let Role::Leader(leader) = &mut self.role else { unreachable!("only a leader proposes") };
        assert!(leader.serving, "a leader applies all that it kept before it admits anything");
        let id = EntryId { index: leader.last.next(), term: self.term };
        let leaving = leader.transfer.is_some() || !leader.members.has_voter(self.me);
        if leaving || id.index.0 > MAX_COUNTER || !self.log.applied.reaches(id.index, self.settings.window) {
            return Err(Refusal::Busy);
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

        match &action {
            Action::Command(seq, op, _) => {
                leader.admitted.insert(*seq);
                if let Op::Prepare(..) = op {
                    leader.last_prepare = id.index;
                }
            }
            Action::Fence(epoch) => (leader.epoch, leader.admitted) = (*epoch, Marks::default()),
            Action::Members(members) => leader.set_members(self.me, (**members).clone()),
        }
        self.append(Entry { id, look_behind, action });
        Ok(id)
    }

    pub(super) fn serving_leader(&self) -> Result<&Leader, Refusal> {
        match &self.role {
            Role::Leader(leader) if leader.serving && !self.is_incomplete() => Ok(leader),
            Role::Leader(_) | Role::Candidate(_) => Err(Refusal::Busy),
            Role::Follower(follower) => Err(Refusal::NotLeader { leader: follower.leader.map(|id| id.node) }),
        }
    }
}
