//! Bug 789: a host that cannot learn of a takeover has stopped answering by the time that the takeover returns.

use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use parvol_api::lease::LEASE_WAIT;

use crate::harness::{Cluster, Process, Signal, wait_until};
use crate::loss::{WRITE, assert_killed, python, user};
use crate::takeover::relayed;
use crate::{Mount, await_end, cluster, cluster_with, issue, kill, signal};

const READ: &str = "file = open(at + '/data')";
pub const EVERYBODY: [&str; 4] = ["manager", "node-1", "node-2", "node-3"];

/// A user that keeps answering from its memory, on a second thread.
pub fn server(cluster: &Cluster, mount: &Mount, opening: &str) -> Process {
    let answer = "def answer():\n    while True: print('100', flush=True); time.sleep(0.01)";
    let start = "threading.Thread(target=answer, daemon=True).start()";
    user(cluster, python(), &mount.point, &format!("{opening}\n{answer}\n{start}"))
}

#[track_caller]
pub fn assert_silent(server: &Process) {
    let before = server.log().len();
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    sleep(Duration::from_millis(300));
    assert_eq!(server.log().len(), before, "the old host still answers");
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
fn mount_to_cut_off<'a>(cluster: &'a Cluster, options: &str) -> (Mount, impl Fn() + use<'a>) {
    let (id, _) = issue(cluster, "");
    let (config, hung) = relayed(&cluster.path("tls/host.toml"));
    let cut_off = move || {
        hung.store(true, std::sync::atomic::Ordering::SeqCst);
        issue(cluster, "");
        cluster.run(&format!("tls revoke {id}"));
    };
    (mount_with_data(cluster, &format!("{config} {options}")), cut_off)
}

pub fn cat(cluster: &Cluster, mount: &Mount) -> Process {
    Process::spawn(Command::new("cat").arg(mount.point.join("data")), cluster.path("cat.log"))
}

pub fn sentinel(mount: &Mount) -> PathBuf {
    wait_until("it has a sentinel", || mount.child("parvol-sentinel").is_some());
    mount.child("parvol-sentinel").unwrap()
}

fn assert_stopped_by(options: &str, take_over: impl Fn(&Cluster)) {
    let cluster = cluster_with("--tls");
    let (old, cut_off) = mount_to_cut_off(&cluster, options);
    let mapping = "map_and_close(os.O_RDONLY, mmap.PROT_READ, mmap.MAP_SHARED)";
    let servers = [WRITE, READ, mapping].map(|opening| server(&cluster, &old, opening));
    cut_off();
    take_over(&cluster);
    let newcomer = cat(&cluster, &old);
    servers.iter().for_each(assert_silent);
    assert_eq!(newcomer.log(), "", "the old host still opens files");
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
fn a_paused_mount_keeps_its_lease_until_a_takeover() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let mut writer = server(&cluster, &mount, WRITE);
    mount.signal("STOP");
    sleep(LEASE_WAIT);
    await_answer(&writer);
    let _successor = cluster.attach("db", "--force");
    assert_silent(&writer);
    let mut newcomer = cat(&cluster, &mount);
    mount.signal("CONT");
    assert_killed(&mut writer);
    assert!(!newcomer.wait().success(), "{}", newcomer.log());
}

#[test]
fn users_that_an_outage_has_suspended_go_on_unharmed() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    cluster.run("volume create log --size 64M");
    let mut second = Mount::begin_named(crate::as_root(crate::PARVOL), &cluster, "log", "--format");
    second.await_mount();
    let of_both = format!("{WRITE}; second = open('{}/log', 'w')", second.point.display());
    let servers = [WRITE, READ, &of_both].map(|opening| server(&cluster, &mount, opening));
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    [&mut mount, &mut second].into_iter().for_each(|it| it.await_words("are suspended"));
    let mut newcomer = cat(&cluster, &mount);
    sleep(Duration::from_secs(1));
    servers.iter().for_each(assert_silent);
    EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    servers.iter().for_each(await_answer);
    newcomer.assert_succeeds();
    mount.save("later", b"").unwrap();
}

#[test]
fn either_a_chunk_or_a_manager_keeps_the_lease() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    for (absent, gateway) in [(&EVERYBODY[..2], "CONT"), (&EVERYBODY[..1], "STOP"), (&EVERYBODY[1..], "CONT")]
    {
        absent.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        signal(&mount.gateway(), gateway);
        sleep(LEASE_WAIT);
        absent.iter().for_each(|name| cluster.signal(name, Signal::CONT));
        signal(&mount.gateway(), "CONT");
        assert!(
            !mount.process.log().contains("are suspended"),
            "without {absent:?}: {}",
            mount.process.log()
        );
        cluster.wait_healthy();
    }
}

#[test]
fn a_crash_leaves_no_writer_running_and_no_reader_suspended() {
    let crashes: [fn(&Mount); 2] = [
        |mount| mount.signal("KILL"),
        |mount| {
            mount.signal("STOP");
            kill(&sentinel(mount));
            mount.signal("KILL");
        },
    ];
    for crash in crashes {
        let cluster = cluster_with("--tls");
        let (mut mount, cut_off) = mount_to_cut_off(&cluster, "");
        let [mut writer, reader] = [WRITE, READ].map(|opening| server(&cluster, &mount, opening));
        cut_off();
        mount.await_words("are suspended");
        sleep(Duration::from_secs(1));
        crash(&mount);
        assert_killed(&mut writer);
        await_answer(&reader);
    }
}

/// Bug 1150.
#[test]
fn a_sentinel_that_dies_is_replaced() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let (mut writer, first, device) = (server(&cluster, &mount, WRITE), sentinel(&mount), mount.device());
    kill(&first);
    await_end(&first);
    mount.await_words("replaces it");
    mount.signal("KILL");
    assert_killed(&mut writer);
    drop(mount);
    device.await_release();
}

/// Bug 1154.
#[test]
#[should_panic(expected = "the old host still answers")]
fn known_issue_a_writer_behind_overlayfs_outlives_a_takeover() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let opening = "os.chdir(at); [os.mkdir(name) for name in ('low', 'up', 'work', 'all')]; \
        assert not os.system('mount -t overlay -o lowerdir=low,upperdir=up,workdir=work none all'); \
        file = open('all/data', 'w')";
    let mut writer = user(&cluster, crate::loss::python_in_container(), &mount.point, opening);
    let _successor = cluster.attach("db", "--force");
    mount.await_words("was fenced");
    assert!(!writer.is_running(), "the old host still answers");
}

/// Bug 1162.
#[test]
fn a_session_with_no_file_open_ends_with_the_writer_whose_memory_it_shares() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let forks = format!(
        "cache = mmap.mmap(-1, 4096)
def stay():
    while os.path.exists(log): time.sleep(0.05)
    os._exit(0)
print(os.fork() or stay(), flush=True)
{WRITE}; os.fork() or stay(); file.close()"
    );
    let mut parent = user(&cluster, python(), &mount.point, &forks);
    let status = format!("/proc/{}/status", parent.log().lines().next().unwrap());
    let is = |state| std::fs::read_to_string(&status).unwrap().contains(state);
    mount.signal("STOP");
    let _successor = cluster.attach("db", "--force");
    wait_until("the session is suspended", || is("(tracing stop)"));
    mount.signal("CONT");
    wait_until("the session is killed", || is("(zombie)"));
    assert!(parent.is_running());
}

/// Bug 1160.
#[test]
#[should_panic(expected = "the old host still reads links")]
fn known_issue_a_mount_that_reaches_nobody_gives_old_names() {
    let cluster = cluster_with("--tls");
    let (old, cut_off) = mount_to_cut_off(&cluster, "");
    let link = old.point.join("current");
    std::os::unix::fs::symlink("data", &link).unwrap();
    cut_off();
    let _successor = cluster.attach("db", "--force");
    assert!(link.read_link().is_err(), "the old host still reads links");
}

/// A user runs `opening` on the volume. The mount is then cut off, and its volume is taken over.
fn assert_suspended(opening: &str) {
    let cluster = cluster_with("--tls");
    let (old, cut_off) = mount_to_cut_off(&cluster, "");
    let answer = "while os.path.exists(log): print('ready', flush=True); time.sleep(0.01)";
    let script = format!("os.chdir(at)\n{opening}\n{answer}");
    let server = user(&cluster, crate::loss::python_in_container(), &old.point, &script);
    cut_off();
    let _successor = cluster.attach("db", "--force");
    // A user that still runs may get no turn for a while on a busy machine.
    (0..30).for_each(|_| assert_silent(&server));
}

/// Bug 1154.
#[test]
#[should_panic(expected = "the old host still answers")]
fn known_issue_a_reader_of_an_overlays_second_layer_is_not_suspended() {
    assert_suspended(
        r#"assert not os.system('''set -e; mkdir first second all; mount -t tmpfs none first; cp data second
    mount -t overlay -o "lowerdir=$PWD/first:$PWD/second" none all''')
file = open('all/data')"#,
    );
}

/// Bug 1160. The parent is the writer, and the child is its session.
#[test]
#[should_panic(expected = "the old host still answers")]
fn known_issue_a_session_whose_memory_has_a_path_is_not_suspended() {
    assert_suspended(&format!(
        "shared = open(log + '.memory', 'w+'); shared.truncate(4096); cache = mmap.mmap(shared.fileno(), 0)
{WRITE}
if os.fork(): os.wait(); os._exit(0)
file.close(); os.chdir('/')"
    ));
}

/// Bug 1161.
#[test]
#[should_panic(expected = "it waits for a mount that has gone")]
fn known_issue_every_takeover_after_a_mount_waits() {
    let cluster = cluster();
    let _mount = mount_with_data(&cluster, "");
    let [_first, second] = [(); 2].map(|()| cluster.attach("db", "--force"));
    assert!(!second.process.log().contains("stopped its users"), "it waits for a mount that has gone");
}
