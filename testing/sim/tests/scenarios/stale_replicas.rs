//! Old disks and deposed leaders give no answer (C2, C9).

use std::time::Duration;

use parvol_client::Request;
use parvol_sim::{Fault, Plan, Simulation, Violation};

use crate::common::{LONG, Outcome, PAGE, VOLUME, cut, write};
use crate::{NODES, start};

#[test]
fn an_old_disk_stalls_the_chunk_while_the_only_other_holder_is_down() -> Outcome {
    for seed in 0..8 {
        let (mut cluster, mut nodes) = start(Plan::plain(seed))?;
        nodes.rotate_left(seed as usize % 3);
        let [forgetful, holder, absent] = nodes;
        write(&mut cluster, PAGE)?;
        cluster.inflict(Fault::Kill, absent);
        cluster.run_for(Duration::from_secs(1))?;
        cluster.inflict(Fault::BackUp, forgetful);
        write(&mut cluster, PAGE)?;

        cluster.inflict(Fault::Kill, holder);
        cluster.inflict(Fault::RollBack, forgetful);
        cluster.cure(Fault::RollBack, forgetful);
        cluster.cure(Fault::Kill, absent);
        cluster.submit(VOLUME, Request::Read(PAGE))?;
        assert!(!cluster.run_until(LONG, |cluster| cluster.is_idle())?, "the read was answered");

        cluster.heal()?;
        cluster.audit()?;
    }
    Ok(())
}

/// Beyond the guarantees, so that the run as a whole is shown to notice a lost write.
#[test]
fn three_old_disks_fail_the_audit() -> Outcome {
    let (mut cluster, _) = start(Plan::plain(1))?;
    NODES.into_iter().for_each(|node| cluster.inflict(Fault::BackUp, node));
    write(&mut cluster, PAGE)?;
    NODES.into_iter().for_each(|node| cluster.inflict(Fault::RollBack, node));
    cluster.heal()?;
    // The owner that was promised the write would get no answer at all.
    cluster.detach(VOLUME);
    assert!(matches!(cluster.read_everything(), Err(Violation::Missed { .. })));
    Ok(())
}

/// The leader sleeps through a takeover, and wakes to the old owner's reads and to no other news.
fn read_from_a_deposed_leader(mut plan: Plan) -> Outcome {
    (plan.workload.kinds, plan.faults) = ([0, 1, 0, 0], vec![Fault::RestoreMemory]);
    let (mut cluster, [leader, followers @ ..]) = start(plan)?;
    followers.into_iter().for_each(|follower| cut(&cluster, leader, follower));
    cluster.inflict(Fault::Pause, leader);
    // The takeover waits for seconds. The leader's clock stands still meanwhile, or it would notice.
    cluster.inflict(Fault::SaveMemory, leader);
    cluster.inflict(Fault::TakeOverFromPaused, leader);
    write(&mut cluster, PAGE)?;

    cluster.burst(10);
    cluster.resume(leader, true);
    cluster.cure(Fault::TakeOverFromPaused, leader);
    cluster.demand_answers()
}

#[test]
fn a_deposed_leader_serves_no_read_to_a_fenced_owner() -> Outcome {
    read_from_a_deposed_leader(Plan::plain(1))
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_deposed_leader_that_asks_nobody_is_caught() {
    let mut plan = Plan::plain(1);
    plan.node.group.planted = Some(parvol_consensus::Fault::ReadUnconfirmed);
    // An owner that was a witness to the election would take no answer from before it.
    plan.node.group.also_planted = &[parvol_consensus::Fault::LeadWithoutWitnesses];
    assert!(matches!(read_from_a_deposed_leader(plan), Err(Violation::Unfenced(_))));
}

#[test]
fn a_call_that_a_dead_process_never_completed_does_not_stop_its_successor() -> Outcome {
    let (mut cluster, [_, restored, peer]) = start(Plan::plain(1))?;
    let image = cluster.drive(restored).snapshot();
    write(&mut cluster, PAGE)?;
    // Each start on the image takes a new trust id, and knows nothing of the one before.
    let start_on_the_image = |cluster: &mut Simulation| {
        cluster.inflict(Fault::Kill, restored);
        cluster.drive(restored).restore(&image);
        cluster.cure(Fault::Kill, restored);
        cluster.run_for(Duration::from_millis(200))
    };
    cluster.inflict(Fault::Isolate, restored);
    start_on_the_image(&mut cluster)?;
    (0..100).for_each(|_| _ = cluster.host(restored).stall_one(Duration::from_secs(2)));
    cluster.cure(Fault::Isolate, restored);
    start_on_the_image(&mut cluster)?;

    cluster.inflict(Fault::Pause, restored);
    cluster.inflict(Fault::Kill, peer);
    cluster.cure(Fault::Kill, peer);
    cluster.run_for(Duration::from_secs(3))?;
    cluster.cure(Fault::Pause, restored);
    cluster.audit()
}
