//! What a write costs, and what it waits for.

use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{DriveConfig, Latency};
use parvol_store::{Change, Event, Recovered, Walk, WriteQueue};
use parvol_types::limits::{GIB, KIB, MIB};
use parvol_types::{EntryId, Index, Range, Time, TrafficClass};

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, chunk, id, payload};

#[test]
fn an_append_is_one_synced_write() {
    let (mut rig, _) = Rig::new(4 * MIB);
    for bytes in [0, 512, BLOCK, PAGE] {
        let before = rig.drive.counts();
        let (id, _) = rig.append(bytes);
        rig.until_appended(id);
        let after = rig.drive.counts();
        assert_eq!(after.completions - before.completions, 1);
        assert_eq!(after.written_bytes - before.written_bytes, BLOCK + bytes.next_multiple_of(BLOCK));
        rig.lose_power();
        assert!(rig.reopen().chunks[0].entries.iter().any(|entry| entry.id == id && !entry.damaged));
    }
}

#[test]
fn a_log_append_overtakes_pages_large_writes_and_installs() {
    let (mut rig, _) = Rig::new(64 * MIB);
    rig.store().has_room(16 * MIB);
    rig.settle();
    rig.drive.set_latency(Latency::micros(500_000, 500_000));
    rig.store().install(CHUNK, 0, payload(999, 2 * MIB), Index(1));
    rig.append(2 * MIB);
    (0..100).for_each(|_| _ = rig.append(PAGE));
    let now = rig.world.now();
    rig.store().flush(now);
    rig.drive.set_latency(Latency::micros(100, 100));
    let (id, _) = rig.append(BLOCK);
    rig.until_appended(id);
    assert_eq!(rig.world.now() - now, Duration::from_micros(100));
    let now = rig.world.now();
    assert_eq!(rig.store().disk_wait(now), Duration::from_micros(100));
    assert!(rig.store().backlog_bytes() >= 4 * MIB + 100 * PAGE);

    rig.crash();
    assert!(rig.reopen().chunks[0].entries.iter().any(|entry| entry.id == id));
}

#[test]
pub fn a_crash_during_recovery_finds_the_same_batches_again() {
    for (capacity, appends) in [(4 * MIB, 330), (8 * MIB, 700), (16 * MIB, 2000)] {
        let mut rig = Rig::closed(1, capacity, DriveConfig::default());
        rig.options.initial_bytes = capacity;
        rig.reopen();
        rig.store().save(CHUNK, Bytes::new(), true);
        rig.settle();
        rig.write(0, PAGE);
        rig.settle();
        // The journal cannot pass this, so the headers of later batches cover much of the disk.
        rig.drive.set_latency(Latency::micros(9_000_000, 9_000_000));
        rig.append(PAGE);
        let now = rig.world.now();
        rig.store().flush(now);
        rig.drive.set_latency(Latency::micros(50, 100));
        for _ in 0..appends {
            let (id, _) = rig.append(0);
            rig.until_appended(id);
        }
        assert!(rig.store().backlog_bytes() > PAGE, "the journal has caught up");
        rig.crash();
        for completions in 0.. {
            rig.drive.lose_power_after(Some(completions));
            if let Ok(found) = rig.try_open() {
                assert!(found.chunks[0].entries.len() >= appends);
                break;
            }
        }
    }
}

#[test]
fn urgent_saves_share_one_round_and_others_linger() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.drive.set_latency(Latency::micros(100, 100));
    let start = rig.world.now();
    (0..130).for_each(|index| _ = rig.store().save(chunk(index), Bytes::from(vec![1; 150]), true));
    assert!(rig.turn());
    assert_eq!((rig.events.len(), rig.world.now() - start), (130, Duration::from_micros(100)));
    rig.settle();

    let start = rig.world.now();
    rig.store().save_node(Bytes::from_static(b"node"), false);
    rig.until(|event| matches!(event, Event::Saved { chunk: None, .. }));
    assert!((10..50).contains(&(rig.world.now() - start).as_millis()));
    rig.store().scrub_metadata();
    rig.settle();
    assert_eq!(rig.reopen().node_state.unwrap(), "node");
}

#[test]
fn the_largest_write_survives_at_any_alignment() {
    let (mut rig, _) = Rig::new(128 * MIB);
    let offset = 64 * GIB - 32 * MIB - 512;
    let written = rig.write(offset, 32 * MIB);
    rig.settle();
    rig.lose_power();
    rig.reopen();
    assert!(rig.read(CHUNK, offset, 32 * MIB) == Ok(written));
    assert_eq!(rig.store().extents(CHUNK, Range::ALL).found, [Range::new(offset, 32 * MIB)]);
}

#[test]
fn a_read_is_a_snapshot_however_long_it_takes() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let first = rig.write(0, PAGE);
    rig.settle();
    rig.drive.set_latency(Latency::micros(60_000_000, 60_000_000));
    // More than a block's count of pins can hold.
    let reads: Vec<_> = (0..300).map(|_| rig.store().read(CHUNK, Range::new(0, PAGE))).collect();
    rig.drive.set_latency(Latency::micros(100, 100));
    (0..1000).for_each(|_| _ = rig.write(0, PAGE));
    assert!(rig.events.is_empty());
    assert!(reads.into_iter().all(|read| rig.answer(read).as_ref() == Ok(&first)));
}

#[test]
fn changes_are_reported_closely_and_in_one_step_on_a_nearly_empty_chunk() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.store().zero(CHUNK, Range::new(0, 10 * GIB), Index(5));
    rig.store().install(CHUNK, GIB + 4 * KIB, payload(1, BLOCK), Index(7));
    rig.store().install(CHUNK, 2 * GIB, payload(2, BLOCK), Index(9));
    rig.store().zero(CHUNK, Range::new(2 * GIB, BLOCK), Index(8));
    rig.store().scrub_metadata();
    rig.settle();
    rig.reopen();
    let found = vec![
        Change { range: Range::new(GIB, 64 * KIB), stamp: Index(7) },
        Change { range: Range::new(2 * GIB, MIB), stamp: Index(9) },
    ];
    assert_eq!(rig.store().changed_since(CHUNK, Index(5), 0), Walk { found, resume: None });
    let all = rig.store().changed_since(CHUNK, Index(0), 0);
    assert_eq!(all.found.iter().map(|change| change.range.len).sum::<u64>(), 10 * GIB);
    assert_eq!(rig.store().max_stamp(CHUNK, Range::new(3 * GIB, MIB)), Index(5));
    assert_eq!(rig.store().max_stamp(CHUNK, Range::new(10 * GIB, MIB)), Index(0));
}

#[test]
fn the_report_of_an_append_does_not_vouch_for_a_later_one_of_the_same_entry() {
    let (mut rig, _) = Rig::new(16 * MIB);
    // The first is one short write. The second is long, and durable only with the journal.
    let (id, _) = rig.append(BLOCK);
    rig.store().release(CHUNK, id);
    let second = crate::rig::payload(99, MIB);
    rig.store().append(CHUNK, id, Bytes::new(), second.clone());
    rig.until_appended(id);
    rig.lose_power();
    rig.reopen();
    let read = rig.store().read_entry(CHUNK, id).expect("the entry was reported durable");
    assert!(rig.answer(read) == Ok(second));
}

/// Gives the store a batch of pages just after a log append, on a disk with this latency.
fn pages_after_an_append(micros: u64, pages: u64) -> (Rig, Vec<EntryId>) {
    let (mut rig, _) = Rig::new(64 * MIB);
    rig.store().has_room(16 * MIB);
    rig.settle();
    rig.drive.set_latency(Latency::micros(micros, micros));
    let (id, _) = rig.append(BLOCK);
    rig.until_appended(id);
    let ids = (0..pages).map(|_| rig.append(PAGE).0).collect();
    (rig, ids)
}

#[test]
fn pages_go_in_portions_between_log_appends_unless_the_disk_is_slow_or_behind() {
    // Three portions and a sync; one synced write; and whole batches that start together.
    for (micros, pages, rounds) in [(100, 16, 4), (1000, 16, 1), (100, 128, 1)] {
        let (mut rig, ids) = pages_after_an_append(micros, pages);
        let start = rig.world.now();
        rig.until_appended(ids[0]);
        assert_eq!(
            rig.world.now() - start,
            Duration::from_micros(rounds * micros),
            "{micros} µs, {pages} pages"
        );
    }
}

#[test]
fn a_batch_in_portions_is_reported_only_when_all_of_it_is_durable() {
    for turns in 1.. {
        let (mut rig, ids) = pages_after_an_append(100, 16);
        (0..turns).for_each(|_| _ = rig.turn());
        let is_reported = !rig.events.is_empty();
        rig.lose_power();
        let entries = rig.reopen().chunks.remove(0).entries;
        assert!(entries.iter().all(|entry| !entry.damaged));
        if is_reported {
            assert!(turns > 2 && ids.iter().all(|&id| entries.iter().any(|entry| entry.id == id)));
            break;
        }
    }
}

/// Advances the time to `until`, giving the store its turns.
fn run_until(rig: &mut Rig, until: Time) {
    while rig.world.now() < until {
        let now = rig.world.now();
        while let Some(event) = rig.store().poll() {
            rig.events.push(event);
        }
        rig.store().flush(now);
        rig.world.wait(Some(now + Duration::from_micros(10)));
    }
}

/// Whether a burst goes to the disk a part at a time, if it comes this long after an append of a slow log.
fn is_paced(pages: u64, micros_later: u64, last_append_micros: u64) -> bool {
    let (mut rig, _) = Rig::new(64 * MIB);
    rig.store().has_room(16 * MIB);
    rig.settle();
    for micros in [100, 100, 100, last_append_micros] {
        let next = rig.world.now() + Duration::from_millis(2);
        run_until(&mut rig, next);
        rig.drive.set_latency(Latency::micros(micros, micros));
        let (id, _) = rig.append(BLOCK);
        rig.until_appended(id);
    }
    let start = rig.world.now() + Duration::from_micros(micros_later);
    run_until(&mut rig, start);
    assert_eq!(rig.drive.in_flight(), 0);
    rig.drive.set_latency(Latency::micros(100, 100));
    // Without headers, so that only their bytes decide how many go in a batch.
    let ids = Vec::from_iter((0..pages).map(|at| id(1000 + at)));
    ids.iter().for_each(|&id| rig.store().append(CHUNK, id, Bytes::new(), payload(id.index.0, PAGE)));
    ids.into_iter().for_each(|id| rig.until_appended(id));
    // All at once, it takes a write and perhaps a sync.
    rig.world.now() - start > Duration::from_micros(200)
}

#[test]
fn a_burst_goes_in_portions_just_after_an_append_unless_it_is_very_long() {
    assert!(is_paced(64, 100, 100));
    assert!(!is_paced(64, 1500, 100));
    assert!(!is_paced(112, 100, 100));
}

#[test]
fn one_slow_append_does_not_end_the_portions() {
    assert!(is_paced(16, 100, 8000));
}

/// A store whose disk takes 100 µs and has had an append each millisecond, with ten pages between two. The next
/// append is due. Also gives how many of the last 50 appends found the disk busy.
fn beside_a_regular_log() -> (Rig, usize) {
    let (mut rig, _) = Rig::new(128 * MIB);
    rig.store().has_room(64 * MIB);
    rig.settle();
    rig.drive.set_latency(Latency::micros(100, 100));
    let mut met = 0;
    for round in 0..80 {
        met += usize::from(round >= 30 && rig.drive.in_flight() > 0);
        rig.append(BLOCK);
        let start = rig.world.now();
        for page in 0..10 {
            run_until(&mut rig, start + Duration::from_micros(50 + 100 * page));
            rig.append(PAGE);
        }
        run_until(&mut rig, start + Duration::from_millis(1));
        assert!(rig.store().queued_bytes(WriteQueue::Pages) < 10 * PAGE);
    }
    (rig, met)
}

#[test]
fn a_regular_log_finds_the_disk_idle() {
    let (_, met) = beside_a_regular_log();
    assert!(met <= 5, "{met} of 50 appends met other writes");
}

#[test]
fn pages_do_not_wait_long_for_an_append_that_never_comes() {
    let (mut rig, _) = beside_a_regular_log();
    let (start, (id, _)) = (rig.world.now(), rig.append(PAGE));
    rig.until_appended(id);
    assert!((101..=500).contains(&(rig.world.now() - start).as_micros()));
}

#[test]
fn stopping_writes_the_pages_that_wait_for_an_append() {
    let (mut rig, _) = beside_a_regular_log();
    let (id, _) = rig.append(PAGE);
    rig.close();
    rig.lose_power();
    assert!(rig.reopen().chunks[0].entries.iter().any(|entry| entry.id == id && !entry.damaged));
}

/// A store with less than a third of its space free.
fn tight_store() -> (Rig, Recovered) {
    let mut rig = Rig::closed(1, 64 * MIB, DriveConfig::default());
    rig.options.initial_bytes = 64 * MIB;
    let recovered = rig.reopen();
    rig.store().save(CHUNK, Bytes::new(), true);
    (0..44).for_each(|at| _ = rig.write(at * MIB, MIB));
    rig.settle();
    (rig, recovered)
}

#[test]
fn log_appends_to_a_nearly_full_store_leave_few_gaps_of_one_block() {
    let (mut rig, _) = tight_store();
    rig.drive.set_latency(Latency::micros(1000, 1000));
    // With a gap after each, these would take all the free space.
    let log: Vec<_> = (0..2560).map(|at| rig.write(GIB + at * BLOCK, BLOCK)).collect();
    rig.lose_power();
    assert!(rig.reopen().chunks[0].entries.iter().all(|entry| !entry.damaged));
    assert!(rig.read(CHUNK, GIB, 2000 * BLOCK).unwrap() == log[..2000].concat());

    rig.settle();
    let before = rig.drive.counts().completions;
    (0..192).for_each(|_| _ = rig.append(PAGE));
    rig.settle();
    let operations = rig.drive.counts().completions - before;
    assert!(operations < 96, "192 pages took {operations} operations");
}

#[test]
fn a_header_is_not_reused_while_the_journal_lacks_a_batch_with_a_lower_number() {
    let (mut rig, _) = tight_store();
    let start_writes = |rig: &mut Rig, micros| {
        rig.drive.set_latency(Latency::micros(micros, micros));
        let now = rig.world.now();
        rig.store().flush(now);
    };
    // Six appends fill their write queue, and the first ends before the others.
    for micros in [100, 200, 200, 200, 200, 200] {
        rig.append(BLOCK);
        start_writes(&mut rig, micros);
    }
    // Of the two batches of appends that wait, the second starts after pages that are issued later.
    rig.store().append_as(TrafficClass::Urgent, CHUNK, id(9000), Bytes::new(), payload(9000, 256 * KIB));
    rig.append(BLOCK);
    rig.store().save(CHUNK, Bytes::new(), true);
    (0..16).for_each(|_| _ = rig.append(PAGE));
    rig.drive.set_latency(Latency::micros(100, 100));
    rig.until(|event| matches!(event, Event::Saved { .. }));
    // The journal now holds all those appends, and cannot reach the pages.
    start_writes(&mut rig, 1_000_000);
    assert!(rig.store().backlog_bytes() >= 16 * PAGE);
    rig.drive.set_latency(Latency::micros(100, 100));
    let mut reported = vec![id(9000)];
    for _ in 0..40 {
        let (id, _) = rig.append(BLOCK);
        rig.until_appended(id);
        reported.push(id);
    }
    let found = rig.reopen().chunks.remove(0).entries;
    assert!(reported.iter().all(|&id| found.iter().any(|entry| entry.id == id && !entry.damaged)));
}
