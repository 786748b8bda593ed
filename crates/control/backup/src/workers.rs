//! The threads of one call. Their number bounds its memory: each worker holds one pack, compressed and not.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use parvol_types::Range;
use rayon::prelude::*;

use crate::{Error, Progress};

/// One connection to S3 carries about 80 MB/s, and one core compresses about 400.
const WORKERS: usize = 16;
/// While one segment is planned or finished, the others keep the workers busy.
const SEGMENTS_AT_ONCE: usize = 4;

pub(crate) struct Workers<'a> {
    pool: rayon::ThreadPool,
    pub progress: &'a Progress,
}

impl<'a> Workers<'a> {
    pub fn start(progress: &'a Progress) -> Result<Self, Error> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(WORKERS).thread_name(|_| "copy".into());
        let pool = pool.build().map_err(|error| Error::Invalid(format!("cannot start threads: {error}")))?;
        Ok(Self { pool, progress })
    }

    /// Runs a segment's jobs, each of which counts for an equal part of it. The results are in their order.
    pub fn run<J: Sync, R: Send>(
        &self,
        segment: Range,
        jobs: &[J],
        work: impl Fn(&J) -> Result<R, Error> + Sync,
    ) -> Result<Vec<R>, Error> {
        let share = segment.len.checked_div(jobs.len() as u64).unwrap_or(0);
        self.progress.cover(segment.len - share * jobs.len() as u64);
        if jobs.is_empty() {
            return Ok(Vec::new());
        }
        let work = |job| work(job).inspect(|_| self.progress.cover(share));
        self.pool.install(|| jobs.par_iter().with_max_len(1).map(work).collect())
    }
}

/// Works on a few segments at once, and begins them in order. Begins no more after an error.
pub(crate) fn for_each_segment<S>(
    segments: impl Iterator<Item = S> + Send,
    work: impl Fn(S) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    let (segments, has_failed) = (Mutex::new(segments), AtomicBool::new(false));
    let next = || segments.lock().expect("no panic").next().filter(|_| !has_failed.load(Ordering::Relaxed));
    let run = || {
        std::iter::from_fn(next)
            .try_for_each(&work)
            .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..SEGMENTS_AT_ONCE).map(|_| scope.spawn(run)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    })
}
