//! Recovery from nonsense gives a store that works or a clear refusal, and never a panic (C15).

use std::ops;

use bytes::Bytes;
use parvol_io::virt::Image;
use parvol_store::OpenError;
use parvol_types::limits::MIB;
use parvol_types::version::Level;
use parvol_types::{Index, Range};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR, block_number};

fn block_at(image: &Image, offset: u64) -> Vec<u8> {
    let mut block = vec![0; BLOCK as usize];
    image.read(offset, &mut block);
    block
}

#[derive(Clone, Copy)]
enum Kind {
    Superblock,
    JournalPage,
    BatchHeader { len: usize },
}

impl Kind {
    /// What a block with a right checksum is.
    fn of(rig: &Rig, offset: u64, block: &[u8]) -> Option<Self> {
        let len = 40 + u32::from_le_bytes(block[8..12].try_into().unwrap()) as usize;
        let kinds = [Self::Superblock, Self::JournalPage, Self::BatchHeader { len }];
        kinds.into_iter().filter(|kind| kind.covered().end <= block.len()).find(|kind| {
            let mut sealed = block.to_vec();
            kind.seal(rig, offset, &mut sealed);
            sealed == block
        })
    }

    /// The bytes that its checksum covers, and that follow it.
    fn covered(self) -> ops::Range<usize> {
        match self {
            Self::Superblock => 4..BLOCK as usize,
            Self::JournalPage => 8..BLOCK as usize,
            Self::BatchHeader { len } => 8..len,
        }
    }

    /// Gives a block a right checksum, so that nonsense gets past it.
    fn seal(self, rig: &Rig, offset: u64, block: &mut [u8]) {
        let bytes = &block[self.covered()];
        let sum = match self {
            Self::Superblock => crc_fast::crc32_iscsi(bytes).to_le_bytes().to_vec(),
            Self::JournalPage => {
                rig.checksum(2, u64::from_le_bytes(block[24..32].try_into().unwrap()), bytes).to_vec()
            }
            Self::BatchHeader { .. } => rig.checksum(1, block_number(offset).into(), bytes).to_vec(),
        };
        block[..sum.len()].copy_from_slice(&sum);
    }
}

#[test]
fn nonsense_under_right_checksums_crashes_nothing() {
    let (mut rig, _) = Rig::new(4 * MIB);
    for step in 0..30 {
        rig.write(step * 5 * SECTOR, [SECTOR, PAGE, 3 * PAGE][step as usize % 3]);
        rig.append(BLOCK);
        if step % 12 == 0 {
            rig.store().zero(CHUNK, Range::new(step * BLOCK, BLOCK), Index(step));
            rig.store().scrub_metadata();
            rig.settle();
        }
    }
    let sound = rig.drive.snapshot();
    let offsets = sound.written().map(|page| page.start);
    let targets: Vec<_> =
        offsets.filter_map(|at| Some((at, Kind::of(&rig, at, &block_at(&sound, at))?))).collect();

    // Few blocks are pages or superblocks, and they have the most to go wrong.
    let (whole, headers): (Vec<_>, Vec<_>) =
        targets.into_iter().partition(|(_, kind)| kind.covered().end == BLOCK as usize);

    let cases = std::env::var("STORE_GARBAGE").map_or(3000, |cases| cases.parse().unwrap());
    let (mut opened, mut refused) = (0, 0);
    for seed in 0..cases {
        println!("case {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut image = sound.clone();
        for _ in 0..rng.random_range(1..4) {
            let &(offset, kind) = [&whole, &headers].choose(&mut rng).unwrap().choose(&mut rng).unwrap();
            let mut block = block_at(&image, offset);
            let ops::Range { start, end: len } = kind.covered();
            let used = block.iter().rposition(|&byte| byte != 0).unwrap_or(0).clamp(40, len - 1);
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(start..=used);
                let end = len.min(at + [1, 1, 1, 4, 9].choose(&mut rng).unwrap());
                block[at..end].fill(*[0, 1, 0x7f, 0xff, rng.random()].choose(&mut rng).unwrap());
            }
            kind.seal(&rig, offset, &mut block);
            image.write(offset, &block);
        }
        rig.drive.restore(&image);
        match rig.try_open() {
            Ok(found) => {
                opened += 1;
                found.chunks.iter().for_each(|contents| _ = rig.read(contents.chunk, 0, MIB));
                rig.store().save(CHUNK, Bytes::new(), true);
                rig.store().scrub_metadata();
                rig.try_write(0, PAGE);
                rig.settle();
            }
            Err(_) => refused += 1,
        }
    }
    assert!(opened > cases / 20 && refused > cases / 20, "{opened} opened, {refused} refused");
}

#[test]
fn a_foreign_a_shortened_and_a_newer_file_are_refused_and_left_alone() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let sound = rig.drive.snapshot();
    let (mut foreign, mut shortened, mut newer) = (Image::default(), Image::default(), sound.clone());
    foreign.write(0, &b"someone else's file ".repeat(1000));
    (0..sound.size_bytes() - 2 * MIB)
        .step_by(BLOCK as usize)
        .for_each(|at| shortened.write(at, &block_at(&sound, at)));
    let mut superblock = block_at(&sound, 0);
    superblock[12] = 200;
    Kind::Superblock.seal(&rig, 0, &mut superblock);
    newer.write(0, &superblock);
    for (image, is_newer) in [(foreign, false), (shortened, false), (newer, true)] {
        rig.drive.restore(&image);
        assert_eq!(matches!(rig.try_open().unwrap_err(), OpenError::Version(200)), is_newer);
        assert_eq!(rig.drive.snapshot(), image);
    }
}

/// Version 4 has the same layout, but holds states that a node cannot read. To open it would use up its clean mark.
#[test]
fn a_store_that_holds_an_earlier_nodes_states_is_refused_and_left_alone() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let mut image = rig.drive.snapshot();
    let mut superblock = block_at(&image, 0);
    superblock[12] = 4;
    Kind::Superblock.seal(&rig, 0, &mut superblock);
    image.write(0, &superblock);
    rig.drive.restore(&image);
    assert!(matches!(rig.try_open(), Err(OpenError::Version(4))), "the store was opened");
    assert_eq!(rig.drive.snapshot(), image);
}

/// Version 5 differs only in its number. Its program refuses the store once either superblock has a later one.
#[test]
fn a_store_of_version_5_is_raised_before_anything_is_written_and_survives_power_loss_at_each_step() {
    const SUPERBLOCKS: [u64; 2] = [0, 4 * MIB - BLOCK];
    let versions = |image: &Image| SUPERBLOCKS.map(|offset| block_at(image, offset)[12]);
    let mut seen = std::collections::BTreeSet::new();
    // The write that the power cuts may land all the same, so one seed can miss a step.
    for seed in 1..=8 {
        for operations in 0.. {
            let (mut rig, first) = Rig::seeded(seed, 4 * MIB);
            let written = rig.write(0, 3 * PAGE);
            rig.store().save(CHUNK, Bytes::new(), true);
            rig.settle();
            rig.crash();
            let mut old = rig.drive.snapshot();
            for offset in SUPERBLOCKS {
                let mut superblock = block_at(&old, offset);
                superblock[12] = 5;
                Kind::Superblock.seal(&rig, offset, &mut superblock);
                old.write(offset, &superblock);
            }
            rig.drive.restore(&old);
            rig.drive.lose_power_after(Some(operations));
            let is_finished = rig.try_open().is_ok();
            rig.drive.lose_power_after(None);

            let left = rig.drive.snapshot();
            let is_unchanged =
                |at: u64| SUPERBLOCKS.contains(&at) || block_at(&left, at) == block_at(&old, at);
            assert!(versions(&left) == [6, 6] || left.written().all(|block| is_unchanged(block.start)));
            seen.insert(versions(&left));
            assert_eq!(rig.reopen().disk, first.disk);
            assert!(rig.read(CHUNK, 0, 3 * PAGE) == Ok(written));
            assert_eq!(versions(&rig.drive.snapshot()), [6, 6]);
            if is_finished {
                break;
            }
        }
    }
    assert!([[5, 5], [6, 5], [6, 6]].iter().all(|step| seen.contains(step)), "{seen:?}");
}

/// The level is raised at every phase of a checkpoint, and the power fails at every step after that.
#[test]
fn a_store_that_has_reported_a_later_level_is_refused_and_any_other_opens_whole() {
    let later = Level(Level::NEWEST.0 + 1);
    let mut outcomes = std::collections::BTreeSet::new();
    for (before, after) in (0..8).flat_map(|before| (0..12).map(move |after| (before, after))) {
        let (mut rig, _) = Rig::new(4 * MIB);
        let written = rig.write(0, 3 * PAGE);
        rig.store().save(CHUNK, Bytes::new(), true);
        rig.settle();
        rig.store().scrub_metadata();
        (0..before).for_each(|_| _ = rig.turn());
        rig.store().raise_level(later);
        rig.store().raise_level(Level::OLDEST);
        let is_idle = (0..after).any(|_| !rig.turn());
        let is_raised = rig.store().level() == later;
        assert!(is_raised || !is_idle);
        rig.lose_power();

        let image = rig.drive.snapshot();
        let opened = rig.try_open();
        match &opened {
            Ok(_) => assert!(!is_raised && rig.read(CHUNK, 0, 3 * PAGE) == Ok(written)),
            Err(error) => assert!(matches!(error, OpenError::Level(_)) && rig.drive.snapshot() == image),
        }
        outcomes.insert((is_raised, opened.is_ok()));
    }
    assert_eq!(outcomes, [(false, true), (false, false), (true, false)].into());
}
