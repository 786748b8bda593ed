//! Which manager is active. Any number may run; one decides, and the others stand by.
//!
//! The active manager is whoever last wrote the seat, and each of its transactions is guarded by the
//! seat's revision. So a deposed manager can change nothing, and time only decides when to depose one.
//! A standby that cannot reach it writes a challenge, which a living one answers through the store: two
//! managers cut off from each other do not take turns, and an idle cluster writes nothing.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use parvol_api::remote::Managers;
use parvol_tls::Credential;
use parvol_types::{ClusterId, TimelineId};

use crate::metadata::schema::{self, CHALLENGE, HEAD, Holder, LEVEL, MANAGER_LOCK, STATE};
use crate::metadata::{MetadataStore, Op, StoreError, Transaction};

/// How often the active manager looks for a challenge, and a standby for the active manager.
pub const VIGIL: Duration = Duration::from_millis(250);
/// How long the active manager has to answer a challenge.
const GRACE: Duration = Duration::from_millis(1250);

/// The right to decide, until someone else takes it.
#[derive(Clone, Copy, Debug)]
pub struct ManagerLock {
    pub cluster: ClusterId,
    /// The revision at which it was taken.
    pub manager_term: u64,
    /// Tells two holders apart even if a restored store gives them the same revision.
    pub timeline: TimelineId,
}

/// Volume ids are counted from it, and at 52 bits they stay exact in any JSON parser.
pub fn random_timeline() -> TimelineId {
    TimelineId(rand::random_range(1..1 << 52))
}

impl ManagerLock {
    /// Takes the seat if it is empty, if it was this manager's, or if its holder has gone. Otherwise
    /// gives the holder's address.
    pub fn seek(
        store: &dyn MetadataStore,
        address: &str,
        credential: Option<&Credential>,
    ) -> Result<Result<Self, String>, StoreError> {
        let entry = store.get(MANAGER_LOCK)?;
        let mut guards = vec![(MANAGER_LOCK.to_owned(), entry.as_ref().map_or(0, |entry| entry.revision))];
        let timeline = random_timeline();
        let holder = match &entry {
            Some(entry) => schema::decode(entry)?,
            None => Holder { cluster: new_cluster_id(), address: address.to_owned(), timeline },
        };
        // Whoever has won a race for the seat is not the holder that was read.
        let winner = || Ok(Err(Self::inspect(store)?.1.map_or(holder.address.clone(), |(_, winner)| winner)));
        let active = || Managers::new(vec![holder.address.clone()]).with_credential(credential.cloned());
        if holder.address != address && active().ping_as_standby(address).is_ok() {
            return Ok(Err(holder.address));
        }
        // A manager that is too old for the cluster must neither take the seat nor disturb its holder.
        schema::check_level(store.get(LEVEL)?.as_ref())?;
        if holder.address != address {
            // A challenge is a value and its answer an empty one. Standbys share an open challenge.
            let challenge = match store.get(CHALLENGE)?.filter(|entry| !entry.value.is_empty()) {
                Some(open) => Some(open.revision),
                None => {
                    let ops = vec![Op::Put(CHALLENGE.into(), address.into())];
                    store.commit(&Transaction { guards: guards.clone(), ops })?
                }
            };
            let Some(challenge) = challenge else { return winner() };
            guards.push((CHALLENGE.into(), challenge));
            thread::sleep(GRACE);
        }
        let cluster = holder.cluster;
        let taken =
            schema::put(MANAGER_LOCK.into(), &Holder { cluster, address: address.to_owned(), timeline });
        let ops = vec![taken, Op::Put(CHALLENGE.into(), Vec::new())];
        let manager_term = store.commit(&Transaction { guards, ops })?;
        manager_term.map_or_else(winner, |manager_term| Ok(Ok(Self { cluster, manager_term, timeline })))
    }

    /// The seat's revision, and unless it is empty or damaged, its cluster and its holder's address.
    pub fn inspect(store: &dyn MetadataStore) -> Result<(u64, Option<(ClusterId, String)>), StoreError> {
        let Some(entry) = store.get(MANAGER_LOCK)? else { return Ok((0, None)) };
        Ok((entry.revision, schema::decode(&entry).ok().map(|it: Holder| (it.cluster, it.address))))
    }

    /// Takes the seat if it still has this revision, deletes every record, and leaves the head invalid.
    pub fn take_and_clear(
        store: &dyn MetadataStore,
        revision: u64,
        cluster: ClusterId,
        address: &str,
    ) -> Result<Option<Self>, StoreError> {
        let timeline = random_timeline();
        let taken =
            schema::put(MANAGER_LOCK.into(), &Holder { cluster, address: address.to_owned(), timeline });
        let ops = vec![taken, Op::Put(HEAD.into(), Vec::new()), Op::Clear(STATE.into())];
        let manager_term =
            store.commit(&Transaction { guards: vec![(MANAGER_LOCK.into(), revision)], ops })?;
        Ok(manager_term.map(|manager_term| Self { cluster, manager_term, timeline }))
    }

    /// Whether nobody had taken the seat at some moment during this call.
    pub fn is_held(self, store: &dyn MetadataStore) -> Result<bool, StoreError> {
        let entry = store.get(MANAGER_LOCK)?.filter(|entry| entry.revision == self.manager_term);
        Ok(entry
            .is_some_and(|entry| schema::decode(&entry).is_ok_and(|it: Holder| it.timeline == self.timeline)))
    }

    /// Answers any challenge. Gives whether the seat is still held.
    pub fn defend(self, store: &dyn MetadataStore) -> Result<bool, StoreError> {
        if store.get(CHALLENGE)?.is_some_and(|entry| !entry.value.is_empty()) {
            let ops = vec![Op::Put(CHALLENGE.into(), Vec::new())];
            return Ok(store.commit(&Transaction { guards: vec![self.guard()], ops })?.is_some());
        }
        self.is_held(store)
    }

    /// Answers challenges while `work` runs. Loading a large cluster takes longer than a standby waits.
    pub fn defend_during<T>(self, store: &dyn MetadataStore, work: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_working, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(VIGIL) == Err(RecvTimeoutError::Timeout) {
                    self.defend(store).ok();
                }
            });
            work()
        })
    }

    /// The guard of every transaction of its holder.
    pub fn guard(self) -> (String, u64) {
        (MANAGER_LOCK.into(), self.manager_term)
    }
}

/// It fits a double, since jq and JavaScript round longer numbers.
fn new_cluster_id() -> ClusterId {
    ClusterId(rand::random_range(1..1 << f64::MANTISSA_DIGITS))
}
