//! What a manager does when the nodes show that a machine or a disk may have been set back (C5, C8).

mod world;

use std::time::Duration;

use parvol_api::{Attach, HeartbeatReply, Owner, Rejection};
use parvol_manager::cluster::{Change, Survey};
use parvol_types::control::{Newest, Newness};
use parvol_types::limits::GIB;
use parvol_types::ownership::{OwnerQuery, SessionToken};
use parvol_types::set_back::{Holder, SetBack, Testimony};
use parvol_types::vouch::period_after;
use parvol_types::{BootId, Epoch, NodeId, Term, TimelineId};
use world::World;

const NODE: NodeId = NodeId(1);
const MANAGERS: BootId = BootId(1);
/// Each has the gateway of the volume with its name.
const GATEWAYS: [(&str, BootId); 2] = [("db", BootId(2)), ("other", BootId(3))];
const MOMENT: Duration = Duration::from_millis(1);

struct Rig {
    world: World,
    tokens: [Option<SessionToken>; 2],
}

impl Rig {
    /// Each call gives the same, so a second stands for a snapshot of the first. It comes with what a node holds then.
    fn new() -> (Self, Holder) {
        let mut world = World::new(3);
        world.cluster.set_machine(Some(MANAGERS));
        world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
        for (name, machine) in GATEWAYS {
            world.create(name, 1).unwrap();
            world.settle();
            let request =
                Attach { owner: Owner { name: name.into(), token: machine.0, process: None }, force: false };
            world.decide(|cluster, _| cluster.attach(name, &request)).unwrap();
        }
        let (mut rig, mut holder) = (Self { world, tokens: [None; 2] }, Holder::default());
        assert_eq!(rig.continues(None), [false; 2]);
        (0..3).for_each(|_| rig.report(&mut holder, None));
        assert_eq!(rig.continues(None), [true; 2]);
        (rig, holder)
    }

    fn report(&mut self, holder: &mut Holder, set_back: Option<SetBack>) {
        let world = &mut self.world;
        world.now = world.now + MOMENT;
        let mut beat = world.heartbeat(NODE);
        beat.report.testimonies = vec![Testimony { node: NODE, set_back, manager: holder.show(world.now) }];
        let HeartbeatReply::Current(Some(cookie)) = world.cluster.hear(world.now, beat) else {
            panic!("no cookie")
        };
        holder.take(world.now, cookie);
    }

    /// Whether each gateway's next query continues its session. The first passes on the testimony.
    fn continues(&mut self, mut testimony: Option<Testimony>) -> [bool; 2] {
        let World { cluster, now, .. } = &mut self.world;
        [0, 1].map(|at| {
            let volume = cluster.lookup(GATEWAYS[at].0).unwrap();
            let query = OwnerQuery {
                epoch: cluster.attachment(*now, volume).unwrap().epoch,
                token: self.tokens[at],
                machine: Some(GATEWAYS[at].1),
                testimonies: Vec::from_iter(testimony.take()),
                ..OwnerQuery::default()
            };
            let reply = cluster.answer_owner(*now, volume, &query).unwrap();
            self.tokens[at] = Some(reply.token);
            reply.is_continued
        })
    }
}

#[test]
fn a_manager_that_is_shown_a_cookie_of_another_life_ends_every_session_once() {
    let ((mut first, mut holder), (mut second, _)) = (Rig::new(), Rig::new());
    first.report(&mut holder, None);
    second.world.now = second.world.now + MOMENT;
    let passed_on = Testimony { node: NODE, set_back: None, manager: holder.show(first.world.now) };
    assert_eq!(first.continues(Some(passed_on)), [true; 2]);
    assert_eq!(second.continues(Some(passed_on)), [false, true], "a gateway ends only its own session");
    for continues in [false, true] {
        second.report(&mut holder, None);
        assert_eq!(second.continues(None), [continues; 2]);
    }
}

#[test]
fn a_nodes_set_back_ends_the_sessions_that_its_machine_has_a_side_of() {
    for (machine, continues) in [(MANAGERS, [false; 2]), (BootId(2), [false, true]), (BootId(4), [true; 2])] {
        let (mut rig, mut holder) = Rig::new();
        for number in [5, 6] {
            let set_back = Some(SetBack { machine, number });
            let passed_on = Some(Testimony { node: NODE, set_back, manager: None });
            assert_eq!(rig.continues(passed_on), [continues[0], true]);
            rig.report(&mut holder, set_back);
            assert_eq!(rig.continues(None), continues);
            rig.report(&mut holder, set_back);
            assert_eq!(rig.continues(passed_on), [true; 2], "it has been acted on");
        }
    }
}

/// Bug 280.
#[test]
fn a_manager_that_has_been_set_back_confirms_no_new_node() {
    for is_set_back in [false, true] {
        let (mut world, mut holder) = (World::new(3), Holder::default());
        world.create("db", 1).unwrap();
        for _ in 0..2 {
            world.now = world.now + Duration::from_secs(1);
            let mut beat = world.heartbeat(NodeId(2));
            beat.report.testimonies =
                vec![Testimony { node: NodeId(2), set_back: None, manager: holder.show(world.now) }];
            let HeartbeatReply::Current(Some(cookie)) = world.cluster.hear(world.now, beat) else {
                panic!("no cookie")
            };
            holder.take(world.now, cookie);
        }
        let peers_clock = world.now + Duration::from_secs(if is_set_back { 10 } else { 0 });
        let mut beat = world.heartbeat(NODE);
        beat.report.newness = Newness::Contact(7);
        beat.report.testimonies =
            vec![Testimony { node: NodeId(2), set_back: None, manager: holder.show(peers_clock) }];
        world.cluster.hear(world.now, beat);
        assert_eq!(world.cluster.node_spec(NODE, 0).unwrap().is_first, !is_set_back);
    }
}

/// Bug 282.
#[test]
fn a_chunks_floor_follows_the_period_of_its_leader() {
    let next = period_after(Term(1));
    for (term, leads, floor) in [
        (Term(5), true, Term(0)),
        (next.next(), false, Term(0)),
        (Term(1 << 58), true, Term(0)),
        (next.next(), true, next),
    ] {
        let mut world = World::new(3);
        world.create("db", 1).unwrap();
        world.settle();
        let mut beats = [1, 2, 3].map(|id| world.heartbeat(NodeId(id))).into_iter();
        let mut beat = beats.find(|it| it.report.replicas[0].leading.is_some() == leads).unwrap();
        beat.report.replicas[0].term = term;
        world.cluster.hear(world.now, beat);
        world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
        assert_eq!(world.cluster.node_spec(NODE, 0).unwrap().assignments[0].floor, floor);
        assert!(world.cluster.repair(world.now).is_empty());
    }
}

/// No cookie or clock shows this restore, so the token alone must.
#[test]
fn a_gateway_that_shows_a_token_again_begins_a_new_session() {
    let (mut rig, _) = Rig::new();
    let in_the_snapshot = rig.tokens[0];
    assert_eq!(rig.continues(None), [true; 2]);
    rig.tokens[0] = in_the_snapshot;
    assert_eq!(rig.continues(None), [false, true]);
}

/// Bug 849.
#[test]
fn a_node_is_new_again_as_soon_as_its_last_volume_is_deleted() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    assert!(!world.cluster.node_spec(NODE, 0).unwrap().is_first);
    let deleted = parvol_manager::cluster::Change::Deleted(world.cluster.lookup("db").unwrap(), 0);
    world.decide(|_, _| Ok(vec![deleted])).unwrap();
    world.create("db", 1).unwrap();
    assert!(world.cluster.node_spec(NODE, 0).unwrap().is_first);
}

/// Bug 983. An idle owner would otherwise never show the leader a write that only the lost voter holds.
#[test]
fn the_owner_is_told_once_to_check_a_chunk_that_a_reader_has_chunks_to_check() {
    let (Rig { mut world, .. }, _) = Rig::new();
    let volume = world.cluster.lookup("db").unwrap();
    let query = OwnerQuery { epoch: world.cluster.latest_epoch(volume).unwrap(), ..OwnerQuery::default() };
    let to_check =
        |world: &mut World| world.cluster.answer_owner(world.now, volume, &query).unwrap().leaderless;
    assert!(to_check(&mut world).is_empty());
    world.cluster.floors(world.now, volume, &[0, 7]).unwrap();
    assert_eq!(to_check(&mut world), [0]);
    assert!(to_check(&mut world).is_empty());
}

/// An attachment has fenced a majority of chunk 0, and a new manager hears a majority of it before it attaches.
#[test]
fn metadata_that_has_forgotten_an_attachment_allows_no_takeover_without_force() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    world.restart_manager();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
    let request = Attach { owner: Owner { name: "bob".into(), token: 2, process: None }, force: false };
    let mut attach_after_report = |node, epoch| {
        let mut beat = world.heartbeat(NodeId(node));
        beat.report.replicas[0].newest = Newest { epoch, volume_bytes: 10 * GIB, ..Newest::default() };
        world.cluster.hear(world.now, beat);
        world.cluster.attach("db", &request)
    };
    // Node 1 has missed the fence, and no node has had a later node spec than the metadata knows.
    assert_eq!(attach_after_report(1, Epoch::default()), Err(Rejection::Unconfirmed));
    assert!(matches!(attach_after_report(2, Epoch::new(1)), Err(Rejection::Owned { .. })));
}

/// Bug 2725. The two lives make the same decisions, for different callers.
#[test]
fn a_resumed_manager_repeats_neither_an_epoch_nor_a_volumes_id() {
    let [first, second] = [1, 2].map(|stamp| {
        let mut world = Rig::new().0.world;
        world.cluster.set_stamp(stamp << 8);
        let request = Attach { owner: Owner { name: "next".into(), token: 7, process: None }, force: true };
        world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
        let epoch = world.cluster.epoch_of(world.cluster.lookup("db").unwrap(), &request.owner).unwrap();
        world.create("new", 1).unwrap();
        (epoch.unwrap(), world.cluster.lookup("new").unwrap())
    });
    assert_eq!(first.0.number, second.0.number);
    assert!(first.0 != second.0 && first.1 != second.1, "{first:?} and {second:?}");
}

/// Bug 2729. The image is from before an attachment.
#[test]
fn a_resumed_manager_takes_no_volume_for_unowned_until_its_nodes_have_shown_their_stamps() {
    let [mut first, mut second] = [(); 2].map(|()| Rig::new().0.world);
    let show = |world: &mut World, node, (version, stamp)| {
        world.cluster.check_stamp(world.now, NodeId(node), version, stamp);
    };
    let last_spec = |world: &World| (world.cluster.version(), world.cluster.stamp());
    let mut asked = Vec::new();
    for world in [&mut first, &mut second] {
        assert_eq!(world.cluster.ask_for_stamps("db"), None, "it has an owner");
        let id = world.cluster.lookup("db").unwrap();
        world.decide(|cluster, _| Ok(cluster.release(id, cluster.latest_epoch(id).unwrap()))).unwrap();
        let spec = last_spec(world);
        (1..=3).for_each(|node| show(world, node, spec));
        world.now = world.now + MOMENT;
        asked.push((world.now, world.cluster.ask_for_stamps("db").unwrap()));
    }
    let check = |world: &World| world.cluster.check_stamps_since(world.now, asked[0].0, asked[0].1);
    let spec = last_spec(&first);
    for node in [1, 2] {
        assert_eq!(check(&first), Err(Rejection::Unconfirmed));
        show(&mut first, node, spec);
    }
    assert_eq!(check(&first), Ok(()));

    let request = Attach { owner: Owner { name: "next".into(), token: 7, process: None }, force: false };
    first.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
    (1..=3).for_each(|node| show(&mut second, node, last_spec(&first)));
    assert_eq!(check(&second), Err(Rejection::Unconfirmed));
}

/// Bug 2725. The report has the revision of the change, from the first life, and a cookie of that life.
#[test]
fn a_resumed_manager_takes_no_report_for_proof_before_it_has_seen_the_nodes_stamp() {
    let ((mut first, mut holder), (mut second, _)) = (Rig::new(), Rig::new());
    let volume = second.world.cluster.lookup("db").unwrap();
    let show_stamp = |world: &mut World| {
        world.cluster.check_stamp(world.now, NODE, world.cluster.version(), world.cluster.stamp());
    };
    let is_stored = |world: &World| {
        world.cluster.check_stored(world.now, volume, world.cluster.revision_to_store(volume)).is_ok()
    };
    second.world.node(2).up = false;
    let mut behind = second.world.heartbeat(NodeId(2));
    behind.report.version.revision = 1;
    second.world.cluster.hear(second.world.now, behind);
    [1, 3].into_iter().for_each(|id| second.world.reconcile(NodeId(id)));
    [1, 3].into_iter().for_each(|id| second.world.report(NodeId(id)));
    show_stamp(&mut second.world);
    assert!(is_stored(&second.world));

    (0..3).for_each(|_| first.report(&mut holder, None));
    second.report(&mut holder, None);
    assert!(!is_stored(&second.world));
    show_stamp(&mut second.world);
    assert!(is_stored(&second.world));
}

/// Bug 2725. No node has been sent the deletion, and their versions are within the metadata's.
#[test]
fn a_recovery_keeps_a_volume_that_only_outdated_metadata_has_deleted() {
    let mut world = Rig::new().0.world;
    world.settle();
    let mut survey = Survey::default();
    for id in [1, 2, 3].map(NodeId) {
        survey.insert(world.nodes[&id].location.clone(), world.inventory(id));
    }
    world.decide(|cluster, _| cluster.delete_seen("db", Default::default(), true)).unwrap();
    let is_kept = |world: &World, survey: &Survey| {
        let changes = survey.rebuild(TimelineId(10), Some(&world.cluster), false).unwrap().changes;
        !changes.iter().any(|it| matches!(it, Change::Deleted(..)))
    };
    assert!(!is_kept(&world, &survey));
    world.decide(|_, _| Ok(vec![Change::Outdated(NODE)])).unwrap();
    assert!(is_kept(&world, &survey));

    // Here the metadata is from a backup, and the holders have only missed the deletion.
    let mut later = world.inventory(NODE);
    (later.report.version.revision, later.report.replicas) = (u32::MAX.into(), Vec::new());
    survey.insert(world.nodes[&NODE].location.clone(), later);
    assert!(!is_kept(&world, &survey));
}
