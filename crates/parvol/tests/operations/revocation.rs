//! Revoked credentials, used as their holders would go on using them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use parvol_tls::{Credential, manager_name};
use rustls::{ClientConnection, StreamOwned};

use crate::clients::{Load, program, script};
use crate::harness::{Cluster, Etcd, Process, Signal, ports::free_port, qemu_io, wait_until};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Whether curl gets a page with the credential of this name.
fn is_served(cluster: &Cluster, name: &str, address: &str, path: &str) -> bool {
    let dir = cluster.path("tls").join(name);
    let mut curl = program(&format!("curl -sfk --noproxy * https://{address}{path} --cert"));
    curl.arg(dir.join("client-cert.pem")).arg("--key").arg(dir.join("client-key.pem"));
    curl.output().unwrap().status.success()
}

#[test]
fn an_admin_is_revoked_by_name_at_every_manager() {
    let etcd = Etcd::start(1);
    let cluster = Cluster::start(&format!("--tls --managers 2 --etcd {}", etcd.urls()));
    let [active, standby] = cluster.active_and_standby();
    let alice = ["laptop", "desktop"].map(|name| cluster.issue(name, "admin --name alice"));
    let authority = format!("--authority {}", cluster.path("tls/authority").display());
    assert!(is_served(&cluster, "laptop", &cluster.listen(standby), "/metrics"));
    assert!(cluster.fail(&format!("tls revoke {} {}", alice[0].0, alice[0].1)).contains("this very request"));
    let own = cluster.path("tls").join(active);
    assert!(cluster.fail(&format!("tls revoke {}", own.display())).contains("the active manager uses"));
    assert!(cluster.fail(&format!("tls revoke --name alicia {authority}")).contains("nothing was revoked"));
    assert!(cluster.fail("tls revoke 12345").contains("16 hexadecimal digits"));

    for _repeat in 0..2 {
        assert_eq!(
            cluster.json(&format!("tls revoke --name alice {authority}")).as_array().unwrap().len(),
            2
        );
    }
    assert!(!is_served(&cluster, "desktop", &cluster.listen(active), "/v1/status"));
    wait_until("the standby refuses it", || {
        !is_served(&cluster, "laptop", &cluster.listen(standby), "/metrics")
    });
    assert_eq!(cluster.run("events --kind revoke").matches("admin alice").count(), 2);
    assert_eq!(cluster.run(&format!("tls list {authority}")).matches("revoked").count(), 2);

    // A standby whose own is revoked takes over only once it has a new one.
    cluster.run(&format!("tls revoke {}", cluster.path("tls").join(standby).display()));
    wait_until("it says so", || cluster.log_of(standby).contains("credential is revoked"));
    cluster.signal(active, Signal::KILL);
    cluster.issue(standby, "manager");
    wait_until("the standby serves", || is_served(&cluster, "admin", &cluster.listen(standby), "/v1/status"));
    cluster.fail(&format!("volume create db --size 64M {}", alice[0].1));
}

#[test]
fn a_manager_closes_a_connection_that_is_in_use_when_its_credential_is_revoked() {
    let cluster = Cluster::start("--tls");
    let (id, _) = cluster.issue("monitor", "viewer");
    let config = Credential::load(&cluster.path("tls/monitor")).unwrap().client_config();
    let socket = TcpStream::connect(cluster.listen("manager")).unwrap();
    let mut stream = StreamOwned::new(ClientConnection::new(config, manager_name()).unwrap(), socket);
    let mut is_answered = || {
        stream.write_all(b"GET /v1/cluster HTTP/1.1\r\nhost: manager\r\n\r\n").is_ok()
            && stream.read(&mut [0; 4096]).is_ok_and(|bytes| bytes > 0)
    };
    assert!(is_answered() && is_answered());
    cluster.run(&format!("tls revoke {id}"));
    wait_until("it is closed", || !is_answered());
}

#[test]
fn a_revoked_owner_is_shut_out_by_nodes_that_restart_with_no_manager_until_it_is_renewed() {
    let mut cluster = Cluster::start("--tls");
    ["db", "other"].iter().for_each(|name| _ = cluster.run(&format!("volume create {name} --size 64M")));
    let (id, client) = cluster.issue("client", "client db");
    let (revoked, other) = (cluster.attach("db", &client), cluster.attach("other", ""));
    qemu_io(&revoked.uri, &["write -P 1 0 4k"]);
    while cluster.json(&format!("tls revoke {id}"))[0]["pending_nodes"] != serde_json::json!([]) {}
    let mut read = cluster.stalled_io(&revoked, "read -P 1 0 4k");
    assert!(cluster.json("volume show db")["gateway"] == "silent", "it still reports");

    cluster.signal("manager", Signal::KILL);
    NODES.iter().for_each(|name| cluster.signal(name, Signal::KILL));
    NODES.iter().for_each(|name| cluster.restart(name));
    qemu_io(&other.uri, &["write 0 4k"]);
    drop(cluster.stalled_io(&revoked, "read 0 4k"));

    cluster.restart("manager");
    cluster.issue("client", "client db");
    read.assert_succeeds();
}

#[test]
fn a_revoked_node_is_left_out_by_its_peers_until_it_is_renewed() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 384M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    let mut load = Load::start(&cluster, &disk);
    cluster.run(&format!("tls revoke {}", cluster.path("tls/node-2").display()));
    // It would be unknown if any peer still reached it.
    cluster.wait_for_status("it is down", |it| it["nodes"]["down"] == 1 && it["chunks"]["degraded"] == 6);
    load.wait_for_progress();
    cluster.issue("node-2", "node 2");
    cluster.wait_healthy();
    load.stop();
    load.check(&disk);
}

#[test]
fn a_gateway_drops_a_revoked_client_and_keeps_the_others() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 64M");
    let (port, metrics) = (free_port(), format!("127.0.0.1:{}", free_port()));
    let mut attach = cluster.command(&format!("attach db --listen 127.0.0.1:{port} --metrics {metrics}"));
    let gateway = Process::spawn(&mut attach, cluster.path("gateway.log"));
    wait_until("it listens", || gateway.log().contains("is ready"));
    let uri = |name: &str| {
        format!("nbds://127.0.0.1:{port}/?tls-certificates={}", cluster.path("tls").join(name).display())
    };
    let [(id, mut revoked), (_, mut kept)] = ["revoked", "kept"].map(|name| {
        let (id, _) = cluster.issue(name, "admin");
        let reader = Process::spawn(script("reader.py").arg(uri(name)), cluster.path(&format!("{name}.log")));
        wait_until("the client has connected", || reader.log().contains("connected"));
        (id, reader)
    });
    cluster.run(&format!("tls revoke {id}"));
    revoked.assert_succeeds();
    assert!(kept.is_running());
    for (name, is_let_in) in [("revoked", false), ("kept", true)] {
        assert_eq!(program("nbdinfo").arg(uri(name)).output().unwrap().status.success(), is_let_in);
        assert_eq!(is_served(&cluster, name, &metrics, "/metrics"), is_let_in);
    }
}

#[test]
fn a_recovery_keeps_the_revocations_of_lost_metadata_and_the_log_of_old() {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 64M");
    let (id, _) = cluster.issue("stolen", "admin");
    cluster.run(&format!("tls revoke {id}"));
    let recover = format!("manager recover --config {}", cluster.path("manager.toml").display());
    for (is_lost, events) in [(false, 2), (true, 0)] {
        cluster.wait_healthy();
        cluster.signal("manager", Signal::TERM);
        if is_lost {
            fs::remove_file(cluster.path("manager.redb")).unwrap();
        }
        assert_eq!(cluster.json(&format!("{recover} --no-other-nodes"))["rebuilt"], true);
        cluster.restart("manager");
        assert_eq!(cluster.json("events").as_array().unwrap().len(), events);
        assert!(!is_served(&cluster, "stolen", &cluster.listen("manager"), "/v1/status"));
    }
}
