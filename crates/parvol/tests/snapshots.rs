//! `parvol snapshot`, and attaching one, on a running cluster (C21).

mod harness;

use std::fs;
use std::process::Command;

use harness::{Cluster, Signal, qemu_io, succeed, try_qemu_io, wait_until};
use parvol_types::limits::{MAX_SNAPSHOTS, MIB};
use serde_json::Value;

/// It lies across the first border.
const RANGE: &str = "63M 2M";

fn with_volume(arguments: &str) -> Cluster {
    let cluster = Cluster::start(arguments);
    cluster.run("volume create db --size 192M --chunk-size 64M");
    cluster
}

fn fill(cluster: &Cluster, byte: u8) {
    let mut disk = cluster.attach("db", "");
    qemu_io(&disk.uri, &[&format!("write -P {byte} {RANGE}")]);
    disk.process.stop();
}

#[track_caller]
fn assert_holds(cluster: &Cluster, name: &str, byte: u8) {
    let mut disk = cluster.attach(name, "");
    let read = format!("read -P {byte} {RANGE}");
    succeed(Command::new("qemu-io").args([
        "-r",
        "-f",
        "raw",
        "-c",
        &read,
        "-c",
        "read -P 0 0 1M",
        &disk.uri,
    ]));
    disk.process.stop();
}

fn listed(cluster: &Cluster) -> Vec<Value> {
    cluster.json("snapshot list").as_array().unwrap().clone()
}

fn names(cluster: &Cluster) -> Vec<String> {
    listed(cluster).iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

fn snapshots_keep_their_instants(arguments: &str) {
    let cluster = with_volume(arguments);
    fill(&cluster, 1);
    cluster.run("snapshot create db@detached");
    let disk = cluster.attach("db", "");
    qemu_io(&disk.uri, &[&format!("write -P 2 {RANGE}")]);
    assert_eq!(cluster.json("snapshot create db@live")["size"], 192 * MIB);
    cluster.run("volume resize db --size 256M");
    qemu_io(&disk.uri, &[&format!("write -P 3 {RANGE}")]);

    assert_holds(&cluster, "db@detached", 1);
    assert_holds(&cluster, "db@live", 2);
    wait_until("their space is known", || listed(&cluster).iter().all(|it| it["used_bytes"] == 2 * MIB));
    assert_eq!(cluster.json("status")["snapshots"], 2);
    assert_eq!(cluster.json("volume show db")["snapshot_bytes"], 4 * MIB);
    cluster.run("volume verify db");

    cluster.run("snapshot delete db@detached --yes");
    wait_until("it is gone, with its space", || {
        names(&cluster) == ["live"] && cluster.json("volume show db")["used_bytes"] == 4 * MIB
    });
    assert_holds(&cluster, "db@live", 2);
    qemu_io(&disk.uri, &[&format!("read -P 3 {RANGE}")]);
}

#[test]
fn snapshots_of_a_detached_and_of_a_live_volume_keep_their_instants() {
    snapshots_keep_their_instants("");
}

#[test]
fn they_do_under_tls() {
    snapshots_keep_their_instants("--tls");
}

#[test]
fn an_attached_snapshot_is_read_only_and_ends_when_it_is_deleted() {
    let cluster = with_volume("");
    cluster.run("snapshot create db@a");
    let mut disk = cluster.attach("db@a", "");
    assert!(!try_qemu_io(&disk.uri, &["write 0 4k"]));
    assert!(cluster.json("volume show db")["owner"].is_null());
    cluster.run("snapshot delete db@a --yes");
    assert!(!disk.process.wait().success() && disk.process.log().contains("snapshot db@a has been deleted"));
}

#[test]
fn mistakes_get_a_sentence_and_change_nothing() {
    let cluster = with_volume("");
    cluster.run("snapshot create db@a");
    for (command, words) in [
        ("snapshot create db", "VOLUME@SNAPSHOT"),
        ("snapshot create db@a", "db@a exists"),
        ("snapshot create db@a/b", "a snapshot's name is"),
        ("snapshot create other@a", "no volume named other"),
        ("snapshot list other", "no volume named other"),
        ("snapshot delete db@b --yes", "no snapshot named db@b"),
        ("snapshot delete db@a", "add --yes"),
        ("volume delete db --yes", "has snapshots"),
        ("attach db@b --listen 127.0.0.1:0", "no snapshot named db@b"),
        ("attach db@a --force --listen 127.0.0.1:0", "is a snapshot"),
    ] {
        let said = cluster.fail(command);
        assert!(said.contains(words), "{command}: {said}");
    }
    assert_eq!(names(&cluster), ["a"]);
    cluster.run("volume delete db --yes --force");
    assert!(listed(&cluster).is_empty());
}

#[test]
fn a_volume_takes_the_most_snapshots_with_the_longest_names_and_no_more() {
    let cluster = with_volume("");
    let disk = cluster.attach("db", "");
    (0..MAX_SNAPSHOTS).for_each(|number| drop(cluster.run(&format!("snapshot create db@{number:064}"))));
    assert!(cluster.fail("snapshot create db@more").contains("delete one first"));
    cluster.run(&format!("snapshot delete db@{:064} --yes", 7));
    qemu_io(&disk.uri, &[&format!("write -P 1 {RANGE}")]);
    cluster.run("snapshot create db@more");
    assert_holds(&cluster, "db@more", 1);
    assert_holds(&cluster, &format!("db@{:064}", 255), 0);
}

#[test]
fn one_that_its_gateway_never_finishes_leaves_nothing() {
    let cluster = with_volume("");
    let mut disk = cluster.attach("db", "");
    disk.process.signal(Signal::STOP);
    let said = cluster.fail("snapshot create db@a");
    assert!(said.contains("owner"), "{said}");
    assert!(cluster.fail("snapshot create db@a").contains("parvol volume detach db"));
    disk.process.signal(Signal::CONT);
    wait_until("nothing is left", || listed(&cluster).is_empty());
    wait_until("the next one is taken", || {
        cluster.command("snapshot create db@a").output().unwrap().status.success()
    });
}

#[test]
fn snapshots_outlive_an_emptied_disk_and_the_loss_of_the_metadata() {
    let mut cluster = with_volume("");
    for byte in 1..=3 {
        fill(&cluster, byte);
        cluster.run(&format!("snapshot create db@{byte}"));
    }
    cluster.run("snapshot delete db@2 --yes");
    cluster.signal("node-1", Signal::KILL);
    fs::remove_dir_all(cluster.path("node-1")).unwrap();
    cluster.restart("node-1");
    wait_until("the replicas are whole again", || {
        cluster.command("volume verify db").output().unwrap().status.success()
    });

    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();
    cluster.run(&format!("manager recover --config {}", cluster.path("manager.toml").display()));
    cluster.restart("manager");
    cluster.wait_healthy();
    wait_until("the deleted one is gone", || names(&cluster) == ["1", "3"]);
    cluster.signal("node-2", Signal::KILL);
    assert_holds(&cluster, "db@1", 1);
    assert_holds(&cluster, "db@3", 3);
}
