//! Judges what a reader beside the owner is told (C22).
//!
//! Its reads have no turn. Each sector must show the last change that was known to be in when the read began, or a
//! later one that was not known to be out, and no change may be shown in part. One that it has seen is in for good.

use std::collections::BTreeSet;

use parvol_client::Reply;
use parvol_types::Range;
use parvol_types::limits::SECTOR_BYTES;

use super::{Change, History, Outcome, Turn, offsets, places};
use crate::Violation;
use crate::sectors::{self, Content};

/// A read, and what was known when it began.
pub struct LiveRead {
    range: Range,
    /// The changes to its range whose outcome was known, in order, and whether each was in.
    known: Vec<(Turn, Range, bool)>,
}

impl LiveRead {
    fn was_in(&self, change: &Change) -> Option<bool> {
        let known = self.known.binary_search_by_key(&(change.turn, change.range), |it| (it.0, it.1));
        known.ok().map(|at| self.known[at].2)
    }
}

impl History {
    /// A reader issues a read.
    pub fn begin_live_read(&self, range: Range) -> LiveRead {
        let touching = self.changes.iter().filter(|change| change.range.overlaps(range));
        LiveRead {
            range,
            known: touching.filter_map(|it| Some((it.turn, it.range, it.outcome?.is_in()))).collect(),
        }
    }

    /// That read has its answer.
    pub fn end_live_read(&mut self, read: LiveRead, reply: &Reply) -> Result<(), Violation> {
        let (span, shown) = self.shown_by(read.range, reply);
        let wrong = |place: usize, why: String| Violation::Reader {
            offset: span.offset + place as u64 * SECTOR_BYTES,
            why,
        };
        let mut is_explained: Vec<bool> = shown.iter().map(Option::is_none).collect();
        let trims = self.trims_shown(&read, span, &shown);
        for (at, change) in self.changes.iter().enumerate().rev().filter(|(_, it)| it.range.overlaps(span)) {
            let was_in = read.was_in(change);
            if was_in == Some(false) {
                continue;
            }
            // A repeat's contents may be those of its original, which must then be whole in its own place.
            let is_write = change.content != Content::Zeroes && change.original.is_none();
            let is_shown = is_write && shown[places(span, change.range)].contains(&Some(change.content))
                || trims.contains(&at);
            for place in places(span, change.range) {
                is_explained[place] |= shown[place] == Some(change.content);
                if !is_explained[place] && (is_shown || was_in == Some(true)) {
                    let how = if is_shown { "is shown elsewhere" } else { "was known to be in" };
                    return Err(wrong(place, format!("{:?}, though {} {how}", shown[place], change.turn)));
                }
            }
        }
        let unexplained =
            (0..shown.len()).find(|&place| !is_explained[place] && shown[place] != Some(Content::Zeroes));
        if let Some(place) = unexplained {
            return Err(wrong(place, format!("{:?}, which cannot be there", shown[place])));
        }
        // If a write has a repeat, nobody can tell which of the two was seen.
        let repeated = Vec::from_iter(self.changes.iter().filter_map(|it| it.original.map(|_| it.content)));
        let mut seen = self.changes.iter_mut().filter(|it| {
            it.range.overlaps(span)
                && it.content != Content::Zeroes
                && !repeated.contains(&it.content)
                && shown[places(span, it.range)].contains(&Some(it.content))
        });
        seen.try_for_each(|write| write.settle(Outcome::SeenByReader))?;
        trims.into_iter().try_for_each(|at| self.changes[at].settle(Outcome::SeenByReader))
    }

    /// Zeroes do not name their trim, so one counts as shown if nothing else can have zeroed some sector.
    fn trims_shown(&self, read: &LiveRead, span: Range, shown: &[Option<Content>]) -> BTreeSet<usize> {
        // For each sector of zeroes that has at most one explanation so far, that explanation.
        let mut causes =
            Vec::from_iter(shown.iter().map(|&it| (it == Some(Content::Zeroes)).then_some(None)));
        let mut trims = BTreeSet::new();
        for (at, change) in self.changes.iter().enumerate().rev().filter(|(_, it)| it.range.overlaps(span)) {
            let was_in = read.was_in(change);
            for cause in &mut causes[places(span, change.range)] {
                match (change.content, was_in) {
                    (_, Some(false)) => {}
                    (Content::Zeroes, None) if *cause == Some(None) => *cause = Some(Some(at)),
                    (Content::Zeroes, _) => *cause = None,
                    (_, Some(true)) => trims.extend(cause.take().flatten()),
                    (_, None) => {}
                }
            }
        }
        trims
    }

    /// `None` for a sector that is only said to be written.
    fn shown_by(&self, range: Range, reply: &Reply) -> (Range, Vec<Option<Content>>) {
        match reply {
            Reply::Data(data) => {
                assert_eq!(data.len() as u64, range.len, "a reader's answer has another length");
                let sectors = offsets(range).zip(data.chunks(SECTOR_BYTES as usize));
                (
                    range,
                    sectors
                        .map(|(offset, bytes)| Some(sectors::identify(self.volume, offset, bytes)))
                        .collect(),
                )
            }
            Reply::Extents { written, through } => {
                // All that lies further from the start than any arena reaches is left out, to save time.
                let described = Range::new(range.offset, (through - range.offset).min(64 << 20));
                let mut shown = vec![Some(Content::Zeroes); offsets(described).count()];
                let within = written.iter().filter(|part| part.overlaps(described));
                within.for_each(|&part| shown[places(described, part)].fill(None));
                (described, shown)
            }
            Reply::Done => unreachable!("a reader changes nothing"),
        }
    }
}
