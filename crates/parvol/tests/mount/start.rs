//! What a mount checks before it takes the volume, and whom it tells once it is ready.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;

use crate::harness::{Cluster, LIMIT, PARVOL, Process, Signal, as_root, qemu_io, succeed, wait_until};
use crate::{Mount, cluster};

/// Runs `parvol mount db point ARGUMENTS` in the cluster's directory and a mount namespace of its own. `setup` is
/// shell that comes before it on the line. Gives what it said, once it has failed or been stopped after mounting.
fn attempt(cluster: &Cluster, setup: &str, arguments: &str) -> String {
    let script = format!(
        r#"{setup} "$0" mount db point --driver fuse --config client.toml --pid-file attempt.id {arguments} 2>&1 |
        while read -r line; do echo "$line"; case $line in *"db is mounted"*) kill $(cat attempt.id); esac; done"#
    );
    succeed(as_root("unshare").args(["--mount", "sh", "-ec", &script, PARVOL]).current_dir(cluster.path("")))
}

#[test]
fn a_directory_that_holds_files_is_refused() {
    let cluster = cluster();
    fs::create_dir(cluster.path("point")).unwrap();
    fs::write(cluster.path("point/PG_VERSION"), "15").unwrap();
    let before = cluster.json("volume show db")["epoch"].clone();
    let said = attempt(&cluster, "", "--format");
    assert!(said.contains("is not empty") && said.contains("PG_VERSION"), "{said}");
    assert_eq!(cluster.json("volume show db")["epoch"], before);
}

#[test]
fn files_that_appear_while_it_starts_are_not_covered() {
    let cluster = cluster();
    let (mut mount, waiting) = Mount::begin_until("blkid", &cluster, "--format");
    wait_until("it probes", || waiting.exists());
    succeed(as_root("touch").arg(mount.point.join("commit")));
    fs::remove_file(waiting).unwrap();
    wait_until("it decides", || !mount.process.is_running() || mount.process.log().contains("is mounted"));
    assert!(mount.process.log().contains("is not empty"), "{}", mount.process.log());
    succeed(as_root("rm").arg(mount.point.join("commit")));
}

/// A device number of its own does not make a directory a mount, nor does its parent's number rule that out.
#[test]
fn a_btrfs_subvolume_is_accepted_and_a_bind_mount_is_refused() {
    let cluster = cluster();
    let subvolume = "truncate -s 200M image; mkfs.btrfs -q image; mkdir root; mount -o loop image root; \
                     btrfs subvolume create root/db; ln -s root/db point;";
    let said = attempt(&cluster, subvolume, "--format");
    assert!(said.contains("db is mounted"), "{said}");
    let said = attempt(&cluster, "rm point; mkdir point; mount --bind root point;", "");
    assert!(said.contains("something is mounted"), "{said}");
}

#[test]
fn a_takeover_that_cannot_succeed_leaves_the_owner_alone() {
    let cluster = cluster();
    assert!(attempt(&cluster, "", "--format").contains("db is mounted"));
    let broken = |tool| format!("mount --bind /bin/false $(command -v {tool});");
    let mistakes = [
        (String::new(), "-o noatmie", "noatmie"),
        (String::new(), "-o commit=soon", "commit=soon"),
        (String::new(), "-o data=ordered,journal_async_commit", "journal_async_commit"),
        (String::new(), "-o remount", "remount"),
        (String::new(), "-o noatime,ro", "read-only"),
        ("setpriv --bounding-set -sys_admin".into(), "", "not permitted"),
        ("mount -t tmpfs -o ro none /run;".into(), "", "/run"),
        ("mount --bind /dev/null /dev/fuse;".into(), "", "/dev/fuse"),
        (broken("dd"), "", "dd failed"),
        (broken("losetup"), "", "losetup"),
        (broken("blkid"), "", "blkid"),
        (broken("mount"), "", "mount failed"),
    ];
    let mut wrong = Vec::new();
    for (setup, arguments, complaint) in mistakes {
        let owner = cluster.attach("db", "--force");
        let epoch = cluster.json("volume show db")["epoch"].clone();
        let said = attempt(&cluster, &setup, &format!("--force {arguments}"));
        if cluster.json("volume show db")["epoch"] != epoch {
            wrong.push(format!("`{setup} {arguments}` fenced the owner: {said}"));
        } else if !said.contains(complaint) {
            wrong.push(format!("`{setup} {arguments}` said: {said}"));
        } else {
            qemu_io(&owner.uri, &["read 0 4k"]);
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.concat());
}

#[test]
fn a_read_only_mount_of_an_owned_volume_is_not_advised_to_take_it_over() {
    let cluster = cluster();
    assert!(attempt(&cluster, "", "--format").contains("db is mounted"));
    let mut owner = cluster.attach("db", "");
    let said = attempt(&cluster, "", "-o ro");
    assert!(said.contains("read-only") && said.contains("process") && !said.contains("--force"), "{said}");
    owner.process.stop();
    assert!(attempt(&cluster, "", "-o ro").contains("db is mounted"));
}

#[test]
fn one_signal_ends_a_mount_that_waits_for_a_manager() {
    let cluster = cluster();
    cluster.signal("manager", Signal::KILL);
    let mut mount = Mount::begin(&cluster, "");
    mount.await_words("the attachment waits");
    mount.signal("TERM");
    mount.ends(true, "");
}

/// The socket on which systemd hears from a service.
struct ServiceManager(UnixDatagram);

impl ServiceManager {
    fn listen(path: &Path) -> Self {
        let socket = UnixDatagram::bind(path).unwrap();
        socket.set_read_timeout(Some(LIMIT)).unwrap();
        Self(socket)
    }

    #[track_caller]
    fn expect(&self, notice: &str) {
        let mut buffer = [0; 4096];
        let length = self.0.recv(&mut buffer).expect("no notice came");
        let heard = String::from_utf8_lossy(&buffer[..length]);
        assert!(heard.lines().any(|line| line == notice), "{heard}");
    }
}

#[test]
fn systemd_is_told_when_a_mount_or_an_attachment_is_ready_and_when_a_mount_is_lost() {
    let (cluster, short) = (cluster(), tempfile::tempdir_in("/dev/shm").unwrap());
    let [for_mount, for_attach, socket] = ["mount", "attach", "nbd"].map(|name| short.path().join(name));
    let [of_mount, of_attach] = [&for_mount, &for_attach].map(|path| ServiceManager::listen(path));

    let mut command = as_root("env");
    command.arg(format!("NOTIFY_SOCKET={}", for_mount.display())).arg(PARVOL);
    let mount = Mount::begin_with(command, &cluster, "--format");
    of_mount.expect("READY=1");
    assert!(mount.point.join("lost+found").exists());

    let mut command = cluster.command("attach db --force --socket");
    command.arg(&socket).env("NOTIFY_SOCKET", for_attach);
    let _attachment = Process::spawn(&mut command, cluster.path("attach.log"));
    of_attach.expect("READY=1");
    assert!(socket.exists());
    of_mount.expect("STOPPING=1");
}

#[test]
fn a_mount_that_is_refused_gives_the_code_of_its_gateways_error() {
    let cluster = cluster();
    let _owner = cluster.attach("db", "");
    let said = attempt(&cluster, "", "--json");
    assert!(said.contains(r#""code": "in_use""#), "{said}");
}
