//! What three disks carry when the writes come from many volumes, as they do on a server of a large cluster.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_testbed::{Disks, Process};

use super::figure_table::{self, Figure};
use super::load::{Record, Running, Spacing, Volume};
use super::subject::{RAMP, watch};
use crate::cluster::Cluster;
use crate::options::Options;
use crate::workload::{Job, Workload};

/// Each volume has this many chunks, of which three quarters get pages. Only the start of each is written, so that
/// hundreds of them fit in memory.
const CHUNKS: u64 = 8;
const WRITTEN_BYTES: u64 = 256 << 10;
const WRITES_PER_SECOND: [u32; 2] = [100, 200];
/// In flight on each volume: at most while it is paced, and always when it runs flat out.
const PACED_DEPTH: u32 = 32;
const FLAT_OUT_DEPTH: u32 = 2;

pub fn bench(options: &Options, disks: &Disks, scratch: &Path, durable: bool) -> Result<()> {
    let count = options.trouble.volumes.context("the number of volumes is missing")?;
    figure_table::print(options, (disks.local(), scratch), durable, |cluster, _| {
        let attach = |number| attach(&cluster, number, options.chunk_size);
        let (volumes, _gateways): (Vec<_>, Vec<_>) = (0..count).map(attach).collect::<Result<_>>()?;
        let flat_out = Job { depth: FLAT_OUT_DEPTH, ..Workload::Pages.jobs()[0] };
        // Until a store's file has stopped growing, writes wait for that.
        age(&volumes, flat_out, options.age() / u64::from(count))?;

        let paced =
            WRITES_PER_SECOND.map(|rate| Job { depth: PACED_DEPTH, per_second: Some(rate), ..flat_out });
        let mut figures = Vec::new();
        for job in paced.into_iter().chain([flat_out]) {
            figures.extend(measure(&cluster, &volumes, job, Duration::from_secs(options.seconds))?);
        }
        volumes.iter().try_for_each(Volume::check)?;
        Ok(figures)
    })
}

fn attach(cluster: &Cluster, number: u32, chunk_bytes: u64) -> Result<(Volume, Process)> {
    let name = format!("v{number}");
    cluster
        .dev
        .ask(&format!("volume create {name} --size={} --chunk-size={chunk_bytes}", CHUNKS * chunk_bytes))?;
    let (uri, gateway) = cluster.attach(&name)?;
    let spacing = Spacing { used_bytes: WRITTEN_BYTES, of_bytes: chunk_bytes };
    Ok((Volume::fill_spaced(&uri, CHUNKS * WRITTEN_BYTES, spacing)?, gateway))
}

fn age(volumes: &[Volume], job: Job, bytes: u64) -> Result<()> {
    thread::scope(|scope| {
        let threads =
            Vec::from_iter(volumes.iter().map(|volume| scope.spawn(move || volume.age(job, bytes))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("ageing does not panic"))
    })
}

fn measure(cluster: &Cluster, volumes: &[Volume], job: Job, length: Duration) -> Result<Vec<Figure>> {
    let streams = volumes.iter().map(|volume| volume.start(job)).collect::<Result<Vec<_>>>()?;
    let window = watch(RAMP, length)?;
    let records = streams.into_iter().map(Running::stop).collect::<Result<Vec<_>>>()?;
    let all = records.into_iter().reduce(Record::beside).context("there is no volume")?.within(&window)?;
    cluster.cpu().context("a node has ended")?;
    let load = job.per_second.map_or("flat out".into(), |rate| format!("{rate}/s each"));
    let figures = [("writes/s", all.per_second), ("p50 us", all.p50_us), ("p99 us", all.p99_us)];
    Ok(figures.map(|(what, value)| (format!("{load}, {what}"), value)).into())
}
