//! The manager's side of each owner's session, and what it confirms to the owner (C6, C9).
//!
//! [`parvol_types::ownership`] describes the exchange. Only floors are stored: a session must not outlive the
//! memory of the manager that began it.

use std::collections::BTreeMap;

use parvol_api::Rejection;
use parvol_types::control::NodeReport;
use parvol_types::limits::{OWNER_QUERY_CHUNKS, TRANSACTION_OPS};
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::vouch::terms_of;
use parvol_types::{BootId, ChunkId, Time, VolumeId};

use super::{Change, Cluster};

/// Beyond this many chunks of a volume, the index is believed that they have no leader, which at worst costs the owner
/// a check. Every owner asks each second, so assessing them all would keep a manager that has fallen behind from catching up.
const ASSESSED_CHUNKS: usize = 16;

impl Cluster {
    /// Names the machine that this manager runs on, before its timeline begins.
    pub fn set_machine(&mut self, machine: Option<BootId>) {
        self.machine = machine;
    }

    /// Takes what a node knows of set-backs, even if it runs on an old copy of its disk.
    pub(super) fn hear_testimonies(&mut self, now: Time, report: &NodeReport) {
        if self.owner_sessions.has_foreign_cookie(now, report.node, &report.testimonies) {
            self.stamps.note_set_back(report.node);
        }
        if self.owner_sessions.hear(now, report.node, &report.testimonies) {
            // It may have forgotten that a new node was confirmed.
            self.nodes.values_mut().for_each(|node| node.unused_at = None);
        }
    }

    /// Stores the terms of the vouches that the latest owner is about to send. [`Self::answer_owner`] follows.
    ///
    /// The voters that a vouch leaves out may still serve, if it names a clone of one. So every later owner, and every
    /// later target, comes with that term.
    pub fn raise_floors(&self, volume: VolumeId, query: &OwnerQuery) -> Vec<Change> {
        if self.latest_epoch(volume) != Some(query.epoch) {
            return Vec::new();
        }
        let raise = |(index, floor)| {
            let record = self.volumes[&volume].chunks.get(index as usize)?;
            (record.floor < floor && terms_of(query.epoch).contains(&floor))
                .then(|| self.raise_floor(ChunkId { volume, index }, floor))
        };
        // A transaction may not name a record twice.
        let floors = BTreeMap::from_iter(query.floors.iter().copied().take(TRANSACTION_OPS));
        floors.into_iter().filter_map(raise).collect()
    }

    /// Answers a volume's owner. If the query wants confirmation, the caller has proved since its arrival that this
    /// manager is still active.
    pub fn answer_owner(
        &mut self,
        now: Time,
        volume: VolumeId,
        query: &OwnerQuery,
    ) -> Result<OwnerReply, Rejection> {
        self.check_metadata(now)?;
        let missing = if self.is_unknown(volume) { Rejection::VolumeUnknown } else { Rejection::VolumeGone };
        let epoch = self.latest_epoch(volume).ok_or(missing)?;
        self.note_owner_alive(now, volume, query.epoch);
        if epoch != query.epoch {
            return Ok(OwnerReply { epoch, ..OwnerReply::default() });
        }
        let session = OwnerReply {
            cut: self.hear_cut(now, volume, query),
            ..self.owner_sessions.answer(now, volume, query)
        };
        let records = &self.volumes[&volume].chunks;
        let floors = query.floors.iter().take(TRANSACTION_OPS);
        let floors =
            floors.filter_map(|&(index, _)| Some((index, records.get(index as usize)?.floor))).collect();
        let mut reply = OwnerReply { floors, ..session };
        // Until the nodes have reported, they have had no chance to show that the metadata is old.
        if !self.is_warming_up(now) {
            let target = |&index: &u32| {
                let record = records.get(index as usize).filter(|it| !it.unverified)?;
                self.may_be_vouched_for(ChunkId { volume, index }).then(|| (index, record.target()))
            };
            reply.targets = query.chunks.iter().take(OWNER_QUERY_CHUNKS).filter_map(target).collect();
            let earlier = &self.volumes[&volume].recent.earlier_targets;
            reply.earlier_targets = reply
                .targets
                .iter()
                .filter_map(|(index, _)| Some((*index, earlier.get(index)?.clone())))
                .collect();
            let unled = self.unled_chunks(now, volume).enumerate();
            let leaderless =
                unled.filter(|&(nth, chunk)| nth >= ASSESSED_CHUNKS || self.seems_leaderless(now, chunk));
            reply.leaderless = leaderless.map(|(_, chunk)| chunk.index).collect();
        }
        let recent = &mut self.volumes.get_mut(&volume).expect("it has an epoch").recent;
        reply.leaderless.extend(std::mem::take(&mut recent.chunks_to_check));
        if query.has_served {
            recent.served_in = Some(epoch);
        }
        Ok(reply)
    }

    /// Whether the latest owner of a volume that exists has said that it serves.
    pub fn has_owner_served(&self, volume: VolumeId) -> bool {
        self.volumes[&volume].recent.served_in == Some(self.with_reported_owner(volume).epoch)
    }

    /// A dead leader's last report still counts for a few seconds, so an untrusted replica is reason enough to look.
    pub(super) fn seems_leaderless(&self, now: Time, chunk: ChunkId) -> bool {
        let record = self.chunk(chunk);
        self.has_untrusted_member(now, chunk, record) || self.serving(now, chunk, record).is_none()
    }
}
