//! Running fio, and reading what it says.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_testbed::Process;
use serde_json::Value;

use crate::report::Figures;
use crate::target::Target;
use crate::verify::Issued;
use crate::windows::Windows;
use crate::workload::{Job, Stream, log_offset};

/// Every 4 KiB written is new random data under a header that names its place and its write, and
/// every read is checked against that header.
const COMMON: &str = "--thread --output-format=json --eta=never --randrepeat=0 --verify=crc32c \
                      --verify_interval=4k --verify_state_save=0 --verify_fatal=1";

/// The slowest target that is not taken to hang.
const LEAST_BYTES_PER_SECOND: u64 = 10 << 20;

#[derive(Clone, Copy)]
pub enum Length {
    Seconds(u64),
    Bytes(u64),
}

#[derive(Clone, Copy)]
pub struct Fio<'a> {
    pub scratch: &'a Path,
    pub size_bytes: u64,
    pub length: Length,
    /// Names its logs. They last until the next run with the same label.
    pub label: &'static str,
    /// If a run holds two windows of this length or more, log appends are also reported by window.
    pub window_seconds: Option<u64>,
    /// How many threads share the depth and the range of a run's only job, which writes pages flat out.
    pub writers: u32,
}

impl<'a> Fio<'a> {
    pub fn new(scratch: &'a Path, size_bytes: u64, seconds: u64) -> Self {
        Self {
            scratch,
            size_bytes,
            length: Length::Seconds(seconds),
            label: "run",
            window_seconds: None,
            writers: 1,
        }
    }

    pub fn lasting(self, length: Length) -> Self {
        Self { length, ..self }
    }

    /// Writes everything once, since first writes to a file are far slower than a database's overwrites.
    pub fn fill(&self, target: &Target) -> Result<()> {
        let job =
            format!("--name=fill --rw=write --bs=1M --iodepth=8 --do_verify=0 --size={}", self.size_bytes);
        self.invoke(target, &job, self.size_bytes / LEAST_BYTES_PER_SECOND).map(drop)
    }

    pub fn run(&self, target: &Target, jobs: &[Job]) -> Result<Vec<Figures>> {
        // First writes last until there is no unwritten page left.
        let is_first = jobs[0].stream == Stream::First;
        let (mut arguments, seconds) =
            match if is_first { Length::Bytes(self.size_bytes) } else { self.length } {
                Length::Bytes(bytes) => (format!("--io_size={bytes}"), bytes / LEAST_BYTES_PER_SECOND),
                Length::Seconds(seconds) => (format!("--time_based --runtime={seconds}"), seconds),
            };
        let window =
            self.window_seconds.filter(|window| jobs[0].stream == Stream::Log && seconds / window >= 2);
        if self.writers > 1 {
            arguments += " --group_reporting";
        }
        for (job, writer) in self.threads(jobs) {
            // fio would append to it.
            let _ = fs::remove_file(self.log(job.stream, writer));
            arguments += &self.describe(job, writer);
            if window.is_some() && job.stream == Stream::Log {
                // fio pauses a job to enlarge its log, so it gets room for all entries at once.
                let entries = seconds * u64::from(job.per_second.unwrap_or(20_000)) + 1000;
                let prefix = self.scratch.join("waits");
                arguments += &format!(" --write_lat_log={} --log_entries={entries}", prefix.display());
            }
        }
        let output = self.invoke(target, &arguments, seconds)?;
        let figures = jobs.iter().enumerate().map(|(at, &job)| figures(job, &output["jobs"][at]));
        let mut figures: Vec<_> = figures
            .collect::<Option<_>>()
            .context("fio completed nothing, or its report has an unknown form")?;
        if let Some(window) = window {
            let log = fs::read_to_string(self.scratch.join("waits_clat.1.log"))?;
            figures[0].windows = Some(Windows::from_log(&log, window, seconds / window)?);
        }
        Ok(figures)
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
        self.scratch.join(format!("{}-{stream}-{writer}.iolog", self.label))
    }

    fn describe(
        &self,
        Job { stream, depth, per_second, is_even, kib: (least, most) }: Job,
        writer: u32,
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
        let mut text = format!(" --name={stream} --iodepth={depth} --bsrange={least}k-{most}k ");
        text += &match stream {
            Stream::Log => format!("--rw=write --offset={pages} --size={log}"),
            Stream::SecondLog => format!("--rw=write --offset={} --size={log}", pages + log),
            Stream::StripedLog => format!("--rw=write:252k --offset={pages} --size={log}"),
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

    fn invoke(&self, target: &Target, jobs: &str, seconds: u64) -> Result<Value> {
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
        Ok(report)
    }
}

fn figures(job: Job, report: &Value) -> Option<Figures> {
    let side = &report[if job.stream.is_read() { "read" } else { "write" }];
    let micros = |nanos: &Value| nanos.as_f64().map(|nanos| nanos / 1e3);
    let percentile = |key| micros(&side["clat_ns"]["percentile"][key]);
    Some(Figures {
        stream: job.stream,
        requests: side["total_ios"].as_u64().filter(|&count| count > 0)?,
        bytes: side["io_bytes"].as_u64()?,
        offered_per_second: job.per_second,
        per_second: side["iops"].as_f64()?,
        p50_us: percentile("50.000000")?,
        p99_us: percentile("99.000000")?,
        p999_us: percentile("99.900000")?,
        max_us: micros(&side["clat_ns"]["max"])?,
        windows: None,
    })
}
