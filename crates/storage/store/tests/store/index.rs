//! The paged index: what it reads, what it keeps in memory, and damage to its pages.

use bytes::Bytes;
use parvol_io::virt::{Failure, Latency};
use parvol_store::{Damage, Event};
use parvol_types::limits::{KIB, MIB};
use parvol_types::{Index, Range};

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, chunk, payload};

/// How much of a chunk one leaf maps. Writing all of it at once makes the store write the leaf's page.
const LEAF: u64 = 4 * MIB;

fn install(rig: &mut Rig, offset: u64, bytes: &Bytes) {
    while !rig.store().has_room(bytes.len() as u64) {
        assert!(rig.turn(), "the store is full");
    }
    rig.store().install(CHUNK, offset, bytes.clone(), Index(1));
}

/// A store that has just opened, so that its leaves are on the disk and not in memory, and their data.
fn with_leaves(count: u64) -> (Rig, Bytes) {
    let (mut rig, _) = Rig::new(64 * MIB);
    let data = payload(1000, count * LEAF);
    for offset in (0..count * LEAF).step_by(LEAF as usize) {
        install(&mut rig, offset, &data.slice(offset as usize..(offset + LEAF) as usize));
        rig.settle();
    }
    assert_eq!(rig.store().meters().index_writes, count);
    rig.reopen();
    rig.settle();
    (rig, data)
}

/// The space in use, once a checkpoint has made the journal as short as it can be.
fn used_bytes(rig: &mut Rig) -> u64 {
    rig.store().scrub_metadata();
    rig.settle();
    rig.store().usage().used_bytes
}

/// More than an empty store uses: its journal claims up to 512 KiB ahead, and has a few pages.
const METADATA_BYTES: u64 = MIB;

#[test]
fn a_restart_reads_no_clean_leaf() {
    let (mut rig, data) = with_leaves(4);
    assert_eq!(rig.store().meters().index_reads, 0);
    let written = rig.write(2 * LEAF, PAGE);
    rig.settle();
    rig.lose_power();
    rig.reopen();
    rig.settle();
    assert_eq!(rig.store().meters().index_reads, 1);
    assert!(rig.read(CHUNK, 2 * LEAF, PAGE) == Ok(written));
    assert!(rig.read(CHUNK, 0, 2 * LEAF) == Ok(data.slice(..2 * LEAF as usize)));
    assert_eq!(rig.store().meters().index_reads, 3);
}

#[test]
fn memory_stays_within_the_bound() {
    const LEAVES: u64 = 128;
    const BOUND_BYTES: u64 = 256 * KIB;
    let (mut rig, _) = Rig::new(256 * MIB);
    let block = payload(1000, BLOCK);
    for leaf in 0..LEAVES {
        (0..256).for_each(|place| install(&mut rig, leaf * LEAF + place * PAGE, &block));
        rig.settle();
    }
    // A leaf stays for a moment however full the cache is, so few must arrive in that time.
    rig.drive.set_latency(Latency::micros(4000, 5000));
    let mut heap_bytes = |bound_bytes: u64| {
        rig.options.index_memory_bytes = bound_bytes;
        rig.reopen();
        for leaf in 0..LEAVES {
            assert!(rig.read(CHUNK, leaf * LEAF, BLOCK) == Ok(block.clone()));
            (1..5).for_each(|place| install(&mut rig, leaf * LEAF + place * PAGE, &block));
        }
        rig.settle();
        allocation_counter::measure(|| rig.crash()).bytes_current.unsigned_abs()
    };
    let (bounded, unbounded) = (heap_bytes(BOUND_BYTES), heap_bytes(64 * MIB));
    assert!(bounded <= BOUND_BYTES && unbounded > 2 * BOUND_BYTES, "{bounded} and {unbounded} bytes");
}

/// Damages one copy of a page, lets `discover` run, and damages the other. Gives whether the data survived.
fn survives_both_copies_in_turn(first: usize, discover: impl Fn(&mut Rig, &Bytes)) -> bool {
    let (mut rig, data) = with_leaves(1);
    let copies = rig.page_copies(&data);
    rig.drive.flip_bit(copies[first] + 99, 1);
    discover(&mut rig, &data);
    rig.settle();
    rig.drive.flip_bit(copies[1 - first] + 99, 1);
    rig.reopen();
    rig.read(CHUNK, 0, LEAF) == Ok(data)
}

#[test]
fn one_bad_copy_of_a_page_is_rewritten_by_the_read_that_meets_it() {
    let read = |rig: &mut Rig, data: &Bytes| assert!(rig.read(CHUNK, 0, LEAF) == Ok(data.clone()));
    // A read looks at the second copy only if the first is bad.
    assert_eq!((0..2).filter(|&first| survives_both_copies_in_turn(first, read)).count(), 1);
}

#[test]
fn either_bad_copy_of_a_page_is_rewritten_by_the_scrub() {
    for first in 0..2 {
        assert!(survives_both_copies_in_turn(first, |rig, _| rig.store().scrub_metadata()));
        assert!(!survives_both_copies_in_turn(first, |_, _| {}));
    }
}

#[test]
fn two_bad_copies_of_a_page_are_damage_until_installs_replace_it() {
    let (mut rig, data) = with_leaves(2);
    rig.page_copies(&data).into_iter().for_each(|copy| rig.drive.flip_bit(copy + 99, 1));
    let written = rig.write(PAGE, PAGE);
    let damage = Damage(vec![Range::new(0, PAGE), Range::new(2 * PAGE, LEAF - 2 * PAGE)]);
    for _ in 0..2 {
        assert_eq!(rig.read(CHUNK, 0, 2 * LEAF).err(), Some(damage.clone()));
        assert!(rig.read(CHUNK, PAGE, PAGE) == Ok(written.clone()));
        rig.settle();
        rig.reopen();
    }
    install(&mut rig, 0, &data.slice(..LEAF as usize));
    for _ in 0..2 {
        assert!(rig.read(CHUNK, 0, 2 * LEAF) == Ok(data.clone()));
        rig.settle();
        rig.reopen();
    }
}

#[test]
fn a_passing_read_error_loses_nothing_and_leaks_no_space() {
    let (mut rig, data) = with_leaves(1);
    for copy in rig.page_copies(&data) {
        rig.drive.fail(Failure::BadSectors(copy..copy + SECTOR));
    }
    // So many changes that the store wants to write the leaf, which it must not do without the page.
    let half = payload(2000, LEAF / 2);
    for _ in 0..2 {
        install(&mut rig, 0, &half);
    }
    rig.store().scrub_metadata();
    while rig.store().meters().index_reads < 5 {
        assert!(rig.turn(), "the store has stopped trying to read the leaf");
    }
    assert_eq!(rig.read(CHUNK, 0, LEAF).err(), Some(Damage(vec![Range::new(LEAF / 2, LEAF / 2)])));
    rig.drive.heal();
    let expected = [&half[..], &data[half.len()..]].concat();
    for _ in 0..2 {
        assert!(used_bytes(&mut rig) < LEAF + METADATA_BYTES);
        assert!(rig.read(CHUNK, 0, LEAF).unwrap() == expected);
        rig.reopen();
    }
    rig.store().remove(CHUNK);
    assert!(used_bytes(&mut rig) < METADATA_BYTES);
}

#[test]
fn the_space_of_a_deleted_chunk_comes_back_wherever_a_crash_falls() {
    for turns in (0..).step_by(3) {
        let (mut rig, _) = with_leaves(4);
        assert!(used_bytes(&mut rig) > 4 * LEAF);
        rig.store().remove(CHUNK);
        rig.store().save(chunk(1), Bytes::new(), true);
        rig.until(|event| matches!(event, Event::Saved { .. }));
        let is_finished = (0..turns).any(|_| !rig.turn());
        if !is_finished {
            rig.lose_power();
            rig.reopen();
        }
        for _ in 0..2 {
            let used_bytes = used_bytes(&mut rig);
            assert!(used_bytes < METADATA_BYTES, "{used_bytes} bytes after {turns} turns");
            rig.reopen();
        }
        if is_finished {
            return assert!(turns > 3, "no crash fell in the middle");
        }
    }
}

#[test]
pub fn a_read_that_waits_for_a_leaf_is_still_a_snapshot() {
    let changes: [fn(&mut Rig); 3] = [
        |rig| install(rig, 0, &payload(3000, 2 * LEAF)),
        |rig| rig.store().zero(CHUNK, Range::ALL, Index(9)),
        |rig| rig.store().remove(CHUNK),
    ];
    for change in changes {
        let (mut rig, data) = with_leaves(2);
        // The first leaf is in memory. The second is not, and has a change that the read must see.
        rig.read(CHUNK, 0, PAGE).unwrap();
        let earlier = payload(2000, PAGE);
        install(&mut rig, LEAF, &earlier);
        let read = rig.store().read(CHUNK, Range::new(0, 2 * LEAF));
        assert_eq!(rig.store().meters().index_reads, 2);
        change(&mut rig);
        let expected = [&data[..LEAF as usize], &earlier, &data[(LEAF + PAGE) as usize..]].concat();
        assert!(rig.answer(read).unwrap() == expected);
        rig.store().remove(CHUNK);
        assert!(used_bytes(&mut rig) < METADATA_BYTES);
    }
}

#[test]
fn a_trim_of_many_leaves_holds_before_they_are_read_and_through_a_checkpoint() {
    const LEAVES: u64 = 12;
    let is_zero = |rig: &mut Rig, leaf| rig.read(CHUNK, leaf * LEAF, LEAF).unwrap() == vec![0; LEAF as usize];
    let (mut rig, _) = with_leaves(LEAVES);
    rig.read(CHUNK, 0, PAGE).unwrap();
    rig.store().zero(CHUNK, Range::ALL, Index(2));
    assert!(is_zero(&mut rig, LEAVES - 1) && is_zero(&mut rig, 0));

    // The store pauses when several leaves cannot be read, so the checkpoint overtakes the trim.
    let (mut rig, _) = with_leaves(LEAVES);
    rig.drive.fail(Failure::Reads);
    rig.store().zero(CHUNK, Range::ALL, Index(2));
    rig.store().scrub_metadata();
    let superblock = |rig: &Rig| {
        let mut bytes = [0; BLOCK as usize];
        rig.drive.snapshot().read(0, &mut bytes);
        bytes
    };
    let before = superblock(&rig);
    while superblock(&rig) == before {
        rig.turn();
    }
    assert!(rig.store().meters().index_reads < LEAVES);
    rig.drive.heal();
    rig.reopen();
    assert!((0..LEAVES).all(|leaf| is_zero(&mut rig, leaf)));
    assert!(used_bytes(&mut rig) < METADATA_BYTES);
}
