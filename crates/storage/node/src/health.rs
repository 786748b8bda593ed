//! Who can do work, and who should therefore lead.
//!
//! Each disk and link is measured, each node gets a [`Grade`] against its peers, and the grades choose the leaders.
//!
//! | Type | Decides | One for each |
//! |---|---|---|
//! | [`NodeHealth`] | whether this node is slow, and what it tells its peers | node |
//! | [`PeerHealth`] | a peer's grade | peer |
//! | [`Watchdog`] | whether a leader is stuck although every check passes | replica |
//! | [`LeaderChoice`] | whether a leader stays, hands over or resigns | replica |
//! | [`QuorumWatch`] | whether a group needs its stuck peers for a majority | replica |

mod disk;
mod grade;
mod leader;
mod link;
mod local;
mod peer;
mod quorum;
mod watchdog;
mod window;

pub(crate) use self::disk::{DiskEstimate, Hang};
pub(crate) use self::grade::Grade;
use self::grade::HoldDown;
pub(crate) use self::leader::LeaderChoice;
pub(crate) use self::local::{NodeHealth, RoundTrips, disk_wait, is_disk_slow};
pub(crate) use self::peer::{PeerChange, PeerHealth};
pub(crate) use self::quorum::QuorumWatch;
pub(crate) use self::watchdog::Watchdog;

/// How many times worse than its peers a slow node is.
const SLOWER_BY: u32 = 4;
