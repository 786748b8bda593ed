//! All of a node's peers: what their pongs have said, and when one next needs attention. It does no I/O.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_types::control::NodeAddress;
use parvol_types::lineage::RunningDisk;
use parvol_types::timing::HANG_UP;
use parvol_types::{BootId, ChunkId, NodeId, Time};

use super::peer::Peer;
use crate::Doubt;
use crate::health::{PeerChange, PeerHealth};
use crate::space::{Borrower, Credit};
use crate::{OldCopies, ViewOfCopies};

/// How many peers a node measures its links against, beside those that are busy anyway.
const REFERENCE_PEERS: usize = 3;
/// So many peers, and most of them, must share a delay before timeouts allow for it.
const LEAST_DELAYED_PEERS: usize = 2;
/// Where processors are short, the longest round trips are many times the median.
const ALLOWED_ROUND_TRIPS: u32 = 16;

pub(crate) struct PeerTable {
    id: NodeId,
    peers: BTreeMap<NodeId, Peer>,
    /// The health of every node that is not a peer.
    unknown: PeerHealth,
    next_due: Option<Time>,
    allowance: Duration,
    /// How many elections this node has won.
    elections: u64,
    /// Peers whose health has changed, or to which messages may have been lost.
    pub changed: Vec<(NodeId, PeerChange)>,
}

impl PeerTable {
    pub(super) fn new(id: NodeId) -> Self {
        Self {
            id,
            peers: BTreeMap::new(),
            unknown: PeerHealth::unknown(),
            next_due: None,
            allowance: Duration::ZERO,
            elections: 0,
            changed: Vec::new(),
        }
    }

    /// Returns the peers that are gone, or have another address.
    pub(super) fn configure(&mut self, addresses: &[NodeAddress], now: Time) -> Vec<Peer> {
        let mut before = std::mem::take(&mut self.peers);
        for &NodeAddress { node, address } in addresses {
            let peer = if before.get(&node).is_some_and(|peer| peer.address == address) {
                before.remove(&node).expect("it was just seen")
            } else {
                self.changed.push((node, PeerChange::Disrupted));
                Peer::new(node, address, now)
            };
            self.peers.insert(node, peer);
        }
        let in_turn = Vec::from_iter(self.in_turn().map(|peer| peer.id));
        for (at, node) in in_turn.iter().enumerate() {
            let peer = self.peers.get_mut(node).expect("it was just seen");
            peer.pings.is_neighbour = at.min(in_turn.len() - 1 - at) < REFERENCE_PEERS;
        }
        self.changed.extend(before.keys().map(|&node| (node, PeerChange::Disrupted)));
        self.next_due = Some(now);
        before.into_values().collect()
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node)
    }

    pub(super) fn get_mut(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(&node)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.values_mut()
    }

    /// Starting after this node, so that no peer is every node's first.
    pub(super) fn in_turn(&self) -> impl Iterator<Item = &Peer> {
        self.peers.range(self.id..).chain(self.peers.range(..self.id)).map(|(_, peer)| peer)
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    pub(super) fn addresses(&self) -> impl Iterator<Item = NodeAddress> {
        self.iter().map(|peer| NodeAddress { node: peer.id, address: peer.address })
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.next_due
    }

    pub(super) fn mark_due(&mut self, now: Time) {
        self.next_due = Some(now);
    }

    /// Finds the next ping, timeout or path check, or `other` if that is sooner.
    pub(super) fn reschedule(&mut self, timeout: Duration, other: Option<Time>) {
        let deadlines = self
            .iter()
            .flat_map(|peer| peer.health.path_check.deadline().into_iter().chain([peer.due(timeout)]));
        self.next_due = deadlines.chain(other).min();
    }

    /// The least time that a peer is given to answer. It follows the median round trip, since a delay that most peers
    /// share is no sign that any has failed, and the elections that it caused would add to it.
    pub fn allowance(&self) -> Duration {
        self.allowance
    }

    pub(super) fn update_allowance(&mut self) {
        let reachable = self.iter().filter(|peer| peer.health.is_reachable());
        let mut trips = Vec::from_iter(reachable.map(Peer::repeated_delay));
        let quicker = trips.len().checked_sub(LEAST_DELAYED_PEERS.max(trips.len() / 2 + 1));
        let shared = quicker.map_or(Duration::ZERO, |quicker| *trips.select_nth_unstable(quicker).1);
        // Hang-ups must not come later than that, since the peers' leases rely on it (C8).
        self.allowance = (shared * ALLOWED_ROUND_TRIPS).min(HANG_UP);
    }

    pub(super) fn note_silence(&mut self, now: Time, node: NodeId) {
        let change = self.peers.get_mut(&node).and_then(|peer| peer.health.on_silence(now));
        self.changed.extend(change.map(|change| (node, change)));
    }

    /// Messages to or from a peer may have been dropped.
    pub fn note_lost_messages(&mut self, node: NodeId) {
        if self.is_reachable(node) {
            self.changed.push((node, PeerChange::Disrupted));
        }
    }

    /// Has a peer that seems to answer pinged soon.
    pub fn need_news_of(&mut self, node: NodeId, now: Time) {
        if self
            .peers
            .get_mut(&node)
            .is_some_and(|peer| peer.health.is_reachable() && peer.pings.need_news(now))
        {
            self.next_due = Some(now);
        }
    }

    pub fn health(&self, node: NodeId) -> &PeerHealth {
        self.peers.get(&node).map_or(&self.unknown, |peer| &peer.health)
    }

    /// The machine on which a peer last answered.
    pub fn boot(&self, node: NodeId) -> Option<BootId> {
        self.peers.get(&node)?.boot
    }

    /// Whether a peer said with its last answer that no resume of its machine can go unnoticed.
    pub fn notices_resumes(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.notices_resumes)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.health(node).is_up()
    }

    /// Whether an echo that it owes is likely to come in time. So a slow follower delays only the first pages.
    pub fn echoes_in_time(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|peer| !peer.echoes_late)
    }

    pub fn note_echo(&mut self, node: NodeId, is_late: bool) {
        self.get_mut(node).into_iter().for_each(|peer| peer.echoes_late = is_late);
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.health(node).is_stalled()
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.health(node).is_reachable()
    }

    /// Whether each peer has answered on its present connection, or has refused one.
    pub fn has_tried_all(&self) -> bool {
        self.iter().all(|peer| peer.pings.has_been_tried())
    }

    /// Whether a peer has said so, or has yet to answer this node's present run.
    pub fn may_be_older_copy(&self, node: NodeId) -> bool {
        self.get(node)
            .is_some_and(|it| it.is_older_copy || it.health.is_reachable() && !it.has_stored_trust_id)
    }

    pub fn doubt(&self, node: NodeId) -> Doubt {
        self.get(node).map_or(Doubt::None, |it| it.doubt)
    }

    /// What a peer that answers runs on.
    pub fn running_disk(&self, node: NodeId) -> Option<&RunningDisk> {
        self.get(node).filter(|it| it.health.is_reachable())?.running_disk.as_deref()
    }

    /// Starts to check the path to a peer, unless that has just been done.
    pub fn check_path(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.health.is_reachable()) {
            peer.health.path_check.request(now);
            self.next_due = self.next_due.into_iter().chain(peer.health.path_check.deadline()).min();
        }
    }

    /// Has a peer pinged on every beat for a while.
    pub fn watch(&mut self, node: NodeId, now: Time) {
        if self.peers.get_mut(&node).is_some_and(|peer| peer.is_comparable() && peer.pings.watch(now)) {
            self.next_due = Some(now);
        }
    }

    /// The same for the few peers that follow this node.
    pub fn watch_references(&mut self, now: Time) {
        let references = self.in_turn().filter(|peer| peer.is_comparable()).take(REFERENCE_PEERS);
        for node in Vec::from_iter(references.map(|peer| peer.id)) {
            self.watch(node, now);
        }
    }

    /// The peers on other hosts that answer, and are pinged on every beat.
    pub fn watched(&self, now: Time) -> impl Iterator<Item = &PeerHealth> {
        let is_watched = move |peer: &&Peer| peer.is_comparable() && peer.pings.is_watched(now);
        self.peers.values().filter(is_watched).map(|peer| &peer.health)
    }

    /// In ascending order.
    pub fn reachable(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, peer)| peer.health.is_reached(now)).map(|(&node, _)| node)
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    /// Whether the managers have given the peer another address than this one.
    pub fn is_elsewhere(&self, node: NodeId, address: SocketAddr) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.address != address)
    }

    /// Whether the peer is silent, and another answers at its address.
    pub(super) fn has_lost_address(&self, node: NodeId) -> bool {
        let silent = self.peers.get(&node).filter(|peer| !peer.health.is_reachable());
        silent
            .is_some_and(|peer| self.iter().any(|it| it.address == peer.address && it.health.is_reachable()))
    }

    pub fn has_stored_trust_id(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_stored_trust_id)
    }

    /// Makes that false until the peer has answered a new ping.
    pub fn recheck_trust_id(&mut self, node: NodeId, now: Time) {
        self.peers.get_mut(&node).into_iter().for_each(Peer::forget_recognition);
        self.ping_now(node, now);
    }

    /// Another leader may have readmitted a later copy of a disk since a peer last agreed on them.
    pub fn on_elected(&mut self) {
        self.elections += 1;
    }

    /// What a peer has said of these copies since this node last won an election.
    pub fn view_of(&self, node: NodeId, copies: OldCopies) -> Option<ViewOfCopies> {
        let (of, view) = *self.peers.get(&node)?.views_of_copies.get(&copies.node)?;
        (of == copies && view.question == self.elections).then_some(view)
    }

    /// Soon tells a peer of these copies, as a member of this chunk.
    pub fn ask_about(&mut self, node: NodeId, chunk: ChunkId, copies: OldCopies, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.untold_copies.insert(copies.node, (chunk, copies, self.elections));
            self.need_news_of(node, now);
        }
    }

    pub(super) fn on_view(&mut self, node: NodeId, copies: OldCopies, view: ViewOfCopies) {
        if self.knows(copies.node)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            peer.views_of_copies.insert(copies.node, (copies, view));
        }
    }

    /// Whether a peer was refusing writes when it last answered a ping.
    pub fn is_full(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.credit.is_peer_full())
    }

    /// Lets `action` use a peer's credit and standby room, and pings the peer if more is then needed.
    pub fn use_credit<T>(
        &mut self,
        node: NodeId,
        now: Time,
        action: impl FnOnce(&mut Credit, &mut Borrower) -> T,
    ) -> Option<T> {
        let Peer { credit, standby, .. } = self.peers.get_mut(&node)?;
        let result = action(credit, standby);
        if credit.is_urgent() || standby.is_urgent() {
            self.ping_now(node, now);
        }
        Some(result)
    }

    /// Pings a peer in this step or the next, unless a ping is unanswered.
    pub fn ping_now(&mut self, node: NodeId, now: Time) {
        if self.peers.get_mut(&node).is_some_and(|peer| peer.pings.hurry(now)) {
            self.next_due = Some(now);
        }
    }

    /// Whether debts of this much need no loan from a peer.
    pub fn fits_standby_share(&self, node: NodeId, debt_bytes: u64) -> bool {
        self.peers.get(&node).is_none_or(|peer| peer.standby.fits_share(debt_bytes))
    }

    /// The room that a peer keeps from writes, as of its last grant.
    pub fn headroom_bytes(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.credit.headroom_bytes())
    }
}

#[cfg(test)]
mod tests;
