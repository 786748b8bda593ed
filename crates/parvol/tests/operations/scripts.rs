//! What a script relies on: error codes, exit codes, commands that can be repeated, and numbers that survive jq.

use serde_json::Value;

use crate::harness::{Cluster, Signal};

/// The error code and the exit code.
fn failure(cluster: &Cluster, arguments: &str) -> (String, i32) {
    let output = cluster.command(&format!("{arguments} --json")).output().unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    let sentence = format!("parvol: {}\n", error["message"].as_str().unwrap());
    assert_eq!(String::from_utf8(output.stderr).unwrap(), sentence);
    (error["code"].as_str().unwrap().into(), output.status.code().unwrap())
}

#[test]
fn an_error_has_a_code_and_not_now_differs_from_never() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    let _disk = cluster.attach("db", "");
    for (arguments, code) in [
        ("volume show other", "not_found"),
        ("node ok-to-stop --host mistyped", "not_found"),
        (&format!("attach other --socket {}", cluster.path("other").display()), "not_found"),
        ("volume clone db@none copy", "not_found"),
        ("volume create db --size 64M", "exists"),
        ("volume delete db", "invalid"),
        ("volume create -db --size 64M", "invalid"),
        ("volume create a/b --size 64M", "invalid"),
        ("status --config /nonexistent", "invalid"),
        ("volume delete db --yes", "in_use"),
        ("volume create huge --size 400G --chunk-size 64M", "no_room"),
    ] {
        assert_eq!(failure(&cluster, arguments), (code.into(), 1), "{arguments}");
    }
    cluster.signal("node-1", Signal::KILL);
    let refusal = cluster.command("node ok-to-stop 2 --json").output().unwrap();
    assert_eq!(refusal.status.code(), Some(75));
    assert_eq!(
        serde_json::from_slice::<Value>(&refusal.stdout).unwrap()["ok"],
        false,
        "it prints one document"
    );
    cluster.signal("manager", Signal::KILL);
    assert_eq!(failure(&cluster, "volume list"), ("unreachable".into(), 75));
}

#[test]
fn creating_and_deleting_can_be_repeated() {
    let cluster = Cluster::start("");
    let create = "volume create db --size 128M --if-not-exists";
    assert_eq!(cluster.json(create)["id"], cluster.json(create)["id"]);
    assert_eq!(failure(&cluster, "volume create db --size 1G --if-not-exists").0, "exists");
    assert_eq!(failure(&cluster, &format!("{create} --chunk-size 64M")).0, "exists");
    cluster.run("snapshot create db@one");
    let url = format!("file://{}", cluster.path("backups").display());
    cluster.run(&format!("backup create db@one --to {url}"));
    for delete in
        [&format!("backup delete db@one --from {url}"), "snapshot delete db@one", "volume delete db"]
    {
        for deleted in [true, false] {
            assert_eq!(cluster.json(&format!("{delete} --yes --if-exists"))["deleted"], deleted, "{delete}");
        }
        assert_eq!(failure(&cluster, &format!("{delete} --yes")).0, "not_found");
    }
}

#[test]
fn no_number_is_too_long_for_jq() {
    fn check(value: &Value, path: &str) {
        match value {
            Value::Object(fields) => fields.iter().for_each(|(key, it)| check(it, &format!("{path}.{key}"))),
            Value::Array(items) => items.iter().for_each(|item| check(item, path)),
            _ => assert!(value.as_u64().is_none_or(|number| number <= 1 << 53), "{path} is {value}"),
        }
    }
    let cluster = Cluster::start("");
    for arguments in
        ["volume create db --size 64M", "snapshot create db@one", "status", "node list", "events"]
    {
        check(&cluster.json(arguments), arguments);
    }
    let status = cluster.json("status");
    assert_eq!(status["cluster_digits"], status["cluster"].to_string());
}

#[test]
fn creating_a_volume_does_not_make_the_cluster_unavailable() {
    let cluster = Cluster::start("");
    // Its nodes cannot report a leader meanwhile.
    let signal_nodes = |signal| (1..=3).for_each(|id| cluster.signal(&format!("node-{id}"), signal));
    let managers = cluster.api();
    signal_nodes(Signal::STOP);
    let request = parvol_api::Create {
        name: "db".into(),
        size: 1 << 30,
        chunk_size: 64 << 20,
        token: 1,
        wrapped_key: None,
    };
    let health = managers.create(&request).map(|volume| volume.summary.health);
    signal_nodes(Signal::CONT);
    assert_ne!(health.unwrap(), parvol_api::Health::Unavailable);
    cluster.wait_healthy();
}
