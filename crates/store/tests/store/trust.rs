//! When a disk may claim to have forgotten nothing (C9).

use parvol_io::virt::{Image, Latency};
use parvol_store::Label;
use parvol_types::limits::MIB;

use crate::rig::{BLOCK, PAGE, Rig};

#[test]
fn a_crash_keeps_the_trust_and_power_loss_does_not() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.write(0, PAGE);
    assert_eq!(rig.reopen().trust, first.trust);
    rig.lose_power();
    let second = rig.reopen();
    assert_eq!(second.disk, first.disk);
    assert_ne!(second.trust, first.trust);
    assert_eq!(rig.reopen().trust, second.trust);
}

#[test]
pub fn an_image_that_lacks_one_append_is_noticed() {
    let (mut rig, first) = Rig::new(4 * MIB);
    let image = rig.drive.snapshot();
    rig.write(0, BLOCK);
    rig.drive.restore(&image);
    assert_ne!(rig.reopen().trust, first.trust);
}

#[test]
fn an_image_with_the_latest_batch_but_not_a_slower_one_is_noticed() {
    for slow_one_was_reported in [false, true] {
        let (mut rig, first) = Rig::new(4 * MIB);
        rig.drive.set_latency(Latency::micros(5000, 5000));
        let (slow, _) = rig.append(PAGE);
        let now = rig.world.now();
        rig.store().flush(now);
        rig.drive.set_latency(Latency::micros(100, 100));
        rig.write(0, BLOCK);
        let image = rig.drive.snapshot();
        if slow_one_was_reported {
            rig.until_appended(slow);
        }
        rig.drive.restore(&image);
        assert_eq!(rig.reopen().trust != first.trust, slow_one_was_reported);
    }
}

#[test]
fn a_newer_image_is_not_trusted_after_an_older_one_has_run() {
    let (mut rig, first) = Rig::new(4 * MIB);
    let older = rig.drive.snapshot();
    (0..50).for_each(|_| _ = rig.write(0, BLOCK));
    rig.settle();
    let newer = rig.drive.snapshot();
    rig.drive.restore(&older);
    let second = rig.reopen();
    rig.write(0, BLOCK);
    rig.drive.restore(&newer);
    assert!(![first.trust, second.trust].contains(&rig.reopen().trust));
}

#[test]
fn a_clean_mark_stands_in_for_the_witness_once() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.options.clean_mark = Some(rig.close());
    rig.lose_power();
    assert_eq!(rig.reopen().trust, first.trust);
    rig.lose_power();
    assert_ne!(rig.reopen().trust, first.trust);
}

#[test]
fn a_clean_mark_does_not_outrank_the_witness() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.options.clean_mark = Some(rig.close());
    let closed = rig.drive.snapshot();
    rig.reopen();
    rig.write(0, BLOCK);
    rig.drive.restore(&closed);
    assert_ne!(rig.reopen().trust, first.trust);
}

#[test]
fn the_witness_of_a_machine_that_the_disk_has_left_does_not_vouch_for_it() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.options.clean_mark = Some(rig.close());
    let left_behind = std::mem::take(&mut rig.witness);
    assert_eq!(rig.reopen().trust, first.trust);
    let image = rig.drive.snapshot();
    rig.write(0, BLOCK);
    rig.drive.restore(&image);
    rig.witness = left_behind;
    assert_ne!(rig.reopen().trust, first.trust);
}

#[test]
fn a_wiped_disk_is_a_new_identity() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.drive.restore(&Image::default());
    let second = rig.reopen();
    assert!(second.disk != first.disk && second.trust != first.trust && second.chunks.is_empty());
}

#[test]
fn of_two_copies_of_a_closed_store_only_the_one_with_the_mark_keeps_the_trust() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.options.clean_mark = Some(rig.close());
    let (copy, left_behind) = (rig.drive.snapshot(), std::mem::take(&mut rig.witness));
    assert_eq!(rig.reopen().trust, first.trust);
    rig.write(0, BLOCK);
    rig.drive.restore(&copy);
    (rig.witness, rig.options.clean_mark) = (left_behind, None);
    assert_ne!(rig.reopen().trust, first.trust);
}

#[test]
fn the_store_itself_says_whether_a_mark_must_be_taken_back() {
    let (mut rig, first) = Rig::new(4 * MIB);
    let mark_issued = |rig: &mut Rig| {
        rig.crash();
        Label::read(&mut rig.drive.open()).unwrap().unwrap().mark_issued
    };
    rig.options.clean_mark = Some(rig.close());
    assert!(mark_issued(&mut rig));
    assert_eq!(rig.reopen().trust, first.trust);
    assert!(!mark_issued(&mut rig));
}
