//! A mount gives back the space of deleted files.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use crate::harness::{Cluster, Process, Signal, as_root, succeed, wait_until};
use crate::{Mount, noise};

#[test]
fn a_deleted_file_gives_its_space_back_unasked() {
    for kind in ["ext4", "xfs"] {
        let (cluster, data) = (Cluster::with_file_system(kind), noise());
        let mut mount = Mount::start(&cluster, "");
        let used_mib = || cluster.json("volume show db")["used_bytes"].as_u64().unwrap() >> 20;
        mount.save("kept", &data).unwrap();
        let before = used_mib();
        mount.save("table", &data.repeat(128)).unwrap();
        wait_until("the file is counted", || used_mib() >= 128);
        // The mount looks five times a second.
        std::thread::sleep(Duration::from_secs(1));
        fs::remove_file(mount.point.join("table")).unwrap();
        wait_until("its space has come back", || used_mib() < before + 16);
        mount.stop();
        assert!(Mount::start(&cluster, "").load("kept") == data);
    }
}

#[test]
fn a_pass_that_meets_a_stalled_chunk_holds_up_no_other() {
    let cluster = Cluster::start("--nodes 6");
    cluster.run("volume create db --size 1G --chunk-size 64M");
    cluster.wait_healthy();
    Mount::start(&cluster, "--format").stop();
    let (mut mount, waiting) = Mount::begin_until("sync", &cluster, "");
    mount.await_mount();
    let table = mount.point.join("table");
    // A pass begins once the mount has looked both with the file and without it.
    wait_until("a pass has begun", || {
        if fs::remove_file(&table).is_err() {
            succeed(as_root("fallocate").arg("--length=128M").arg(&table));
        }
        std::thread::sleep(Duration::from_millis(300));
        waiting.exists()
    });
    fs::remove_file(&table).ok();
    succeed(as_root("sync").arg("--file-system").arg(&mount.point));

    let apart = crate::conformance::stallable_chunk(&cluster).1;
    let signal = |signal| apart.iter().for_each(|node| cluster.signal(node, signal));
    signal(Signal::STOP);
    fs::remove_file(waiting).unwrap();
    wait_until("the pass has stalled", || {
        let volume = &cluster.json("top --once")["volumes"][0];
        volume["in_flight"].as_u64() >= Some(1) && volume["oldest_wait_micros"].as_u64() > Some(1_000_000)
    });
    let (mut dd, device) = (as_root("dd"), format!("if={}", mount.device().path.display()));
    dd.args([&device, "of=/dev/null", "iflag=direct", "count=1"]);
    let mut reader = Process::spawn(&mut dd, cluster.path("reader.log"));
    // A read that is held up cannot be killed, so the nodes go on also after a failure.
    let read = catch_unwind(AssertUnwindSafe(|| reader.assert_succeeds()));
    signal(Signal::CONT);
    assert!(read.is_ok(), "the first chunk did not answer");
    mount.stop();
}
