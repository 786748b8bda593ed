//! A queue is not a loss: what a gateway sends for a request does not grow with its wait.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use parvol_wire::RequestBody;

use crate::rig::{DONE, Rig, millis, op_of, write};
use crate::script::{CHUNK, NODES, Twist};

const CHUNKS: u64 = 20;
const DEPTH: u64 = 64;

fn nth_write(number: u64) -> parvol_client::Request {
    write(number % CHUNKS * CHUNK + number / CHUNKS * 8192, 4096, 1)
}

/// Bug 2860. The leader answers pings at once, and one write in each period.
#[test]
fn a_long_queue_that_moves_gets_no_copies_probes_or_connections() {
    for period in [2, 10, 40].map(millis) {
        let mut rig = Rig::new(1, CHUNKS as usize, None);
        let has_time = Rc::new(Cell::new(false));
        let shared = has_time.clone();
        rig.script
            .set_rule(move |_, request| (op_of(request).is_some() && !shared.take()).then_some(Twist::Hold));
        let mut sent = 0;
        let mut run = |rig: &mut Rig, writes| {
            let before = (rig.script.log.len(), sent);
            while sent < before.1 + writes {
                if sent < rig.owner.ended.len() as u64 + DEPTH {
                    rig.submit(nth_write(sent));
                    sent += 1;
                } else {
                    has_time.set(true);
                    rig.pass(period);
                }
            }
            rig.pass(millis(1));
            rig.script.log[before.0..].iter().filter(|it| it.request.ask != RequestBody::Ping).count() as u64
        };
        let connections =
            |rig: &Rig| BTreeSet::from_iter(rig.script.log.iter().map(|arrival| arrival.conn)).len();
        let at_first = run(&mut rig, 2 * DEPTH);
        let (opened, later) = (connections(&rig), run(&mut rig, 4 * DEPTH));
        assert!(at_first < 4 * DEPTH, "{at_first} requests while the queue grew, at {period:?}");
        assert!(later <= 4 * DEPTH + DEPTH / 8, "{later} requests, at {period:?}");
        assert_eq!(connections(&rig), opened, "at {period:?}");
    }
}

/// Bug 2860.
#[test]
fn a_node_that_pauses_gets_few_copies_of_what_it_was_sent() {
    let mut rig = Rig::new(1, CHUNKS as usize, None);
    rig.script.hold(|request| op_of(request).is_some());
    (0..DEPTH).for_each(|number| _ = rig.submit(nth_write(number)));
    rig.pass(millis(150));
    let sent = rig.count(|request| op_of(request).is_some()) as u64;
    assert!((DEPTH + 1..=DEPTH + DEPTH / 4).contains(&sent), "{sent} writes were sent");
}

#[test]
fn every_lost_append_is_soon_sent_again_if_one_in_five_is_lost() {
    let mut rig = Rig::new(1, 1, None);
    let mut seen = BTreeSet::new();
    rig.script.set_rule(move |_, request| {
        let RequestBody::Command(command) = &request.ask else { return None };
        let is_lost = command.seq.0.is_multiple_of(5) && seen.insert(command.seq);
        is_lost.then(|| Twist::Replayed(0, parvol_wire::ResponseBody::Pong, Vec::new()))
    });
    for number in 0..500 {
        let began = rig.now();
        assert_eq!(rig.ask(write(number * 4096, 4096, 1)), DONE);
        assert!(rig.now() - began < millis(100), "append {number} took {:?}", rig.now() - began);
    }
}

/// Bug 2860. The leader gets a processor ever more rarely, so its pongs are as late as its answers.
#[test]
fn a_leader_that_is_always_late_is_not_searched_for() {
    let mut rig = Rig::new(1, 1, None);
    let delays = (1..=12).map(|step| 50 * step).chain([600, 600, 1000, 600, 600, 1000]);
    for (number, delay) in (0..).zip(delays) {
        rig.script.paused.insert(NODES[0]);
        let id = rig.submit(write(number * (128 << 10), 64 << 10, 1));
        rig.pass(millis(delay));
        rig.script.paused.clear();
        assert_eq!(rig.ending(id), DONE);
        assert!(rig.script.log.iter().all(|it| it.node == NODES[0]), "at {delay} ms");
    }
}
