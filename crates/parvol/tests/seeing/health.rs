//! C18 on real processes. Partitions and damage are in the `health-of-*` scenarios of `parvol-faults`.

use parvol_api::remote::Managers;
use parvol_api::{Attach, Owner};
use serde_json::Value;

use crate::browser::{Browser, http};
use crate::clients::program;
use crate::harness::{Cluster, Process, Signal, qemu_io, try_qemu_io, wait_until};

fn dashboard(cluster: &Cluster) -> String {
    cluster.json("status")["dashboard"].as_str().unwrap().to_owned()
}

fn metrics(cluster: &Cluster) -> String {
    http().get(dashboard(cluster) + "metrics").call().unwrap().into_body().read_to_string().unwrap()
}

/// Waits until every command and metric gives the cluster, and its one volume `db`, this health.
#[track_caller]
fn wait_for_health(cluster: &Cluster, health: &str) {
    let level = ["ok", "degraded", "unavailable", "unknown"].iter().position(|&each| each == health).unwrap();
    let series = ["parvol_cluster_health", "parvol_cluster_volume_health{volume=\"db\"}"];
    wait_until(&format!("every view says {health}"), || {
        let says = |command: &str, line_start: &str| {
            let has_health = |line: &str| line.split([' ', ';']).any(|word| word == health);
            cluster.run(command).lines().find(|line| line.starts_with(line_start)).is_some_and(has_health)
        };
        let page = metrics(cluster);
        [
            ("status", "health"),
            ("top", "health"),
            ("top", "db"),
            ("volume list", "db"),
            ("volume show db", "db"),
        ]
        .iter()
        .all(|(command, line_start)| says(command, line_start))
            && series.iter().all(|series| page.contains(&format!("\n{series} {level}.0\n")))
    });
}

fn with_volume(arguments: &str) -> Cluster {
    let cluster = Cluster::start(arguments);
    cluster.run("volume create db --size 1G --chunk-size 256M");
    cluster
}

#[test]
fn a_filling_cluster_warns_and_then_its_stalled_volume_is_unavailable() {
    let cluster = with_volume("--node-capacity 512M");
    let disk = cluster.attach("db", "");
    let browser = Browser::open(&dashboard(&cluster));
    let used =
        |status: &Value| status["used_bytes"].as_f64().unwrap() / status["capacity_bytes"].as_f64().unwrap();
    qemu_io(&disk.uri, &["write 0 256M"]);
    cluster.wait_for_status("half is used", |status| used(status) >= 0.5);
    // A cluster in memory has one more, which says so.
    let warnings = |status: &Value| {
        status["warnings"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| !it.to_string().contains("not durable"))
            .count()
    };
    assert_eq!(warnings(&cluster.json("status")), 0);
    qemu_io(&disk.uri, &["write 256M 144M"]);
    cluster.wait_for_status("each node warns", |status| warnings(status) == 3);
    wait_for_health(&cluster, "ok");
    assert!(cluster.run("status").contains("Warning: Node 1 has used"));
    assert!(cluster.run("node list").contains("up, nearly full"));
    browser.wait_for("#problems", "Node 1 has used");

    let mut write = program("qemu-io -f raw");
    let _write = Process::spawn(write.args([&disk.uri, "-c", "write 512M 256M"]), cluster.path("write.log"));
    wait_for_health(&cluster, "unavailable");
    cluster.wait_for_status("it says why", |status| status["problems"].to_string().contains("is full"));
    browser.wait_for("#volumes", "unavailable (stalled)");
    browser.wait_for("#health", "Unavailable");
    browser.inspect("dashboard-stalled.png");
}

#[test]
fn an_idle_volume_whose_majority_hangs_is_unavailable() {
    let cluster = with_volume("");
    let _disk = cluster.attach("db", "");
    wait_for_health(&cluster, "ok");
    for nodes in [&["node-1", "node-2"][..], &["node-1", "node-2", "node-3"]] {
        nodes.iter().for_each(|node| cluster.signal(node, Signal::STOP));
        cluster.wait_for_status("they are missed", |status| status["nodes"]["up"] == 3 - nodes.len());
        wait_for_health(&cluster, "unavailable");
        nodes.iter().for_each(|node| cluster.signal(node, Signal::CONT));
        wait_for_health(&cluster, "ok");
    }
}

#[test]
fn a_dead_owner_is_not_ok_until_the_volume_is_taken_over_or_detached() {
    let mut cluster = with_volume("");
    cluster.attach("db", "").process.signal(Signal::KILL);
    wait_for_health(&cluster, "unknown");
    assert!(cluster.run("status").contains("`parvol volume detach db`"));
    assert!(metrics(&cluster).contains("parvol_cluster_volume_owner_silent{volume=\"db\"} 1"));
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    cluster.wait_for_status("the nodes are heard", |status| status["chunks"]["unknown"] == 0);
    wait_for_health(&cluster, "unknown");

    let mut paused = cluster.attach("db", "--force");
    wait_for_health(&cluster, "ok");
    assert!(cluster.fail("volume detach db").contains("is running"));
    paused.process.signal(Signal::STOP);
    wait_for_health(&cluster, "unknown");
    cluster.run("volume detach db");
    wait_for_health(&cluster, "ok");

    // With no manager to tell it, only the nodes can refuse the owner that was detached.
    cluster.signal("manager", Signal::KILL);
    paused.process.signal(Signal::CONT);
    assert!(!try_qemu_io(&paused.uri, &["write -P 7 0 4k"]));
    cluster.restart("manager");
    qemu_io(&cluster.attach("db", "").uri, &["read -P 0 0 4k"]);
}

#[test]
fn a_repair_with_no_node_to_copy_to_is_blocked_and_not_forecast() {
    let cluster = with_volume("--repair-wait 1s");
    cluster.signal("node-1", Signal::KILL);
    cluster.wait_for_status("it is blocked", |status| status["repair"]["blocked"] == "no_eligible_node");
    assert!(cluster.run("status").contains("blocked, because no other node can take"));
    assert!(!metrics(&cluster).contains("\nparvol_cluster_repair_seconds "));
}

#[test]
fn no_name_reaches_a_terminal_unescaped() {
    let mut cluster = with_volume("");
    cluster.signal("node-1", Signal::TERM);
    let config = std::fs::read_to_string(cluster.path("node-1.toml")).unwrap();
    let renamed = config.replace("host = \"node-1\"", "host = \"\\u001b[2Jhost\"\nrack = \"\\u001b[2Jrack\"");
    std::fs::write(cluster.path("node-1.toml"), renamed).unwrap();
    cluster.restart("node-1");
    wait_until("it has its new names", || cluster.run("node list").contains("[2Jrack"));
    let managers = Managers::new(vec![dashboard(&cluster).split('/').nth(2).unwrap().into()]);
    let owner = Owner { name: "\x1b[2Jowner\nhealth ok".into(), token: 1, process: None };
    managers.attach("db", &Attach { owner, force: false }).unwrap();

    let mut shown = vec![cluster.fail("volume delete db --yes"), cluster.fail("attach db --socket never")];
    shown.extend(["volume list", "volume show db", "node list"].map(|command| cluster.run(command)));
    // A change of leaders alone can make the health unknown, before the owner is missed.
    cluster.wait_for_status("the owner is missed", |status| status["problems"].to_string().contains("owner"));
    wait_for_health(&cluster, "unknown");
    for text in shown.into_iter().chain([cluster.run("status")]) {
        assert!(
            text.contains(r"\u{1b}[2J") && !text.contains('\x1b') && !text.contains("\nhealth ok"),
            "{text}"
        );
    }
}
