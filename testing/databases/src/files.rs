//! The headline workload, `steady`, on files: fio appends to a log beside skewed page writes, with direct, synced I/O.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::bench::{Disks, Options};
use crate::site::Site;

const APPENDS_PER_SECOND: f64 = 1000.0;
const PAGES_PER_SECOND: f64 = 12_000.0;

pub fn run(site: &Site, options: &Options) -> Result<()> {
    let (disks, mib) = (Disks::new(site)?, site.options.mib);
    let (pages, log) = (format!("--name=pages --size={mib}M --bs=16k"), "--name=log --size=256M --bs=4k");
    // Each block has a header with its offset and its checksum.
    let checksummed = "--verify=crc32c --verify_interval=4k --verify_state_save=0";
    let whole = |how| format!("{checksummed} {how} --iodepth=8 {pages} --bs=1M {log} --bs=1M");
    for root in disks.roots() {
        fio(root, &whole("--rw=write --do_verify=0 --end_fsync=1"))?;
    }
    let steady = format!(
        "{checksummed} --do_verify=0 --sync=dsync --time_based --ramp_time=1 --runtime={} \
         {pages} --rw=randwrite --norandommap --random_distribution=zipf:0.9 --iodepth=63 --rate_process=poisson \
         --rate_iops={PAGES_PER_SECOND} {log} --rw=write --rate_iops={APPENDS_PER_SECOND}",
        options.seconds
    );
    let heads = ["log p50, µs", "p99", "p99.9", "longest", "% delivered"];
    let table = disks.compare(options, heads, |root, _| {
        figures(&fio(root, &steady)?).context("fio's report lacks a figure")
    })?;
    for root in disks.roots() {
        fio(root, &whole("--rw=read"))?;
    }
    disks.finish()?;
    println!("steady on {mib} MiB: {options}\n{table}\n");
    Ok(())
}

fn fio(root: &Path, arguments: &str) -> Result<Value> {
    let mut fio = Command::new("fio");
    fio.args(["--output-format=json", "--ioengine=io_uring", "--direct=1", "--randrepeat=0"]);
    let output = parvol_testbed::run(fio.args(arguments.split_whitespace()).current_dir(root))?;
    Ok(serde_json::from_str(&output[output.find('{').context("fio printed no report")?..])?)
}

fn figures(report: &Value) -> Option<[f64; 5]> {
    let (pages, log) = (&report["jobs"][0]["write"], &report["jobs"][1]["write"]);
    let delivered =
        (pages["iops"].as_f64()? / PAGES_PER_SECOND).min(log["iops"].as_f64()? / APPENDS_PER_SECOND);
    let percentile = |key| Some(log["clat_ns"]["percentile"].get(key)?.as_f64()? / 1e3);
    let longest = log["clat_ns"]["max"].as_f64()? / 1e3;
    Some([
        percentile("50.000000")?,
        percentile("99.000000")?,
        percentile("99.900000")?,
        longest,
        100.0 * delivered,
    ])
}
