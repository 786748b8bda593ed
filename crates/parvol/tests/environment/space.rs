//! A `capacity` that the file system does not have.

use crate::harness::{Cluster, Signal, qemu_io, wait_until};
use crate::{in_namespaces, shell};

#[test]
fn a_node_warns_when_its_file_system_fills_up_and_stops_when_that_grows() {
    in_namespaces(|| {
        let mut cluster = Cluster::start("--node-capacity 4T");
        let data = cluster.path("node-3").display().to_string();
        cluster.signal("node-3", Signal::KILL);
        shell(&format!("mount -t tmpfs -o size=400M disk {data}"));
        cluster.restart("node-3");
        cluster.run("volume create db --size 1G");
        let disk = cluster.attach("db", "");
        let is_warned = || cluster.json("status")["warnings"].to_string().contains("Node 3 has used");
        qemu_io(&disk.uri, &["write 0 100M"]);
        cluster.wait_healthy();
        assert!(!is_warned());
        // The alerts go by this.
        let url = format!("{}metrics", cluster.json("status")["dashboard"].as_str().unwrap());
        let room =
            shell(&format!("curl -s --noproxy '*' {url} | grep '^parvol_node_room_bytes{{node=\"3\"'"));
        let room_mib = room.split_whitespace().last().unwrap().parse::<f64>().unwrap() as u64 >> 20;
        assert!((200..400).contains(&room_mib), "{room}");

        qemu_io(&disk.uri, &["write 100M 210M"]);
        wait_until("status warns", is_warned);
        shell(&format!("mount -o remount,size=2G {data}"));
        wait_until("the warning has gone", || !is_warned());
        shell(&format!("umount --lazy {data}"));
    });
}
