//! The names, limits and plain data that every other crate shares.

pub mod access;
pub mod control;
pub mod format;
mod histogram;
mod ids;
pub mod limits;
mod marks;
pub mod meters;
pub mod ownership;
mod range;
pub mod request;
pub mod text;
mod time;
mod traffic;
pub mod vouch;

pub use histogram::Histogram;
pub use ids::*;
pub use marks::Marks;
pub use range::Range;
pub use time::Time;
pub use traffic::TrafficClass;
