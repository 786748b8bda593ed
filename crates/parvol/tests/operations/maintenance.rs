//! Working on a server.

use parvol_testbed::Etcd;

use crate::clients::Load;
use crate::harness::{Cluster, Signal, wait_until};

#[test]
fn a_server_in_maintenance_is_stopped_under_load_and_not_rebuilt() {
    let mut cluster = Cluster::start("--nodes 4 --repair-wait 1s");
    cluster.run("volume create db --size 512M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    let mut load = Load::start(&cluster, &disk);
    cluster.wait_healthy();
    assert!(cluster.fail("node maintenance --host node-2 --for 8d").contains("from 1s to 7d"));
    cluster.run("node maintenance --host node-2 --for 2h");
    let node = |cluster: &Cluster, field| cluster.json("node list")[1][field].as_u64().unwrap();
    wait_until("it leads nothing", || node(&cluster, "leaders") == 0);
    let replicas = node(&cluster, "replicas");
    cluster.signal("manager", Signal::KILL);
    cluster.signal("node-2", Signal::KILL);
    cluster.restart("manager");
    wait_until("repair would have begun", || {
        let status = cluster.run("status");
        (6..60).any(|seconds| status.contains(&format!("has been down for {seconds}s")))
    });
    load.wait_for_progress();
    assert_eq!(
        (node(&cluster, "replicas"), &cluster.json("status")["chunks"]["moving"]),
        (replicas, &0.into())
    );
    cluster.run("node maintenance 2 --for 0");
    wait_until("it is rebuilt", || node(&cluster, "replicas") == 0);
    load.stop();
    load.check(&disk);
}

#[test]
fn status_misses_a_standby_manager_and_a_member_of_etcd() {
    let mut etcd = Etcd::start(3);
    let mut cluster = Cluster::start(&format!("--etcd {} --managers 2", etcd.urls()));
    let says = |cluster: &Cluster, words: &str| {
        wait_until(words, || {
            String::from_utf8_lossy(&cluster.command("status").output().unwrap().stdout).contains(words)
        })
    };
    says(&cluster, "managers   2 up, 0 down\netcd       3 up, 0 down");
    let [active, standby] = cluster.active_and_standby();
    cluster.signal(standby, Signal::KILL);
    etcd.kill(2);
    says(&cluster, "managers   1 up, 1 down\netcd       2 up, 1 down");

    cluster.signal(active, Signal::KILL);
    cluster.restart(active);
    says(&cluster, &format!("The manager at {} is down", cluster.listen(standby)));
    assert!(cluster.fail(&format!("manager forget {}", cluster.listen(active))).contains("stop it first"));
    cluster.run(&format!("manager forget {}", cluster.listen(standby)));
    assert!(!cluster.run("status").contains("The manager at"));
    etcd.restart(2);
    says(&cluster, "etcd       3 up, 0 down");
}
