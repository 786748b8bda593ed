//! A clone or a restore never takes the room that other volumes' writes need (C24).

use crate::MIB;
use crate::harness::{Attachment, Cluster, Process, qemu_io, wait_until};

fn write(disk: &Attachment, mebibytes: std::ops::Range<u64>) {
    let commands = Vec::from_iter(mebibytes.map(|at| format!("write -P 7 {at}M 1M")));
    qemu_io(&disk.uri, &Vec::from_iter(commands.iter().map(String::as_str)));
}

/// Gives the production volume, beside a snapshot of another that has this much data.
fn with_a_snapshot(mebibytes: u64) -> (Cluster, Attachment) {
    let cluster = Cluster::start("--node-capacity 200M");
    ["big", "prod"]
        .iter()
        .for_each(|name| _ = cluster.run(&format!("volume create {name} --size 256M --chunk-size 64M")));
    let mut big = cluster.attach("big", "");
    write(&big, 0..mebibytes);
    big.process.stop();
    cluster.run("snapshot create big@s");
    wait_until("its space is known", || {
        let nodes = cluster.json("node list");
        (0..3).all(|at| nodes[at]["used_bytes"].as_u64().unwrap() >= mebibytes * MIB)
            && cluster.json("volume show big")["used_bytes"].as_u64().unwrap() >= mebibytes * MIB
    });
    let prod = cluster.attach("prod", "");
    (cluster, prod)
}

#[test]
fn a_copy_that_cannot_fit_is_refused_with_the_numbers() {
    let (cluster, _prod) = with_a_snapshot(100);
    let url = format!("file://{}", cluster.path("backups").display());
    cluster.run(&format!("backup create big@s --to {url}"));
    for command in ["volume clone big@s new", &format!("backup restore big@s new --from {url}")] {
        let refusal = cluster.fail(command);
        assert!(refusal.contains("has 100.00 MiB of data, and only"), "{refusal}");
    }
    assert_eq!(cluster.json("volume list").as_array().unwrap().len(), 2);
    assert!(cluster.json("status")["warnings"].to_string().contains("2.6 times the nodes' capacity"));
}

#[test]
fn one_that_runs_short_waits_while_other_volumes_write_and_goes_on_when_there_is_room() {
    let (cluster, prod) = with_a_snapshot(60);
    // It is admitted, and then interrupted while production takes the room.
    let clone = |arguments: &str| {
        let mut command = cluster.command(&format!("volume clone big@s new {arguments}"));
        Process::spawn(&mut command, cluster.path(&format!("clone{}.log", arguments.len())))
    };
    let first = clone("--bandwidth 64K");
    wait_until("it has begun", || cluster.json("volume list").as_array().unwrap().len() == 3);
    drop(first);
    write(&prod, 0..65);

    let mut second = clone("");
    wait_until("it waits", || second.log().contains("the copy waits"));
    write(&prod, 65..75);
    assert!(second.is_running());
    qemu_io(&prod.uri, &["discard 0 128M"]);
    second.assert_succeeds();
    qemu_io(&cluster.attach("new", "").uri, &["read -P 7 0 30M", "read -P 7 30M 30M"]);
}

/// Bug 2400.
#[test]
fn copies_that_each_fit_alone_leave_room_when_they_start_together() {
    let (cluster, prod) = with_a_snapshot(60);
    let clone = |name| {
        Process::spawn(&mut cluster.command(&format!("volume clone big@s {name}")), cluster.path(name))
    };
    let mut clones = ["a.log", "b.log", "c.log"].map(clone);
    wait_until("each waits, or has ended", || {
        assert_eq!(cluster.api().nodes().unwrap().iter().find(|node| node.full).map(|node| node.id), None);
        clones.iter_mut().all(|it| it.log().contains("the copy waits") || !it.is_running())
    });
    write(&prod, 0..10);
}
