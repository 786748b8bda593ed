//! Who holds up an upgrade, and what keeps the level (C20). `make faults-upgrade` does one with real programs.

mod world;

use parvol_api::{Attach, GATEWAY_SILENCE, GatewayReport, Heartbeat, Owner, ReaderReport, Rejection};
use parvol_manager::cluster::{Change, Cluster, Policy, Survey};
use parvol_types::control::Inventory;
use parvol_types::limits::SHOWN_READERS;
use parvol_types::version::{Level, Levels, Program, Version};
use parvol_types::{NodeId, TimelineId, VolumeId};
use world::World;

const NEXT: Level = Level(Level::NEWEST.0 + 1);
const NEWER: Program =
    Program { version: Version([9, 0, 0]), levels: Levels { newest: NEXT, ..Levels::OWN } };

fn beat(world: &mut World, id: u32, program: Program, level: Level) -> Heartbeat {
    let mut beat = world::heartbeat(NodeId(id), world::location(id, None), world.node(id).disk.id);
    (beat.report.cluster, beat.report.program, beat.report.level) =
        (Some(world.cluster.id()), program, level);
    beat
}

/// The node reports as this program once, and goes down.
fn last_runs(world: &mut World, id: u32, program: Program) -> Result<(), Rejection> {
    world.node(id).up = false;
    let beat = beat(world, id, program, Level::OLDEST);
    world.decide(|cluster, now| cluster.admit(now, &beat))
}

/// Three upgraded nodes with a volume.
fn upgraded() -> (World, VolumeId) {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    (1..=3).for_each(|id| last_runs(&mut world, id, NEWER).unwrap());
    let volume = world.cluster.lookup("db").unwrap();
    (world, volume)
}

/// Without the active manager, which is this program and comes first.
fn behind(world: &World) -> Vec<String> {
    let versions = world.cluster.versions(world.now);
    assert!(versions.next_level == NEXT && versions.members[0].is_behind);
    versions.members.into_iter().skip(1).filter(|it| it.is_behind).map(|it| it.detail).collect()
}

#[test]
fn a_node_that_is_down_counts_as_what_it_last_ran() {
    let (mut world, _) = upgraded();
    assert_eq!(world.cluster.upgrade(world.now, NEXT), Err(Rejection::MembersNotYetHeard));
    last_runs(&mut world, 2, Program::OWN).unwrap();
    world.pass(10 * GATEWAY_SILENCE);
    assert_eq!(behind(&world), ["host-2"]);
    let refusal = world.cluster.upgrade(world.now, NEXT).unwrap_err().to_string();
    assert!(refusal.contains("the active manager") && refusal.contains("node 2 on host-2"), "{refusal}");

    let status = world.status();
    let counts = Vec::from_iter(status.programs.iter().map(|it| (it.program, it.managers, it.nodes)));
    assert_eq!(counts, [(Program::OWN, 1, 1), (NEWER, 0, 2)]);
    assert!(status.warnings.iter().any(|it| it.starts_with("Versions are mixed")));
}

#[test]
fn an_owner_counts_as_too_old_until_it_has_said_otherwise_however_long_it_is_silent() {
    let (mut world, volume) = upgraded();
    for (token, program) in [(1, NEWER), (2, Program::OWN)] {
        let request = Attach { owner: Owner { name: "owner".into(), token, process: None }, force: true };
        world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
        assert_eq!(behind(&world), ["owner"]);
        let epoch = world.cluster.latest_epoch(volume).unwrap();
        let report = GatewayReport { epoch, program: Some(program), ..GatewayReport::default() };
        world.cluster.hear_gateway(world.now, volume, &report);
        world.pass(2 * GATEWAY_SILENCE);
        assert_eq!(behind(&world).is_empty(), program == NEWER);
    }
    world.decide(|cluster, _| Ok(cluster.release(volume, cluster.latest_epoch(volume).unwrap()))).unwrap();
    assert!(behind(&world).is_empty());
}

#[test]
fn gateways_are_listed_by_the_names_of_their_volumes() {
    let (mut world, _) = upgraded();
    for (token, name) in (1..).zip(["wal", "logs", "raw", "archive", "data"]) {
        world.create(name, 1).unwrap();
        let request = Attach { owner: Owner { name: name.into(), token, process: None }, force: true };
        world.decide(|cluster, _| cluster.attach(name, &request)).unwrap();
    }
    assert_eq!(behind(&world), ["archive", "data", "logs", "raw", "wal"]);
    world.pass(GATEWAY_SILENCE);
    let refusal = world.cluster.upgrade(world.now, NEXT).unwrap_err().to_string();
    let places = ["archive", "data", "logs"].map(|name| refusal.find(name));
    assert!(places[0].is_some() && places.is_sorted(), "{refusal}");
}

#[test]
fn standbys_and_readers_count_while_they_report_also_beyond_the_readers_that_are_shown() {
    let (mut world, volume) = upgraded();
    for token in 0..=SHOWN_READERS as u64 + 1 {
        let program = if token == SHOWN_READERS as u64 { Program::OWN } else { NEWER };
        world.cluster.hear_reader(world.now, volume, &ReaderReport { name: "reader".into(), token, program });
    }
    world.cluster.hear_standby(world.now, "10.0.0.2:7100", Program::OWN);
    world.cluster.hear_standby(world.now, "10.0.0.3:7100", NEWER);
    assert_eq!(behind(&world), ["standby", "reader"]);
    world.pass(GATEWAY_SILENCE);
    assert!(behind(&world).is_empty());
}

#[test]
fn no_node_joins_or_goes_back_below_the_level_and_no_request_lowers_it() {
    let (mut world, volume) = upgraded();
    world.decide(|_, _| Ok(vec![Change::Level(NEXT)])).unwrap();
    let refusal = Rejection::OtherLevel { level: NEXT, program: Program::OWN };
    assert_eq!(last_runs(&mut world, 1, Program::OWN), Err(refusal));
    assert_eq!(world.cluster.upgrade(world.now, Level::OLDEST), Ok(Vec::new()));
    assert_eq!(world.cluster.node_spec(NodeId(1), 0).unwrap().level, NEXT);
    assert_eq!(world.cluster.attachment(world.now, volume).unwrap().layout.level, NEXT);
}

#[test]
fn metadata_below_a_nodes_level_is_outdated_and_a_recovery_keeps_the_highest_level() {
    let (mut world, _) = upgraded();
    let recovered = |world: &mut World, levels: [Level; 2], keeps_old: bool| {
        let mut survey = Survey::default();
        for (id, level) in (1..).zip(levels) {
            let Heartbeat { location, report, .. } = beat(world, id, NEWER, level);
            let (record, peers, revoked, replicas) = Default::default();
            survey.insert(location, Inventory { report, record, peers, revoked, replicas });
        }
        let rebuilt = survey.rebuild(TimelineId(9), keeps_old.then_some(&world.cluster), false).unwrap();
        let mut cluster = Cluster::new(rebuilt.cluster, Policy::default(), world.now);
        cluster.apply(rebuilt.revision, rebuilt.changes);
        cluster.level()
    };
    assert_eq!(recovered(&mut world, [Level::OLDEST; 2], true), Level::NEWEST);
    assert_eq!(recovered(&mut world, [Level::OLDEST; 2], false), Level::OLDEST);
    assert_eq!(recovered(&mut world, [Level::OLDEST, NEXT], false), NEXT);

    let ahead = beat(&mut world, 1, NEWER, NEXT);
    assert_eq!(world.cluster.admit(world.now, &ahead), Ok(vec![Change::Outdated(NodeId(1))]));
    world.decide(|_, _| Ok(vec![Change::Level(NEXT)])).unwrap();
    assert_eq!(world.cluster.admit(world.now, &ahead), Ok(Vec::new()));
    assert_eq!(recovered(&mut world, [Level::OLDEST; 2], true), NEXT);
}

/// Bug 887.
#[test]
fn a_silent_node_may_have_gone_back() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    let check = |world: &mut World| {
        let asked = world.now;
        world.pass(GATEWAY_SILENCE);
        world.cluster.check_versions_are_fresh(world.now, asked)
    };
    assert_eq!(check(&mut world), Ok(()));
    world.node(1).cut_off = true;
    assert_eq!(check(&mut world), Err(Rejection::VersionUnknown(NodeId(1))));
    world.node(1).up = false;
    assert_eq!(check(&mut world), Ok(()));
    // The two could be serving behind a partition.
    world.node(2).up = false;
    assert_eq!(check(&mut world), Err(Rejection::VersionUnknown(NodeId(1))));
}

#[test]
fn metadata_at_level_1_is_left_alone_until_a_node_of_this_version_reports() {
    let (mut world, _) = upgraded();
    world.decide(|_, _| Ok(vec![Change::Level(Level::FIRST)])).unwrap();
    let levels = Levels { oldest: Level::FIRST, newest: Level::OLDEST };
    let old = beat(&mut world, 1, Program { version: Version([0, 3, 0]), levels }, Level::FIRST);
    assert_eq!(world.cluster.leave_first_level(&old.report), []);
    assert_eq!(world.cluster.admit(world.now, &old), Err(Rejection::FirstLevel));
    assert_eq!(world.cluster.check_metadata(world.now), Err(Rejection::FirstLevel));
    assert!(world.status().problems[0].contains("`parvol cluster upgrade`"));

    let new = beat(&mut world, 1, Program::OWN, Level::OLDEST);
    world.decide(|cluster, _| Ok(cluster.leave_first_level(&new.report))).unwrap();
    assert_eq!(world.cluster.level(), Level::OLDEST);
    assert!(world.cluster.admit(world.now, &new).is_ok());
    assert_eq!(world.cluster.leave_first_level(&new.report), []);
}
