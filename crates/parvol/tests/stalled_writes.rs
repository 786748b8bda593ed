//! An operator frees a full cluster by trimming the very volume whose writes are stalled (C11).

mod clients;
mod harness;

use clients::program;
use harness::{Attachment, Cluster, Process, qemu_io, wait_until};

/// Three full nodes, and the fio whose writes they refuse. The first 64 KiB hold 42s.
fn filled(options: &str) -> (Cluster, Attachment, Process) {
    let cluster = Cluster::start("--node-capacity 64M");
    cluster.run("volume create disk --size 1G --chunk-size 64M");
    let disk = cluster.attach("disk", options);
    qemu_io(&disk.uri, &["write -P 42 0 64k"]);
    let mut fio =
        program("fio --name=fill --thread --ioengine=nbd --rw=write --offset=1m --bs=768k --iodepth=32");
    let fio = Process::spawn(fio.arg(format!("--uri={}", disk.uri)), cluster.path("fio.log"));
    wait_until("the writes stall", || disk.process.log().contains("I/O is stalled"));
    (cluster, disk, fio)
}

#[test]
fn a_trim_of_the_whole_volume_is_served_once_the_writer_is_killed() {
    let (cluster, disk, fio) = filled("");
    drop(fio);
    qemu_io(&disk.uri, &["read -P 42 0 64k", "read 1M 127M", "discard 0 1G", "read -P 0 0 128M"]);
    qemu_io(&disk.uri, &["write -P 7 60M 8M", "read -P 7 60M 8M"]);
    cluster.run("volume verify disk");
}

#[test]
fn a_trim_of_the_whole_volume_is_served_while_the_writer_waits() {
    let (_cluster, disk, mut fio) = filled("--shared");
    qemu_io(&disk.uri, &["discard 0 1G", "read -P 0 0 64k"]);
    assert!(fio.is_running() && !fio.log().contains("error"), "fio said:\n{}", fio.log());
}

#[test]
fn a_trim_on_a_newer_connection_replaces_the_writer_that_waits() {
    let (_cluster, disk, _fio) = filled("");
    qemu_io(&disk.uri, &["discard 0 1G", "read -P 0 0 128M"]);
    assert!(disk.process.log().contains("a newer connection has begun to write"));
}
