//! An unpacked image, and today's program running on it.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use parvol_api::https;
use parvol_api::remote::Managers;
use parvol_testbed::{DevDir, Etcd, Process, TEST_TIMEOUT, memory_dir, run, wait_until};
use parvol_tls::Credential;
use parvol_types::VolumeId;
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::contents::{History, Write};

/// What the release reported, and what was written to it.
#[derive(Deserialize)]
pub struct Manifest {
    ip: IpAddr,
    cluster: u64,
    /// From `node list`.
    pub nodes: Vec<Value>,
    /// From `volume show`.
    volumes: Vec<Value>,
    /// The name and size of each. 0.1.0 has none.
    #[serde(default)]
    snapshots: Vec<Value>,
    deleted: Vec<VolumeId>,
    pub histories: BTreeMap<String, History>,
    /// Requests that put the metadata into an etcd, if it was in one.
    etcd: Vec<Value>,
}

pub struct Image {
    pub manifest: Manifest,
    cluster: DevDir,
    dev: Option<Process>,
    etcd: Option<Etcd>,
    /// The processes keep their addresses, as in a real upgrade. So tests of one image take turns, by this port.
    _turn: TcpListener,
    _dir: TempDir,
}

/// Runs a test on the image of this name from each release.
pub fn for_each_release(name: &str, test: impl Fn(Image) -> Result<()>) {
    let releases: Vec<_> = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/images")).unwrap().collect();
    assert!(!releases.is_empty());
    for release in releases {
        let archive = release.unwrap().path().join(format!("{name}.tar.xz"));
        println!("{}", archive.display());
        Image::unpack(&archive).and_then(&test).unwrap();
    }
}

impl Image {
    pub fn unpack(archive: &Path) -> Result<Self> {
        let dir = memory_dir("compat")?;
        run(Command::new("tar").arg("-xf").arg(archive).current_dir(&dir))?;
        let manifest: Manifest = serde_json::from_slice(&fs::read(dir.path().join("manifest.json"))?)?;
        let mut turn = None;
        wait_until("no other test uses the image's address", || {
            turn = TcpListener::bind((manifest.ip, 7099)).ok();
            Ok(turn.is_some())
        })?;
        let etcd = (!manifest.etcd.is_empty()).then(|| restore_etcd(&manifest.etcd)).transpose()?;
        let cluster = DevDir::new(std::env::current_exe()?.with_file_name("../parvol"), dir.path());
        Ok(Self { manifest, cluster, dev: None, etcd, _turn: turn.expect("it was awaited"), _dir: dir })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.cluster.path(name)
    }

    pub fn command(&self, arguments: &str) -> Command {
        self.cluster.command(arguments)
    }

    /// Runs a command in the image's directory, and gives what it printed.
    pub fn run(&self, arguments: &str) -> Result<String> {
        let mut command = self.cluster.command(arguments);
        Process::spawn(command.arg("--log=error").current_dir(self.path("")), &self.path("commands.log"))?
            .finish()
    }

    pub fn ask(&self, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(&format!("{arguments} --json"))?)?)
    }

    pub fn manager_address(&self) -> String {
        format!("{}:7000", self.manifest.ip)
    }

    /// Calls with this credential, if the cluster has any.
    pub fn managers(&self, credential: &str) -> Result<Managers> {
        let dir = self.path("tls");
        let credential = dir.exists().then(|| Credential::load(&dir.join(credential))).transpose()?;
        let managers = Managers::new(vec![self.manager_address()]);
        Ok(managers.with_credential(credential).with_retry_for(TEST_TIMEOUT))
    }

    pub fn start(&mut self) -> Result<()> {
        let arguments = self.etcd.as_ref().map(|etcd| format!("--etcd {}", etcd.urls())).unwrap_or_default();
        self.dev = Some(self.cluster.start_all(Process::start, &arguments, &self.path("dev.log"))?);
        Ok(())
    }

    pub fn start_manager(&self) -> Result<Process> {
        self.cluster.start_one(Process::spawn, "manager", &self.path("manager.log"))
    }

    /// Starts no manager, which would replace the records that the nodes hold.
    pub fn start_nodes(&self) -> Result<Vec<Process>> {
        self.start_nodes_of(&self.cluster)
    }

    /// The same with that directory's program.
    pub fn start_nodes_of(&self, cluster: &DevDir) -> Result<Vec<Process>> {
        let start = |node: &Value| {
            let name = format!("node-{}", node["id"]);
            self.allow_volatile_store(&name)?;
            cluster.start_one(Process::spawn, &name, &self.path(&format!("{name}.log")))
        };
        self.manifest.nodes.iter().map(start).collect()
    }

    /// The image is unpacked in memory. `parvol dev` allows that by itself.
    pub fn allow_volatile_store(&self, node: &str) -> Result<()> {
        const LINE: &str = "allow_volatile_store = true\n";
        let path = self.path(&format!("{node}.toml"));
        Ok(fs::write(&path, fs::read_to_string(&path)?.replace(LINE, "") + LINE)?)
    }

    /// Kills the nodes and the manager.
    pub fn crash(&mut self) {
        self.dev = None;
    }

    /// A recovery has only the nodes' records, which lack deletions and may lack a release of a volume.
    pub fn check_metadata(&self, is_original: bool) -> Result<()> {
        let Manifest { cluster, nodes, volumes, deleted, .. } = &self.manifest;
        assert_eq!(self.ask("status")?["cluster"], *cluster);
        let fields =
            ["id", "state", "address", "host", "rack", "cell", "replicas", "capacity_bytes", "reserve"];
        assert_same(&self.ask("node list")?, nodes, &fields);
        assert_same(&self.ask("volume list")?, volumes, &["name", "id", "size", "chunk_size", "epoch"]);
        for volume in volumes {
            let found = self.ask(&format!("volume show {}", name_of(volume)))?;
            assert_same(
                &found["chunks"],
                volume["chunks"].as_array().unwrap(),
                &["index", "replicas", "leaving"],
            );
        }
        if is_original {
            assert_same(&self.ask("volume list")?, volumes, &["owner"]);
            for &id in deleted {
                self.managers("admin")?
                    .delete_exactly("deleted", id, false)
                    .context("a deletion is forgotten")?;
            }
        }
        Ok(())
    }

    fn readable(&self) -> Vec<Value> {
        [&self.manifest.volumes[..], &self.manifest.snapshots].concat()
    }

    /// Their snapshots too.
    pub fn check_volumes(&mut self) -> Result<()> {
        self.readable().iter().try_for_each(|volume| self.check_volume(name_of(volume)))
    }

    /// Checks every byte, as the leaders serve it.
    pub fn check_volume(&mut self, name: &str) -> Result<()> {
        let volume = self.readable().into_iter().find(|volume| name_of(volume) == name);
        let size_bytes = volume.and_then(|volume| volume["size"].as_u64()).context("no such volume")?;
        self.attached(name, |uri, history| {
            let (mut copy, _, bytes) =
                Process::piped(Command::new("timeout").args(["300", "nbdcopy", uri, "-"]))?;
            history.check(bytes, size_bytes)?;
            copy.finish().map(drop)
        })
    }

    /// Extends that check to the followers.
    pub fn check_replicas_agree(&self) -> Result<()> {
        self.run("status --wait 80s")?;
        for volume in &self.manifest.volumes {
            self.run(&format!("volume verify {}", name_of(volume)))?;
        }
        Ok(())
    }

    pub fn write(&mut self, volume: &str, offset: u64, len: u64) -> Result<()> {
        let (write, source) = (Write { offset, len, number: u64::MAX }, self.path("source"));
        fs::write(&source, write.bytes())?;
        self.change(volume, &format!("write -s {}", source.display()), write)
    }

    pub fn trim(&mut self, volume: &str, offset: u64, len: u64) -> Result<()> {
        self.change(volume, "discard", Write { offset, len, number: 0 })
    }

    fn change(&mut self, volume: &str, verb: &str, write: Write) -> Result<()> {
        self.attached(volume, |uri, history| {
            ensure!(history.undecided.is_empty(), "the volume must be checked first");
            history.acknowledged.push(write);
            let command = format!("{verb} {} {}", write.offset, write.len);
            run(Command::new("qemu-io").args(["-f", "raw", "-c", &command, uri])).map(drop)
        })
    }

    fn attached(
        &mut self,
        volume: &str,
        action: impl FnOnce(&str, &mut History) -> Result<()>,
    ) -> Result<()> {
        let socket = self.path("volume.sock");
        let force = if volume.contains('@') { "" } else { "--force" };
        let mut command = self.cluster.command(&format!("attach {volume} {force} --socket"));
        command.arg(&socket);
        let key = self.path(&format!("tls/{}.key", volume.split_once('@').map_or(volume, |it| it.0)));
        if key.exists() {
            command.arg("--key-file").arg(key);
        }
        let mut gateway = Process::spawn(&mut command, &self.path("gateway.log"))?;
        gateway.await_that("the volume is attached", |_| socket.exists())?;
        let uri = format!("nbd+unix:///{volume}?socket={}", socket.display());
        action(&uri, self.manifest.histories.entry(volume.into()).or_default())?;
        gateway.stop(Signal::TERM).map(drop)
    }
}

fn restore_etcd(puts: &[Value]) -> Result<Etcd> {
    let (etcd, agent) = (Etcd::start(1), https::agent(None, None));
    for put in puts {
        let send = || agent.post(format!("{}/v3/kv/put", etcd.urls())).send(put.to_string());
        wait_until("etcd takes a key", || Ok(send().is_ok_and(|answer| answer.status().is_success())))?;
    }
    Ok(etcd)
}

fn name_of(volume: &Value) -> &str {
    volume["name"].as_str().expect("a volume has a name")
}

#[track_caller]
fn assert_same(found: &Value, expected: &[Value], fields: &[&str]) {
    for field in fields {
        let column =
            |rows: &[Value]| rows.iter().map(|row| row.get(field).unwrap().clone()).collect::<Vec<_>>();
        assert_eq!(column(found.as_array().unwrap()), column(expected), "{field}");
    }
}
