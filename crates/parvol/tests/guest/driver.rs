//! Traps in the kernel's NBD driver.

use crate::harness::{Cluster, Signal};
use crate::machine::Guest;
use crate::{assert_nothing_is_left, cluster, mount};

const SCHEDULER: &str = "/sys/block/nbd0/queue/scheduler";

/// Bug 2740.
#[test]
fn signals_to_writers_do_not_break_the_device_under_any_scheduler() {
    let cluster = cluster();
    let mut guest = Guest::boot_newer_kernel(&cluster);
    guest.run(&format!("modprobe -a mq-deadline nbd; echo mq-deadline >{SCHEDULER}"));
    mount(&mut guest, "--format");
    let chosen = guest.run(&format!("cat {SCHEDULER}"));
    // As a rule of udev's may do at any time.
    guest.run(&format!("echo mq-deadline >{SCHEDULER}"));
    guest.run("head -c 2097152 /dev/urandom >/data; fallocate -l 8M /mnt/file; sync");
    // A paused gateway lets the socket fill, so that the signals find a writer in the middle of a request.
    let write = "dd if=/data of=/mnt/file bs=2M seek=$n oflag=direct conv=notrunc status=none";
    for _ in 0..4 {
        guest.run("gateway=$(pidof parvol-gateway); kill -STOP $gateway; writers=");
        guest.run(&format!("for n in 0 1 2 3; do {write} & writers=\"$writers $!\"; done"));
        guest.await_that("grep -q '[1-9]' /sys/block/nbd0/inflight");
        guest.run("kill -STOP $writers; kill -CONT $writers $gateway");
        guest.run("while kill -STOP $writers; kill -CONT $writers; do :; done 2>/dev/null");
        guest.run("failed=; for it in $writers; do wait $it || failed=1; done; [ ! $failed ]");
    }
    guest.run("cat /data /data /data /data | cmp - /mnt/file");
    assert!(chosen.contains("[none]"), "{chosen}");
    guest.run(&format!("echo none >{SCHEDULER}; kill $mount && wait $mount"));
    assert_nothing_is_left(&mut guest);
    guest.run(&format!("grep -F '[mq-deadline]' {SCHEDULER}"));

    guest.run("/usr/bin/setpriv --bounding-set=-net_admin parvol mount db /mnt >/tmp/log 2>&1 & true");
    guest.await_that("grep -q 'grant CAP_NET_ADMIN' /tmp/log");
}

/// Bug 2741. The mount is held up before it has noticed anything, or while it waits for its file system to be free.
#[test]
fn a_mount_spares_another_volume_that_has_got_its_device() {
    let cluster = cluster();
    cluster.run("volume create other --size 64M --chunk-size 64M");
    let mut guest = Guest::boot(&cluster, None);
    guest.run("mkdir /mnt2");
    for has_noticed in [true, false] {
        mount(&mut guest, "--format");
        if has_noticed {
            guest.run("cd /mnt; nbd-client -d /dev/nbd0");
            guest.await_that("grep -q 'is busy' /tmp/log");
        }
        // It may have been stopped with the device open.
        guest.await_that(
            "kill -CONT $mount; sleep 0.1; kill -STOP $mount; sleep 0.1; ! ls -l /proc/$mount/fd | grep -q nbd0",
        );
        guest.run("cd /; for it in /proc/[0-9]*; do ls -l $it/fd | grep -q nbd0 && kill -KILL ${it#/proc/}; done; true");
        guest.unmount_once_idle("/mnt");
        guest.run("nbd-client -d /dev/nbd0");
        guest.await_that("! ls /sys/block/nbd0/pid");
        guest.run("parvol mount other /mnt2 --format >/tmp/other 2>&1 & other=$!");
        guest.await_that("grep -q 'is mounted at /mnt2 from /dev/nbd0' /tmp/other");
        guest.run("exec 3>/mnt2/file; sleep 1000 & writer=$!; exec 3>&-");

        guest.fail("kill -CONT $mount; wait $mount");
        guest.run("grep ' /mnt2 ' /proc/mounts && echo 100 >/mnt2/file && sync /mnt2/file");
        guest.run("kill $writer; wait $writer; [ $? = 143 ] && kill $other && wait $other && : >/tmp/other");
        assert_nothing_is_left(&mut guest);
    }
}

/// Shows that a resize waits in the driver for the requests in flight.
const RESIZE_WAITS: &str = "cat /proc/[0-9]*/task/*/stack 2>/dev/null | grep -q nbd_genl_reconfigure";

/// Bug 2742.
#[test]
fn a_resize_waits_out_a_stall_and_does_not_keep_a_lost_or_killed_mount_from_ending() {
    let cluster = Cluster::start("--nodes 5");
    cluster.run("volume create db --size 640M --chunk-size 64M");
    let mut guest = Guest::boot_newer_kernel(&cluster);
    let volume = cluster.json("volume show db");
    let replicas = |chunk: usize| volume["chunks"][chunk]["replicas"].as_array().unwrap();
    // A resize needs the first chunk and the last.
    let stalls = |chunk, nodes: &[&serde_json::Value; 2]| nodes.iter().all(|it| replicas(chunk).contains(it));
    let pairs = (1..9).flat_map(|chunk| [[0, 1], [0, 2], [1, 2]].map(|pair| (chunk, pair)));
    let mut pairs = pairs.map(|(chunk, pair)| (chunk, pair.map(|at| &replicas(chunk)[at])));
    let (stalled, nodes) = pairs.find(|(_, nodes)| !stalls(0, nodes) && !stalls(9, nodes)).unwrap();
    let majority = |signal| nodes.map(|node| cluster.signal(&format!("node-{node}"), signal));
    let read =
        |chunk| format!("dd if=/dev/nbd0 of=/dev/null bs=4k count=1 iflag=direct skip={}", chunk * 16384);
    let stall = |guest: &mut Guest| {
        guest.run("sync; : >/tmp/log");
        majority(Signal::STOP);
        guest.run(&format!("{} 2>/tmp/dd & reader=$!", read(stalled)));
        guest.await_that("grep -q 'I/O is stalled' /tmp/log");
    };
    mount(&mut guest, "--format");
    stall(&mut guest);
    cluster.run("volume resize db --size 704M");
    guest.await_that(&format!("{{ grep -q 'once its I/O goes on' /tmp/log || {RESIZE_WAITS}; }}"));
    guest.fail(RESIZE_WAITS);
    guest.run(&read(0));
    majority(Signal::CONT);
    guest.await_that("grep -q 'has grown with its volume' /tmp/log");

    // A stall may also begin just before the resize. This one's request is still in the socket.
    let resize = |guest: &mut Guest| {
        guest.run("parvol mount-resize /dev/nbd0 1073741824 2>/tmp/resize & true");
        guest.await_that(RESIZE_WAITS);
    };
    guest.run(&format!("sync; kill -STOP $(pidof parvol-gateway); {} 2>/tmp/dd & reader=$!", read(0)));
    guest.await_that("grep -q '[1-9]' /sys/block/nbd0/inflight");
    resize(&mut guest);
    guest.fail("kill -KILL $mount; wait $reader");
    guest.unmount_once_idle("/mnt");
    assert_nothing_is_left(&mut guest);

    mount(&mut guest, "--resume");
    stall(&mut guest);
    resize(&mut guest);
    let mut successor = cluster.begin_attach("db", "--force");
    guest.fail("wait $reader || wait $mount");
    assert_nothing_is_left(&mut guest);
    majority(Signal::CONT);
    successor.wait_ready();
}

/// Bug 2743.
#[test]
fn writers_end_after_a_mount_was_killed_with_all_its_processes() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    guest.run("mount -t cgroup2 none /sys/fs/cgroup; mkdir /sys/fs/cgroup/unit");
    for remedy in ["parvol mount-evict /mnt", "parvol mount db /second --resume -- true"] {
        guest.run("echo $$ >/sys/fs/cgroup/unit/cgroup.procs");
        mount(&mut guest, "--format --resume");
        guest.run("echo $$ >/sys/fs/cgroup/cgroup.procs; head -c 4096 /dev/zero >/mnt/file; sync");
        guest.run("kill -STOP $(pidof parvol-gateway)");
        guest.run(
            "dd if=/dev/zero of=/mnt/file bs=4k count=1 oflag=direct conv=notrunc 2>/tmp/dd & writer=$!",
        );
        guest.await_that("grep -q '[1-9]' /sys/block/nbd*/inflight && grep -q '(dd) D' /proc/$writer/stat");
        guest.fail("echo 1 >/sys/fs/cgroup/unit/cgroup.kill; wait $mount");
        guest.await_that("grep -q 'populated 0' /sys/fs/cgroup/unit/cgroup.events");

        guest.run(remedy);
        guest.fail("wait $writer");
        guest.unmount_once_idle("/mnt");
        guest.await_that("! ls /sys/block/nbd*/pid");
    }
}
