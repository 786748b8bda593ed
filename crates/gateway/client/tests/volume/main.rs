//! The volume library against scripted nodes, in virtual time.

mod cuts;
mod failover;
mod full;
mod limits;
mod many_nodes;
mod order;
mod ownership;
mod queues;
mod resumes;
mod rig;
#[path = "../script/mod.rs"]
mod script;
mod stalls;
mod verify;
