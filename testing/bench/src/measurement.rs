//! One workload on one target, through all its turns of a round.

use anyhow::{Context, Result};

use crate::cluster::Cpu;
use crate::fio::Fio;
use crate::options::Options;
use crate::replay::Replay;
use crate::report::Run;
use crate::target::Target;
use crate::turn::{Sample, Turn};
use crate::verify::Issued;
use crate::workload::{Job, Workload};

pub struct Measurement<'a> {
    workload: Workload,
    target: &'a mut Target,
    fio: Fio<'a>,
    jobs: Vec<Job>,
    replay: Option<Replay>,
    window_seconds: u64,
    /// One for each stream.
    samples: Vec<Sample>,
    issued: Issued,
    /// During its own turns, in seconds.
    cpu: Option<Cpu>,
    written_bytes_before: Option<f64>,
}

impl<'a> Measurement<'a> {
    pub fn new(options: &Options, fio: Fio<'a>, workload: Workload, target: &'a mut Target) -> Result<Self> {
        let writers = if workload.writes_pages_flat_out() { options.writers.min(options.depth) } else { 1 };
        Ok(Self {
            workload,
            fio: Fio { writers, ..fio },
            jobs: workload.jobs_at_depth(options.depth),
            replay: workload.trace().map(|trace| Replay::new(trace, options.size)).transpose()?,
            window_seconds: options.window,
            samples: Vec::new(),
            issued: Issued::default(),
            cpu: None,
            written_bytes_before: target.written_bytes(),
            target,
        })
    }

    pub fn take_turn(&mut self, turn: Turn) -> Result<()> {
        let before = self.target.cpu()?;
        let samples = match &mut self.replay {
            Some(replay) => replay.take_turn(&self.target.destination()?, turn),
            None => self.fio.take_turn(self.target, &self.jobs, turn),
        };
        let samples = samples.with_context(|| self.to_string())?;
        let spent = self.target.cpu()?.zip(before).map(|(after, before)| after.combine(before, |a, b| a - b));
        self.cpu = spent.map(|spent| self.cpu.map_or(spent, |so_far| so_far.combine(spent, |a, b| a + b)));
        self.issued = std::mem::take(&mut self.issued).followed_by(self.fio.issued(&self.jobs)?);
        match self.samples.is_empty() {
            true => self.samples = samples,
            false => self.samples.iter_mut().zip(samples).for_each(|(pooled, later)| pooled.append(later)),
        }
        Ok(())
    }

    /// Reads the target back, and gives the figures of all turns together.
    pub fn finish(self) -> Result<Run> {
        let what = self.to_string();
        let figures = self.samples.iter().map(|it| it.figures(self.window_seconds));
        let streams = figures.collect::<Result<_>>().context(what.clone())?;
        let requests: u64 = self.samples.iter().map(|it| it.all_requests).sum();
        let bytes: u64 = self.samples.iter().filter(|it| !it.stream.is_read()).map(|it| it.all_bytes).sum();
        let cpu_us = self.cpu.map(|cpu| cpu.micros_per_request(requests));
        let mut run = Run { cpu_us, ..Run::new(self.workload, &self.target.name, streams) };
        if bytes > 0 {
            // The kernel counts no writes to tmpfs.
            let written = self.target.written_bytes().zip(self.written_bytes_before);
            run.write_amplification =
                written.map(|(after, before)| (after - before) / bytes as f64).filter(|&it| it > 0.0);
            self.target.check(&self.replay.map_or(self.issued, |replay| replay.issued)).context(what)?;
        }
        Ok(run)
    }
}

impl std::fmt::Display for Measurement<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} on {}", self.workload, self.target.name)
    }
}
