//! The commands that fill a new volume.

#[path = "../clients/mod.rs"]
mod clients;
#[path = "../harness/mod.rs"]
mod harness;

mod backups;
mod encryption;
mod fills;
mod groups;
mod rollbacks;
mod room;
mod salvage;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
