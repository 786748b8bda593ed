//! An owner's reads that leave together share one round, whatever their chunks (C2).
//!
//! A leader serves only if it has every command that the owner was answered. So a read can be stale only if a later owner
//! has written, which it does only once it has fenced *every* chunk (C6). Hence any call that was made after the read,
//! and that a majority of any one chunk has confirmed, confirms the read. No clock decides that.
//!
//! An owner that is resumed unnoticed has forgotten what it was answered. So only one that notices each resume does this (C8).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::KIB;
use parvol_types::timing::{BEAT, TICK};
use parvol_wire::{Payload, RequestBody};

use super::call::Call;
use super::{Answered, CallId, Router};

/// A longer read would keep the others waiting for its bytes.
const CONFIRMING_READ_BYTES: u64 = 64 * KIB;
/// A read whose data has waited this long asks its own chunk, so that a chunk without a majority holds up no other (C7).
const LATE: Duration = TICK.saturating_mul(2);

#[derive(Debug, Default)]
pub(super) struct SharedReads {
    /// The reads that have their data, and since when.
    unconfirmed: BTreeMap<CallId, (Time, Answered)>,
    /// The latest call that a majority has confirmed.
    confirmed: Option<CallId>,
    /// The last probe that late reads have made of each chunk.
    probes: BTreeMap<usize, CallId>,
    probe_at: Option<Time>,
}

impl SharedReads {
    pub fn forget(&mut self, id: CallId) {
        self.unconfirmed.remove(&id);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.probe_at.filter(|_| !self.unconfirmed.is_empty())
    }
}

impl Router {
    /// Of the calls that are about to leave, the last short read keeps its round for the reads before it.
    pub(super) fn share_rounds(&mut self, now: Time) {
        if self.shared_reads.deadline().is_some_and(|due| due <= now) {
            self.probe_for_late_reads(now);
        }
        if self.next_call.0 - self.first_new.0 < 2 || !self.machine.notices_resumes() {
            return;
        }
        let length = |call: &Call| {
            if let RequestBody::Read { range, .. } = call.message.ask { Some(range.len) } else { None }
        };
        let reads =
            self.calls.range_mut(self.first_new..).rev().filter_map(|(_, call)| Some((length(call)?, call)));
        for (_, call) in reads.skip_while(|(bytes, _)| *bytes > CONFIRMING_READ_BYTES).skip(1) {
            // After a resume, each chunk must first show what the gateway has forgotten.
            call.shares_round = call.message.freshness.as_ref().is_some_and(|it| it.machine.is_none());
        }
    }

    fn probe_for_late_reads(&mut self, now: Time) {
        let late = self.shared_reads.unconfirmed.values().filter(|(since, _)| now - *since >= LATE);
        let chunks = Vec::from_iter(late.map(|(_, answer)| answer.chunk));
        let is_stalled = chunks.len() == self.shared_reads.unconfirmed.len();
        self.shared_reads.probe_at = Some(now + if is_stalled { BEAT } else { LATE });
        for chunk in chunks {
            if self.shared_reads.probes.get(&chunk).is_none_or(|probe| !self.calls.contains_key(probe)) {
                let probe = self.call(None, chunk, self.ask_probe(), Payload::EMPTY);
                self.shared_reads.probes.insert(chunk, probe);
            }
        }
    }

    /// Passes on a call's final answer once that is confirmed, and the reads that it confirms in turn.
    pub(super) fn deliver(&mut self, now: Time, (id, call): (CallId, &Call), answer: Answered) {
        let shared = &mut self.shared_reads;
        match (&answer.result, &call.message.ask) {
            (Ok(_), _)
                if call.shares_round
                    && shared.confirmed < Some(id)
                    && !planted!(self, SharedReadsUnconfirmed) =>
            {
                let due = now + LATE;
                shared.probe_at = Some(shared.deadline().map_or(due, |planned| planned.min(due)));
                shared.unconfirmed.insert(id, (now, answer));
                return;
            }
            (Ok(_), _) if call.shares_round => {}
            (Ok(_), ask) => {
                self.confirmed_at = self.confirmed_at.max(call.made);
                if matches!(
                    ask,
                    RequestBody::Read { .. } | RequestBody::Extents { .. } | RequestBody::Command(_)
                ) {
                    shared.confirmed = shared.confirmed.max(Some(id));
                    while let Some(read) = shared.unconfirmed.first_entry().filter(|it| *it.key() < id) {
                        self.answers.push_back(read.remove().1);
                    }
                }
            }
            // The owner has been fenced.
            (Err(refusal), _) if shared.probes.get(&answer.chunk) == Some(&id) => {
                let refuse = |(_, read)| Answered { result: Err(*refusal), payload: Payload::EMPTY, ..read };
                self.answers.extend(std::mem::take(&mut shared.unconfirmed).into_values().map(refuse));
            }
            (Err(_), _) => {}
        }
        self.answers.push_back(answer);
    }
}
