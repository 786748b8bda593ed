//! `parvol volume rollback` (C26) and `rename`.

use std::process::Command;

use serde_json::{Value, json};

use crate::MIB;
use crate::groups::{Counter, count_in, with_two_volumes};
use crate::harness::{Cluster, Process, Signal, qemu_io, wait_until};
use crate::salvage::{replace_disks, wait_until_up};

const ROLL_BACK: &str = "volume rollback db@a wal@a --yes";

fn io(cluster: &Cluster, volume: &str, commands: &[&str]) {
    let mut disk = cluster.attach(volume, "");
    qemu_io(&disk.uri, commands);
    disk.process.stop();
}

#[test]
fn a_group_goes_back_in_place_and_the_next_backup_is_an_increment() {
    let cluster = with_two_volumes("--tls");
    let (id, url) =
        (cluster.json("volume show db")["id"].clone(), format!("file://{}", cluster.path("b").display()));
    io(&cluster, "db", &["write -P 1 0 8M"]);
    cluster.run("snapshot create db@first");
    let counter = Counter::start(&cluster);
    cluster.run("snapshot create db@a wal@a");
    cluster.run(&format!("backup create db@a --to {url}"));
    assert!(cluster.fail(ROLL_BACK).contains("db is in use by"));
    counter.stop(&cluster);
    cluster.run("volume resize db --size 256M");
    io(&cluster, "db", &["write -P 2 0 1M", "discard 2M 2M", "write -P 2 100M 1M", "write -P 2 200M 1M"]);
    cluster.run("snapshot create wal@later");
    let epochs = || ["db", "wal"].map(|name| cluster.json(&format!("volume show {name}"))["epoch"].clone());
    let before = epochs();
    for (command, words) in [
        (ROLL_BACK, "wal@later, which a rollback would destroy"),
        ("volume rollback db@a wal@a", "add --yes"),
        ("volume rollback db@first wal@b --yes", "no snapshot named wal@b"),
        ("volume rollback db@first db@first --yes", "each of another volume"),
        ("volume rollback db --yes", "VOLUME@SNAPSHOT"),
    ] {
        assert!(cluster.fail(command).contains(words), "{command}");
    }
    assert_eq!(epochs(), before);

    cluster.run(&format!("{ROLL_BACK} --delete-later-snapshots"));
    assert_eq!(count_in(&cluster, ["db", "wal"]), count_in(&cluster, ["db@a", "wal@a"]));
    let checks = ["read -P 1 0 8M", "read -P 0 100M 1M", "read -P 0 200M 1M"];
    io(&cluster, "db", &[&checks[..], &["write -P 3 120M 64k"]].concat());
    assert_eq!(cluster.json("volume show db")["id"], id);
    assert_eq!(cluster.json("snapshot list").as_array().unwrap().len(), 3);
    cluster.run("volume verify db");

    cluster.run("snapshot create db@b");
    let backup = cluster.json(&format!("backup create db@b --to {url}"));
    assert!(backup["base"] == "db@a" && backup["read_bytes"].as_u64().unwrap() < 1 << 20, "{backup}");
    cluster.run(&format!("backup restore db@b copy --from {url}"));
    io(&cluster, "copy", &[&checks[..], &["read -P 3 120M 64k"]].concat());
}

/// Pauses nodes 1 and 2 between the beginning of a rollback and its end. `write` makes what it is to undo.
fn interrupt_rollback(cluster: &Cluster, write: impl Fn()) {
    let managers = cluster.api();
    let has_owner = || managers.volume("db").unwrap().summary.owner.is_some();
    for _ in 0..20 {
        write();
        cluster.wait_healthy();
        let mut command = Process::spawn(&mut cluster.command(ROLL_BACK), cluster.path("rollback.log"));
        while !has_owner() && command.is_running() {}
        ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::STOP));
        wait_until_up(cluster, 1);
        if has_owner() {
            return;
        }
        ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
        command.wait();
    }
    panic!("no rollback was caught before its end");
}

#[test]
fn one_that_is_cut_short_keeps_everyone_out_until_it_is_repeated() {
    let mut cluster = with_two_volumes("");
    io(&cluster, "db", &["write -P 1 63M 2M"]);
    cluster.run("snapshot create db@a wal@a");
    interrupt_rollback(&cluster, || io(&cluster, "db", &["write -P 2 63M 2M"]));
    cluster.signal("manager", Signal::KILL);
    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.restart("manager");
    cluster.wait_for_status("it is told", |status| status["warnings"].to_string().contains("rollback wal@a"));
    wait_until("the volume is confirmed", || {
        cluster.fail("volume detach db --force").contains("is being rolled back")
    });
    cluster.wait_for_status("it advises no takeover", |status| {
        status.to_string().contains("until its rollback")
    });
    let socket = cluster.path("never.sock");
    for command in [
        &format!("attach db --force --socket {}", socket.display()),
        &format!("attach wal --read-only --socket {}", socket.display()),
        "snapshot delete db@a --yes",
        "snapshot create db@b",
        "volume resize db --size 1G",
        "volume rename db other",
    ] {
        assert!(cluster.fail(command).contains("is being rolled back"), "{command}");
    }
    cluster.run(ROLL_BACK);
    io(&cluster, "db", &["read -P 1 63M 2M"]);
}

/// Bug 2821.
#[test]
fn snapshots_of_different_instants_are_taken_only_if_they_are_meant() {
    let cluster = with_two_volumes("");
    for name in ["db", "wal"] {
        cluster.run(&format!("snapshot create {name}@a"));
        io(&cluster, name, &["write -P 1 0 4k"]);
    }
    assert!(cluster.fail(ROLL_BACK).contains("add --different-instants"));
    io(&cluster, "db", &["read -P 1 0 4k"]);
    cluster.run(&format!("{ROLL_BACK} --different-instants"));
    ["db", "wal"].iter().for_each(|name| io(&cluster, name, &["read -P 0 0 4k"]));
}

/// Bug 2822.
#[test]
fn a_reader_that_the_manager_has_not_heard_ends_and_a_later_one_is_served() {
    let cluster = with_two_volumes("--tls");
    cluster.run("snapshot create db@a wal@a");
    io(&cluster, "db", &["write -P 1 0 4k"]);
    let reads = |uri: &str, command| {
        let mut qemu_io = Command::new("qemu-io");
        qemu_io.args(["-r", "-f", "raw", "-c", command, uri]).output().unwrap().status.success()
    };
    let mut reader = cluster.attach("db", "--read-only");
    assert!(reads(&reader.uri, "read -P 1 0 4k"));
    reader.process.signal(Signal::STOP);
    wait_until("it is not listed", || cluster.json("volume show db")["readers"] == json!([]));
    cluster.run(ROLL_BACK);
    reader.process.signal(Signal::CONT);
    assert!(!reads(&reader.uri, "read 0 4k"), "its bytes have changed");
    assert!(!reader.process.wait().success());
    assert!(reader.process.log().contains("db has been rolled back"), "{}", reader.process.log());
    assert!(reads(&cluster.attach("db", "--read-only").uri, "read -P 0 0 4k"));
}

/// Each of three chunks has a write to undo, and the snapshot lacks the last.
fn with_writes_to_undo(cluster: &Cluster) {
    cluster.run("volume create db --size 128M --chunk-size 64M");
    cluster.run("volume create wal --size 64M");
    io(cluster, "db", &["write -P 1 63M 2M"]);
    cluster.run("snapshot create db@a wal@a");
    cluster.run("volume resize db --size 192M");
    io(cluster, "db", &TO_UNDO);
}

const TO_UNDO: [&str; 2] = ["write -P 2 62M 4M", "write -P 2 130M 1M"];
const UNDONE: [&str; 4] = ["read -P 0 62M 1M", "read -P 1 63M 2M", "read -P 0 65M 1M", "read -P 0 130M 1M"];

fn salvage_without(cluster: &mut Cluster, nodes: [&str; 2]) -> Value {
    replace_disks(cluster, &nodes);
    wait_until_up(cluster, 3);
    cluster.json("volume salvage db copy --yes")
}

/// Bug 2824.
#[test]
fn a_salvage_has_a_rollback_that_is_only_in_the_log() {
    let mut cluster = Cluster::start("");
    with_writes_to_undo(&cluster);
    cluster.wait_healthy();
    // So node 1 has every entry.
    cluster.signal("node-3", Signal::KILL);
    cluster.run(ROLL_BACK);
    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.restart("node-1");
    salvage_without(&mut cluster, ["node-2", "node-3"]);
    io(&cluster, "copy", &UNDONE);
}

/// Bug 2831.
#[test]
fn a_salvage_has_a_rollback_that_its_replica_missed_and_keeps_the_writes_after_it() {
    let mut cluster = Cluster::start("");
    with_writes_to_undo(&cluster);
    cluster.run("volume verify db");
    cluster.signal("node-3", Signal::KILL);
    cluster.run(ROLL_BACK);
    io(&cluster, "db", &["write -P 3 10M 1M"]);
    cluster.run("volume salvage db later --yes");
    io(&cluster, "later", &[&UNDONE[..], &["read -P 3 10M 1M"]].concat());

    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.restart("node-3");
    salvage_without(&mut cluster, ["node-1", "node-2"]);
    io(&cluster, "copy", &UNDONE);
}

/// Bug 2824.
#[test]
fn a_salvage_beside_an_unfinished_one_has_the_snapshot_or_below_level_4_vouches_for_nothing() {
    for is_raised in [true, false] {
        let mut cluster = if is_raised { Cluster::start("") } else { Cluster::before_the_raise() };
        with_writes_to_undo(&cluster);
        cluster.run("volume verify db");
        interrupt_rollback(&cluster, || io(&cluster, "db", &TO_UNDO));
        ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::KILL));
        let report = salvage_without(&mut cluster, ["node-1", "node-2"]);
        if is_raised {
            assert_eq!(report["outdated"], json!([]));
            io(&cluster, "copy", &UNDONE);
        } else {
            assert_eq!(report["outdated"], json!([{ "offset": 0, "len": 192 * MIB }]));
        }
    }
}

#[test]
fn a_volume_keeps_its_data_and_its_snapshots_under_a_new_name() {
    let cluster = with_two_volumes("");
    io(&cluster, "db", &["write -P 1 0 1M"]);
    cluster.run("snapshot create db@a wal@a");
    let mut disk = cluster.attach("wal", "");
    for (names, words) in
        [("db wal", "exists"), ("db a/b", "name"), ("none x", "no volume"), ("wal x", "in use by")]
    {
        assert!(cluster.fail(&format!("volume rename {names}")).contains(words), "{names}");
    }
    disk.process.stop();
    cluster.run("volume rename db old");
    cluster.run("volume rename wal db");
    assert!(cluster.fail("volume show wal").contains("no volume named wal"));
    assert_eq!(cluster.json("snapshot list db")[0]["group"][0], "old@a");
    io(&cluster, "old", &["read -P 1 0 1M"]);
    io(&cluster, "db", &["read -P 0 0 1M"]);
}
