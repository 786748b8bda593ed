//! An owner's reads that leave together share one round (C2, C7, C8).

use parvol_client::{Failure, Fault, Reply, Request, Volume};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::resumes::{ResumeWatch, Waiver};
use parvol_types::{Range, Time};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::cut_apart;
use crate::seeds::under_seeds;

const WAIVER: Option<Waiver> = Some(Waiver::Vmclock);

/// Pages 0 and 1 are written. Also gives the leader of chunk 0.
fn start(chunks: u32, waiver: Option<Waiver>) -> (Cluster, usize) {
    let mut cluster = Cluster::start(chunks, |_| {});
    cluster.volume.watch_resumes(ResumeWatch::default(), waiver);
    cluster.write([0, 1]);
    cluster.settle();
    let leader = (0..3).find(|&at| group(&cluster, at, 0).is_leader()).unwrap();
    (cluster, leader)
}

fn submit_reads(volume: &mut Volume, now: Time, offsets: [u64; 2]) {
    offsets
        .into_iter()
        .for_each(|offset| _ = volume.submit(now, Request::Read(Range::new(offset, PAGE))).unwrap());
}

/// The owner is cut off with its leader, which stands still with its clock while a successor overwrites page 0.
/// Gives what becomes of the owner's read of that.
fn read_from_a_deposed_leader(waiver: Option<Waiver>, fault: Option<Fault>) -> Result<Reply, Failure> {
    let (mut cluster, leader) = start(1, waiver);
    idle(&mut cluster, 2);
    fault.inspect(|&fault| cluster.volume.plant(fault));
    (0..3).filter(|&other| other != leader).for_each(|other| cut_apart(&cluster, leader, other));
    cluster.machines[leader].is_paused = true;
    let paused_at = cluster.world.now();
    let unused = Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
    let volume = std::mem::replace(&mut cluster.volume, unused);
    let net = std::mem::replace(&mut cluster.net, cluster.world.host([10, 0, 1, 9]).start());
    cluster.take_over();
    cluster.world.host([10, 0, 2, 2]).cut_to(&cluster.machines[leader].host);
    cluster.write([0]);
    (cluster.machines[leader].is_paused, cluster.machines[leader].clock_lag) =
        (false, cluster.world.now() - paused_at);

    (cluster.volume, cluster.net) = (volume, net);
    submit_reads(&mut cluster.volume, cluster.world.now(), [0, PAGE]);
    let mut outcomes = Vec::new();
    cluster.run_until(|cluster| {
        outcomes.extend(cluster.volume.poll());
        !outcomes.is_empty()
    });
    outcomes.remove(0).result
}

#[test]
fn a_fenced_owner_gets_no_old_data_from_a_deposed_leader() {
    under_seeds(|| {
        assert!(matches!(read_from_a_deposed_leader(WAIVER, None), Err(Failure::Fenced { .. })));
        assert!(
            read_from_a_deposed_leader(WAIVER, Some(Fault::SharedReadsUnconfirmed)).is_ok(),
            "it had none to give"
        );
    });
}

#[test]
fn an_owner_that_may_miss_a_resume_shares_no_round() {
    under_seeds(|| assert!(read_from_a_deposed_leader(None, Some(Fault::SharedReadsUnconfirmed)).is_err()));
}

#[test]
fn a_read_does_not_wait_for_the_chunk_whose_round_it_was_to_share() {
    under_seeds(|| {
        let (mut cluster, leader) = start(2, WAIVER);
        let other = (leader + 1) % 3;
        cluster.prefer_leader(1, other);
        cluster.run_until(|cluster| group(cluster, other, 1).is_serving());
        idle(&mut cluster, 2);
        cluster.machines[other].is_paused = true;
        submit_reads(&mut cluster.volume, cluster.world.now(), [0, MIN_CHUNK_BYTES]);
        assert!(cluster.reply_within(SECOND / 20) == Some(Reply::Data(cluster.page(0))));
    });
}
