//! A store in memory is not durable (C1), so a node needs permission for one, and the cluster says that it has one.

use std::path::PathBuf;

use crate::harness::{Cluster, Process, Signal, as_root, qemu_io, succeed, wait_until};

/// Mounts of each kind that keeps its contents in memory, and a loop device. Dropping it removes them.
struct Mounts(PathBuf);

const MOUNT: &str = "
    mkdir tmpfs ramfs ext4 overlay
    mount -t tmpfs none tmpfs
    mount -t ramfs none ramfs
    truncate --size 200M tmpfs/ext4 tmpfs/device
    mkfs.ext4 -q tmpfs/ext4
    mount -o loop tmpfs/ext4 ext4
    rm tmpfs/ext4
    mkdir tmpfs/lower 'tmpfs/upper layer' tmpfs/work
    mount -t overlay -o \"lowerdir=$0/tmpfs/lower,upperdir=$0/tmpfs/upper layer,workdir=$0/tmpfs/work\" none overlay
    ln -s $(losetup --find --show tmpfs/device) device
    mkdir relative tmpfs/upper2 tmpfs/work2
    mount -t overlay -o lowerdir=tmpfs/lower,upperdir=tmpfs/upper2,workdir=tmpfs/work2 none relative
    truncate --size 200M relative/device
    ln -s $(losetup --find --show relative/device) hidden
    mkdir linked; touch tmpfs/store; ln -s $0/tmpfs/store linked
    chown $1 tmpfs/store tmpfs ramfs ext4 overlay device hidden";

impl Mounts {
    fn new(cluster: &Cluster) -> Self {
        let mounts = Self(cluster.path("mounts"));
        std::fs::create_dir(&mounts.0).unwrap();
        let user = rustix::process::geteuid().as_raw().to_string();
        succeed(as_root("sh").args(["-ec", MOUNT]).arg(&mounts.0).arg(user).current_dir(&mounts.0));
        mounts
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        let script = "chown 0 device hidden; losetup --detach $(readlink device hidden)
            umount --lazy ./relative ./overlay ./ext4 ./ramfs ./tmpfs";
        as_root("sh").args(["-c", script]).current_dir(&self.0).output().ok();
    }
}

#[test]
fn every_kind_of_store_in_memory_is_refused_by_default() {
    let cluster = Cluster::start_on_disk("");
    cluster.signal("node-3", Signal::KILL);
    let mounts = Mounts::new(&cluster);
    let dev = std::fs::read_to_string(cluster.path("node-3.toml")).unwrap();
    std::fs::write(cluster.path("default.toml"), dev.replace("allow_volatile_store = true", "")).unwrap();
    for data in ["tmpfs/new/data", "ramfs/data", "ext4/data", "overlay/data", "linked", "device"] {
        cluster.reconfigure("default", "spare", &[("data", format!("mounts/{data}").into())]);
        let mut run = cluster.command("node run --config");
        let log = cluster.path(&format!("{}.log", data.replace('/', "-")));
        let mut node = Process::spawn(run.arg(cluster.path("spare.toml")), log);
        wait_until("the node ends or serves", || !node.is_running() || node.log().contains("listens on"));
        assert!(!node.is_running() && node.log().contains("allow_volatile_store"), "{data}: {}", node.log());
        assert!(cluster.refuses("format", "spare").contains("allow_volatile_store"), "{data}");
        assert_eq!(mounts.0.join(data).exists(), !data.contains('/'), "nothing is made");
    }
    // Bug 1468.
    cluster.reconfigure("default", "spare", &[("data", "mounts/hidden".into())]);
    assert!(cluster.refuses("format", "spare").contains("loop device whose file cannot be found"));
}

#[test]
fn a_store_in_memory_that_is_allowed_serves_and_is_reported() {
    let mut cluster = Cluster::start_on_disk("");
    cluster.signal("node-3", Signal::KILL);
    let _mounts = Mounts::new(&cluster);
    cluster.reconfigure("node-3", "node-3", &[("data", "mounts/ramfs/data".into())]);
    cluster.restart("node-3");
    wait_until("the node is listed as volatile", || cluster.json("node list")[2]["volatile"] == true);
    cluster.run("volume create db --size 64M --chunk-size 64M");
    qemu_io(&cluster.attach("db", "").uri, &["write -P 1 0 1M", "read -P 1 0 1M"]);

    assert!(cluster.run("node list").contains("in memory"));
    let warning = cluster.json("status")["warnings"][0].to_string();
    assert!(warning.contains("not durable on node 3:"), "{warning}");
}
