//! `parvol mount` on this machine, through FUSE. It needs root, or sudo without a password.

mod cgroups;
mod command;
mod conformance;
mod containers;
mod device;
mod encryption;
mod eviction;
mod exerciser;
mod format;
mod growth;
#[path = "../harness/mod.rs"]
mod harness;
mod lease;
mod limits;
mod loss;
mod memory;
mod nesting;
mod plain;
mod restart;
mod snapshots;
mod standby;
mod start;
mod stop;
mod takeover;
mod tools;
mod trimming;
mod upgrade;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use device::Device;
use harness::{Cluster, PARVOL, Process, Signal, as_root, qemu_io, succeed, wait_until};
use serde_json::Value;

/// A running `parvol mount db`.
struct Mount {
    process: Process,
    point: PathBuf,
    pid_file: PathBuf,
}

impl Mount {
    fn begin(cluster: &Cluster, arguments: &str) -> Self {
        Self::begin_with(as_root(PARVOL), cluster, arguments)
    }

    /// Starts it so that it stops before it runs `tool`, until the file that this gives is removed.
    fn begin_until(tool: &str, cluster: &Cluster, arguments: &str) -> (Self, PathBuf) {
        let (tools, waiting) = (cluster.path("tools"), cluster.path("waiting"));
        let wait = format!("touch '{0}'; while [ -e '{0}' ]; do sleep 0.02; done", waiting.display());
        let note = r#"(umask 022; echo $PPID >"${0%/*}/parent")"#;
        let path = "/usr/sbin:/usr/bin:/sbin:/bin";
        fs::create_dir(&tools).unwrap();
        fs::write(
            tools.join("script"),
            format!("#!/bin/sh\n{note}\n{wait}\nPATH={path} exec {tool} \"$@\"\n"),
        )
        .unwrap();
        // A file that this process has written may still be open in a child, and could not be run.
        succeed(Command::new("install").arg(tools.join("script")).arg(tools.join(tool)));
        let mut command = as_root("env");
        command.arg(format!("PATH={}:{path}", tools.display())).arg(PARVOL);
        (Self::begin_with(command, cluster, arguments), waiting)
    }

    fn begin_with(command: Command, cluster: &Cluster, arguments: &str) -> Self {
        Self::begin_named(command, cluster, "db", arguments)
    }

    /// What follows ` -- ` in the arguments is its command: a script, whose `$0` is the mount point.
    fn begin_named(mut command: Command, cluster: &Cluster, volume: &str, arguments: &str) -> Self {
        let name = format!("mount {:08x}", rand::random::<u32>());
        let (point, pid_file) = (cluster.path(&name), cluster.path(&format!("{name}.id")));
        // If root made it, only root could read it.
        File::create(&pid_file).unwrap();
        let (arguments, script) =
            arguments.split_once(" -- ").map_or((arguments, None), |(a, b)| (a, Some(b)));
        command.args(["mount", volume, "--driver=fuse"]).arg(&point).args(arguments.split_whitespace());
        if !arguments.contains("--config") {
            command.arg("--config").arg(cluster.path("client.toml"));
        }
        command.arg("--pid-file").arg(&pid_file);
        if let Some(script) = script {
            command.args(["--", "sh", "-c", script]).arg(&point);
        }
        Self { process: Process::spawn(&mut command, cluster.path(&format!("{name}.log"))), point, pid_file }
    }

    #[track_caller]
    fn start(cluster: &Cluster, arguments: &str) -> Self {
        let mut mount = Self::begin(cluster, arguments);
        mount.await_mount();
        mount
    }

    #[track_caller]
    fn await_mount(&mut self) {
        self.await_words("is mounted at");
        succeed(as_root("chmod").arg("777").arg(&self.point));
    }

    #[track_caller]
    fn await_words(&mut self, words: &str) {
        wait_until(words, || {
            let running = self.process.is_running();
            let said = self.process.log().contains(words);
            assert!(said || running, "it ended without saying {words}:\n{}", self.process.log());
            said
        });
    }

    fn signal(&self, signal: &str) {
        let pid = fs::read_to_string(&self.pid_file).unwrap_or_default();
        as_root("sh").args(["-c", &format!("kill -{signal} {}", pid.trim())]).status().unwrap();
    }

    /// The directory in `/proc` of its gateway, once it has one.
    fn gateway(&self) -> PathBuf {
        let mut gateway = None;
        wait_until("it has a gateway", || {
            gateway = self.child("parvol-gateway");
            gateway.is_some()
        });
        gateway.unwrap()
    }

    /// During a reload, the first that is found may be ending already.
    fn kill_gateway(&self) {
        let mut gateway = self.gateway();
        while !kill_command(&gateway).status().unwrap().success() {
            gateway = self.gateway();
        }
        wait_until("the mount has noticed", || !gateway.exists());
    }

    fn device(&self) -> Device {
        Device::held_by(&self.children())
    }

    fn children(&self) -> Vec<String> {
        let pid = fs::read_to_string(&self.pid_file).unwrap();
        let threads = fs::read_dir(format!("/proc/{}/task", pid.trim())).unwrap().flatten();
        let children: String =
            threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
        children.split_whitespace().map(String::from).collect()
    }

    fn child(&self, name: &str) -> Option<PathBuf> {
        let mut children = self.children().into_iter().map(|child| Path::new("/proc").join(child));
        children.find(|child| fs::read_to_string(child.join("comm")).is_ok_and(|comm| comm.trim() == name))
    }

    fn save(&self, name: &str, data: &[u8]) -> std::io::Result<File> {
        let mut file = File::create(self.point.join(name))?;
        file.write_all(data)?;
        file.sync_all().map(|()| file)
    }

    fn load(&self, name: &str) -> Vec<u8> {
        fs::read(self.point.join(name)).unwrap()
    }

    #[track_caller]
    fn stop(&mut self) {
        self.signal("TERM");
        self.ends(true, "");
    }

    /// Waits for it to end as expected, with nothing left mounted.
    #[track_caller]
    fn ends(&mut self, well: bool, words: &str) {
        let (status, log) = (self.process.wait(), self.process.log());
        assert_eq!(status.success(), well, "{log}");
        assert!(log.lines().last().unwrap().contains(words), "{log}");
        assert!(!self.point.exists(), "the mount point that it made is still there");
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if self.process.is_running() {
            self.signal("KILL");
        }
        as_root("umount").arg("--lazy").arg(&self.point).output().unwrap();
        // Root made it, and it would keep anyone else from deleting the cluster's directory.
        as_root("rmdir").arg(&self.point).output().unwrap();
    }
}

fn cluster() -> Cluster {
    cluster_with("")
}

fn cluster_with(options: &str) -> Cluster {
    let cluster = Cluster::start(options);
    cluster.run("volume create db --size 256M --chunk-size 64M");
    cluster
}

/// Gives the host a new credential for `db`. Returns its id, and the option that uses it.
fn issue(cluster: &Cluster, options: &str) -> (String, String) {
    let tls = cluster.path("tls").display().to_string();
    let issued =
        cluster.json(&format!("tls issue client db {options} --out {tls}/host --authority {tls}/authority"));
    let mut config: toml::Table = fs::read_to_string(cluster.path("client.toml")).unwrap().parse().unwrap();
    config["credential"] = "host".into();
    fs::write(format!("{tls}/host.toml"), config.to_string()).unwrap();
    (issued["id"].as_str().unwrap().into(), format!("--config {tls}/host.toml"))
}

fn noise() -> Vec<u8> {
    (0..1 << 20).map(|_| rand::random()).collect()
}

#[track_caller]
fn await_end(process: &Path) {
    wait_until("the process has ended", || fs::read(process.join("cmdline")).unwrap_or_default().is_empty());
}

fn signal(process: &Path, signal: &str) {
    succeed(as_root("sh").args(["-c", r#"kill -"$0" "$1""#, signal]).arg(process.file_name().unwrap()));
}

fn kill(process: &Path) {
    succeed(&mut kill_command(process));
}

fn kill_command(process: &Path) -> Command {
    let mut shell = as_root("sh");
    shell.args(["-c", r#"kill -KILL "$0""#]).arg(process.file_name().unwrap());
    shell
}

#[test]
fn only_a_blank_volume_is_formatted_and_only_when_asked() {
    let cluster = cluster();
    let with_raw = |command: &str| {
        let mut attachment = cluster.attach("db", "");
        qemu_io(&attachment.uri, &[command]);
        attachment.process.stop();
    };
    Mount::begin(&cluster, "").ends(false, "add --format");
    with_raw("write -P 7 200M 512");
    Mount::begin(&cluster, "--format").ends(false, "is not blank");
    with_raw("read -P 7 200M 512");
    with_raw("discard 0 256M");

    let (mut mount, data) = (Mount::start(&cluster, "--format"), noise());
    // Not synced: the unmount must do that.
    fs::write(mount.point.join("kept"), &data).unwrap();
    let (gateway, device) = (mount.gateway(), mount.device());
    mount.signal("INT");
    mount.ends(true, "is mounted at");
    await_end(&gateway);
    device.await_release();

    Mount::begin(&cluster, "--options nonsense").ends(false, "mount failed");
    let mut mount = Mount::start(&cluster, "--format");
    assert!(mount.load("kept") == data);
    Mount::begin(&cluster, "").ends(false, "--force");
    succeed(as_root("umount").arg(&mount.point));
    mount.ends(true, "is mounted at");
}

#[test]
fn a_busy_mount_is_served_until_it_is_free_and_through_a_stall() {
    let (cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    let open = mount.save("open", b"").unwrap();
    mount.signal("HUP");
    mount.signal("TERM");
    mount.await_words("is busy");

    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    majority(Signal::STOP);
    thread::scope(|scope| {
        let saving = scope.spawn(|| mount.save("late", &data).map(drop));
        wait_until("it reports the stall", || mount.process.log().contains("I/O is stalled"));
        assert!(!saving.is_finished());
        majority(Signal::CONT);
        saving.join().unwrap().unwrap();
    });
    drop(open);
    mount.ends(true, "");
    assert!(Mount::start(&cluster, "").load("late") == data);
}

#[test]
fn a_second_signal_ends_a_mount_that_is_busy_and_stalled() {
    let cluster = cluster();
    // The writer is this process.
    let mut mount = Mount::start(&cluster, "--format --on-fence wait");
    let (mut open, gateway, device) = (mount.save("open", b"").unwrap(), mount.gateway(), mount.device());
    for node in ["node-1", "node-2"] {
        cluster.signal(node, Signal::KILL);
    }
    let saving = thread::spawn(move || open.write_all(b"never").and_then(|()| open.sync_all()));
    mount.signal("TERM");
    // A `sync` anywhere on the machine holds the file system's lock, and the mount then says only that it is still stopping.
    mount.await_words("another signal");
    mount.signal("TERM");
    mount.ends(false, "was cut off");
    saving.join().unwrap().unwrap_err();
    await_end(&gateway);
    device.await_release();
}

#[test]
fn a_mount_that_is_taken_over_or_killed_loses_nothing_that_was_synced() {
    let (cluster, data) = (cluster(), noise());
    // The writer is this process.
    let mut first = Mount::start(&cluster, "--format --on-fence wait");
    let open = first.save("first", &data).unwrap();
    let mut second = Mount::begin(&cluster, "--force");
    first.await_words("nothing more can be read");
    first.save("refused", &data).unwrap_err();
    drop(open);
    first.ends(false, "was fenced");

    second.await_mount();
    second.save("second", &data).unwrap();
    let (gateway, device) = (second.gateway(), second.device());
    second.signal("KILL");
    second.process.wait();
    wait_until("the sentinel lets go", || {
        let umount = as_root("env").args(["LC_ALL=C", "umount"]).arg(&second.point).output().unwrap();
        let error = String::from_utf8_lossy(&umount.stderr);
        assert!(umount.status.success() || error.contains("target is busy"), "{error}");
        umount.status.success()
    });
    await_end(&gateway);
    device.await_release();

    let third = Mount::start(&cluster, "--force");
    assert!(third.load("first") == data && third.load("second") == data);
    assert!(!third.point.join("refused").exists());
}

#[test]
fn a_mount_whose_connection_is_aborted_says_so_and_releases_the_volume() {
    let (cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    mount.save("kept", &data).unwrap();
    mount.device().abort_connection();
    mount.ends(false, "lost its connection");
    assert!(cluster.json("volume show db")["owner"].is_null());
    assert!(Mount::start(&cluster, "").load("kept") == data);
}

#[test]
fn a_signal_to_all_its_processes_loses_nothing() {
    let (cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    fs::write(mount.point.join("unsynced"), &data).unwrap();
    succeed(as_root("sh").args(["-c", &format!("kill -TERM {}", mount.children().join(" "))]));
    mount.signal("TERM");
    mount.ends(true, "is mounted at");
    assert!(Mount::start(&cluster, "").load("unsynced") == data);
}

#[test]
fn an_unmount_whose_writes_fail_is_a_failure() {
    let cluster = cluster();
    let (mut mount, waiting) = Mount::begin_until("umount", &cluster, "--format");
    mount.await_words("is mounted at");
    succeed(as_root("touch").arg(mount.point.join("unsynced")));
    mount.signal("TERM");
    wait_until("it unmounts", || waiting.exists());
    mount.device().abort_connection();
    fs::remove_file(waiting).unwrap();
    mount.ends(false, "kept only what had been synced");
}

#[test]
fn a_device_that_cannot_be_read_is_not_called_unformatted() {
    let cluster = cluster();
    let (mut mount, waiting) = Mount::begin_until("blkid", &cluster, "");
    wait_until("it probes", || waiting.exists());
    mount.device().abort_connection();
    fs::remove_file(waiting).unwrap();
    mount.ends(false, "cannot read the volume");
}

#[test]
fn a_mount_that_is_killed_before_it_has_mounted_leaves_no_device_and_no_directory() {
    let cluster = cluster();
    let (mut mount, waiting) = Mount::begin_until("blkid", &cluster, "");
    wait_until("it probes", || waiting.exists());
    let (gateway, device) = (mount.gateway(), mount.device());
    let words: String = mount
        .children()
        .iter()
        .flat_map(|child| fs::read_to_string(format!("/proc/{child}/cmdline")))
        .collect();
    let directory = Path::new(words.split('\0').find(|word| word.starts_with("/run/")).unwrap());
    mount.signal("KILL");
    mount.process.wait();
    fs::remove_file(waiting).unwrap();
    wait_until("its directory has gone", || !directory.exists());
    await_end(&gateway);
    device.await_release();
}

#[test]
fn a_container_that_uses_a_copy_of_the_mount_keeps_it_until_it_is_done() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format");
    let script =
        r#"exec 3>"$0/open"; echo ready; until [ -e "$1" ]; do sleep 0.02; done; echo late >"$0/late""#;
    let mut unshare = as_root("unshare");
    unshare.args(["--mount", "--propagation=private", "sh", "-c", script]).arg(&mount.point);
    let mut container = Process::spawn(unshare.arg(cluster.path("go")), cluster.path("container.log"));
    wait_until("it has a file open", || container.log().contains("ready"));
    mount.signal("TERM");
    mount.await_words("is busy");
    File::create(cluster.path("go")).unwrap();
    assert!(container.wait().success(), "{}", container.log());
    mount.ends(true, "");
    assert_eq!(Mount::start(&cluster, "").load("late"), b"late\n");
}

/// The writer has far more to write than the cluster can hold, and syncs nothing.
#[test]
fn a_mount_that_filled_the_cluster_is_freed_by_releasing_the_reserve() {
    let (cluster, data) = (Cluster::start("--node-capacity 256M"), noise());
    cluster.run("volume create db --size 2G");
    let mut mount = Mount::start(&cluster, "--format");
    mount.save("kept", &data).unwrap();
    let all_nodes = |field: &str, value: Value| {
        cluster.json("node list").as_array().unwrap().iter().all(|node| node[field] == value)
    };
    // These are not `Process`es: after a failure they would not end until the mount has been killed.
    let finish = |command: &mut Command| {
        let mut child = command.spawn().unwrap();
        wait_until(&format!("{command:?} ends"), || child.try_wait().unwrap().is_some());
        assert!(child.wait().unwrap().success());
    };
    // The second time shows that the reserve has come back.
    for _ in 0..2 {
        let (junk, stalls) =
            (mount.point.join("junk"), mount.process.log().matches("I/O is stalled").count());
        let mut dd = Command::new("dd");
        dd.args(["if=/dev/urandom", "bs=1M", "count=1500"]).arg(format!("of={}", junk.display()));
        let mut writer = dd.spawn().unwrap();
        wait_until("the writes stall", || {
            mount.process.log().matches("I/O is stalled").count() > stalls && all_nodes("full", true.into())
        });

        writer.kill().unwrap();
        cluster.run("node reserve release");
        assert!(all_nodes("reserve", "released".into()));
        finish(Command::new("rm").arg(&junk));
        finish(Command::new("sync").arg("-f").arg(&mount.point));
        finish(as_root("fstrim").arg(&mount.point));
        writer.wait().unwrap();
        wait_until("the reserves are held again", || all_nodes("reserve", "held".into()));
        mount.save("later", &data).unwrap();
    }
    mount.signal("TERM");
    mount.ends(true, "");
    let mount = Mount::start(&cluster, "");
    assert!(mount.load("kept") == data && mount.load("later") == data);
    cluster.wait_healthy();
    cluster.run("volume verify db");
}
