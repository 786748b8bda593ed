//! What the wait for witnesses costs pages and a log.

use std::time::Duration;

use parvol_io::Conn;
use parvol_node::Config;
use parvol_types::resumes::Waiver;
use parvol_types::timing::TICK;

use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::load::{Client, Load};
use crate::{SECOND, mode};

fn pages(chunk: u64) -> Client {
    Client::writer(chunk, PAGE).flat_out(1).scattered()
}

fn start(chunks: u32, tune: impl FnOnce(&mut Config)) -> Cluster {
    let mut cluster = Cluster::start(chunks, tune);
    cluster.write(crate::first_page_of_each(chunks.into()));
    idle(&mut cluster, 3);
    cluster
}

fn a_follower(cluster: &Cluster) -> usize {
    (0..3).find(|&at| !group(cluster, at, 0).is_leader()).unwrap()
}

/// How many requests the first client makes in a second.
fn rate(cluster: &mut Cluster, clients: impl IntoIterator<Item = Client>) -> u64 {
    let mut load = Load::new(clients);
    load.run(cluster, SECOND);
    load.finish(cluster);
    load.sent(0)
}

/// What the owner receives for each request of a client.
fn bytes_to_owner(tune: impl FnOnce(&mut Config), client: Client) -> u64 {
    let received = |it: &Cluster| (0..1_000).filter_map(|id| it.net.received_bytes(Conn(id))).sum::<u64>();
    let mut cluster = start(1, tune);
    let before = received(&cluster);
    let requests = rate(&mut cluster, [client]);
    (received(&cluster) - before) / requests
}

#[test]
fn the_owner_is_asked_about_appends_and_not_about_pages() {
    for (client, is_asked) in [(pages(0), false), (Client::log(0).flat_out(1), true)] {
        let waived = bytes_to_owner(|config| config.waiver = Some(Waiver::Vmclock), client.clone());
        let safe = bytes_to_owner(mode::safe, client);
        assert_eq!(safe > waived * 3 / 2, is_asked, "{safe} bytes for each, and {waived} if waived");
    }
}

#[test]
fn a_page_waits_only_briefly_for_a_follower_that_pauses() {
    let mut cluster = start(1, mode::safe);
    cluster.write([0]);
    let follower = a_follower(&cluster);
    cluster.machines[follower].is_paused = true;
    let began = cluster.world.now();
    cluster.write([7]);
    let took = cluster.world.now() - began;
    assert!(took < 5 * TICK, "{took:?}");
    cluster.read_back();
}

#[test]
fn a_distant_follower_delays_few_pages() {
    let rate_at = |delay| {
        let mut cluster = start(1, mode::safe);
        cluster.machines[a_follower(&cluster)].host.delay(delay);
        rate(&mut cluster, [pages(0)])
    };
    let (near, far) = (rate_at(Duration::ZERO), rate_at(4 * TICK));
    assert!(far > near * 3 / 4, "{far} pages a second, and {near} beside a near one");
}

#[test]
fn many_logs_do_not_starve_pages() {
    let mut cluster = start(9, mode::safe);
    let alone = rate(&mut cluster, [pages(0)]);
    let logs = (1..9).map(|chunk| Client::log(chunk).every(5 * TICK));
    let beside = rate(&mut cluster, [pages(0)].into_iter().chain(logs));
    assert!(beside > alone / 4, "{beside} pages a second, and {alone} alone");
    cluster.check();
}
