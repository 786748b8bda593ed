//! Bug 2663: a mount whose container is paused or killed still stops a database that runs outside that.

use std::fs;
use std::path::{Path, PathBuf};

use crate::cgroups::Cgroup;
use crate::harness::{Cluster, PARVOL, as_root, succeed, wait_until};
use crate::lease::{assert_silent, server};
use crate::loss::assert_killed;
use crate::{Mount, cluster};

/// A cgroup of version 1. Dropping it thaws and removes it.
struct Version1(PathBuf);

impl Version1 {
    /// Gives `None` on a host that has only version 2.
    fn new(hierarchy: &str) -> Option<Self> {
        let top = Path::new("/sys/fs/cgroup").join(hierarchy);
        let cgroup = top.join(format!("parvol-test-{:08x}", rand::random::<u32>()));
        top.join("tasks").exists().then(|| {
            succeed(as_root("mkdir").arg(&cgroup));
            Self(cgroup)
        })
    }

    fn shell(&self, script: &str) {
        succeed(as_root("sh").args(["-ec", script]).arg(&self.0));
    }

    fn mount(&self, cluster: &Cluster, database: &Cgroup) -> Mount {
        let mut inside = as_root("sh");
        inside.args(["-ec", r#"echo 0 >$0/cgroup.procs; exec "$@""#]).arg(&self.0).arg(PARVOL);
        let mut mount = Mount::begin_with(inside, cluster, &format!("--format {}", database.option()));
        mount.await_mount();
        mount
    }
}

impl Drop for Version1 {
    fn drop(&mut self) {
        let script = "echo THAWED >$0/freezer.state
            for it in $(cat $0/cgroup.procs); do echo $it >$0/../cgroup.procs; done; rmdir $0";
        as_root("sh").args(["-c", script]).arg(&self.0).output().unwrap();
    }
}

/// Runs the mount as the first process of a container that has this cgroup. Its volume is mounted only there.
fn mount_as_first_process(cluster: &Cluster, container: &Cgroup, arguments: &str) -> Mount {
    let mut inside = container.enter();
    inside.args(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", PARVOL]);
    let mut mount = Mount::begin_with(inside, cluster, &format!("--format {arguments}"));
    // That names a process of another namespace.
    mount.pid_file = cluster.path("no pid");
    mount.await_words("is mounted at");
    mount
}

#[test]
fn the_first_process_of_a_paused_container_is_killed_in_time() {
    let (container, cgroup, cluster) = (Cgroup::new(), Cgroup::new(), cluster());
    let mut mount = mount_as_first_process(&cluster, &container, &cgroup.option());
    let mut database = server(&cluster, cgroup.python(), &mount, "pass");
    // It is killed first, also after a failure.
    let container = container;
    container.shell("echo 1 >$0/cgroup.freeze");
    let _successor = cluster.attach("db", "--force");
    assert_silent(&database);
    container.shell("echo 0 >$0/cgroup.freeze");
    assert_killed(&mut database);
    assert_eq!(mount.process.wait().code(), Some(128 + 9));
    assert!(!cgroup.is_frozen());
}

#[test]
fn the_first_process_of_a_container_passes_signals_and_exit_codes_on() {
    let (container, cluster) = (Cgroup::new(), cluster());
    let command = "trap 'exit 7' TERM; echo started; while sleep 0.05; do :; done";
    let mut mount = mount_as_first_process(&cluster, &container, &format!("-- {command}"));
    mount.await_words("started");
    let unshare =
        |id: &&str| fs::read_to_string(format!("/proc/{id}/comm")).is_ok_and(|it| it == "unshare\n");
    let members = fs::read_to_string(container.0.join("cgroup.procs")).unwrap();
    let unshare = members.lines().find(unshare).unwrap();
    container.shell(&format!("kill $(cat /proc/{unshare}/task/{unshare}/children)"));
    assert_eq!(mount.process.wait().code(), Some(7));
    assert!(cluster.json("volume show db")["owner"].is_null());
}

#[test]
fn a_pause_by_version_1_does_not_keep_a_mount_from_stopping_its_database() {
    let Some(container) = Version1::new("freezer") else { return };
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mut mount = container.mount(&cluster, &cgroup);
    let mut database = server(&cluster, cgroup.python(), &mount, "pass");
    // It is thawed first, also after a failure.
    let container = container;
    container.shell("echo FROZEN >$0/freezer.state");
    let _successor = cluster.attach("db", "--force");
    assert_silent(&database);
    assert_killed(&mut database);
    assert_killed(&mut mount.process);
    container.shell("echo THAWED >$0/freezer.state; while grep -q . $0/tasks; do sleep 0.05; done");
}

/// As runc kills a container that shares the host's PID namespace.
#[test]
fn a_kill_by_version_1_spares_the_guard() {
    let Some(container) = Version1::new("devices") else { return };
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mount = container.mount(&cluster, &cgroup);
    let (mut database, device) = (server(&cluster, cgroup.python(), &mount, "pass"), mount.device());
    container.shell("all=$(cat $0/cgroup.procs); kill -STOP $all || true; kill -KILL $all || true");
    assert_killed(&mut database);
    wait_until("the guard has thawed it", || !cgroup.is_frozen());
    drop(mount);
    // The next mount frees the device.
    let _next = Mount::start(&cluster, "--force");
    device.await_release();
}
