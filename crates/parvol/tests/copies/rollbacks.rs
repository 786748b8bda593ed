//! `parvol volume rollback` (C26) and `rename`.

use crate::groups::{Counter, count_in, with_two_volumes};
use crate::harness::{Cluster, Process, Signal, qemu_io, wait_until};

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

#[test]
fn one_that_is_cut_short_keeps_everyone_out_until_it_is_repeated() {
    let mut cluster = with_two_volumes("");
    io(&cluster, "db", &["write -P 1 63M 2M"]);
    cluster.run("snapshot create db@a wal@a");
    io(&cluster, "db", &["write -P 2 63M 2M"]);
    cluster.wait_healthy();
    let owner = |cluster: &Cluster| cluster.json("volume show db")["owner"].clone();
    // It can begin only while the last reports of these nodes count, and cannot end without them.
    let command = loop {
        ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::STOP));
        let mut command = Process::spawn(&mut cluster.command(ROLL_BACK), cluster.path("rollback.log"));
        wait_until("it has begun or been refused", || !owner(&cluster).is_null() || !command.is_running());
        if !owner(&cluster).is_null() {
            break command;
        }
        ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
        cluster.wait_healthy();
    };
    drop(command);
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
