//! The comparison of one chunk's replicas, a range at a time.
//!
//! Equal digests pass. Unequal ones may only mean that a write had reached some replicas and not
//! others, so they count only if each replica had applied every entry that touched the range on any
//! of them. Otherwise the range is cut up, since a smaller one is less likely to be written meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::limits::{KIB, MAX_REQUEST_BYTES, SECTOR_BYTES};
use parvol_types::{ChunkId, Index, NodeId, Range, ReplicaId, Time};
use parvol_wire::{Payload, Request, RequestBody, Response, ResponseBody, SnapshotQuery, Transport};

use super::{Finding, Shared};
use crate::links::Channel;

const PARTS: u64 = 8;
const SMALLEST_PART_BYTES: u64 = 4 * KIB;
const RETRY_AFTER: Duration = Duration::from_millis(5);
const REFUSED_RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long a replica that can be reached may withhold a digest, or stay behind on one range.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A replica to compare: the one with this serial, or whichever the node holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Voter {
    pub node: NodeId,
    pub serial: Option<u32>,
}

impl Voter {
    fn is(self, replica: ReplicaId) -> bool {
        self.node == replica.node && self.serial.is_none_or(|serial| serial == replica.serial)
    }
}

#[derive(Clone, Copy, Debug)]
struct Account {
    digest: u128,
    applied: Index,
    stamp: Index,
    next_written: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
enum Replica {
    ToAsk {
        at: Time,
    },
    Asked {
        tag: u64,
        conn: Conn,
    },
    Answered(Account),
    /// Another node has its address, or its node holds another replica.
    Absent,
}

#[derive(Debug)]
pub(super) struct Scan {
    chunk: ChunkId,
    /// The chunk's place in the volume.
    extent: Range,
    replicas: BTreeMap<Voter, Replica>,
    /// The range being compared, and since when.
    range: Range,
    since: Time,
    /// The parts of a range that was cut up, the next one last.
    parts: Vec<Range>,
    /// All before this has been compared, is unwritten, or is in `range` or `parts`.
    cursor: u64,
    equal_bytes: u64,
}

impl Scan {
    pub fn new(chunk: ChunkId, extent: Range, voters: &BTreeSet<Voter>, now: Time) -> Self {
        let replicas = voters.iter().map(|&voter| (voter, Replica::ToAsk { at: now })).collect();
        let range = Range::new(0, extent.len.min(MAX_REQUEST_BYTES));
        Self { chunk, extent, replicas, range, since: now, parts: Vec::new(), cursor: 0, equal_bytes: 0 }
    }

    pub fn index(&self) -> usize {
        self.chunk.index as usize
    }

    pub fn begin_again(&mut self, voters: &BTreeSet<Voter>, now: Time, shared: &mut Shared) {
        shared.progress.done_bytes -= self.cursor;
        shared.progress.equal_bytes -= self.equal_bytes;
        // A difference stands, whoever has left since.
        let index = self.chunk.index;
        shared
            .findings
            .retain(|finding| !matches!(finding, Finding::Unreachable { chunk, .. } if *chunk == index));
        *self = Self::new(self.chunk, self.extent, voters, now);
    }

    pub fn response(&mut self, now: Time, node: NodeId, response: &Response) {
        let is_asked =
            |replica: &Replica| matches!(*replica, Replica::Asked { tag, .. } if tag == response.tag);
        if let Some((voter, replica)) =
            self.replicas.iter_mut().find(|it| it.0.node == node && is_asked(it.1))
        {
            *replica = match response.answer {
                Ok(ResponseBody::Digest { replica, .. }) if !voter.is(replica) => Replica::Absent,
                Ok(ResponseBody::Digest { digest, applied, stamp, next_written, .. }) => {
                    Replica::Answered(Account { digest, applied, stamp, next_written })
                }
                _ => Replica::ToAsk { at: now + REFUSED_RETRY_AFTER },
            };
        }
    }

    pub fn retry_at(&self, now: Time) -> Option<Time> {
        let planned = |replica: &Replica| if let Replica::ToAsk { at } = replica { Some(*at) } else { None };
        self.replicas.values().filter_map(planned).filter(|at| *at > now).min()
    }

    /// Returns whether there is more to do.
    pub fn advance(&mut self, now: Time, net: &mut impl Transport, shared: &mut Shared) -> bool {
        let answered = |replica: &Replica| if let Replica::Answered(it) = replica { Some(*it) } else { None };
        let accounts: Option<Vec<Account>> = self.replicas.values().map(answered).collect();
        let more = accounts.is_none_or(|accounts| self.judge(now, &accounts, shared));
        if more {
            self.ask(now, net, shared);
        }
        let more = more && !self.replicas.is_empty();
        if !more {
            self.move_cursor(self.extent.len, shared);
        }
        more
    }

    fn ask(&mut self, now: Time, net: &mut impl Transport, shared: &mut Shared) {
        self.replicas.retain(|&Voter { node, .. }, replica| {
            let waiting = !matches!(replica, Replica::Answered(_));
            // Twice the patience of `judge`, so that a replica that lags is not called unreachable.
            let is_given_up = waiting && (shared.is_lost(now, node) || now - self.since >= 2 * TIMEOUT);
            if is_given_up || matches!(replica, Replica::Absent) {
                shared.findings.push(Finding::Unreachable { chunk: self.chunk.index, node });
                return false;
            }
            let links = &mut shared.links;
            match *replica {
                Replica::Asked { conn, .. } if links.node_of(conn).is_some() => links.await_answer(now, node),
                Replica::Asked { .. } => *replica = Replica::ToAsk { at: now },
                Replica::ToAsk { at } if now >= at => {
                    if links.is_reachable(now, node) || links.may_redial(now, node) {
                        shared.last_tag += 1;
                        let (tag, range) = (shared.last_tag, self.range);
                        let of_snapshot =
                            |snapshot| RequestBody::Snapshot(snapshot, SnapshotQuery::Digest(range));
                        let ask = shared.snapshot.map_or(RequestBody::Digest { range }, of_snapshot);
                        let request = Request::new(tag, self.chunk, ask);
                        let conn = links.send(now, net, (node, Channel::Bulk), &request, &Payload::EMPTY);
                        *replica = Replica::Asked { tag, conn };
                    }
                }
                Replica::ToAsk { .. } | Replica::Answered(_) | Replica::Absent => {}
            }
            true
        });
    }

    /// Every replica has answered. Returns whether there is another range to ask about.
    fn judge(&mut self, now: Time, accounts: &[Account], shared: &mut Shared) -> bool {
        if self.cursor < self.range.end() {
            let next = accounts.iter().filter_map(|account| account.next_written).min().unwrap_or(u64::MAX);
            let next = (next - next % SECTOR_BYTES).clamp(self.range.end(), self.extent.len);
            self.move_cursor(next, shared);
        }

        let (chunk, range) =
            (self.chunk.index, Range::new(self.extent.offset + self.range.offset, self.range.len));
        let last_touch = accounts.iter().map(|account| account.stamp).max().unwrap_or_default();
        if accounts.iter().all(|account| account.digest == accounts[0].digest) {
            shared.progress.equal_bytes += range.len;
            self.equal_bytes += range.len;
        } else if accounts.iter().all(|account| account.applied >= last_touch) {
            let digests = self
                .replicas
                .keys()
                .map(|voter| voter.node)
                .zip(accounts.iter().map(|it| it.digest))
                .collect();
            shared.findings.push(Finding::Difference { chunk, range, digests });
        } else if range.len > SMALLEST_PART_BYTES {
            self.cut_up();
        } else if now - self.since < TIMEOUT {
            self.ask_all_at(now + RETRY_AFTER);
            return true;
        } else {
            shared.findings.push(Finding::Unsettled { chunk, range });
            return false;
        }

        let rest = Range::new(self.cursor, (self.extent.len - self.cursor).min(MAX_REQUEST_BYTES));
        (self.range, self.since) = (self.parts.pop().unwrap_or(rest), now);
        self.ask_all_at(now);
        self.range.len > 0
    }

    fn cut_up(&mut self) {
        let Range { offset, len } = self.range;
        let part = len.div_ceil(PARTS).next_multiple_of(SMALLEST_PART_BYTES);
        let starts = (0..len.div_ceil(part)).rev().map(|number| number * part);
        self.parts.extend(starts.map(|start| Range::new(offset + start, part.min(len - start))));
    }

    fn ask_all_at(&mut self, at: Time) {
        self.replicas.values_mut().for_each(|replica| *replica = Replica::ToAsk { at });
    }

    fn move_cursor(&mut self, to: u64, shared: &mut Shared) {
        shared.progress.done_bytes += to - self.cursor;
        self.cursor = to;
    }
}
