//! Whether nodes can be stopped.

use parvol_types::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What stopping some nodes together would do. It reserves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopCheck {
    /// Whether every chunk that they hold would go on reading and writing.
    pub ok: bool,
    /// How many chunks would not, or do not now.
    pub chunks: usize,
    /// Those chunks' volumes.
    pub volumes: Vec<String>,
    /// How many of those chunks have two replicas on these nodes, so that waiting will not help.
    pub shared_chunks: usize,
    /// The other nodes whose replicas of those chunks do not count: down, untrusted, behind or full.
    pub unready: Vec<NodeId>,
}
