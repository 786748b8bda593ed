//! Runs database workloads through fio on a volume and on a written local file, in turn, so that
//! both meet the same disk in the same mood.

mod blocking;
mod ceph;
mod cluster;
mod fio;
mod options;
mod plot;
mod report;
mod summary;
mod target;
mod verify;
mod workload;

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::ceph::Ceph;
use crate::fio::Fio;
use crate::options::Options;
use crate::report::{Report, Run};
use crate::summary::Summary;
use crate::target::Target;
use crate::verify::Issued;
use crate::workload::Workload;

fn main() -> ExitCode {
    let options = Options::parse();
    match options.draw.as_deref().map_or_else(|| bench(&options), draw) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("parvol-bench: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn draw(file: &Path) -> Result<()> {
    let read = || fs::read_to_string(file)?.parse::<Summary>();
    let summary = read().with_context(|| format!("cannot read {}", file.display()))?;
    plot::draw(&summary, &file.with_extension("svg"))
}

fn bench(options: &Options) -> Result<()> {
    if options.blocking.is_wanted {
        blocking::isolate()?;
    }
    parvol_testbed::catch_signals()?;
    fs::create_dir_all(&options.dir).with_context(|| format!("cannot make {}", options.dir.display()))?;
    let durable = check_directory(options)?;
    let data = tempfile::Builder::new().prefix("bench").tempdir_in(std::path::absolute(&options.dir)?)?;
    // Sockets need short paths, witnesses need memory, and fio's logs must not disturb the disk.
    let scratch = tempfile::Builder::new().prefix("parvol-bench").tempdir_in("/dev/shm")?;
    let fio = Fio { scratch: scratch.path(), size_bytes: options.size, seconds: options.seconds };
    if options.blocking.is_wanted {
        return blocking::bench(options, data.path(), &fio, durable);
    }

    let runs = alternate(options, &fio, data.path(), durable)?;
    let report = Report { durable, settings: options.describe(), runs };
    let json = serde_json::to_string(&report)?;
    if options.json {
        println!("{json}");
    } else if options.brief {
        println!("{}", Summary::from(&report));
    } else {
        println!("{report}");
    }
    let save =
        |file: &Path| fs::write(file, json).with_context(|| format!("cannot write {}", file.display()));
    options.save.as_deref().map_or(Ok(()), save)
}

fn alternate(options: &Options, fio: &Fio, data: &Path, durable: bool) -> Result<Vec<Run>> {
    let mut targets = Target::all(options, data, fio.scratch, durable)?;
    for target in &mut targets {
        eprintln!("filling {}", target.name);
        fio.fill(target)?;
        target.check(&Issued::default())?;
        if let Some(workload) = options.ageing().filter(|_| target.cluster().is_some()) {
            age(fio, target, workload, 3 * options.node_capacity())?;
        }
    }
    let mut runs = Vec::new();
    for round in 1..=options.rounds {
        let mut take_turns = |targets: &mut [Target], workload| -> Result<()> {
            let count = targets.len();
            for turn in 0..count {
                // So that nobody always goes first.
                let target = &mut targets[(turn + round as usize - 1) % count];
                let run = measure(fio, target, workload)
                    .with_context(|| format!("{workload} on {}", target.name))?;
                eprintln!("round {round} of {}: {run}", options.rounds);
                runs.push(run);
            }
            Ok(())
        };
        for &workload in &options.workloads {
            if workload == Workload::First {
                let (data, scratch) = (tempfile::tempdir_in(data)?, tempfile::tempdir_in(fio.scratch)?);
                let mut unwritten = Target::own(options, data.path(), scratch.path(), durable)?;
                take_turns(&mut unwritten, workload)?;
                unwritten.iter().try_for_each(Target::compare_replicas)?;
            } else {
                take_turns(&mut targets, workload)?;
            }
        }
    }
    targets.iter().try_for_each(Target::compare_replicas)?;
    Ok(runs)
}

/// Overwrites at least so many bytes, so that the rounds meet scattered free space.
fn age(fio: &Fio, target: &mut Target, workload: Workload, bytes: u64) -> Result<()> {
    const PAGE_BYTES: u64 = 16 << 10;
    let mut written = 0;
    while written < bytes {
        let run = measure(fio, target, workload).with_context(|| format!("ageing {}", target.name))?;
        written += run.streams[0].requests * PAGE_BYTES;
        eprintln!("aged by {} of {} MiB: {run}", written >> 20, bytes >> 20);
    }
    Ok(())
}

fn measure(fio: &Fio, target: &mut Target, workload: Workload) -> Result<Run> {
    let before = target.cpu()?;
    let streams = fio.run(target, &workload.jobs())?;
    let requests: u64 = streams.iter().map(|stream| stream.requests).sum();
    let cpu_us = before.zip(target.cpu()?).map(|(before, after)| after.per_request_since(before, requests));
    if workload != Workload::Read {
        target.check(&fio.issued(&workload.jobs())?)?;
    }
    Ok(Run { workload, target: target.name.clone(), streams, cpu_us })
}

/// Whether what is written there is durable.
fn check_directory(options: &Options) -> Result<bool> {
    const TMPFS: u64 = 0x0102_1994;
    let found = rustix::fs::statfs(&options.dir)?;
    let free = found.f_bavail * found.f_bsize as u64;
    let clusters =
        options.binaries().len() as u64 * (1 + u64::from(options.tls || options.blocking.is_wanted));
    let sets = 1 + u64::from(options.workloads.contains(&Workload::First));
    let ceph = if options.ceph { Ceph::disk_bytes(options.size) } else { 0 };
    let needed = (options.size + 3 * options.node_capacity() * clusters) * sets + ceph;
    ensure!(
        free >= needed + needed / 16,
        "{} has {} GiB free and this needs over {} GiB: choose another --dir or a smaller --size",
        options.dir.display(),
        free >> 30,
        needed >> 30
    );
    Ok(found.f_type as u64 != TMPFS)
}
