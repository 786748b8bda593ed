//! What a chunk does with each request, in the plainest way. It panics at an owner that breaks a rule.

use std::collections::BTreeMap;

use bytes::Bytes;
use parvol_types::limits::{MAX_PREDECESSORS, SECTOR_BYTES, SESSION_COMMANDS};
use parvol_types::request::{Command, CrossChunkId, Decision, Op, Outcome, RequestError};
use parvol_types::{Epoch, Range, Seq, SnapshotId};
use parvol_wire::{RequestBody, ResponseBody, SnapshotQuery};

const SECTOR: usize = SECTOR_BYTES as usize;

#[derive(Clone, Default)]
pub struct Chunk {
    pub epoch: Epoch,
    pub intent: Option<(CrossChunkId, Range, Bytes)>,
    /// The intent of the chunk before that shares the fate of this one's.
    chained: Option<CrossChunkId>,
    /// A whole copy of the chunk for each.
    pub snapshots: BTreeMap<SnapshotId, Chunk>,
    sectors: BTreeMap<u64, Bytes>,
    decisions: BTreeMap<CrossChunkId, Decision>,
    outcomes: BTreeMap<(Epoch, Seq), Outcome>,
    /// All of this owner's commands up to this one have taken effect.
    complete: Seq,
    /// Only a `Prepare` that was cancelled may leave its `Resolve` without an intent.
    has_cancelled: bool,
}

impl Chunk {
    /// The answer and its payload, or `None` while a predecessor is missing.
    pub fn serve(
        &mut self,
        ask: &RequestBody,
        data: &Bytes,
    ) -> Option<(Result<ResponseBody, RequestError>, Vec<u8>)> {
        let fenced = Err(RequestError::Fenced { by: self.epoch, certain: true });
        let answer = match *ask {
            RequestBody::Echo(_) => unreachable!("this chunk announces nothing"),
            RequestBody::Command(ref command) => match self.outcomes.get(&(command.epoch, command.seq)) {
                Some(outcome) => Ok(ResponseBody::Outcome(*outcome)),
                None if command.epoch < self.epoch => fenced,
                None => Ok(ResponseBody::Outcome(self.command(command, data)?)),
            },
            RequestBody::Fence(epoch)
            | RequestBody::Check(epoch)
            | RequestBody::Read { epoch, .. }
            | RequestBody::Extents { epoch, .. }
                if epoch < self.epoch =>
            {
                fenced
            }
            RequestBody::Fence(epoch) => {
                if epoch > self.epoch {
                    (self.epoch, self.complete) = (epoch, Seq(0));
                }
                Ok(ResponseBody::Outcome(Outcome::Owned {
                    intent: self.intent.as_ref().map(|intent| intent.0),
                }))
            }
            RequestBody::Read { epoch, range } => {
                assert_eq!(epoch, self.epoch, "a read before the fence");
                // A stray copy of an answered read may meet a later intent, and is never looked at.
                if self.intent.as_ref().is_some_and(|intent| intent.1.overlaps(range)) {
                    return Some((Ok(ResponseBody::Data), vec![0xEE; range.len as usize]));
                }
                return Some((Ok(ResponseBody::Data), self.read(range)));
            }
            RequestBody::Extents { epoch, range } => {
                assert_eq!(epoch, self.epoch, "a read before the fence");
                let sectors = self.sectors.range(range.offset..range.end());
                let written = sectors.map(|(offset, _)| Range::new(*offset, SECTOR_BYTES)).collect();
                Ok(ResponseBody::Extents { written, through: range.end() })
            }
            RequestBody::Check(epoch) => {
                assert_eq!(epoch, self.epoch, "a check before the fence");
                Ok(ResponseBody::Checked(Default::default()))
            }
            RequestBody::Snapshot(id, query) => match (self.snapshots.get_mut(&id), query) {
                (None, _) => Ok(ResponseBody::NoSuchSnapshot),
                (Some(copy), SnapshotQuery::Read(range)) => {
                    return Some((Ok(ResponseBody::Data), copy.read(range)));
                }
                (Some(copy), SnapshotQuery::Extents(range)) => {
                    return copy.serve(&RequestBody::Extents { epoch: copy.epoch, range }, data);
                }
                (Some(_), SnapshotQuery::Changes(..) | SnapshotQuery::Digest(_)) => {
                    unreachable!("no script asks")
                }
            },
            RequestBody::Digest { .. }
            | RequestBody::Salvage(_)
            | RequestBody::SalvageOf(..)
            | RequestBody::WithWatermark(..)
            | RequestBody::Handover(_)
            | RequestBody::UnconfirmedRead(..)
            | RequestBody::Pledged(_)
            | RequestBody::Live(_)
            | RequestBody::Ping
            | RequestBody::Lead
            | RequestBody::Identify
            | RequestBody::Vouch(_) => {
                unreachable!("not the leader's business")
            }
        };
        Some((answer, Vec::new()))
    }

    pub fn read(&self, range: Range) -> Vec<u8> {
        let mut data = vec![0; range.len as usize];
        for (offset, sector) in self.sectors.range(range.offset..range.end()) {
            data[(offset - range.offset) as usize..][..SECTOR].copy_from_slice(sector);
        }
        data
    }

    fn command(&mut self, command: &Command, data: &Bytes) -> Option<Outcome> {
        assert_eq!(command.epoch, self.epoch, "a command before the fence");
        assert_eq!(command.op.payload_bytes(), data.len() as u64);
        assert!(
            command.after.len() <= MAX_PREDECESSORS && command.after.iter().all(|seq| *seq < command.seq)
        );
        assert!(command.seq.0 - self.complete.0 <= SESSION_COMMANDS, "a command beyond the window");
        if !command.after.iter().all(|seq| self.outcomes.contains_key(&(command.epoch, *seq))) {
            return None;
        }
        let outcome = self.apply(command.op, data);
        self.outcomes.insert((command.epoch, command.seq), outcome);
        while self.outcomes.contains_key(&(self.epoch, self.complete.next())) {
            self.complete = self.complete.next();
        }
        Some(outcome)
    }

    fn apply(&mut self, op: Op, data: &Bytes) -> Outcome {
        let prepared =
            self.intent.as_ref().zip(op.range()).is_some_and(|(intent, range)| intent.1.overlaps(range));
        assert!(!prepared, "a command that overlaps an unresolved intent");
        match op {
            Op::Write(range) | Op::Zero(range) => self.store(range, data),
            Op::Cancel(_) => self.has_cancelled = true,
            Op::Rollback(_) | Op::Note(_) | Op::FenceReaders => unreachable!("no script has one"),
            Op::Freeze(id) => {
                assert!(self.intent.is_none(), "a freeze within a cross-chunk write");
                let copy = Self { sectors: self.sectors.clone(), ..Self::default() };
                assert!(self.snapshots.insert(id, copy).is_none(), "a snapshot is cut twice");
            }
            Op::Prepare(border, range) => self.intent = Some((border, range, data.clone())),
            Op::PrepareZero(border, range, lower) => {
                self.intent = Some((border, range, Bytes::new()));
                self.chained = lower.map(|seq| CrossChunkId { seq, ..border });
            }
            Op::Decide(border, range) | Op::DecideZero(border, range) => {
                let decision = *self.decisions.entry(border).or_insert(Decision::Commit);
                if decision == Decision::Commit {
                    self.store(range, data);
                }
                return Outcome::Decided(decision);
            }
            Op::Abort(border) => {
                return Outcome::Decided(*self.decisions.entry(border).or_insert(Decision::Abort));
            }
            Op::Resolve(_, Decision::Abort) if self.intent.is_none() && self.has_cancelled => {}
            Op::Resolve(border, decision) => {
                let (prepared, range, data) = self.intent.take().expect("there is an intent to resolve");
                assert_eq!(prepared, border);
                if let Some(lower) = self.chained.take() {
                    assert_eq!(self.decisions.insert(lower, decision), None, "a trim is decided twice");
                }
                if decision == Decision::Commit {
                    self.store(range, &data);
                }
            }
        }
        Outcome::Done
    }

    /// No data means zeroes.
    fn store(&mut self, range: Range, data: &Bytes) {
        if data.is_empty() {
            self.sectors.retain(|offset, _| !(range.offset..range.end()).contains(offset));
        }
        for at in (0..data.len()).step_by(SECTOR) {
            self.sectors.insert(range.offset + at as u64, data.slice(at..at + SECTOR));
        }
    }
}
