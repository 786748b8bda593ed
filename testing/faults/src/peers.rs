//! What a write costs the nodes, against the number of peers that each has.
//!
//! The same nodes, cores and clients run as several small clusters or as one large one, so nothing else differs. The
//! clients go flat out, since a node with time to spare spends it on polling. Every history is judged.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_testbed::usage;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::lab::process::{Process, binary, shell, spawn, start_here};
use crate::lab::{admin, pass, sandbox, wait_for};
use crate::load::{FLAT_OUT, Load, Mix, Workload};
use crate::{MIB, PAGE, check};

const CHUNKS: u64 = 90;
const CHUNK_MIB: u64 = 1024;
const WARM_UP: Duration = Duration::from_secs(2);

/// The machine that is divided into clusters.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shape {
    /// How many nodes run in all. Each keeps its store in about 500 MiB of memory
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(3..=600))]
    nodes: u32,
    /// How many cores they share. The gateways and clients get the others
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    cores: u32,
    /// For every three nodes. Each has 64 writes of 16 KiB in flight
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=12))]
    volumes: u32,
    /// How long to measure
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

/// What one cluster did in each second.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rates {
    writes: f64,
    node_micros: f64,
    gateway_micros: f64,
    packets: f64,
}

/// Prints a row for each size of cluster.
pub fn compare(sizes: &[u32], shape: Shape, dir: &Path, parvol: &Path, stop: &AtomicBool) -> Result<()> {
    let Shape { nodes, cores, volumes, seconds } = shape;
    let divides = |&size: &u32| size.is_multiple_of(3) && nodes.is_multiple_of(size);
    ensure!(sizes.iter().all(divides), "each size must be a multiple of 3 that divides {nodes} nodes");
    ensure!(allowed_cores()?.len() > cores as usize, "--cores {cores} leaves the clients none");
    println!(
        "| Peers | Writes a second | Nodes' CPU a write, µs | Gateways' | Packets a write |\n|---:|---:|---:|---:|---:|"
    );
    for &size in sizes {
        let dir = dir.join(format!("peers-{size}-{}", std::process::id()));
        let run = |cluster: u32| {
            let job = format!(
                "inside-peers {size} {cluster} --nodes {nodes} --cores {cores} --volumes {volumes} --seconds {seconds}"
            );
            let job: Vec<_> = job.split(' ').map(str::to_owned).collect();
            sandbox::run(&dir.join(cluster.to_string()), parvol, &job, stop)
        };
        let all: Vec<Rates> = thread::scope(|scope| {
            let runs: Vec<_> = (0..nodes / size).map(|cluster| scope.spawn(move || run(cluster))).collect();
            runs.into_iter().map(|run| run.join().expect("a run does not panic")).collect::<Result<_>>()
        })?;
        fs::remove_dir_all(dir)?;
        let sum = |rate: fn(&Rates) -> f64| all.iter().map(rate).sum::<f64>();
        let writes = sum(|it| it.writes);
        let [node, gateway, packets] =
            [sum(|it| it.node_micros), sum(|it| it.gateway_micros), sum(|it| it.packets)]
                .map(|it| it / writes);
        println!("| {} | {writes:.0} | {node:.0} | {gateway:.0} | {packets:.1} |", size - 1);
    }
    Ok(())
}

/// Runs one of the clusters. Must be called in a sandbox, beside those of the others.
pub fn measure(size: u32, cluster: u32, shape: Shape) -> Result<Rates> {
    let cores = allowed_cores()?;
    let (node_cores, other_cores) = cores.split_at(shape.cores as usize);
    let mut others = CpuSet::new();
    other_cores.iter().for_each(|&core| others.set(core));
    sched_setaffinity(None, &others)?;

    shell("ip link set lo up; mkdir disks; mount -t tmpfs -o mode=700 disks disks")?;
    fs::write("manager.toml", "listen = '127.0.0.1:7100'\nmetadata = 'disks/manager.redb'\n")?;
    fs::write("client.toml", "managers = ['127.0.0.1:7100']\n")?;
    let _manager = start_here("manager", "manager run --config manager.toml")?;
    let start = |id| start_node(id, node_cores[((cluster * size + id) % shape.cores) as usize]);
    let nodes = (1..=size).map(start).collect::<Result<Vec<_>>>()?;
    wait_for("every node is up", || Ok(admin::nodes().is_ok_and(|up| up.len() == nodes.len())))?;
    let volumes = (0..size / 3 * shape.volumes).map(Volume::attach).collect::<Result<Vec<_>>>()?;
    wait_for("the cluster is whole", || Ok(admin::status()?.health == "ok"))?;

    let clusters = shape.nodes / size;
    meet("ready", cluster, clusters)?;
    volumes.iter().for_each(|volume| volume.load.set_rate(FLAT_OUT));
    pass(WARM_UP)?;
    let totals = || -> Result<_> {
        let writes = volumes.iter().map(|volume| volume.load.totals().written).sum();
        Ok([writes, cpu_micros(&nodes)?, cpu_micros(volumes.iter().map(|it| &it.gateway))?, packets_sent()?])
    };
    let (before, began) = (totals()?, Instant::now());
    pass(Duration::from_secs(shape.seconds))?;
    let (after, seconds) = (totals()?, began.elapsed().as_secs_f64());
    meet("done", cluster, clusters)?;
    volumes.iter().for_each(|volume| volume.load.set_rate(0));
    volumes.into_iter().try_for_each(Volume::judge)?;

    let [writes, node_micros, gateway_micros, packets] =
        std::array::from_fn(|at| (after[at] - before[at]) as f64 / seconds);
    Ok(Rates { writes, node_micros, gateway_micros, packets })
}

struct Volume {
    load: Load,
    gateway: Process,
    history: PathBuf,
}

impl Volume {
    fn attach(number: u32) -> Result<Self> {
        let name = format!("db-{number}");
        admin::run(&format!(
            "volume create {name} --size {}M --chunk-size {CHUNK_MIB}M",
            CHUNKS * CHUNK_MIB
        ))?;
        let mut gateway =
            start_here(&name, &format!("attach {name} --config client.toml --socket {name}.sock --shared"))?;
        let address = format!("nbd+unix:///{name}?socket={name}.sock").parse()?;
        let workload =
            Workload { mix: Mix::Pages, chunk: CHUNK_MIB * MIB, reach: 16 * PAGE, seed: number.into() };
        let history = Path::new(&name).with_extension("jsonl");
        let load = Load::start(vec![address], workload, &history)?;
        wait_for("the volume is attached", || gateway.ensure_running().map(|()| load.totals().owners > 0))?;
        Ok(Self { load, gateway, history })
    }

    fn judge(mut self) -> Result<()> {
        wait_for("no request is in flight", || Ok(self.load.in_flight() == 0))?;
        self.load.sweep().and(self.load.stop())?;
        let history = History::read(&self.history)?;
        check::judge_errors(&history)?;
        check::judge(&history)?;
        Ok(())
    }
}

fn start_node(id: u32, core: usize) -> Result<Process> {
    let settings = format!(
        "allow_volatile_store = true\nid = {id}\nlisten = '127.0.0.1:{}'\nmanagers = ['127.0.0.1:7100']\n\
         data = 'disks/{id}'\ncapacity = '4T'\ninitial_size = '512M'\nhost = 'host-{id}'\n",
        10_000 + id
    );
    let config = format!("node-{id}.toml");
    fs::write(&config, settings)?;
    let arguments = ["--cpu-list", &core.to_string(), &binary()?, "node", "run", "--config", &config];
    spawn(&format!("node-{id}"), Command::new("taskset").args(arguments))
}

/// Waits until every cluster has got as far.
fn meet(stage: &str, cluster: u32, clusters: u32) -> Result<()> {
    let mark = |cluster| PathBuf::from(format!("../{stage}-{cluster}"));
    fs::write(mark(cluster), "")?;
    wait_for(&format!("every cluster is {stage}"), || Ok((0..clusters).all(|other| mark(other).exists())))
}

fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

fn cpu_micros<'a>(processes: impl IntoIterator<Item = &'a Process>) -> Result<u64> {
    processes.into_iter().map(|process| Ok(usage::cpu_time(process.pid())?.as_micros() as u64)).sum()
}

/// On this sandbox's loopback.
fn packets_sent() -> Result<u64> {
    let devices = fs::read_to_string("/proc/net/dev")?;
    let counts = devices.lines().find_map(|line| line.trim().strip_prefix("lo:"));
    Ok(counts.and_then(|it| it.split_whitespace().nth(1)).context("there is no loopback")?.parse()?)
}
