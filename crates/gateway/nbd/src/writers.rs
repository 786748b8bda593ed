//! Which connections may change the volume (C3).
//!
//! The kernel does not record in which order bytes reached different sockets, so the gateway cannot order the
//! changes of two connections. It takes changes from one at a time instead, unless the export is shared.

use std::collections::VecDeque;

use parvol_io::{Conn, PeerIdentity, Remote};
use parvol_types::limits::NBD_FENCED_CLIENTS;
use tracing::warn;

use crate::reply::Error;

/// Which of an export's connections may write, trim and write zeroes. All of them may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writers {
    /// Only the newest that has done so. Its first change closes the connection of the writer before it.
    Newest,
    /// All, under NBD's usual rule: changes on different connections are ordered only if one was answered before
    /// the other was sent.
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
    writer: Option<Conn>,
    replaced: Option<Conn>,
    /// The writer's, unless it has left on purpose.
    identities: Vec<PeerIdentity>,
    fenced: VecDeque<Fenced>,
}

/// What tells a replaced client from its successor. It may reconnect by itself, and repeat over that one's data what
/// was not answered.
#[derive(Debug)]
struct Fenced {
    identity: PeerIdentity,
    /// The replaced connection, while its departure would still show that it has nothing to repeat.
    conn: Option<Conn>,
}

impl WriteAccess {
    pub fn new(writers: Writers) -> Self {
        Self {
            writers,
            submitted: Submitted::default(),
            writer: None,
            replaced: None,
            identities: Vec::new(),
            fenced: VecDeque::new(),
        }
    }

    /// Decides on a valid change as soon as its header has arrived, and again each time until it is taken.
    /// Afterwards, the caller must close [the replaced writer](Self::take_replaced) before it serves or answers it.
    pub fn admit(
        &mut self,
        conn: Conn,
        identities: &[PeerIdentity],
        remote: Remote,
        overtaken: Overtaken,
    ) -> Result<(), Error> {
        // Its client may have died, and a successor may have used the same blocks.
        if overtaken.by_request && remote != Remote::Open {
            return Err(Error::HungUp);
        }
        if self.writers == Writers::All || self.writer == Some(conn) {
            Ok(())
        } else if self.fenced.iter().any(|it| identities.contains(&it.identity)) {
            self.fenced.iter_mut().for_each(|it| _ = it.conn.take_if(|it| *it == conn));
            Err(Error::ReplacedClient)
        } else if self.is_superseded(conn) {
            Err(Error::NewerWriter)
        } else if overtaken.by_change {
            Err(Error::Overtaken)
        } else {
            self.replace_writer(conn, identities);
            Ok(())
        }
    }

    /// Whether every change from this connection is refused, for good.
    pub fn is_superseded(&self, conn: Conn) -> bool {
        self.writer > Some(conn)
    }

    fn replace_writer(&mut self, conn: Conn, identities: &[PeerIdentity]) {
        self.replaced = self.writer.replace(conn);
        for identity in std::mem::replace(&mut self.identities, identities.into()) {
            if !identities.contains(&identity) {
                warn!(
                    "{identity} has been replaced as the writer, and may not write through this attachment again"
                );
                self.fenced.truncate(NBD_FENCED_CLIENTS - 1);
                self.fenced.push_front(Fenced { identity, conn: self.replaced });
            }
        }
    }

    /// Its client has ended the connection on purpose, and so will repeat nothing.
    pub fn note_departure(&mut self, conn: Conn) {
        self.fenced.retain(|it| it.conn != Some(conn));
        if self.writer == Some(conn) {
            self.identities.clear();
        }
    }

    /// Whether its [departure](Self::note_departure) would lift a fence.
    pub fn awaits_departure(&self, conn: Conn) -> bool {
        self.fenced.iter().any(|it| it.conn == Some(conn))
    }

    pub fn take_replaced(&mut self) -> Option<Conn> {
        self.replaced.take()
    }

    pub fn note_submitted(&mut self, is_change: bool) {
        self.submitted.requests += 1;
        self.submitted.changes += u64::from(is_change);
    }
}
