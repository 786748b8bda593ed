//! The front end.
//!
//! A successor repeats whatever is unanswered, in order, and that must change nothing that anyone has seen (C3, C23).
//! So conflicting requests are answered in the order of their arrival, and the later one is not even submitted until the
//! earlier one has been answered. Otherwise a read might be repeated after a later write, or a write on top of a part of
//! a later one, which would stay torn if the successor died too (C4).
//!
//! A write that lies within an earlier write need not wait, since repeating the earlier one undoes it whole. That lets a
//! hot page be written more than once in a round trip.
//!
//! The kernel's queue is in order of arrival, so it is read well ahead of the work on pages. A write that is no append to a log
//! stays in its slot until a turn has time for it. Appends and reads pass those that they do not conflict with.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use parvol_client::{Completion, Failure, Reply, RequestId, Volume};
use parvol_io::{Net, Reactor, Watched};
use parvol_types::limits::BULK_TURN_BYTES;
use parvol_types::{Range, Time};
use rustix::io::Errno;
use tracing::{debug, info, trace};

use super::{Connection, Kind, Overlay, Session};
use crate::FrontEnd;

/// How soon it tries again to send replies that the kernel had no room for.
const FLUSH_RETRY: Duration = Duration::from_millis(1);
/// How much data it takes from the kernel in a turn. That costs a fraction of what sending it does.
const READ_TURN_BYTES: u64 = 4 * BULK_TURN_BYTES as u64;
/// An answer costs about 10 µs, and a batch of pages ends all at once.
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
    /// How much more of the writes that are no appends may be submitted in this turn, and whether one waits for the next.
    turn_bytes: u64,
    has_deferred: bool,
    next_flush: Option<Time>,
}

struct Pending<Slot> {
    slot: Slot,
    kind: Kind,
    range: Range,
    arrived: Time,
    /// Until it is submitted.
    is_held: bool,
    id: Option<RequestId>,
    is_bulk: bool,
    /// From its end until every earlier request that it conflicts with has been answered.
    result: Option<Result<Reply, Failure>>,
}

impl<Slot> Pending<Slot> {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.range.overlaps(other.range) && (self.kind, other.kind) != (Kind::Read, Kind::Read)
    }

    fn must_wait_for(&self, earlier: &Self) -> bool {
        let is_rewrite =
            (self.kind, earlier.kind) == (Kind::Write, Kind::Write) && earlier.range.covers(self.range);
        self.conflicts_with(earlier) && (earlier.is_held || !is_rewrite)
    }
}

impl<S: Session> FrontEnd for Server<S> {
    fn has_network_clients(&self) -> bool {
        false
    }

    fn open(&mut self, reactor: &mut Reactor) -> io::Result<String> {
        self.input = Some(reactor.watch(self.session.device())?);
        self.has_unread_input = true;
        if !self.inherited.is_empty() {
            info!("repeating {} requests that the last gateway left unanswered", self.inherited.len());
        }
        Ok("the kernel".into())
    }

    fn advance(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) {
        // An append that has ended is answered before any page is copied.
        while let Some(completion) = volume.poll() {
            self.complete(net, completion);
        }
        self.turn_bytes = 0;
        if !self.read(now, volume) {
            self.turn_bytes = BULK_TURN_BYTES as u64;
            if std::mem::take(&mut self.has_deferred) {
                self.submit_from(0, now, volume);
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
        (can_read || self.has_deferred || !self.ended_bulk.is_empty()).then(Time::default).or(self.next_flush)
    }

    fn clients(&self) -> usize {
        self.input.iter().count()
    }

    fn shut_down(&mut self) {
        self.input = None;
    }

    fn has_unsent_replies(&self, _: &impl Net) -> bool {
        self.session.has_unsent_replies() || self.has_deferred || !self.ended_bulk.is_empty()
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
            turn_bytes: 0,
            has_deferred: false,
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

    /// Takes a turn's worth of requests from the kernel. Gives whether it stopped early, for an append that is to be sent.
    fn read(&mut self, now: Time, volume: &mut Volume) -> bool {
        if self.input.is_none() {
            return false;
        }
        for slot in std::mem::take(&mut self.inherited) {
            self.take(now, volume, slot);
        }
        let mut read_bytes = 0;
        self.has_unread_input = true;
        while read_bytes < READ_TURN_BYTES
            && self.session.has_room()
            && let Some(slot) = self.receive()
        {
            let data_bytes = self.take(now, volume, slot);
            if data_bytes > 0 && self.is_newest_the_only_urgent_write() {
                return true;
            }
            read_bytes += data_bytes;
        }
        false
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
        let Some((slot, kind, range)) = self.session.decode(slot, volume.layout().size_bytes) else {
            return 0;
        };
        if kind == Kind::Write {
            // Shows an operator how a database's pages are cut up on their way here.
            trace!(offset = range.offset, bytes = range.len, "write");
        }
        self.pending.push(Pending {
            slot,
            kind,
            range,
            arrived: now,
            is_held: true,
            id: None,
            is_bulk: false,
            result: None,
        });
        self.submit_from(self.pending.len() - 1, now, volume);
        if kind == Kind::Write { range.len } else { 0 }
    }

    /// Submits each held request, from this position on, that waits for no earlier one. Gives whether any did.
    fn submit_from(&mut self, mut at: usize, now: Time, volume: &mut Volume) -> bool {
        let mut any = false;
        while let (earlier, [pending, ..]) = self.pending.split_at_mut(at) {
            let Pending { kind, range, is_held, .. } = *pending;
            let data_bytes = if kind == Kind::Write { range.len } else { 0 };
            let is_deferred = is_held && data_bytes > 0 && self.turn_bytes == 0 && !volume.is_append(range);
            let is_free =
                is_held && !is_deferred && !earlier.iter().any(|other| pending.must_wait_for(other));
            let is_due = is_free && volume.has_room(data_bytes);
            self.has_deferred |= is_deferred;
            self.must_retry_held |= is_free && !is_due;
            if !is_due {
                at += 1;
                continue;
            }
            (any, pending.is_held) = (true, false);
            self.turn_bytes = self.turn_bytes.saturating_sub(data_bytes);
            let outcome = match (kind, &self.overlay) {
                (Kind::Write, Some(overlay)) => Some(
                    overlay
                        .write(range.offset, self.session.data(&pending.slot))
                        .map_err(|_| Failure::ReadOnly),
                ),
                (Kind::Trim, Some(overlay)) => Some(overlay.zero(range).map_err(|_| Failure::ReadOnly)),
                _ => {
                    let submitted = volume.submit(now, self.session.request(&pending.slot, kind, range));
                    submitted
                        .map(|id| (pending.id, pending.is_bulk) = (Some(id), volume.is_bulk(id)))
                        .err()
                        .map(Err)
                }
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
