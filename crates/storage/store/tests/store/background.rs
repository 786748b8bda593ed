//! The index's background work must end, and must not take the room that the node keeps free.

use std::time::Duration;

use parvol_io::virt::{DriveConfig, Latency};
use parvol_store::Event;
use parvol_types::limits::MIB;
use parvol_types::{Index, Range};

use crate::paging::{LEAF, make_unreadable};
use crate::rig::{BLOCK, CHUNK, PAGE, Rig};

/// A store with one block in each of so many leaves.
fn scattered(leaves: u64, capacity_bytes: u64, index_memory_bytes: u64, latency: Latency) -> Rig {
    let mut rig = Rig::closed(1, capacity_bytes, DriveConfig { latency, ..DriveConfig::default() });
    rig.options.index_memory_bytes = index_memory_bytes;
    rig.reopen();
    rig.store().save(CHUNK, "first".into(), true);
    rig.settle();
    for leaf in 0..leaves {
        rig.write(leaf * LEAF, BLOCK);
    }
    rig.settle();
    rig
}

#[test]
fn a_trim_is_released_although_reads_load_its_leaves_first() {
    let mut rig = scattered(2000, 64 * MIB, 0, Latency::micros(900, 1100));
    rig.store().zero(CHUNK, Range::ALL, Index(1 << 20));
    for leaf in 0..2000 {
        rig.store().read(CHUNK, Range::new(leaf * LEAF, BLOCK));
        while leaf >= rig.events.len() as u64 + 48 {
            rig.turn();
        }
    }
    rig.settle();
    assert_eq!(rig.store().usage().used_bytes, rig.store().journal_bytes());
}

#[test]
fn a_restart_does_not_take_a_half_empty_stores_room() {
    let mut rig = scattered(16_000, 128 * MIB, 2 << 30, Latency::micros(30, 300));
    let before = rig.store().room_bytes();
    rig.reopen();
    rig.settle();
    let after = rig.store().room_bytes();
    assert!(after > before / 10 * 9, "the room fell from {before} to {after} bytes");
}

#[test]
fn pages_wait_for_room_and_leave_what_the_owner_keeps_free() {
    let mut rig = scattered(4000, 32 * MIB, 2 << 30, Latency::micros(30, 300));
    rig.options.index_memory_bytes = 0;
    rig.reopen();
    rig.store().keep_free(8 * MIB);
    rig.settle();
    let room_bytes = rig.store().room_bytes();
    assert!((7 * MIB..9 * MIB).contains(&room_bytes), "{room_bytes} bytes of room");
    assert_eq!(rig.store().backlog_bytes(), 0);

    rig.store().zero(CHUNK, Range::new(0, 3000 * LEAF), Index(1 << 20));
    rig.settle();
    let used_bytes = rig.store().usage().used_bytes - rig.store().journal_bytes();
    assert_eq!(
        used_bytes,
        1000 * 3 * BLOCK,
        "each leaf that is left has its block and both copies of a page"
    );
}

#[test]
fn a_store_that_opens_without_room_keeps_to_its_memory() {
    let (mut rig, _) = Rig::new(96 * MIB);
    let leaves = (0..)
        .take_while(|leaf| (0..256).all(|at| rig.try_write(leaf * LEAF + at * 2 * BLOCK, BLOCK).is_some()));
    let leaves = leaves.count() as u64;
    rig.settle();
    (0..leaves)
        .for_each(|leaf| rig.store().zero(CHUNK, Range::new(leaf * LEAF + BLOCK, BLOCK), Index(1 << 20)));
    rig.settle();
    let mut heap_bytes = |index_memory_bytes| {
        rig.options.index_memory_bytes = index_memory_bytes;
        rig.reopen();
        allocation_counter::measure(|| rig.crash()).bytes_current.unsigned_abs()
    };
    let (bounded, unbounded) = (heap_bytes(0), heap_bytes(64 * MIB));
    assert!(bounded + leaves * 256 * 16 < unbounded, "{bounded} and {unbounded} bytes");
}

#[test]
fn compaction_rests_while_the_page_of_a_leaf_with_waste_cannot_be_read() {
    let mut rig = scattered(0, 16 * MIB, 0, Latency::micros(30, 300));
    let written = rig.write(0, MIB);
    (0..64).for_each(|page| rig.store().zero(CHUNK, Range::new(page * PAGE + BLOCK, 3 * BLOCK), Index(9)));
    rig.settle();
    rig.store().scrub_metadata();
    rig.settle();
    rig.reopen();
    make_unreadable(&rig, &rig.page_copies(&written));
    // The waste matters once there is less room than that.
    let mut filled = 0;
    while rig.store().room_bytes() > MIB / 2 {
        while !rig.store().has_room(PAGE) {
            rig.turn();
        }
        filled += rig.write(LEAF + filled, PAGE).len() as u64;
    }
    let end = rig.world.now() + Duration::from_secs(2);
    while rig.world.now() < end {
        rig.store().save(CHUNK, "a reason to wake".into(), false);
        rig.until(|event| matches!(event, Event::Saved { .. }));
    }
    let errors = rig.drive.counts().errors;
    assert!((2..30).contains(&errors), "{errors} reads of the page in 2 s");

    rig.drive.heal();
    rig.settle();
    assert!(rig.store().usage().used_bytes - rig.store().journal_bytes() < filled + MIB / 2);
}
