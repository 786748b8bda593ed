//! One run. It fails if the cluster does not come right, or the manager calls it ok too soon. No figure fails it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use parvol_api::remote::Managers;
use parvol_api::{AdminState, Health, NodeState};
use parvol_testbed::{pass, usage, wait_within};
use parvol_types::NodeId;

use crate::calls::Calls;
use crate::control::Control;
use crate::gateways::Gateway;
use crate::servers::Servers;
use crate::world::World;
use crate::{Options, placement, spawn};

/// How many servers are started at a time, and how many volumes are made.
const AT_ONCE: u32 = 4;
/// Of this many tries of a command, the slowest is printed.
const TRIES: u32 = 3;
/// Every node has stored the last change after this long. A new manager sends the others all their assignments.
const SPREAD: Duration = Duration::from_secs(3);

struct Trial<'a> {
    options: &'a Options,
    control: Control,
    admin: Managers,
    servers: Arc<Servers>,
    queries: Arc<Calls>,
    volumes: u32,
    lost: BTreeSet<NodeId>,
}

pub fn run(options: &Options) -> Result<()> {
    let parvol = options.parvol.clone().unwrap_or(env::current_exe()?.with_file_name("parvol"));
    let (control, disks) = (Control::start(&parvol)?, options.servers * options.disks);
    let admin = control.admin().with_timeout(options.patience).with_retry_for(options.patience);
    let (copies, begun) = mpsc::channel();
    let servers = Arc::new(Servers::new(World::new(disks, copies)));
    let (shared, takes) = (servers.clone(), options.copy);
    spawn(move || shared.world.finish_copies(begun, takes))?;
    let volumes = options.volumes();
    let mut trial = Trial {
        options,
        control,
        admin,
        servers,
        queries: Arc::default(),
        volumes: 0,
        lost: BTreeSet::new(),
    };

    println!("{disks} disks, {volumes} volumes, {} chunks", u64::from(volumes) * u64::from(options.chunks));
    println!(
        "| | Seconds | Heartbeats | Failed | Longest, ms | Queries | Failed | Longest, ms | \
         Manager, % of a core | MiB | Open files | etcd, MiB |"
    );
    println!("|---|{}", "---:|".repeat(11));
    trial.step("Enrol every disk", |it| {
        timed(|| {
            share_out(0..options.servers, |server| it.servers.start(&it.control, options, server)).map(drop)
        })
    })?;
    trial.step("Create and attach every volume", |it| timed(|| it.add_volumes(volumes)))?;
    trial.servers.takes_orders.set(()).ok();
    trial.step("Make every replica", |it| timed(|| it.await_health()))?;
    placement::check(options, &trial.servers.world.placement())?;
    let (before, start) = (trial.requests()?, Instant::now());
    trial.step("Idle", |_| timed(|| pass(options.idle)))?;
    let idle_rate = (trial.requests()? - before) / start.elapsed().as_secs_f64();
    trial.command("`status`", |admin| Ok(admin.status().map(drop)?))?;
    trial.command("`volume list`", |admin| Ok(admin.volumes().map(drop)?))?;
    trial.command("`node list`", |admin| Ok(admin.nodes().map(drop)?))?;
    for page in ["/metrics?relay=false", "/metrics"] {
        trial.command(&format!("`{page}`"), |admin| {
            admin.page(page)?.status().is_success().then_some(()).context(page)
        })?;
    }
    trial.step("Create and attach one", |it| worst(|| it.add_volumes(1).and_then(|()| it.await_whole())))?;
    trial.step("Repair a disk", |it| it.lose(vec![NodeId(1)]))?;
    trial.step("Repair a server", |it| it.lose(options.disks_of(1).collect()))?;
    let rack = (0..options.servers).filter(|&server| options.rack_of(server) == 2);
    trial.step("Repair a rack", |it| it.lose(rack.flat_map(|server| options.disks_of(server)).collect()))?;
    placement::check(options, &trial.servers.world.placement())?;
    let mut serves_after = Duration::ZERO;
    trial.step("A standby knows the health", |it| {
        pass(SPREAD)?;
        serves_after = timed(|| it.control.kill_active().and_then(|()| Ok(it.admin.ping()?)))?;
        Ok(serves_after + timed(|| it.await_health())?)
    })?;
    trial.step("The same, just after a change", |it| {
        pass(SPREAD)?;
        it.admin.set_limits("db-0", Some(100_000), None)?;
        timed(|| it.control.kill_active().and_then(|()| it.await_health()))
    })?;
    println!("The first standby was active after {serves_after:.1?}.");
    println!("The idle manager answered {idle_rate:.0} requests a second.");
    Ok(())
}

impl Trial<'_> {
    /// Prints the time that `work` gives, and what the manager and the heartbeats did meanwhile.
    fn step(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<Duration>) -> Result<()> {
        let pid = self.control.active()?.pid();
        let take_calls = |it: &Self| format!("{} | {}", it.servers.heartbeats.take(), it.queries.take());
        let (used, start, _) = (usage::cpu_time(pid)?, Instant::now(), take_calls(self));
        let took = work(self).context(name.to_owned())?;
        let (calls, last) = (take_calls(self), self.control.active()?.pid());
        let used = usage::cpu_time(last)? - if last == pid { used } else { Duration::ZERO };
        println!(
            "| {name} | {:.3} | {calls} | {:.0} | {} | {} | {:.1} |",
            took.as_secs_f64(),
            100.0 * used.div_duration_f64(start.elapsed()),
            usage::resident_kib(last)? >> 10,
            fs::read_dir(format!("/proc/{last}/fd"))?.count(),
            self.control.etcd.database_bytes() as f64 / f64::from(1 << 20)
        );
        Ok(())
    }

    /// How many the active manager has answered.
    fn requests(&self) -> Result<f64> {
        let page = String::from_utf8(self.admin.page("/metrics?relay=false")?.into_body())?;
        let count = page.lines().find_map(|line| line.strip_prefix("parvol_manager_requests_total "));
        Ok(count.context("the manager does not count its requests")?.parse()?)
    }

    fn command(&mut self, name: &str, call: impl Fn(&Managers) -> Result<()>) -> Result<()> {
        self.step(name, |it| worst(|| call(&it.admin)))
    }

    fn add_volumes(&mut self, count: u32) -> Result<()> {
        let (numbers, cluster) = (self.volumes..self.volumes + count, self.admin.cluster()?);
        let create = |number| {
            Gateway::create_and_attach(&self.control, &self.admin, cluster, number, self.options.chunks)
        };
        let gateways = share_out(numbers, create)?;
        self.volumes += count;
        Gateway::start_all(gateways, &self.queries)
    }

    fn chunks(&self) -> usize {
        self.volumes as usize * self.options.chunks as usize
    }

    /// Until every chunk has three running voters.
    fn await_whole(&mut self) -> Result<()> {
        wait_within(self.options.patience, "every chunk is whole", || {
            self.control.ensure_running()?;
            Ok(self.servers.world.whole_chunks() == self.chunks())
        })
    }

    /// Until the manager says so too. It is asked seldom enough not to be slowed much.
    fn await_health(&mut self) -> Result<()> {
        self.await_whole()?;
        let up = (self.options.servers * self.options.disks) as usize - self.lost.len();
        wait_within(self.options.patience, "the manager says that all is well", || {
            self.control.ensure_running()?;
            let (start, status) = (Instant::now(), self.admin.status()?);
            ensure!(status.chunks.total == self.chunks(), "the manager has {} chunks", status.chunks.total);
            let is_well = status.health == Health::Ok && status.nodes.up == up;
            pass(if is_well { Duration::ZERO } else { (4 * start.elapsed()).min(Duration::from_secs(3)) })?;
            Ok(is_well)
        })
    }

    /// Stops these disks, removes them once the manager has missed them, and gives how long it takes from then.
    fn lose(&mut self, disks: Vec<NodeId>) -> Result<Duration> {
        self.servers.world.lose(&disks);
        self.lost.extend(&disks);
        for &disk in &disks {
            wait_within(self.options.patience, "the manager misses the disk", || {
                Ok(self.admin.node(disk)?.state == NodeState::Down)
            })?;
        }
        let is_whole = self.servers.world.whole_chunks() == self.chunks();
        ensure!(is_whole || self.admin.status()?.health != Health::Ok, "the manager says ok without them");
        timed(|| {
            disks.iter().try_for_each(|&disk| self.admin.set_admin_state(disk, AdminState::Leave))?;
            self.await_health()
        })
    }
}

/// Does `work` for each number on a few threads, unless the run is interrupted.
fn share_out<T: Send>(numbers: Range<u32>, work: impl Fn(u32) -> Result<T> + Sync) -> Result<Vec<T>> {
    let share = |first: u32| {
        let own = numbers.clone().skip(first as usize).step_by(AT_ONCE as usize);
        Vec::from_iter(own.map(|number| pass(Duration::ZERO).and_then(|()| work(number))))
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..AT_ONCE).map(|first| scope.spawn(move || share(first))));
        workers.into_iter().flat_map(|worker| worker.join().expect("no thread panics")).collect()
    })
}

fn timed(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let start = Instant::now();
    work().map(|()| start.elapsed())
}

fn worst(mut work: impl FnMut() -> Result<()>) -> Result<Duration> {
    (0..TRIES).try_fold(Duration::ZERO, |worst, _| Ok(worst.max(timed(&mut work)?)))
}
