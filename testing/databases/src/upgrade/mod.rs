//! Upgrades between real programs of different versions (C19, C20).

mod machines;
mod raw_volume;
pub mod rolling;
