//! The CPU that an entry costs each replica, and the work of an election.

mod trio;

use std::time::{Duration, Instant};

use parvol_consensus::{Body, Group, Message, Ordering};
use parvol_types::NodeId;

use self::trio::{Down, Input, Trio, founder};

const WRITES: u64 = 200_000;

/// Feeds a replica its recorded inputs again, with nothing else in the way. The best of seven.
fn replay(start: &Group, mut links: Down, inputs: &[Input], end: &Group) -> Duration {
    let once = |_| {
        let (mut group, mut effects, mut time) = (start.clone(), Vec::new(), Duration::ZERO);
        // A host's inputs are fresh in its cache.
        for inputs in inputs.chunks(1_000).map(<[Input]>::to_vec) {
            let began = Instant::now();
            for input in inputs {
                input.feed(&mut group, &mut links, &mut effects);
                effects.clear();
            }
            time += began.elapsed();
        }
        assert_eq!(&group, end);
        time
    };
    (0..7).map(once).min().unwrap()
}

fn entries() {
    println!("| Ordering | Polls | Inputs a poll | Leader, µs an entry | Follower, µs an entry |");
    for ordering in [Ordering::Parallel, Ordering::Strict] {
        for (batching, polls) in [(false, "after every input"), (true, "in batches")] {
            let mut trio = Trio::new(ordering, batching, true);
            trio.write(WRITES);
            let recorded = trio.recorded.take().unwrap();
            let [leader, follower] = [0, 1].map(|at| {
                let time = replay(&founder(at, ordering), trio.links, &recorded[at], &trio.groups[at]);
                time.as_secs_f64() * 1e6 / WRITES as f64
            });
            let polled = recorded[0].iter().filter(|input| matches!(input, Input::Poll)).count();
            let batch = (recorded[0].len() - polled) as f64 / polled as f64;
            println!("| {ordering:?} | {polls} | {batch:.0} | {leader:.2} | {follower:.2} |");
        }
    }
}

/// No ack gets through, and each follower misses every other entry.
fn leaves_holes(to: usize, message: &Message) -> bool {
    matches!(message.body, Body::Ack(_))
        || message.entry().is_some_and(|it| it.id.index.0 % 2 + 1 == to as u64)
}

fn elections() {
    println!("\n| History | Undecided | Messages | Both survivors, µs |");
    for (history, undecided) in
        [(1_000, 64), (100_000, 64), (2_000_000, 64), (1_000, 0), (1_000, 256), (1_000, 1_024)]
    {
        let mut trio = Trio::new(Ordering::Parallel, true, false);
        trio.write(history);
        trio.rest();
        trio.loses = leaves_holes;
        (0..undecided).for_each(|_| trio.issue());
        trio.finish();

        let before = trio.groups.clone();
        trio.loses = |_, _| false;
        (trio.links, trio.recorded) = (Down(Some(NodeId(0))), Some(Default::default()));
        trio.finish();
        let winner = trio.groups[1..].iter().find(|group| group.is_serving()).expect("one of them wins");
        assert_eq!(winner.applied().prefix().0, history + undecided);

        let recorded = trio.recorded.take().unwrap();
        let time: Duration =
            (1..3).map(|at| replay(&before[at], trio.links, &recorded[at], &trio.groups[at])).sum();
        let messages = recorded.iter().flatten().filter(|input| matches!(input, Input::Message(..))).count();
        println!("| {history} | {undecided} | {messages} | {:.0} |", time.as_secs_f64() * 1e6);
    }
}

fn main() {
    entries();
    elections();
}
