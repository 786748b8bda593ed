//! Waiting for the disk to calm down between runs.
//!
//! A disk can stay slow for a minute after heavy writing, and a store may go on working in the
//! background. Either would be charged to whichever target comes next.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_io::Buffer;
use rustix::fs::OFlags;

use crate::direct;

const APPENDS: usize = 200;
const APPEND_BYTES: usize = 4096;
const LONGEST_WAIT: Duration = Duration::from_secs(120);

/// Times synced appends to a small file of its own.
pub struct Probe {
    file: File,
    block: Buffer,
    /// The most that a calm disk takes: about twice what it took before anything else was written.
    limit: Duration,
}

impl Probe {
    pub fn calibrate(path: &Path) -> Result<Self> {
        direct::write_file(path, (APPENDS * APPEND_BYTES) as u64)?;
        let (file, block) = (direct::open(path, OFlags::DSYNC)?, direct::random_buffer(APPEND_BYTES));
        let probe = Self { file, block, limit: Duration::ZERO };
        let mut samples = (0..5).map(|_| probe.p90()).collect::<Result<Vec<_>>>()?;
        samples.sort();
        Ok(Self { limit: 2 * samples[2] + Duration::from_micros(50), ..probe })
    }

    /// False if the disk is still slow after two minutes.
    pub fn await_calm(&self) -> Result<bool> {
        let start = Instant::now();
        while self.p90()? > self.limit {
            if start.elapsed() > LONGEST_WAIT {
                return Ok(false);
            }
            parvol_testbed::pass(Duration::from_secs(1))?;
        }
        Ok(true)
    }

    fn p90(&self) -> Result<Duration> {
        let mut waits = Vec::new();
        for append in 0..APPENDS {
            let start = Instant::now();
            self.file.write_all_at(&self.block, (append * APPEND_BYTES) as u64)?;
            waits.push(start.elapsed());
        }
        waits.sort();
        Ok(waits[APPENDS * 9 / 10])
    }
}
