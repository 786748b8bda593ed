//! A cluster's volumes as the sources and the targets of the copies that [`parvol_backup`] makes.
//!
//! | Module | What it does |
//! |---|---|
//! | `new_volume` | [`NewVolume`]: the one way in which a restore, a clone or a salvage fills a volume |
//! | `salvage` | [`Salvage`]: reads a volume from whichever replicas are left |

mod new_volume;
mod salvage;

pub use new_volume::{NewVolume, Origin};
pub use salvage::{Doubts, Salvage};
