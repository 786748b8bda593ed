//! Managers and etcd that are given by name, while name servers fail.

use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::SeqCst};
use std::thread;

use crate::harness::{Cluster, Etcd, Signal, qemu_io, wait_until};
use crate::{in_namespaces, shell};

/// Says that every name is 127.0.0.`host`, and is silent while that is 0.
#[derive(Default)]
struct NameServer {
    host: AtomicU8,
    queries: AtomicUsize,
}

impl NameServer {
    /// Makes the resolver ask a silent server first, and then this one.
    fn behind_a_silent_one() -> Arc<Self> {
        let files = tempfile::tempdir().unwrap();
        let servers = "nameserver 127.0.0.53\nnameserver 127.0.0.54\n";
        for (name, text) in [("resolv.conf", servers), ("nsswitch.conf", "hosts: dns\n")] {
            fs::write(files.path().join(name), text).unwrap();
            shell(&format!("mount --bind {}/{name} /etc/{name}", files.path().display()));
        }
        let [silent, socket] = ["127.0.0.53:53", "127.0.0.54:53"].map(|it| UdpSocket::bind(it).unwrap());
        std::mem::forget(silent);
        let server = Arc::new(Self { host: 1.into(), ..Self::default() });
        let serving = server.clone();
        thread::spawn(move || serving.serve(&socket));
        server
    }

    fn serve(&self, socket: &UdpSocket) {
        let mut query = [0; 512];
        while let Ok((_, caller)) = socket.recv_from(&mut query) {
            self.queries.fetch_add(1, SeqCst);
            let question = &query[12..][..query[12..].iter().position(|&byte| byte == 0).unwrap() + 5];
            let (host, wants_ipv4) = (self.host.load(SeqCst), question.ends_with(&[0, 1, 0, 1]));
            let head = [query[0], query[1], 0x81, 0x80, 0, 1, 0, wants_ipv4.into(), 0, 0, 0, 0];
            let record = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, host];
            let answer = [&head[..], question, if wants_ipv4 { &record } else { &[] }].concat();
            if host != 0 {
                socket.send_to(&answer, caller).unwrap();
            }
        }
    }
}

/// Only the last of three names leads to a manager.
fn name_the_managers(cluster: &mut Cluster) {
    for name in ["client", "node-1", "node-2", "node-3"] {
        cluster.edit(name, "managers = [\"127.0.0.1", "managers = [\"a.test:1\", \"b.test:1\", \"c.test");
    }
    for node in ["node-1", "node-2", "node-3"] {
        cluster.signal(node, Signal::KILL);
        cluster.restart(node);
    }
}

#[test]
fn every_role_works_while_the_first_name_server_is_silent() {
    in_namespaces(|| {
        let etcd = Etcd::start(1);
        let mut cluster = Cluster::start(&format!("--tls --etcd {}", etcd.urls()));
        let _server = NameServer::behind_a_silent_one();
        cluster.signal("manager", Signal::KILL);
        cluster.edit("manager", "http://127.0.0.1", "http://etcd.test");
        cluster.restart("manager");
        name_the_managers(&mut cluster);
        wait_until("the nodes report", || {
            let status = cluster.command("status").output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains("3 up")
        });
        cluster.run("volume create db --size 64M");
        qemu_io(&cluster.attach("db", "--force").uri, &["write 0 4k"]);
    });
}

#[test]
fn a_running_node_follows_a_name_that_moves_and_keeps_it_when_no_server_answers() {
    in_namespaces(|| {
        let mut cluster = Cluster::start("--tls");
        let (server, direct) = (NameServer::behind_a_silent_one(), fs::read(cluster.path("client.toml")));
        // A look-up that fails then takes 2 s.
        fs::write("/etc/resolv.conf", "nameserver 127.0.0.54\noptions timeout:1\n").unwrap();
        name_the_managers(&mut cluster);
        fs::write(cluster.path("client.toml"), direct.unwrap()).unwrap();
        let hears_all = |cluster: &Cluster| cluster.run("status").contains("3 up");
        wait_until("the nodes report", || hears_all(&cluster));

        cluster.signal("manager", Signal::KILL);
        ["manager", "client"].iter().for_each(|name| cluster.edit(name, "127.0.0.1", "127.0.0.2"));
        cluster.restart("manager");
        server.host.store(2, SeqCst);
        wait_until("the nodes have followed", || hears_all(&cluster));

        server.host.store(0, SeqCst);
        // Each of three nodes asks for three names, twice and for two kinds of address, in each look-up.
        let twice_failed = server.queries.load(SeqCst) + 2 * 36;
        wait_until("look-ups have failed", || server.queries.load(SeqCst) >= twice_failed);
        cluster.signal("manager", Signal::KILL);
        cluster.restart("manager");
        wait_until("the nodes report again", || hears_all(&cluster));
    });
}
