//! Runs database workloads through fio on a written local file, on the floor and on a volume, in short turns,
//! so that all meet the disk in the same state. Without arguments it does the headline run.

mod blocking;
mod ceph;
mod cluster;
mod device;
mod direct;
mod fio;
mod floor;
mod groups;
mod measurement;
mod mounted;
mod options;
mod plot;
mod probe;
mod replay;
mod report;
mod rounds;
mod summary;
mod target;
mod trouble;
mod turn;
mod verify;
mod windows;
mod workload;

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use parvol_testbed::{DiskLayout, Disks, memory_dir};

use crate::options::Options;
use crate::report::{Report, Run};
use crate::rounds::Rounds;
use crate::summary::Summary;

fn main() -> ExitCode {
    let options = Options::parse();
    let result = match (&options.draw, &options.serve_floor) {
        (Some(file), _) => draw(file),
        (_, Some(socket)) => floor::serve(socket, &options),
        _ => bench(&options),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("parvol-bench: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn draw(file: &Path) -> Result<()> {
    let (failure, picture) = (|| format!("cannot read {}", file.display()), file.with_extension("svg"));
    let text = fs::read_to_string(file).with_context(failure)?;
    if blocking::plot::can_draw(&text) {
        return blocking::plot::draw(&text, &picture);
    }
    plot::draw(&text.parse::<Summary>().with_context(failure)?, &picture)
}

fn bench(options: &Options) -> Result<()> {
    let has_trace = options.workloads.iter().any(|workload| workload.trace().is_some());
    ensure!(!(options.ceph && has_trace), "a trace cannot be replayed to Ceph");
    ensure!(
        options.disks() == DiskLayout::One || !options.needs_one_disk(),
        "--devices, --blocking, --snapshots and --volumes work only with --disks one"
    );
    trouble::network::isolate(options.blocking.is_wanted || options.trouble.is_wanted())?;
    parvol_testbed::catch_signals()?;
    fs::create_dir_all(&options.dir).with_context(|| format!("cannot make {}", options.dir.display()))?;
    let durable = options.disks() == DiskLayout::One && parvol_io::volatile_backing(&options.dir).is_none();
    // Sockets need short paths, and fio's logs must not disturb the disk.
    let scratch = memory_dir("bench")?;
    if options.is_special() {
        return disturb(options, scratch.path(), durable);
    }

    let mut runs = Vec::new();
    for (group, plans) in groups::form(options)?.iter().enumerate() {
        runs.extend(Rounds::run(options, plans, scratch.path())?.into_iter().map(|run| Run { group, ..run }));
    }
    let report = Report { durable, settings: options.describe(), runs };
    let json = serde_json::to_string(&report)?;
    if options.json {
        println!("{json}");
    } else if options.brief {
        println!("{}", Summary::from(&report));
        report.slow_runs().for_each(|line| println!("{line}"));
    } else {
        println!("{report}");
    }
    let save =
        |file: &Path| fs::write(file, json).with_context(|| format!("cannot write {}", file.display()));
    options.save.as_deref().map_or(Ok(()), save)
}

/// The runs that disturb a cluster.
fn disturb(options: &Options, scratch: &Path, durable: bool) -> Result<()> {
    let (clusters, run): (_, fn(&Options, &Disks, &Path, bool) -> _) = if options.blocking.is_wanted {
        (2, blocking::bench)
    } else if options.trouble.is_wanted() {
        (options.builds().len() as u64, trouble::bench)
    } else if options.trouble.volumes.is_some() {
        (1, trouble::many_volumes::bench)
    } else {
        (1, trouble::snapshot_costs::bench)
    };
    groups::check_room(options.place(), clusters * u64::from(options.nodes()) * options.node_capacity())?;
    run(options, &Disks::for_nodes(options.nodes(), options.disks(), &options.dir)?, scratch, durable)
}
