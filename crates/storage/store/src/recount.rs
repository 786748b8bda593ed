//! Frees the blocks that only lost pages of the index referred to.
//!
//! Nothing else records which those are. So the references of all other pages are counted again, in the
//! background, and whatever the journal counts beyond them is released.

use std::time::Duration;

use parvol_io::Disk;
use parvol_types::Time;

use crate::Store;
use crate::index::{LOST_PAGES, LeafKey};
use crate::layout::Run;
use crate::record::{Record, References};
use crate::space::{Counts, WORD_BLOCKS};

/// The pause at a leaf whose page cannot be read and has yet to be replaced.
const REST: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum Step {
    CountFrom(LeafKey),
    /// The number of slices that are left. The first goes last, since [`LOST_PAGES`] is in it, and must
    /// make a store that crashes meanwhile start again.
    Compare(u32),
}

pub struct Recount {
    step: Step,
    /// The references of the pages that have been counted.
    counts: Counts,
    rests_until: Time,
}

impl Recount {
    /// A leaf's page has been replaced, and now refers to `added` and no longer to `dropped`.
    pub fn note_page(&mut self, key: LeafKey, added: &[Run], dropped: &[Run]) {
        if !matches!(self.step, Step::CountFrom(next) if key >= next) {
            added.iter().for_each(|&run| self.counts.add(run));
            dropped.iter().for_each(|&run| _ = self.counts.subtract(run));
        }
    }
}

impl<D: Disk> Store<D> {
    pub(crate) fn recount_deadline(&self) -> Option<Time> {
        match &self.recount {
            _ if planted!(NoRecount) => None,
            Some(Recount { step: Step::CountFrom(key), .. }) if self.paging.is_loading(*key) => None,
            Some(recount) => Some(recount.rests_until),
            None => (self.state.index.page_references.get(LOST_PAGES.start) > 0).then(Time::default),
        }
    }

    /// Counts one leaf or compares one slice, if a page has been lost.
    pub(crate) fn advance_recount(&mut self, now: Time) {
        if self.recount_deadline().is_none_or(|due| now < due) {
            return;
        }
        let mut recount = self.recount.take().unwrap_or(Recount {
            step: Step::CountFrom(LeafKey::default()),
            counts: Counts::default(),
            rests_until: now,
        });
        recount.step = match recount.step {
            Step::CountFrom(from) => self.count_leaf(from, &mut recount, now),
            Step::Compare(0) => return,
            Step::Compare(left) => {
                self.release_surplus((left - 1) * References::WORDS, &recount.counts);
                Step::Compare(left - 1)
            }
        };
        self.recount = Some(recount);
    }

    fn count_leaf(&mut self, from: LeafKey, recount: &mut Recount, now: Time) -> Step {
        let Some((key, leaf)) = self.state.index.leaf_from(from) else {
            let words = self.state.index.page_references.size().0 as u32;
            return Step::Compare(words.div_ceil(References::WORDS));
        };
        if leaf.saved.page.is_some() {
            let Some(extents) = self.settle_leaf(key) else {
                self.load(key);
                return Step::CountFrom(key);
            };
            let Some(runs) = extents.page_runs() else {
                self.state.index.edit(key, |leaf| leaf.is_due = true);
                recount.rests_until = now + REST;
                return Step::CountFrom(key);
            };
            runs.into_iter().for_each(|run| recount.counts.add(run));
        }
        Step::CountFrom(LeafKey { first: key.span().end, ..key })
    }

    fn release_surplus(&mut self, first_word: u32, counts: &Counts) {
        let (references, position) = (&mut self.state.index.page_references, self.journal.next_position());
        let mut has_changed = false;
        for word in first_word..first_word + References::WORDS {
            let blocks = word * WORD_BLOCKS..(word + 1) * WORD_BLOCKS;
            let is_same = references.word(word as usize) == counts.word(word as usize)
                && references.shared(blocks.clone()).eq(counts.shared(blocks.clone()));
            for run in blocks.filter(|_| !is_same).map(Run::block) {
                for _ in counts.get(run.start)..references.get(run.start) {
                    references.subtract(run);
                    has_changed = true;
                    if run != LOST_PAGES {
                        self.space.release(run, position);
                    }
                }
            }
        }
        if has_changed {
            let (slice, _) = References::slice(references, first_word).expect("the slice had references");
            self.journal.push(&Record::References(slice));
        }
    }
}
