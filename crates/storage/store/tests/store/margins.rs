//! Clients' bytes never lie where udev, blkid, mdadm or wipefs look for a signature.

use parvol_io::virt::{DriveConfig, Image};
use parvol_store::Store;
use parvol_types::limits::MIB;

use crate::rig::{CHUNK, PAGE, Rig};

#[track_caller]
fn assert_only_superblocks_near_the_ends(rig: &Rig) {
    let image = rig.drive.snapshot();
    let is_near_an_end = |&offset: &u64| offset < 5 * MIB || offset >= image.size_bytes() - 2 * MIB;
    let found: Vec<_> = image.written().map(|page| page.start).filter(is_near_an_end).take(9).collect();
    assert_eq!(found, [0, 1023 * 4096]);
}

#[test]
fn both_ends_of_a_file_stay_empty_while_it_grows_and_fills() {
    for can_allocate in [true, false] {
        let (mut rig, _) = Rig::new(24 * MIB);
        rig.drive.set_can_allocate(can_allocate);
        for step in 0..4000 {
            // It goes on once it is full, so that every block gets its turn.
            if rig.try_write(step * PAGE, PAGE).is_none() {
                rig.store().remove(CHUNK);
                rig.store().save(CHUNK, "again".into(), true);
            }
            if step % 300 == 0 {
                rig.lose_power();
                rig.reopen();
            }
            assert_only_superblocks_near_the_ends(&rig);
        }
        assert_eq!(rig.store().usage().file_bytes, 24 * MIB);
    }
}

#[test]
fn a_format_empties_both_ends_of_a_disk_that_was_used() {
    let rig = Rig::closed(1, 4 * MIB, DriveConfig::default());
    let mut image = Image::default();
    image.write(0, &vec![7; 50 * MIB as usize]);
    rig.drive.restore(&image);
    Store::format(rig.drive.open(), rig.options).unwrap();
    assert_only_superblocks_near_the_ends(&rig);
}
