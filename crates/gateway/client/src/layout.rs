//! Checking a layout, and cutting ranges at its chunk borders.

use parvol_types::Range;
use parvol_types::control::Layout;
use parvol_types::limits::{MAX_CHUNK_BYTES, MIN_CHUNK_BYTES, SECTOR_BYTES};
use parvol_types::version::LaterLevel;

/// Why a layout cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// Its sizes are out of bounds, or disagree with its number of chunks.
    #[error("the volume's size, chunk size and number of chunks do not fit together")]
    Geometry,
    /// The chunk has no replica.
    #[error("chunk {0} of the volume has no replica")]
    NoReplica(u32),
    /// It was to replace the layout of something else.
    #[error("the layout is of another volume")]
    OtherVolume,
    /// It was to replace a later one.
    #[error("the layout is out of date: the volume has grown since")]
    Shrunk,
    /// This program is too old for the cluster.
    #[error(transparent)]
    Level(#[from] LaterLevel),
}

pub(crate) fn check(layout: &Layout) -> Result<(), LayoutError> {
    LaterLevel::check(layout.level)?;
    let sound = (MIN_CHUNK_BYTES..=MAX_CHUNK_BYTES).contains(&layout.chunk_bytes)
        && (layout.chunk_bytes | layout.size_bytes).is_multiple_of(SECTOR_BYTES)
        && layout.size_bytes.div_ceil(layout.chunk_bytes) == layout.chunks.len() as u64;
    if !sound {
        return Err(LayoutError::Geometry);
    }
    match layout.chunks.iter().position(Vec::is_empty) {
        Some(chunk) => Err(LayoutError::NoReplica(chunk as u32)),
        None => Ok(()),
    }
}

pub(crate) fn check_successor(old: &Layout, new: &Layout) -> Result<(), LayoutError> {
    check(new)?;
    if (old.cluster, old.volume, old.chunk_bytes) != (new.cluster, new.volume, new.chunk_bytes) {
        Err(LayoutError::OtherVolume)
    } else if new.size_bytes < old.size_bytes {
        Err(LayoutError::Shrunk)
    } else {
        Ok(())
    }
}

/// The layout of a snapshot that was taken when the volume had this size.
pub(crate) fn truncate(mut layout: Layout, size_bytes: u64) -> Layout {
    layout.size_bytes = size_bytes;
    layout.chunks.truncate(size_bytes.div_ceil(layout.chunk_bytes.max(1)) as usize);
    layout
}

/// Each chunk that `range` touches, in order, with the part of it that is touched.
pub(crate) fn split(range: Range, chunk_bytes: u64) -> impl Iterator<Item = (usize, Range)> {
    (range.offset / chunk_bytes..range.end().div_ceil(chunk_bytes)).map(move |chunk| {
        let base = chunk * chunk_bytes;
        let (start, end) = (range.offset.max(base), range.end().min(base + chunk_bytes));
        (chunk as usize, Range::new(start - base, end - start))
    })
}
