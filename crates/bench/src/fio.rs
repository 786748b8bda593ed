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
use crate::workload::{Job, Stream};

/// Every 4 KiB written is new random data under a header that names its place and its write, and
/// every read is checked against that header.
const COMMON: &str = "--thread --output-format=json --eta=never --randrepeat=0 --verify=crc32c \
                      --verify_interval=4k --verify_state_save=0 --verify_fatal=1";

pub struct Fio<'a> {
    pub scratch: &'a Path,
    pub size_bytes: u64,
    pub seconds: u64,
}

impl Fio<'_> {
    /// Writes everything once, since first writes to a file are far slower than a database's overwrites.
    pub fn fill(&self, target: &Target) -> Result<()> {
        let job =
            format!("--name=fill --rw=write --bs=1M --iodepth=8 --do_verify=0 --size={}", self.size_bytes);
        // At worst 10 MiB a second.
        self.invoke(target, &job, self.size_bytes / (10 << 20)).map(drop)
    }

    pub fn run(&self, target: &Target, jobs: &[Job]) -> Result<Vec<Figures>> {
        // First writes last until there is no unwritten page left: at worst 10 MiB a second.
        let (mut arguments, seconds) = match jobs[0].stream {
            Stream::First => (String::new(), self.size_bytes / (10 << 20)),
            _ => (format!("--time_based --runtime={}", self.seconds), self.seconds),
        };
        for &job in jobs {
            // fio would append to it.
            let _ = fs::remove_file(self.log(job.stream));
            arguments += &self.describe(job);
        }
        let output = self.invoke(target, &arguments, seconds)?;
        let figures = jobs.iter().enumerate().map(|(at, &job)| figures(job, &output["jobs"][at]));
        figures.collect::<Option<_>>().context("fio completed nothing, or its report has an unknown form")
    }

    /// The writes of the last run, as fio logged them.
    pub fn issued(&self, jobs: &[Job]) -> Result<Issued> {
        let mut issued = Issued::default();
        for &job in jobs {
            issued.add_job(&fs::read_to_string(self.log(job.stream))?)?;
        }
        Ok(issued)
    }

    fn log(&self, stream: Stream) -> PathBuf {
        self.scratch.join(format!("{stream}.iolog"))
    }

    fn describe(&self, Job { stream, depth, per_second }: Job) -> String {
        let (pages, log) = (self.size_bytes / 4 * 3, self.size_bytes / 4);
        let mut text = format!(" --name={stream} --iodepth={depth} ");
        text += &match stream {
            Stream::Log => format!("--rw=write --bs=4k --offset={pages} --size={log}"),
            Stream::Pages => format!("--rw=randwrite --bs=16k --size={pages} --random_distribution=zipf:0.9"),
            // With its map fio would write every page once in each pass, which is kind to a cleaner.
            Stream::Uniform => format!("--rw=randwrite --bs=16k --size={pages} --norandommap"),
            Stream::First => format!("--rw=randwrite --bs=16k --size={} --fallocate=none", self.size_bytes),
            Stream::Reads => format!("--rw=randread --bs=16k --size={pages}"),
        };
        if stream != Stream::Reads {
            text += &format!(" --do_verify=0 --write_iolog={}", self.log(stream).display());
        }
        if let Some(rate) = per_second {
            let process = if stream == Stream::Log { "linear" } else { "poisson" };
            text += &format!(" --rate_iops={rate} --rate_process={process}");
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
    let side = &report[if job.stream == Stream::Reads { "read" } else { "write" }];
    let micros = |nanos: &Value| nanos.as_f64().map(|nanos| nanos / 1e3);
    let percentile = |key| micros(&side["clat_ns"]["percentile"][key]);
    Some(Figures {
        stream: job.stream,
        requests: side["total_ios"].as_u64().filter(|&count| count > 0)?,
        offered_per_second: job.per_second,
        per_second: side["iops"].as_f64()?,
        p50_us: percentile("50.000000")?,
        p99_us: percentile("99.000000")?,
        p999_us: percentile("99.900000")?,
        max_us: micros(&side["clat_ns"]["max"])?,
    })
}
