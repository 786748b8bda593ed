//! A cut that waits for the rest of its group (C21).

use parvol_types::SnapshotId;
use parvol_types::ownership::{CutOrder, CutStage, OwnerReply};

use crate::rig::{DONE, Rig, millis, write};
use crate::script::CHUNK;

const SNAPSHOT: SnapshotId = SnapshotId(1);

fn admit_cuts(rig: &mut Rig, is_group_placed: bool) {
    rig.owner.manager = Box::new(move |query| {
        let cut = query.cut.and_then(|(_, stage)| match stage {
            CutStage::Waiting => Some(CutOrder::Place),
            _ => is_group_placed.then_some(CutOrder::Freeze(7)),
        });
        Some(OwnerReply { cut, ..OwnerReply::confirming(query) })
    });
}

/// Bug 2820.
#[test]
fn it_holds_back_writes_to_chunks_that_are_added_meanwhile() {
    let mut rig = Rig::new(1, 2, None);
    rig.take_over(1);
    rig.until_ready();
    admit_cuts(&mut rig, false);
    rig.owner.volume.ask_for_snapshot(rig.now(), SNAPSHOT);
    rig.until(|rig| rig.owner.volume.placed_cut().is_some());
    rig.owner.volume.set_layout(rig.script.layout(2)).unwrap();
    let later = rig.submit(write(CHUNK, 512, 1));
    rig.pass(millis(100));
    assert!(rig.owner.ended.is_empty(), "a write has passed a cut that is not admitted");

    admit_cuts(&mut rig, true);
    assert_eq!(rig.ending(later), DONE);
    rig.until(|rig| rig.owner.volume.placed_cut().is_none());
    let frozen = rig.script.chunks[1].snapshots[&SNAPSHOT].read(parvol_types::Range::new(0, 512));
    assert_eq!(frozen, [0; 512]);
    let query = rig.owner.volume.poll_manager_query(rig.now() + millis(1_000)).unwrap();
    assert_eq!(query.snapshot, Some((SNAPSHOT, Ok(2 * CHUNK))));
}
