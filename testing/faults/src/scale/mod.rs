//! Hundreds of real nodes, gateways and etcd on one machine, with 400 replicas on every node.
//!
//! The volumes are thin, so this shows the count of groups and not the weight of their data. Every size
//! has the same load for each node, and every volume's history is judged.

mod curves;
pub mod dense;
mod fleet;
mod readings;
mod tenants;
mod trial;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;

use anyhow::{Result, ensure};
use parvol_testbed::usage;

pub use self::curves::curves;
pub use self::readings::{Readings, table};
pub use self::trial::measure;

/// What a node needs, with its share of the gateways and their sockets. Its 400 replicas reserve 50 MiB of its
/// store, and the file keeps a quarter more than is used.
const NODE_DISK_MIB: u64 = 100;
const NODE_MEMORY_MIB: u64 = 48;
const NODES_PER_CORE: u64 = 20;
/// What etcd and the managers need.
const CONTROL_MIB: u64 = 1024;
/// How many volumes are dealt with at once.
const THREADS: usize = 8;
/// How often a wait is measured. The longest counts.
const REPEATS: u32 = 3;

/// The sizes, cut down to what the machine has room for.
pub fn fit(sizes: &[u32], dir: &Path) -> Result<Vec<u32>> {
    let disk = rustix::fs::statvfs(dir)?;
    let share = |mib: u64, each| mib.saturating_sub(CONTROL_MIB) / each;
    let limits = [
        (share((disk.f_bavail * disk.f_frsize) >> 20, NODE_DISK_MIB), "free disk space"),
        (share(usage::kibibytes("/proc/meminfo", "MemAvailable:")? >> 10, NODE_MEMORY_MIB), "free memory"),
        (thread::available_parallelism()?.get() as u64 * NODES_PER_CORE, "cores"),
    ];
    let (most, scarcest) = limits.into_iter().min().expect("there are three");
    ensure!(most >= 3, "this machine has too little {scarcest} for three nodes");
    if let Some(wanted) = sizes.iter().max().filter(|&&nodes| u64::from(nodes) > most) {
        println!("This machine has the {scarcest} for {most} nodes, so that size stands in for {wanted}.");
    }
    println!("The volumes are thin: this shows the count of groups, and not 4 TB on every node.");
    let mut sizes: Vec<_> = sizes.iter().map(|&nodes| most.min(nodes.into()) as u32).collect();
    sizes.sort_unstable();
    sizes.dedup();
    Ok(sizes)
}

/// The mebibytes that a store takes on average. Fails if that is more than [`fit`] allowed, since a larger run would then fill the disk.
fn check_disk_use(nodes: u32) -> Result<u64> {
    let mut bytes = 0;
    for node in fs::read_dir("disks")? {
        for file in fs::read_dir(node?.path())? {
            bytes += file?.metadata()?.blocks() * 512;
        }
    }
    let each_mib = (bytes >> 20) / u64::from(nodes);
    ensure!(
        each_mib <= NODE_DISK_MIB,
        "each store takes {each_mib} MiB, and {NODE_DISK_MIB} are allowed for"
    );
    Ok(each_mib)
}

/// Does `work` for each item on a few threads, and gives the results in order.
fn share_out<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    threads: usize,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let mut items: Vec<_> = items.into_iter().collect();
    let (each, work) = (items.len().div_ceil(threads), &work);
    thread::scope(|scope| {
        let mut workers = Vec::new();
        while !items.is_empty() {
            let share: Vec<_> = items.drain(..each.min(items.len())).collect();
            workers.push(scope.spawn(move || share.into_iter().map(work).collect::<Vec<_>>()));
        }
        workers.into_iter().flat_map(|worker| worker.join().expect("the work does not panic")).collect()
    })
}
