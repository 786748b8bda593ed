//! One replica's part in a group: its state, and where each event goes.
//!
//! A write passes through `admission`, `replication`, `following` and `apply`. A failover passes
//! through `election`, `merge`, then `following` and `replication` for the seal.

mod admission;
mod apply;
mod branches;
mod checkpoint;
mod damage;
mod divergence;
mod echoes;
mod election;
mod following;
mod forgotten_moves;
mod forks;
mod full_rounds;
mod in_transit;
mod invariants;
mod leadership;
mod log_only;
mod lost_writes;
mod membership;
mod mending;
mod merge;
mod old_terms;
mod pledged_entries;
mod prefetch;
mod readmission;
mod reads;
mod redundancy;
mod removal;
mod replication;
mod resync;
mod rivals;
mod roll_call;
mod salvage;
mod shown;
mod snapshots;
mod space;
mod stalled_peers;
mod standby;
mod steady;
mod succession;
mod transfer;
mod vouching;
mod waiting;
mod watermarks;
mod witnesses;

use parvol_types::control::Target;
use parvol_types::trust::LossMarks;
use parvol_types::version::Level;
use parvol_types::{EntryId, Incarnation, Index, NodeId, ReplicaId, SnapshotId, Term};

use self::following::Follower;
use self::leadership::Leader;
use self::merge::Candidate;
use self::roll_call::Roll;
pub use self::salvage::Overlay;
use self::stalled_peers::FailedCandidacy;
pub use self::steady::SteadyState;
use self::succession::Waiver;
use crate::log::Log;
use crate::{
    Body, ChunkState, Effect, Entry, EntryHashes, Foreign, HardState, Holding, Links, Message, PeerCopies,
    Settings, Timer, Vouch,
};

/// An entry that a replica found on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovered {
    /// The entry.
    pub entry: Entry,
    /// Whether its payload was once synced and is now bad.
    pub damaged: bool,
    /// Its last [`Effect::MarkApplied`], or false. Absent if it was stored below level 3, where no marks are kept.
    pub is_applied: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(
    clippy::large_enum_variant,
    reason = "most replicas follow, and a box would cost each entry a cache miss"
)]
enum Role {
    Follower(Follower),
    Candidate(Box<Candidate>),
    Leader(Box<Leader>),
}

/// One replica's part in a ParallelRaft group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    settings: Settings,
    me: ReplicaId,
    incarnation: Incarnation,
    term: Term,
    untrusted: bool,
    marks: LossMarks,
    /// Whether the operator has let it give up the writes that its chunk has lost.
    may_discard: bool,
    /// The last write that it has named in an [`Effect::DroppedWrites`].
    last_dropped: Option<EntryId>,
    log_only_after: Option<Index>,
    foreign: Option<Foreign>,
    /// Present if it must be mended before it accepts the offered term history: the highest stamp sent so far.
    mended_through: Option<Index>,
    peer_copies: PeerCopies,
    /// Whether they have changed since the last save.
    has_unsaved_copies: bool,
    role: Role,
    /// For how many more timeouts it lets others stand.
    withdrawn: u8,
    failed_candidacy: Option<FailedCandidacy>,
    /// The voter that a needed transfer has told to stand, until the next term history shows who has won.
    told_successor: Option<ReplicaId>,
    log: Log,
    chunk_state: ChunkState,
    target: Option<Target>,
    deleted_snapshots: Box<[SnapshotId]>,
    waiver: Option<Box<Waiver>>,
    vouch: Option<Box<Vouch>>,
    roll: Roll,
    /// The peers whose logs had forked from this one at their last answers.
    rivals: Vec<ReplicaId>,
    /// The generation of the members under which it was last readmitted, if it was then a learner.
    readmitted_as_learner: Option<u64>,
    /// Every voter has had the same entries through this slot.
    unforked_through: Index,
    /// Those of the first entries that it has released after that slot.
    released_hashes: EntryHashes,
    /// The checkpoint of the last resync that it finished, and the term of that leader.
    last_resync: EntryId,
    /// Urgent saves in flight. No vote, request for one, or ack leaves until they are done.
    unsaved: u32,
    /// The applied prefix in the last save, and the payload applied since.
    saved_index: Index,
    unsaved_bytes: u64,
    /// The applied prefix in the last urgent save. It is durable whenever `unsaved` is zero.
    synced: Index,
    effects: Vec<Effect>,
}

impl Group {
    /// Starts a replica from what its disk holds. `state` must be [well formed](State::is_well_formed).
    pub fn open(
        settings: Settings,
        me: ReplicaId,
        incarnation: Incarnation,
        state: HardState,
        mut found: Vec<Recovered>,
    ) -> Self {
        assert!(state.is_well_formed(settings.chunk_bytes));
        for Recovered { entry, is_applied, .. } in &mut found {
            // The chunk state shows it, even if it has changed no block.
            if entry.seq().is_some_and(|seq| state.checkpoint.chunk_state.ahead.contains(entry.id.index, seq))
            {
                *is_applied = Some(true);
            }
        }
        let (unforked_through, released_hashes) = state.unforked.split(state.base);
        let mut group = Self {
            settings,
            me,
            incarnation,
            term: state.term,
            untrusted: state.untrusted && !planted!(settings, UntrustedVotes),
            marks: state.marks,
            may_discard: false,
            last_dropped: None,
            log_only_after: state.log_only_after,
            foreign: state.foreign,
            mended_through: None,
            peer_copies: state.peer_copies,
            has_unsaved_copies: false,
            role: Role::Follower(Follower::default()),
            withdrawn: 0,
            failed_candidacy: None,
            told_successor: None,
            log: Log::open(state.term_history, state.base, state.checkpoint.index, found),
            chunk_state: state.checkpoint.chunk_state,
            target: None,
            deleted_snapshots: Box::default(),
            waiver: None,
            vouch: None,
            roll: Roll::default(),
            rivals: Vec::new(),
            readmitted_as_learner: None,
            unforked_through,
            released_hashes,
            last_resync: EntryId::default(),
            unsaved: 0,
            saved_index: state.checkpoint.index,
            unsaved_bytes: 0,
            synced: Index(0),
            effects: Vec::new(),
        };
        group.release();
        group.log.sweep(&mut group.effects);
        group
    }

    /// Takes a message from another replica. A malformed or stale one is dropped.
    pub fn handle_message(&mut self, from: ReplicaId, message: Message, links: &impl Links) {
        if from == self.me || !message.is_well_formed(self.settings.chunk_bytes) {
            return;
        }
        let Message { term, body } = message;
        if self.is_set_aside() {
            return self.answer_from_aside(from, term, body);
        }
        self.note_trust_of_voter(from, &body);
        if self.ignores(from, &body, links) {
            return;
        }
        match body {
            Body::PreVote(log_position) => self.on_pre_vote(from, log_position, links),
            Body::PreVoteReply(voter) => self.on_pre_vote_reply(from, term, voter),
            Body::Compare(question, theirs) => self.on_compare(from, question, &theirs),
            Body::CompareReply(question, theirs) => {
                self.on_compare_reply(from, question, theirs.map(|it| *it))
            }
            Body::Supersede(_) | Body::Adopt(..) => {}
            Body::AskRemoved => self.on_ask_removed(from, links),
            Body::Removed(slot) => self.on_removed(term, slot),
            Body::RequestVote(request_vote) if term > self.term => {
                self.on_request_vote(from, term, request_vote)
            }
            Body::NewTerm(_)
            | Body::Append(..)
            | Body::AppendPledged(..)
            | Body::Commit(_)
            | Body::ReadIndex(_)
            | Body::Announce(..)
            | Body::Propose(_)
                if term < self.term =>
            {
                self.send(from, Body::Stale);
            }
            _ if term < self.term => {}
            Body::Stale if term == crate::vouch::next_term(self.term) && self.awaits_successor(from) => {}
            body => {
                if term > self.term {
                    self.enter_term(term);
                }
                self.on_message_of_this_term(from, body);
            }
        }
    }

    fn on_message_of_this_term(&mut self, from: ReplicaId, body: Body) {
        match body {
            _ if self.leaves_term_over(from, &body) => {}
            Body::Vote(vote) => self.on_vote(from, *vote),
            Body::FetchReply(entry) if self.wants(entry.id) => self.append(entry),
            Body::FetchReply(_) if self.roll.doubts(from) => self.note_lost_supply(from.node),
            Body::FetchReply(entry) => self.on_fetch_reply(entry),
            Body::Fetch(id) => self.on_fetch(from, id),
            Body::NewTerm(term_history) => self.on_new_term(from, term_history),
            Body::Append(entry, commit_info) => self.on_append(from, entry, &commit_info),
            Body::AppendPledged(entry, commit_info, chain) => {
                self.on_append_pledged(from, entry, &commit_info, &chain)
            }
            Body::Commit(commit_info) => self.on_commit(from, &commit_info),
            Body::Announce(chain, round) => self.on_announce(from, &chain, round),
            Body::Propose(proposal) => self.on_propose(from, proposal),
            Body::Echo(echo) => self.on_echo(from, &echo),
            Body::Ack(ack) => self.on_ack(from, &ack),
            Body::ReadIndex(round) => self.on_confirm(from, round),
            Body::ReadIndexReply { round, untrusted, epoch, last } => {
                self.on_confirmed(from, round, untrusted, (epoch, last))
            }
            Body::Readmit(incarnation) => self.on_readmit(from, incarnation),
            Body::Diverged(voter) => self.on_diverged(from, voter, Holding::UNKNOWN),
            Body::DivergedHolding(voter, holding) => self.on_diverged(from, voter, holding),
            Body::Reset(reset) => self.on_reset(from, *reset),
            Body::TransferLeader => self.transfer(from),
            Body::TimeoutNow => self.on_take_over(from),
            Body::TimeoutNowReply => self.on_successor_standing(from),
            Body::PreVote(_) | Body::PreVoteReply(_) | Body::RequestVote(_) | Body::Stale | Body::Trusted => {
            }
            Body::Compare(..) | Body::CompareReply(..) | Body::Adopt(..) | Body::Supersede(_) => {}
            Body::AskRemoved | Body::Removed(_) => {}
        }
    }

    /// An [`Effect::Append`] is durable.
    pub fn handle_appended(&mut self, id: EntryId) {
        self.log.appended(id);
        self.release_if_late(id);
        if let Role::Follower(follower) = &mut self.role {
            follower.owes_ack = true;
        }
    }

    /// The oldest urgent [`Effect::Save`] is durable. It releases nothing while a later one is in
    /// flight, so a completion that outlives its term does no harm.
    pub fn handle_saved(&mut self) {
        self.unsaved = self.unsaved.checked_sub(1).expect("the host reports only saves that were asked for");
    }

    /// Messages to or from a node may have been lost, or it has restarted.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.roll.repeat(Some(node));
        self.note_lost_supply(node);
        self.supply_again(node);
        self.repeat_announcement();
        match &mut self.role {
            Role::Follower(follower) if follower.leader.is_some_and(|leader| leader.node == node) => {
                self.wake()
            }
            Role::Leader(leader) => {
                leader.doubt_successor_on(node);
                leader
                    .followers
                    .iter_mut()
                    .filter(|peer| peer.id.node == node)
                    .for_each(|peer| peer.start_over());
            }
            Role::Follower(_) | Role::Candidate(_) => {}
        }
    }

    /// What the group is waiting for, as of the last poll.
    pub fn timer(&self, links: &impl Links) -> Option<Timer> {
        match &self.role {
            _ if self.is_set_aside() => None,
            Role::Follower(follower) => self.follower_timer(follower, links),
            Role::Candidate(_) => Some(Timer::Election),
            Role::Leader(leader) => self.leader_timer(leader, links),
        }
    }

    /// The [timer](Self::timer) has run out.
    pub fn handle_timeout(&mut self, links: &impl Links) {
        self.withdrawn = self.withdrawn.saturating_sub(1);
        self.roll.repeat(None);
        self.note_failed_candidacy(links);
        match &self.role {
            Role::Follower(follower) if follower.leader.is_some() && !follower.doubting => self.wake(),
            Role::Follower(_) => self.start_pre_vote(),
            Role::Candidate(candidate) if self.has_votes(candidate) => self.withdraw(),
            Role::Candidate(_) => {
                self.step_down();
                self.start_pre_vote();
            }
            Role::Leader(_) => self.on_leader_timeout(links),
        }
    }

    /// Draws the conclusions from all events so far, and moves the effects to `effects`.
    pub fn poll(&mut self, links: &mut impl Links, effects: &mut Vec<Effect>) {
        self.borrow_buffer(effects);
        self.advance_follower(links);
        self.advance_comparisons(links);
        self.advance_candidate(links);
        self.advance_leader(links);
        self.take_effects(effects);
    }

    /// Collects the next effects in the memory of an empty vector, until they are [taken](Self::take_effects). All groups
    /// of a host can then share one, which stays in the processor's cache.
    pub fn borrow_buffer(&mut self, buffer: &mut Vec<Effect>) {
        if self.effects.is_empty() && buffer.is_empty() && self.effects.capacity() < buffer.capacity() {
            self.effects = std::mem::take(buffer);
        }
    }

    /// Moves the effects so far to `effects` and concludes nothing. It lets a host write an entry
    /// while the payload is at hand, and poll once for many.
    pub fn take_effects(&mut self, effects: &mut Vec<Effect>) {
        let mut own = std::mem::take(&mut self.effects);
        if effects.is_empty() && effects.capacity() < own.capacity() {
            *effects = own;
        } else {
            effects.append(&mut own);
        }
    }

    /// What it was opened with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The cluster has reached this level.
    pub fn set_level(&mut self, level: Level) {
        self.settings.level = level;
    }

    /// This replica.
    pub fn id(&self) -> ReplicaId {
        self.me
    }

    /// Its term.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Whether it waits to be readmitted before it may vote.
    pub fn is_untrusted(&self) -> bool {
        self.untrusted
    }

    /// The replica that leads or is about to, as far as this one knows.
    pub fn leader(&self) -> Option<ReplicaId> {
        match &self.role {
            Role::Follower(follower) => follower.leader,
            Role::Candidate(_) | Role::Leader(_) => Some(self.me),
        }
    }

    /// Whether it leads, though perhaps it does not serve yet.
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// Whether it leads, with the earlier terms sealed and applied.
    pub fn is_serving(&self) -> bool {
        matches!(self.role, Role::Leader(_)) && self.serving_leader().is_ok()
    }

    /// Whether some slot before this one is not yet durable here.
    pub fn has_hole_before(&self, index: Index) -> bool {
        self.log.accepted.stored.prefix().0 + 1 < index.0
    }

    /// Whether an entry of its own making may be written. At level 2 that is once it is sealed, or it or a later one is
    /// applied or acknowledged, since another replica has then answered.
    pub fn is_witnessed(&self, id: EntryId) -> bool {
        if self.uses_witnesses() && self.log.sound(id).is_some() {
            return id.index <= self.last_witnessed();
        }
        let term_history = &self.log.accepted.term_history;
        let followers = if let Role::Leader(leader) = &self.role { &leader.followers[..] } else { &[] };
        let acknowledged = followers.iter().map(|peer| peer.stored.last());
        id.index <= acknowledged.fold(term_history.sealed().max(self.log.applied.last()), Index::max)
            && (id.index <= term_history.base() || term_history.keeps(id))
    }

    /// The slots that it has applied.
    pub fn applied(&self) -> &crate::IndexSet<Index> {
        &self.log.applied
    }

    /// The state that those slots have made.
    pub fn chunk_state(&self) -> &ChunkState {
        &self.chunk_state
    }

    /// Learning of a term is no promise, so it need not be saved before it is acted on.
    fn enter_term(&mut self, term: Term) {
        assert!(term > self.term, "a term is entered once, so that it gets one vote");
        self.prepare_for_era_of(term);
        self.term = term;
        self.log.offered = None;
        self.step_down();
    }

    fn step_down(&mut self) {
        self.roll.drop_comparisons();
        if self.last_witnessed() < self.log.accepted.known.last()
            && !planted!(self.settings, KeepUnwitnessedEntries)
        {
            self.log.drop_after(self.last_witnessed(), &mut self.effects);
        }
        if let Role::Leader(_) = std::mem::replace(&mut self.role, Role::Follower(Follower::default())) {
            self.effects.push(Effect::Deposed);
        }
    }

    fn send(&mut self, to: ReplicaId, body: Body) {
        self.effects.push(send(self.term, to, body));
    }

    fn append(&mut self, entry: Entry) {
        let id = entry.id;
        self.log.append(entry, &mut self.effects);
        if planted!(self.settings, AckBeforeSync) {
            self.handle_appended(id);
        }
    }
}

fn send(term: Term, to: ReplicaId, body: Body) -> Effect {
    Effect::Send { to, message: Message { term, body } }
}
