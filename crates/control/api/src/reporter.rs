//! A node's side of heartbeats: each carries only what has changed since the one before.

use std::collections::BTreeMap;
use std::mem;

use parvol_types::control::{NodeReport, ReplicaReport};
use parvol_types::{ChunkId, Incarnation, ReplicaId};

use crate::{Heartbeat, Location};

/// A replica's size is sent again when it has changed by more than one part in this many, or has stopped
/// changing. A replica that is being written would otherwise be in every heartbeat.
const SIZE_PRECISION: u64 = 32;

/// Turns one run's reports into heartbeats.
#[derive(Clone, Debug)]
pub struct Reporter {
    location: Location,
    incarnation: Incarnation,
    version: u64,
    sent: BTreeMap<(ChunkId, ReplicaId), ReplicaReport>,
    /// The sizes that the last heartbeat held back.
    withheld: BTreeMap<(ChunkId, ReplicaId), u64>,
}

impl Reporter {
    /// For a run that has sent nothing yet.
    pub fn new(location: Location, incarnation: Incarnation) -> Self {
        Self { location, incarnation, version: 0, sent: BTreeMap::new(), withheld: BTreeMap::new() }
    }

    /// The next heartbeat. If any before it was lost, the manager asks for [`Self::complete`].
    pub fn next(&mut self, mut report: NodeReport) -> Heartbeat {
        let withheld = mem::take(&mut self.withheld);
        for replica in &mut report.replicas {
            let key = (replica.chunk, replica.replica);
            if let Some(sent) = self.sent.get(&key)
                && (1..=sent.data_bytes / SIZE_PRECISION)
                    .contains(&replica.data_bytes.abs_diff(sent.data_bytes))
                && withheld.get(&key) != Some(&replica.data_bytes)
            {
                self.withheld.insert(key, mem::replace(&mut replica.data_bytes, sent.data_bytes));
            }
        }
        let present =
            mem::take(&mut report.replicas).into_iter().map(|each| ((each.chunk, each.replica), each));
        let before = mem::replace(&mut self.sent, present.collect());
        let changed = self.sent.iter().filter(|&(key, replica)| before.get(key) != Some(replica));
        report.replicas = changed.map(|(_, replica)| replica.clone()).collect();
        let gone: Vec<_> = before.into_keys().filter(|key| !self.sent.contains_key(key)).collect();
        let since = Some(self.version);
        self.version += u64::from(!report.replicas.is_empty() || !gone.is_empty());
        let (location, incarnation) = (self.location.clone(), self.incarnation);
        Heartbeat { location, incarnation, version: self.version, since, gone, is_last: false, report }
    }

    /// Where the node is.
    pub fn location(&self) -> &Location {
        &self.location
    }

    /// The latest heartbeat again, with every replica.
    pub fn complete(&self, mut beat: Heartbeat) -> Heartbeat {
        beat.report.replicas = self.sent.values().cloned().collect();
        Heartbeat { since: None, gone: Vec::new(), ..beat }
    }
}
