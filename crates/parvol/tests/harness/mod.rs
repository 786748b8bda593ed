//! A real cluster for a test: `parvol dev` in a directory of its own. Dropping it, also in a panic,
//! kills every process by its id and deletes the directory.

#![allow(dead_code, unused_imports, reason = "each test file uses a part")]

pub mod etcd_quota;

use std::fs;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};
use std::thread;
use std::time::Duration;

pub use parvol_testbed::ports::{self, free_port};
use parvol_testbed::{DevDir, memory_dir, wait_within};
pub use parvol_testbed::{Etcd, TEST_TIMEOUT as LIMIT};
pub use rustix::process::Signal;
use rustix::process::kill_process;
use serde_json::Value;
use tempfile::TempDir;

pub const PARVOL: &str = env!("CARGO_BIN_EXE_parvol");

/// How long a test watches something that must not be served. An election and an owner's vouch take under half of it.
const STALL: Duration = Duration::from_secs(5);

/// Waits for a condition.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    wait_within(LIMIT, what, || Ok(condition())).unwrap();
}

/// The program of an earlier release. `make crates` builds it beforehand.
pub fn release(version: &str) -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    succeed(Command::new(root.join("scripts/build-version")).arg(version));
    root.join(format!("target/versions/parvol-{version}"))
}

/// Runs a program that must succeed, and gives what it printed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } =
        command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}{stderr}");
    parvol_testbed::note_seen(format!("{stdout}{stderr}"));
    stdout.into_owned()
}

/// A program that needs root, or sudo without a password.
pub fn as_root(program: &str) -> Command {
    let mut command = Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" });
    command.arg(program);
    command
}

/// Runs qemu-io's commands, such as `write -P 7 0 4k`, which must all succeed.
#[track_caller]
pub fn qemu_io(uri: &str, commands: &[&str]) {
    succeed(&mut qemu_io_command(uri, commands));
}

/// Gives whether they all did.
pub fn try_qemu_io(uri: &str, commands: &[&str]) -> bool {
    qemu_io_command(uri, commands).output().unwrap().status.success()
}

fn qemu_io_command(uri: &str, commands: &[&str]) -> Command {
    let mut command = Command::new("timeout");
    command.args([&LIMIT.as_secs().to_string(), "qemu-io", "-f", "raw", uri]);
    command.args(commands.iter().flat_map(|each| ["-c", each]));
    command
}

/// The testbed's process, with a panic in place of each error.
pub struct Process(parvol_testbed::Process);

impl Process {
    #[track_caller]
    pub fn spawn(command: &mut Command, log: PathBuf) -> Self {
        Self(parvol_testbed::Process::spawn(command, &log).unwrap())
    }

    #[track_caller]
    pub fn signal(&mut self, signal: Signal) {
        self.0.signal(signal).unwrap();
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        self.0.wait().unwrap()
    }

    #[track_caller]
    pub fn stop(&mut self) {
        self.0.stop(Signal::TERM).unwrap();
    }

    #[track_caller]
    pub fn assert_succeeds(&mut self) {
        assert!(self.wait().success(), "{}", self.log());
    }
}

impl Deref for Process {
    type Target = parvol_testbed::Process;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// A running `parvol attach`.
pub struct Attachment {
    pub process: Process,
    pub socket: PathBuf,
    /// For fio, qemu and libnbd.
    pub uri: String,
}

impl Attachment {
    pub fn is_ready(&self) -> bool {
        UnixStream::connect(&self.socket).is_ok()
    }

    #[track_caller]
    pub fn wait_ready(&mut self) {
        wait_until("the socket accepts", || {
            assert!(self.process.is_running(), "attach ended:\n{}", self.process.log());
            self.is_ready()
        });
    }
}

pub struct Cluster {
    dev_dir: DevDir,
    dev: Option<Process>,
    restarted: Vec<Process>,
    /// `parvol dev` holds its ports only during its first run.
    kept_ports: Vec<OwnedFd>,
    dir: TempDir,
    /// For Unix sockets, whose paths must be short.
    memory: TempDir,
}

impl Deref for Cluster {
    type Target = DevDir;

    fn deref(&self) -> &DevDir {
        &self.dev_dir
    }
}

impl Cluster {
    /// Starts `parvol dev` with these further arguments and its stores in memory, and waits until it is ready.
    pub fn start(arguments: &str) -> Self {
        Self::start_in(memory_dir("cluster").unwrap(), PARVOL.as_ref(), arguments)
    }

    /// One that the last release has made, and that is still at that release's level.
    pub fn before_the_raise() -> Self {
        let mut cluster = Self::of_the_last_release();
        cluster.stop();
        cluster.dev_dir = DevDir::new(PARVOL, cluster.dir.path());
        cluster.start_again("");
        cluster
    }

    /// The same on a real file system, for a test whose subject is the disk.
    pub fn start_on_disk(arguments: &str) -> Self {
        // Not in /tmp, which may be in memory.
        Self::start_in(
            TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap(),
            PARVOL.as_ref(),
            arguments,
        )
    }

    /// One whose servers and commands are all those of the last release.
    pub fn of_the_last_release() -> Self {
        Self::start_in(memory_dir("cluster").unwrap(), &release("0.4.0"), "")
    }

    fn start_in(dir: TempDir, program: &Path, arguments: &str) -> Self {
        let (dev_dir, memory) = (DevDir::new(program, dir.path()), memory_dir("test").unwrap());
        let mut cluster =
            Self { dev_dir, dev: None, restarted: Vec::new(), kept_ports: Vec::new(), dir, memory };
        cluster.start_again(arguments);
        cluster
    }

    /// Starts one with the volume `db` of 320 MiB, which holds an empty file system.
    pub fn with_file_system(kind: &str) -> Self {
        let cluster = Self::start("");
        cluster.run("volume create db --size 320M --chunk-size 64M");
        let (mut attachment, image) = (cluster.attach("db", ""), cluster.path("image"));
        fs::File::create(&image).unwrap().set_len(320 << 20).unwrap();
        succeed(Command::new(format!("/sbin/mkfs.{kind}")).arg("-q").arg(&image));
        let mut copy = Command::new("qemu-img");
        succeed(copy.args(["convert", "-n", "-f", "raw", "-O", "raw"]).arg(&image).arg(&attachment.uri));
        attachment.process.stop();
        cluster
    }

    /// Starts one node of each of these capacities.
    pub fn with_capacities(capacities_mib: &[u64]) -> Self {
        let least = capacities_mib.iter().min().unwrap();
        let mut cluster = Self::start(&format!("--nodes {} --node-capacity {least}M", capacities_mib.len()));
        cluster.stop();
        for (id, capacity) in (1..).zip(capacities_mib) {
            let path = cluster.path(&format!("node-{id}.toml"));
            let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            config["capacity"] = format!("{capacity}M").into();
            fs::write(path, config.to_string()).unwrap();
        }
        cluster.start_again("");
        wait_until("the nodes have their capacities", || {
            let nodes = cluster.json("node list");
            capacities_mib
                .iter()
                .enumerate()
                .all(|(at, capacity)| nodes[at]["capacity_bytes"] == capacity << 20)
        });
        cluster
    }

    /// Runs `parvol dev` on the same directory, after [`Self::stop`] or [`Self::kill_all`].
    pub fn start_again(&mut self, arguments: &str) {
        let dev = self.start_all(parvol_testbed::Process::spawn, arguments, &self.path("dev.log"));
        self.dev = Some(Process(dev.unwrap()));
    }

    /// Stops the cluster as an operator would.
    pub fn stop(&mut self) {
        self.stop_with(Signal::TERM);
    }

    pub fn stop_with(&mut self, signal: Signal) {
        self.dev.take().expect("it is running").0.stop(signal).unwrap();
        self.keep_ports();
    }

    /// Kills every node and manager, and `parvol dev`.
    pub fn kill_all(&mut self) {
        self.dev = None;
        let names = self.files("pid");
        let names: Vec<_> = names.iter().map(|path| path.file_stem().unwrap().to_str().unwrap()).collect();
        for pid in names.iter().filter_map(|name| self.pid(name)) {
            kill_process(pid, Signal::KILL).ok();
        }
        self.restarted.clear();
        wait_until("every process has gone", || names.iter().all(|name| self.pid(name).is_none()));
        self.keep_ports();
    }

    fn keep_ports(&mut self) {
        self.kept_ports.extend(self.addresses().into_iter().filter_map(ports::keep));
    }

    /// Where the nodes and managers listen.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let read = |path: PathBuf| fs::read_to_string(path).ok()?.parse::<toml::Table>().ok();
        let with_disks = |config: toml::Table| {
            let disks = config.get("disk").and_then(|disks| disks.as_array().cloned());
            [config.into()].into_iter().chain(disks.unwrap_or_default())
        };
        let listeners = self.files("toml").into_iter().filter_map(read).flat_map(with_disks);
        listeners.filter_map(|it: toml::Value| it.get("listen")?.as_str()?.parse().ok()).collect()
    }

    /// Runs a command that must succeed, and gives what it printed.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        succeed(&mut self.command(arguments))
    }

    /// Runs a command that must fail with one line, and gives that.
    #[track_caller]
    pub fn fail(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success(), "`parvol {arguments}` succeeded");
        assert_eq!(complaint.lines().count(), 1, "`parvol {arguments}` said: {complaint}");
        complaint
    }

    #[track_caller]
    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --json"))).unwrap()
    }

    /// A client of the API, which tries each call once.
    pub fn api(&self) -> parvol_api::remote::Managers {
        let config: toml::Table = fs::read_to_string(self.path("client.toml")).unwrap().parse().unwrap();
        parvol_api::remote::Managers::new(config["managers"].clone().try_into().unwrap())
    }

    /// Waits until every chunk has three replicas in sync and none is moving.
    #[track_caller]
    pub fn wait_healthy(&self) {
        self.wait_for_status("the cluster is healthy", |s| s["health"] == "ok" && s["chunks"]["moving"] == 0);
    }

    /// Gives the port on which a node will serve its metrics from its next start.
    pub fn configure_metrics(&self, name: &str) -> u16 {
        let (config, port) = (self.path(&format!("{name}.toml")), free_port());
        let text = format!("metrics = '127.0.0.1:{port}'\n{}", fs::read_to_string(&config).unwrap());
        fs::write(&config, text).unwrap();
        port
    }

    #[track_caller]
    pub fn wait_for_status(&self, what: &str, condition: impl Fn(&Value) -> bool) {
        wait_until(what, || condition(&self.json("status")));
    }

    /// The node that leads a volume's first chunk. During a hand-over the manager knows of none for a moment.
    #[track_caller]
    pub fn first_leader(&self, volume: &str) -> u64 {
        let mut leader = None;
        wait_until("the chunk has a leader", || {
            leader = self.json(&format!("volume show {volume}"))["chunks"][0]["leader"].as_u64();
            leader.is_some()
        });
        leader.unwrap()
    }

    /// Runs `parvol attach VOLUME ARGUMENTS` on a new socket, and waits until it accepts.
    #[track_caller]
    pub fn attach(&self, volume: &str, arguments: &str) -> Attachment {
        let mut attachment = self.begin_attach(volume, arguments);
        attachment.wait_ready();
        attachment
    }

    /// The same without waiting.
    pub fn begin_attach(&self, volume: &str, arguments: &str) -> Attachment {
        let name = format!("{volume}-{:08x}", rand::random::<u32>());
        let socket = self.memory.path().join(&name);
        let mut command = self.command(&format!("attach {volume} {arguments}"));
        let process =
            Process::spawn(command.arg("--socket").arg(&socket), self.path(&format!("attach-{name}.log")));
        Attachment { process, uri: format!("nbd+unix:///{volume}?socket={}", socket.display()), socket }
    }

    /// Starts a command of qemu-io, and checks that it gets no answer, whether right, wrong or an error.
    #[track_caller]
    pub fn stalled_io(&self, attachment: &Attachment, command: &str) -> Process {
        let mut qemu_io = Command::new("qemu-io");
        qemu_io.args(["-f", "raw", &attachment.uri, "-c", command]);
        let mut io = Process::spawn(&mut qemu_io, self.path("stalled-io.log"));
        thread::sleep(STALL);
        assert!(io.is_running(), "`{command}` was answered:\n{}", io.log());
        io
    }

    /// Waits until `status` says that so many chunks wait for the node, and what to do about it.
    #[track_caller]
    pub fn wait_until_awaited(&self, node: u32, chunks: u64) {
        self.wait_for_status(&format!("the chunks wait for node {node}"), |status| {
            let advice = format!("start node {node}, or run `parvol node trust --without {node}`");
            status["health"] == "unavailable"
                && status["waiting"][0]["chunks"] == chunks
                && status["problems"].to_string().contains(&advice)
        });
    }

    /// Signals `node-ID` or `manager`. After a signal that ends it, waits until it has gone.
    #[track_caller]
    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(self.pid(name).unwrap_or_else(|| panic!("{name} is not running")), signal).unwrap();
        if [Signal::KILL, Signal::TERM].contains(&signal) {
            wait_until("the process has gone", || self.pid(name).is_none());
        }
    }

    /// Starts `node-ID` or `manager` again, as an operator would.
    pub fn restart(&mut self, name: &str) {
        let process =
            self.start_one(parvol_testbed::Process::spawn, name, &self.path(&format!("{name}.log")));
        self.restarted.push(Process(process.unwrap()));
    }

    fn files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.dir.path()).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|e| e == extension)).collect();
        paths.sort();
        paths
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            let status = self.command("status").output().map(|output| output.stdout).unwrap_or_default();
            eprintln!("--- status\n{}", String::from_utf8_lossy(&status));
            self.files("log").iter().for_each(|log| print_tail(log));
        }
        self.kill_all();
    }
}

fn print_tail(log: &Path) {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(25)..].join("\n"));
}

/// Waits until a node's page of metrics says that all its replicas may vote.
pub fn wait_until_readmitted(mut metrics: impl FnMut() -> String) {
    wait_until("it may vote again", || {
        metrics().lines().any(|line| line.starts_with("parvol_node_suspects") && line.ends_with(" 0.0"))
    });
}
