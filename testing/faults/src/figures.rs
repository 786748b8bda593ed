//! How long clients wait when things fail, with default settings. Every run's history is judged too.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::fault::{Fault, UNTIL_UNTRUSTED};
use crate::history::{Exchange, Moment, Request, Verb};
use crate::holes::{APPEND, Holes};
use crate::lab::cluster::Plan;
use crate::lab::{TIMEOUT, admin, pass, wait_for};
use crate::load::{FLAT_OUT, Mix, Workload};
use crate::rig::{Rig, Shape, VOLUME};
use crate::{MIB, Tally};

/// Page writes a second in the steady workload. It has 1,000 log appends beside them.
const STEADY: u32 = 12_000;
/// How many chunks the failing node leads.
const LEADS: usize = 130;
/// Long enough for every node to have reported its counters.
const REPORTED: Duration = Duration::from_millis(1500);

/// One measurement.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Figure {
    /// The longest wait of any page write when a node that leads 130 loaded chunks fails, and when it returns
    Waits,
    /// The time until all those chunks serve again, with holes in the followers' logs
    Failover,
    /// Both, when its disk hangs; the disks are loop devices for this
    HungDisk,
    /// One node is dead, and another returns from a crash, a power cut, a pause or a cut
    SecondFault,
    /// Elections while pages are written flat out and nothing fails
    Calm,
    /// The takeover of 200 chunks from a paused owner
    Takeover,
    /// The wait of log appends during a rebuild
    Rebuild,
    /// The restart of a node after a crash
    Restart,
}

/// How much is measured.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Effort {
    /// How often each wait is measured
    #[arg(long, default_value_t = 5)]
    pub repeats: u32,
    /// How long the calm lasts
    #[arg(long, default_value_t = 600)]
    pub calm_seconds: u64,
    /// What the restarted node holds; the disk needs room for three times as much
    #[arg(long, default_value_t = 10)]
    pub restart_gib: u64,
}

impl Figure {
    /// Prints the result. Must be called in a sandbox.
    pub fn measure(self, effort: Effort) -> Result<Tally> {
        let plan = Plan { capacity_mib: 4096, breakable_disks: false, ..Plan::default() };
        let many = pages(3 * LEADS as u64, 64 * MIB);
        match self {
            Self::Waits => Rig::run(&plan, many, |rig| {
                [Fault::Kill, Fault::Pause, Fault::CutOff]
                    .into_iter()
                    .try_for_each(|it| waits(rig, it, effort))
            }),
            Self::Failover => Rig::run(&plan, many, |rig| {
                [Fault::Kill, Fault::Pause, Fault::CutOff]
                    .into_iter()
                    .try_for_each(|it| failover(rig, it, effort))
            }),
            Self::HungDisk => Rig::run(&Plan { breakable_disks: true, ..plan }, many, |rig| {
                waits(rig, Fault::HungDisk, effort)?;
                failover(rig, Fault::HungDisk, effort)
            }),
            Self::SecondFault => Rig::run(&Plan { breakable_disks: true, ..plan }, many, |rig| {
                rig.cluster.kill(&[3])?;
                [Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::CutOff]
                    .into_iter()
                    .try_for_each(|it| second_fault(rig, it, effort))?;
                rig.cluster.start_node(3)
            }),
            Self::Calm => Rig::run(&plan, many, |rig| calm(rig, effort)),
            Self::Takeover => Rig::run(&plan, pages(200, 10 * 1024 * MIB), |rig| takeover(rig, effort)),
            Self::Rebuild => Rig::run(&Plan { nodes: 4, ..plan }, pages(16, 256 * MIB), rebuild),
            Self::Restart => {
                let plan = Plan { capacity_mib: effort.restart_gib * 1536 + 512, ..plan };
                Rig::run(&plan, pages(effort.restart_gib, 2048 * MIB), |rig| restart(rig, effort))
            }
        }
    }
}

fn pages(chunks: u64, chunk: u64) -> Shape {
    Shape { chunks, workload: Workload { mix: Mix::Pages, chunk, reach: MIB, seed: 0 }, ..Shape::default() }
}

/// The other nodes need to win one election for each chunk that the node led.
fn waits(rig: &mut Rig, fault: Fault, effort: Effort) -> Result<()> {
    let ([mut before, mut during, mut after], mut needless) = ([const { Vec::new() }; 3], 0);
    rig.load.set_rate(STEADY);
    for _ in 0..effort.repeats {
        let (node, led) = busiest_leader(rig)?;
        let longest = |rig: &Rig| pass(REPORTED).map(|()| rig.load.take_longest_wait());
        rig.load.take_longest_wait();
        before.push(longest(rig)?);
        let elections = admin::total("elections", &[node])?;
        let cure = fault.inflict(rig, node, node, &mut rand::rng())?;
        pass(REPORTED)?;
        // A request counts when it ends, so none may be left waiting for the cure.
        rig.quiesce()?;
        during.push(rig.load.take_longest_wait());
        rig.load.set_rate(STEADY);
        longest(rig)?;
        cure(rig)?;
        busiest_leader(rig)?;
        after.push(longest(rig)?);
        needless += (admin::total("elections", &[node])? - elections).saturating_sub(led.len() as u64);
    }
    rig.quiesce()?;
    rig.load.sweep()?;
    let [before, during, after] = [before, during, after].map(spread);
    report(&format!(
        "{fault:?}, longest wait: {during}; on its return {after}; healthy {before}; \
         {needless} needless elections on the other nodes"
    ))
}

fn failover(rig: &mut Rig, fault: Fault, effort: Effort) -> Result<()> {
    let counters = ["elections", "elections_with_holes", "holes_filled", "holes_skipped"];
    for (pace, rate) in [("steady", STEADY), ("flat out", FLAT_OUT)] {
        let (mut waits, mut rates, mut met) = (Vec::new(), Vec::new(), [0; 4]);
        for _ in 0..effort.repeats {
            let (node, led) = busiest_leader(rig)?;
            let count =
                || counters.iter().map(|counter| admin::total(counter, &[node])).collect::<Result<Vec<_>>>();
            let holes = Holes::survey(rig, node, &led)?;
            rig.load.set_rate(rate);
            rates.push(append(rig, REPORTED)?.1);
            let (before, reconnect, struck) = (count()?, holes.interleave(rig)?, rig.load.now());
            let cure = fault.inflict(rig, node, node, &mut rand::rng())?;
            waits.push(longest_wait(rig, struck, &led)?);
            reconnect(rig)?;
            rig.quiesce()?;
            pass(REPORTED)?;
            count()?
                .iter()
                .zip(before)
                .zip(&mut met)
                .for_each(|((after, before), sum)| *sum += after - before);
            cure(rig)?;
            rig.load.sweep()?;
        }
        let ([elections, holed, filled, skipped], rate) =
            (met, rates.iter().sum::<u64>() / rates.len() as u64);
        report(&format!(
            "{fault:?}, {pace} ({rate} pages/s): {}; {holed} of {elections} elections met holes, \
             {filled} filled from another log and {skipped} with no-ops",
            spread(waits)
        ))?;
    }
    Ok(())
}

/// From just before the fault until each of the chunks has acknowledged a write sent after it. A leader
/// whose disk hangs serves on until it is replaced, so later rounds count too, if they take longer.
fn longest_wait(rig: &Rig, struck: Moment, chunks: &[u64]) -> Result<Duration> {
    let (began, mut from, mut longest) = (Instant::now(), struck, Duration::ZERO);
    while began.elapsed() < REPORTED {
        longest = longest.max(until_last(from, &rig.probe(Verb::Write, chunks.iter().copied())?.served()?));
        pass(Duration::from_millis(20))?;
        from = rig.load.now();
    }
    Ok(longest)
}

/// From the end of the fault until each of the 390 chunks has acknowledged a write. The goal is 5 s.
fn second_fault(rig: &mut Rig, fault: Fault, effort: Effort) -> Result<()> {
    let mut waits = Vec::new();
    rig.load.set_rate(STEADY);
    for node in [1, 2].into_iter().cycle().take(effort.repeats as usize) {
        pass(REPORTED)?;
        let cure = fault.inflict(rig, node, node, &mut rand::rng())?;
        pass(UNTIL_UNTRUSTED)?;
        rig.note(format_args!("curing {fault:?} (node {node})"));
        let cured = rig.load.now();
        cure(rig)?;
        waits.push(until_last(cured, &rig.probe(Verb::Write, 0..rig.shape.chunks)?.served()?));
    }
    rig.quiesce()?;
    rig.load.sweep()?;
    report(&format!("{fault:?} beside a dead node: {}", spread(waits)))
}

/// Once leadership has evened out: the node that leads most, and its chunks.
fn busiest_leader(rig: &mut Rig) -> Result<(u32, Vec<u64>)> {
    rig.cluster.wait_until_whole()?;
    wait_for("leadership evens out", || {
        Ok(admin::nodes()?.iter().all(|node| node.leaders.abs_diff(LEADS) <= 2))
    })?;
    let node = admin::nodes()?.iter().max_by_key(|node| node.leaders).context("there is no node")?.id;
    let led = admin::chunks(VOLUME)?.into_iter().filter(|chunk| chunk.leader == Some(node));
    Ok((node, led.map(|chunk| chunk.index).collect()))
}

fn calm(rig: &mut Rig, effort: Effort) -> Result<()> {
    busiest_leader(rig)?;
    pass(REPORTED)?;
    let (before, served) = (admin::total("elections", &[])?, rig.load.totals().served);
    rig.load.set_rate(FLAT_OUT);
    pass(Duration::from_secs(effort.calm_seconds))?;
    rig.quiesce()?;
    pass(REPORTED)?;
    let (elections, seconds) = (admin::total("elections", &[])? - before, effort.calm_seconds);
    let rate = (rig.load.totals().served - served) / seconds;
    report(&format!("Calm: {elections} elections in {seconds} s at {rate} pages/s"))
}

/// From the start of the new gateway's process until it has acknowledged a write.
fn takeover(rig: &mut Rig, effort: Effort) -> Result<()> {
    let mut waits = Vec::new();
    rig.load.set_rate(STEADY);
    for _ in 0..effort.repeats {
        pass(REPORTED)?;
        rig.gateway()?.signal(Signal::STOP)?;
        let (began, _old) = (rig.load.now(), rig.attach()?);
        rig.wait_until_attached()?;
        waits.push(until_last(began, &rig.probe(Verb::Write, [0])?.served()?));
    }
    report(&format!("Takeover of 200 chunks: {}", spread(waits)))
}

fn rebuild(rig: &mut Rig) -> Result<()> {
    (0..rig.shape.chunks).try_for_each(|chunk| rig.load.perform(rig.cold(Verb::Write, chunk, 120)))?;
    rig.settle()?;
    rig.load.set_rate(STEADY);
    let (quiet, quiet_rate) = append(rig, Duration::from_secs(10))?;

    rig.cluster.kill(&[1])?;
    rig.expect_service()?;
    let (copied, began) = (admin::total("copy_bytes", &[1])?, Instant::now());
    admin::run("node remove 1 --no-wait")?;
    let (mut waits, mut rates) = (Vec::new(), Vec::new());
    while admin::nodes()?.iter().any(|node| node.id == 1 && node.replicas > 0) {
        ensure!(began.elapsed() < TIMEOUT, "the rebuild did not end");
        let (more, rate) = append(rig, Duration::from_millis(250))?;
        waits.extend(more);
        rates.push(rate);
    }
    let seconds = began.elapsed().as_secs_f64();
    rig.quiesce()?;
    pass(REPORTED)?;
    let speed = (admin::total("copy_bytes", &[1])? - copied) as f64 / 1e6 / seconds;
    let ((quiet, busy), rate) =
        ((p99(quiet), p99(waits)), rates.iter().sum::<u64>() / rates.len().max(1) as u64);
    report(&format!(
        "Rebuild at {speed:.0} MB/s for {seconds:.1} s: log p99 {busy:.0?} at {rate} pages/s, against {quiet:.0?} at \
         {quiet_rate} pages/s before ({:.2}x)",
        busy.div_duration_f64(quiet)
    ))
}

/// Another node is down, so nothing is served until the restarted one does its part for every chunk.
fn restart(rig: &mut Rig, effort: Effort) -> Result<()> {
    (0..rig.shape.chunks).try_for_each(|chunk| rig.load.perform(rig.cold(Verb::Write, chunk, 1024)))?;
    let mut waits = Vec::new();
    for _ in 0..effort.repeats {
        rig.cluster.wait_until_whole()?;
        rig.load.set_rate(STEADY);
        pass(REPORTED)?;
        rig.cluster.kill(&[1, 2])?;
        let began = rig.load.now();
        rig.cluster.start_node(1)?;
        waits.push(until_last(began, &rig.probe(Verb::Write, 0..rig.shape.chunks)?.served()?));
        rig.quiesce()?;
        rig.cluster.start_node(2)?;
    }
    report(&format!("Restart with {} GiB: {}", effort.restart_gib, spread(waits)))
}

/// Appends 4 KiB to a log each millisecond, one at a time. Gives their waits, and the rate of all else.
fn append(rig: &Rig, time: Duration) -> Result<(Vec<Duration>, u64)> {
    let (began, served, mut waits) = (Instant::now(), rig.load.totals().served, Vec::new());
    let log = rig.middle(0, 4 * MIB).step_by(APPEND as usize).cycle();
    for (start, number) in log.zip(0..).take_while(|_| began.elapsed() < time) {
        pass(Duration::from_millis(number).saturating_sub(began.elapsed()))?;
        let append = rig.load.submit([Request(Verb::Write, start..start + APPEND)])?.served()?;
        waits.push(until_last(append[0].sent, &append));
    }
    let others = rig.load.totals().served - served - waits.len() as u64;
    Ok((waits, (others as f64 / began.elapsed().as_secs_f64()) as u64))
}

fn until_last(from: Moment, exchanges: &[Exchange]) -> Duration {
    Duration::from_nanos(exchanges.iter().map(|exchange| exchange.ended.0 - from.0).max().unwrap_or(0))
}

fn p99(mut waits: Vec<Duration>) -> Duration {
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).copied().unwrap_or_default()
}

fn spread(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let [least, median, most] = [0, waits.len() / 2, waits.len() - 1].map(|at| waits[at].as_millis());
    format!("{median} ms ({least} to {most})")
}

/// A figure means little without knowing how busy the machine was.
fn report(line: &str) -> Result<()> {
    let load = fs::read_to_string("/proc/loadavg")?;
    println!("{line} [load average {}]", load.split(' ').next().unwrap_or_default());
    Ok(())
}
