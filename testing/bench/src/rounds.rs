//! The order of a benchmark: fill and age the targets, then run each workload on each of them in turn.

use std::path::Path;

use anyhow::{Context, Result};

use crate::fio::{Fio, Length};
use crate::options::Options;
use crate::probe::Probe;
use crate::replay::Replay;
use crate::report::Run;
use crate::target::Target;
use crate::verify::Issued;
use crate::workload::Workload;

pub struct Rounds<'a> {
    options: &'a Options,
    fio: Fio<'a>,
    data: &'a Path,
    durable: bool,
    probe: Probe,
    runs: Vec<Run>,
}

impl<'a> Rounds<'a> {
    pub fn run(options: &'a Options, fio: Fio<'a>, data: &'a Path, durable: bool) -> Result<Vec<Run>> {
        let probe = Probe::calibrate(&data.join("probe"))?;
        let mut rounds = Self { options, fio, data, durable, probe, runs: Vec::new() };
        let mut targets = Target::all(options, data, fio.scratch, durable)?;
        for target in &mut targets {
            rounds.prepare(target).with_context(|| format!("preparing {}", target.name))?;
        }
        for round in 1..=options.rounds {
            for &workload in &options.workloads {
                if workload == Workload::First {
                    rounds.first_writes(round)?;
                    continue;
                }
                rounds.take_turns(round, workload, &mut targets)?;
                if options.new && !workload.has_reads() {
                    rounds.on_new_clusters(round, workload)?;
                }
            }
        }
        targets.iter().try_for_each(Target::compare_replicas)?;
        Ok(rounds.runs)
    }

    /// Writes everything once. A volume is then aged: overwritten, so that the rounds reuse freed space.
    fn prepare(&self, target: &mut Target) -> Result<()> {
        if target.is_readable() {
            eprintln!("filling {}", target.name);
            self.fio.fill(target)?;
            target.check(&Issued::default())?;
        }
        if target.is_volume() && self.options.age() > 0 {
            eprintln!("ageing {}", target.name);
            let (fio, jobs) =
                (self.fio.lasting(Length::Bytes(self.options.age())), self.options.ageing().jobs());
            fio.run(target, &jobs)?;
            target.check(&fio.issued(&jobs)?)?;
        }
        Ok(())
    }

    fn take_turns(&mut self, round: u32, workload: Workload, targets: &mut [Target]) -> Result<()> {
        for turn in 0..targets.len() {
            // So that nobody always goes first.
            let target = &mut targets[(turn + round as usize - 1) % targets.len()];
            if !workload.has_reads() || target.is_readable() {
                let is_calm = self.probe.await_calm()?;
                let ramp = if workload.has_ramp() { self.options.ramp } else { 0 };
                self.record(round, workload, target, ramp, is_calm)?;
            }
        }
        Ok(())
    }

    fn first_writes(&mut self, round: u32) -> Result<()> {
        let (data, scratch) = (tempfile::tempdir_in(self.data)?, tempfile::tempdir_in(self.fio.scratch)?);
        let mut unwritten = Target::own(self.options, data.path(), scratch.path(), self.durable)?;
        self.take_turns(round, Workload::First, &mut unwritten)?;
        unwritten.iter().try_for_each(Target::compare_replicas)
    }

    /// The load starts as soon as the volume is attached, so the nodes get no time to prepare for it.
    fn on_new_clusters(&mut self, round: u32, workload: Workload) -> Result<()> {
        for build in self.options.builds() {
            let (data, scratch) = (tempfile::tempdir_in(self.data)?, tempfile::tempdir_in(self.fio.scratch)?);
            let is_calm = self.probe.await_calm()?;
            let mut target = Target::parvol(self.options, build, data.path(), scratch.path())?.unfilled();
            self.record(round, workload, &mut target, 0, is_calm)?;
            target.compare_replicas()?;
        }
        Ok(())
    }

    fn record(
        &mut self,
        round: u32,
        workload: Workload,
        target: &mut Target,
        ramp: u64,
        is_calm: bool,
    ) -> Result<()> {
        let run =
            self.measure(workload, target, ramp).with_context(|| format!("{workload} on {}", target.name))?;
        eprintln!("round {round} of {}: {run}", self.options.rounds);
        self.runs.push(Run { disk_was_slow: !is_calm, ..run });
        Ok(())
    }

    /// The ramp is the same load, unmeasured. It uses up whatever the target prepared while it was idle,
    /// so nothing slow may come between it and the run. Every target gets it, since a disk too can be faster
    /// in its first seconds.
    fn measure(&self, workload: Workload, target: &mut Target, ramp_seconds: u64) -> Result<Run> {
        let jobs = workload.jobs_at_depth(self.options.depth);
        let writers =
            if workload.writes_pages_flat_out() { self.options.writers.min(self.options.depth) } else { 1 };
        let fio = Fio { writers, ..self.fio };
        let ramp = (ramp_seconds > 0 && !jobs.is_empty())
            .then(|| Fio { label: "ramp", ..fio.lasting(Length::Seconds(ramp_seconds)) });
        if let Some(ramp) = ramp {
            ramp.run(target, &jobs)?;
        }
        let mut replay = workload.trace().map(|trace| Replay::new(trace, self.options.size)).transpose()?;
        if let Some(replay) = replay.as_mut().filter(|_| ramp_seconds > 0) {
            replay.run(&target.destination()?, ramp_seconds, None)?;
        }
        let (cpu_before, written_before) = (target.cpu()?, target.written_bytes());
        let window_seconds = Some(self.options.window);
        let streams = match &mut replay {
            Some(replay) => replay.run(&target.destination()?, self.options.seconds, window_seconds)?,
            None => Fio { window_seconds, ..fio }.run(target, &jobs)?,
        };
        let (cpu, written) = (cpu_before.zip(target.cpu()?), written_before.zip(target.written_bytes()));

        let requests: u64 = streams.iter().map(|it| it.requests).sum();
        let bytes: u64 = streams.iter().filter(|it| !it.stream.is_read()).map(|it| it.bytes).sum();
        let cpu_us = cpu.map(|(before, after)| after.per_request_since(before, requests));
        let mut run = Run { cpu_us, ..Run::new(workload, &target.name, streams) };
        if bytes > 0 {
            let written = written.filter(|_| self.durable);
            run.write_amplification = written.map(|(before, after)| (after - before) / bytes as f64);
            let issued = ramp.map(|ramp| ramp.issued(&jobs)).transpose()?.unwrap_or_default();
            let later = replay.map_or_else(|| fio.issued(&jobs), |replay| Ok(replay.issued))?;
            target.check(&issued.followed_by(later))?;
        }
        Ok(run)
    }
}
