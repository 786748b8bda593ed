//! The names, limits and plain data that every other crate shares.

pub mod access;
pub mod control;
pub mod format;
mod histogram;
mod ids;
pub mod limits;
pub mod meters;
mod range;
pub mod request;
pub mod text;
mod time;
mod traffic;

pub use histogram::Histogram;
pub use ids::*;
pub use range::Range;
pub use time::Time;
pub use traffic::TrafficClass;
