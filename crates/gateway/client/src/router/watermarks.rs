//! The [watermarks](parvol_types::watermark) that fences and a reader's reads carry.

use std::collections::BTreeMap;

use parvol_types::watermark::{Watermark, Watermarks};

/// A request's tag has the version of its chunk's watermark from this bit on.
const VERSION_SHIFT: u32 = super::tags::TAG_BITS;

#[derive(Debug, Default)]
pub(crate) struct CarriedWatermarks {
    /// Each with how often it has changed.
    chunks: BTreeMap<usize, (Watermark, u8)>,
}

impl CarriedWatermarks {
    /// Takes what a manager says of these chunks. It goes back only if the operator has accepted a loss.
    pub fn set(&mut self, chunks: impl Iterator<Item = usize>, watermarks: &Watermarks) {
        let mut watermarks = watermarks.by_chunk();
        for chunk in chunks {
            let new = watermarks.remove(&(chunk as u32)).unwrap_or_default();
            if self.chunks.get(&chunk).map_or(new != Watermark::default(), |known| known.0 != new) {
                self.chunks.insert(chunk, (new, self.version(chunk).wrapping_add(1)));
            }
        }
    }

    pub fn of(&self, chunk: usize) -> Option<Box<Watermark>> {
        self.chunks.get(&chunk).map(|it| Box::new(it.0.clone()))
    }

    pub fn version(&self, chunk: usize) -> u8 {
        self.chunks.get(&chunk).map_or(0, |it| it.1)
    }

    /// The tag of a reader's request, whose answer must tell which watermark the leader has checked.
    pub fn tag(&self, chunk: usize, tag: u64) -> u64 {
        tag | u64::from(self.version(chunk)) << VERSION_SHIFT
    }

    /// Undoes that.
    pub fn split_tag(tag: u64) -> (u64, u8) {
        (tag & !(0xff << VERSION_SHIFT), (tag >> VERSION_SHIFT) as u8)
    }
}
