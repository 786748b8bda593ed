//! Two sound replicas, a living owner and a manager come to serve with no operator (C9).

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::limits::MIB;
use parvol_types::resumes::Waiver;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{idle, write};

/// Bug 845. The hung node confirms reads from memory, and cannot store the restarted one's trust id.
#[test]
fn answered_reads_do_not_keep_the_owner_from_vouching_for_a_write_that_waits() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.machines[2].drive.stall(true);
    cluster.write([0]);
    idle(&mut cluster, 5);
    cluster.kill(1);
    cluster.boot(1);
    cluster.submit(write(0, PAGE));
    let is_written = (0..100).any(|_| {
        cluster.submit(Request::Read(Range::new(MIB, PAGE)));
        cluster.run_within(SECOND / 10, |it| it.volume.poll().is_some_and(|it| it.result == Ok(Reply::Done)))
    });
    assert!(is_written);
}

/// Bug 869.
#[test]
fn an_outage_of_the_whole_network_beside_a_dead_node_needs_no_operator() {
    for seconds in [3, 10, 600] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.kill(2);
        cluster.write([0]);
        idle(&mut cluster, 5);
        cluster.machines.iter().for_each(|it| it.host.isolate(true));
        cluster.has_manager = false;
        idle(&mut cluster, seconds);
        cluster.world.heal_net();
        cluster.has_manager = true;
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(10 * SECOND) == Some(Reply::Data(cluster.page(0))), "after {seconds} s");
    }
}

/// Bug 982.
#[test]
#[should_panic(expected = "the chunk waits")]
fn known_issue_a_gateway_that_was_paused_with_a_second_node_does_not_vouch() {
    pause_the_gateway_with_a_second_node(None);
}

#[test]
fn a_paused_gateway_vouches_if_its_machine_would_have_signalled_a_resume() {
    pause_the_gateway_with_a_second_node(Some(Waiver::BareMetal));
}

fn pause_the_gateway_with_a_second_node(waiver: Option<Waiver>) {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.volume.watch_resumes(Default::default(), waiver);
    cluster.write([0]);
    cluster.kill(2);
    idle(&mut cluster, 5);
    let idle_reader = parvol_client::Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
    let paused = std::mem::replace(&mut cluster.volume, idle_reader);
    cluster.machines[1].is_paused = true;
    idle(&mut cluster, 6);
    (cluster.volume, cluster.machines[1].is_paused) = (paused, false);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(60 * SECOND).is_some(), "the chunk waits");
}

/// Bug 1703. A readmission needs every voter, and one can take no new connection. Only a vouch could do without it.
#[test]
fn known_issue_a_restart_beside_a_node_without_descriptors_needs_a_manager() {
    crate::seeds::fails_under_seeds("the chunk waits", || {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.has_manager = false;
        cluster.machines[2].host.exhaust_descriptors(true);
        cluster.kill(0);
        cluster.boot(0);
        idle(&mut cluster, 1);
        cluster.submit(write(0, MIB));
        assert!(cluster.reply_within(30 * SECOND).is_some(), "the chunk waits");
    });
}
