//! `parvol manager recover`: gathers the nodes' inventories, and stores the metadata rebuilt from them.
//!
//! Only the nodes know where the nodes are, so it listens where the manager would, with the manager's
//! credential, and answers each heartbeat by asking for an inventory.

use std::collections::BTreeMap;
use std::io;
use std::mem;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router, middleware};
use parvol_api::remote::Managers;
use parvol_api::{Heartbeat, HeartbeatReply, Location};
use parvol_tls::Credential;
use parvol_types::control::Inventory;
use parvol_types::limits::MAX_CONTROL_BYTES;
use parvol_types::version::LaterLevel;
use parvol_types::{Incarnation, NodeId, Time};

use super::access::{Caller, keep_out_web_pages, keep_to_roles};
use super::active_manager::{Denial, lock};
use super::checksum;
use super::manager_lock::{ManagerLock, random_timeline};
use super::packed::Packed;
use super::report_budget::await_room;
use super::routes::{Answer, failure, garbled, pack};
use super::version::refuse_other_versions;
use super::{listener, runtime};
use crate::cluster::{Cluster, Findings, Policy, SplitChunk, Survey};
use crate::metadata::state::{Scan, Stored};
use crate::metadata::{MetadataStore, StoreError, Transaction, check_version};

/// Every running node has called once no new one has for this long. They try five times a second.
const QUIET: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Changes in one transaction, few enough for the largest.
const BATCH: usize = 16;

/// Why the metadata was not rebuilt.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The store failed.
    #[error(transparent)]
    MetadataStore(#[from] StoreError),
    /// The listener failed.
    #[error("cannot listen for the nodes: {0}")]
    Listen(#[from] io::Error),
    /// Another manager uses the store.
    #[error("another manager is running; stop every manager, and run this again")]
    ManagerRunning,
    /// The metadata is sound, and is not that of the nodes.
    #[error(
        "node {0} belongs to another cluster than the metadata, which is sound, so nothing was changed; correct \
         that node's `managers`, or give this manager another `metadata` or `etcd_prefix`"
    )]
    OtherCluster(NodeId),
    /// A later version of the manager wrote the copies that a node holds.
    #[error(
        "node {0} holds records that a later version of parvol wrote (format {1}); nothing was changed, so run the \
         recovery with that version"
    )]
    LaterFormat(NodeId, u8),
    /// The operator must choose between two groups.
    #[error(transparent)]
    SplitChunk(#[from] SplitChunk),
    /// This program is too old for the cluster.
    #[error(transparent)]
    Level(#[from] LaterLevel),
    /// There was nothing to rebuild it from.
    #[error(
        "no node of any cluster reported, so nothing was changed; start the nodes, and check that their \
         `managers` name this manager's address"
    )]
    NoNodes,
}

#[derive(Default)]
struct Gathered {
    survey: Survey,
    /// The state of its replicas that each node was last asked to describe.
    asked: BTreeMap<NodeId, (Incarnation, u64)>,
    /// When each node's first inventory came.
    arrivals: BTreeMap<NodeId, Instant>,
}

type Shared = Arc<Mutex<Gathered>>;

/// A recovery that has heard the nodes and has not yet replaced the metadata.
pub struct Recovery {
    address: String,
    survey: Survey,
    old: Option<Cluster>,
    /// The store's revision of the seat at the start.
    manager_lock: u64,
}

impl Recovery {
    /// Listens until every node that another or the old metadata knows of has reported, or for `wait`.
    /// `old` is the store, unless it is missing or too damaged to open.
    pub fn gather(
        listener: TcpListener,
        address: String,
        credential: Option<Credential>,
        old: Option<&dyn MetadataStore>,
        wait: Duration,
    ) -> Result<Self, RecoveryError> {
        old.map(check_version).transpose()?;
        let (manager_lock, holder) = old.map(ManagerLock::inspect).transpose()?.unwrap_or_default();
        let other = holder.as_ref().map(|(_, holder)| holder.clone()).filter(|holder| *holder != address);
        if other.is_some_and(|other| {
            Managers::new(vec![other]).with_credential(credential.clone()).ping().is_ok()
        }) {
            return Err(RecoveryError::ManagerRunning);
        }
        let scan = old.map(Scan::read).transpose()?;
        // Only metadata that is sound counts, though it may be out of date.
        let old = match scan.zip(holder).map(|(scan, (id, _))| (id, scan.check(id))) {
            Some((id, Ok((stored, changes)))) => {
                let mut cluster = Cluster::new(id, Policy::default(), Time::default());
                cluster.load(stored.revision(), changes);
                Some(cluster)
            }
            Some((_, Err(StoreError::Damaged(_)))) | None => None,
            Some((_, Err(error))) => return Err(error.into()),
        };
        if let Some((own, old)) = credential.as_ref().zip(old.as_ref()) {
            own.revocations().extend(&old.revocations().ids());
        }
        let survey = survey(listener, credential, wait, old.as_ref())?;
        LaterLevel::check(survey.level())?;
        if let Some((node, format)) = survey.later_format() {
            return Err(RecoveryError::LaterFormat(node, format));
        } else if let Some(split) = survey.split_chunk(old.as_ref()) {
            return Err(split.into());
        }
        match old.as_ref().and_then(|old| survey.foreign_node(old)) {
            Some(node) => Err(RecoveryError::OtherCluster(node)),
            None => Ok(Self { address, survey, old, manager_lock }),
        }
    }

    /// Whether the stored metadata is sound and has all that the nodes know.
    pub fn is_needless(&self) -> bool {
        self.old.as_ref().is_some_and(|old| self.survey.agrees_with(old))
    }

    /// Replaces all that `store` holds, which is the old store or an empty one. If this is cut short,
    /// the metadata is left damaged, and no manager uses it. See [`Survey::rebuild`] for `is_complete`.
    pub fn write(self, store: &dyn MetadataStore, is_complete: bool) -> Result<Findings, RecoveryError> {
        let rebuilt = self.survey.rebuild(random_timeline(), self.old.as_ref(), is_complete);
        let rebuilt = rebuilt.ok_or(RecoveryError::NoNodes)?;
        let (present, _) = ManagerLock::inspect(store)?;
        let expected = if present == 0 { 0 } else { self.manager_lock };
        let manager_lock = ManagerLock::take_and_clear(store, expected, rebuilt.cluster, &self.address)?;
        let manager_lock = manager_lock.ok_or(RecoveryError::ManagerRunning)?;
        let mut stored = Stored::empty(rebuilt.cluster, rebuilt.revision - 1, manager_lock.manager_term);
        for batch in rebuilt.changes.chunks(BATCH) {
            let transaction = Transaction { guards: vec![manager_lock.guard()], ops: stored.stage(batch) };
            store.commit(&transaction)?.ok_or(RecoveryError::ManagerRunning)?;
        }
        stored.commit(store, manager_lock.guard(), &[])?.ok_or(RecoveryError::ManagerRunning)?;
        Ok(rebuilt.findings)
    }
}

fn survey(
    listener: TcpListener,
    credential: Option<Credential>,
    wait: Duration,
    old: Option<&Cluster>,
) -> Result<Survey, RecoveryError> {
    let (gathered, start) = (Shared::default(), Instant::now());
    let on_loopback = listener.local_addr()?.ip().to_canonical().is_loopback() && credential.is_none();
    let router = Router::new()
        .route("/v1/heartbeats", post(heartbeat))
        .route("/v1/batch/heartbeats", post(async || failure(StatusCode::CONFLICT, "send each alone")))
        .route("/v1/inventories", post(inventory))
        .route_layer(middleware::from_fn(checksum::check_and_add))
        .route_layer(middleware::from_fn(await_room))
        .route_layer(middleware::from_fn(keep_to_roles))
        .fallback(async || being_recovered())
        .layer(DefaultBodyLimit::max(MAX_CONTROL_BYTES))
        .layer(middleware::from_fn_with_state(on_loopback, keep_out_web_pages))
        .layer(middleware::from_fn_with_state(None, refuse_other_versions))
        .with_state(gathered.clone());
    let (runtime, listener) = runtime(listener)?;
    runtime.spawn(listener::serve(listener, router, credential, Arc::default(), Arc::default()));
    let has_heard_all = |gathered: &Gathered| {
        gathered.arrivals.values().max().is_some_and(|last| last.elapsed() >= QUIET)
            && gathered.survey.silent_nodes(old).is_empty()
    };
    while start.elapsed() < wait && !has_heard_all(&lock(&gathered)) {
        thread::sleep(LOOK_EVERY);
    }
    drop(runtime);
    Ok(mem::take(&mut lock(&gathered).survey))
}

async fn heartbeat(
    State(gathered): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Packed,
) -> Answer {
    let Some(beat) = body.unpack::<Box<Heartbeat>>() else { return Ok(garbled()) };
    caller.check_node(beat.report.node)?;
    let (mut gathered, edition) = (lock(&gathered), (beat.incarnation, beat.version));
    let is_same = gathered.asked.insert(beat.report.node, edition) == Some(edition);
    if is_same && gathered.arrivals.contains_key(&beat.report.node) {
        // A copy of a disk would take any other answer for a manager's permission to serve.
        return Err(being_recovered());
    }
    pack(HeartbeatReply::SendInventory)
}

fn being_recovered() -> Denial {
    Denial::Unavailable("the metadata is being recovered".into())
}

async fn inventory(
    State(gathered): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Packed,
) -> Answer {
    let Some((location, inventory)) = body.unpack::<(Location, Inventory)>() else { return Ok(garbled()) };
    caller.check_node(inventory.report.node)?;
    let mut gathered = lock(&gathered);
    gathered.arrivals.entry(inventory.report.node).or_insert_with(Instant::now);
    gathered.survey.insert(location, inventory);
    pack(())
}
