//! A command lives within all its mounts: it starts once each has mounted, and ends before any does.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cgroups::Cgroup;
use crate::harness::{Cluster, PARVOL, Process, as_root, succeed, wait_until};
use crate::standby::{begin_on, owner};
use crate::{Mount, cluster, signal};

/// A command that has no file open until `go` exists, and then leaves a note in `point`. It says when it is told to stop.
fn late_writer(cluster: &Cluster, point: &Path) -> String {
    let (go, point) = (cluster.path("go"), point.display());
    format!(
        "trap 'echo told to stop' TERM; echo ready; until [ -e '{}' ]; do sleep 0.02; done; echo late >'{point}/note'",
        go.display()
    )
}

/// The writer ends, and its note must be on the volume.
#[track_caller]
fn assert_late_write_arrives(cluster: &Cluster, volume: &str, mounts: &mut [&mut Mount]) {
    assert_ne!(owner(cluster, volume), "");
    fs::write(cluster.path("go"), "").unwrap();
    for mount in mounts {
        assert!(mount.process.wait().success(), "{}", mount.process.log());
    }
    let mut next = Mount::begin_named(as_root(PARVOL), cluster, volume, r#" -- cat "$0/note"; rm "$0/note""#);
    next.ends(true, "late");
    fs::remove_file(cluster.path("go")).unwrap();
}

/// A mount namespace in which mounts are shared, as they are under systemd, so that an unmount reaches the command's.
struct SharedMounts(Process, PathBuf);

impl SharedMounts {
    fn new(cluster: &Cluster) -> Self {
        let mut unshare = as_root("unshare");
        let script = r#"mount --make-rshared /; echo $$; while [ -e "$0" ]; do sleep 0.1; done"#;
        let log = cluster.path("namespace.log");
        let holder = Process::spawn(unshare.args(["--mount", "sh", "-ec", script]).arg(&log), log.clone());
        wait_until("it has its namespace", || holder.log().ends_with('\n'));
        Self(holder, log)
    }

    fn command(&self, program: &str) -> Command {
        let mut nsenter = as_root("nsenter");
        nsenter.args(["--mount", "--target", self.0.log().trim(), program]);
        nsenter
    }
}

impl Drop for SharedMounts {
    fn drop(&mut self) {
        fs::remove_file(&self.1).ok();
    }
}

/// Bug 2640. With `--json`, a mount prints its failure on its standard output. Here a line appears there while it waits.
#[test]
fn nothing_that_a_mount_prints_makes_a_standby_start_its_command() {
    let cluster = cluster();
    let (mut standby, waiting) =
        Mount::begin_until("blkid", &cluster, r#"--standby --format -- mountpoint "$0""#);
    wait_until("its mount probes the volume", || {
        let (is_waiting, is_trial) = (waiting.exists(), owner(&cluster, "db").is_empty());
        if is_waiting && is_trial {
            fs::remove_file(&waiting).unwrap();
        }
        is_waiting && !is_trial
    });
    let mount = owner(&cluster, "db").split(' ').nth(1).unwrap().to_owned();
    succeed(as_root("sh").args(["-c", r#"echo '{ "error": {} }' >>/proc/$0/fd/1"#, &mount]));
    standby.await_words("error");
    fs::remove_file(waiting).unwrap();
    standby.ends(true, "is a mountpoint");
}

/// Bug 2641.
#[test]
fn a_signal_to_any_of_a_standbys_processes_stops_the_command_before_its_mounts() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    let wal = cluster.path("wal");
    fs::create_dir(&wal).unwrap();
    for signalled in [&["wal"][..], &["db", "wal", "standby"]] {
        let mut standby = begin_on(
            "a",
            &cluster,
            &format!("--with wal={} -- {}", wal.display(), late_writer(&cluster, &wal)),
        );
        standby.await_words("ready");
        let id_of = |&name: &&str| match name {
            "standby" => fs::read_to_string(&standby.pid_file).unwrap().trim().to_owned(),
            volume => owner(&cluster, volume).split(' ').nth(1).unwrap().to_owned(),
        };
        succeed(as_root("kill").args(signalled.iter().map(id_of)));
        standby.await_words("told to stop");
        assert_late_write_arrives(&cluster, "wal", &mut [&mut standby]);
    }
}

/// Bug 2641. The second volume has its cgroup from the start, or is given it later.
#[test]
fn a_mount_outlasts_the_command_of_another_that_has_the_same_cgroup() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    for is_added in [false, true] {
        let cgroup = Cgroup::new();
        let option = if is_added { String::new() } else { cgroup.option() };
        let mut wal = Mount::begin_named(as_root(PARVOL), &cluster, "wal", &format!("--format {option}"));
        wal.await_mount();
        if is_added {
            succeed(as_root(PARVOL).args(["cgroup", "add"]).args([&wal.point, &cgroup.0]));
        }
        let command = late_writer(&cluster, &wal.point);
        let mut data = Mount::begin(&cluster, &format!("--format {} -- {command}", cgroup.option()));
        data.await_words("ready");
        wal.signal("TERM");
        wal.await_words("is busy");
        assert_late_write_arrives(&cluster, "wal", &mut [&mut data, &mut wal]);
    }
}

/// Bug 2641.
#[test]
fn no_unmount_takes_a_volume_from_under_its_command() {
    let cluster = cluster();
    let host = SharedMounts::new(&cluster);
    let start = |options: &str| {
        let command = late_writer(&cluster, "POINT".as_ref()).replace("'POINT/note'", r#""$0/note""#);
        let mut mount =
            Mount::begin_with(host.command(PARVOL), &cluster, &format!("--format {options} -- {command}"));
        mount.await_words("ready");
        let refusal = host.command("umount").arg(&mount.point).env("LC_ALL", "C").output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("busy"), "{refusal:?}");
        succeed(host.command("umount").arg("--lazy").arg(&mount.point));
        mount.await_words("is busy");
        mount
    };
    for options in ["", "--standby"] {
        assert_late_write_arrives(&cluster, "db", &mut [&mut start(options)]);
    }
    // Linux then unmounts it in every namespace.
    let mut mount = start("");
    succeed(host.command("rmdir").arg(&mount.point));
    mount.ends(false, "exit code 1");
    assert!(mount.process.log().contains("has been removed"), "{}", mount.process.log());
}

/// Bug 2770.
#[test]
fn a_command_holds_the_mounts_of_a_cgroup_that_has_been_made_again() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    for is_added in [false, true] {
        let cgroup = Cgroup::new();
        let option = if is_added { String::new() } else { cgroup.option() };
        let mut wal = Mount::begin_named(as_root(PARVOL), &cluster, "wal", &format!("--format {option}"));
        wal.await_mount();
        if is_added {
            succeed(as_root(PARVOL).args(["cgroup", "add"]).args([&wal.point, &cgroup.0]));
        }
        // It is pinned until the mount has its first lease.
        wait_until("it is made again", || {
            as_root("sh")
                .args(["-ec", "rmdir $0; mkdir $0"])
                .arg(&cgroup.0)
                .output()
                .unwrap()
                .status
                .success()
        });
        let command = late_writer(&cluster, &wal.point);
        let mut data = Mount::begin(&cluster, &format!("--format {} -- {command}", cgroup.option()));
        data.await_words("ready");
        wal.signal("TERM");
        wal.await_words("is busy");
        assert_late_write_arrives(&cluster, "wal", &mut [&mut data, &mut wal]);
    }
}

/// Bug 2771.
#[test]
fn a_command_is_killed_when_its_mount_point_is_renamed() {
    let cluster = cluster();
    let host = SharedMounts::new(&cluster);
    for (name, rename) in [("point", "umount --lazy a/b/db; mv a/b/db a/b/old"), ("above", "mv a old")] {
        let top = cluster.path(name);
        fs::create_dir_all(top.join("a/b/db")).unwrap();
        let mut mount = host.command(PARVOL);
        mount.args(["mount", "db", "--format", "--driver=fuse"]).arg(top.join("a/b/db"));
        mount.arg("--config").arg(cluster.path("client.toml"));
        mount.args(["--", "sh", "-c", r#"echo ready; while [ -e "$0" ]; do sleep 0.1; done"#]).arg(&top);
        let mut mount = Process::spawn(&mut mount, cluster.path(&format!("{name}.log")));
        wait_until("the command runs", || mount.log().lines().any(|line| line == "ready"));
        succeed(host.command("sh").args(["-ec", &format!(r#"cd "$0"; {rename}"#)]).arg(&top));
        wait_until("the command is killed", || mount.log().contains("has been removed or renamed"));
        assert!(!mount.wait().success(), "{}", mount.log());
        assert_eq!(owner(&cluster, "db"), "");
    }
}

/// Bug 2642.
#[test]
fn a_command_that_is_started_in_a_mount_point_runs_on_the_volume() {
    let cluster = cluster();
    cluster.run("volume create wal --size 64M");
    let [db, wal] = ["db", "wal"].map(|name| cluster.path(name));
    [&db, &wal].into_iter().for_each(|point| fs::create_dir(point).unwrap());
    let with = format!("--standby --with=wal={}", wal.display());
    for (volume, directory, options) in [("db", &db, ""), ("wal", &wal, with.as_str())] {
        let mut mount = as_root(PARVOL);
        mount.current_dir(directory).args(["mount", "db", "--format", "--driver=fuse"]).arg(&db);
        mount.args(options.split_whitespace()).arg("--config").arg(cluster.path("client.toml"));
        succeed(mount.args(["--", "sh", "-c", "echo relative >note"]));
        assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
        Mount::begin_named(as_root(PARVOL), &cluster, volume, r#" -- cat "$0/note""#).ends(true, "relative");
    }
}

/// Bug 2644. The reader and the writer are no part of the command, and the writer has synced nothing.
#[test]
fn a_standby_whose_command_has_ended_does_not_wait_long_for_other_users() {
    let cluster = cluster();
    let mut a = begin_on("a", &cluster, " -- echo ready; exec sleep 600");
    a.await_words("ready");
    let mut b = begin_on("b", &cluster, r#" -- cat "$0/unsynced"; exec sleep 600"#);
    b.await_words("standing by");
    let use_mount = |mount: &Mount, log: &str, script: &str| {
        let script = format!(r#"cd "$0"; {script}; echo ready; while [ -e "$1" ]; do sleep 0.1; done"#);
        let (mut shell, log) = (as_root("sh"), cluster.path(log));
        let user = Process::spawn(shell.args(["-ec", &script]).args([&mount.point, &log]), log.clone());
        wait_until("it uses the mount", || user.log().contains("ready"));
        user
    };
    let _users =
        [use_mount(&a, "reader.log", ":"), use_mount(&a, "writer.log", "exec 3>unsynced; echo kept >&3")];
    cluster.run("volume move db --to b");
    b.await_words("kept");
    assert!(a.process.log().contains("is still busy"), "{}", a.process.log());

    // A host that loses its volume can take it again, and one whose database crashes exits.
    let _on_b = use_mount(&b, "shell.log", ":");
    cluster.attach("db", "--force").process.stop();
    wait_until("both stand by", || cluster.json("status")["standbys"]["db"].as_array().unwrap().len() == 2);
    cluster.run("volume move db --to a");
    wait_until("it runs again", || a.process.log().matches("ready").count() == 2);
    let _on_a = use_mount(&a, "again.log", ":");
    let init = a.child("parvol-init").unwrap();
    signal(&init, "KILL");
    a.ends(false, "exit code 137");
    assert_eq!(owner(&cluster, "db"), "");
    b.stop();
}

/// Bug 2645. The command freezes its file system once more after the first thaw.
#[test]
fn a_standby_stops_although_its_file_system_is_frozen() {
    let cluster = cluster();
    let stop = r#"echo >"$0/first"; fsfreeze --freeze "$0"; echo >"$0/second"; exit"#;
    let script = format!(r#"trap '{stop}' TERM; fsfreeze --freeze "$0"; sleep 600 & echo ready; wait"#);
    let mut standby = begin_on("a", &cluster, &format!(" -- {script}"));
    standby.await_words("ready");
    standby.stop();
    assert_eq!(owner(&cluster, "db"), "");
}
