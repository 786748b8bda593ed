//! What keeps the managers' requests few and short: batches, and answers that leave out what the caller has.

use std::time::SystemTime;

use std::sync::atomic::AtomicUsize;

use parvol_api::layout_follower::LayoutFollower;
use parvol_api::server_link::{NodeLink, NodeSpecPoll, ServerLink};
use parvol_api::{AdminState, GatewayReport, GatewayState, HeartbeatReply};
use parvol_tls::{Authority, Credential, Role, Terms};
use parvol_types::ClusterId;
use parvol_types::limits::SERVER_DISKS;
use parvol_types::ownership::OwnerQuery;

use super::*;

fn embedded() -> (TempDir, Arc<Embedded>) {
    let dir = TempDir::new().unwrap();
    let store = Embedded::open(&dir.path().join("metadata")).unwrap();
    (dir, Arc::new(store))
}

#[test]
fn each_node_of_a_batch_gets_the_answer_that_it_would_get_alone() {
    let (_dir, store) = embedded();
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    hear_from_nodes(&managers);
    let (behind, mut foreign, unknown) =
        (Heartbeat { since: Some(7), ..heartbeat(2) }, heartbeat(3), heartbeat(4));
    create(&managers, "db", 1).unwrap();
    foreign.report.cluster = Some(ClusterId(7));
    let beats = [heartbeat(1), behind, foreign, unknown];
    let (current, resend) = (HeartbeatReply::Current(None), HeartbeatReply::Resend);
    assert_eq!(managers.heartbeats(&beats), Ok(vec![Some(current), Some(resend), None, None]));

    let server = ServerLink::new();
    let links = beats.each_ref().map(|beat| (server.join(managers.clone()), beat));
    let replies = thread::scope(|scope| {
        links.each_ref().map(|(link, beat)| scope.spawn(|| link.heartbeat(beat))).map(|it| it.join().unwrap())
    });
    let refusal = managers.heartbeat(&beats[2]).unwrap_err();
    assert_eq!(replies, [Ok(current), Ok(resend), Err(refusal), Ok(current)]);

    let [known, unknown] = thread::scope(|scope| {
        let ask = |(link, id): (usize, u32)| {
            let link = &links[link].0;
            scope.spawn(move || link.node_spec(NodeId(id), WatchCursor::default()))
        };
        [(0, 1), (1, 99)].map(ask).map(|it| it.join().unwrap())
    });
    assert_eq!(known.unwrap().unwrap().1.disk, beats[0].report.disk);
    assert!(matches!(unknown, Err(CallError::NotFound(_))), "{unknown:?}");
    for count in [0, SERVER_DISKS + 1] {
        assert!(matches!(managers.heartbeats(&vec![heartbeat(1); count]), Err(CallError::Rejected(..))));
    }
}

#[test]
fn a_node_with_a_revoked_credential_silences_no_other_node_of_its_server() {
    let (dir, store) = embedded();
    let authority = Authority::create(&dir.path().join("authority")).unwrap();
    let issue = |name: &str, role| {
        let terms = Terms { role, name: None, hosts: Vec::new(), expires: SystemTime::now() + 60 * TIMEOUT };
        authority.issue(&terms, &dir.path().join(name)).unwrap();
        Credential::load(&dir.path().join(name)).unwrap()
    };
    let old = issue("old", Role::Node([1, 2].map(NodeId).into()));
    let new = issue("new", Role::Node([NodeId(2)].into()));
    let (own, (listener, address)) = (issue("manager", Role::Manager), listen());
    own.revocations().extend(&[old.id().unwrap()]);
    let _server = Server::start(listener, address.clone(), store, Policy::default(), Some(own)).unwrap();
    let (server, managers) = (ServerLink::new(), Managers::new(vec![address]).with_timeout(TIMEOUT));
    let [left_out, renewed] = [old, new].map(|it| server.join(managers.with_credential(Some(it))));
    wait_until(|| renewed.managers().heartbeat(&heartbeat(2)).is_ok());

    let report = |link: &NodeLink, id| link.heartbeat(&heartbeat(id)).map(drop);
    let poll = |link: &NodeLink, id| link.node_spec(NodeId(id), WatchCursor::default()).map(drop);
    for call in [report, poll].repeat(20) {
        let [refused, granted] = thread::scope(|scope| {
            let calls = [(&left_out, 1), (&renewed, 2)].map(|(link, id)| scope.spawn(move || call(link, id)));
            calls.map(|it| it.join().unwrap())
        });
        assert_eq!((refused.is_err(), granted), (true, Ok(())));
    }
}

#[test]
fn a_shared_poll_ends_with_news_for_just_the_node_concerned() {
    let (_dir, store) = embedded();
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    hear_from_nodes(&managers);
    let first = |id| (NodeId(id), managers.node_spec(NodeId(id), WatchCursor::default()).unwrap().unwrap().0);
    let mut poll = NodeSpecPoll { seen: (1..=3).map(first).collect(), wait: Duration::ZERO };
    assert_eq!(managers.node_specs(&poll), Ok(vec![None; 3]));
    poll.wait = TIMEOUT;
    let specs = thread::scope(|scope| {
        scope.spawn(|| managers.set_admin_state(NodeId(2), AdminState::Drain).unwrap());
        let mut answers = std::iter::repeat_with(|| managers.node_specs(&poll).unwrap()).take(12);
        answers.find(|specs| specs.iter().any(Option::is_some)).unwrap()
    });
    let disks = Vec::from_iter(specs.into_iter().map(|it| Some(it?.1.disk)));
    assert_eq!(disks, [None, Some(heartbeat(2).report.disk), None]);
}

#[test]
fn a_new_manager_names_every_replica_only_to_a_node_that_is_behind() {
    let (_dir, store) = embedded();
    let (first, address) = start(store.clone());
    let managers = reach(&[&address]);
    create(&managers, "early", 2).unwrap();
    let (behind, earlier) = managers.node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap();
    create(&managers, "late", 3).unwrap();
    let (current, last) = managers.node_spec(NodeId(1), WatchCursor::default()).unwrap().unwrap();
    drop(first);

    let (_second, address) = start(store);
    let managers = reach(&[&address]);
    let assignments = |seen, stored| {
        let mut beat = heartbeat(1);
        beat.report.version = stored;
        managers.heartbeat(&beat).unwrap();
        let (_, spec) = managers.node_spec(NodeId(1), seen).unwrap().unwrap();
        assert_eq!((spec.version.revision, spec.ancestor), (last.version.revision + 1, last.version));
        spec.assignments.len()
    };
    assert_eq!(assignments(current, last.version), 0);
    assert_eq!(assignments(behind, earlier.version), 5);
    assert_eq!(assignments(current, earlier.version), 5, "it may have refused the last orders");
    assert_eq!(assignments(WatchCursor::default(), last.version), 5, "it has restarted");
}

#[test]
fn a_layout_put_together_from_changes_is_the_whole_one() {
    let (_dir, store) = embedded();
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    create(&managers, "db", 12).unwrap();
    let first = managers.attach("db", &takeover(1)).unwrap();
    let (volume, epoch) = (first.layout.volume, first.epoch);
    let whole = || managers.layout(volume, WatchCursor::default()).unwrap().unwrap();
    let mut follower = LayoutFollower::new(volume);
    let mut follow_until = |has_happened: &dyn Fn(&Attachment) -> bool| {
        let agrees = || Ok(follower.next(&managers)?.is_some_and(|it| has_happened(it) && *it == whole().1));
        wait_within(TIMEOUT, "the follower has the whole layout", agrees).unwrap();
    };
    follow_until(&|_| true);

    let term = parvol_types::vouch::terms_of(epoch).start;
    for chunk in [7, 2] {
        let (seen, _) = whole();
        managers
            .query_as_owner(volume, &OwnerQuery { epoch, floors: vec![(chunk, term)], ..Default::default() })
            .unwrap();
        follow_until(&|it| it.layout.floors.contains(&(chunk, term)));
        let edition = managers.edition(volume, seen, Some(12 * GIB)).unwrap().unwrap();
        assert_eq!((edition.changed, edition.attachment.layout.chunks.len()), (Some(vec![chunk]), 1));
        assert_eq!(managers.layout(volume, seen).unwrap().unwrap().1.layout.chunks.len(), 12);
    }

    hear_from_nodes(&managers);
    managers.resize("db", 14 * GIB).unwrap();
    follow_until(&|it| it.layout.chunks.len() == 12);
    wait_until(|| (reconcile_as_nodes(&managers), whole().1.layout.chunks.len() == 14).1);
    follow_until(&|it| it.layout.chunks.len() == 14);

    let mut moved = heartbeat(1);
    managers.heartbeat(&Heartbeat { is_last: true, ..moved.clone() }).unwrap();
    moved.location.address.set_port(9);
    managers.heartbeat(&moved).unwrap();
    follow_until(&|it| it.layout.nodes[0].address.port() == 9);

    managers.attach("db", &takeover(2)).unwrap();
    follow_until(&|it| it.epoch > epoch);
}

#[test]
fn a_report_that_comes_with_a_query_counts() {
    let (_dir, store) = embedded();
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    create(&managers, "db", 1).unwrap();
    let Attachment { epoch, layout, .. } = managers.attach("db", &takeover(1)).unwrap();
    let report = GatewayReport { epoch, broken: true, ..Default::default() };
    let query = OwnerQuery { epoch, ..Default::default() };
    assert_eq!(managers.query_and_report(layout.volume, &query, Some(&report)).unwrap().0.epoch, epoch);
    assert_eq!(managers.volume("db").unwrap().summary.gateway, Some(GatewayState::Broken));
}

#[test]
fn a_report_whose_query_is_slow_does_not_replace_a_later_one() {
    let (_dir, store) = embedded();
    let store = Link::to(store);
    let (_server, address) = start(store.clone());
    let managers = reach(&[&address]).with_timeout(TIMEOUT);
    create(&managers, "db", 1).unwrap();
    let Attachment { epoch, layout, .. } = managers.attach("db", &takeover(1)).unwrap();
    let [earlier, later] = [false, true].map(|broken| GatewayReport { epoch, broken, ..Default::default() });
    let reporter = managers.clone();
    let report_later = move || _ = reporter.report(layout.volume, &later).unwrap();
    *store.before_next_commit.lock().unwrap() = Some(Box::new(report_later));
    let floors = vec![(0, parvol_types::vouch::terms_of(epoch).start)];
    let query = OwnerQuery { epoch, floors, ..Default::default() };
    managers.query_and_report(layout.volume, &query, Some(&earlier)).unwrap();
    assert_eq!(managers.volume("db").unwrap().summary.gateway, Some(GatewayState::Broken));
}

/// Its records take longer to read than a standby waits for the answer to a challenge.
struct Large {
    store: Arc<Embedded>,
    scans: AtomicUsize,
}

impl MetadataStore for Large {
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        self.store.get(key)
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        self.scans.fetch_add(1, Ordering::SeqCst);
        thread::sleep(Duration::from_secs(4));
        self.store.scan(prefix)
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        self.store.commit(transaction)
    }
}

#[test]
fn a_manager_is_not_deposed_while_it_loads_the_metadata() {
    let (_dir, store) = embedded();
    let store = Arc::new(Large { store, scans: AtomicUsize::new(0) });
    let [(_one, first), (_other, second)] = [(); 2].map(|()| start(store.clone()));
    assert_eq!(reach(&[&first, &second]).ping(), Ok(()));
    assert_eq!(store.scans.load(Ordering::SeqCst), 1);
}
