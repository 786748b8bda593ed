//! Who can do work, and who should therefore lead.
//!
//! | Type | Decides | One for each |
//! |---|---|---|
//! | [`NodeHealth`] | what this node tells its peers about its disk, and whether it declines to lead | node |
//! | [`PeerHealth`] | whether a peer is up, stalled or silent, and whether it may be handed a leadership | peer |
//! | [`QuorumWatch`] | whether a group needs its stalled peers for a majority | replica |
//! | [`Watchdog`] | what a leader does when nothing commits, or its disk is overloaded | replica |
//! | [`PreferredLeader`] | when the leadership goes back to where the manager wants it | replica |

mod local;
mod peer;
mod preferred_leader;
mod quorum;
mod watchdog;

pub(crate) use self::local::{NodeHealth, disk_wait, is_disk_slow};
pub(crate) use self::peer::{PeerChange, PeerHealth};
pub(crate) use self::preferred_leader::PreferredLeader;
pub(crate) use self::quorum::QuorumWatch;
pub(crate) use self::watchdog::Watchdog;
