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
//!
//! While the loop is overloaded, other threads [read](super::input) the requests and [answer](super::answers) the pages. They
//! decide nothing: the order is kept here.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Completion, Failure, Reply, Request, RequestId, Volume};
use parvol_io::{Digest, Net, Reactor, Waker};
use parvol_types::limits::BULK_TURN_BYTES;
use parvol_types::{Range, Time};
use rustix::io::Errno;
use tracing::{debug, info, trace};

use super::answers::{Answers, Ticket};
use super::input::{Input, Received};
use super::{Connection, Kind, Overlay, Session, Slot};
use crate::FrontEnd;

/// How soon it tries again to send replies that the kernel had no room for.
const FLUSH_RETRY: Duration = Duration::from_millis(1);
/// How much data it takes from the kernel in a turn. That costs a fraction of what sending it does.
const READ_TURN_BYTES: u64 = 4 * BULK_TURN_BYTES as u64;
/// The same for requests that have no data, or that another thread has read: all that a block device has in flight.
const READ_TURN_REQUESTS: usize = 128;
/// An answer costs about 10 µs, and a batch of pages ends all at once.
const BULK_ANSWERS_PER_TURN: usize = 4;
/// With this many reads in progress, a client is taken to scan, and not to wait for any one of them.
const MANY_READS: usize = 8;

/// Serves a volume through a [`Connection`].
pub struct Server<S: Session> {
    session: S,
    /// Takes the writes, if the volume is a snapshot.
    overlay: Option<Overlay>,
    withholds_refusals: bool,
    /// What the last server left unanswered.
    inherited: Vec<S::Slot>,
    /// Until the volume is ready.
    intake: Option<S::Intake>,
    /// From then until a shutdown, or until the connection has ended.
    input: Option<Input<S::Intake>>,
    event_loop: Option<Waker>,
    is_threaded: bool,
    /// From when the loop was first overloaded, if the session allows it.
    answers: Option<Answers<S>>,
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
    /// Until it goes to the thread that answers. It is still pending then, since a successor may yet repeat it.
    slot: Result<Slot, Ticket>,
    prepared: Option<(Bytes, Digest)>,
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
        if let Some(intake) = self.intake.take() {
            self.input = Some(Input::new(intake, self.session.device(), reactor)?);
            self.event_loop = Some(reactor.waker());
        }
        if !self.inherited.is_empty() {
            info!("repeating {} requests that the last gateway left unanswered", self.inherited.len());
        }
        Ok("the kernel".into())
    }

    fn set_threaded(&mut self, is_threaded: bool) {
        let Some((input, event_loop)) = self.input.as_mut().zip(self.event_loop.as_ref()) else { return };
        if std::mem::replace(&mut self.is_threaded, is_threaded) == is_threaded {
            return;
        }
        input.set_threaded(is_threaded);
        if is_threaded && self.answers.is_none() {
            let start = |session| Answers::start(session, event_loop.clone()).ok();
            self.answers = self.session.for_another_thread().and_then(start);
        }
    }

    fn advance(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) {
        self.forget_answered();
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
        let is_offloaded = self.is_threaded && self.answers.is_some();
        for _ in 0..if is_offloaded { usize::MAX } else { BULK_ANSWERS_PER_TURN } {
            let Some(Completion { id, result }) = self.ended_bulk.pop_front() else { break };
            self.finish(self.position(id), result);
        }
        self.session.flush();
        self.answers.iter_mut().for_each(Answers::flush);
        self.input.iter().for_each(Input::note_room);
        self.next_flush = self.session.has_unsent_replies().then(|| now + FLUSH_RETRY);
        std::mem::take(&mut self.must_retry_held) && self.submit_from(0, now, volume)
    }

    fn deadline(&self) -> Option<Time> {
        let can_read = self.input.as_ref().is_some_and(Input::is_due);
        (can_read || self.has_deferred || !self.ended_bulk.is_empty()).then(Time::default).or(self.next_flush)
    }

    fn clients(&self) -> usize {
        self.input.iter().count()
    }

    fn shut_down(&mut self) {
        self.input = None;
    }

    fn has_unsent_replies(&self, _: &impl Net) -> bool {
        self.session.has_unsent_replies()
            || self.has_deferred
            || !self.ended_bulk.is_empty()
            || self.pending.iter().any(|it| it.slot.is_err())
    }
}

impl<S: Session> Server<S> {
    /// The process of the connection's last server must have ended.
    pub fn new(connection: Connection, overlay: Option<Overlay>) -> io::Result<Self> {
        let (session, intake, inherited) = S::open(connection)?;
        Ok(Self {
            session,
            overlay,
            withholds_refusals: false,
            inherited,
            intake: Some(intake),
            input: None,
            event_loop: None,
            is_threaded: false,
            answers: None,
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
            self.take(now, volume, Received { slot, prepared: None });
        }
        let mut read_bytes = 0;
        for _ in 0..READ_TURN_REQUESTS {
            let Some(received) = self.receive() else { break };
            let was_read_here = received.prepared.is_none();
            let data_bytes = self.take(now, volume, received);
            if data_bytes > 0 && self.is_newest_the_only_urgent_write() {
                return true;
            }
            read_bytes += if was_read_here { data_bytes } else { 0 };
            if read_bytes >= READ_TURN_BYTES {
                break;
            }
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

    fn receive(&mut self) -> Option<Received<S::Slot>> {
        self.input.as_mut()?.receive().unwrap_or_else(|error| {
            debug!("the kernel's connection has ended: {error}");
            self.input = None;
            None
        })
    }

    /// Gives how much data came with the request.
    fn take(
        &mut self,
        now: Time,
        volume: &mut Volume,
        Received { slot, prepared }: Received<S::Slot>,
    ) -> u64 {
        let Some((slot, kind, range)) = self.session.decode(slot, volume.layout().size_bytes) else {
            return 0;
        };
        if kind == Kind::Write {
            // Shows an operator how a database's pages are cut up on their way here.
            trace!(offset = range.offset, bytes = range.len, "write");
        }
        self.pending.push(Pending {
            slot: Ok(slot),
            prepared,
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
            let Ok(slot) = &pending.slot else { unreachable!("a held request has not been answered") };
            let outcome = match (kind, &self.overlay) {
                (Kind::Write, Some(overlay)) => {
                    Some(overlay.write(range.offset, slot.data()).map_err(|_| Failure::ReadOnly))
                }
                (Kind::Trim, Some(overlay)) => Some(overlay.zero(range).map_err(|_| Failure::ReadOnly)),
                _ => {
                    let (request, digest) = match pending.prepared.take() {
                        Some((data, digest)) => (Request::Write { offset: range.offset, data }, digest),
                        None => (slot.request(kind, range), Digest::new()),
                    };
                    let submitted = volume.submit_digested(now, request, digest);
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
    fn finish(&mut self, at: usize, result: Result<Reply, Failure>) {
        let is_refused = matches!(result, Err(Failure::Fenced { .. } | Failure::Refused));
        if is_refused && self.withholds_refusals && self.pending[at].kind != Kind::Read {
            return;
        }
        self.pending[at].result = Some(result);
        self.answer_from(at);
    }

    /// Forgets the requests that the thread has answered, which lets those go on that waited for them.
    fn forget_answered(&mut self) {
        let Some(is_sent) = self.answers.as_ref().map(Answers::sent) else { return };
        let before = self.pending.len();
        self.pending.retain(|it| !matches!(it.slot, Err(ticket) if is_sent(ticket)));
        if self.pending.len() < before {
            self.must_retry_held = true;
            self.answer_from(0);
        }
    }

    fn answer_from(&mut self, mut at: usize) {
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
        let mut pending = self.pending.remove(at);
        let Pending { kind, range, arrived, is_bulk, .. } = pending;
        let Ok(slot) = pending.slot else { unreachable!("a request has one result") };
        let result = result.map_err(|failure| match failure {
            Failure::Malformed | Failure::BeyondEnd => Errno::INVAL,
            Failure::Blocked { certain: true } => Errno::NOSPC,
            _ => Errno::IO,
        });
        let is_scan = || self.pending.iter().filter(|it| it.kind == Kind::Read).count() >= MANY_READS;
        match &mut self.answers {
            Some(answers) if self.is_threaded && (is_bulk || kind == Kind::Read && is_scan()) => {
                pending.slot = Err(answers.give(slot, result));
                self.pending.insert(at, pending);
            }
            _ => {
                self.session.answer(slot, result);
                self.must_retry_held = true;
            }
        }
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
