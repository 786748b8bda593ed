//! Which writes go first.

use crate::limits::SMALL_WRITE_BYTES;

/// Whether a database is likely to be waiting for a write. The gateway decides, since it sees the whole
/// volume, and every connection and disk on the write's way follows. It affects speed, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TrafficClass {
    /// It is sent and written at once, and bulk writes on the same disk wait for it.
    #[default]
    Urgent,
    /// It is batched with others.
    Bulk,
    /// The gateway has marked more writes as urgent than a log has, so the leader has made this one bulk.
    Demoted,
}

impl TrafficClass {
    /// The class of a write about which nothing else is known.
    pub fn by_size(bytes: u64) -> Self {
        if bytes <= SMALL_WRITE_BYTES { Self::Urgent } else { Self::Bulk }
    }
}
