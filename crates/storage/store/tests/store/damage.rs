//! Each row of recovery's tables that is about damage, and damage that a read finds (C10).

use bytes::Bytes;
use parvol_io::virt::Failure;
use parvol_store::{Damage, OpenError};
use parvol_types::limits::MIB;
use parvol_types::{Index, Range};

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, payload};

#[test]
fn flipped_lost_misdirected_and_unreadable_blocks_are_damage_until_overwritten() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let written = rig.write(0, 8 * PAGE);
    let places = [0, 2, 4, 6].map(|page| rig.place_of(&written[page * PAGE as usize..]));
    rig.drive.flip_bit(places[0] + 9000, 3);
    rig.drive.damage(places[1], &[0; PAGE as usize]);
    rig.drive.damage(places[2], &written[PAGE as usize..][..PAGE as usize]);
    rig.drive.fail(Failure::BadSectors(places[3]..places[3] + SECTOR));
    let damage = Err(Damage([0, 2, 4, 6].map(|page| Range::new(page * PAGE, PAGE)).into()));
    assert_eq!(rig.read(CHUNK, 0, MIB), damage);
    rig.store().scrub_metadata();
    rig.settle();
    rig.reopen();
    assert_eq!(rig.read(CHUNK, 0, MIB), damage);
    rig.store().install(CHUNK, 0, written.clone(), Index(1));
    rig.settle();
    assert!(rig.read(CHUNK, 0, 8 * PAGE) == Ok(written));
}

#[test]
fn compaction_does_not_launder_damage() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let written = rig.write(0, 2 * MIB);
    rig.drive.flip_bit(rig.place_of(&written), 0);
    rig.settle();
    let before = rig.store().usage().used_bytes;
    for page in 0..128 {
        rig.store().zero(CHUNK, Range::new(page * PAGE + BLOCK, 3 * BLOCK), Index(2));
    }
    rig.settle();
    assert!(rig.store().usage().used_bytes < before - MIB);
    assert_eq!(rig.read(CHUNK, 0, 2 * MIB), Err(Damage(vec![Range::new(0, BLOCK)])));
}

#[test]
fn a_damaged_entry_is_held_can_be_applied_and_is_repaired_by_appending_it_again() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let (id, bytes) = rig.append(PAGE);
    rig.settle();
    rig.lose_power();
    rig.drive.flip_bit(rig.place_of(&bytes), 0);
    assert!(rig.reopen().chunks[0].entries[0].damaged);
    rig.store().apply(CHUNK, id, PAGE, id.index);
    assert_eq!(rig.read(CHUNK, 0, MIB), Err(Damage(vec![Range::new(PAGE, PAGE)])));
    rig.store().append(CHUNK, id, Bytes::new(), bytes.clone());
    rig.until_appended(id);
    assert!(!rig.reopen().chunks[0].entries[0].damaged);
    rig.store().apply(CHUNK, id, PAGE, id.index);
    assert!(rig.read(CHUNK, PAGE, PAGE) == Ok(bytes));
}

#[test]
fn a_bad_payload_is_damaged_if_the_journal_has_reached_it_and_else_torn() {
    for is_in_journal in [true, false] {
        let (mut rig, first) = Rig::new(4 * MIB);
        let (id, bytes) = rig.append(PAGE);
        rig.until_appended(id);
        if is_in_journal {
            rig.settle();
        }
        rig.drive.flip_bit(rig.place_of(&bytes), 0);
        let found = rig.reopen();
        assert_eq!(found.chunks[0].entries.first().map(|entry| entry.damaged), is_in_journal.then_some(true));
        assert_ne!(found.trust, first.trust);
    }
}

/// Bug 1462.
#[test]
fn an_append_outlives_any_flipped_bit_or_destroyed_sector_of_its_header() {
    let sectors = (0..BLOCK).step_by(SECTOR as usize).map(|at| (at, true));
    for (at, is_sector) in (0..200).chain(BLOCK / 2..BLOCK / 2 + 200).map(|at| (at, false)).chain(sectors) {
        let (mut rig, _) = Rig::new(4 * MIB);
        let (id, bytes) = rig.append(PAGE);
        rig.until_appended(id);
        let place = rig.place_of(&bytes) - BLOCK + at;
        match is_sector {
            true => rig.drive.damage(place, &payload(9, SECTOR)),
            false => rig.drive.flip_bit(place, (at % 8) as u32),
        }
        assert_eq!(rig.reopen().chunks[0].entries.len(), 1, "at byte {at}");
        rig.store().apply(CHUNK, id, 0, id.index);
        assert!(rig.read(CHUNK, 0, PAGE) == Ok(bytes));
    }
}

#[test]
fn a_damaged_batch_header_costs_the_trust() {
    let (mut rig, first) = Rig::new(4 * MIB);
    let (id, bytes) = rig.append(PAGE);
    rig.until_appended(id);
    let place = rig.place_of(&bytes);
    [BLOCK, BLOCK / 2].into_iter().for_each(|copy| rig.drive.flip_bit(place - copy + 60, 0));
    let found = rig.reopen();
    assert!(found.chunks[0].entries.is_empty() && found.trust != first.trust);
}

#[test]
fn a_payload_that_copies_a_batch_header_is_not_taken_for_one() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let (first, bytes) = rig.append(BLOCK);
    rig.until_appended(first);
    let place = rig.place_of(&bytes) - BLOCK;
    let mut header = vec![0; BLOCK as usize];
    rig.drive.snapshot().read(place, &mut header);
    let second = crate::rig::id(77);
    rig.store().append(CHUNK, second, Bytes::new(), header.into());
    rig.until_appended(second);
    rig.drive.damage(place, &payload(5, BLOCK));
    assert_eq!(rig.reopen().chunks[0].entries.iter().map(|entry| entry.id).collect::<Vec<_>>(), [second]);
}

#[test]
fn one_bad_copy_of_metadata_is_repaired_when_the_store_opens() {
    let (mut rig, first) = Rig::new(4 * MIB);
    for needle in [&b"first"[..], b"parvolst"] {
        let copies = rig.find(needle);
        assert_eq!(copies.len(), 2);
        for copy in copies {
            rig.drive.fail(Failure::BadSectors(copy..copy + SECTOR));
            let found = rig.reopen();
            assert!(found.disk == first.disk && found.chunks[0].state == "first");
        }
    }
}

#[test]
fn two_bad_copies_of_a_later_page_leave_an_older_state_under_a_new_trust() {
    let (mut rig, first) = Rig::new(4 * MIB);
    for state in ["second", "third"] {
        rig.store().save(CHUNK, state.into(), true);
        rig.settle();
    }
    rig.write(0, PAGE);
    rig.find(b"second").into_iter().for_each(|copy| rig.drive.flip_bit(copy + 99, 1));
    let found = rig.reopen();
    assert!(
        found.trust != first.trust && found.chunks[0].state == "first" && found.chunks[0].entries.is_empty()
    );
}

#[test]
fn two_bad_copies_of_the_checkpoint_or_the_superblock_are_refused() {
    for needle in [&b"first"[..], b"parvolst"] {
        let (mut rig, _) = Rig::new(4 * MIB);
        rig.store().scrub_metadata();
        rig.settle();
        rig.find(needle).into_iter().for_each(|copy| rig.drive.flip_bit(copy + 99, 1));
        match rig.try_open() {
            Err(OpenError::Damaged(_)) => assert_eq!(needle, b"first"),
            Err(OpenError::NotAStore) => assert_eq!(needle, b"parvolst"),
            other => panic!("{other:?}"),
        }
    }
}

/// Bug 720.
#[test]
fn a_read_error_at_a_start_refuses_the_store_and_destroys_nothing() {
    for part in ["checkpoint", "later page", "batch", "payload"] {
        let (mut rig, _) = Rig::new(4 * MIB);
        rig.store().scrub_metadata();
        rig.settle();
        rig.store().save(CHUNK, "second".into(), true);
        rig.settle();
        let (id, bytes) = rig.append(PAGE);
        rig.until_appended(id);
        let copies =
            |needle: &[u8]| rig.find(needle).into_iter().map(|block| block..block + SECTOR).collect();
        let place = rig.place_of(&bytes);
        let ranges: Vec<_> = match part {
            "checkpoint" => copies(b"first"),
            "later page" => copies(b"second"),
            "batch" => std::iter::once(place - 64 * BLOCK..place + 64 * BLOCK).collect(),
            _ => copies(&bytes[..32]),
        };
        ranges.into_iter().for_each(|range| rig.drive.fail(Failure::BadSectors(range)));
        // Otherwise these count as bad sectors, as in the tests of bugs 720 and 2360 below.
        rig.options.skips_bad_sectors = !matches!(part, "batch" | "payload");
        let refusal = rig.try_open().err().map(|error| error.to_string());
        rig.drive.heal();
        let found = rig.reopen().chunks.remove(0);
        assert!(found.state == "second" && found.entries.len() == 1, "an unreadable {part} lost a write");
        assert!(refusal.is_some_and(|text| text.contains("cannot be read")), "{part}");
    }
}

/// Bug 720. One of these blocks is the header of the append's batch.
#[test]
fn a_passing_error_of_one_block_loses_nothing_unless_bad_sectors_may_be_skipped() {
    for is_before in [true, false] {
        let (mut rig, _) = Rig::new(4 * MIB);
        let (id, bytes) = rig.append(PAGE);
        rig.until_appended(id);
        let place = rig.place_of(&bytes);
        let block = if is_before { place - BLOCK } else { place + PAGE };
        rig.drive.fail(Failure::BadSectors(block..block + SECTOR));
        rig.options.skips_bad_sectors = false;
        assert!(rig.try_open().is_err());
        rig.drive.heal();
        assert_eq!(rig.reopen().chunks[0].entries.len(), 1);
    }
}

/// Bug 720.
#[test]
fn a_store_opens_past_a_long_run_of_bad_sectors_and_records_that_it_may_have_lost_appends() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.store().save(CHUNK, "state".into(), true);
    rig.settle();
    let (id, bytes) = rig.append(PAGE);
    rig.until_appended(id);
    let start = rig.place_of(&bytes) / (64 * BLOCK) * 64 * BLOCK;
    rig.drive.fail(Failure::BadSectors(start..start + 64 * BLOCK));
    rig.options.loss_mark = b"!";
    assert_eq!(rig.reopen().chunks[0].state, "state!");
}

/// Bug 2360. It is also what power loss leaves if only the header lands, and the payload's place was bad before.
#[test]
fn a_bad_sector_under_one_of_the_last_appends_costs_only_that_and_is_recorded() {
    let mut rig = Rig::marking(1, 4 * MIB);
    let [(_, lost), (kept, _)] = [(); 2].map(|()| rig.append(PAGE));
    rig.until_appended(kept);
    let place = rig.place_of(&lost);
    rig.drive.fail(Failure::BadSectors(place..place + SECTOR));
    let found = rig.reopen().chunks.remove(0);
    assert_eq!(found.state, "state!");
    assert_eq!(Vec::from_iter(found.entries.iter().map(|entry| (entry.id, entry.damaged))), [(kept, false)]);
}

/// Bug 1462.
#[test]
#[should_panic(expected = "lost without a mark")]
fn known_issue_the_loss_of_a_headers_whole_block_goes_unnoticed() {
    let mut rig = Rig::marking(1, 4 * MIB);
    let (id, bytes) = rig.append(PAGE);
    rig.until_appended(id);
    rig.drive.damage(rig.place_of(&bytes) - BLOCK, &[0; BLOCK as usize]);
    let found = rig.reopen().chunks.remove(0);
    assert!(found.entries.len() == 1 || found.state.ends_with(b"!"), "an append is lost without a mark");
}

/// Bug 1462.
#[test]
#[should_panic(expected = "lost without a mark")]
fn known_issue_damage_to_both_copies_of_the_last_page_goes_unnoticed() {
    let mut rig = Rig::marking(1, 4 * MIB);
    rig.store().save(CHUNK, "last".into(), true);
    rig.settle();
    rig.lose_power();
    rig.find(b"last").into_iter().for_each(|copy| rig.drive.damage(copy, &[0; BLOCK as usize]));
    assert_eq!(rig.reopen().chunks[0].state, "state!", "a save is lost without a mark");
}
