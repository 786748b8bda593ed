//! Keeps a copy out of the room that other volumes' writes need (C24).

use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::BinaryBytes;
use parvol_api::remote::{CallError, Managers};
use parvol_api::{ErrorCode, Failure, GatewayState, HEARTBEAT, NodeView, VolumeSummary};
use parvol_types::NodeId;
use parvol_types::limits::REPLICAS;
use tracing::{info, warn};

/// No copy fills a node further than this much of its space for writes.
const MOST_PERCENT: u64 = 80;
/// A node's report may lack what was written this long ago, and the nodes are read again after as long.
const LAG: Duration = HEARTBEAT.saturating_mul(2);
/// How long a copy goes on within its last allowance after no manager has answered.
const WITHOUT_MANAGER: Duration = Duration::from_secs(60);
/// Copies that each take this part of the spare room would have to end by the dozen within [`LAG`] to fill a node.
const NOTICEABLE_PART: u64 = 100;
const PAUSE: Duration = Duration::from_millis(500);

fn spare_bytes(node: &NodeView) -> u64 {
    let usable_bytes =
        node.room_bytes.map_or(node.capacity_bytes, |room| node.used_bytes.saturating_add(room));
    (usable_bytes / 100 * MOST_PERCENT).saturating_sub(node.used_bytes)
}

/// A copy's part of a node's spare room, if it sees this many running, itself included. Others may start before it looks
/// again, and the nth sees at least n. So the parts are 1/2, 1/6, 1/12 and so on, which never add up to the whole.
fn share_bytes(spare_bytes: u64, copies: u64) -> u64 {
    spare_bytes / (copies * (copies + 1))
}

/// The most data of which every node could take at most one copy, and all of them three.
fn most_data_bytes(mut spare: Vec<u64>) -> u64 {
    spare.sort_unstable_by(|a, b| b.cmp(a));
    let without_largest = |count: usize| {
        spare.iter().skip(count).fold(0u64, |sum, &bytes| sum.saturating_add(bytes))
            / (REPLICAS - count) as u64
    };
    (0..REPLICAS).map(without_largest).min().unwrap_or(0)
}

/// Fails if the nodes could not take this much data, however it were placed.
pub fn check_room(nodes: &[NodeView], data_bytes: u64) -> Result<(), Failure> {
    let room_bytes = most_data_bytes(nodes.iter().map(spare_bytes).collect());
    if data_bytes <= room_bytes {
        return Ok(());
    }
    Err(ErrorCode::NoRoom.because(format!(
        "the copy has {} of data, and only {} fit before the nodes are {MOST_PERCENT}% full, which is as far as a copy \
         may fill them; delete data or snapshots, or add nodes",
        BinaryBytes(data_bytes),
        BinaryBytes(room_bytes)
    )))
}

/// What one copy may still write to each node of its new volume.
pub(crate) struct Allowance {
    name: String,
    chunk_bytes: u64,
    chunks: Vec<Vec<NodeId>>,
    /// A node that does not report has none, and is written to later by a resync.
    left_bytes: BTreeMap<NodeId, u64>,
    spare_bytes: BTreeMap<NodeId, u64>,
    recent: VecDeque<(Instant, NodeId, u64)>,
    read_again_at: Instant,
}

impl Allowance {
    pub fn new(name: &str, chunk_bytes: u64) -> Self {
        let (chunks, left_bytes, spare_bytes, recent) = Default::default();
        Self {
            name: name.into(),
            chunk_bytes,
            chunks,
            left_bytes,
            spare_bytes,
            recent,
            read_again_at: Instant::now(),
        }
    }

    /// Returns once these offsets and lengths may be written.
    pub fn take(&mut self, managers: &Managers, pieces: &[(u64, u64)]) -> Result<(), CallError> {
        let mut paused_at = None;
        loop {
            if Instant::now() >= self.read_again_at || paused_at.is_some() {
                self.read_again_at = match self.read(managers) {
                    Err(CallError::Unreachable(_) | CallError::TooEarly(_)) if !self.chunks.is_empty() => {
                        Instant::now() + WITHOUT_MANAGER
                    }
                    outcome => outcome.map(|()| Instant::now() + LAG)?,
                };
            }
            let mut charges = BTreeMap::<NodeId, u64>::new();
            for &(offset, bytes) in pieces {
                let nodes = self.chunks.get((offset / self.chunk_bytes) as usize).into_iter().flatten();
                nodes.for_each(|&node| *charges.entry(node).or_default() += bytes);
            }
            let Some(node) = charges.keys().find(|node| self.left_bytes.get(node) == Some(&0)) else {
                paused_at.filter(|&(_, has_warned)| has_warned).inspect(|_| info!("the copy goes on"));
                for (node, bytes) in charges {
                    self.left_bytes.entry(node).and_modify(|left| *left = left.saturating_sub(bytes));
                    self.recent.push_back((Instant::now(), node, bytes));
                }
                return Ok(());
            };
            let (since, has_warned) = paused_at.get_or_insert((Instant::now(), false));
            if since.elapsed() > LAG + PAUSE && !std::mem::replace(has_warned, true) {
                warn!(
                    "the copy waits, since node {node} is {MOST_PERCENT}% full; delete data or snapshots, or add nodes"
                );
            }
            thread::sleep(PAUSE);
        }
    }

    /// A copy that has ended is not counted by the others. So one that has just taken a noticeable part of some node's
    /// spare room first waits until the nodes' reports show that.
    pub fn await_reports(&self) {
        let written = |node| self.recent.iter().filter(|it| it.1 == node).map(|it| it.2).sum::<u64>();
        let is_noticeable =
            self.spare_bytes.iter().any(|(&node, spare)| written(node) > spare / NOTICEABLE_PART);
        if let Some(&(last, ..)) = self.recent.back().filter(|_| is_noticeable) {
            thread::sleep(LAG.saturating_sub(last.elapsed()));
        }
    }

    fn read(&mut self, managers: &Managers) -> Result<(), CallError> {
        let asked_at = Instant::now();
        // A copy that ends in between is then counted, or shows in the nodes' reports.
        let (volume, all, nodes) = (managers.volume(&self.name)?, managers.volumes()?, managers.nodes()?);
        let is_heard = |it: &VolumeSummary| it.gateway.is_some_and(|it| it != GatewayState::Silent);
        let others = all.iter().filter(|it| it.fill.is_some() && it.name != self.name && is_heard(it));
        let copies = others.count() as u64 + 1;
        self.chunks = volume.chunks.into_iter().map(|chunk| chunk.replicas).collect();
        let reporting = nodes.iter().filter(|node| node.room_bytes.is_some());
        self.spare_bytes = reporting.map(|node| (node.id, spare_bytes(node))).collect();
        self.left_bytes =
            self.spare_bytes.iter().map(|(&node, &spare)| (node, share_bytes(spare, copies))).collect();
        self.recent.retain(|&(at, ..)| at + LAG > asked_at);
        for &(_, node, bytes) in &self.recent {
            self.left_bytes.entry(node).and_modify(|left| *left = left.saturating_sub(bytes));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_start_one_after_another_never_take_more_than_is_spare() {
        assert!((1..=10_000).map(|copies| share_bytes(1 << 40, copies)).sum::<u64>() < 1 << 40);
    }

    #[test]
    fn no_node_counts_for_more_than_one_copy() {
        for (spare, data) in [(&[9, 9, 9, 9][..], 12), (&[100, 5, 7], 5), (&[100, 6, 6, 6], 9), (&[8, 8], 0)]
        {
            assert_eq!(most_data_bytes(spare.into()), data);
        }
    }
}
