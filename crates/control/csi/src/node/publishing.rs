//! Gives a pod a staged volume, but only once the mount can freeze and kill that pod (C6).

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bpfman_csi::v1::*;
use parvol_mount::FileSystemId;
use rustix::mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount};

use super::publications::{Publication, unless_gone};
use super::staging::{mount_point, top_cgroup};
use super::{Node, wait};
use crate::capability::Usage;
use crate::grpc::{Code, require};
use crate::holder::Request;

/// A pod's cgroup is below the kubelet's root, `kubepods` and its class of service.
const CGROUP_DEPTH: usize = 5;

impl Node {
    pub(super) fn publish(&self, request: &NodePublishVolumeRequest) -> Result<NodePublishVolumeResponse> {
        let (volume, staging, target) =
            (&request.volume_id, &request.staging_target_path, Path::new(&request.target_path));
        require(&[("volume id", volume), ("target path", &request.target_path), ("staging path", staging)])?;
        let (usage, source) = (Usage::of(request.volume_capability.as_ref())?, mount_point(staging));
        let _lock = self.lock(volume)?;
        if usage.is_for_one_pod && self.publications.of(volume)?.iter().any(|it| it.target != target) {
            return Err(Code::FailedPrecondition
                .because(format!("{volume} is ReadWriteOncePod, and another pod has it")));
        }
        // The kubelet does not stage again what it has staged, even if that mount has died.
        self.ensure_mounted(volume, &source, &usage, &request.secrets)?;

        let (top, pod) = (top_cgroup()?, pod_of(target)?);
        // The kubelet makes it at about the same time.
        let cgroup = wait(|| Ok(find_cgroup(&top, pod, CGROUP_DEPTH)))?.ok_or_else(|| {
            Code::FailedPrecondition.because(
                "the pod has no cgroup of version 2, so a lost volume could not stop it; run the kubelet on cgroup v2",
            )
        })?;
        self.holder
            .ask(&change_cgroups("add", &source, &cgroup))?
            .context("this node's holder has ended; see its log")?;
        self.publications.add(&Publication {
            volume: volume.clone(),
            source: source.clone(),
            target: target.into(),
            cgroup,
        })?;

        if FileSystemId::at(target)?.is_none() {
            fs::create_dir_all(target)?;
            mount_bind(&source, target)?;
            if FileSystemId::at(target)?.is_none() {
                unmount(target, UnmountFlags::empty())?;
                return Err(Code::Unavailable.because(format!(
                    "{volume} was unmounted meanwhile; see the log of this node's holder"
                )));
            }
        }
        if request.readonly {
            mount_remount(target, MountFlags::BIND | MountFlags::RDONLY, "")?;
        }
        Ok(NodePublishVolumeResponse {})
    }

    pub(super) fn unpublish(
        &self,
        request: &NodeUnpublishVolumeRequest,
    ) -> Result<NodeUnpublishVolumeResponse> {
        require(&[("volume id", &request.volume_id), ("target path", &request.target_path)])?;
        let (_lock, target) = (self.lock(&request.volume_id)?, Path::new(&request.target_path));
        while FileSystemId::at(target)?.is_some() {
            unmount(target, UnmountFlags::empty())
                .with_context(|| format!("cannot unmount {}", target.display()))?;
        }
        unless_gone(fs::remove_dir(target)).with_context(|| format!("cannot remove {}", target.display()))?;
        for Publication { source, cgroup, .. } in
            self.publications.of(&request.volume_id)?.iter().filter(|it| it.target == target)
        {
            // It is refused while the pod has processes, as when it has the volume twice. That costs the mount only one more.
            self.holder.ask(&change_cgroups("remove", source, cgroup)).ok();
        }
        self.publications.remove(target)?;
        Ok(NodeUnpublishVolumeResponse {})
    }
}

fn change_cgroups(verb: &str, point: &Path, cgroup: &Path) -> Request {
    Request::Run {
        arguments: vec![
            "cgroup".into(),
            verb.into(),
            point.display().to_string(),
            cgroup.display().to_string(),
        ],
    }
}

/// The pod's UID, from `KUBELET/pods/UID/volumes/...`.
fn pod_of(target: &Path) -> Result<&str> {
    let parts = Vec::from_iter(target.iter().filter_map(|it| it.to_str()));
    let found = parts.windows(3).rfind(|it| it[0] == "pods" && it[2] == "volumes").map(|it| it[1]);
    found.ok_or_else(|| {
        Code::InvalidArgument.because(format!("{} is not in the directory of a pod", target.display()))
    })
}

/// It is named in one way by the kubelet's `cgroupfs` driver, and in another by its `systemd` driver.
fn find_cgroup(parent: &Path, pod: &str, depth: usize) -> Option<PathBuf> {
    let (plain, slice) = (format!("pod{pod}"), format!("-pod{}.slice", pod.replace('-', "_")));
    let children =
        fs::read_dir(parent).ok()?.flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    let children = Vec::from_iter(children.map(|it| it.path()));
    let is_pods = |it: &&PathBuf| it.ends_with(&plain) || it.to_string_lossy().ends_with(&slice);
    let below = || children.iter().filter(|_| depth > 1).find_map(|child| find_cgroup(child, pod, depth - 1));
    children.iter().find(is_pods).cloned().or_else(below)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pods_cgroup_is_found_under_either_driver_of_the_kubelet() {
        let pod =
            pod_of(Path::new("/var/lib/kubelet/pods/12-ab/volumes/kubernetes.io~csi/pods/mount")).unwrap();
        assert_eq!(pod, "12-ab");
        assert!(pod_of(Path::new("/tmp/target")).is_err());
        for path in [
            "kubepods/burstable/pod12-ab",
            "kubepods.slice/kubepods-pod12_ab.slice",
            "kubelet.slice/kubelet-kubepods.slice/kubelet-kubepods-besteffort.slice/kubelet-kubepods-besteffort-pod12_ab.slice",
        ] {
            let top = tempfile::tempdir().unwrap();
            fs::create_dir_all(top.path().join("kubepods/pod12-abc")).unwrap();
            assert_eq!(find_cgroup(top.path(), pod, CGROUP_DEPTH), None);
            fs::create_dir_all(top.path().join(path).join("container")).unwrap();
            assert_eq!(find_cgroup(top.path(), pod, CGROUP_DEPTH), Some(top.path().join(path)));
        }
    }
}
