//! No program that a mount starts touches another volume's device.

use std::fs;

use crate::harness::{PARVOL, as_root, succeed, wait_until};
use crate::{Mount, await_end, cluster};

/// Bug 777. A loop device goes to its next user only once it has been detached.
#[test]
fn a_device_stays_reserved_for_as_long_as_a_tool_of_a_killed_mount_lives() {
    for tool in ["mkfs.ext4", "mount", "resize2fs"] {
        let cluster = cluster();
        let (mut mount, waiting) = Mount::begin_until(tool, &cluster, "--format");
        wait_until("the tool has started", || waiting.exists());
        let (device, orphan, children) = (mount.device(), mount.child(tool).unwrap(), mount.children());
        // It is never let go on, since without the reservation it would damage the device of another test.
        // Nor is it stopped, since the kernel sends SIGHUP to a stopped process group that loses its parent.
        let held = succeed(as_root("readlink").arg(orphan.join("fd/0")));
        if held.trim() != device.path.to_str().unwrap() {
            crate::kill(&orphan);
            panic!("{tool} does not hold its device, but {held}");
        }
        mount.signal("KILL");
        mount.process.wait();
        drop(mount);
        let others = children.iter().map(|id| orphan.with_file_name(id)).filter(|child| *child != orphan);
        others.for_each(|child| await_end(&child));
        let is_reserved = device.is_attached();
        assert_eq!(succeed(as_root("readlink").arg(orphan.join("fd/0"))), held, "{tool} has ended");
        crate::kill(&orphan);
        assert!(is_reserved, "{tool} outlived its device");
        device.await_release();
    }
}

/// Bug 778. A lock on one node of a device does not show on another.
#[test]
fn a_mount_with_device_nodes_of_its_own_leaves_a_running_mounts_device_alone() {
    let (cluster, neighbour) = (cluster(), cluster());
    let running = Mount::start(&cluster, "--format");
    let (device, nodes) = (running.device(), neighbour.path("nodes"));
    fs::create_dir(&nodes).unwrap();
    let script =
        r#"mount -t tmpfs none "$1"; cp -a "$0" "$1/own"; mount --bind "$1/own" "$0"; shift; exec "$@""#;
    let mut container = as_root("unshare");
    container.args(["--mount", "sh", "-ec", script]).args([&device.path, &nodes]).arg(PARVOL);
    Mount::begin_with(container, &neighbour, "--format").await_words("is mounted at");
    assert_eq!([device.read("queue/write_cache"), device.read("loop/autoclear")], ["write through", "0"]);
}

/// Bug 778.
#[test]
fn a_signal_during_the_trial_lets_it_tidy_up_and_takes_nothing_over() {
    let cluster = cluster();
    let _owner = cluster.attach("db", "");
    let epoch = cluster.json("volume show db")["epoch"].clone();
    let (mut mount, waiting) = Mount::begin_until("blkid", &cluster, "--force");
    wait_until("the trial probes", || waiting.exists());
    // It has not written its own id yet.
    crate::signal(fs::read_to_string(cluster.path("tools/parent")).unwrap().trim().as_ref(), "INT");
    fs::remove_file(waiting).unwrap();
    assert!(mount.process.wait().success(), "{}", mount.process.log());
    assert_eq!(cluster.json("volume show db")["epoch"], epoch);
}
