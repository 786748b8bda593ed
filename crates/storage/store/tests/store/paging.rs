//! An index of many leaves, with little memory or little room.

use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{DriveConfig, Failure, Latency};
use parvol_store::{Damage, Event};
use parvol_types::limits::{GIB, MIB};
use parvol_types::{Index, Range};

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, chunk, payload};

/// How much of a chunk one leaf maps.
pub const LEAF: u64 = 4 * MIB;

pub fn open(capacity_bytes: u64, index_memory_bytes: u64, config: DriveConfig) -> Rig {
    open_with_seed(1, capacity_bytes, index_memory_bytes, config)
}

fn open_with_seed(seed: u64, capacity_bytes: u64, index_memory_bytes: u64, config: DriveConfig) -> Rig {
    let mut rig = Rig::closed(seed, capacity_bytes, config);
    rig.options.index_memory_bytes = index_memory_bytes;
    rig.reopen();
    rig.store().save(CHUNK, Bytes::new(), true);
    rig.settle();
    rig
}

#[test]
fn a_trim_of_more_leaves_than_the_cache_holds_ends() {
    let mut rig =
        open(64 * MIB, 0, DriveConfig { latency: Latency::micros(500, 1000), ..DriveConfig::default() });
    (0..2560).for_each(|leaf| _ = rig.write(leaf * LEAF, BLOCK));
    rig.settle();
    let before = rig.store().meters().index_reads;
    rig.store().zero(CHUNK, Range::ALL, Index(5000));
    rig.settle();
    assert!(rig.store().meters().index_reads - before <= 2560, "each leaf is read once");
}

#[test]
fn overwritten_space_is_free_when_a_store_opens_with_an_append_that_the_journal_lacks() {
    let mut rig = open(16 * MIB, GIB, DriveConfig::default());
    let pages = 13 * MIB / PAGE;
    (0..pages).chain(0..pages / 2).for_each(|page| _ = rig.write(page * PAGE, PAGE));
    rig.settle();
    let room_bytes = rig.store().room_bytes();
    let (id, _) = rig.append(BLOCK);
    rig.until_appended(id);
    rig.reopen();
    assert!(rig.store().room_bytes() > room_bytes * 9 / 10, "{} of {room_bytes}", rig.store().room_bytes());
}

/// Two leaves whose pages are on the disk and not in memory, and the places of the first one's copies.
pub fn with_pages() -> (Rig, Bytes, Vec<u64>) {
    with_pages_on(1, DriveConfig::default())
}

fn with_pages_on(seed: u64, config: DriveConfig) -> (Rig, Bytes, Vec<u64>) {
    let mut rig = open_with_seed(seed, 16 * MIB, 0, config);
    let written = rig.write(0, MIB);
    rig.write(LEAF, MIB);
    rig.settle();
    // Opening reads the leaves that have changed since the last checkpoint.
    rig.store().scrub_metadata();
    rig.settle();
    rig.reopen();
    assert_eq!(rig.store().meters().index_reads, 0);
    let copies = rig.page_copies(&written).to_vec();
    (rig, written, copies)
}

#[test]
fn one_bad_copy_of_a_page_loses_nothing_and_a_scrub_replaces_it() {
    for bad in 0..2 {
        let (mut rig, written, copies) = with_pages();
        rig.drive.flip_bit(copies[bad] + 9, 0);
        assert!(rig.read(CHUNK, 0, MIB) == Ok(written.clone()));
        rig.store().scrub_metadata();
        rig.settle();
        rig.drive.flip_bit(copies[1 - bad] + 9, 0);
        rig.reopen();
        assert!(rig.read(CHUNK, 0, MIB) == Ok(written));
    }
}

#[test]
fn two_bad_copies_of_a_page_are_damage_until_overwritten() {
    let (mut rig, written, copies) = with_pages();
    copies.iter().for_each(|copy| rig.drive.flip_bit(copy + 9, 0));
    let later = rig.write(0, PAGE);
    for _ in 0..2 {
        assert_eq!(rig.read(CHUNK, 0, 2 * LEAF).err(), Some(Damage(vec![Range::new(PAGE, LEAF - PAGE)])));
        assert!(rig.read(CHUNK, 0, PAGE) == Ok(later.clone()));
        rig.settle();
        rig.reopen();
    }
    rig.write(SECTOR, SECTOR);
    rig.store().install(CHUNK, 0, written.clone(), Index(9));
    rig.store().zero(CHUNK, Range::new(MIB, LEAF - MIB), Index(9));
    rig.settle();
    rig.reopen();
    assert!(rig.read(CHUNK, 0, LEAF).unwrap().starts_with(&written));
}

#[test]
fn a_page_that_cannot_be_read_for_a_while_is_not_given_up() {
    let (mut rig, written, _) = with_pages();
    rig.drive.fail(Failure::Reads);
    let later = rig.write(0, PAGE);
    assert!(rig.read(CHUNK, PAGE, PAGE).is_err());
    (0..100).for_each(|_| _ = rig.turn());
    rig.drive.heal();
    rig.settle();
    assert!(rig.read(CHUNK, 0, MIB).unwrap() == [later, written.slice(PAGE as usize..)].concat());
}

#[test]
fn a_removal_that_crashes_gives_back_the_room_of_data_and_pages() {
    let mut rig = open(32 * MIB, 0, DriveConfig::default());
    rig.store().has_room(32 * MIB);
    rig.settle();
    let room_bytes = rig.store().room_bytes();
    (0..1500).for_each(|step| _ = rig.write(step % 500 * LEAF + step * SECTOR, BLOCK));
    rig.store().remove(CHUNK);
    rig.store().save_node(Bytes::new(), true);
    rig.until(|event| matches!(event, Event::Saved { .. }));
    for _ in 0..3 {
        rig.lose_power();
        rig.reopen();
        (0..100).for_each(|_| _ = rig.turn());
    }
    rig.settle();
    assert!(rig.store().room_bytes() + MIB / 2 > room_bytes, "{} of {room_bytes}", rig.store().room_bytes());
}

#[test]
fn a_removal_gives_back_its_room_while_writes_keep_the_index_behind() {
    let mut rig = open(256 * MIB, 0, DriveConfig::default());
    rig.store().save(chunk(1), Bytes::new(), true);
    for leaf in 0..100 {
        while !rig.store().has_room(MIB) {
            rig.turn();
        }
        rig.store().install(chunk(1), leaf * LEAF, payload(1, MIB), Index(1));
        rig.settle();
    }
    for step in 0..30_000 {
        if step == 5000 {
            rig.store().remove(chunk(1));
        }
        while rig.store().backlog_bytes() > 4 * MIB || !rig.store().has_room(BLOCK) {
            rig.turn();
        }
        let (id, _) = rig.append(BLOCK);
        rig.store().apply(CHUNK, id, step * 7919 % 2000 * LEAF, id.index);
        rig.store().release(CHUNK, id);
    }
    assert!(rig.store().usage().used_bytes < 100 * MIB, "{}", rig.store().usage().used_bytes);
}

#[test]
fn the_space_of_a_lost_page_comes_back_and_no_other() {
    for turns_until_crash in (0..40).map(Some).chain([None]) {
        let (mut rig, _, copies) = with_pages();
        let other = rig.read(CHUNK, LEAF, MIB).unwrap();
        copies.iter().for_each(|copy| rig.drive.flip_bit(copy + 9, 0));
        rig.store().zero(CHUNK, Range::new(0, LEAF), Index(9));
        rig.store().save(CHUNK, Bytes::new(), true);
        rig.until(|event| matches!(event, Event::Saved { .. }));
        if let Some(turns) = turns_until_crash {
            (0..turns).for_each(|_| _ = rig.turn());
            rig.reopen();
        }
        rig.settle();
        assert!(rig.store().usage().used_bytes < 2 * MIB);
        (0..).map_while(|page| rig.try_write(2 * LEAF + page * PAGE, PAGE)).count();
        assert!(rig.read(CHUNK, LEAF, MIB) == Ok(other));
    }
}

#[test]
fn a_piece_that_was_overwritten_before_its_page_was_lost_is_released_once() {
    let (mut rig, _, copies) = with_pages();
    // Changes now stay in the journal, but the cache still keeps nothing.
    rig.options.index_memory_bytes = 2 << 10;
    rig.reopen();
    let later = rig.write(0, PAGE);
    assert!(rig.read(CHUNK, 0, PAGE) == Ok(later.clone()));
    for _ in 0..5 {
        rig.store().save(CHUNK, Bytes::new(), false);
        rig.settle();
    }
    assert_eq!(rig.store().meters().index_writes, 0);
    copies.iter().for_each(|copy| rig.drive.flip_bit(copy + 9, 0));
    assert!(rig.read(CHUNK, PAGE, PAGE).is_err());
    rig.settle();
    assert!(rig.store().usage().used_bytes < 2 * MIB);
    assert!(rig.read(CHUNK, 0, PAGE) == Ok(later));
}

pub fn make_unreadable(rig: &Rig, copies: &[u64]) {
    copies.iter().for_each(|&copy| rig.drive.fail(Failure::BadSectors(copy..copy + SECTOR)));
}

/// Writes single blocks as fast as the store's backlog allows, and gives the time that this took.
fn time_writes(rig: &mut Rig, offsets: impl Iterator<Item = u64>) -> Duration {
    let start = rig.world.now();
    for offset in offsets {
        while rig.store().backlog_bytes() > 16 * BLOCK || !rig.store().has_room(BLOCK) {
            assert!(rig.turn() && rig.world.now() - start < Duration::from_secs(10), "writes have stalled");
        }
        let (id, _) = rig.append(BLOCK);
        rig.store().apply(CHUNK, id, offset, id.index);
        rig.store().release(CHUNK, id);
    }
    rig.world.now() - start
}

#[test]
fn an_unreadable_page_does_not_slow_the_writes_to_other_leaves() {
    let time = |seed, latency, is_unreadable| {
        let (mut rig, _, copies) = with_pages_on(seed, DriveConfig { latency, ..DriveConfig::default() });
        make_unreadable(&rig, if is_unreadable { &copies } else { &[] });
        // More changes than the budget allows, which only that page could settle.
        time_writes(&mut rig, (0..100).map(|block| block * BLOCK));
        time_writes(&mut rig, (0..1000).map(|step| (1 + step % 50) * LEAF))
    };
    for latency in [30, 300, 3000].map(|micros| Latency::micros(micros, micros)) {
        let [sound, unreadable] = [false, true].map(|is_unreadable| time(1, latency, is_unreadable));
        assert!(unreadable < sound * 11 / 10, "{unreadable:?} against {sound:?}");
    }
    let random = DriveConfig::default().latency;
    // Random latencies change the time of one run by a third either way.
    let [sound, unreadable]: [Duration; 2] =
        [false, true].map(|is_unreadable| (1..=16).map(|seed| time(seed, random, is_unreadable)).sum());
    assert!(unreadable < sound * 5 / 4, "{unreadable:?} against {sound:?}");
}

#[test]
fn a_page_that_stays_unreadable_is_given_up_although_the_cache_keeps_nothing() {
    let (mut rig, _, copies) = with_pages();
    make_unreadable(&rig, &copies);
    let later = rig.write(0, PAGE);
    // Other work wakes the store in each pause, which is when the cache evicts.
    let end = rig.world.now() + Duration::from_secs(700);
    while rig.world.now() < end {
        rig.store().save(CHUNK, Bytes::new(), false);
        rig.until(|event| matches!(event, Event::Saved { .. }));
    }
    assert!(rig.store().usage().used_bytes - rig.store().journal_bytes() < MIB + MIB / 4);
    assert!(rig.read(CHUNK, 0, PAGE) == Ok(later));
    assert_eq!(rig.read(CHUNK, 0, LEAF).err(), Some(Damage(vec![Range::new(PAGE, LEAF - PAGE)])));
}

/// Bug 721.
#[test]
fn changes_that_pile_up_on_an_unreadable_page_hold_writes_back_and_lose_nothing() {
    let (mut rig, written, copies) = with_pages();
    rig.options.index_memory_bytes = GIB;
    rig.reopen();
    let before_bytes = rig.store().usage().used_bytes - rig.store().journal_bytes();
    make_unreadable(&rig, &copies);
    (0..20_000).for_each(|_| rig.store().zero(CHUNK, Range::new(MIB, SECTOR), Index(9)));
    rig.run_for(Duration::from_secs(5));
    let (now, backlog_bytes) = (rig.world.now(), rig.store().backlog_bytes());
    let wait = rig.store().disk_wait(now);
    rig.drive.heal();
    rig.settle();
    assert!(rig.read(CHUNK, 0, MIB) == Ok(written), "the page was given up");
    assert!(backlog_bytes > 8 * MIB && wait > Duration::from_secs(4), "{backlog_bytes}, {wait:?}");
    let now = rig.world.now();
    assert_eq!(rig.store().disk_wait(now), Duration::ZERO);
    let used_bytes = rig.store().usage().used_bytes - rig.store().journal_bytes();
    assert!(used_bytes < before_bytes + MIB / 4, "{before_bytes} bytes have become {used_bytes}");
}

/// Bug 721.
#[test]
fn a_page_that_stays_unreadable_is_given_up_although_the_first_superblock_is_unreadable_too() {
    let (mut rig, _, copies) = with_pages();
    make_unreadable(&rig, &copies);
    rig.drive.fail(Failure::BadSectors(0..SECTOR));
    assert!(rig.read(CHUNK, 0, PAGE).is_err());
    rig.run_for(Duration::from_secs(700));
    rig.drive.heal();
    rig.settle();
    assert_eq!(rig.read(CHUNK, 0, LEAF).err(), Some(Damage(vec![Range::new(0, LEAF)])));
}

/// Bug 721.
#[test]
fn a_page_outlasts_any_number_of_failed_reads_and_any_outage_of_the_whole_disk() {
    let (mut rig, written, copies) = with_pages();
    make_unreadable(&rig, &copies);
    (0..4000).for_each(|_| assert!(rig.read(CHUNK, 0, PAGE).is_err()));
    rig.drive.fail(Failure::Reads);
    rig.run_for(Duration::from_secs(3600));
    rig.drive.heal();
    rig.settle();
    assert!(rig.read(CHUNK, 0, MIB) == Ok(written), "the page was given up");
}

#[test]
fn a_lost_page_is_replaced_on_a_full_store_whose_reserve_has_grown() {
    let (mut rig, _, copies) = with_pages();
    (0..).map_while(|page| rig.try_write(2 * LEAF + page * PAGE, PAGE)).count();
    copies.iter().for_each(|copy| rig.drive.flip_bit(copy + 9, 0));
    // Each change adds to the journal's reserve, and only a new page takes that back.
    (0..LEAF / SECTOR - 1).for_each(|at| rig.store().zero(CHUNK, Range::new(at * SECTOR, SECTOR), Index(9)));
    rig.settle();
    assert!(rig.store().has_room(MIB / 2));
}

#[test]
fn a_leaf_stays_cached_however_often_its_page_had_to_be_read() {
    let (mut rig, _, copies) = with_pages();
    rig.options.index_memory_bytes = GIB;
    rig.reopen();
    make_unreadable(&rig, &copies);
    (0..2000).for_each(|_| assert!(rig.read(CHUNK, 0, PAGE).is_err()));
    rig.drive.heal();
    let before = rig.store().meters().index_reads;
    for _ in 0..20 {
        rig.read(CHUNK, 0, PAGE).unwrap();
        rig.settle();
    }
    assert!(rig.store().meters().index_reads - before <= 2);
}
