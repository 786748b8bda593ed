//! Resync brings a follower up to date from the leader's blocks, when the log no longer can.

mod pacer;

pub(crate) use self::pacer::ResyncPacer;
