//! Credentials that are issued again while their holders run.

use std::fs;
use std::time::{Duration, SystemTime};

use parvol_tls::{Authority, Credential, Role, Terms};
use parvol_types::NodeId;

use crate::clients::{Load, program};
use crate::harness::{Cluster, Etcd, PARVOL, Signal, qemu_io, succeed, wait_until};

const ROLES: [&str; 4] = ["manager", "node-1", "node-2", "node-3"];

#[test]
fn every_role_takes_up_a_renewal_and_outlives_the_revocation_of_the_old_under_load() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 384M --chunk-size 64M");
    let (old_client, client) = cluster.issue("client", "client db");
    let disk = cluster.attach("db", &client);
    let mut load = Load::start(&cluster, &disk);
    let pids = ROLES.map(|name| cluster.pid(name));
    let holders = ROLES.map(|name| (name, name.replace('-', " ")));
    for (name, holder) in holders.into_iter().chain([("client", "client db".into())]) {
        let old = Credential::load(&cluster.path("tls").join(name)).unwrap().id().unwrap().to_string();
        let (new, _) = cluster.issue(name, &holder);
        cluster.wait_until_in_use(&new, true);
        cluster.run(&format!("tls revoke {old}"));
        load.wait_for_progress();
        cluster.wait_healthy();
    }
    cluster.wait_until_in_use(&old_client, false);
    assert_eq!(ROLES.map(|name| cluster.pid(name)), pids);
    load.stop();
    load.check(&disk);
    cluster.run("volume verify db");
}

#[test]
fn the_authority_is_replaced_under_load_with_no_restart() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 384M --chunk-size 64M");
    let disk = cluster.attach("db", &cluster.issue("client", "client db").1);
    let mut load = Load::start(&cluster, &disk);
    let (_, outdated) = cluster.issue("outdated", "admin");
    let (home, successor) = (cluster.path("tls/authority"), cluster.path("successor"));
    succeed(cluster.command("tls init").arg(&successor));
    let files = |name| [&home, &successor].map(|dir| fs::read_to_string(dir.join(name)).unwrap());
    let ([old, new], [old_key, new_key]) = (files("ca-cert.pem"), files("ca-key.pem"));
    for (trusted, key) in
        [(format!("{old}{new}"), &old_key), (format!("{new}{old}"), &new_key), (new, &new_key)]
    {
        fs::write(home.join("ca-cert.pem"), trusted).unwrap();
        fs::write(home.join("ca-key.pem"), key).unwrap();
        cluster.issue("admin", "admin");
        for holder in ["manager", "node 1", "node 2", "node 3", "client db"] {
            let (id, _) = cluster.issue(&holder.replace(" db", "").replace(' ', "-"), holder);
            cluster.wait_until_in_use(&id, true);
            cluster.wait_healthy();
        }
        load.wait_for_progress();
    }
    load.stop();
    load.check(&disk);
    fs::copy(home.join("ca-cert.pem"), cluster.path("tls/outdated/ca-cert.pem")).unwrap();
    cluster.fail(&format!("status {outdated}"));
}

#[test]
fn a_bad_new_credential_is_turned_down_and_harms_nothing() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 384M --chunk-size 64M");
    let (_, client) = cluster.issue("client", "client db");
    let disk = cluster.attach("db", &client);
    let mut load = Load::start(&cluster, &disk);
    let (ours, foreign) = (
        Authority::open(&cluster.path("tls/authority")).unwrap(),
        Authority::create(&cluster.path("foreign")).unwrap(),
    );
    let roles = [("manager", Role::Manager), ("node-1", Role::node(NodeId(1))), ("client", Role::Admin)];
    let issue = |authority: &Authority, name: &str, role: &Role, expires| {
        let terms = Terms { role: role.clone(), name: None, hosts: Vec::new(), expires };
        authority.issue(&terms, &cluster.path("tls").join(name)).unwrap();
    };
    let (past, future) =
        (SystemTime::now() - Duration::from_secs(60), SystemTime::now() + Duration::from_secs(3600));
    let mut expect = |complaints: [&str; 2]| {
        for (name, complaint) in ["manager", "node-1"].into_iter().zip(complaints) {
            wait_until(&format!("{name} says: {complaint}"), || cluster.log_of(name).contains(complaint));
        }
        load.wait_for_progress();
        // These need new connections to the manager and to every node.
        cluster.run("volume verify db");
    };
    roles.iter().for_each(|(name, _)| {
        fs::write(cluster.path(&format!("tls/{name}/client-cert.pem")), "-----BEG").unwrap()
    });
    expect(["holds no certificate"; 2]);
    roles.iter().for_each(|(name, role)| issue(&ours, name, role, past));
    expect(["has expired"; 2]);
    roles.iter().for_each(|(name, _)| issue(&ours, name, &Role::node(NodeId(2)), future));
    expect(["is for another role", "does not name this node"]);
    roles.iter().for_each(|(name, role)| issue(&foreign, name, role, future));
    expect(["is of another authority"; 2]);
    cluster.wait_healthy();
    assert!(
        ![disk.process.log(), cluster.log_of("manager"), cluster.log_of("node-1")]
            .concat()
            .contains("is in use")
    );

    cluster.wait_until_in_use(&cluster.issue("node-1", "node 1").0, true);
    cluster.wait_until_in_use(&cluster.issue("client", "client db").0, true);
    load.stop();
    load.check(&disk);
}

#[test]
fn a_manager_outlives_its_first_credential_for_etcd() {
    let home = tempfile::tempdir().unwrap();
    let parvol = |line: &str| succeed(program(&format!("{PARVOL} tls {line}")).current_dir(&home));
    parvol("init authority");
    parvol("issue viewer --authority authority --out member --host 127.0.0.1");
    parvol("issue viewer --authority authority --out user");
    let (mut etcd, user) = (Etcd::start_with(1, Some(&home.path().join("member"))), home.path().join("user"));
    let mut cluster = Cluster::start(&format!("--etcd {} --etcd-credential {}", etcd.urls(), user.display()));
    cluster.signal("manager", Signal::TERM);
    parvol("issue viewer --authority authority --out user --valid-for 8s");
    let expires = Credential::load(&user).unwrap().expires();
    cluster.restart("manager");
    cluster.run("status --wait 1m");
    parvol("issue viewer --authority authority --out user");
    wait_until("the first has expired", || SystemTime::now() > expires + Duration::from_secs(1));
    etcd.kill(0);
    etcd.restart(0);
    wait_until("it stores a change", || cluster.command("node resume 1").output().unwrap().status.success());
    cluster.run("volume create db --size 64M");
    qemu_io(&cluster.attach("db", "").uri, &["write 0 4k"]);
}
