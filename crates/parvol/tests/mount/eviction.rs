//! Whom the loss of the volume kills outside the mount's cgroups, and whom it spares.

use std::fs;
use std::process::Command;

use crate::device::Device;
use crate::harness::{Cluster, PARVOL, as_root, succeed, wait_until};
use crate::lease::{assert_silent, await_answer, mount_with_data, server};
use crate::loss::{WRITE, assert_killed, python, python_in_container, user};
use crate::{Mount, await_end, cluster, signal};

/// Bug 1500.
#[test]
fn the_last_of_many_writers_is_silent_when_a_takeover_returns() {
    let cluster = cluster();
    let mount = mount_with_data(&cluster, "");
    // Each ends with the pipe, at the latest.
    let many = "inputs = [(os.POSIX_SPAWN_DUP2, os.pipe()[0], 0), (os.POSIX_SPAWN_DUP2, file.fileno(), 1)]
for _ in range(600): os.posix_spawnp('cat', ['cat'], {}, file_actions=inputs)";
    let _others = user(&cluster, python(), &mount.point, &format!("{WRITE}\n{many}"));
    let mut last = server(&cluster, python(), &mount, WRITE);
    let _successor = cluster.attach("db", "--force");
    assert_silent(&last);
    assert_killed(&mut last);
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
    let _successor = cluster.begin_attach("db", "--force");
    for parent in &parents {
        await_end(format!("/proc/{}", parent.log().lines().next().unwrap()).as_ref());
    }
    assert!(parents[0].is_running());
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
    let mut writer = server(&cluster, python(), &mount, WRITE);
    cluster.run("volume delete db --force --yes");
    assert_killed(&mut writer);
    mount.await_words("sent SIGKILL to process");
    bystanders.iter().for_each(await_answer);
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
