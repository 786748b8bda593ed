//! Tells a replaced client that has reconnected from the writer that has (C3).
//!
//! A client that reconnects by itself repeats what was not answered. That is right for the writer, and overwrites the
//! writer's data if it is any other client.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Weak;
use std::time::Duration;

use parvol_io::{Conn, PeerIdentity, TcpProbe};
use parvol_types::Time;
use parvol_types::limits::NBD_FENCED_CLIENTS;
use tracing::warn;

/// For how long the writer's connection is probed. That leaves room for the loss of two probes.
const PROBE_TIME: Duration = Duration::from_secs(3);

/// What a connection shows of its client.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Client {
    id: Id,
    /// Unlike the id, it can change when the client reconnects.
    address: Option<IpAddr>,
}

/// What stays the same when a client reconnects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
enum Id {
    #[default]
    Unknown,
    Name(Box<[u8]>),
    /// Its process or its credential.
    Peer(PeerIdentity),
}

impl Client {
    /// A name stands in for all else.
    pub fn new(name: Option<&[u8]>, identities: &[PeerIdentity]) -> Self {
        if let Some(name) = name {
            return Self { id: Id::Name(name.into()), address: None };
        }
        let mut client = Self::default();
        for &identity in identities {
            match identity {
                PeerIdentity::Address(address) => client.address = Some(address),
                _ => client.id = Id::Peer(identity),
            }
        }
        client
    }

    /// Whether no other client looks the same.
    pub fn is_unique(&self) -> bool {
        matches!(self.id, Id::Name(_) | Id::Peer(PeerIdentity::Process { .. }))
    }
}

/// A connection that has finished its handshake.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub conn: Conn,
    pub client: Client,
    /// Empty on a Unix socket, and once the connection has ended.
    pub probe: Weak<TcpProbe>,
}

#[derive(Debug)]
struct Replaced {
    client: Client,
    /// Its connection, while a departure there would still show that it has nothing to repeat.
    conn: Option<Conn>,
    /// Whether it has sent a change beside a writer that was still connected, and so is not that writer.
    has_met_writer: bool,
}

/// Finds out whether the writer is still connected, in which case `caller` is not its new connection.
#[derive(Debug)]
struct Probing {
    caller: Caller,
    writer: Weak<TcpProbe>,
    since: Time,
}

/// The writers that were replaced before they had ended their connections on purpose.
#[derive(Debug, Default)]
pub(crate) struct ReplacedClients {
    newest_first: VecDeque<Replaced>,
    probing: Option<Probing>,
    /// The last connection for which a probe found the writer gone.
    cleared: Option<Conn>,
}

impl ReplacedClients {
    /// `conn` is its only connection that could write, if it had just one.
    pub fn add(&mut self, client: Client, conn: Option<Conn>) {
        self.cleared = None;
        if let Some(earlier) = self.newest_first.iter_mut().find(|it| it.client == client) {
            // The departure of one says nothing of another that looks the same.
            earlier.conn = None;
        } else {
            self.newest_first.truncate(NBD_FENCED_CLIENTS - 1);
            self.newest_first.push_front(Replaced { client, conn, has_met_writer: false });
        }
    }

    /// Whether a change may be a replaced client's, and cannot be the writer's. `None` until a probe has ended.
    pub fn must_refuse(&mut self, now: Time, caller: &Caller, writer: &Caller) -> Option<bool> {
        // It may disconnect because this change fails, and repeat it later.
        self.newest_first.iter_mut().for_each(|it| _ = it.conn.take_if(|it| *it == caller.conn));
        let mut alike = self.newest_first.iter().filter(|it| it.client.id == caller.client.id);
        if caller.client.id != writer.client.id {
            return Some(alike.next().is_some());
        }
        let Some(replaced) = alike.find(|it| it.client == caller.client && it.client != writer.client) else {
            return Some(false);
        };
        // Only the address differs, so it is the writer unless that still has its own connection.
        if replaced.has_met_writer || caller.conn < writer.conn {
            return Some(true);
        }
        let Some(probe) = writer.probe.upgrade().filter(|_| self.cleared != Some(caller.conn)) else {
            return Some(false);
        };
        self.probing.get_or_insert_with(|| {
            probe.start();
            Probing { caller: caller.clone(), writer: writer.probe.clone(), since: now }
        });
        None
    }

    pub fn deadline(&self) -> Option<Time> {
        self.probing.as_ref().map(|it| it.since + PROBE_TIME)
    }

    /// Ends a probe that is due.
    pub fn advance(&mut self, now: Time) {
        let Some(Probing { caller, writer, since }) = self.probing.take_if(|it| it.since + PROBE_TIME <= now)
        else {
            return;
        };
        if writer.upgrade().and_then(|it| it.finish()).is_none_or(|silence| silence > now - since) {
            self.cleared = Some(caller.conn);
        } else if let Some(replaced) = self.newest_first.iter_mut().find(|it| it.client == caller.client) {
            replaced.has_met_writer = true;
            warn!(
                address = caller.client.address.map(tracing::field::display),
                "a replaced NBD client has returned; from its address, only a client with a name may write now"
            );
        }
    }

    /// Its client has ended the connection on purpose, and so will repeat nothing.
    pub fn note_departure(&mut self, conn: Conn) {
        self.newest_first.retain(|it| it.conn != Some(conn));
    }

    /// The client that this connection's [departure](Self::note_departure) would clear.
    pub fn cleared_by_departure(&self, conn: Conn) -> Option<&Client> {
        self.newest_first.iter().find(|it| it.conn == Some(conn)).map(|it| &it.client)
    }
}
