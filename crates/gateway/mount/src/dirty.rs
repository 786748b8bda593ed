//! A limit on the data that the kernel has accepted for a device and not yet written to it.
//!
//! By default that may be a fifth of the machine's memory. On a full cluster all of it must be written
//! before the file system can delete or trim anything, so it has to fit in the nodes' reserve.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;

use crate::{Device, queue};

/// The settings that it changes, with the kernel's defaults.
const DEFAULTS: [(&str, &str); 2] = [("strict_limit", "0"), ("max_ratio", "100")];

/// Dropping it gives the device the kernel's defaults again.
pub struct DirtyLimit {
    /// The device's writeback settings in sysfs.
    settings: PathBuf,
    reserve_bytes: Cell<u64>,
}

impl DirtyLimit {
    /// Gives `None` on a kernel before 6.2, which has no such limit.
    pub fn new(device: &dyn Device, reserve_bytes: u64) -> Option<Self> {
        let settings = queue::sysfs(device.path()).join("bdi");
        let limit = settings
            .join("strict_limit")
            .exists()
            .then_some(Self { settings, reserve_bytes: reserve_bytes.into() })?;
        limit.renew();
        Some(limit)
    }

    /// Notes the smallest reserve of the volume's present nodes, for the next [`Self::renew`].
    pub fn set_reserve(&self, bytes: u64) {
        self.reserve_bytes.set(bytes);
    }

    /// Sets it again. The kernel keeps it as a share of the free memory, which changes, and the
    /// device's last user may restore the defaults a moment after this one got it.
    pub fn renew(&self) {
        // The other half is for the journal, and for whatever frees space.
        let bytes = self.reserve_bytes.get() / 2;
        // The kernel refuses a limit above the one that it has for all devices, which then suffices.
        if fs::write(self.settings.join("max_bytes"), bytes.to_string()).is_ok() {
            fs::write(self.settings.join("strict_limit"), "1").ok();
        } else {
            // A mount that was killed may have left a lower one.
            self.restore_defaults();
        }
    }

    fn restore_defaults(&self) {
        for (name, value) in DEFAULTS {
            fs::write(self.settings.join(name), value).ok();
        }
    }
}

impl Drop for DirtyLimit {
    fn drop(&mut self) {
        self.restore_defaults();
    }
}
