//! The HTTP API, as a script uses it through curl.

use serde_json::Value;

use crate::clients::program;
use crate::harness::{Cluster, Etcd, Process, Signal, qemu_io, succeed, try_qemu_io, wait_until};

/// Gives the status and the body, which must be JSON.
#[track_caller]
fn curl(cluster: &Cluster, manager: &str, path: &str, options: &str) -> (u16, Value) {
    let mut curl = program(&format!("curl -sS --noproxy * {options}"));
    curl.args(["-w", "\n%{http_code} %{content_type}"]);
    let output = succeed(curl.arg(format!("http://{}{path}", cluster.listen(manager))));
    let (body, trailer) = output.rsplit_once('\n').unwrap();
    assert_eq!(&trailer[4..], "application/json", "{options} {path}: {output}");
    (trailer[..3].parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[test]
fn a_change_to_a_volume_is_answered_with_the_volume() {
    let cluster = Cluster::start("");
    let post = |path, body: &str| curl(&cluster, "manager", path, &format!("--json {body}"));
    let create = r#"{"name":"db","size":1048576}"#;
    let (status, made) = post("/v1/volumes", create);
    assert_eq!((status, &made["size"], &made["chunk_size"]), (200, &(1 << 20).into(), &(10u64 << 30).into()));
    assert_eq!(made["id"], cluster.json("volume show db")["id"]);
    assert_eq!(post("/v1/volumes", create).0, 409);

    let (_, grown) = post("/v1/volumes/db/resize", r#"{"size":21474836480}"#);
    assert!(
        grown["id"] == made["id"] && grown["size"] == 20u64 << 30 && grown["chunks"][1].is_object(),
        "{grown}"
    );
    cluster.wait_healthy();
    assert_eq!(post("/v1/volumes/db/limits", r#"{"iops":7}"#).1["limits"]["iops"], 7);

    let with_token = r#"{"name":"again","size":1048576,"token":7}"#;
    let (first, repeat) = (post("/v1/volumes", with_token), post("/v1/volumes", with_token));
    assert!(first.1["id"].is_u64() && first.1["id"] == repeat.1["id"], "{first:?} {repeat:?}");
}

#[test]
fn every_error_is_json() {
    let cluster = Cluster::start("");
    let long = format!("--json {}", "7".repeat(40_000));
    for (path, options, expected, clue) in [
        ("/v1/nowhere", "", 404, "no such path"),
        ("/v1/volumes/nothing", "", 404, "no volume"),
        ("/v1/volumes/%ff", "", 400, "UTF-8"),
        ("/v1/nodes/seven", "", 400, "seven"),
        ("/v1/status", "-X PUT", 405, "Allow"),
        ("/v1/volumes/db?force=perhaps", "-X DELETE", 400, "force"),
        ("/v1/volumes", "--json {", 400, "JSON"),
        ("/v1/volumes", r#"--json {"name":"db"}"#, 422, "size"),
        ("/v1/volumes", "-d name=db", 415, "application/json"),
        ("/v1/volumes", &long, 413, "limit"),
    ] {
        let (status, body) = curl(&cluster, "manager", path, options);
        assert!(
            status == expected && body["error"].as_str().unwrap().contains(clue),
            "{path}: {status} {body}"
        );
    }
}

#[test]
fn a_standby_redirects_to_the_active_manager() {
    let etcd = Etcd::start(1);
    let cluster = Cluster::start(&format!("--managers 2 --etcd {}", etcd.urls()));
    let [active, standby] = cluster.active_and_standby();
    let knows_it = |it: std::process::Output| it.stdout.ends_with(b"307");
    let probe = format!("curl -s --noproxy * -w %{{http_code}} http://{}/", cluster.listen(standby));
    wait_until("the standby knows the active one", || knows_it(program(&probe).output().unwrap()));
    assert_eq!(curl(&cluster, standby, "/v1/status", "").0, 307);
    assert_eq!(curl(&cluster, standby, "/v1/ping", "-L").0, 503);
    let made = curl(&cluster, standby, "/v1/volumes", r#"-L --json {"name":"db","size":1048576}"#);
    assert_eq!(made.1["name"], "db", "{made:?}");
    assert_eq!(curl(&cluster, standby, "/v1/volumes/db?id=1", "-L -X DELETE").0, 404, "the query was lost");

    cluster.signal(active, Signal::KILL);
    wait_until("the standby serves", || curl(&cluster, standby, "/v1/volumes/db", "").0 == 200);
}

#[test]
fn one_call_fences_a_silent_owner_and_spares_a_running_one() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 192M --chunk-size 64M");
    let mut owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 1 128M 4k"]);
    assert_eq!(curl(&cluster, "manager", "/v1/volumes/db/detach", "-X POST").0, 409);
    owner.process.signal(Signal::STOP);
    wait_until("the owner is silent", || cluster.json("volume show db")["gateway"] == "silent");
    assert_eq!(curl(&cluster, "manager", "/v1/volumes/db/detach?epoch=0", "-X POST").0, 412);
    for _repeat in 0..2 {
        let (status, volume) = curl(&cluster, "manager", "/v1/volumes/db/detach?epoch=1", "-X POST");
        assert!(status == 200 && volume["owner"].is_null() && volume["epoch"]["number"] == 2, "{volume}");
    }

    // With no manager to tell it, only the nodes can refuse the old owner.
    cluster.signal("manager", Signal::KILL);
    owner.process.signal(Signal::CONT);
    assert!(!try_qemu_io(&owner.uri, &["write -P 2 128M 4k"]));
    cluster.restart("manager");
    qemu_io(&cluster.attach("db", "").uri, &["read -P 1 128M 4k"]);
}

#[test]
fn a_detach_under_tls_waits_for_a_majority_and_outlasts_its_manager() {
    let mut cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 128M --chunk-size 64M");
    let owner = cluster.attach("db", "");
    cluster.wait_healthy();
    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let mut detach =
        Process::spawn(&mut cluster.command("volume detach db --force"), cluster.path("detach.log"));
    wait_until("it says that it waits", || detach.log().contains("yet to shut the owner out"));
    assert!(cluster.json("volume show db")["owner"].is_string());

    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
    detach.assert_succeeds();
    assert!(cluster.json("volume show db")["owner"].is_null());
    assert!(!try_qemu_io(&owner.uri, &["write 0 4k"]));
}
