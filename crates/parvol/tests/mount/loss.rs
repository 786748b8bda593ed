//! What becomes of a file system and its users when the volume is lost.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::harness::{Cluster, Process, Signal, as_root, succeed, wait_until};
use crate::{Mount, cluster};

/// Runs a line of Python with the mount point as `at`. It then keeps what it has opened until it is killed, or
/// the cluster's directory is deleted.
fn user(cluster: &Cluster, mut python: Command, point: &Path, line: &str) -> Process {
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

fn python() -> Command {
    Command::new("/usr/bin/python3")
}

fn python_in_container() -> Command {
    let mut unshare = as_root("unshare");
    unshare.args(["--mount", "--propagation=private", "/usr/bin/python3"]);
    unshare
}

const WRITE: &str = "file = open(at + '/data', 'r+')";

#[track_caller]
fn assert_killed(process: &mut Process) {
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
        let _successor = cluster.attach("db", "--force");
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
        let _successor = cluster.attach("db", "--force");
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

/// Passes connections on to the manager until `hung` is set. From then on it accepts them and passes nothing.
fn relay(manager: String, hung: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass = move |from: &TcpStream, to: &TcpStream| {
        let (mut from, mut to, hung) = (from.try_clone().unwrap(), to.try_clone().unwrap(), hung.clone());
        thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer) {
                if !hung.load(Ordering::SeqCst) {
                    to.write_all(&buffer[..length]).ok();
                }
            }
        });
    };
    thread::spawn(move || {
        while let (Ok((client, _)), Ok(server)) = (listener.accept(), TcpStream::connect(&manager)) {
            pass(&client, &server);
            pass(&server, &client);
        }
    });
    address
}

/// The mount has so many managers that one call to them all outlasts this test. Only the nodes can tell it.
#[test]
fn an_idle_mount_notices_a_takeover_while_its_managers_hang() {
    let (cluster, hung) = (cluster(), Arc::<AtomicBool>::default());
    let direct = fs::read_to_string(cluster.path("client.toml")).unwrap();
    let mut config: toml::Table = direct.parse().unwrap();
    let relay = relay(config["managers"][0].as_str().unwrap().into(), hung.clone());
    config["managers"] = vec![relay.to_string(); 200].into();
    fs::write(cluster.path("client.toml"), config.to_string()).unwrap();
    let mount = Mount::start(&cluster, "--format");
    fs::write(cluster.path("client.toml"), direct).unwrap();
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    // Freezing empties the journal too, so the kernel has nothing left to write.
    for step in ["--freeze", "--unfreeze"] {
        succeed(as_root("fsfreeze").arg(step).arg(&mount.point));
    }
    hung.store(true, Ordering::SeqCst);
    wait_until("its reports are missed", || cluster.json("volume show db")["gateway"] == "silent");
    let _successor = cluster.attach("db", "--force");
    assert_killed(&mut writer);
}
