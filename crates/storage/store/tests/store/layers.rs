//! Snapshots: what freezing, trimming and deleting cost, and what they do with space and damage.

use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{DriveConfig, Latency};
use parvol_store::{Change, Damage, Event, LayerExtent, LayerName, View, Walk};
use parvol_types::limits::{GIB, KIB, MIB};
use parvol_types::{Index, Range};

use crate::paging::{LEAF, make_unreadable, open, with_pages};
use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, payload};

const FIRST: LayerName = LayerName(1);
const SECOND: LayerName = LayerName(2);

fn view(snapshot: impl Into<Option<LayerName>>) -> View {
    View { chunk: CHUNK, snapshot: snapshot.into() }
}

fn freeze(rig: &mut Rig, snapshot: LayerName) {
    rig.store().freeze(CHUNK, &[snapshot]);
    let wanted = rig.store().save(CHUNK, Bytes::new(), true);
    rig.until(|event| matches!(event, Event::Saved { ticket, .. } if *ticket == wanted));
}

fn read_snapshot(rig: &mut Rig, snapshot: LayerName, offset: u64, len: u64) -> Result<Bytes, Damage> {
    let read = rig.store().read(view(snapshot), Range::new(offset, len));
    rig.answer(read)
}

fn layer_extents(rig: &mut Rig, snapshot: Option<LayerName>) -> Vec<(u64, u64, bool)> {
    let (mut found, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let walk = rig.store().layer_extents(view(snapshot), Range::new(from, u64::MAX));
        assert!(walk.resume != Some(from) || rig.turn());
        found.extend(
            walk.found.iter().map(|&LayerExtent { range, is_zero }| (range.offset, range.len, is_zero)),
        );
        next = walk.resume;
    }
    found
}

/// The space of payloads and of the index's pages, once the store is idle.
fn stored_bytes(rig: &mut Rig) -> u64 {
    rig.settle();
    rig.store().usage().used_bytes - rig.store().journal_bytes()
}

#[test]
fn a_freeze_is_one_commit_reads_nothing_and_survives_power_loss() {
    let (mut rig, written, _) = with_pages();
    rig.settle();
    let before = rig.drive.counts();
    freeze(&mut rig, FIRST);
    let after = rig.drive.counts();
    assert_eq!(
        (after.read_bytes - before.read_bytes, after.written_bytes - before.written_bytes),
        (0, 2 * BLOCK)
    );
    rig.lose_power();
    rig.reopen();
    let later = rig.write(SECTOR, SECTOR);
    assert!(read_snapshot(&mut rig, FIRST, 0, MIB) == Ok(written.clone()));
    let expected = [&written[..SECTOR as usize], &later, &written[2 * SECTOR as usize..]].concat();
    assert!(rig.read(CHUNK, 0, MIB).unwrap() == expected);
    assert!(rig.store().layer_names(CHUNK).eq([FIRST]));
}

#[test]
fn a_layer_lists_only_what_changed_in_it_and_in_the_deleted_layers_below() {
    let (mut rig, _, _) = with_pages();
    freeze(&mut rig, FIRST);
    rig.write(PAGE, 2 * PAGE);
    rig.store().zero(CHUNK, Range::new(LEAF + PAGE, 9 * LEAF), Index(9));
    freeze(&mut rig, SECOND);
    rig.store().zero(CHUNK, Range::new(2 * PAGE, SECTOR), Index(9));
    let trim = (LEAF + PAGE, LEAF - PAGE, true);
    assert_eq!(layer_extents(&mut rig, Some(FIRST)), [(0, MIB, false), (LEAF, MIB, false)]);
    assert_eq!(layer_extents(&mut rig, Some(SECOND)), [(PAGE, 2 * PAGE, false), trim]);
    assert_eq!(layer_extents(&mut rig, None), [(2 * PAGE, SECTOR, true)]);
    let sizes: Vec<_> = rig.store().snapshots(CHUNK).iter().map(|it| (it.id, it.data_bytes)).collect();
    assert_eq!(sizes, [(SECOND, 2 * PAGE), (FIRST, 2 * MIB)]);
    let visible = rig.store().extents(CHUNK, Range::ALL).found;
    let rest = Range::new(2 * PAGE + SECTOR, MIB - 2 * PAGE - SECTOR);
    assert_eq!(visible, [Range::new(0, 2 * PAGE), rest, Range::new(LEAF, PAGE)]);

    rig.store().delete_snapshot(CHUNK, SECOND);
    for _ in 0..2 {
        let rest = (2 * PAGE + SECTOR, PAGE - SECTOR, false);
        assert_eq!(
            layer_extents(&mut rig, None),
            [(PAGE, PAGE, false), (2 * PAGE, SECTOR, true), rest, trim]
        );
        rig.settle();
    }
}

#[test]
fn a_trim_of_the_whole_chunk_leaves_nothing_once_its_snapshot_is_deleted() {
    let (mut rig, written, _) = with_pages();
    freeze(&mut rig, FIRST);
    rig.store().zero(CHUNK, Range::ALL, Index(9));
    assert!(stored_bytes(&mut rig) >= 2 * MIB);
    rig.reopen();
    assert!(rig.read(CHUNK, 0, 2 * LEAF).unwrap() == vec![0; 2 * LEAF as usize]);
    assert!(read_snapshot(&mut rig, FIRST, 0, MIB) == Ok(written));
    rig.store().delete_snapshot(CHUNK, FIRST);
    assert_eq!(stored_bytes(&mut rig), 0);
    assert!(!rig.store().may_hold_data(CHUNK, Range::ALL));
    assert_eq!(rig.store().max_stamp(CHUNK, Range::new(0, PAGE)), Index(9));
}

#[test]
pub fn a_deletion_keeps_the_data_and_frees_the_rest_wherever_a_crash_falls() {
    const LEAVES: u64 = 6;
    let read_all = |rig: &mut Rig| rig.read(CHUNK, 0, LEAVES * LEAF).unwrap();
    for turns in 0.. {
        let mut rig = open(16 * MIB, 0, DriveConfig::default());
        (0..LEAVES).for_each(|leaf| _ = rig.write(leaf * LEAF, MIB));
        freeze(&mut rig, FIRST);
        for leaf in 0..LEAVES {
            rig.write(leaf * LEAF, MIB / 2);
            rig.store().zero(CHUNK, Range::new(leaf * LEAF + MIB / 2, MIB / 4), Index(99));
        }
        rig.settle();
        let expected = read_all(&mut rig);
        rig.store().delete_snapshot(CHUNK, FIRST);
        // Commits that are awaited end wherever a page of the index has yet to be written.
        let mut is_finished = false;
        for _ in 0..turns {
            is_finished = rig.store().usage().used_bytes - rig.store().journal_bytes() < 5 * MIB;
            rig.store().save_node(Bytes::new(), true);
            rig.turn();
        }
        rig.lose_power();
        rig.reopen();
        assert!(read_all(&mut rig) == expected, "after {turns} turns");
        rig.store().delete_snapshot(CHUNK, FIRST);
        assert_eq!(stored_bytes(&mut rig), LEAVES * (MIB * 3 / 4 + 2 * BLOCK), "after {turns} turns");
        assert!(read_all(&mut rig) == expected && rig.store().data_bytes(CHUNK) == LEAVES * MIB * 3 / 4);
        if is_finished {
            return assert!(turns > 2 * LEAVES, "the merge was not done in steps");
        }
    }
}

#[test]
fn a_deletion_frees_a_full_store() {
    let mut rig = open(16 * MIB, GIB, DriveConfig::default());
    (0..6).for_each(|leaf| _ = rig.write(leaf * LEAF, MIB));
    freeze(&mut rig, FIRST);
    (0..6).for_each(|leaf| _ = rig.write(leaf * LEAF, MIB - PAGE));
    (0..).map_while(|page| rig.try_write(9 * LEAF + page * PAGE, PAGE)).count();
    freeze(&mut rig, SECOND);
    rig.store().delete_snapshot(CHUNK, FIRST);
    rig.settle();
    assert!(rig.store().has_room(5 * MIB));
}

#[test]
fn an_entry_that_was_applied_to_both_layers_is_released_once_by_their_merge() {
    let mut rig = open(16 * MIB, 0, DriveConfig::default());
    let (id, written) = rig.append(PAGE);
    rig.store().apply(CHUNK, id, 0, id.index);
    freeze(&mut rig, FIRST);
    rig.store().apply(CHUNK, id, 0, id.index);
    rig.store().release(CHUNK, id);
    rig.store().delete_snapshot(CHUNK, FIRST);
    rig.settle();
    assert!(rig.read(CHUNK, 0, PAGE) == Ok(written));
    rig.store().zero(CHUNK, Range::ALL, Index(9));
    assert_eq!(stored_bytes(&mut rig), 0);
}

#[test]
fn walks_and_merges_end_on_a_slow_disk_with_no_cache() {
    let mut rig = open(16 * MIB, 0, DriveConfig::default());
    for layer in 0..20 {
        rig.write(layer * PAGE, PAGE);
        freeze(&mut rig, LayerName(layer));
        rig.settle();
    }
    rig.store().scrub_metadata();
    rig.settle();
    rig.reopen();
    // The leaves arrive further apart than the cache keeps one.
    rig.drive.set_latency(Latency::micros(1000, 400_000));
    let end = rig.world.now() + Duration::from_secs(1);
    while rig.store().extents(CHUNK, Range::ALL).resume.is_some() {
        assert!(rig.turn() && rig.world.now() < end);
    }
    (0..20).for_each(|layer| rig.store().delete_snapshot(CHUNK, LayerName(layer)));
    assert!(stored_bytes(&mut rig) <= 20 * PAGE + 2 * BLOCK);
    assert_eq!(layer_extents(&mut rig, None), [(0, 20 * PAGE, false)]);
}

#[test]
fn a_lost_page_of_a_snapshot_is_damage_where_it_shows_until_it_is_repaired() {
    let damage = Some(Damage(vec![Range::new(PAGE, LEAF - PAGE)]));
    for is_deleted in [false, true] {
        let (mut rig, written, copies) = with_pages();
        freeze(&mut rig, FIRST);
        let later = rig.write(0, PAGE);
        copies.iter().for_each(|copy| rig.drive.flip_bit(copy + 9, 0));
        if is_deleted {
            rig.store().delete_snapshot(CHUNK, FIRST);
        } else {
            rig.store().scrub_metadata();
        }
        assert!(stored_bytes(&mut rig) < MIB + MIB / 8, "what only the lost page referred to is freed");
        rig.reopen();
        assert_eq!(rig.read(CHUNK, 0, 2 * LEAF).err(), damage);
        if !is_deleted {
            rig.store().install(view(FIRST), 0, written.clone(), Index(0));
            rig.store().zero(view(FIRST), Range::new(MIB, LEAF - MIB), Index(0));
            assert!(read_snapshot(&mut rig, FIRST, 0, LEAF).unwrap().starts_with(&written));
            assert!(
                rig.read(CHUNK, 0, LEAF)
                    .unwrap()
                    .starts_with(&[later, written.slice(PAGE as usize..)].concat())
            );
        }
    }
}

#[test]
fn a_merge_passes_over_an_unreadable_page_and_comes_back_to_it() {
    let (mut rig, written, copies) = with_pages();
    freeze(&mut rig, FIRST);
    rig.store().zero(CHUNK, Range::new(LEAF, LEAF), Index(9));
    make_unreadable(&rig, &copies);
    rig.store().delete_snapshot(CHUNK, FIRST);
    let end = rig.world.now() + Duration::from_millis(100);
    while rig.store().data_bytes(CHUNK) > MIB {
        assert!(rig.turn() && rig.world.now() < end);
    }
    rig.drive.heal();
    assert_eq!(stored_bytes(&mut rig), MIB + 2 * BLOCK);
    assert!(rig.read(CHUNK, 0, MIB) == Ok(written));
}

#[test]
fn an_erasure_is_whole_or_absent_after_power_loss_and_frees_the_space() {
    for turns in 0.. {
        let (mut rig, _) = Rig::new(32 * MIB);
        let empty_bytes = rig.store().usage().used_bytes;
        let old: Vec<_> = (0..300).map(|at| rig.write(at * PAGE, PAGE)).collect();
        let (held, held_payload) = rig.append(PAGE);
        rig.settle();
        // A checkpoint is under way, and repeats the layer that is dropped.
        rig.store().scrub_metadata();
        rig.turn();
        rig.store().erase(CHUNK);
        rig.store().apply(CHUNK, held, PAGE, held.index);
        let is_idle = !(0..turns).all(|_| rig.turn());
        rig.lose_power();
        rig.reopen();
        rig.settle();
        let found = rig.read(CHUNK, 0, 300 * PAGE).unwrap();
        if found == old.concat() {
            assert!(!is_idle, "the erasure was lost");
            continue;
        }
        let mut expected = vec![0; found.len()];
        expected[PAGE as usize..][..PAGE as usize].copy_from_slice(&held_payload);
        assert!(found == expected, "after {turns} turns");
        assert!(rig.store().usage().used_bytes < empty_bytes + MIB);
        if is_idle {
            break;
        }
    }
}

/// Bug 2280. A rebuild searches each layer in turn.
#[test]
fn a_search_for_changes_takes_no_steps_for_the_layers_without_any() {
    let (mut rig, _) = Rig::new(64 * MIB);
    let block = |number: u64| Range::new(number * 4 * LEAF, BLOCK);
    for number in 1..=200 {
        rig.store().install(CHUNK, block(number).offset, payload(number, BLOCK), Index(number));
        freeze(&mut rig, LayerName(number));
    }
    rig.settle();
    for number in [1, 100, 200] {
        let walk = rig.store().changed_since(view(LayerName(number)), Index(number - 1), 0);
        let grain = Range { len: 64 * KIB, ..block(number) };
        assert_eq!(walk, Walk { found: vec![Change { range: grain, stamp: Index(number) }], resume: None });
        assert_eq!(rig.store().all_changes(view(LayerName(number)), None, Index(number - 1)), [grain]);
    }
}
