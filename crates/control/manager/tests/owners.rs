//! What owners hand on, and when one is gone (C8, C18).

mod world;

use std::time::Duration;

use parvol_api::lease::mount_name;
use parvol_api::standby::{StandbyReport, StandbyState, Verdict};
use parvol_api::{
    AdminState, Attach, GATEWAY_SILENCE, GatewayReport, HEARTBEAT, Health, Owner, OwnerProcess, VolumeSeen,
};
use parvol_manager::cluster::OwnerPresence;
use parvol_types::limits::{
    MAX_API_REQUEST_BYTES, MAX_COUNTER, MAX_VOLUME_CHUNKS, SESSION_COMMANDS, UNRECORDED_EPOCHS,
};
use parvol_types::ownership::OwnerQuery;
use parvol_types::watermark::{HANDOVER_WAIT, Handover, OwnerQuestion, Watermark};
use parvol_types::{ChunkId, Epoch, IndexSet, NodeId, Seq, TimelineId};
use world::World;

/// The volume `db` has an owner that has just reported. Gives its first chunk.
fn attached(nodes: u32, chunks: u64) -> (World, ChunkId, Epoch) {
    let mut world = World::new(nodes);
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(u64::MAX / 2)))).unwrap();
    world
        .decide(|_, _| Ok(vec![parvol_manager::cluster::Change::Level(parvol_types::version::Level::NEWEST)]))
        .unwrap();
    let request = parvol_api::Create {
        name: "db".into(),
        size: chunks << 26,
        chunk_size: 1 << 26,
        token: 1,
        wrapped_key: None,
    };
    world.decide(|cluster, now| cluster.create(now, &request)).unwrap();
    world.settle();
    let volume = world.cluster.lookup("db").unwrap();
    let epoch = take_over(&mut world);
    (world, ChunkId { volume, index: 0 }, epoch)
}

fn take_over(world: &mut World) -> Epoch {
    let volume = world.cluster.lookup("db").unwrap();
    let token = world.cluster.latest_epoch(volume).unwrap().number + 1;
    let process = Some(OwnerProcess { host: 1, pid: token as u32, start: 1 });
    let request = Attach { owner: Owner { name: "gateway".into(), token, process }, force: true };
    world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
    let epoch = world.cluster.latest_epoch(volume).unwrap();
    world.cluster.hear_gateway(world.now, volume, &GatewayReport { epoch, ..Default::default() });
    epoch
}

fn hand_over(world: &mut World, chunk: ChunkId, epoch: Epoch, last: u64) {
    let handover = Handover {
        epoch,
        acked: vec![(chunk.index, IndexSet::through(Seq(last)))],
        is_last: true,
        ..Default::default()
    };
    world.decide(|cluster, _| Ok(cluster.hand_over(chunk.volume, &handover))).unwrap();
}

fn through(epoch: Epoch, last: u64) -> Watermark {
    Watermark { epoch, acked: IndexSet::through(Seq(last)), voter_serial: 0 }
}

fn ahead(epoch: Epoch, by: u64) -> Epoch {
    Epoch { number: epoch.number + by, ..epoch }
}

/// Gives the watermark if the owner is gone.
fn ask(world: &mut World, node: NodeId, chunk: ChunkId, reached: Watermark) -> Option<Watermark> {
    let question = OwnerQuestion { chunk, id: Some(7), reached };
    world.cluster.answer_owner_questions(world.now, node, &[question]).unwrap().pop().map(|it| it.watermark)
}

/// These nodes report each second, and the first of them names `owners`.
fn report_for(world: &mut World, seconds: u32, nodes: &[u32], owners: &[(ChunkId, Epoch)]) {
    for _ in 0..seconds {
        world.now = world.now + HEARTBEAT;
        for &id in nodes {
            let mut beat = world.heartbeat(NodeId(id));
            let heard = owners.iter().filter(|_| id == nodes[0]);
            beat.report.running_owners = heard.map(|&(chunk, epoch)| (chunk.volume, epoch)).collect();
            world.cluster.hear(world.now, beat);
        }
    }
}

#[test]
fn a_watermark_never_goes_back_and_outlasts_the_manager() {
    let (mut world, chunk, first) = attached(3, 2);
    hand_over(&mut world, chunk, first, 9);
    hand_over(&mut world, chunk, first, 5);
    hand_over(&mut world, chunk, ahead(first, UNRECORDED_EPOCHS + 1), 1);
    assert_eq!(world.cluster.watermark(chunk), through(first, 9), "that epoch cannot have been issued");

    let (second, other) = (take_over(&mut world), ChunkId { index: 1, ..chunk });
    hand_over(&mut world, other, second, 2);
    hand_over(&mut world, other, first, 70);
    world.restart_manager();
    let layout = world.cluster.attachment(world.now, chunk.volume).unwrap().layout;
    assert_eq!(
        layout.watermarks.unwrap().by_chunk(),
        [(0, through(first, 9)), (1, through(second, 2))].into()
    );
}

#[test]
fn it_names_the_newcomer_of_a_move_only_once_that_has_finished() {
    let (mut world, chunk, _) = attached(4, 1);
    let leaver = world.chunks("db")[0].replicas[0];
    world.decide(|cluster, _| cluster.set_admin_state(leaver, AdminState::Drain)).unwrap();
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    assert_eq!((world.chunks("db")[0].leaving.len(), world.cluster.watermark(chunk).voter_serial), (1, 0));
    world.settle();
    assert_eq!(world.cluster.watermark(chunk).voter_serial, 4);
}

#[test]
fn the_largest_volume_hands_over_in_requests_that_fit() {
    let (mut world, chunk, epoch) = attached(30, MAX_VOLUME_CHUNKS);
    let stalled = |index| {
        let mut acked = IndexSet::through(Seq(MAX_COUNTER / 2 - 1));
        let holes = if index < 200 { SESSION_COMMANDS } else { 0 };
        (0..holes / 2).for_each(|nth| acked.insert(Seq(MAX_COUNTER / 2 + 1 + 2 * nth)));
        (index, acked)
    };
    let acked = Vec::from_iter((0..MAX_VOLUME_CHUNKS as u32).map(stalled));
    for part in (Handover { epoch, acked: acked.clone(), is_last: true, ..Default::default() }).split() {
        assert!(postcard::to_stdvec(&part).unwrap().len() <= MAX_API_REQUEST_BYTES);
        world.decide(|cluster, _| Ok(cluster.hand_over(chunk.volume, &part))).unwrap();
    }
    for (index, acked) in acked {
        let kept = world.cluster.watermark(ChunkId { index, ..chunk }).acked;
        assert!(acked.includes(&kept) && kept.prefix() == acked.prefix() && (index >= 32 || kept == acked));
    }
}

#[test]
fn status_names_a_leader_that_falls_short_until_its_loss_is_accepted() {
    let (mut world, chunk, epoch) = attached(3, 2);
    let other = ChunkId { index: 1, ..chunk };
    [chunk, other].into_iter().for_each(|chunk| hand_over(&mut world, chunk, epoch, 9));
    let leader = world.chunks("db")[0].leader.unwrap();
    ask(&mut world, leader, chunk, through(epoch, 9));
    assert_eq!(world.status().health, Health::Ok, "a client has made a watermark up");

    ask(&mut world, leader, chunk, through(epoch, 8));
    assert_eq!(world.status().health, Health::Ok, "the question may be older than the watermark");
    world.now = world.now + HEARTBEAT;
    ask(&mut world, leader, chunk, through(epoch, 8));
    let status = world.status();
    assert_eq!((status.health, status.chunks.leaderless), (Health::Unavailable, 1));
    assert!(
        status.problems[0].contains(&format!("`parvol node trust {leader} --accept-loss`")),
        "{status:?}"
    );

    world.decide(|cluster, now| cluster.give_up_watermarks(now, leader)).unwrap();
    hand_over(&mut world, chunk, epoch, 9);
    assert_eq!(world.status().health, Health::Ok);
    assert_eq!(
        [chunk, other].map(|it| world.cluster.watermark(it)),
        [Watermark::default(), through(epoch, 9)]
    );
    let next = take_over(&mut world);
    hand_over(&mut world, chunk, next, 1);
    assert_eq!(world.cluster.watermark(chunk), through(next, 1));
}

/// Bug 2681.
#[test]
fn it_names_a_candidate_that_does_so_also_between_its_attempts() {
    let (mut world, chunk, epoch) = attached(3, 1);
    hand_over(&mut world, chunk, epoch, 9);
    [2, 3].into_iter().for_each(|id| world.node(id).up = false);
    world.pass(Duration::from_secs(5));
    for seconds in [1, 7] {
        ask(&mut world, NodeId(1), chunk, through(epoch, 8));
        world.pass(Duration::from_secs(seconds));
    }
    assert!(
        world.status().problems[0].contains("`parvol node trust 1 --accept-loss`"),
        "{:?}",
        world.status()
    );
}

/// The chunk has no leader, and the operator accepts its loss.
fn accept_loss(world: &mut World, chunk: ChunkId) {
    world.now = world.now + Duration::from_secs(10);
    world.decide(|cluster, now| cluster.give_up_watermarks(now, NodeId(1))).unwrap();
    assert_eq!(world.cluster.give_up_watermarks(world.now, NodeId(1)), Ok(Vec::new()));
    assert_eq!(world.cluster.watermark(chunk), Watermark::default());
}

/// Bug 2681.
#[test]
fn an_accepted_loss_does_not_cover_a_takeover_that_waits_for_it() {
    let (mut world, chunk, first) = attached(3, 1);
    hand_over(&mut world, chunk, first, 9);
    let second = take_over(&mut world);
    accept_loss(&mut world, chunk);
    hand_over(&mut world, chunk, second, 1);
    assert_eq!(world.cluster.watermark(chunk), through(second, 1));
}

/// Bug 2681.
#[test]
fn nor_what_the_attached_owner_is_promised_afterwards() {
    for is_relayed in [false, true] {
        let (mut world, chunk, epoch) = attached(3, 1);
        let tell = |world: &mut World, last| {
            let acked = vec![(0, IndexSet::through(Seq(last)))];
            let handover = Handover { epoch, acked, ..Default::default() };
            match is_relayed {
                true => {
                    _ = world.cluster.hear_relay(world.now, (NodeId(1), chunk.volume), &handover).unwrap()
                }
                false => hand_over(world, chunk, epoch, last),
            }
            world.cluster.watermark(chunk)
        };
        tell(&mut world, 9);
        accept_loss(&mut world, chunk);
        world.restart_manager();
        assert_eq!(tell(&mut world, 9), Watermark::default());
        assert_eq!(tell(&mut world, 10), through(epoch, 10));
        accept_loss(&mut world, chunk);
        assert_eq!(tell(&mut world, 10), Watermark::default());
    }
}

#[test]
fn an_owner_is_gone_only_when_no_manager_and_no_node_can_be_hearing_it() {
    let (mut world, chunk, epoch) = attached(3, 1);
    hand_over(&mut world, chunk, epoch, 9);
    let look = |world: &mut World| {
        let presence = world.cluster.owner_presence(world.now, chunk.volume);
        let answer = ask(world, NodeId(1), chunk, through(epoch, 9));
        assert_eq!(answer, matches!(presence, OwnerPresence::Gone(_)).then(|| through(epoch, 9)));
        presence
    };
    assert_eq!(look(&mut world), OwnerPresence::Reporting);
    report_for(&mut world, 30, &[2, 1, 3], &[(chunk, epoch)]);
    assert_eq!(look(&mut world), OwnerPresence::HeardBy(NodeId(2)));
    assert!(!world.status().problems.concat().contains("detach"));

    // Its peers still reach node 2.
    report_for(&mut world, 30, &[1, 3], &[]);
    assert_eq!(look(&mut world), OwnerPresence::HiddenBy(NodeId(2)));
    report_for(&mut world, 1, &[1, 2, 3], &[]);
    assert!(matches!(look(&mut world), OwnerPresence::Gone(_)));

    // The manager itself is paused.
    world.now = world.now + Duration::from_secs(30);
    report_for(&mut world, GATEWAY_SILENCE.as_secs() as u32, &[1, 2, 3], &[]);
    assert_eq!(look(&mut world), OwnerPresence::Unwatched);
    report_for(&mut world, 1, &[1, 2, 3], &[]);
    assert_eq!(look(&mut world), OwnerPresence::Gone(GATEWAY_SILENCE));
}

/// Bug 2387. An idle owner would never find out that the chunk lacks what it was promised.
#[test]
fn an_owner_that_was_taken_for_gone_checks_the_chunks_that_went_on_without_it() {
    let (mut world, chunk, epoch) = attached(3, 2);
    report_for(&mut world, 30, &[1, 2, 3], &[]);
    assert!(ask(&mut world, NodeId(1), chunk, through(epoch, 9)).is_some());
    report_for(&mut world, 30, &[1, 2, 3], &[]);
    let query = OwnerQuery { epoch, ..OwnerQuery::default() };
    assert_eq!(world.cluster.answer_owner(world.now, chunk.volume, &query).unwrap().leaderless, [0]);
}

/// Bug 1962.
#[test]
fn an_owner_that_is_newer_than_the_metadata_becomes_the_owner_and_cannot_use_up_the_epochs() {
    let (mut world, chunk, first) = attached(3, 1);
    world.decide(|cluster, _| Ok(cluster.release(chunk.volume, first))).unwrap();
    let newer = ahead(first, UNRECORDED_EPOCHS - 1);
    hand_over(&mut world, chunk, newer, 9);
    hand_over(&mut world, chunk, ahead(newer, 2), 1);
    assert_eq!(world.cluster.owner_that_hands_over(chunk.volume, None), Some(newer));

    world.restart_manager();
    world.settle();
    assert_eq!(world.cluster.watermark(chunk), through(newer, 9));
    let plain = Attach { owner: Owner { name: "other".into(), token: 99, process: None }, force: false };
    assert!(matches!(world.cluster.attach("db", &plain), Err(parvol_api::Rejection::Owned { .. })));
    assert_eq!(take_over(&mut world).number, newer.number + 1);
}

/// Bug 1963.
#[test]
fn a_takeover_waits_for_an_owner_that_is_heard_only_through_a_node() {
    let (mut world, chunk, first) = attached(4, 1);
    let (volume, holders) = (chunk.volume, world.chunks("db")[0].replicas.clone());
    let bystander = (1..=4).map(NodeId).find(|node| !holders.contains(node)).unwrap();
    let acked = vec![(0, IndexSet::through(Seq(9)))];
    let handover = Handover { epoch: first, acked, ..Default::default() };
    let replace = |world: &mut World| (take_over(world), world.cluster.awaits_handover(world.now, volume));
    report_for(&mut world, 30, &[1, 2, 3, 4], &[]);
    assert_eq!(world.cluster.hear_relay(world.now, (bystander, volume), &handover), Ok(None));
    assert_eq!(world.cluster.watermark(chunk), Watermark::default());
    assert_eq!(world.cluster.hear_relay(world.now, (holders[0], volume), &handover), Ok(Some(false)));
    assert_eq!(world.cluster.watermark(chunk), through(first, 9));

    let (second, waits) = replace(&mut world);
    assert!(waits);
    let last = Handover { is_last: true, ..handover };
    assert_eq!(world.cluster.hear_relay(world.now, (holders[0], volume), &last), Ok(Some(true)));
    world.cluster.note_handover(world.now, volume, &last);
    assert!(!world.cluster.awaits_handover(world.now, volume));

    let (_, waits) = replace(&mut world);
    assert!(waits);
    world.now = world.now + HANDOVER_WAIT;
    world.cluster.hear_gateway(world.now, volume, &GatewayReport { epoch: second, ..Default::default() });
    assert!(
        !world.cluster.awaits_handover(world.now, volume),
        "an owner that never hands over has held it up"
    );
    assert!(!replace(&mut world).1, "it has waited for a silent owner");
}

/// Bug 2240.
#[test]
fn the_manager_stands_in_for_an_owner_while_that_says_that_it_cannot_reach_the_chunk() {
    let (mut world, chunk, epoch) = attached(3, 2);
    let other = ChunkId { index: 1, ..chunk };
    hand_over(&mut world, chunk, epoch, 9);
    let handover = Handover { epoch, unreached: vec![0], ..Default::default() };
    world.cluster.note_handover(world.now, chunk.volume, &handover);
    let answers = |world: &mut World| [chunk, other].map(|it| ask(world, NodeId(1), it, through(epoch, 9)));
    assert_eq!(answers(&mut world), [Some(through(epoch, 9)), None]);
    report_for(&mut world, 2, &[1, 2, 3], &[]);
    assert_eq!(answers(&mut world), [None, None]);
}

fn standby(pid: u32) -> StandbyReport {
    let process = OwnerProcess { host: 1, pid, start: 1 };
    StandbyReport {
        host: "b".into(),
        process,
        after_millis: 5000,
        state: StandbyState::Waiting,
        mount_pid: None,
        obstacle: None,
    }
}

/// C25. The owner is a mount with a cgroup. Gives a check that a second passes with these nodes' reports, the first of which
/// may name the owner, and that then says whether a standby may take over.
fn mounted() -> (World, impl Fn(&mut World, &[u32], bool) -> bool) {
    let (mut world, chunk, _) = attached(3, 2);
    let owner = |token| Owner { name: mount_name("a", true), token, process: None };
    world.decide(|cluster, _| cluster.attach("db", &Attach { owner: owner(70), force: true })).unwrap();
    let epoch = world.cluster.latest_epoch(chunk.volume).unwrap();
    world.cluster.hear_gateway(world.now, chunk.volume, &GatewayReport { epoch, ..Default::default() });
    let may_take = move |world: &mut World, nodes: &[u32], is_heard: bool| {
        report_for(world, 1, nodes, is_heard.then_some((chunk, epoch)).as_slice());
        let verdict = world.cluster.hear_standby_host(world.now, chunk.volume, standby(1)).unwrap().verdict;
        let claim = world.cluster.check_gone(world.now, chunk.volume, &owner(71), Duration::from_secs(5));
        assert_eq!(verdict == Verdict::Gone, claim.is_ok());
        claim.is_ok()
    };
    (world, may_take)
}

#[test]
fn a_standbys_claim_is_good_only_while_nobody_hears_the_owner() {
    let (mut world, may_take) = mounted();
    assert!((0..20).all(|_| !may_take(&mut world, &[1, 2, 3], true)));
    let verdicts = [(); 4].map(|()| may_take(&mut world, &[1, 2, 3], false));
    assert_eq!(verdicts, [false, false, false, true]);
    assert!(!may_take(&mut world, &[1, 2, 3], true), "it has come back");
}

#[test]
fn a_standby_leaves_an_owner_that_may_be_beyond_a_partition_with_a_majority() {
    let (mut world, may_take) = mounted();
    [2, 3].into_iter().for_each(|id| world.node(id).up = false);
    assert!((0..20).all(|_| !may_take(&mut world, &[1], false)));
    world.node(2).up = true;
    let verdicts = [(); 5].map(|()| may_take(&mut world, &[1, 2], false));
    assert_eq!(verdicts, [false, false, false, false, true], "the owner is given time to find the node");
}

fn advise(world: &mut World) -> Verdict {
    world
        .cluster
        .hear_standby_host(world.now, world.cluster.lookup("db").unwrap(), standby(1))
        .unwrap()
        .verdict
}

/// Bug 2647.
#[test]
fn a_database_that_no_standby_runs_for_long_is_a_problem() {
    let (mut world, chunk, epoch) = attached(3, 2);
    let hear_for = |world: &mut World, seconds, report: Option<StandbyReport>| {
        for _ in 0..seconds {
            world.pass(HEARTBEAT);
            let epoch = world.cluster.latest_epoch(chunk.volume).unwrap();
            world.cluster.hear_gateway(
                world.now,
                chunk.volume,
                &GatewayReport { epoch, ..Default::default() },
            );
            report
                .iter()
                .for_each(|it| _ = world.cluster.hear_standby_host(world.now, chunk.volume, it.clone()));
        }
        let status = world.cluster.status(world.now, String::new());
        assert_eq!(status.health == Health::Ok, status.problems.is_empty(), "{:?}", status.problems);
        status.problems.concat()
    };
    assert_eq!(hear_for(&mut world, 40, Some(standby(1))), "");
    world.decide(|cluster, _| Ok(cluster.release(chunk.volume, epoch))).unwrap();
    assert_eq!(hear_for(&mut world, 25, Some(standby(1))), "");
    assert!(hear_for(&mut world, 10, Some(standby(1))).contains("run `parvol volume move db`"));
    let leaving = StandbyReport { state: StandbyState::Leaving, ..standby(1) };
    hear_for(&mut world, 1, Some(leaving));
    assert_ne!(hear_for(&mut world, 2, None), "", "it may be restarting");
    assert_eq!(hear_for(&mut world, 10, None), "");
    let hindered = StandbyReport { obstacle: Some("it has been renamed".into()), ..standby(1) };
    assert_eq!(hear_for(&mut world, 40, Some(hindered)), "");

    let process = Some(OwnerProcess { pid: 3, ..standby(2).process });
    let owner = Owner { name: mount_name("b", true), token: 70, process };
    world.decide(|cluster, _| cluster.attach("db", &Attach { owner, force: false })).unwrap();
    let holding = |state| Some(StandbyReport { state, mount_pid: Some(3), ..standby(2) });
    assert_eq!(hear_for(&mut world, 25, holding(StandbyState::Starting)), "");
    assert!(hear_for(&mut world, 10, holding(StandbyState::Starting)).contains("the log of process 2 on b"));
    assert_eq!(hear_for(&mut world, 1, holding(StandbyState::Serving)), "");
}

/// Its attachment is logged as a takeover only while the move stands.
#[test]
fn a_planned_move_stands_while_its_target_starts_slowly() {
    let (mut world, chunk, epoch) = attached(3, 2);
    world.decide(|cluster, _| Ok(cluster.release(chunk.volume, epoch))).unwrap();
    advise(&mut world);
    for _ in 0..5 {
        world.cluster.request_move(world.now, "db", VolumeSeen::default(), Some("b")).unwrap();
        world.pass(HEARTBEAT);
        let starting = StandbyReport { state: StandbyState::Starting, ..standby(1) };
        let advice = world.cluster.hear_standby_host(world.now, chunk.volume, starting).unwrap();
        assert_eq!(advice.verdict, Verdict::Offered);
    }
}

/// Bug 2461. A new name takes an epoch without an owner, as a snapshot does.
#[test]
fn a_planned_move_outlasts_an_epoch_that_has_no_owner() {
    let (mut world, chunk, epoch) = attached(3, 2);
    world.decide(|cluster, _| Ok(cluster.release(chunk.volume, epoch))).unwrap();
    assert_eq!(advise(&mut world), Verdict::Free);
    let seen = VolumeSeen { id: Some(chunk.volume.0), epoch: Some(epoch.number) };
    world.cluster.request_move(world.now, "db", seen, None).unwrap();
    for (old, new) in [("db", "other"), ("other", "db")] {
        world
            .decide(|cluster, now| cluster.rename(now, old, VolumeSeen { epoch: None, ..seen }, new))
            .unwrap();
    }
    assert_eq!(advise(&mut world), Verdict::Offered);
    world.cluster.request_move(world.now, "db", seen, None).unwrap();
}

#[test]
fn a_standby_that_comes_out_of_an_outage_gives_the_owner_time_to_do_so_too() {
    let (mut world, _) = mounted();
    assert_eq!(advise(&mut world), Verdict::Owned);
    report_for(&mut world, 20, &[1, 2, 3], &[]);
    for _ in 0..GATEWAY_SILENCE.as_secs() {
        assert_eq!(advise(&mut world), Verdict::Pending);
        report_for(&mut world, 1, &[1, 2, 3], &[]);
    }
    assert_eq!(advise(&mut world), Verdict::Gone);
}

#[test]
fn a_new_manager_knows_from_the_nodes_how_long_the_owner_has_been_silent() {
    let (mut world, _) = mounted();
    report_for(&mut world, 20, &[1, 2, 3], &[]);
    world.restart_manager();
    let volume = world.cluster.lookup("db").unwrap();
    let epoch = world.cluster.latest_epoch(volume).unwrap();
    // These were made before the death, and have waited for the old manager.
    report_for(&mut world, 1, &[1, 2, 3], &[(ChunkId { volume, index: 0 }, epoch)]);
    world.now = world.now + HEARTBEAT / 2;
    let report = |world: &mut World, node, millis| {
        let mut beat = world.heartbeat(NodeId(node));
        beat.report.store.fading_owners = vec![(volume, epoch, millis)];
        world.cluster.hear(world.now, beat);
        advise(world)
    };
    assert_eq!(
        [1, 2].map(|node| report(&mut world, node, 6000)),
        [Verdict::Pending; 2],
        "one may be hearing it"
    );
    assert_eq!(report(&mut world, 3, 4000), Verdict::Pending, "the last to hear it counts");
    world.now = world.now + HEARTBEAT;
    assert_eq!(advise(&mut world), Verdict::Gone);
    report_for(&mut world, 1, &[1, 2, 3], &[(ChunkId { volume, index: 0 }, epoch)]);
    assert_ne!(advise(&mut world), Verdict::Gone);
}

/// Nodes 1 and 2 report to a new manager each second, and have run for `uptime` when it starts. Node 3 stays away.
/// Gives the second in which it first misses the owner. Node 1 hears that in the seconds `heard`.
fn second_of_missing(uptime: u32, heard: &[u32]) -> u32 {
    let (mut world, chunk, epoch) = attached(3, 1);
    world.node(3).up = false;
    world.restart_manager();
    let is_missed = |&second: &u32| {
        for id in [1, 2] {
            let mut beat = world.heartbeat(NodeId(id));
            beat.report.meters.uptime = (uptime + second) * HEARTBEAT;
            beat.report
                .running_owners
                .extend((id == 1 && heard.contains(&second)).then_some((chunk.volume, epoch)));
            world.cluster.hear(world.now, beat);
        }
        let is_missed = world.cluster.is_owner_missed(world.now, chunk.volume);
        world.now = world.now + HEARTBEAT;
        is_missed
    };
    (0..20).find(is_missed).unwrap()
}

/// Bug 2388.
#[test]
fn after_a_power_cut_the_nodes_own_wait_for_the_owner_counts_towards_a_resume() {
    assert_eq!(second_of_missing(4, &[]), 2);
    assert_eq!(second_of_missing(1, &[]), 3);
    assert_eq!(second_of_missing(0, &[]), 4);
    assert_eq!(second_of_missing(4, &[0]), 4, "an owner that was heard gets the whole watch");
    assert_eq!(second_of_missing(4, &[0, 1, 2, 3, 4, 5]), 7);
}

#[test]
fn an_owner_that_has_just_attached_is_not_missed() {
    let (mut world, chunk, _) = attached(3, 1);
    report_for(&mut world, 20, &[1, 2, 3], &[]);
    assert!(world.cluster.is_owner_missed(world.now, chunk.volume));
    take_over(&mut world);
    for _ in 0..GATEWAY_SILENCE.as_secs() {
        assert!(!world.cluster.is_owner_missed(world.now, chunk.volume));
        report_for(&mut world, 1, &[1, 2, 3], &[]);
    }
    assert!(world.cluster.is_owner_missed(world.now, chunk.volume));
}

/// Bug 2825.
#[test]
fn a_new_manager_waits_for_the_first_relays_before_any_owner_fences() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    let volume = world.cluster.lookup("db").unwrap();
    assert!(!world.cluster.awaits_handover(world.now, volume));
    world.restart_manager();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(7)))).unwrap();
    assert!(world.cluster.awaits_handover(world.now, volume));
    assert!(!world.cluster.awaits_handover(world.now + Duration::from_secs(1), volume));
}
