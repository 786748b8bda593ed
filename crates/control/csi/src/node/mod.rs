//! CSI's Node service. The [holder](crate::holder) has the mounts, so this process may end at any time.

mod publications;
mod publishing;
mod staging;
mod watchdog;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use bpfman_csi::v1::node_service_capability::{Rpc, Type, rpc};
use bpfman_csi::v1::volume_usage::Unit;
use bpfman_csi::v1::*;
use parvol_mount::FileSystemId;
use parvol_tls::Role;

use self::publications::Publications;
use crate::cluster::Cluster;
use crate::grpc::{Call, Code, Service, require};
use crate::holder::Paths;
use crate::locks::{Lock, Locks};

const CAPABILITIES: [rpc::Type; 4] = [
    rpc::Type::StageUnstageVolume,
    rpc::Type::GetVolumeStats,
    rpc::Type::ExpandVolume,
    rpc::Type::SingleNodeMultiWriter,
];
/// How long a call waits before it says what for. The kubelet then repeats it.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

pub struct Node {
    name: String,
    cluster: Cluster,
    holder: Paths,
    publications: Publications,
    locks: Locks,
}

impl Service for Arc<Node> {
    fn handle(&self, call: &Call) -> Result<Vec<u8>> {
        match call.method {
            "Node/NodeGetCapabilities" => call.answer(|NodeGetCapabilitiesRequest {}| {
                let wrap = |it: rpc::Type| NodeServiceCapability {
                    r#type: Some(Type::Rpc(Rpc { r#type: it.into() })),
                };
                Ok(NodeGetCapabilitiesResponse { capabilities: CAPABILITIES.map(wrap).into() })
            }),
            "Node/NodeGetInfo" => call.answer(|NodeGetInfoRequest {}| {
                Ok(NodeGetInfoResponse { node_id: self.name.clone(), ..Default::default() })
            }),
            "Node/NodeStageVolume" => call.answer(|it| self.stage(&it)),
            "Node/NodeUnstageVolume" => call.answer(|it| self.unstage(&it)),
            "Node/NodePublishVolume" => call.answer(|it| self.publish(&it)),
            "Node/NodeUnpublishVolume" => call.answer(|it| self.unpublish(&it)),
            "Node/NodeGetVolumeStats" => call.answer(|it| statistics(&it)),
            "Node/NodeExpandVolume" => call.answer(|it| self.expand(&it)),
            _ => crate::identity::handle(call),
        }
    }
}

impl Node {
    pub fn start(name: String, cluster: Cluster, holder: Paths) -> Result<Arc<Self>> {
        ensure!(
            cluster.managers.credential().is_none_or(|it| it.role() == Some(Role::Host(name.clone()))),
            "this node's credential was issued to someone else; make one with `parvol tls issue host {name}`"
        );
        install(&env::current_exe()?.with_file_name("parvol"), &holder.program)
            .context("cannot install parvol on the host")?;
        let publications = Publications(holder.runtime.join("published"));
        let node = Arc::new(Self { name, cluster, holder, publications, locks: Locks::default() });
        let watched = node.clone();
        thread::spawn(move || watched.watch());
        Ok(node)
    }

    /// The id becomes part of paths and commands, so it is checked first.
    fn lock(&self, volume: &str) -> Result<Lock> {
        parvol_api::check_name(volume)
            .map_err(|_| Code::NotFound.because(format!("no volume has the name {volume:?}")))?;
        self.locks.take(volume)
    }

    /// The mount grows the file system by itself, but tells only its log of a failure.
    fn expand(&self, request: &NodeExpandVolumeRequest) -> Result<NodeExpandVolumeResponse> {
        let mounted = file_system(&request.volume_id, &request.volume_path)?;
        let _lock = self.lock(&request.volume_id)?;
        let wanted = request.capacity_range.as_ref().map_or(0, |it| it.required_bytes);
        let sectors =
            Path::new("/sys/block").join(mounted.device().file_name().unwrap_or_default()).join("size");
        let size = wait(|| {
            Ok(Some(fs::read_to_string(&sectors)?.trim().parse::<i64>()? * 512).filter(|&it| it >= wanted))
        })?;
        let stuck = || {
            Code::Unavailable
                .because("the device has not grown with its volume; see the log of this node's holder")
        };
        let capacity_bytes = size.ok_or_else(stuck)?;
        let point = self.publications.of(&request.volume_id)?.pop().map_or(mounted.point, |it| it.source);
        parvol_mount::grow_mounted(&point).context("the volume has grown, but its file system has not")?;
        Ok(NodeExpandVolumeResponse { capacity_bytes })
    }
}

/// Gives the first value that `look` finds, or none after [`PATIENCE`].
fn wait<T>(mut look: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match look()? {
            None if Instant::now() < deadline => thread::sleep(POLL),
            found => return Ok(found),
        }
    }
}

/// The holder replaces its mounts' gateways when the file changes.
fn install(own: &Path, installed: &Path) -> Result<()> {
    if fs::read(installed).ok() != Some(fs::read(own)?) {
        let draft = installed.with_extension("draft");
        fs::copy(own, &draft)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, installed)?;
    }
    Ok(())
}

fn file_system(volume: &str, path: &str) -> Result<FileSystemId> {
    require(&[("volume id", volume), ("volume path", path)])?;
    FileSystemId::at(&PathBuf::from(path))?
        .ok_or_else(|| Code::NotFound.because(format!("no volume is mounted at {path}")))
}

fn statistics(request: &NodeGetVolumeStatsRequest) -> Result<NodeGetVolumeStatsResponse> {
    let it = rustix::fs::statvfs(file_system(&request.volume_id, &request.volume_path)?.point)?;
    let usage = |unit: Unit, [total, free, available]: [u64; 3], scale| VolumeUsage {
        unit: unit.into(),
        total: (total * scale) as i64,
        used: (total.saturating_sub(free) * scale) as i64,
        available: (available * scale) as i64,
    };
    let bytes = usage(Unit::Bytes, [it.f_blocks, it.f_bfree, it.f_bavail], it.f_frsize);
    let inodes = usage(Unit::Inodes, [it.f_files, it.f_ffree, it.f_favail], 1);
    Ok(NodeGetVolumeStatsResponse { usage: vec![bytes, inodes], volume_condition: None })
}
