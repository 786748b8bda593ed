//! Repair, drains, growth and the control plane's own failures, on a real cluster with real data.

mod harness;

use std::time::Duration;
use std::{fs, thread};

use harness::{Attachment, Cluster, Signal, qemu_io, wait_until, wait_until_readmitted};
use serde_json::Value;

const CHUNKS: u64 = 12;

/// A cluster with an attached volume that has something in every chunk and across every border.
fn with_data(arguments: &str) -> (Cluster, Attachment) {
    let cluster = Cluster::start(arguments);
    cluster.run(&format!("volume create db --size {}M --chunk-size 64M", CHUNKS * 64));
    let attachment = cluster.attach("db", "");
    sweep(&attachment, "write", 1);
    cluster.wait_healthy();
    (cluster, attachment)
}

#[track_caller]
fn sweep(attachment: &Attachment, verb: &str, round: u64) {
    let command =
        |border: u64| format!("{verb} -P {} {}k 512k", round * CHUNKS + border, (border << 16) - 256);
    let commands: Vec<_> = (1..CHUNKS).map(command).collect();
    qemu_io(&attachment.uri, &commands.iter().map(String::as_str).collect::<Vec<_>>());
}

#[track_caller]
fn assert_intact(cluster: &Cluster, attachment: &Attachment, round: u64) {
    cluster.wait_healthy();
    sweep(attachment, "read", round);
    let verdict = cluster.json("volume verify db");
    assert!(verdict["equal_bytes"].as_u64() >= Some((CHUNKS - 1) << 19), "{verdict}");
}

fn node(cluster: &Cluster, id: u32) -> Value {
    cluster
        .json("node list")
        .as_array()
        .unwrap()
        .iter()
        .find(|node| node["id"] == id)
        .cloned()
        .unwrap_or_default()
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_and_gets_a_share_when_it_returns() {
    let (mut cluster, attachment) = with_data("--nodes 5 --repair-wait 1s");
    cluster.signal("node-2", Signal::KILL);
    sweep(&attachment, "write", 2);
    wait_until("it holds nothing", || node(&cluster, 2)["replicas"] == 0);
    assert_intact(&cluster, &attachment, 2);
    cluster.restart("node-2");
    wait_until("it has its share", || node(&cluster, 2)["replicas"].as_u64() >= Some(7));
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn every_disk_is_replaced_in_turn_and_an_old_one_comes_back() {
    let (mut cluster, attachment) = with_data("");
    let mut swap_disk = |id: u32, old: Option<&str>| {
        let name = format!("node-{id}");
        cluster.signal(&name, Signal::KILL);
        cluster.wait_for_status("it is missed", |status| status["chunks"]["degraded"] == CHUNKS);
        fs::rename(cluster.path(&name), cluster.path(&format!("shelved-{id}-{}", old.is_some()))).unwrap();
        old.inspect(|old| fs::rename(cluster.path(old), cluster.path(&name)).unwrap());
        sweep(&attachment, "write", 1 + u64::from(id));
        cluster.restart(&name);
        assert_intact(&cluster, &attachment, 1 + u64::from(id));
    };
    (1..=3).for_each(|id| swap_disk(id, None));
    swap_disk(1, Some("shelved-1-false"));
}

#[test]
fn a_volume_moves_to_wholly_new_nodes_while_it_is_attached() {
    let (cluster, attachment) = with_data("--nodes 6");
    cluster.run("node drain 1");
    assert_eq!(node(&cluster, 1)["state"], "drained");
    sweep(&attachment, "write", 2);
    cluster.run("node remove 2");
    cluster.wait_healthy();
    cluster.signal("node-3", Signal::KILL);
    cluster.run("node remove 3");
    assert_eq!(cluster.json("node list").as_array().unwrap().len(), 4);
    assert!(cluster.fail("node drain 4").contains("add a node first"));
    assert_intact(&cluster, &attachment, 2);

    cluster.run("node resume 1");
    cluster.run("node drain 4");
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn a_drain_survives_the_death_of_the_manager_and_of_a_target() {
    let (mut cluster, attachment) = with_data("--nodes 5 --repair-wait 1s");
    cluster.signal("node-5", Signal::STOP);
    cluster.run("node drain 1 --no-wait");
    cluster.wait_for_status("copies are under way", |status| status["chunks"]["moving"] != 0);
    cluster.signal("manager", Signal::KILL);
    cluster.signal("node-5", Signal::KILL);
    sweep(&attachment, "write", 2);
    cluster.restart("manager");
    wait_until("both hold nothing", || [1, 5].iter().all(|&id| node(&cluster, id)["replicas"] == 0));
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn new_nodes_take_their_share() {
    let (mut cluster, mut attachment) = with_data("");
    attachment.process.stop();
    cluster.stop();
    cluster.start_again("--nodes 6");
    let attachment = cluster.attach("db", "");
    sweep(&attachment, "write", 2);
    wait_until("all are even", || (1..=6).all(|id| node(&cluster, id)["replicas"] == CHUNKS / 2));
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn without_a_manager_any_one_failure_is_survived_and_the_node_votes_again() {
    let (mut cluster, attachment) = with_data("");
    cluster.signal("manager", Signal::KILL);
    let mut round = 1;
    for name in ["node-1", "node-2", "node-3"] {
        let port = cluster.configure_metrics(name);
        for signal in [Signal::KILL, Signal::TERM, Signal::STOP] {
            round += 1;
            cluster.signal(name, signal);
            sweep(&attachment, "read", round - 1);
            sweep(&attachment, "write", round);
            bring_back(&mut cluster, name, signal);
            // Until then it still counts as failed.
            wait_until_readmitted(|| {
                let page =
                    ureq::get(format!("http://127.0.0.1:{port}/metrics")).config().proxy(None).build().call();
                page.and_then(|page| page.into_body().read_to_string()).unwrap_or_default()
            });
        }
    }
    cluster.restart("manager");
    assert_intact(&cluster, &attachment, round);
}

/// Undoes a signal. A pause lasts until the node's peers have hung up on it.
fn bring_back(cluster: &mut Cluster, name: &str, signal: Signal) {
    if signal == Signal::STOP {
        thread::sleep(Duration::from_secs(5));
        cluster.signal(name, Signal::CONT);
    } else {
        cluster.restart(name);
    }
}

#[test]
fn an_attached_volume_serves_again_when_one_node_is_dead_and_another_returns() {
    let (mut cluster, attachment) = with_data("");
    cluster.signal("node-2", Signal::KILL);
    let faults = [("node-1", Signal::TERM), ("node-3", Signal::KILL), ("node-1", Signal::STOP)];
    for (round, (name, signal)) in (2..).zip(faults) {
        cluster.signal(name, signal);
        bring_back(&mut cluster, name, signal);
        sweep(&attachment, "read", round - 1);
        sweep(&attachment, "write", round);
    }
    cluster.restart("node-2");
    assert_intact(&cluster, &attachment, 4);
}

#[test]
fn an_idle_owner_vouches_too_so_that_the_next_one_need_not_wait() {
    let (mut cluster, mut attachment) = with_data("");
    cluster.signal("node-1", Signal::TERM);
    cluster.signal("node-2", Signal::KILL);
    cluster.wait_for_status("both are missed", |status| status["nodes"]["down"] == 2);
    cluster.restart("node-1");
    cluster.wait_for_status("every chunk serves", |status| status["chunks"]["degraded"] == CHUNKS);
    wait_until("both may vote", || [1, 3].iter().all(|&id| node(&cluster, id)["suspects"] == 0));
    attachment.process.stop();
    let attachment = cluster.attach("db", "");
    sweep(&attachment, "read", 1);
    sweep(&attachment, "write", 2);
}

#[test]
fn a_takeover_needs_no_operator_when_a_machine_dies_with_a_node_and_the_gateway() {
    // A machine that loses power closes no connection, like one that is paused.
    for signal in [Signal::KILL, Signal::STOP] {
        let (cluster, mut attachment) = with_data("");
        attachment.process.signal(signal);
        cluster.signal("node-1", signal);
        let successor = cluster.attach("db", "--force");
        sweep(&successor, "read", 1);
        sweep(&successor, "write", 2);
    }
}

#[test]
fn after_a_power_cut_or_a_shutdown_a_missing_machine_is_awaited_until_one_command_is_run() {
    for signal in [Signal::KILL, Signal::TERM] {
        let (mut cluster, mut attachment) = with_data("--nodes 5");
        let shared = node(&cluster, 2)["replicas"].as_u64().unwrap();
        attachment.process.signal(signal);
        attachment.process.wait();
        let others = ["node-1", "node-3", "manager", "node-4", "node-5"];
        ["node-2"].iter().chain(&others).for_each(|name| cluster.signal(name, signal));
        others.iter().for_each(|name| cluster.restart(name));
        let mut successor = cluster.begin_attach("db", "--force");
        wait_until("it waits", || successor.process.log().contains("parvol node trust --without 2"));
        cluster.wait_until_awaited(2, shared);
        cluster.wait_for_status("the other chunks serve", |status| status["chunks"]["leaderless"] == shared);
        assert!(!successor.is_ready());
        cluster.run("node trust --without 2");
        successor.wait_ready();
        sweep(&successor, "read", 1);
        sweep(&successor, "write", 2);
        cluster.restart("node-2");
        assert_intact(&cluster, &successor, 2);
    }
}

#[test]
fn on_etcd_any_manager_can_die_and_so_can_all_of_etcd() {
    let mut etcd = harness::Etcd::start(3);
    let (mut cluster, attachment) = with_data(&format!("--nodes 4 --managers 2 --etcd {}", etcd.urls()));
    etcd.kill(0);
    for (round, manager) in [(2, "manager"), (3, "manager-2")] {
        cluster.signal(manager, Signal::KILL);
        wait_until("the other one serves", || cluster.command("status").output().unwrap().status.success());
        cluster.run(&format!("volume create after-{manager} --size 64M"));
        cluster.run(&format!("node drain {round}"));
        cluster.run(&format!("node resume {round}"));
        cluster.restart(manager);
    }
    cluster.wait_healthy();
    (1..3).for_each(|member| etcd.kill(member));
    cluster.signal("node-1", Signal::KILL);
    sweep(&attachment, "write", 2);
    cluster.restart("node-1");
    (0..3).for_each(|member| etcd.restart(member));
    wait_until("a manager decides again", || {
        cluster.command("node resume 1").output().unwrap().status.success()
    });
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn a_node_that_reports_and_that_nobody_can_call_is_replaced() {
    let (mut cluster, attachment) = with_data("--nodes 4 --repair-wait 1s");
    cluster.signal("node-2", Signal::TERM);
    let config = fs::read_to_string(cluster.path("node-2.toml")).unwrap();
    fs::write(cluster.path("node-2.toml"), config + "advertise = '127.0.0.1:1'\n").unwrap();
    cluster.restart("node-2");
    sweep(&attachment, "write", 2);
    wait_until("it holds nothing", || node(&cluster, 2)["replicas"] == 0);
    assert_intact(&cluster, &attachment, 2);
}

#[test]
fn verify_fails_without_a_voter_of_a_chunk_that_is_moving() {
    let cluster = Cluster::start("--nodes 4 --rebalance false");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    cluster.wait_healthy();
    let chunk = || cluster.json("volume show db")["chunks"][0].clone();
    let first = chunk();
    let holds = |id: &u64| first["replicas"].as_array().unwrap().contains(&(*id).into());
    let spare = (1..=4).find(|id| !holds(id)).unwrap();
    let followers: Vec<_> = (1..=4).filter(|id| holds(id) && first["leader"] != *id).collect();
    cluster.signal(&format!("node-{spare}"), Signal::STOP);
    cluster.run(&format!("node drain {} --no-wait", followers[0]));
    wait_until("the move begins", || chunk()["leaving"][0] == followers[0]);
    cluster.signal(&format!("node-{}", followers[1]), Signal::KILL);
    wait_until("the leader misses that voter", || chunk()["in_sync"].as_array().unwrap().len() == 2);
    assert!(cluster.fail("volume verify db").contains("not every replica"));
}
