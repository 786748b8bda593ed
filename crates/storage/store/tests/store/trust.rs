//! No store claims to have forgotten nothing (C9).

use std::collections::BTreeSet;

use parvol_io::virt::Image;
use parvol_types::limits::MIB;

use crate::rig::{PAGE, Rig};

#[test]
fn every_open_draws_a_new_trust_id_however_the_last_run_ended_and_whichever_image_it_finds() {
    let (mut rig, first) = Rig::new(4 * MIB);
    let mut seen = BTreeSet::from([first.trust]);
    for end in [Rig::crash, Rig::lose_power, Rig::close] {
        rig.write(0, PAGE);
        end(&mut rig);
        let image = rig.drive.snapshot();
        for _ in 0..2 {
            rig.crash();
            rig.drive.restore(&image);
            let found = rig.reopen();
            assert!(found.disk == first.disk && seen.insert(found.trust));
        }
    }
}

#[test]
fn a_wiped_disk_is_a_new_identity() {
    let (mut rig, first) = Rig::new(4 * MIB);
    rig.drive.restore(&Image::default());
    let second = rig.reopen();
    assert!(second.disk != first.disk && second.trust != first.trust && second.chunks.is_empty());
}
