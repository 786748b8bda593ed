//! How long snapshots, backups and clones take, and what a chain of snapshots adds to a read.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parvol_testbed::{Disks, pass};

use super::figure_table::{self, Figure};
use super::load::{Running, Volume, Window};
use super::subject::{RAMP, mb_per_second, watch};
use crate::cluster::{Cluster, VOLUME};
use crate::options::Options;
use crate::workload::Workload;

const CHAIN_LENGTHS: [u32; 2] = [20, 200];
/// The last links of the chain are made under load.
const TAKEN_UNDER_LOAD: u32 = 10;

pub fn bench(options: &Options, disks: &Disks, scratch: &Path, durable: bool) -> Result<()> {
    figure_table::print(options, (disks.local(), scratch), durable, |cluster, scratch| {
        let volume = Volume::fill(&cluster.uri, options.size)?;
        volume.age(Workload::Pages.jobs()[0], options.age())?;
        Round { options, cluster, volume }.run(scratch)
    })
}

struct Round<'a> {
    options: &'a Options,
    cluster: Cluster,
    volume: Volume,
}

impl Round<'_> {
    fn run(&self, scratch: &Path) -> Result<Vec<Figure>> {
        let without = self.read_p50_us()?;
        let mut figures = self.copy(tempfile::tempdir_in(scratch)?.path())?;
        figures.push(("read p50 with no snapshot, us".into(), without));
        for length in CHAIN_LENGTHS {
            self.extend_chain_to(length)?;
            figures.push((format!("read p50 through {length}, times that"), self.read_p50_us()? / without));
        }
        figures.extend(self.take_under_load()?);
        self.volume.check()?;
        Ok(figures)
    }

    fn copy(&self, bucket: &Path) -> Result<Vec<Figure>> {
        let (dev, size, url) = (&self.cluster.dev, self.options.size, format!("file://{}", bucket.display()));
        dev.ask(&format!("snapshot create {VOLUME}@full"))?;
        let full = self.time(&format!("backup create {VOLUME}@full --to {url}"))?;
        self.volume.age(Workload::Uniform.jobs()[0], size / 100)?;
        dev.ask(&format!("snapshot create {VOLUME}@next"))?;
        let next = dev.ask(&format!("backup create {VOLUME}@next --to {url}"))?;
        let uploaded = next["stored_bytes"].as_f64().context("a backup does not say what it uploaded")?;
        let mut figures = vec![
            ("backup, MB/s".into(), mb_per_second(size, &full)),
            ("backup after 1% changed, % uploaded".into(), 100.0 * uploaded / size as f64),
        ];
        for (name, command) in [
            ("restore", format!("backup restore {VOLUME}@next restore --from {url}")),
            ("clone", format!("volume clone {VOLUME}@next clone")),
        ] {
            figures.push((format!("{name}, MB/s"), mb_per_second(size, &self.time(&command)?)));
            let (uri, gateway) = self.cluster.attach(name)?;
            self.volume.check_copy(&uri)?;
            drop(gateway);
            dev.ask(&format!("volume delete {name} --yes"))?;
        }
        Ok(figures)
    }

    /// Few pages change between snapshots, which is the worst case: most reads pass through most layers.
    fn extend_chain_to(&self, length: u32) -> Result<()> {
        let taken = self.cluster.dev.ask("snapshot list")?.as_array().map_or(0, Vec::len) as u32;
        (taken..length).try_for_each(|number| {
            self.volume.age(Workload::Uniform.jobs()[0], self.options.size / 256)?;
            self.cluster.dev.ask(&format!("snapshot create {VOLUME}@s{number}")).map(drop)
        })
    }

    fn take_under_load(&self) -> Result<[Figure; 2]> {
        let jobs = self.options.trouble.steady().into_iter();
        let streams = jobs.map(|job| self.volume.start(job)).collect::<Result<Vec<_>>>()?;
        let (start, mut longest) = (Instant::now() + RAMP, Duration::ZERO);
        pass(RAMP)?;
        for number in 0..TAKEN_UNDER_LOAD {
            let took = self.time(&format!("snapshot create {VOLUME}@busy{number}"))?;
            longest = longest.max(took.end - took.start);
            pass(RAMP)?;
        }
        let window = start..Instant::now();
        let records = streams.into_iter().map(Running::stop).collect::<Result<Vec<_>>>()?;
        Ok([
            ("longest snapshot under steady, ms".into(), longest.as_secs_f64() * 1e3),
            ("longest append meanwhile, ms".into(), records[0].within(&window)?.max_us / 1e3),
        ])
    }

    fn read_p50_us(&self) -> Result<f64> {
        let reads = self.volume.start(Workload::Read.jobs()[0])?;
        let window = watch(RAMP, Duration::from_secs(self.options.seconds))?;
        Ok(reads.stop()?.within(&window)?.p50_us)
    }

    fn time(&self, command: &str) -> Result<Window> {
        let start = Instant::now();
        self.cluster.dev.ask(command)?;
        Ok(start..Instant::now())
    }
}
