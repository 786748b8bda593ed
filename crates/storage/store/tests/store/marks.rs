//! The mark that says whether a held entry has been applied (bug 984).

use bytes::Bytes;
use parvol_types::limits::MIB;
use parvol_types::version::Level;

use crate::rig::{CHUNK, PAGE, Rig};

fn marks_after_a_power_cut(rig: &mut Rig) -> Vec<Option<bool>> {
    rig.lose_power();
    rig.reopen().chunks[0].entries.iter().map(|entry| entry.is_applied).collect()
}

fn sync(rig: &mut Rig) {
    rig.store().save(CHUNK, Bytes::new(), true);
    rig.settle();
}

#[test]
fn marks_begin_at_level_3_and_outlast_a_second_append_and_a_checkpoint() {
    let (mut rig, _) = Rig::new(16 * MIB);
    let [old, old_and_applied] = [(); 2].map(|()| rig.append(PAGE).0);
    rig.store().mark_applied(CHUNK, old, true);
    rig.store().raise_level(Level::THIRD);
    sync(&mut rig);
    let [(applied, payload), _, (mended, _)] = [(); 3].map(|()| rig.append(PAGE));
    [old_and_applied, applied, mended].into_iter().for_each(|id| rig.store().mark_applied(CHUNK, id, true));
    rig.store().mark_applied(CHUNK, mended, false);
    sync(&mut rig);
    // Only a batch header holds these two.
    rig.store().append(CHUNK, applied, Bytes::new(), payload);
    let (last, _) = rig.append(PAGE);
    rig.until_appended(last);

    let expected = [None, Some(true), Some(true), Some(false), Some(false), Some(false)];
    assert_eq!(marks_after_a_power_cut(&mut rig), expected);
    rig.store().scrub_metadata();
    sync(&mut rig);
    assert_eq!(marks_after_a_power_cut(&mut rig), expected);
}

#[test]
fn no_power_cut_leaves_applied_blocks_without_their_mark() {
    let mut outcomes = std::collections::BTreeSet::new();
    for turns in 0..12 {
        let (mut rig, _) = Rig::new(16 * MIB);
        rig.store().raise_level(Level::THIRD);
        sync(&mut rig);
        let (id, payload) = rig.append(PAGE);
        rig.until_appended(id);
        rig.store().mark_applied(CHUNK, id, true);
        rig.store().apply(CHUNK, id, 0, id.index);
        rig.store().save(CHUNK, Bytes::new(), true);
        (0..turns).for_each(|_| _ = rig.turn());
        let marks = marks_after_a_power_cut(&mut rig);
        let is_shown = rig.read(CHUNK, 0, PAGE) == Ok(payload);
        assert_eq!(marks, [Some(is_shown)]);
        outcomes.insert(is_shown);
    }
    assert_eq!(outcomes.len(), 2);
}
