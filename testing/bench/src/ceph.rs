//! Ceph RBD as a peer: a monitor and three BlueStore OSDs on loopback, with three copies of one image.
//!
//! It runs from Debian's packages as `make bench` unpacks them, so no service is ever installed.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use parvol_testbed::{Process, wait_until};
use serde_json::Value;

use crate::cluster::{Cpu, cpu_seconds};

pub const OSD_DIRS: [&str; 3] = ["osd-0", "osd-1", "osd-2"];
const OSDS: u64 = OSD_DIRS.len() as u64;
/// What each OSD gets beyond the image's size, for RocksDB and for copies on write.
const SPARE_BYTES: u64 = 4 << 30;
const POOL: &str = "rbd";
const IMAGE: &str = "bench";
const TIMEOUT: Duration = Duration::from_secs(600);

pub struct Ceph {
    tools: Tools,
    // Stopped in this order, since an OSD says goodbye to the monitor.
    osds: Vec<Process>,
    _monitor: Process,
}

impl Ceph {
    pub fn disk_bytes(size_bytes: u64) -> u64 {
        OSDS * (size_bytes + SPARE_BYTES)
    }

    pub fn start(size_bytes: u64, data: &Path, scratch: PathBuf) -> Result<Self> {
        fs::create_dir_all(data.join("mon"))?;
        fs::create_dir(&scratch)?;
        let tools = Tools::find(scratch)?;
        let (id, port) = (new_uuid()?, TcpListener::bind("127.0.0.1:0")?.local_addr()?.port());
        let address = format!("[v2:127.0.0.1:{port}]");
        fs::write(tools.config(), tools.configuration(&id, &address, data))?;

        let map = tools.scratch.join("monmap");
        tools.run(&format!("monmaptool --create --fsid {id} --addv a {address} {}", map.display()))?;
        tools.run(&format!("ceph-mon --id a --mkfs --monmap {}", map.display()))?;
        let _monitor = tools.start("ceph-mon --id a --foreground", "mon")?;
        let mut ceph = Self { tools, osds: Vec::new(), _monitor };
        for (osd, dir) in (0..).zip(OSD_DIRS) {
            ceph.add_osd(osd, &data.join(dir), size_bytes + SPARE_BYTES)?;
        }
        wait_until("Ceph's OSDs are up", || ceph.is_whole())?;

        ceph.tools.run(&format!("ceph osd pool create {POOL} 128"))?;
        ceph.tools.run(&format!("rbd pool init {POOL}"))?;
        // Without an exclusive lock, which the log's job and the pages' job would keep taking from each other.
        let mebibytes = size_bytes >> 20;
        ceph.tools.run(&format!("rbd create {POOL}/{IMAGE} --size {mebibytes}M --image-feature layering"))?;
        Ok(ceph)
    }

    fn add_osd(&mut self, osd: u64, dir: &Path, bytes: u64) -> Result<()> {
        // Written once, like the local file, so that Ceph never waits for the file system to allocate.
        let mut fio = Command::new("fio");
        fio.current_dir(dir).arg(format!("--size={bytes}"));
        fio.args(["--name=block", "--filename=block", "--rw=write", "--bs=1M", "--end_fsync=1"]);
        Process::start(&mut fio, &self.tools.scratch.join("fio.out"))?.finish_within(TIMEOUT)?;

        let id = new_uuid()?;
        self.tools.run(&format!("ceph osd new {id} {osd}"))?;
        self.tools.run(&format!("ceph-osd --id {osd} --mkfs --osd-uuid {id} --no-mon-config"))?;
        self.osds
            .push(self.tools.start(&format!("ceph-osd --id {osd} --foreground"), &format!("osd-{osd}"))?);
        Ok(())
    }

    pub fn is_whole(&self) -> Result<bool> {
        let said = self.tools.run("ceph osd stat --format json")?;
        let status: Value = serde_json::from_str(&said[said.find('{').unwrap_or(0)..])?;
        Ok(status["num_up_osds"] == OSDS)
    }

    pub fn fio_arguments() -> Vec<String> {
        vec!["--ioengine=rbd".into(), format!("--pool={POOL}"), format!("--rbdname={IMAGE}")]
    }

    pub fn config(&self) -> PathBuf {
        self.tools.config()
    }

    /// A command that prints the whole image.
    pub fn reader(&self) -> Command {
        self.tools.command(&format!("rbd export --no-progress {POOL}/{IMAGE} -"))
    }

    /// In seconds. Ceph's client runs inside fio, and is not counted.
    pub fn cpu(&self) -> Result<Cpu> {
        let nodes = self.osds.iter().map(|osd| cpu_seconds(osd.pid())).sum::<Result<_>>()?;
        Ok(Cpu { nodes, gateway: None })
    }
}

/// The unpacked programs.
struct Tools {
    root: PathBuf,
    scratch: PathBuf,
}

impl Tools {
    fn find(scratch: PathBuf) -> Result<Self> {
        let root = std::env::current_exe()?.with_file_name("../debian/ceph");
        ensure!(root.exists(), "Ceph is not unpacked: run this as make bench ARGS=\"--ceph\"");
        Ok(Self { root: root.canonicalize()?, scratch })
    }

    fn libraries(&self, under: &str) -> String {
        format!("{}/{under}/{}-linux-gnu", self.root.display(), std::env::consts::ARCH)
    }

    fn config(&self) -> PathBuf {
        self.scratch.join("ceph.conf")
    }

    fn command(&self, line: &str) -> Command {
        let (program, arguments) = line.split_once(' ').unwrap_or((line, ""));
        let mut command = Command::new(self.root.join("usr/bin").join(program));
        command.args(arguments.split_whitespace()).env("CEPH_CONF", self.config());
        command.env("LD_LIBRARY_PATH", [self.libraries("usr/lib"), self.libraries("lib")].join(":"));
        command.env("PYTHONPATH", self.root.join("usr/lib/python3/dist-packages"));
        // As Debian's services have it.
        command.env("TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES", (128 << 20).to_string());
        command
    }

    fn start(&self, line: &str, name: &str) -> Result<Process> {
        Ok(Process::start(&mut self.command(line), &self.scratch.join(format!("{name}.out")))?.with_grace())
    }

    fn run(&self, line: &str) -> Result<String> {
        self.start(line, "command")?.finish_within(TIMEOUT)
    }

    fn configuration(&self, id: &str, address: &str, data: &Path) -> String {
        let libraries = self.libraries("usr/lib");
        let (data, scratch) = (data.display(), self.scratch.display());
        let silenced = ["ms", "osd", "bluestore", "bluefs", "bdev", "rocksdb"];
        let silence = silenced.map(|part| format!("debug_{part} = 0/0")).join("\n");
        format!(
            "[global]
fsid = {id}
mon_host = {address}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
mon_data = {data}/mon
osd_data = {data}/osd-$id
run_dir = {scratch}
crash_dir = {scratch}
log_file = {scratch}/$name.log
mon_cluster_log_file = {scratch}/cluster.log
admin_socket =
plugin_dir = {libraries}/ceph
erasure_code_dir = {libraries}/ceph/erasure-code
osd_class_dir = {libraries}/rados-classes
mon_data_avail_crit = 1
{silence}

# Checksums, and neither authentication nor encryption, like a volume without TLS.
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_mon_client_mode = crc
ms_mon_service_mode = crc
ms_mon_cluster_mode = crc

# Three copies on one host, and no acknowledgement from the client's memory.
osd_pool_default_size = 3
osd_crush_chooseleaf_type = 0
osd_pool_default_pg_autoscale_mode = off
rbd_cache = false

# The settings for flash, even if a virtual disk says that it rotates.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
"
        )
    }
}

fn new_uuid() -> Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/uuid")?.trim().to_owned())
}
