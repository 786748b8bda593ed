//! The metadata's own history, which tells whether it includes what a node has obeyed.
//!
//! Each manager that loads the metadata begins a timeline with a random id. Metadata that is restored
//! from a backup therefore repeats revisions, but never in the same timeline.

use parvol_types::{MetadataVersion, TimelineId};

/// The start of a timeline. It ends where the next one starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeline {
    pub(super) id: TimelineId,
    pub(crate) first_revision: u64,
    /// Whether it began with metadata that was rebuilt from the nodes.
    pub(super) is_recovery: bool,
}

/// Every timeline, the present one last.
#[derive(Debug, Default)]
pub(super) struct Timelines(Vec<Timeline>);

impl Timelines {
    pub fn push(&mut self, timeline: Timeline) {
        self.0.push(timeline);
    }

    pub fn current(&self) -> TimelineId {
        self.0.last().map(|timeline| timeline.id).unwrap_or_default()
    }

    pub fn starts_at(&self, revision: u64) -> bool {
        self.0.last().is_some_and(|timeline| timeline.first_revision == revision)
    }

    /// The last version of the timeline before the present one.
    pub fn previous_end(&self) -> MetadataVersion {
        self.ends().next().unwrap_or_default()
    }

    /// The latest version that includes `version` and that this metadata includes in turn, if there is one.
    ///
    /// Rebuilt metadata has lost its earlier timelines. It starts far above every revision that the nodes
    /// reported and accepts any lower one, so a node is judged by its [inventory](super::inventories) instead.
    pub fn end_of(&self, version: MetadataVersion, present: MetadataVersion) -> Option<MetadataVersion> {
        let known = [present].into_iter().chain(self.ends()).find(|&end| version.is_within(end));
        known.or(self.precedes_recovery(version).then_some(version))
    }

    /// Whether a node with this version holds records from before the metadata was rebuilt.
    pub fn precedes_recovery(&self, version: MetadataVersion) -> bool {
        self.recovered_at().is_some_and(|first| (1..first).contains(&version.revision))
    }

    /// The first revision of metadata that was rebuilt.
    pub fn recovered_at(&self) -> Option<u64> {
        self.0.first().filter(|first| first.is_recovery).map(|first| first.first_revision)
    }

    /// The last version of each earlier timeline, the latest first.
    fn ends(&self) -> impl Iterator<Item = MetadataVersion> {
        let end = |pair: &[Timeline]| MetadataVersion {
            timeline: pair[0].id,
            revision: pair[1].first_revision - 1,
        };
        self.0.windows(2).rev().map(end)
    }
}
