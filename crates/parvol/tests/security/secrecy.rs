//! What other users of a machine, and later users of a disk, can see.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::clients::program;
use crate::harness::{Cluster, Signal, qemu_io, succeed, wait_until};

/// Gives how many things it looked at.
fn assert_private(path: &Path) -> usize {
    assert_eq!(fs::metadata(path).unwrap().mode() & 0o077, 0, "others have rights to {path:?}");
    1 + fs::read_dir(path)
        .into_iter()
        .flatten()
        .map(|entry| assert_private(&entry.unwrap().path()))
        .sum::<usize>()
}

#[test]
fn every_file_and_socket_is_private_to_its_owner() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let disk = cluster.attach("disk", "");
    let made = ["tls", "node-1", "node-1.toml", "node-1.log", "client.toml", "manager.toml", "manager.redb"];
    assert!(made.iter().map(|name| assert_private(&cluster.path(name))).sum::<usize>() > 25);
    assert_private(&disk.socket);
}

#[test]
fn deleted_data_is_never_read_through_a_new_volume() {
    // Two such volumes do not fit, so the second can only lie where the first did.
    const BYTES: usize = 96 << 20;
    let mut cluster = Cluster::start("--node-capacity 160M");
    cluster.run("volume create disk --size 96M --chunk-size 64M");
    let mut old = cluster.attach("disk", "");
    qemu_io(&old.uri, &["write -P 0x5e 0 96M"]);
    old.process.stop();
    cluster.run("volume delete disk --yes");
    wait_until("its space is free", || cluster.json("status")["used_bytes"].as_u64().unwrap() < BYTES as u64);

    cluster.run("volume create disk --size 96M --chunk-size 64M");
    let new = cluster.attach("disk", "");
    qemu_io(&new.uri, &["read -P 0 0 96M"]);
    // Sectors that leave most of a block unwritten, in space that is being used again.
    let mut expected = vec![0; BYTES];
    let sectors = (512..16 << 20).step_by(37 * 512).map(|offset| (offset, 512));
    let writes: Vec<_> = sectors.chain([(16 << 20, (80 << 20) - 512)]).collect();
    writes.iter().for_each(|&(offset, len)| expected[offset..][..len].fill(1));
    let writes: Vec<_> = writes.iter().map(|(offset, len)| format!("write -P 1 {offset} {len}")).collect();
    qemu_io(&new.uri, &writes.iter().map(String::as_str).collect::<Vec<_>>());

    for crash in [false, true] {
        for name in ["node-1", "node-2", "node-3"].into_iter().filter(|_| crash) {
            cluster.signal(name, Signal::KILL);
            cluster.restart(name);
        }
        succeed(program("nbdcopy --no-extents").arg(&new.uri).arg(cluster.path("copy")));
        assert!(fs::read(cluster.path("copy")).unwrap() == expected);
        cluster.wait_healthy();
        cluster.run("volume verify disk");
    }
}
