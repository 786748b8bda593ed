//! A second volume, over NBD with a writer and a reader, whose every request is recorded and checked.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use parvol_faults::history::History;
use parvol_faults::load::{Load, Mix, Workload};
use parvol_faults::{Address, MIB, check};
use parvol_testbed::{Process, wait_until};
use rustix::process::Signal;

use super::machines::{Machines, Version};

const REQUESTS_PER_SECOND: u32 = 500;
/// This many answers show that the volume is going on.
const PROGRESS: u64 = 100;

pub struct RawVolume {
    writer: Process,
    reader: Process,
    load: Load,
    history: PathBuf,
    /// The requests that were unanswered when a gateway was stopped.
    interrupted: u64,
}

impl RawVolume {
    pub fn start(machines: &Machines) -> Result<Self> {
        machines.ask(Version::Older, "volume create raw --size 384M --chunk-size 64M")?;
        let history = machines.site.fresh("history.jsonl");
        let workload = Workload { mix: Mix::Everything, chunk: 64 * MIB, reach: 4 * MIB, seed: 0 };
        let mut load = Load::start(vec![address(machines, "writer")?], workload, &history)?;
        let writer = attach_writer(machines, Version::Older, &load)?;
        let reader = attach_reader(machines, Version::Older, &mut load)?;
        load.set_rate(REQUESTS_PER_SECOND);
        Ok(Self { writer, reader, load, history, interrupted: 0 })
    }

    /// Its clients connect again, as QEMU does.
    pub fn restart_writer(&mut self, machines: &Machines, version: Version) -> Result<()> {
        self.writer.stop(Signal::TERM)?;
        self.writer = attach_writer(machines, version, &self.load)?;
        self.interrupted = self.load.totals().failed;
        Ok(())
    }

    pub fn restart_reader(&mut self, machines: &Machines, version: Version) -> Result<()> {
        self.reader.stop(Signal::TERM)?;
        self.reader = attach_reader(machines, version, &mut self.load)?;
        Ok(())
    }

    /// Waits for more answers to both, with no request having failed, and gives the writer's longest wait.
    pub fn goes_on(&mut self) -> Result<Duration> {
        let before = self.load.totals();
        wait_until("requests are answered", || {
            self.writer.ensure_running().and(self.reader.ensure_running())?;
            let now = self.load.totals();
            ensure!(now.failed == self.interrupted, "a request failed");
            Ok(now.written >= before.written + PROGRESS && now.read_beside >= before.read_beside + PROGRESS)
        })?;
        Ok(self.load.take_longest_wait())
    }

    /// Reads everything back and checks the history. Gives how many requests that has.
    pub fn finish(mut self) -> Result<usize> {
        self.load.set_rate(0);
        self.load.sweep()?;
        self.load.stop()?;
        self.writer.stop(Signal::TERM)?;
        let history = History::read(&self.history)?;
        check::judge(&history)?;
        check::judge_errors(&history)?;
        Ok(history.exchanges.len())
    }
}

fn attach_writer(machines: &Machines, version: Version, load: &Load) -> Result<Process> {
    let owners = load.totals().owners;
    let mut writer = attach(machines, version, "writer", "--shared")?;
    writer.await_that("the volume is attached", |_| load.totals().owners > owners)?;
    Ok(writer)
}

fn attach_reader(machines: &Machines, version: Version, load: &mut Load) -> Result<Process> {
    let (mut reader, address) =
        (attach(machines, version, "reader", "--read-only")?, address(machines, "reader")?);
    reader.await_that("the reader is attached", |_| load.add_reader(&address).is_ok())?;
    Ok(reader)
}

fn attach(machines: &Machines, version: Version, name: &str, option: &str) -> Result<Process> {
    let mut command = machines.command(version, &format!("attach raw {option} --socket"));
    Process::start(command.arg(socket(machines, name)), &machines.site.fresh(&format!("{name}.log")))
}

fn socket(machines: &Machines, name: &str) -> PathBuf {
    machines.site.scratch.path().join(name)
}

fn address(machines: &Machines, name: &str) -> Result<Address> {
    Ok(format!("nbd+unix:///raw?socket={}", socket(machines, name).display()).parse()?)
}
