//! Leaders that cannot read their data, and its repair (C10).

use std::time::Duration;

use parvol_client::Request;
use parvol_io::virt::Latency;
use parvol_sim::{Fault, Plan};
use parvol_types::Range;
use parvol_types::limits::MIB;

use crate::common::{self, CHUNK, Outcome, PAGE, VOLUME, cut, write};
use crate::{NODES, start, write_pages};

#[test]
fn a_leader_that_can_read_nothing_gives_way() -> Outcome {
    let (mut cluster, [leader, ..]) = start(Plan::plain(1))?;
    // Long enough that its first part has left memory by the time that its last is repaired.
    let range = Range::new(0, 4 * MIB);
    write(&mut cluster, range)?;
    cluster.inflict(Fault::FailReads, leader);
    cluster.submit(VOLUME, Request::Read(range))?;
    cluster.demand_answers()
}

/// Its reads fail sooner than a follower can sync, so each of its terms ends before it is sealed.
#[test]
fn a_leader_that_cannot_read_its_entries_lets_the_others_stand_first() -> Outcome {
    let (mut cluster, [leader, holder, absent]) = start(Plan::plain(1))?;
    cluster.inflict(Fault::Kill, absent);
    // The leader needs the holder's answers to store the entry, so only the ack is lost.
    cluster.inflict(Fault::StallDisk, holder);
    cluster.write(VOLUME, PAGE)?;
    cluster.run_for(Duration::from_millis(20))?;
    cluster.host(holder).cut_to(&cluster.host(leader));
    cluster.cure(Fault::StallDisk, holder);
    cluster.run_for(Duration::from_millis(20))?;
    cluster.inflict(Fault::Kill, leader);
    cluster.inflict(Fault::Kill, holder);

    for node in [holder, absent] {
        cluster.drive(node).set_latency(Latency::micros(5000, 5000));
    }
    cluster.cure(Fault::Cut, holder);
    NODES.into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    cluster.run_for(Duration::ZERO)?;
    cluster.inflict(Fault::FailReads, leader);
    cluster.demand_answers()?;
    assert_eq!(cluster.report(leader).unwrap().counters.elections, 1);
    Ok(())
}

#[test]
fn a_damaged_leader_that_reaches_only_a_laggard_gives_way() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.node.group.retain_entries = 2;
    let (mut cluster, [leader, sound, laggard]) = start(plan)?;
    cluster.inflict(Fault::Kill, laggard);
    write_pages(&mut cluster, 16)?;
    cluster.run_for(Duration::from_secs(1))?;
    (0..8).for_each(|_| cluster.inflict(Fault::FlipData, leader));

    cluster.cure(Fault::Kill, laggard);
    cut(&cluster, leader, sound);
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    cluster.write(VOLUME, PAGE)?;
    cluster.demand_answers()
}

#[test]
fn a_repair_does_not_undo_what_a_copy_has_brought() -> Outcome {
    let mut plan = Plan::plain(1);
    (plan.node.group.retain_entries, plan.node.copy_bytes_per_second) = (0, MIB);
    let (mut cluster, [receiver, leader, laggard, _]) = common::start(plan)?;
    cluster.inflict(Fault::Kill, receiver);
    cluster.run_for(Duration::from_secs(1))?;
    assert!(cluster.group(leader, CHUNK).unwrap().is_serving());

    // The laggard stores the write, and never hears that it is committed.
    write(&mut cluster, Range::new(0, 2 * MIB))?;
    cut(&cluster, leader, laggard);
    cluster.run_for(Duration::from_millis(200))?;
    cluster.cure(Fault::Kill, receiver);

    // The leader has callers, so the copy is slow. Its first piece is found damaged meanwhile.
    for tenth in 0..30 {
        cluster.inspect_chunk(leader, CHUNK);
        if tenth == 8 {
            assert!(cluster.group(receiver, CHUNK).unwrap().is_receiving_resync());
            cluster.inflict(Fault::FailReads, receiver);
            cluster.inspect_chunk(receiver, CHUNK);
        }
        cluster.run_for(Duration::from_millis(100))?;
        cluster.cure(Fault::FailReads, receiver);
    }
    cluster.heal()?;
    cluster.audit()
}
