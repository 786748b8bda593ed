//! Reads a trace, and fits it to the size of a target.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::verify::SECTOR_BYTES;
use crate::workload::{Stream, log_offset};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Write {
    /// Since the start.
    pub due: Duration,
    pub offset: u64,
    pub len: usize,
    /// How many writes of its stream were in flight once it had been issued.
    pub depth: usize,
}

/// The writes of one stream, in order.
#[derive(Clone)]
pub struct Schedule {
    pub stream: Stream,
    writes: Vec<Write>,
    /// The length of the whole trace, after which it repeats.
    period: Duration,
}

impl Schedule {
    /// The writes that are due in this part of the time, with their times counted from its start.
    pub fn part(&self, from: Duration, length: Duration) -> Vec<Write> {
        let pass = |at| self.writes.iter().map(move |&it| Write { due: self.period * at + it.due, ..it });
        let writes = (0..).flat_map(pass).take_while(|write| write.due < from + length);
        writes.filter_map(|it| Some(Write { due: it.due.checked_sub(from)?, ..it })).collect()
    }

    pub fn greatest_depth(&self) -> usize {
        self.writes.iter().map(|write| write.depth).max().unwrap_or(0)
    }
}

/// Gives the log's writes, placed in the target's part for the log, and the others, in its part for pages.
/// Offsets wrap around in a part that is too small for them.
pub fn parse(trace: &str, size_bytes: u64) -> Result<[Schedule; 2]> {
    let (mut due, mut log, mut others) = (Duration::ZERO, Vec::new(), Vec::new());
    for line in trace.lines().filter(|line| !line.starts_with('#')) {
        let (letter, [gap_us, sector, sectors, depth]) =
            fields(line).with_context(|| format!("a trace has {line:?}"))?;
        let (writes, part) = match letter {
            "L" => (&mut log, log_offset(size_bytes)..size_bytes),
            _ => (&mut others, 0..log_offset(size_bytes)),
        };
        let (offset, len) = (sector * SECTOR_BYTES as u64, sectors * SECTOR_BYTES as u64);
        ensure!(len <= part.end - part.start, "--size is too small for a write of {len} bytes");
        let offset = (part.start + offset % (part.end - part.start)).min(part.end - len);
        due += Duration::from_micros(gap_us);
        writes.push(Write { due, offset, len: len as usize, depth: depth as usize });
    }
    ensure!(!log.is_empty() && !others.is_empty() && !due.is_zero(), "a trace needs writes of both kinds");
    let schedule = |(stream, writes)| Schedule { stream, writes, period: due };
    Ok([(Stream::Log, log), (Stream::Pages, others)].map(schedule))
}

fn fields(line: &str) -> Option<(&str, [u64; 4])> {
    let (letter, numbers) = line.split_once(' ')?;
    let numbers: Vec<_> = numbers.split(' ').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    Some((letter, numbers.try_into().ok()?))
}
