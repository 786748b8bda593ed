//! Soaks the cluster in new seeds, replays one, or prints the fingerprints of the first ones.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use clap::Parser;
use parvol_sim::{Plan, Reached, Soak};

const PROGRESS_EVERY: Duration = Duration::from_secs(30);

/// Runs a whole cluster, its clients and its faults, under one seed.
#[derive(Parser)]
enum Command {
    /// Plays many seeds, and reports those that break a promise.
    Soak {
        /// How many seeds to play.
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        /// The first seed. New ones are drawn otherwise.
        #[arg(long)]
        from: Option<u64>,
        /// How many seeds to play at once, with up to about 2 GB each. All cores are used otherwise.
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Stop after this many have failed.
        #[arg(long, default_value_t = 10)]
        most_failures: usize,
        /// Play only the seeds whose nodes are small enough to fill.
        #[arg(long)]
        short_of_space: bool,
        /// Play only the seeds that begin with a partial failure.
        #[arg(long, conflicts_with = "short_of_space")]
        partial_failures: bool,
        /// Play seeds that take snapshots of volumes.
        #[arg(long)]
        snapshots: bool,
        /// Play seeds whose volumes are encrypted.
        #[arg(long)]
        encrypted: bool,
        /// Play only the seeds that begin or end with a rollback.
        #[arg(long, conflicts_with_all = ["short_of_space", "partial_failures"])]
        rollbacks: bool,
        /// Play every seed in this mode. New seeds take turns otherwise.
        #[arg(long, conflicts_with = "from", value_parser = ["safe", "waived"])]
        mode: Option<String>,
    },
    /// Plays one seed again, exactly, and tells all that happens.
    Replay {
        /// The seed.
        seed: u64,
    },
    /// Prints a fingerprint of each of the first seeds. A refactoring must leave them all as they were.
    Fingerprint {
        /// How many seeds to play.
        #[arg(long, default_value_t = 40)]
        seeds: u64,
        /// How many seeds to play at once. All cores are used otherwise.
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Soak {
            snapshots,
            encrypted,
            seeds,
            from,
            threads,
            most_failures,
            short_of_space,
            partial_failures,
            rollbacks,
            mode,
        } => {
            let is_waived = move |seed: u64| match mode.as_deref() {
                // Odd and even would tie the mode to what else the last bits decide.
                None => from.is_none() && seed.count_ones() % 2 == 1,
                Some(mode) => mode == "waived",
            };
            let from = from
                .unwrap_or_else(|| Plan::FIRST_WITH_CROWDING + rand::random_range(1..1_000_000) * 1_000_000);
            let is_wanted = |plan: &Plan| {
                (!short_of_space || plan.is_short_of_space())
                    && (!partial_failures || plan.partial_failure.is_some())
                    && (!rollbacks
                        || plan.rollback.is_some()
                        || plan.has_unnoticed_restore
                        || plan.restores_two_disks)
            };
            let from = from + if snapshots { Plan::FIRST_WITH_SNAPSHOTS } else { 0 };
            let base = if encrypted { Plan::FIRST_ENCRYPTED } else { 0 };
            let from = base + from;
            println!(
                "playing {seeds} seeds from {from}; those of the waived mode are {} or more",
                base + Plan::FIRST_WAIVED
            );
            let seeds =
                (from..from + seeds).map(|seed| seed + u64::from(is_waived(seed)) * Plan::FIRST_WAIVED);
            soak(seeds, or_all_cores(threads), most_failures, is_wanted)
        }
        Command::Replay { seed } => {
            let plan = Plan::draw(seed);
            println!("{plan:?}");
            let run = parvol_sim::run(plan, true);
            print_reached(&run.reached);
            run.result.inspect_err(|violation| println!("{violation}")).is_ok()
        }
        Command::Fingerprint { seeds, threads } => {
            let soak = parvol_sim::soak((0..seeds).map(Plan::draw), or_all_cores(threads), |_| true);
            soak.passed.iter().for_each(|(seed, fingerprint)| println!("{seed:>6}  {fingerprint:016x}"));
            soak.failed.iter().for_each(|failed| println!("{failed}"));
            println!("   all  {:016x}", soak.passed.values().fold(0, |all, one| all ^ one));
            soak.failed.is_empty()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn or_all_cores(threads: Option<NonZero<usize>>) -> usize {
    threads.or(available_parallelism().ok()).map_or(1, NonZero::get)
}

fn soak(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    most_failures: usize,
    is_wanted: impl Fn(&Plan) -> bool + Send,
) -> bool {
    let (began, mut told, mut shown) = (Instant::now(), Instant::now(), 0);
    let summary = |soak: &Soak| {
        let (passed, failed, hours) =
            (soak.passed.len(), soak.failed.len(), soak.simulated.as_secs_f64() / 3600.0);
        println!(
            "{passed} seeds passed and {failed} failed: {hours:.1} virtual hours in {:.0?}",
            began.elapsed()
        );
    };
    let plans = seeds.map(Plan::draw).filter(is_wanted);
    let soak = parvol_sim::soak(plans, threads, |soak| {
        soak.failed[shown..].iter().for_each(|failed| println!("{failed}"));
        shown = soak.failed.len();
        if told.elapsed() >= PROGRESS_EVERY {
            summary(soak);
            told = Instant::now();
        }
        soak.failed.len() < most_failures
    });
    print_reached(&soak.reached);
    summary(&soak);
    soak.failed.is_empty()
}

fn print_reached(reached: &Reached) {
    reached.iter().for_each(|(what, times)| println!("{times:>12}  {what}"));
}
