//! An etcd that runs, and says no.

use std::fs;

use serde_json::Value;

use crate::harness::etcd_quota::{fill, raise_quota};
use crate::harness::{Cluster, Etcd, Process, Signal, qemu_io, wait_until};

#[test]
fn a_manager_that_starts_at_the_quota_gives_the_remedy_and_is_active_once_there_is_room() {
    let mut etcd = Etcd::start_with_flags(&["--quota-backend-bytes=4000000"]);
    let mut cluster = Cluster::start(&format!("--etcd {}", etcd.urls()));
    cluster.run("volume create db --size 64M");
    let disk = cluster.attach("db", "");
    fill(&etcd);
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    wait_until("status gives the remedy", || cluster.fail("status").contains("etcdctl alarm disarm"));
    qemu_io(&disk.uri, &["write 0 4k"]);
    raise_quota(&mut etcd);
    cluster.wait_healthy();
}

#[test]
fn at_its_quota_status_says_so_and_changes_are_refused_until_there_is_room() {
    let mut etcd = Etcd::start_with_flags(&["--quota-backend-bytes=4000000"]);
    let mut cluster = Cluster::start(&format!("--etcd {}", etcd.urls()));
    cluster.run("volume create db --size 64M");
    let disk = cluster.attach("db", "");
    fill(&etcd);
    let says_so = |status: &Value| {
        status["health"] == "degraded" && status["problems"].to_string().contains("reached its quota")
    };
    cluster.wait_for_status("status says so", says_so);

    for change in ["volume create other --size 64M", "volume delete db --force --yes"] {
        let complaint = cluster.fail(change);
        assert!(complaint.contains("nothing was changed") && complaint.contains("quota"), "{complaint}");
        assert!(says_so(&cluster.json("status")));
    }
    qemu_io(&disk.uri, &["write 0 4k"]);

    raise_quota(&mut etcd);
    cluster.wait_healthy();
    cluster.run("volume create later --size 64M");
    // A manager that starts checks the digest of all the records, which the refusals must have left alone.
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    cluster.wait_healthy();
    assert_eq!(cluster.json("volume list").as_array().unwrap().len(), 2);
}

#[test]
fn without_its_json_gateway_the_manager_names_the_setting() {
    let etcd = Etcd::start_with_flags(&["--enable-grpc-gateway=false"]);
    let cluster = Cluster::start("");
    let config = cluster.path("other.toml");
    let port = crate::harness::free_port();
    fs::write(&config, format!("listen = '127.0.0.1:{port}'\netcd = ['{}']", etcd.urls())).unwrap();
    let mut command = cluster.command(&format!("manager run --config {}", config.display()));
    let mut manager = Process::spawn(&mut command, cluster.path("other.log"));
    manager.await_that("it names the setting", |it| it.log().contains("enable-grpc-gateway")).unwrap();
}

/// Bug 1302. The unspecified address is not on loopback, yet leads to this machine.
#[test]
fn an_etcd_beyond_loopback_needs_tls_or_insecure() {
    let (etcd, cluster) = (Etcd::start(1), Cluster::start(""));
    let (config, port) = (cluster.path("other.toml"), crate::harness::free_port());
    let url = etcd.urls().replace("127.0.0.1", "0.0.0.0");
    fs::write(&config, format!("listen = '127.0.0.1:{port}'\netcd = ['{url}']")).unwrap();
    let mut command = cluster.command(&format!("manager run --config {}", config.display()));
    let mut manager = Process::spawn(&mut command, cluster.path("other.log"));
    wait_until("it ends or listens", || {
        !manager.is_running() || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok()
    });
    assert!(!manager.is_running() && manager.log().contains("etcd_credential"), "{}", manager.log());

    Cluster::start(&format!("--insecure --etcd {url}")).run("volume create db --size 64M");
}
