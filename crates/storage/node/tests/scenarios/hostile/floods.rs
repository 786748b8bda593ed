//! More requests than a leader can serve at once.

use parvol_client::{Reply, Request};
use parvol_io::virt::Latency;
use parvol_types::Range;
use parvol_types::limits::{
    KIB, MIB, MIN_CHUNK_BYTES, NODE_HELD_BYTES, REPLICA_REQUESTS, URGENT_WRITE_BYTES, WINDOW_ENTRIES,
};
use parvol_types::request::Op;
use parvol_wire::{RequestBody, ResponseBody};

use super::owner::HostileOwner;
use crate::SECOND;

#[test]
fn an_owner_that_keeps_the_window_full_is_still_fenced() {
    let mut owner = HostileOwner::start([64; 3], MIN_CHUNK_BYTES);
    owner.cluster.machines.iter().for_each(|it| it.drive.set_latency(Latency::micros(20_000, 30_000)));
    let burst = 2 * (WINDOW_ENTRIES + REPLICA_REQUESTS as u64);
    let is_fenced = (0..3).any(|round| {
        let cancel = |seq| (0, owner.command(round * burst + seq, Op::Cancel(Range::new(0, 512))));
        let asks: Vec<_> =
            (1..=burst).map(cancel).chain([(0, RequestBody::Fence(owner.epoch.next()))]).collect();
        matches!(owner.ask(&asks, SECOND / 2).last(), Some(Some(Ok(_))))
    });
    assert!(is_fenced, "the fence found no place behind the commands");
    owner.check();
}

#[test]
fn an_owner_cannot_keep_its_chunk_changing_leaders() {
    let mut owner = HostileOwner::start([64; 3], MIN_CHUNK_BYTES);
    let elections = |owner: &HostileOwner| (0..3).map(|at| owner.cluster.counters(at).elections).sum::<u64>();
    let before = elections(&owner);
    for _ in 0..200 {
        (0..3).for_each(|at| owner.send(at, 0, RequestBody::Lead));
        owner.wait(SECOND / 100);
    }
    let forced = elections(&owner) - before;
    assert!((1..=24).contains(&forced), "{forced} elections in two seconds");
    owner.check();
}

/// While a member is away, the saved state recalls every term that has an entry.
#[test]
fn an_owner_cannot_force_elections_until_the_saved_state_outgrows_its_reserve() {
    let mut owner = HostileOwner::start([64; 3], MIN_CHUNK_BYTES);
    owner.cluster.kill(2);
    let elections = |owner: &HostileOwner| (0..2).map(|at| owner.cluster.counters(at).elections).sum::<u64>();
    let before = elections(&owner);
    for seq in 1..=1200 {
        (0..2).for_each(|at| owner.send(at, 0, RequestBody::Lead));
        owner.cluster.run_within(SECOND / 4, |_| false);
        owner.insist(&[(0, owner.command(seq, Op::Cancel(Range::new(0, 512))))], 5 * SECOND);
        owner.await_first_volume();
    }
    let forced = elections(&owner) - before;
    assert!((64..=512).contains(&forced), "{forced} elections in five minutes");
    owner.check();
}

#[test]
fn answers_about_extents_that_wait_for_a_follower_take_bounded_memory() {
    let (extents, chunks) = (2048, 4);
    let mut owner = HostileOwner::start([512; 3], chunks * MIN_CHUNK_BYTES);
    let writes = (1..=extents).map(|seq| owner.command(seq, Op::Write(Range::new(seq * 8 * KIB, 4 * KIB))));
    let writes: Vec<_> =
        writes.flat_map(|ask| owner.chunks().map(move |chunk| (chunk, ask.clone()))).collect();
    owner.insist(&writes, 60 * SECOND);
    let ask = RequestBody::Extents { epoch: owner.epoch, range: Range::new(0, MIN_CHUNK_BYTES) };
    let [Some(Ok(ResponseBody::Extents { written, .. }))] = &owner.insist(&[(0, ask.clone())], SECOND)[..]
    else {
        panic!("no extents");
    };

    (1..3).for_each(|at| owner.cluster.machines[at].is_paused = true);
    let asks: Vec<_> =
        owner.chunks().flat_map(|chunk| vec![(chunk, ask.clone()); REPLICA_REQUESTS]).collect();
    let waiting = owner.ask(&asks, SECOND * 3 / 10).iter().filter(|answer| answer.is_none()).count();
    let held_bytes = (waiting * size_of_val(&written[..])) as u64;
    assert!((1..=NODE_HELD_BYTES).contains(&held_bytes), "{waiting} answers hold {held_bytes} bytes");
    (1..3).for_each(|at| owner.cluster.machines[at].is_paused = false);
    owner.check();
}

#[test]
fn writes_that_are_marked_as_urgent_leave_another_volume_a_share_of_the_disk() {
    let mut owner = HostileOwner::start([1024; 3], MIN_CHUNK_BYTES);
    owner.cluster.machines.iter().for_each(|it| it.drive.set_bytes_per_second(Some(20 * MIB)));
    let write = |seq| Op::Write(Range::new(seq % 256 * URGENT_WRITE_BYTES, URGENT_WRITE_BYTES));
    owner.ask(&(1..1600).map(|seq| (0, owner.command(seq, write(seq)))).collect::<Vec<_>>(), SECOND / 100);
    owner.await_first_volume();
    // The flood lasts 20 s. What the nodes took before they had measured their disks drains first.
    owner.cluster.run_within(8 * SECOND, |_| false);
    for bytes in [MIB, 16 * KIB] {
        owner.cluster.submit(Request::Write { offset: MIB, data: vec![1; bytes as usize].into() });
        assert_eq!(owner.cluster.reply_within(3 * SECOND), Some(Reply::Done), "{bytes} bytes");
    }
    owner.cluster.machines.iter().for_each(|it| it.drive.set_bytes_per_second(None));
    owner.check();
}

#[test]
fn reads_that_fill_the_memory_of_a_node_leave_another_volume_some() {
    let mut owner = HostileOwner::start([512; 3], MIN_CHUNK_BYTES);
    owner.await_first_volume();
    (1..3).for_each(|at| owner.cluster.machines[at].is_paused = true);
    let ask = RequestBody::Read { epoch: owner.epoch, range: Range::new(0, 4 * MIB) };
    (0..NODE_HELD_BYTES / (2 * MIB)).for_each(|_| owner.send(0, 0, ask.clone()));
    owner.flush();
    owner.cluster.run_within(SECOND / 20, |_| false);
    let read_bytes = |owner: &HostileOwner| owner.cluster.machines[0].drive.counts().read_bytes;
    let before = read_bytes(&owner);
    owner.cluster.submit(Request::Read(Range::new(0, 16 * KIB)));
    owner.cluster.run_within(SECOND / 50, |_| false);
    assert!(read_bytes(&owner) >= before + 16 * KIB, "the read did not start");
    (1..3).for_each(|at| owner.cluster.machines[at].is_paused = false);
    assert!(owner.cluster.reply_within(SECOND) == Some(Reply::Data(owner.cluster.page(0))));
    owner.check();
}
