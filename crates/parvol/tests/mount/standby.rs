//! `parvol mount --standby` and `parvol volume move` (C25).

use std::fs;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use serde_json::json;

use crate::harness::{Cluster, PARVOL, as_root, wait_until};
use crate::takeover::relayed;
use crate::{Mount, cluster, cluster_with, issue};

/// It adds its host to a file on the volume and prints that, and notes a stop in good order.
const DATABASE: &str = r#"printf '%s ' $(hostname) >>"$0/hosts"; sync "$0/hosts"; echo "ran on $(cat "$0/hosts")."
    trap 'printf "stop " >>"$0/hosts"; exit' TERM; sleep 600 & wait"#;

pub fn begin_on(host: &str, cluster: &Cluster, arguments: &str) -> Mount {
    let mut command = as_root("unshare");
    command.args(["--uts", "sh", "-c", &format!(r#"hostname {host}; exec "$0" "$@""#), PARVOL]);
    Mount::begin_with(command, cluster, &format!("--standby --format {arguments}"))
}

fn start_on(host: &str, cluster: &Cluster, options: &str, words: &str) -> Mount {
    let mut standby = begin_on(host, cluster, &format!("{options} -- {DATABASE}"));
    standby.await_words(words);
    standby
}

fn waiting_hosts(cluster: &Cluster) -> Vec<String> {
    let status = cluster.json("status");
    let names = status["standbys"]["db"].as_array().into_iter().flatten();
    let mut hosts =
        Vec::from_iter(names.map(|it| it.as_str().unwrap().rsplit(' ').next().unwrap().to_owned()));
    hosts.sort();
    hosts
}

pub fn owner(cluster: &Cluster, volume: &str) -> String {
    cluster.json(&format!("volume show {volume}"))["owner"].as_str().unwrap_or_default().into()
}

fn has_run(standby: &Mount) -> bool {
    standby.process.log().contains("ran on")
}

#[test]
fn of_two_standbys_one_takes_both_volumes_from_a_dead_host() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    let points = tempfile::tempdir().unwrap();
    let start = |host, words| {
        let wal = points.path().join(host).display().to_string();
        let mut standby =
            begin_on(host, &cluster, &format!("--with wal={wal} -- mountpoint {wal} || exit; {DATABASE}"));
        standby.await_words(words);
        standby
    };
    let dead = start("a", "ran on a .");
    let mut standbys = ["b", "c"].map(|host| (host, start(host, "standing by")));
    assert_eq!(waiting_hosts(&cluster), ["b", "c"]);
    dead.signal("KILL");
    wait_until("one takes over", || standbys.iter().any(|(_, it)| has_run(it)));
    standbys.sort_by_key(|(_, it)| !has_run(it));
    let [(host, winner), (other, loser)] = &mut standbys;
    assert!(winner.process.log().contains(&format!("ran on a {host} .")));
    assert!(["db", "wal"].iter().all(|it| owner(&cluster, it).contains(&format!(" on {host} "))));
    wait_until("the other waits", || waiting_hosts(&cluster) == [*other]);
    assert!(!has_run(loser));
    assert!(cluster.run("status").contains("on a, has not reported for"));

    // It clears away what its death has left mounted.
    let mut returned = start("a", "standing by");
    assert!(!cluster.run("status").contains("has not reported"));
    [&mut returned, loser, winner].into_iter().for_each(Mount::stop);
    assert!(["db", "wal"].iter().all(|it| owner(&cluster, it).is_empty()));
}

#[test]
fn a_standby_leaves_an_owner_that_reaches_only_the_nodes() {
    let cluster = cluster();
    let (config, hung) = relayed(&cluster.path("client.toml"));
    let mut owning = Mount::begin(&cluster, &format!("--format {config} -- {DATABASE}"));
    owning.await_words("ran on");
    let epoch = || cluster.json("volume show db")["epoch"].clone();
    let (before, mut standby) = (epoch(), start_on("b", &cluster, "--after 4s", "standing by"));
    hung.store(true, Ordering::SeqCst);
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(9));
    assert_eq!(epoch(), before);
    owning.signal("KILL");
    standby.await_words("taking db over");
    standby.stop();
}

#[test]
fn a_planned_move_stops_the_database_in_good_order_and_a_clean_stop_wakes_nobody() {
    let cluster = cluster_with("--tls");
    let config = issue(&cluster, "").1;
    let mut a = start_on("a", &cluster, &config, "ran on a .");
    let [mut b, mut c] = ["b", "c"].map(|host| start_on(host, &cluster, &config, "standing by"));
    assert!(cluster.fail("volume move db --to d").contains("no standby on d"));
    cluster.run(&format!("volume move db --to c {config}"));
    c.await_words("ran on a stop c .");
    wait_until("the old host stands by", || waiting_hosts(&cluster) == ["a", "b"]);
    let events = cluster.json("events --kind takeover");
    assert!(events[0]["detail"].as_str().unwrap().contains(" on a "), "{events}");

    c.stop();
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(7));
    assert_eq!(owner(&cluster, "db"), "");
    assert_eq!(
        cluster.json("status")["warnings"].as_array().unwrap().last(),
        Some(&json!("db has no owner, and its standbys wait for `parvol volume move db`."))
    );
    cluster.run("volume move db --to a");
    a.await_words("ran on a stop c stop a .");
    assert!(!has_run(&b));
    b.stop();
    assert!(cluster.fail("volume move db").contains("no standby"));
    a.stop();
}

/// Bug 2646.
#[test]
fn a_move_to_a_host_whose_command_cannot_start_is_undone_and_says_so() {
    let cluster = cluster();
    let mut a = start_on("a", &cluster, "", "ran on a .");
    let mut b = begin_on("b", &cluster, " -- sleep 2; exit 7");
    b.await_words("standing by");
    let moved = cluster.command("volume move db --to b").output().unwrap();
    let complaint = String::from_utf8_lossy(&moved.stderr);
    assert!(!moved.status.success() && complaint.contains("has ended without serving db"), "{complaint}");
    assert_eq!(b.process.wait().code(), Some(7));
    a.await_words("ran on a stop a .");
    a.stop();
}

#[test]
fn a_host_that_loses_its_volume_stands_by_and_says_whom_it_will_not_replace() {
    let cluster = cluster();
    let mut standby = start_on("a", &cluster, "", "ran on a .");
    let successor = cluster.attach("db", "--force");
    standby.await_words("will not take db over");
    assert!(cluster.run("status").contains("No standby will take db over"));
    assert!(cluster.fail("volume move db").contains("stop it, and repeat the move"));
    let before = owner(&cluster, "db");
    drop(successor);
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(8));
    assert_eq!(owner(&cluster, "db"), before);
    cluster.run("volume delete db --force --yes");
    standby.ends(false, "deleted");
}

#[test]
fn a_standby_ends_with_its_command_or_at_a_mistake() {
    let cluster = cluster();
    let mut standby = begin_on("a", &cluster, " -- exit 7");
    assert_eq!(standby.process.wait().code(), Some(7));
    assert_eq!(owner(&cluster, "db"), "");
    let full = cluster.path("full");
    fs::create_dir_all(full.join("file")).unwrap();
    let free = cluster.path("free").display().to_string();
    cluster.run("volume create wal --size 64M");
    for (options, words) in [
        ("-o nonsense".into(), "a trial mount failed"),
        ("--after 1s".into(), "from 4s to 24h"),
        ("--with wal".into(), "like wal=/srv/wal"),
        (format!("--with db={free}"), "each volume once"),
        (format!("--with other={free}"), "no volume named other"),
        (format!("--with wal={}", full.display()), "is not empty"),
    ] {
        begin_on("a", &cluster, &options).ends(false, words);
    }
    Mount::begin(&cluster, &format!("--standby --with wal={free}")).ends(false, "the mount of wal ended");
    assert!(["db", "wal"].iter().all(|it| owner(&cluster, it).is_empty()));
}

/// Bug 2620.
#[test]
fn a_standby_takes_nothing_while_one_of_its_volumes_has_another_name() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    let points = tempfile::tempdir().unwrap();
    let start = |host, words| {
        start_on(host, &cluster, &format!("--with wal={}", points.path().join(host).display()), words)
    };
    let mut a = start("a", "ran on a .");
    let mut b = start("b", "standing by");
    a.stop();
    cluster.run("volume rename db db-old");
    cluster.run("volume create db --size 64M");
    cluster.wait_for_status("the standby is said to be of no use", |status| {
        let warnings = status["warnings"].to_string();
        warnings.contains("on b, will take nothing, because its volume db has been renamed to db-old")
            && !warnings.contains("volume move")
            && status["standbys"] == json!({})
    });
    for volume in ["db-old", "wal"] {
        assert!(cluster.fail(&format!("volume move {volume}")).contains("no standby"));
    }

    // With its log gone and its data free, it would start the old data on the new database's log.
    start("a", "ran on a .").signal("KILL");
    let mut c = start("c", "ran on a c .");
    assert!(!b.process.log().contains("taking") && owner(&cluster, "db-old").is_empty());

    c.stop();
    cluster.run("volume delete db --yes");
    cluster.run("volume rename db-old db");
    wait_until("it waits again", || waiting_hosts(&cluster) == ["b"]);
    cluster.run("volume move db --to b");
    b.await_words("ran on a stop b .");
    b.stop();
}
