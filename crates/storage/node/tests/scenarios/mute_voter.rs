//! A leader that is to leave hands over, while a voter cannot call its peers (C7, bug 1304).

use parvol_client::{Reply, Request};
use parvol_types::Range;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::idle;
use crate::seeds::under_seeds;

/// That voter answers pings, but cannot prove a new connection. So only the leaving leader hears it in a roll call.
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
