//! Runs database workloads through fio on a written local file, on the floor and on a volume, in turn,
//! so that all meet the disk in the same state. Without arguments it does the headline run.

mod blocking;
mod ceph;
mod cluster;
mod device;
mod direct;
mod fio;
mod floor;
mod options;
mod own_disks;
mod plot;
mod probe;
mod replay;
mod report;
mod rounds;
mod summary;
mod target;
mod trouble;
mod verify;
mod windows;
mod workload;

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::ceph::Ceph;
use crate::fio::Fio;
use crate::options::Options;
use crate::report::Report;
use crate::rounds::Rounds;
use crate::summary::Summary;
use crate::workload::Workload;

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
    if options.blocking.is_wanted || options.trouble.is_wanted() {
        trouble::network::isolate()?;
    }
    parvol_testbed::catch_signals()?;
    fs::create_dir_all(&options.dir).with_context(|| format!("cannot make {}", options.dir.display()))?;
    let durable = check_directory(options)?;
    let data = tempfile::Builder::new().prefix("bench").tempdir_in(std::path::absolute(&options.dir)?)?;
    // Sockets need short paths, and fio's logs must not disturb the disk.
    let scratch = tempfile::Builder::new().prefix("parvol-bench").tempdir_in("/dev/shm")?;
    if options.blocking.is_wanted {
        return blocking::bench(options, data.path(), scratch.path(), durable);
    }
    if options.trouble.is_wanted() {
        return trouble::bench(options, data.path(), scratch.path(), durable);
    }
    if options.trouble.snapshots {
        return trouble::snapshot_costs::bench(options, data.path(), scratch.path(), durable);
    }

    let fio = Fio::new(scratch.path(), options.size, options.seconds);
    let runs = Rounds::run(options, fio, data.path(), durable)?;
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

/// Whether what is written there is durable.
fn check_directory(options: &Options) -> Result<bool> {
    let found = rustix::fs::statfs(&options.dir)?;
    let free = found.f_bavail * found.f_bsize as u64;
    let needed = disk_bytes(options);
    ensure!(
        free >= needed + needed / 16,
        "{} has {} GiB free and this needs {} GiB: choose another --dir or a smaller --size",
        options.dir.display(),
        free >> 30,
        (needed + needed / 16).div_ceil(1 << 30)
    );
    Ok(parvol_io::volatile_backing(&options.dir).is_none())
}

/// The most that the targets take at one time.
fn disk_bytes(options: &Options) -> u64 {
    let only_if = |condition, bytes| if condition { bytes } else { 0 };
    let cluster = if options.own_disks { 1 } else { options.nodes().into() } * options.node_capacity();
    if options.blocking.is_wanted {
        return 2 * cluster;
    }
    if options.trouble.is_wanted() {
        return cluster * options.builds().len() as u64;
    }
    if options.trouble.snapshots {
        return cluster;
    }
    let own = only_if(!options.volume_only, options.size) + cluster * options.builds().len() as u64;
    let temporary =
        only_if(options.workloads.contains(&Workload::First), own).max(only_if(options.new, cluster));
    let floor = only_if(!options.volume_only, cluster);
    own + temporary + floor + only_if(options.ceph, Ceph::disk_bytes(options.size))
}
