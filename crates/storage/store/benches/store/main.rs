//! The store alone, on a real disk: `cargo bench -p parvol-store -- reuse`, or `--help`.
//!
//! Three stores run side by side, as three replicas on one machine do. Rates are for each store, and
//! are followed by the rate of bare synced 16 KiB writes to the same files.

mod disks;
mod driver;
mod large;

use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use driver::{Driver, Load, Offsets, PAGE, Tally, bare_rate};
use parvol_types::limits::GIB;

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// First writes, overwrites and log latency while fresh, then the same at 80% full and aged.
    Reuse,
    /// One store with `--gib` of data, up to terabytes, on a disk that keeps only its metadata.
    Large,
}

#[derive(Parser)]
#[group(skip)]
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
    #[command(flatten)]
    large: large::Args,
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
        Scenario::Large => {
            large::run(&args.large, args.gib * GIB, Duration::from_secs(args.seconds), &path(0))
        }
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
