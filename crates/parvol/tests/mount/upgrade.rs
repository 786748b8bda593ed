//! The processes of the last release that a reload does not replace: a mount's own, and a standby (C20).

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::atomic::Ordering;

use crate::harness::{Cluster, PARVOL, as_root, release, wait_until};
use crate::takeover::relayed;
use crate::{Mount, signal};

fn cluster() -> Cluster {
    let cluster = Cluster::before_the_raise();
    cluster.run("volume create db --size 128M --chunk-size 64M");
    cluster
}

fn raise(cluster: &Cluster) {
    wait_until("the level has risen", || {
        cluster.command("cluster upgrade").output().unwrap().status.success()
    });
}

/// Starts a plain mount with the last release, and upgrades as the manual says.
fn outlive_the_raise(cluster: &Cluster, options: &str) -> Mount {
    let installed = cluster.path("parvol");
    symlink(release("0.4.0"), &installed).unwrap();
    let mut mount =
        Mount::begin_with(as_root(installed.to_str().unwrap()), cluster, &format!("--format {options}"));
    mount.await_mount();
    fs::remove_file(&installed).and_then(|()| symlink(PARVOL, &installed)).unwrap();
    mount.signal("USR1");
    mount.await_words("is the gateway now");
    raise(cluster);
    wait_until("the nodes have the level", || cluster.json("cluster versions")["pending_nodes"][0].is_null());
    mount
}

/// Bug 2727.
#[test]
fn an_older_mount_still_gives_way_to_a_takeover() {
    let cluster = cluster();
    let mut mount = outlive_the_raise(&cluster, "");
    let _successor = cluster.attach("db", "--force");
    mount.ends(false, "was fenced");
}

/// Bug 2727.
#[test]
fn an_older_mount_still_learns_of_a_takeover_from_the_nodes() {
    let cluster = cluster();
    let (config, is_cut_off) = relayed(&cluster.path("client.toml"));
    let mut mount = outlive_the_raise(&cluster, &config);
    is_cut_off.store(true, Ordering::SeqCst);
    signal(&mount.gateway(), "STOP");
    let _successor = cluster.attach("db", "--force --host-is-off");
    mount.await_words("was fenced");
}

/// Bug 2728. Its next mount would run its own program.
#[test]
fn an_older_standby_holds_up_the_raise() {
    let cluster = cluster();
    let _owner = cluster.attach("db", "");
    let older = as_root(release("0.4.0").to_str().unwrap());
    let mut standby = Mount::begin_with(older, &cluster, "--standby -- sleep 1000");
    wait_until("it stands by", || cluster.json("volume show db")["standbys"][0].is_string());
    wait_until("it is refused for the standby", || {
        let output = cluster.command("cluster upgrade").output().unwrap();
        assert!(!output.status.success(), "the raise has locked the standby out");
        String::from_utf8_lossy(&output.stderr).contains("the standby, process")
    });
    standby.signal("TERM");
    standby.process.wait();
    raise(&cluster);
}

/// Bug 2763.
#[test]
fn a_standby_waits_again_under_an_older_manager_once_a_rename_is_undone() {
    let cluster = Cluster::of_the_last_release();
    cluster.run("volume create db --size 128M --chunk-size 64M");
    let mut owner = cluster.attach("db", "");
    let mut standby = Mount::begin_with(as_root(PARVOL), &cluster, "--standby -- sleep 1000");
    standby.await_words("standing by");
    owner.process.stop();
    cluster.run("volume rename db db-old");
    standby.await_words("unknown field `obstacle`");
    cluster.run("volume rename db-old db");
    standby.await_words("reaches a manager again");
    assert!(standby.process.log().contains("have their names again"));
    standby.signal("TERM");
    standby.process.wait();
}
