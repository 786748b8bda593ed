//! Compares the replicas of every chunk, while the volume is in use and without owning it.

use std::collections::{BTreeMap, BTreeSet};

use parvol_io::NetEvent;
use parvol_types::control::Layout;
use parvol_types::limits::VERIFY_CHUNKS;
use parvol_types::timing::{BEAT, STUCK};
use parvol_types::{ChunkId, NodeId, Range, ReplicaId, SnapshotId, Time};
use parvol_wire::Transport;

use self::scan::{Scan, Voter};
use crate::links::Links;
use crate::{LayoutError, layout};

mod scan;

/// Something that keeps a volume from passing. Ranges are relative to the volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Replicas that have applied the same writes to a range hold different bytes there.
    Difference {
        /// The chunk.
        chunk: u32,
        /// A range that contains the difference.
        range: Range,
        /// Each replica's digest of it.
        digests: Vec<(NodeId, u128)>,
    },
    /// A replica gave no digest, or another answered in its place, so the rest of the chunk was compared without it.
    Unreachable {
        /// The chunk.
        chunk: u32,
        /// The replica's node.
        node: NodeId,
    },
    /// A replica stayed behind the others on a range, so the rest of the chunk was not compared.
    Unsettled {
        /// The chunk.
        chunk: u32,
        /// The range.
        range: Range,
    },
}

/// How far a verification has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The volume's size.
    pub total_bytes: u64,
    /// How much of that has been dealt with, unwritten space included.
    pub done_bytes: u64,
    /// How much was digested and found equal.
    pub equal_bytes: u64,
}

/// One run of `volume verify`. Call [`step`](Self::step) when the network has news or the
/// [`deadline`](Self::deadline) has come, until it [is done](Self::is_done).
#[derive(Debug)]
pub struct Verifier {
    layout: Layout,
    /// For each chunk, the replicas to compare.
    voters: Vec<BTreeSet<Voter>>,
    /// The chunks before this one have been begun.
    next_chunk: usize,
    scans: Vec<Scan>,
    shared: Shared,
    step_at: Time,
}

/// What the scans of all chunks have in common.
#[derive(Debug)]
struct Shared {
    links: Links,
    snapshot: Option<SnapshotId>,
    last_tag: u64,
    /// When each node that cannot be reached was first found so.
    missed_since: BTreeMap<NodeId, Time>,
    findings: Vec<Finding>,
    progress: Progress,
}

impl Verifier {
    /// Prepares to compare whichever replicas are on the nodes that `layout` names.
    pub fn new(layout: Layout) -> Result<Self, LayoutError> {
        layout::check(&layout)?;
        let shared = Shared {
            links: Links::new(&layout),
            snapshot: None,
            last_tag: 0,
            missed_since: BTreeMap::new(),
            findings: Vec::new(),
            progress: Progress { total_bytes: layout.size_bytes, ..Progress::default() },
        };
        let voters = any_replicas(&layout);
        Ok(Self { layout, voters, next_chunk: 0, scans: Vec::new(), shared, step_at: Time::default() })
    }

    /// Like [`Self::new`], for what a snapshot of this size adds to the one before it.
    pub fn for_snapshot(layout: Layout, snapshot: SnapshotId, size_bytes: u64) -> Result<Self, LayoutError> {
        let mut verifier = Self::new(layout::truncate(layout, size_bytes))?;
        verifier.shared.snapshot = Some(snapshot);
        Ok(verifier)
    }

    /// Follows replicas that move. A chunk that is being compared begins again if its nodes are others.
    /// Space that the volume has gained is left out.
    pub fn set_layout(&mut self, now: Time, layout: Layout) -> Result<(), LayoutError> {
        self.follow(now, &layout, any_replicas(&layout))
    }

    /// Like [`Self::set_layout`], but compares exactly these replicas of each chunk.
    pub fn set_voters(
        &mut self,
        now: Time,
        layout: &Layout,
        voters: &[Vec<ReplicaId>],
    ) -> Result<(), LayoutError> {
        let exactly = |replica: &ReplicaId| Voter { node: replica.node, serial: Some(replica.serial) };
        let voters = voters.iter().map(|voters| voters.iter().map(exactly).collect()).collect();
        self.follow(now, layout, voters)
    }

    fn follow(
        &mut self,
        now: Time,
        layout: &Layout,
        voters: Vec<BTreeSet<Voter>>,
    ) -> Result<(), LayoutError> {
        layout::check_successor(&self.layout, layout)?;
        self.shared.links.set_layout(layout);
        for (index, (voters, new)) in self.voters.iter_mut().zip(voters).enumerate() {
            let moved = *voters != new;
            *voters = new;
            if let Some(scan) = self.scans.iter_mut().find(|scan| moved && scan.index() == index) {
                scan.begin_again(voters, now, &mut self.shared);
            }
        }
        self.step_at = now;
        Ok(())
    }

    /// Takes all the network's news, and asks for the next digests.
    pub fn step(&mut self, now: Time, net: &mut impl Transport) {
        while let Some(event) = net.poll() {
            self.handle(now, net, event);
        }
        self.shared.links.watch(now, net);
        self.step_at = now + BEAT;
        self.scans.retain_mut(|scan| scan.advance(now, net, &mut self.shared));
        while self.scans.len() < VERIFY_CHUNKS && self.next_chunk < self.layout.chunks.len() {
            let chunk = ChunkId { volume: self.layout.volume, index: self.next_chunk as u32 };
            let base = self.next_chunk as u64 * self.layout.chunk_bytes;
            let extent = Range::new(base, self.layout.chunk_bytes.min(self.layout.size_bytes - base));
            let mut scan = Scan::new(chunk, extent, &self.voters[self.next_chunk], now);
            if scan.advance(now, net, &mut self.shared) {
                self.scans.push(scan);
            }
            self.next_chunk += 1;
        }
        self.step_at = self.scans.iter().filter_map(|scan| scan.retry_at(now)).fold(self.step_at, Time::min);
        net.flush();
    }

    /// When it next needs a step, if there is no news before then.
    pub fn deadline(&self) -> Option<Time> {
        (!self.is_done()).then_some(self.step_at)
    }

    /// Whether every chunk has been dealt with. The volume passes if there are no findings then.
    pub fn is_done(&self) -> bool {
        self.scans.is_empty() && self.next_chunk == self.layout.chunks.len()
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        self.shared.progress
    }

    /// What it has found so far.
    pub fn findings(&self) -> &[Finding] {
        &self.shared.findings
    }

    fn handle(&mut self, now: Time, net: &mut impl Transport, event: NetEvent) {
        match event {
            NetEvent::Received(conn) => {
                while let Some((node, frame)) = self.shared.links.receive(now, net, conn) {
                    self.shared.missed_since.remove(&node);
                    self.scans.iter_mut().for_each(|scan| scan.response(now, node, &frame.header));
                }
            }
            NetEvent::Closed(conn) => self.shared.links.on_closed(now, net, conn),
            NetEvent::Accepted(_) | NetEvent::Drained(_) => {}
        }
    }
}

fn any_replicas(layout: &Layout) -> Vec<BTreeSet<Voter>> {
    let on = |&node: &NodeId| Voter { node, serial: None };
    layout.chunks.iter().map(|nodes| nodes.iter().map(on).collect()).collect()
}

impl Shared {
    /// Whether to stop waiting for a node. The wait is paid once, not once for each of its chunks.
    fn is_lost(&mut self, now: Time, node: NodeId) -> bool {
        !self.links.is_reachable(now, node) && now - *self.missed_since.entry(node).or_insert(now) >= STUCK
    }
}
