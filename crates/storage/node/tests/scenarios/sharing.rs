//! Volumes that share disks (C24).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_client::{RequestId, State, Volume};
use parvol_io::Net;
use parvol_io::virt::{Latency, NetConfig, VirtNet};
use parvol_types::control::Layout;
use parvol_types::limits::{KIB, MIB};
use parvol_types::ownership::OwnerReply;
use parvol_types::request::{Command, Op};
use parvol_types::resumes::Waiver;
use parvol_types::{ChunkId, Epoch, Range, Seq, Time, VolumeId};
use parvol_wire::{Caller, Hello, Payload, RequestBody};

use crate::SECOND;
use crate::cluster::Cluster;
use crate::load::{Client, READ_BYTES};

/// A volume with its own gateway.
struct Tenant {
    volume: Volume,
    net: VirtNet,
    /// For each request, its stream and when it was made.
    in_flight: BTreeMap<RequestId, (usize, Time)>,
}

struct Stream {
    tenant: usize,
    client: Client,
    is_stopped: bool,
    waits: Vec<Duration>,
}

/// What one client got.
#[derive(Clone, Copy, Debug)]
struct Service {
    answers: usize,
    p99: Duration,
}

pub struct SharedCluster {
    pub cluster: Cluster,
    tenants: Vec<Tenant>,
    streams: Vec<Stream>,
    every_millisecond: Box<dyn FnMut()>,
}

impl SharedCluster {
    /// Machine 0 leads every volume's only chunk.
    pub fn with_one_leader(tenants: u64, mib_per_second: u64) -> Self {
        Self::new(Cluster::with_capacities(1, [2048; 3]), tenants, mib_per_second)
    }

    /// Machines 0 and 1 each lead one chunk of every volume, and share only their followers.
    fn with_two_leaders(tenants: u64, mib_per_second: u64) -> Self {
        Self::new(Cluster::with_leaders(2, 1024), tenants, mib_per_second)
    }

    fn new(mut cluster: Cluster, tenants: u64, mib_per_second: u64) -> Self {
        let attach = |number| {
            let layout = Layout { volume: VolumeId(2 + number), ..cluster.layout() };
            for at in 0..cluster.machines.len() {
                cluster.reconcile(at, cluster.node_spec(at, &layout).unwrap());
            }
            let volume = Volume::attach(layout, Epoch::new(1), Default::default()).unwrap();
            let net = cluster.world.host([10, 0, 3, number as u8]).start();
            Tenant { volume, net, in_flight: BTreeMap::new() }
        };
        let mut shared = Self {
            tenants: (0..tenants).map(attach).collect(),
            cluster,
            streams: Vec::new(),
            every_millisecond: Box::new(|| {}),
        };
        shared.pass(SECOND);
        assert!(shared.tenants.iter().all(|tenant| tenant.volume.state() != State::Attaching));
        for tenant in &mut shared.tenants {
            let data = vec![1; READ_BYTES as usize].into();
            tenant
                .volume
                .submit(shared.cluster.world.now(), parvol_client::Request::Write { offset: 0, data })
                .unwrap();
        }
        shared.pass(SECOND);
        // By default one packet in a hundred is late, which would decide every p99.
        shared
            .cluster
            .world
            .configure_net(NetConfig { latency: Latency::micros(20, 200), ..NetConfig::default() });
        for machine in &shared.cluster.machines {
            machine.drive.set_latency(Latency::micros(200, 400));
            machine.drive.set_bytes_per_second(Some(mib_per_second * MIB));
        }
        shared
    }

    pub fn pass(&mut self, time: Duration) {
        let Self { cluster, tenants, streams, every_millisecond } = self;
        let end = cluster.world.now() + time;
        while cluster.world.now() < end {
            every_millisecond();
            cluster.run_within(Duration::from_millis(1), |cluster| {
                tenants.iter_mut().enumerate().for_each(|(at, it)| it.step(at, streams, cluster.world.now()));
                false
            });
        }
    }

    /// Starts clients, each on the volume of that number.
    pub fn start(&mut self, clients: impl IntoIterator<Item = (usize, Client)>) {
        let stream = |(tenant, client)| Stream { tenant, client, is_stopped: false, waits: Vec::new() };
        self.streams = clients.into_iter().map(stream).collect();
    }

    /// How many answers each of them has had.
    pub fn answers(&self) -> Vec<usize> {
        self.streams.iter().map(|stream| stream.waits.len()).collect()
    }

    /// Runs such clients, and says what they got in a second once they had run for one.
    fn run<const N: usize>(&mut self, clients: [(usize, Client); N]) -> [Service; N] {
        self.start(clients);
        self.pass(SECOND);
        self.streams.iter_mut().for_each(|stream| stream.waits.clear());
        self.pass(SECOND);
        let services = std::array::from_fn(|at| {
            let Stream { waits, is_stopped, .. } = &mut self.streams[at];
            *is_stopped = true;
            waits.sort();
            Service {
                answers: waits.len(),
                p99: waits.get(waits.len() * 99 / 100).copied().unwrap_or(Duration::MAX),
            }
        });
        self.pass(SECOND);
        for _ in 0..60 {
            if self.tenants.iter().all(|tenant| tenant.in_flight.is_empty()) {
                eprintln!("{services:?}");
                return services;
            }
            self.pass(SECOND);
        }
        panic!("a request was never answered");
    }
}

impl Tenant {
    fn step(&mut self, number: usize, streams: &mut [Stream], now: Time) {
        self.volume.step(now, &mut self.net);
        if let Some(query) = self.volume.poll_manager_query(now) {
            self.volume.handle_manager_reply(now, Some(OwnerReply::confirming(&query)));
        }
        while let Some(completion) = self.volume.poll() {
            completion.result.unwrap();
            if let Some((at, since)) = self.in_flight.remove(&completion.id) {
                streams[at].client.note_answer(now);
                streams[at].waits.push(now - since);
            }
        }
        for (at, stream) in
            streams.iter_mut().enumerate().filter(|(_, it)| it.tenant == number && !it.is_stopped)
        {
            while let Some(request) = stream.client.next_request(now) {
                self.in_flight.insert(self.volume.submit(now, request).unwrap(), (at, now));
            }
        }
        self.volume.step(now, &mut self.net);
    }
}

fn log() -> Client {
    Client::log(0).every(Duration::from_millis(3))
}

fn reader(bytes: u64, depth: usize) -> Client {
    Client::reader(0, bytes).flat_out(depth)
}

fn writer(chunk: u64, bytes: u64, depth: usize) -> Client {
    Client::writer(chunk, bytes).scattered().flat_out(depth)
}

/// Takes what two clients got, and the length of their requests. Each request costs 16 KiB more.
#[track_caller]
fn assert_alike(services: [(Service, u64); 2]) {
    let bytes = services.map(|(service, bytes)| service.answers as u64 * (bytes + 16 * KIB));
    assert!(bytes[0] * 2 < bytes[1] * 3 && bytes[1] * 2 < bytes[0] * 3, "the shares are {bytes:?}");
}

#[test]
fn a_deep_queue_of_reads_gains_nothing() {
    let mut shared = SharedCluster::with_one_leader(2, 100);
    let [deep, shallow] = shared.run([(0, reader(MIB, 64)), (1, reader(64 * KIB, 32))]);
    assert_alike([(deep, MIB), (shallow, 64 * KIB)]);
    assert!(deep.answers + shallow.answers / 16 >= 90, "the disk was left idle");
}

#[test]
fn long_writes_gain_nothing() {
    let mut shared = SharedCluster::with_one_leader(2, 60);
    let [long, short] = shared.run([(0, writer(0, 4 * MIB, 8)), (1, writer(0, 64 * KIB, 64))]);
    assert_alike([(long, 4 * MIB), (short, 64 * KIB)]);
}

/// A gateway marks every short write of a volume without a log as urgent.
#[test]
fn urgent_writes_gain_nothing() {
    assert_urgent_writes_gain_nothing(None);
}

/// Bug 2040.
#[test]
fn urgent_writes_gain_nothing_in_the_waived_mode() {
    assert_urgent_writes_gain_nothing(Some(Waiver::Vmclock));
}

fn assert_urgent_writes_gain_nothing(waiver: Option<Waiver>) {
    let cluster = Cluster::tuned(1, [2048; 3], |config| config.waiver = waiver);
    let mut shared = SharedCluster::new(cluster, 2, 20);
    let [urgent, bulk] = shared.run([(0, writer(0, 8 * KIB, 1024)), (1, writer(0, 12 * KIB, 128))]);
    assert_alike([(urgent, 8 * KIB), (bulk, 12 * KIB)]);
}

#[test]
fn a_log_keeps_its_tail_beside_long_reads() {
    let mut shared = SharedCluster::with_one_leader(2, 500);
    // Otherwise the followers could commit the log without the leader's disk.
    shared.cluster.kill(2);
    let ([healthy], [alone]) = (shared.run([(0, log())]), shared.run([(1, reader(MIB, 32))]));
    assert!(alone.answers >= 480, "a volume that is alone gets {alone:?}");
    for tenant in [1, 0] {
        let [log, reads] = shared.run([(0, log()), (tenant, reader(MIB, 32))]);
        assert!(log.p99 < 2 * healthy.p99, "{log:?} against {healthy:?}");
        assert!(3 * reads.answers > alone.answers, "{reads:?} against {alone:?}");
    }
}

#[test]
fn a_disk_that_reads_in_parallel_keeps_a_deep_queue_beside_a_log() {
    let mut shared = SharedCluster::with_one_leader(2, 1 << 20);
    shared.cluster.machines.iter().for_each(|it| it.drive.set_latency(Latency::micros(9_000, 11_000)));
    let ([_], [alone]) = (shared.run([(0, log())]), shared.run([(1, reader(256 * KIB, 8))]));
    let [_, reads] = shared.run([(0, log()), (1, reader(256 * KIB, 8))]);
    assert!(10 * reads.answers > 9 * alone.answers, "{reads:?} against {alone:?}");
}

#[test]
fn followers_have_another_leader_slow_the_volume_that_delays_a_log() {
    let mut shared = SharedCluster::with_two_leaders(2, 300);
    let ([healthy], [alone]) = (shared.run([(0, log())]), shared.run([(1, writer(1, 64 * KIB, 64))]));
    let [log, writes] = shared.run([(0, log()), (1, writer(1, 64 * KIB, 64))]);
    assert!(log.p99 < 2 * healthy.p99, "{log:?} against {healthy:?}");
    assert!(3 * writes.answers > alone.answers, "{writes:?} against {alone:?}");
    let [again] = shared.run([(1, writer(1, 64 * KIB, 64))]);
    assert!(10 * again.answers > 9 * alone.answers, "it stays slowed: {again:?} against {alone:?}");
}

#[test]
fn a_light_volume_waits_little_among_many_greedy_ones() {
    let mut shared = SharedCluster::with_one_leader(5, 50);
    let light = [Client::log(0), Client::reader(0, 16 * KIB), Client::writer(0, 16 * KIB).scattered()];
    let [log, reads, pages] = light.map(|client| (0, client));
    let greedy = [writer(0, MIB, 16), writer(0, 4 * KIB, 512), reader(MIB, 64), reader(4 * KIB, 512)];
    let mut tenants = 1..;
    let [a, b, c, d] = greedy.map(|client| (tenants.next().unwrap(), client));
    let services = shared.run([log, reads, pages, a, b, c, d]);
    assert!(services[..3].iter().all(|it| it.p99 < SECOND / 4), "{services:?}");
    assert!(services.iter().all(|it| it.answers >= 4), "{services:?}");
}

#[test]
fn a_fenced_owner_does_not_spend_its_successors_urgent_budget() {
    let mut shared = SharedCluster::with_one_leader(2, 500);
    // Otherwise the followers could commit the log without the leader's disk.
    shared.cluster.kill(2);
    let [healthy] = shared.run([(0, log())]);
    let (layout, volume) = (shared.cluster.layout(), VolumeId(2));
    let mut net = shared.cluster.world.host([10, 0, 4, 1]).start();
    let conn = net.connect(layout.nodes[0].address);
    parvol_wire::send(&mut net, conn, &Hello::new(layout.cluster, Caller::Client { volume }));
    let command = Command {
        epoch: Epoch::new(0),
        seq: Seq(1),
        after: Default::default(),
        op: Op::Write(Range::new(0, 512)),
        fingerprint: Default::default(),
    };
    let request = parvol_wire::Request::new(1, ChunkId { volume, index: 0 }, RequestBody::Command(command));
    let payload = Payload::new(vec![1; 512].into());
    shared.every_millisecond = Box::new(move || {
        (0..8).for_each(|_| parvol_wire::send_with(&mut net, conn, &request, &payload));
        net.flush();
    });
    let [log, _] = shared.run([(0, log()), (1, reader(MIB, 32))]);
    assert!(log.p99 < 2 * healthy.p99, "{log:?} against {healthy:?}");
}
