//! The commands that a script asks before it acts.

use crate::clients::Load;
use crate::harness::{Cluster, Signal, qemu_io, wait_until};

fn exit_code(cluster: &Cluster, arguments: &str) -> i32 {
    cluster.command(arguments).output().unwrap().status.code().unwrap()
}

/// The volume is detached, so no owner's vouch could make up for a wrong yes.
#[test]
fn killing_each_node_as_soon_as_it_is_ok_to_stop_stalls_nothing() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 384M --chunk-size 64M");
    cluster.wait_healthy();
    assert!(cluster.fail("node ok-to-stop 1 2").contains("6 of them have two replicas there"));
    assert!(cluster.fail("node ok-to-stop 9").contains("no node 9"));
    for (id, next) in [(1, 2), (2, 3), (3, 1)] {
        wait_until("it may stop", || exit_code(&cluster, &format!("node ok-to-stop --host node-{id}")) == 0);
        cluster.signal(&format!("node-{id}"), Signal::KILL);
        let refusal = cluster.fail(&format!("node ok-to-stop {next}"));
        assert!(
            refusal.contains("6 chunks of db would stall")
                && refusal.contains(&format!("wait for node {id}"))
        );
        let mut disk = cluster.attach("db", "");
        qemu_io(&disk.uri, &["write 0 384M"]);
        disk.process.stop();
        cluster.restart(&format!("node-{id}"));
    }
}

#[test]
fn the_check_exits_by_health() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    for (stopped, code) in [(None, 0), (Some("node-1"), 1), (Some("node-2"), 2), (Some("manager"), 3)] {
        stopped.inspect(|name| cluster.signal(name, Signal::TERM));
        wait_until(&format!("it exits with {code}"), || exit_code(&cluster, "status --check") == code);
    }
    assert_eq!(exit_code(&cluster, "status --check --config /nonexistent"), 3);
}

#[test]
fn status_and_the_list_show_racks_and_space() {
    let cluster = Cluster::start("--racks 2 --node-capacity 1G");
    cluster.run("volume create db --size 2G --chunk-size 64M");
    let status = cluster.run("status");
    assert!(status.contains("only two racks") && status.contains("6G for three copies"), "{status}");
    assert!(status.contains("200% of the space"), "{status}");
    let disk = cluster.attach("db", "");
    for (command, used_mib) in [("write 32M 64M", 64), ("discard 64M 64M", 32)] {
        qemu_io(&disk.uri, &[command]);
        wait_until("the list shows it", || {
            let used = cluster.json("volume list")[0]["used_bytes"].as_u64().unwrap();
            used.abs_diff(used_mib << 20) < used_mib << 16
        });
    }
    assert!(cluster.run("volume list").contains("USED"));
}

#[test]
fn a_whole_server_is_drained_under_load_or_not_at_all() {
    let mut cluster = Cluster::start("--nodes 4 --disks 2");
    cluster.run("volume create db --size 128M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    let mut load = Load::start(&cluster, &disk);
    cluster.run("node drain --host node-4");
    for host in 1..=3 {
        assert!(cluster.fail(&format!("node drain --host node-{host}")).contains("add a node first"));
    }
    assert_eq!(cluster.run("node list").matches("drain").count(), 2);
    cluster.wait_healthy();
    cluster.run("node ok-to-stop --host node-4");
    cluster.signal("node-4", Signal::KILL);
    load.wait_for_progress();
    cluster.restart("node-4");
    load.stop();
    load.check(&disk);
}
