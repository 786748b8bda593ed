//! Fills a new volume segment by segment, and tells it where an interrupted run may resume.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use parvol_types::Range;

use crate::format::{SEGMENT_BYTES, segment_range};
use crate::source::{self, batches};
use crate::workers::{Workers, for_each_segment};
use crate::{Error, Progress, Sink, Source};

/// Copies what is allocated, from where the sink says that an earlier run stopped.
pub fn copy(source: &impl Source, sink: &impl Sink, progress: &Progress) -> Result<(), Error> {
    fill(source.size_bytes(), sink, progress, |workers, _, segment| {
        let batches = batches(source::all_allocated(source, segment)?);
        workers.run(segment, &batches, |batch| {
            let pieces = source::read(source, batch)?;
            sink.write(batch.iter().map(|range| range.offset).zip(pieces).collect())?;
            progress.transfer(batch.iter().map(|range| range.len).sum());
            Ok(())
        })?;
        Ok(!batches.is_empty())
    })
}

/// How much [`copy`] writes. It reads no data.
pub fn allocated_bytes(source: &impl Source) -> Result<u64, Error> {
    let (size_bytes, total) = (source.size_bytes(), AtomicU64::new(0));
    for_each_segment(0..size_bytes.div_ceil(SEGMENT_BYTES) as u32, |number| {
        let ranges = source::all_allocated(source, segment_range(number, size_bytes))?;
        total.fetch_add(ranges.iter().map(|range| range.len).sum(), Ordering::Relaxed);
        Ok(())
    })?;
    Ok(total.into_inner())
}

/// The segments that are in place.
struct Filled {
    /// All before this one are.
    prefix: u32,
    later: BTreeSet<u32>,
    /// The last segment that had data, unless the sink has been told of it. Empty ones are not worth a note.
    unnoted: Option<u32>,
}

/// `fill_segment` is given a segment's number and range, and returns whether it had data.
pub(crate) fn fill(
    size_bytes: u64,
    sink: &impl Sink,
    progress: &Progress,
    fill_segment: impl Fn(&Workers, u32, Range) -> Result<bool, Error> + Sync,
) -> Result<(), Error> {
    let (start, workers) = (sink.filled_bytes(), Workers::start(progress)?);
    let count = size_bytes.div_ceil(SEGMENT_BYTES) as u32;
    let first = if start >= size_bytes { count } else { (start / SEGMENT_BYTES) as u32 };
    progress.cover(size_bytes.min(u64::from(first) * SEGMENT_BYTES));
    let filled = Mutex::new(Filled { prefix: first, later: BTreeSet::new(), unnoted: None });
    for_each_segment(first..count, |number| {
        let had_data = fill_segment(&workers, number, segment_range(number, size_bytes))?;
        let Filled { prefix, later, unnoted } = &mut *filled.lock().expect("no panic");
        later.insert(number);
        *unnoted = (*unnoted).max(had_data.then_some(number));
        let before = *prefix;
        while later.remove(prefix) {
            *prefix += 1;
        }
        if before < *prefix && *prefix < count && unnoted.is_some() {
            unnoted.take_if(|last| *last < *prefix);
            sink.set_filled_bytes(u64::from(*prefix) * SEGMENT_BYTES)?;
        }
        Ok(())
    })?;
    Ok(sink.set_filled_bytes(size_bytes)?)
}
