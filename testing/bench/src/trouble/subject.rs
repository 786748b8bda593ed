//! A cluster that is measured, and the conditions made on it.

use std::fmt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_testbed::{Disks, Process, pass};
use rustix::process::{Signal, kill_process};
use serde::Serialize;

use super::condition::Condition;
use super::load::{Running, Volume, Window};
use super::network::{self, Packets};
use super::nodes::{DELAYED_GROUP_ID, Nodes};
use super::{delay, repeat_during, snapshots};
use crate::cluster::Cluster;
use crate::options::{Build, Options};
use crate::report::{Figures, delivered};
use crate::workload::{Job, Workload, log_offset};

/// A load runs this long before anything is measured or goes wrong.
pub const RAMP: Duration = Duration::from_millis(300);
/// What a cluster has to move its leaders away from a slow node.
const TIME_TO_NOTICE: Duration = Duration::from_secs(1);
const STUTTER: Duration = Duration::from_millis(20);

/// What the measured volume does.
pub struct Load {
    pub jobs: Vec<Job>,
    /// Unless the condition ends by itself.
    pub seconds: u64,
    pub has_small_packets: bool,
}

/// One run.
#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    pub target: String,
    pub seconds: f64,
    /// One for each job.
    pub streams: Vec<Figures>,
    /// Of the neighbour, the rebuild, the drain or the backup.
    pub rival_mb_per_second: Option<f64>,
    /// How many chunks the troubled node led at the start and at the end.
    pub leaders: Option<(u64, u64)>,
    pub packets: Option<Packets>,
    /// How many of a disk's operations, or of a node's packets, were held back.
    pub delayed: Option<u64>,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:8} {:.1} s", self.target, self.seconds)?;
        for Figures { stream, per_second, p50_us, p99_us, p999_us, max_us, .. } in &self.streams {
            write!(f, "; {stream} {per_second:.0}/s, p50 {p50_us:.0} p99 {p99_us:.0} ")?;
            write!(f, "p99.9 {p999_us:.0} max {max_us:.0} us")?;
        }
        let notes = [
            (!self.streams.is_empty()).then(|| format!("{:.1}% delivered", 100.0 * delivered(&self.streams))),
            self.rival_mb_per_second.map(|speed| format!("rival {speed:.0} MB/s")),
            self.leaders.map(|(before, after)| format!("it led {before} chunks, then {after}")),
            self.packets.map(|it| format!("{} of {} packets dropped", it.dropped, it.arrived)),
            self.delayed.map(|count| format!("{count} delayed")),
        ];
        notes.iter().flatten().try_for_each(|note| write!(f, "; {note}"))
    }
}

pub struct Subject {
    name: String,
    size_bytes: u64,
    chunk_bytes: u64,
    scratch: PathBuf,
    volume: Volume,
    /// With its gateway, which stops before the nodes.
    neighbour: Option<(Volume, Process)>,
    nodes: Nodes,
}

impl Subject {
    pub fn start(
        options: &Options,
        build: Build,
        disks: &Disks,
        scratch: &Path,
        durable: bool,
    ) -> Result<Self> {
        let (name, size_bytes) = (build.name.clone(), options.size);
        let (scratch, chunk_bytes) = (scratch.join(&name), options.chunk_size.min(size_bytes));
        ensure!(size_bytes >= 64 << 20, "--size must be 64M or more");
        ensure!(size_bytes.is_multiple_of(chunk_bytes), "--size must be a whole number of chunks");
        let data = disks.spread(&name, (1..=options.nodes()).map(|node| format!("node-{node}")))?;
        let cluster = Cluster::start(options, &build, data, scratch.clone())?;
        eprintln!("filling {name}");
        let volume = Volume::fill(&cluster.uri, size_bytes)?;
        let mut neighbour = None;
        if options.trouble.is_wanted() {
            let (uri, gateway) = cluster.add_volume("neighbour", options)?;
            neighbour = Some((Volume::fill(&uri, size_bytes)?, gateway));
        }
        // The stores grow under their first overwrites. That would slow the first healthy run, and flatter the rest.
        volume.age(Workload::Pages.jobs()[0], options.age())?;
        let log_chunk = (log_offset(size_bytes) / chunk_bytes) as usize;
        let nodes = Nodes::new(cluster, log_chunk, durable, scratch.clone());
        Ok(Self { name, size_bytes, chunk_bytes, scratch, volume, neighbour, nodes })
    }

    /// The condition holds only while the load runs. Then every block is checked.
    pub fn measure(&mut self, condition: Condition, load: &Load) -> Result<Outcome> {
        ensure!(self.neighbour.is_some() || !condition.is_greedy(), "only --trouble can make {condition}");
        let context = format!("{condition} on {}", self.name);
        let mut measure = || -> Result<_> {
            let node = self.nodes.prepare(condition)?;
            let run = || self.run(condition, node, load);
            let outcome = if load.has_small_packets {
                let (outcome, packets) = network::with_loss(condition.lost_per_thousand(), run)?;
                Outcome { packets: Some(packets), ..outcome }
            } else {
                run()?
            };
            self.volume.check()?;
            if condition.is_greedy() {
                self.neighbour()?.check()?;
            }
            Ok(outcome)
        };
        measure().context(context)
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.nodes.await_health()?;
        self.neighbour.iter().try_for_each(|_| self.nodes.cluster.dev.verify("neighbour"))?;
        self.nodes.cluster.compare_replicas()
    }

    fn neighbour(&self) -> Result<&Volume> {
        Ok(&self.neighbour.as_ref().context("there is no second volume")?.0)
    }

    fn run(&self, condition: Condition, node: Option<u32>, load: &Load) -> Result<Outcome> {
        let mut outcome = Outcome { target: self.name.clone(), ..Outcome::default() };
        let streams = load.jobs.iter().map(|&job| self.volume.start(job)).collect::<Result<Vec<_>>>()?;
        pass(RAMP)?;
        let length = Duration::from_secs(load.seconds);
        let window = match node {
            Some(node) => self.trouble_node(condition, node, length, &mut outcome)?,
            None => self.trouble_cluster(condition, length, &mut outcome)?,
        };
        let records = streams.into_iter().map(Running::stop).collect::<Result<Vec<_>>>()?;
        let streams = records.iter().map(|record| record.within(&window)).collect::<Result<_>>()?;
        Ok(Outcome { seconds: (window.end - window.start).as_secs_f64(), streams, ..outcome })
    }

    fn trouble_cluster(
        &self,
        condition: Condition,
        length: Duration,
        outcome: &mut Outcome,
    ) -> Result<Window> {
        let dev = &self.nodes.cluster.dev;
        let (window, rival_bytes) = match (condition, condition.neighbour()) {
            (_, Some(job)) => {
                let neighbour = self.neighbour()?.start(job)?;
                let window = watch(RAMP, length)?;
                let bytes = neighbour.stop()?.within(&window)?.bytes;
                (window, Some(bytes))
            }
            (Condition::Snapshots, _) => (snapshots::kept_during(dev, || watch(RAMP, length))?.0, None),
            (Condition::SnapshotDeletion, _) => (snapshots::kept_during(dev, || pass(length))?.1, None),
            (Condition::Backup, _) => {
                (snapshots::back_up(dev, &self.scratch.join("backup"))?, Some(self.size_bytes))
            }
            _ => (watch(Duration::ZERO, length)?, None),
        };
        outcome.rival_mb_per_second = rival_bytes.map(|bytes| mb_per_second(bytes, &window));
        Ok(window)
    }

    fn trouble_node(
        &self,
        condition: Condition,
        node: u32,
        length: Duration,
        outcome: &mut Outcome,
    ) -> Result<Window> {
        let before = self.nodes.share(node)?;
        if let Condition::Drain | Condition::Rebuild = condition {
            let window =
                self.nodes.empty(if condition == Condition::Drain { "drain" } else { "remove" }, node)?;
            // What was sent twice, because it was overwritten meanwhile, counts once.
            outcome.rival_mb_per_second = Some(mb_per_second(before.replicas * self.chunk_bytes, &window));
            return Ok(window);
        }
        let pid = self.nodes.cluster.node_pid(node)?;
        let mut watch = |after| {
            let window = watch(after, length)?;
            outcome.leaders = Some((before.leaders, self.nodes.share(node)?.leaders));
            Ok(window)
        };
        let (window, delayed) = match condition {
            Condition::StutteringLeader => {
                let hold = |signal| kill_process(pid, signal).map(|()| thread::sleep(STUTTER));
                let stutter = || Ok([Signal::STOP, Signal::CONT].into_iter().try_for_each(hold)?);
                return repeat_during(stutter, || watch(TIME_TO_NOTICE));
            }
            Condition::PausedFollower => {
                kill_process(pid, Signal::STOP)?;
                let window = watch(Duration::ZERO);
                kill_process(pid, Signal::CONT)?;
                return window;
            }
            Condition::DelayedLeader => delay::during(DELAYED_GROUP_ID, || watch(TIME_TO_NOTICE))?,
            _ => self.nodes.slow_disk().context("no disk is slow")?.slow_during(|| watch(Duration::ZERO))?,
        };
        outcome.delayed = Some(delayed);
        Ok(window)
    }
}

/// Lets the load run, and gives the stretch that counts.
pub fn watch(after: Duration, length: Duration) -> Result<Window> {
    let start = Instant::now() + after;
    pass(after + length)?;
    Ok(start..start + length)
}

pub fn mb_per_second(bytes: u64, window: &Window) -> f64 {
    bytes as f64 / 1e6 / (window.end - window.start).as_secs_f64()
}
