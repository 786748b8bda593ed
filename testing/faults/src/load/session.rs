//! The connections to one attachment, and the requests in flight on them.
//!
//! Overlapping changes that are in flight together always share a connection. Across connections no
//! order is promised for them; this way the promised order of every pair is known. Unless the export is shared, all changes do.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use super::recorder::Recorder;
use crate::SECTOR_BYTES;
use crate::history::{Answer, Exchange, Moment, READER, Record, Request, Verb, overlap};
use crate::nbd::{self, Address, Connection};

/// The connections for drawn requests. One more carries those that are made by hand.
pub const CONNECTIONS: usize = 4;
/// How many drawn requests are in flight at most.
const DEPTH: usize = 64;
const READER_DEPTH: usize = 8;
/// A fenced owner goes on trying until it has been refused this often.
const REFUSALS: usize = 256;
const PAUSE: Duration = Duration::from_millis(5);

pub struct Session {
    pub owner: Moment,
    recorder: Arc<Recorder>,
    /// Each with the right to send on it.
    connections: Vec<(Connection, Mutex<()>)>,
    flight: Mutex<Flight>,
    landed: Condvar,
}

#[derive(Default)]
struct Flight {
    pending: BTreeMap<Moment, Pending>,
    drawn: usize,
    refusals: usize,
    over: bool,
}

struct Pending {
    request: Request,
    connection: usize,
    /// For a request that was made by hand.
    waiter: Option<Sender<Exchange>>,
}

impl Session {
    pub fn open(address: &Address, recorder: Arc<Recorder>, is_reader: bool) -> io::Result<Self> {
        let connect = |_| Ok((Connection::open(address)?, Mutex::new(())));
        let connections = (0..=CONNECTIONS).map(connect).collect::<io::Result<_>>()?;
        let owner = if is_reader { READER } else { recorder.now() };
        Ok(Self { owner, recorder, connections, flight: Mutex::default(), landed: Condvar::new() })
    }

    pub fn sectors(&self) -> u64 {
        self.connections[0].0.sectors
    }

    pub fn is_over(&self) -> bool {
        let flight = self.flight.lock().unwrap();
        flight.over || flight.refusals >= REFUSALS && flight.pending.is_empty()
    }

    pub fn in_flight(&self) -> usize {
        self.flight.lock().unwrap().pending.len()
    }

    pub fn oldest_in_flight(&self) -> Option<Moment> {
        self.flight.lock().unwrap().pending.keys().next().copied()
    }

    /// Whether another request may be drawn, now or after a short wait.
    pub fn has_room(&self) -> bool {
        let full = |flight: &mut Flight| {
            flight.drawn >= (if self.owner == READER { READER_DEPTH } else { DEPTH })
                || flight.refusals >= REFUSALS
        };
        !self.landed.wait_timeout_while(self.flight.lock().unwrap(), PAUSE, full).unwrap().1.timed_out()
    }

    /// Sends the request, on `connection` unless order demands another. False if it overlaps changes on
    /// several connections, and still does after a short wait.
    pub fn issue(&self, request: &Request, mut connection: usize, waiter: Option<&Sender<Exchange>>) -> bool {
        if request.0 != Verb::Read && !self.connections[0].0.is_shared {
            connection = CONNECTIONS;
        }
        let (sent, _sending) = loop {
            let sending = self.connections[connection].1.lock().unwrap();
            let torn = |flight: &mut Flight| flight.rivals(request).count_ones() > 1;
            let flight = self.flight.lock().unwrap();
            let (mut flight, wait) = self.landed.wait_timeout_while(flight, PAUSE, torn).unwrap();
            let rivals = flight.rivals(request);
            if wait.timed_out() || flight.over {
                return false;
            } else if rivals & !(1 << connection) == 0 {
                let sent = self.recorder.now();
                flight.drawn += usize::from(waiter.is_none());
                flight
                    .pending
                    .insert(sent, Pending { request: request.clone(), connection, waiter: waiter.cloned() });
                break (sent, sending);
            }
            connection = rivals.trailing_zeros() as usize;
        };
        let mut message = nbd::header(sent.0, request);
        if let Request(Verb::Write, span) = request {
            message.reserve(span.clone().count() * SECTOR_BYTES);
            span.clone().for_each(|place| message.extend_from_slice(&self.recorder.salt.sector(sent, place)));
        }
        if self.connections[connection].0.send(&message).is_err() {
            self.flight.lock().unwrap().over = true;
        }
        true
    }

    /// Takes the answers of one connection until it ends.
    pub fn listen(&self, connection: usize) {
        let mut data = Vec::new();
        while self.take_answer(&self.connections[connection].0, &mut data).is_ok() {}
        self.flight.lock().unwrap().over = true;
    }

    fn take_answer(&self, connection: &Connection, data: &mut Vec<u8>) -> io::Result<()> {
        let (cookie, error) = connection.receive()?;
        let (sent, ended) = (Moment(cookie), self.recorder.now());
        let request = self.flight.lock().unwrap().pending.get(&sent).map(|pending| pending.request.clone());
        let answer = match (error, request.ok_or(io::ErrorKind::InvalidData)?) {
            (0, Request(Verb::Read, span)) => {
                data.resize(span.clone().count() * SECTOR_BYTES, 0);
                connection.receive_data(data)?;
                Answer::Data(self.recorder.salt.describe(span.start, data))
            }
            (0, _) => Answer::Done,
            (nbd::EPERM, _) => Answer::Refused,
            _ => Answer::Error(error),
        };
        self.end(sent, ended, answer);
        Ok(())
    }

    pub fn close(&self) {
        self.flight.lock().unwrap().over = true;
        self.connections.iter().for_each(|(connection, _)| connection.close());
    }

    /// Records what was never answered. Nobody may be listening any more.
    pub fn abandon(&self) {
        let unanswered: Vec<_> = self.flight.lock().unwrap().pending.keys().copied().collect();
        unanswered.into_iter().for_each(|sent| self.end(sent, self.recorder.now(), Answer::Silence));
    }

    fn end(&self, sent: Moment, ended: Moment, answer: Answer) {
        let mut flight = self.flight.lock().unwrap();
        let Some(Pending { request, connection, waiter }) = flight.pending.remove(&sent) else { return };
        flight.drawn -= usize::from(waiter.is_none());
        flight.refusals += usize::from(answer == Answer::Refused);
        drop(flight);
        self.landed.notify_all();
        let exchange =
            Exchange { sent, ended, owner: self.owner, connection: connection as u8, request, answer };
        let news = waiter.map(|waiter| (waiter, exchange.clone()));
        self.recorder.record(&Record::Ended(exchange));
        if let Some((waiter, exchange)) = news {
            waiter.send(exchange).ok();
        }
    }
}

impl Flight {
    /// A bit for each connection that has a change in flight which must stay in order with this request.
    fn rivals(&self, Request(verb, span): &Request) -> u32 {
        let is_rival = |Request(other, its_span): &Request| {
            *verb != Verb::Read && *other != Verb::Read && overlap(span, its_span)
        };
        let rivals = self.pending.values().filter(|pending| is_rival(&pending.request));
        rivals.fold(0, |bits, pending| bits | 1 << pending.connection)
    }
}
