//! A mount gives back the space of deleted files.

use std::fs;
use std::time::Duration;

use crate::harness::{Cluster, wait_until};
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
