//! The order of a benchmark: fill and age some targets, then have them take short turns at each workload.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_testbed::{Disks, memory_dir};
use rand::seq::SliceRandom;

use crate::fio::Fio;
use crate::measurement::Measurement;
use crate::options::Options;
use crate::probe::Probe;
use crate::report::Run;
use crate::target::{LOCAL, Plan, Target};
use crate::turn::Turn;
use crate::verify::Issued;
use crate::workload::Workload;

/// A local append with a longer p99 than this shows that the machine was disturbed, so the round is repeated.
const CALM_LOCAL_P99_US: f64 = 1000.0;
const ATTEMPTS: u32 = 3;

pub struct Rounds<'a> {
    options: &'a Options,
    plans: &'a [Plan],
    fio: Fio<'a>,
    probe: Probe,
}

/// Dropping it stops the targets, and then removes their files.
struct Started {
    targets: Vec<Target>,
    _scratch: tempfile::TempDir,
    _disks: Disks,
}

impl Started {
    fn new(plans: &[Plan], options: &Options) -> Result<Self> {
        let (disks, scratch) = (Disks::new(options.disks(), &options.dir)?, memory_dir("targets")?);
        let targets = plans.iter().map(|plan| Target::start(plan, options, &disks, scratch.path()));
        Ok(Self { targets: targets.collect::<Result<_>>()?, _scratch: scratch, _disks: disks })
    }

    fn finish(self) -> Result<()> {
        self.targets.iter().try_for_each(Target::compare_replicas)
    }
}

impl<'a> Rounds<'a> {
    pub fn run(options: &'a Options, plans: &'a [Plan], scratch: &'a Path) -> Result<Vec<Run>> {
        let probed = Disks::new(options.disks(), &options.dir)?;
        let probe = Probe::calibrate(&probed.local().join("probe"))?;
        let rounds =
            Self { options, plans, fio: Fio { scratch, size_bytes: options.size, writers: 1 }, probe };
        let (mut started, mut runs) = (Started::new(plans, options)?, Vec::new());
        for target in &mut started.targets {
            rounds.prepare(target).with_context(|| format!("preparing {}", target.name))?;
        }
        for round in 1..=options.rounds {
            let earlier = runs.len();
            for &workload in &options.workloads {
                if workload == Workload::First {
                    runs.extend(rounds.first_writes()?);
                    continue;
                }
                runs.extend(rounds.take_turns_until_calm(workload, &mut started.targets)?);
                if options.new && !workload.has_reads() {
                    runs.extend(rounds.on_new_clusters(workload)?);
                }
            }
            runs[earlier..].iter().for_each(|run| eprintln!("round {round} of {}: {run}", options.rounds));
        }
        started.finish().map(|()| runs)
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
            let jobs = self.options.ageing().jobs();
            self.fio.write(target, &jobs, self.options.age())?;
            target.check(&self.fio.issued(&jobs)?)?;
        }
        Ok(())
    }

    fn take_turns_until_calm(&self, workload: Workload, targets: &mut [Target]) -> Result<Vec<Run>> {
        let is_judged = matches!(workload, Workload::Commit | Workload::Steady);
        let is_disturbed = |run: &Run| run.target == LOCAL && run.streams[0].p99_us > CALM_LOCAL_P99_US;
        let mut all = Vec::new();
        for attempt in 1..=ATTEMPTS {
            let runs = self.take_turns(workload, targets, self.options.turns(), self.options.ramp)?;
            let was_slow = is_judged && runs.iter().any(is_disturbed);
            let was_repeated = was_slow && attempt < ATTEMPTS;
            let mark = |run: Run| Run { disk_was_slow: run.disk_was_slow || was_slow, was_repeated, ..run };
            all.extend(runs.into_iter().map(mark));
            if !was_repeated {
                break;
            }
        }
        Ok(all)
    }

    /// The order is drawn anew for each turn, so that whatever the machine does meets all targets alike.
    fn take_turns(
        &self,
        workload: Workload,
        targets: &mut [Target],
        (count, length): (u32, Duration),
        ramp: Duration,
    ) -> Result<Vec<Run>> {
        let disk_was_slow = !self.probe.await_calm()?;
        let able = targets.iter_mut().filter(|target| !workload.has_reads() || target.is_readable());
        let begin = |target| Measurement::new(self.options, self.fio, workload, target);
        let mut measurements = able.map(begin).collect::<Result<Vec<_>>>()?;
        for number in 0..count {
            measurements.shuffle(&mut rand::rng());
            measurements.iter_mut().try_for_each(|it| it.take_turn(Turn { number, ramp, length }))?;
        }
        measurements.into_iter().map(|it| Ok(Run { disk_was_slow, ..it.finish()? })).collect()
    }

    /// Each target's one turn lasts until it is full.
    fn first_writes(&self) -> Result<Vec<Run>> {
        let plans = self.plans.iter().filter(|plan| matches!(plan, Plan::Local | Plan::Parvol(_)));
        let mut unwritten = Started::new(&Vec::from_iter(plans.cloned()), self.options)?;
        let runs =
            self.take_turns(Workload::First, &mut unwritten.targets, (1, Duration::ZERO), Duration::ZERO)?;
        unwritten.finish().map(|()| runs)
    }

    /// The load runs in one turn, as soon as the volume is attached, so the nodes get no time to prepare for it.
    fn on_new_clusters(&self, workload: Workload) -> Result<Vec<Run>> {
        let (length, mut runs) = (Duration::from_secs(self.options.seconds), Vec::new());
        for plan in self.plans.iter().filter(|plan| matches!(plan, Plan::Parvol(_))) {
            self.probe.await_calm()?;
            let mut new = Started::new(std::slice::from_ref(plan), self.options)?;
            new.targets.iter_mut().for_each(Target::leave_unfilled);
            runs.extend(self.take_turns(workload, &mut new.targets, (1, length), Duration::ZERO)?);
            new.finish()?;
        }
        Ok(runs)
    }
}
