//! The audit log: who asked for which change. An event is one more record in its change's transaction.
//!
//! Each kind is a ring of its own, whose keys are overwritten in turn. So the log is bounded without a deletion, and
//! a kind that is frequent cannot push out one that is rare. To add a kind, pass a new word to [`Cluster::audited`].

use std::collections::BTreeMap;

use parvol_api::{AuditEvent, AuditQuery};
use parvol_types::limits::AUDIT_EVENTS_PER_KIND;

use super::{Change, Cluster};

/// Each kind's events, by how many of that kind came before.
#[derive(Debug, Default)]
pub(super) struct AuditLog(BTreeMap<String, BTreeMap<u64, AuditEvent>>);

impl AuditLog {
    /// Events may come in any order, as they do when a ring is loaded.
    pub fn insert(&mut self, ordinal: u64, event: AuditEvent) {
        let ring = self.0.entry(event.kind.clone()).or_default();
        ring.insert(ordinal, event);
        if ring.len() as u64 > AUDIT_EVENTS_PER_KIND {
            ring.pop_first();
        }
    }

    /// What a recovery stores in order to keep the log.
    pub fn records(&self) -> impl Iterator<Item = Change> {
        self.0.values().flatten().map(|(&ordinal, event)| Change::Audited(ordinal, event.clone()))
    }
}

impl Cluster {
    /// Adds the event to a decision that changes anything, so a repeated request is not logged twice. The decision
    /// must leave room for one more record in its transaction.
    pub fn audited(&self, mut changes: Vec<Change>, event: AuditEvent) -> Vec<Change> {
        if !changes.is_empty() {
            let last = self.audit_log.0.get(&event.kind).and_then(BTreeMap::last_key_value);
            let ordinal = last.map_or(0, |(ordinal, _)| ordinal + 1);
            changes.push(Change::Audited(ordinal, AuditEvent { id: self.revision + 1, ..event }));
        }
        changes
    }

    /// The events that match, the oldest first.
    pub fn events(&self, query: &AuditQuery) -> Vec<AuditEvent> {
        let matches = |event: &&AuditEvent| {
            query.kind.as_ref().is_none_or(|kind| *kind == event.kind)
                && query.subject.as_ref().is_none_or(|subject| *subject == event.subject)
                && query.after.is_none_or(|after| event.id > after)
        };
        let mut events: Vec<_> =
            self.audit_log.0.values().flat_map(BTreeMap::values).filter(matches).collect();
        events.sort_by_key(|event| event.id);
        let limit = query.limit.unwrap_or(usize::MAX);
        let skipped = if query.after.is_some() { 0 } else { events.len().saturating_sub(limit) };
        events.into_iter().skip(skipped).take(limit).cloned().collect()
    }
}
