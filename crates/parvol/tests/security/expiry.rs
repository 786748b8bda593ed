//! Credentials that expire while a volume is attached.

use std::time::SystemTime;

use crate::harness::{Cluster, Signal, qemu_io, wait_until};
use crate::intruder::load;

/// Each size of request has a connection of its own, which is opened when it is first needed.
fn serves_every_size_after_expiry(holders: impl Fn(&Cluster) -> Vec<String>, arguments: &str) {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let mut expires = SystemTime::now();
    for holder in holders(&cluster) {
        let name = holder.replace(' ', "-");
        expires = load(&cluster.issue(&name, &format!("{holder} --valid-for 20s"))).expires();
        cluster.signal(&name, Signal::TERM);
        cluster.restart(&name);
    }
    cluster.wait_healthy();
    let disk = cluster.attach("disk", arguments);
    wait_until("they have expired", || expires.elapsed().is_ok_and(|time| time.as_secs() > 1));
    for size in ["512", "64k", "8M"].repeat(3) {
        qemu_io(&disk.uri, &[&format!("write -P 7 0 {size}"), &format!("read -P 7 0 {size}")]);
    }
}

#[test]
fn an_attachment_outlives_the_credential_of_the_manager_that_granted_it() {
    serves_every_size_after_expiry(|_| vec!["manager".into()], "");
}

#[test]
fn an_attachment_outlives_the_credential_of_its_leader() {
    serves_every_size_after_expiry(|cluster| vec![format!("node {}", cluster.first_leader("disk"))], "");
}

/// See journal/bugs/332-expired-nodes-open-no-channel.md.
#[test]
#[should_panic(expected = "write failed")]
fn known_issue_an_attachment_outlives_the_credentials_of_all_its_nodes() {
    let nodes = |_: &Cluster| (1..=3).map(|id| format!("node {id}")).collect();
    serves_every_size_after_expiry(nodes, "--io-timeout 10s");
}
