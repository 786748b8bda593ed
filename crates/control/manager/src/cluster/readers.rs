//! Who reads each volume without owning it, and when it was last backed up. A reader may also ask for floors.
//!
//! The list spares readers a rollback or a rename. From level 4, no reader's safety depends on it (C26).

use std::collections::BTreeMap;

use parvol_api::{GATEWAY_SILENCE, ReaderReport, Rejection};
use parvol_types::limits::{MAX_NAME_BYTES, SHOWN_READERS};
use parvol_types::text::printable;
use parvol_types::version::Program;
use parvol_types::{SnapshotId, Term, Time, VolumeId};

use super::snapshots::no_such_snapshot;
use super::{Change, Cluster, VolumeRecord};

/// Each volume's readers by their tokens. None of it is stored.
#[derive(Debug, Default)]
pub(super) struct Readers(BTreeMap<VolumeId, BTreeMap<u64, KnownReader>>);

#[derive(Debug)]
pub(super) struct KnownReader {
    pub name: String,
    pub program: Program,
    reported_at: Time,
}

impl Readers {
    pub fn running(&self, now: Time, volume: VolumeId) -> impl Iterator<Item = &KnownReader> {
        let readers = self.0.get(&volume).into_iter().flat_map(BTreeMap::values);
        readers.filter(move |reader| now - reader.reported_at < GATEWAY_SILENCE)
    }

    pub fn of(&self, now: Time, volume: VolumeId) -> Vec<String> {
        let mut names: Vec<_> = self.running(now, volume).map(|reader| reader.name.clone()).collect();
        names.sort();
        names
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.remove(&volume);
    }
}

impl Cluster {
    /// Takes a reader's sign of life.
    pub fn hear_reader(&mut self, now: Time, volume: VolumeId, report: &ReaderReport) {
        if let Some(known) = self.volumes.get_mut(&volume) {
            let name = printable(&report.name, 3 * MAX_NAME_BYTES);
            // The readers of snapshots end their names with "(@SNAPSHOT)".
            if !report.name.contains(" (@") {
                known.recent.last_live_reader = Some((name.clone(), now));
            }
            let readers = self.readers.0.entry(volume).or_default();
            readers.retain(|&token, it| now - it.reported_at < GATEWAY_SILENCE && token != report.token);
            // A full list must still show the reader that an upgrade would shut out first.
            let is_newer = |it: &KnownReader| it.program.levels.newest > report.program.levels.newest;
            if readers.len() >= SHOWN_READERS && readers.values().all(is_newer) {
                readers.pop_last();
            }
            if readers.len() < SHOWN_READERS {
                readers.insert(report.token, KnownReader { name, program: report.program, reported_at: now });
            }
        }
    }

    /// Fails if something reads the volume itself, or if such a reader has had no time to report to this manager.
    pub(super) fn check_no_live_reader(&self, now: Time, id: VolumeId) -> Result<(), Rejection> {
        let volume = &self.volumes[&id];
        match &volume.recent.last_live_reader {
            Some((reader, at)) if now - *at < GATEWAY_SILENCE => {
                Err(Rejection::HasReader { volume: volume.record.name.clone(), reader: reader.clone() })
            }
            _ if volume.recent.was_loaded && now - self.started < GATEWAY_SILENCE => {
                Err(Rejection::ReadersNotYetHeard)
            }
            _ => Ok(()),
        }
    }

    /// The floors of these chunks. The caller has proved, since it was asked, that this manager is still active.
    ///
    /// The reader has done without a voter of each, which may alone hold a write. So the owner is told to check them.
    pub fn floors(
        &mut self,
        now: Time,
        volume: VolumeId,
        chunks: &[u32],
    ) -> Result<Vec<(u32, Term)>, Rejection> {
        self.check_metadata(now)?;
        let volume = self.volumes.get_mut(&volume).ok_or(Rejection::VolumeGone)?;
        let floor = |&index: &u32| Some((index, volume.chunks.get(index as usize)?.floor));
        let floors = Vec::from_iter(chunks.iter().filter_map(floor));
        volume.recent.chunks_to_check.extend(floors.iter().map(|&(index, _)| index));
        Ok(floors)
    }

    /// Fails unless the volume may be read.
    pub fn check_readable(&self, volume: VolumeId) -> Result<(), Rejection> {
        self.volumes.get(&volume).map_or(Ok(()), |it| it.record.check_filled(None))
    }

    /// Notes that a snapshot has been backed up, unless a later one has.
    pub fn note_backup(
        &self,
        volume: &str,
        name: &str,
        seen: Option<SnapshotId>,
    ) -> Result<Vec<Change>, Rejection> {
        let snapshot = self.snapshot(volume, name)?;
        if seen.is_some_and(|seen| seen != snapshot.id) {
            return Err(no_such_snapshot(volume, name));
        }
        let (id, last_backup) = (snapshot.volume_id, Some(snapshot.created));
        let record = &self.volumes[&id].record;
        let is_newer = last_backup > record.last_backup;
        Ok(Vec::from_iter(
            is_newer.then(|| Change::Volume(id, VolumeRecord { last_backup, ..record.clone() })),
        ))
    }
}
