//! How a takeover knows that the users of the last mount have stopped, and cannot answer from a cache (C6).
//!
//! | The last mount | Its users have stopped when |
//! |---|---|
//! | Has cgroups | Its lease has run out. It freezes them [`LEASE`] after it last knew itself to be the owner, and its successor waits for [`LEASE_WAIT`] once every chunk is fenced |
//! | Is *plain*: it has none | It has released the volume, which it does on [request](RequestRelease). If it is silent, somebody must know that its host is off |
//!
//! An owner's name says which it is, because managers of every level store and show the name. No stored data depends on
//! any of these times.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// It counts from the sending of a request whose answer confirmed the owner.
pub const LEASE: Duration = Duration::from_secs(5);
/// The excess is the old host's time to freeze the users.
pub const LEASE_WAIT: Duration = LEASE.saturating_add(Duration::from_secs(2));
/// A request for a release stands for this long, so that a takeover that has ended stops no mount.
pub const REQUEST_LAPSES: Duration = Duration::from_secs(2);

/// The name of an owner that only the nodes know of. It may be a mount.
pub const UNRECORDED_OWNER: &str = "a gateway that the metadata has no record of";
/// Every mount's name ends with this. In 0.3.0 it has neither of the next two.
const MOUNT: &str = " (a mount)";
const WITH_CGROUP: &str = " with a cgroup (a mount)";
const PLAIN: &str = " with no cgroup (a mount)";
const AFTER_MOUNT: &str = " (after a mount)";

/// Asks a plain mount to stop its users and to release its volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RequestRelease {
    /// The sender knows that the mount's users have stopped. If the mount is silent, it may then be replaced.
    #[serde(default)]
    pub host_is_off: bool,
}

/// What has become of a [`RequestRelease`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ReleaseProgress {
    /// No plain mount has the volume.
    Done,
    /// The mount has been heard lately. Repeat the request within two seconds, or it lapses.
    Asked,
    /// The mount is not heard, and has not been asked.
    Silent,
}

/// The name under which a mount attaches.
pub fn mount_name(name: &str, has_cgroup: bool) -> String {
    format!("{name}{}", if has_cgroup { WITH_CGROUP } else { PLAIN })
}

/// Whether this owner is a mount that has no cgroup, so that no wait shows that its users have stopped.
pub fn is_plain_mount(owner: &str) -> bool {
    owner.ends_with(PLAIN)
}

/// Whether this owner is a mount that stops its users by itself, when its lease ends.
pub fn has_cgroup(owner: &str) -> bool {
    owner.ends_with(WITH_CGROUP)
}

/// Whether a lease may be running while the volume has this owner. A plain mount may have replaced one that has a lease.
/// An owner that has served has outlasted the lease before it.
pub fn may_be_leased(owner: &str, has_served: bool) -> bool {
    owner.ends_with(MOUNT) || (owner.ends_with(AFTER_MOUNT) && !has_served) || owner == UNRECORDED_OWNER
}

/// The name under which to take a volume. It passes the wait on, since the successor may be replaced before that ends.
pub fn successor_name(name: &str, is_leased: bool) -> String {
    if is_leased && !may_be_leased(name, false) { format!("{name}{AFTER_MOUNT}") } else { name.into() }
}
