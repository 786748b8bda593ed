//! Guesses which pages will be overwritten soon: those that were also written a moment ago.

use parvol_types::ChunkId;

/// About how many recent writes are remembered.
const PLACES: usize = 1 << 14;
/// The share of hot writes is averaged over about this many, and counted in parts of `WHOLE`.
const AVERAGED: u32 = 1024;
const WHOLE: u32 = 1 << 20;
/// A second place costs each batch an operation, which a smaller share would not repay.
const LEAST_SHARE: u32 = WHOLE / 4;

#[derive(Default)]
pub struct Heat {
    /// Part of the hash of the last write that fell on each place.
    tags: Vec<u16>,
    share: u32,
}

impl Heat {
    /// Notes a write, and tells whether to keep it with the hot ones.
    pub fn note(&mut self, chunk: ChunkId, offset: u64) -> bool {
        use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
        self.tags.resize(PLACES, 0);
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((chunk, offset));
        let tag = (hash >> 48) as u16;
        let is_hot = std::mem::replace(&mut self.tags[hash as usize % PLACES], tag) == tag;
        self.share = self.share - self.share / AVERAGED + u32::from(is_hot) * (WHOLE / AVERAGED);
        is_hot && self.share >= LEAST_SHARE
    }
}
