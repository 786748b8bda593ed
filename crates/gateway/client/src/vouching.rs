//! Vouching for replicas that cannot prove their disks current, so that they elect without a missing voter (C9).
//!
//! The owner knows every command that a chunk has acknowledged, so replicas that hold them all have lost nothing
//! that was promised. Its word counts only if it is still the owner and has forgotten nothing itself. That takes
//! these steps, in this order:
//!
//! 1. A session with the manager begins.
//! 2. The chunk's leader answers a *check*, which shows that no later owner has fenced the chunk. The chunk is
//!    then *armed* until the session ends, because the manager would know of any takeover since.
//! 3. The chunk stalls, and its replicas identify their present incarnations. Their nodes add what they know of set-backs.
//! 4. Given that testimony, the manager goes on with the same session, and confirms the epoch and names the chunk's target.
//! 5. The manager stores the vouch's term, below which no later owner takes an answer.
//! 6. The replicas are sent the [`Vouch`], which is void for later incarnations.
//!
//! `docs/internals/protocol.md` says what the replicas do with it.

mod selection;

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};

use parvol_types::limits::{OWNER_QUERY_CHUNKS, TRANSACTION_OPS};
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::set_back::Testimony;
use parvol_types::timing::OVERDUE;
use parvol_types::vouch::{Expected, Identity, Receipts, Vouch};
use parvol_types::watermark::Acked;
use parvol_types::witness::{Announcement, OwnerEcho};
use parvol_types::{Epoch, NodeId, Term, Time};
use parvol_wire::{RequestBody, ResponseBody};
use tracing::debug;

use self::selection::Selection;
use crate::router::{CarriedWatermarks, KnownDisks};

/// A query takes no further chunk once it has this many. They then fill at most half of what a manager reads of a request.
const QUERY_TESTIMONIES: usize = 200;

#[derive(Debug, Default)]
struct Chunk {
    receipts: Receipts,
    /// Whether it has answered this owner's fence.
    is_fenced: bool,
    /// The session in which its last answered check was made.
    armed_in: Option<u64>,
    /// Whether there has been a sign of an untrusted replica since the last attempt began. No other stall costs any messages here.
    has_untrusted: bool,
}

/// Steps 3 to 5 for one chunk.
#[derive(Debug)]
struct Attempt {
    began: Time,
    identities: Vec<Identity>,
    testimonies: Vec<Testimony>,
    stage: Stage,
    /// It passes from each attempt to the next.
    selection: Selection,
}

#[derive(Debug, PartialEq, Eq)]
enum Stage {
    /// These nodes have yet to answer.
    Identifying(Vec<NodeId>),
    /// It waits for the next query of the manager.
    Identified,
    /// It is part of the unanswered query.
    Confirming,
    /// The same two for the query that has the vouch's term stored.
    Confirmed(Box<Vouch>),
    Storing(Box<Vouch>),
    Ended,
}

#[derive(Debug)]
pub(crate) struct Vouching {
    pub watermarks: CarriedWatermarks,
    pub disks: KnownDisks,
    epoch: Epoch,
    chunks: Vec<Chunk>,
    /// The number of the session with the manager, while there is one, and how many there have been.
    session: Option<u64>,
    sessions: u64,
    /// The chunks that are to be sent a check.
    wanted_checks: BTreeSet<usize>,
    /// The chunks with an unanswered check, and the session in which it was made.
    checks: BTreeMap<usize, Option<u64>>,
    attempts: BTreeMap<usize, Attempt>,
    /// The term of each chunk's last vouch, and the session in which a manager last said that it has stored that.
    /// The next session's manager may have older metadata.
    stored_floors: BTreeMap<u32, (Term, Option<u64>)>,
}

impl Vouching {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            watermarks: CarriedWatermarks::default(),
            disks: KnownDisks::default(),
            epoch,
            chunks: Vec::new(),
            session: None,
            sessions: 0,
            wanted_checks: BTreeSet::new(),
            checks: BTreeMap::new(),
            attempts: BTreeMap::new(),
            stored_floors: BTreeMap::new(),
        }
    }

    /// `floor` is the term of any earlier owner's last vouch.
    pub fn add_chunk(&mut self, floor: Term) {
        self.chunks.push(Chunk { receipts: Receipts::new(floor), ..Chunk::default() });
    }

    /// What a leader must hold to serve this owner.
    pub fn expected(&self, chunk: usize) -> Expected {
        let Chunk { receipts, is_fenced, .. } = &self.chunks[chunk];
        if *is_fenced {
            return receipts.expected();
        }
        Expected { watermark: self.watermarks.of(chunk), disks: self.disks.of(chunk), ..receipts.expected() }
    }

    /// What there is to hand on.
    pub fn acked(&self) -> Acked {
        let fenced = (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_fenced);
        fenced.map(|(index, chunk)| (index, chunk.receipts.expected().acked)).collect()
    }

    /// Whether an answer from this term counts. After vouching, none from an earlier term does.
    pub fn accepts(&mut self, chunk: usize, term: Term) -> bool {
        self.chunks[chunk].receipts.accept(term)
    }

    /// Answers a chunk that wants this owner as a witness. An unknown chunk gets no answer.
    pub fn echo(&mut self, chunk: usize, term: Term, announcement: &Announcement) -> Option<OwnerEcho> {
        let state = self.chunks.get_mut(chunk)?;
        state.receipts.echo((self.epoch, state.is_fenced), term, announcement)
    }

    /// For a reader. An unknown chunk is ignored.
    pub fn raise_floor(&mut self, chunk: usize, floor: Term) {
        self.chunks.get_mut(chunk).into_iter().for_each(|chunk| chunk.receipts.raise_floor(floor));
    }

    /// Notes whether a chunk may have an untrusted replica. An unknown chunk is ignored.
    pub fn note_untrusted(&mut self, chunk: usize, may_have_one: bool) {
        if may_have_one && let Some(state) = self.chunks.get_mut(chunk) {
            state.has_untrusted = true;
        }
    }

    /// A call has its final answer, which is `None` for a refusal.
    pub fn answered(&mut self, chunk: usize, ask: &RequestBody, answer: Option<&ResponseBody>) {
        let state = &mut self.chunks[chunk];
        match (ask, answer) {
            (RequestBody::Command(command), Some(_)) => state.receipts.acknowledge(command.seq),
            (RequestBody::Fence(_), Some(_)) => {
                state.is_fenced = true;
                self.arm(chunk);
            }
            (RequestBody::Check(_), Some(ResponseBody::Checked(status))) => {
                state.receipts.acknowledge_all(status);
                state.armed_in = self.checks.remove(&chunk).flatten();
                self.arm(chunk);
            }
            (RequestBody::Check(_), _) => drop(self.checks.remove(&chunk)),
            _ => {}
        }
    }

    pub fn begin_session(&mut self) {
        self.sessions += 1;
        self.session = Some(self.sessions);
        (0..self.chunks.len()).for_each(|chunk| self.arm(chunk));
    }

    pub fn end_session(&mut self) {
        self.session = None;
    }

    /// Has the chunk checked, which makes it stall if it does not serve. An unknown chunk is ignored.
    pub fn check(&mut self, chunk: usize) {
        if self.chunks.get(chunk).is_some_and(|it| it.is_fenced) && !self.checks.contains_key(&chunk) {
            self.wanted_checks.insert(chunk);
        }
    }

    /// A chunk that the caller must send a check.
    pub fn poll_check(&mut self) -> Option<usize> {
        let chunk = self.wanted_checks.pop_first()?;
        self.checks.insert(chunk, self.session);
        Some(chunk)
    }

    /// The chunks with an unanswered check.
    pub fn unchecked(&self) -> impl Iterator<Item = u32> {
        self.checks.keys().map(|&chunk| chunk as u32)
    }

    /// Whether every chunk that has answered its fence is armed.
    pub fn is_all_armed(&self) -> bool {
        self.session.is_some() && self.checks.is_empty() && self.wanted_checks.is_empty()
    }

    /// The chunk is stalled, and these of its nodes are in reach. Returns those to ask for their identities.
    pub fn stalled(&mut self, now: Time, chunk: usize, reachable: Vec<NodeId>) -> Vec<NodeId> {
        if let Some(attempt) = self.attempts.get_mut(&chunk) {
            let is_recent = now - attempt.began < OVERDUE / 2;
            attempt.await_only(|node| is_recent && reachable.contains(node));
            if is_recent || attempt.stage != Stage::Ended {
                return Vec::new();
            }
        }
        if !self.is_armed(chunk)
            || reachable.len() < 2
            || !std::mem::take(&mut self.chunks[chunk].has_untrusted)
        {
            return Vec::new();
        }
        let stage = Stage::Identifying(reachable.clone());
        let selection = self.attempts.get(&chunk).map(|last| last.selection).unwrap_or_default();
        let (identities, testimonies) = Default::default();
        self.attempts.insert(chunk, Attempt { began: now, identities, testimonies, stage, selection });
        reachable
    }

    /// Ends the attempts for chunks that answer again.
    pub fn retain_stalled(&mut self, is_stalled: impl Fn(usize) -> bool) {
        self.attempts.retain(|&chunk, _| is_stalled(chunk));
    }

    /// A node has said which replica of the chunk it holds, if any.
    pub fn identified(&mut self, chunk: usize, node: NodeId, answer: Option<(Identity, Testimony)>) {
        if let Some(attempt) = self.attempts.get_mut(&chunk)
            && matches!(&attempt.stage, Stage::Identifying(awaited) if awaited.contains(&node))
        {
            if let Some((identity, testimony)) = answer.filter(|(it, _)| it.replica.node == node) {
                attempt.identities.push(identity);
                attempt.testimonies.push(testimony);
            }
            attempt.await_only(|&other| other != node);
        }
    }

    /// Whether some chunk waits for the next query of the manager.
    pub fn wants_confirmation(&self) -> bool {
        self.attempts.values().any(|attempt| matches!(attempt.stage, Stage::Identified | Stage::Confirmed(_)))
    }

    /// The manager is about to be asked. Adds what the attempts have to say to the query.
    pub fn begin_confirmation(&mut self, OwnerQuery { chunks, floors, testimonies, .. }: &mut OwnerQuery) {
        for (&chunk, attempt) in &mut self.attempts {
            attempt.stage = match std::mem::replace(&mut attempt.stage, Stage::Ended) {
                Stage::Identified
                    if chunks.len() < OWNER_QUERY_CHUNKS && testimonies.len() < QUERY_TESTIMONIES =>
                {
                    chunks.push(chunk as u32);
                    attempt.testimonies.drain(..).for_each(|it| add_testimony(testimonies, it));
                    Stage::Confirming
                }
                Stage::Confirmed(vouch)
                    if floors.len() < TRANSACTION_OPS && chunks.len() < OWNER_QUERY_CHUNKS =>
                {
                    chunks.push(chunk as u32);
                    floors.push((chunk as u32, vouch.term));
                    Stage::Storing(vouch)
                }
                stage => stage,
            };
        }
        // A vouch that waits for its own floor goes first.
        if floors.is_empty() {
            let in_doubt = self.stored_floors.iter().filter(|(_, (_, stored_in))| *stored_in != self.session);
            floors.extend(in_doubt.map(|(&chunk, &(floor, _))| (chunk, floor)).take(TRANSACTION_OPS));
        }
    }

    /// Takes the manager's reply if it names this owner. The session has been updated from it. Returns what
    /// to send, for which chunk and to whom.
    pub fn end_confirmation(&mut self, reply: Option<&OwnerReply>) -> Vec<(usize, NodeId, Vouch)> {
        let targets: BTreeMap<_, _> =
            reply.iter().flat_map(|it| &it.targets).map(|(chunk, target)| (*chunk, target)).collect();
        let floors: BTreeMap<_, _> = reply.iter().flat_map(|it| &it.floors).copied().collect();
        let earlier: BTreeMap<_, _> = reply
            .iter()
            .flat_map(|it| &it.earlier_targets)
            .map(|(chunk, targets)| (*chunk, &targets[..]))
            .collect();
        for (chunk, stored) in &floors {
            if let Some((_, stored_in)) =
                self.stored_floors.get_mut(chunk).filter(|(floor, _)| floor <= stored)
            {
                *stored_in = self.session;
            }
        }
        let mut vouches = Vec::new();
        for (&chunk, attempt) in &mut self.attempts {
            let (state, index) = (&mut self.chunks[chunk], chunk as u32);
            attempt.stage = match std::mem::replace(&mut attempt.stage, Stage::Ended) {
                Stage::Confirming => targets
                    .get(&index)
                    .filter(|_| state.is_armed_in(self.session))
                    .and_then(|target| {
                        let floor = state.receipts.vouched_term();
                        attempt.selection.narrow(attempt.began, &mut attempt.identities, target, floor);
                        let earlier = earlier.get(&index).copied().unwrap_or_default();
                        state.receipts.vouch(self.epoch, &attempt.identities, target, earlier)
                    })
                    .map_or(Stage::Ended, |vouch| Stage::Confirmed(Box::new(vouch))),
                Stage::Storing(vouch) => {
                    // A target that was made between the two queries may have reached the nodes without the floor.
                    if floors.get(&index) >= Some(&vouch.term) && targets.get(&index) == Some(&&vouch.target)
                    {
                        debug!(chunk, term = %vouch.term, "vouching for the replicas that answer");
                        self.stored_floors.insert(index, (vouch.term, self.session));
                        vouches.extend(
                            attempt.identities.iter().map(|it| (chunk, it.replica.node, (*vouch).clone())),
                        );
                    }
                    Stage::Ended
                }
                stage => stage,
            };
        }
        vouches
    }

    pub fn is_armed(&self, chunk: usize) -> bool {
        self.chunks[chunk].is_armed_in(self.session)
    }

    fn arm(&mut self, chunk: usize) {
        if self.session.is_some() && !self.is_armed(chunk) {
            self.check(chunk);
        }
    }
}

/// A node gives its testimony for each of its chunks. Of those that differ only in the cookie's age, the oldest cookie shows most.
fn add_testimony(testimonies: &mut Vec<Testimony>, new: Testimony) {
    let facts = |it: &Testimony| (it.node, it.set_back, it.manager.map(|shown| shown.cookie));
    match testimonies.iter_mut().find(|it| facts(it) == facts(&new)) {
        Some(same) => *same = max_by_key(*same, new, |it| it.manager.map(|shown| shown.least_nanos)),
        None => testimonies.push(new),
    }
}

impl Chunk {
    fn is_armed_in(&self, session: Option<u64>) -> bool {
        session.is_some() && self.armed_in == session
    }
}

impl Attempt {
    /// Stops waiting for the other nodes. Without an untrusted replica, the stall has a cause that vouching does not cure.
    fn await_only(&mut self, is_awaited: impl Fn(&NodeId) -> bool) {
        let Stage::Identifying(awaited) = &mut self.stage else { return };
        awaited.retain(is_awaited);
        if awaited.is_empty() {
            let may_help = self.identities.len() >= 2 && self.identities.iter().any(|it| it.untrusted);
            self.stage = if may_help { Stage::Identified } else { Stage::Ended };
        }
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::BootId;
    use parvol_types::limits::MAX_API_REQUEST_BYTES;
    use parvol_types::set_back::{SetBack, Sighting};

    use super::*;

    /// Bug 846. The rest of the request is for the floors and the gateway's report.
    #[test]
    fn every_query_fits_in_a_request_although_all_chunks_of_the_largest_volume_stall() {
        let longest: Sighting = postcard::from_bytes(&postcard::to_stdvec(&[u64::MAX; 5]).unwrap()).unwrap();
        let set_back = Some(SetBack { machine: BootId(u64::MAX), number: u64::MAX });
        for nodes in [3, 4800] {
            let of_chunk = |chunk: u32| {
                [0, 1, 2].map(|at| Testimony {
                    node: NodeId((3 * chunk + at) % nodes),
                    set_back,
                    manager: Some(longest),
                })
            };
            let mut vouching = Vouching::new(Epoch::new(1));
            for chunk in 0..8192 {
                let (began, identities, selection) = Default::default();
                let (testimonies, stage) = (of_chunk(chunk).into(), Stage::Identified);
                vouching
                    .attempts
                    .insert(chunk as usize, Attempt { began, identities, testimonies, stage, selection });
            }
            while vouching.wants_confirmation() {
                let mut query = OwnerQuery::default();
                vouching.begin_confirmation(&mut query);
                assert!(postcard::to_stdvec(&query).unwrap().len() <= MAX_API_REQUEST_BYTES * 5 / 8);
                assert!(
                    query
                        .chunks
                        .iter()
                        .flat_map(|&it| of_chunk(it))
                        .all(|it| query.testimonies.contains(&it))
                );
            }
        }
    }
}
