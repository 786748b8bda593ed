//! Workloads that fill small nodes, add to their metadata, and free their space again.

use std::time::Duration;

use parvol_client::Request;
use parvol_types::limits::{KIB, MIB, REPLICAS, SECTOR_BYTES};
use parvol_types::{ChunkId, Range, VolumeId};
use rand::Rng as _;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// The most writes that fill one arena. Larger arenas get larger writes, to keep a run short.
const MOST_FILLING_WRITES: u64 = 1500;

impl Simulation {
    /// Writes every arena from end to end, as far as there is room.
    pub(crate) fn fill_volumes(&mut self) -> Result<(), Violation> {
        let mut arenas = self.all_arenas();
        arenas.shuffle(&mut self.rng);
        if self.plan.takes_snapshots {
            // A full cluster refuses snapshots, so one is taken on the way there.
            let first = arenas.split_off(self.rng.random_range(0..arenas.len()));
            first.into_iter().for_each(|(volume, arena)| self.queue_writes(volume, arena));
            self.demand_answers()?;
            self.try_snapshots()?;
        }
        arenas.into_iter().for_each(|(volume, arena)| self.queue_writes(volume, arena));
        self.demand_answers()
    }

    /// Trims one arena and fills another, so that a node that is away returns to data that has moved.
    pub(crate) fn move_data(&mut self) {
        let arenas = self.all_arenas();
        let [(trimmed, from), (written, to)] =
            [(); 2].map(|()| *arenas.choose(&mut self.rng).expect("there is a volume"));
        self.owner(trimmed).script.push_back(Request::Zero(from));
        self.queue_writes(written, to);
    }

    /// Trims single sectors, all over the data or all over the space between the arenas. Each trim
    /// splits an extent or a zeroed range, and so adds metadata, and none frees a block.
    pub(crate) fn scatter_trims(&mut self) -> Result<(), Violation> {
        let (mut trims, is_in_data) = (Vec::new(), self.rng.random_ratio(1, 3));
        for volume in self.volumes() {
            let (ranges, stride_bytes) = if is_in_data {
                (self.trimmable(volume), 2 * SECTOR_BYTES)
            } else {
                (self.plan.workload.middles(self.owner(volume).size_bytes()).collect(), 2 * MIB)
            };
            let starts = ranges.into_iter().flat_map(|range| cut(range, stride_bytes));
            trims.extend(starts.map(|start| (volume, Range::new(start.offset, SECTOR_BYTES))));
        }
        let most = one_of(&mut self.rng, [0, 0, 100, 100, 100, 100, 2000, 2000, 2000, 30_000])
            / self.plan.rounds as usize;
        let (trims, _) = trims.partial_shuffle(&mut self.rng, most);
        self.count_if_full("scattered trims", trims.len() as u64);
        trims.iter().for_each(|&(volume, range)| self.owner(volume).script.push_back(Request::Zero(range)));
        self.demand_answers_to("scattered trims")
    }

    /// Trims or deletes until every node has room, and little more. Stalled writes must then go through.
    pub(crate) fn free_space(&mut self) -> Result<(), Violation> {
        while self.plan.is_short_of_space() {
            let (occupancy, chunk_bytes) = (self.occupancy_after_repair(), self.plan.workload.chunk_bytes);
            let Some((node, &excess_bytes)) = occupancy.excess_bytes.first_key_value() else { break };
            if self.free_a_snapshot()? {
                continue;
            }
            let mut pieces = Vec::new();
            for volume in self.volumes() {
                let is_held = |piece: &Range| {
                    let chunk = ChunkId { volume, index: (piece.offset / chunk_bytes) as u32 };
                    occupancy.holders.get(&chunk).is_some_and(|holders| holders.contains(node))
                };
                pieces.extend(self.trimmable(volume).into_iter().filter(is_held).map(|it| (volume, it)));
            }
            pieces.shuffle(&mut self.rng);
            let stalled = self.waiting_writes();
            match pieces.first() {
                // All that is left to trim overlaps a stalled write, and would wait behind it (C3).
                None => self.replace_owners()?,
                Some(&(volume, _)) if self.rng.random_ratio(1, 8) => {
                    self.count_if_full("deletions", 1);
                    self.demand_replacement(volume)?;
                }
                Some(_) => {
                    self.count_if_full("trims that free space", 1);
                    let mut freed_bytes = 0;
                    for (volume, piece) in pieces {
                        if freed_bytes < excess_bytes {
                            freed_bytes += piece.len;
                            self.owner(volume).script.push_back(Request::Zero(piece));
                        }
                    }
                }
            }
            let is_same_owner = self.waiting_writes() == stalled;
            self.demand_answers_to("trims that free space, and the writes that they make room for")?;
            if is_same_owner {
                count(
                    "stalled writes that went through",
                    stalled.saturating_sub(self.waiting_writes()) as u64,
                );
            }
        }
        Ok(())
    }

    /// Replaces a volume. A manager that has just started refuses until enough nodes have reported. No other may.
    pub fn demand_replacement(&mut self, volume: VolumeId) -> Result<(), Violation> {
        // A node that was shut down counts as down until its next process reports, and a new chunk needs two.
        self.demand("the reports of nodes that have restarted", |simulation| {
            let mut nodes = simulation.machines.iter().filter_map(|machine| machine.running.as_ref());
            simulation.control.nodes_up(simulation.now()) > REPLICAS / 2
                || nodes.all(|running| running.reported.is_some())
        })?;
        self.demand("a new volume", |simulation| {
            let is_replaced = simulation.replace_volume(volume).is_some();
            let cluster = simulation.control.cluster.as_ref().expect("the manager is up");
            assert!(is_replaced || cluster.is_warming_up(simulation.now()), "a new volume was refused");
            is_replaced
        })
    }

    /// Ends every gateway, and with them their stalled writes. Each volume gets a new owner.
    pub(crate) fn replace_owners(&mut self) -> Result<(), Violation> {
        for volume in self.volumes() {
            self.detach(volume);
            self.demand("an attachment", |simulation| simulation.attach(volume, None).is_some())?;
        }
        Ok(())
    }

    /// Restarts a node that is full, if there is one.
    pub(crate) fn restart_a_full_node(&mut self) -> Result<(), Violation> {
        let Some(&node) = self.full_nodes().choose(&mut self.rng) else { return Ok(()) };
        let fault = one_of(&mut self.rng, [Fault::Kill, Fault::Shutdown]);
        self.inflict(fault, node);
        let absence = self.rng.random_range(Duration::ZERO..Duration::from_secs(1));
        self.run_for(absence)?;
        self.cure(fault, node);
        self.run_for(Duration::ZERO)
    }

    /// The parts of a volume that may hold data and that no write waits for, in pieces of up to 1 MiB.
    /// An owner with an I/O timeout has none, since its writes go on unseen after they time out.
    fn trimmable(&mut self, volume: VolumeId) -> Vec<Range> {
        let owner = self.owner(volume);
        if owner.has_io_timeout {
            return Vec::new();
        }
        let waiting: Vec<Range> = owner.waiting().collect();
        let mut pieces = Vec::new();
        for range in self.histories[&volume].occupied() {
            pieces.extend(cut(range, MIB).filter(|piece| !waiting.iter().any(|it| it.overlaps(*piece))));
        }
        pieces
    }

    fn queue_writes(&mut self, volume: VolumeId, arena: Range) {
        let len =
            one_of(&mut self.rng, [4 * KIB, 16 * KIB, 16 * KIB, 50 * KIB + SECTOR_BYTES, 192 * KIB, MIB]);
        let len = len.max((arena.len / MOST_FILLING_WRITES).next_multiple_of(4 * KIB));
        self.owner(volume).writes.extend(cut(arena, len));
    }

    fn all_arenas(&mut self) -> Vec<(VolumeId, Range)> {
        let mut arenas = Vec::new();
        for volume in self.volumes() {
            let size_bytes = self.owner(volume).size_bytes();
            arenas.extend(self.plan.workload.arenas(size_bytes).map(|arena| (volume, arena)));
        }
        arenas
    }

    fn waiting_writes(&self) -> usize {
        self.gateways.iter().flat_map(|gateway| gateway.waiting_writes()).count()
    }
}

pub(crate) fn cut(range: Range, len: u64) -> impl Iterator<Item = Range> {
    (range.offset..range.end()).step_by(len as usize).map(move |at| Range::new(at, len.min(range.end() - at)))
}
