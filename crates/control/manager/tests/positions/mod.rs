//! When a real manager stores how far the disks have got, and what that costs (bugs 2463 and 2562).

use std::sync::atomic::AtomicUsize;

use parvol_manager::cluster::STORE_POSITIONS_EVERY;
use parvol_types::control::JournalSpan;
use parvol_types::lineage::{DiskPosition, Lineage};
use parvol_types::{TrustId, VolumeId};

use super::*;

/// A store that keeps the transactions which it is sent.
struct Recorder {
    _dir: TempDir,
    store: Embedded,
    transactions: Mutex<Vec<Transaction>>,
    /// An active manager reads its seat several times a second, so this is the test's clock.
    reads: AtomicUsize,
}

impl Recorder {
    fn new() -> Arc<Self> {
        let dir = TempDir::new().unwrap();
        let store = Embedded::open(&dir.path().join("metadata")).unwrap();
        Arc::new(Self { _dir: dir, store, transactions: Mutex::default(), reads: AtomicUsize::new(0) })
    }

    /// Those with positions.
    fn transactions(&self) -> Vec<Transaction> {
        let has_positions = |op: &Op| matches!(op, Op::Put(key, _) if key.starts_with("state/position"));
        self.transactions
            .lock()
            .unwrap()
            .iter()
            .filter(|it| it.ops.iter().any(has_positions))
            .cloned()
            .collect()
    }
}

impl MetadataStore for Recorder {
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        self.reads.fetch_add(1, Ordering::SeqCst);
        self.store.get(key)
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        self.store.scan(prefix)
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        self.store
            .commit(transaction)
            .inspect(|_| self.transactions.lock().unwrap().push(transaction.clone()))
    }
}

fn position(journal: u64) -> DiskPosition {
    DiskPosition { generation: 0, run: TrustId(u64::MAX), journal }
}

fn having_reached(id: u32, journal: u64) -> Heartbeat {
    let mut beat = heartbeat(id);
    beat.report.store.journal = Some(JournalSpan { opened_at: 0, durable: journal, opened_revision: 0 });
    let lineage = Lineage { running: Some(position(journal).run), ..Lineage::default() };
    beat.report.store.lineage = Some((lineage, Some(position(journal))));
    beat
}

/// The position of node 1 that the next manager has.
fn known_to_the_next_manager(store: Arc<Recorder>) -> Option<DiskPosition> {
    let (_server, address) = start(store);
    reach(&[&address]).node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap().1.trusted.reached
}

#[test]
fn a_manager_stores_them_when_it_stops() {
    let store = Recorder::new();
    let (server, address) = start(store.clone());
    let managers = reach(&[&address]);
    managers.heartbeat(&having_reached(1, 100)).unwrap();
    wait_until(|| !store.transactions().is_empty());
    managers.heartbeat(&having_reached(1, 200)).unwrap();
    drop(server);
    assert_eq!(known_to_the_next_manager(store), Some(position(200)));
}

#[test]
fn a_gateway_gets_the_latest_and_the_next_manager_has_that_although_this_one_dies() {
    let asks: [fn(&Managers, VolumeId) -> Vec<_>; 3] = [
        |it, volume| it.layout(volume, WatchCursor::default()).unwrap().unwrap().1.layout.positions,
        |it, volume| it.floors(volume, &[0]).unwrap().positions,
        |it, _| it.attach("db", &takeover(1)).unwrap().layout.positions,
    ];
    for ask in asks {
        let store = Recorder::new();
        let link = Link::to(store.clone());
        let (server, address) = start(link.clone());
        let managers = reach(&[&address]);
        create(&managers, "db", 1).unwrap();
        managers.heartbeat(&having_reached(1, 100)).unwrap();
        let told = ask(&managers, managers.identify("db").unwrap().id);
        link.cut.store(true, Ordering::SeqCst);
        drop(server);
        assert_eq!(told, [(NodeId(1), heartbeat(1).report.disk, position(100))]);
        assert_eq!(known_to_the_next_manager(store), Some(position(100)));
    }
}

#[test]
fn they_are_stored_unasked_with_no_new_version_for_the_nodes_and_an_idle_cluster_writes_nothing() {
    let store = Recorder::new();
    let (_server, address) = start(store.clone());
    let managers = reach(&[&address]);
    hear_from_nodes(&managers);
    let version = || managers.node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap().1.version;
    let before = version();
    for round in 1..=3 {
        managers.heartbeat(&having_reached(1, round as u64)).unwrap();
        wait_until(|| store.transactions().len() == round);
    }
    assert_eq!(version(), before);

    let (writes, reads) = (store.transactions.lock().unwrap().len(), store.reads.load(Ordering::SeqCst));
    wait_until(|| {
        managers.heartbeat(&having_reached(1, 3)).unwrap();
        store.reads.load(Ordering::SeqCst) > reads + 20
    });
    assert_eq!(store.transactions.lock().unwrap().len(), writes);
}

#[test]
fn six_hundred_busy_nodes_take_one_transaction_and_an_hour_of_those_a_tenth_of_etcds_quota() {
    const NODES: u32 = 600;
    const DEFAULT_QUOTA_BYTES: u64 = 2 * GIB;
    let store = Recorder::new();
    let link = Link::to(store.clone());
    let (_server, address) = start(link.clone());
    let managers = reach(&[&address]);
    (1..=NODES).for_each(|id| _ = managers.heartbeat(&heartbeat(id)).unwrap());
    // All report while the store is out of reach, so that one round has them all.
    link.cut.store(true, Ordering::SeqCst);
    (1..=NODES).for_each(|id| _ = managers.heartbeat(&having_reached(id, 1 << 40)).unwrap());
    link.cut.store(false, Ordering::SeqCst);
    wait_until(|| !store.transactions().is_empty());
    let round = Transaction { guards: Vec::new(), ..store.transactions().remove(0) };
    assert_eq!(round.ops.len(), 10 + 1, "the records, and the head");

    let etcd = parvol_testbed::Etcd::start(1);
    let real = Etcd::new(&[etcd.urls()], "/test", None);
    wait_until(|| real.get("anything").is_ok());
    let rounds = 200;
    (0..rounds).for_each(|_| _ = real.commit(&round).unwrap());
    let in_an_hour = etcd.database_bytes() / rounds * (3_600_000 / STORE_POSITIONS_EVERY.as_millis() as u64);
    eprintln!("etcd grows by {in_an_hour} bytes in an hour");
    assert!(in_an_hour < DEFAULT_QUOTA_BYTES / 10);
}
