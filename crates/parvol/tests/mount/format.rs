//! A format that is cut short is made again if that is asked for, and nothing else is.

use std::fs;

use crate::harness::{qemu_io, succeed, wait_until};
use crate::{Mount, cluster};

#[test]
fn a_mount_that_was_killed_while_it_formatted_leaves_a_volume_that_the_next_formats() {
    let cluster = cluster();
    cluster.run("volume resize db --size 512M");
    // That tool runs when all but the first block has been written.
    let (mut killed, waiting) = Mount::begin_until("sync", &cluster, "--format");
    wait_until("the format is all but done", || waiting.exists());
    let tool = killed.child("sync").unwrap();
    killed.signal("KILL");
    killed.process.wait();
    crate::kill(&tool);
    drop(killed);
    let mut raw = cluster.attach("db", "--force --host-is-off");
    qemu_io(&raw.uri, &["write -P 7 500M 4k"]);
    raw.process.stop();

    Mount::begin(&cluster, "--format").ends(false, "--redo-format");
    let mut raw = cluster.attach("db", "");
    qemu_io(&raw.uri, &["read -P 7 500M 4k"]);
    raw.process.stop();

    // What is left of bug 2462: these are the CSI driver's options, and they erase that write.
    let mut mount = Mount::start(&cluster, "--format --redo-format --fs-type xfs");
    let kind = succeed(std::process::Command::new("stat").args(["-f", "-c", "%T"]).arg(&mount.point));
    assert_eq!(kind.trim(), "xfs");
    fs::write(mount.point.join("kept"), "kept").unwrap();
    mount.await_words("again, after an interruption");
    mount.stop();
    let mut raw = cluster.attach("db", "");
    qemu_io(&raw.uri, &["read -P 0 500M 4k"]);
    raw.process.stop();
    assert_eq!(Mount::start(&cluster, "--format --redo-format").load("kept"), b"kept");
}
