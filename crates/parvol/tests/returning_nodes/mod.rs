//! Nodes that missed a recovery, and return with newer records than it found.

use std::fs;
use std::time::Duration;

use parvol_api::{Attach, Owner};

use crate::SMALL;
use crate::harness::{Cluster, Signal, qemu_io, wait_until};

/// Makes a change that node 3 misses, and recovers from that node alone. Once the others have returned, does what
/// `status` must then ask for.
fn recover_without(options: &str, change: impl FnOnce(&Cluster)) -> Cluster {
    let mut cluster = Cluster::start(options);
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    cluster.signal("node-3", Signal::TERM);
    change(&cluster);
    cluster.lose_metadata();
    cluster.signal("node-1", Signal::TERM);
    cluster.signal("node-2", Signal::TERM);
    cluster.restart("node-3");
    cluster.recover("--wait 5s");
    cluster.restart("node-1");
    cluster.restart("node-2");
    cluster.wait_for_problem("the metadata is older than what node");
    cluster.recover("");
    cluster.wait_healthy();
    cluster
}

/// Bug 801.
#[test]
fn a_snapshot_and_its_owner_that_a_recovery_missed_come_back() {
    let mut owner = None;
    let cluster = recover_without("", |cluster| {
        let owner = owner.insert(cluster.attach("db", ""));
        qemu_io(&owner.uri, &["write -P 0x11 0 8k"]);
        cluster.run("volume set db --iops 5000");
        cluster.run("snapshot create db@keep");
        qemu_io(&owner.uri, &["write -P 0x22 0 8k"]);
    });
    assert_eq!(cluster.json("volume show db")["limits"]["iops"], 5000);
    cluster.run("snapshot create db@next");
    cluster.run("volume clone db@keep kept");
    qemu_io(&cluster.attach("kept", "").uri, &["read -P 0x11 0 8k"]);
}

/// Bug 801.
#[test]
fn a_revocation_that_a_recovery_missed_comes_back() {
    let as_thief =
        |cluster: &Cluster| format!("volume list --config {}", cluster.path("stolen.toml").display());
    let cluster = recover_without("--tls", |cluster| {
        let (out, authority) = (cluster.path("tls/stolen"), cluster.path("tls/authority"));
        cluster.run(&format!("tls issue admin --out {} --authority {}", out.display(), authority.display()));
        let config = fs::read_to_string(cluster.path("client.toml")).unwrap();
        fs::write(cluster.path("stolen.toml"), config.replace("tls/admin", "tls/stolen")).unwrap();
        cluster.run(&as_thief(cluster));
        cluster.run(&format!("tls revoke {}", out.display()));
    });
    cluster.fail(&as_thief(&cluster));
}

/// Bug 800.
#[test]
fn a_node_that_has_destroyed_its_replica_does_not_confirm_an_old_size() {
    let mut cluster = Cluster::start("--nodes 5");
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    let founders = cluster.holders(0);
    let (dead, drained) = (&founders[0], &founders[1]);
    cluster.signal(dead, Signal::KILL);
    for node in [dead, drained] {
        cluster.run(&format!("node drain {}", node.trim_start_matches("node-")));
        wait_until("chunk 0 has left it", || !cluster.holders(0).contains(node));
    }
    cluster.run("volume resize db --size 128M");
    qemu_io(&cluster.attach("db", "").uri, &["write -P 0x11 64M 8k"]);
    let holders = cluster.holders(0);
    cluster.lose_metadata();
    holders.iter().for_each(|node| cluster.signal(node, Signal::KILL));

    cluster.restart(dead);
    cluster.recover("--wait 5s");
    cluster.wait_for_status("both report", |status| status["nodes"]["up"] == 2);
    // The manager holds each attach for 2 s, in which nodes that can confirm the volume do.
    let owner = Owner { name: "ann".into(), token: 1, process: None };
    let (managers, request) = (cluster.managers(), Attach { owner, force: true });
    for _ in 0..2 {
        let answer = managers.with_retry_for(Duration::ZERO).attach("db", &request);
        let error = answer.expect_err("the old size was confirmed");
        assert!(error.to_string().contains("chunk 0"), "{error}");
    }

    holders.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_problem("the metadata is older than what node");
    cluster.recover("");
    qemu_io(&cluster.attach("db", "--force").uri, &["read -P 0x11 64M 8k"]);
}

/// Bug 89.
#[test]
fn under_tls_it_takes_the_word_of_two_servers_to_stop_a_manager() {
    let mut cluster = Cluster::start("--tls");
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    cluster.signal("manager", Signal::TERM);
    let backup = fs::read(cluster.path("manager.redb")).unwrap();
    cluster.restart("manager");
    cluster.signal("node-3", Signal::TERM);
    cluster.run("volume resize db --size 128M");
    cluster.run("volume set db --iops 5000");
    ["node-2", "manager"].into_iter().for_each(|name| cluster.signal(name, Signal::TERM));
    fs::write(cluster.path("manager.redb"), backup).unwrap();
    cluster.restart("manager");

    cluster.wait_for_problem("the metadata is older than what node 1");
    cluster.run("volume list");
    for command in ["resize db --size 128M", "delete db --yes", "delete db --force --yes"] {
        assert!(cluster.fail(&format!("volume {command}")).contains("no other server says so"));
    }
    cluster.restart("node-2");
    cluster.wait_for_problem("This manager refuses to act");
    cluster.fail("volume list");
}
