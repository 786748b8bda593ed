//! Finds each chunk's replicas, ranks them, and decides the writes that were crossing borders.

use std::cmp::Reverse;
use std::time::Duration;

use parvol_backup::VolumeError;
use parvol_types::control::Layout;
use parvol_types::request::Decision;
use parvol_types::salvage::{Etag, Holdings, MAX_PATCHES, Patch, SalvageRequest};
use parvol_types::vouch::Expected;
use parvol_types::{Epoch, Fingerprint, Index, NodeId};
use parvol_wire::{Request, RequestBody, ResponseBody};

use super::nodes::{AskReplica, Nodes, Unserved, nonsense};

/// A leader that has a majority confirms it in a round trip.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Replica {
    pub node: NodeId,
    holdings: Holdings,
    pub patches: Vec<Patch>,
    /// False if it changed or went away before it had listed them.
    is_readable: bool,
}

impl Replica {
    pub fn version(&self) -> (Epoch, Fingerprint, bool) {
        version(&self.holdings)
    }

    /// Every read must name it.
    pub fn etag(&self) -> Result<Etag, Unserved> {
        self.is_readable.then_some(self.holdings.etag).ok_or(Unserved(self.node))
    }

    /// Whether its blocks and its patches show all of its log. A replica whose first resync has not ended has an empty
    /// log, and whatever blocks it has been sent.
    pub fn is_complete(&self) -> bool {
        !self.holdings.is_log_only && (self.holdings.last > Index(0) || self.holdings.is_serving)
    }

    /// Whether the two have the same bytes.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.is_complete()
            && other.is_complete()
            && is_whole(&self.holdings)
            && self.version() == other.version()
    }

    /// The slot before its first write that is not applied, and so may not be committed.
    fn applied(&self) -> Index {
        self.patches.first().map_or(self.holdings.last, |patch| Index(patch.index.0.saturating_sub(1)))
    }

    pub fn is_ahead_of(&self, other: &Self) -> bool {
        is_whole(&self.holdings) && self.holdings.last > other.holdings.last
    }
}

/// Equal for replicas with the same data. Two that are not whole may differ all the same.
pub(super) fn version(holdings: &Holdings) -> (Epoch, Fingerprint, bool) {
    (holdings.epoch, holdings.commands, is_whole(holdings))
}

fn is_whole(holdings: &Holdings) -> bool {
    !holdings.is_log_only && !holdings.has_holes
}

#[derive(Default)]
pub(super) struct Chunk {
    /// The best first.
    pub replicas: Vec<Replica>,
    /// Whether the first is a leader that a majority has confirmed, as for any read (C2).
    pub is_current: bool,
}

pub(super) fn survey(nodes: &mut Nodes, layout: &Layout) -> Result<Vec<Chunk>, VolumeError> {
    let mut chunks = Vec::from_iter(layout.chunks.iter().map(|_| Chunk::default()));
    let members =
        (0..).zip(&layout.chunks).flat_map(|(chunk, nodes)| nodes.iter().map(move |&node| (node, chunk)));
    let answers = nodes.ask_holdings(&Vec::from_iter(members.clone()));
    for ((node, chunk), answer) in members.zip(answers) {
        if let Ok((ResponseBody::Holdings(holdings), _)) = answer {
            let patches = if holdings.has_patches {
                patches(nodes, node, chunk, holdings.etag)?
            } else {
                Some(Vec::new())
            };
            let (is_readable, patches) = (patches.is_some(), patches.unwrap_or_default());
            chunks[chunk as usize].replicas.push(Replica { node, holdings: *holdings, patches, is_readable });
        }
    }
    chunks.iter_mut().for_each(|chunk| rank(&mut chunk.replicas));
    confirm_leaders(nodes, layout, &mut chunks);
    resolve_intents(&mut chunks);
    Ok(chunks)
}

/// Puts the best first. A replica joins a term before it has caught up, so the term counts only among those that have.
fn rank(replicas: &mut [Replica]) {
    let applied = replicas.iter().filter(|it| it.is_complete()).map(Replica::applied).max();
    replicas.sort_by_key(|replica| {
        let Holdings { term, is_serving, last, has_holes, .. } = replica.holdings;
        let has_caught_up = is_serving || last >= applied.unwrap_or(Index(1));
        Reverse((replica.is_complete(), has_caught_up, term, is_serving, last, !has_holes))
    });
}

/// `None` if the replica stops serving that state.
fn patches(nodes: &Nodes, node: NodeId, chunk: u32, etag: Etag) -> Result<Option<Vec<Patch>>, VolumeError> {
    let mut all: Vec<Patch> = Vec::new();
    loop {
        let after = all.last().map_or(Index(0), |patch| patch.index);
        let more = match nodes.ask(node, chunk, SalvageRequest::Patches(etag, after)) {
            Ok((ResponseBody::Patches(more), _)) => more,
            Ok(_) => return Err(nonsense(node)),
            Err(Unserved(_)) => return Ok(None),
        };
        all.extend(&more);
        if more.len() < MAX_PATCHES {
            return Ok(Some(all));
        }
    }
}

fn confirm_leaders(nodes: &Nodes, layout: &Layout, chunks: &mut [Chunk]) {
    let mut checks = Vec::new();
    for (chunk, &(index, floor)) in chunks.iter().zip(&layout.floors) {
        let leader = chunk.replicas.first().filter(|it| it.holdings.is_serving && !it.holdings.is_log_only);
        if let Some(Replica { node, holdings, .. }) = leader.filter(|it| it.holdings.term >= floor) {
            let request = nodes.request(index, RequestBody::Check(holdings.epoch));
            checks.push((*node, Request { expected: Expected { floor, ..Expected::default() }, ..request }));
        }
    }
    let indexes: Vec<_> = checks.iter().map(|(_, request)| request.chunk.index).collect();
    for (index, result) in indexes.into_iter().zip(nodes.call_all(checks, CONFIRMATION_TIMEOUT)) {
        let chunk = &mut chunks[index as usize];
        chunk.is_current =
            result.is_some_and(|(it, _)| it.answer.is_ok() && it.term == chunk.replicas[0].holdings.term);
    }
}

/// A write or trim across a border is whole in the copy, or absent, as after a takeover (C4).
fn resolve_intents(chunks: &mut [Chunk]) {
    let mut decision = None;
    // The owner of a committed trim that covers the whole next chunk, and is still an intent there.
    let mut trimming = None;
    for chunk in chunks.iter_mut().rev() {
        let committed = |replica: &Replica| {
            replica.holdings.intent.filter(|&(border, patch)| {
                decision == Some((border, Decision::Commit))
                    || patch.payload.is_none() && trimming == Some(border.epoch)
            })
        };
        for replica in &mut chunk.replicas {
            replica.patches.extend(committed(replica).map(|(_, patch)| patch));
        }
        let best = chunk.replicas.first();
        trimming = best
            .and_then(committed)
            .filter(|(_, patch)| patch.range.offset == 0)
            .map(|(border, _)| border.epoch);
        decision = best.and_then(|replica| replica.holdings.decision);
    }
}

#[cfg(test)]
mod tests;
