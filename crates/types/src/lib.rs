//! The names, limits and plain data that every other crate shares.

pub mod access;
pub mod control;
mod ids;
pub mod limits;
mod range;
pub mod request;
mod time;

pub use ids::*;
pub use range::Range;
pub use time::Time;
