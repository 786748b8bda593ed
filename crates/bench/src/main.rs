//! Runs database workloads through fio on a volume and on a written local file, in turn, so that
//! both meet the same disk in the same mood.

mod blocking;
mod cluster;
mod fio;
mod options;
mod process;
mod report;
mod target;
mod verify;
mod workload;

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::fio::Fio;
use crate::options::Options;
use crate::report::{Report, Run};
use crate::target::Target;
use crate::verify::Issued;
use crate::workload::Workload;

fn main() -> ExitCode {
    match bench(&Options::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("parvol-bench: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn bench(options: &Options) -> Result<()> {
    if options.blocking.is_wanted {
        blocking::isolate()?;
    }
    process::catch_signals()?;
    std::fs::create_dir_all(&options.dir)
        .with_context(|| format!("cannot make {}", options.dir.display()))?;
    let durable = check_directory(options)?;
    let data = tempfile::Builder::new().prefix("bench").tempdir_in(std::path::absolute(&options.dir)?)?;
    // Sockets need short paths, witnesses need memory, and fio's logs must not disturb the disk.
    let scratch = tempfile::Builder::new().prefix("parvol-bench").tempdir_in("/dev/shm")?;
    let fio = Fio { scratch: scratch.path(), size_bytes: options.size, seconds: options.seconds };
    if options.blocking.is_wanted {
        return blocking::bench(options, data.path(), &fio, durable);
    }

    let mut targets = Target::all(options, data.path(), scratch.path(), durable)?;
    for target in &mut targets {
        eprintln!("filling {}", target.name);
        fio.fill(target)?;
        target.check(&Issued::default())?;
    }
    let mut report = Report { durable, settings: options.describe(), runs: Vec::new() };
    for round in 1..=options.rounds {
        for &workload in &options.workloads {
            for target in &mut targets {
                let run = measure(&fio, target, workload)
                    .with_context(|| format!("{workload} on {}", target.name))?;
                eprintln!("round {round} of {}: {run}", options.rounds);
                report.runs.push(run);
            }
        }
        // So that nobody always goes first.
        targets.rotate_left(1);
    }
    targets.iter().try_for_each(Target::compare_replicas)?;
    println!("{}", if options.json { serde_json::to_string(&report)? } else { report.to_string() });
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
    let needed = options.size + 3 * options.node_capacity() * clusters;
    ensure!(
        free >= needed + needed / 16,
        "{} has {} GiB free and this needs over {} GiB: choose another --dir or a smaller --size",
        options.dir.display(),
        free >> 30,
        needed >> 30
    );
    Ok(found.f_type as u64 != TMPFS)
}
