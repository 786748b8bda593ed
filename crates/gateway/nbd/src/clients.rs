//! Tells a replaced client that has reconnected from the writer that has (C3).
//!
//! A client that reconnects by itself repeats what was not answered. That is right for the writer, and overwrites the
//! writer's data if it is any other client.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parvol_io::{Conn, PeerIdentity, TcpProbe};
use parvol_types::Time;
use parvol_types::limits::NBD_FENCED_CLIENTS;
use tracing::warn;

/// For how long the writer's connections are probed. That leaves room for the loss of two probes.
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

impl Caller {
    /// Whether it may belong to the writer's client, which can have reconnected from any address without writing since.
    fn may_belong_to(&self, writer: &Self) -> bool {
        self.client == writer.client || self.client.id == writer.client.id && self.conn > writer.conn
    }
}

#[derive(Debug)]
struct Replaced {
    client: Client,
    /// Its connection, while a departure there would still show that it has nothing to repeat.
    conn: Option<Conn>,
    /// Whether it has sent a change beside a writer whose connections could not be shown to be gone.
    has_met_writer: bool,
}

/// Finds out whether the writer is still connected, in which case `caller` is not its new connection.
#[derive(Debug)]
struct Probing {
    caller: Client,
    probes: Vec<Weak<TcpProbe>>,
    since: Time,
}

/// The writers that were replaced before they had ended their connections on purpose.
#[derive(Debug, Default)]
pub(crate) struct ReplacedClients {
    newest_first: VecDeque<Replaced>,
    probing: Option<Probing>,
    /// Every TCP connection, and some that have ended.
    callers: Vec<Caller>,
}

impl ReplacedClients {
    pub fn note_arrival(&mut self, caller: &Caller) {
        self.callers.push(caller.clone());
        self.callers.retain(|it| it.probe.strong_count() > 0);
    }

    /// `conn` is its only connection that could write, if it had just one.
    pub fn add(&mut self, client: Client, conn: Option<Conn>) {
        if let Some(earlier) = self.newest_first.iter_mut().find(|it| it.client == client) {
            // The departure of one says nothing of another that looks the same.
            earlier.conn = None;
        } else {
            self.newest_first.truncate(NBD_FENCED_CLIENTS - 1);
            self.newest_first.push_front(Replaced { client, conn, has_met_writer: false });
        }
    }

    /// Whether a change may be a replaced client's, and is not to be taken for the writer's. `None` until a probe has ended.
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
        // Only the address differs, so it passes for the writer once every connection that may be that one's is gone.
        if replaced.has_met_writer || caller.conn < writer.conn {
            return Some(true);
        }
        // A writer whose connection ends during a probe has the rest of that time to reconnect.
        if self.probing.is_some() {
            return None;
        }
        let remaining: Vec<_> = self
            .callers
            .iter()
            .filter(|it| it.client != caller.client && it.may_belong_to(writer))
            .filter_map(|it| it.probe.upgrade())
            .filter(|it| it.is_established())
            .collect();
        if remaining.is_empty() {
            return Some(false);
        }
        remaining.iter().for_each(|it| it.start());
        let probes = remaining.iter().map(Arc::downgrade).collect();
        self.probing = Some(Probing { caller: caller.client.clone(), probes, since: now });
        None
    }

    pub fn deadline(&self) -> Option<Time> {
        self.probing.as_ref().map(|it| it.since + PROBE_TIME)
    }

    /// Ends a probe that is due.
    pub fn advance(&mut self, now: Time) {
        let Some(Probing { caller, probes, .. }) = self.probing.take_if(|it| it.since + PROBE_TIME <= now)
        else {
            return;
        };
        let probes = Vec::from_iter(probes.iter().filter_map(Weak::upgrade));
        probes.iter().for_each(|it| it.stop());
        if !probes.iter().any(|it| it.is_established()) {
            return;
        }
        if let Some(replaced) = self.newest_first.iter_mut().find(|it| it.client == caller) {
            replaced.has_met_writer = true;
            warn!(
                address = caller.address.map(tracing::field::display),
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
