//! `parvol mount -- COMMAND`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::cgroups::Cgroup;
use crate::harness::{PARVOL, Signal, as_root, succeed, wait_until};
use crate::lease::{EVERYBODY, assert_silent, await_answer, mount_to_cut_off};
use crate::{Mount, cluster, cluster_with};

/// It answers into the mount's log, from an orphan that has a session of its own and no file of the volume.
const DATABASE: &str = "(setsid sh -c 'while echo 100; do sleep 0.01; done' &); sleep 600";

/// The command's, once it runs.
fn cgroup_of(mount: &Mount) -> PathBuf {
    wait_until("the command answers", || mount.process.log().contains("100\n"));
    let cgroups = fs::read_to_string(mount.child("parvol-init").unwrap().join("cgroup")).unwrap();
    parvol_testbed::cgroup_hierarchy().join(cgroups.lines().find_map(|it| it.strip_prefix("0::/")).unwrap())
}

#[test]
fn a_mount_ends_with_its_command_and_as_that_does() {
    let cluster = cluster();
    let mut shell = as_root("sh");
    shell.args(["-c", r#"umask 027; ulimit -Sn 500; exec "$0" "$@""#, PARVOL]);
    let note = r#"echo $(umask) $(ulimit -n) $(cat /proc/$$/comm) $(grep SigBlk /proc/$$/status) >"$0/note""#;
    Mount::begin_with(shell, &cluster, &format!("--format -- {note}")).ends(true, "is mounted at");
    let mut mount = Mount::begin(&cluster, r#" -- cat "$0/note"; sleep 600 <"$0/note" & exit 7"#);
    mount.ends(false, "exit code 7");
    assert_eq!(mount.process.wait().code(), Some(7));
    assert!(mount.process.log().contains("0027 500 sh SigBlk: 00000000000"), "{}", mount.process.log());
    assert!(cluster.json("volume show db")["owner"].is_null());
}

#[test]
fn a_signal_goes_to_the_command_which_keeps_its_file_system_until_it_ends() {
    let cluster = cluster();
    for signal in ["TERM", "INT"] {
        let script =
            format!(r#"trap 'sleep 1; echo {signal} >"$0/last"; exit' {signal}; ({DATABASE}) & wait"#);
        let mut mount = Mount::begin(&cluster, &format!("--format -- {script}"));
        let cgroup = cgroup_of(&mount);
        mount.signal(signal);
        mount.process.wait();
        assert!(!cgroup.exists());
        let mut next = Mount::begin(&cluster, r#" -- cat "$0/last"; exec sleep 600"#);
        next.await_words(signal);
        next.signal(signal);
        next.ends(true, signal);
    }
}

#[test]
fn a_command_is_frozen_through_an_outage_and_killed_at_a_takeover() {
    let cluster = cluster();
    let mut mount = Mount::begin(&cluster, &format!("--format -- {DATABASE}"));
    let cgroup = cgroup_of(&mount);
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    mount.await_words("are frozen");
    let before = mount.process.log().matches("100\n").count();
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(mount.process.log().matches("100\n").count(), before);
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    wait_until("it goes on", || mount.process.log().matches("100\n").count() > before);
    let _successor = cluster.attach("db", "--force");
    mount.ends(false, "was fenced");
    assert!(!cgroup.exists());
}

/// Bug 1154. Nothing of the mount is left to act.
#[test]
fn a_command_dies_with_its_mount_although_all_other_processes_of_that_are_killed_first() {
    let cluster = cluster();
    let mut mount = Mount::begin(&cluster, &format!("--format -- {DATABASE}"));
    let (cgroup, device) = (Cgroup(cgroup_of(&mount)), mount.device());
    let init = mount.child("parvol-init").unwrap();
    let others = mount.children().into_iter().filter(|child| !init.ends_with(child));
    mount.signal("STOP");
    succeed(as_root("kill").arg("-KILL").args(others));
    mount.signal("KILL");
    mount.process.wait();
    wait_until("it has died", || fs::read_to_string(cgroup.0.join("cgroup.procs")).unwrap().is_empty());
    drop(mount);
    // The next mount frees what the guard would have.
    let _next = Mount::start(&cluster, "--resume");
    device.await_release();
}

/// Bug 1160. The mount cannot run at all, and SIGCONT does not help.
#[test]
fn a_command_is_silent_when_a_takeover_returns_although_its_mount_is_frozen() {
    let (of_mount, parent, cluster) = (Cgroup::new(), Cgroup::new(), cluster_with("--tls"));
    let (mount, cut_off) = mount_to_cut_off(&cluster, &format!("{} -- {DATABASE}", parent.option()));
    assert!(cgroup_of(&mount).starts_with(&parent.0));
    await_answer(&mount.process);
    let init = mount.child("parvol-init").unwrap();
    let mut all = Vec::from_iter(mount.children().into_iter().filter(|child| !init.ends_with(child)));
    all.push(fs::read_to_string(&mount.pid_file).unwrap().trim().into());
    of_mount.shell(&format!(
        "for it in {}; do echo $it >$0/cgroup.procs; done; echo 1 >$0/cgroup.freeze",
        all.join(" ")
    ));
    cut_off();
    let _successor = cluster.attach("db", "--force");
    assert_silent(&mount.process);
    of_mount.shell("echo 0 >$0/cgroup.freeze; while grep -q . $0/cgroup.procs; do sleep 0.1; done");
}

/// As [`DATABASE`], in that cgroup. With `with_init`, the first process of its namespace goes there too.
fn straying(to: &Cgroup, with_init: bool) -> String {
    let init = if with_init { "1" } else { "" };
    format!("for it in $$ {init}; do echo $it >{}/cgroup.procs; done; {DATABASE}", to.0.display())
}

/// Bug 2643. The command does what pam_systemd has done for `su`.
#[test]
fn a_command_that_leaves_its_cgroup_is_silent_when_a_takeover_returns() {
    let (session, cluster) = (Cgroup::new(), cluster_with("--tls"));
    let (mount, cut_off) = mount_to_cut_off(&cluster, &format!(" -- {}", straying(&session, false)));
    cgroup_of(&mount);
    cut_off();
    let _successor = cluster.attach("db", "--force");
    let answers = || mount.process.log().matches("100\n").count();
    let before = answers();
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(answers(), before, "the old host still answers");
    assert!(mount.child("parvol-init").is_some(), "it was killed, where a freeze would have done");
}

/// Bug 2643. The outage is that of another mount, which has the cgroup above the command's.
#[test]
fn a_command_that_has_left_its_cgroup_is_frozen_through_an_outage_and_goes_on() {
    let (shared, session, clusters) = (Cgroup::new(), Cgroup::new(), [cluster(), cluster()]);
    let wal = Mount::start(&clusters[0], &format!("--format {}", shared.option()));
    let mut data =
        Mount::begin(&clusters[1], &format!("--format {} -- {}", shared.option(), straying(&session, true)));
    data.await_words("100\n");
    EVERYBODY.iter().for_each(|name| clusters[0].signal(name, Signal::STOP));
    wait_until("the lease has expired", || wal.process.log().contains("are frozen"));
    assert_silent(&data.process);
    EVERYBODY.iter().for_each(|name| clusters[0].signal(name, Signal::CONT));
    await_answer(&data.process);
    data.signal("TERM");
    assert!(data.process.wait().success(), "{}", data.process.log());
}

/// Bug 2643.
#[test]
fn a_command_that_cannot_be_put_back_is_killed_in_an_outage() {
    let (session, cluster) = (Cgroup::new(), cluster());
    let mut mount = Mount::begin(&cluster, &format!("--format -- {}", straying(&session, false)));
    let members = cgroup_of(&mount).join("cgroup.procs");
    succeed(as_root("mount").args(["-o", "bind,ro"]).args([&members, &members]));
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    wait_until("it has been killed", || mount.child("parvol-init").is_none());
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    mount.ends(false, "exit code 137");
}

#[test]
fn a_command_that_cannot_run_is_refused_before_the_owner_is_harmed() {
    let cluster = cluster();
    let mut owner = cluster.attach("db", "");
    let mut mount = as_root(PARVOL);
    mount
        .args(["mount", "db", "--force", "--config"])
        .args([cluster.path("client.toml"), cluster.path("mnt")]);
    let said = |command: &mut Command| String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said(mount.args(["--", "no-such-program"])).contains("there is no program"));
    owner.process.stop();
    let nested = format!("--format -- exec {PARVOL} mount log /mnt -- true");
    let mut mount = Mount::begin(&cluster, &nested);
    mount.ends(false, "exit code 1");
    assert!(mount.process.log().contains("the same --cgroup"), "{}", mount.process.log());
}
