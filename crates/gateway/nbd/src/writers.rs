//! Which connections may change the volume (C3).
//!
//! The kernel does not record in which order bytes reached different sockets, so the gateway cannot order the
//! changes of two connections. It takes changes from one at a time instead, unless the export is shared.

use parvol_io::{Conn, Remote};
use parvol_types::Time;

use crate::clients::{Caller, ReplacedClients};
use crate::reply::Error;

/// Which of an export's connections may write, trim and write zeroes. All of them may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writers {
    /// Only the newest that has done so. Its first change closes the connection of the writer before it.
    Newest,
    /// All that give the same client name as the newest, or like it give none. NBD's usual rule applies among them:
    /// changes on different connections are ordered only if one was answered before the other was sent.
    All,
}

/// How many requests all connections together have submitted to the volume, and how many of those were changes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Submitted {
    requests: u64,
    changes: u64,
}

/// What other connections have submitted while this one's input waited for room. It is reset when that input has
/// all been taken.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Overtaken {
    pub by_request: bool,
    by_change: bool,
}

impl Overtaken {
    /// Adds a wait, during which the connection itself submitted nothing.
    pub fn add(&mut self, before: Submitted, after: Submitted) {
        self.by_request |= after.requests > before.requests;
        self.by_change |= after.changes > before.changes;
    }
}

/// Applies the rule of [`Writers`].
#[derive(Debug)]
pub(crate) struct WriteAccess {
    pub writers: Writers,
    pub submitted: Submitted,
    /// It stays the writer after it has closed, so that an older connection's late change is still refused.
    writer: Option<Caller>,
    /// Whether the writer has left on purpose.
    has_departed: bool,
    replaced: Option<Conn>,
    pub replaced_clients: ReplacedClients,
}

/// What becomes of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted,
    /// Until [`ReplacedClients::deadline`] at the latest.
    Undecided,
    Refused(Error),
}

impl WriteAccess {
    pub fn new(writers: Writers) -> Self {
        Self {
            writers,
            submitted: Submitted::default(),
            writer: None,
            has_departed: false,
            replaced: None,
            replaced_clients: ReplacedClients::default(),
        }
    }

    /// Decides on a valid change as soon as its header has arrived, and again each time until it is taken.
    /// Afterwards, the caller must close [the replaced writer](Self::take_replaced) before it serves or answers it.
    pub fn admit(&mut self, now: Time, caller: &Caller, remote: Remote, overtaken: Overtaken) -> Admission {
        // Its client may have died, and a successor may have used the same blocks.
        if overtaken.by_request && remote != Remote::Open {
            return Admission::Refused(Error::HungUp);
        }
        let Some(writer) = &self.writer else { return self.replace_writer(caller) };
        if writer.conn == caller.conn || self.writers == Writers::All && writer.client == caller.client {
            return Admission::Admitted;
        }
        match self.replaced_clients.must_refuse(now, caller, writer) {
            Some(true) => Admission::Refused(Error::ReplacedClient),
            _ if caller.conn < writer.conn => Admission::Refused(Error::NewerWriter),
            None => Admission::Undecided,
            Some(false) if overtaken.by_change => Admission::Refused(Error::Overtaken),
            Some(false) => self.replace_writer(caller),
        }
    }

    /// The one connection that may write, unless the export is shared.
    fn sole_writer(&self) -> Option<Conn> {
        self.writer.as_ref().filter(|_| self.writers == Writers::Newest).map(|it| it.conn)
    }

    /// Whether every change from this connection is refused, for good.
    pub fn is_superseded(&self, conn: Conn) -> bool {
        self.sole_writer() > Some(conn)
    }

    fn replace_writer(&mut self, caller: &Caller) -> Admission {
        self.replaced = self.sole_writer();
        if let Some(old) = self.writer.replace(caller.clone()) {
            let has_reconnected = old.client == caller.client && old.client.is_unique();
            if !std::mem::take(&mut self.has_departed) && !has_reconnected {
                self.replaced_clients.add(old.client, self.replaced);
            }
        }
        Admission::Admitted
    }

    /// Its client has ended the connection on purpose, and so will repeat nothing of it.
    pub fn note_departure(&mut self, conn: Conn) {
        self.replaced_clients.note_departure(conn);
        self.has_departed |= self.sole_writer() == Some(conn);
    }

    /// Whether its [departure](Self::note_departure) would let a client write that is now refused.
    pub fn awaits_departure(&self, conn: Conn) -> bool {
        let client = self.replaced_clients.cleared_by_departure(conn);
        client.zip(self.writer.as_ref()).is_some_and(|(client, writer)| *client != writer.client)
    }

    pub fn take_replaced(&mut self) -> Option<Conn> {
        self.replaced.take()
    }

    pub fn note_submitted(&mut self, is_change: bool) {
        self.submitted.requests += 1;
        self.submitted.changes += u64::from(is_change);
    }
}
