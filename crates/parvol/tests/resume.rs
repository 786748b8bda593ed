//! `--resume` takes a volume from a dead attachment of this host, and from nobody else.

mod harness;

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io, thread};

use harness::{Cluster, PARVOL, Process, Signal, as_root, qemu_io, wait_until};

fn cluster() -> Cluster {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    cluster
}

/// An attachment in namespaces of its own, whose process id means nothing here. Dropping it kills it.
struct Elsewhere {
    /// It runs while this file exists.
    power: PathBuf,
    process: Process,
}

impl Elsewhere {
    /// Unless the shell command `prepare` changes what identifies the host, it is a clone of this one.
    fn attach(cluster: &Cluster, prepare: &str) -> Self {
        fs::write(cluster.path("power"), "").unwrap();
        let script = format!(
            r#"{prepare}; "$0" attach db --force --config ${{config:-client.toml}} --listen 127.0.0.1:0 &
            while [ -e power ]; do sleep 0.05; done"#
        );
        let mut unshare = as_root("unshare");
        unshare.args(["--uts", "--pid", "--fork", "--mount-proc", "sh", "-ec", &script, PARVOL]);
        let process = Process::spawn(unshare.current_dir(cluster.path("")), cluster.path("elsewhere.log"));
        wait_until("it is attached", || process.log().contains("is ready at"));
        Self { power: cluster.path("power"), process }
    }
}

impl Drop for Elsewhere {
    fn drop(&mut self) {
        fs::remove_file(&self.power).unwrap();
        self.process.wait();
    }
}

#[track_caller]
fn assert_is_refused(cluster: &Cluster, reason: &str) {
    let epoch = || cluster.json("volume show db")["epoch"].clone();
    let (before, mut attachment) = (epoch(), cluster.begin_attach("db", "--resume"));
    assert!(!attachment.process.wait().success());
    assert!(attachment.process.log().contains(reason), "{}", attachment.process.log());
    assert_eq!(epoch(), before);
}

#[test]
fn a_dead_attachment_is_resumed_and_a_paused_one_is_not() {
    let mut cluster = cluster();
    let mut first = cluster.attach("db", "--resume");
    qemu_io(&first.uri, &["write -P 1 0 4k"]);
    first.process.signal(Signal::STOP);
    assert_is_refused(&cluster, "still runs on this host");

    // Nobody has waited for it, so it is still listed in /proc.
    first.process.signal(Signal::KILL);
    let second = cluster.attach("db", "--resume");
    qemu_io(&second.uri, &["read -P 1 0 4k", "write -P 2 0 4k"]);

    cluster.kill_all();
    drop(second);
    let mut third = cluster.begin_attach("db", "--resume");
    wait_until("it waits for a manager", || third.process.log().contains("the attachment waits"));
    cluster.start_again("");
    third.wait_ready();
    qemu_io(&third.uri, &["read -P 2 0 4k"]);
}

#[test]
fn a_volume_that_another_host_took_is_left_alone_even_after_that_has_died() {
    let cluster = cluster();
    drop(cluster.attach("db", "--resume"));
    let successor = Elsewhere::attach(&cluster, "hostname another-host");
    assert_is_refused(&cluster, "on another-host, which is not an attachment of this host");
    drop(successor);
    wait_until("it is silent", || cluster.json("volume show db")["gateway"] == "silent");
    assert_is_refused(&cluster, "not an attachment of this host");
}

#[test]
fn an_owner_on_a_clone_of_this_host_is_left_alone_while_it_runs() {
    let mut cluster = cluster();
    let clone = Elsewhere::attach(&cluster, "true");
    // To a new manager, every owner is silent at first.
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    assert_is_refused(&cluster, "a clone of this host");
    drop(clone);
    cluster.attach("db", "--resume").process.stop();
}

#[test]
fn an_owner_on_a_clone_that_reaches_only_the_nodes_is_left_alone() {
    let cluster = cluster();
    let mut config: toml::Table = fs::read_to_string(cluster.path("client.toml")).unwrap().parse().unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let manager =
        std::mem::replace(&mut config["managers"][0], relay.local_addr().unwrap().to_string().into());
    fs::write(cluster.path("relayed"), config.to_string()).unwrap();
    relay.set_nonblocking(true).unwrap();
    let _clone = thread::scope(|scope| {
        let (clone, mut links) = (scope.spawn(|| Elsewhere::attach(&cluster, "config=relayed")), Vec::new());
        wait_until("the clone has attached", || {
            if let Ok((caller, _)) = relay.accept() {
                let callee = TcpStream::connect(manager.as_str().unwrap()).unwrap();
                for ends in [[&caller, &callee], [&callee, &caller]] {
                    let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                    scope.spawn(move || io::copy(&mut from, &mut to));
                }
                links.extend([caller, callee]);
            }
            clone.is_finished()
        });
        links.iter().for_each(|link| _ = link.shutdown(Shutdown::Both));
        clone.join().unwrap()
    });
    wait_until("it is silent", || cluster.json("volume show db")["gateway"] == "silent");
    assert_is_refused(&cluster, "a clone of this host");
}

/// Starts an attachment as `parvol-attach@` does, with this runtime directory.
fn start_service(cluster: &Cluster, directory: &Path) -> Process {
    let mut command = cluster.command("attach db --resume --socket");
    command.arg(directory.join("nbd.sock")).env("RUNTIME_DIRECTORY", directory);
    command.env("NOTIFY_SOCKET", directory.join("notify"));
    let mut service =
        Process::spawn(&mut command, cluster.path(&format!("{:08x}.log", rand::random::<u32>())));
    wait_until("it has decided", || !service.is_running() || service.log().contains("is ready at"));
    service
}

/// Bug 770. If it stayed, systemd would kill it and could start it again.
#[test]
fn a_fenced_service_exits_although_a_client_stays() {
    let (cluster, directory) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut service = start_service(&cluster, directory.path());
    let uri = format!("nbd+unix:///?socket={}/nbd.sock", directory.path().display());
    let mut qemu = Command::new("stdbuf");
    qemu.args(["-oL", "qemu-io", "-f", "raw", "-c", "write 0 4k", "-c", "sleep 3600000", &uri]);
    let client = Process::spawn(&mut qemu, cluster.path("client.log"));
    wait_until("the client has written", || client.log().contains("wrote"));
    let _successor = cluster.attach("db", "--force");
    assert_eq!(service.wait().code(), Some(1), "{}", service.log());
}

/// Bug 770.
#[test]
fn a_restarted_service_resumes_its_own_attachment_and_no_volume_that_has_had_another_owner() {
    let (cluster, directory) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    for _crash in 0..2 {
        let mut service = start_service(&cluster, directory.path());
        assert!(service.is_running(), "{}", service.log());
        service.signal(Signal::KILL);
    }
    cluster.attach("db", "--force").process.stop();
    let epoch = cluster.json("volume show db")["epoch"].clone();
    let service = start_service(&cluster, directory.path());
    assert!(service.log().contains("lost it before it was restarted"), "{}", service.log());
    assert_eq!(cluster.json("volume show db")["epoch"], epoch);
}

/// Bug 784.
#[test]
fn a_service_that_was_restarted_politely_resumes_no_volume_that_has_had_another_owner() {
    let (cluster, directory) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    for _restart in 0..2 {
        start_service(&cluster, directory.path()).stop();
    }
    cluster.attach("db", "").process.stop();
    let service = start_service(&cluster, directory.path());
    assert!(service.log().contains("lost it before it was restarted"), "{}", service.log());
}

/// Bug 790.
#[test]
fn snapshots_during_a_restart_neither_pass_for_another_owner_nor_hide_one() {
    let (cluster, directory) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    start_service(&cluster, directory.path()).stop();
    cluster.run("snapshot create db@meanwhile");
    cluster.run("snapshot create db@again");
    let mut service = start_service(&cluster, directory.path());
    assert!(service.log().contains("is ready at"), "{}", service.log());

    service.stop();
    cluster.run("snapshot create db@before");
    cluster.attach("db", "").process.stop();
    cluster.run("snapshot create db@after");
    let service = start_service(&cluster, directory.path());
    assert!(service.log().contains("lost it before it was restarted"), "{}", service.log());
}

/// Bug 790.
#[test]
fn a_service_restarts_although_it_died_before_it_could_record_its_attachment() {
    let (cluster, directory) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    start_service(&cluster, directory.path()).stop();
    let record = directory.path().join("db.attachment");
    let first = std::fs::read(&record).unwrap();
    let mut second = start_service(&cluster, directory.path());
    second.signal(Signal::KILL);
    second.wait();
    std::fs::write(record, first).unwrap();
    let service = start_service(&cluster, directory.path());
    assert!(service.log().contains("is ready at"), "{}", service.log());
}
