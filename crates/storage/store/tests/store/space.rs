//! Growth, reuse, and a full disk (C11).

use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{DriveConfig, Failure, Latency};
use parvol_store::{Event, WriteQueue};
use parvol_types::limits::{EXTENT_BYTES, MIB, STORE_MARGIN_BYTES};
use parvol_types::{Index, Range};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, chunk, id, payload};

/// Writes one `len` after another until the store is full, and gives how far it got.
fn fill(rig: &mut Rig, len: u64) -> u64 {
    (0..).step_by(len as usize).find(|&offset| rig.try_write(offset, len).is_none()).unwrap()
}

#[test]
fn ten_times_the_capacity_fits_in_a_store_that_is_80_percent_full() {
    for len in [PAGE, BLOCK] {
        let (mut rig, _) = Rig::new(32 * MIB);
        let pages = 32 * MIB * 8 / 10 / PAGE;
        let mut expected: Vec<u8> = (0..pages).flat_map(|page| rig.write(page * PAGE, PAGE)).collect();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..320 * MIB / len {
            let offset = rng.random_range(0..pages * PAGE / len) * len;
            expected[offset as usize..][..len as usize].copy_from_slice(&rig.write(offset, len));
        }
        rig.settle();
        rig.reopen();
        assert!(rig.read(CHUNK, 0, pages * PAGE).unwrap() == expected);
        assert!(rig.drive.size_bytes() <= 32 * MIB + STORE_MARGIN_BYTES);
    }
}

#[test]
fn writes_of_one_sector_do_not_keep_a_block_each() {
    let (mut rig, _) = Rig::new(8 * MIB);
    let sectors = 5 * MIB / SECTOR;
    let mut expected = vec![0; 5 * MIB as usize];
    for sector in (0..sectors).map(|step| step * 7919 % sectors) {
        expected[(sector * SECTOR) as usize..][..SECTOR as usize]
            .copy_from_slice(&rig.write(sector * SECTOR, SECTOR));
    }
    assert!(rig.read(CHUNK, 0, 5 * MIB).unwrap() == expected);
}

#[test]
fn a_chunks_size_follows_writes_overwrites_and_trims_and_survives_a_restart() {
    let (mut rig, _) = Rig::new(8 * MIB);
    rig.write(0, MIB);
    rig.write(PAGE, PAGE);
    assert_eq!(rig.store().data_bytes(CHUNK), MIB);
    rig.write(2 * MIB, SECTOR);
    assert_eq!(rig.store().data_bytes(CHUNK), MIB + BLOCK, "a lone sector takes a block");
    rig.store().zero(CHUNK, Range::new(BLOCK, 3 * MIB), Index(1000));
    assert_eq!(rig.store().data_bytes(CHUNK), BLOCK);
    rig.settle();
    rig.reopen();
    assert_eq!(rig.store().data_bytes(CHUNK), BLOCK);
}

#[test]
fn trims_that_free_nothing_are_refused_only_while_they_crowd_a_full_journal_and_whole_leaves_never_are() {
    let (mut rig, _) = Rig::new(16 * MIB);
    let (leaves, leaf_bytes) = (256, 4 * MIB);
    (1..=leaves).for_each(|leaf| _ = rig.write((leaves + leaf) * leaf_bytes, SECTOR));
    fill(&mut rig, PAGE);
    rig.options.index_memory_bytes = 0;
    rig.reopen();
    let gaps =
        |leaf| (1..128).map(move |gap| Range::new((leaves + leaf) * leaf_bytes + gap * 2 * PAGE, PAGE));
    // The disk gets no turn, so nothing is condensed meanwhile.
    let refused = (1..=leaves).flat_map(gaps).zip(1 << 20..).find(|&(range, stamp)| {
        let has_room = rig.store().has_room_for_trim(CHUNK, range);
        has_room.then(|| rig.store().zero(CHUNK, range, Index(stamp))).is_none()
    });
    let (refused, _) = refused.expect("every trim was taken");
    assert!(rig.store().has_room_for_trim(CHUNK, Range::new(0, leaf_bytes)));
    rig.settle();
    assert!(rig.store().has_room_for_trim(CHUNK, refused), "the room did not come back by itself");
    rig.reopen();
}

fn with_a_third_of_the_reserve_gone(index_memory_bytes: u64) -> Rig {
    let (mut rig, _) = Rig::new(12 * MIB);
    rig.options.index_memory_bytes = index_memory_bytes;
    rig.reopen();
    use_a_third_of_the_reserve(&mut rig);
    rig
}

/// Trims every other sector of a full store's data, faster than compaction follows. That only enlarges its index.
fn use_a_third_of_the_reserve(rig: &mut Rig) {
    let gaps = fill(rig, PAGE) / (2 * SECTOR);
    for step in 0..gaps {
        rig.store().zero(CHUNK, Range::new(step * 7919 % gaps * 2 * SECTOR, SECTOR), Index(1 << 20));
        if step % 200 == 0 {
            rig.turn();
        }
    }
    rig.settle();
    assert!(!rig.store().has_room_for_state(), "most of the reserve is left");
}

/// Asks again later, as a node does when the trim is sent again.
fn takes_trim(rig: &mut Rig, range: Range) -> bool {
    rig.store().has_room_for_trim(CHUNK, range);
    rig.settle();
    for _ in 0..2 {
        rig.world.wait(Some(rig.world.now() + Duration::from_secs(1)));
        rig.settle();
    }
    rig.store().has_room_for_trim(CHUNK, range)
}

#[test]
fn a_trim_that_frees_space_is_taken_after_short_trims_have_used_the_reserve() {
    for index_memory_bytes in [64 * MIB, 0] {
        let mut rig = with_a_third_of_the_reserve_gone(index_memory_bytes);
        let range = Range::new(MIB, MIB);
        assert!(takes_trim(&mut rig, range), "a trim of 1 MiB of data was refused");
        rig.store().zero(CHUNK, range, Index(1 << 21));
        rig.settle();
        assert!(rig.store().has_room(PAGE));
    }
}

#[test]
fn a_trim_frees_nothing_in_a_leaf_whose_page_cannot_be_read() {
    let (mut rig, _) = Rig::new(16 * MIB);
    let range = Range::new(64 * MIB, 2 * MIB);
    // The leaf gets a page, and the last of these writes stay in the journal as its changes.
    let written: Vec<_> = (0..300).map(|step| rig.write(range.offset + step % 200 * PAGE, PAGE)).collect();
    use_a_third_of_the_reserve(&mut rig);
    for copy in rig.page_copies(&written[200]) {
        rig.drive.fail(Failure::BadSectors(copy..copy + BLOCK));
    }
    rig.reopen();
    assert!(rig.read(CHUNK, range.offset, range.len).is_err());
    assert!(!rig.store().has_room_for_trim(CHUNK, range), "a trim that frees nothing was taken");
    rig.drive.heal();
    rig.settle();
    assert!(takes_trim(&mut rig, range));
}

/// Bug 88: C11 lets only trims under 16 KiB wait.
#[test]
#[should_panic(expected = "a trim of 16 KiB was refused")]
fn known_issue_a_trim_that_frees_little_waits_after_short_trims_have_used_the_reserve() {
    let mut rig = with_a_third_of_the_reserve_gone(64 * MIB);
    assert!(takes_trim(&mut rig, Range::new(MIB, EXTENT_BYTES)), "a trim of 16 KiB was refused");
}

#[test]
fn compaction_rests_when_it_has_nothing_to_gain() {
    let (mut rig, _) = Rig::new(4 * MIB);
    // Each is cut by the border of a leaf, and so stays ragged wherever it is put.
    let written =
        (1..).take_while(|leaf| rig.try_write(leaf * 4 * MIB - SECTOR, 2 * SECTOR).is_some()).count();
    assert!(written > 300);
    rig.settle();
}

#[test]
fn everything_but_new_payload_works_on_a_full_disk() {
    for (capacity, room_bytes) in [(4 * MIB, u64::MAX), (16 * MIB, u64::MAX), (64 * MIB, 10 * MIB + BLOCK)] {
        let config = DriveConfig {
            room_bytes: room_bytes.saturating_add(STORE_MARGIN_BYTES),
            ..DriveConfig::default()
        };
        let mut rig = Rig::closed(3, capacity, config);
        rig.reopen();
        rig.store().save(CHUNK, Bytes::new(), true);
        let filled = fill(&mut rig, PAGE);
        assert!(filled > capacity.min(room_bytes) * 65 / 100, "{filled}");
        assert!(!rig.store().has_room(PAGE) && rig.store().usage().full);

        // Several times the capacity, in journal pages.
        for step in 0..5000 {
            rig.store().save(chunk(step % 100), Bytes::from(vec![1; 150]), true);
            rig.store().append(CHUNK, id(1 << 40), Bytes::from(vec![2; 300]), Bytes::new());
            rig.until_appended(id(1 << 40));
            rig.store().release(CHUNK, id(1 << 40));
            if step % 1000 == 0 {
                rig.reopen();
            }
        }
        assert!(rig.read(CHUNK, 0, filled).is_ok());
        rig.store().zero(CHUNK, Range::new(0, MIB), Index(1));
        assert!(!rig.settle().iter().any(|event| matches!(event, Event::Failed(_))));
        rig.write(0, PAGE);
        rig.store().remove(CHUNK);
        rig.settle();
        rig.store().save(CHUNK, Bytes::new(), true);
        assert!(rig.read(CHUNK, 0, filled).unwrap().iter().all(|&byte| byte == 0));
        assert!(fill(&mut rig, PAGE) > filled * 9 / 10);
    }
}

#[test]
fn the_journal_of_a_full_store_waits_for_a_slow_write_of_the_superblock() {
    let latency = Latency::micros(10, 40).with_tail(0.01, Duration::from_millis(250));
    let mut rig = Rig::closed(3, 8 * MIB, DriveConfig { latency, ..DriveConfig::default() });
    rig.reopen();
    rig.store().save(CHUNK, Bytes::new(), true);
    fill(&mut rig, PAGE);
    for _ in 0..20_000 {
        rig.store().save(CHUNK, Bytes::from(vec![1; 150]), true);
        let event = rig.until(|event| matches!(event, Event::Saved { .. } | Event::Failed(_)));
        assert!(!matches!(event, Event::Failed(_)), "{event:?}");
    }
}

#[test]
fn the_file_starts_small_and_grows_again_when_its_file_system_has_room() {
    let mut rig = Rig::closed(
        3,
        64 * MIB,
        DriveConfig { room_bytes: 8 * MIB + STORE_MARGIN_BYTES, ..DriveConfig::default() },
    );
    rig.reopen();
    rig.store().save(CHUNK, Bytes::new(), true);
    rig.settle();
    assert_eq!(rig.drive.size_bytes(), 4 * MIB + STORE_MARGIN_BYTES);
    let filled = fill(&mut rig, PAGE);
    assert_eq!(rig.store().usage().capacity_bytes, 8 * MIB);
    rig.drive.set_room_bytes(u64::MAX);
    rig.write(filled, 20 * MIB);
    assert_eq!(rig.store().usage().capacity_bytes, 64 * MIB);
}

#[test]
fn the_file_is_several_times_its_data_and_not_several_times_the_journals_reserve() {
    let (mut rig, _) = Rig::new(1024 * MIB);
    rig.store().set_state_allowance(16 << 10);
    (0..400).for_each(|number| _ = rig.store().save(chunk(number), Bytes::new(), true));
    rig.settle();
    let reserve_bytes = 400 * rig.store().room_bytes_per_chunk();
    let file_bytes = rig.store().usage().file_bytes;
    assert!((reserve_bytes..reserve_bytes * 3 / 2).contains(&file_bytes), "{file_bytes}");

    (0..40).for_each(|number| _ = rig.write(number * MIB, MIB));
    rig.settle();
    assert!(rig.store().usage().file_bytes >= reserve_bytes + 100 * MIB);
}

/// Bug 1806.
#[test]
fn a_file_that_is_mostly_reserve_has_little_else() {
    let (mut rig, _) = Rig::new(1024 * MIB);
    rig.store().set_state_allowance(16 << 10);
    for number in 0..600 {
        rig.store().save(chunk(number), Bytes::new(), true);
        rig.settle();
        if number == 400 {
            (0..80).for_each(|number| _ = rig.write(number * MIB, MIB / 8));
        }
    }
    let needed_bytes = 600 * rig.store().room_bytes_per_chunk() + 10 * MIB;
    let allocated_bytes = rig.store().allocated_bytes();
    assert!((needed_bytes..=needed_bytes + 7 * MIB).contains(&allocated_bytes), "{allocated_bytes}");
}

#[test]
fn the_states_of_many_chunks_can_use_up_their_allowances_in_a_full_store() {
    let (mut rig, _) = Rig::new(48 * MIB);
    rig.store().set_state_allowance(16 << 10);
    (0..200).for_each(|number| _ = rig.store().save(chunk(number), Bytes::new(), true));
    rig.settle();
    fill(&mut rig, PAGE);
    for number in (0..200).cycle().take(3000) {
        rig.store().save(chunk(number), Bytes::from(vec![1; 16 << 10]), true);
        let event = rig.until(|event| matches!(event, Event::Saved { .. } | Event::Failed(_)));
        assert!(!matches!(event, Event::Failed(_)), "{event:?}");
    }
    assert!(rig.reopen().chunks.iter().all(|it| it.state.len() == 16 << 10));
}

#[test]
fn restart_reads_in_proportion_to_the_state_and_not_to_its_history() {
    let (mut rig, _) = Rig::new(16 * MIB);
    for step in 0..20_000 {
        rig.write(step % 100 * BLOCK, BLOCK);
        // Never long enough for a whole checkpoint.
        if step % 50 == 49 && step > 15_000 {
            let held = rig.reopen().chunks.remove(0).entries;
            held.iter().for_each(|entry| rig.store().release(CHUNK, entry.id));
        }
    }
    rig.close();
    let before = rig.drive.counts().read_bytes;
    rig.reopen();
    let read_bytes = rig.drive.counts().read_bytes - before;
    assert!(read_bytes < 4 * MIB, "{read_bytes}");
}

#[test]
fn trims_alone_do_not_fill_a_store() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let room_bytes = rig.store().room_bytes();
    for trim in 1..30_000 {
        rig.store().zero(CHUNK, Range::new(2 * trim * MIB, BLOCK), Index(trim));
        if trim % 100 == 0 {
            assert!(!rig.settle().iter().any(|event| matches!(event, Event::Failed(_))));
        }
    }
    rig.settle();
    rig.reopen();
    assert!(rig.store().room_bytes() > room_bytes * 9 / 10);
    for trim in 1..30_000 {
        assert!(rig.store().max_stamp(CHUNK, Range::new(2 * trim * MIB, BLOCK)) >= Index(trim));
    }
}

#[test]
fn a_store_that_metadata_has_filled_opens_with_a_greater_capacity() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let filled = fill(&mut rig, PAGE);
    let has_failed = (1..100_000).any(|index| {
        rig.store().save(chunk(index), Bytes::from(vec![1; 1000]), true);
        rig.settle().iter().any(|event| matches!(event, Event::Failed(_)))
    });
    assert!(has_failed);
    rig.options.capacity_bytes = 16 * MIB;
    rig.reopen();
    assert!(rig.read(CHUNK, 0, filled).is_ok());
    rig.write(filled, PAGE);
}

#[test]
fn trims_of_single_sectors_free_the_space_and_spare_the_other_sectors() {
    let (mut rig, _) = Rig::new(32 * MIB);
    let mut expected =
        [rig.write(0, 2 * MIB), rig.write(2 * MIB, 2 * MIB), rig.write(4 * MIB, 2 * MIB)].concat();
    let mut offsets: Vec<u64> = (0..6 * MIB).step_by(SECTOR as usize).collect();
    offsets.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    for together in offsets.chunks(64) {
        for &offset in together {
            rig.store().zero(CHUNK, Range::new(offset, SECTOR), Index(9));
            expected[offset as usize..][..SECTOR as usize].fill(0);
        }
        rig.settle();
        assert!(rig.read(CHUNK, 0, 6 * MIB).unwrap() == expected);
    }
    let data_bytes = rig.store().data_bytes(CHUNK);
    // Compaction does not start for less.
    assert!(data_bytes < 6 * MIB / 4, "{data_bytes} bytes are still in use");
}

/// Bug 391.
#[test]
fn compaction_leaves_the_room_that_is_set_aside() {
    for turns in (0..400).step_by(23) {
        let (mut rig, _) = Rig::new(8 * MIB);
        let filled = fill(&mut rig, PAGE) - MIB;
        rig.store().zero(CHUNK, Range::new(filled, 2 * MIB), Index(1000));
        rig.settle();
        for offset in (0..filled).step_by(PAGE as usize) {
            rig.store().zero(CHUNK, Range::new(offset, BLOCK), Index(1001));
        }
        let bytes = rig.store().room_bytes();
        assert!(bytes > 0 && rig.store().has_room(bytes));
        rig.store().set_aside(WriteQueue::Large, bytes);
        (0..turns).for_each(|_| _ = rig.turn());
        rig.store().give_back(WriteQueue::Large, bytes);
        rig.store().append(CHUNK, id(1 << 30), Bytes::new(), payload(1, bytes));
        rig.until_appended(id(1 << 30));
    }
}
