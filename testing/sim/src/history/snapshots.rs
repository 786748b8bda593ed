//! What a volume's snapshots must hold, how they may differ, and how much space they may take (C21).

use parvol_client::{Failure, Reply, Request};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{Epoch, Range, SnapshotId};

use super::{History, Outcome, Turn, occupied_by, offsets, places};
use crate::Violation;
use crate::recorder::count;
use crate::sectors::Content;

impl History {
    /// An owner takes a snapshot, or takes one again that it has forgotten before the manager heard of it.
    /// In its only life, it has taken any earlier cut away.
    pub fn cut(&mut self, epoch: Epoch, snapshot: SnapshotId, is_only_life: bool) {
        let turn = self.issue(epoch, &Request::Read(Range::default()));
        let cuts = self.cuts.entry(snapshot).or_default();
        if cuts.first().is_none_or(|first| first.epoch == epoch) {
            cuts.retain(|_| !is_only_life);
            cuts.push(turn);
        }
    }

    /// Whether it is known which changes a snapshot holds.
    pub(crate) fn has_one_cut(&self, snapshot: SnapshotId) -> bool {
        self.cuts[&snapshot].len() == 1
    }

    /// The volume has gone back to such a snapshot, so nothing may show a later change again.
    pub(crate) fn roll_back(&mut self, snapshot: SnapshotId) {
        let kept = self.place_of(self.cuts[&snapshot][0]);
        count("changes that rollbacks undid", (self.changes.len() - kept) as u64);
        self.changes.truncate(kept);
    }

    /// A read of a snapshot has its answer.
    pub(crate) fn answer_in_snapshot(
        &mut self,
        snapshot: SnapshotId,
        range: Range,
        answer: &Result<Reply, Failure>,
    ) -> Result<(), Violation> {
        let mut cuts = self.cuts.get(&snapshot).expect("an owner has taken it").clone();
        count("reads of snapshots checked", 1);
        let first = cuts[0];
        if cuts.len() > 1 {
            cuts.retain(|&cut| self.clone().answer(Turn { range, ..cut }, answer).is_ok());
            self.cuts.insert(snapshot, cuts.clone());
        }
        match cuts[..] {
            [] => self.answer(Turn { range, ..first }, answer),
            [cut] => self.answer(Turn { range, ..cut }, answer),
            _ => Ok(()),
        }
    }

    /// A snapshot has said that within `span` only `listed` differs from an earlier one. An incremental backup
    /// copies nothing else.
    pub fn check_changes(
        &self,
        [since, snapshot]: [SnapshotId; 2],
        span: Range,
        listed: &[Range],
    ) -> Result<(), Violation> {
        let (&[earlier], &[later]) = (&self.cuts[&since][..], &self.cuts[&snapshot][..]) else {
            return Ok(());
        };
        count("lists of changes checked", 1);
        let (before, mut after) = (self.known_contents(earlier, span), self.known_contents(later, span));
        listed.iter().for_each(|&part| after[places(span, part)].fill(None));
        let differs =
            |(one, other): (&Option<_>, &Option<_>)| one.is_some() && other.is_some() && one != other;
        before.iter().zip(&after).position(differs).map_or(Ok(()), |place| {
            Err(Violation::UnlistedChange {
                snapshot,
                since,
                offset: span.offset + place as u64 * SECTOR_BYTES,
            })
        })
    }

    /// What each sector held at a turn, unless that depends on an outcome that is still open.
    fn known_contents(&self, turn: Turn, span: Range) -> Vec<Option<Content>> {
        let mut contents = vec![Some(Content::Zeroes); offsets(span).count()];
        for change in self.changes[..self.place_of(turn)].iter().filter(|it| it.range.overlaps(span)) {
            if change.outcome.is_none_or(Outcome::is_in) {
                contents[places(span, change.range)].fill(change.outcome.map(|_| change.content));
            }
        }
        contents
    }

    /// Like [`Self::occupied`], with what these snapshots keep. A block is listed once for each version of it.
    pub(crate) fn occupied_with(&self, snapshots: impl Iterator<Item = SnapshotId>) -> Vec<Range> {
        let cuts = snapshots.filter_map(|snapshot| self.cuts.get(&snapshot)).flatten();
        let mut ends = Vec::from_iter(cuts.map(|&cut| self.place_of(cut)).chain([0, self.changes.len()]));
        ends.sort_unstable();
        ends.windows(2)
            .flat_map(|layer| occupied_by(&self.changes[layer[0]..layer[1]], self.chunk_bytes))
            .collect()
    }
}
