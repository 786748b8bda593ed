//! Where a lease and the loss of the volume meet: no user slips through between the sentinel and the evictor.

use std::fs;
use std::process::Command;

use crate::device::Device;
use crate::harness::{Cluster, PARVOL, Process, Signal, as_root, succeed, wait_until};
use crate::lease::{EVERYBODY, assert_silent, await_answer, cat, mount_with_data, sentinel, server};
use crate::loss::{WRITE, assert_killed, python, python_in_container, user};
use crate::{Mount, await_end, cluster, kill, signal};

/// The mount hears of it once it gets SIGCONT.
fn take_over_unheard(cluster: &Cluster, mount: &Mount) {
    mount.signal("STOP");
    cluster.attach("db", "--force");
}

fn await_state(process: impl std::fmt::Display, state: &str) {
    wait_until(state, || fs::read_to_string(format!("/proc/{process}/status")).unwrap().contains(state));
}

fn unmount_lazily(mount: &Mount) {
    succeed(as_root("umount").args(["--lazy", "--no-canonicalize"]).arg(&mount.point));
}

fn waiting_reader(cluster: &Cluster, mount: &Mount) -> Process {
    let reader = cat(cluster, mount);
    await_state(reader.pid(), "(disk sleep)");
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

/// Bug 1505.
#[test]
fn a_host_without_a_lease_lists_no_directory() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    take_over_unheard(&cluster, &mount);
    let mut ls = Process::spawn(Command::new("ls").arg(&mount.point), cluster.path("ls.log"));
    assert_silent(&ls);
    mount.signal("CONT");
    assert!(!ls.wait().success(), "it listed {}", ls.log());
    mount.ends(false, "was fenced");
}

/// Bug 1505.
#[test]
fn a_session_is_known_by_system_v_memory_too() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let forks = "libc = ctypes.CDLL(None)
segment = libc.shmget(0, 4096, 0o600); libc.shmat(segment, None, 0); assert not libc.shmctl(segment, 0, None)
def stay():
    while os.path.exists(log): time.sleep(0.05)
    os._exit(0)
print(os.fork() or stay(), flush=True)";
    let parent = user(&cluster, python(), &mount.point, &format!("{forks}\n{WRITE}"));
    cluster.run("volume delete db --force --yes");
    await_end(format!("/proc/{}", parent.log().lines().next().unwrap()).as_ref());
}

/// Bug 1560. Both segments have the id 0.
#[test]
fn a_session_with_another_namespaces_system_v_memory_is_spared() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let start = |then| {
        let attach =
            "libc = ctypes.CDLL(None); assert not libc.shmget(0, 4096, 0o600); libc.shmat(0, None, 0)";
        let mut unshare = as_root("unshare");
        unshare.args(["--ipc", "/usr/bin/python3"]);
        user(&cluster, unshare, &mount.point, &format!("{attach}\n{then}"))
    };
    let forks = "if os.fork(): rest()
while os.path.exists(log): print('ready', flush=True); time.sleep(0.01)";
    let (mut writer, bystander) = (start(WRITE), start(forks));
    cluster.run("volume delete db --force --yes");
    assert_killed(&mut writer);
    mount.process.wait();
    await_answer(&bystander);
}

/// Bug 1561. Each container sees the volume at the path that its own data had.
#[test]
fn a_writer_whose_overlay_or_image_only_seems_to_be_on_the_volume_is_spared() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let overlay = "mkdir low up work; mount -t overlay -o lowerdir=low,upperdir=$PWD/up,workdir=work none";
    let image = "truncate -s 8M data; /sbin/mkfs.ext4 -q data; mount -o loop data";
    let bystanders = [("overlay", overlay), ("image", image)].map(|(name, commands)| {
        let opening = format!(
            "own = {:?}; os.mkdir(own); os.chdir(own)
assert not os.system(f'''set -e; mkdir root; mount -t tmpfs none root; mkdir -p root/all root/old root$PWD
    mount --bind {{at!r}} root$PWD; {commands} root/all; /sbin/pivot_root root root/old''')
os.chdir('/'); beside = os.open('/old' + os.path.dirname(log), os.O_PATH)
assert not ctypes.CDLL(None).umount2(b'/old', 2)
file = open('/all/data', 'w')
while os.access(os.path.basename(log), os.F_OK, dir_fd=beside): print('ready', flush=True); time.sleep(0.01)",
            cluster.path(name).to_str().unwrap()
        );
        user(&cluster, python_in_container(), &mount.point, &opening)
    });
    let mut writer = server(&cluster, &mount, WRITE);
    cluster.run("volume delete db --force --yes");
    assert_killed(&mut writer);
    mount.await_words("killed process");
    bystanders.iter().for_each(await_answer);
}

/// Bug 1506.
#[test]
fn writers_behind_overlayfs_and_a_loop_device_are_suspended_and_then_killed() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let start = |at: &std::path::Path, commands| {
        let opening = format!(
            "os.chdir(at); assert not os.system('mkdir -p all; {commands} all'); file = open('all/data', 'w')
while os.path.exists(log): print('ready', flush=True); time.sleep(0.01)"
        );
        user(&cluster, python_in_container(), at, &opening)
    };
    let overlay =
        r#"mkdir low up work; mount -t overlay -o "lowerdir=low,upperdir=$PWD/up,workdir=work" none"#;
    let image = "truncate -s 8M image; /sbin/mkfs.ext4 -q image; mount -o loop image";
    let beside = cluster.path("beside");
    fs::create_dir(&beside).unwrap();
    let mut writers = [overlay, image].map(|commands| start(&mount.point, commands));
    let bystander = start(&beside, image);
    // After a failure it must end first, since the end of a writer unmounts its image.
    let mount = { mount };
    take_over_unheard(&cluster, &mount);
    writers.iter().for_each(assert_silent);
    mount.signal("CONT");
    writers.iter_mut().for_each(assert_killed);
    await_answer(&bystander);
}

/// Bug 1563.
#[test]
fn a_reader_behind_a_read_only_overlay_is_suspended() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    let opening = r#"os.chdir(at); assert not os.system('''set -e; mkdir first second all; cp data first
    mount -t overlay -o "lowerdir=$PWD/first:second" none all''')
file = os.open('all/data', os.O_RDONLY)
while os.path.exists(log): print('ready', os.pread(file, 3, 0), flush=True); time.sleep(0.01)"#;
    let mut reader = user(&cluster, python_in_container(), &mount.point, opening);
    take_over_unheard(&cluster, &mount);
    assert_silent(&reader);
    mount.signal("CONT");
    assert_eq!(reader.wait().code(), Some(1), "its read did not fail: {}", reader.log());
}

/// Bug 1507. The second sentinel cannot trace the writer, and sends it SIGSTOP.
#[test]
fn runuser_goes_on_with_a_writer_of_two_mounts() {
    let clusters = [cluster(), cluster()];
    let mounts = clusters.each_ref().map(|cluster| mount_with_data(cluster, ""));
    let mut runuser = as_root("runuser");
    runuser.args(["-u", "root", "--", "/usr/bin/python3"]);
    let opening = format!(
        "{WRITE}; second = open('{}/data', 'r+'); print(os.getpid(), os.getppid())",
        mounts[1].point.display()
    );
    let writer = user(&clusters[0], runuser, &mounts[0].point, &opening);
    let ids = Vec::from_iter(writer.log().split_whitespace().map(String::from));
    let signal_all =
        |nth: usize, signal| EVERYBODY.iter().for_each(|name| clusters[nth].signal(name, signal));
    signal_all(0, Signal::STOP);
    await_state(&ids[0], "(tracing stop)");
    signal_all(1, Signal::STOP);
    await_state(&ids[0], &format!("ShdPnd:\t{:016x}", 1 << (Signal::STOP.as_raw() - 1)));
    // Otherwise it would continue `runuser` before this test has seen that stop. Its mount would continue it.
    let second = sentinel(&mounts[1]);
    mounts[1].signal("STOP");
    signal(&second, "STOP");
    signal_all(0, Signal::CONT);
    await_state(&ids[1], "(stopped)");
    signal(&second, "CONT");
    mounts[1].signal("CONT");
    signal_all(1, Signal::CONT);
    await_state(&ids[1], "(sleeping)");
}

/// Bug 1562. The second sentinel sends SIGSTOP, and later becomes the tracer.
#[test]
fn a_writer_of_two_mounts_stays_silent_when_only_one_lease_is_renewed() {
    renew_one_lease_of_two("r+");
}

/// Bug 1803.
#[test]
fn so_does_a_reader_of_two_mounts() {
    renew_one_lease_of_two("r");
}

/// Bug 1803. The sentinel that sent SIGSTOP is killed, and its mount is too paused to replace it.
#[test]
fn a_reader_of_two_mounts_is_not_left_stopped() {
    let clusters = [cluster(), cluster()];
    let mounts = clusters.each_ref().map(|cluster| mount_with_data(cluster, ""));
    let reader = suspend_by_both(&clusters, &mounts, "r");
    mounts[1].signal("STOP");
    kill(&sentinel(&mounts[1]));
    EVERYBODY.iter().for_each(|name| clusters[0].signal(name, Signal::CONT));
    await_answer(&reader);
    EVERYBODY.iter().for_each(|name| clusters[1].signal(name, Signal::CONT));
    mounts[1].signal("CONT");
}

/// Cuts both mounts off. Gives a user of both, which the first traces and the second has sent SIGSTOP.
fn suspend_by_both(clusters: &[Cluster; 2], mounts: &[Mount; 2], mode: &str) -> Process {
    let second = mounts[1].point.display();
    let opening = format!("file = open(at + '/data', '{mode}'); second = open('{second}/data', '{mode}')");
    let user = server(&clusters[0], &mounts[0], &opening);
    let pending = format!("ShdPnd:\t{:016x}", 1 << (Signal::STOP.as_raw() - 1));
    for (cluster, state) in clusters.iter().zip(["(tracing stop)", &pending]) {
        EVERYBODY.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        await_state(user.pid(), state);
    }
    user
}

fn renew_one_lease_of_two(mode: &str) {
    let clusters = [cluster(), cluster()];
    let mut mounts = clusters.each_ref().map(|cluster| mount_with_data(cluster, ""));
    let user = suspend_by_both(&clusters, &mounts, mode);
    let signal_all =
        |nth: usize, signal| EVERYBODY.iter().for_each(|name| clusters[nth].signal(name, signal));
    let before = user.log().len();
    signal_all(0, Signal::CONT);
    let threads = sentinel(&mounts[1]).join("task");
    wait_until("the second sentinel traces it", || {
        let status = fs::read_to_string(format!("/proc/{}/status", user.pid())).unwrap();
        threads.join(status.lines().find_map(|it| it.strip_prefix("TracerPid:\t")).unwrap()).exists()
    });
    take_over_unheard(&clusters[0], &mounts[0]);
    signal_all(1, Signal::CONT);
    mounts[1].await_words("its users go on");
    assert_silent(&user);
    assert_eq!(user.log().len(), before, "it ran for a moment");
}

/// Bug 1164. The evictor waits at its last output, for room in a pipe.
#[test]
fn an_evictor_that_outlasts_its_mount_keeps_the_devices_number() {
    let cluster = cluster();
    let mut mount = mount_with_data(&cluster, "");
    let device = mount.device();
    let script = format!(
        "import fcntl, subprocess
output = os.pipe()[1]; os.write(output, bytes(fcntl.fcntl(output, fcntl.F_GETPIPE_SZ)))
evictor = subprocess.Popen([{PARVOL:?}, 'mount-evict', at], stdout=output)
while open(f'/proc/{{evictor.pid}}/syscall').read().split()[1:4:2] != ['0x1', '0x1']: time.sleep(0.02)"
    );
    let evictor = user(&cluster, as_root("/usr/bin/python3"), &mount.point, &script);
    mount.signal("TERM");
    mount.process.wait();
    assert!(device.is_attached(), "another mount could get the device");
    drop((evictor, mount, cluster));
    device.await_release();
}

/// Makes opens of the device wait in the namespace that `enter` leads to, as they do everywhere during a `sync`. Further
/// arguments are a command to run there.
fn hold_up_opens(cluster: &Cluster, device: &Device, enter: &[&str]) -> Command {
    let mut command = as_root(enter[0]);
    command.args(&enter[1..]).args(["sh", "-ec", r#"mkfifo "$0"; mount --bind "$0" "$1"; shift; exec "$@""#]);
    command.arg(cluster.path("pipe")).arg(&device.path);
    command
}

/// Bug 1165.
#[test]
fn a_killed_mounts_writers_end_although_its_device_cannot_be_opened() {
    let cluster = cluster();
    let mut unshare = as_root("unshare");
    unshare.args(["--mount", PARVOL]);
    let mut mount = Mount::begin_with(unshare, &cluster, "--format");
    mount.await_words("is mounted at");
    let (id, device) = (fs::read_to_string(&mount.pid_file).unwrap(), mount.device());
    let enter = ["nsenter", "--mount", "--target", id.trim()];
    let mut python = as_root("env");
    python.args(enter).arg("/usr/bin/python3");
    let mut writer = user(&cluster, python, &mount.point, "file = open(at + '/data', 'w')");
    // The mount will not be able to. It takes effect at the last close.
    succeed(as_root("losetup").arg("--detach").arg(&device.path));
    succeed(&mut hold_up_opens(&cluster, &device, &enter));
    mount.signal("KILL");
    assert_killed(&mut writer);
    device.await_release();
}

/// Bug 1305.
#[test]
fn a_mount_starts_beside_a_stalled_device_that_cannot_be_opened() {
    let cluster = cluster();
    cluster.run("volume create log --size 64M");
    let mount = mount_with_data(&cluster, "");
    let device = mount.device();
    signal(&mount.gateway(), "STOP");
    let mut dd = as_root("dd");
    dd.args(["iflag=direct", "count=1", "of=/dev/null"]).arg(format!("if={}", device.path.display()));
    // It is no `Process`: after a failure it would not end until the mount has been killed.
    let mut reader = dd.spawn().unwrap();
    wait_until("a request waits", || device.read("inflight").split_whitespace().any(|count| count != "0"));
    let mut beside = hold_up_opens(&cluster, &device, &["unshare", "--mount"]);
    beside.arg(PARVOL);
    Mount::begin_named(beside, &cluster, "log", "--format").await_words("is mounted at");
    signal(&mount.gateway(), "CONT");
    reader.wait().unwrap();
}
