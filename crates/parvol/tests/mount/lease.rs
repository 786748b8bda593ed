//! Bugs 789, 1154 and 1160: a host that cannot learn of a takeover has stopped its mount's cgroups by the time that the
//! takeover returns.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use parvol_api::lease::LEASE_WAIT;

use crate::cgroups::Cgroup;
use crate::harness::{Cluster, PARVOL, Process, Signal, as_root, succeed, wait_until};
use crate::loss::{WRITE, assert_killed, python, user};
use crate::takeover::relayed;
use crate::{Mount, await_end, cluster, cluster_with, issue, kill, signal};

const READ: &str = "file = open(at + '/data')";
pub const EVERYBODY: [&str; 4] = ["manager", "node-1", "node-2", "node-3"];

/// A user that keeps answering from its memory, on a second thread.
pub fn server(cluster: &Cluster, python: Command, mount: &Mount, opening: &str) -> Process {
    let answer = "def answer():\n    while True: print('100', flush=True); time.sleep(0.01)";
    let start = "threading.Thread(target=answer, daemon=True).start()";
    user(cluster, python, &mount.point, &format!("{opening}\n{answer}\n{start}"))
}

#[track_caller]
pub fn assert_silent(server: &Process) {
    assert_all_silent(std::slice::from_ref(server));
}

#[track_caller]
fn assert_all_silent(servers: &[Process]) {
    let lengths = || Vec::from_iter(servers.iter().map(|server| server.log().len()));
    let before = lengths();
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_secs(1));
    assert_eq!(lengths(), before, "the old host still answers");
}

#[track_caller]
pub fn await_answer(server: &Process) {
    let before = server.log().len();
    wait_until("it answers", || server.log().len() > before);
}

pub fn mount_with_data(cluster: &Cluster, options: &str) -> Mount {
    let mount = Mount::start(cluster, &format!("--format -o noatime {options}"));
    mount.save("data", b"100").unwrap();
    mount
}

/// The closure cuts the mount off: the nodes refuse its old credential, and its new one needs a manager's grant.
pub fn mount_to_cut_off<'a>(cluster: &'a Cluster, options: &str) -> (Mount, impl Fn() + use<'a>) {
    let (id, _) = issue(cluster, "");
    let (config, hung) = relayed(&cluster.path("tls/host.toml"));
    let cut_off = move || {
        hung.store(true, std::sync::atomic::Ordering::SeqCst);
        issue(cluster, "");
        cluster.run(&format!("tls revoke {id}"));
    };
    (mount_with_data(cluster, &format!("{config} {options}")), cut_off)
}

pub fn sentinel(mount: &Mount) -> PathBuf {
    wait_until("it has a sentinel", || mount.child("parvol-sentinel").is_some());
    mount.child("parvol-sentinel").unwrap()
}

/// The child that kills its cgroups if it dies.
pub fn guard(mount: &Mount) -> Option<PathBuf> {
    let mut children = mount.children().into_iter().map(|child| PathBuf::from(format!("/proc/{child}")));
    children
        .find(|child| fs::read_to_string(child.join("cmdline")).is_ok_and(|it| it.contains("cgroup.kill")))
}

/// One of each kind that a search of `/proc` finds, misses or finds late.
fn all_kinds_of_server(cluster: &Cluster, cgroup: &Cgroup, mount: &Mount) -> Vec<Process> {
    let in_container = |commands: &str, file: &str| {
        format!(
            "assert not ctypes.CDLL(None).unshare(0x20000); os.chdir(at)
assert not os.system('''set -e; mount --make-rprivate /; {commands}'''); file = open({file})"
        )
    };
    let again = |answer: &str| {
        format!("print('ready', flush=True)\nwhile os.path.exists(log): {answer}; time.sleep(0.01)")
    };
    let openings = [
        WRITE.into(),
        READ.into(),
        "map_and_close(os.O_RDONLY, mmap.PROT_READ, mmap.MAP_SHARED)".into(),
        "no_file = None".into(),
        "assert not ctypes.CDLL(None).unshare(0x20000000)\nif os.fork(): os.wait()".into(),
        in_container(
            "mkdir low up work all; mount -t overlay -o lowerdir=low,upperdir=up,workdir=work none all",
            "'all/data', 'w'",
        ),
        in_container(
            "mkdir 1 2 12; mount -t tmpfs none 1; cp data 2; mount -t overlay -o lowerdir=1:2 none 12",
            "'12/data'",
        ),
        in_container(
            "mkdir in; truncate -s 8M image; /sbin/mkfs.ext4 -q image; mount -o loop image in",
            "'in/data', 'w'",
        ),
        format!(
            "os.symlink('data', at + '/link')\n{}",
            again("print(os.readlink(at + '/link'), os.listdir(at), flush=True)")
        ),
        again("os.spawnlp(os.P_WAIT, 'cat', 'cat', at + '/data')"),
    ];
    openings.iter().map(|opening| server(cluster, cgroup.python(), mount, opening)).collect()
}

fn assert_stopped_by(options: &str, take_over: impl Fn(&Cluster)) {
    let (cgroup, cluster) = (Cgroup::new(), cluster_with("--tls"));
    let (old, cut_off) = mount_to_cut_off(&cluster, &format!("{} {options}", cgroup.option()));
    let servers = all_kinds_of_server(&cluster, &cgroup, &old);
    let bystander = server(&cluster, python(), &old, READ);
    cut_off();
    take_over(&cluster);
    cgroup.shell("kill -CONT $(cat $0/cgroup.procs)");
    assert_all_silent(&servers);
    await_answer(&bystander);
    // The end of a server may unmount its image, which waits for the disk.
    drop(old);
}

#[test]
fn a_mount_that_reaches_nobody_answers_nothing_after_a_takeover() {
    assert_stopped_by("", |cluster| drop(Mount::start(cluster, "--force")));
    assert_stopped_by("--on-fence wait", |cluster| drop(cluster.attach("db", "--force")));
}

/// Bug 1311.
#[test]
fn a_takeover_that_may_format_outlasts_the_lease_too() {
    assert_stopped_by("", |cluster| drop(Mount::start(cluster, "--force --format")));
}

#[test]
fn a_detach_outlasts_the_lease_too() {
    assert_stopped_by("", |cluster| drop(cluster.run("volume detach db --force")));
}

#[test]
fn a_takeover_that_is_stopped_while_it_waits_passes_the_wait_on() {
    assert_stopped_by("", |cluster| {
        let mut first = cluster.begin_attach("db", "--force");
        wait_until("it has fenced", || first.is_ready() || first.process.log().contains("stopped its users"));
        first.process.stop();
        cluster.attach("db", "--force");
    });
}

#[test]
fn so_does_one_that_is_replaced_while_it_waits_and_reports() {
    assert_stopped_by("", |cluster| {
        let first = cluster.begin_attach("db", "--force");
        wait_until("it has fenced", || first.process.log().contains("stopped its users"));
        wait_until("it reports", || !cluster.json("volume show db")["gateway_pid"].is_null());
        cluster.attach("db", "--force");
    });
}

#[test]
fn so_does_a_plain_mount_that_is_replaced_while_it_waits() {
    assert_stopped_by("", |cluster| {
        let mut first = Mount::begin(cluster, "--force");
        first.await_words("stopped its users");
        cluster.attach("db", "--force");
    });
}

/// Bugs 1154 and 1500.
#[test]
fn a_takeover_that_is_heard_kills_all_in_the_cgroup_and_leaves_it_fit_for_use() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mut mount = mount_with_data(&cluster, &format!("{} --on-fence wait", cgroup.option()));
    // Each ends with the pipe, at the latest.
    let many = "inputs = [(os.POSIX_SPAWN_DUP2, os.pipe()[0], 0), (os.POSIX_SPAWN_DUP2, file.fileno(), 1)]
for _ in range(600): os.posix_spawnp('cat', ['cat'], {}, file_actions=inputs)";
    let _others = user(&cluster, cgroup.python(), &mount.point, &format!("{WRITE}\n{many}"));
    let mut servers = all_kinds_of_server(&cluster, &cgroup, &mount);
    let shell = user(&cluster, python(), &mount.point, "os.chdir(at)");
    let mut successor = Mount::start(&cluster, &format!("--force {}", cgroup.option()));
    assert_all_silent(&servers);
    servers.iter_mut().for_each(assert_killed);
    wait_until("the old mount lets go", || !cgroup.is_frozen());
    let next = server(&cluster, cgroup.python(), &successor, READ);
    drop(shell);
    mount.ends(false, "was fenced");
    await_answer(&next);
    drop(next);
    successor.stop();
}

/// Linux drops a SIGKILL from inside its PID namespace.
#[test]
fn a_database_that_is_the_first_process_of_the_mounts_container_stays_frozen() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let script = r#""$0" mount db "$1" --format --config "$2" --cgroup "$3" 2>"$1.log" &
        until mountpoint -q "$1"; do sleep 0.02; done; echo 0 >"$3/cgroup.procs"; while echo 100; do sleep 0.01; done"#;
    let mut unshare = as_root("unshare");
    unshare.args(["--pid", "--fork", "--mount-proc", "sh", "-c", script, PARVOL]);
    unshare.args([&cluster.path("mnt"), &cluster.path("client.toml"), &cgroup.0]);
    let container = Process::spawn(&mut unshare, cluster.path("container.log"));
    wait_until("it answers", || container.log().contains("100\n"));
    let _successor = cluster.attach("db", "--force");
    assert_silent(&container);
    wait_until("the mount has ended", || {
        succeed(as_root("cat").arg(cluster.path("mnt.log"))).contains("parvol: ")
    });
    assert_silent(&container);
    assert!(succeed(as_root("cat").arg(cluster.path("mnt.log"))).contains("stays frozen"));
}

#[test]
fn a_mount_whose_processes_are_all_paused_still_freezes_in_time() {
    let (cgroup, cluster) = (Cgroup::new(), cluster_with("--tls"));
    let (mut mount, cut_off) = mount_to_cut_off(&cluster, &cgroup.option());
    let (server, children) = (server(&cluster, cgroup.python(), &mount, WRITE), mount.children());
    cut_off();
    mount.signal("STOP");
    succeed(as_root("kill").arg("-STOP").args(&children));
    let _successor = cluster.attach("db", "--force");
    assert_silent(&server);
    assert!(mount.process.is_running());
    succeed(as_root("kill").arg("-CONT").args(&children));
}

#[test]
fn a_paused_mount_keeps_its_lease_until_a_takeover() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mount = mount_with_data(&cluster, &cgroup.option());
    let mut writer = server(&cluster, cgroup.python(), &mount, WRITE);
    mount.signal("STOP");
    sleep(LEASE_WAIT);
    await_answer(&writer);
    mount.signal("STOP");
    let _successor = cluster.attach("db", "--force");
    assert_silent(&writer);
    assert_killed(&mut writer);
}

/// Bug 1504 too.
#[test]
fn an_outage_freezes_only_the_cgroup_and_harms_nothing_even_at_the_limit_of_tasks() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mut mount = mount_with_data(&cluster, &cgroup.option());
    let servers = all_kinds_of_server(&cluster, &cgroup, &mount);
    let bystander = server(&cluster, python(), &mount, WRITE);
    let shell = crate::stop::new_group(&mount);
    shell("echo 1 >$0/pids.max");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    mount.await_words("are frozen");
    assert_all_silent(&servers);
    await_answer(&bystander);
    shell("for id in $(cat $0/cgroup.procs); do echo $id >$1/cgroup.procs; done; rmdir $0");
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    servers.iter().for_each(await_answer);
    mount.save("later", b"").unwrap();
}

#[test]
fn the_chunks_keep_the_lease_without_a_manager() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mount = mount_with_data(&cluster, &cgroup.option());
    for (absent, gateway) in [(&EVERYBODY[..2], "CONT"), (&EVERYBODY[..1], "STOP")] {
        absent.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        signal(&mount.gateway(), gateway);
        sleep(LEASE_WAIT);
        absent.iter().for_each(|name| cluster.signal(name, Signal::CONT));
        signal(&mount.gateway(), "CONT");
        assert!(!mount.process.log().contains("are frozen"), "without {absent:?}: {}", mount.process.log());
        cluster.wait_healthy();
    }
}

/// Bug 2660. Without the nodes, a manager cannot tell whether its metadata is from before a takeover.
#[test]
fn a_manager_alone_renews_no_lease() {
    let (cgroup, cluster) = (Cgroup::new(), cluster());
    let mut mount = mount_with_data(&cluster, &cgroup.option());
    let server = server(&cluster, cgroup.python(), &mount, READ);
    EVERYBODY[1..].iter().for_each(|name| cluster.signal(name, Signal::STOP));
    mount.await_words("are frozen");
    assert_silent(&server);
    EVERYBODY[1..].iter().for_each(|name| cluster.signal(name, Signal::CONT));
    await_answer(&server);
    mount.save("later", b"").unwrap();
}

#[test]
fn a_crash_leaves_nothing_running_in_the_cgroup() {
    let crashes: [fn(&mut Mount); 3] = [
        |mount| mount.signal("KILL"),
        |mount| {
            mount.signal("STOP");
            kill(&sentinel(mount));
            mount.signal("KILL");
        },
        |mount| {
            kill(&guard(mount).unwrap());
            mount.await_words("another replaces it");
            mount.signal("KILL");
        },
    ];
    for (crash, is_frozen) in crashes.into_iter().zip([true, false, true]) {
        let (cgroup, cluster) = (Cgroup::new(), cluster_with("--tls"));
        let (mut mount, cut_off) = mount_to_cut_off(&cluster, &cgroup.option());
        let mut servers =
            [WRITE, READ, "pass"].map(|opening| server(&cluster, cgroup.python(), &mount, opening));
        if is_frozen {
            cut_off();
            mount.await_words("are frozen");
        }
        crash(&mut mount);
        servers.iter_mut().for_each(assert_killed);
        wait_until("the cgroup can be used again", || !cgroup.is_frozen());
    }
}

/// As when a container that holds the mount runs out of memory.
#[test]
fn the_death_of_the_mounts_own_cgroup_kills_the_databases() {
    let (of_mount, cgroup, cluster) = (Cgroup::new(), Cgroup::new(), cluster());
    let mut inside = of_mount.enter();
    inside.arg(PARVOL);
    let mut mount = Mount::begin_with(inside, &cluster, &format!("--format {}", cgroup.option()));
    mount.await_mount();
    let (mut server, device) = (server(&cluster, cgroup.python(), &mount, "pass"), mount.device());
    of_mount.shell("echo 1 >$0/cgroup.kill");
    assert_killed(&mut server);
    drop(mount);
    // The next mount frees the device.
    let _next = Mount::start(&cluster, "--force");
    device.await_release();
}

/// Bug 1150.
#[test]
fn a_sentinel_that_dies_is_replaced() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let (mut writer, first, device) =
        (server(&cluster, python(), &mount, WRITE), sentinel(&mount), mount.device());
    kill(&first);
    await_end(&first);
    mount.await_words("replaces it");
    mount.signal("KILL");
    assert_killed(&mut writer);
    drop(mount);
    device.await_release();
}

/// Bug 1161. The manager that is told of the first successor is not the one that granted its takeover.
#[test]
fn nobody_waits_for_a_lease_that_a_successor_has_outlasted() {
    let (cgroup, mut cluster) = (Cgroup::new(), cluster());
    let _mount = mount_with_data(&cluster, &cgroup.option());
    let await_word = |cluster: &Cluster| {
        wait_until("the manager knows", || cluster.json("volume show db")["has_owner_served"] == true)
    };
    await_word(&cluster);
    let first = cluster.attach("db", "--force");
    assert!(first.process.log().contains("stopped its users"));
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    cluster.wait_healthy();
    await_word(&cluster);
    let second = cluster.attach("db", "--force");
    assert!(!second.process.log().contains("stopped its users"), "it waits for a mount that has gone");
}
