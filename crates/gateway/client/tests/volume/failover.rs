//! What the client adds to a failover, in virtual time, and what it sends meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_types::limits::MIB;
use parvol_types::request::RequestError;
use parvol_wire::{RequestBody, ResponseBody};

use crate::rig::*;
use crate::script::{CHUNK, NODES, Twist};

const CHUNKS: usize = 130;

/// Strikes the leader of 130 chunks, and times a page write to each. Another node leads them after
/// `election`, if there is one.
fn failover(strike: impl Fn(&mut Rig), election: Option<Duration>) -> (Duration, Rig) {
    let mut rig = Rig::new(1, CHUNKS, None);
    let start = rig.now();
    (0..CHUNKS as u64).for_each(|chunk| _ = rig.submit(write(chunk * CHUNK, 16384, 1)));
    strike(&mut rig);
    if let Some(election) = election {
        rig.pass(election);
        rig.script.leaders.fill(Some(NODES[2]));
    }
    rig.until(|rig| rig.owner.volume.is_idle());
    assert!(rig.owner.ended.values().all(|ending| *ending == DONE));
    let sent = rig.script.log.iter().filter(|it| it.node != NODES[0] && op_of(&it.request).is_some());
    assert_eq!(sent.count(), CHUNKS, "each payload goes once, and only to the new leader");
    (rig.now() - start, rig)
}

#[test]
fn a_killed_leader_costs_little_more_than_the_election() {
    let (took, _) = failover(|rig| rig.script.kill(NODES[0]), Some(millis(40)));
    assert!(took < millis(60), "{took:?}");
}

/// Bug 540.
#[test]
fn probes_do_not_pile_up_at_replicas_that_hold_them_during_an_election() {
    let mut rig = Rig::new(1, CHUNKS, None);
    rig.script.kill(NODES[0]);
    rig.script.hold(|_| true);
    (0..CHUNKS as u64).for_each(|chunk| _ = rig.submit(write(chunk * CHUNK, 16384, 1)));
    rig.pass(millis(90));
    let probes = rig.count(|it| matches!(it.ask, RequestBody::Extents { .. }));
    assert!((2 * CHUNKS..=4 * CHUNKS).contains(&probes), "{probes} probes");

    rig.script.leaders.fill(Some(NODES[2]));
    rig.script.hold(|_| false);
    rig.pass(millis(15));
    assert!(rig.owner.volume.is_idle());
}

#[test]
fn a_paused_leader_is_noticed_in_a_quarter_of_a_second() {
    let (took, _) = failover(|rig| _ = rig.script.paused.insert(NODES[0]), Some(millis(40)));
    assert!(took < millis(260), "{took:?}");
}

#[test]
fn a_deposed_leader_that_only_answers_pings_is_left() {
    let deaf = |rig: &mut Rig| rig.script.set_rule(|node, _| (node == NODES[0]).then_some(Twist::Hold));
    let (took, _) = failover(deaf, Some(millis(40)));
    assert!(took < millis(260), "{took:?}");
}

#[test]
fn a_leader_that_only_the_gateway_cannot_reach_is_asked_to_be_replaced() {
    let (took, rig) = failover(|rig| rig.owner.host.cut_to(&rig.script.host(NODES[0])), None);
    assert!(took < millis(750), "{took:?}");
    assert_eq!(rig.count(|it| it.ask == RequestBody::Lead), CHUNKS);
}

/// Each request keeps the leader from handing the chunk to the one that the manager prefers.
#[test]
fn a_leader_is_asked_to_stay_only_while_the_one_that_it_replaced_holds_the_chunk() {
    let mut rig = Rig::new(1, 1, None);
    rig.owner.host.cut_to(&rig.script.host(NODES[0]));
    assert_eq!(rig.ask(write(0, 512, 1)), DONE);
    let asks_again = |rig: &mut Rig| {
        rig.pass(millis(20_000));
        rig.script.log.clear();
        assert_eq!(rig.ask(write(0, 512, 1)), DONE);
        rig.pass(millis(100));
        rig.count(|it| it.ask == RequestBody::Lead) > 0
    };
    assert!(asks_again(&mut rig));
    let mut layout = rig.script.layout(1);
    layout.chunks[0].remove(0);
    rig.owner.volume.set_layout(layout).unwrap();
    assert!(!asks_again(&mut rig), "it still asks, although that node has been replaced");
}

#[test]
fn a_slow_leader_is_sent_a_large_write_once_and_keeps_its_place() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|it| op_of(it).is_some());
    let id = rig.submit(write(0, MIB, 1));
    rig.pass(millis(4000));
    rig.script.paused.insert(NODES[0]);
    rig.pass(millis(400));
    rig.script.paused.clear();
    rig.pass(millis(1000));
    rig.script.hold(|_| false);
    assert_eq!(rig.ending(id), DONE);
    assert_eq!((rig.count(|it| op_of(it).is_some()), rig.count(|it| it.ask == RequestBody::Lead)), (1, 0));
}

#[test]
fn a_log_append_gets_past_any_one_stalled_connection() {
    let mut copied = 0;
    for seed in 0..20 {
        let mut rig = Rig::new(seed, 1, None);
        (0..100).for_each(|_| _ = rig.ask(write(0, 4096, 1)));
        rig.script.log.clear();
        rig.owner.host.stall_one(millis(200));
        let id = rig.submit(write(0, 4096, 2));
        assert!(rig.until(|rig| rig.owner.ended.contains_key(&id)) < millis(10));
        rig.pass(millis(300));
        copied += usize::from(rig.count(|it| op_of(it).is_some()) > 1);
    }
    assert!(copied > 0);
}

#[test]
fn each_size_of_write_has_its_own_connection() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.log.clear();
    for len in [4096, 16384, MIB] {
        assert_eq!(rig.ask(write(0, len, 1)), DONE);
    }
    assert_eq!(rig.script.log.iter().map(|it| it.conn).collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn an_idle_volume_sends_nothing_and_has_no_deadline() {
    let mut rig = Rig::new(1, 8, None);
    assert_eq!(rig.ask(write(0, 16384, 1)), DONE);
    rig.pass(millis(10));
    rig.script.log.clear();
    rig.script.kill(NODES[1]);
    rig.pass(millis(60_000));
    assert_eq!((rig.script.log.len(), rig.owner.volume.deadline()), (0, None));
}

#[test]
fn a_long_stall_costs_few_messages_and_ends_promptly() {
    for refusal in [RequestError::Busy, RequestError::NotLeader { leader: None }] {
        let mut rig = Rig::new(1, 1, None);
        rig.script.set_rule(move |_, _| Some(Twist::ResponseBody(Err(refusal))));
        let id = rig.submit(write(0, 16384, 1));
        rig.pass(millis(10_000));
        rig.script.log.clear();
        rig.pass(millis(10_000));
        assert!(rig.script.log.len() < 100, "{}", rig.script.log.len());
        rig.script.hold(|_| false);
        assert!(rig.until(|rig| rig.owner.ended.contains_key(&id)) < millis(450));
    }
}

#[test]
fn a_leader_that_the_layout_does_not_list_is_found_by_hints() {
    let mut rig = Rig::new(1, 1, None);
    let mut layout = rig.script.layout(1);
    layout.chunks[0].pop();
    rig.owner.volume.set_layout(layout).unwrap();
    rig.script.leaders[0] = Some(NODES[2]);
    assert_eq!(rig.ask(write(0, 512, 1)), DONE);
}

#[test]
fn a_node_is_followed_to_its_new_address() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.set_rule(|_, it| (it.ask == RequestBody::Lead).then_some(Twist::Hold));
    let mut layout = rig.script.layout(1);
    layout.nodes[0].address.set_port(1);
    rig.owner.volume.set_layout(layout).unwrap();
    let id = rig.submit(write(0, 512, 1));
    rig.pass(millis(3000));
    assert!(rig.owner.ended.is_empty());
    rig.owner.volume.set_layout(rig.script.layout(1)).unwrap();
    assert_eq!(rig.ending(id), DONE);
}

#[test]
fn an_answer_that_does_not_fit_is_never_passed_on() {
    let mut rig = Rig::new(1, 1, None);
    let mut lies =
        vec![ResponseBody::Data, ResponseBody::Pong, ResponseBody::Extents { written: vec![], through: 512 }];
    rig.script.set_rule(move |_, it| {
        if matches!(it.ask, RequestBody::Read { .. }) {
            lies.pop().map(|lie| Twist::ResponseBody(Ok(lie)))
        } else {
            None
        }
    });
    assert_eq!(rig.ask(read(0, 16384)), data(16384, 0));
    assert_eq!(rig.count(|it| matches!(it.ask, RequestBody::Read { .. })), 4);
}

#[test]
fn open_connections_carry_every_size_while_new_ones_are_refused() {
    let mut rig = Rig::new(1, 1, None);
    let write_each_size = |rig: &mut Rig| {
        rig.script.log.clear();
        for (fill, len) in (1..).zip([512, 64 << 10, 4 * MIB]) {
            assert_eq!(rig.ask(write(0, len, fill)), DONE);
            assert_eq!(rig.ask(read(0, len)), data(len, fill));
        }
        rig.pass(millis(2000));
        BTreeSet::from_iter(rig.script.log.iter().map(|arrival| arrival.conn)).len()
    };
    rig.script.refuses_connections = true;
    (0..3).for_each(|_| assert_eq!(write_each_size(&mut rig), 1));
    rig.script.refuses_connections = false;
    assert!(write_each_size(&mut rig) > 1, "the sizes have their own connections again");
}
