//! Simulated servers. Each disk has its own client, and so two connections, with a real node's pauses and timeouts.
//!
//! A machine has too few threads for two to each disk, so one thread sends a server's heartbeats in turn.

use std::mem;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::remote::{CallError, Managers};
use parvol_api::{HEARTBEAT, Heartbeat, HeartbeatReply, Location, WatchCursor};
use parvol_testbed::wait_until;
use parvol_tls::Role;
use parvol_types::control::NodeReport;
use parvol_types::version::{Level, Program};
use parvol_types::{DiskId, Incarnation, NodeId, ServerId, TrustId};

use crate::control::Control;
use crate::world::{CHUNK_BYTES, World};
use crate::{Options, lock, spawn};

const PAUSE: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(200);
/// About how long a node takes to store its orders, before it asks for more.
const SAVE: Duration = Duration::from_millis(2);
const CAPACITY_BYTES: u64 = 8 << 40;
const RESERVE_BYTES: u64 = 16 << 30;

/// What all the servers share.
pub struct Servers {
    pub world: World,
    /// Set once the cluster has its volumes. Until then no disk asks for orders, which makes that far quicker.
    pub takes_orders: OnceLock<()>,
    heartbeats: AtomicU64,
    failures: AtomicU64,
    longest_micros: AtomicU64,
}

pub struct Heartbeats {
    pub sent: u64,
    pub failed: u64,
    pub longest: Duration,
}

/// What a disk says before it has had any orders.
pub fn first_heartbeat(options: &Options, id: NodeId) -> Heartbeat {
    let server = options.server_of(id);
    // Nothing connects to a node's data port here.
    let port = 7200 + ((id.0 - 1) % options.disks) as u16;
    let location = Location {
        address: SocketAddr::from(([127, 1, (server >> 8) as u8, server as u8], port)),
        host: format!("host-{server}"),
        rack: Some(format!("rack-{}", options.rack_of(server))),
    };
    // Real ids are random, and take as much room in the metadata as this.
    let unique = u64::MAX - u64::from(id.0);
    let report = NodeReport {
        program: Program::OWN,
        level: Level::OLDEST,
        node: id,
        server: Some(ServerId(server.into())),
        cluster: None,
        disk: DiskId(unique),
        trust: TrustId(unique),
        version: Default::default(),
        is_saving_node_spec: false,
        is_volatile: false,
        slowness: None,
        capacity_bytes: CAPACITY_BYTES,
        used_bytes: 0,
        room_bytes: CAPACITY_BYTES - RESERVE_BYTES,
        reserve_bytes: RESERVE_BYTES,
        full: false,
        replicas: Vec::new(),
        reachable_peers: Vec::new(),
        running_owners: Vec::new(),
        is_isolated: false,
        newness: Default::default(),
        testimonies: Vec::new(),
        counters: Default::default(),
        meters: Default::default(),
    };
    let incarnation = Incarnation(unique);
    Heartbeat { location, incarnation, version: 0, since: None, gone: Vec::new(), is_last: false, report }
}

impl Servers {
    pub fn new(world: World) -> Self {
        let (takes_orders, heartbeats, failures, longest_micros) = Default::default();
        Self { world, takes_orders, heartbeats, failures, longest_micros }
    }

    /// Returns once a manager has enrolled each of the server's disks.
    pub fn start(self: &Arc<Self>, control: &Control, options: &Options, server: u32) -> Result<()> {
        let role = Role::Node(options.disks_of(server).collect());
        let credential = control.credential(role, &format!("server-{server}"))?;
        let mut reporters = Vec::new();
        for id in options.disks_of(server) {
            let (first, managers, now) =
                (first_heartbeat(options, id), control.client(&credential), Instant::now());
            let mut reporter =
                Reporter { id, first, managers, version: 0, began: now, pause_ends: now, due: now };
            wait_until("a manager enrols the disk", || Ok(reporter.send(self)))?;
            let (servers, managers) = (self.clone(), reporter.managers.clone());
            spawn(move || servers.follow(id, &managers))?;
            reporters.push(reporter);
        }
        let servers = self.clone();
        let thread = spawn(move || servers.report(reporters))?;
        options.disks_of(server).for_each(|id| _ = self.world.disk(id).reporter.set(thread.clone()));
        Ok(())
    }

    /// Those since the last call.
    pub fn take_heartbeats(&self) -> Heartbeats {
        Heartbeats {
            sent: self.heartbeats.swap(0, Relaxed),
            failed: self.failures.swap(0, Relaxed),
            longest: Duration::from_micros(self.longest_micros.swap(0, Relaxed)),
        }
    }

    fn report(&self, mut reporters: Vec<Reporter>) {
        let next_turn = |it: &Reporter| {
            if lock(&self.world.disk(it.id).state).has_news { it.pause_ends } else { it.due }
        };
        loop {
            reporters.retain(|it| !self.world.disk(it.id).is_lost());
            let Some(reporter) = reporters.iter_mut().min_by_key(|it| next_turn(it)) else { return };
            match next_turn(reporter).checked_duration_since(Instant::now()) {
                Some(wait) => thread::park_timeout(wait),
                None => _ = reporter.send(self),
            }
        }
    }

    fn follow(&self, id: NodeId, managers: &Managers) {
        self.takes_orders.wait();
        let mut seen = WatchCursor::default();
        loop {
            match managers.node_spec(id, seen) {
                _ if self.world.disk(id).is_lost() => return,
                Ok(Some((cursor, spec))) => {
                    seen = cursor;
                    self.world.obey(id, spec);
                    thread::sleep(SAVE);
                }
                Ok(None) => {}
                Err(_) => thread::sleep(RETRY),
            }
        }
    }
}

/// One disk's heartbeats. It lists what the world has marked as changed, where a real node compares whole reports.
struct Reporter {
    id: NodeId,
    first: Heartbeat,
    managers: Managers,
    version: u64,
    began: Instant,
    /// When it may report news, and when it reports without any.
    pause_ends: Instant,
    due: Instant,
}

impl Reporter {
    /// Gives whether a manager took it.
    fn send(&mut self, servers: &Servers) -> bool {
        let mut reply = self.call(servers, false);
        if reply == Ok(HeartbeatReply::Resend) {
            reply = self.call(servers, true);
        }
        let is_taken = matches!(reply, Ok(HeartbeatReply::Current(_)));
        self.pause_ends = Instant::now() + if is_taken { PAUSE } else { RETRY };
        self.due = self.pause_ends + if is_taken { HEARTBEAT } else { Duration::ZERO };
        is_taken
    }

    fn call(&mut self, servers: &Servers, is_complete: bool) -> Result<HeartbeatReply, CallError> {
        let beat = self.next(&servers.world, is_complete);
        let start = Instant::now();
        let reply = self.managers.heartbeat(&beat);
        servers.heartbeats.fetch_add(1, Relaxed);
        servers.failures.fetch_add(reply.is_err().into(), Relaxed);
        servers.longest_micros.fetch_max(start.elapsed().as_micros() as u64, Relaxed);
        reply
    }

    fn next(&mut self, world: &World, is_complete: bool) -> Heartbeat {
        let mut state = lock(&world.disk(self.id).state);
        state.has_news = false;
        let (mut changed, gone) = (mem::take(&mut state.changed), mem::take(&mut state.gone));
        if is_complete {
            changed = state.held.keys().copied().collect();
        }
        let listed = Vec::from_iter(changed.into_iter().filter_map(|it| Some((it, *state.held.get(&it)?))));
        let (cluster, version, mut peers) = (state.cluster, state.version, state.peers.clone());
        let used_bytes = state.held.len() as u64 * CHUNK_BYTES;
        drop(state);
        peers.retain(|&peer| !world.disk(peer).is_lost());
        let since = (!is_complete).then_some(self.version);
        self.version += u64::from(!listed.is_empty() || !gone.is_empty());
        let mut report = NodeReport {
            cluster,
            version,
            used_bytes,
            room_bytes: self.first.report.room_bytes.saturating_sub(used_bytes),
            replicas: listed.into_iter().map(|(chunk, replica)| world.describe(chunk, replica)).collect(),
            reachable_peers: peers,
            ..self.first.report.clone()
        };
        report.meters.uptime = self.began.elapsed();
        Heartbeat { version: self.version, since, gone, report, ..self.first.clone() }
    }
}
