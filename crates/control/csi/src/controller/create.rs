//! Makes a volume: a blank one, or a copy of a snapshot or of another volume. A repeat goes on where the last call ended.

use anyhow::Result;
use bpfman_csi::v1::volume_content_source::Type as Source;
use bpfman_csi::v1::{CreateVolumeRequest, CreateVolumeResponse, Volume};
use parvol_api::SnapshotView;

use super::Controller;
use super::settings::{self, MIB, Settings};
use super::snapshots::CLONE_PREFIX;
use crate::attacher::identity;
use crate::capability::Usage;
use crate::cluster::{KEY_OPTION, unless_missing};
use crate::grpc::{Code, missing, require};

/// XFS needs 300 MiB.
const LEAST_XFS_BYTES: u64 = 320 * MIB;
const LEAST_EXT4_BYTES: u64 = 64 * MIB;

impl Controller {
    pub(super) fn create(&self, request: &CreateVolumeRequest) -> Result<CreateVolumeResponse> {
        require(&[("name", &request.name)])?;
        let usages =
            Result::<Vec<_>>::from_iter(request.volume_capabilities.iter().map(|it| Usage::of(Some(it))))?;
        let is_xfs = usages.first().ok_or_else(|| missing("volume capability"))?.fs_type == "xfs";
        let (settings, name) =
            (Settings::new(&request.parameters, &request.secrets)?, &settings::name(&request.name));
        let range = request.capacity_range.clone().unwrap_or_default();
        let least = if is_xfs { LEAST_XFS_BYTES } else { LEAST_EXT4_BYTES };
        let size = settings::size(&range, least)?;

        let _lock = self.locks.take(name).map_err(|busy| self.progress(name).unwrap_or(busy))?;
        match request.volume_content_source.as_ref().and_then(|it| it.r#type.as_ref()) {
            None => self.create_blank(name, size, &settings)?,
            Some(source) => self.create_copy(name, source, &settings)?,
        }
        let made = self.finish(name, size, range.limit_bytes as u64, &settings);
        // The provisioner deletes nothing after an answer like these.
        if made
            .as_ref()
            .is_err_and(|it| [Code::InvalidArgument, Code::ResourceExhausted].contains(&Code::of(it)))
        {
            self.take_back(name)?;
        }
        let content_source = request.volume_content_source.clone();
        let volume = Volume {
            volume_id: name.clone(),
            capacity_bytes: made? as i64,
            content_source,
            ..Default::default()
        };
        Ok(CreateVolumeResponse { volume: Some(volume) })
    }

    /// Deletes a volume that no claim will get, unless it has been used. It may have been there before this call.
    fn take_back(&self, name: &str) -> Result<()> {
        let Some(volume) = unless_missing(self.cluster.managers.volume(name))? else { return Ok(()) };
        let summary = &volume.summary;
        if summary.epoch.number == 0 || summary.fill.is_some() || volume.filled_with.is_some() {
            self.cluster.managers.delete_unused(name, identity(summary))?;
        }
        Ok(())
    }

    fn progress(&self, name: &str) -> Option<anyhow::Error> {
        let volume = self.cluster.find(name).ok()??;
        let percent = volume.fill?.filled_bytes * 100 / volume.size;
        Some(Code::Aborted.because(format!("{percent}% of {name} has been copied, and the copy goes on")))
    }

    fn create_blank(&self, name: &str, size: u64, settings: &Settings) -> Result<()> {
        let size = format!("--size={size}");
        let mut arguments = vec!["volume", "create", name, &size, "--if-not-exists"];
        arguments.extend(settings.chunk_size.as_deref());
        arguments.extend(settings.key.iter().flat_map(|_| ["--encrypt", KEY_OPTION]));
        self.cluster.run_with_key(&arguments, settings.key.as_deref())
    }

    fn create_copy(&self, name: &str, source: &Source, settings: &Settings) -> Result<()> {
        let is_full = self.cluster.find(name)?.is_some_and(|it| it.fill.is_none());
        match source {
            Source::Snapshot(_) if is_full => Ok(()),
            Source::Snapshot(source) => match self.find_snapshot(&source.snapshot_id)? {
                Some(snapshot) => self.copy(&snapshot, name, settings),
                None => {
                    self.take_back(name)?;
                    Err(Code::NotFound.because(format!("parvol has no snapshot {}", source.snapshot_id)))
                }
            },
            Source::Volume(source) => {
                let (volume, snapshot) = (&source.volume_id, format!("{CLONE_PREFIX}{name}"));
                let copied = if is_full {
                    Ok(())
                } else {
                    self.copy(&self.take_snapshot(volume, &snapshot)?, name, settings)
                };
                // A copy that has begun resumes from the same instant.
                if copied.is_ok() || self.cluster.find(name)?.is_none() {
                    self.remove_snapshot(&format!("{volume}@{snapshot}"))?;
                }
                copied
            }
        }
    }

    fn copy(&self, snapshot: &SnapshotView, name: &str, settings: &Settings) -> Result<()> {
        let source = format!("{}@{}", snapshot.volume, snapshot.name);
        let (mut arguments, key) = (vec!["volume", "clone", &source, name], settings.key.as_deref());
        // A copy of an encrypted volume keeps that volume's key, so the class's key is only checked.
        let is_plain = self.cluster.volume(&snapshot.volume)?.wrapped_key.is_none();
        arguments.extend(key.map(|_| KEY_OPTION));
        arguments.extend((key.is_some() && is_plain).then_some("--encrypt"));
        self.cluster.run_with_key(&arguments, key)
    }

    /// Gives the volume its limits, and at least this size. Returns the size that it has.
    fn finish(&self, name: &str, size: u64, limit: u64, settings: &Settings) -> Result<u64> {
        let present = self.cluster.volume(name)?.size;
        if (1..present).contains(&limit) {
            return Err(
                Code::AlreadyExists.because(format!("{name} has {present} bytes; raise the claim's limit"))
            );
        } else if present < size {
            self.cluster.run(&["volume", "resize", name, &format!("--size={size}")])?;
        }
        if !settings.limits.is_empty() {
            let limits = settings.limits.iter().map(String::as_str);
            self.cluster.run(&Vec::from_iter(["volume", "set", name].into_iter().chain(limits)))?;
        }
        Ok(present.max(size))
    }
}
