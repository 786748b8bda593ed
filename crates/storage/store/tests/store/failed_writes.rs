//! A write fails below a cache that keeps it, and the store is opened again (C1, bug 2801).

use parvol_io::virt::Failure;
use parvol_store::Event;
use parvol_types::limits::MIB;

use crate::rig::{CHUNK, PAGE, Rig};

/// Runs until the store has failed, and then mends the disk.
fn fail_next_write(rig: &mut Rig) {
    rig.drive.fail(Failure::Writeback);
    rig.until(|event| matches!(event, Event::Failed(_)));
    rig.settle();
    rig.drive.heal();
}

#[test]
pub fn an_append_that_is_only_in_a_cache_is_made_durable_before_it_is_reported() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.append(3 * PAGE);
    fail_next_write(&mut rig);
    let found = rig.reopen().chunks;
    assert!(matches!(&found[0].entries[..], [entry] if !entry.damaged));
    rig.lose_power();
    assert_eq!(rig.reopen().chunks, found);
}

#[test]
pub fn so_is_a_commit() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.store().save(CHUNK, vec![5; 10_000].into(), true);
    fail_next_write(&mut rig);
    assert_eq!(rig.reopen().chunks[0].state.len(), 10_000);
    let written = rig.write(0, PAGE);
    rig.settle();
    rig.lose_power();
    assert_eq!(rig.reopen().chunks[0].state.len(), 10_000);
    assert!(rig.read(CHUNK, 0, PAGE) == Ok(written));
}

/// The first copy is written first. Once the old journal's space is used again, a stale copy is of no use.
#[test]
fn so_is_a_superblock() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let superblocks = |rig: &Rig| {
        let image = rig.drive.snapshot();
        let read = |offset| {
            let mut bytes = [0; 80];
            image.read(offset, &mut bytes);
            bytes
        };
        Vec::from_iter(rig.find(b"parvolst").into_iter().map(read))
    };
    let before = superblocks(&rig);
    rig.store().scrub_metadata();
    while superblocks(&rig) == before {
        assert!(rig.turn());
    }
    fail_next_write(&mut rig);
    let cached = superblocks(&rig);
    assert!(cached[0] == cached[1], "the second copy's write has not failed");
    rig.reopen();
    rig.lose_power();
    assert_eq!(superblocks(&rig), cached);
}
