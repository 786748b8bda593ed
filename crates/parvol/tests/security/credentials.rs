//! Credentials over a cluster's life: without managers, through renewal, in a browser and at etcd.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use parvol_tls::Role;
use parvol_types::NodeId;

use crate::clients::{Load, program, script};
use crate::harness::{Cluster, Etcd, Process, Signal, succeed, wait_until, wait_until_readmitted};
use crate::intruder::nbds;

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

fn restart_each_node(cluster: &mut Cluster, load: &mut Load, await_return: impl Fn(&Cluster, &str)) {
    for name in NODES {
        cluster.signal(name, Signal::TERM);
        load.wait_for_progress();
        cluster.restart(name);
        load.wait_for_progress();
        await_return(cluster, name);
    }
}

#[test]
fn a_grant_lets_an_attachment_reconnect_and_fail_over_with_no_manager() {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 384M --chunk-size 64M");
    let client = cluster.issue("client", "client disk").with_extension("toml");
    let disk = cluster.attach("disk", &format!("--config {}", client.display()));
    let mut load = Load::start(&cluster, &disk);
    cluster.signal("manager", Signal::KILL);
    let ports = BTreeMap::from(NODES.map(|name| (name, cluster.configure_metrics(name))));
    let viewer = cluster.issue("viewer", "viewer");
    // Until a node may vote again, stopping the next would be a second failure (C9).
    restart_each_node(&mut cluster, &mut load, |_, name| {
        let mut curl = program(&format!("curl -sk https://127.0.0.1:{}/metrics", ports[name]));
        curl.arg("--cert")
            .arg(viewer.join("client-cert.pem"))
            .arg("--key")
            .arg(viewer.join("client-key.pem"));
        wait_until_readmitted(|| String::from_utf8(curl.output().unwrap().stdout).unwrap());
    });
    load.stop();
    load.check(&disk);
}

#[test]
fn every_credential_and_the_authority_itself_are_replaced_under_load() {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 384M --chunk-size 64M");
    let client = cluster.issue("client", "client disk").with_extension("toml");
    let disk = cluster.attach("disk", &format!("--config {}", client.display()));
    let mut load = Load::start(&cluster, &disk);

    let (home, successor) = (cluster.path("tls/authority"), cluster.path("successor"));
    succeed(cluster.command("tls init").arg(&successor));
    let files = |name| [&home, &successor].map(|dir| fs::read_to_string(dir.join(name)).unwrap());
    let ([old, new], [old_key, new_key]) = (files("ca-cert.pem"), files("ca-key.pem"));
    let steps = [(format!("{old}{new}"), &old_key), (format!("{new}{old}"), &new_key), (new, &new_key)];
    for (step, (trusted, key)) in (1..).zip(steps) {
        fs::write(home.join("ca-cert.pem"), trusted).unwrap();
        fs::write(home.join("ca-key.pem"), key).unwrap();
        for holder in ["admin", "manager", "node 1", "node 2", "node 3"] {
            cluster.issue(&holder.replace(' ', "-"), holder);
        }
        cluster.issue("client", "client disk");
        cluster.signal("manager", Signal::TERM);
        cluster.restart("manager");
        wait_until("the gateway has renewed", || {
            disk.process.log().matches("renewed credential").count() >= step
        });
        restart_each_node(&mut cluster, &mut load, |cluster, _| cluster.wait_healthy());
    }
    load.stop();
    load.check(&disk);
    cluster.run("volume verify disk");
}

/// Returns once the client has a connection, over which it then reads until that is closed.
fn reader(cluster: &Cluster, gateway: SocketAddr, name: &str) -> Process {
    let uri = nbds(gateway, &cluster.issue(name, "client disk"));
    let reader = Process::spawn(script("reader.py").arg(uri), cluster.path(&format!("{name}.log")));
    wait_until("the client has connected", || reader.log().contains("connected"));
    reader
}

#[test]
fn a_gateway_drops_the_clients_of_an_authority_that_was_replaced_and_still_releases_its_volume() {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let (mut gateway, address) = cluster.serve(&cluster.issue("gateway", "client disk"), "disk");
    let mut clients = vec![reader(&cluster, address, "stolen")];

    let (home, successor) = (cluster.path("tls/authority"), cluster.path("successor"));
    succeed(cluster.command("tls init").arg(&successor));
    let files = |name| [&home, &successor].map(|dir| fs::read_to_string(dir.join(name)).unwrap());
    let ([old, new], [_, new_key]) = (files("ca-cert.pem"), files("ca-key.pem"));
    fs::write(home.join("ca-key.pem"), new_key).unwrap();
    for (round, trusted) in (1..).zip([format!("{new}{old}"), new]) {
        assert!(clients.iter_mut().all(|client| client.is_running()));
        fs::write(home.join("ca-cert.pem"), trusted).unwrap();
        for holder in ["admin", "manager", "node 1", "node 2", "node 3"] {
            cluster.issue(&holder.replace(' ', "-"), holder);
        }
        for name in ["manager", "node-1", "node-2", "node-3"] {
            cluster.signal(name, Signal::KILL);
            cluster.restart(name);
        }
        cluster.issue("gateway", "client disk");
        wait_until("the gateway has renewed", || {
            gateway.log().matches("renewed credential").count() >= round
        });
        clients.push(reader(&cluster, address, &format!("user-{round}")));
    }
    assert!(clients[0].wait().success());
    assert!(clients[1..].iter_mut().all(|client| client.is_running()));

    gateway.stop();
    assert!(cluster.json("volume show disk")["owner"].is_null(), "{}", gateway.log());
}

#[test]
fn a_credential_that_will_not_do_is_explained() {
    let cluster = Cluster::start("--tls");
    let complaint = |credential: &str| {
        let config =
            fs::read_to_string(cluster.path("node-1.toml")).unwrap().replace("tls/node-1", credential);
        fs::write(cluster.path("edited.toml"), config).unwrap();
        cluster.fail(&format!("node run --config {}", cluster.path("edited.toml").display()))
    };
    cluster.expired("expired", Role::node(NodeId(1)));
    assert!(complaint("tls/expired").contains("expired at"));
    assert!(complaint("tls/node-2").contains("parvol tls issue node 1"));
    assert!(complaint("tls/nowhere").contains("cannot use"));
    let key = cluster.issue("loose", "node 1").join("client-key.pem");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(complaint("tls/loose").contains("chmod 600"));
    fs::copy(cluster.path("tls/node-2/client-key.pem"), key).unwrap();
    assert!(complaint("tls/loose").contains("make it again"));
}

#[test]
fn status_warns_of_a_credential_that_is_about_to_expire() {
    let mut cluster = Cluster::start("--tls");
    assert!(!cluster.run("status").contains("renewed"));
    for (life, warned) in [("3d", true), ("30d", false)] {
        cluster.issue("node-2", &format!("node 2 --valid-for {life}"));
        cluster.signal("node-2", Signal::TERM);
        cluster.restart("node-2");
        wait_until("status tells", || cluster.run("status").contains("first that of node 2 by") == warned);
    }
}

#[test]
fn a_browser_sees_the_dashboard_through_a_relay_that_only_looks() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let relay = Process::spawn(&mut cluster.command("dashboard"), cluster.path("relay.log"));
    wait_until("the relay listens", || relay.log().contains("Ctrl-C"));
    let url = relay.log().split(' ').nth(1).unwrap().to_owned();
    let (site, jar) = (url.split("/?").next().unwrap(), cluster.path("cookies"));
    let browse = |arguments: &str| {
        succeed(
            program(&format!("curl -sL -w %{{http_code}} {arguments}"))
                .arg("-b")
                .arg(&jar)
                .arg("-c")
                .arg(&jar),
        )
    };
    assert!(browse(&format!("{site}/v1/status")).ends_with("403"));
    assert!(browse(&format!("{url}0")).ends_with("403"));
    assert!(browse(&url).contains("<title>parvol"));
    assert!(browse(&format!("{site}/v1/volumes")).contains("\"disk\""));
    assert!(browse(&format!("-X DELETE {site}/v1/volumes/disk")).ends_with("405"));
    assert!(browse(&format!("-H Origin:http://example.com {site}/v1/status")).ends_with("403"));
    assert!(browse(&format!("-H Host:example.com {url}")).ends_with("403"));
}

#[test]
fn managers_share_an_etcd_over_mutual_tls() {
    let home = tempfile::tempdir().unwrap();
    let parvol =
        |line: &str| succeed(program(&format!("{} tls {line}", crate::harness::PARVOL)).current_dir(&home));
    parvol("init authority");
    parvol("issue viewer --authority authority --out member --host 127.0.0.1");
    parvol("issue viewer --authority authority --out user");
    let etcd = Etcd::start_with(1, Some(&home.path().join("member")));
    let user = home.path().join("user");
    let cluster = Cluster::start(&format!(
        "--tls --managers 2 --etcd {} --etcd-credential {}",
        etcd.urls(),
        user.display()
    ));
    cluster.run("volume create disk --size 64M");

    let reaches_etcd = |credential: &std::path::Path| {
        let mut curl = program(&format!("curl -sf {}/version --cacert", etcd.urls()));
        curl.arg(user.join("ca-cert.pem")).arg("--cert").arg(credential.join("client-cert.pem"));
        curl.arg("--key").arg(credential.join("client-key.pem")).output().unwrap().status.success()
    };
    assert!(reaches_etcd(&user));
    assert!(!reaches_etcd(&cluster.path("tls/admin")));
    let config =
        fs::read_to_string(cluster.path("manager.toml")).unwrap().replace("manager.pid", "edited.pid");
    // Bug 804. The second is of the cluster's authority too, but expects etcd's own of the members.
    let (mixed, authority) = (cluster.path("tls/mixed"), cluster.path("tls/authority"));
    parvol(&format!("issue viewer --authority {} --out {}", authority.display(), mixed.display()));
    fs::copy(user.join("ca-cert.pem"), mixed.join("ca-cert.pem")).unwrap();
    for credential in ["tls/admin", "tls/mixed"] {
        fs::write(cluster.path("edited.toml"), config.replace(user.to_str().unwrap(), credential)).unwrap();
        let complaint =
            cluster.fail(&format!("manager run --config {}", cluster.path("edited.toml").display()));
        assert!(complaint.contains("authority of its own"), "{complaint}");
    }

    let first_is_active =
        cluster.json("status")["dashboard"] == format!("https://{}/", cluster.address("manager"));
    cluster.signal(if first_is_active { "manager" } else { "manager-2" }, Signal::KILL);
    wait_until("the standby serves", || {
        cluster.command("volume show disk").output().unwrap().status.success()
    });
}

#[test]
fn status_warns_of_the_credentials_of_etcd_and_of_a_standby() {
    let home = tempfile::tempdir().unwrap();
    let parvol =
        |line: &str| succeed(program(&format!("{} tls {line}", crate::harness::PARVOL)).current_dir(&home));
    parvol("init authority");
    parvol("issue viewer --authority authority --out member --host 127.0.0.1 --valid-for 2d");
    parvol("issue viewer --authority authority --out user --valid-for 3d");
    let etcd = Etcd::start_with(1, Some(&home.path().join("member")));
    let user = home.path().join("user");
    let arguments = format!("--tls --managers 2 --etcd {} --etcd-credential {}", etcd.urls(), user.display());
    let mut cluster = Cluster::start(&arguments);
    wait_until("status names etcd's", || cluster.run("status").contains("first that of etcd at"));
    assert!(cluster.run("status").contains("2 of the credentials"));

    let first_is_active =
        cluster.json("status")["dashboard"] == format!("https://{}/", cluster.address("manager"));
    let standby = if first_is_active { "manager-2" } else { "manager" };
    cluster.issue(standby, "manager --valid-for 1d");
    cluster.signal(standby, Signal::TERM);
    cluster.restart(standby);
    let names_it = || cluster.run("status").contains("3 of the credentials");
    wait_until("status counts the standby's", names_it);
    assert!((0..10).all(|_| names_it()));
}

/// Bug 804.
#[test]
fn a_manager_refuses_an_etcd_that_trusts_the_clusters_authority_beside_its_own() {
    let (cluster, home) = (Cluster::start("--tls"), tempfile::tempdir().unwrap());
    let parvol =
        |line: &str| succeed(program(&format!("{} tls {line}", crate::harness::PARVOL)).current_dir(&home));
    parvol("init authority");
    parvol("issue viewer --authority authority --out member --host 127.0.0.1");
    parvol("issue viewer --authority authority --out user");
    let (member, user) = (home.path().join("member"), home.path().join("user"));
    let both = [&user, &cluster.path("tls/admin")].map(|dir| fs::read(dir.join("ca-cert.pem")).unwrap());
    fs::write(member.join("ca-cert.pem"), both.concat()).unwrap();
    let etcd = Etcd::start_with(1, Some(&member));
    let agent = parvol_api::https::agent(Some(&crate::intruder::load(&user)), None);
    wait_until("etcd serves", || agent.get(format!("{}/health", etcd.urls())).call().is_ok());

    let (own, config) = (cluster.path("tls/manager"), home.path().join("manager.toml"));
    let (port, url) = (parvol_testbed::ports::free_port(), etcd.urls());
    let keys = format!(
        "listen = '127.0.0.1:{port}'\ncredential = {own:?}\netcd = ['{url}']\netcd_credential = {user:?}"
    );
    fs::write(&config, keys).unwrap();
    let complaint = cluster.fail(&format!("manager run --config {}", config.display()));
    assert!(complaint.contains("accepts the cluster's credentials"), "{complaint}");
}
