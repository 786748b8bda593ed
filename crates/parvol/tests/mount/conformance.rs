//! What every front end must do. Each case runs the same client against an NBD socket, and against the loop device of a
//! mount that is held before it looks for a file system.

use std::process::Command;

use crate::harness::{Cluster, Process, Signal, as_root, succeed, wait_until};

const CHUNK_BYTES: u64 = 64 << 20;

/// A volume of 16 chunks, by the name that qemu-io opens.
struct Disk<'a> {
    cluster: &'a Cluster,
    name: String,
}

impl Disk<'_> {
    fn command<T: AsRef<str>>(&self, commands: impl IntoIterator<Item = T>) -> Command {
        let mut qemu_io = as_root("qemu-io");
        qemu_io.args(["--format=raw", "--cache=none", "--aio=native", "--discard=unmap", &self.name]);
        commands.into_iter().for_each(|command| _ = qemu_io.args(["-c", command.as_ref()]));
        qemu_io
    }

    #[track_caller]
    fn run<T: AsRef<str>>(&self, commands: impl IntoIterator<Item = T>) -> String {
        succeed(&mut self.command(commands))
    }
}

fn every_size_and_alignment_reads_back(disk: &Disk) {
    assert_eq!(disk.run(["length"]).trim(), "1 GiB");
    let sizes = [512, 1536, 4096, 16 << 10, (256 << 10) + 512, 3 << 20, 32 << 20];
    for (border, bytes) in (1..).zip(sizes) {
        let at = border * CHUNK_BYTES - bytes / 1024 * 512;
        disk.run([
            format!("read -P 0 {at} {bytes}"),
            format!("write -P {border} {at} {bytes}"),
            format!("read -P {border} {at} {bytes}"),
            format!("read -P 0 {} 512", at - 512),
            format!("read -P 0 {} 512", at + bytes),
        ]);
    }
    let last = 16 * CHUNK_BYTES - 512;
    disk.run([format!("write -f -P 9 {last} 512"), "flush".into(), format!("read -P 9 {last} 512")]);
}

fn trims_and_zeroes_read_as_zeroes_and_free_their_space(disk: &Disk) {
    let used = || {
        let nodes = disk.cluster.json("node list");
        nodes.as_array().unwrap().iter().map(|node| node["used_bytes"].as_u64().unwrap()).sum::<u64>()
    };
    let empty = used();
    for zero in ["discard", "write -z", "write -z -u"] {
        disk.run(["write -P 7 48M 32M"]);
        wait_until("the data takes space", || used() > empty + (90 << 20));
        disk.run([&format!("{zero} 49M 30M"), "read -P 7 48M 1M", "read -P 0 49M 30M", "read -P 7 79M 1M"]);
        wait_until("the space is free", || used() < empty + (45 << 20));
    }
}

/// One of the 16 chunks, and nodes without which it has no majority. The first chunk has no replica on them.
pub fn stallable_chunk(cluster: &Cluster) -> (u64, Vec<String>) {
    let chunks = cluster.json("volume show db")["chunks"].clone();
    let replicas = |chunk: usize| chunks[chunk]["replicas"].as_array().unwrap().clone();
    let apart =
        |chunk| Vec::from_iter(replicas(chunk).into_iter().filter(|node| !replicas(0).contains(node)));
    let stalled =
        (1..16).find(|&chunk| apart(chunk).len() >= 2).expect("every chunk has the first one's majority");
    (stalled as u64, apart(stalled).iter().map(|node| format!("node-{node}")).collect())
}

fn a_hundred_stalled_writes_hold_up_no_other_chunk(disk: &Disk) {
    let cluster = disk.cluster;
    let (stalled, nodes) = stallable_chunk(cluster);
    let signal = |signal| nodes.iter().for_each(|node| cluster.signal(node, signal));
    // QEMU's NBD client has 16 requests in flight at most. The gaps keep the kernel from merging them.
    let pages = |verb: &'static str, writer: u64| {
        let start = stalled * CHUNK_BYTES + (writer << 20);
        (0..15).map(move |page| format!("{verb} -P {writer} {} 16k", start + (page << 15)))
    };
    signal(Signal::STOP);
    let start =
        |writer| Process::spawn(&mut disk.command(pages("aio_write", writer)), cluster.path("writers.log"));
    let writers: Vec<_> = (1..=7).map(start).collect();
    wait_until("the gateway has them all", || cluster.json("top --once")["volumes"][0]["in_flight"] == 105);
    disk.run(["write -P 8 1M 64k", "read -P 8 1M 64k"]);
    signal(Signal::CONT);
    for (number, mut writer) in (1..).zip(writers) {
        assert!(writer.wait().success(), "{}", writer.log());
        disk.run(pages("read", number));
    }
}

fn a_successor_sees_what_was_answered_and_nothing_later(disk: &Disk) {
    disk.run(["write -P 1 0 1M"]);
    let successor = disk.cluster.attach("db", "--force");
    for command in ["write -P 2 0 4k", "read 0 4k"] {
        assert!(!disk.command([command]).output().unwrap().status.success(), "{command} succeeded");
    }
    crate::harness::qemu_io(&successor.uri, &["read -P 1 0 1M"]);
}

fn cluster() -> Cluster {
    let cluster = Cluster::start("--nodes 6");
    cluster.run("volume create db --size 1G --chunk-size 64M");
    cluster.wait_healthy();
    cluster
}

fn through_nbd(case: fn(&Disk)) {
    let cluster = &cluster();
    let attachment = cluster.attach("db", "--shared");
    case(&Disk { cluster, name: attachment.uri.clone() });
}

fn through_fuse(case: fn(&Disk)) {
    let cluster = &cluster();
    // A plain mount would keep its volume for as long as this holds up its tool.
    let cgroup = crate::cgroups::Cgroup::new();
    let (mount, waiting) = crate::Mount::begin_until("blkid", cluster, &cgroup.option());
    wait_until("it has a device", || waiting.exists());
    let file =
        serde_json::json!({ "driver": "host_device", "filename": mount.device().path, "locking": "off" });
    case(&Disk { cluster, name: format!(r#"json:{{"file": {file}}}"#) });
}

macro_rules! for_each_front_end {
    ($($case:ident),*) => {$(
        mod $case {
            #[test]
            fn nbd() {
                super::through_nbd(super::$case);
            }

            #[test]
            fn fuse() {
                super::through_fuse(super::$case);
            }
        }
    )*};
}

for_each_front_end!(
    every_size_and_alignment_reads_back,
    trims_and_zeroes_read_as_zeroes_and_free_their_space,
    a_hundred_stalled_writes_hold_up_no_other_chunk,
    a_successor_sees_what_was_answered_and_nothing_later
);
