//! A [`ReplicaReport`] as it is sent. One without marks has the bytes of level 1.

use serde::{Deserialize, Serialize};

use super::{LeaderReport, Newest, ReplicaReport};
use crate::trust::LossMarks;
use crate::{ChunkId, ReplicaId, Term};

#[derive(Serialize, Deserialize)]
pub(super) struct PackedReplica(ChunkId, ReplicaId, Term, Standing, u64, Option<LeaderReport>, Newest);

/// The first two have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
enum Standing {
    Trusted,
    Untrusted,
    Marked { untrusted: bool, marks: LossMarks },
    WithOlderHistory { untrusted: bool, marks: LossMarks },
    WithDroppedWrites { untrusted: bool, marks: LossMarks, has_older_history: bool },
}

impl From<ReplicaReport> for PackedReplica {
    fn from(report: ReplicaReport) -> Self {
        let ReplicaReport { chunk, replica, term, untrusted, marks, data_bytes, leading, newest } = report;
        let standing = match untrusted {
            _ if marks.has_dropped_writes => {
                Standing::WithDroppedWrites { untrusted, marks, has_older_history: marks.has_older_history }
            }
            _ if marks.has_older_history => Standing::WithOlderHistory { untrusted, marks },
            _ if marks != LossMarks::default() => Standing::Marked { untrusted, marks },
            true => Standing::Untrusted,
            false => Standing::Trusted,
        };
        Self(chunk, replica, term, standing, data_bytes, leading, newest)
    }
}

impl From<PackedReplica> for ReplicaReport {
    fn from(
        PackedReplica(chunk, replica, term, standing, data_bytes, leading, newest): PackedReplica,
    ) -> Self {
        let (untrusted, marks) = match standing {
            Standing::Trusted => (false, LossMarks::default()),
            Standing::Untrusted => (true, LossMarks::default()),
            Standing::Marked { untrusted, marks } => (untrusted, marks),
            Standing::WithOlderHistory { untrusted, marks } => {
                (untrusted, LossMarks { has_older_history: true, ..marks })
            }
            Standing::WithDroppedWrites { untrusted, marks, has_older_history } => {
                (untrusted, LossMarks { has_dropped_writes: true, has_older_history, ..marks })
            }
        };
        Self { chunk, replica, term, untrusted, marks, data_bytes, leading, newest }
    }
}
