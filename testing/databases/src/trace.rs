//! Records what a database asks of a volume through ext4. The gateway logs each request, and
//! where the files lie tells what each one was for.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parvol_testbed::Process;
use rustix::time::{ClockId, clock_gettime};

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::extents::{BLOCK_BYTES, locate};
use crate::site::Site;

/// PostgreSQL makes and removes log files as it runs, so they are located again and again.
const LOCATE_EVERY: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Options {
    /// How long the load runs before the recording begins
    #[arg(long, default_value_t = 20, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=120))]
    ramp: u64,
    /// How long the recording lasts
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=120))]
    seconds: u64,
    /// Where to write NAME.csv, with every request, and NAME.writes, which `make bench` can replay
    #[arg(long, default_value = "target", value_name = "DIR")]
    out: PathBuf,
}

/// Ranges of bytes on the volume: their ends, by their starts.
#[derive(Default)]
struct Ranges(BTreeMap<u64, u64>);

impl Ranges {
    fn contains(&self, offset: u64) -> bool {
        self.0.range(..=offset).next_back().is_some_and(|(_, &end)| offset < end)
    }
}

/// As the gateway logged it.
#[derive(Debug, PartialEq)]
struct Request {
    issued_us: u64,
    completed_us: u64,
    kind: String,
    offset: u64,
    len: u64,
}

/// A completed request. Its times count from the start of the recording.
struct Record {
    issued_us: u64,
    completed_us: u64,
    kind: String,
    offset: u64,
    len: u64,
    target: &'static str,
}

pub fn run(site: &Site, engine: &dyn Engine, options: &Options) -> Result<()> {
    let cluster = Cluster::start(site, "10G")?;
    let host = cluster.mount("--format --log trace")?;
    let device = parvol_testbed::run(Command::new("findmnt").args(["-no", "SOURCE"]).arg(host.path()))?;
    let journal = journal(device.trim().as_ref())?;

    Database::create(site, engine, host.path())?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    // It outlasts the recording, whose last requests can then complete under the same load.
    let mut load = engine.mixed_load(&database.home, options.ramp + options.seconds + 2);
    let mut load = Process::start(&mut load, &site.fresh("load.log"))?;
    thread::sleep(Duration::from_secs(options.ramp));

    // Where the database's log lay, by the time on the gateway's clock.
    let mut logs = BTreeMap::new();
    let end = Instant::now() + Duration::from_secs(options.seconds);
    while Instant::now() < end + LOCATE_EVERY {
        logs.insert(
            Duration::try_from(clock_gettime(ClockId::Boottime))?.as_micros() as u64,
            log_ranges(&database)?,
        );
        thread::sleep(LOCATE_EVERY);
    }
    let figures = engine.figures(&database.home, &load.finish()?)?;
    database.stop()?;

    let log = host.unmount()?;
    ensure!(!log.contains("lines of this log were dropped"), "the gateway could not log every request");
    let start_us = *logs.keys().next().context("the log was never located")?;
    let recording = start_us..start_us + options.seconds * 1_000_000;
    let requests = log.lines().filter_map(parse).filter(|request| recording.contains(&request.issued_us));

    let mut records = Vec::new();
    for Request { issued_us, completed_us, kind, offset, len } in requests {
        let mut around =
            logs.range(..=issued_us).next_back().into_iter().chain(logs.range(issued_us..).next());
        let target = match () {
            () if journal.contains(offset) => "journal",
            () if around.any(|(_, log)| log.contains(offset)) => "log",
            () => "data",
        };
        let (issued_us, completed_us) = (issued_us - start_us, completed_us - start_us);
        records.push(Record { issued_us, completed_us, kind, offset, len, target });
    }
    ensure!(records.iter().any(|record| record.target == "log"), "no request was for the database's log");
    records.sort_by_key(|record| record.issued_us);

    println!(
        "{}: {:.0} transactions a second, {} requests",
        engine.name(),
        figures.per_second,
        records.len()
    );
    for (extension, text) in [("csv", csv(&records)), ("writes", writes(&records))] {
        let file = options.out.join(engine.name().to_lowercase()).with_extension(extension);
        fs::write(&file, text).with_context(|| format!("cannot write {}", file.display()))?;
        println!("  {}", file.display());
    }
    Ok(())
}

fn csv(records: &[Record]) -> String {
    let lines = records.iter().map(|Record { issued_us, completed_us, kind, offset, len, target }| {
        format!("{issued_us},{completed_us},{kind},{offset},{len},{target}\n")
    });
    format!("issued_us,completed_us,kind,offset,len,target\n{}", lines.collect::<String>())
}

/// What `make bench` replays. The log's writes and the others are separate streams, each with its own depth.
fn writes(records: &[Record]) -> String {
    let mut text =
        String::from("# Log, Journal or Data; us since the line above; first sector; sectors; depth\n");
    let (mut last_us, mut in_flight) = (0, [Vec::new(), Vec::new()]);
    for record in records.iter().filter(|record| record.kind == "write") {
        let completions = &mut in_flight[usize::from(record.target == "log")];
        completions.retain(|&completed_us| completed_us > record.issued_us);
        completions.push(record.completed_us);
        let (letter, gap_us) = (record.target[..1].to_uppercase(), record.issued_us - last_us);
        text += &format!(
            "{letter} {gap_us} {} {} {}\n",
            record.offset / 512,
            record.len / 512,
            completions.len()
        );
        last_us = record.issued_us;
    }
    text
}

fn log_ranges(database: &Database) -> Result<Ranges> {
    let mut ranges = Ranges::default();
    for file in database.engine.log_files(&database.home)? {
        match locate(&file) {
            Ok(extents) => ranges.0.extend(extents.iter().map(|(at, extent)| (*at, at + extent.bytes))),
            // A checkpoint has renamed or removed it.
            Err(_) if !file.exists() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(ranges)
}

/// ext4's journal is inode 8.
fn journal(device: &Path) -> Result<Ranges> {
    let listing =
        parvol_testbed::run(Command::new("/usr/sbin/debugfs").args(["-R", "blocks <8>"]).arg(device))?;
    let offsets =
        listing.split_whitespace().filter_map(|block| Some(block.parse::<u64>().ok()? * BLOCK_BYTES));
    let ranges = Ranges(offsets.map(|offset| (offset, offset + BLOCK_BYTES)).collect());
    ensure!(!ranges.0.is_empty(), "debugfs found no journal: {listing}");
    Ok(ranges)
}

/// Reads the line that the gateway logs when it has answered a request.
fn parse(line: &str) -> Option<Request> {
    let fields = line.split_once(" answered ")?.1;
    let field = |name| fields.split(' ').find_map(|field| field.strip_prefix(name));
    Some(Request {
        issued_us: field("arrived_us=")?.parse().ok()?,
        completed_us: field("answered_us=")?.parse().ok()?,
        kind: field("kind=")?.to_lowercase(),
        offset: field("offset=")?.parse().ok()?,
        len: field("bytes=")?.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answered_request_is_recorded() {
        let line = "00:01:00Z TRACE answered kind=Write offset=4096 bytes=512 arrived_us=10 answered_us=30";
        assert_eq!(
            parse(line),
            Some(Request { issued_us: 10, completed_us: 30, kind: "write".into(), offset: 4096, len: 512 })
        );
        assert_eq!(parse("00:01:00Z TRACE write offset=4096 bytes=512"), None);
    }

    #[test]
    fn a_write_s_depth_counts_the_writes_of_its_own_stream() {
        let record = |issued_us, completed_us, kind: &str, target| Record {
            issued_us,
            completed_us,
            kind: kind.into(),
            offset: 1024,
            len: 4096,
            target,
        };
        let records = [
            record(0, 50, "write", "data"),
            record(5, 50, "read", "data"),
            record(10, 60, "write", "log"),
            record(30, 40, "write", "journal"),
            record(55, 70, "write", "data"),
        ];
        assert!(writes(&records).ends_with("\nD 0 2 8 1\nL 10 2 8 1\nJ 20 2 8 2\nD 25 2 8 1\n"));
    }
}
