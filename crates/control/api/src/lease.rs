//! The terms of a mount's lease, which keeps its host from answering from a cache after a takeover (C6).
//!
//! A mount suspends its file system's users [`LEASE`] after it last knew itself to be the owner. Whoever takes the volume
//! by force waits for [`LEASE_WAIT`] once every chunk is fenced. No stored data depends on either time.
//!
//! An owner's name says whether that wait is needed, because managers of every level store and show the name.

use std::time::Duration;

/// It counts from the sending of a request whose answer confirmed the owner.
pub const LEASE: Duration = Duration::from_secs(5);
/// The excess is the old host's time to find and suspend the users.
pub const LEASE_WAIT: Duration = LEASE.saturating_add(Duration::from_secs(2));

/// The name of an owner that only the nodes know of. It may be a mount.
pub const UNRECORDED_OWNER: &str = "a gateway that the metadata has no record of";
const MOUNT: &str = " (a mount)";
const AFTER_MOUNT: &str = " (after a mount)";

/// The name under which a mount attaches.
pub fn mount_name(name: &str) -> String {
    format!("{name}{MOUNT}")
}

/// Whether a lease may be running while the volume has this owner.
pub fn may_be_leased(owner: &str) -> bool {
    owner.ends_with(MOUNT) || owner.ends_with(AFTER_MOUNT) || owner == UNRECORDED_OWNER
}

/// The name under which to take a volume. It passes the wait on, since the successor may be replaced before that ends.
pub fn successor_name(name: &str, is_leased: bool) -> String {
    if is_leased && !may_be_leased(name) { format!("{name}{AFTER_MOUNT}") } else { name.into() }
}
