//! The volumes. Each has its own gateway and its own recording client, as its database would.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{THREADS, share_out};
use crate::history::{History, Request, Verb};
use crate::lab::process::{Process, start_here};
use crate::lab::{admin, wait_for};
use crate::load::{Load, Mix, Tickets, Workload};
use crate::{MIB, PAGE, Tally, check};

pub const CHUNKS: u64 = 200;
const CHUNK: u64 = 10 * 1024 * MIB;
/// How far from each border a busy volume's pages lie. It bounds the space that a run takes.
const REACH: u64 = 4 * PAGE;
/// The sectors in the middle of each chunk that show whether it serves.
const PROBE: u64 = 8;

pub struct Tenant {
    pub gateway: Process,
    pub load: Load,
    name: String,
}

impl Tenant {
    /// Creates a volume of 2 TB, and returns when its gateway has accepted the client.
    pub fn move_in(number: u32) -> Result<Self> {
        let name = format!("db-{number}");
        admin::run(&format!("volume create {name} --size {}G", CHUNKS * 10))?;
        let attach = format!("attach {name} --config client.toml --socket {name}.sock --shared");
        let mut gateway = start_here(&name, &attach)?;
        let address = format!("nbd+unix:///{name}?socket={name}.sock").parse()?;
        let workload = Workload { mix: Mix::Skewed, chunk: CHUNK, reach: REACH, seed: number.into() };
        let load = Load::start(vec![address], workload, &history(&name))?;
        wait_for("the volume is attached", || gateway.ensure_running().map(|()| load.totals().owners > 0))?;
        Ok(Self { gateway, load, name })
    }

    /// Sends one request to each of these chunks.
    pub fn probe(&self, verb: Verb, chunks: impl IntoIterator<Item = u64>) -> Result<Tickets> {
        let middles = chunks.into_iter().map(|chunk| chunk * CHUNK + CHUNK / 2);
        self.load.submit(middles.map(|start| Request(verb, start..start + PROBE)))
    }

    /// Reads all that it may have written, and judges all that it saw.
    pub fn audit(&mut self, was_busy: bool) -> Result<Tally> {
        wait_for("no request is in flight", || Ok(self.load.in_flight() == 0))?;
        self.probe(Verb::Read, 0..CHUNKS)?.served()?;
        let around = |border: u64| border.saturating_sub(REACH)..(border + REACH).min(CHUNKS * CHUNK);
        let borders = (0..=CHUNKS).filter(|_| was_busy);
        self.load.perform(borders.map(|index| Request(Verb::Read, around(index * CHUNK))))?;
        self.load.stop()?;
        self.gateway.ensure_running()?;
        let history = History::read(&history(&self.name))?;
        let verdict = check::judge_errors(&history).and_then(|()| check::judge(&history));
        verdict.with_context(|| format!("volume {}", self.name))
    }

    pub fn move_out(mut self) -> Result<()> {
        self.load.stop()?;
        self.gateway.signal(Signal::TERM)?;
        self.gateway.wait()?;
        admin::run(&format!("volume delete {} --yes", self.name)).map(drop)
    }
}

/// Moves so many tenants in, and writes every chunk.
pub fn populate(count: u32) -> Result<Vec<Tenant>> {
    share_out(0..count, THREADS, |number| {
        let tenant = Tenant::move_in(number)?;
        tenant.probe(Verb::Write, 0..CHUNKS)?.served().and(Ok(tenant))
    })
}

/// For each tenant.
pub fn chunks_led_by(tenants: &[Tenant], nodes: &[u32]) -> Result<Vec<Vec<u64>>> {
    let led = share_out(tenants, THREADS, |tenant| {
        let chunks = admin::chunks(&tenant.name)?.into_iter();
        let led = chunks.filter(|chunk| chunk.leader.is_some_and(|leader| nodes.contains(&leader)));
        Ok(led.map(|chunk| chunk.index).collect::<Vec<u64>>())
    })?;
    ensure!(led.iter().any(|chunks| !chunks.is_empty()), "nodes {nodes:?} lead nothing");
    Ok(led)
}

/// From just before the fault until each tenant's `chunks` have all acknowledged a later write.
pub fn until_written(
    tenants: &[Tenant],
    chunks: Vec<Vec<u64>>,
    fault: impl FnOnce() -> Result<()>,
) -> Result<Duration> {
    let struck: Vec<_> = tenants.iter().map(|tenant| tenant.load.now()).collect();
    fault()?;
    let probe = |(tenant, chunks): (&Tenant, _)| tenant.probe(Verb::Write, chunks);
    let tickets = share_out(tenants.iter().zip(chunks), THREADS, probe)?;
    struck.into_iter().zip(tickets).try_fold(Duration::ZERO, |longest, (from, tickets)| {
        let waits =
            tickets.served()?.into_iter().map(|exchange| Duration::from_nanos(exchange.ended.0 - from.0));
        Ok(waits.fold(longest, Duration::max))
    })
}

fn history(name: &str) -> PathBuf {
    Path::new(name).with_extension("jsonl")
}
