//! An address that comes after the service has started.

use std::fs;
use std::net::TcpStream;

use crate::harness::{Cluster, Process, Signal, qemu_io, wait_until};
use crate::{in_namespaces, shell};

const LATE: &str = "192.0.2.1";

/// Starts a command, and waits until it has missed its address.
fn start_waiting(cluster: &Cluster, log: &str, arguments: &str) -> Process {
    let mut command = cluster.command(&format!("--insecure {arguments}"));
    let mut process = Process::spawn(&mut command, cluster.path(&format!("{log}.log")));
    process.await_that("it waits", |it| it.output().contains(&format!("listen on {LATE}"))).unwrap();
    process
}

#[test]
fn every_role_waits_for_its_address_and_can_be_stopped_meanwhile() {
    in_namespaces(|| {
        let cluster = Cluster::start("");
        let run = |role: &str, name: &str| {
            format!("{role} run --config {}", cluster.path(&format!("{name}.toml")).display())
        };
        for name in ["manager", "node-1", "node-2", "node-3"] {
            cluster.signal(name, Signal::TERM);
        }
        for name in ["manager", "client", "node-1", "node-2", "node-3"] {
            cluster.edit(name, "127.0.0.1", LATE);
        }
        let node = cluster.path("node-1.toml");
        fs::write(&node, format!("metrics = '{LATE}:7300'\n{}", fs::read_to_string(&node).unwrap())).unwrap();
        let roles = [
            ("manager", run("manager", "manager")),
            ("node-1", run("node", "node-1")),
            ("node-2", run("node", "node-2")),
            ("node-3", run("node", "node-3")),
            ("attach", format!("attach db --listen {LATE}:10809")),
        ];

        // The nodes move before they hold replicas, or two of them would wait for `node trust`.
        let servers =
            roles[..4].iter().map(|(name, it)| start_waiting(&cluster, &format!("first-{name}"), it));
        let mut servers = Vec::from_iter(servers);
        shell(&format!("ip address add {LATE}/32 dev lo"));
        wait_until("the nodes have moved", || {
            servers[1..].iter().all(|node| node.output().contains(&format!("listens on {LATE}")))
        });
        cluster.wait_for_status("the nodes report", |status| status["nodes"]["up"] == 3);
        cluster.run("volume create db --size 64M");
        cluster.wait_healthy();
        servers.iter_mut().rev().for_each(Process::stop);
        shell(&format!("ip address del {LATE}/32 dev lo"));

        let start = || roles.each_ref().map(|(name, arguments)| start_waiting(&cluster, name, arguments));
        start().iter_mut().for_each(Process::stop);

        let _running = start();
        shell(&format!("ip address add {LATE}/32 dev lo"));
        wait_until("the ports open", || {
            [10809, 7300].iter().all(|&port| TcpStream::connect((LATE, port)).is_ok())
        });
        qemu_io(&format!("nbd://{LATE}:10809/db"), &["write -P 1 0 4k", "read -P 1 0 4k"]);
        cluster.wait_healthy();
    });
}
