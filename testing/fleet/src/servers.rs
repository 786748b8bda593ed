//! Simulated servers. As in a real one, each disk has two threads, with a real node's pauses and timeouts, and the disks
//! share one link to the managers.

use std::mem;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::remote::CallError;
use parvol_api::server_link::{NodeLink, ServerLink};
use parvol_api::{Heartbeat, HeartbeatReply, Location, WatchCursor};
use parvol_testbed::wait_until;
use parvol_tls::Role;
use parvol_types::control::NodeReport;
use parvol_types::limits::REPLICAS;
use parvol_types::set_back::{Holder, Testimony};
use parvol_types::version::{Level, Program};
use parvol_types::{DiskId, Incarnation, NodeId, ServerId, Time, TrustId};

use crate::calls::Calls;
use crate::control::Control;
use crate::world::{CHUNK_BYTES, World};
use crate::{Options, latencies, lock, spawn};

const PAUSE: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(200);
/// About how long a node takes to store its orders, before it asks for more.
const SAVE: Duration = Duration::from_millis(2);
/// Between the disks' first orders. No real cluster makes all its replicas in one instant.
const STAGGER: Duration = Duration::from_millis(5);
const CAPACITY_BYTES: u64 = 8 << 40;
const RESERVE_BYTES: u64 = 16 << 30;

/// What all the servers share.
pub struct Servers {
    pub world: World,
    /// Set once the cluster has its volumes. Until then no disk asks for orders, which makes that far quicker.
    pub takes_orders: OnceLock<()>,
    pub heartbeats: Calls,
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
        store: Default::default(),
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
        Self { world, takes_orders: OnceLock::new(), heartbeats: Calls::default() }
    }

    /// Returns once a manager has enrolled each of the server's disks.
    pub fn start(self: &Arc<Self>, control: &Control, options: &Options, server: u32) -> Result<()> {
        let role = Role::Node(options.disks_of(server).collect());
        let credential = control.credential(role, &format!("server-{server}"))?;
        let shared = ServerLink::new();
        for id in options.disks_of(server) {
            let (mut first, link) =
                (first_heartbeat(options, id), Arc::new(shared.join(control.client(&credential))));
            // A replica is full as soon as it is made. If a disk that waits for its first looked empty, it would be sent the others'.
            let replicas = REPLICAS as u64 * u64::from(options.volumes()) * u64::from(options.chunks);
            first.report.used_bytes = replicas * CHUNK_BYTES / u64::from(options.servers * options.disks);
            let meters = &mut first.report.meters;
            (meters.writes, meters.reads, meters.store.syncs) = (latencies(), latencies(), latencies());
            let (began, cookies) = (Instant::now(), Holder::default());
            let mut reporter = Reporter { id, first, link: link.clone(), version: 0, began, cookies };
            wait_until("a manager enrols the disk", || {
                Ok(link.managers().heartbeat(&reporter.next(&self.world, true)).is_ok())
            })?;
            let (following, reporting) = (self.clone(), self.clone());
            spawn(move || following.follow(id, &link))?;
            self.world.disk(id).reporter.set(spawn(move || reporting.report(reporter))?).ok();
        }
        Ok(())
    }

    fn report(&self, mut reporter: Reporter) {
        let disk = self.world.disk(reporter.id);
        while !disk.is_lost() {
            if !reporter.send(self) {
                thread::sleep(RETRY);
                continue;
            }
            thread::sleep(PAUSE);
            let due = Instant::now() + reporter.link.until_next_heartbeat();
            while !lock(&disk.state).has_news && Instant::now() < due {
                thread::park_timeout(due.saturating_duration_since(Instant::now()));
            }
        }
    }

    fn follow(&self, id: NodeId, link: &NodeLink) {
        self.takes_orders.wait();
        thread::sleep(STAGGER * id.0);
        let mut seen = WatchCursor::default();
        loop {
            match link.node_spec(id, seen) {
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
    link: Arc<NodeLink>,
    version: u64,
    began: Instant,
    cookies: Holder,
}

impl Reporter {
    /// Gives whether a manager took it.
    fn send(&mut self, servers: &Servers) -> bool {
        let mut reply = self.call(servers, false);
        if reply == Ok(HeartbeatReply::Resend) {
            reply = self.call(servers, true);
        }
        let Ok(HeartbeatReply::Current(cookie)) = reply else { return reply.is_ok() };
        cookie.into_iter().for_each(|cookie| self.cookies.take(self.now(), cookie));
        true
    }

    fn call(&mut self, servers: &Servers, is_complete: bool) -> Result<HeartbeatReply, CallError> {
        let beat = self.next(&servers.world, is_complete);
        servers.heartbeats.count(|| self.link.heartbeat(&beat))
    }

    fn now(&self) -> Time {
        Time::default() + self.began.elapsed()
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
        let used_bytes =
            cluster.map_or(self.first.report.used_bytes, |_| state.held.len() as u64 * CHUNK_BYTES);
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
            testimonies: vec![Testimony {
                node: self.id,
                set_back: None,
                manager: self.cookies.show(self.now()),
            }],
            ..self.first.report.clone()
        };
        report.meters.uptime = self.began.elapsed();
        Heartbeat { version: self.version, since, gone, report, ..self.first.clone() }
    }
}
