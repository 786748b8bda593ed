//! A disk that lacks space is never taken for one that has failed (C11), and one that has failed is retired (C10).

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::kill_process;

use crate::devices::{Device, format, without_node_3};
use crate::harness::{Attachment, Cluster, Process, Signal, as_root, qemu_io, succeed, wait_until};

/// A small ext4 file system that this user may write. Dropping it unmounts it.
struct FileSystem {
    point: PathBuf,
}

impl FileSystem {
    fn mount(cluster: &Cluster) -> Self {
        let made = Self { point: cluster.path("small") };
        made.run(&format!(
            "mkdir $0; truncate --size 120M $0.img; mkfs.ext4 -q -m0 -b4096 $0.img; mount -o loop $0.img $0; chown {} $0",
            rustix::process::geteuid().as_raw()
        ));
        made
    }

    /// Runs a script as root, with the mount point as `$0`.
    #[track_caller]
    fn run(&self, script: &str) {
        succeed(as_root("sh").args(["-ec", script]).arg(&self.point));
    }

    fn fill(&self) {
        self.run("fallocate --length 1G $0/ballast || true; cat /dev/zero >> $0/rest || true; sync -f $0");
    }
}

impl Drop for FileSystem {
    fn drop(&mut self) {
        as_root("sh").args(["-c", "fsfreeze --unfreeze $0; umount --lazy $0"]).arg(&self.point).output().ok();
    }
}

/// Starts node 3, and waits until it holds a new volume's chunk.
fn serve_from_node_3(cluster: &Cluster) -> (Process, Attachment) {
    let node = start_node_3(cluster);
    wait_until("it serves", || node.log().matches("listens on").count() == 2);
    cluster.run("volume create db --size 64M --chunk-size 64M");
    let attachment = cluster.attach("db", "");
    qemu_io(&attachment.uri, &["write -P 1 0 1M"]);
    cluster.wait_healthy();
    (node, attachment)
}

/// Its failures are noted in the cluster's directory.
fn start_node_3(cluster: &Cluster) -> Process {
    let (config, directory) = (cluster.path("node-3.toml"), cluster.path(""));
    let arguments = format!("node run --config {} --retired-dir {}", config.display(), directory.display());
    Process::spawn(&mut cluster.command(&arguments), cluster.path("node-3.log"))
}

fn copy_sparsely(cluster: &Cluster, to: &FileSystem) {
    succeed(Command::new("cp").arg("--sparse=always").arg(cluster.path("node-3/store")).arg(&to.point));
    cluster.reconfigure("node-3", "node-3", &[("data", "small".into())]);
}

#[test]
fn a_sparse_copy_is_refused_without_room_and_with_room_outlasts_a_full_file_system() {
    let cluster = without_node_3();
    let small = FileSystem::mount(&cluster);
    copy_sparsely(&cluster, &small);
    small.fill();
    let complaint = cluster.refuses("run", "node-3");
    assert!(complaint.contains("sparse copy") && !complaint.contains("replace"), "{complaint}");

    small.run("rm $0/ballast $0/rest");
    let (mut node, attachment) = serve_from_node_3(&cluster);
    let store = small.point.join("store").metadata().unwrap();
    assert!(store.blocks() * 512 >= store.len());
    small.fill();
    qemu_io(&attachment.uri, &["write -P 2 0 20M"]);
    cluster.run("volume verify db");
    assert!(node.is_running(), "{}", node.log());
}

#[test]
fn a_write_that_finds_no_space_does_not_retire_the_disk() {
    let cluster = without_node_3();
    let small = FileSystem::mount(&cluster);
    copy_sparsely(&cluster, &small);
    let (mut node, attachment) = serve_from_node_3(&cluster);
    // The file loses its allocation under the node, as it does on a file system that never overwrites.
    node.signal(Signal::STOP);
    small.run("fallocate --dig-holes $0/store");
    small.fill();
    node.signal(Signal::CONT);
    qemu_io(&attachment.uri, &["write -P 2 0 20M"]);
    assert!(!node.wait().success());
    assert!(node.log().contains("data is intact") && !node.log().contains("replace"), "{}", node.log());

    small.run("rm $0/ballast $0/rest");
    let _node = start_node_3(&cluster);
    wait_until("it serves again", || cluster.log("node-3").matches("listens on").count() == 3);
    cluster.wait_healthy();
}

#[test]
fn a_disk_that_has_failed_is_refused_until_it_is_formatted_again() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "node-3", "image");
    format(&cluster, "node-3", "");
    let (mut node, attachment) = serve_from_node_3(&cluster);
    device.run("blockdev --setro $0");
    qemu_io(&attachment.uri, &["write -P 2 0 1M"]);
    let status = node.wait();
    device.run("blockdev --setrw $0");
    assert!(!status.success() && node.log().contains("the disk failed"), "{}", node.log());
    let mut node = start_node_3(&cluster);
    assert!(!node.wait().success() && node.log().contains("it was retired"), "{}", node.log());

    format(&cluster, "node-3", "--force");
    let _node = start_node_3(&cluster);
    wait_until("it serves again", || cluster.log("node-3").matches("listens on").count() == 3);
}

/// The device is a file in a frozen file system, so a write to it stays in flight.
#[test]
fn a_killed_nodes_disk_stays_locked_while_one_of_its_writes_is_in_flight() {
    let cluster = without_node_3();
    let small = FileSystem::mount(&cluster);
    let device = Device::attach(&cluster, "node-3", "small/image");
    cluster.reconfigure("node-3", "node-3", &[("capacity", "16M".into())]);
    format(&cluster, "node-3", "");
    let (node, attachment) = serve_from_node_3(&cluster);
    let lock = File::open(&device.path).unwrap();
    // Declared last, so that a failure thaws the file system before anything waits for it.
    let small = small;
    small.run("fsfreeze --freeze $0");
    qemu_io(&attachment.uri, &["write -P 2 0 1M"]);
    let counts = device.path.replace("/dev/", "/sys/block/") + "/inflight";
    wait_until("a write is in flight", || !fs::read_to_string(&counts).unwrap().ends_with(" 0\n"));

    kill_process(node.pid(), Signal::KILL).unwrap();
    wait_until("its other files are closed", || cluster.pid("node-3").is_none());
    let start = Instant::now();
    wait_until("a second has passed", || {
        assert!(lock.try_lock().is_err(), "a successor could write now");
        start.elapsed() > Duration::from_secs(1)
    });
    small.run("fsfreeze --unfreeze $0");
    wait_until("the lock is free", || lock.try_lock().is_ok());
}

#[test]
fn a_capacity_below_the_stores_size_is_pointed_out() {
    let mut cluster = without_node_3();
    cluster.reconfigure("node-3", "node-3", &[("capacity", "8M".into())]);
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
    assert!(cluster.log("node-3").contains("never shrinks"));
}
