//! Whose payloads wait in each of the store's write queues.
//!
//! A queue is written roughly in order. So whatever it has shrunk by is credited to its oldest payloads, and no
//! write needs to be followed through its group and the store.

use std::collections::VecDeque;

use parvol_store::WriteQueue;
use parvol_types::Time;

use super::flow::Tenant;
use super::flows::Flows;
use crate::context::Store;

const QUEUES: [WriteQueue; 4] =
    [WriteQueue::Urgent, WriteQueue::Pages, WriteQueue::Large, WriteQueue::Background];

pub(super) struct Write {
    pub tenant: Tenant,
    pub bytes: u64,
    /// Whether another node has admitted it, as the leader.
    pub is_entry: bool,
    /// When it was taken, if it is urgent.
    pub urgent_since: Option<Time>,
}

#[derive(Default)]
pub(super) struct Unwritten {
    writes: [VecDeque<Write>; 4],
    bytes: [u64; 4],
    /// The part of that which other leaders have admitted.
    pub entry_bytes: [u64; 4],
    /// What the store had written at the last update.
    written_bytes: u64,
}

impl Unwritten {
    pub fn bytes(&self) -> u64 {
        self.bytes.iter().sum()
    }

    pub fn push(&mut self, queue: WriteQueue, write: Write, flows: &mut Flows, now: Time) {
        let counts = if write.is_entry {
            &mut self.entry_bytes
        } else {
            &mut flows.flow(write.tenant, now).outstanding_bytes
        };
        counts[queue as usize] += write.bytes;
        self.bytes[queue as usize] += write.bytes;
        self.writes[queue as usize].push_back(write);
    }

    /// Takes off what the store has written, or was never given.
    pub fn update(&mut self, store: &Store, flows: &mut Flows, now: Time) {
        for queue in QUEUES {
            let at = queue as usize;
            let left_bytes = store.queued_bytes(queue) + store.set_aside_bytes(queue).1;
            while self.bytes[at] > left_bytes {
                let write = self.writes[at].front_mut().expect("its bytes are counted");
                let bytes = write.bytes.min(self.bytes[at] - left_bytes);
                let flow = flows.flow(write.tenant, now);
                let counts = if write.is_entry { &mut self.entry_bytes } else { &mut flow.outstanding_bytes };
                counts[at] -= bytes;
                self.bytes[at] -= bytes;
                write.bytes -= bytes;
                let ended = if write.bytes == 0 { self.writes[at].pop_front() } else { None };
                if let Some(since) = ended.as_ref().and_then(|write| write.urgent_since) {
                    flow.log.note_written(now - since, now);
                }
                flows.cost.note_ended(0, ended.is_some().into());
            }
        }
        // A payload that was refused, or a duplicate, must not make the disk look fast.
        let before = std::mem::replace(&mut self.written_bytes, store.written_bytes());
        flows.cost.note_ended(self.written_bytes - before, 0);
        flows.cost.note_outstanding(self.bytes());
    }

    pub fn check_invariants(&self, flows: &Flows) {
        for at in 0..QUEUES.len() {
            let admitted_bytes: u64 = flows.by_tenant.values().map(|flow| flow.outstanding_bytes[at]).sum();
            assert_eq!(
                self.bytes[at],
                admitted_bytes + self.entry_bytes[at],
                "the count of unwritten payload"
            );
            assert_eq!(self.bytes[at] == 0, self.writes[at].is_empty(), "a write has no payload");
        }
    }
}
