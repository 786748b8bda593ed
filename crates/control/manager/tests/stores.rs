//! The same tests over both metadata stores: the store itself, and real managers on top of it.

mod audit_log;
mod etcd_members;
mod late_requests;
mod other_managers;
mod positions;
mod silent_managers;
mod strict_requests;
mod traffic;
mod world;

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attach, Attachment, Create, Heartbeat, Owner, VolumeIdentity, WatchCursor, version_header};
use parvol_manager::cluster::Policy;
use parvol_manager::metadata::{Embedded, Entry, Etcd, MetadataStore, Op, StoreError, Transaction};
use parvol_manager::server::Server;
use parvol_testbed::ports::free_port;
use parvol_testbed::wait_within;
use parvol_types::control::{Assignment, ReplicaReport};
use parvol_types::limits::{GIB, MAX_VOLUME_CHUNKS, NODE_REPLICAS, TRANSACTION_BYTES, TRANSACTION_OPS};
use parvol_types::version::Level;
use parvol_types::{ClusterId, DiskId, NodeId};
use tempfile::TempDir;

/// The records of one decision, and the head.
const STEPS: usize = TRANSACTION_OPS + 1;
const TIMEOUT: Duration = Duration::from_secs(60);

macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {
        mod embedded {
            $(#[test] fn $test() { super::with_embedded(super::$test) })*
        }
        mod etcd {
            $(#[test] fn $test() { super::with_etcd(super::$test) })*
        }
    };
}

on_both_stores!(
    guards_decide_whether_a_transaction_happens,
    the_largest_transactions_and_long_scans_work,
    a_standby_takes_over_with_everything_that_was_decided,
    a_deposed_manager_can_neither_decide_nor_give_node_spec,
    a_deposed_manager_gives_no_answer_that_stores_nothing,
    nodes_leave_a_manager_that_is_cut_off_from_its_store,
    a_change_whose_answer_is_lost_happens_once,
    a_record_that_is_damaged_missing_or_old_stops_the_manager,
    a_backup_that_a_node_has_shown_to_be_old_stays_refused,
    an_attach_that_waits_for_confirmation_is_woken_by_it,
    a_node_that_has_seen_another_decision_of_the_same_revision_shows_the_metadata_to_be_old,
);

fn with_embedded(test: fn(Arc<dyn MetadataStore>)) {
    let dir = TempDir::new().unwrap();
    test(Arc::new(Embedded::open(&dir.path().join("metadata")).unwrap()));
}

fn with_etcd(test: fn(Arc<dyn MetadataStore>)) {
    let etcd = parvol_testbed::Etcd::start(1);
    let dead = format!("http://127.0.0.1:{}", free_port());
    let store = Etcd::new(&[dead, etcd.urls()], "/test", None);
    wait_until(|| store.get("anything").is_ok());
    test(Arc::new(store));
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    wait_within(TIMEOUT, "the condition holds", || Ok(condition())).unwrap();
}

fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn start(store: Arc<dyn MetadataStore>) -> (Server, String) {
    let (listener, address) = listen();
    (Server::start(listener, address.clone(), store, Policy::default(), None).unwrap(), address)
}

fn reach(addresses: &[&String]) -> Managers {
    Managers::new(addresses.iter().map(|&address| address.clone()).collect()).with_retry_for(TIMEOUT)
}

fn heartbeat(id: u32) -> Heartbeat {
    world::heartbeat(NodeId(id), world::location(id, None), DiskId(u64::MAX - u64::from(id)))
}

fn hear_from_nodes(managers: &Managers) {
    (1..=3).for_each(|id| _ = managers.heartbeat(&heartbeat(id)).unwrap());
}

/// Each node reports that it has stored its present orders, and made their replicas.
fn reconcile_as_nodes(managers: &Managers) {
    for NodeId(id) in managers.nodes().unwrap().iter().map(|node| node.id) {
        let mut beat = heartbeat(id);
        let node_spec = managers.node_spec(NodeId(id), WatchCursor::default()).unwrap().unwrap().1;
        let made = |assignment: &Assignment| ReplicaReport {
            marks: Default::default(),
            chunk: assignment.chunk,
            replica: assignment.replica,
            term: Default::default(),
            untrusted: false,
            data_bytes: 0,
            leading: None,
            newest: Default::default(),
        };
        beat.report.version = node_spec.version;
        beat.report.replicas = node_spec.assignments.iter().map(made).collect();
        managers.heartbeat(&beat).unwrap();
    }
}

fn create(managers: &Managers, name: &str, chunks: u64) -> Result<(), CallError> {
    hear_from_nodes(managers);
    let request = Create {
        name: name.into(),
        size: chunks * GIB,
        chunk_size: GIB,
        token: rand::random(),
        wrapped_key: None,
    };
    managers.create(&request).map(drop)
}

fn takeover(token: u64) -> Attach {
    Attach { owner: Owner { name: "test".into(), token, process: None }, force: true }
}

/// The way to a store, which can fail.
struct Link {
    store: Arc<dyn MetadataStore>,
    cut: AtomicBool,
    loses_an_answer: AtomicBool,
    before_next_commit: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl Link {
    fn to(store: Arc<dyn MetadataStore>) -> Arc<Self> {
        let (cut, loses_an_answer, before_next_commit) = Default::default();
        Arc::new(Self { store, cut, loses_an_answer, before_next_commit })
    }

    fn store(&self) -> Result<&dyn MetadataStore, StoreError> {
        if self.cut.load(Ordering::SeqCst) {
            Err(StoreError::Failed("cut off".into()))
        } else {
            Ok(&*self.store)
        }
    }
}

impl MetadataStore for Link {
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        self.store()?.get(key)
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        self.store()?.scan(prefix)
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        if let Some(act) = self.before_next_commit.lock().unwrap().take() {
            act();
        }
        let revision = self.store()?.commit(transaction)?;
        if self.loses_an_answer.swap(false, Ordering::SeqCst) {
            Err(StoreError::Failed("lost".into()))
        } else {
            Ok(revision)
        }
    }
}

fn guards_decide_whether_a_transaction_happens(store: Arc<dyn MetadataStore>) {
    let put = |key: &str, value: &str| Op::Put(key.into(), value.into());
    let commit =
        |revision, ops| store.commit(&Transaction { guards: vec![("a".into(), revision)], ops }).unwrap();
    let first = commit(0, vec![put("a", "1"), put("b/1", ""), put("b/2", "2"), put("b0", "3")]).unwrap();
    assert_eq!(commit(0, vec![put("a", "2")]), None);
    assert_eq!(commit(first + 1, vec![put("a", "2")]), None);
    assert_eq!(store.get("a").unwrap(), Some(Entry { key: "a".into(), value: "1".into(), revision: first }));
    assert_eq!((store.get("b").unwrap(), store.scan("b/").unwrap().len()), (None, 2));
    assert!(commit(first, vec![put("a", "2"), Op::Clear("b/".into())]).unwrap() > first);
    assert_eq!(store.scan("b").unwrap().into_iter().map(|entry| entry.key).collect::<Vec<_>>(), ["b0"]);
}

fn the_largest_transactions_and_long_scans_work(store: Arc<dyn MetadataStore>) {
    let commit = |keys: std::ops::Range<usize>, bytes| {
        let ops = keys.map(|key| Op::Put(format!("k{key:05}"), vec![7; bytes])).collect();
        store.commit(&Transaction { guards: vec![("none".into(), 0)], ops })
    };
    let largest = TRANSACTION_BYTES / STEPS - 6;
    commit(0..STEPS, largest).unwrap().unwrap();
    assert!(commit(0..STEPS, largest + 1).is_err() && commit(0..STEPS + 1, 1).is_err());
    (1..50).for_each(|batch| _ = commit(batch * 100..(batch + 1) * 100, 1).unwrap());
    assert!(
        store.scan("k").unwrap().into_iter().map(|e| e.key).eq((0..5000).map(|key| format!("k{key:05}")))
    );
}

fn a_standby_takes_over_with_everything_that_was_decided(store: Arc<dyn MetadataStore>) {
    let (first, first_address) = start(store.clone());
    reach(&[&first_address]).ping().unwrap();
    let (_second, second_address) = start(store.clone());
    let managers = reach(&[&second_address, &first_address]);
    create(&managers, "gone", 3).unwrap();
    let nodes = 1..=(3 * MAX_VOLUME_CHUNKS as u32 / NODE_REPLICAS as u32 + 3);
    nodes.clone().for_each(|id| _ = managers.heartbeat(&heartbeat(id)).unwrap());
    create(&managers, "largest", MAX_VOLUME_CHUNKS).unwrap();
    create(&managers, "db", 2).unwrap();
    managers.resize("db", 5 * GIB).unwrap();
    let keys = format!("state/volume/{:020}/", managers.volume("gone").unwrap().summary.id.0);
    assert!(!store.scan(&keys).unwrap().is_empty());
    managers.delete("gone", false).unwrap();
    assert!(store.scan(&keys).unwrap().is_empty(), "the deleted volume leaked keys");
    reconcile_as_nodes(&managers);
    let assigned =
        |id| managers.node_spec(NodeId(id), WatchCursor::default()).unwrap().unwrap().1.assignments.len();
    wait_until(|| nodes.clone().map(assigned).sum::<usize>() as u64 == 3 * (MAX_VOLUME_CHUNKS + 5));
    let attachment = managers.attach("db", &takeover(1)).unwrap();
    let (tag, before) = managers.node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap();

    drop(first);
    let (_, changes) = managers.node_spec(NodeId(1), tag).unwrap().unwrap();
    let (_, after) = managers.node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap();
    assert_eq!(changes, parvol_types::control::NodeSpec { assignments: Vec::new(), ..after.clone() });
    assert!(after.version.revision > before.version.revision);
    assert_eq!((after.cluster, after.assignments), (before.cluster, before.assignments));
    let volume = attachment.layout.volume;
    reconcile_as_nodes(&managers);
    assert_eq!(managers.layout(volume, WatchCursor::default()).unwrap().unwrap().1, attachment);
    assert_eq!(managers.attach("db", &takeover(2)).unwrap().epoch.number, 2);
}

fn a_deposed_manager_can_neither_decide_nor_give_node_spec(store: Arc<dyn MetadataStore>) {
    let link = Link::to(store.clone());
    let (_first, first_address) = start(link.clone());
    create(&reach(&[&first_address]), "db", 1).unwrap();
    link.cut.store(true, Ordering::SeqCst);
    let (_second, second_address) = start(store);
    reconcile_as_nodes(&reach(&[&second_address]));
    assert_eq!(reach(&[&second_address]).attach("db", &takeover(1)).unwrap().epoch.number, 1);

    let deposed = Managers::new(vec![first_address]);
    assert!(deposed.volumes().is_ok(), "it does not know yet");
    assert!(matches!(deposed.node_spec(NodeId(1), WatchCursor::default()), Err(CallError::Unreachable(_))));
    link.cut.store(false, Ordering::SeqCst);
    assert!(matches!(deposed.attach("db", &takeover(2)), Err(CallError::Unreachable(_))));
    assert_eq!(reach(&[&second_address]).attach("db", &takeover(3)).unwrap().epoch.number, 2);
}

fn a_change_whose_answer_is_lost_happens_once(store: Arc<dyn MetadataStore>) {
    let link = Link::to(store);
    let (_server, address) = start(link.clone());
    let managers = reach(&[&address]);
    hear_from_nodes(&managers);
    link.loses_an_answer.store(true, Ordering::SeqCst);
    create(&managers, "db", 1).unwrap();
    reconcile_as_nodes(&managers);
    link.loses_an_answer.store(true, Ordering::SeqCst);
    thread::scope(|scope| {
        let attach = scope.spawn(|| managers.attach("db", &takeover(1)));
        wait_until(|| {
            reconcile_as_nodes(&managers);
            attach.is_finished()
        });
        assert_eq!(attach.join().unwrap().unwrap().epoch.number, 1);
    });
    assert!(!link.loses_an_answer.load(Ordering::SeqCst));
    assert_eq!(managers.volumes().unwrap().len(), 1);
}

fn a_deposed_manager_gives_no_answer_that_stores_nothing(store: Arc<dyn MetadataStore>) {
    let link = Link::to(store.clone());
    let (_first, first_address) = start(link.clone());
    create(&reach(&[&first_address]), "db", 1).unwrap();
    reach(&[&first_address]).attach("db", &takeover(1)).unwrap();
    link.cut.store(true, Ordering::SeqCst);
    let (_second, second_address) = start(store);
    let active = reach(&[&second_address]);
    reconcile_as_nodes(&active);
    create(&active, "new", 1).unwrap();
    let Attachment { epoch, layout, .. } = active.attach("db", &takeover(2)).unwrap();

    let deposed = Managers::new(vec![first_address.clone()]);
    let as_it_knows = VolumeIdentity { id: layout.volume, epoch: 1 };
    let answers = [
        ("still the owner", deposed.attach_exactly("db", as_it_knows, &takeover(1)).err()),
        ("released", deposed.release(layout.volume, epoch).err()),
        ("no such name", deposed.delete("new", false).err()),
        ("no such volume", deposed.delete_exactly("new", layout.volume, false).err()),
    ];
    for (wrong, answer) in answers {
        assert!(matches!(answer, Some(CallError::Unreachable(_))), "{wrong}: {answer:?}");
    }
    reach(&[&first_address, &second_address]).delete("new", false).unwrap();
    assert_eq!(active.volumes().unwrap().len(), 1);
}

fn nodes_leave_a_manager_that_is_cut_off_from_its_store(store: Arc<dyn MetadataStore>) {
    let link = Link::to(store.clone());
    let (_first, first_address) = start(link.clone());
    hear_from_nodes(&reach(&[&first_address]));
    link.cut.store(true, Ordering::SeqCst);
    let (_second, second_address) = start(store);
    let nodes = reach(&[&first_address, &second_address]);
    wait_until(|| {
        hear_from_nodes(&nodes);
        reach(&[&second_address]).status().unwrap().nodes.up == 3
    });
}

fn back_up(store: &dyn MetadataStore) -> Vec<Entry> {
    [store.scan("head").unwrap(), store.scan("state/").unwrap()].concat()
}

fn restore(store: &dyn MetadataStore, backup: &[Entry]) {
    let commit = |ops| store.commit(&Transaction { guards: Vec::new(), ops }).unwrap().unwrap();
    commit(vec![Op::Clear("head".into()), Op::Clear("state/".into()), Op::Put("other".into(), Vec::new())]);
    commit(backup.iter().map(|entry| Op::Put(entry.key.clone(), entry.value.clone())).collect());
}

/// A manager that takes the seat at once, because it goes by the same name as the last.
fn start_as_the_only_one(store: &Arc<dyn MetadataStore>) -> (Server, Managers) {
    let (listener, address) = listen();
    let server = Server::start(listener, "only".into(), store.clone(), Policy::default(), None).unwrap();
    (server, reach(&[&address]))
}

fn a_record_that_is_damaged_missing_or_old_stops_the_manager(store: Arc<dyn MetadataStore>) {
    let (server, managers) = start_as_the_only_one(&store);
    create(&managers, "db", 1).unwrap();
    let old = back_up(&*store);
    managers.attach("db", &takeover(1)).unwrap();
    drop(server);
    let sound = back_up(&*store);
    for at in 0..sound.len() {
        let (mut flipped, mut missing, mut older) = (sound.clone(), sound.clone(), sound.clone());
        *flipped[at].value.last_mut().unwrap() ^= 1;
        missing.remove(at);
        older[at] = old[at].clone();
        for wrong in [flipped, missing, older].into_iter().filter(|wrong| *wrong != sound) {
            restore(&*store, &wrong);
            let (_server, managers) = start_as_the_only_one(&store);
            let ping = || managers.with_retry_for(Duration::ZERO).ping().expect_err(&sound[at].key);
            wait_until(|| ping().to_string().contains("the metadata is damaged"));
        }
    }
    restore(&*store, &sound);
    let (_server, managers) = start_as_the_only_one(&store);
    assert_eq!(managers.volumes().unwrap().len(), 1);
}

fn a_backup_that_a_node_has_shown_to_be_old_stays_refused(store: Arc<dyn MetadataStore>) {
    let (server, managers) = start_as_the_only_one(&store);
    hear_from_nodes(&managers);
    let backup = back_up(&*store);
    create(&managers, "db", 1).unwrap();
    let mut beat = heartbeat(2);
    beat.report.version = managers.node_spec(NodeId(2), WatchCursor::default()).unwrap().unwrap().1.version;
    drop(server);

    restore(&*store, &backup);
    let (server, managers) = start_as_the_only_one(&store);
    managers.heartbeat(&beat).unwrap();
    drop(server);
    // The next manager needs no node to tell it.
    let (_server, managers) = start_as_the_only_one(&store);
    assert!(matches!(managers.node_spec(NodeId(3), WatchCursor::default()), Err(CallError::Rejected(..))));
}

/// Bug 2725. Each decision has a stamp of its own, so another one in the cursor stands for the manager's earlier life.
fn a_node_that_has_seen_another_decision_of_the_same_revision_shows_the_metadata_to_be_old(
    store: Arc<dyn MetadataStore>,
) {
    let (_server, managers) = start_as_the_only_one(&store);
    let mut beat = heartbeat(2);
    let mut cursors = vec![WatchCursor::default()];
    for name in ["a", "b", "c"] {
        create(&managers, name, 1).unwrap();
        let (cursor, node_spec) = managers.node_spec(NodeId(2), *cursors.last().unwrap()).unwrap().unwrap();
        beat.report.version = node_spec.version;
        cursors.push(cursor);
    }
    managers.heartbeat(&beat).unwrap();
    managers.node_spec(NodeId(2), cursors[1]).unwrap().expect("an earlier cursor of this life is sound");

    let foreign = WatchCursor { revision: cursors[3].revision, ..cursors[2] };
    assert!(managers.node_spec(NodeId(2), foreign).unwrap().is_none());
    managers.heartbeat(&beat).unwrap();
    assert!(matches!(managers.node_spec(NodeId(3), WatchCursor::default()), Err(CallError::Rejected(..))));
}

#[test]
fn no_flipped_bit_in_the_file_changes_what_is_read() {
    let dir = TempDir::new_in("/dev/shm").unwrap();
    let (path, copy) = (dir.path().join("metadata"), dir.path().join("copy"));
    let store = Embedded::open(&path).unwrap();
    for value in 1..=3 {
        store
            .commit(&Transaction { guards: Vec::new(), ops: vec![Op::Put("key".into(), vec![value; 8])] })
            .unwrap();
    }
    // The file as a crash leaves it, and as a clean stop does.
    let crashed = std::fs::read(&path).unwrap();
    drop(store);
    for file in [crashed, std::fs::read(&path).unwrap()] {
        let bytes = (0..file.len()).filter(|&at| at < 320 || file[at] != 0 && at % 4096 < 96);
        // Each bit of byte 9 is a flag of redb's.
        for (at, bit) in bytes.map(|at| (at, at % 8)).chain((0..8).map(|bit| (9, bit))) {
            let mut damaged = file.clone();
            damaged[at] ^= 1 << bit;
            std::fs::write(&copy, damaged).unwrap();
            match std::panic::catch_unwind(|| Embedded::open(&copy)) {
                Ok(Ok(store)) => assert_eq!(store.get("key").unwrap().unwrap().value, [3; 8], "byte {at}"),
                Ok(Err(error)) => {
                    assert!(error.to_string().contains("parvol manager recover"), "byte {at}: {error}")
                }
                // The manager leaves that to a child process.
                Err(_) => {}
            }
        }
    }
}

fn an_attach_that_waits_for_confirmation_is_woken_by_it(store: Arc<dyn MetadataStore>) {
    const LONGEST_WAIT: Duration = Duration::from_secs(2);
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    create(&managers, "db", 1).unwrap();
    let attach = || {
        let start = Instant::now();
        (managers.with_retry_for(Duration::ZERO).attach("db", &takeover(rand::random())), start.elapsed())
    };
    let grow = || {
        hear_from_nodes(&managers);
        managers.resize("db", managers.volume("db").unwrap().summary.size + GIB).unwrap();
    };
    grow();
    let (answer, waited) = attach();
    assert!(matches!(answer, Err(CallError::TooEarly(_))) && waited >= LONGEST_WAIT, "{answer:?}");

    // Without the wake-up every attempt takes the whole wait. With it, only one on a busy machine does.
    wait_until(|| {
        let (answer, waited) = thread::scope(|scope| {
            let attaching = scope.spawn(attach);
            thread::sleep(LONGEST_WAIT / 10);
            reconcile_as_nodes(&managers);
            attaching.join().unwrap()
        });
        wait_until(|| attach().0.is_ok());
        grow();
        answer.is_ok() && waited < LONGEST_WAIT
    });
}

/// etcd answers "database space exceeded" to a transaction that it has applied, if its quota was reached
/// between its two checks. Writers that run side by side bring that about.
#[test]
fn a_transaction_at_etcds_quota_is_refused_only_if_it_had_no_effect() {
    let etcd = parvol_testbed::Etcd::start_with_flags(&["--quota-backend-bytes=20000000"]);
    let store = Etcd::new(&[etcd.urls()], "/test", None);
    wait_until(|| store.get("anything").is_ok());
    store.check_writable().unwrap();
    let fill = |key: String| {
        let mut revision = 0;
        loop {
            let ops = vec![Op::Put(key.clone(), revision.to_string().repeat(50_000).into())];
            match store.commit(&Transaction { guards: vec![(key.clone(), revision)], ops }) {
                Ok(next) => revision = next.unwrap(),
                Err(StoreError::Refused(_)) => break,
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(store.get(&key).unwrap().map_or(0, |entry| entry.revision), revision);
    };
    thread::scope(|scope| (0..32).for_each(|writer| _ = scope.spawn(move || fill(format!("k{writer}")))));
    wait_until(|| store.check_writable().is_err());
}

#[test]
fn a_transaction_goes_to_the_next_member_if_one_refuses_the_connection() {
    let etcd = parvol_testbed::Etcd::start(1);
    wait_until(|| Etcd::new(&[etcd.urls()], "/test", None).get("anything").is_ok());
    let dead = format!("http://127.0.0.1:{}", free_port());
    let transaction = Transaction { guards: vec![("a".into(), 0)], ops: vec![Op::Put("a".into(), vec![1])] };
    let commit = |endpoints: &[String]| Etcd::new(endpoints, "/test", None).commit(&transaction);
    assert!(matches!(commit(std::slice::from_ref(&dead)), Err(StoreError::Refused(_))));
    assert!(commit(&[dead, etcd.urls()]).unwrap().is_some());
}

/// Bug 807.
#[test]
fn of_takeovers_that_wait_for_nodes_the_later_wins_whichever_asks_first() {
    with_embedded(|store| {
        let (_server, address) = start(store);
        let managers = reach(&[&address]);
        hear_from_nodes(&managers);
        create(&managers, "db", 1).unwrap();
        reconcile_as_nodes(&managers);
        managers.resize("db", 20 * GIB).unwrap();
        let ask = |token| {
            managers.with_retry_for(Duration::ZERO).with_timeout(TIMEOUT).attach("db", &takeover(token))
        };
        assert!([1, 2].map(ask).iter().all(|answer| matches!(answer, Err(CallError::TooEarly(_)))));
        wait_until(|| {
            reconcile_as_nodes(&managers);
            assert!(ask(1).is_err(), "the earlier one has won");
            ask(2).is_ok()
        });
        assert!(matches!(ask(1), Err(CallError::Rejected(why, _)) if why.contains("began after this one")));
        ask(3).unwrap();
    });
}

/// Bug 1072. Empty metadata starts at the newest level, at which this node cannot work.
#[test]
fn a_node_of_the_version_before_shows_that_the_metadata_was_lost() {
    let dir = TempDir::new().unwrap();
    let (_server, address) = start(Arc::new(Embedded::open(&dir.path().join("metadata")).unwrap()));
    let managers = reach(&[&address]);
    assert!(managers.volumes().unwrap().is_empty());
    let mut beat = heartbeat(1);
    (beat.report.cluster, beat.report.program.levels.newest) = (Some(ClusterId(8)), Level::OLDEST);
    let report = |beat: &Heartbeat| {
        let (name, body) = (version_header::NAME, postcard::to_stdvec(beat).unwrap());
        let head = format!(
            "POST /v1/heartbeats HTTP/1.1\r\nhost: localhost\r\n{name}: 0.3.0 1-2\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let answer = late_requests::relay::send(&address, &[head.as_bytes(), &body].concat());
        assert!(answer.starts_with(b"HTTP/1.1 421"), "{}", String::from_utf8_lossy(&answer));
    };
    let is_noticed = |_| {
        report(&beat);
        managers.status().unwrap().problems.concat().contains("`parvol manager recover`")
    };
    assert!((0..3).any(is_noticed));
    // A new disk is still refused, for its level.
    beat.report.cluster = None;
    report(&beat);
}
