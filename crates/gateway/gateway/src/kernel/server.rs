//! The front end.
//!
//! A successor repeats whatever is unanswered, in order, and that must change nothing that anyone has seen (C3, C23).
//! So conflicting requests are answered in the order of their arrival, and the later one is not even submitted until the
//! earlier one has been answered. Otherwise a read might be repeated after a later write, or a write on top of a part of
//! a later one, which would stay torn if the successor died too (C4).
//!
//! A write that lies within an earlier write need not wait, since repeating the earlier one undoes it whole. That lets a
//! hot page be written more than once in a round trip.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use parvol_client::{Completion, Failure, Reply, Request, RequestId, Volume};
use parvol_io::{Net, Reactor, Watched};
use parvol_types::limits::BULK_TURN_BYTES;
use parvol_types::{Range, Time};
use rustix::io::Errno;
use tracing::{debug, info, trace};

use super::{Connection, Overlay, Session};
use crate::FrontEnd;

/// How soon it tries again to send replies that the kernel had no room for.
const FLUSH_RETRY: Duration = Duration::from_millis(1);
/// A loop device ends each request on the gateway's core, in about 15 µs, and a batch of pages ends all at once.
const BULK_ANSWERS_PER_TURN: usize = 4;

/// Serves a volume through a [`Connection`].
pub struct Server<S: Session> {
    session: S,
    /// Takes the writes, if the volume is a snapshot.
    overlay: Option<Overlay>,
    withholds_refusals: bool,
    /// What the last server left unanswered.
    inherited: Vec<S::Slot>,
    /// `None` before the volume is ready, after a shutdown, and once the connection has ended.
    input: Option<Watched<Rc<OwnedFd>>>,
    /// Whether reading stopped before the kernel had run out of requests.
    has_unread_input: bool,
    /// In the order of arrival.
    pending: Vec<Pending<S::Slot>>,
    /// Bulk writes that have ended. They are answered a few at a time, so that other requests can pass.
    ended_bulk: VecDeque<Completion>,
    /// Whether a request has been answered since the held ones were last looked at, or one of them lacked only room.
    must_retry_held: bool,
    next_flush: Option<Time>,
}

struct Pending<Slot> {
    slot: Slot,
    kind: Kind,
    range: Range,
    arrived: Time,
    /// Until it is submitted.
    held: Option<Request>,
    id: Option<RequestId>,
    is_bulk: bool,
    /// From its end until every earlier request that it conflicts with has been answered.
    result: Option<Result<Reply, Failure>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Read,
    Write,
    Trim,
}

impl<Slot> Pending<Slot> {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.range.overlaps(other.range) && (self.kind, other.kind) != (Kind::Read, Kind::Read)
    }

    fn must_wait_for(&self, earlier: &Self) -> bool {
        let is_rewrite =
            (self.kind, earlier.kind) == (Kind::Write, Kind::Write) && earlier.range.covers(self.range);
        self.conflicts_with(earlier) && !(is_rewrite && earlier.held.is_none())
    }
}

impl<S: Session> FrontEnd for Server<S> {
    fn open(&mut self, reactor: &mut Reactor) -> io::Result<String> {
        self.input = Some(reactor.watch(self.session.device())?);
        self.has_unread_input = true;
        if !self.inherited.is_empty() {
            info!("repeating {} requests that the last gateway left unanswered", self.inherited.len());
        }
        Ok("the kernel".into())
    }

    fn advance(&mut self, now: Time, _: &mut impl Net, volume: &mut Volume) {
        if self.input.is_none() {
            return;
        }
        for slot in std::mem::take(&mut self.inherited) {
            self.take(now, volume, slot);
        }
        // What has been taken is sent, and what has ended is answered, before more pages are copied.
        let mut copied_bytes = 0;
        self.has_unread_input = true;
        while copied_bytes < BULK_TURN_BYTES as u64
            && self.session.has_room()
            && let Some(slot) = self.receive()
        {
            copied_bytes += self.take(now, volume, slot);
            if self.is_newest_the_only_urgent_write() {
                break;
            }
        }
    }

    fn complete(&mut self, _: &mut impl Net, Completion { id, result }: Completion) {
        let at = self.position(id);
        if self.pending[at].is_bulk {
            return self.ended_bulk.push_back(Completion { id, result });
        }
        let result = match (&self.overlay, result) {
            (Some(overlay), Ok(Reply::Data(data))) => overlay
                .cover(self.pending[at].range.offset, data)
                .map(Reply::Data)
                .map_err(|_| Failure::Refused),
            (_, result) => result,
        };
        self.finish(at, result);
    }

    fn resume(&mut self, now: Time, _: &mut impl Net, volume: &mut Volume) -> bool {
        for _ in 0..BULK_ANSWERS_PER_TURN {
            let Some(Completion { id, result }) = self.ended_bulk.pop_front() else { break };
            self.finish(self.position(id), result);
        }
        self.session.flush();
        self.next_flush = self.session.has_unsent_replies().then(|| now + FLUSH_RETRY);
        std::mem::take(&mut self.must_retry_held) && self.submit_from(0, now, volume)
    }

    fn deadline(&self) -> Option<Time> {
        let can_read = self.input.is_some() && self.has_unread_input && self.session.has_room();
        (can_read || !self.ended_bulk.is_empty()).then(Time::default).or(self.next_flush)
    }

    fn clients(&self) -> usize {
        self.input.iter().count()
    }

    fn shut_down(&mut self) {
        self.input = None;
    }

    fn has_unsent_replies(&self, _: &impl Net) -> bool {
        self.session.has_unsent_replies() || !self.ended_bulk.is_empty()
    }
}

impl<S: Session> Server<S> {
    /// The process of the connection's last server must have ended.
    pub fn new(connection: Connection, overlay: Option<Overlay>) -> io::Result<Self> {
        let (session, inherited) = S::open(connection)?;
        Ok(Self {
            session,
            overlay,
            withholds_refusals: false,
            inherited,
            input: None,
            has_unread_input: false,
            pending: Vec::new(),
            ended_bulk: VecDeque::new(),
            must_retry_held: false,
            next_flush: None,
        })
    }

    /// Whether a write or a trim of a lost volume stays unanswered. Whoever keeps the connection must then close it, and can
    /// first shut the file system down.
    #[must_use]
    pub fn withholding_refusals(self, withholds_refusals: bool) -> Self {
        Self { withholds_refusals, ..self }
    }

    fn position(&self, id: RequestId) -> usize {
        self.pending
            .iter()
            .position(|pending| pending.id == Some(id))
            .expect("only this front end makes requests")
    }

    /// Such a write is sent at once. Where there are many, they gain more from sharing a send.
    fn is_newest_the_only_urgent_write(&self) -> bool {
        let is_urgent = |it: &Pending<_>| it.kind == Kind::Write && it.id.is_some() && !it.is_bulk;
        self.pending
            .split_last()
            .is_some_and(|(newest, rest)| is_urgent(newest) && !rest.iter().any(is_urgent))
    }

    fn receive(&mut self) -> Option<S::Slot> {
        let slot = self.input.as_mut()?.try_read(|_| self.session.receive()).unwrap_or_else(|error| {
            debug!("the kernel's connection has ended: {error}");
            self.input = None;
            None
        });
        self.has_unread_input = slot.is_some();
        slot
    }

    /// Gives how much data came with the request.
    fn take(&mut self, now: Time, volume: &mut Volume, slot: S::Slot) -> u64 {
        let Some((slot, request)) = self.session.decode(slot, volume.layout().size_bytes) else { return 0 };
        let range = request.range();
        let (kind, data_bytes) = match request {
            Request::Write { .. } => {
                // Shows an operator how a database's pages are cut up on their way here.
                trace!(offset = range.offset, bytes = range.len, "write");
                (Kind::Write, range.len)
            }
            Request::Zero(_) => (Kind::Trim, 0),
            Request::Read(_) | Request::Extents(_) | Request::Changes { .. } => (Kind::Read, 0),
        };
        self.pending.push(Pending {
            slot,
            kind,
            range,
            arrived: now,
            held: Some(request),
            id: None,
            is_bulk: false,
            result: None,
        });
        self.submit_from(self.pending.len() - 1, now, volume);
        data_bytes
    }

    /// Submits each held request, from this position on, that waits for no earlier one. Gives whether any did.
    fn submit_from(&mut self, mut at: usize, now: Time, volume: &mut Volume) -> bool {
        let mut any = false;
        while let (earlier, [pending, ..]) = self.pending.split_at_mut(at) {
            let is_free = pending.held.is_some() && !earlier.iter().any(|other| pending.must_wait_for(other));
            let has_room =
                || volume.has_room(if pending.kind == Kind::Write { pending.range.len } else { 0 });
            let is_due = is_free && has_room();
            self.must_retry_held |= is_free && !is_due;
            any |= is_due;
            let outcome = match (pending.held.take_if(|_| is_due), &self.overlay) {
                (Some(Request::Write { offset, data }), Some(overlay)) => {
                    Some(overlay.write(offset, &data).map_err(|_| Failure::ReadOnly))
                }
                (Some(Request::Zero(range)), Some(overlay)) => {
                    Some(overlay.zero(range).map_err(|_| Failure::ReadOnly))
                }
                (Some(request), _) => {
                    let submitted = volume.submit(now, request);
                    submitted
                        .map(|id| (pending.id, pending.is_bulk) = (Some(id), volume.is_bulk(id)))
                        .err()
                        .map(Err)
                }
                (None, _) => None,
            };
            match outcome {
                Some(result) => self.finish(at, result.map(|()| Reply::Done)),
                None => at += 1,
            }
        }
        any
    }

    /// Notes a request's result. It is answered if its turn has come, and so are those whose answers waited for it.
    fn finish(&mut self, mut at: usize, result: Result<Reply, Failure>) {
        let is_refused = matches!(result, Err(Failure::Fenced { .. } | Failure::Refused));
        if is_refused && self.withholds_refusals && self.pending[at].kind != Kind::Read {
            return;
        }
        self.pending[at].result = Some(result);
        while let (earlier, [pending, ..]) = self.pending.split_at_mut(at) {
            let is_due =
                pending.result.is_some() && !earlier.iter().any(|other| other.conflicts_with(pending));
            match pending.result.take_if(|_| is_due) {
                Some(result) => self.answer(at, result),
                None => at += 1,
            }
        }
    }

    fn answer(&mut self, at: usize, result: Result<Reply, Failure>) {
        let Pending { slot, kind, range, arrived, .. } = self.pending.remove(at);
        let result = result.map_err(|failure| match failure {
            Failure::Malformed | Failure::BeyondEnd => Errno::INVAL,
            Failure::Blocked { certain: true } => Errno::NOSPC,
            _ => Errno::IO,
        });
        self.session.answer(slot, result);
        self.must_retry_held = true;
        trace!(
            ?kind,
            offset = range.offset,
            bytes = range.len,
            arrived_us = arrived.nanos / 1000,
            answered_us = parvol_io::now().nanos / 1000,
            "answered"
        );
    }
}
