//! The gateway against clients that no library would let us write, in virtual time. The real
//! clients drive it in the tests of the `parvol` crate.

mod full;
mod fuzz;
mod half_close;
mod kernel;
mod kernel_order;
mod kernel_rig;
mod kernel_threads;
mod misbehaviour;
mod order;
mod rig;
#[path = "../../../client/tests/script/mod.rs"]
mod script;
