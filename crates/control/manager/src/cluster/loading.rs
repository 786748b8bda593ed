//! Taking in the whole metadata, which a standby does before it can serve.

use std::collections::BTreeMap;

use parvol_types::{ChunkId, VolumeId};

use super::{Change, ChunkRecord, Cluster};

impl Cluster {
    /// [`Self::apply`] for a new cluster and every stored record, several times as fast. Each chunk is linked to its
    /// nodes once, and cell by cell, so that those nodes stay in the processor's cache.
    pub fn load(&mut self, revision: u64, changes: Vec<Change>) {
        let (mut volumes, mut others) = (BTreeMap::<VolumeId, Vec<ChunkRecord>>::new(), Vec::new());
        for change in changes {
            match change {
                Change::Founded(first, records) => {
                    let chunks = volumes.entry(first.volume).or_default();
                    assert_eq!(chunks.len(), first.index as usize, "runs of chunks adjoin");
                    chunks.extend(records);
                }
                Change::Chunk(id, record) => {
                    volumes.entry(id.volume).or_default()[id.index as usize] = record
                }
                other => others.push(other),
            }
        }
        self.apply(revision, others);

        let mut by_cell = BTreeMap::<u32, Vec<_>>::new();
        for (&volume, records) in &volumes {
            for (index, record) in (0..).zip(records) {
                let cell = self.nodes[&record.newest().replica.node].record.cell;
                by_cell.entry(cell).or_default().push((ChunkId { volume, index }, record));
            }
        }
        by_cell.into_values().flatten().for_each(|(chunk, record)| self.link(chunk, record));

        for (volume, records) in volumes {
            let indexes = 0..records.len() as u32;
            self.volumes[&volume].chunks = records;
            indexes.for_each(|index| self.reindex(ChunkId { volume, index }));
        }
    }
}
