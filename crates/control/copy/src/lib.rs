//! A cluster's volumes as the sources and the targets of the copies that [`parvol_backup`] makes.
//!
//! | Module | What it does |
//! |---|---|
//! | `new_volume` | [`NewVolume`]: the one way in which a restore, a clone or a salvage fills a volume |
//! | `room` | keeps that out of the room that other volumes need |
//! | `snapshot` | [`OpenSnapshot`]: reads a snapshot, and what has changed since an earlier one |
//! | `salvage` | [`Salvage`]: reads a volume from whichever replicas are left |

mod new_volume;
mod room;
mod salvage;
mod snapshot;

pub use new_volume::{NewVolume, Origin, Unconfirmed};
pub use room::check_room;
pub use salvage::{Doubts, Salvage};
pub use snapshot::{OpenSnapshot, are_one_instant, snapshot_id};
