//! A cluster with one volume under load, and what must be true of it whatever was done to it.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::encryption;
use crate::history::{History, Moment, Request, Verb};
use crate::lab::cluster::{Cluster, Plan};
use crate::lab::network::Host;
use crate::lab::process::{Process, binary, spawn, start_on};
use crate::lab::{admin, machine, pass, wait_for};
use crate::load::{FLAT_OUT, Load, Mix, Tickets, Workload};
use crate::{Address, MIB, PAGE, Tally, check};

pub const VOLUME: &str = "db";
/// Requests a second, between the surges that faults fall into.
pub const CRUISE: u32 = 1500;
const HISTORY: &str = "history.jsonl";

/// The volume, and how it is used.
#[derive(Clone, Debug)]
pub struct Shape {
    pub chunks: u64,
    pub workload: Workload,
    pub io_timeout: Option<Duration>,
    /// Whether it is attached with `--shared`, and changed on several connections.
    pub is_shared: bool,
    pub is_encrypted: bool,
}

impl Default for Shape {
    fn default() -> Self {
        let workload = Workload { mix: Mix::Everything, chunk: 64 * MIB, reach: 4 * MIB, seed: 0 };
        Self { chunks: 8, workload, io_timeout: None, is_shared: true, is_encrypted: false }
    }
}

pub struct Rig {
    /// The owner's process. It goes first, so that nothing of the load's can wait for it.
    gateway: Option<Process>,
    reader: Option<Process>,
    pub load: Load,
    pub cluster: Cluster,
    pub shape: Shape,
    pub tally: Tally,
    /// How many gateways have been started.
    owners: u64,
    /// When each was started.
    takeovers: Vec<Moment>,
    diary: File,
}

impl Rig {
    /// Runs `test` on a new cluster, whose load is idle. Then the cluster must heal, and the history pass.
    pub fn run(plan: &Plan, shape: Shape, test: impl FnOnce(&mut Self) -> Result<()>) -> Result<Tally> {
        let cluster = Cluster::start(plan)?;
        let chunk_mib = shape.workload.chunk / MIB;
        let encrypt = if shape.is_encrypted { encryption::configure().map(|()| "--encrypt")? } else { "" };
        admin::run(&format!(
            "volume create {VOLUME} {encrypt} --size {}M --chunk-size {chunk_mib}M",
            shape.chunks * chunk_mib
        ))?;
        let load = Load::start(vec![address(0)?, address(1)?], shape.workload, Path::new(HISTORY))?;
        let diary = File::create("diary.log")?;
        let mut rig = Self {
            gateway: None,
            reader: None,
            load,
            cluster,
            shape,
            tally: Tally::default(),
            owners: 0,
            takeovers: Vec::new(),
            diary,
        };

        let outcome =
            rig.attach().and_then(|_| rig.settle()).and_then(|()| test(&mut rig)).and_then(|()| rig.finish());
        if outcome.is_err() {
            rig.note(format_args!(
                "{:?}\n{:?}\n{:?}",
                admin::status(),
                admin::nodes(),
                admin::chunks(VOLUME)
            ));
        }
        let crash = rig.cluster.ensure_running();
        rig.load.stop()?;
        let (mut tally, takeovers, io_timeout) =
            (rig.tally.clone(), rig.takeovers.clone(), rig.shape.io_timeout);
        drop(rig);

        // Wrong data is the worst news, and a crash explains whatever else went wrong.
        let history = History::read(Path::new(HISTORY))?;
        tally.absorb(&check::judge(&history)?);
        crash.and(outcome)?;
        check::judge_errors_amid(&history, &takeovers, io_timeout)?;
        Ok(tally)
    }

    /// Writes to the diary, with the time as the logs give it and as the history does.
    pub fn note(&mut self, what: impl Display) {
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        writeln!(self.diary, "{now} {:>13} {what}", self.load.now().0).ok();
    }

    /// Where the owner runs.
    pub fn gateway_host(&self) -> Host {
        Host::Gateway(self.owners as usize % 2)
    }

    pub fn gateway(&mut self) -> Result<&mut Process> {
        self.gateway.as_mut().context("no gateway is running")
    }

    /// Begins a takeover from the other gateway host, and hands over the old owner's process.
    pub fn attach(&mut self) -> Result<Option<Process>> {
        self.owners += 1;
        self.takeovers.push(self.load.now());
        let host = self.gateway_host();
        let timeout = self.shape.io_timeout.map(|time| format!("--io-timeout {}ms", time.as_millis()));
        let options = format!(
            "--config client.toml --socket {host}.sock --force {} {}",
            if self.shape.is_shared { "--shared" } else { "" },
            timeout.unwrap_or_default()
        );
        Ok(self.gateway.replace(start_on(host, &format!("attach {VOLUME} {options}"))?))
    }

    /// Attaches the volume read-only as well, for the rest of the run. It shares the faults of the first gateway host.
    pub fn attach_reader(&mut self) -> Result<()> {
        let command = format!("attach {VOLUME} --config client.toml --socket reader.sock --read-only");
        let reader = self.reader.insert(spawn(
            "reader",
            machine::enter(Host::Gateway(0))?.arg(binary()?).args(command.split(' ')),
        )?);
        let address = format!("nbd+unix:///{VOLUME}?socket=reader.sock").parse()?;
        wait_for("the reader is attached", || {
            reader.ensure_running().map(|()| self.load.add_reader(&address).is_ok())
        })
    }

    pub fn is_attached(&mut self) -> Result<bool> {
        self.gateway()?.ensure_running()?;
        let reached = self.load.totals().owners;
        ensure!(reached <= self.owners, "a gateway dropped its client's connections");
        Ok(reached == self.owners)
    }

    pub fn wait_until_attached(&mut self) -> Result<()> {
        wait_for("the volume is attached", || self.is_attached())
    }

    /// Lets the load run flat out for a moment, so that what `act` does finds many requests in flight.
    pub fn amid_surge<T>(&mut self, act: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.load.set_rate(FLAT_OUT);
        pass(Duration::from_millis(100))?;
        let outcome = act(self);
        self.load.set_rate(CRUISE);
        outcome
    }

    /// Stops drawing requests, and waits for those in flight.
    pub fn quiesce(&self) -> Result<()> {
        self.load.set_rate(0);
        pass(Duration::from_millis(50))?;
        wait_for("no request is in flight", || Ok(self.load.in_flight() == 0))
    }

    /// Sectors from the middle of a chunk on, which the workload leaves alone.
    pub fn middle(&self, chunk: u64, sectors: u64) -> Range<u64> {
        let start = self.shape.workload.chunk * chunk + self.shape.workload.chunk / 2;
        start..start + sectors
    }

    /// Mebibytes of a chunk that neither the workload nor a probe uses.
    pub fn cold(&self, verb: Verb, chunk: u64, mebibytes: u64) -> impl Iterator<Item = Request> + use<> {
        let Workload { chunk: size, reach, .. } = self.shape.workload;
        let probed = self.middle(chunk, 0).start;
        let starts = (chunk * size + reach..(chunk + 1) * size - reach).step_by(MIB as usize);
        starts
            .filter(move |&start| start != probed)
            .take(mebibytes as usize)
            .map(move |at| Request(verb, at..at + MIB))
    }

    /// Sends one request to each of these chunks.
    pub fn probe(&self, verb: Verb, chunks: impl IntoIterator<Item = u64>) -> Result<Tickets> {
        self.load.submit(chunks.into_iter().map(|chunk| Request(verb, self.middle(chunk, PAGE))))
    }

    /// Every chunk must serve a read and then a write.
    pub fn expect_service(&mut self) -> Result<()> {
        self.expect_service_of(&Vec::from_iter(0..self.shape.chunks))
    }

    pub fn expect_service_of(&mut self, chunks: &[u64]) -> Result<()> {
        self.wait_until_attached()?;
        [Verb::Read, Verb::Write].into_iter().try_for_each(|verb| {
            let probes = chunks.iter().map(|&chunk| Request(verb, self.middle(chunk, PAGE)));
            self.load.perform(probes).with_context(|| format!("C7: a {verb:?} did not resume"))
        })
    }

    /// With no fault left, the cluster must serve, repair itself, and hold equal replicas.
    pub fn settle(&mut self) -> Result<()> {
        self.expect_service()?;
        self.load.sweep()?;
        // The manager's picture is a heartbeat old, so a replica may still be found catching up.
        wait_for("every replica can be compared", || {
            self.cluster.wait_until_whole().context("C13: redundancy did not come back")?;
            let output = admin::attempt(&format!("volume verify {VOLUME} --json"))?;
            let verdict = String::from_utf8_lossy(&output.stdout);
            ensure!(!verdict.contains("difference"), "C5: the replicas differ: {verdict}");
            if !output.status.success() {
                self.note(format_args!("not verified: {}", verdict.split_whitespace().collect::<String>()));
                self.tally.add("verifications that could not compare every replica", 1);
            }
            Ok(output.status.success())
        })?;
        self.tally.add("verifications that found equal replicas", 1);
        let now = self.load.now();
        wait_for("C22: the reader is answered", || Ok(!self.load.has_reader_waited_since(now)))?;
        self.cluster.wait_until_whole()
    }

    fn finish(&mut self) -> Result<()> {
        self.note("finishing");
        self.wait_until_attached()?;
        self.quiesce()?;
        self.settle()?;
        for node in admin::nodes()? {
            self.count_work_of(&node);
        }
        if let Some(reader) = &mut self.reader {
            reader.ensure_running()?;
            ensure!(self.load.totals().read_beside > 0, "the reader has read nothing");
        }
        self.load.stop()?;
        let gateway = self.gateway()?;
        gateway.signal(Signal::TERM)?;
        ensure!(gateway.wait()?.success(), "the gateway did not stop cleanly");
        Ok(())
    }

    /// A node's counters die with its process, so what a run reports is a lower bound.
    pub fn count_work_of(&mut self, node: &admin::Node) {
        let counters =
            ["elections", "elections_with_holes", "holes_filled", "holes_skipped", "copies", "damage_mended"];
        for counter in counters {
            self.tally.add(&format!("nodes: {}", counter.replace('_', " ")), node.count(counter));
        }
    }
}

/// Where the gateway on one side serves.
pub fn address(side: usize) -> Result<Address> {
    Ok(format!("nbd+unix:///{VOLUME}?socket={}.sock", Host::Gateway(side)).parse()?)
}
