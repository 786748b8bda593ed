//! What is done to a cluster of one size, in order.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parvol_testbed::usage;
use rustix::process::Signal;

use super::fleet::{CALM, Fleet};
use super::readings::{Gauge, Readings};
use super::tenants::{CHUNKS, Tenant, chunks_led_by, populate, until_written};
use super::{REPEATS, THREADS, check_disk_use, share_out};
use crate::history::Verb;
use crate::lab::process::Process;
use crate::lab::{admin, pass, wait_for};

/// Requests a second for each node, which makes 600 nodes take over 10,000 writes.
const NODE_RATE: u32 = 18;
/// One volume in so many is busy.
const BUSY_ONE_IN: usize = 20;
/// How long a use of CPU is watched.
const WATCH: Duration = Duration::from_secs(10);

struct Trial {
    /// The busy ones first.
    tenants: Vec<Tenant>,
    busy: usize,
    fleet: Fleet,
    readings: Readings,
}

/// Must be called in a sandbox. It fails if a promise is broken, and not if a figure is poor.
pub fn measure(nodes: u32) -> Result<Readings> {
    let fleet = Fleet::start(nodes, 1)?;
    let tenants = populate(nodes * 2 / 3)?;
    let busy = tenants.len().div_ceil(BUSY_ONE_IN);
    let mut trial = Trial { tenants, busy, fleet, readings: Readings::new(nodes) };

    trial.idle()?;
    trial.set_rate(nodes * NODE_RATE);
    trial.steady()?;
    trial.commands()?;
    for _ in 0..REPEATS {
        trial.lose_node(Signal::KILL, Gauge::Killed)?;
        trial.lose_node(Signal::STOP, Gauge::Paused)?;
    }
    trial.cold_start()?;
    trial.lose_rack()?;
    trial.set_rate(0);
    trial.audit()?;
    trial.readings.note(Gauge::Store, check_disk_use(nodes)? as f64);
    Ok(trial.readings)
}

impl Trial {
    fn set_rate(&self, total: u32) {
        self.tenants[..self.busy].iter().for_each(|tenant| tenant.load.set_rate(total / self.busy as u32));
    }

    /// Every volume is attached and has been written. The node that uses most counts.
    fn idle(&mut self) -> Result<()> {
        self.fleet.settle()?;
        let (fleet, readings) = (&self.fleet, &mut self.readings);
        readings.note(Gauge::Chunks, admin::status()?.chunks.total as f64);
        let ([nodes, managers], time) =
            watch([fleet.servers.values().collect(), fleet.managers.iter().collect()])?;
        let percent = |used: Duration| 100.0 * used.div_duration_f64(time);
        readings.note(Gauge::IdleCpu, percent(nodes.into_iter().max().unwrap_or_default()));
        readings.note(Gauge::ManagerCpu, percent(managers.into_iter().sum()));
        readings.note(Gauge::IdleMemory, largest_mib(fleet.servers.values())?);
        readings.note(Gauge::ManagerMemory, largest_mib(&fleet.managers)?);
        self.spread(Gauge::Replicas, Gauge::Leaders)
    }

    fn spread(&mut self, replicas: Gauge, leaders: Gauge) -> Result<()> {
        let nodes = admin::nodes()?;
        let excess = |count: fn(&admin::Node) -> usize| {
            let (most, sum) = (nodes.iter().map(count).max(), nodes.iter().map(count).sum::<usize>());
            100.0 * ((most.unwrap_or(0) * nodes.len()) as f64 / sum as f64 - 1.0)
        };
        self.readings.note(replicas, excess(|node| node.replicas));
        self.readings.note(leaders, excess(|node| node.leaders));
        Ok(())
    }

    /// Nothing has failed yet, so each chunk should have held one election.
    fn steady(&mut self) -> Result<()> {
        pass(CALM)?;
        let busy = &self.tenants[..self.busy];
        let written = || busy.iter().map(|tenant| tenant.load.totals().written).sum::<u64>();
        let (before, gateways) = (written(), busy.iter().map(|tenant| &tenant.gateway).collect());
        let ([nodes, gateways], time) = watch([self.fleet.servers.values().collect(), gateways])?;
        let writes = (written() - before) as f64;
        let micros = |used: Vec<Duration>| used.into_iter().sum::<Duration>().as_micros() as f64 / writes;
        self.readings.note(Gauge::Writes, (writes / time.as_secs_f64()).round());
        self.readings.note(Gauge::NodeCpu, micros(nodes));
        self.readings.note(Gauge::GatewayCpu, micros(gateways));
        let needed = self.tenants.len() as u64 * CHUNKS;
        self.readings.note(Gauge::Elections, (admin::total("elections", &[])? - needed) as f64);
        Ok(())
    }

    fn commands(&mut self) -> Result<()> {
        for turn in 0..REPEATS {
            let began = Instant::now();
            let tenant = Tenant::move_in(self.tenants.len() as u32 + turn)?;
            self.readings.note(Gauge::Create, millis(began.elapsed()));
            let began = Instant::now();
            admin::status()?;
            self.readings.note(Gauge::Status, millis(began.elapsed()));
            tenant.move_out()?;
        }
        Ok(())
    }

    fn lose_node(&mut self, signal: Signal, gauge: Gauge) -> Result<()> {
        self.fleet.settle()?;
        let node = admin::nodes()?.iter().max_by_key(|node| node.leaders).context("there is no node")?.id;
        let wait = self.strike(&[node], signal)?;
        self.readings.note(gauge, millis(wait));
        if signal == Signal::KILL {
            self.fleet.servers.remove(&node);
            self.fleet.start_server(node)
        } else {
            self.fleet.signal(&[node], Signal::CONT)
        }
    }

    fn strike(&mut self, nodes: &[u32], signal: Signal) -> Result<Duration> {
        let led = chunks_led_by(&self.tenants, nodes)?;
        until_written(&self.tenants, led, || self.fleet.signal(nodes, signal))
    }

    /// Until every chunk has answered a read, after everything but the gateways has lost power.
    fn cold_start(&mut self) -> Result<()> {
        self.fleet.settle()?;
        self.fleet.power_off()?;
        let began = Instant::now();
        self.fleet.power_on()?;
        share_out(&self.tenants, THREADS, |tenant| tenant.probe(Verb::Read, 0..CHUNKS)?.served())?;
        self.readings.note(Gauge::ColdStart, began.elapsed().as_secs_f64());
        Ok(())
    }

    /// A rack falls silent, which takes longer to notice than a death. Then it is written off.
    fn lose_rack(&mut self) -> Result<()> {
        self.fleet.settle()?;
        let rack = self.fleet.rack();
        let wait = self.strike(&rack, Signal::STOP)?;
        self.readings.note(Gauge::Rack, millis(wait));
        if self.fleet.servers.len() - rack.len() < 3 {
            return self.fleet.signal(&rack, Signal::CONT);
        }
        self.fleet.servers.retain(|id, _| !rack.contains(id));
        wait_for("the rack is missed, and every chunk has a majority", || {
            let down = admin::nodes()?.iter().filter(|node| node.state == "down").count();
            let chunks = admin::status()?.chunks;
            Ok(down == rack.len() && chunks.leaderless + chunks.unknown == 0)
        })?;
        let began = Instant::now();
        rack.iter().try_for_each(|id| admin::run(&format!("node remove {id} --no-wait")).map(drop))?;
        wait_for("the rack is rebuilt", || Ok(admin::nodes()?.len() == self.fleet.servers.len()))?;
        self.readings.note(Gauge::Repair, began.elapsed().as_secs_f64());
        self.fleet.settle()?;
        self.spread(Gauge::RepairedReplicas, Gauge::RepairedLeaders)
    }

    fn audit(&mut self) -> Result<()> {
        let tenants = self.tenants.iter_mut().enumerate();
        share_out(tenants, THREADS, |(number, tenant)| tenant.audit(number < self.busy))?;
        let judged = self.tenants.iter().map(|tenant| tenant.load.totals().served).sum::<u64>();
        self.readings.note(Gauge::Judged, judged as f64);
        self.fleet.ensure_running()
    }
}

/// The CPU time that each process of each set uses in a while, and how long that was.
fn watch<const N: usize>(sets: [Vec<&Process>; N]) -> Result<([Vec<Duration>; N], Duration)> {
    let read =
        || sets.iter().flatten().map(|process| usage::cpu_time(process.pid())).collect::<Result<Vec<_>>>();
    let (began, before) = (Instant::now(), read()?);
    pass(WATCH)?;
    let mut used = read()?.into_iter().zip(before).map(|(after, before)| after - before);
    Ok((sets.each_ref().map(|set| used.by_ref().take(set.len()).collect()), began.elapsed()))
}

fn largest_mib<'a>(processes: impl IntoIterator<Item = &'a Process>) -> Result<f64> {
    processes
        .into_iter()
        .try_fold(0.0, |most: f64, it| Ok(most.max(usage::resident_kib(it.pid())? as f64 / 1024.0)))
}

fn millis(time: Duration) -> f64 {
    time.as_millis() as f64
}
