//! What a transport promises, over real sockets: inline, on workers, and while connections move between the two.

mod frames;
mod offloading;
mod rig;
mod streams;
