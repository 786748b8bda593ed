//! The ways of using a volume that the driver offers.

use anyhow::Result;
use bpfman_csi::v1::VolumeCapability;
use bpfman_csi::v1::volume_capability::AccessType;
use bpfman_csi::v1::volume_capability::access_mode::Mode;

use crate::grpc::{Code, missing};

/// A file system on one node.
#[derive(Debug)]
pub struct Usage {
    /// What a blank volume gets.
    pub fs_type: String,
    pub mount_options: Vec<String>,
    pub is_for_one_pod: bool,
}

impl Usage {
    pub fn of(capability: Option<&VolumeCapability>) -> Result<Self> {
        let capability = capability.ok_or_else(|| missing("volume capability"))?;
        let refuse = |why: &str| Err(Code::InvalidArgument.because(why));
        let Some(AccessType::Mount(mount)) = &capability.access_type else {
            return refuse("this driver has no raw block volumes; set volumeMode to Filesystem");
        };
        let mode = capability.access_mode.as_ref().map(|it| it.mode());
        if !matches!(
            mode,
            Some(Mode::SingleNodeWriter | Mode::SingleNodeSingleWriter | Mode::SingleNodeMultiWriter)
        ) {
            return refuse(
                "a volume is used on one node at a time; set accessModes to ReadWriteOnce or ReadWriteOncePod",
            );
        }
        let fs_type = match mount.fs_type.as_str() {
            "" | "ext4" => "ext4",
            "xfs" => "xfs",
            other => {
                return refuse(&format!("this driver cannot make {other}; set the fstype to ext4 or xfs"));
            }
        };
        Ok(Self {
            fs_type: fs_type.into(),
            mount_options: mount.mount_flags.clone(),
            is_for_one_pod: mode == Some(Mode::SingleNodeSingleWriter),
        })
    }
}

#[cfg(test)]
mod tests {
    use bpfman_csi::v1::volume_capability::{AccessMode, BlockVolume, MountVolume};

    use super::*;

    #[test]
    fn only_ext4_or_xfs_on_one_node_is_offered() {
        let usage = |access, mode: Mode| {
            let access_mode = Some(AccessMode { mode: mode.into() });
            Usage::of(Some(&VolumeCapability { access_type: Some(access), access_mode }))
                .map_err(|it| it.to_string())
        };
        let mount =
            |kind: &str| AccessType::Mount(MountVolume { fs_type: kind.into(), ..Default::default() });
        assert_eq!(usage(mount(""), Mode::SingleNodeWriter).unwrap().fs_type, "ext4");
        assert!(usage(mount("xfs"), Mode::SingleNodeSingleWriter).unwrap().is_for_one_pod);
        assert!(usage(mount("btrfs"), Mode::SingleNodeWriter).unwrap_err().contains("ext4 or xfs"));
        assert!(usage(mount(""), Mode::MultiNodeMultiWriter).unwrap_err().contains("ReadWriteOnce"));
        assert!(
            usage(AccessType::Block(BlockVolume {}), Mode::SingleNodeWriter)
                .unwrap_err()
                .contains("volumeMode")
        );
    }
}
