//! Names the chunks whose logs have forked. A replica that differs from both others is set aside, and then reports lost writes.

use std::collections::BTreeMap;

use parvol_types::{ChunkId, NodeId, Time};

use super::Cluster;

impl Cluster {
    /// A sentence for each such chunk. It names the node that most of the others differ from.
    pub(super) fn explain_forks(&self, now: Time) -> impl Iterator<Item = String> {
        let mut forks = BTreeMap::<ChunkId, Vec<(NodeId, NodeId)>>::new();
        for (&id, node) in &self.nodes {
            for (chunk, rival) in node.live(now).into_iter().flat_map(|heard| heard.replicas.forks()) {
                forks.entry(chunk).or_default().push((rival, id));
            }
        }
        forks.into_iter().filter_map(|(chunk, pairs)| {
            let times_named = |node| pairs.iter().filter(|pair| pair.0 == node).count();
            let (odd, other) = pairs.iter().max_by_key(|pair| times_named(pair.0))?;
            Some(format!(
                "The log of chunk {}/{} has forked, since a machine was resumed from an image of its memory: node {odd} \
                 has other writes than node {other}. If this lasts, stop node {odd}, attach the volume again, and start the \
                 node. That may give up the writes which only it has, so check or restore the database.",
                self.volumes.get(&chunk.volume)?.record.name,
                chunk.index
            ))
        })
    }
}
