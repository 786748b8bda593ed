//! One request to one chunk, and when to send it again.

use std::time::Duration;

use parvol_io::Conn;
use parvol_types::limits::{KIB, MAX_EXTENTS, SECTOR_BYTES};
use parvol_types::reader::LiveQuery;
use parvol_types::request::{Command, Op, Outcome};
use parvol_types::timing::{BEAT, Backoff, ELECTION, GIVE_UP, MEMORY, OVERDUE, SILENCE};
use parvol_types::{NodeId, Range, Time};
use parvol_wire::{Payload, Request, RequestBody, ResponseBody, SnapshotQuery, Transport};

use super::copy_budget::CopyBudget;
use super::route::Route;
use crate::RequestId;
use crate::links::{Channel, Links};
use crate::vouching::Vouching;

/// How often a small call is soon repeated, on alternate connections. A lost packet would otherwise
/// cost it a timeout of TCP's.
const QUICK_COPIES: u32 = 3;
/// An urgent call counts as small up to this length. A longer one may be late just because it is long.
const SMALL_CALL_BYTES: u64 = 32 * KIB;

const MOST_DOUBLINGS: u32 = 3;
/// After this long, an unanswered predecessor is taken to have arrived. All of a gateway's data crosses 100 Mbit/s sooner.
const LONGEST_TRANSIT: Duration = Duration::from_secs(30);

/// The copies of a call that its present node has been sent.
#[derive(Clone, Copy, Debug)]
struct Sent {
    node: NodeId,
    conn: Conn,
    first: Time,
    last: Time,
    copies: u32,
    /// When it is taken for a lost packet, if it may have a quick copy.
    quick_copy_at: Option<Time>,
}

#[derive(Debug)]
pub(super) struct Call {
    pub request: Option<RequestId>,
    pub message: Request,
    pub payload: Payload,
    pub made: Time,
    /// Whether it is a read that another call [confirms](super::shared_reads).
    pub shares_round: bool,
    channel: Channel,
    /// How often it has been sent, to any node.
    copies: u32,
    sent: Option<Sent>,
    first_refused: Option<Time>,
    last_refused: Time,
    /// When it was first and last refused for a full disk. A long break, such as an outage, starts that again.
    found_full: Option<(Time, Time)>,
}

impl Call {
    pub fn new(request: Option<RequestId>, message: Request, payload: Payload) -> Self {
        let channel = match (&message.ask, message.ask.data_range()) {
            (RequestBody::Command(_), _) => Channel::for_transfer(payload.class(), payload.len() as u64),
            (_, Some(range)) => Channel::for_read(range.len, message.tag),
            (RequestBody::Extents { .. } | RequestBody::Snapshot(..) | RequestBody::Live(_), _) => {
                Channel::Pages
            }
            _ => Channel::Control,
        };
        let made = Time::default();
        Self {
            request,
            message,
            payload,
            made,
            shares_round: false,
            channel,
            copies: 0,
            sent: None,
            first_refused: None,
            last_refused: made,
            found_full: None,
        }
    }

    pub fn chunk(&self) -> usize {
        self.message.chunk.index as usize
    }

    pub fn command(&self) -> Option<&Command> {
        if let RequestBody::Command(command) = &self.message.ask { Some(command) } else { None }
    }

    pub fn is_note(&self) -> bool {
        self.command().is_some_and(|it| matches!(it.op, Op::Note(_)))
    }

    /// A cancelled write serves a request, and a note serves none.
    pub fn is_cancelled_note(&self) -> bool {
        self.request.is_none() && self.command().is_some_and(|it| matches!(it.op, Op::Cancel(_)))
    }

    /// The node that owes the answer.
    pub fn node(&self) -> Option<NodeId> {
        self.sent.map(|sent| sent.node)
    }

    /// Whether no node has said anything about it for so long that the path to the leader is in doubt. A
    /// connection that loses packets may break sooner than that, so sending it again does not count.
    pub fn is_overdue(&self, now: Time, links: &Links) -> bool {
        self.copies > 0
            && now - self.made.max(self.last_refused) >= links.call_timeout(now, self.node(), OVERDUE)
    }

    /// That node will not answer.
    pub fn recall(&mut self) {
        self.sent = None;
    }

    pub fn note_full(&mut self, now: Time) {
        let earlier = self.found_full.filter(|&(_, last)| now - last < GIVE_UP);
        self.found_full = Some((earlier.map_or(now, |(first, _)| first), now));
    }

    /// For how long it has been refused for a full disk, if its latest refusal was one of those.
    pub fn full_for(&self) -> Duration {
        let present = self.found_full.filter(|&(_, last)| last == self.last_refused);
        present.map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// That node has refused it as busy. Returns whether it is a write or short trim that is stalled, which is once
    /// it has been refused for longer than a failover takes. The `earlier` calls come latest first.
    pub fn refused<'a>(&mut self, now: Time, earlier: impl Iterator<Item = &'a Self>) -> bool {
        self.recall();
        self.last_refused = now;
        if self.first_refused.is_none() && now - self.made < LONGEST_TRANSIT && self.has_overtaken(earlier) {
            return false;
        }
        now - *self.first_refused.get_or_insert(now) >= SILENCE + ELECTION
            && matches!(&self.message.ask, RequestBody::Command(command) if command.op.cancelled().is_some())
    }

    /// Whether it names a predecessor that may still be on its way, which is reason enough for a refusal.
    fn has_overtaken<'a>(&self, earlier: impl Iterator<Item = &'a Self>) -> bool {
        let after = self.command().map_or(&[][..], |command| &command.after);
        let Some(&first) = after.iter().min() else { return false };
        earlier
            .filter(|call| call.chunk() == self.chunk())
            .filter_map(|call| Some((call.command()?.seq, call.first_refused)))
            .take_while(|&(seq, _)| seq >= first)
            .any(|(seq, refused)| refused.is_none() && after.contains(&seq))
    }

    /// Makes further copies carry the [cancelled](Op::cancelled) command. Earlier ones may still win.
    pub fn cancel_write(&mut self) {
        let RequestBody::Command(command) = &mut self.message.ask else {
            unreachable!("a write is a command")
        };
        command.op = command.op.cancelled().expect("a write is cancelled once");
        (self.payload, self.channel) = (Payload::EMPTY, Channel::Urgent);
        self.recall();
    }

    /// The data that it or its answer carries.
    fn transfer_bytes(&self) -> usize {
        self.message.ask.data_range().map_or(self.payload.len(), |range| range.len as usize)
    }

    pub fn is_small(&self) -> bool {
        self.channel.spare().is_some() && self.payload.len() as u64 <= SMALL_CALL_BYTES
    }

    /// How long it has been with this node, if that owes the answer.
    pub fn wait_at(&self, now: Time, node: NodeId) -> Option<Duration> {
        self.sent.filter(|sent| sent.node == node).map(|sent| now - sent.first)
    }

    /// Sends a copy, and says when to think about another.
    pub fn send(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (links, budget): (&mut Links, &CopyBudget),
        node: NodeId,
        route: &Route,
        vouching: &Vouching,
    ) -> Time {
        self.message.freshness.iter_mut().for_each(|freshness| freshness.heard = route.tick());
        // Behind a stalled write this takes kilobytes, so no call keeps it.
        self.message.expected = vouching.expected(self.chunk());
        self.message.expected.is_confirmed_elsewhere = self.shares_round;
        let tag = self.message.tag;
        if self.message.ask.is_readers() {
            self.message.tag = vouching.watermarks.tag(self.chunk(), tag);
        }
        let conn = links.send(now, net, (node, self.channel), &self.message, &self.payload);
        (self.message.tag, self.message.expected) = (tag, Default::default());
        let (first, earlier) = self.sent.map_or((now, 0), |sent| (sent.first, sent.copies));
        let quick_copy_at = (self.is_small() && self.copies < QUICK_COPIES && budget.has_any())
            .then(|| now + route.small_timeout() * self.copies.max(1));
        self.copies += 1;
        let sent = Sent { node, conn, first, last: now, copies: earlier + 1, quick_copy_at };
        self.sent = Some(sent);
        quick_copy_at.unwrap_or(now + BEAT)
    }

    /// A node that keeps its connection owes an answer, however slow it is. But it answers only the last copy to arrive,
    /// and that can be an old one from a connection that we have closed. A late copy covers that rare loss.
    fn late_copy_at(&self, now: Time, sent: Sent, links: &Links) -> Time {
        let is_long = matches!(self.channel, Channel::Bulk | Channel::LongReads);
        let least = if is_long { GIVE_UP + OVERDUE } else { OVERDUE };
        let first = least.max(links.call_timeout(now, Some(sent.node), OVERDUE));
        sent.last + Backoff::doubling(first, MOST_DOUBLINGS).after(sent.copies - 1)
    }

    /// Sends the call if it should be, and says when to look again, if that is a matter of time.
    pub fn retry_if_due(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (links, budget): (&mut Links, &mut CopyBudget),
        route: &Route,
        vouching: &Vouching,
    ) -> Option<Time> {
        let leader = route.leader(now, links);
        self.sent.take_if(|sent| {
            links.node_of(sent.conn).is_none() || leader.is_some_and(|leader| leader != sent.node)
        });
        let Some(sent) = self.sent else {
            let leader = leader?;
            let resting_until = route.resting_until(now, self.payload.len());
            return Some(
                resting_until
                    .unwrap_or_else(|| self.send(now, net, (links, budget), leader, route, vouching)),
            );
        };
        links.await_answer(now, sent.node);
        let leader = leader?;
        if self.is_overdue(now, links) {
            links.ping_if_quiet(now, net, sent.conn);
            let ping_wait = links.ping_wait(now, sent.conn);
            // What has killed this connection may have killed those to the next leader, which are then timed from now.
            if ping_wait >= SILENCE && links.has_passed_path_check(now, leader) {
                route.replicas().for_each(|node| links.ping_all_quiet(now, net, node));
            }
            if links.is_dead(now, net, sent.conn, GIVE_UP) && ping_wait.max(now - sent.first) >= GIVE_UP {
                // Long checks that fail must not prolong themselves.
                if links.has_passed_path_check(now, leader) {
                    links.lengthen_path_check(now, leader, self.transfer_bytes());
                }
                links.hang_up(now, net, leader);
                return None;
            }
            links.check_path(now, net, leader);
        }
        let quick_copy_at = sent.quick_copy_at.filter(|_| budget.has_any());
        let again_at = quick_copy_at.unwrap_or_else(|| self.late_copy_at(now, sent, links));
        if now < again_at {
            // Budget that comes later is for the calls that are late then.
            self.sent = Some(Sent { quick_copy_at, ..sent });
            return Some(again_at);
        }
        if net.unsent_bytes(sent.conn) > 0 {
            // The node is taking in less than we send, and a copy would make that worse.
            if now - sent.last >= MEMORY {
                links.hang_up(now, net, sent.node);
            }
            return None;
        }
        if quick_copy_at.is_some() {
            budget.spend();
        }
        links.avoid((sent.node, self.channel), sent.conn);
        Some(self.send(now, net, (links, budget), leader, route, vouching))
    }

    /// Whether this is an answer that the call can have.
    pub fn accepts(&self, answer: &ResponseBody, payload: &Payload) -> bool {
        match (&self.message.ask, answer) {
            (RequestBody::Fence(_), ResponseBody::Outcome(Outcome::Owned { .. }))
            | (RequestBody::Check(_), ResponseBody::Checked(_))
            | (RequestBody::Snapshot(..), ResponseBody::NoSuchSnapshot) => true,
            (RequestBody::Command(command), ResponseBody::Outcome(outcome)) => match command.op {
                op if op.decides().is_some() => matches!(outcome, Outcome::Decided(_)),
                Op::Freeze(_) | Op::Rollback(_) => matches!(outcome, Outcome::Done | Outcome::NotFrozen),
                _ => *outcome == Outcome::Done,
            },
            (
                RequestBody::Read { range, .. } | RequestBody::Snapshot(_, SnapshotQuery::Read(range)),
                ResponseBody::Data,
            )
            | (RequestBody::Live(LiveQuery::Read { range, .. }), ResponseBody::LiveData(_)) => {
                payload.len() as u64 == range.len
            }
            (
                RequestBody::Extents { range, .. }
                | RequestBody::Live(LiveQuery::Extents(range))
                | RequestBody::Snapshot(_, SnapshotQuery::Extents(range) | SnapshotQuery::Changes(_, range)),
                ResponseBody::Extents { written, through },
            ) => extents_fit(*range, written, *through),
            _ => false,
        }
    }
}

fn extents_fit(asked: Range, written: &[Range], through: u64) -> bool {
    let starts = written.iter().map(|range| range.offset);
    let earlier_ends = [asked.offset].into_iter().chain(written.iter().map(|range| range.end()));
    (asked.offset + 1..=asked.end()).contains(&through)
        && through.is_multiple_of(SECTOR_BYTES)
        && written.len() <= MAX_EXTENTS
        && written.iter().all(|range| range.is_sectors_within(through))
        && starts.zip(earlier_ends).all(|(start, earlier_end)| start >= earlier_end)
}
