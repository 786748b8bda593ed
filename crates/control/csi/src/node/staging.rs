//! Starts and stops a volume's `parvol mount`. It never uses `--force`: only the controller takes a volume from a node.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use bpfman_csi::v1::*;
use parvol_mount::Cgroup;

use super::publications::unless_gone;
use super::{Node, POLL, wait};
use crate::capability::Usage;
use crate::cluster::{KEY, KEY_OPTION};
use crate::grpc::{Code, require};
use crate::holder::{Mount, Request};

/// A directory that the mount makes itself. It can then remove the copies that other containers have of it.
pub fn mount_point(staging: &str) -> PathBuf {
    Path::new(staging).join("fs")
}

pub fn top_cgroup() -> Result<PathBuf> {
    Ok(Cgroup::at(Path::new("/")).context("a lost volume could not stop its pods")?.path().into())
}

/// It stays empty. A mount that began with no cgroup could not be taken from a node that died before a pod had used it.
fn first_cgroup(volume: &str) -> Result<PathBuf> {
    Ok(top_cgroup()?.join(format!("parvol-csi-{volume}")))
}

impl Node {
    pub(super) fn stage(&self, request: &NodeStageVolumeRequest) -> Result<NodeStageVolumeResponse> {
        let (volume, staging) = (&request.volume_id, &request.staging_target_path);
        require(&[("volume id", volume), ("staging path", staging)])?;
        let usage = Usage::of(request.volume_capability.as_ref())?;
        let _lock = self.lock(volume)?;
        self.ensure_mounted(volume, &mount_point(staging), &usage, &request.secrets)?;
        Ok(NodeStageVolumeResponse {})
    }

    pub(super) fn unstage(&self, request: &NodeUnstageVolumeRequest) -> Result<NodeUnstageVolumeResponse> {
        let (volume, staging) = (&request.volume_id, &request.staging_target_path);
        require(&[("volume id", volume), ("staging path", staging)])?;
        let _lock = self.lock(volume)?;
        self.holder.ask(&Request::Stop { volume: volume.clone() })?;
        if wait(|| Ok(self.running_mount(volume)?.is_none().then_some(())))?.is_none() {
            return Err(self.still(volume, "stopping"));
        }
        clear(&mount_point(staging))?;
        fs::remove_dir(first_cgroup(volume)?).ok();
        Ok(NodeUnstageVolumeResponse {})
    }

    fn latest_mount(&self, volume: &str) -> Result<Option<Mount>> {
        Ok(self.holder.ask(&Request::List)?.and_then(|mut all| all.remove(volume)))
    }

    pub(super) fn running_mount(&self, volume: &str) -> Result<Option<Mount>> {
        Ok(self.latest_mount(volume)?.filter(|it| !it.has_ended))
    }

    pub(super) fn ensure_mounted(
        &self,
        volume: &str,
        point: &Path,
        usage: &Usage,
        secrets: &HashMap<String, String>,
    ) -> Result<()> {
        match self.running_mount(volume)? {
            Some(mount) if mount.is_stopping => return Err(self.still(volume, "stopping")),
            Some(_) => {}
            None => self.start_mount(volume, point, usage, secrets.get(KEY).cloned())?,
        }
        let mount = || self.latest_mount(volume)?.context("this node's holder has ended; see its log");
        match wait(|| Ok(Some(mount()?).filter(|it| it.is_mounted || it.has_ended)))? {
            None => Err(self.still(volume, "starting")),
            Some(Mount { killed_by: Some(signal), .. }) => {
                bail!("the mount of {volume} was killed by signal {signal}, and will be started again")
            }
            Some(it) if it.has_ended => {
                // The end of its log may still be in the pipe.
                std::thread::sleep(POLL);
                bail!("cannot mount {volume}: {}", mount()?.last_words)
            }
            Some(_) => Ok(()),
        }
    }

    fn start_mount(&self, volume: &str, point: &Path, usage: &Usage, key: Option<String>) -> Result<()> {
        // With a new mount, nobody would see that those pods have a dead one.
        for publication in self.publications.of(volume)? {
            if parvol_mount::FileSystemId::at(&publication.target)?.is_some() {
                let why = format!(
                    "the mount of {volume} has died, and starts again once the pods that used it are deleted"
                );
                return Err(Code::Unavailable.because(why));
            }
            self.publications.remove(&publication.target)?;
        }
        clear(point)?;
        let cgroup = first_cgroup(volume)?;
        fs::create_dir_all(&cgroup)?;
        let mut arguments = vec![
            "mount".into(),
            volume.into(),
            point.display().to_string(),
            "--resume".into(),
            "--format".into(),
            format!("--fs-type={}", usage.fs_type),
            format!("--cgroup={}", cgroup.display()),
            format!("--config={}", self.cluster.config.display()),
        ];
        arguments.extend(
            (!usage.mount_options.is_empty()).then(|| format!("--options={}", usage.mount_options.join(","))),
        );
        arguments.extend(key.is_some().then(|| KEY_OPTION.into()));
        let started = self.holder.ask(&Request::Start { volume: volume.into(), arguments, key })?;
        started
            .map(drop)
            .ok_or_else(|| Code::Unavailable.because("this node's holder is not running; see its pod"))
    }

    fn still(&self, volume: &str, doing: &str) -> anyhow::Error {
        let words = self.latest_mount(volume).ok().flatten().unwrap_or_default().last_words;
        Code::Unavailable.because(format!("the mount of {volume} is still {doing}; its log ends: {words}"))
    }
}

/// Removes what a dead mount has left. A directory with files in it stays, and is an error.
fn clear(point: &Path) -> Result<()> {
    parvol_mount::clear_dead_mount(point)?;
    unless_gone(fs::remove_dir(point)).map(drop).with_context(|| format!("cannot remove {}", point.display()))
}
