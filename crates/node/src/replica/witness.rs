//! Commands that a gateway sends to every replica, so that it can answer after one round trip.
//!
//! This is as much as it takes to measure that. Votes do not carry the records, and a node cannot
//! start from a disk that holds one.

use std::collections::BTreeMap;

use parvol_types::request::Command;
use parvol_types::{EntryId, Epoch, Index, Seq, Term};
use parvol_wire::{Answer, Payload};

use super::{Client, Replica};
use crate::host::{Host, Turn};
use crate::saved;

/// The store holds a record as an entry of this term, at the command's number.
pub(crate) const RECORD_TERM: Term = Term(u64::MAX);

pub(super) type Records = BTreeMap<Seq, Record>;

pub(super) struct Record {
    epoch: Epoch,
    term: Term,
    admitted: bool,
    /// Absent once the record is synced.
    client: Option<Client>,
}

fn name(seq: Seq) -> EntryId {
    EntryId { index: Index(seq.0), term: RECORD_TERM }
}

impl Replica {
    pub(super) fn witness(
        &mut self,
        host: &mut Host,
        client: Client,
        command: &Command,
        payload: &Payload,
        admitted: bool,
    ) {
        let (ledger, bytes) = (self.group.ledger(), command.op.payload_bytes());
        let is_new = !ledger.done.contains(command.seq) && !self.records.contains_key(&command.seq);
        let may_answer = command.epoch == ledger.epoch && !self.group.is_suspect();
        if is_new
            && may_answer
            && bytes == payload.len() as u64
            && host.has_room(bytes, host.headroom_bytes())
        {
            host.store.append(self.chunk, name(command.seq), saved::encode(command), payload.bytes().clone());
            let record =
                Record { epoch: command.epoch, term: self.group.term(), admitted, client: Some(client) };
            self.records.insert(command.seq, record);
        }
    }

    pub fn on_recorded(&mut self, turn: &mut Turn, id: EntryId) {
        if let Some(Record { term, admitted, client, .. }) = self.records.get_mut(&Seq(id.index.0))
            && let Some(client) = client.take()
            && *term == self.group.term()
        {
            client.answer(turn, Ok(Answer::Witnessed { term: *term, admitted: *admitted }));
        }
    }

    /// A record is needed until its command is done or its epoch is over.
    pub(super) fn drop_records(&mut self, host: &mut Host) {
        let ledger = self.group.ledger();
        self.records.retain(|&seq, record| {
            let is_needed = record.epoch == ledger.epoch && !ledger.done.contains(seq);
            if !is_needed {
                host.store.release(self.chunk, name(seq));
            }
            is_needed
        });
    }
}
