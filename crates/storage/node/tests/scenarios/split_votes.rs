//! Both followers of a paused leader stand in the same term.

use parvol_client::Request;
use parvol_io::virt::{Latency, NetConfig};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::{Range, Term};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::group;

const CHUNKS: u32 = 200;

#[test]
fn a_leader_is_replaced_within_a_second_of_its_pause_although_the_vote_is_split() {
    let mut split_votes = 0;
    for round in 0..40 {
        let mut cluster = Cluster::start(CHUNKS, |_| {});
        // Long enough for pre-votes to cross.
        cluster
            .world
            .configure_net(NetConfig { latency: Latency::micros(1_000, 3_000), ..NetConfig::default() });
        cluster.run_within(SECOND * 4 + SECOND * round / 7, |_| false);
        cluster.machines[0].is_paused = true;
        for chunk in 0..u64::from(CHUNKS) {
            cluster.submit(Request::Read(Range::new(chunk * MIN_CHUNK_BYTES, PAGE)));
        }
        let start = cluster.world.now();
        // One follower begins to doubt its leader later than the other, by a time that each round varies.
        cluster.machines[2].is_paused = true;
        cluster.run_within(SECOND * round / 160, |_| false);
        cluster.machines[2].is_paused = false;
        (0..CHUNKS).for_each(|_| drop(cluster.reply_within(10 * SECOND).unwrap()));
        let wait = cluster.world.now() - start;
        assert!(wait < SECOND, "round {round} took {wait:?}");
        split_votes += (0..CHUNKS).filter(|&chunk| group(&cluster, 1, chunk).term() > Term(2)).count();
    }
    assert!(split_votes > 0, "no vote was split");
}
