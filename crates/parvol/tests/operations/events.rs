//! The audit log, on a running cluster.

use serde_json::Value;

use crate::harness::{Cluster, Etcd, Signal, wait_until};

fn lines(events: &Value) -> Vec<String> {
    let line =
        |event: &Value| ["by", "kind", "subject"].map(|field| event[field].as_str().unwrap()).join(": ");
    events.as_array().unwrap().iter().map(line).collect()
}

#[test]
fn each_change_is_logged_once_with_its_credential_and_survives_a_failover() {
    let etcd = Etcd::start(1);
    let cluster = Cluster::start(&format!("--tls --nodes 4 --managers 2 --etcd {}", etcd.urls()));
    let ((alice_id, alice), (_, bob)) =
        (cluster.issue("laptop", "admin --name alice"), cluster.issue("bob", "admin"));
    cluster.run(&format!("volume create db --size 64M --chunk-size 64M {alice}"));
    cluster.fail(&format!("volume create db --size 64M {bob}"));
    for _repeat in 0..2 {
        cluster.run(&format!("volume resize db --size 128M {bob}"));
    }
    let (_, host) = cluster.issue("sql-2", "client db");
    let _owners = [cluster.attach("db", ""), cluster.attach("db", &format!("--force {host}"))];
    cluster.run(&format!("volume detach db --force {host}"));
    for command in
        ["volume set db --iops 9", "node trust 2", "node drain 4", "node remove 4", "node resume 4"]
    {
        cluster.run(&format!("{command} {alice}"));
    }
    cluster.run(&format!("volume delete db --yes {bob}"));
    let before = cluster.json("events");
    let expected = [
        "admin alice: create: db",
        "admin bob: resize: db",
        "client sql-2: takeover: db",
        "client sql-2: detach: db",
        "admin alice: limit: db",
        "admin alice: trust: node 2",
        "admin alice: drain: node 4",
        "admin alice: remove: node 4",
        "admin alice: resume: node 4",
        "admin bob: delete: db",
    ];
    assert_eq!(lines(&before), expected);
    assert_eq!(before[0]["credential"], alice_id);

    cluster.signal(cluster.active_and_standby()[0], Signal::KILL);
    wait_until("the standby serves", || cluster.command("events").output().unwrap().status.success());
    assert_eq!(cluster.json("events"), before);
    assert_eq!(lines(&cluster.json("events --subject db --limit 2")), [expected[4], expected[9]]);
    assert_eq!(lines(&cluster.json("events --kind drain")), [expected[6]]);
    assert_eq!(lines(&cluster.json(&format!("events --after {} --limit 1", before[0]["id"]))), [expected[1]]);
    assert!(cluster.run("events").contains("to 134217728 bytes"));
    assert!(cluster.fail(&format!("events {host}")).contains("does not allow"));
}
