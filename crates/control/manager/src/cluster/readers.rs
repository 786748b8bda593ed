//! Who reads each volume without owning it, and when it was last backed up. Both are only shown.

use std::collections::BTreeMap;

use parvol_api::{GATEWAY_SILENCE, ReaderReport, Rejection};
use parvol_types::limits::{MAX_NAME_BYTES, SHOWN_READERS};
use parvol_types::text::printable;
use parvol_types::{Time, VolumeId};

use super::{Change, Cluster, VolumeRecord};

/// Each reader's name by its token, and when it last reported. None of it is stored.
#[derive(Debug, Default)]
pub(super) struct Readers(BTreeMap<VolumeId, BTreeMap<u64, (String, Time)>>);

impl Readers {
    pub fn of(&self, now: Time, volume: VolumeId) -> Vec<String> {
        let readers = self.0.get(&volume).into_iter().flat_map(BTreeMap::values);
        let mut names: Vec<_> =
            readers.filter(|(_, at)| now - *at < GATEWAY_SILENCE).map(|it| it.0.clone()).collect();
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
        if self.volumes.contains_key(&volume) {
            let readers = self.readers.0.entry(volume).or_default();
            readers.retain(|&token, (_, at)| now - *at < GATEWAY_SILENCE && token != report.token);
            if readers.len() < SHOWN_READERS {
                readers.insert(report.token, (printable(&report.name, 3 * MAX_NAME_BYTES), now));
            }
        }
    }

    /// Fails unless the volume may be read.
    pub fn check_readable(&self, volume: VolumeId) -> Result<(), Rejection> {
        self.volumes.get(&volume).map_or(Ok(()), |it| it.record.check_filled(None))
    }

    /// Notes that a snapshot has been backed up, unless a later one has.
    pub fn note_backup(&self, now: Time, volume: &str, snapshot: &str) -> Result<Vec<Change>, Rejection> {
        let (id, last_backup) = (self.lookup(volume)?, Some(self.snapshot(now, volume, snapshot)?.created));
        let record = &self.volumes[&id].record;
        let is_newer = last_backup > record.last_backup;
        Ok(Vec::from_iter(
            is_newer.then(|| Change::Volume(id, VolumeRecord { last_backup, ..record.clone() })),
        ))
    }
}
