//! The store alone, on a real disk: `cargo bench -p parvol-store -- reuse`, or `--help`.
//!
//! Three stores run side by side, as three replicas on one machine do. Rates are for each store, and
//! are followed by the rate of bare synced 16 KiB writes to the same files.

mod disks;
mod driver;

use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use disks::Void;
use driver::{Driver, Load, Offsets, PAGE, Tally, bare_rate};
use parvol_io::virt::VirtWitness;
use parvol_store::{Options, Store};
use parvol_types::limits::{GIB, MIB};
use parvol_types::{ChunkId, EntryId, Index, Time, VolumeId};

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// First writes, overwrites and log latency while fresh, then the same at 80% full and aged.
    Reuse,
    /// The time to open a store that crashed under load.
    Restart,
    /// Resident memory for an index of `--gib`, over a disk that keeps nothing.
    Memory,
}

#[derive(Parser)]
struct Args {
    scenario: Scenario,
    /// Where the files go. They are deleted afterwards.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    dir: PathBuf,
    /// For reuse, each store's capacity; otherwise the live data.
    #[arg(long, default_value_t = 2)]
    gib: u64,
    #[arg(long, default_value_t = 3)]
    stores: usize,
    /// The length of each timed phase.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// Spread overwrites evenly, not as Zipf 0.9.
    #[arg(long)]
    uniform: bool,
    /// For memory, the size of each write.
    #[arg(long, default_value_t = PAGE)]
    write_bytes: u64,
    /// Passed by cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let args = Args::parse();
    let path = |store: usize| args.dir.join(format!("store-bench-{}-{store}", std::process::id()));
    match args.scenario {
        Scenario::Reuse => {
            let barrier = Barrier::new(args.stores);
            std::thread::scope(|scope| {
                for store in 0..args.stores {
                    let (args, barrier, path) = (&args, &barrier, path(store));
                    scope.spawn(move || reuse(args, &path, barrier, store == 0));
                }
            });
        }
        Scenario::Restart => restart(&args, &path(0)),
        Scenario::Memory => memory(&args),
    }
}

fn reuse(args: &Args, path: &Path, barrier: &Barrier, prints: bool) {
    let capacity = args.gib * GIB;
    let pages = capacity * 8 / 10 / PAGE - driver::LOG_BYTES / PAGE;
    let mut driver = Driver::open(path, capacity, pages);
    let time = Duration::from_secs(args.seconds);
    let offsets = |pages| if args.uniform { Offsets::Uniform(pages) } else { Offsets::Zipf(pages) };
    let mut phase = |name: &str, load: Load| {
        barrier.wait();
        let tally: Tally = driver.run(load);
        if prints {
            println!("{name:<24} {tally}");
        }
    };
    phase("first writes, growing", Load::count(Offsets::From(0), pages / 4));
    phase("first overwrites", Load::count(offsets(pages / 4), pages));
    phase("fresh, flat out", Load::flat_out(offsets(pages / 4), time));
    phase("fresh, steady", Load::steady(offsets(pages / 4), time));
    phase("fresh, log alone", Load::log_alone(time / 4));
    phase("filling to 80%", Load::count(Offsets::From(pages / 4), pages - pages / 4));
    phase("ageing, 3x capacity", Load::count(offsets(pages), 3 * capacity / PAGE));
    phase("80% full, flat out", Load::flat_out(offsets(pages), time));
    phase("80% full, steady", Load::steady(offsets(pages), time));
    driver.verify();
    drop(driver);
    barrier.wait();
    let bare = bare_rate(path, time);
    if prints {
        println!("{:<24} {bare:>6.0} pages/s", "bare disk, random");
    }
    std::fs::remove_file(path).unwrap();
}

fn restart(args: &Args, path: &Path) {
    let (capacity, pages) = (args.gib * GIB * 9 / 8, args.gib * GIB / PAGE);
    let mut driver = Driver::open(path, capacity, pages);
    driver.run(Load::count(Offsets::From(0), pages));
    // The journal's length goes up and down with checkpoints, so crash at several points.
    for _ in 0..6 {
        driver.run(Load::count(Offsets::Uniform(pages), pages / 16));
        let took;
        (driver, took) = driver.crash_and_open(path, capacity);
        println!("opened in {took:.0?}");
    }
    driver.verify();
    std::fs::remove_file(path).unwrap();
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// Writes each place of a set of full 10 GiB chunks once, in a scattered order.
fn memory(args: &Args) {
    let (bytes, len) = (args.gib * GIB, args.write_bytes);
    let before = resident_bytes();
    let options = Options::new(bytes * 5 / 4, 1);
    let (mut store, _) = Store::open(Void::default(), VirtWitness::default(), options).unwrap();
    let chunk = |offset: u64| ChunkId { volume: VolumeId(1), index: (offset / (10 * GIB)) as u32 };
    (0..bytes)
        .step_by(10 * GIB as usize)
        .for_each(|offset| _ = store.save(chunk(offset), "state".into(), true));
    let payload = bytes::Bytes::from(vec![1; len as usize]);
    let (start, mut longest_turn, writes) = (Instant::now(), Duration::ZERO, bytes / len);
    for write in 1..=writes {
        while write % 16 == 0 || !store.has_room(len) {
            let turn = Instant::now();
            store.flush(Time { nanos: write * 25_000 });
            while store.poll().is_some() {}
            longest_turn = longest_turn.max(turn.elapsed());
            if store.has_room(len) {
                break;
            }
        }
        let offset = write * 2_654_435_761 % writes * len;
        let id = EntryId { index: Index(write), ..EntryId::default() };
        store.append(chunk(offset), id, "header".into(), payload.clone());
        store.apply(chunk(offset), id, offset % (10 * GIB), id.index);
        store.release(chunk(offset), id);
    }
    let resident = resident_bytes() - before;
    println!(
        "{} MiB resident, {:.2} GiB per TB; {:.1?} of CPU for each write, longest turn {longest_turn:.1?}",
        resident / MIB,
        resident as f64 / GIB as f64 / (bytes as f64 / 1e12),
        start.elapsed() / writes as u32,
    );
}
