//! However a store is copied, moved or restored, an old copy does not vote until it has caught up (C9).

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::harness::{Attachment, Cluster, Process, Signal, qemu_io, succeed, wait_until};

fn with_data() -> (Cluster, Attachment) {
    let cluster = Cluster::start_on_disk("");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    let attachment = cluster.attach("db", "");
    qemu_io(&attachment.uri, &["write -P 1 0 64k"]);
    cluster.wait_healthy();
    (cluster, attachment)
}

/// Copies node 2's store, and nothing else from its directory, and configures `node-2-copy` to run on it.
fn copy_node_2(cluster: &Cluster, changes: &[(&str, toml::Value)]) {
    fs::create_dir(cluster.path("copy")).unwrap();
    succeed(Command::new("cp").arg(cluster.path("node-2/store")).arg(cluster.path("copy")));
    cluster.reconfigure("node-2", "node-2-copy", &[changes, &[("data", "copy".into())]].concat());
}

fn start_the_copy(cluster: &Cluster, flags: &str) -> Process {
    let mut command = cluster.command(&format!("node run {flags} --config"));
    Process::spawn(command.arg(cluster.path("node-2-copy.toml")), cluster.path("node-2-copy.log"))
}

/// The same port on another address of loopback.
fn another_address(cluster: &Cluster) -> (&'static str, toml::Value) {
    let config: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
    ("listen", config["listen"].as_str().unwrap().replace("127.0.0.1", "127.0.0.2").into())
}

/// Has a write acknowledged by node 1 and the copy alone, and then kills both.
fn write_to_the_copy(cluster: &Cluster, attachment: &Attachment) {
    wait_until("the copy serves", || cluster.log("node-2-copy").contains("listens on"));
    cluster.wait_healthy();
    cluster.signal("node-3", Signal::KILL);
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    cluster.signal("node-1", Signal::KILL);
    cluster.signal("node-2-copy", Signal::KILL);
}

/// The advice has `--accept-loss` if the manager has heard the later copy.
fn wait_for_advice_without_node_1(cluster: &Cluster) {
    cluster.wait_for_status("the chunk waits for node 1", |status| {
        let says = |words| status["problems"].to_string().contains(words);
        status["health"] == "unavailable"
            && status["waiting"][0]["chunks"] == 1
            && says("start node 1")
            && (says("`parvol node trust --without 1`")
                || says("`parvol node trust --without 1 --accept-loss`"))
    });
}

/// Nodes 2 and 3 are a majority, and neither holds that write.
fn assert_the_original_does_not_vote(cluster: &mut Cluster, attachment: &Attachment) {
    cluster.restart("node-2");
    cluster.restart("node-3");
    let mut read = cluster.stalled_io(attachment, "read -P 2 0 64k");
    wait_for_advice_without_node_1(cluster);
    cluster.restart("node-1");
    read.assert_succeeds();
    cluster.wait_healthy();
    cluster.run("volume verify db");
}

fn run_a_copy_and_return_to_the_original(stop: Signal, changes: &[(&str, toml::Value)]) {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", stop);
    copy_node_2(&cluster, changes);
    cluster.restart("node-2-copy");
    write_to_the_copy(&cluster, &attachment);
    assert_the_original_does_not_vote(&mut cluster, &attachment);
}

#[test]
fn an_old_copy_at_another_path_does_not_vote() {
    run_a_copy_and_return_to_the_original(Signal::TERM, &[]);
    run_a_copy_and_return_to_the_original(Signal::KILL, &[]);
}

#[test]
fn an_old_copy_does_not_vote_on_the_machine_that_the_disk_left() {
    for stop in [Signal::TERM, Signal::KILL] {
        run_a_copy_and_return_to_the_original(stop, &[("host", "elsewhere".into())]);
    }
}

#[test]
fn an_old_copy_that_reaches_no_manager_does_not_vote() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", Signal::KILL);
    copy_node_2(&cluster, &[]);
    cluster.restart("node-2-copy");
    write_to_the_copy(&cluster, &attachment);
    cluster.signal("manager", Signal::KILL);
    cluster.restart("node-2");
    cluster.restart("node-3");
    cluster.stalled_io(&attachment, "read -P 2 0 64k");
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.signal(name, Signal::KILL));
    cluster.restart("manager");
    assert_the_original_does_not_vote(&mut cluster, &attachment);
}

/// Bug 1464.
#[test]
fn a_store_that_is_moved_and_given_a_new_address_waits_for_the_operator() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", Signal::KILL);
    cluster.signal("node-3", Signal::KILL);
    fs::rename(cluster.path("node-2"), cluster.path("moved")).unwrap();
    cluster.reconfigure("node-2", "node-2", &[("data", "moved".into()), another_address(&cluster)]);
    cluster.restart("node-2");
    let mut read = cluster.stalled_io(&attachment, "read -P 1 0 64k");
    cluster.wait_until_awaited(3, 1);
    assert!(read.is_running());
    cluster.run("node trust --without 3");
    read.assert_succeeds();
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
}

/// Bug 1611.
#[test]
fn two_restored_disks_beside_a_third_that_was_away_need_accept_loss() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-3", Signal::KILL);
    let copy_both = |cluster: &mut Cluster, from: &str, to: &str| {
        let names = ["node-1", "node-2"];
        for name in names {
            cluster.signal(name, Signal::TERM);
            succeed(Command::new("cp").args([from, to].map(|file| cluster.path(name).join(file))));
        }
        names.into_iter().for_each(|name| cluster.restart(name));
    };
    copy_both(&mut cluster, "store", "backup");
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    drop(attachment);
    copy_both(&mut cluster, "backup", "store");
    cluster.restart("node-3");
    cluster.wait_for_status("both copies are named", |status| {
        let problems = status["problems"].to_string();
        // By the time that the dead owner is missed, the restarted nodes' records have stopped changing.
        problems.contains("`parvol node trust 1 2 --accept-loss`") && problems.contains("has not reported")
    });
    cluster.run("node trust 1 2 --accept-loss");
    // The health is unknown while a dead owner is recorded.
    cluster.run("volume detach db --force");
    cluster.wait_healthy();
}

/// Bug 1463.
#[test]
fn a_copy_from_before_the_disks_last_report_cannot_be_trusted() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", Signal::KILL);
    copy_node_2(&cluster, &[]);
    cluster.restart("node-2");
    cluster.wait_healthy();
    cluster.signal("node-3", Signal::KILL);
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    cluster.signal("node-2", Signal::TERM);
    cluster.signal("node-1", Signal::KILL);
    ["node-2-copy", "node-3"].into_iter().for_each(|name| cluster.restart(name));
    wait_for_advice_without_node_1(&cluster);
    assert!(cluster.fail("node trust 2").contains("older copy"));
    cluster.run("node trust 3");
}

#[test]
fn a_store_that_was_shut_down_cleanly_is_vouched_for_on_another_machine() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", Signal::TERM);
    cluster.signal("node-3", Signal::KILL);
    copy_node_2(&cluster, &[]);
    cluster.restart("node-2-copy");
    qemu_io(&attachment.uri, &["read -P 1 0 64k", "write -P 2 0 64k"]);
}

#[test]
fn two_copies_do_not_run_at_once_on_one_machine() {
    let (mut cluster, _attachment) = with_data();
    cluster.signal("node-2", Signal::KILL);
    copy_node_2(&cluster, &[another_address(&cluster)]);
    cluster.restart("node-2");
    wait_until("it serves", || cluster.log("node-2").matches("listens on").count() == 2);
    let mut copy = start_the_copy(&cluster, "");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
    assert!(!copy.log().contains("listens on") && cluster.pid("node-2").is_some());
}

/// Starts `node-2-copy` beside the running node 2, and again while nothing could refuse it.
fn assert_the_copy_is_refused_for_good(cluster: &mut Cluster) {
    let mut copy = start_the_copy(cluster, "");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
    ["manager", "node-2"].into_iter().for_each(|name| cluster.signal(name, Signal::STOP));
    assert!(!start_the_copy(cluster, "").wait().success());
    assert!(copy.log().contains("was refused earlier") && !copy.log().contains("listens on"));
    cluster.signal("manager", Signal::CONT);
}

#[test]
fn a_blank_disk_that_was_refused_a_nodes_id_stays_refused() {
    let mut cluster = Cluster::start_on_disk("");
    cluster.reconfigure("node-2", "node-2-copy", &[("data", "blank".into()), another_address(&cluster)]);
    assert_the_copy_is_refused_for_good(&mut cluster);
}

/// Bug 885.
#[test]
fn a_duplicate_that_advertises_the_running_nodes_address_is_refused() {
    for (options, data) in [("", "blank"), ("--tls", "copy")] {
        let mut cluster = Cluster::start_on_disk(options);
        let config: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
        let advertise = ("advertise", config["listen"].clone());
        let changes = [("data", data.into()), another_address(&cluster), advertise];
        copy_node_2(&cluster, &[]);
        cluster.reconfigure("node-2", "node-2-copy", &changes);
        assert_the_copy_is_refused_for_good(&mut cluster);
    }
}

/// Bug 2541. A node that has run before, or is in the waived mode, sends other messages before its pong.
#[test]
fn so_is_one_beside_a_node_that_has_restarted_in_either_mode() {
    for never_restored in [false, true] {
        let (mut cluster, _attachment) = with_data();
        cluster.signal("node-2", Signal::KILL);
        cluster.reconfigure("node-2", "node-2", &[("never_restored", never_restored.into())]);
        let config: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
        copy_node_2(&cluster, &[another_address(&cluster), ("advertise", config["listen"].clone())]);
        cluster.restart("node-2");
        wait_until("it serves", || cluster.log("node-2").matches("listens on").count() == 2);
        assert_the_duplicate_never_serves(&cluster);
        assert!(cluster.pid("node-2").is_some());
    }
}

fn assert_the_duplicate_never_serves(cluster: &Cluster) {
    let mut copy = start_the_copy(cluster, "");
    wait_until("the duplicate ends or serves", || !copy.is_running() || copy.log().contains("listens on"));
    assert!(!copy.log().contains("listens on"), "the duplicate serves");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
}

/// Bug 1064.
#[test]
fn so_is_one_on_an_empty_disk_that_starts_while_no_manager_runs() {
    let (mut cluster, _attachment) = with_data();
    let config: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
    let advertise = ("advertise", config["listen"].clone());
    cluster.reconfigure(
        "node-2",
        "node-2-copy",
        &[("data", "blank".into()), another_address(&cluster), advertise],
    );
    cluster.signal("manager", Signal::KILL);
    let mut copy = start_the_copy(&cluster, "");
    wait_until("it waits or serves", || ["waiting", "listens on"].iter().any(|it| copy.log().contains(it)));
    assert!(!copy.log().contains("listens on"), "the duplicate serves");
    cluster.restart("manager");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
}

/// Bug 2540.
#[test]
fn so_is_one_beside_an_original_that_has_joined_no_cluster_yet() {
    let cluster = Cluster::start_on_disk("");
    let config: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
    let advertise = ("advertise", config["listen"].clone());
    cluster.reconfigure(
        "node-2",
        "node-2-copy",
        &[("data", "blank".into()), another_address(&cluster), advertise],
    );
    cluster.signal("node-2", Signal::KILL);
    let deaf_manager = TcpListener::bind("127.0.0.1:0").unwrap();
    let managers = ("managers", vec![deaf_manager.local_addr().unwrap().to_string()].into());
    cluster.reconfigure("node-2", "original", &[("data", "new".into()), managers]);
    let mut command = cluster.command("node run --config");
    let mut original =
        Process::spawn(command.arg(cluster.path("original.toml")), cluster.path("original.log"));
    wait_until("the original listens", || original.log().contains("listens on"));

    assert_the_duplicate_never_serves(&cluster);
    assert!(original.is_running());
}

#[test]
fn a_clone_that_starts_while_no_manager_runs_does_not_replace_the_node() {
    let (mut cluster, _attachment) = with_data();
    copy_node_2(&cluster, &[another_address(&cluster)]);
    cluster.signal("manager", Signal::KILL);
    let mut copy = start_the_copy(&cluster, "");
    wait_until("the clone waits or serves", || {
        ["waiting", "listens on"].iter().any(|it| copy.log().contains(it))
    });
    assert!(!copy.log().contains("listens on"));
    cluster.restart("manager");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
    assert!(cluster.pid("node-2").is_some());
}

/// Bug 1120.
#[test]
fn nor_does_one_that_starts_during_a_recovery_of_the_metadata() {
    let (mut cluster, _attachment) = with_data();
    copy_node_2(&cluster, &[another_address(&cluster)]);
    cluster.signal("manager", Signal::KILL);
    let mut copy = start_the_copy(&cluster, "");
    wait_until("the clone waits", || copy.log().contains("waiting"));
    succeed(cluster.command("manager recover --config").arg(cluster.path("manager.toml")));
    assert!(!copy.log().contains("listens on"), "the clone serves");
    cluster.restart("manager");
    assert!(!copy.wait().success() && copy.log().contains("this node is already running at"));
    assert!(cluster.pid("node-2").is_some());
}

#[test]
fn a_refused_copy_replaces_the_original_only_if_told_to_and_the_original_then_stops() {
    let (mut cluster, attachment) = with_data();
    copy_node_2(&cluster, &[another_address(&cluster)]);
    assert_the_copy_is_refused_for_good(&mut cluster);
    cluster.wait_for_status("node 2 is down", |status| status["nodes"]["down"] == 1);
    let _copy = start_the_copy(&cluster, "--replace");
    wait_until("the copy serves", || cluster.log("node-2-copy").contains("listens on"));
    cluster.signal("node-2", Signal::CONT);
    wait_until("the original stops", || cluster.pid("node-2").is_none());
    wait_until("it says why", || cluster.log("node-2").contains("another copy of this disk has taken over"));
    write_to_the_copy(&cluster, &attachment);
    assert_the_original_does_not_vote(&mut cluster, &attachment);
}

#[test]
fn another_id_is_refused_before_the_store_is_touched() {
    let (mut cluster, attachment) = with_data();
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.signal(name, Signal::TERM));
    let before = fs::read(cluster.path("node-2/store")).unwrap();
    cluster.reconfigure("node-2", "mistake", &[("id", 3.into())]);
    assert!(cluster.refuses("run", "mistake").contains("belongs to node 2"));
    assert!(fs::read(cluster.path("node-2/store")).unwrap() == before);
    cluster.signal("node-1", Signal::KILL);
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.restart(name));
    qemu_io(&attachment.uri, &["read -P 1 0 64k"]);
}

/// A new owner remembers no write, so only the nodes' own rule keeps old data from it.
fn stalled_takeover(cluster: &Cluster) -> Attachment {
    let successor = cluster.begin_attach("db", "--force");
    wait_until("it says what it waits for", || {
        assert!(!successor.is_ready(), "an old disk voted");
        successor.process.log().contains("parvol node trust --without 1")
    });
    successor
}

/// Bug 44.
#[test]
fn an_old_copy_does_not_vote_although_no_manager_and_no_running_peer_knows_of_the_later_one() {
    let (mut cluster, attachment) = with_data();
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.signal(name, Signal::KILL));
    copy_node_2(&cluster, &[]);
    cluster.restart("node-2-copy");
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    ["node-1", "node-2-copy", "manager"].into_iter().for_each(|name| cluster.signal(name, Signal::KILL));
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.restart(name));
    cluster.stalled_io(&attachment, "read -P 2 0 64k");
    drop(attachment);
    cluster.restart("manager");
    let mut successor = stalled_takeover(&cluster);
    cluster.restart("node-1");
    successor.wait_ready();
    qemu_io(&successor.uri, &["read -P 2 0 64k"]);
}

/// Bug 45.
#[test]
fn an_old_image_does_not_vote_although_the_metadata_is_restored_to_the_same_moment() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-3", Signal::KILL);
    ["node-2", "manager"].into_iter().for_each(|name| cluster.signal(name, Signal::TERM));
    let backup = fs::read(cluster.path("manager.redb")).unwrap();
    copy_node_2(&cluster, &[]);
    ["manager", "node-2"].into_iter().for_each(|name| cluster.restart(name));
    cluster.wait_until_awaited(3, 1);
    cluster.run("node trust --without 3");
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    ["node-1", "node-2", "manager"].into_iter().for_each(|name| cluster.signal(name, Signal::KILL));
    fs::write(cluster.path("manager.redb"), backup).unwrap();
    ["manager", "node-2-copy", "node-3"].into_iter().for_each(|name| cluster.restart(name));
    cluster.stalled_io(&attachment, "read -P 2 0 64k");
    drop(attachment);
    drop(stalled_takeover(&cluster));
    cluster.restart("node-1");
    cluster.wait_for_status("node 1 shows that the metadata is old", |status| {
        status["problems"].to_string().contains("parvol manager recover")
    });
    cluster.signal("manager", Signal::TERM);
    succeed(cluster.command("manager recover --config").arg(cluster.path("manager.toml")));
    cluster.restart("manager");
    qemu_io(&cluster.attach("db", "--force").uri, &["read -P 2 0 64k"]);
}

#[test]
fn an_old_copy_that_starts_at_its_old_address_without_a_manager_does_not_stop_the_node() {
    let (mut cluster, attachment) = with_data();
    cluster.signal("node-2", Signal::KILL);
    copy_node_2(&cluster, &[another_address(&cluster)]);
    cluster.restart("node-2-copy");
    wait_until("the copy serves", || cluster.log("node-2-copy").contains("listens on"));
    cluster.wait_healthy();
    cluster.signal("manager", Signal::KILL);
    let mut command = cluster.command("node run --config");
    let mut old = Process::spawn(command.arg(cluster.path("node-2.toml")), cluster.path("old.log"));
    wait_until("both peers have hung up on the old copy, or the node has stopped", || {
        old.log().matches("Down").count() >= 2 || cluster.pid("node-2-copy").is_none()
    });
    assert!(cluster.pid("node-2-copy").is_some(), "the old copy stopped the running node");
    cluster.signal("node-3", Signal::KILL);
    qemu_io(&attachment.uri, &["read -P 1 0 64k", "write -P 2 0 64k"]);
    cluster.restart("manager");
    assert!(!old.wait().success() && old.log().contains("this node is already running at"));
}
