//! Tells which processes share a machine, so that a snapshot would hold them all.

use parvol_types::BootId;

/// This machine's, until it is booted again. `None` without `/proc`.
pub fn boot_id() -> Option<BootId> {
    let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let bits = u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()?;
    Some(BootId((bits >> 64) as u64 ^ bits as u64))
}
