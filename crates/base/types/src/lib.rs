//! The names, limits and plain data that every other crate shares.

pub mod access;
pub mod control;
mod deque_map;
pub mod format;
pub mod freshness;
mod histogram;
mod ids;
mod index_set;
pub mod limits;
pub mod lineage;
pub mod meters;
pub mod ownership;
mod prefetch;
mod range;
pub mod reader;
pub mod request;
pub mod resumes;
pub mod salvage;
pub mod set_back;
pub mod text;
mod time;
pub mod timing;
mod traffic;
pub mod trust;
pub mod version;
pub mod vouch;
pub mod watermark;
pub mod witness;

pub use deque_map::{DequeMap, Numbered};
pub use histogram::Histogram;
pub use ids::*;
pub use index_set::IndexSet;
pub use prefetch::Prefetch;
pub use range::Range;
pub use time::Time;
pub use traffic::TrafficClass;
