//! A fork ends when one replica has gathered the commands of all branches, and *overtakes* them.
//!
//! 1. A leader steps down. The next candidacy takes the voters to a new term, in which no branch can grow.
//! 2. Each forked replica compares its log with every voter's, and *adopts* the commands that it lacks.
//! 3. One that has them all applies them, and takes a checkpoint far past every branch (`overtaking`).
//!
//! The others are then merely behind. They elect it and get a resync, so none of them erases anything.

use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN, MIB, space_for_entry};
use parvol_types::{EntryId, Epoch, Index, ReplicaId, Term};

use super::Group;
use crate::{Body, Commands, Entry, Links, LogSummary, Occasion, RollCall, Stage};

/// An answer to a comparison brings no further entry once its entries take this much room.
const BATCH_BYTES: u64 = 4 * MIB;

/// What a replica knows of a fork in its accepted term history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ForkRepair {
    /// The peers whose logs had forked from this one at their last answers.
    rivals: Vec<ReplicaId>,
    /// Whether a peer has spoken of a fork since this replica last asked.
    is_suspected: bool,
    /// Whether its own log has entries of two branches, which no merge can keep as they are.
    is_mixed: bool,
    /// When it first asked every voter, and the term in which it has done so since the last timeout.
    began: Option<u64>,
    asked_in: Option<Term>,
    /// The logs that have been shown since then, and can no longer grow.
    answers: Vec<(ReplicaId, Option<LogSummary>)>,
    /// The branches that it has overtaken. It may have left out commands that they could never have applied.
    overtaken: Vec<(ReplicaId, Commands)>,
}

impl ForkRepair {
    pub fn repeat(&mut self) {
        self.asked_in = None;
    }
}

impl Group {
    /// The members whose logs had forked from this one when they last answered.
    pub fn rivals(&self) -> impl Iterator<Item = ReplicaId> {
        let rivals = self.fork_repair.iter().flat_map(|repair| repair.rivals.iter().copied());
        rivals.filter(|&rival| self.peers().any(|peer| peer == rival))
    }

    pub(super) fn has_overtaken(&self, peer: ReplicaId, theirs: &LogSummary) -> bool {
        let mut overtaken = self.fork_repair.iter().flat_map(|repair| &repair.overtaken);
        overtaken.any(|(id, held)| *id == peer && *held == theirs.held) && theirs.known.last() < self.log.base
    }

    /// A candidate has fetched entries of two branches.
    pub(super) fn note_mixed_log(&mut self) {
        self.fork_repair.get_or_insert_default().is_mixed = true;
    }

    /// A peer has asked for a comparison, and one of the two knows of a fork.
    pub(super) fn help_with_fork(&mut self, peer: ReplicaId, theirs: &LogSummary) {
        let mine = self.summary();
        if !mine.is_comparable_with(theirs) {
            return;
        }
        self.fork_repair.get_or_insert_default().is_suspected = true;
        self.doubt_unforked_prefix(theirs);
        let mut bytes = 0;
        let is_in_batch = |entry: &&Entry| {
            let before = bytes;
            bytes += space_for_entry(entry.payload_bytes());
            before < BATCH_BYTES
        };
        let missing = self.entries_to_offer(&mine.held, &theirs.held).unwrap_or_default();
        let batch: Vec<_> = missing.into_iter().take_while(is_in_batch).cloned().collect();
        batch.into_iter().for_each(|entry| self.send(peer, Body::Adopt(mine.held.epoch, entry)));
    }

    /// A restored voter has forgotten what it acknowledged, so its branch may begin before the slot that all had reached.
    fn doubt_unforked_prefix(&mut self, theirs: &LogSummary) {
        let lacking = self
            .commands_of(theirs.held.epoch)
            .find(|it| !theirs.held.numbers.contains(it.0))
            .map(|it| it.1.id.index);
        // Their summary does not say in which slot they have a command that this replica lacks.
        let may_lack_released = !self.summary().held.numbers.includes(&theirs.held.numbers);
        let is_early = may_lack_released
            || lacking.is_some_and(|slot| slot <= theirs.base.min(self.unforked_through))
            || self.log.base <= self.unforked_through && self.has_released_what_they_lack(theirs);
        let sure = if is_early { Index(0) } else { theirs.base };
        if sure < self.unforked_through {
            self.unforked_through = sure;
            self.save(true);
        }
    }

    /// The entries of the commands that they lack, if it can send them all.
    fn entries_to_offer(&self, mine: &Commands, theirs: &Commands) -> Option<Vec<&Entry>> {
        let is_wanted = |(seq, entry): &(_, &Entry)| {
            !theirs.numbers.contains(*seq)
                && !self.log.is_damaged(entry.id)
                && !planted!(self.settings, AdoptNothing)
        };
        let entries: Vec<_> = self.commands_of(mine.epoch).filter(is_wanted).map(|it| it.1).collect();
        let mut completed = theirs.clone();
        entries.iter().for_each(|entry| completed.push(entry));
        completed.includes(mine).then_some(entries)
    }

    /// Keeps the entry beside its log. It is dropped at the next start or term history, unless this replica overtakes.
    pub(super) fn on_adopt(&mut self, owner: Epoch, entry: Entry) {
        let mine = self.commands_with_adopted();
        let is_new = |seq| mine.numbers.reaches(seq, MAX_INDEX_SET_SPAN) && !mine.numbers.contains(seq);
        let slots = self.log.adopted().map(|it| it.id.index);
        let index = slots.fold(self.log.accepted.known.last(), Ord::max).next();
        let id = EntryId { index, term: Term(0) };
        // If the log forked before this term, a follower may have applied its leader's entries on top of another branch.
        let term = self.log.accepted.term_history.term();
        let is_of_one_branch = entry.id.term == term || self.roll.has_led(term);
        if self.fork_repair.is_some()
            && mine.epoch == owner
            && entry.seq().is_some_and(is_new)
            && entry.preconditions.as_ref().is_some_and(|it| it.epoch == owner.number)
            && index.0 <= MAX_COUNTER
            && !self.log.accepted.term_history.keeps(id)
            && !self.is_log_only()
            && is_of_one_branch
        {
            if self.stage() == Stage::Unaware {
                self.append(Entry { id, ..entry });
            } else if self.is_leader() && self.rivals().next().is_some() {
                self.stand_again();
            }
        }
    }

    pub(super) fn commands_with_adopted(&self) -> Commands {
        let mut commands = Commands::of(&self.chunk_state, self.log.after(self.log.applied.prefix()));
        self.adopted_from(commands.epoch).for_each(|entry| commands.push(entry));
        commands
    }

    pub(super) fn adopted_from(&self, owner: Epoch) -> impl Iterator<Item = &Entry> {
        self.log.adopted().filter(move |entry| entry.may_be_of(owner))
    }

    /// Takes any answer to a comparison, which a peer has given in this `term`.
    pub(super) fn note_branch(
        &mut self,
        (peer, term): (ReplicaId, Term),
        theirs: Option<&LogSummary>,
        has_forked: bool,
    ) {
        if let Some(theirs) = theirs.filter(|_| has_forked) {
            self.fork_repair.get_or_insert_default();
            self.doubt_unforked_prefix(theirs);
        }
        let Some(repair) = &mut self.fork_repair else { return };
        if has_forked && repair.rivals.is_empty() {
            // The next questions speak of the fork, so their answers bring entries.
            repair.repeat();
        }
        repair.rivals.retain(|&rival| rival != peer);
        repair.rivals.extend(has_forked.then_some(peer));
        repair.answers.retain(|answer| answer.0 != peer);
        if theirs.is_none_or(|theirs| term > theirs.position.term_history) {
            repair.answers.push((peer, theirs.cloned()));
        }
    }

    /// A leader that sees no way to a repair goes on serving, since the owner may repeat what it lacks.
    pub(super) fn step_down_for_repair(&mut self, theirs: &LogSummary) {
        let mine = self.summary().held;
        if self.has_all_of(&mine, &theirs.held)
            || mine.epoch < theirs.kept.epoch
            || self.entries_to_offer(&mine, &theirs.held).is_some()
        {
            self.stand_again();
        }
    }

    fn stand_again(&mut self) {
        self.step_down();
        self.withdrawn = 0;
        self.start_pre_vote();
    }

    pub(super) fn advance_fork_repair(&mut self, links: &mut impl Links) {
        if self.fork_repair.is_none() || self.stage() != Stage::Unaware {
            return;
        }
        let (members, has_forked) = (self.log_position().1.clone(), self.rivals().next().is_some());
        let (Some(repair), Some(now), me) = (&mut self.fork_repair, links.clock(), self.me) else { return };
        let has_forked = has_forked || repair.is_mixed;
        let others = || members.voters.iter().copied().filter(move |&id| id != me);
        if repair.asked_in != Some(self.term) && (std::mem::take(&mut repair.is_suspected) || has_forked) {
            (repair.asked_in, repair.answers) = (Some(self.term), Vec::new());
            repair.began.get_or_insert(now);
            return others().for_each(|voter| self.ask_for_comparison(voter, has_forked));
        }
        let Some(began) = repair.began.filter(|_| has_forked) else { return };
        let has_answered = |id| id == me || repair.answers.iter().any(|answer| answer.0 == id);
        let call = RollCall { began, occasion: Occasion::Election };
        let is_awaited = |&id: &ReplicaId| {
            !has_answered(id)
                && (!links.is_lost(id.node, call) || links.is_up(id.node) || links.is_stalled(id.node))
        };
        if others().filter(is_awaited).count() > 0 || !members.majority(has_answered) {
            return;
        }
        let logs: Vec<_> = repair.answers.iter().filter_map(|(id, log)| Some((*id, log.clone()?))).collect();
        // A replica that is not its rival, and would have to resync it, is the better one to overtake.
        let last = self.log.accepted.known.last();
        let is_its_turn = (repair.is_mixed || logs.iter().any(|(id, _)| repair.rivals.contains(id)))
            && logs.iter().all(|(id, log)| repair.rivals.contains(id) || log.base <= last);
        if is_its_turn && members.has_voter(me) && self.overtake(logs.iter().map(|it| &it.1)) {
            let overtaken = logs.into_iter().map(|(id, log)| (id, log.held)).collect();
            self.fork_repair = Some(Box::new(ForkRepair { overtaken, ..ForkRepair::default() }));
            self.stand_again();
        }
    }
}
