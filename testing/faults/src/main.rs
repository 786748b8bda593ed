//! The command line. Its comments are the help text.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum};
use parvol_faults::figures::{Effort, Figure};
use parvol_faults::history::History;
use parvol_faults::lab::machine::Mode;
use parvol_faults::lab::{self, sandbox};
use parvol_faults::load::{FLAT_OUT, Load, Mix, Workload};
use parvol_faults::partial::{self, PartialFault};
use parvol_faults::{Address, MIB, Tally, check, nemesis, peers, scale, scenarios};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// How many faults one cluster endures: enough to meet every kind.
const ROUND: u64 = 50;
/// How many the short run's one round has.
const SHORT_ROUND: u64 = 8;
/// A full run has four rounds of nodes that fail in part, and the short one has none.
const FAULTS_PER_PARTIAL_ROUND: u64 = 125;

/// Breaks parvol clusters under load, and judges what their clients saw
#[derive(Parser)]
enum Command {
    /// Run every scenario, then rounds of random faults
    Run {
        /// How many random faults
        #[arg(long, default_value_t = 500)]
        faults: u64,
        /// How many rounds of nodes that fail in part [default: one for every 125 random faults]
        #[arg(long)]
        partial_rounds: Option<u64>,
        /// The faults of those rounds [default: all]
        #[arg(long, value_delimiter = ',')]
        partial: Vec<PartialFault>,
        /// Of the first round; each round takes the next [default: a new one]
        #[arg(long)]
        seed: Option<u64>,
        /// Run only these scenarios; `none` runs none
        #[arg(long, value_delimiter = ',')]
        only: Vec<String>,
        /// The brief scenarios and a few faults of a fixed seed, as in `make test`
        #[arg(long, conflicts_with_all = ["faults", "partial_rounds", "seed"])]
        short: bool,
        /// All of it runs in each of these modes
        #[arg(long, value_delimiter = ',', default_value = "safe,waived")]
        mode: Vec<Mode>,
        /// How many clusters run at once [default: one for every eight cores]
        #[arg(long)]
        jobs: Option<usize>,
        #[command(flatten)]
        place: Place,
    },
    /// Measure how long clients wait when things fail
    Figures {
        /// Which [default: all]
        figures: Vec<Figure>,
        /// Each is measured in each of these modes
        #[arg(long, value_delimiter = ',', default_value = "safe")]
        mode: Vec<Mode>,
        #[command(flatten)]
        effort: Effort,
        #[command(flatten)]
        place: Place,
    },
    /// Run clusters of up to 600 nodes and 80,000 chunks on this machine, and measure them
    Scale {
        /// The sizes, in nodes
        #[arg(long, value_delimiter = ',', default_value = "3,30,150,600", value_parser = clap::value_parser!(u32).range(3..=6000))]
        nodes: Vec<u32>,
        /// Instead, kill a server of 8 disks and 4,000 replicas, whose 1,300 leaders take so many requests a second
        #[arg(long, value_name = "RATE", num_args = 0..=1, default_missing_value = "27000", conflicts_with = "nodes")]
        dense: Option<u32>,
        #[command(flatten)]
        place: Place,
    },
    /// Draw the table that `scale` printed, as SVG
    Curves {
        /// A file that holds the table
        table: PathBuf,
    },
    /// Measure what a write costs the nodes, against the number of their peers
    Peers {
        /// The nodes run as clusters of each of these sizes in turn
        #[arg(long, value_delimiter = ',', default_value = "3,30")]
        sizes: Vec<u32>,
        #[command(flatten)]
        shape: peers::Shape,
        #[command(flatten)]
        place: Place,
    },
    #[command(hide = true)]
    InsidePeers {
        size: u32,
        cluster: u32,
        #[command(flatten)]
        shape: peers::Shape,
    },
    /// Keep a volume busy and record what it answers; this DESTROYS its data
    Load(LoadOptions),
    /// Judge what `load` recorded
    Check {
        /// The record
        history: PathBuf,
        /// The volume was attached with --io-timeout, so errors are no fault
        #[arg(long)]
        io_timeout: bool,
    },
    #[command(hide = true)]
    Inside {
        mode: Mode,
        #[command(subcommand)]
        job: Job,
    },
    #[command(hide = true)]
    InsideScale { nodes: u32 },
    #[command(hide = true)]
    InsideDense { rate: u32 },
}

#[derive(Args)]
struct Place {
    /// The program under test [default: the parvol beside this program]
    #[arg(long)]
    parvol: Option<PathBuf>,
    /// Where clusters keep their disks, and a failed one its logs [default: faults/ beside this program]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Args)]
struct LoadOptions {
    /// Each address at which the volume may be attached, as nbd://HOST:PORT/NAME or
    /// nbd+unix:///NAME?socket=PATH. Every gateway that appears at one is taken for a new owner
    #[arg(required = true)]
    addresses: Vec<Address>,
    /// The file to record to
    #[arg(long)]
    history: PathBuf,
    /// The size of the volume's chunks
    #[arg(long, value_parser = clap::value_parser!(u64).range(64..))]
    chunk_mib: u64,
    /// How far from the borders between chunks requests go
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=32))]
    reach_mib: u64,
    /// How long; a signal ends it sooner. Then all that was written is read back
    #[arg(long, default_value = "1m")]
    time: humantime::Duration,
    /// Requests a second [default: flat out, 64 in flight]
    #[arg(long)]
    rate: Option<u32>,
    /// The kinds of request
    #[arg(long, default_value = "everything")]
    mix: Mix,
    /// Of the requests
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// What one sandbox does.
#[derive(Subcommand)]
enum Job {
    Scenario {
        name: String,
    },
    Round {
        seed: u64,
        faults: u64,
    },
    Partial {
        seed: u64,
        faults: Vec<PartialFault>,
    },
    Figure {
        figure: Figure,
        #[command(flatten)]
        effort: Effort,
    },
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("parvol-faults: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Run { faults, partial_rounds, partial, seed, only, short, mode, jobs, place } => {
            only.iter().filter(|&name| name != "none").try_for_each(|name| scenario(name).map(drop))?;
            let chosen =
                scenarios::ALL.iter().filter(|it| only.is_empty() || only.iter().any(|name| name == it.name));
            let stories = chosen.filter(|it| it.short || !short).map(|it| format!("scenario {}", it.name));
            let (faults, seed) =
                if short { (SHORT_ROUND, 1) } else { (faults, seed.unwrap_or(rand::random::<u32>().into())) };
            let rounds = (0..faults.div_ceil(ROUND))
                .map(|at| format!("round {} {}", seed + at, ROUND.min(faults - at * ROUND)));
            let partial = if partial.is_empty() { PartialFault::value_variants() } else { &partial };
            let partial: Vec<_> = names(partial).collect();
            let rounds = (0..partial_rounds.unwrap_or(faults / FAULTS_PER_PARTIAL_ROUND))
                .map(|at| format!("partial {} {}", seed + at, partial.join(" ")))
                .chain(rounds);
            let at_once = jobs.unwrap_or(thread::available_parallelism()?.get() / 8).max(1);
            let all: Vec<_> =
                if short { rounds.chain(stories).collect() } else { stories.chain(rounds).collect() };
            place.run_all(&all, &mode, at_once)
        }
        Command::Figures { figures, mode, effort: Effort { repeats, calm_seconds, restart_gib }, place } => {
            let effort =
                format!("--repeats {repeats} --calm-seconds {calm_seconds} --restart-gib {restart_gib}");
            let figures = if figures.is_empty() { Figure::value_variants() } else { &figures };
            place.run_all(
                &names(figures).map(|name| format!("figure {name} {effort}")).collect::<Vec<_>>(),
                &mode,
                1,
            )
        }
        Command::Scale { dense: Some(rate), place, .. } => place.run_dense(rate),
        Command::Scale { nodes, place, .. } => place.run_scale(&nodes),
        Command::Curves { table } => {
            print!("{}", scale::curves(&fs::read_to_string(table)?)?);
            Ok(())
        }
        Command::InsideScale { nodes } => sandbox::inside(|| scale::measure(nodes)),
        Command::InsideDense { rate } => sandbox::inside(|| scale::dense::measure(rate)),
        Command::Peers { sizes, shape, place } => {
            let ((dir, parvol), stop) = (place.enter()?, stop_flag()?);
            peers::compare(&sizes, shape, &dir, &parvol, &stop)
        }
        Command::InsidePeers { size, cluster, shape } => {
            sandbox::inside(|| peers::measure(size, cluster, shape))
        }
        Command::Load(options) => load(options),
        Command::Check { history, io_timeout } => {
            let history = History::read(&history)?;
            let tally = check::judge(&history)?;
            if !io_timeout {
                check::judge_errors(&history)?;
            }
            ensure!(tally.get("reads judged") > 0, "the history has no read, so it shows nothing");
            println!("{tally}The history keeps every promise.");
            Ok(())
        }
        Command::Inside { mode, job } => sandbox::inside(|| job.run(mode)),
    }
}

impl Job {
    fn run(self, mode: Mode) -> Result<Tally> {
        mode.choose();
        match self {
            Self::Scenario { name } => (scenario(&name)?.run)().context(name),
            Self::Round { seed, faults } => nemesis::round(seed, faults).context(format!("seed {seed}")),
            Self::Partial { seed, faults } => partial::round(seed, &faults).context(format!("seed {seed}")),
            Self::Figure { figure, effort } => figure.measure(effort),
        }
    }
}

/// As the command line takes them.
fn names(values: &[impl ValueEnum]) -> impl Iterator<Item = String> {
    values.iter().filter_map(ValueEnum::to_possible_value).map(|value| value.get_name().to_owned())
}

fn scenario(name: &str) -> Result<&'static scenarios::Scenario> {
    let names = || scenarios::ALL.iter().map(|it| it.name).collect::<Vec<_>>().join(", ");
    let found = scenarios::ALL.iter().find(|it| it.name == name);
    found.with_context(|| format!("there is no scenario {name}; choose from {}", names()))
}

fn stop_flag() -> Result<Arc<AtomicBool>> {
    let stop = Arc::default();
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    Ok(stop)
}

impl Place {
    /// Becomes root. Gives the directory, and the program under test.
    fn enter(&self) -> Result<(PathBuf, PathBuf)> {
        sandbox::become_root()?;
        let beside = env::current_exe()?;
        let parvol = self.parvol.clone().unwrap_or(beside.with_file_name("parvol"));
        let parvol = parvol.canonicalize().with_context(|| format!("build {} first", parvol.display()))?;
        Ok((self.dir.clone().unwrap_or(beside.with_file_name("faults")), parvol))
    }

    fn run_scale(&self, sizes: &[u32]) -> Result<()> {
        let ((dir, parvol), stop) = (self.enter()?, stop_flag()?);
        fs::create_dir_all(&dir)?;
        let mut results = Vec::new();
        for nodes in scale::fit(sizes, &dir)? {
            let job = ["inside-scale".to_owned(), nodes.to_string()];
            let sandbox = dir.join(format!("scale-{nodes}-{}", std::process::id()));
            results.push(sandbox::run(&sandbox, &parvol, &job, &stop)?);
        }
        fs::remove_dir(dir).ok();
        print!("\n{}", scale::table(&results));
        Ok(())
    }

    fn run_dense(&self, rate: u32) -> Result<()> {
        let ((dir, parvol), stop) = (self.enter()?, stop_flag()?);
        let sandbox = dir.join(format!("dense-{}", std::process::id()));
        sandbox::run::<()>(&sandbox, &parvol, &["inside-dense".to_owned(), rate.to_string()], &stop)?;
        fs::remove_dir(dir).ok();
        Ok(())
    }

    fn run_all(&self, jobs: &[String], modes: &[Mode], at_once: usize) -> Result<()> {
        let jobs: Vec<_> =
            jobs.iter().flat_map(|job| names(modes).map(move |mode| format!("{mode} {job}"))).collect();
        let ((dir, parvol), stop) = (self.enter()?, stop_flag()?);
        let (queue, outcomes) = (Mutex::new(jobs.iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().unwrap().next().filter(|_| !stop.load(Ordering::Relaxed));
        let work = || {
            while let Some(job) = next() {
                let outcome = run_one(job, &dir, &parvol, &stop);
                outcomes.lock().unwrap().extend(outcome);
            }
        };
        thread::scope(|scope| (0..at_once).for_each(|_| _ = scope.spawn(work)));
        fs::remove_dir(dir).ok();

        let (passed, mut total) = (outcomes.into_inner()?, Tally::default());
        passed.iter().for_each(|tally| total.absorb(tally));
        println!("\n{total}\n{} passed, {} failed", passed.len(), jobs.len() - passed.len());
        ensure!(passed.len() == jobs.len(), "not every run passed");
        Ok(())
    }
}

fn run_one(job: &str, dir: &Path, parvol: &Path, stop: &AtomicBool) -> Option<Tally> {
    let (words, began): (Vec<_>, _) = (job.split(' ').map(str::to_owned).collect(), Instant::now());
    let dir = dir.join(format!("{}-{}", words[..3].join("-"), std::process::id()));
    let name = format!("{} {}, {} mode", words[1], words[2], words[0]);
    let outcome = sandbox::run(&dir, parvol, &[&["inside".to_owned()], &words[..]].concat(), stop);
    match &outcome {
        Ok(_) => println!("ok      {name} ({} s)", began.elapsed().as_secs()),
        Err(error) => println!("FAILED  {name}: {error:#}"),
    }
    outcome.ok()
}

fn load(options: LoadOptions) -> Result<()> {
    let LoadOptions { addresses, history, chunk_mib, reach_mib, time, rate, mix, seed } = options;
    let (workload, stop) =
        (Workload { mix, chunk: chunk_mib * MIB, reach: reach_mib * MIB, seed }, stop_flag()?);
    let mut load = Load::start(addresses, workload, &history)?;
    lab::wait_for("the volume is attached", || Ok(load.totals().owners > 0 || stop.load(Ordering::Relaxed)))?;
    load.blank()?;
    load.set_rate(rate.unwrap_or(FLAT_OUT));
    let began = Instant::now();
    while began.elapsed() < *time && !stop.load(Ordering::Relaxed) {
        let before = load.totals();
        thread::sleep(Duration::from_secs(1));
        let (now, seconds) = (load.totals(), began.elapsed().as_secs());
        let (served, failed) = (now.served - before.served, now.failed - before.failed);
        println!("{seconds:>5} s {served:>7} served {failed:>5} failed, owner {}", now.owners);
    }
    load.set_rate(0);
    lab::wait_for("no request is in flight", || Ok(load.in_flight() == 0))?;
    load.sweep().and(load.stop())
}
