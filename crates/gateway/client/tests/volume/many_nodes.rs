//! A volume on many nodes, of which many are late at once.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_wire::RequestBody;

use crate::rig::{DONE, Rig, millis, write};
use crate::script::{CHUNK, Script};

const CHUNKS: usize = 20;

fn rig() -> Rig {
    Rig::with_script(Script::with_nodes(1, CHUNKS, 3 * CHUNKS as u32), None)
}

fn write_everywhere(rig: &mut Rig) -> Duration {
    let began = rig.now();
    let writes =
        Vec::from_iter((0..CHUNKS as u64).map(|chunk| rig.submit(write(chunk * CHUNK, 64 << 10, 1))));
    writes.into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
    rig.now() - began
}

/// One whose own host holds up all that it sends, and has done so for a while.
fn late_rig(delay: Duration) -> Rig {
    let mut rig = rig();
    write_everywhere(&mut rig);
    rig.owner.host.delay(delay);
    (0..3).for_each(|_| _ = write_everywhere(&mut rig));
    rig
}

fn connections(rig: &Rig) -> usize {
    BTreeSet::from_iter(rig.script.log.iter().map(|arrival| arrival.conn)).len()
}

#[test]
fn a_gateway_that_is_late_everywhere_adds_no_connections_probes_or_copies_bug_2300() {
    for delay in [300, 1200].map(millis) {
        let mut rig = late_rig(delay);
        let sent = |rig: &Rig| rig.count(|request| request.ask != RequestBody::Ping);
        let (before, leaders) = ((connections(&rig), sent(&rig)), rig.script.leaders.clone());
        (0..5).for_each(|_| _ = write_everywhere(&mut rig));
        assert_eq!((connections(&rig), sent(&rig)), (before.0, before.1 + 5 * CHUNKS), "late by {delay:?}");
        assert_eq!(rig.script.leaders, leaders);
    }
}

#[test]
fn a_late_gateway_still_leaves_a_silent_leader_and_is_as_quick_as_ever_once_it_has_recovered() {
    let mut rig = late_rig(millis(300));
    let fail_over = |rig: &mut Rig, chunk: usize| {
        let leader = rig.script.leaders[chunk].unwrap();
        rig.script.paused.insert(leader);
        rig.script.leaders[chunk] = rig.script.replicas(chunk).into_iter().find(|&node| node != leader);
        write_everywhere(rig)
    };
    assert!(fail_over(&mut rig, 0) < millis(4000));
    rig.owner.host.delay(Duration::ZERO);
    rig.pass(millis(2000));
    assert!(fail_over(&mut rig, 1) < millis(300));
}
