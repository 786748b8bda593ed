//! The memory of an idle group after traffic: the value itself, and what dropping it frees.

mod trio;

use parvol_consensus::{Group, Ordering};
use parvol_types::NodeId;

use self::trio::{Down, Trio};

fn main() {
    println!("| After | Leader, bytes | Follower, bytes |");
    for (after, lag) in [("100,000 writes", 0), ("the same, and a follower 10,000 behind", 10_000)] {
        let mut trio = Trio::new(Ordering::Parallel, true, false);
        trio.write(100_000);
        trio.links = Down(Some(NodeId(1)));
        trio.write(lag);
        trio.links = Down(None);
        trio.rest();
        assert!(trio.groups.iter().all(|group| group.applied().prefix().0 == 100_000 + lag));
        let freed = |group| allocation_counter::measure(|| drop(group)).bytes_current.unsigned_abs();
        let bytes: Vec<u64> =
            trio.groups.into_iter().map(|it| size_of::<Group>() as u64 + freed(it)).collect();
        println!("| {after} | {} | {} |", bytes[0], bytes[1]);
        assert!(bytes.iter().all(|&bytes| bytes <= 4096), "an idle group must fit 4 KiB");
    }
}
