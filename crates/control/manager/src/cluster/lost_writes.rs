//! The replicas that know of lost writes, and the two words by which the operator gives writes up (C9).
//!
//! Below level 2 no replica knows of any, so neither word is stored.

use parvol_api::Rejection;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::{NodeId, Time};

use super::nodes::Node;
use super::{Change, Cluster};

impl Cluster {
    /// [`Self::trust`], also for the replicas that have dropped something which they may have acknowledged.
    pub fn accept_loss(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        match self.level >= Level::SECOND {
            true => self.record_word(now, id, OperatorsWord::AcceptLoss),
            false => self.trust(now, id),
        }
    }

    /// Lets a node's replicas give up the writes that their chunks have lost.
    pub fn discard_lost_writes(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        let changes = self.record_word(now, id, OperatorsWord::DiscardLostWrites)?;
        Ok(if self.level >= Level::SECOND { changes } else { Vec::new() })
    }

    /// Each node that last reported such writes, unless it is removed and down, with the words that name their chunks.
    pub(super) fn holders_of_lost_writes(&self, now: Time) -> impl Iterator<Item = (NodeId, String)> {
        self.nodes
            .iter()
            .filter(move |(_, node)| !node.is_removed() || node.live(now).is_some())
            .filter_map(|(&id, node)| Some((id, self.name_lost_writes(node)?)))
    }

    /// A node that is down cannot discard them, and may be gone for good. So it can be removed.
    pub(super) fn check_no_lost_writes(&self, now: Time, id: NodeId) -> Result<(), Rejection> {
        let node = self.node(id)?;
        let chunks = node.live(now).and_then(|_| self.name_lost_writes(node));
        chunks.map_or(Ok(()), |chunks| Err(Rejection::KeepsLostWrites { node: id, chunks }))
    }

    fn name_lost_writes(&self, node: &Node) -> Option<String> {
        let replicas = node.heard.as_ref()?.replicas.with_lost_writes().iter();
        let mut chunks =
            replicas.filter_map(|(chunk, _)| Some((self.volumes.get(&chunk.volume)?, chunk.index)));
        let (volume, index) = chunks.next()?;
        Some(match chunks.count() {
            0 => format!("chunk {}/{index}", volume.record.name),
            more => format!("chunk {}/{index} and {more} more", volume.record.name),
        })
    }
}

pub(super) fn explain((id, chunks): (NodeId, String)) -> String {
    format!(
        "Writes to {chunks} were lost, because `parvol node trust` covered a disk that lacked them. Node {id} still has \
         them, and does not take part in those chunks. Check or restore the database, and then run `parvol node \
         discard-lost-writes {id}`, which destroys their last copy."
    )
}
