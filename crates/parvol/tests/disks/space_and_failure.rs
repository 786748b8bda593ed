//! A disk that lacks space is never taken for one that has failed (C11), and one that has failed is retired (C10).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use parvol_types::limits::{MIB, STORE_MARGIN_BYTES};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::kill_process;

use crate::devices::{Device, format, without_node_3};
use crate::harness::{Attachment, Cluster, Process, Signal, as_root, qemu_io, succeed, wait_until};

/// A small file system that this user may write. Dropping it unmounts it.
pub struct FileSystem {
    point: PathBuf,
}

impl FileSystem {
    fn mount(cluster: &Cluster) -> Self {
        Self::make(cluster, "120M", "ext4 -m0 -b4096")
    }

    pub fn make(cluster: &Cluster, size: &str, kind: &str) -> Self {
        let made = Self { point: cluster.path("small") };
        made.run(&format!(
            "mkdir $0; truncate --size {size} $0.img; mkfs.{kind} -q $0.img; mount -o loop $0.img $0; chown {} $0",
            rustix::process::geteuid().as_raw()
        ));
        made
    }

    /// Runs a script as root, with the mount point as `$0`.
    #[track_caller]
    pub fn run(&self, script: &str) {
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
pub fn start_node_3(cluster: &Cluster) -> Process {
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
fn a_reflinked_store_is_refused_without_room_and_with_room_outlasts_a_full_file_system() {
    let cluster = without_node_3();
    let small = FileSystem::make(&cluster, "300M", "xfs -m reflink=1");
    copy_sparsely(&cluster, &small);
    small.run("mv $0/store $0/sparse; cp -p --sparse=never --reflink=never $0/sparse $0/store; rm $0/sparse");
    small.run("cp --reflink=always $0/store $0/backup; fallocate --length 24M $0/spare");
    small.fill();
    small.run("rm $0/spare; sync -f $0");
    let mut node = start_node_3(&cluster);
    wait_until("it ends or serves", || !node.is_running() || node.log().matches("listens on").count() == 2);
    assert!(node.log().contains("shares its blocks") && !node.wait().success(), "{}", node.log());

    small.run("rm $0/ballast $0/rest");
    let (mut node, attachment) = serve_from_node_3(&cluster);
    small.fill();
    qemu_io(&attachment.uri, &["write -P 2 0 20M"]);
    cluster.run("volume verify db");
    // XFS refuses to unshare on a full file system even if nothing is shared, which must not stop a restart.
    node.stop();
    let _node = start_node_3(&cluster);
    wait_until("it serves again", || cluster.log("node-3").matches("listens on").count() == 3);
}

#[test]
fn a_file_system_that_never_overwrites_in_place_is_refused_unless_allowed() {
    let cluster = without_node_3();
    let small = FileSystem::make(&cluster, "300M", "btrfs");
    copy_sparsely(&cluster, &small);
    cluster.reconfigure("node-3", "node-3", &[("allow_volatile_store", false.into())]);
    let mut node = start_node_3(&cluster);
    wait_until("it ends or serves", || !node.is_running() || node.log().matches("listens on").count() == 2);
    assert!(!node.is_running() && node.log().contains("allow_any_file_system"), "{}", node.log());
    assert!(cluster.refuses("format", "node-3").contains("allow_any_file_system"));

    cluster.reconfigure("node-3", "node-3", &[("allow_any_file_system", true.into())]);
    let node = start_node_3(&cluster);
    wait_until("it serves", || node.log().matches("listens on").count() == 2);
    assert_eq!(node.log().matches("small is not ext4 or XFS").count(), 1, "{}", node.log());
}

/// Takes the file's allocation from under the node, as a file system that never overwrites does, and then
/// fills the file system and writes.
fn write_without_allocation(small: &FileSystem, node: &mut Process, attachment: &Attachment) {
    node.signal(Signal::STOP);
    small.run("fallocate --dig-holes $0/store");
    small.fill();
    node.signal(Signal::CONT);
    qemu_io(&attachment.uri, &["write -P 2 0 20M"]);
}

#[test]
fn a_write_that_finds_no_space_does_not_retire_the_disk() {
    let cluster = without_node_3();
    let small = FileSystem::mount(&cluster);
    copy_sparsely(&cluster, &small);
    let (mut node, attachment) = serve_from_node_3(&cluster);
    write_without_allocation(&small, &mut node, &attachment);
    assert!(!node.wait().success());
    assert!(node.log().contains("data is intact") && !node.log().contains("replace"), "{}", node.log());

    small.run("rm $0/ballast $0/rest");
    let _node = start_node_3(&cluster);
    wait_until("it serves again", || cluster.log("node-3").matches("listens on").count() == 3);
    cluster.wait_healthy();
}

/// Bug 1421. A file that has lost its allocation fails writes as a thin volume does whose pool is full.
#[test]
#[should_panic(expected = "the node has stopped for lack of space")]
fn known_issue_a_node_stops_when_allocated_space_turns_out_to_be_missing() {
    let cluster = without_node_3();
    let small = FileSystem::mount(&cluster);
    copy_sparsely(&cluster, &small);
    let (mut node, attachment) = serve_from_node_3(&cluster);
    write_without_allocation(&small, &mut node, &attachment);
    wait_until("it finds no space", || node.log().contains("data is intact"));
    assert!(node.wait().success(), "the node has stopped for lack of space");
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

/// Bug 2802.
#[test]
fn it_is_refused_without_any_option_until_the_note_is_deleted() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "node-3", "image");
    format(&cluster, "node-3", "");
    device.run("blockdev --setro $0");
    let complaint = cluster.refuses("run", "node-3");
    device.run("blockdev --setrw $0");
    assert!(complaint.contains("the disk failed"), "{complaint}");

    let start = || {
        let arguments = format!("node run --config {}", cluster.path("node-3.toml").display());
        Process::spawn(&mut cluster.command(&arguments), cluster.path("again.log"))
    };
    let mut node = start();
    wait_until("it ends or serves", || !node.is_running() || node.log().contains("listens on"));
    let log = node.log();
    let (_, note) = log.rsplit_once("delete ").filter(|_| log.contains("it was retired")).expect(&log);
    fs::remove_file(note.trim()).unwrap();
    let node = start();
    wait_until("it serves", || node.log().contains("listens on"));
}

/// Bug 2804.
#[test]
fn no_store_is_made_beneath_a_file_system_that_is_not_mounted() {
    let cluster = without_node_3();
    let (point, table) = (cluster.path("small"), cluster.path("fstab"));
    fs::write(&table, format!("LABEL=small {} ext4 nofail 0 0\n", point.display())).unwrap();
    cluster.reconfigure("node-3", "node-3", &[("data", "small/parvol".into())]);
    let start = |verb: &str| {
        let arguments = format!("node {verb} --config {}", cluster.path("node-3.toml").display());
        Process::spawn(cluster.command(&arguments).env("LIBMOUNT_FSTAB", &table), cluster.path(verb))
    };
    for verb in ["run", "format"] {
        let mut node = start(verb);
        wait_until("it ends or serves", || !node.is_running() || node.log().contains("listens on"));
        assert!(node.log().contains("which is not mounted") && !point.exists(), "{}", node.log());
    }
    let _small = FileSystem::mount(&cluster);
    let node = start("run");
    wait_until("it serves", || node.log().contains("listens on"));
}

/// Bug 2808. The bind mount is what systemd makes of `ReadWritePaths`.
#[test]
fn nor_behind_a_link_an_escaped_name_or_a_directory_that_is_bound_over_itself() {
    let cluster = without_node_3();
    for directory in ["var/linked", "données", "bound"] {
        fs::create_dir_all(cluster.path(directory)).unwrap();
    }
    std::os::unix::fs::symlink("var", cluster.path("mnt")).unwrap();
    let cases = ["mnt/linked", "données", "bound"];
    let made = cases.map(|name| {
        let (point, table) = (cluster.path(name), cluster.path("fstab"));
        fs::write(&table, format!("LABEL=small {} ext4 nofail 0 0\n", point.display())).unwrap();
        cluster.reconfigure("node-3", "node-3", &[("data", name.into())]);
        let mut command = Command::new("unshare");
        command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command.args(["--mount", "sh", "-c", r#"mount --bind "$0" "$0" && exec "$@""#]);
        command.arg(cluster.path("bound")).args([env!("CARGO_BIN_EXE_parvol"), "node", "run", "--config"]);
        command.arg(cluster.path("node-3.toml")).env("LIBMOUNT_FSTAB", &table).env("LC_ALL", "C");
        let mut node = Process::spawn(&mut command, point.with_extension("log"));
        wait_until("it ends or makes a store", || !node.is_running() || point.join("store").exists());
        let is_made = point.join("store").exists();
        assert!(is_made || node.log().contains("which is not mounted"), "{}", node.log());
        is_made
    });
    assert_eq!(made, [false; 3], "{cases:?}");
}

/// Bug 722.
#[test]
fn a_write_that_fails_while_a_node_starts_retires_the_disk() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "node-3", "image");
    format(&cluster, "node-3", "");
    device.run("blockdev --setro $0");
    let mut node = start_node_3(&cluster);
    let status = node.wait();
    device.run("blockdev --setrw $0");
    assert!(!status.success() && node.log().contains("the disk failed"), "{}", node.log());
    let node = start_node_3(&cluster);
    wait_until("it is refused", || node.log().contains("it was retired"));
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
    let claim = || {
        rustix::fs::open(&device.path, OFlags::RDWR | OFlags::EXCL | OFlags::CLOEXEC, Mode::empty()).map(drop)
    };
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
        assert_eq!(claim(), Err(Errno::BUSY), "a successor could write now");
        start.elapsed() > Duration::from_secs(1)
    });
    small.run("fsfreeze --unfreeze $0");
    wait_until("the lock is free", || claim().is_ok());
}

#[test]
fn a_capacity_below_the_stores_size_is_pointed_out() {
    let mut cluster = without_node_3();
    cluster.reconfigure("node-3", "node-3", &[("capacity", "8M".into())]);
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
    assert!(cluster.log("node-3").contains("never shrinks"));
}

#[test]
fn a_forced_format_makes_a_file_as_small_as_a_new_one() {
    let cluster = without_node_3();
    cluster.reconfigure("node-3", "node-3", &[("capacity", "8M".into())]);
    cluster.run(&format!("node format --force --config {}", cluster.path("node-3.toml").display()));
    assert_eq!(cluster.path("node-3/store").metadata().unwrap().len(), 8 * MIB + STORE_MARGIN_BYTES);
}
