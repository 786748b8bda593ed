//! A stop finds the mount and its users wherever they are.

use std::fs::{self, File};
use std::path::PathBuf;

use crate::harness::{Cluster, PARVOL, Process, Signal, as_root, succeed, wait_until};
use crate::loss::{WRITE, assert_killed, python, user};
use crate::{Mount, cluster, noise};

/// Bug 771.
#[test]
fn a_container_that_sees_the_mount_at_another_path_keeps_it_until_it_is_done() {
    for hold in ["exec 3>./open; cd /", "true"] {
        let (cluster, view) = (cluster(), tempfile::tempdir().unwrap());
        let mut mount = Mount::start(&cluster, "--format");
        let script = format!(
            r#"mount --rbind "${{0%/*}}" "$1"; umount "$0"; seen="$1/${{0##*/}}"; cd "$seen"; {hold}; echo ready
            until [ -e "$2" ]; do sleep 0.02; done; echo late >"$seen/late""#
        );
        let mut unshare = as_root("unshare");
        unshare.args(["--mount", "sh", "-ec", &script]).args([
            &mount.point,
            view.path(),
            &cluster.path("go"),
        ]);
        let mut container = Process::spawn(&mut unshare, cluster.path("container.log"));
        wait_until("it uses the mount", || container.log().contains("ready"));
        mount.signal("TERM");
        mount.await_words("is busy");
        File::create(cluster.path("go")).unwrap();
        assert!(container.wait().success(), "{}", container.log());
        mount.ends(true, "");
        assert_eq!(Mount::start(&cluster, "").load("late"), b"late\n");
    }
}

/// Mounts at `srv/db` in a mount namespace of its own, between two lines of shell, and stops the mount.
fn stop_between(cluster: &Cluster, before: &str, after: &str) {
    let script = format!(
        r#"mkdir top; mount -t tmpfs none top; cd top; mkdir srv; {before}
        "$0" mount db srv/db --driver fuse --format --config ../client.toml >log 2>&1 &
        trap 'cat log; kill -KILL $! || true' EXIT
        until grep -q 'is mounted' log; do kill -0 $!; sleep 0.02; done; {after}; kill $!
        while grep -q "$PWD/.*/db " /proc/self/mounts; do grep -q 'still stopping' log && exit 1; sleep 0.02; done
        wait $!"#
    );
    succeed(as_root("unshare").args(["--mount", "sh", "-ec", &script, PARVOL]).current_dir(cluster.path("")));
}

/// Bug 781.
#[test]
fn an_idle_mount_stops_although_it_has_propagated_to_a_copy() {
    stop_between(
        &cluster(),
        "mount --make-shared .; mkdir jail; mount --rbind srv jail; mount --make-rslave jail",
        "true",
    );
}

/// Bug 781.
#[test]
fn an_idle_mount_stops_after_a_directory_above_it_was_renamed() {
    stop_between(&cluster(), "true", "mv srv live");
}

/// The control group that limits this process's tasks, and the one under which another can be made.
fn own_group() -> (String, String) {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap();
    let find = |key| groups.lines().find_map(|line| Some(line.split_once(key)?.1));
    match find(":pids:") {
        Some(path) => (format!("/sys/fs/cgroup/pids{path}"), format!("/sys/fs/cgroup/pids{path}")),
        // In version 2, only the topmost group may have both processes and groups.
        None => {
            let path = find("0::").unwrap();
            (format!("/sys/fs/cgroup{path}"), format!("/sys/fs/cgroup{}", path.rsplit_once('/').unwrap().0))
        }
    }
}

/// Moves the mount's process to a new control group. Gives a shell in which `$0` is that group, and `$1` the test's.
pub fn new_group(mount: &Mount) -> impl Fn(&str) + use<> {
    let ((own, parent), pid_file) = (own_group(), mount.pid_file.clone());
    let group = format!("{parent}/parvol-{:08x}", rand::random::<u32>());
    let shell = move |script: &str| {
        succeed(as_root("sh").args(["-ec", script, &group, &own]).arg(&pid_file));
    };
    shell(r#"mkdir $0; cat "$2" >$0/cgroup.procs"#);
    shell
}

/// The mount goes on once the file is removed.
fn stop_until_it_frees_its_device(cluster: &Cluster) -> (Mount, PathBuf) {
    let (mount, waiting) = Mount::begin_until("losetup", cluster, "--format");
    wait_until("it attaches its device", || waiting.exists());
    wait_until("it has mounted", || {
        fs::remove_file(&waiting).ok();
        mount.process.log().contains("is mounted at")
    });
    let device = mount.device();
    mount.signal("TERM");
    wait_until("it frees its device", || waiting.exists());
    // Freeing the device waits for the requests in flight.
    wait_until("no request is left", || device.read("inflight").split_whitespace().all(|count| count == "0"));
    (mount, waiting)
}

/// Bug 779.
#[test]
fn a_stop_at_the_limit_of_tasks_loses_nothing() {
    let (cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    fs::write(mount.point.join("unsynced"), &data).unwrap();
    let shell = new_group(&mount);
    shell("echo 1 >$0/pids.max");
    mount.signal("TERM");
    wait_until("it has tried to stop", || {
        !mount.process.is_running() || mount.process.log().contains("is busy")
    });
    shell("for id in $(cat $0/cgroup.procs); do echo $id >$1/cgroup.procs; done; rmdir $0");
    mount.ends(true, "");
    assert!(Mount::start(&cluster, "").load("unsynced") == data);
}

/// Bug 878. The file system has gone before the first gateway dies, so the stop does not wait for the next.
#[test]
fn a_stop_releases_the_volume_although_its_gateway_is_not_ready() {
    let cluster = cluster();
    let (mut mount, waiting) = stop_until_it_frees_its_device(&cluster);
    let field = |name: &str| cluster.json("volume show db")[name].clone();
    let first = field("epoch");
    for node in ["node-1", "node-2"] {
        cluster.signal(node, Signal::STOP);
    }
    mount.kill_gateway();
    wait_until("the next gateway has an epoch", || field("epoch") != first);
    fs::remove_file(&waiting).unwrap();
    mount.ends(true, "");
    assert!(field("owner").is_null(), "{}", mount.process.log());
}

/// Bug 787. There is room for the process that shuts the file system down, and for one thread of it.
#[test]
fn a_takeover_near_the_limit_of_tasks_kills_the_writers() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    let shell = new_group(&mount);
    shell("echo $(($(cat $0/pids.current) + 2)) >$0/pids.max");
    let _successor = cluster.attach("db", "--force");
    assert_killed(&mut writer);
    shell("echo max >$0/pids.max");
    mount.ends(false, "was fenced");
    shell("until rmdir $0; do sleep 0.1; done");
}

/// Bug 1800. The limit begins after the unmount, and lasts until it has refused three tasks.
#[test]
fn a_mount_point_is_removed_once_there_is_room_for_a_task() {
    let cluster = cluster();
    let (mut mount, waiting) = stop_until_it_frees_its_device(&cluster);
    let shell = new_group(&mount);
    shell("echo 1 >$0/pids.max");
    fs::remove_file(&waiting).unwrap();
    shell("while grep -q . $0/cgroup.procs && grep -qx 'max [012]' $0/pids.events; do sleep 0.1; done");
    shell("echo max >$0/pids.max");
    mount.ends(true, "");
    shell("until rmdir $0; do sleep 0.1; done");
}

/// Bug 788. Removing the mount point unmounts the last copy, which waits for the disk.
#[test]
fn a_mount_can_be_killed_while_it_removes_its_mount_point_in_a_stall() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    let _copy = user(&cluster, crate::loss::python_in_container(), &mount.point, "pass");
    fs::write(mount.point.join("unsynced"), noise()).unwrap();
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    mount.signal("TERM");
    mount.await_words("I/O is stalled");
    mount.signal("KILL");
    mount.process.wait();
    majority(Signal::CONT);
    Mount::start(&cluster, "--resume");
}

/// A backup's hook has died between `fsfreeze -f` and `-u`.
#[test]
fn a_stop_ends_although_the_file_system_was_left_frozen() {
    for kind in ["ext4", "xfs"] {
        let cluster = Cluster::with_file_system(kind);
        let writes = r#" -- trap 'echo >"$0/last"; exit' TERM; sleep 600 & echo ready; wait"#;
        for (arguments, is_by_umount) in [("", false), ("", true), (writes, false)] {
            let mut mount = Mount::start(&cluster, arguments);
            mount.await_words(if arguments.is_empty() { "is mounted" } else { "ready" });
            let (data, device) = (noise(), mount.device());
            fs::write(mount.point.join("unsynced"), &data).unwrap();
            succeed(as_root("fsfreeze").arg("--freeze").arg(&mount.point));
            if is_by_umount {
                succeed(as_root("umount").arg(&mount.point));
            } else {
                mount.signal("TERM");
            }
            mount.ends(true, "");
            device.await_release();
            let mut next = Mount::start(&cluster, "");
            assert!(next.load("unsynced") == data);
            next.stop();
        }
    }
}

/// Bug 2025.
#[test]
fn a_stop_ends_although_the_file_system_is_frozen_while_it_is_busy() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    let script = r#"cd "$0"; echo ready; until [ -e "$1" ]; do sleep 0.02; done; fsfreeze --freeze ."#;
    let mut shell = as_root("sh");
    shell.args(["-ec", script]).args([&mount.point, &cluster.path("go")]);
    let mut job = Process::spawn(&mut shell, cluster.path("job.log"));
    wait_until("it uses the mount", || job.log().contains("ready"));
    mount.signal("TERM");
    mount.await_words("is busy");
    File::create(cluster.path("go")).unwrap();
    assert!(job.wait().success(), "{}", job.log());
    mount.ends(true, "");
}
