//! Who has room for what.
//!
//! | Type | Knows | One for each |
//! |---|---|---|
//! | [`Space`] | this node's free space, and what it has promised to peers | node |
//! | [`Reservations`] | which leaders here count on room on peers | node |
//! | [`Credit`] | the room that a peer has set aside for the leaders here | peer |
//! | [`Borrower`] | how much those leaders may write that the peer has no room for | peer |
//!
//! [`allowance`] bounds the entries that ask for no room.

pub(crate) mod allowance;
mod credit;
mod local;
pub(crate) mod records;
mod reservations;
mod standby;
mod unused;

use std::time::Duration;

use parvol_types::timing::STUCK;

pub(crate) use self::credit::Credit;
pub(crate) use self::local::{Space, has_room_for_replica, spare_bytes};
pub(crate) use self::reservations::{Reservations, Totals};
pub(crate) use self::standby::Borrower;

/// How long room stays set aside for a peer that has gone silent. The successors of its leaders need it.
const FAILOVER: Duration = STUCK;
