//! Damage that cuts the journal before its last commit marks the store, and power loss does not (C10, bug 2800).

use std::collections::BTreeMap;

use parvol_io::virt::Failure;
use parvol_types::limits::MIB;
use rand::{Rng, SeedableRng};

use crate::rig::{BLOCK, CHUNK, PAGE, Rig};

/// The offsets of the copies of each page, by its number.
fn pages(rig: &Rig) -> BTreeMap<u64, Vec<u64>> {
    let (image, mut pages) = (rig.drive.snapshot(), BTreeMap::<_, Vec<_>>::new());
    for offset in image.written().map(|block| block.start) {
        let mut head = [0; 32];
        image.read(offset, &mut head);
        if &head[8..16] == b"parvoljp" {
            pages.entry(u64::from_le_bytes(*head.last_chunk().unwrap())).or_default().push(offset);
        }
    }
    pages
}

fn next_page(rig: &Rig) -> u64 {
    pages(rig).last_key_value().unwrap().0 + 1
}

/// Commits that no batch follows, so only the journal's own pages can show them.
fn commit(rig: &mut Rig, commits: usize) {
    for _ in 0..commits {
        rig.store().save(CHUNK, "state".into(), true);
        rig.settle();
    }
}

/// Zeroes so many blocks from each copy of a page on.
fn cut(rig: &mut Rig, number: u64, blocks: u64) {
    rig.lose_power();
    for &copy in &pages(rig)[&number] {
        let len = (blocks * BLOCK).min(rig.drive.size_bytes() - copy);
        rig.drive.damage(copy, &vec![0; len as usize]);
    }
}

fn marks(rig: &mut Rig) -> usize {
    rig.reopen().chunks[0].state.iter().filter(|&&byte| byte == b'!').count()
}

#[test]
fn a_cut_before_long_writes_marks_the_store_once() {
    let mut rig = Rig::marking(1, 256 * MIB);
    let first = next_page(&rig);
    (0..20).for_each(|at| drop(rig.write(at * MIB, MIB)));
    cut(&mut rig, first, 1);
    assert_eq!([(); 2].map(|()| marks(&mut rig)), [1, 1]);
}

#[test]
fn so_does_one_before_a_single_commit() {
    let mut rig = Rig::marking(1, 256 * MIB);
    let first = next_page(&rig);
    commit(&mut rig, 2);
    cut(&mut rig, first, 1);
    assert_eq!([(); 2].map(|()| marks(&mut rig)), [1, 1]);
}

#[test]
fn so_does_one_that_takes_all_that_both_mirrors_had_claimed() {
    let mut rig = Rig::marking(1, 256 * MIB);
    (0..100).for_each(|at| drop(rig.write(at * MIB, MIB)));
    rig.store().scrub_metadata();
    rig.settle();
    commit(&mut rig, 1);
    let first = next_page(&rig);
    commit(&mut rig, 70);
    rig.lose_power();
    for (_, copies) in pages(&rig).range(first..first + 66) {
        copies.iter().for_each(|&copy| rig.drive.damage(copy, &[0; BLOCK as usize]));
    }
    assert_eq!([(); 2].map(|()| marks(&mut rig)), [1, 1]);
}

#[test]
fn so_does_one_at_the_first_page_of_a_session() {
    let mut rig = Rig::marking(1, 256 * MIB);
    (0..100).for_each(|at| drop(rig.write(at * MIB, MIB)));
    rig.close();
    let first = next_page(&rig);
    rig.reopen();
    commit(&mut rig, 10);
    cut(&mut rig, first, 1);
    assert_eq!([(); 2].map(|()| marks(&mut rig)), [1, 1]);
}

/// Bug 1462. The damage takes the rest of both claims, and the next ones lie beyond the search.
#[test]
#[should_panic(expected = "lost without a mark")]
fn known_issue_a_wide_cut_can_go_unnoticed_although_later_pages_are_left() {
    for seed in 0..20 {
        let (mut rig, mut random) =
            (Rig::marking(seed, 512 * MIB), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let mut overwrite = |rig: &mut Rig| {
            (0..100).for_each(|_| drop(rig.write(random.random_range(0..100) * MIB, MIB)));
            rig.settle();
        };
        overwrite(&mut rig);
        let first = next_page(&rig);
        overwrite(&mut rig);
        if pages(&rig).contains_key(&first) {
            cut(&mut rig, first, 256);
            let (left, found) = (next_page(&rig), rig.reopen());
            assert!(found.node_state.is_some() || next_page(&rig) > left, "commits are lost without a mark");
        }
    }
}

#[test]
fn a_crash_during_that_recovery_keeps_the_mark() {
    let mut rig = Rig::marking(1, 4 * MIB);
    let first = next_page(&rig);
    commit(&mut rig, 5);
    cut(&mut rig, first, 1);
    let image = rig.drive.snapshot();
    for completions in 0.. {
        rig.drive.restore(&image);
        rig.drive.lose_power_after(Some(completions));
        let has_opened = rig.try_open().is_ok();
        rig.drive.lose_power_after(None);
        assert!(marks(&mut rig) > 0, "power was lost after {completions} operations");
        rig.crash();
        if has_opened {
            break;
        }
    }
}

/// Bug 2806. The journal lies in gaps between data, and the commit with the marks has several pages. The cut is at the
/// first page of a commit, or at its second.
#[test]
fn so_does_one_that_tears_the_marks_of_an_aged_store() {
    let mut marked = 0;
    for (seed, depth) in (0..12).zip([0, 1].into_iter().cycle()) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::marking(seed, 16 * MIB);
        for _ in 0..1500 {
            rig.try_write(random.random_range(0..500) * PAGE, PAGE);
            rig.settle();
        }
        let save = |rig: &mut Rig, byte| {
            rig.store().save(CHUNK, vec![byte; 10_000].into(), true);
            rig.settle();
        };
        save(&mut rig, b'a');
        let first = next_page(&rig);
        b"bcd".iter().for_each(|&byte| save(&mut rig, byte));
        cut(&mut rig, first + depth, 1);
        let image = rig.drive.snapshot();
        for completions in 0.. {
            rig.crash();
            rig.drive.restore(&image);
            rig.drive.lose_power_after(Some(completions));
            let has_opened = rig.try_open().is_ok();
            rig.drive.lose_power_after(None);
            // A checkpoint may have made the damaged page needless.
            let last = *rig.reopen().chunks[0].state.last().unwrap();
            assert!(b"d!".contains(&last), "seed {seed}: power was lost after {completions} operations");
            if has_opened {
                marked += usize::from(last == b'!');
                break;
            }
        }
    }
    assert!(marked > 6, "only {marked} journals were cut");
}

/// Bug 2807.
#[test]
fn a_bad_sector_in_free_space_delays_no_start_and_hides_no_cut() {
    let mut rig = Rig::marking(1, 256 * MIB);
    (0..60).for_each(|at| drop(rig.write(at * MIB, MIB)));
    rig.settle();
    let first = next_page(&rig);
    commit(&mut rig, 5);
    cut(&mut rig, first, 1);
    let (free, errors) = (115 * MIB, rig.drive.counts().errors);
    rig.drive.fail(Failure::BadSectors(free..free + BLOCK));
    rig.options.skips_bad_sectors = false;
    assert_eq!(marks(&mut rig), 1);
    assert!(rig.drive.counts().errors > errors, "the bad sector was not read");
}

/// Each commit has several pages, so torn ones leave sound pages beyond the journal's end, also of several sessions.
#[test]
fn power_cuts_and_crashes_amid_long_commits_mark_nothing() {
    let mut orphans = 0;
    for seed in 0..100 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::marking(seed, 8 * MIB);
        for _ in 0..10 {
            let (before, pages) = (next_page(&rig), random.random_range(2..6));
            let state = vec![random.random_range(b'a'..=b'z'); 4000 * pages];
            rig.store().save(CHUNK, state.clone().into(), true);
            let now = rig.world.now();
            rig.store().flush(now);
            [Rig::lose_power, Rig::crash][random.random_range(0..2)](&mut rig);
            let has_later_pages = next_page(&rig) > before + 1;
            rig.drive.lose_power_after(Some(random.random_range(0..120)));
            drop(rig.try_open());
            rig.drive.lose_power_after(None);
            let found = rig.reopen().chunks.remove(0).state;
            assert!(!found.ends_with(b"!"), "seed {seed}");
            orphans += usize::from(has_later_pages && found != state);
        }
    }
    assert!(orphans > 20, "only {orphans} commits were torn");
}
