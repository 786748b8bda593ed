//! Takeovers (C6), and the cross-chunk writes that they interrupt (C4).

use parvol_client::{Failure, LayoutError, State};
use parvol_types::Epoch;
use parvol_types::control::Layout;
use parvol_types::request::{Op, RequestError};
use parvol_wire::RequestBody;

use crate::rig::*;
use crate::script::{CHUNK, NODES, Twist};

/// The old owner's cross-chunk write is stopped at a step, and goes on after a takeover.
fn interrupted_at(step: fn(Op) -> bool) -> (Ending, Ending) {
    let mut rig = Rig::new(1, 2, None);
    rig.script.hold(
        move |it| matches!(&it.ask, RequestBody::Command(it) if it.epoch == Epoch::new(1) && step(it.op)),
    );
    let id = rig.submit(write(CHUNK - 1024, 4096, 7));
    rig.until(|rig| rig.count(|it| op_of(it).is_some_and(step)) > 0);
    rig.take_over(2);
    let seen = rig.ask(read(CHUNK - 1024, 4096));
    rig.script.hold(|_| false);
    rig.until(|rig| rig.old.as_ref().unwrap().volume.is_idle());
    assert_eq!(rig.ask(read(CHUNK - 1024, 4096)), seen, "an outcome flipped");
    let old = rig.old.unwrap();
    assert_eq!(old.volume.state(), State::Fenced { by: Epoch::new(2) });
    (old.ended[&id].clone(), seen)
}

#[test]
fn a_cross_chunk_write_is_whole_or_absent_and_its_writer_is_told_which() {
    let absent = (Err(Failure::Fenced { certain: true }), data(4096, 0));
    assert_eq!(interrupted_at(|op| matches!(op, Op::Prepare(..))), absent);
    assert_eq!(interrupted_at(|op| matches!(op, Op::Decide(..))), absent);
    assert_eq!(interrupted_at(|op| matches!(op, Op::Resolve(..))), (DONE, data(4096, 7)));
}

#[test]
fn a_takeover_serves_nothing_until_every_chunk_is_fenced_and_names_the_missing() {
    let mut rig = Rig::new(1, 4, None);
    rig.script.leaders[2] = None;
    rig.take_over(4);
    let id = rig.submit(read(0, 512));
    rig.pass(millis(5000));
    assert_eq!((rig.owner.volume.state(), rig.owner.volume.awaited_chunks()), (State::Attaching, vec![2]));
    assert!(rig.owner.ended.is_empty());
    rig.script.leaders[2] = Some(NODES[2]);
    assert_eq!(rig.ending(id), data(512, 0));
}

#[test]
fn new_chunks_are_fenced_before_use() {
    let mut rig = Rig::new(1, 2, None);
    rig.take_over(1);
    rig.until_ready();
    rig.owner.volume.set_layout(rig.script.layout(2)).unwrap();
    assert_eq!(rig.ask(write(CHUNK - 512, 1024, 1)), DONE);
    assert_eq!(rig.owner.volume.set_layout(rig.script.layout(1)), Err(LayoutError::Shrunk));
}

#[test]
fn an_intent_in_the_last_known_chunk_waits_for_the_layout_that_has_the_next() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.hold(|it| matches!(op_of(it), Some(Op::Decide(..))));
    rig.submit(write(CHUNK - 512, 1024, 1));
    rig.until(|rig| rig.script.chunks[0].intent.is_some());
    rig.take_over(1);
    rig.pass(millis(1000));
    assert_eq!((rig.owner.volume.state(), rig.owner.volume.awaited_chunks()), (State::Attaching, vec![1]));
    rig.owner.volume.set_layout(rig.script.layout(2)).unwrap();
    assert_eq!(rig.ask(read(CHUNK - 512, 1024)), data(1024, 0));
}

#[test]
fn once_fenced_only_what_was_issued_can_still_succeed() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|it| op_of(it).is_some());
    let (issued, waiting) = (rig.submit(write(0, 512, 1)), rig.submit(read(0, 512)));
    rig.pass(millis(1));
    rig.owner.volume.set_owner(Epoch::new(2));
    assert_eq!(rig.ending(waiting), Err(Failure::Fenced { certain: true }));
    assert_eq!(rig.owner.volume.submit(rig.now(), read(512, 512)), Err(Failure::Fenced { certain: true }));
    rig.script.hold(|_| false);
    assert_eq!(rig.ending(issued), DONE);
}

#[test]
fn a_nodes_doubt_is_passed_on() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.set_rule(|_, _| {
        Some(Twist::ResponseBody(Err(RequestError::Fenced { by: Epoch::new(5), certain: false })))
    });
    assert_eq!(rig.ask(write(0, 512, 1)), Err(Failure::Fenced { certain: false }));
}

#[test]
fn a_command_refused_as_invalid_stops_the_volume() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.set_rule(|_, _| Some(Twist::ResponseBody(Err(RequestError::Invalid))));
    assert_eq!((rig.ask(read(0, 512)), rig.owner.volume.state()), (Err(Failure::Refused), State::Ready));
    assert_eq!(rig.ask(write(0, 512, 1)), Err(Failure::Refused));
    assert_eq!(rig.owner.volume.state(), State::Broken { chunk: 0 });
}

#[test]
fn a_fenced_owner_follows_moved_replicas_to_learn_its_requests_fates() {
    let mut rig = Rig::new(1, 1, None);
    let on = |rig: &Rig, node: usize| Layout { chunks: vec![vec![NODES[node]]], ..rig.script.layout(1) };
    rig.owner.volume.set_layout(on(&rig, 0)).unwrap();
    rig.script.kill(NODES[0]);
    let ids = [rig.submit(write(0, 512, 1)), rig.submit(read(512, 512))];
    rig.pass(millis(1000));
    (rig.script.leaders[0], rig.script.chunks[0].epoch) = (Some(NODES[1]), Epoch::new(2));
    rig.owner.volume.set_owner(Epoch::new(2));
    rig.owner.volume.set_layout(on(&rig, 1)).unwrap();
    ids.into_iter().for_each(|id| assert_eq!(rig.ending(id), Err(Failure::Fenced { certain: true })));
}

/// Bug 1152. The owner dies while one step of its trim is held up.
#[test]
fn a_trim_across_borders_lands_wholly_or_not_at_all() {
    for chunks in 2..=4 {
        for (held, is_resolving) in (0..chunks).flat_map(|chunk| [(chunk, false), (chunk, true)]) {
            let mut rig = Rig::new(1, chunks as usize, None);
            let borders = || (1..chunks).map(|chunk| chunk * CHUNK - 512);
            borders().for_each(|at| assert_eq!(rig.ask(write(at, 1024, 7)), DONE));
            rig.script.hold(move |request| {
                u64::from(request.chunk.index) == held
                    && matches!(&request.ask, parvol_wire::RequestBody::Command(it)
                        if it.epoch == Epoch::new(1) && matches!(it.op, Op::Resolve(..)) == is_resolving)
            });
            let range = parvol_types::Range::new(CHUNK - 512, (chunks - 2) * CHUNK + 1024);
            rig.submit(parvol_client::Request::Zero(range));
            rig.pass(millis(1000));
            rig.take_over(chunks as usize);
            rig.old = None;
            rig.until_ready();
            let expected = data(1024, if is_resolving { 0 } else { 7 });
            borders()
                .for_each(|at| assert!(rig.ask(read(at, 1024)) == expected, "the trim has landed in part"));
        }
    }
}
