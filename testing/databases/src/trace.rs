//! Records what a database asks of a volume through ext4. nbdkit stands between the mount and the gateway and
//! logs each request; where the files lie tells what each one was for.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parvol_testbed::Process;

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::extents::{BLOCK_BYTES, locate};
use crate::local::MountedExport;
use crate::site::Site;

/// PostgreSQL makes and removes log files as it runs, so they are located again and again.
const LOCATE_EVERY: Duration = Duration::from_millis(200);
const DAY_US: u64 = 86_400_000_000;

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

/// As nbdkit logged it.
struct Request {
    issued_us: u64,
    completed_us: Option<u64>,
    kind: String,
    offset: u64,
    len: u64,
    /// Where its line begins in nbdkit's log.
    position: usize,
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
    let ((_gateway, behind), socket, logged) =
        (cluster.attach()?, site.fresh("socket"), site.fresh("requests"));
    let mut nbdkit = Command::new("nbdkit");
    nbdkit.args(["--foreground", "--filter=log", "--unix"]).arg(&socket).args(["nbd", "shared=true"]);
    nbdkit.args([format!("socket={}", behind.display()), format!("logfile={}", logged.display())]);
    let export = MountedExport::new(site, &mut nbdkit, &socket)?;
    let journal = journal(export.device.path())?;

    Database::create(site, engine, &export.path)?;
    let database = Database::start(site, engine, &export.path, Commits::Durable)?;
    // It outlasts the recording, whose last requests can then complete under the same load.
    let mut load = engine.mixed_load(&database.home, options.ramp + options.seconds + 2);
    let mut load = Process::start(&mut load, &site.fresh("load.log"))?;
    thread::sleep(Duration::from_secs(options.ramp));

    // Where the database's log lay, by how much nbdkit had logged at the time.
    let mut logs = BTreeMap::new();
    let end = Instant::now() + Duration::from_secs(options.seconds);
    while Instant::now() < end + LOCATE_EVERY {
        logs.insert(logged.metadata()?.len() as usize, log_ranges(&database)?);
        thread::sleep(LOCATE_EVERY);
    }
    let figures = engine.figures(&database.home, &load.finish()?)?;
    database.stop()?;

    let mut requests = parse(&fs::read_to_string(&logged)?)?;
    requests.retain(|request| logs.range(..=request.position).next().is_some());
    let start_us = requests.first().context("no request was logged")?.issued_us;
    let since_start = |time_us: u64| (time_us + DAY_US - start_us) % DAY_US;
    requests.retain(|request| since_start(request.issued_us) < options.seconds * 1_000_000);

    let mut records = Vec::new();
    for Request { issued_us, completed_us, kind, offset, len, position } in requests {
        let mut around = logs.range(..=position).next_back().into_iter().chain(logs.range(position..).next());
        let target = match () {
            () if len == 0 => "none",
            () if journal.contains(offset) => "journal",
            () if around.any(|(_, log)| log.contains(offset)) => "log",
            () => "data",
        };
        let completed_us = since_start(completed_us.context("a request got no reply")?);
        records.push(Record { issued_us: since_start(issued_us), completed_us, kind, offset, len, target });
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

/// Reads nbdkit's log, which has a line for each request and one for its reply. Times are of the day.
fn parse(log: &str) -> Result<Vec<Request>> {
    let (mut requests, mut in_flight, mut end) = (Vec::new(), HashMap::new(), 0);
    for line in log.split_inclusive('\n') {
        let (position, words) = (end, line.split_whitespace().collect::<Vec<_>>());
        end += line.len();
        let &[_date, time, connection, action, id, ref fields @ ..] = &words[..] else { continue };
        let kind = action.trim_start_matches('.');
        if !["Read", "Write", "Flush", "Trim", "Zero"].contains(&kind) || !line.ends_with('\n') {
            continue;
        }
        let time_us = time_of_day_us(time).with_context(|| format!("nbdkit logged {line}"))?;
        if kind == action {
            let number = |name| {
                let digits = fields.iter().find_map(|field| field.strip_prefix(name));
                u64::from_str_radix(digits.unwrap_or("0"), 16)
            };
            let (kind, offset, len) = (kind.to_lowercase(), number("offset=0x")?, number("count=0x")?);
            in_flight.insert((connection, id), requests.len());
            requests.push(Request { issued_us: time_us, completed_us: None, kind, offset, len, position });
        } else {
            ensure!(fields.first() == Some(&"return=0"), "a request failed: {line}");
            let at = in_flight.remove(&(connection, id)).context("a reply without a request")?;
            requests[at].completed_us = Some(time_us);
        }
    }
    Ok(requests)
}

fn time_of_day_us(time: &str) -> Option<u64> {
    let (seconds, micros) = time.split_once('.')?;
    let seconds = seconds.split(':').try_fold(0, |sum, part| Some(sum * 60 + part.parse::<u64>().ok()?))?;
    Some(seconds * 1_000_000 + micros.parse::<u64>().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_completes_the_request_of_its_own_connection() {
        let log = "2027-01-01 00:00:00.000001 connection=1 Connect export=\"\" tls=0\n\
                   2027-01-01 00:01:00.000010 connection=1 Write id=1 offset=0x1000 count=0x200 fua=0 ...\n\
                   2027-01-01 00:01:00.000020 connection=2 Flush id=1 ...\n\
                   2027-01-01 00:01:00.000030 connection=1 ...Write id=1 return=0\n";
        let requests = parse(log).unwrap();
        let found: Vec<_> =
            requests.iter().map(|it| (it.issued_us, it.completed_us, &*it.kind, it.offset, it.len)).collect();
        assert_eq!(
            found,
            [(60_000_010, Some(60_000_030), "write", 4096, 512), (60_000_020, None, "flush", 0, 0)]
        );
        assert!(parse(&log.replace("return=0", "return=-1")).is_err());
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
