//! The order of commands across connections (C3).
//!
//! A command arrives when its header reaches the gateway's socket, which may be long before the gateway reads it.
//! Each arrival gets a ticket, and two rules keep the order without knowing whether any client is alive.
//!
//! 1. Commands are taken in the order of their tickets.
//! 2. A connection that has held up the others for [`PATIENCE`] is overtaken. A change of its that then
//!    overlaps a request with a later ticket is refused.
//!
//! A connection that is behind may also have commands in its client's send buffer, which outlives the client.
//! So the same two rules put the next [`NBD_SEND_BUFFER_BYTES`] of its input before every connection that is
//! made meanwhile. They do not put it before older ones, which may belong to the same, live client.
//!
//! The kernel tells when a connection's input began and ended since the last count, and nothing of the bytes between.
//! If connections took turns, each one's first command gets a ticket where its input began, and the others where it
//! ended. So all that a client sent before it fell silent comes before what another sends afterwards. The commands
//! in the middle may really be earlier, and after a pause of the gateway they are refused where that would matter.
//! A connection that has hung up may have been replaced, so all its input counts from the beginning, and it gets
//! nothing of its successor's refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parvol_io::{Conn, Net, Remote};
use parvol_types::limits::{NBD_ARRIVALS, NBD_SEND_BUFFER_BYTES, NBD_USAGE_ENTRIES};
use parvol_types::{Range, Time};

use crate::parse::{COMMAND_BYTES, Command};
use crate::usage::Usage;

/// How long a connection that has no room, or that has sent part of a write, is waited for.
const PATIENCE: Duration = Duration::from_secs(1);
/// How often a connection that waits for its turn is served again.
pub(crate) const RECHECK: Duration = Duration::from_millis(50);
/// A gateway that has left input uncounted for this long was paused, and not merely busy.
const PAUSE: Duration = Duration::from_secs(1);

/// A place in the order. Arrivals and new connections draw from one sequence, which starts at 1.
pub(crate) type Ticket = u64;

/// When a connection was accepted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Accepted {
    ticket: Ticket,
    uptime: Duration,
}

/// The bytes of a connection's stream from the end of the arrival before.
#[derive(Clone, Copy, Debug)]
struct Arrival {
    ticket: Ticket,
    end: u64,
    seen: Duration,
    /// The earlier ticket of a command that begins by this position, if other input came after the first byte.
    start: Option<(Ticket, u64)>,
    doubt: Option<Doubt>,
}

impl Arrival {
    fn next_ticket(&self) -> Ticket {
        self.start.map_or(self.ticket, |(ticket, _)| ticket)
    }
}

/// Input that came during a pause, in an unknown order with that of the tickets between these two.
#[derive(Clone, Copy, Debug)]
struct Doubt {
    after: Ticket,
    before: Ticket,
    /// The position of the last byte, which came after them all.
    end: u64,
}

impl Doubt {
    fn covers(&self, ticket: Ticket) -> bool {
        self.after < ticket && ticket < self.before
    }
}

/// A command that has had its turn, and is still in the inbox because its data or that of an overlapping write is incomplete.
#[derive(Clone, Copy, Debug)]
struct Admitted {
    ticket: Ticket,
    command: Command,
    doubt: Option<Doubt>,
    /// When another command first waited for it, and when it first waited for another.
    awaited_since: Option<Duration>,
    waiting_since: Option<Duration>,
}

/// Input that may have been sent before a newer connection was made.
#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// The first such connection's ticket.
    before: Ticket,
    end: u64,
}

/// What one connection has sent and the gateway has not taken. Positions are those of [`Net::position`].
#[derive(Debug, Default)]
struct Input {
    connected: Ticket,
    /// Where the bytes end that came before the handshake was answered, and whose age is unknown.
    undated_end: u64,
    arrived: u64,
    arrivals: VecDeque<Arrival>,
    admitted: Option<Admitted>,
    backlog: Option<Backlog>,
    /// Whether it waits for something that a client or a stalled chunk can delay for ever.
    is_blocked: bool,
}

impl Input {
    fn first_ticket(&self) -> Option<Ticket> {
        self.admitted.map(|it| it.ticket).or(self.arrivals.front().map(Arrival::next_ticket))
    }

    /// Forgets the input that holds no further header.
    fn prune(&mut self, net: &mut impl Net, conn: Conn) {
        if self.arrivals.is_empty() && self.backlog.is_none() {
            return;
        }
        let admitted_bytes = self.admitted.map_or(0, |it| COMMAND_BYTES + it.command.data_bytes as usize);
        let header_end = net.position(conn, admitted_bytes + COMMAND_BYTES);
        while self.arrivals.front().is_some_and(|it| it.end < header_end) {
            self.arrivals.pop_front();
        }
        if let Some(first) = self.arrivals.front_mut() {
            first.start.take_if(|&mut (_, start)| start < net.position(conn, admitted_bytes));
        }
        self.backlog.take_if(|it| self.admitted.is_none() && it.end < header_end);
    }

    /// Whether it has unread commands that one with this ticket must wait for.
    fn holds_up(&self, uptime: Duration, ticket: Ticket) -> bool {
        // Unless it is blocked, they only have to be read from the socket, which no client can delay.
        let unread = self.arrivals.front().filter(|it| it.next_ticket() < ticket);
        unread.is_some_and(|it| !self.is_blocked || uptime < it.seen + PATIENCE)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Order {
    /// The connections that may send commands.
    inputs: BTreeMap<Conn, Input>,
    last_ticket: Ticket,
    /// The clock for [`PATIENCE`]. It leaves out long gaps between steps, since a paused gateway is no client's fault.
    uptime: Duration,
    last_step: Time,
    /// The tickets of the requests that have overtaken an arrival.
    overtakers: Usage,
    /// The tickets of the connections whose requests have overtaken a [`Backlog`].
    newcomers: Usage,
    /// The tickets of the changes that a [`Doubt`] may cover.
    unordered: Usage,
    /// The latest ticket of an arrival that has one.
    doubts_end: Ticket,
    /// Whether the last count was of several connections.
    has_counted_several: bool,
    has_had_requests: bool,
}

impl Order {
    /// Begins a step of the gateway.
    pub fn set_time(&mut self, now: Time) {
        self.uptime += (now - std::mem::replace(&mut self.last_step, now)).min(2 * RECHECK);
    }

    /// A connection has just been accepted.
    pub fn connect(&mut self, net: &mut impl Net) -> Accepted {
        self.note_arrivals(net);
        self.last_ticket += 1;
        for (&conn, input) in &mut self.inputs {
            if input.arrived < net.position(conn, 1) {
                continue;
            }
            let before = input.backlog.map_or(self.last_ticket, |it| it.before);
            input.backlog = Some(Backlog { before, end: input.arrived + NBD_SEND_BUFFER_BYTES });
        }
        Accepted { ticket: self.last_ticket, uptime: self.uptime }
    }

    /// Whether a new connection's handshake must wait for the backlogs of older ones.
    pub fn holds_up_handshake(&self, accepted: Accepted) -> bool {
        self.uptime < accepted.uptime + PATIENCE && self.has_backlog_before(accepted.ticket)
    }

    /// The connection's handshake has been answered, and the answer has yet to leave.
    pub fn join(&mut self, net: &mut impl Net, conn: Conn, accepted: Accepted) {
        let is_first = self.inputs.is_empty() && !self.has_had_requests;
        self.inputs.insert(conn, Input { connected: accepted.ticket, ..Input::default() });
        self.note_arrivals(net);
        let input = self.inputs.get_mut(&conn).expect("it has just joined");
        input.undated_end = if is_first { 0 } else { input.arrived };
    }

    /// No more of the connection's commands will be taken.
    pub fn leave(&mut self, conn: Conn) {
        self.inputs.remove(&conn);
    }

    /// Keeps the order of what arrives while there are several connections, or one is behind.
    pub fn update(&mut self, net: &mut impl Net) {
        self.prune(net);
        let is_behind = |it: &Input| it.is_blocked || it.backlog.is_some() || !it.arrivals.is_empty();
        if self.has_counted_several || self.inputs.values().any(is_behind) {
            self.note_arrivals(net);
        }
    }

    /// The ticket of the connection's next command, if it has one yet.
    pub fn first_ticket(&self, conn: Conn) -> Option<Ticket> {
        self.inputs.get(&conn)?.first_ticket()
    }

    /// Room or data may have appeared, so no connection is overtaken until it has been found blocked again.
    pub fn recheck_blocked(&mut self) {
        self.inputs.values_mut().for_each(|input| input.is_blocked = false);
    }

    /// The connection's next command waits for room, or for another's data. Gives whether that is news.
    pub fn note_blocked(&mut self, conn: Conn) -> bool {
        self.inputs.get_mut(&conn).is_some_and(|input| !std::mem::replace(&mut input.is_blocked, true))
    }

    /// Gives the command at the front of the inbox its turn, unless it must wait.
    pub fn admit(&mut self, net: &mut impl Net, conn: Conn, command: Command) -> bool {
        if self.inputs[&conn].admitted.is_some() {
            return true;
        }
        self.inputs.get_mut(&conn).expect("it has joined").prune(net, conn);
        if self.inputs.len() > 1 && self.inputs[&conn].arrivals.is_empty() {
            self.note_arrivals(net);
        }
        // A connection that is alone needs no tickets of its own.
        let ticket = self.inputs[&conn].first_ticket().unwrap_or(self.last_ticket);
        for (&other, input) in self.inputs.iter_mut().filter(|(other, _)| **other != conn) {
            input.prune(net, other);
            if input.holds_up(self.uptime, ticket) {
                return false;
            }
        }
        let input = self.inputs.get_mut(&conn).expect("it has joined");
        let ticket = if net.position(conn, COMMAND_BYTES) <= input.undated_end { 0 } else { ticket };
        let doubt = input.arrivals.front().filter(|it| it.start.is_none()).and_then(|it| it.doubt);
        input.admitted = Some(Admitted { ticket, command, doubt, awaited_since: None, waiting_since: None });
        true
    }

    /// Whether the admitted command, which is whole, must wait for an earlier one that it overlaps.
    pub fn awaits_overlap(&mut self, conn: Conn) -> bool {
        let (uptime, own) = (self.uptime, self.inputs[&conn].admitted.expect("it has had its turn"));
        let is_recent = |since: &mut Option<Duration>| uptime < *since.get_or_insert(uptime) + PATIENCE;
        let mut must_wait = false;
        for earlier in self.inputs.values_mut().filter_map(|input| input.admitted.as_mut()) {
            if earlier.ticket < own.ticket && overlap(&earlier.command, &own.command) {
                must_wait |= is_recent(&mut earlier.awaited_since);
            }
        }
        let own = self.inputs.get_mut(&conn).and_then(|input| input.admitted.as_mut());
        must_wait && is_recent(&mut own.expect("it was just seen").waiting_since)
    }

    /// Whether the admitted command, which has left the inbox, overlaps a request that was taken first and
    /// arrived later, or a change that was taken first and may have.
    pub fn is_overtaken(&self, net: &mut impl Net, conn: Conn) -> bool {
        let input = &self.inputs[&conn];
        let Admitted { ticket, command, doubt, .. } = input.admitted.expect("it has had its turn");
        let doubt = doubt.filter(|it| net.position(conn, 1) <= it.end);
        ticket == 0
            || doubt.is_some_and(|it| self.unordered.numbers(command.range()).any(|other| it.covers(other)))
            || self.overtakers.highest(command.range()) > ticket
            || input.backlog.is_some_and(|it| self.newcomers.highest(command.range()) >= it.before)
    }

    /// The admitted command has left the inbox. `request` is its range, if the volume has accepted it.
    pub fn finish(&mut self, net: &mut impl Net, conn: Conn, request: Option<Range>) {
        let input = self.inputs.get_mut(&conn).expect("it has joined");
        let Admitted { ticket, command, .. } = input.admitted.take().expect("it has had its turn");
        let connected = input.connected;
        input.is_blocked = false;
        // Data that came after its header is counted now, or the connection's next input would seem as old as that.
        if input.arrived < net.position(conn, 0) && self.inputs.len() > 1 {
            self.note_arrivals(net);
        }
        let Some(range) = request else { return };
        self.has_had_requests = true;
        if self.oldest(Input::first_ticket).is_some_and(|(oldest, _)| oldest < ticket) {
            self.overtakers.record(range, ticket);
        }
        if ticket <= self.doubts_end && command.is_change() && net.remote(conn) == Remote::Open {
            self.unordered.record(range, ticket);
        }
        if self.has_backlog_before(connected) {
            self.newcomers.record(range, connected);
        }
    }

    /// Forgets the requests that no command waits behind. Gives a connection that must be closed, if too many
    /// have overtaken it to be remembered.
    pub fn reclaim(&mut self) -> Option<Conn> {
        let oldest_arrival = self.oldest(Input::first_ticket);
        let oldest_backlog = self.oldest(|input| input.backlog.map(|it| it.before));
        let oldest_doubt = self
            .oldest(|input| input.first_ticket().filter(|&it| it <= self.doubts_end))
            .map(|(_, conn)| (0, conn));
        for (usage, oldest) in [
            (&mut self.overtakers, oldest_arrival),
            (&mut self.newcomers, oldest_backlog),
            (&mut self.unordered, oldest_doubt),
        ] {
            match oldest {
                None => *usage = Usage::default(),
                Some((ticket, conn)) if usage.entries() > NBD_USAGE_ENTRIES => {
                    usage.forget_below(ticket);
                    if usage.entries() > NBD_USAGE_ENTRIES / 2 {
                        return Some(conn);
                    }
                }
                Some(_) => {}
            }
        }
        None
    }

    fn oldest(&self, ticket: impl Fn(&Input) -> Option<Ticket>) -> Option<(Ticket, Conn)> {
        self.inputs.iter().filter_map(|(&conn, input)| Some((ticket(input)?, conn))).min()
    }

    fn has_backlog_before(&self, connected: Ticket) -> bool {
        self.inputs.values().any(|input| input.backlog.is_some_and(|it| it.before <= connected))
    }

    fn prune(&mut self, net: &mut impl Net) {
        self.inputs.iter_mut().for_each(|(&conn, input)| input.prune(net, conn));
    }

    /// Gives a ticket to all that has arrived since the last call.
    fn note_arrivals(&mut self, net: &mut impl Net) {
        let arrivals = net.arrivals(&self.inputs.keys().copied().collect::<Vec<_>>());
        self.has_counted_several = self.inputs.len() > 1;
        let was_paused = net.arrival_window() >= PAUSE;
        let first_new = self.last_ticket + 1;
        // Where the input began that has had a ticket from this call.
        let mut starts = BTreeMap::new();
        for (conn, end) in arrivals {
            let input = self.inputs.get_mut(&conn).expect("it was asked about");
            if end < net.position(conn, 1) {
                input.backlog = None;
            }
            let start = std::mem::replace(&mut input.arrived, end);
            let (is_full, is_open) = (input.arrivals.len() >= NBD_ARRIVALS, net.remote(conn) == Remote::Open);
            match input.arrivals.back_mut() {
                // What came last on a connection that has hung up may be just the end of its stream.
                Some(last) if last.ticket >= first_new && is_open => {
                    self.last_ticket += 1;
                    let after = std::mem::replace(&mut last.ticket, self.last_ticket);
                    last.start = Some((after, starts[&conn]));
                    if was_paused {
                        last.doubt = Some(Doubt { after, before: last.ticket, end });
                        self.doubts_end = last.ticket;
                    }
                }
                _ if start == end => {}
                Some(last) if is_full => last.end = end,
                _ => {
                    self.last_ticket += 1;
                    let (ticket, seen) = (self.last_ticket, self.uptime);
                    input.arrivals.push_back(Arrival { ticket, end, seen, start: None, doubt: None });
                    starts.insert(conn, start);
                }
            }
        }
        self.prune(net);
    }
}

/// The commands have not been checked, so their ranges may overflow.
fn overlap(one: &Command, other: &Command) -> bool {
    let end = |command: &Command| command.offset.saturating_add(command.len.into());
    one.offset < end(other) && other.offset < end(one)
}
