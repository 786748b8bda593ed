//! Damaged blocks are rewritten from another replica.
//!
//! That replica's blocks will do if it has applied every entry that this one has applied to the
//! range. They may be newer: such entries are final, and will be applied here too.
//!
//! A leader whose damage cannot be mended, or keeps coming, gives way: reads and copies wait for
//! it, and the other two may be sound.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parvol_types::limits::{MAX_COUNTER, MEND_RANGES, NODE_HELD_BYTES, REPAIR_PIECE_BYTES, SECTOR_BYTES};
use parvol_types::{Index, Range, ReplicaId, Time};
use parvol_wire::Payload;
use rand::Rng;

use super::Replica;
use super::blocks::{BLOCK_BYTES, nonzero_parts, slice_of};
use crate::context::{NodeContext, Turn};
use crate::peers::Lane;
use crate::schedule::ReadPurpose;
use crate::{MendMessage, Talk};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A follower learns of the last commits about this soon.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(40);
const ATTEMPTS: usize = 6;
/// More damage this soon after a mend shows a failing disk.
const RELAPSE_WITHIN: Duration = Duration::from_secs(1);

/// The ranges that wait to be mended. One that is dropped is found again by a read or the scrub.
pub(super) struct Mending {
    ranges: VecDeque<Range>,
    /// For the first range: the open request, and how many were made.
    asked: Option<u64>,
    attempts: usize,
    due: Time,
    /// Whose turn it is to be asked. One that has helped is asked first for the next range.
    source: usize,
}

impl Mending {
    /// An answer that is on its way could be older than the change.
    pub fn note_change(&mut self, changed: Range) {
        if self.asked.is_some() && self.ranges.front().is_some_and(|range| range.overlaps(changed)) {
            (self.asked, self.due) = (None, Time::default());
        }
    }

    fn pass_on(&mut self) {
        self.ranges.pop_front();
        (self.asked, self.attempts, self.due) = (None, 0, Time::default());
    }
}

impl Replica {
    pub(super) fn mend(&mut self, host: &NodeContext, damaged: &[Range]) {
        if self.mended_at.is_some_and(|mended_at| host.now - mended_at < RELAPSE_WITHIN) {
            self.give_way();
        }
        let new = || {
            Box::new(Mending { ranges: VecDeque::new(), asked: None, attempts: 0, due: host.now, source: 1 })
        };
        let ranges = &mut self.mending.get_or_insert_with(new).ranges;
        for range in damaged {
            let end = range.end().min(self.chunk_bytes);
            for offset in (range.offset..end).step_by(REPAIR_PIECE_BYTES as usize) {
                let piece = Range::new(offset, REPAIR_PIECE_BYTES.min(end - offset));
                if ranges.len() < MEND_RANGES && !ranges.iter().any(|known| known.covers(piece)) {
                    ranges.push_back(piece);
                }
            }
        }
    }

    /// The group fetches an intent again by itself. No copy can end while this disk keeps losing it.
    pub(super) fn note_damaged_intent(&mut self, host: &NodeContext) {
        if self.mended_at.replace(host.now).is_some_and(|mended_at| host.now - mended_at < RELAPSE_WITHIN) {
            self.give_way();
        }
    }

    fn give_way(&mut self) {
        if self.group.is_leader() {
            tracing::warn!(chunk = %self.chunk, "giving up the lead, since damage here is not being mended");
            self.group.withdraw();
        }
    }

    pub fn is_mending(&self) -> bool {
        self.mending.is_some()
    }

    pub(super) fn is_mending_within(&self, range: Range) -> bool {
        self.mending
            .as_ref()
            .is_some_and(|mending| mending.ranges.iter().any(|damaged| damaged.overlaps(range)))
    }

    pub(super) fn mend_deadline(&self) -> Option<Time> {
        self.mending.as_ref().map(|mending| mending.due)
    }

    pub(super) fn advance_mend(&mut self, turn: &mut Turn) {
        let host = &mut *turn.host;
        if self
            .mending
            .as_ref()
            .is_some_and(|mending| mending.due <= host.now && mending.attempts >= ATTEMPTS)
        {
            self.give_way();
        }
        let Some(mending) = self.mending.as_mut().filter(|mending| mending.due <= host.now) else { return };
        if let Some(&range) = mending.ranges.front().filter(|_| mending.attempts >= ATTEMPTS) {
            mending.pass_on();
            // Every other replica may be damaged too, each in another place.
            let half = (range.len / 2).next_multiple_of(8 * SECTOR_BYTES);
            if half < range.len && mending.ranges.len() < MEND_RANGES {
                mending.ranges.extend([
                    Range::new(range.offset, half),
                    Range::new(range.offset + half, range.len - half),
                ]);
            } else {
                tracing::error!(chunk = %self.chunk, ?range, "no replica within reach can mend this range");
            }
        }
        let Some(&range) = mending.ranges.front() else {
            self.mending = None;
            return;
        };
        mending.source += usize::from(mending.attempts > 0);
        mending.attempts += 1;
        (mending.asked, mending.due) = (None, host.now + ASK_AGAIN_AFTER);
        let mut sources: Vec<ReplicaId> =
            self.group.peers().filter(|peer| host.is_up_for(self.chunk, peer.node)).collect();
        sources.sort_unstable();
        sources.dedup();
        let Some(&source) = sources.get(mending.source % sources.len().max(1)) else { return };

        let id = host.rng.random();
        (mending.asked, mending.due) = (Some(id), host.now + ANSWER_WITHIN);
        // What the blocks show beyond the applied entries will be applied again, unless a copy brought it.
        let stamp = host.store.max_stamp(self.chunk, range);
        let through =
            if self.group.is_receiving_copy() { stamp } else { stamp.min(self.group.applied().last()) };
        self.send(
            turn,
            source,
            Lane::Control,
            Talk::Mend(id, MendMessage::Ask(range, through)),
            &Payload::EMPTY,
        );
    }

    pub(super) fn on_mend_message(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        id: u64,
        message: &MendMessage,
        payload: Payload,
    ) {
        let host = &mut *turn.host;
        if let &MendMessage::Ask(range, through) = message {
            let is_fair = range.len <= REPAIR_PIECE_BYTES && range.is_sectors_within(self.chunk_bytes);
            if !is_fair
                || self.group.blocks_through() < through
                || host.scheduler.held_bytes() >= 2 * NODE_HELD_BYTES
            {
                return self.on_mend_read(turn, from, id, through, None);
            }
            let (read, stamp) = (host.store.read(self.chunk, range), host.store.max_stamp(self.chunk, range));
            return self.track(host, read, range.len, ReadPurpose::Repair { to: from, request: id, stamp });
        }
        if self.mending.as_ref().is_none_or(|mending| mending.asked != Some(id)) {
            return;
        }
        let is_admitted = matches!(*message, MendMessage::Data(_, source) if self.group.admit_repair(source));
        self.store_payload(turn, &Payload::EMPTY);
        let host = &mut *turn.host;
        let Some(mending) = self.mending.as_mut().filter(|mending| mending.asked == Some(id)) else { return };
        let range = mending.ranges[0];
        // A store that cannot read a page of its index reports unwritten blocks as damaged too, and
        // repair must not fill it with them.
        let parts = nonzero_parts(range, payload.bytes());
        match *message {
            MendMessage::Data(stamp, _)
                if is_admitted
                    && stamp.0 <= MAX_COUNTER
                    && payload.len() as u64 == range.len
                    && host
                        .store
                        .has_room(parts.iter().map(|part| part.len.next_multiple_of(BLOCK_BYTES)).sum()) =>
            {
                tracing::info!(chunk = %self.chunk, ?range, source = %from, "mended");
                range.gaps(&parts).for_each(|gap| host.store.zero(self.chunk, gap, stamp));
                for part in parts {
                    host.store.install(
                        self.chunk,
                        part.offset,
                        slice_of(payload.bytes(), range, part),
                        stamp,
                    );
                }
                host.meters.counters.damage_mended += 1;
                self.mended_at = Some(host.now);
                mending.pass_on();
                self.note_own_change(range);
            }
            _ => (mending.asked, mending.due) = (None, host.now + ASK_AGAIN_AFTER),
        }
    }

    pub(super) fn on_mend_read(
        &mut self,
        turn: &mut Turn,
        to: ReplicaId,
        id: u64,
        stamp: Index,
        bytes: Option<Bytes>,
    ) {
        match bytes {
            Some(bytes) => self.send(
                turn,
                to,
                Lane::Repair,
                Talk::Mend(id, MendMessage::Data(stamp, self.group.provenance())),
                &Payload::new(bytes),
            ),
            None => self.send(turn, to, Lane::Control, Talk::Mend(id, MendMessage::Refused), &Payload::EMPTY),
        }
    }
}
