//! What an operator sees, through the real things: Prometheus, Chromium, a terminal and a shell.

#[path = "../clients/mod.rs"]
mod clients;
#[path = "../harness/mod.rs"]
mod harness;

mod browser;
mod dashboard;
mod fleet;
mod health;
mod known_issues;
mod manual;
mod ports;
mod prometheus;
mod recipes;
mod terminal;
mod urgent_writes;

use std::fs;
use std::path::{Path, PathBuf};

use harness::{Attachment, Cluster, Process, qemu_io, succeed};

fn in_tree(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// A cluster whose nodes have one more setting each.
fn cluster_with(arguments: &str, nodes: u32, setting: impl Fn(u32) -> String) -> Cluster {
    let mut cluster = Cluster::start(&format!("--nodes {nodes} {arguments}"));
    cluster.stop();
    for id in 1..=nodes {
        let path = cluster.path(&format!("node-{id}.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + &setting(id)).unwrap();
    }
    cluster.start_again("");
    cluster
}

/// Five nodes under load, with a volume whose replicas would take minutes to move.
fn cluster_slow_to_repair() -> (Cluster, Attachment, Process) {
    let cluster = cluster_with("--racks 3", 5, |_| "copy_rate = '256K'\n".into());
    cluster.run("volume create orders --size 256M --chunk-size 64M");
    let disk = cluster.attach("orders", "");
    qemu_io(&disk.uri, &["write 0 16M", "write 64M 16M", "write 128M 16M", "write 192M 16M"]);
    cluster.wait_healthy();
    let mut fio = clients::program(
        "fio --name=load --thread --ioengine=nbd --rw=randrw --bs=16k --iodepth=8 --rate_iops=200 --time_based \
         --runtime=600 --zonemode=strided --zonerange=1M --zonesize=16k --zoneskip=63M",
    );
    let load = Process::spawn(fio.arg(format!("--uri={}", disk.uri)), cluster.path("fio.log"));
    (cluster, disk, load)
}

#[test]
fn the_api_is_as_its_description_says() {
    let cluster = Cluster::start("--nodes 4 --attach disk");
    let url = cluster.json("status")["dashboard"].as_str().unwrap().to_owned();
    succeed(clients::script("openapi.py").arg(url));
}
