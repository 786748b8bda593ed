//! Who can do work: this node's own disk, and the peers that each group may rely on.

mod local;

pub(crate) use self::local::{NodeHealth, disk_wait, is_disk_slow};
