//! The manager's side of each owner's session, and what it confirms to the owner (C6, C9).
//!
//! [`parvol_types::ownership`] describes the exchange. Nothing here is stored: a session must not outlive the
//! memory of the manager that began it.

use std::collections::BTreeMap;

use parvol_api::Rejection;
use parvol_types::limits::OWNER_QUERY_CHUNKS;
use parvol_types::ownership::{OwnerQuery, OwnerReply, SESSION_LAPSE, SessionToken};
use parvol_types::{ChunkId, Time, VolumeId};

use super::{ChunkRecord, Cluster};

/// The last token that each volume's owner was given, and when.
#[derive(Debug, Default)]
pub(super) struct OwnerSessions {
    tokens: BTreeMap<VolumeId, (SessionToken, Time)>,
    issued: u64,
}

impl OwnerSessions {
    pub fn forget(&mut self, volume: VolumeId) {
        self.tokens.remove(&volume);
    }
}

impl Cluster {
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
        if epoch != query.epoch {
            return Ok(OwnerReply { epoch, ..OwnerReply::default() });
        }
        // The timeline is random, so no other manager has given out this token.
        self.owner_sessions.issued += 1;
        let token = SessionToken(self.timelines.current().0.wrapping_add(self.owner_sessions.issued));
        let last = self.owner_sessions.tokens.insert(volume, (token, now));
        let is_continued =
            last.is_some_and(|(last, given_at)| Some(last) == query.token && now - given_at < SESSION_LAPSE);
        let mut reply = OwnerReply { epoch, token, is_continued, ..OwnerReply::default() };
        // Until the nodes have reported, they have had no chance to show that the metadata is old.
        if !self.is_warming_up(now) {
            let records = &self.volumes[&volume].chunks;
            let target = |&index: &u32| {
                let record = records.get(index as usize).filter(|it| !it.unverified)?;
                Some((index, record.target()))
            };
            reply.targets = query.chunks.iter().take(OWNER_QUERY_CHUNKS).filter_map(target).collect();
            let leaderless =
                self.chunks_of(volume).filter(|&(chunk, it)| self.seems_leaderless(now, chunk, it));
            reply.leaderless = leaderless.map(|(chunk, _)| chunk.index).collect();
        }
        Ok(reply)
    }

    /// A dead leader's last report still counts for a few seconds, so an untrusted replica is reason enough to look.
    fn seems_leaderless(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        record.members().any(|member| self.word_of(now, chunk, member).is_some_and(|word| word.untrusted))
            || self.serving(now, chunk, record).is_none()
    }
}
