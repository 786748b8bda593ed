//! The command line, against a real cluster.

mod harness;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use harness::{Cluster, Signal, qemu_io, succeed, try_qemu_io, wait_until};
use serde_json::json;

#[test]
fn a_volume_is_made_grown_listed_and_deleted() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 2000G");
    cluster.wait_healthy();
    let volume = cluster.json("volume show db");
    assert_eq!((&volume["name"], &volume["size"]), (&json!("db"), &json!(2000u64 << 30)));
    assert_eq!(volume["chunks"][199]["index"], 199);
    assert_eq!(volume["chunks"][199]["replicas"], json!([1, 2, 3]));
    assert!(volume["chunks"][199]["leader"].is_u64());
    wait_until("the leaders are even", || {
        let nodes = cluster.json("node list");
        let even = |node: &serde_json::Value| node["replicas"] == 200 && node["leaders"].as_u64() >= Some(66);
        nodes.as_array().unwrap().iter().all(|node| node["state"] == "up" && even(node))
    });

    let attachment = cluster.attach("db", "");
    cluster.run("volume resize db --size 2010G");
    wait_until("the gateway has the new size", || try_qemu_io(&attachment.uri, &["write -P 7 2009G 4k"]));
    qemu_io(&attachment.uri, &["read -P 7 2009G 4k", "read -P 0 0 4k"]);
    assert!(cluster.fail("volume resize db --size 1G").contains("can only grow"));
    assert!(cluster.run("volume list").contains("2010G"));

    assert!(cluster.fail("volume delete db --yes").contains("is attached by process"));
    cluster.run("volume delete db --force --yes");
    let mut gateway = attachment.process;
    assert!(!gateway.wait().success() && gateway.log().contains("has been deleted"));
    assert_eq!(cluster.json("volume list"), json!([]));
    assert_eq!(cluster.json("status")["chunks"]["total"], 0);
}

#[test]
fn a_volume_has_one_owner() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 1G --chunk-size 64M");
    let mut first = cluster.attach("db", "");
    qemu_io(&first.uri, &["write -P 1 63M 2M"]);
    let owner = cluster.json("volume show db")["owner"].as_str().unwrap().to_owned();
    assert!(cluster.fail("attach db --listen 127.0.0.1:0").contains(&owner));
    assert!(cluster.fail("attach db --force --socket /nowhere/db.sock").contains("cannot listen"));
    qemu_io(&first.uri, &["read -P 1 63M 2M"]);

    let mut second = cluster.attach("db", "--force");
    assert!(!try_qemu_io(&first.uri, &["write -P 2 63M 2M"]));
    assert!(!first.process.wait().success() && first.process.log().contains("was fenced"));
    assert!(cluster.json("volume show db")["owner"].is_string(), "the fenced owner released the volume");

    second.process.stop();
    assert!(!second.socket.exists());
    qemu_io(&cluster.attach("db", "").uri, &["read -P 1 63M 2M"]);
}

#[test]
fn a_takeover_names_the_chunks_that_it_waits_for() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 20G");
    cluster.wait_healthy();
    cluster.signal("node-1", Signal::KILL);
    cluster.signal("node-2", Signal::KILL);
    let mut attachment = cluster.begin_attach("db", "--force");
    wait_until("it says so", || attachment.process.log().contains("waits for chunks 0,1"));
    assert!(!attachment.is_ready());
    cluster.wait_for_status("it says why", |status| {
        status["health"] == "unavailable"
            && status["problems"].to_string().contains("waiting for node 1 and node 2")
    });
    cluster.restart("node-2");
    let advice = "start node 1, or run `parvol node trust --without 1`";
    wait_until("it names the way out", || attachment.process.log().contains(advice));
    assert!(!attachment.is_ready());
    cluster.run("node trust --without 1");
    attachment.wait_ready();
}

#[test]
fn a_takeover_that_is_abandoned_does_not_leave_the_volume_without_an_owner() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    let mut owner = cluster.attach("db", "");
    owner.process.signal(Signal::STOP);
    cluster.signal("node-1", Signal::KILL);
    cluster.signal("node-2", Signal::KILL);
    let mut successor = cluster.begin_attach("db", "--force");
    wait_until("it waits", || successor.process.log().contains("waits for chunks"));
    successor.process.stop();
    assert!(cluster.json("volume show db")["owner"].is_string(), "the old owner has not been fenced");
    assert!(cluster.fail("volume delete db --yes").contains("is attached by"));
}

#[test]
fn an_attachment_waits_for_a_manager() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    cluster.signal("manager", Signal::KILL);
    let mut attachment = cluster.begin_attach("db", "");
    wait_until("it says so", || attachment.process.log().contains("no manager could answer"));
    cluster.restart("manager");
    attachment.wait_ready();
}

#[test]
fn make_run_installs_what_a_mount_needs() {
    let mut make = Command::new("make");
    let plan = succeed(make.args(["--dry-run", "run", "-C", concat!(env!("CARGO_MANIFEST_DIR"), "/../..")]));
    for package in ["e2fsprogs", "libnbd-bin", "nbd-client"] {
        assert!(plan.contains(package), "it does not install {package}");
    }
}

#[test]
fn dev_keeps_its_ports_and_its_data_and_stops_everything() {
    let mut cluster = Cluster::start("--attach db");
    let uri = format!("nbd+unix:///db?socket={}", cluster.path("db.sock").display());
    qemu_io(&uri, &["write -P 9 0 1M"]);
    let configs =
        |cluster: &Cluster| ["client.toml", "node-3.toml"].map(|name| fs::read(cluster.path(name)).unwrap());
    let before = configs(&cluster);
    cluster.signal("node-1", Signal::KILL);
    cluster.restart("node-1");
    cluster.stop();
    assert!(
        ["manager", "gateway", "node-1", "node-2", "node-3"].iter().all(|name| cluster.pid(name).is_none())
    );

    cluster.start_again("");
    assert_eq!(configs(&cluster), before);
    qemu_io(&cluster.attach("db", "").uri, &["read -P 9 0 1M"]);
}

#[test]
fn dev_makes_its_volume_again_after_that_was_deleted() {
    let mut cluster = Cluster::start("--attach db");
    cluster.stop();
    cluster.start_again("");
    cluster.run("volume delete db --force --yes");
    cluster.stop();
    cluster.start_again("--attach db");
    cluster.run("volume show db");
}

#[test]
fn dev_starts_without_a_node_that_cannot_and_says_what_its_chunks_wait_for() {
    let mut cluster = Cluster::start("--attach db");
    let uri = format!("nbd+unix:///db?socket={}", cluster.path("db.sock").display());
    qemu_io(&uri, &["write -P 9 0 1M"]);
    cluster.stop();
    fs::remove_dir_all(cluster.path("node-2")).unwrap();
    fs::write(cluster.path("node-2"), "not a directory").unwrap();
    cluster.start_again("--attach db");
    wait_until("it says why", || {
        let log = fs::read_to_string(cluster.path("dev.log")).unwrap();
        log.contains("node-2 has ended: cannot use") && log.contains("parvol node trust --without 2")
    });
    cluster.run("node trust --without 2");
    wait_until("the volume is ready", || cluster.path("db.sock").exists());
    cluster.wait_for_status("it serves", |status| status["health"] == "degraded");
    qemu_io(&uri, &["read -P 9 0 1M"]);
}

#[test]
fn mistakes_get_one_sentence() {
    let cluster = Cluster::start("");
    let edited = |name: &str, from: &str, to: &str| {
        let path = cluster.path(&format!("edited-{name}"));
        fs::write(&path, fs::read_to_string(cluster.path(name)).unwrap().replacen(from, to, 1)).unwrap();
        format!("--config {}", path.display())
    };
    let same = |name: &str| format!("--config {}", cluster.path(name).display());
    let complains = |command: String, words: &str| {
        let complaint = cluster.fail(&command);
        assert!(complaint.contains(words), "{command}: {complaint}");
    };
    complains("volume show nothing".into(), "no volume named nothing");
    complains("volume show a/b".into(), "a name must be");
    complains("volume create db --size 1G --chunk-size 1M".into(), "from 64M");
    complains("volume create db --size plenty".into(), "like 512M");
    complains("volume create db".into(), "--size");
    complains("node trust 9".into(), "no node 9");
    complains("node trust --without 9".into(), "no node 9");
    complains("node trust --without 1".into(), "no node was trusted");
    complains("node trust 2 --without 1".into(), "cannot be used with");
    complains(
        format!("node run --without-manager {}", same("node-1.toml")),
        "needs no manager to start now; delete it",
    );
    complains("dev --witness-dir=memory".into(), "`--witness-dir` was removed in 0.2.0");
    complains(
        format!("node run {}", edited("node-1.toml", "capacity", "witness_dir = 'memory'\ncapacity")),
        "keeps no witness now; delete that line",
    );
    complains("status --config /nowhere.toml".into(), "cannot read the configuration");
    complains("attach db --listen 0.0.0.0:10809".into(), "--insecure");
    complains(format!("node run {}", edited("node-1.toml", "127.0.0.1", "0.0.0.0")), "--insecure");
    complains(format!("manager run {}", edited("manager.toml", "127.0.0.1", "0.0.0.0")), "--insecure");
    complains(
        format!("node run {}", edited("node-1.toml", "capacity", "capasity")),
        "unknown field `capasity`",
    );
    complains(format!("node run {}", same("node-1.toml")), "still running");
    assert_eq!(cluster.json("status")["nodes"]["up"], 3);
}

#[test]
fn the_dashboard_is_served_to_this_machine_and_not_to_other_sites() {
    let cluster = Cluster::start("");
    let url = cluster.json("status")["dashboard"].as_str().unwrap().to_owned();
    let address = url.strip_prefix("http://").unwrap().trim_end_matches('/');
    let get = |headers: String| {
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "GET / HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    };
    assert!(get(format!("Host: {address}")).contains("<title>parvol</title>"));
    assert!(get(format!("Host: {address}\r\nOrigin: http://example.com")).starts_with("HTTP/1.1 403"));
    assert!(get("Host: example.com".into()).starts_with("HTTP/1.1 403"));
}

#[test]
fn a_gateway_outlives_a_log_that_cannot_be_written() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    let short = tempfile::tempdir_in("/dev/shm").unwrap();
    let socket = short.path().join("db");
    let mut command = std::process::Command::new("sh");
    command.args(["-c", "exec \"$@\" 2>/dev/full", "sh", harness::PARVOL, "attach", "db", "--log=trace"]);
    command.arg("--socket").arg(&socket).env("PARVOL_CONFIG", cluster.path("client.toml"));
    let mut gateway = harness::Process::spawn(&mut command, cluster.path("attach.log"));
    harness::wait_until("the socket is there", || socket.exists() || !gateway.is_running());
    harness::qemu_io(&format!("nbd+unix:///db?socket={}", socket.display()), &["write 0 4k"]);
    gateway.stop();
}

#[test]
fn a_name_server_that_does_not_answer_holds_up_a_call_for_less_than_the_resolvers_timeout() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("client.toml"), "managers = ['manager.invalid:7100']").unwrap();
    fs::write(dir.path().join("resolv.conf"), "nameserver 127.0.0.1\noptions timeout:20 attempts:1\n")
        .unwrap();
    let script = "ip link set lo up && mount --bind resolv.conf /etc/resolv.conf && python3 -c \"$0\" \"$@\"";
    let silent_server = "import socket, subprocess, sys
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('127.0.0.1', 53))
subprocess.run(sys.argv[1:], stderr=sys.stdout)";
    let mut command = harness::as_root("unshare");
    command.args(["--mount", "--net", "sh", "-c", script, silent_server, harness::PARVOL]);
    let complaint = harness::succeed(command.args(["status", "--config", "client.toml"]).current_dir(&dir));
    assert!(complaint.contains("timeout: resolve"), "{complaint}");
}

/// Passes requests on to the manager, but sends on `held` and waits for `released` before the first POST.
fn relay_that_holds_a_change(
    manager: String,
    held: mpsc::Sender<()>,
    released: mpsc::Receiver<()>,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, gate) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Some((held, released)))));
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let (mut server, gate) = (TcpStream::connect(&manager).unwrap(), gate.clone());
            let mut answers = (server.try_clone().unwrap(), caller.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut answers.0, &mut answers.1));
            thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(length @ 1..) = caller.read(&mut bytes) {
                    if let Some((held, released)) =
                        gate.lock().unwrap().take_if(|_| bytes.starts_with(b"POST"))
                    {
                        held.send(()).unwrap();
                        released.recv().ok();
                    }
                    server.write_all(&bytes[..length]).ok();
                }
            });
        }
    });
    address
}

#[test]
fn a_detach_that_is_delayed_spares_the_next_owner() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    drop(cluster.attach("db", ""));
    let manager = fs::read_to_string(cluster.path("client.toml")).unwrap().split('"').nth(1).unwrap().into();
    let ((held, is_held), (release, released)) = (mpsc::channel(), mpsc::channel());
    let relay = relay_that_holds_a_change(manager, held, released);
    fs::write(cluster.path("slow.toml"), format!("managers = ['{relay}']")).unwrap();
    let mut command = cluster.command("volume detach db --force --config");
    let mut detach =
        harness::Process::spawn(command.arg(cluster.path("slow.toml")), cluster.path("detach.log"));
    is_held.recv_timeout(harness::LIMIT).unwrap();
    let owner = cluster.attach("db", "--force");
    release.send(()).unwrap();
    assert!(!detach.wait().success() && detach.log().contains("attached again"));
    qemu_io(&owner.uri, &["write -P 1 0 4k"]);
}

/// Bug 2382.
#[test]
fn a_trust_works_although_the_node_begins_another_run_meanwhile() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    cluster.wait_healthy();
    let manager = fs::read_to_string(cluster.path("client.toml")).unwrap().split('"').nth(1).unwrap().into();
    let ((held, is_held), (release, released)) = (mpsc::channel(), mpsc::channel());
    let relay = relay_that_holds_a_change(manager, held, released);
    fs::write(cluster.path("slow.toml"), format!("managers = ['{relay}']")).unwrap();
    let revision = |cluster: &Cluster| cluster.api().node(parvol_types::NodeId(1)).unwrap().revision;
    let mut command = cluster.command("node trust 1 --config");
    let mut trust =
        harness::Process::spawn(command.arg(cluster.path("slow.toml")), cluster.path("trust.log"));
    is_held.recv_timeout(harness::LIMIT).unwrap();
    let before = revision(&cluster);
    cluster.signal("node-1", Signal::KILL);
    cluster.restart("node-1");
    cluster.wait_for_status("its next run serves", |it| revision(&cluster) != before && it["health"] == "ok");
    release.send(()).unwrap();
    assert!(trust.wait().success(), "{}", trust.log());
}

#[test]
fn output_that_nobody_reads_stops_no_role() {
    let cluster = Cluster::start("");
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let start = |arguments: &str| {
        let script = format!(r#"exec "$0" {arguments} --log trace >"$1" 2>&1"#);
        let pipe = format!("/proc/{}/fd/{}", std::process::id(), writer.as_raw_fd());
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, harness::PARVOL, &pipe]).current_dir(cluster.path(""));
        harness::Process::spawn(&mut shell, cluster.path("shell.log"))
    };
    cluster.signal("node-1", Signal::TERM);
    cluster.signal("manager", Signal::TERM);
    let mut manager = start("manager run --config manager.toml");
    let mut node = start("node run --config node-1.toml");
    cluster.run("volume create db --size 64M");
    cluster.wait_healthy();

    let port = harness::free_port();
    let mut gateway = start(&format!("attach db --config client.toml --listen 127.0.0.1:{port}"));
    wait_until("the gateway listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    // Each write logs a line, and there are more of them than the log's queue holds.
    let mut writes = Command::new("qemu-img");
    writes.args("bench -w -f raw -s 512 -c 25000".split(' ')).arg(format!("nbd://127.0.0.1:{port}/db"));
    assert!(harness::Process::spawn(&mut writes, cluster.path("writes.log")).wait().success());
    node.stop();
    manager.stop();

    let mut lines = BufReader::new(&mut reader).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("db is ready at")));
    gateway.signal(Signal::TERM);
    drop(writer);
    assert_eq!(lines.filter(|line| line.contains("lines of this log were dropped")).count(), 1);
}

#[test]
fn a_hang_up_kills_no_role_and_stops_dev_in_order() {
    // Under nohup, the processes would otherwise inherit that the signal is ignored.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default()).unwrap();
    let mut cluster = Cluster::start("--attach db");
    let roles = ["manager", "node-1", "gateway"];
    roles.iter().for_each(|name| cluster.signal(name, Signal::HUP));
    let uri = format!("nbd+unix:///db?socket={}", cluster.path("db.sock").display());
    qemu_io(&uri, &["write -P 9 0 1M"]);
    assert!(roles.iter().all(|name| cluster.pid(name).is_some()));

    cluster.stop_with(Signal::HUP);
    assert!(roles.iter().all(|name| cluster.pid(name).is_none()));
    cluster.start_again("");
    qemu_io(&cluster.attach("db", "").uri, &["read -P 9 0 1M"]);
}

#[test]
fn a_gateway_that_stops_while_the_managers_fail_over_releases_its_volume() {
    let mut etcd = harness::Etcd::start(1);
    let cluster = Cluster::start(&format!("--managers 2 --etcd {}", etcd.urls()));
    cluster.run("volume create db --size 64M");
    let mut owner = cluster.attach("db", "").process;
    let active = cluster.json("status")["dashboard"].as_str().unwrap().split('/').nth(2).unwrap().to_owned();
    let is_first = fs::read_to_string(cluster.path("manager.toml")).unwrap().contains(&active);
    etcd.kill(0);
    cluster.signal(if is_first { "manager" } else { "manager-2" }, Signal::KILL);
    owner.signal(Signal::TERM);
    wait_until("it waits", || owner.log().contains("to release the volume") || !owner.is_running());
    etcd.restart(0);
    owner.assert_succeeds();
    wait_until("the other one serves", || cluster.command("status").output().unwrap().status.success());
    assert_eq!(cluster.json("volume show db")["owner"], json!(null), "{}", owner.log());
}
