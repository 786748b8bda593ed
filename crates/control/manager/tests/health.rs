//! C18: what each view says, for each combination of reports.

mod world;

use std::time::Duration;

use parvol_api::{
    AdminState, Attach, GatewayReport, Health, Heartbeat, NodeState, Obstacle, Owner, Rejection,
};
use parvol_manager::metrics::Page;
use parvol_types::NodeId;
use parvol_types::limits::GIB;
use parvol_types::meters::VolumeMeters;
use serde_json::json;
use world::{REPAIR_WAIT, World};

const SECOND: Duration = Duration::from_secs(1);

fn with_volume(nodes: u32, chunks: u64) -> World {
    let mut world = World::new(nodes);
    world.create("db", chunks).unwrap();
    world.settle();
    world
}

fn attached(nodes: u32, chunks: u64) -> World {
    let mut world = with_volume(nodes, chunks);
    let request = Attach { owner: Owner { name: "sql-1".into(), token: 1, process: None }, force: false };
    world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
    report_for(&mut world, 1, |_| VolumeMeters::default());
    world
}

/// The owner reports each second. `meters` is given how long it has done so.
fn report_for(world: &mut World, seconds: u32, meters: impl Fn(Duration) -> VolumeMeters) {
    let id = world.cluster.lookup("db").unwrap();
    for second in 1..=seconds {
        world.pass(SECOND);
        let (epoch, uptime) = (world.cluster.latest_epoch(id).unwrap(), world.now - Default::default());
        let report = GatewayReport {
            epoch,
            pid: None,
            program: None,
            uptime,
            broken: false,
            meters: meters(second * SECOND),
        };
        assert!(world.cluster.hear_gateway(world.now, id, &report));
    }
}

fn waiting(oldest_wait: Duration) -> VolumeMeters {
    VolumeMeters { oldest_wait, ..VolumeMeters::default() }
}

/// Every view must give this health, and the status these words.
#[track_caller]
fn assert_health(world: &World, health: Health, words: &str) {
    let (status, volume) = (world.status(), world.cluster.volume_view(world.now, "db").unwrap().summary);
    let listed = world.cluster.volume_summaries(world.now).remove(0);
    assert_eq!([status.health, volume.health, listed.health], [health; 3], "{:?}", status.problems);
    assert!(status.problems.concat().contains(words), "{:?}", status.problems);
    assert!(
        status.problems.starts_with(&volume.problems) && volume.problems.is_empty() == (health == Health::Ok)
    );
}

#[test]
fn a_request_that_makes_no_progress_is_a_stall_and_a_long_queue_that_moves_is_not() {
    let mut world = attached(3, 2);
    report_for(&mut world, 10, |_| waiting(5 * SECOND));
    assert_health(&world, Health::Degraded, "is slow");
    report_for(&mut world, 3, waiting);
    assert_health(&world, Health::Unavailable, "Volume db is stalled: a request has waited 3s");
    report_for(&mut world, 1, |_| VolumeMeters::default());
    assert_health(&world, Health::Ok, "");
}

#[test]
fn requests_that_time_out_are_not_ok() {
    let mut world = attached(3, 2);
    let failed = |_| VolumeMeters { failures: 1, ..VolumeMeters::default() };
    report_for(&mut world, 3, failed);
    assert_health(&world, Health::Degraded, "or time out");
    report_for(&mut world, 1, failed);
    assert_health(&world, Health::Ok, "");
    report_for(&mut world, 3, |time| VolumeMeters {
        failures: 1 + time.as_secs(),
        ..VolumeMeters::default()
    });
    assert_health(&world, Health::Unavailable, "keep failing");

    // Among requests that succeed, a failure every other second is no ill health, and one every second is.
    for (every, health) in [(2, Health::Ok), (1, Health::Degraded)] {
        let mut world = attached(3, 2);
        report_for(&mut world, 8, |time| {
            let mut meters = VolumeMeters { failures: time.as_secs() / every, ..VolumeMeters::default() };
            (0..10 * time.as_secs()).for_each(|_| meters.writes.record(SECOND / 100));
            meters
        });
        assert_health(&world, health, "");
    }
}

#[test]
fn an_earlier_owner_does_not_speak_for_a_silent_one() {
    let mut world = attached(3, 2);
    let id = world.cluster.lookup("db").unwrap();
    let earlier =
        GatewayReport { epoch: world.cluster.latest_epoch(id).unwrap(), ..GatewayReport::default() };
    let request = Attach { owner: Owner { name: "sql-2".into(), token: 2, process: None }, force: true };
    world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
    assert!(!world.cluster.hear_gateway(world.now, id, &earlier));
    assert_health(&world, Health::Unknown, "The owner of volume db (sql-2) has not reported");
}

#[test]
fn nodes_that_only_the_manager_misses_are_unknown_and_not_down() {
    let mut world = with_volume(3, 3);
    let state = |world: &World| world.cluster.node_view(world.now, NodeId(1)).unwrap().state;
    for id in 1..=3 {
        world.node(id).cut_off = true;
        world.pass(5 * SECOND);
        assert_health(&world, Health::Unknown, "unknown state");
        let status = world.status();
        assert_eq!((state(&world), status.nodes.down, status.chunks.leaderless), (NodeState::Unknown, 0, 0));
    }
    (world.node(2).cut_off, world.node(3).cut_off, world.node(1).up) = (false, false, false);
    world.pass(SECOND);
    assert_health(&world, Health::Degraded, "Node 1 has been down");
    assert_eq!(state(&world), NodeState::Down);
}

#[test]
fn only_the_gateway_can_tell_a_dead_majority_from_one_across_a_partition() {
    let mut world = attached(6, 8);
    let (id, last) = (world.cluster.lookup("db").unwrap(), world.chunks("db").remove(7).replicas);
    assert_eq!(world.cluster.unseen_chunk(world.now, id), None);
    (world.node(last[0].0).up, world.node(last[1].0).up) = (false, false);
    report_for(&mut world, 5, |_| VolumeMeters::default());
    assert_health(&world, Health::Unknown, "unknown state");
    let unseen = world.cluster.unseen_chunk(world.now, id).unwrap();
    assert_eq!(world.chunks("db")[unseen as usize].health, Health::Unknown);
    report_for(&mut world, 3, waiting);
    assert_health(&world, Health::Unavailable, "stalled without a majority");
}

#[test]
fn a_node_that_is_nearly_full_is_a_warning_and_one_that_is_full_is_not_ok() {
    let mut world = with_volume(3, 1);
    for (percent, warnings, health) in [(70, 0, Health::Ok), (14, 3, Health::Ok), (12, 0, Health::Degraded)] {
        assert!(world.write("db", 0, percent * 40 * GIB));
        world.settle();
        assert_health(&world, health, "");
        assert_eq!(world.status().warnings.len(), warnings);
    }
}

#[test]
fn a_slow_node_is_named_in_a_warning_until_it_recovers() {
    let mut world = with_volume(3, 1);
    let mut beat = world.heartbeat(NodeId(2));
    beat.report.slowness = Some(parvol_types::control::Slowness::Disk);
    world.cluster.hear(world.now, beat);
    assert_health(&world, Health::Ok, "");
    let warnings = world.status().warnings.concat();
    assert!(warnings.starts_with("Node 2 is slow and avoids leading: its disk"), "{warnings}");
    world.pass(2 * SECOND);
    assert!(world.status().warnings.is_empty());
}

#[test]
fn a_repair_that_cannot_finish_says_why() {
    let blocked = |world: &mut World, words: &str| {
        world.pass(REPAIR_WAIT);
        let problems = world.status().problems.concat();
        assert!(problems.contains(words) && !problems.contains("elsewhere"), "{problems}");
        world.cluster.backlog(world.now).blocked
    };
    let mut world = with_volume(3, 4);
    world.node(1).up = false;
    assert_eq!(blocked(&mut world, "no other node can take"), Some(Obstacle::NoEligibleNode));

    let mut world = with_volume(4, 4);
    (world.node(1).up, world.node(2).full) = (false, true);
    assert_eq!(blocked(&mut world, "no room"), Some(Obstacle::NoRoom));

    // Each of the four nodes is 78% used, so no one is full and three cannot hold everything.
    let mut world = with_volume(4, 4);
    (0..4).for_each(|chunk| assert!(world.write("db", chunk, 1040 * GIB)));
    world.node(1).up = false;
    assert_eq!(blocked(&mut world, "no room"), Some(Obstacle::NoRoom));

    let mut world = with_volume(6, 1);
    let replicas = world.chunks("db").remove(0).replicas;
    (world.node(replicas[0].0).up, world.node(replicas[1].0).up) = (false, false);
    assert_eq!(blocked(&mut world, "no majority"), Some(Obstacle::NoMajority));
}

#[test]
fn names_are_escaped_as_they_are_decoded_and_bounded() {
    let mut world = with_volume(3, 1);
    let attach = |name: String| {
        serde_json::from_value::<Attach>(json!({ "owner": { "name": name, "token": 1 }, "force": true }))
            .unwrap()
    };
    world.decide(|cluster, _| cluster.attach("db", &attach("\x1b[2J\nok".into()))).unwrap();
    assert_health(&world, Health::Unknown, r"(\u{1b}[2J\nok)");
    assert_eq!(world.cluster.attach("db", &attach("\x1b".repeat(100))), Err(Rejection::BadOwner));

    let mut beat = world::heartbeat(NodeId(9), world::location(9, None), GIB.into());
    (beat.location.host, beat.location.rack) = ("a\rb".into(), Some("c\u{202e}d".into()));
    beat = postcard::from_bytes(&postcard::to_stdvec(&beat).unwrap()).unwrap();
    assert_eq!((&*beat.location.host, beat.location.rack.as_deref()), (r"a\rb", Some(r"c\u{202e}d")));

    let missing = world.cluster.lookup(&"\x07".repeat(10_000)).unwrap_err().to_string();
    assert!(missing.len() < 300 && !missing.contains('\x07'), "{missing}");
    let page =
        Page { gateways: vec![("a\"} 1\nb".into(), VolumeMeters::default())], ..Page::default() }.render();
    assert!(page.contains(r#"{volume="a\"} 1\nb"} 0"#), "{page}");
}

#[test]
fn a_growth_that_waits_for_confirmation_does_not_make_a_volume_unavailable() {
    let mut world = World::new(6);
    world.create("db", 1).unwrap();
    world.settle();
    let chunk = world.chunks("db").swap_remove(0);
    let followers = chunk.replicas.iter().filter(|&&node| Some(node) != chunk.leader);
    followers.for_each(|node| world.node(node.0).cut_off = true);
    world.pass(Duration::from_secs(10));
    world.decide(|cluster, now| cluster.resize(now, "db", 20 << 30)).unwrap();
    world.pass(Duration::from_secs(10));
    let status = world.status();
    assert_eq!((status.health, status.chunks.leaderless), (Health::Degraded, 0), "{:?}", status.problems);
    assert!(status.problems[0].contains("keeps its old size"), "{:?}", status.problems);
}

/// Bug 2744.
#[test]
fn a_run_that_goes_on_reporting_after_its_shutdown_is_up_again() {
    let mut world = with_volume(3, 3);
    let last = Heartbeat { is_last: true, ..world.heartbeat(NodeId(1)) };
    world.cluster.hear(world.now, last);
    world.report(NodeId(1));
    assert_eq!(world.status().nodes.up, 2, "the last report may have overtaken this one");
    world.pass(5 * SECOND);
    assert_eq!((world.status().nodes.up, world.status().health), (3, Health::Ok));
}

#[test]
fn a_node_that_shut_down_and_runs_again_without_a_manager_is_unknown() {
    let mut world = with_volume(3, 3);
    let last = Heartbeat { is_last: true, ..world.heartbeat(NodeId(1)) };
    world.cluster.hear(world.now, last);
    assert_eq!(world.status().nodes.up, 2);
    world.node(1).cut_off = true;
    world.pass(5 * SECOND);
    assert_health(&world, Health::Unknown, "Node 1 has not reported");
}

#[test]
fn a_chunk_that_waits_for_trust_says_so_also_after_a_second_new_disk() {
    let mut world = with_volume(3, 1);
    world.copying = false;
    for _ in 0..2 {
        world.wipe(1);
        world.pass(SECOND);
    }
    world.node(3).untrusted = true;
    world.pass(SECOND);
    assert_health(&world, Health::Unavailable, "parvol node trust --without 1");
    assert_eq!(json!(world.status().waiting), json!([{ "node": 1, "chunks": 1, "untrusted": [3] }]));
}

#[test]
fn a_chunk_that_waits_for_trust_says_so_also_while_a_new_disk_is_being_promoted() {
    let mut world = with_volume(3, 1);
    world.copying = false;
    world.wipe(1);
    world.pass(SECOND);
    world.node(3).untrusted = true;
    let mut beat = world.heartbeat(NodeId(2));
    let newest = &mut beat.report.replicas[0].newest;
    (newest.voter_serial, newest.is_replacing) = (4, true);
    for beat in [world.heartbeat(NodeId(1)), world.heartbeat(NodeId(3)), beat] {
        world.cluster.hear(world.now, beat);
    }
    assert_health(&world, Health::Unavailable, "parvol node trust --without 1");
    assert_eq!(json!(world.status().waiting), json!([{ "node": 1, "chunks": 1, "untrusted": [3] }]));
}

#[test]
fn all_the_chunks_that_wait_for_trust_get_one_command() {
    let mut world = with_volume(12, 200);
    (1..=12).for_each(|id| (world.node(id).up, world.node(id).untrusted) = (![4, 9].contains(&id), true));
    world.pass(5 * SECOND);
    let status = world.status();
    assert!(status.problems[0].contains("start node 4 and node 9, or run `parvol node trust --without 4 9`"));
    assert_eq!(status.problems.concat().matches("node trust").count(), 1);
    for (awaited, [node, other]) in status.waiting.iter().zip([[4, 9], [9, 4]].map(|ids| ids.map(NodeId))) {
        let mut groups: Vec<_> = world.chunks("db").into_iter().map(|chunk| chunk.replicas).collect();
        groups.retain(|group| group.contains(&node) && !group.contains(&other));
        let peers = (1..=12).map(NodeId).filter(|&peer| peer != node && groups.concat().contains(&peer));
        assert_eq!((awaited.node, awaited.chunks), (node, groups.len()));
        assert_eq!(awaited.untrusted, Vec::from_iter(peers));
    }
}

/// Bug 1200. `--without 1` trusts only node 2, which may be the one that fails in part.
#[test]
fn a_full_node_that_is_untrusted_too_is_not_taken_for_the_only_cause() {
    for is_untrusted in [false, true] {
        let mut world = with_volume(3, 1);
        world.now = world.now + 5 * SECOND;
        for id in 1..=3 {
            let mut beat = world.heartbeat(NodeId(id));
            beat.report.full = id == 1;
            let replica = &mut beat.report.replicas[0];
            (replica.leading, replica.untrusted) = (None, id == 2 || id == 1 && is_untrusted);
            world.cluster.hear(world.now, beat);
        }
        assert_health(&world, Health::Unavailable, "make room on node 1");
        assert_eq!(world.status().problems[0].contains("`parvol node trust 1`"), is_untrusted);
    }
}

/// Bug 1200.
#[test]
fn a_lack_of_room_does_not_hide_that_both_followers_are_untrusted() {
    let mut world = with_volume(3, 1);
    world.now = world.now + 5 * SECOND;
    for id in 1..=3 {
        let mut beat = world.heartbeat(NodeId(id));
        beat.report.full = true;
        let replica = &mut beat.report.replicas[0];
        replica.untrusted = replica.leading.is_none();
        replica.leading.iter_mut().for_each(|it| it.in_sync.retain(|it| it.node == NodeId(id)));
        world.cluster.hear(world.now, beat);
    }
    assert_health(&world, Health::Unavailable, "`parvol node trust --without");
}

#[test]
fn a_wait_for_a_node_that_reports_is_named_too() {
    for (isolated, full, words) in [
        (&[1][..], None, "repair the network of node 1, or run `parvol node trust --without 1`"),
        (&[], Some(1), "make room on node 1, or run `parvol node trust --without 1`"),
        (&[1, 2], None, "no peer answers node 1 and node 2"),
    ] {
        let mut world = with_volume(3, 1);
        world.now = world.now + 5 * SECOND;
        for id in 1..=3 {
            let mut beat = world.heartbeat(NodeId(id));
            (beat.report.is_isolated, beat.report.full) = (isolated.contains(&id), full == Some(id));
            let replica = &mut beat.report.replicas[0];
            (replica.leading, replica.untrusted) = (None, id == 2 || isolated.contains(&id));
            world.cluster.hear(world.now, beat);
        }
        assert_health(&world, Health::Unavailable, words);
    }
}

/// A chunk on nodes 1 to 3 whose replica on node 1 is being copied, to a new disk there or to node 4.
fn replacing_node_1(is_new_disk: bool) -> World {
    let mut world = with_volume(3, 1);
    world.copying = false;
    if is_new_disk {
        world.wipe(1);
    } else {
        world.add(4, world::location(4, None), 4000 * GIB);
        world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    }
    world.pass(SECOND);
    assert_eq!(world.status().chunks.moving, 1);
    world
}

/// The nodes that are up report that nobody leads, and that the new member has been promoted.
fn report_promotion(world: &mut World, is_replacing: bool) {
    world.now = world.now + 5 * SECOND;
    for id in Vec::from_iter(world.nodes.iter().filter(|(_, node)| node.up).map(|(&id, _)| id)) {
        let mut beat = world.heartbeat(id);
        let report = &mut beat.report.replicas[0];
        (report.leading, report.term.0) = (None, 1);
        (report.newest.voter_serial, report.newest.is_replacing) = (4, is_replacing);
        world.cluster.hear(world.now, beat);
    }
}

#[test]
fn trust_is_not_advised_for_a_new_disk_whose_vote_is_not_needed() {
    let mut world = replacing_node_1(true);
    world.node(1).untrusted = true;
    report_promotion(&mut world, true);
    assert_health(&world, Health::Unavailable, "waiting for a leader to be elected");
}

#[test]
fn trust_is_not_advised_for_a_new_disk_while_both_other_nodes_are_down() {
    let mut world = replacing_node_1(true);
    (world.node(2).up, world.node(3).up) = (false, false);
    report_promotion(&mut world, true);
    assert_health(&world, Health::Unavailable, "without a majority, waiting for node 2 and node 3");
}

#[test]
fn a_chunk_that_needs_a_promoted_member_on_another_node_says_what_it_waits_for() {
    for is_replacing in [true, false] {
        for (down, untrusted, words) in [
            (&[2, 4][..], None, "without a majority, waiting for node 2 and node 4"),
            (&[2], Some(4), "start node 2, or run `parvol node trust --without 2`"),
            (&[4], Some(2), "start node 4, or run `parvol node trust --without 4`"),
            (&[4], None, "waiting for a leader to be elected"),
        ] {
            let mut world = replacing_node_1(false);
            down.iter().for_each(|&id| world.node(id).up = false);
            untrusted.into_iter().for_each(|id| world.node(id).untrusted = true);
            report_promotion(&mut world, is_replacing);
            assert_health(&world, Health::Unavailable, words);
            let to_trust = world.status().waiting.into_iter().flat_map(|it| it.untrusted);
            assert!(to_trust.eq(untrusted.map(NodeId)));
        }
    }
}

#[test]
fn a_chunk_whose_move_was_called_off_after_the_promotion_says_what_it_waits_for() {
    for is_replacing in [true, false] {
        let mut world = replacing_node_1(false);
        world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Serve)).unwrap();
        world.node(4).full = true;
        let is_called_off = |_| {
            world.now = world.now + SECOND;
            world.round();
            world.chunks("db")[0].leaving == [NodeId(4)]
        };
        assert!((0..600).any(is_called_off));
        world.node(4).full = false;
        (world.node(2).up, world.node(4).untrusted) = (false, true);
        report_promotion(&mut world, is_replacing);
        assert_health(&world, Health::Unavailable, "start node 2, or run `parvol node trust --without 2`");
        assert!(world.status().waiting.into_iter().flat_map(|it| it.untrusted).eq([NodeId(4)]));
    }
}

#[test]
fn a_chunk_needs_the_old_voter_only_until_it_is_removed() {
    for (is_replacing, words) in
        [(true, "start node 1, or run"), (false, "waiting for a leader to be elected")]
    {
        let mut world = replacing_node_1(false);
        (world.node(1).up, world.node(2).untrusted) = (false, true);
        report_promotion(&mut world, is_replacing);
        assert_health(&world, Health::Unavailable, words);
    }
}

#[test]
fn trust_is_not_advised_for_a_promoted_member_while_the_old_voters_have_no_majority() {
    let mut world = replacing_node_1(false);
    (world.node(1).up, world.node(2).up, world.node(4).untrusted) = (false, false, true);
    report_promotion(&mut world, true);
    assert_health(&world, Health::Unavailable, "without a majority, waiting for node 1 and node 2");
}

#[test]
fn a_chunk_is_not_unavailable_between_the_reports_of_its_old_leader_and_its_new_one() {
    let mut world = with_volume(3, 1);
    let leader = world.chunks("db")[0].leader.unwrap();
    let report_no_leader = |world: &mut World, id| {
        let mut beat = world.heartbeat(id);
        beat.report.replicas[0].leading = None;
        world.cluster.hear(world.now, beat);
    };
    report_no_leader(&mut world, leader);
    assert_health(&world, Health::Unknown, "changing leaders");

    for _ in 0..3 {
        world.now = world.now + SECOND;
        (1..=3).for_each(|id| report_no_leader(&mut world, NodeId(id)));
    }
    assert_health(&world, Health::Unavailable, "waiting for a leader to be elected");
}
