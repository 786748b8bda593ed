//! Reads without a lease: after a read arrives, a majority confirms that the term has not ended.

use std::collections::VecDeque;

use parvol_types::reader::Borders;
use parvol_types::request::{CrossChunkId, Decision, RequestError};
use parvol_types::{Epoch, Index, Range, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role, send};
use crate::{Action, Body, Effect, Intent, Links, Round, Stage};

/// A leader's requests for confirmation. All reads between two polls share one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rounds {
    wanted: Round,
    pub sent: Round,
    pub confirmed: Round,
    /// The last that needs more than a majority (`full_rounds`).
    pub full: Round,
    /// The last that only a reader needs every voter to agree to, and the last to which they have.
    pub watched: Round,
    pub agreed: Round,
    pub repeat: bool,
    /// No read waits for this one or an earlier one.
    over: Round,
    /// The tags of the latest ones, through `tagged`.
    tags: VecDeque<u16>,
    tagged: Round,
}

/// A round's number has this many bits, and its tag is sent above them.
const NUMBER_BITS: u32 = 48;
/// A read that has waited for so many later rounds needs a new one, which its repeat brings.
const MOST_TAGS: usize = 4096;

impl Rounds {
    pub fn check_invariants(&self) {
        assert!(
            self.confirmed <= self.sent && self.sent <= self.wanted,
            "a round is wanted, sent, then confirmed"
        );
    }

    pub fn is_any_unconfirmed(&self) -> bool {
        self.confirmed < self.wanted
    }

    /// A round that starts after this call.
    pub fn next(&mut self) -> Round {
        self.wanted = Round(self.sent.0 + 1);
        self.wanted
    }

    /// Draws the tag of a new round, after its reads have arrived. A resumed leader uses its numbers again, and must not take
    /// an answer to its earlier life for one that was given since (C8).
    pub fn draw_tag(&mut self, links: &impl Links) {
        if self.tagged == self.wanted {
            return;
        }
        self.over = if self.agreed < self.watched {
            self.over.max(self.agreed.min(self.confirmed))
        } else {
            self.confirmed
        };
        self.tags.push_back(links.nonce() as u16);
        self.tagged = self.wanted;
        let kept = ((self.tagged.0 - self.over.0) as usize).min(MOST_TAGS);
        self.tags.drain(..self.tags.len().saturating_sub(kept));
    }

    /// What a round is called in messages.
    pub fn name(&self, round: Round) -> Round {
        Round(round.0 | u64::from(self.tag(round).unwrap_or(0)) << NUMBER_BITS)
    }

    /// The round that an answer with this name is for, unless this life has not asked for it.
    pub fn named(&self, name: Round) -> Option<Round> {
        let (round, tag) = (Round(name.0 % (1 << NUMBER_BITS)), (name.0 >> NUMBER_BITS) as u16);
        (round <= self.over || self.tag(round) == Some(tag)).then_some(round)
    }

    fn tag(&self, round: Round) -> Option<u16> {
        let age = usize::try_from(self.tagged.0.checked_sub(round.0)?).ok()?;
        self.tags.iter().nth_back(age).copied()
    }
}

impl Leader {
    pub(super) fn awaits_confirmation(&self, peer: &Progress) -> bool {
        let for_readmission = self.followers.iter().filter_map(|other| other.readmission);
        self.members.has_voter(peer.id)
            && (self.rounds.confirmed < self.rounds.sent && peer.vouched < self.rounds.sent
                || peer.agreement.given < self.rounds.full.max(self.rounds.watched)
                || for_readmission.map(|readmission| readmission.round).any(|round| peer.confirmed < round))
    }
}

impl Group {
    /// Takes a read. The host reads the blocks as they are once the effects so far are carried out,
    /// and answers when the round is [confirmed](Effect::Confirmed).
    ///
    /// Those blocks hold every answered write, since a leader answers only what it has applied.
    pub fn read(&mut self, epoch: Epoch, range: Range) -> Result<Round, RequestError> {
        self.read_unconfirmed(epoch, range)?;
        self.start_round()
    }

    /// The same with no round, for an owner that finds out by itself whether it has a successor. The blocks hold all
    /// that it was answered, once it has been [checked](Self::check_owner).
    pub fn read_unconfirmed(&mut self, epoch: Epoch, range: Range) -> Result<(), RequestError> {
        self.admit_read(epoch, range)?;
        if self.chunk_state.is_blocked(range) { Err(RequestError::Busy) } else { Ok(()) }
    }

    /// The same for a request that fetches no blocks. It waits for no intent, since an owner finds its leader with
    /// such requests, and only then can resolve the intent.
    pub fn read_without_blocks(&mut self, epoch: Epoch, range: Range) -> Result<Round, RequestError> {
        self.admit_read(epoch, range)?;
        self.start_round()
    }

    fn admit_read(&mut self, epoch: Epoch, range: Range) -> Result<(), RequestError> {
        if !range.is_sectors_within(self.settings.chunk_bytes) {
            return Err(RequestError::Invalid);
        }
        self.serving_leader()?;
        let is_taken_for_owner =
            planted!(self.settings, EpochIsItsNumber) && epoch.number == self.chunk_state.epoch.number;
        let epoch = if is_taken_for_owner { self.chunk_state.epoch } else { epoch };
        if let Some(fenced) = self.fenced_read(epoch) {
            return Err(fenced);
        }
        if epoch == self.chunk_state.epoch { Ok(()) } else { Err(RequestError::Busy) }
    }

    /// Takes a reader's read, which has no epoch and waits for no intent. Also gives the intent whose payload the host
    /// must lay over the blocks, if that is the write which the reader knows to be `committed`.
    pub fn read_live(
        &mut self,
        range: Range,
        committed: Option<CrossChunkId>,
    ) -> Result<(Round, Borders, Option<Intent>), RequestError> {
        if !range.is_sectors_within(self.settings.chunk_bytes) {
            return Err(RequestError::Invalid);
        }
        let last_resolved = self.serving_leader()?.last_resolved;
        if self.chunk_state.snapshots.is_newest(Some(parvol_types::SnapshotId::ROLLBACK)) {
            return Err(RequestError::Busy);
        }
        let intent = self.chunk_state.intent.filter(|intent| intent.range.overlaps(range));
        let shown = intent.filter(|intent| Some(intent.border) == committed);
        if shown.is_some_and(|intent| self.log.sound(intent.entry).is_none()) {
            return Err(RequestError::Busy);
        }
        let borders = Borders {
            shown: shown.map(|intent| intent.border).or(last_resolved),
            passed: intent.filter(|_| shown.is_none()).map(|intent| intent.border),
            decision: shown
                .and_then(Intent::lower_border)
                .map(|it| (it, Decision::Commit))
                .or(self.chunk_state.decision),
        };
        Ok((self.start_round()?, borders, shown))
    }

    pub(super) fn start_round(&mut self) -> Result<Round, RequestError> {
        self.serving_leader()?;
        let Role::Leader(leader) = &mut self.role else { unreachable!("it serves") };
        Ok(leader.rounds.next())
    }

    /// Whether this leader has yet to apply a command of that owner that names part of the range. An owner that reads
    /// such a range has forgotten the command.
    pub fn is_undecided(&self, epoch: Epoch, range: Range) -> bool {
        let Ok(leader) = self.serving_leader() else { return false };
        if epoch != self.chunk_state.epoch
            || !range.is_sectors_within(self.settings.chunk_bytes)
            || planted!(self.settings, ReadPastUndecided)
        {
            return false;
        }
        let overlapping = leader.footprints.iter().rev().zip(0..).filter(|(it, _)| it.overlaps(range));
        overlapping
            .map(|(_, distance)| Index(leader.last.0 - distance))
            .filter(|&index| !self.log.applied.contains(index))
            .filter_map(|index| self.log.at(index))
            .any(|entry| matches!(entry.action, Action::Command(_, op, _) if op.range().is_some()))
    }

    /// The refusal of a read, if this replica leads and the reader has been fenced.
    pub fn fenced_read(&self, epoch: Epoch) -> Option<RequestError> {
        let is_fenced = self.serving_leader().is_ok() && epoch < self.chunk_state.epoch;
        is_fenced.then_some(RequestError::Fenced { by: self.chunk_state.epoch, certain: true })
    }

    pub(super) fn on_confirm(&mut self, from: ReplicaId, round: Round) {
        if self.hear_leader(from).is_some() {
            let epoch = self.epoch_before(Index(u64::MAX));
            let last = if self.stage() == Stage::Joined { self.log.accepted.known.last() } else { Index(0) };
            self.send(from, Body::ReadIndexReply { round, untrusted: self.untrusted, epoch, last });
        }
    }

    /// A voter confirms nothing if it knows a later owner, or holds an entry that has yet to leave this leader. The leader
    /// may have been restored to before that, and a comparison tells.
    pub(super) fn on_confirmed(
        &mut self,
        from: ReplicaId,
        round: Round,
        untrusted: bool,
        (epoch, last): (Epoch, Index),
    ) {
        let Role::Leader(leader) = &mut self.role else { return };
        let is_ahead = last > leader.last;
        let knows_later_owner = epoch > leader.epoch && !planted!(self.settings, ReadPastForgottenFence);
        let holds_more = leader.witnesses.is_some()
            && last > leader.last_witnessed()
            && !planted!(self.settings, ReadPastHeldEntries);
        if leader.serving && (knows_later_owner || holds_more) {
            if leader.progress(from).is_some() && !self.roll.awaits(from) {
                self.roll.open(from, true);
            }
        } else if let Some(round) = leader.rounds.named(round)
            && let Some(peer) = leader.follower(from)
        {
            peer.confirmed = peer.confirmed.max(round);
            peer.agreement.on_confirmed(round, is_ahead);
            if !untrusted {
                peer.vouched = peer.vouched.max(round);
            }
        }
    }

    pub(super) fn advance_rounds(&mut self, links: &mut impl Links) {
        let limit = match &self.role {
            Role::Leader(leader) if leader.witnesses.is_some() => leader
                .witnesses
                .as_ref()
                .map(|it| it.agreed.round)
                .filter(|&agreed| agreed < leader.rounds.full),
            _ => self.advance_full_rounds(links),
        };
        let Role::Leader(leader) = &mut self.role else { return };
        let round = leader.rounds.wanted;
        if std::mem::replace(&mut leader.rounds.sent, round) < round || leader.rounds.repeat {
            leader.rounds.repeat = false;
            let asked = leader
                .followers
                .iter()
                .filter(|peer| links.is_up(peer.id.node) && leader.awaits_confirmation(peer));
            let name = leader.rounds.name(round);
            self.effects.extend(asked.map(|peer| send(self.term, peer.id, Body::ReadIndex(name))));
        }
        if leader.rounds.confirmed == round {
            return;
        }
        let vouched = |id| leader.progress(id).map_or(round, |peer| peer.vouched);
        let round =
            if planted!(self.settings, ReadUnconfirmed) { round } else { leader.members.majority(vouched) };
        let round = limit.map_or(round, |limit| limit.min(round));
        if round > leader.rounds.confirmed {
            leader.rounds.confirmed = round;
            self.effects.push(Effect::Confirmed(round));
        }
    }
}
