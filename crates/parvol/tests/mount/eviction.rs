//! Where a lease and the loss of the volume meet: no user slips through between the sentinel and the evictor.

use std::fs;

use crate::harness::{Cluster, Process, Signal, as_root, succeed, wait_until};
use crate::lease::{EVERYBODY, assert_silent, await_answer, cat, mount_with_data, sentinel, server};
use crate::loss::{WRITE, assert_killed, python, user};
use crate::{Mount, await_end, cluster, kill};

/// The mount hears of it once it gets SIGCONT.
fn take_over_unheard(cluster: &Cluster, mount: &Mount) {
    mount.signal("STOP");
    cluster.attach("db", "--force");
}

fn unmount_lazily(mount: &Mount) {
    succeed(as_root("umount").args(["--lazy", "--no-canonicalize"]).arg(&mount.point));
}

fn waiting_reader(cluster: &Cluster, mount: &Mount) -> Process {
    let reader = cat(cluster, mount);
    let status = format!("/proc/{}/status", reader.pid());
    wait_until("it waits in its open", || fs::read_to_string(&status).unwrap().contains("(disk sleep)"));
    assert_silent(&reader);
    reader
}

/// Bug 1500.
#[test]
fn the_last_of_many_writers_is_silent_when_a_takeover_returns() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    // Each ends with the pipe, at the latest.
    let many = "inputs = [(os.POSIX_SPAWN_DUP2, os.pipe()[0], 0), (os.POSIX_SPAWN_DUP2, file.fileno(), 1)]
for _ in range(600): os.posix_spawnp('cat', ['cat'], {}, file_actions=inputs)";
    let _others = user(&cluster, python(), &mount.point, &format!("{WRITE}\n{many}"));
    let mut last = server(&cluster, &mount, WRITE);
    let _successor = cluster.attach("db", "--force");
    assert_silent(&last);
    assert_killed(&mut last);
}

/// Bug 1501.
#[test]
fn a_waiting_open_fails_although_nothing_else_leads_to_the_file_system() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    take_over_unheard(&cluster, &mount);
    let mut reader = waiting_reader(&cluster, &mount);
    unmount_lazily(&mount);
    mount.signal("CONT");
    assert!(!reader.wait().success(), "it read {}", reader.log());
}

/// Bug 1502.
#[test]
fn a_waiting_open_outlasts_the_sentinel() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    mount.await_words("are suspended");
    let (mut reader, first) = (waiting_reader(&cluster, &mount), sentinel(&mount));
    kill(&first);
    await_end(&first);
    mount.await_words("replaces it");
    assert_silent(&reader);
    assert_eq!(reader.log(), "", "it read without a lease");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    reader.assert_succeeds();
}

/// Bug 1503. The session's parent maps the memory too, and is a writer itself the second time.
#[test]
fn a_takeover_that_is_heard_at_once_kills_a_session_with_no_file_open() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let forks = "cache = mmap.mmap(-1, 4096)
def stay():
    while os.path.exists(log): time.sleep(0.05)
    os._exit(0)
print(os.fork() or stay(), flush=True)";
    let mut parents = ["os.fork() or stay(); file.close()", ""]
        .map(|then| user(&cluster, python(), &mount.point, &format!("{forks}\n{WRITE}; {then}")));
    let _successor = cluster.attach("db", "--force");
    for parent in &parents {
        await_end(format!("/proc/{}", parent.log().lines().next().unwrap()).as_ref());
    }
    assert!(parents[0].is_running());
}

/// Bug 1504.
#[test]
fn a_sentinel_at_the_limit_of_tasks_suspends_its_users_unharmed() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let mut servers = [WRITE, "file = open(at + '/data')"].map(|opening| server(&cluster, &mount, opening));
    let ((own, parent), sentinel) = (crate::stop::own_group(), sentinel(&mount));
    let group = format!("{parent}/parvol-{:08x}", rand::random::<u32>());
    let shell = |script| {
        succeed(as_root("sh").args(["-ec", script, &group, &own]).arg(sentinel.file_name().unwrap()))
    };
    wait_until("it has its threads", || {
        let mut threads = fs::read_dir(sentinel.join("task")).unwrap().flatten();
        threads.any(|it| fs::read(it.path().join("comm")).unwrap() == b"lease\n")
    });
    shell("mkdir $0; echo $2 >$0/cgroup.procs; echo 1 >$0/pids.max");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    mount.await_words("are suspended");
    for server in &mut servers {
        wait_until("it is suspended", || {
            assert!(server.is_running(), "it was killed: {}", mount.process.log());
            fs::read_to_string(format!("/proc/{}/status", server.pid())).unwrap().contains("(tracing stop)")
        });
    }
    shell("echo $2 >$1/cgroup.procs; rmdir $0");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    servers.iter().for_each(await_answer);
}

/// Bug 1163. Only the reader's file leads to the file system.
#[test]
fn a_suspended_reader_reads_nothing_more_after_a_lazy_unmount() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let reads = "file = os.open(at + '/data', os.O_RDONLY)
while True: print('ready', os.pread(file, 3, 0), flush=True); time.sleep(0.002)";
    let mut reader = user(&cluster, python(), &mount.point, reads);
    take_over_unheard(&cluster, &mount);
    unmount_lazily(&mount);
    let before = reader.log().matches("b'100'").count();
    mount.signal("CONT");
    reader.wait();
    // It may have been suspended between a read and its report.
    assert!(reader.log().matches("b'100'").count() <= before + 1, "it read old data");
}
