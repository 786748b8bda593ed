//! Running fio, and reading what it says.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_testbed::Process;
use serde_json::Value;

use crate::target::Target;
use crate::turn::{Sample, Timed, Turn};
use crate::verify::Issued;
use crate::workload::{Job, Stream, log_offset};

/// Every 4 KiB written is new random data under a header that names its place and its write, and
/// every read is checked against that header.
const COMMON: &str = "--thread --output-format=json --eta=never --randrepeat=0 --verify=crc32c \
                      --verify_interval=4k --verify_state_save=0 --verify_fatal=1";

/// The slowest target that is not taken to hang.
const LEAST_BYTES_PER_SECOND: u64 = 10 << 20;

/// More than one thread of fio's makes. It would pause to enlarge a log, so each gets room for this at once.
const MOST_PER_SECOND: f64 = 250_000.0;
/// fio refuses to start with room for more.
const MOST_LOG_ENTRIES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct Fio<'a> {
    pub scratch: &'a Path,
    pub size_bytes: u64,
    /// How many threads share the depth and the range of a run's only job, which writes pages flat out.
    pub writers: u32,
}

impl Fio<'_> {
    /// Writes everything once, since first writes to a file are far slower than a database's overwrites.
    pub fn fill(&self, target: &Target) -> Result<()> {
        let job =
            format!("--name=fill --rw=write --bs=1M --iodepth=8 --do_verify=0 --size={}", self.size_bytes);
        self.invoke(target, &job, self.size_bytes / LEAST_BYTES_PER_SECOND)
    }

    /// Writes so many bytes, unmeasured.
    pub fn write(&self, target: &Target, jobs: &[Job], bytes: u64) -> Result<()> {
        self.start(target, jobs, &format!("--io_size={bytes}"), bytes / LEAST_BYTES_PER_SECOND, None)
    }

    /// A sample for each job. First writes last until there is no unwritten page left, however long the turn is.
    pub fn take_turn(&self, target: &Target, jobs: &[Job], mut turn: Turn) -> Result<Vec<Sample>> {
        let is_first = jobs[0].stream == Stream::First;
        let (length, entries, seconds) = match is_first {
            true => {
                let bytes = self.size_bytes;
                (format!("--io_size={bytes}"), bytes / 4096, bytes / LEAST_BYTES_PER_SECOND)
            }
            false => {
                let (length, end) =
                    (format!("--time_based --runtime={}ms", turn.end().as_millis()), turn.end());
                (length, (end.as_secs_f64() * MOST_PER_SECOND) as u64, end.as_secs())
            }
        };
        let entries = entries.min(MOST_LOG_ENTRIES);
        let options =
            format!("{length} --per_job_logs=0 --log_entries={entries} --disable_clat=1 --disable_slat=1");
        self.start(target, jobs, &options, seconds, Some(turn))?;
        let sample = |job: &Job| {
            let mut requests = Vec::new();
            for writer in 0..self.writers {
                let log = self.waits_log(job.stream, writer);
                requests.extend(parse_waits(&fs::read_to_string(&log)?)?);
                fs::remove_file(log)?;
            }
            // A job that checks its reads ends once it has read everything, whatever time is left.
            let last = requests.iter().map(|it| it.at).max().unwrap_or_default();
            if is_first || job.stream.is_read() && job.per_second.is_none() && last < turn.end().mul_f64(0.99)
            {
                (turn.ramp, turn.length) = (Duration::ZERO, last + Duration::from_millis(1));
            }
            let offered = job.per_second.map(|rate| f64::from(rate) * turn.length.as_secs_f64());
            Ok(Sample::new(job.stream, turn, &requests, offered))
        };
        jobs.iter().map(sample).collect()
    }

    fn start(
        &self,
        target: &Target,
        jobs: &[Job],
        options: &str,
        seconds: u64,
        turn: Option<Turn>,
    ) -> Result<()> {
        let mut arguments = options.to_owned();
        for (job, writer) in self.threads(jobs) {
            // fio would append to it.
            let _ = fs::remove_file(self.log(job.stream, writer));
            arguments += &self.describe(job, writer, turn.map_or(0, |turn| turn.number));
            if turn.is_some() {
                arguments += &format!(" --write_lat_log={}", self.log(job.stream, writer).display());
            }
        }
        self.invoke(target, &arguments, seconds)
    }

    /// The writes of the last run, as fio logged them.
    pub fn issued(&self, jobs: &[Job]) -> Result<Issued> {
        let mut issued = Issued::default();
        for (job, writer) in self.threads(jobs).filter(|(job, _)| !job.stream.is_read()) {
            issued.add_job(&fs::read_to_string(self.log(job.stream, writer))?)?;
        }
        Ok(issued)
    }

    fn threads(&self, jobs: &[Job]) -> impl Iterator<Item = (Job, u32)> {
        jobs.iter().flat_map(|&job| (0..self.writers).map(move |writer| (job, writer)))
    }

    fn log(&self, stream: Stream, writer: u32) -> PathBuf {
        self.scratch.join(format!("{stream}-{writer}"))
    }

    /// fio names it after the prefix that it is given.
    fn waits_log(&self, stream: Stream, writer: u32) -> PathBuf {
        self.scratch.join(format!("{stream}-{writer}_lat.log"))
    }

    fn describe(
        &self,
        Job { stream, depth, per_second, is_even, kib: (least, most) }: Job,
        writer: u32,
        turn: u32,
    ) -> String {
        let depth = (depth + writer) / self.writers;
        let part_of = |bytes: u64| {
            let bound = |writer| {
                (bytes * u64::from(writer) / u64::from(self.writers))
                    .next_multiple_of(u64::from(most) << 10)
                    .min(bytes)
            };
            format!("--offset={} --size={}", bound(writer), bound(writer + 1) - bound(writer))
        };
        let (pages, log) = (log_offset(self.size_bytes), self.size_bytes / 8);
        // Each turn's log begins elsewhere, or an earlier turn's append could pass for one that was lost.
        let skipped = (u64::from(turn) << 20) % (log / 2);
        let log_at = |start: u64| format!("--offset={} --size={}", start + skipped, log - skipped);
        let mut text = format!(" --name={stream} --iodepth={depth} --bsrange={least}k-{most}k ");
        text += &match stream {
            Stream::Log => format!("--rw=write {}", log_at(pages)),
            Stream::SecondLog => format!("--rw=write {}", log_at(pages + log)),
            Stream::StripedLog => format!("--rw=write:252k {}", log_at(pages)),
            Stream::Pages => format!("--rw=randwrite {} --random_distribution=zipf:0.9", part_of(pages)),
            // With its map fio would write every page once in each pass, which is kind to a cleaner.
            Stream::Uniform => format!("--rw=randwrite {} --norandommap", part_of(pages)),
            Stream::First => format!("--rw=randwrite {} --fallocate=none", part_of(self.size_bytes)),
            Stream::Reads => format!("--rw=randread --size={pages}"),
        };
        if !stream.is_read() {
            text += &format!(" --do_verify=0 --write_iolog={}", self.log(stream, writer).display());
        }
        if let Some(rate) = per_second {
            let process = if is_even { "linear" } else { "poisson" };
            // fio paces by bytes, and would convert a rate of requests at the least size.
            text += &format!(" --rate={} --rate_process={process}", u64::from(rate * (least + most)) * 512);
        }
        text
    }

    fn invoke(&self, target: &Target, jobs: &str, seconds: u64) -> Result<()> {
        let mut command = Command::new("fio");
        command.envs(target.fio_environment());
        command.args(COMMON.split_whitespace()).args(&target.fio_arguments).args(jobs.split_whitespace());
        let output = Process::start(&mut command, &self.scratch.join("fio.out"))?
            .finish_within(Duration::from_secs(seconds + 120))?;
        // Notes may come before the report.
        let report: Value = serde_json::from_str(&output[output.find('{').unwrap_or(0)..])
            .with_context(|| format!("fio said: {output}"))?;
        let failed = report["jobs"].as_array().into_iter().flatten().any(|job| job["error"] != 0);
        ensure!(!failed, "fio met an error: {output}");
        Ok(())
    }
}

/// Each line of fio's log of latencies begins `MILLISECONDS, NANOSECONDS, DIRECTION, BYTES`.
fn parse_waits(log: &str) -> Result<Vec<Timed>> {
    let parse = |line: &str| {
        let mut fields = line.split(',').map(|field| field.trim().parse::<u64>().ok());
        let (at, waited, bytes) = (fields.next()??, fields.next()??, fields.nth(1)??);
        Some(Timed { at: Duration::from_millis(at), waited: Duration::from_nanos(waited), bytes })
    };
    log.lines().map(parse).collect::<Option<_>>().context("fio's log of latencies has an unknown form")
}
