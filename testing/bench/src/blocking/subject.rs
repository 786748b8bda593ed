//! A cluster with one ordering, and the conditions made on it.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_testbed::{Process, wait_until};
use rustix::process::Signal;

use super::condition::{Condition, Seat};
use super::network;
use super::results::{Case, Trial};
use super::slow_disk::SlowDisk;
use crate::cluster::Cluster;
use crate::fio::{Fio, Length};
use crate::options::Options;
use crate::report::Run;
use crate::target::Target;
use crate::verify::Issued;
use crate::workload::Workload;

/// A follower is paused once the run is under way, so that the time to notice it is measured too.
const PAUSE_AFTER: Duration = Duration::from_secs(1);
/// The stores grow under their first overwrites. That would slow the healthy run, and flatter the rest.
const WARM_UP_SECONDS: u64 = 5;

pub struct Subject {
    target: Target,
    leader: u32,
    follower: u32,
    durable: bool,
    // Dropped in this order: a node that runs on a slow disk needs it to stop.
    restarted: BTreeMap<u32, Process>,
    slow: Option<(u32, SlowDisk)>,
    cluster: Cluster,
}

impl Subject {
    pub fn start(options: &Options, ordering: &str, data: &Path, fio: &Fio, durable: bool) -> Result<Self> {
        let mut options = options.clone();
        options.ordering = ordering.into();
        let binary = options.binaries().swap_remove(0);
        let cluster =
            Cluster::start(&options, binary, options.tls, data.join(ordering), fio.scratch.join(ordering))?;
        let mut target = Target::export(ordering.into(), cluster.uri.clone(), options.size, None);
        eprintln!("filling {ordering}");
        fio.fill(&target)?;
        target.check(&Issued::default())?;
        let pages = Workload::Pages.jobs();
        fio.lasting(Length::Seconds(WARM_UP_SECONDS)).run(&target, &pages)?;
        target.check(&fio.issued(&pages)?)?;
        let leader = cluster.group()?.leader.context("the volume has no leader")?;
        let follower = leader % 3 + 1;
        Ok(Self { target, leader, follower, durable, restarted: BTreeMap::new(), slow: None, cluster })
    }

    pub fn ordering(&self) -> &str {
        &self.target.name
    }

    /// Restarts nodes so that only the one that is to be slow pays for a relay to its disk.
    pub fn arrange(&mut self, condition: Condition) -> Result<()> {
        let wanted = condition.slow_disk().map(|seat| match seat {
            Seat::Leader => self.leader,
            Seat::Follower => self.follower,
        });
        let present = self.slow.as_ref().map(|(node, _)| *node);
        for node in [present, wanted].into_iter().flatten().filter(|_| wanted != present) {
            self.await_health()?;
            self.cluster.stop_node(node)?;
            self.cluster.await_missed(node)?;
            self.slow = None;
            if wanted == Some(node) {
                self.slow = Some((node, SlowDisk::cover(&self.cluster.store(node), self.durable)?));
            }
            self.restarted.insert(node, self.cluster.start_node(node)?);
        }
        Ok(())
    }

    /// The condition holds only while fio runs. Then every block is checked.
    pub fn measure(&mut self, fio: &Fio, case: Case) -> Result<Trial> {
        self.await_health()?;
        let jobs = case.jobs();
        let run = || network::with_loss(case.condition.lost_per_thousand(), || fio.run(&self.target, &jobs));
        let ((streams, packets), delayed) = match &self.slow {
            Some((_, disk)) => disk.slow_during(run)?,
            None if case.condition == Condition::PausedFollower => (self.paused_during(run)?, 0),
            None => (run()?, 0),
        };
        ensure!(self.cluster.group()?.leader == Some(self.leader), "the leader changed during the run");
        self.target.check(&fio.issued(&jobs)?)?;
        let run = Run::new(case.workload, self.ordering(), streams);
        Ok(Trial { case, run, packets, delayed })
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.await_health()?;
        self.cluster.compare_replicas()
    }

    fn paused_during<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (cluster, follower) = (&self.cluster, self.follower);
        let (done, paused) = thread::scope(|scope| {
            let pause = scope.spawn(|| {
                thread::sleep(PAUSE_AFTER);
                cluster.signal(follower, Signal::STOP)
            });
            (work(), pause.join().expect("it only sleeps and signals"))
        });
        cluster.signal(follower, Signal::CONT)?;
        paused.and(done)
    }

    fn await_health(&self) -> Result<()> {
        wait_until("all replicas follow the first leader", || {
            let group = self.cluster.group()?;
            Ok(group.leader == Some(self.leader) && group.in_sync.len() == 3)
        })
    }
}
