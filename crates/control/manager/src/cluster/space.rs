//! How full a node is, and how full it will be when the copies under way have ended.
//!
//! A node's *usable* space is what clients' writes may take: the bytes in use and the room that it
//! reports. Its *fill* is the fraction of that which will be in use.

use parvol_api::AdminState;
use parvol_types::control::NodeReport;
use parvol_types::limits::HEADROOM_BYTES;
use parvol_types::{ChunkId, NodeId, Time};

use super::records::Member;
use super::{ChunkRecord, Cluster};

/// Up to this fill, a node takes replicas from any node that has too many, whatever they hold.
pub(super) const LOW_FILL: f64 = 0.5;
/// Above this, it gives replicas to emptier nodes of its cell.
pub(super) const HIGH_FILL: f64 = 0.6;
/// Above this, it gives them to other cells if its own cannot take any.
pub(super) const NEARLY_FULL: f64 = 0.85;
/// No move of a sound replica takes a node past this, but for a drain's.
pub(super) const MOST_FILL: f64 = 0.95;
/// The same for a replica that is behind on a full node. It leaves room for writes, or the move would gain nothing.
pub(super) const MOST_FILL_FOR_A_COPY: f64 = 0.99;
/// A difference in fill that is smaller than this is not worth a move.
pub(super) const FILL_MARGIN: f64 = 0.05;
/// Each time that a copy has not fitted on a node, it needs this fraction of its size more there.
const MISFIT_DIVISOR: u64 = 8;

/// One node's space, for the length of one decision.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Space {
    used_bytes: u64,
    room_bytes: u64,
    /// What its new and lagging replicas have yet to receive.
    incoming_bytes: u64,
    /// What it will free by destroying replicas.
    outgoing_bytes: u64,
}

impl Space {
    pub fn of(report: &NodeReport) -> Self {
        Self {
            used_bytes: report.used_bytes,
            room_bytes: if report.full { 0 } else { report.room_bytes },
            ..Self::default()
        }
    }

    pub fn expect(&mut self, bytes: u64) {
        self.incoming_bytes = self.incoming_bytes.saturating_add(bytes);
    }

    pub fn release(&mut self, bytes: u64) {
        self.outgoing_bytes = self.outgoing_bytes.saturating_add(bytes);
    }

    pub fn usable_bytes(&self) -> f64 {
        (self.used_bytes as f64 + self.room_bytes as f64).max(1.0)
    }

    pub fn fill(&self) -> f64 {
        self.fill_with(0)
    }

    /// Its fill if it were also given a replica of this size.
    pub fn fill_with(&self, bytes: u64) -> f64 {
        (self.peak_bytes(bytes) - self.outgoing_bytes as f64).max(0.0) / self.usable_bytes()
    }

    /// Its fill if it also gave away a replica of this size.
    pub fn fill_without(&self, bytes: u64) -> f64 {
        (self.fill() - bytes as f64 / self.usable_bytes()).max(0.0)
    }

    /// Whether a replica of this size leaves it within `fill`, even before it has destroyed any.
    pub fn has_room(&self, bytes: u64, fill: f64) -> bool {
        self.peak_bytes(bytes) <= fill * self.usable_bytes()
    }

    /// Whether it has room if copies go as far past clients' writes as a node lets them. Without that,
    /// the last replica of a full node would not fit on a new disk of the same size.
    pub fn has_room_for_repair(&self, bytes: u64) -> bool {
        let beyond_bytes = (self.usable_bytes() / 64.0).min((HEADROOM_BYTES / 2) as f64);
        self.peak_bytes(bytes) <= self.usable_bytes() + beyond_bytes
    }

    /// Whether balancing should look again at a node that was like `earlier` when it last did.
    pub fn differs_from(&self, earlier: &Self) -> bool {
        (self.fill() - earlier.fill()).abs() > FILL_MARGIN / 5.0
            || (self.room_bytes == 0) != (earlier.room_bytes == 0)
    }

    fn peak_bytes(&self, bytes: u64) -> f64 {
        self.used_bytes as f64 + self.incoming_bytes as f64 + bytes as f64
    }
}

impl Cluster {
    /// The size of a member's replica, or zero if its node is down or has not made it.
    pub(super) fn held_bytes(&self, now: Time, chunk: ChunkId, member: &Member) -> u64 {
        self.word_of(now, chunk, member).map_or(0, |report| report.data_bytes)
    }

    /// The size of a complete replica of the chunk: the leader's, since one that missed a trim holds more.
    pub(super) fn data_bytes(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> u64 {
        let leader = self.latest_leader(now, chunk, record);
        let largest = || record.members().map(|member| self.held_bytes(now, chunk, member)).max();
        leader.map(|(member, _)| self.held_bytes(now, chunk, member)).or_else(largest).unwrap_or(0)
    }

    /// Whether a member's node is full and has no room for the rest of its copy. A node also says that it is
    /// full for a moment while it recalls credit, so this goes by the room that it reports.
    pub(super) fn has_outgrown_its_node(&self, now: Time, chunk: ChunkId, member: &Member) -> bool {
        self.nodes[&member.replica.node].live(now).is_some_and(|heard| {
            let space = Space { room_bytes: heard.report.room_bytes, ..Space::of(&heard.report) };
            heard.report.full && !space.has_room_for_repair(self.missing_bytes(now, chunk, member))
        })
    }

    /// Notes the full nodes that a move had tried, if it has gone back to a node that is drained or full.
    pub(super) fn note_misfit(&mut self, chunk: ChunkId, old: &ChunkRecord, new: &ChunkRecord) {
        let origin = &self.nodes[&new.newest().replica.node];
        let is_back = old.leaving.contains(new.newest())
            && (origin.record.admin_state != AdminState::Serve
                || origin.heard.as_ref().is_some_and(|it| it.report.full));
        for member in new.leaving.iter().filter(|_| is_back) {
            let node = self.nodes.get_mut(&member.replica.node).expect("nodes are never forgotten");
            if node.heard.as_ref().is_some_and(|heard| heard.report.full) {
                *node.misfits.entry(chunk).or_default() += 1;
            }
        }
    }

    /// The room that a node needs for the successor of a member whose chunk holds `bytes`. That figure leaves
    /// out the store's overhead, so without a margin a drain would repeat a copy that nearly fits for ever.
    /// A replica that is down or lost cannot wait, and has no margin.
    pub(super) fn room_needed(&self, now: Time, chunk: ChunkId, old: &Member, on: NodeId, bytes: u64) -> u64 {
        let is_drained = self.nodes[&old.replica.node].record.admin_state != AdminState::Serve
            && self.word_of(now, chunk, old).is_some();
        if is_drained { self.with_margin(chunk, on, bytes) } else { bytes }
    }

    /// `bytes`, and more for each copy of the chunk that has not fitted on this node.
    pub(super) fn with_margin(&self, chunk: ChunkId, on: NodeId, bytes: u64) -> u64 {
        let misfits = self.nodes[&on].misfits.get(&chunk);
        bytes.saturating_add(misfits.map_or(0, |&count| count.saturating_mul(bytes / MISFIT_DIVISOR)))
    }

    /// What a member's replica lacks of a complete one.
    pub(super) fn missing_bytes(&self, now: Time, chunk: ChunkId, member: &Member) -> u64 {
        self.data_bytes(now, chunk, self.chunk(chunk)).saturating_sub(self.held_bytes(now, chunk, member))
    }
}
