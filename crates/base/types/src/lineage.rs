//! How far a disk had got, and whether a disk that runs now lacks that (C9).
//!
//! A [`DiskPosition`] names one record of a store's journal, as a term and an index name an entry of a log. A node tells its
//! peers and the manager only of durable ones, so no crash takes its disk back behind one. A disk that lacks one is an
//! *older copy*.

use serde::{Deserialize, Serialize};

use crate::{DiskId, NodeId, TrustId, layout};

/// How many ended runs a [`Lineage`] lists.
pub const LISTED_RUNS: usize = 8;
/// Of how many disks of one node its peers and the managers keep a position, the present one among them.
pub const DISKS_PER_NODE: usize = 8;

/// A place in the history of a disk, at or after the last entry or vote that a trusted replica had stored on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskPosition {
    /// See [`Lineage::generation`].
    pub generation: u64,
    /// The trust id under which it was written.
    pub run: TrustId,
    /// Its position in the journal.
    pub journal: u64,
}

impl DiskPosition {
    /// Whether whoever keeps `other` should keep this instead.
    pub fn follows(self, other: Self) -> bool {
        (self.generation, self.journal) > (other.generation, other.journal)
    }
}

/// The positions that one copy of a disk has passed. It is stored on that disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// It rises when the disk is found to be older, and when the operator trusts it. So a peer that returns much later,
    /// with another position from before the restore, does not make it an older copy again.
    pub generation: u64,
    /// The last runs of this generation that had positions, oldest first, each with where its journal ended.
    pub ended: Vec<(TrustId, u64)>,
    /// Where the runs before those ended.
    pub unlisted_through: u64,
    /// The run that has positions and has not been seen to end.
    pub running: Option<TrustId>,
    /// Whether the disk has been found to lack a position, and has not caught up since.
    pub is_older_copy: bool,
}

impl Lineage {
    /// Whether a disk whose journal is durable through `durable` has never been at this position.
    pub fn lacks(&self, position: DiskPosition, durable: u64) -> bool {
        let mut runs = self.ended.iter().copied().chain(self.running.map(|run| (run, durable)));
        let reached = runs.find(|it| it.0 == position.run).map_or(self.unlisted_through, |it| it.1);
        (position.generation, position.journal) > (self.generation, reached)
    }

    /// The node has started or rejoined its peers, with its journal at this position.
    pub fn end_run(&mut self, journal: u64) {
        self.ended.extend(self.running.take().map(|run| (run, journal)));
        if self.ended.len() > LISTED_RUNS {
            self.unlisted_through = self.ended.remove(0).1;
        }
    }

    /// A lineage that lacks no position of this generation, or of an earlier one.
    pub fn after(generation: u64) -> Self {
        Self { generation: generation.saturating_add(1), ..Self::default() }
    }
}

/// The copy of a disk that a node runs on, as the node describes it to its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningDisk {
    /// The same in every copy.
    pub disk: DiskId,
    /// The trust id under which it runs. Each start draws a new one.
    pub run: TrustId,
    /// What it has passed.
    pub lineage: Lineage,
}

impl RunningDisk {
    /// Whether it lacks a position of an earlier run. Only the node itself knows how far the present one has got.
    pub fn lacks(&self, (disk, position): (DiskId, DiskPosition)) -> bool {
        disk == self.disk && position.run != self.run && self.lineage.lacks(position, u64::MAX)
    }
}

/// What a client has from the managers about the disk of one of a chunk's replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownDisk {
    /// The replica's node.
    pub node: NodeId,
    /// How far its disk had got.
    pub position: Option<(DiskId, DiskPosition)>,
    /// A run of that node which had begun when the client last asked a manager.
    pub run: Option<TrustId>,
}

layout!(every format {
    struct DiskPosition { generation: u64, run: TrustId, journal: u64 };
    struct Lineage {
        generation: u64,
        ended: Vec<(TrustId, u64)>,
        unlisted_through: u64,
        running: Option<TrustId>,
        is_older_copy: bool,
    };
});

#[cfg(test)]
mod tests {
    use super::*;

    fn at(generation: u64, run: u64, journal: u64) -> DiskPosition {
        DiskPosition { generation, run: TrustId(run), journal }
    }

    /// Run n ends at position 100 n.
    fn after_runs(runs: u64) -> Lineage {
        (1..=runs).fold(Lineage::default(), |mut lineage, run| {
            lineage.running = Some(TrustId(run));
            lineage.end_run(100 * run);
            lineage
        })
    }

    #[test]
    fn a_disk_lacks_no_position_of_its_own_however_old() {
        let lineage = after_runs(30);
        assert_eq!(lineage.ended.len(), LISTED_RUNS);
        assert!((1..=30).all(|run| !lineage.lacks(at(0, run, 100 * run), 3000)));
    }

    #[test]
    fn a_copy_lacks_what_followed_it_however_far_its_own_journal_goes() {
        let mut copy = after_runs(30);
        (0..30).for_each(|restart| copy.end_run(4000 + restart));
        assert!(copy.lacks(at(0, 30, 3001), 5000) && copy.lacks(at(0, 31, 3001), 5000));
        assert!(copy.lacks(at(1, 31, 5), 5000));
    }

    #[test]
    fn one_restore_is_found_once_and_a_second_copy_again() {
        let found = Lineage { running: Some(TrustId(7)), ..Lineage::after(0) };
        assert!(!found.lacks(at(0, 2, 900), 150) && !found.lacks(at(1, 7, 150), 150));
        assert!(found.lacks(at(1, 8, 120), 150));
    }
}
