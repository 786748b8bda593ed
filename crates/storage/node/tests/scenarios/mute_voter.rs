//! Leaders hand over while a voter takes no part, and yet is not lost (C7).

use parvol_client::{Reply, Request};
use parvol_types::Range;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::under_seeds;

/// Bug 1304. That voter answers pings, but cannot prove a new connection. So only the leaving leader hears it in a roll call.
#[test]
fn a_chunk_serves_although_only_its_leaving_leader_is_elected_at_once() {
    under_seeds(|| {
        for (mute, successor) in [(1, 2), (2, 1)] {
            let mut cluster = Cluster::start(1, |_| {});
            cluster.add_bystander();
            cluster.write([0]);
            let [mute, successor] = [mute, successor].map(|at| cluster.machines[at].host.clone());
            mute.block_calls(true);
            successor.cut_to(&mute);
            idle(&mut cluster, 6);
            successor.reconnect_to(&mute);
            idle(&mut cluster, 2);

            cluster.start_move(0);
            cluster.volume.set_layout(cluster.layout()).unwrap();
            for _ in 0..20 {
                cluster.run_within(SECOND / 2, |_| false);
                cluster.submit(Request::Read(Range::new(0, PAGE)));
                assert!(
                    cluster.reply_within(10 * SECOND) == Some(Reply::Data(cluster.page(0))),
                    "a read waits"
                );
            }
            cluster.world.heal_net();
            mute.block_calls(false);
            cluster.write([1]);
        }
    });
}

/// Bug 2840. A node whose disk hangs cannot store that a peer has started again, and so takes no message from it. It still
/// answers probes, so each roll call waits seconds for it.
#[test]
fn a_leader_does_not_hand_over_for_balance_while_an_election_would_wait_for_a_voter() {
    under_seeds(|| {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.machines[2].drive.stall(true);
        [0, 1].into_iter().for_each(|at| cluster.kill(at));
        [0, 1].into_iter().for_each(|at| cluster.boot_trusted(at));
        cluster.read_back();
        let follower = usize::from(group(&cluster, 0, 0).is_serving());
        cluster.prefer_leader(0, follower);
        for _ in 0..40 {
            cluster.run_within(SECOND / 2, |_| false);
            cluster.submit(Request::Read(Range::new(0, PAGE)));
            assert!(cluster.reply_within(SECOND) == Some(Reply::Data(cluster.page(0))), "a read waits");
        }
        cluster.kill(2);
        cluster.reach("a hand-over beside a dead voter", |it| group(it, follower, 0).is_serving());
    });
}
