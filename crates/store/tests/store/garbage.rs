//! Recovery from nonsense gives a store that works or a clear refusal, and never a panic (C15).

use bytes::Bytes;
use crc_fast::CrcAlgorithm::Crc32Iscsi;
use parvol_io::virt::Image;
use parvol_store::OpenError;
use parvol_types::limits::MIB;
use parvol_types::{Index, Range};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{BLOCK, CHUNK, PAGE, Rig, SECTOR};

fn block_at(image: &Image, offset: u64) -> Vec<u8> {
    let mut block = vec![0; BLOCK as usize];
    image.read(offset, &mut block);
    block
}

/// Gives the first `len` bytes a right checksum, so that nonsense gets past it.
fn seal(block: &mut [u8], len: usize) {
    let sum = crc_fast::checksum(Crc32Iscsi, &block[4..len]) as u32;
    block[..4].copy_from_slice(&sum.to_le_bytes());
}

/// The length that the checksum of a superblock, a page or a batch header covers.
fn sealed_len(block: &[u8]) -> Option<usize> {
    let batch = 36 + u32::from_le_bytes(block[4..8].try_into().unwrap()) as usize;
    [block.len(), batch].into_iter().filter(|&len| len <= block.len()).find(|&len| {
        let mut sealed = block.to_vec();
        seal(&mut sealed, len);
        sealed == block
    })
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
    let targets: Vec<_> = offsets.filter_map(|at| Some((at, sealed_len(&block_at(&sound, at))?))).collect();

    // Few blocks are pages or superblocks, and they have the most to go wrong.
    let (whole, headers): (Vec<_>, Vec<_>) = targets.into_iter().partition(|&(_, len)| len == BLOCK as usize);

    let cases = std::env::var("STORE_GARBAGE").map_or(3000, |cases| cases.parse().unwrap());
    let (mut opened, mut refused) = (0, 0);
    for seed in 0..cases {
        println!("case {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut image = sound.clone();
        for _ in 0..rng.random_range(1..4) {
            let &(offset, len) = [&whole, &headers].choose(&mut rng).unwrap().choose(&mut rng).unwrap();
            let mut block = block_at(&image, offset);
            let used = block.iter().rposition(|&byte| byte != 0).unwrap_or(0).clamp(40, len - 1);
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(4..=used);
                let end = len.min(at + [1, 1, 1, 4, 9].choose(&mut rng).unwrap());
                block[at..end].fill(*[0, 1, 0x7f, 0xff, rng.random()].choose(&mut rng).unwrap());
            }
            seal(&mut block, len);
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
    (0..2 * MIB).step_by(BLOCK as usize).for_each(|at| shortened.write(at, &block_at(&sound, at)));
    let mut superblock = block_at(&sound, 0);
    superblock[12] = 200;
    seal(&mut superblock, BLOCK as usize);
    newer.write(0, &superblock);
    for (image, is_newer) in [(foreign, false), (shortened, false), (newer, true)] {
        rig.drive.restore(&image);
        assert_eq!(matches!(rig.try_open().unwrap_err(), OpenError::Version(200)), is_newer);
        assert_eq!(rig.drive.snapshot(), image);
    }
}
