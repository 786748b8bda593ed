//! What is taken for a blank disk, and what a format leaves of an old store (C17).

use parvol_io::virt::{DriveConfig, Image};
use parvol_store::{OpenError, Options, Store};
use parvol_types::limits::MIB;

use crate::rig::{BLOCK, CHUNK, PAGE, Rig};

fn assert_refused_and_unchanged(rig: &mut Rig, image: &Image) {
    rig.crash();
    rig.drive.restore(image);
    assert!(matches!(rig.try_open(), Err(OpenError::NotAStore | OpenError::Damaged(_))));
    assert_eq!(rig.drive.snapshot(), *image);
}

#[test]
fn a_file_with_one_foreign_byte_is_not_blank() {
    let mut rig = Rig::closed(1, 4 * MIB, DriveConfig::default());
    for (offset, size) in
        [(0, 1), (BLOCK, MIB), (64 << 10, MIB), (MIB + 1, MIB + 512), (9 * MIB - 1, 9 * MIB)]
    {
        let mut image = Image::default();
        image.grow(size);
        image.write(offset, &[1]);
        assert_refused_and_unchanged(&mut rig, &image);
    }
}

#[test]
fn a_store_whose_superblocks_were_zeroed_is_not_blank() {
    let mut rig = Rig::closed(1, 4 * MIB, DriveConfig::default());
    rig.reopen();
    let mut image = rig.drive.snapshot();
    rig.find(b"parvolst").into_iter().for_each(|offset| image.write(offset, &[0; BLOCK as usize]));
    assert_refused_and_unchanged(&mut rig, &image);
}

#[test]
fn a_leftover_superblock_does_not_make_a_store_of_foreign_data() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let mut image = rig.drive.snapshot();
    image.write(0, &vec![7; (4 * MIB - BLOCK) as usize]);
    image.write(4 * MIB, &vec![7; (image.size_bytes() - 4 * MIB) as usize]);
    assert_refused_and_unchanged(&mut rig, &image);
}

#[test]
fn no_mib_holds_both_superblocks() {
    for mib in 0..4 {
        let (mut rig, first) = Rig::new(4 * MIB);
        rig.crash();
        let superblocks = rig.find(b"parvolst");
        let lost = superblocks.iter().filter(|&offset| offset / MIB == mib);
        lost.for_each(|&offset| rig.drive.damage(offset, &[0; BLOCK as usize]));
        assert_eq!(rig.reopen().disk, first.disk);
    }
}

#[test]
fn a_format_that_loses_power_can_be_done_again() {
    for operations in 0..12 {
        let mut rig = Rig::closed(operations, 4 * MIB, DriveConfig::default());
        rig.drive.lose_power_after(Some(operations));
        rig.try_open().ok();
        rig.drive.lose_power_after(None);
        assert!(rig.reopen().chunks.is_empty());
    }
}

#[test]
fn a_format_over_a_store_leaves_nothing_of_it_live_even_if_power_is_lost() {
    let mut finished = false;
    for operations in 0..16 {
        let (mut rig, old) = Rig::new(16 * MIB);
        let written = rig.write(0, MIB);
        (1..8).for_each(|mib| _ = rig.write(mib * MIB, MIB));
        rig.append(PAGE);
        rig.crash();
        rig.drive.lose_power_after(Some(operations));
        let options = Options { seed: 99, ..rig.options };
        finished = Store::format(rig.drive.open(), options).is_ok();
        rig.drive.lose_power_after(None);
        match rig.try_open() {
            Ok(found) if found.disk == old.disk => {
                assert!(!finished && rig.read(CHUNK, 0, MIB) == Ok(written));
            }
            Ok(found) => assert!(found.chunks.is_empty() && found.trust != old.trust),
            Err(error) => assert!(!finished && matches!(error, OpenError::NotAStore)),
        }
    }
    assert!(finished);
}
