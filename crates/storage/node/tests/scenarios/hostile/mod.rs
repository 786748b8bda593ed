//! Sequences of well-formed messages that no gateway or node would send (C15). Each test of an owner also checks
//! that another volume is served throughout, and ends with [`owner::HostileOwner::check`].

mod commands;
mod floods;
mod journal;
mod owner;
mod peer;
