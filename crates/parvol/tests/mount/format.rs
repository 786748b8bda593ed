//! A format that is cut short is made again, unless anything else has been written (C17).

use std::fs;

use crate::harness::{Cluster, qemu_io, succeed, wait_until};
use crate::{Mount, cluster};

const ERASED: &str = "holds only an interrupted format";

/// The tool `sync` runs when all but the first block has been written.
fn kill_a_format(cluster: &Cluster, arguments: &str) {
    let (mut killed, waiting) = Mount::begin_until("sync", cluster, &format!("--format {arguments}"));
    wait_until("the format is all but done", || waiting.exists());
    let tool = killed.child("sync").unwrap();
    killed.signal("KILL");
    killed.process.wait();
    crate::kill(&tool);
    drop(killed);
    fs::remove_file(waiting).unwrap();
    fs::remove_dir_all(cluster.path("tools")).unwrap();
}

#[test]
fn a_mount_that_was_killed_while_it_formatted_leaves_a_volume_that_the_next_formats() {
    let (cluster, key, _) = crate::encryption::encrypted();
    let takeover = format!("--force --host-is-off {key}");
    cluster.run("volume resize db --size 1G");
    kill_a_format(&cluster, &format!("--fs-type xfs {takeover}"));
    cluster.run("volume resize db --size 4G");
    kill_a_format(&cluster, &takeover);

    let mut mount = Mount::start(&cluster, &format!("--format --fs-type xfs {takeover}"));
    let kind = succeed(std::process::Command::new("stat").args(["-f", "-c", "%T"]).arg(&mount.point));
    assert_eq!(kind.trim(), "xfs");
    fs::write(mount.point.join("kept"), "kept").unwrap();
    mount.await_words(ERASED);
    mount.stop();
    // ext4 had put a copy of its superblock there.
    let mut raw = cluster.attach("db", &key);
    qemu_io(&raw.uri, &["read -P 0 384M 4k"]);
    raw.process.stop();
    assert_eq!(Mount::start(&cluster, &format!("--format {key}")).load("kept"), b"kept");
}

#[test]
fn so_it_does_without_encryption() {
    let cluster = cluster();
    kill_a_format(&cluster, "");
    let mut mount = Mount::start(&cluster, "--format --force --host-is-off");
    fs::write(mount.point.join("kept"), "kept").unwrap();
    mount.await_words(ERASED);
    mount.stop();
    assert_eq!(Mount::start(&cluster, "--format").load("kept"), b"kept");
}

#[test]
fn what_is_written_after_a_killed_format_is_never_erased() {
    let cluster = cluster();
    cluster.run("volume resize db --size 512M");
    // Where mkfs writes nothing, over ext4's group descriptors, and at the end of the mark.
    for place in ["500M 512", "4k 512", "3584 512"] {
        kill_a_format(&cluster, "");
        let mut raw = cluster.attach("db", "--force --host-is-off");
        qemu_io(&raw.uri, &[&format!("write -P 7 {place}")]);
        raw.process.stop();

        Mount::begin(&cluster, "--format").ends(false, "is not blank");
        let mut raw = cluster.attach("db", "");
        qemu_io(&raw.uri, &[&format!("read -P 7 {place}"), "discard 0 512M"]);
        raw.process.stop();
    }
}
