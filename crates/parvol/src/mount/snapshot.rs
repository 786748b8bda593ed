//! What differs when the volume to mount is a snapshot.

use anyhow::{Context, Result, ensure};
use parvol_api::split_snapshot_name;
use parvol_gateway::kernel::Overlay;
use parvol_mount::Device;

use crate::cli;

/// Gives the overlay that takes the journal's replay, if the name is a snapshot's.
pub fn prepare(options: &cli::Mount) -> Result<Option<Overlay>> {
    if split_snapshot_name(&options.name).is_none() {
        return Ok(None);
    }
    let writes = options.options.as_deref().is_some_and(|list| list.split(',').any(|option| option == "rw"));
    ensure!(
        !(options.format || options.force || options.resume || writes),
        "{} is a snapshot, which is read-only and has no owner; leave out --format, --force, --resume and rw",
        options.name
    );
    Ok(Some(Overlay::new()?))
}

/// The options with which a snapshot is mounted.
pub fn mount_options(given: Option<&str>) -> String {
    given.into_iter().chain(["ro"]).collect::<Vec<_>>().join(",")
}

/// The file system is mounted, so whatever it writes from now on is a mistake.
pub fn end_replay(overlay: &Overlay, device: &dyn Device) -> Result<()> {
    parvol_mount::flush(device)
        .and_then(|()| Ok(overlay.seal()?))
        .context("cannot finish replaying the snapshot's journal")
}
