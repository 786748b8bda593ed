//! The reports of a cluster too large for one machine, fed to a real manager: 600 nodes in 30 racks,
//! and 400 volumes of 200 chunks, of which one in twenty is busy.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parvol_api::remote::Managers;
use parvol_api::{
    Attach, Create, GatewayReport, HEARTBEAT, Heartbeat, HeartbeatReply, Location, Owner, WatchCursor,
};
use parvol_types::control::{Assignment, LeaderReport, NodeReport, ReplicaReport};
use parvol_types::limits::GIB;
use parvol_types::version::{Level, Program};
use parvol_types::{Histogram, NodeId, ReplicaId};
use tempfile::TempDir;

use crate::harness::{LIMIT, PARVOL, Process, free_port, wait_until};

pub const NODES: u32 = 600;
/// What one of the gateways calls itself.
pub const MARKUP: &str = "<img src=x onerror=alert(1)>";
const FEEDERS: u32 = 6;

/// All of rack 8, and one more.
fn is_doomed(node: NodeId) -> bool {
    node.0 % 30 == 7 || node.0 == 333
}

#[derive(Default)]
struct Phase {
    placed: AtomicBool,
    over: AtomicBool,
}

pub struct Fleet {
    pub address: String,
    pub managers: Managers,
    phase: Arc<Phase>,
    feeders: Vec<JoinHandle<()>>,
    _manager: Process,
    _dir: TempDir,
}

impl Fleet {
    /// Once the volumes are placed, the doomed nodes fall silent.
    pub fn start() -> Self {
        let (dir, address) = (TempDir::new_in("/dev/shm").unwrap(), format!("127.0.0.1:{}", free_port()));
        let config = dir.path().join("manager.toml");
        std::fs::write(&config, format!("listen = '{address}'\nmetadata = 'metadata'\nrebalance = false\n"))
            .unwrap();
        let mut command = std::process::Command::new(PARVOL);
        let manager =
            Process::spawn(command.args(["manager", "run", "--config"]).arg(config), dir.path().join("log"));
        let managers = Managers::new(vec![address.clone()]).with_retry_for(LIMIT).with_timeout(LIMIT);
        let mut fleet = Self {
            address,
            managers,
            phase: Arc::default(),
            feeders: Vec::new(),
            _manager: manager,
            _dir: dir,
        };
        for feeder in 0..FEEDERS {
            let ids = (1..=NODES).filter(|id| id % FEEDERS == feeder);
            let mut beats: Vec<_> = ids.map(first_beat).collect();
            fleet.each_second(move |managers, phase, uptime| {
                beats.retain(|beat| !(phase.placed.load(SeqCst) && is_doomed(beat.report.node)));
                beats
                    .iter_mut()
                    .for_each(|beat| report_as_node(managers, beat, phase.placed.load(SeqCst), uptime));
            });
        }
        wait_until("every node is up", || fleet.managers.status().unwrap().nodes.up == NODES as usize);
        let mut gateways: Vec<_> = (0..400).map(|number| fleet.attach(number)).collect();
        fleet.phase.placed.store(true, SeqCst);
        fleet.each_second(move |managers, _, uptime| {
            for (volume, report) in &mut gateways {
                let writes = if volume.0 % 20 == 0 { 40_000 } else { 200 };
                report.uptime = uptime;
                report.meters.write_bytes += record(&mut report.meters.writes, writes, 400);
                report.meters.urgent_write_bytes +=
                    record(&mut report.meters.urgent_writes, writes / 10, 250);
                report.meters.read_bytes += record(&mut report.meters.reads, writes / 4, 150);
                managers.report(*volume, report).unwrap();
            }
        });
        fleet
    }

    fn attach(&self, number: u64) -> (parvol_types::VolumeId, GatewayReport) {
        let name = format!("db-{number:03}");
        let volume = Create {
            name: name.clone(),
            size: 2000 * GIB,
            chunk_size: 10 * GIB,
            token: number,
            wrapped_key: None,
        };
        self.managers.create(&volume).unwrap();
        let owner = if number == 123 { MARKUP.into() } else { format!("process 812 on sql-{number:03}") };
        let request = Attach { owner: Owner { name: owner, token: number, process: None }, force: false };
        let attachment = self.managers.attach(&name, &request).unwrap();
        let report = GatewayReport { epoch: attachment.epoch, ..GatewayReport::default() };
        (attachment.layout.volume, report)
    }

    fn each_second(&mut self, mut feed: impl FnMut(&Managers, &Phase, Duration) + Send + 'static) {
        let (managers, phase, began) = (self.managers.clone(), self.phase.clone(), Instant::now());
        self.feeders.push(thread::spawn(move || {
            while !phase.over.load(SeqCst) {
                let start = Instant::now();
                feed(&managers, &phase, start - began);
                thread::sleep(HEARTBEAT.saturating_sub(start.elapsed()));
            }
        }));
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.phase.over.store(true, SeqCst);
        self.feeders.drain(..).for_each(|feeder| _ = feeder.join());
    }
}

fn first_beat(id: u32) -> Heartbeat {
    let address = SocketAddr::from(([127, 1, (id / 256) as u8, id as u8], 7200));
    let location =
        Location { address, host: format!("store-{id:03}"), rack: Some(format!("rack-{}", id % 30 + 1)) };
    let report = NodeReport {
        program: Program::OWN,
        level: Level::OLDEST,
        node: NodeId(id),
        cluster: None,
        disk: u64::from(id).into(),
        trust: 1.into(),
        version: Default::default(),
        capacity_bytes: 7000 * GIB,
        used_bytes: rand::random_range(3000..4200) * GIB,
        room_bytes: 3000 * GIB,
        reserve_bytes: 0,
        full: false,
        replicas: Vec::new(),
        reachable_peers: Vec::new(),
        running_owners: Vec::new(),
        is_isolated: false,
        newness: Default::default(),
        testimonies: Vec::new(),
        server: None,
        is_saving_node_spec: false,
        store: Default::default(),
        slowness: None,
        counters: Default::default(),
        meters: Default::default(),
    };
    Heartbeat {
        location,
        incarnation: 1.into(),
        version: 0,
        since: None,
        gone: Vec::new(),
        is_last: false,
        report,
    }
}

fn report_as_node(managers: &Managers, beat: &mut Heartbeat, placed: bool, uptime: Duration) {
    let report = &mut beat.report;
    if placed && beat.version == 0 {
        let (_, node_spec) = managers.node_spec(report.node, WatchCursor::default()).unwrap().unwrap();
        report.replicas = node_spec.assignments.iter().map(reconciled).collect();
        beat.version = 1;
    }
    let writes = 200 + u64::from(report.node.0).pow(3) % 2579;
    report.meters.uptime = uptime;
    report.counters.write_bytes += record(&mut report.meters.writes, writes, 300);
    report.meters.store.written_bytes += record(&mut report.meters.store.syncs, writes, 120);
    assert!(matches!(managers.heartbeat(beat).unwrap(), HeartbeatReply::Current(_)));
    (beat.since, beat.report.replicas) = (Some(beat.version), Vec::new());
}

fn reconciled(assignment: &Assignment) -> ReplicaReport {
    let voters = assignment.target.voters.clone();
    let in_sync: Vec<ReplicaId> = voters.iter().copied().filter(|voter| !is_doomed(voter.node)).collect();
    let leader = assignment.preferred_leader.filter(|it| in_sync.contains(it)).or(in_sync.first().copied());
    let leading = LeaderReport {
        stuck: Vec::new(),
        members_index: 0.into(),
        generation: 0,
        voters,
        learners: Vec::new(),
        in_sync,
        copy_bytes_left: 0,
        snapshots: Vec::new(),
        last_deleted_snapshot: Default::default(),
    };
    let leading = (leader == Some(assignment.replica)).then_some(leading);
    ReplicaReport {
        marks: Default::default(),
        chunk: assignment.chunk,
        replica: assignment.replica,
        term: 1.into(),
        untrusted: false,
        data_bytes: 0,
        leading,
        newest: Default::default(),
    }
}

/// Records requests of 16 KiB with a long tail, and gives their data.
fn record(times: &mut Histogram, requests: u64, least_micros: u64) -> u64 {
    for request in 0..requests {
        times.record(Duration::from_micros(least_micros + least_micros * 8 / (1 + request % 200)));
    }
    requests << 14
}
