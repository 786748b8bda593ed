//! `parvol attach --read-only`, beside a live writer (C22).

mod clients;
mod harness;

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;

use clients::script;
use harness::{Attachment, Cluster, Process, Signal, qemu_io, succeed, try_qemu_io, wait_until};

fn read(disk: &Attachment, command: &str) -> Command {
    let mut qemu_io = Command::new("timeout");
    qemu_io.args(["90", "qemu-io", "-r", "-f", "raw", "-c", command, &disk.uri]);
    qemu_io
}

fn with_volume(arguments: &str) -> Cluster {
    let cluster = Cluster::start(arguments);
    cluster.run("volume create db --size 128M --chunk-size 64M");
    cluster
}

#[test]
fn a_reader_follows_every_owner_and_needs_none() {
    let cluster = with_volume("");
    let mut reader = cluster.attach("db", "--read-only");
    succeed(&mut read(&reader, "read -P 0 63M 2M"));
    let first = cluster.attach("db", "");
    qemu_io(&first.uri, &["write -P 1 63M 2M"]);
    succeed(&mut read(&reader, "read -P 1 63M 2M"));
    assert!(!try_qemu_io(&reader.uri, &["write -P 9 0 4k"]));

    let mut second = cluster.attach("db", "--force");
    cluster.run("volume resize db --size 256M");
    wait_until("the owner has the new space", || try_qemu_io(&second.uri, &["write -P 2 191M 2M"]));
    second.process.stop();
    wait_until("so has the reader", || read(&reader, "read -P 2 191M 2M").output().unwrap().status.success());
    let volume = cluster.json("volume show db");
    assert!(volume["owner"].is_null() && volume["epoch"]["number"] == 2, "{volume}");
    assert!(cluster.run("volume show db").contains(&format!("is read by process {}", reader.process.pid())));

    cluster.wait_healthy();
    let leader = cluster.first_leader("db");
    cluster.signal("manager", Signal::STOP);
    succeed(&mut read(&reader, "read -P 1 63M 2M"));
    // Beside a lost voter, only a manager can tell that the other two have not been left behind (bug 981).
    cluster.signal(&format!("node-{leader}"), Signal::KILL);
    let mut waiting = Process::spawn(&mut read(&reader, "read -P 1 63M 2M"), cluster.path("waiting.log"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(waiting.is_running(), "a reader did without both a voter and a manager");
    cluster.signal("manager", Signal::CONT);
    waiting.assert_succeeds();
    reader.process.stop();
}

#[test]
fn a_reader_is_neither_stale_nor_torn_while_a_border_is_written_without_a_pause() {
    let cluster = with_volume("--tls");
    let (writer, reader) = (cluster.attach("db", ""), cluster.attach("db", "--read-only"));
    let mut both =
        Process::spawn(script("beside.py").args([&writer.uri, &reader.uri]), cluster.path("beside.log"));
    both.assert_succeeds();
}

#[test]
fn a_reader_that_is_paused_or_killed_holds_up_nothing_and_one_of_a_deleted_volume_ends() {
    let cluster = with_volume("");
    let (mut paused, mut other) = (cluster.attach("db", "--read-only"), cluster.attach("db", "--read-only"));
    let mut fio = clients::program(
        "fio --name=it --ioengine=nbd --rw=randread --bs=4M --iodepth=128 --time_based --runtime=600",
    );
    let _flood = Process::spawn(fio.arg(format!("--uri={}", paused.uri)), cluster.path("flood.log"));
    let writer = cluster.attach("db", "");
    let mut load = clients::Load::start(&cluster, &writer);
    load.wait_for_progress();
    paused.process.signal(Signal::STOP);
    load.wait_for_progress();
    load.stop();
    cluster.attach("db", "--force");
    paused.process.kill();
    wait_until("only one is shown", || {
        cluster.json("volume show db")["readers"].as_array().unwrap().len() == 1
    });

    for (arguments, words) in [
        ("--force", "cannot be used with"),
        ("--resume", "cannot be used with"),
        ("--shared", "cannot be used with"),
    ] {
        assert!(cluster.fail(&format!("attach db --socket s --read-only {arguments}")).contains(words));
    }
    cluster.run("volume delete db --force --yes");
    assert!(!other.process.wait().success() && other.process.log().contains("has been deleted"));
}

#[test]
fn a_credential_can_be_limited_to_reading() {
    let cluster = with_volume("--tls");
    cluster.run("volume create other --size 64M");
    let writer = cluster.attach("db", "");
    qemu_io(&writer.uri, &["write -P 1 0 1M"]);
    cluster.run("snapshot create db@a");
    let (authority, out) = (cluster.path("tls/authority"), cluster.path("limited"));
    cluster.run(&format!(
        "tls issue client db --read-only --authority {} --out {}",
        authority.display(),
        out.display()
    ));
    let mut config: toml::Table =
        std::fs::read_to_string(cluster.path("client.toml")).unwrap().parse().unwrap();
    config["credential"] = out.to_str().unwrap().into();
    std::fs::write(cluster.path("limited.conf"), config.to_string()).unwrap();
    let limited = format!("--config {}", cluster.path("limited.conf").display());

    for (name, arguments) in [("db", "--read-only"), ("db@a", "")] {
        succeed(&mut read(&cluster.attach(name, &format!("{arguments} {limited}")), "read -P 1 0 1M"));
    }
    cluster.run(&format!("backup create db@a --to file://{} {limited}", cluster.path("backups").display()));
    let socket = format!("--socket {}", cluster.path("socket").display());
    let attaches = ["db --force", "other --read-only"].map(|rest| format!("attach {rest} {socket}"));
    let others = [
        "volume detach db --force",
        "snapshot create db@b",
        "snapshot delete db@a --yes",
        "volume clone db@a new",
    ];
    for command in attaches.iter().map(String::as_str).chain(others) {
        assert!(
            cluster.fail(&format!("{command} {limited}")).contains("this credential does not allow that"),
            "{command}"
        );
    }
    qemu_io(&writer.uri, &["write -P 2 0 1M"]);
}

/// The size that a new connection is told.
fn exported_size(disk: &Attachment) -> u64 {
    let (mut socket, mut bytes) = (UnixStream::connect(&disk.socket).unwrap(), [0; 26]);
    socket.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0").unwrap();
    socket.read_exact(&mut bytes).unwrap();
    u64::from_be_bytes(*bytes.last_chunk().unwrap())
}

/// Bug 891.
#[test]
fn a_client_that_connects_right_after_a_resize_is_told_the_new_size() {
    let cluster = with_volume("");
    let disks = [cluster.attach("db", ""), cluster.attach("db", "--read-only")];
    for mib in 129..190 {
        cluster.run("volume resize db --size +1M");
        assert_eq!(exported_size(&disks[mib % 2]) >> 20, mib as u64);
    }
}
