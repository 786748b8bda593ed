//! Opens a store that has too little free space for a checkpoint, without which its journal can only grow.
//!
//! Replay has just found both copies of every journal page sound, or has made them so. So the second copies can
//! give their blocks to a new journal, which holds one whole checkpoint. Until a superblock names that, a crash
//! leaves the old journal with its first copies, and replay restores the second.
//!
//! If there is room for no more, the new journal has one copy of each page until the next checkpoint.

use std::io;

use parvol_io::Disk;

use crate::Store;
use crate::index::MOST_INLINE_CHANGES;
use crate::layout::{Run, blocks_for};
use crate::record::encode;
use crate::sweep::Cursor;

const LEAVES_PER_COMMIT: usize = 32;

impl<D: Disk> Store<D> {
    /// Whether a checkpoint may not fit the free space, and one copy of it does fit with the second copies.
    pub(crate) fn needs_new_journal(&self) -> bool {
        self.space.free() < 2 * self.checkpoint_pages(self.state.checkpoint_bytes() * 5 / 4)
            && self.space.free() + self.journal.pages() >= self.checkpoint_pages(self.encoded_state_bytes())
    }

    /// Makes the first commit of a session.
    pub(crate) fn commit_to_new_journal(&mut self) -> io::Result<()> {
        tracing::warn!("the store has no room for a checkpoint, so its journal is written afresh");
        let pages = self.checkpoint_pages(self.encoded_state_bytes());
        let old_blocks = self.journal.start_afresh(self.session.to_le_bytes(), pages, &mut self.space)?;
        self.checkpoints.sweep_at_once(&self.state, &mut self.journal, &self.space);
        // This also waits for both superblocks.
        self.commit_and_wait()?;
        old_blocks.into_iter().for_each(|block| self.space.unpin(Run::block(block)));
        self.checkpoints.request();
        self.drop_small_pages()
    }

    /// Frees the pages of the leaves that the journal can describe in less space.
    fn drop_small_pages(&mut self) -> io::Result<()> {
        let keys = self.state.index.leaves_with_page(|page| usize::from(page.extents) <= MOST_INLINE_CHANGES);
        for keys in keys.chunks(LEAVES_PER_COMMIT) {
            for &key in keys {
                if self.settle_leaf(key).is_none() {
                    self.load(key);
                }
            }
            self.settle()?;
            for &key in keys {
                self.drop_stand_in(key);
                if self.settle_leaf(key).is_some_and(|extents| extents.as_changes().is_some()) {
                    self.rewrite_leaf(key, |_| {});
                }
            }
            self.commit_and_wait()?;
            while self.space.can_reclaim(self.journal.durable()) {
                self.space.reclaim(self.journal.durable());
            }
        }
        Ok(())
    }

    /// The length of a checkpoint and the records that wait, with the headers of its pages and slices.
    fn checkpoint_pages(&self, state_bytes: u64) -> u64 {
        blocks_for((state_bytes + self.journal.backlog_bytes()) * 33 / 32) + 4
    }

    fn encoded_state_bytes(&self) -> u64 {
        let (mut cursor, mut bytes, mut buffer) = (Cursor::Node, 0, Vec::new());
        while cursor != Cursor::Done {
            let (record, next) = cursor.step(&self.state);
            buffer.clear();
            record.inspect(|record| encode(record, &mut buffer));
            (cursor, bytes) = (next, bytes + buffer.len() as u64);
        }
        bytes
    }
}
