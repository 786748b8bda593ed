//! What becomes of a file system and its users when the volume is lost.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;

use crate::cgroups::Cgroup;
use crate::harness::{Cluster, PARVOL, Process, Signal, as_root, succeed, wait_until};
use crate::{Mount, cluster, signal};

/// Runs a line of Python with the mount point as `at`. It then keeps what it has opened until it is killed, or
/// the cluster's directory is deleted.
pub fn user(cluster: &Cluster, mut python: Command, point: &Path, line: &str) -> Process {
    let script = format!(
        "import ctypes, mmap, os, sys, threading, time
at, log = sys.argv[1:]
def map_and_close(flags, protection, sharing):
    file = os.open(at + '/data', flags)
    assert ctypes.CDLL(None).mmap(None, 4096, protection, sharing, file, None) != -1
    os.close(file)
def rest():
    print('ready', flush=True)
    while os.path.exists(log): time.sleep(0.05)
{line}
rest()"
    );
    let log = cluster.path(&format!("user-{:08x}.log", rand::random::<u32>()));
    let mut user = Process::spawn(python.args(["-c", &script]).arg(point).arg(&log), log.clone());
    wait_until("it has opened its files", || {
        assert!(user.is_running(), "{}", user.log());
        user.log().contains("ready")
    });
    user
}

pub fn python() -> Command {
    Command::new("/usr/bin/python3")
}

pub fn python_in_container() -> Command {
    let mut unshare = as_root("unshare");
    unshare.args(["--mount", "--propagation=private", "/usr/bin/python3"]);
    unshare
}

pub const WRITE: &str = "file = open(at + '/data', 'r+')";

#[track_caller]
pub fn assert_killed(process: &mut Process) {
    assert_eq!(process.wait().signal(), Some(Signal::KILL.as_raw()), "{}", process.log());
}

#[test]
fn a_takeover_kills_every_writer_and_nothing_else() {
    for kind in ["ext4", "xfs", "btrfs"] {
        let cluster = Cluster::with_file_system(kind);
        let mut mount = Mount::start(&cluster, "");
        mount.save("data", &[7; 4096]).unwrap();
        let start = |python, line| user(&cluster, python, &mount.point, line);
        let mut writers = [
            start(python(), WRITE),
            start(python(), "file = open(at + '/deleted', 'w'); os.unlink(file.name)"),
            start(python(), "map_and_close(os.O_RDWR, mmap.PROT_WRITE, mmap.MAP_SHARED)"),
            start(python_in_container(), WRITE),
            // Its first thread has ended, which empties /proc/PID/fd.
            start(
                python(),
                "file = open(at + '/data', 'a'); threading.Thread(target=rest).start(); \
                 ctypes.CDLL(None).pthread_exit(None)",
            ),
        ];
        let mut bystanders = [
            start(python(), "file = open(at + '/data'); os.chdir(at)"),
            start(python(), "map_and_close(os.O_RDONLY, mmap.PROT_READ, mmap.MAP_SHARED)"),
            start(python(), "map_and_close(os.O_RDONLY, mmap.PROT_WRITE, mmap.MAP_PRIVATE)"),
            start(python(), "file = open(at + ' beside', 'w')"),
            // The same path, on another file system.
            start(
                python_in_container(),
                "assert not os.spawnlp(os.P_WAIT, 'mount', 'mount', '-t', 'tmpfs', 'none', at); \
                 file = open(at + '/data', 'w')",
            ),
        ];
        let _successor = cluster.begin_attach("db", "--force");
        writers.iter_mut().for_each(assert_killed);
        mount.await_words("is busy");
        assert!(bystanders.iter_mut().all(|it| it.is_running()), "{kind}: {}", mount.process.log());
    }
}

#[test]
fn a_writer_is_killed_after_the_mount_has_gone_from_this_namespace() {
    for (python, umount) in [(python_in_container(), "--no-mtab"), (python(), "--lazy")] {
        let cluster = cluster();
        let mut mount = Mount::start(&cluster, "--format");
        mount.save("data", b"").unwrap();
        let mut writer = user(&cluster, python, &mount.point, WRITE);
        succeed(as_root("umount").arg(umount).arg(&mount.point));
        mount.await_words("is busy");
        let _successor = cluster.attach("db", "--force");
        assert_killed(&mut writer);
        mount.ends(false, "was fenced");
    }
}

/// This is what stops a server with no open file from answering through a new child.
#[test]
fn a_fenced_mount_that_waits_kills_nothing_and_serves_nothing_from_the_page_cache() {
    for kind in ["ext4", "xfs"] {
        let cluster = Cluster::with_file_system(kind);
        let mut mount = Mount::start(&cluster, "--on-fence wait");
        mount.save("data", b"100").unwrap();
        let mut writer = user(&cluster, python(), &mount.point, WRITE);
        let mut open = File::open(mount.point.join("data")).unwrap();
        let _successor = cluster.begin_attach("db", "--force");
        mount.await_words("is busy");
        open.read(&mut [0; 3]).unwrap_err();
        File::open(mount.point.join("data")).unwrap_err();
        assert!(writer.is_running());
        drop((open, writer));
        mount.ends(false, "was fenced");
    }
}

#[test]
fn the_loss_of_the_device_or_of_the_volume_kills_writers_too() {
    let cluster = cluster();
    let lose = |words: &str, cause: &dyn Fn(&Mount)| {
        let mut mount = Mount::start(&cluster, "--format");
        mount.save("data", b"").unwrap();
        let mut writer = user(&cluster, python(), &mount.point, WRITE);
        cause(&mount);
        assert_killed(&mut writer);
        mount.ends(false, words);
    };
    lose("lost its connection", &|mount| mount.device().abort_connection());
    lose("has been deleted", &|_| _ = cluster.run("volume delete db --force --yes"));
}

#[test]
fn a_takeover_accepts_the_options_of_another_file_system_than_ext4() {
    let cluster = Cluster::with_file_system("xfs");
    let _owner = cluster.attach("db", "");
    Mount::start(&cluster, "--force -o noatime,logbufs=8");
}

/// Bug 1520.
#[test]
fn xfs_is_taken_over_on_the_host_where_its_old_mount_is_still_busy() {
    let cluster = Cluster::with_file_system("xfs");
    let cgroup = Cgroup::new();
    let mut old = Mount::start(&cluster, &cgroup.option());
    old.save("data", b"kept").unwrap();
    let _shell = user(&cluster, python(), &old.point, "os.chdir(at)");
    assert_eq!(Mount::start(&cluster, "--force").load("data"), b"kept");
    // Its mount point may be gone, and would then stand for the file system around it.
    old.await_words("`fuser -vm /dev/");
}

/// Bug 772. The writer's directory is elsewhere, so only its file leads to the file system.
#[test]
fn a_writer_is_killed_after_a_lazy_unmount_even_if_the_file_system_has_shut_down() {
    const SHUT_DOWN: &str = r"import fcntl; fcntl.ioctl(file, 0x8004587d, b'\2\0\0\0')";
    for (kind, then) in [("xfs", SHUT_DOWN), ("xfs", "os.chdir(at)"), ("btrfs", "")] {
        let cluster = Cluster::with_file_system(kind);
        let mut mount = Mount::start(&cluster, "");
        mount.save("data", b"").unwrap();
        let mut writer = user(&cluster, python(), &mount.point, &format!("{WRITE}; {then}"));
        let mut bystander = user(&cluster, python(), &mount.point, "file = os.memfd_create('unlisted')");
        succeed(as_root("umount").args(["--lazy", "--no-canonicalize"]).arg(&mount.point));
        mount.await_words("is busy");
        let _successor = cluster.attach("db", "--force");
        assert_killed(&mut writer);
        mount.ends(false, "was fenced");
        assert!(bystander.is_running());
    }
}

/// Gives what a direct write returned, which came just after a write-back of its file had met the end of the disk.
fn write_directly_after(kind: &str, end_disk: impl Fn(&Cluster, &mut Mount)) -> String {
    // Unlike a sync, waiting for a second file leaves the first one's error for its next direct write to find.
    const SCRIPT: &str = "
cached, direct, other = (os.open(at + name, os.O_RDWR | flags)
    for name, flags in [('/data', 0), ('/data', os.O_DIRECT), ('/other', os.O_DIRECT)])
page, libc = mmap.mmap(-1, 4096), ctypes.CDLL(None)
def attempt(file):
    try: return f'wrote {os.pwrite(file, page, 0)}'
    except OSError: return 'refused'
def write():
    while not os.path.exists(at + ' stalled'): time.sleep(0.02)
    os.pwrite(cached, page, 1 << 19)
    libc.sync_file_range(cached, ctypes.c_long(1 << 19), ctypes.c_long(4096), 2)
    print('waiting', flush=True)
    attempt(other)
    time.sleep(0.002)
    print('outcome:', attempt(direct), flush=True)
os.pread(cached, 1, 0)
threading.Thread(target=write, daemon=True).start()";
    let cluster = Cluster::with_file_system(kind);
    // With the time of each change kept in memory, the writes need no journal.
    let mut mount = Mount::start(&cluster, "--on-fence wait -o lazytime,noatime");
    for name in ["data", "other"] {
        mount.save(name, &[7; 1 << 20]).unwrap();
    }
    let writer = user(&cluster, python(), &mount.point, SCRIPT);
    signal(&mount.gateway(), "STOP");
    File::create(format!("{} stalled", mount.point.display())).unwrap();
    wait_until("its write-back waits", || writer.log().contains("waiting"));
    end_disk(&cluster, &mut mount);
    wait_until("it has written", || writer.log().contains("outcome:"));
    writer.log()
}

/// Bug 776. The gateway learns of the takeover well before the mount does.
#[test]
fn no_direct_write_succeeds_on_a_fenced_mount() {
    for kind in ["xfs", "ext4"] {
        let said = write_directly_after(kind, |cluster, mount| {
            mount.signal("STOP");
            let _successor = cluster.attach("db", "--force --host-is-off");
            signal(&mount.gateway(), "CONT");
            // Nothing is meant to happen in this time, so there is no condition to wait for.
            std::thread::sleep(std::time::Duration::from_secs(1));
            mount.signal("CONT");
        });
        assert!(said.contains("outcome: refused"), "{kind}: {said}");
    }
}

/// Bug 783.
#[test]
fn no_direct_write_succeeds_after_the_mount_is_killed() {
    // XFS sometimes shuts itself down first.
    for _ in 0..8 {
        let said = write_directly_after("xfs", |_, mount| {
            let gateway = mount.gateway();
            mount.signal("KILL");
            crate::kill_command(&gateway).status().unwrap();
        });
        assert!(said.contains("outcome: refused"), "a direct write succeeded: {said}");
    }
}

/// Bug 774.
#[test]
fn a_mount_that_could_not_kill_the_writers_is_refused_unless_it_need_not() {
    let cluster = cluster();
    let without = |capability: &str, arguments| {
        let mut setpriv = as_root("setpriv");
        setpriv.arg(format!("--bounding-set=-{capability}")).arg(PARVOL);
        Mount::begin_with(setpriv, &cluster, arguments)
    };
    without("sys_ptrace", "--format").ends(false, "CAP_SYS_PTRACE");
    without("kill", "--format").ends(false, "CAP_KILL");
    without("sys_ptrace", "--format --on-fence wait").await_mount();
}

/// Bug 775.
#[test]
fn the_unit_kills_the_writers_of_a_killed_mount_whose_xfs_has_shut_down() {
    let cluster = Cluster::with_file_system("xfs");
    let mut mount = Mount::start(&cluster, "");
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    let mut reader = user(&cluster, python(), &mount.point, "file = open(at + '/data')");
    mount.signal("KILL");
    mount.process.wait();
    wait_until("XFS has shut down", || {
        // The sentinel may kill whoever does this.
        Command::new("sh").args(["-c", r#"sync "$0" >"$0""#]).arg(mount.point.join("late")).output().unwrap();
        fs::metadata(&mount.point).is_err()
    });
    let unit = include_str!("../../../../deploy/parvol-mount@.service");
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStopPost=-")).unwrap();
    let line = line.replace("$$", "$").replace("/usr/bin/parvol", PARVOL);
    let line = line.replace("/srv/%i", &format!("\"{}\"", mount.point.display()));
    succeed(as_root("sh").args(["-c", &format!("EXIT_CODE=killed {line}")]));
    assert_killed(&mut writer);
    assert!(reader.is_running());
}

/// Bug 783.
#[test]
fn the_writers_of_a_killed_mount_are_killed_too() {
    let cluster = cluster();
    let mount = Mount::start(&cluster, "--format");
    mount.save("data", b"100").unwrap();
    let mut writer = user(&cluster, python_in_container(), &mount.point, WRITE);
    mount.signal("KILL");
    assert_killed(&mut writer);
    assert!(fs::read(mount.point.join("data")).is_err());
}

/// Bug 787.
#[test]
fn a_frozen_mount_ends_at_a_takeover() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    let device = mount.device();
    succeed(as_root("fsfreeze").arg("--freeze").arg(&mount.point));
    let _successor = cluster.attach("db", "--force");
    mount.ends(false, "was fenced");
    device.await_release();
}

/// Bug 787.
#[test]
fn a_file_system_is_shut_down_although_another_mount_hides_it() {
    let cluster = cluster();
    let mut unshare = as_root("unshare");
    unshare.args(["--mount", PARVOL]);
    let mut mount = Mount::begin_with(unshare, &cluster, "--format -o noatime");
    mount.await_words("is mounted at");
    let script = r#"cd "$0"; echo 100 >data; cat data; fsfreeze -f .; fsfreeze -u .
        mount -t tmpfs none "${0%/*}"; echo ready
        while cat data >/dev/null; do sleep 0.02; done"#;
    let mut nsenter = as_root("nsenter");
    nsenter.args(["--mount", "--target", fs::read_to_string(&mount.pid_file).unwrap().trim()]);
    let mut reader =
        Process::spawn(nsenter.args(["sh", "-ec", script]).arg(&mount.point), cluster.path("reader.log"));
    wait_until("it reads", || reader.log().contains("ready"));
    let _successor = cluster.begin_attach("db", "--force");
    reader.assert_succeeds();
}

/// Bug 787.
#[test]
fn a_killed_mount_frees_its_device_although_it_is_frozen_and_its_gateway_is_paused() {
    let cluster = cluster();
    let mount = Mount::start(&cluster, "--format");
    let (device, gateway, sentinel) =
        (mount.device(), mount.gateway(), mount.child("parvol-sentinel").unwrap());
    succeed(as_root("fsfreeze").arg("--freeze").arg(&mount.point));
    signal(&gateway, "STOP");
    mount.signal("KILL");
    [gateway, sentinel].iter().for_each(|process| crate::await_end(process));
    drop(mount);
    device.await_release();
}

/// Bug 1153. The volume is released, so its next owner waits for nothing.
#[test]
fn a_second_signal_kills_the_writers() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    mount.save("data", b"100").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    mount.signal("TERM");
    mount.await_words("is busy");
    mount.signal("TERM");
    assert_killed(&mut writer);
    mount.ends(false, "was cut off");
}
