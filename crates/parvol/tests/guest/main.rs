//! Debian's kernel, in QEMU, on a volume: through its own NBD driver, and as its virtual disk.

#![cfg(target_arch = "x86_64")]

mod driver;
#[path = "../harness/mod.rs"]
mod harness;
mod machine;
mod package;
mod postgresql;
mod resumes;
mod units;

use harness::{Cluster, Signal, wait_until};
use machine::Guest;

fn cluster() -> Cluster {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 256M --chunk-size 64M");
    cluster
}

/// Starts `parvol mount` as `$mount`, with its output in `/tmp/log`.
fn mount(guest: &mut Guest, arguments: &str) {
    guest.run(&format!(": >/tmp/log; parvol mount db /mnt {arguments} >>/tmp/log 2>&1 & mount=$!"));
    guest.await_that("grep -q 'is mounted at /mnt from /dev/nbd' /tmp/log");
}

fn assert_nothing_is_left(guest: &mut Guest) {
    guest.fail("grep /dev/nbd /proc/mounts");
    guest.await_that("! ls /sys/block/nbd*/pid");
    assert_eq!(guest.run("ls /run | grep parvol; true"), "");
}

#[test]
fn the_kernels_nbd_driver_carries_a_mount_through_a_stall_and_a_takeover() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    let complaint = guest.fail("mv /usr/bin/nbd-client /; parvol mount db /mnt");
    assert!(complaint.contains("apt install nbd-client"), "{complaint}");
    assert!(guest.fail("mv /nbd-client /usr/bin; parvol mount db /mnt").contains("add --format"));
    assert_nothing_is_left(&mut guest);

    mount(&mut guest, "--format");
    guest.run("head -c 2000000 /dev/urandom >/data");
    // The kernel's timer is wound down from 30 s, so that a short stall outlasts it several times.
    guest.run("for timer in /sys/block/nbd*/queue/io_timeout; do echo 300 >$timer; done");
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    guest.run("dd if=/data of=/mnt/stalled bs=16k conv=fsync 2>/tmp/dd & writer=$!");
    guest.await_that("grep -q 'I/O is stalled' /tmp/log && [ $(dmesg | grep -c 'stuck request') -gt 3 ]");
    majority(Signal::CONT);
    guest.run("wait $writer");
    guest.run("cp /data /mnt/unsynced; kill $mount; wait $mount");
    guest.fail("dmesg | grep -i 'I/O error'");
    assert_nothing_is_left(&mut guest);

    mount(&mut guest, "--format");
    guest.run("cmp /data /mnt/stalled && cmp /data /mnt/unsynced && cd /mnt");
    let mut usurper = cluster.begin_attach("db", "--force");
    guest.await_that("grep -q 'was fenced' /tmp/log");
    guest.fail("dd if=/data of=refused bs=16k conv=fsync");
    assert!(!usurper.is_ready(), "this shell still uses the file system");
    guest.fail("cd /; wait $mount");
    usurper.wait_ready();
    assert_nothing_is_left(&mut guest);
}

/// Bug 2022.
#[test]
fn a_takeover_ends_a_mount_on_the_nbd_driver_whose_unmount_waits() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format");
    guest.run("echo 100 >/mnt/unsynced; kill -STOP $(pidof parvol-gateway); kill $mount");
    guest.await_that("pidof umount && grep -q '[1-9]' /sys/block/nbd*/inflight");
    let _successor = cluster.attach("db", "--force");
    guest.fail("wait $mount");
    assert_nothing_is_left(&mut guest);
}

/// The driver's label shows the next mount that the dead one's file system is still there.
#[test]
fn a_dead_mount_on_the_nbd_driver_is_resumed_once_it_is_free_and_a_command_ends_with_its_mount() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format");
    guest.run("echo 100 >/mnt/balance; sync; sleep 1000 </mnt/balance & reader=$!");
    guest.await_that("ls -l /proc/$reader/fd | grep -q balance");
    guest.fail("kill -KILL $mount; wait $mount");
    guest.run("mount -t cgroup2 none /sys/fs/cgroup");
    guest.run("parvol mount db /second --resume -- sh -c 'cat /second/balance; sleep 1000' >/tmp/log 2>&1 & mount=$!");
    guest.await_that("grep -q 'its file system is still in use' /tmp/log");
    guest.run("kill $reader");
    guest.await_that("grep -qx 100 /tmp/log");
    let _successor = cluster.attach("db", "--force");
    guest.await_that("grep -q '^parvol: .*was fenced' /tmp/log");
    guest.fail("wait $mount");
    guest.fail("pidof sleep || ls -d /sys/fs/cgroup/parvol*");
    assert_nothing_is_left(&mut guest);
}

/// Bugs 2641, 2642 and 2644, on Debian's kernel. The shell that has its directory in /wal is no part of the command.
#[test]
fn a_standbys_command_lives_within_its_mounts_on_the_nbd_driver() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    let mut guest = Guest::boot(&cluster, None);
    guest.run("mount -t cgroup2 none /sys/fs/cgroup && mount --make-rshared / && mkdir /wal");
    let command = r#"trap "echo late >note; exit" TERM; echo ready; sleep 1000 & wait"#;
    guest.run(&format!(
        "cd /mnt; parvol mount db /mnt --with wal=/wal --standby --format -- sh -c '{command}' >/tmp/log 2>&1 & mount=$!"
    ));
    guest.await_that("grep -qx ready /tmp/log");
    assert!(guest.fail("cd /wal; umount /mnt").contains("busy"));
    guest.run("umount -l /mnt && echo unsynced >note && kill $mount && wait $mount");
    assert_eq!(guest.run("cd /; grep -c 'is still busy' /tmp/log; ls /mnt"), "1");
    for (volume, note) in [("db", "late"), ("wal", "unsynced")] {
        guest.run(&format!("parvol mount {volume} /mnt -- grep -x {note} /mnt/note"));
    }
    assert_nothing_is_left(&mut guest);
}

#[test]
fn a_mount_notices_the_loss_of_its_nbd_device() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format");
    guest.run(
        "echo 100 >/mnt/balance; sync; exec 3>>/mnt/balance; sleep 1000 & writer=$!; exec 3>&-; cd /mnt",
    );
    guest.run("nbd-client -d /dev/nbd0");
    guest.await_that("grep -q 'is busy' /tmp/log");
    guest.run("grep '/dev/nbd0 lost its connection' /tmp/log");
    guest.run("wait $writer; [ $? = 137 ]");
    guest.fail("cat balance");
    // Although this shell keeps the mount busy, the volume must not go on looking as if it were served.
    wait_until("its gateway is missed", || cluster.json("volume show db")["gateway"] == "silent");
    guest.fail("cd /; wait $mount");
    assert!(cluster.json("volume show db")["owner"].is_null());
    assert_nothing_is_left(&mut guest);

    let mut owner = cluster.attach("db", "");
    assert!(guest.fail("parvol mount db /mnt --force -o noatmie").contains("was not taken over"));
    assert!(owner.process.is_running() && owner.is_ready());
    mount(&mut guest, "--force -o noatime");
    assert_eq!(guest.run("cat /mnt/balance"), "100");

    // A write that waits when the mount is killed must fail, and not wait for ever.
    for node in ["node-1", "node-2"] {
        cluster.signal(node, Signal::STOP);
    }
    guest
        .run("dd if=/dev/zero of=/mnt/balance bs=4k count=1 oflag=direct conv=notrunc 2>/tmp/dd & writer=$!");
    guest.await_that("grep -q '[1-9]' /sys/block/nbd*/inflight");
    guest.fail("kill -KILL $mount; wait $writer");
    guest.unmount_once_idle("/mnt");
    assert_nothing_is_left(&mut guest);
}

/// Bugs 871 and 872.
#[test]
fn under_a_memory_limit_a_mount_is_an_io_flusher_or_refuses_to_start() {
    const PF_MEMALLOC_NOIO: u32 = 0x80000;
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    guest.run("group=/sys/fs/cgroup/memory; mount -t tmpfs none /sys/fs/cgroup && mkdir $group");
    guest.run("mount -t cgroup -o memory none $group && mkdir $group/small");
    guest.run("echo 200M >$group/small/memory.limit_in_bytes && echo $$ >$group/small/cgroup.procs");
    let complaint = guest.fail("/usr/bin/setpriv --bounding-set=-sys_resource parvol mount db /mnt");
    assert!(complaint.contains("CAP_SYS_RESOURCE") && complaint.contains("200 MiB"), "{complaint}");
    mount(&mut guest, "--format");
    let flags: u32 = guest.run("cut -d' ' -f9 /proc/$mount/stat").parse().unwrap();
    assert_ne!(flags & PF_MEMALLOC_NOIO, 0, "a new gateway would wait for write-back before its first line");
}

/// This kernel is too old to send FUSE requests again by itself.
#[test]
fn a_mount_through_fuse_outlives_its_gateway() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    guest.run("modprobe -a fuse loop; head -c 2000000 /dev/urandom >/data");
    // In a network namespace of its own, it cannot reach the NBD driver, and so gets as far as asking for a manager.
    guest.run("unshare -n parvol mount db /mnt --driver nbd 2>&1 | grep 'namespace cannot reach'");
    guest.run("unshare -n parvol mount db /mnt >/tmp/log 2>&1 & mount=$!");
    guest.await_that("grep -q manager /tmp/log");
    guest.run("kill $mount; wait $mount; true");
    guest.run("parvol mount db /mnt --format --driver fuse >/tmp/log 2>&1 & mount=$!");
    guest.await_that("grep -q 'is mounted at /mnt from /dev/loop' /tmp/log");
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    guest.run("dd if=/data of=/mnt/data bs=16k conv=fsync 2>/tmp/dd & writer=$!");
    wait_until("the gateway has a request", || {
        cluster.json("top --once")["volumes"][0]["in_flight"].as_u64() > Some(0)
    });
    guest.run(&format!("kill -KILL {}", cluster.json("volume show db")["gateway_pid"]));
    majority(Signal::CONT);
    guest.run("wait $writer && grep 'left unanswered' /tmp/log");
    guest.run("echo 3 >/proc/sys/vm/drop_caches; cmp /data /mnt/data && kill $mount && wait $mount");
    guest.fail("dmesg | grep -i 'I/O error'");
    guest.await_that("! ls /sys/block/loop*/loop");
}

fn kill_gateway(cluster: &Cluster, guest: &mut Guest, volume: &str) {
    let gateway = || cluster.json(&format!("volume show {volume}"))["gateway_pid"].as_u64();
    wait_until("the gateway reports", || gateway().is_some());
    let killed = gateway();
    guest.run(&format!("kill -KILL {}", killed.unwrap()));
    wait_until("it has a successor", || gateway() != killed);
}

#[test]
fn a_mount_through_nbd_outlives_its_gateway() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format");
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    guest.run("head -c 2097152 /dev/urandom >/data; dd if=/data of=/mnt/stalled bs=16k conv=fsync 2>/tmp/dd & writer=$!");
    guest.await_that("grep -q 'I/O is stalled' /tmp/log");
    kill_gateway(&cluster, &mut guest, "db");
    majority(Signal::CONT);
    guest.run("wait $writer && grep 'left unanswered' /tmp/log");

    let round = "(echo $round; cat /data) | head -c 2097152 >/new; \
                 dd if=/new of=/mnt/busy bs=1M oflag=direct conv=notrunc; \
                 dd if=/mnt/busy of=/read bs=1M iflag=direct; cmp /new /read";
    guest.run(&format!(
        "(set -e; until [ -e /stop ]; do round=$((round + 1)); {round}; : >/done; done) >/tmp/dd 2>&1 & writer=$!"
    ));
    for _ in 0..8 {
        kill_gateway(&cluster, &mut guest, "db");
        guest.run("rm -f /done");
        guest.await_that("[ -e /done ]");
    }
    guest.run(": >/tmp/log; kill -USR1 $mount");
    guest.await_that("grep -q 'is the gateway now' /tmp/log");
    guest.run(": >/stop; wait $writer");
    guest.run("echo 3 >/proc/sys/vm/drop_caches; cmp /data /mnt/stalled && kill $mount && wait $mount");
    guest.fail("dmesg | grep -i 'I/O error'");
    assert_nothing_is_left(&mut guest);
}

#[test]
fn the_nbd_device_gets_no_flushes_passes_trims_on_and_serves_beside_a_stalled_chunk() {
    let cluster = Cluster::start("--nodes 5");
    cluster.run("volume create db --size 640M --chunk-size 64M");
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format");
    assert_eq!(guest.run("cat /sys/block/nbd0/queue/write_cache"), "write through");
    let used_mib = || {
        let nodes = cluster.json("node list");
        nodes.as_array().unwrap().iter().map(|node| node["used_bytes"].as_u64().unwrap() >> 20).sum::<u64>()
    };
    let empty = used_mib();
    guest.run("dd if=/dev/urandom of=/mnt/large bs=1M count=16 conv=fsync");
    wait_until("the file takes room", || used_mib() > empty + 40);
    guest.run("rm /mnt/large && sync && fstrim /mnt");
    wait_until("its room is free", || used_mib() < empty + 20);

    let volume = cluster.json("volume show db");
    let replicas = |chunk: usize| volume["chunks"][chunk]["replicas"].as_array().unwrap();
    let keeps_majority = |&(stalled, other): &(usize, usize)| {
        !replicas(stalled)[..2].iter().all(|node| replicas(other).contains(node))
    };
    let (stalled, other) = (0..100).map(|pair| (pair / 10, pair % 10)).find(keeps_majority).unwrap();
    let majority =
        |signal| [0, 1].map(|at| cluster.signal(&format!("node-{}", replicas(stalled)[at]), signal));
    let read = "dd if=/dev/nbd0 of=/dev/null bs=4k count=1 iflag=direct";
    majority(Signal::STOP);
    guest
        .run(&format!("for n in $(seq 100); do {read} skip=$(({stalled} * 16384 + 2 * n)) 2>/tmp/dd & done"));
    guest.await_that("[ $(awk '{print $1}' /sys/block/nbd0/inflight) -ge 100 ]");
    guest.run(&format!("{read} skip=$(({other} * 16384))"));
    majority(Signal::CONT);
    guest.run("wait $!");
}

#[test]
fn ext4_and_xfs_grow_through_both_drivers() {
    for kind in ["ext4", "xfs"] {
        let cluster = Cluster::with_file_system(kind);
        let mut guest = Guest::boot(&cluster, None);
        guest.run("modprobe -a fuse loop xfs; head -c 1000000 /dev/urandom >/data");
        for (driver, size_mib) in [("nbd", 640), ("fuse", 1024)] {
            guest.run(&format!(
                ": >/tmp/log; parvol mount db /mnt --driver {driver} >>/tmp/log 2>&1 & mount=$!"
            ));
            guest.await_that("grep -q 'is mounted' /tmp/log");
            guest.run(&format!("cp /data /mnt/{driver}"));
            cluster.run(&format!("volume resize db --size {size_mib}M"));
            guest.await_that("grep -q 'with its volume' /tmp/log");
            guest.run(&format!("[ $(($(stat -fc '%b * %S' /mnt) >> 20)) -gt {} ]", size_mib - 128));
            guest.run("cmp /data /mnt/nbd && kill $mount && wait $mount");
        }
        guest.fail("dmesg | grep -i 'I/O error'");
    }
}

/// What docs/databases.md says of direct writes through this driver.
#[test]
fn a_direct_write_of_a_contiguous_page_reaches_the_gateway_whole() {
    let cluster = cluster();
    let mut guest = Guest::boot(&cluster, None);
    mount(&mut guest, "--format --log trace");
    guest.run("dd if=/dev/urandom of=/mnt/pages bs=1M count=1 conv=fsync; sync; : >/tmp/log");
    guest.run("dd if=/dev/urandom of=/mnt/pages bs=16k count=64 oflag=direct conv=notrunc");
    assert_eq!(guest.run("grep -c 'write offset=.* bytes=16384' /tmp/log"), "64");
}

#[test]
fn a_guest_keeps_what_it_synced_to_its_disk_when_a_node_and_then_the_guest_die() {
    let cluster = cluster();
    let attachment = cluster.attach("db", "");
    let mut guest = Guest::boot(&cluster, Some(&attachment.uri));
    guest.run("mkfs.ext4 -q /dev/vda && mount /dev/vda /mnt && cd /mnt");
    guest.run("while dd if=/dev/urandom of=churn bs=64k count=16 conv=fsync; do :; done 2>/dev/null &");
    let save = |name| format!("dd if=/dev/urandom of={name} bs=64k count=32 conv=fsync && sync .");
    guest.run(&save("before"));
    let leader = cluster.first_leader("db");
    cluster.signal(&format!("node-{leader}"), Signal::KILL);
    guest.run(&save("after"));
    let sums = guest.run("kill -0 $! && md5sum before after");
    drop((guest, attachment));

    let attachment = cluster.attach("db", "--force");
    let mut guest = Guest::boot(&cluster, Some(&attachment.uri));
    assert_eq!(guest.run("mount /dev/vda /mnt && cd /mnt && md5sum before after"), sums);
    guest.run("cd / && umount /mnt && e2fsck -fn /dev/vda");
}
