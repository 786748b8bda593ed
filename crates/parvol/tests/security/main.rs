//! C14 and C15 on running clusters: who is let in, what they may do, and what a crowd cannot do.

#[path = "../clients/mod.rs"]
mod clients;
mod credentials;
mod crowds;
mod expiry;
#[path = "../harness/mod.rs"]
mod harness;
mod hosts;
mod intruder;
mod nonsense;
mod roles;
mod secrecy;
mod standards;
