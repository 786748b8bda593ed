//! Recognising an old copy of a peer's disk without a manager (C9).
//!
//! A store never returns to a trust id. So a node that calls under one that has been followed by another
//! runs on an old copy of its disk, and nothing that it says is heard. The later copy regains its vote in
//! a group only once every other voter has durably stored its trust id. Each of them can therefore refuse
//! the old copy, which then has no majority in that group.
//!
//! A copy that an owner has vouched for votes although only one other voter may know it. So that voter tells the next
//! copy, which passes the *displaced* trust id on to the others before it votes.
//!
//! A later voter may never meet the later copy. So its leader tells it of the [`OldCopies`] before it is promoted.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parvol_consensus::{Body, Group, Message};
use parvol_io::Conn;
use parvol_types::limits::{NODE_TRUST_IDS, PEER_TRUST_IDS};
use parvol_types::{ChunkId, DiskId, NodeId, ReplicaId, TrustId};
use parvol_wire::{DiskIdentity, Payload};

use crate::context::Turn;
use crate::replica::Replica;
use crate::replicas::Replicas;
use crate::{GroupMessage, OldCopies, Recognition, ViewOfCopies};

/// The trust ids under which each node has run, this one included, oldest first. It is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DiskHistory(pub BTreeMap<NodeId, Vec<(DiskId, TrustId)>>);

impl DiskHistory {
    /// What a node says of its disk when it calls. The present trust id must have been added.
    pub fn identity(&self, node: NodeId, disk: DiskId, address: Option<SocketAddr>) -> DiskIdentity {
        let mut newest_first = self.trust_ids(node, disk).rev();
        let trust = newest_first.next().expect("a node adds its own trust id first");
        let earlier = std::array::from_fn(|_| newest_first.next());
        DiskIdentity { disk, trust, earlier, displaced: Default::default(), address }
    }

    /// Whether the caller runs under an unknown trust id, on a copy that has missed the disk's latest run.
    pub fn is_restored(&self, node: NodeId, identity: &DiskIdentity) -> bool {
        let known = || self.trust_ids(node, identity.disk);
        known().all(|trust| trust != identity.trust)
            && known().next_back().is_some_and(|latest| !identity.earlier.contains(&Some(latest)))
    }

    /// Makes this the disk's latest trust id. Its earlier ones are added too, since this node may have been
    /// down for as long as one of them was in use. Those that it knows keep their places, or the past of a
    /// restored image would displace the runs that followed the image.
    fn add(&mut self, node: NodeId, identity: &DiskIdentity) {
        // They stay the last of other copies, or the ids that other peers have named would keep them from being named.
        let others = Vec::from_iter(self.last_of_other_copies(node, identity));
        let seen = self.0.entry(node).or_default();
        for trust in past_of(identity) {
            if !seen.contains(&(identity.disk, trust)) {
                seen.push((identity.disk, trust));
            }
        }
        for trust in others.into_iter().rev().chain([identity.trust]) {
            seen.retain(|&pair| pair != (identity.disk, trust));
            seen.push((identity.disk, trust));
        }
        seen.drain(..seen.len().saturating_sub(PEER_TRUST_IDS));
    }

    /// Absent if the node is not known.
    pub fn old_copies(&self, node: NodeId) -> Option<OldCopies> {
        let identity = self.identity(node, self.0.get(&node)?.last()?.0, None);
        Some(OldCopies { node, identity })
    }

    fn refuses(&self, OldCopies { node, identity }: &OldCopies) -> bool {
        past_of(identity).all(|trust| self.is_superseded(*node, identity.disk, trust))
    }

    /// Takes a peer's word for them. It may have missed a run, so a latest trust id that it does not refuse stays the
    /// latest. False if each of the two refuses the other's latest, which only the disk's next run can settle.
    fn add_old_copies(&mut self, OldCopies { node, identity }: &OldCopies) -> bool {
        let latest = self.trust_ids(*node, identity.disk).next_back();
        let trust = latest.filter(|&it| past_of(identity).all(|old| old != it)).unwrap_or(identity.trust);
        let is_refused = self.is_superseded(*node, identity.disk, trust);
        if !is_refused {
            self.add(*node, &DiskIdentity { trust, ..*identity });
        }
        !is_refused
    }

    /// Whether [`Self::add`] would change nothing.
    fn has_added(&self, node: NodeId, identity: &DiskIdentity) -> bool {
        self.is_latest(node, identity.disk, identity.trust)
            && identity.displaced.iter().flatten().all(|&it| self.is_superseded(node, identity.disk, it))
    }

    fn latest_unnamed(&self, node: NodeId, identity: &DiskIdentity) -> Option<TrustId> {
        self.last_of_other_copies(node, identity).find(|&trust| !identity.displaced.contains(&Some(trust)))
    }

    /// Only the last two count, newest first. Older ones would take the room that another peer's latest needs.
    fn last_of_other_copies(&self, node: NodeId, identity: &DiskIdentity) -> impl Iterator<Item = TrustId> {
        let is_own = |&trust: &TrustId| trust == identity.trust || identity.earlier.contains(&Some(trust));
        self.trust_ids(node, identity.disk).rev().filter(move |trust| !is_own(trust)).take(2)
    }

    fn is_too_long(&self) -> bool {
        self.0.values().map(Vec::len).sum::<usize>() > NODE_TRUST_IDS
    }

    pub fn is_latest(&self, node: NodeId, disk: DiskId, trust: TrustId) -> bool {
        self.trust_ids(node, disk).next_back() == Some(trust)
    }

    fn is_superseded(&self, node: NodeId, disk: DiskId, trust: TrustId) -> bool {
        self.trust_ids(node, disk).rev().skip(1).any(|earlier| earlier == trust)
    }

    fn trust_ids(&self, node: NodeId, disk: DiskId) -> impl DoubleEndedIterator<Item = TrustId> {
        self.0.get(&node).into_iter().flatten().filter(move |pair| pair.0 == disk).map(|pair| pair.1)
    }
}

/// The trust ids that a caller's own has followed, oldest first.
fn past_of(identity: &DiskIdentity) -> impl Iterator<Item = TrustId> {
    identity.displaced.into_iter().chain(identity.earlier).rev().flatten()
}

/// Checks callers' disks against the [`DiskHistory`], and delays this node's votes until its peers can do the same.
#[derive(Default)]
pub(crate) struct StaleDiskDetector {
    pub history: DiskHistory,
    me: NodeId,
    /// Whether the history has changed since it was last given to the store.
    pub is_unsaved: bool,
    /// Whether the store has yet to make that durable.
    pub is_saving: bool,
    /// The last connection on which each disk was named.
    latest_calls: BTreeMap<NodeId, (DiskId, Conn)>,
    /// For each caller, the latest trust id of its disk that it did not name.
    unnamed: BTreeMap<NodeId, Option<TrustId>>,
    /// Leaders' permissions to vote again, each with its sender and its receiver.
    delayed: BTreeMap<ChunkId, (ReplicaId, ReplicaId, Message)>,
}

impl StaleDiskDetector {
    /// `history` is what node `me` has stored, and the rest is what its store has found.
    pub fn new(history: DiskHistory, me: NodeId, disk: DiskId, trust: TrustId) -> Self {
        let mut guard = Self { history, me, ..Self::default() };
        guard.begin_run(disk, trust);
        guard
    }

    /// This node has drawn a new trust id.
    pub fn begin_run(&mut self, disk: DiskId, trust: TrustId) {
        self.history.add(self.me, &DiskIdentity { disk, trust, ..DiskIdentity::default() });
        self.is_unsaved = true;
        self.delayed.clear();
    }

    /// Takes in a caller's hello. False if the connection must be closed: it was accepted before one that
    /// has named another trust id, so it may be from a process that has since ended.
    /// `replaces` is the trust id that the same connection has named before, if any.
    pub fn admit(
        &mut self,
        conn: Conn,
        node: NodeId,
        identity: &DiskIdentity,
        replaces: Option<TrustId>,
    ) -> bool {
        let DiskIdentity { disk, trust, .. } = *identity;
        if node == self.me || self.history.is_superseded(node, disk, trust) {
            return true;
        }
        let later_call = self.latest_calls.get(&node).filter(|call| call.0 == disk && call.1 > conn).copied();
        let is_latest = |trust| self.history.is_latest(node, disk, trust);
        if later_call.is_some() && !is_latest(trust) && !replaces.is_some_and(is_latest) {
            return false;
        }
        if !self.history.has_added(node, identity) {
            self.history.add(node, identity);
            self.is_unsaved = true;
        }
        self.unnamed.insert(node, self.history.latest_unnamed(node, identity));
        self.latest_calls.insert(node, later_call.unwrap_or((disk, conn)));
        true
    }

    /// Keeps the history small enough to store. Nodes that are no longer peers are forgotten first.
    pub fn shrink(&mut self, is_peer: impl Fn(NodeId) -> bool) {
        if self.history.is_too_long() {
            self.history.0.retain(|&node, _| node == self.me || is_peer(node));
        }
        while self.history.is_too_long() {
            let others = self.history.0.iter_mut().filter(|(node, _)| **node != self.me);
            others.map(|(_, seen)| seen).max_by_key(|seen| seen.len()).expect("it is too long").remove(0);
        }
        self.latest_calls.retain(|node, _| self.history.0.contains_key(node));
        self.unnamed.retain(|node, _| self.history.0.contains_key(node));
    }

    /// Unless the caller has run under this trust id itself, it is another copy's.
    pub fn unnamed(&self, node: NodeId) -> Option<TrustId> {
        *self.unnamed.get(&node)?
    }

    pub fn is_own(&self, trust: TrustId) -> bool {
        self.history.0[&self.me].iter().any(|pair| pair.1 == trust)
    }

    pub fn recognise(&self, node: NodeId, disk: DiskId, trust: TrustId) -> Recognition {
        if self.history.is_superseded(node, disk, trust) {
            Recognition::Superseded
        } else if self.is_unsaved || self.is_saving {
            Recognition::Saving
        } else {
            Recognition::Stored
        }
    }
}

/// Passes a message to its replica, but keeps a permission to vote again until every other voter has stored
/// this disk's trust id. A replica that regains its vote by winning needs no such delay: every voter has then
/// heard from it, and has saved its vote after the trust id. Nor does one that its owner has vouched for, which the
/// owner does just because a voter is missing.
pub(crate) fn deliver(
    turn: &mut Turn,
    replicas: &mut Replicas,
    chunk: ChunkId,
    (from, to): (ReplicaId, ReplicaId),
    group_message: GroupMessage,
    payload: Payload,
) {
    let is_witnessing = matches!(
        group_message,
        GroupMessage::Consensus(Message { body: Body::Announce(..) | Body::Echo(_), .. })
    );
    let hear = |replica: &mut Replica| match group_message {
        _ if replica.id() != to => {}
        GroupMessage::Consensus(Message { ref body, .. })
            if !matches!(body, Body::Compare(..))
                && turn.context.is_one_of_two_older_copies(replica.group()) => {}
        GroupMessage::Consensus(message @ Message { body: Body::Readmit(_), .. })
            if !replica.is_vouched_for() && !is_known_to_voters(turn, replica.group()) =>
        {
            turn.context.stale_disk_detector.delayed.insert(chunk, (from, to, message));
        }
        group_message => replica.on_group_message(turn, from, group_message, payload),
    };
    if is_witnessing { replicas.witness(chunk, hear) } else { replicas.touch(chunk).map_or((), hear) }
}

/// Takes what a chunk's leader says of a member's disk. There is no answer until that is durable.
///
/// Only a learner takes a peer's word, and only for a voter of its group, since that word can shut a node out.
pub(crate) fn take_old_copies(
    detector: &mut StaleDiskDetector,
    group: Option<&Group>,
    from: NodeId,
    copies: &OldCopies,
    question: u64,
) -> Option<ViewOfCopies> {
    let may_say_so = group.is_some_and(|group| {
        let members = group.latest_members();
        group.leader().is_some_and(|leader| leader.node == from)
            && !members.has_voter(group.id())
            && members.voters.iter().any(|voter| voter.node == copies.node && voter.node != detector.me)
    });
    let history = &mut detector.history;
    if may_say_so && !history.refuses(copies) {
        detector.is_unsaved |= history.add_old_copies(copies);
    }
    let has_latest = history.is_latest(copies.node, copies.identity.disk, copies.identity.trust);
    let view = ViewOfCopies { question, refuses_old: history.refuses(copies), has_latest };
    (!detector.is_unsaved && !detector.is_saving).then_some(view)
}

/// Tries the delayed permissions again, after a peer has answered a ping.
pub(crate) fn deliver_delayed(turn: &mut Turn, replicas: &mut Replicas) {
    for (chunk, (from, to, message)) in std::mem::take(&mut turn.context.stale_disk_detector.delayed) {
        deliver(turn, replicas, chunk, (from, to), GroupMessage::Consensus(message), Payload::EMPTY);
    }
}

/// A learner does not wait for a voter that is leaving, which may be lost.
fn is_known_to_voters(turn: &Turn, group: &Group) -> bool {
    let (members, me) = (group.latest_members(), group.id());
    let knows = |voter: &ReplicaId| *voter == me || turn.context.peers.table.has_stored_trust_id(voter.node);
    members.voters.iter().filter(|&&voter| members.has_voter(me) || !group.is_leaving(voter)).all(knows)
}
