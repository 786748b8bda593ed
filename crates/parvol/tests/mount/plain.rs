//! A takeover from a mount that has no cgroup returns only once its file system has gone, or on the operator's word.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use parvol_api::lease::LEASE_WAIT;

use crate::harness::{Cluster, PARVOL, Process, Signal, as_root, succeed, wait_until};
use crate::lease::{EVERYBODY, await_answer, mount_to_cut_off, mount_with_data, sentinel, server};
use crate::loss::{WRITE, assert_killed, python, python_in_container, user};
use crate::{Mount, cluster, cluster_with, kill};

/// Takes the volume over, which must wait with these words until `stop` has been called.
fn assert_takeover_waits(cluster: &Cluster, options: &str, words: &str, stop: impl FnOnce()) {
    let mut successor = Mount::begin(cluster, options);
    successor.await_words(words);
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(LEASE_WAIT + Duration::from_secs(2));
    assert!(
        successor.process.is_running() && !successor.process.log().contains("is mounted at"),
        "{}",
        successor.process.log()
    );
    stop();
    successor.await_mount();
    assert_eq!(successor.load("data"), b"100");
}

fn with_prefix(prefix: &[&str]) -> Command {
    let mut command = as_root(prefix[0]);
    command.args(&prefix[1..]).arg(PARVOL);
    command
}

const OTHER_HOST: [&str; 5] = ["unshare", "--uts", "sh", "-c", r#"hostname other; exec "$0" "$@""#];

#[test]
fn an_idle_mount_gives_way_and_no_lease_is_waited_for() {
    let cluster = cluster();
    let mut old = mount_with_data(&cluster, "");
    let mut writer = user(&cluster, python(), &old.point, WRITE);
    let successor = cluster.attach("db", "--force");
    assert!(!writer.is_running());
    assert!(!successor.process.log().contains("stopped its users"), "{}", successor.process.log());
    old.ends(false, "was fenced");
    assert!(cluster.run("events --kind takeover").contains("with no cgroup"));
}

/// Bug 1154. No search finds all of these, and none is killed.
#[test]
fn a_takeover_waits_for_each_user_that_keeps_the_device() {
    let cluster = cluster();
    let mut old = mount_with_data(&cluster, "");
    let in_container = |commands: &str, file: &str| {
        format!(
            "os.chdir(at); assert not os.system('''set -e; {commands}'''); file = open({file}); os.chdir('/')"
        )
    };
    let overlay = "mkdir low up work all; mount -t overlay -o lowerdir=low,upperdir=up,workdir=work none all";
    let image = "mkdir in; truncate -s 8M image; /sbin/mkfs.ext4 -q image; mount -o loop image in";
    let openings = [
        "file = open(at + '/data')".into(),
        in_container(overlay, "'all/data', 'w'"),
        in_container(image, "'in/data', 'w'"),
    ];
    let mut users = Vec::from_iter(openings.map(|it| user(&cluster, python_in_container(), &old.point, &it)));
    let mut successor = Mount::begin(&cluster, "--force");
    successor.await_words("has been asked to stop its users");
    while let Some(user) = users.pop() {
        // Together, that is longer than any lease.
        sleep(Duration::from_secs(3));
        assert!(!successor.process.log().contains("is mounted at"), "{} users are left", users.len() + 1);
        succeed(as_root("kill").arg(user.pid().to_string()));
    }
    successor.await_mount();
    old.ends(false, "was fenced");
}

/// Linux drops a SIGKILL from inside its PID namespace. The operator's word does not count while the mount answers.
#[test]
fn a_takeover_waits_for_a_writer_that_is_the_first_process_of_the_mounts_container() {
    let cluster = cluster();
    mount_with_data(&cluster, "").stop();
    let script = r#""$0" mount db "$1" --config "$2" & until mountpoint -q "$1"; do sleep 0.02; done
        exec 3>>"$1/data"; echo ready; until [ -e "$3" ]; do sleep 0.02 3>&-; done; exec 3>&-; wait"#;
    let mut unshare = as_root("unshare");
    unshare.args(["--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", script, PARVOL]);
    let paths = ["mnt", "client.toml", "go"].map(|name| cluster.path(name));
    let container = Process::spawn(unshare.args(paths), cluster.path("container.log"));
    wait_until("it writes", || container.log().contains("ready"));
    assert_takeover_waits(&cluster, "--force --host-is-off", "has been asked to stop its users", || {
        // By the process that shuts the file system down, and by the mount.
        assert_eq!(container.log().matches("SIGKILL to process 1 ").count(), 2, "{}", container.log());
        std::fs::write(cluster.path("go"), "").unwrap();
    });
}

/// Bug 1160.
#[test]
fn a_silent_mount_is_replaced_only_on_the_operators_word() {
    for with_word in ["attach", "detach"] {
        let cluster = cluster_with("--tls");
        let (_old, cut_off) = mount_to_cut_off(&cluster, "");
        let epoch = cluster.json("volume show db")["epoch"].clone();
        cut_off();
        let container = ["unshare", "--pid", "--fork", "--mount-proc"];
        for command in [as_root(PARVOL), with_prefix(&OTHER_HOST), with_prefix(&container)] {
            Mount::begin_with(command, &cluster, "--force").ends(false, "--host-is-off");
        }
        Mount::begin_with(with_prefix(&container), &cluster, "--resume").ends(false, "--force");
        wait_until("no node hears it", || !cluster.json("volume show db")["owner_silent_seconds"].is_null());
        for command in
            ["attach db --force --listen 127.0.0.1:0", "volume detach db", "volume detach db --force"]
        {
            let output = cluster.command(command).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(!output.status.success() && said.contains("--host-is-off"), "{command}: {said}");
        }
        assert_eq!(cluster.json("volume show db")["epoch"], epoch);
        if with_word == "detach" {
            cluster.run("volume detach db --host-is-off");
            cluster.attach("db", "");
        } else {
            cluster.attach("db", "--force --host-is-off");
        }
    }
}

#[test]
fn neither_an_outage_nor_a_takeover_that_was_refused_harms_its_users() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let writer = server(&cluster, python(), &mount, WRITE);
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    sleep(LEASE_WAIT);
    await_answer(&writer);
    assert_eq!(mount.load("data"), b"100");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    mount.save("later", b"").unwrap();

    mount.signal("STOP");
    Mount::begin(&cluster, "--force").ends(false, "--host-is-off");
    mount.signal("CONT");
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(3));
    await_answer(&writer);
    mount.save("last", b"").unwrap();
}

/// Bug 1154.
#[test]
fn a_dead_mount_is_replaced_by_its_own_host_once_its_file_system_is_free() {
    let cluster = cluster();
    let old = mount_with_data(&cluster, "");
    let writer = user(&cluster, python(), &old.point, WRITE);
    old.signal("STOP");
    kill(&sentinel(&old));
    old.signal("KILL");
    Mount::begin_with(with_prefix(&OTHER_HOST), &cluster, "--force").ends(false, "--host-is-off");
    assert_takeover_waits(&cluster, "--resume", "its file system is still in use", || drop(writer));
}

#[test]
fn a_mount_that_is_cut_off_by_a_signal_keeps_the_volume_while_a_reader_is_left() {
    let cluster = cluster();
    let mut old = mount_with_data(&cluster, "");
    let [mut writer, reader] =
        [WRITE, "file = open(at + '/data')"].map(|it| user(&cluster, python(), &old.point, it));
    old.signal("TERM");
    old.await_words("is busy");
    old.signal("TERM");
    assert_killed(&mut writer);
    old.ends(false, "was cut off");
    Mount::begin(&cluster, "").ends(false, "--force");
    assert_takeover_waits(&cluster, "--force", "its file system is still in use", || drop(reader));
}

#[test]
fn a_mount_whose_own_takeover_was_stopped_needs_no_word() {
    let cluster = cluster();
    let _first = cluster.attach("db", "");
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    let mut second = Mount::begin(&cluster, "--force --format");
    wait_until("it is the owner", || {
        cluster.json("volume show db")["owner"].to_string().contains("no cgroup")
    });
    second.signal("TERM");
    second.process.wait();
    majority(Signal::CONT);
    Mount::begin(&cluster, "").ends(false, "--force");
    Mount::begin_with(with_prefix(&OTHER_HOST), &cluster, "--force --format").await_mount();
}

/// To a manager that has just started, every owner is silent.
#[test]
fn only_a_forced_detach_asks_a_running_mount_to_stop() {
    let mut cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    let refusal = cluster.command("volume detach db").output().unwrap();
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("is running"));
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(3));
    mount.save("later", b"").unwrap();
    cluster.run("volume detach db --force");
    assert!(!writer.is_running());
    mount.ends(false, "was fenced");
}

/// Bug 2023. Two containers start in the same tick of the clock, and each runs its mount as its first process.
#[test]
fn a_takeover_waits_although_both_mounts_have_the_same_pid_and_start_time() {
    let cluster = cluster();
    mount_with_data(&cluster, "").stop();
    let twins = r#"
import os, subprocess, sys, time
parvol, at = sys.argv[1:]
script = 'until [ -e "$1.go" ]; do sleep 0.02; done; exec "$0" mount db "$1" --driver fuse --config client.toml --force'
def first_process(box):
    while not (pid := open(f'/proc/{box.pid}/task/{box.pid}/children').read().strip()): time.sleep(0.01)
    return int(pid)
def await_words(name, *words):
    while not any(it in open(f'{name}.log').read() for it in words): time.sleep(0.02)
os.chdir(at)
while True:
    unshare = ['unshare', '--pid', '--fork', '--mount-proc', '--kill-child', 'sh', '-c', script, parvol]
    boxes = [subprocess.Popen([*unshare, name], stdout=open(f'{name}.log', 'w'), stderr=-2) for name in ['old', 'new']]
    pids = list(map(first_process, boxes))
    if len({open(f'/proc/{pid}/stat').read().split()[21] for pid in pids}) == 1: break
    for box in boxes: box.kill(); box.wait()
open('old.go', 'w'); await_words('old', 'is mounted at')
with open(f'/proc/{pids[0]}/root{at}/old/data'):
    open('new.go', 'w'); await_words('new', 'is mounted at', 'has been asked to stop its users')
    print(open('new.log').read())
await_words('new', 'is mounted at')
os.kill(pids[1], 15)
for box in boxes: box.wait()"#;
    let mut python = as_root("timeout");
    python.args(["--signal=KILL", "100", "/usr/bin/python3", "-c", twins, PARVOL]).arg(cluster.path(""));
    let mut script = Process::spawn(&mut python, cluster.path("twins.log"));
    assert!(script.wait().success() && !script.log().contains("is mounted at"), "{}", script.log());
}
