//! A manager process: the HTTP API over the cluster, whenever this manager holds the seat.

mod access;
mod active_manager;
mod checksum;
mod dashboard_proxy;
mod exporter;
mod handshakes;
mod holders;
mod json_errors;
mod listener;
mod manager_lock;
mod packed;
mod recovery;
mod report_budget;
mod routes;
mod strictness;
mod version;
mod watch;

use std::io;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Instant, SystemTime};

use parvol_tls::Credential;
use parvol_types::limits::TRANSACTION_OPS;
use tokio::runtime::Runtime;

use self::active_manager::{ActiveManager, Denial, lock};
pub use self::dashboard_proxy::DashboardProxy;
pub use self::exporter::export;
use self::handshakes::Handshakes;
use self::manager_lock::{ManagerLock, VIGIL};
pub use self::recovery::{Recovery, RecoveryError};
use crate::cluster::{Change, Policy, RevocationList};
use crate::metadata::schema::{self, REVOKED};
use crate::metadata::{MetadataStore, StoreError};

/// How often the active manager asks each member of etcd whether it serves.
const VIGILS_PER_PROBE: u64 = 8;

/// A running manager. Dropping it stops it.
pub struct Server {
    manager: Arc<Manager>,
    runtime: Option<Runtime>,
    vigil: Option<JoinHandle<()>>,
}

struct Manager {
    store: Arc<dyn MetadataStore>,
    policy: Policy,
    /// Where others reach it.
    address: String,
    /// The one that it started with. See [`Self::credential`].
    credential: Option<Credential>,
    holders: Arc<holders::Holders>,
    /// Its tenure, or why it has none.
    state: Mutex<Result<Arc<ActiveManager>, Denial>>,
    /// The problem, if it last found its metadata out of reach or refusing changes.
    cut_off: Mutex<Option<String>>,
    /// How many requests it has answered.
    requests: AtomicU64,
    stopping: AtomicBool,
}

impl Server {
    /// Serves on `listener`, which others reach as `address`. With a credential it asks one of every caller.
    pub fn start(
        listener: TcpListener,
        address: String,
        store: Arc<dyn MetadataStore>,
        policy: Policy,
        credential: Option<Credential>,
    ) -> io::Result<Self> {
        let state = Mutex::new(Err(Denial::Unavailable("this manager is starting".into())));
        let manager = Arc::new(Manager {
            store,
            policy,
            address,
            credential,
            holders: Arc::default(),
            state,
            cut_off: Mutex::default(),
            requests: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
        });
        let on_loopback = listener.local_addr()?.ip().to_canonical().is_loopback();
        let router = routes::router(manager.clone(), on_loopback && manager.credential.is_none());
        let (runtime, listener) = runtime(listener)?;
        let credential = manager.credential.clone();
        let handshakes =
            if credential.is_some() { Handshakes::on_own_threads()? } else { Handshakes::default() };
        runtime.spawn(listener::serve(
            listener,
            router,
            credential,
            manager.holders.clone(),
            handshakes.into(),
        ));
        let vigil = thread::Builder::new().name("seat".into()).spawn({
            let manager = manager.clone();
            move || manager.keep_vigil()
        })?;
        Ok(Self { manager, runtime: Some(runtime), vigil: Some(vigil) })
    }
}

fn unix_millis() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn runtime(listener: TcpListener) -> io::Result<(Runtime, tokio::net::TcpListener)> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .max_blocking_threads(TRANSACTION_OPS)
        .thread_name("http")
        .enable_all()
        .build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    Ok((runtime, listener))
}

impl Drop for Server {
    fn drop(&mut self) {
        self.manager.stopping.store(true, Ordering::SeqCst);
        drop(self.runtime.take());
        self.vigil.take().map(JoinHandle::join);
    }
}

impl Manager {
    fn active_manager(&self) -> Result<Arc<ActiveManager>, Denial> {
        let active_manager = lock(&self.state).clone()?;
        if active_manager.has_ended() { Err(active_manager::deposed()) } else { Ok(active_manager) }
    }

    fn credential(&self) -> Option<Credential> {
        self.credential.as_ref().map(Credential::latest)
    }

    /// Refuses these credentials from now on, and closes their connections.
    fn refuse(&self, revoked: &RevocationList) {
        self.credential.iter().for_each(|own| own.revocations().extend(&revoked.ids()));
    }

    /// Nobody would listen to a manager whose credential is revoked, so it must leave the seat to another.
    fn check_credential(&self) -> Result<(), Denial> {
        match self.credential().is_some_and(|own| own.is_revoked()) {
            true => {
                Err(Denial::Unavailable("this manager's credential is revoked; issue it a new one".into()))
            }
            false => Ok(()),
        }
    }

    /// The start of the URLs of the manager at this address.
    fn origin(&self, address: &str) -> String {
        format!("{}://{address}", if self.credential.is_some() { "https" } else { "http" })
    }

    /// When each credential in use expires, and whose it is, the earliest first.
    fn expiries(&self) -> Vec<(SystemTime, String)> {
        let mut expiries = self.holders.expiries();
        expiries.extend(self.credential().map(|own| (own.expires(), "the active manager".into())));
        expiries.extend(self.store.expiries());
        expiries.sort();
        expiries
    }

    fn keep_vigil(&self) {
        while !self.stopping.load(Ordering::SeqCst) {
            let reason = self.take_a_turn().unwrap_or_else(|error| Denial::Unavailable(error.to_string()));
            let mut state = lock(&self.state);
            if state.as_ref().err() != Some(&reason) && !self.stopping.load(Ordering::SeqCst) {
                tracing::info!("standing by: {reason}");
            }
            *state = Err(reason);
            drop(state);
            thread::sleep(VIGIL);
        }
    }

    fn may_hold(&self, manager_lock: ManagerLock) -> bool {
        let held = manager_lock.defend(&*self.store);
        let problem = |verb, error: &StoreError| {
            format!("This manager cannot {verb} its metadata, so nothing is attached or repaired: {error}.")
        };
        let cut_off = match &held {
            Ok(_) => self.store.check_writable().err().map(|error| problem("change", &error)),
            Err(error) => Some(problem("reach", error)),
        };
        *lock(&self.cut_off) = cut_off;
        held.unwrap_or(true)
    }

    fn watch_control_plane(&self, active_manager: &ActiveManager) {
        for turn in (0..).take_while(|_| !active_manager.has_ended()) {
            if turn % VIGILS_PER_PROBE == 0 {
                let members = self.store.probe_members();
                active_manager.update(|cluster, _| cluster.hear_etcd(members));
                // A transaction that fails ends the tenure, and a manager that is cut off must go on describing the cluster.
                if !active_manager.read(|cluster, _| cluster.store_managers()).is_empty()
                    && active_manager.manager_lock.is_held(&*self.store).unwrap_or(false)
                    && self.store.check_writable().is_ok()
                {
                    active_manager.decide(|cluster, _| Ok(cluster.store_managers()), |_, _| Ok(())).ok();
                }
            }
            thread::sleep(VIGIL);
        }
    }

    /// Serves for as long as this manager can hold the seat, and then says why it does not.
    fn take_a_turn(&self) -> Result<Denial, StoreError> {
        // Damage is left for the whole load to report.
        if self.credential.is_some()
            && let Some(Ok(Change::Revoked(revoked))) = self.store.get(REVOKED)?.as_ref().map(schema::decode)
        {
            self.refuse(&revoked);
        }
        if let Err(denial) = self.check_credential() {
            return Ok(denial);
        }
        let manager_lock = match ManagerLock::seek(&*self.store, &self.address, self.credential.as_ref())? {
            Ok(manager_lock) => manager_lock,
            Err(holder) => return Ok(Denial::Standby { location: self.origin(&holder), holder }),
        };
        let ((nudge, nudged), taken_at) = (mpsc::sync_channel(1), Instant::now());
        let load = || ActiveManager::load(self.store.clone(), manager_lock, self.policy, nudge);
        if let Some(active_manager) = manager_lock.defend_during(&*self.store, load)? {
            let active_manager = Arc::new(active_manager);
            active_manager.read(|cluster, _| self.refuse(cluster.revocations()));
            active_manager.update(|cluster, _| {
                cluster.set_address(&self.address);
                cluster.set_wall_clock(unix_millis() / 1000 - taken_at.elapsed().as_secs());
            });
            let mut signer = self.credential();
            *lock(&self.state) = Ok(active_manager.clone());
            tracing::info!(cluster = %manager_lock.cluster, loaded_in = ?taken_at.elapsed(), "active at {}", self.address);
            thread::scope(|scope| {
                let planner = &active_manager;
                scope.spawn(move || planner.plan(&nudged));
                scope.spawn(|| watch::keep(&active_manager));
                scope.spawn(|| active_manager.keep_positions_stored());
                scope.spawn(|| self.watch_control_plane(&active_manager));
                // With the store out of reach it goes on describing the cluster, which needs no store.
                while !self.stopping.load(Ordering::SeqCst)
                    && !active_manager.has_ended()
                    && self.check_credential().is_ok()
                    && self.may_hold(manager_lock)
                {
                    // A grant lasts only as long as its signer's credential, so the owners must ask for new ones.
                    if signer.as_ref().is_some_and(Credential::is_superseded) {
                        signer = self.credential();
                        active_manager.update(|cluster, _| cluster.announce_layouts());
                    }
                    thread::sleep(VIGIL);
                }
                if self.stopping.load(Ordering::SeqCst) {
                    active_manager.store_positions(None);
                }
                active_manager.end();
            });
        }
        Ok(active_manager::deposed())
    }
}
