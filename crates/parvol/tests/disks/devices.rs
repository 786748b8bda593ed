//! Nothing is overwritten unasked (C17).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use parvol_types::limits::MIB;

use crate::harness::{Cluster, PARVOL, Signal, as_root, qemu_io, succeed, wait_until};

/// The least that XFS accepts is 300 MiB.
const DEVICE_BYTES: u64 = 320 * MIB;

/// A loop device that this user may open. Dropping it unmounts and detaches it.
pub struct Device {
    pub path: String,
}

impl Device {
    /// On the file `image`, which is made sparse if it is missing. Configures `name` to run node 3 on it.
    pub fn attach(cluster: &Cluster, name: &str, image: &str) -> Self {
        let image = cluster.path(image);
        File::options().create(true).append(true).open(&image).unwrap().set_len(DEVICE_BYTES).unwrap();
        let path = succeed(as_root("losetup").args(["--find", "--show", "--partscan"]).arg(image));
        let device = Self { path: path.trim().to_owned() };
        device.run(&format!("chown {} $0", rustix::process::geteuid().as_raw()));
        cluster.reconfigure("node-3", name, &[("data", device.path.as_str().into())]);
        device
    }

    /// Runs a script as root, with the device as `$0`.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        succeed(as_root("sh").args(["-ec", script, &self.path]))
    }

    fn checksum(&self) -> String {
        self.run("cksum $0")
    }

    /// Neither command accepts it or changes a byte. Gives the complaint of `node format`.
    #[track_caller]
    fn assert_refused(&self, cluster: &Cluster, name: &str) -> String {
        let before = self.checksum();
        let (run, format) = (cluster.refuses("run", name), cluster.refuses("format", name));
        assert!(run.contains(&self.path) && run.contains("parvol node format"), "{run}");
        assert!(format.contains(&self.path) && format.contains("--force"), "{format}");
        assert_eq!(self.checksum(), before);
        format
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let script = "umount --quiet $0; chown 0 $0; losetup --detach $0";
        as_root("sh").args(["-c", script, &self.path]).status().ok();
    }
}

#[track_caller]
pub fn format(cluster: &Cluster, name: &str, flags: &str) {
    let config = cluster.path(&format!("{name}.toml"));
    succeed(
        as_root(PARVOL).args(["node", "format"]).args(flags.split_whitespace()).arg("--config").arg(config),
    );
}

/// A cluster whose node 3 has stopped, so that it can be given other disks.
pub fn without_node_3() -> Cluster {
    let cluster = Cluster::start_on_disk("");
    // Callers count this line, which a node may log after the cluster is ready.
    wait_until("it has logged its start", || cluster.log("node-3").contains("listens on"));
    cluster.signal("node-3", Signal::KILL);
    cluster
}

#[test]
fn a_device_that_holds_anything_is_formatted_only_by_force_and_keeps_no_signature() {
    let cluster = without_node_3();
    let contents = [
        ("btrfs", "mkfs.btrfs --quiet $0"),
        ("ext4", "mkfs.ext4 -q $0"),
        ("xfs", "mkfs.xfs -q $0"),
        ("swap", "mkswap $0"),
        // If sfdisk told the kernel, it would first sync every device, and so wait for those that other tests have stalled.
        ("gpt", "echo , | sfdisk --quiet --no-tell-kernel --label gpt $0; blockdev --rereadpt $0"),
        ("dos", "echo , | sfdisk --quiet --no-tell-kernel --label dos $0; blockdev --rereadpt $0"),
        ("unknown kind at byte 1048576", "yes | dd of=$0 bs=1M seek=1 count=8 iflag=fullblock conv=fsync"),
        ("unknown kind at byte 200000000", "printf x | dd of=$0 bs=1 seek=200000000 conv=fsync"),
    ];
    for (kind, script) in contents {
        let device = Device::attach(&cluster, "spare", "image");
        device.run(script);
        let complaint = device.assert_refused(&cluster, "spare");
        assert!(complaint.contains(kind), "{complaint}");
        format(&cluster, "spare", "--force");
        assert_eq!(device.run("wipefs $0; lsblk --noheadings --output TYPE $0").trim(), "loop", "{kind}");
        assert!(cluster.refuses("format", "spare").contains("the store of node 3"));
        fs::remove_file(cluster.path("image")).unwrap();
    }
}

/// Bug 1323.
#[test]
fn no_disk_is_formatted_if_one_is_too_small_for_the_margins() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "spare", "image");
    device
        .run(&format!("truncate --size 30M {}; losetup --set-capacity $0", cluster.path("image").display()));
    let small: toml::Table =
        format!("id = 4\nlisten = '127.0.0.1:9'\ndata = '{}'", device.path).parse().unwrap();
    cluster.reconfigure("node-3", "spare", &[("data", "first".into()), ("disk", vec![small].into())]);
    assert!(cluster.refuses("format", "spare").contains(&device.path));
    assert_eq!(cluster.path("first/store").metadata().unwrap().len(), 0);
}

/// Bug 1300.
#[test]
fn one_byte_anywhere_on_a_large_device_keeps_it_from_being_formatted() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "spare", "image");
    let (image, offset) = (cluster.path("image"), 301 * MIB);
    device.run(&format!("truncate --size 4100M {}; losetup --set-capacity $0", image.display()));
    device.run(&format!("printf x | dd of=$0 bs=1 seek={offset} conv=fsync"));
    let complaint = cluster.refuses("format", "spare");
    assert!(complaint.contains(&format!("unknown kind at byte {offset}")), "{complaint}");
}

/// Bug 1300.
#[test]
fn a_device_that_another_program_has_open_is_not_formatted() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "spare", "image");
    let opened = File::open(&device.path).unwrap();
    for command in ["format", "format --force"] {
        let complaint = cluster.refuses(command, "spare");
        assert!(complaint.contains(&format!("process {} has it open", std::process::id())), "{complaint}");
    }
    drop(opened);
    let above = Device { path: device.run("losetup --find --show $0").trim().to_owned() };
    assert!(cluster.refuses("format", "spare").contains("detach that loop device"));
    drop(above);
    wait_until("it is detached", || device.run("losetup --associated $0").is_empty());
    format(&cluster, "spare", "");
}

#[test]
fn a_node_serves_from_a_device_once_it_is_formatted_and_a_forced_format_empties_it() {
    let mut cluster = Cluster::start_on_disk("");
    cluster.run("volume create db --size 256M --chunk-size 256M");
    let attachment = cluster.attach("db", "");
    qemu_io(&attachment.uri, &["write -P 1 0 80M"]);
    cluster.signal("node-3", Signal::KILL);
    let device = Device::attach(&cluster, "node-3", "image");
    assert!(cluster.refuses("run", "node-3").contains("parvol node format"));
    assert!(fs::read(&device.path).unwrap() == vec![0; DEVICE_BYTES as usize]);

    for (starts, flags) in [(1, ""), (2, "--force")] {
        cluster.wait_for_status("it is missed", |status| status["chunks"]["degraded"] == 1);
        format(&cluster, "node-3", flags);
        cluster.restart("node-3");
        wait_until("it starts empty", || cluster.log("node-3").matches("holds 0 replicas").count() > starts);
        cluster.wait_healthy();
        cluster.run("volume verify db");
        cluster.signal("node-3", Signal::KILL);
    }

    // Under another name it is the same disk, so it votes at once.
    let _same = Device::attach(&cluster, "node-3", "image");
    cluster.signal("node-1", Signal::KILL);
    cluster.restart("node-3");
    qemu_io(&attachment.uri, &["read -P 1 0 80M", "write -P 2 0 1M"]);
}

#[test]
fn clients_bytes_are_never_taken_for_a_signature() {
    let mut cluster = without_node_3();
    let device = Device::attach(&cluster, "node-3", "image");
    device
        .run(&format!("truncate --size 64M {}; losetup --set-capacity $0", cluster.path("image").display()));
    format(&cluster, "node-3", "");
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
    cluster.run("volume create db --size 64M --chunk-size 64M");
    let attachment = cluster.attach("db", "");
    cluster.wait_healthy();

    // It passes for a record of an XFS log anywhere in the first 256 KiB of a disk.
    let mut block = [0xfeed_babe_u32, 1, 2, 512].map(u32::to_be_bytes).concat();
    block.resize(4096, 0);
    block[303] = 1;
    fs::write(cluster.path("block"), &block).unwrap();
    let write = format!("write -s {} 0 10M", cluster.path("block").display());
    qemu_io(&attachment.uri, &[write.as_str(); 8]);
    cluster.wait_healthy();
    cluster.signal("node-3", Signal::KILL);

    let image = fs::read(&device.path).unwrap();
    let places: Vec<_> =
        (0..).zip(image.chunks(4096)).filter(|(_, it)| **it == block).map(|it| it.0 / 256).collect();
    assert!(places.len() > 2000 && places.iter().all(|mib| (5..64 - 32).contains(mib)));
    assert_eq!(device.run("wipefs $0"), "");
    let file = File::options().write(true).open(&device.path).unwrap();
    file.write_all_at(&[1], 2000).and_then(|()| file.sync_all()).unwrap();
    drop(file);
    cluster.restart("node-3");
    wait_until("it serves again", || cluster.log("node-3").matches("listens on").count() == 3);
}

#[test]
fn a_device_that_is_mounted_is_refused_even_by_force() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "spare", "image");
    let point = cluster.path("mounted").display().to_string();
    device.run(&format!("mkfs.ext4 -q $0; mkdir {point}; mount $0 {point}; echo kept > {point}/file"));
    let complaint = cluster.refuses("format --force", "spare");
    assert!(complaint.contains(&device.path) && complaint.contains("mounted"), "{complaint}");
    assert_eq!(device.run(&format!("umount $0; mount $0 {point}; cat {point}/file")), "kept\n");
}

#[test]
fn a_device_that_a_node_uses_is_refused_even_by_force_and_under_another_name() {
    let mut cluster = without_node_3();
    let _device = Device::attach(&cluster, "node-3", "image");
    format(&cluster, "node-3", "");
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
    let _same = Device::attach(&cluster, "alias", "image");
    assert!(cluster.refuses("format --force", "alias").contains("under another name"));
    assert!(cluster.refuses("format --force", "node-3").contains("in use"));
}

#[test]
fn a_former_store_that_now_holds_something_else_is_not_repaired() {
    let cluster = without_node_3();
    let device = Device::attach(&cluster, "spare", "image");
    for script in ["mkswap $0", "echo , | sfdisk --quiet --no-tell-kernel $0; blockdev --rereadpt $0"] {
        format(&cluster, "spare", "--force");
        device.run(script);
        device.assert_refused(&cluster, "spare");
    }
}

#[test]
fn a_file_with_foreign_data_or_zeroed_superblocks_is_formatted_only_by_force() {
    let mut cluster = without_node_3();
    let store = cluster.path("node-3/store");
    let mut zeroed = fs::read(&store).unwrap();
    zeroed.chunks_mut(4096).filter(|block| block[4..12] == *b"parvolst").for_each(|block| block.fill(0));
    let foreign = [vec![0; 4 * MIB as usize], vec![7; 1000]].concat();
    for contents in [zeroed, foreign] {
        fs::write(&store, &contents).unwrap();
        for command in ["run", "format"] {
            let complaint = cluster.refuses(command, "node-3");
            assert!(complaint.contains("node-3/store") && complaint.contains("--force"), "{complaint}");
        }
        assert!(fs::read(&store).unwrap() == contents);
    }
    cluster.run(&format!("node format --force --config {}", cluster.path("node-3.toml").display()));
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
}

#[test]
fn a_missing_device_or_a_plain_file_is_not_taken_for_a_directory() {
    let cluster = without_node_3();
    for data in ["/dev/parvol-no-such-device", "client.toml"] {
        cluster.reconfigure("node-3", "mistake", &[("data", data.into())]);
        assert!(cluster.refuses("run", "mistake").contains("correct `data`"));
    }
}

/// udev puts a device's events off until it can take this lock.
#[test]
fn udev_can_lock_a_device_that_a_node_uses() {
    let mut cluster = without_node_3();
    let device = Device::attach(&cluster, "node-3", "image");
    format(&cluster, "node-3", "");
    cluster.restart("node-3");
    wait_until("it serves", || cluster.log("node-3").matches("listens on").count() == 2);
    File::open(&device.path).unwrap().try_lock_shared().unwrap();
}
