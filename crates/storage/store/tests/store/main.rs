//! The store on virtual drives: against a slow twin under random faults, and in named scenarios.

mod background;
mod checksums;
mod cuts;
mod damage;
mod failed_writes;
mod format;
mod full_layers;
mod garbage;
mod index;
mod layers;
mod margins;
mod marks;
mod model;
mod paging;
#[cfg(feature = "planted-faults")]
mod planted;
mod rig;
mod space;
mod trust;
mod twin;
mod writes;
