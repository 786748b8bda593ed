//! A loop's side of one connection that a worker has.

use std::collections::VecDeque;

use bytes::BytesMut;
use parvol_io::{Conn, Digest, Net, Outbox, Remote};
use parvol_types::access::Principal;
use parvol_types::limits::OFFLOAD_WINDOW_BYTES;

use crate::pool::{Pool, WorkerId};
use crate::worker::{Batch, Command, Status, window_bytes};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    /// The worker has been told to return it, and is told nothing more.
    Recalled,
    /// `Closed` is on its way to the owner.
    Closed,
}

pub struct Offloaded {
    pub worker: WorkerId,
    pub principal: Principal,
    pub outbox: Outbox,
    /// See [`Policy::overloaded_percent`](crate::Policy::overloaded_percent).
    pub is_light: bool,
    conn: Conn,
    state: State,
    /// As of the worker's last report.
    status: Status,
    /// What the worker has been given since.
    unreported_bytes: usize,
    /// The rest of the batch that is being taken, and its share of the window.
    inbox: BytesMut,
    batch_bytes: usize,
    /// That batch's whole length, and the digests that have not been taken.
    batch_len: usize,
    digests: VecDeque<(usize, Digest)>,
    batches: VecDeque<Batch>,
    /// What has been taken, and the worker has yet to hear of.
    taken_bytes: usize,
    /// How much more the owner is shown in this turn, and whether it has looked for more than that.
    turn_bytes: usize,
    was_held_back: bool,
}

impl Offloaded {
    /// For a connection that is about to be detached from `net`.
    pub fn new(net: &impl Net, conn: Conn, worker: WorkerId, is_light: bool) -> Self {
        Self {
            worker,
            principal: net.principal(conn),
            outbox: Outbox::default(),
            is_light,
            conn,
            state: State::Open,
            status: Status { unsent_bytes: net.unsent_bytes(conn), remote: net.remote(conn) },
            unreported_bytes: 0,
            inbox: BytesMut::new(),
            batch_bytes: 0,
            batch_len: 0,
            digests: VecDeque::new(),
            batches: VecDeque::new(),
            taken_bytes: 0,
            turn_bytes: 0,
            was_held_back: false,
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outbox.len() + self.unreported_bytes + self.status.unsent_bytes
    }

    /// Under load something is nearly always on its way to the worker, which says nothing about the link.
    pub fn is_backed_up(&self) -> bool {
        self.status.unsent_bytes > 0 || self.unsent_bytes() > OFFLOAD_WINDOW_BYTES
    }

    /// `seen` is what the loop's own epoll has shown. A connection comes back before it counts as finished.
    pub fn remote(&self, seen: Remote) -> Remote {
        match (seen, self.status.remote) {
            (Remote::Open, Remote::Open) => Remote::Open,
            (Remote::Gone, _) | (_, Remote::Gone) => Remote::Gone,
            _ => Remote::HalfClosed,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.state == State::Closed
    }

    pub fn was_held_back(&self) -> bool {
        self.was_held_back
    }

    /// Returns whether the owner must be told of messages that the last turn held back.
    pub fn begin_turn(&mut self, turn_bytes: usize) -> bool {
        self.turn_bytes = turn_bytes;
        std::mem::take(&mut self.was_held_back)
    }

    pub fn inbox(&mut self) -> &mut BytesMut {
        if self.inbox.is_empty() {
            self.was_held_back = self.turn_bytes == 0 && !self.batches.is_empty() && !self.is_closed();
            let next = if self.was_held_back { None } else { self.batches.pop_front() };
            let next_bytes = next.as_ref().map_or(0, |batch| window_bytes(batch.bytes.len()));
            self.taken_bytes += std::mem::replace(&mut self.batch_bytes, next_bytes);
            Batch { bytes: self.inbox, digests: self.digests } = next.unwrap_or_default();
            self.batch_len = self.inbox.len();
            self.turn_bytes = self.turn_bytes.saturating_sub(self.inbox.len());
        }
        &mut self.inbox
    }

    pub fn take_digest(&mut self) -> Digest {
        let taken_bytes = self.batch_len - self.inbox.len();
        let passed = self.digests.partition_point(|&(end, _)| end <= taken_bytes);
        self.digests.drain(..passed).find(|&(end, _)| end == taken_bytes).unwrap_or_default().1
    }

    pub fn on_messages(&mut self, batch: Batch) {
        self.batches.push_back(batch);
    }

    /// Returns whether all that was flushed has now left.
    pub fn on_progress(&mut self, queued_bytes: usize, status: Status) -> bool {
        let was_behind = self.unreported_bytes + self.status.unsent_bytes > 0;
        self.unreported_bytes -= queued_bytes;
        self.status = status;
        was_behind && self.unsent_bytes() == 0
    }

    /// Returns whether there are last messages.
    pub fn on_closed(&mut self) -> bool {
        (self.state, self.status.remote) = (State::Closed, Remote::Gone);
        !self.batches.is_empty()
    }

    pub fn flush(&mut self, pool: &Pool) {
        if self.state != State::Open {
            return;
        }
        if !self.outbox.is_empty() {
            self.unreported_bytes += self.outbox.len();
            pool.send(self.worker, Command::Send(self.conn, self.outbox.take()));
        }
        // Less than this cannot be what fills the window.
        if self.taken_bytes >= OFFLOAD_WINDOW_BYTES / 4 {
            pool.send(self.worker, Command::Taken(self.conn, std::mem::take(&mut self.taken_bytes)));
        }
    }

    pub fn recall(&mut self, pool: &Pool) {
        if self.state == State::Open {
            self.state = State::Recalled;
            pool.send(self.worker, Command::Return(self.conn));
        }
    }

    pub fn is_recalled(&self) -> bool {
        self.state == State::Recalled
    }

    /// Gives `net`, which has the connection again, all that waited here. Returns whether `Received` is due.
    pub fn restore(self, net: &mut impl Net) -> bool {
        self.outbox.queue_on(net, self.conn);
        let inbox = net.inbox(self.conn).expect("it has just been attached");
        let rest = std::mem::replace(inbox, self.inbox);
        self.batches
            .into_iter()
            .map(|batch| batch.bytes)
            .chain([rest])
            .for_each(|bytes| inbox.unsplit(bytes));
        !inbox.is_empty() || net.remote(self.conn) == Remote::Finished
    }
}
