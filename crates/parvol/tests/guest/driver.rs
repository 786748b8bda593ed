//! Traps in the kernel's NBD driver.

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
