//! One manager's time in the seat: the cluster in memory, kept in step with the store.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use parvol_api::{HEARTBEAT, Heartbeat, HeartbeatReply, NodeSeen, Rejection};
use parvol_types::control::Inventory;
use parvol_types::{Time, VolumeId};
use tokio::sync::watch;

use super::access::Caller;
use super::manager_lock::{ManagerLock, VIGIL};
use super::routes::{Detaches, Rollbacks};
use super::watch::Watch;
use crate::cluster::{Change, Cluster, Planner, Policy, STORE_POSITIONS_EVERY, Topic};
use crate::metadata::state::{Scan, Stored};
use crate::metadata::{MetadataStore, StoreError};

/// The least pause between two rounds of planning, in which reports gather.
const PLANNING_PAUSE: Duration = Duration::from_millis(5);

/// Why a request was not granted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Another manager, or this one later, may grant it.
    #[error("{0}")]
    Unavailable(String),
    /// The manager at `holder` has just shown that it is active, and the caller is sent to `location` there.
    #[error("the active manager is {holder}")]
    Standby { holder: String, location: String },
}

pub struct ActiveManager {
    pub manager_lock: ManagerLock,
    pub(super) watch: Watch,
    pub(super) detaches: Detaches,
    pub(super) rollbacks: Rollbacks,
    pub(super) bulk_work: tokio::sync::Mutex<()>,
    store: Arc<dyn MetadataStore>,
    began: Instant,
    cluster: Mutex<Cluster>,
    /// Held from a decision until it is applied. Reports and reads go on while the store works.
    deciding: Mutex<Stored>,
    editions: Mutex<HashMap<Topic, watch::Sender<u64>>>,
    nudge: SyncSender<()>,
    ended: AtomicBool,
}

impl ActiveManager {
    /// Reads the whole state and begins a timeline. Gives `None` if the seat was lost meanwhile, since the
    /// scan may be torn.
    pub fn load(
        store: Arc<dyn MetadataStore>,
        manager_lock: ManagerLock,
        policy: Policy,
        nudge: SyncSender<()>,
    ) -> Result<Option<Self>, StoreError> {
        let scan = Scan::read(&*store)?;
        if !manager_lock.is_held(&*store)? {
            return Ok(None);
        }
        let (mut stored, changes) = scan.check(manager_lock.cluster)?;
        let mut cluster = Cluster::new(manager_lock.cluster, policy, Time::default());
        cluster.set_machine(parvol_io::boot_id());
        cluster.load(stored.revision(), changes);
        let changes = cluster.begin_timeline(manager_lock.timeline);
        let Some(revision) = stored.commit(&*store, manager_lock.guard(), &changes)? else { return Ok(None) };
        cluster.apply(revision, changes);
        Ok(Some(Self {
            manager_lock,
            watch: Watch::default(),
            detaches: Detaches::default(),
            rollbacks: Rollbacks::default(),
            bulk_work: Default::default(),
            store,
            began: Instant::now(),
            cluster: Mutex::new(cluster),
            deciding: Mutex::new(stored),
            editions: Mutex::default(),
            nudge,
            ended: AtomicBool::new(false),
        }))
    }

    pub fn read<T>(&self, read: impl FnOnce(&Cluster, Time) -> T) -> T {
        read(&lock(&self.cluster), self.now())
    }

    /// Changes what is known without being stored, and wakes whoever waits for it.
    pub fn update<T>(&self, update: impl FnOnce(&mut Cluster, Time) -> T) -> T {
        let mut cluster = lock(&self.cluster);
        let stirs = cluster.stirs();
        let result = update(&mut cluster, self.now());
        let mut editions = lock(&self.editions);
        for topic in cluster.take_news() {
            if let Some(edition) = editions.get(&topic) {
                edition.send_modify(|edition| *edition += 1);
            }
            if !cluster.has(topic) {
                editions.remove(&topic);
            }
        }
        if cluster.stirs() != stirs {
            self.nudge.try_send(()).ok();
        }
        result
    }

    /// Makes a decision that was asked for, stores it, applies it, and reads the outcome before any other
    /// decision. Blocks.
    pub fn decide<T>(
        &self,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection>,
        outcome: impl FnOnce(&mut Cluster, Time) -> Result<T, Rejection>,
    ) -> Result<T, Denial> {
        let mut stores_something = false;
        let decide = |cluster: &Cluster, now| {
            cluster.check_metadata(now)?;
            let changes = decide(cluster, now)?;
            cluster.check_command(&changes)?;
            stores_something = !changes.is_empty();
            Ok(changes)
        };
        let answer = self.carry_out(decide, outcome);
        // A transaction proves that this manager is active. Without one, the answer may be out of date.
        if !stores_something {
            self.confirm()?;
        }
        answer
    }

    /// The same without the checks, for a caller that makes them itself.
    fn carry_out<T>(
        &self,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection>,
        outcome: impl FnOnce(&mut Cluster, Time) -> Result<T, Rejection>,
    ) -> Result<T, Denial> {
        let mut stored = lock(&self.deciding);
        if self.has_ended() {
            return Err(deposed());
        }
        lock(&self.cluster).set_stamp(parvol_io::fresh_seed() as u32);
        let changes = self.read(decide)?;
        if !changes.is_empty() {
            self.commit(&mut stored, changes)?;
        }
        Ok(self.update(outcome)?)
    }

    fn commit(&self, stored: &mut Stored, changes: Vec<Change>) -> Result<(), Denial> {
        // After a transaction in doubt, memory may differ from the store. Taking the seat anew settles it.
        let start = Instant::now();
        let committed = stored.commit(&*self.store, self.manager_lock.guard(), &changes);
        if changes.iter().any(Change::is_decision) {
            lock(&self.watch.decisions).record(start.elapsed());
        }
        let revision = self.or_end(committed)?;
        if let [Change::Outdated(node)] = changes[..] {
            tracing::error!("{}", Rejection::Outdated(node));
        }
        self.update(|cluster, now| {
            cluster.note_new_chunks(now, &changes);
            cluster.note_new_epochs(now, &changes);
            cluster.apply(revision, changes)
        });
        Ok(())
    }

    /// Carries out [`Cluster::store_positions`]. Blocks.
    pub(super) fn store_positions(&self, under: Option<VolumeId>) {
        let due =
            |cluster: &Cluster, now| cluster.check_metadata(now).map(|()| cluster.store_positions(under));
        let store = || {
            if self.read(due)?.is_empty() {
                return Ok(());
            }
            // A transaction that fails ends the tenure, and a manager that is cut off must go on describing the cluster.
            self.confirm()?;
            let mut stored = lock(&self.deciding);
            if self.has_ended() {
                return Err(deposed());
            }
            self.read(due)?.into_iter().try_for_each(|changes| self.commit(&mut stored, changes))
        };
        if store().is_err() {
            self.update(|cluster, _| cluster.note_unstorable_positions());
        }
    }

    /// Does that for all nodes, at intervals, until the tenure ends.
    pub(super) fn keep_positions_stored(&self) {
        let mut due = Instant::now();
        while !self.has_ended() {
            if due <= Instant::now() {
                due = Instant::now() + STORE_POSITIONS_EVERY;
                self.store_positions(None);
            }
            thread::sleep(due.saturating_duration_since(Instant::now()).min(VIGIL));
        }
    }

    /// Takes in each heartbeat that needs no decision and no echo, and gives the others back for [`Self::admit`]. Whoever waits for
    /// the nodes' specs is woken once.
    pub fn hear(
        &self,
        beats: impl IntoIterator<Item = Box<Heartbeat>>,
    ) -> Vec<Result<HeartbeatReply, Box<Heartbeat>>> {
        self.update(|cluster, now| {
            let hear = |beat: Box<Heartbeat>| match cluster.admit(now, &beat) {
                Ok(changes)
                    if changes.is_empty()
                        && cluster.challenge_claimed_node(now, &beat, NodeSeen::default()).is_none() =>
                {
                    Ok(cluster.hear(now, *beat))
                }
                Err(Rejection::ForeignDisk(node)) => {
                    cluster.note_foreign(now, node);
                    Err(beat)
                }
                _ => Err(beat),
            };
            beats.into_iter().map(hear).collect()
        })
    }

    /// Takes in any heartbeat. Blocks.
    pub(super) fn admit(
        &self,
        caller: &Caller,
        beat: &Heartbeat,
        seen: NodeSeen,
    ) -> Result<HeartbeatReply, Denial> {
        self.carry_out(|cluster, _| Ok(cluster.leave_first_level(&beat.report)), |_, _| Ok(()))?;
        let challenge = Cell::new(None);
        self.carry_out_for_node(
            caller,
            |cluster, now| {
                let changes = cluster.admit(now, beat)?;
                challenge.set(cluster.heartbeat_challenge(beat.report.node, seen, &changes));
                Ok(if challenge.get().is_none() { changes } else { Vec::new() })
            },
            |cluster, now| {
                if let Some(revision) = challenge.get() {
                    return Ok(HeartbeatReply::Repeat(revision));
                }
                // A node that cannot get this reply must still count as running.
                let challenge = cluster.challenge_claimed_node(now, beat, seen);
                let reply = cluster.hear(now, beat.clone());
                Ok(challenge.map_or(reply, HeartbeatReply::Repeat))
            },
        )
    }

    /// Takes in the answer to [`HeartbeatReply::SendInventory`]. Blocks.
    pub(super) fn admit_inventory(&self, caller: &Caller, inventory: &Inventory) -> Result<(), Denial> {
        self.carry_out_for_node(
            caller,
            |cluster, now| cluster.admit_inventory(now, inventory),
            |cluster, now| {
                cluster.hear_inventory(now, inventory);
                Ok(())
            },
        )
    }

    /// Carries out what a node's report asks for, except that one credential alone cannot have the metadata marked as
    /// outdated.
    fn carry_out_for_node<T>(
        &self,
        caller: &Caller,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection>,
        outcome: impl FnOnce(&mut Cluster, Time) -> Result<T, Rejection>,
    ) -> Result<T, Denial> {
        let dispute = Cell::new(None);
        self.carry_out(
            |cluster, now| {
                let changes = decide(cluster, now)?;
                if let ([Change::Outdated(node)], Some(identity)) = (&changes[..], caller.identity())
                    && cluster.disputing_nodes().all(|other| caller.check_node(other).is_ok())
                {
                    dispute.set(Some((*node, identity.id)));
                    return Ok(Vec::new());
                }
                Ok(changes)
            },
            |cluster, now| {
                let Some((node, credential)) = dispute.get() else { return outcome(cluster, now) };
                cluster.note_dispute(node, credential);
                Err(Rejection::Disputed(node))
            },
        )
    }

    /// Proves that no later manager had decided anything when this was called. Blocks.
    pub fn confirm(&self) -> Result<(), Denial> {
        match self.manager_lock.is_held(&*self.store) {
            Ok(held) => self.or_end(Ok(held.then_some(()))),
            Err(error) => Err(Denial::Unavailable(error.to_string())),
        }
    }

    /// Fails if it is known that [`Self::decide`] would, whatever the decision. Blocks.
    pub fn check_can_decide(&self) -> Result<(), Denial> {
        self.read(Cluster::check_metadata)?;
        self.store.check_writable().map_err(|error| Denial::Unavailable(error.to_string()))
    }

    /// Counts the changes to a topic.
    pub fn follow(&self, topic: Topic) -> watch::Receiver<u64> {
        lock(&self.editions).entry(topic).or_default().subscribe()
    }

    /// Repairs and balances until the tenure ends, holding the cluster for a fifth of the time at most.
    pub fn plan(&self, nudged: &Receiver<()>) {
        let (mut planner, mut last_denial) = (Planner::default(), None);
        while !self.has_ended() {
            let (mut spent, mut is_behind) = (Duration::ZERO, false);
            let plan = |cluster: &Cluster, now| {
                let start = Instant::now();
                let mut changes = Vec::new();
                if !cluster.is_warming_up(now) && cluster.check_metadata(now).is_ok() {
                    changes = planner.next(cluster, now);
                    is_behind = planner.is_behind();
                }
                spent = start.elapsed();
                Ok(changes)
            };
            let denial = self.carry_out(plan, |_, _| Ok(())).err();
            if let Some(reason) = denial.as_ref().filter(|_| denial != last_denial && !self.has_ended()) {
                tracing::warn!("repair and balancing wait: {reason}");
            }
            last_denial = denial;
            thread::sleep(PLANNING_PAUSE.max(4 * spent));
            if !is_behind {
                nudged.recv_timeout(HEARTBEAT / 2).ok();
            }
        }
    }

    pub fn end(&self) {
        self.ended.store(true, Ordering::SeqCst);
        self.nudge.try_send(()).ok();
        lock(&self.editions).clear();
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Ordering::SeqCst)
    }

    fn or_end<T>(&self, result: Result<Option<T>, StoreError>) -> Result<T, Denial> {
        if let Err(StoreError::Refused(reason)) = result {
            return Err(Denial::Unavailable(format!("nothing was changed, because {reason}")));
        }
        let result = result.map_err(|error| Denial::Unavailable(error.to_string()));
        result.and_then(|held| held.ok_or_else(deposed)).inspect_err(|denial| {
            tracing::warn!("giving up the seat: {denial}");
            self.end();
        })
    }

    fn now(&self) -> Time {
        Time::default() + self.began.elapsed()
    }
}

pub fn deposed() -> Denial {
    Denial::Unavailable("this manager is no longer the active one".into())
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the manager")
}
