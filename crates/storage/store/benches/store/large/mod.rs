//! A store of terabytes, on a disk that keeps its metadata and discards its payloads.
//!
//! The phases run in the order given. Time is simulated, with 150 µs for each operation of the disk and
//! the measured processor time for each turn. `open`, `reads` and `timed` use real time instead, and
//! also send each operation to a real file of 2 GiB, at its offset modulo that size.
//!
//! ```text
//! cargo bench -p parvol-store -- large --gib 3730 --image FILE --phases fill,age,uniform,skewed,crash
//! cargo bench -p parvol-store -- large --gib 3730 --image FILE --phases open,reads,timed,trim,delete
//! ```

mod disk;
mod image;
mod node;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::ValueEnum;
use parvol_store::{LayerName, Options};
use parvol_types::limits::{GIB, INDEX_MEMORY_BYTES, MIB, MOST_INDEX_CHANGES};
use parvol_types::{Index, Range};

use self::disk::{FoldedFile, Hardware};
use self::image::Image;
use self::node::{CHUNK_BYTES, Load, Node, chunk};
use crate::driver::PAGE;

const STEADY_UNIFORM: Load = Load { is_uniform: true, is_steady: true };
const STEADY_SKEWED: Load = Load { is_uniform: false, is_steady: true };
const SNAPSHOTS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Phase {
    /// Writes each place once, going on from where a saved image ends.
    Fill,
    /// Uniform writes, flat out, until the index is writing leaves as fast as they change.
    Age,
    /// Stops the store, saves its image and opens it again.
    Save,
    /// 1,000 appends and 12,000 pages a second, through a whole checkpoint.
    Uniform,
    /// The same with Zipf 0.9.
    Skewed,
    /// Trims the whole of the last chunk, under the skewed load. It must have no snapshot.
    Trim,
    /// Deletes the last 100 chunks, or half of them if that is fewer, under the skewed load.
    Delete,
    /// Takes 20 snapshots of every chunk, a second apart, under the uniform load.
    Freeze,
    /// Deletes the oldest snapshot of every chunk, under the uniform load.
    Merge,
    /// Crashes just before a checkpoint is published, when the journal is longest, saves the image and exits.
    Crash,
    /// Times the opening of the image. It comes first, so that the process is as new as after a crash.
    Open,
    /// Reads single pages whose leaves are in memory, and pages whose leaves are not.
    Reads,
    /// The log's latency under both loads.
    Timed,
}

#[derive(clap::Args)]
pub struct Args {
    /// For large, what to do.
    #[arg(long, value_delimiter = ',', default_value = "fill,age,uniform,skewed,reads,timed,trim,delete")]
    phases: Vec<Phase>,
    /// For large, a file to start from if it exists, and to save to: about 1 GiB for each TB.
    #[arg(long)]
    image: Option<PathBuf>,
    /// For large, the data as a share of the capacity. It may be lower than that of the image.
    #[arg(long, default_value_t = 80)]
    percent_full: u64,
    #[arg(long, default_value_t = INDEX_MEMORY_BYTES / MIB)]
    index_memory_mib: u64,
    /// Ends `fill` after this long, so that it can be done in parts.
    #[arg(long, default_value_t = u64::MAX)]
    fill_seconds: u64,
}

pub fn run(args: &Args, data_bytes: u64, time: Duration, path: &Path) {
    let capacity = (data_bytes * 100 / args.percent_full).next_multiple_of(GIB);
    let options =
        Options { index_memory_bytes: args.index_memory_mib * MIB, ..Options::new(capacity, rand::random()) };
    let needs_file =
        args.phases.iter().any(|phase| [Phase::Open, Phase::Reads, Phase::Timed].contains(phase));
    let mut hardware = Hardware::new(Image::load(args.image.as_deref()), capacity);
    let own_mib = resident_mib("VmRSS:");
    hardware.swap_file(needs_file.then(|| FoldedFile::create(path)));
    let (mut node, open_time) = Node::open(hardware, options);
    let mut file = node.hardware().swap_file(None);
    let open_traffic = node.hardware().traffic;
    // Until its changes are settled, an index does not know how much it holds.
    node.data_bytes = node.data_bytes.next_multiple_of(CHUNK_BYTES).min(data_bytes);
    for &phase in &args.phases {
        let start = Instant::now();
        let report = match phase {
            Phase::Fill => {
                while node.data_bytes < data_bytes && start.elapsed().as_secs() < args.fill_seconds {
                    node.fill_chunk(data_bytes);
                }
                format!("{} GiB of data, after {:.0?}", node.data_bytes / GIB, start.elapsed())
            }
            Phase::Age => {
                let pages = (3 * node.data_bytes / PAGE).min(2 * MOST_INDEX_CHANGES);
                node.run(Load { is_uniform: true, is_steady: false }, |_, tally| tally.pages < pages)
                    .to_string()
            }
            Phase::Save => {
                let (data_bytes, (mut hardware, options)) = (node.data_bytes, node.end(false));
                hardware.image.save(args.image.as_ref().expect("--image says where"));
                node = Node::open(hardware, options).0;
                node.data_bytes = data_bytes;
                format!("in {:.0?}", start.elapsed())
            }
            Phase::Uniform | Phase::Skewed => {
                let load = if phase == Phase::Uniform { STEADY_UNIFORM } else { STEADY_SKEWED };
                node.run(load, |_, tally| tally.time < time || tally.traffic.superblocks < 4).to_string()
            }
            Phase::Trim => free_chunks(&mut node, 1, |node, index| {
                node.store.zero(chunk(index), Range::ALL, Index(1));
            }),
            Phase::Delete => free_chunks(&mut node, 100, |node, index| node.store.remove(chunk(index))),
            Phase::Freeze => freeze(&mut node),
            Phase::Merge => merge(&mut node),
            Phase::Crash => return crash(node).image.save(args.image.as_ref().expect("--image says where")),
            Phase::Open => {
                let (reads, mib) = (open_traffic.reads, open_traffic.read_bytes / MIB);
                format!("in {open_time:.2?}, with {reads} reads of {mib} MiB")
            }
            Phase::Reads => with_file(&mut node, &mut file, reads),
            Phase::Timed => with_file(&mut node, &mut file, |node| timed(node, time)),
        };
        let [now, most] = ["VmRSS:", "VmHWM:"].map(resident_mib);
        println!("{:<24} {report}", format!("{phase:?}"));
        println!("{:<24} {now} MiB resident, {most} at most, {own_mib} before the store opened", "");
    }
}

fn with_file(
    node: &mut Node,
    file: &mut Option<FoldedFile>,
    run: impl FnOnce(&mut Node) -> String,
) -> String {
    node.hardware().swap_file(file.take());
    let report = run(node);
    *file = node.hardware().swap_file(None);
    report
}

/// Frees up to `most` chunks in one turn, and goes on until 99% of their space can be used again.
fn free_chunks(node: &mut Node, most: u64, free: impl Fn(&mut Node, u64)) -> String {
    let chunks = node.data_bytes.div_ceil(CHUNK_BYTES);
    let kept = chunks - most.min(chunks / 2);
    let freed_bytes = node.data_bytes.saturating_sub(kept * CHUNK_BYTES);
    node.data_bytes -= freed_bytes;
    let goal_bytes = node.store.usage().used_bytes - freed_bytes / 100 * 99;
    let mut rest = kept..chunks;
    let tally = node.run(STEADY_SKEWED, |node, _| {
        rest.by_ref().for_each(|index| free(node, index));
        node.store.usage().used_bytes > goal_bytes
    });
    format!("{} GiB came back in {tally}", freed_bytes / GIB)
}

fn freeze(node: &mut Node) -> String {
    let (chunks, mut taken) = (node.data_bytes.div_ceil(CHUNK_BYTES), 0);
    let tally = node.run(STEADY_UNIFORM, |node, tally| {
        if tally.time.as_secs() > taken {
            (0..chunks).for_each(|index| node.store.freeze(chunk(index), &[LayerName(taken)]));
            taken += 1;
        }
        taken < SNAPSHOTS
    });
    tally.to_string()
}

fn merge(node: &mut Node) -> String {
    let mut merging: Vec<_> = (0..node.data_bytes.div_ceil(CHUNK_BYTES)).map(chunk).collect();
    for &chunk in &merging {
        let oldest = *node.store.snapshots(chunk).last().expect("the phase `freeze` comes first");
        node.store.delete_snapshot(chunk, oldest.id);
    }
    let tally = node.run(STEADY_UNIFORM, |node, _| {
        merging.pop_if(|chunk| !node.store.is_merging(*chunk));
        !merging.is_empty()
    });
    tally.to_string()
}

fn crash(mut node: Node) -> Hardware {
    node.run(STEADY_UNIFORM, |_, tally| tally.traffic.superblocks < 2);
    node.hardware().stops_at_superblock = true;
    node.run(STEADY_UNIFORM, |_, _| true);
    node.end(true).0
}

fn reads(node: &mut Node) -> String {
    let mut costs = [Vec::new(), Vec::new()];
    for _ in 0..2000 {
        // The second page is in the leaf that the first has brought in.
        let (chunk, range) = node.page(true);
        for offset in [range.offset, range.offset ^ PAGE] {
            let (time, busy, is_miss) = node.read(chunk, Range { offset, ..range });
            costs[usize::from(is_miss)].push((time, busy));
        }
    }
    let reports = ["hit", "miss"].into_iter().zip(costs).filter(|(_, costs)| !costs.is_empty()).map(
        |(name, mut costs)| {
            costs.sort_unstable();
            let busy = costs.iter().map(|cost| cost.1).sum::<Duration>() / costs.len() as u32;
            format!("{name} p50 {:.0?}, {busy:.0?} of processor", costs[costs.len() / 2].0)
        },
    );
    format!("timing only: {}", reports.collect::<Vec<_>>().join("; "))
}

fn timed(node: &mut Node, time: Duration) -> String {
    let reports = [("uniform", STEADY_UNIFORM), ("skewed", STEADY_SKEWED)]
        .map(|(name, load)| format!("timing only, {name}: {}", node.run(load, |_, tally| tally.time < time)));
    reports.join(&format!("\n{:25}", ""))
}

fn resident_mib(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split(field).nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() / 1024
}
