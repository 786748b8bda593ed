//! Snapshots of thin chunks on a full store, where the index weighs as much as the data (C11).

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{DriveConfig, Image};
use parvol_store::{Event, LayerName, View};
use parvol_types::limits::{GIB, KIB, MAX_CHUNK_SNAPSHOTS, MIB};
use parvol_types::{ChunkId, Index, Range};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::paging::{LEAF, open};
use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, chunk};

const FIRST: LayerName = LayerName(1);
/// Takes whatever room [`CHUNK`] leaves.
const BALLAST: ChunkId = chunk(1);

/// Writes one repeated byte, unless the store is full.
fn put(rig: &mut Rig, chunk: ChunkId, offset: u64, len: u64, byte: u8) -> bool {
    if !rig.store().has_room(len) || rig.store().journal_backlog().is_half_full() {
        settle(rig);
    }
    let has_room = rig.store().has_room(len);
    has_room.then(|| rig.store().install(chunk, offset, vec![byte; len as usize].into(), Index(1))).is_some()
}

fn fill(rig: &mut Rig) {
    rig.store().save(BALLAST, Bytes::new(), true);
    (0..).take_while(|page| put(rig, BALLAST, page * PAGE, PAGE, 9)).count();
}

/// Runs until the store is idle, and gives the space of its payloads and of its index's pages.
fn settle(rig: &mut Rig) -> u64 {
    let failure = rig.settle().into_iter().find(|event| matches!(event, Event::Failed(_)));
    assert!(failure.is_none(), "{failure:?}");
    rig.store().usage().used_bytes - rig.store().journal_bytes()
}

/// A chunk with one block of ones in each of so many leaves, and a snapshot of that.
fn thin(capacity_bytes: u64, leaves: u64) -> Rig {
    let mut rig = open(capacity_bytes, GIB, DriveConfig::default());
    (0..leaves).for_each(|leaf| assert!(put(&mut rig, CHUNK, leaf * LEAF, BLOCK, 1)));
    rig.store().freeze(CHUNK, &[FIRST]);
    settle(&mut rig);
    rig
}

fn read(rig: &mut Rig, snapshot: Option<LayerName>, offset: u64, len: u64) -> Bytes {
    let read = rig.store().read(View { chunk: CHUNK, snapshot }, Range::new(offset, len));
    rig.answer(read).unwrap()
}

/// Bug 723.
#[test]
fn a_repeated_trim_over_a_snapshot_adds_nothing() {
    let mut rig = thin(8 * MIB, 1000);
    let mut rooms = (0..200).map(|round| {
        assert!(rig.store().has_room_for_trim(CHUNK, Range::ALL));
        rig.store().zero(CHUNK, Range::ALL, Index(2 + round));
        rig.store().scrub_metadata();
        settle(&mut rig);
        assert_eq!(rig.store().max_stamp(CHUNK, Range::new(0, BLOCK)), Index(2 + round));
        rig.store().room_bytes()
    });
    let first = rooms.next().unwrap();
    assert!(rooms.all(|room| room == first));
}

/// Bug 723.
#[test]
fn a_trim_over_a_snapshot_pays_once_when_it_is_accepted() {
    let mut rig = thin(8 * MIB, 1000);
    let before = rig.store().room_bytes();
    (0..100).for_each(|_| assert!(rig.store().has_room_for_trim(CHUNK, Range::ALL)));
    let accepted = rig.store().room_bytes();
    (0..100).for_each(|_| rig.store().zero(CHUNK, Range::ALL, Index(2)));
    settle(&mut rig);
    let applied = rig.store().room_bytes();
    assert!(accepted < before && applied.abs_diff(accepted) <= 32 * KIB, "{before}, {accepted}, {applied}");
}

/// Bug 729. A follower that catches up accepts all these trims before it applies the first.
#[test]
fn trims_between_snapshots_hide_a_leaf_only_once() {
    let mut rig = thin(8 * MIB, 1000);
    (0..200).for_each(|_| assert!(rig.store().has_room_for_trim(CHUNK, Range::ALL)));
    fill(&mut rig);
    for number in 2..202 {
        rig.store().zero(CHUNK, Range::ALL, Index(number));
        rig.store().freeze(CHUNK, &[LayerName(number)]);
        rig.store().scrub_metadata();
        settle(&mut rig);
    }
    (2..202).for_each(|number| rig.store().delete_snapshot(CHUNK, LayerName(number)));
    settle(&mut rig);
    rig.reopen();
    assert!(read(&mut rig, None, 7 * LEAF, BLOCK) == vec![0; BLOCK as usize]);
    assert!(read(&mut rig, Some(FIRST), 7 * LEAF, BLOCK) == vec![1; BLOCK as usize]);
}

/// Bug 1322. The trim is accepted for nothing before a restart, and applied after it.
#[test]
fn a_full_store_knows_after_a_restart_which_leaves_are_hidden() {
    let mut rig = thin(32 * MIB, 1000);
    // Without memory for changes, each leaf gets a page.
    rig.options.index_memory_bytes = 0;
    rig.reopen();
    rig.store().zero(CHUNK, Range::ALL, Index(2));
    rig.store().freeze(CHUNK, &[LayerName(2)]);
    settle(&mut rig);
    fill(&mut rig);
    settle(&mut rig);
    assert!(rig.store().has_room_for_trim(CHUNK, Range::ALL));
    rig.reopen();
    rig.store().zero(CHUNK, Range::ALL, Index(3));
    let added = rig.store().layer_extents(CHUNK.into(), Range::ALL).found;
    settle(&mut rig);
    assert!(added.is_empty());
}

/// Bug 724.
#[test]
fn a_merge_of_leaves_with_cut_pieces_needs_no_page() {
    let mut rig = thin(36 * MIB, 3500);
    (0..3500).for_each(|leaf| assert!(put(&mut rig, CHUNK, leaf * LEAF + KIB, SECTOR, 2)));
    let before = settle(&mut rig);
    rig.store().delete_snapshot(CHUNK, FIRST);
    assert!(settle(&mut rig) <= before && !rig.store().is_merging(CHUNK));
    rig.reopen();
    assert!(read(&mut rig, None, 7 * LEAF, 2 * KIB) == [[1; 512], [1; 512], [2; 512], [1; 512]].concat());
}

/// Bug 724.
#[test]
fn a_full_store_merges_the_leaves_that_free_space_and_the_others_when_it_has_room() {
    let mut rig = open(32 * MIB, GIB, DriveConfig::default());
    let write = |rig: &mut Rig, pages, offset, len| {
        for (leaf, page) in (0..50).flat_map(|leaf| (0..pages).map(move |page| (leaf, page))) {
            assert!(put(rig, CHUNK, leaf * LEAF + page * PAGE + offset, len, 1));
        }
        assert!(put(rig, CHUNK, 50 * LEAF, MIB, 1));
    };
    write(&mut rig, 17, 0, PAGE);
    rig.store().freeze(CHUNK, &[FIRST]);
    write(&mut rig, 16, BLOCK + SECTOR, BLOCK);
    fill(&mut rig);
    rig.store().keep_free(4 * MIB);
    let before = settle(&mut rig);
    rig.store().delete_snapshot(CHUNK, FIRST);
    assert!(settle(&mut rig) <= before - MIB + 2 * BLOCK && rig.store().is_merging(CHUNK));
    rig.store().remove(BALLAST);
    settle(&mut rig);
    assert!(!rig.store().is_merging(CHUNK));
}

/// Bug 725.
#[test]
fn deleting_the_oldest_snapshot_takes_time_for_what_changed_and_not_for_all_that_it_holds() {
    let mut rig = thin(32 * MIB, 3000);
    for number in 2..20 {
        assert!(put(&mut rig, CHUNK, 2999 * LEAF, MIB, number));
        rig.store().freeze(CHUNK, &[LayerName(number.into())]);
        rig.store().delete_snapshot(CHUNK, LayerName(u64::from(number) - 1));
        rig.run_for(Duration::from_millis(500));
        assert!(!rig.store().is_merging(CHUNK));
    }
    rig.reopen();
    assert!(read(&mut rig, Some(LayerName(19)), 0, BLOCK) == vec![1; BLOCK as usize]);
    assert!(read(&mut rig, Some(LayerName(19)), 2999 * LEAF, MIB) == vec![19; MIB as usize]);
}

/// Bug 726.
#[test]
fn compaction_above_a_snapshot_takes_no_more_than_it_frees() {
    let mut rig = thin(32 * MIB, 0);
    assert!(put(&mut rig, CHUNK, 0, LEAF, 1));
    for offset in (SECTOR..LEAF).step_by(KIB as usize) {
        rig.store().zero(CHUNK, Range::new(offset, SECTOR), Index(2));
    }
    let stored_bytes = settle(&mut rig);
    assert!(stored_bytes < LEAF + MIB / 2, "{stored_bytes}");
}

/// Bug 727.
#[test]
fn a_full_store_outlasts_the_most_snapshots_and_states_that_use_all_their_allowance() {
    let mut rig = open(32 * MIB, GIB, DriveConfig::default());
    rig.store().set_state_allowance(16 * KIB);
    let extra_bytes = |number: u32| u64::from(number % 4) * 16 * KIB;
    for number in 0..32 {
        rig.store().save(chunk(number), Bytes::new(), true);
        rig.store().set_extra_allowance(chunk(number), extra_bytes(number));
    }
    fill(&mut rig);
    for step in 0..32 * MAX_CHUNK_SNAPSHOTS as u32 {
        while rig.store().journal_backlog().is_full() && rig.turn() {}
        let bytes = (u64::from(step) * 16).min(16 * KIB + extra_bytes(step));
        rig.store().save(chunk(step % 32), vec![1; bytes as usize].into(), true);
        rig.store().freeze(chunk(step % 32), &[LayerName(step.into())]);
    }
    settle(&mut rig);
}

/// Bug 728. Version 0.2.0 cannot open either image. The first has 1,000 leaves that were trimmed again and again
/// over a snapshot. In the second, the snapshot of 3,500 leaves with cut pieces is being deleted.
#[test]
fn a_store_whose_journal_has_used_all_space_opens_with_its_data_and_lets_it_be_deleted() {
    for (name, capacity_bytes, leaves, snapshot) in
        [("trims", 8 * MIB, 1000, Some(FIRST)), ("merge", 36 * MIB, 3500, None)]
    {
        let path = format!("{}/tests/images/0.2.0-overrun-by-{name}.xz", env!("CARGO_MANIFEST_DIR"));
        let mut image = Image::default();
        image
            .write(0, &Command::new("xz").args(["--decompress", "--stdout", &path]).output().unwrap().stdout);
        for completions in (0..).map(|step| step * step / 8) {
            let mut rig = Rig::closed(completions, capacity_bytes, DriveConfig::default());
            rig.drive.restore(&image);
            rig.drive.lose_power_after(Some(completions));
            let was_opened = rig.try_open().is_ok();
            rig.drive.lose_power_after(None);
            rig.reopen();
            rig.store().scrub_metadata();
            settle(&mut rig);
            (0..leaves).for_each(|leaf| assert!(read(&mut rig, snapshot, leaf * LEAF, KIB) == vec![1; 1024]));
            rig.store().remove(CHUNK);
            settle(&mut rig);
            assert!(rig.store().has_room(3 * MIB));
            if was_opened {
                break;
            }
        }
    }
}

/// The byte that fills each written sector.
type Sectors = BTreeMap<u64, u8>;

#[test]
fn random_writes_trims_and_snapshots_never_stop_a_full_store() {
    const LEAVES: u64 = 1500;
    let (mut refused_writes, mut crashes_in_merges) = (0, 0);
    for seed in 0..12 {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut rig = open(16 * MIB, [GIB, GIB, 0][seed as usize % 3], DriveConfig::default());
        let (mut top, mut snapshots) = (Sectors::new(), Vec::<(LayerName, Sectors)>::new());
        for step in 1..=60 {
            let leaves = if rng.random() { 0..LEAVES } else { rng.random_range(0..LEAVES)..LEAVES };
            let (first, len) = (rng.random_range(0..8), *[1, 3, 8].choose(&mut rng).unwrap());
            let parts = leaves.clone().map(|leaf| Range::new(leaf * LEAF + first * SECTOR, len * SECTOR));
            match rng.random_range(0..10) {
                0..3 => {
                    for part in parts {
                        if !put(&mut rig, CHUNK, part.offset, part.len, step) {
                            refused_writes += 1;
                            break;
                        }
                        top.extend((part.offset / SECTOR..part.end() / SECTOR).map(|sector| (sector, step)));
                    }
                }
                3..5 => {
                    // All are accepted before the first is applied.
                    let range = Range::new(leaves.start * LEAF + first * SECTOR, LEAVES * LEAF);
                    for _ in 0..(0..100).filter(|_| rig.store().has_room_for_trim(CHUNK, range)).count() {
                        rig.store().zero(CHUNK, range, Index(step.into()));
                        top.split_off(&(range.offset / SECTOR));
                    }
                }
                5..8 => {
                    rig.store().freeze(CHUNK, &[LayerName(step.into())]);
                    snapshots.push((LayerName(step.into()), top.clone()));
                }
                _ if snapshots.is_empty() => {}
                _ => {
                    let (name, _) = snapshots.remove(rng.random_range(0..snapshots.len()));
                    rig.store().delete_snapshot(CHUNK, name);
                }
            }
            rig.store().scrub_metadata();
            let ticket = rig.store().save(CHUNK, Bytes::new(), true);
            let saved = rig.until(|event| matches!(event, Event::Saved { .. } | Event::Failed(_)));
            assert!(matches!(saved, Event::Saved { ticket: it, .. } if it == ticket), "{saved:?}");
            rig.run_for(Duration::from_millis(rng.random_range(0..2000)));
            if rng.random_bool(0.3) {
                crashes_in_merges += u32::from(rig.store().is_merging(CHUNK));
                rig.lose_power();
                rig.reopen();
            }
        }
        let views = snapshots.iter().map(|(name, sectors)| (Some(*name), sectors)).chain([(None, &top)]);
        for ((name, sectors), leaf) in views.flat_map(|view| (0..LEAVES).map(move |leaf| (view, leaf))) {
            let found = read(&mut rig, name, leaf * LEAF, 2 * BLOCK);
            for (sector, bytes) in (leaf * LEAF / SECTOR..).zip(found.chunks(SECTOR as usize)) {
                assert!(bytes == [sectors.get(&sector).copied().unwrap_or(0); 512], "{name:?}, {sector}");
            }
        }
        rig.store().remove(CHUNK);
        assert_eq!(settle(&mut rig), 0, "space has leaked");
    }
    assert!(refused_writes > 10 && crashes_in_merges > 3, "{refused_writes}, {crashes_in_merges}");
}
