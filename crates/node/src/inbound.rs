//! Connections that others opened: who is calling, and how fast they may talk.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::limits::{CLIENT_UNSENT_BYTES, NODE_CONNECTIONS, SMALL_WRITE_BYTES, STRANGERS};
use parvol_types::request::Refusal;
use parvol_types::{ClusterId, DiskId, NodeId, ReplicaId, Term, Time, TrustId, VolumeId};
use parvol_wire::{Answer, Ask, Caller, DiskIdentity, Frame, FrameError, Request};

use crate::access::{self, Quotas};
use crate::context::{NodeContext, Turn};
use crate::disk_history;
use crate::replica::Client;
use crate::replicas::Replicas;
use crate::{Grant, PeerMessage, Recognition, Talk};

const HELLO_WITHIN: Duration = Duration::from_secs(10);
/// A caller of another version calls again at once, and must not fill the log.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// A connection's caller, and a frame of theirs that there is no room for yet. While one is held the
/// rest stays unread, which is how TCP comes to push back.
enum Calling {
    Stranger,
    Peer((NodeId, DiskId, TrustId), Option<Box<Frame<PeerMessage>>>),
    Client(VolumeId, Option<Box<Frame<Request>>>),
    /// A peer that has had its echo. No message is lost when it hangs up.
    Echoed,
}

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
enum Offence {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("it belongs to another cluster, or this node has yet to learn its own")]
    Cluster,
    #[error("it says that it is what its credential does not")]
    Impostor,
    #[error("it does not read its pongs")]
    Deaf,
    #[error("a later connection has named another copy of its disk")]
    Overtaken,
    #[error("it runs on an old copy of its disk, at an address that the managers have not given it")]
    LeftBehind,
}

#[derive(Default)]
pub(crate) struct Inbound {
    connections: BTreeMap<Conn, Calling>,
    /// When each is given up on. The oldest comes first.
    strangers: BTreeMap<Conn, Time>,
    quotas: Quotas,
    /// When each last had its turn. Room goes to the one that has waited longest.
    held: BTreeMap<Conn, Time>,
    next_warning: Time,
}

impl Inbound {
    pub fn on_accepted(&mut self, turn: &mut Turn, conn: Conn) {
        if self.strangers.len() >= STRANGERS || self.connections.len() >= NODE_CONNECTIONS {
            // An honest caller is a stranger only for a moment, so the oldest is the least likely one.
            let Some((&oldest, _)) = self.strangers.first_key_value() else { return turn.net.close(conn) };
            self.close(turn, oldest);
        }
        self.connections.insert(conn, Calling::Stranger);
        self.strangers.insert(conn, turn.host.now + HELLO_WITHIN);
    }

    fn close(&mut self, turn: &mut Turn, conn: Conn) {
        turn.net.close(conn);
        self.on_closed(turn, conn);
    }

    pub fn on_closed(&mut self, turn: &mut Turn, conn: Conn) {
        self.held.remove(&conn);
        self.strangers.remove(&conn);
        self.quotas.leave(conn);
        turn.host.peers.continuity.on_closed(conn);
        if let Some(Calling::Peer((node, ..), _)) = self.connections.remove(&conn) {
            turn.host.peers.continuity.end_lease(conn, node);
            turn.host.peers.note_lost_messages(node);
        }
    }

    pub fn on_received(
        &mut self,
        turn: &mut Turn,
        replicas: &mut Replicas,
        cluster: Option<ClusterId>,
        conn: Conn,
    ) {
        let Some(calling) = self.connections.get_mut(&conn) else { return };
        match calling.listen(turn, replicas, cluster, conn) {
            Ok(Flow::Drained) => drop(self.held.remove(&conn)),
            Ok(Flow::Held { had_turn: true }) => drop(self.held.insert(conn, turn.host.now)),
            Ok(Flow::Held { had_turn: false }) => drop(self.held.entry(conn).or_insert(turn.host.now)),
            Ok(Flow::Introduced(caller)) => {
                self.strangers.remove(&conn);
                if let Some(surplus) = self.quotas.enter(conn, turn.net.standing(conn), caller) {
                    self.close(turn, surplus);
                }
                self.on_received(turn, replicas, cluster, conn);
            }
            Err(offence) => {
                if matches!(offence, Offence::Frame(FrameError::Version(_)))
                    && self.next_warning <= turn.host.now
                {
                    tracing::warn!(
                        "refusing a caller, since {offence}; run the same version of parvol everywhere"
                    );
                    self.next_warning = turn.host.now + WARN_EVERY;
                }
                tracing::debug!(%offence, "closing a connection");
                self.close(turn, conn);
            }
        }
    }

    /// Goes on with held connections. What frees them, a finished write or a drained socket, also
    /// wakes the loop.
    pub fn advance(&mut self, turn: &mut Turn, replicas: &mut Replicas, cluster: Option<ClusterId>) {
        for conn in turn.host.peers.continuity.take_expired(turn.host.now) {
            self.close(turn, conn);
        }
        let mut queue: Vec<_> = self.held.iter().map(|(&conn, &since)| (since, conn)).collect();
        queue.sort_unstable();
        for (_, conn) in queue {
            self.on_received(turn, replicas, cluster, conn);
        }
        while let Some((&conn, &expires)) = self.strangers.first_key_value()
            && expires <= turn.host.now
        {
            self.close(turn, conn);
        }
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.strangers.first_key_value().map(|(_, &expires)| expires)
    }

    pub fn check_invariants(&self) {
        assert!(self.connections.len() <= NODE_CONNECTIONS, "too many connections");
        let those = |are_strangers| {
            self.connections
                .iter()
                .filter(move |(_, state)| matches!(state, Calling::Stranger) == are_strangers)
                .map(|(conn, _)| conn)
        };
        assert!(
            self.strangers.keys().eq(those(true)),
            "exactly the connections without a hello have a timeout"
        );
        assert!(
            self.held.keys().all(|conn| self.connections.contains_key(conn)),
            "a closed connection is held"
        );
        self.quotas.check_invariants(those(false));
    }
}

enum Flow {
    Drained,
    Held { had_turn: bool },
    Introduced(Caller),
}

impl Calling {
    fn listen(
        &mut self,
        turn: &mut Turn,
        replicas: &mut Replicas,
        cluster: Option<ClusterId>,
        conn: Conn,
    ) -> Result<Flow, Offence> {
        let mut had_turn = false;
        loop {
            match self {
                Self::Stranger => {
                    let Some(hello) = parvol_wire::receive_hello(turn.net, conn)? else {
                        return Ok(Flow::Drained);
                    };
                    if Some(hello.cluster) != cluster {
                        return Err(Offence::Cluster);
                    }
                    if !access::may_greet(turn.net.standing(conn), &hello) {
                        return Err(Offence::Impostor);
                    }
                    *self = match hello.from {
                        Caller::Client { volume } => {
                            turn.host.peers.continuity.on_client_hello(conn);
                            Self::Client(volume, None)
                        }
                        Caller::Node { node, disk } => {
                            let caller = admit(turn, conn, node, &disk, None)?;
                            turn.host.peers.on_hello(conn, node, turn.host.now);
                            Self::Peer(caller, None)
                        }
                    };
                    return Ok(Flow::Introduced(hello.from));
                }
                // What a frame makes the node save must be durable no earlier than the caller's trust id.
                Self::Peer(..) if turn.host.copy_guard.is_unsaved => return Ok(Flow::Held { had_turn }),
                Self::Peer(caller, held) => {
                    let Some(frame) = next_frame(turn, conn, held)? else { return Ok(Flow::Drained) };
                    if frame.header == PeerMessage::Echo {
                        parvol_wire::send_with(turn.net, conn, &frame.header, &frame.payload);
                        turn.host.peers.continuity.end_lease(conn, caller.0);
                        *self = Self::Echoed;
                        return Ok(Flow::Drained);
                    }
                    let is_repair = matches!(frame.header, PeerMessage::Group { talk: Talk::Copy(..), .. });
                    let may_change = matches!(frame.header, PeerMessage::Group { .. });
                    if may_change && is_journal_behind(turn)
                        || !turn.host.scheduler.admits(&turn.host.store, &frame.payload, is_repair)
                    {
                        turn.host.health.note_behind(turn.host.now);
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    // This also holds a copy that is starting on an idle disk, so the node does not count as behind.
                    if is_repair
                        && !frame.payload.is_empty()
                        && turn.host.scheduler.is_resync_queue_full(&turn.host.store)
                    {
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    from_peer(turn, replicas, conn, caller, frame)?;
                }
                Self::Client(volume, held) => {
                    let Some(frame) = next_frame(turn, conn, held)? else { return Ok(Flow::Drained) };
                    let is_reading = turn.net.unsent_bytes(conn) as u64 <= CLIENT_UNSENT_BYTES;
                    let may_change = matches!(frame.header.ask, Ask::Command(_) | Ask::Fence(_));
                    let needs_disk = frame.header.ask != Ask::Ping;
                    // A leader that has been restored must make no entry. The gateway's old connections to it are dead.
                    let continuity = &turn.host.peers.continuity;
                    if may_change && !continuity.is_isolated() && !continuity.admits(conn) {
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    if !is_reading
                        || may_change && is_journal_behind(turn)
                        || needs_disk && !turn.host.scheduler.admits(&turn.host.store, &frame.payload, false)
                    {
                        turn.host.health.note_behind(turn.host.now);
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    from_client(turn, replicas, conn, *volume, frame);
                }
                Self::Echoed => return Ok(Flow::Drained),
            }
            had_turn = true;
        }
    }
}

/// Takes in what a peer says of its disk. `replaces` is the trust id that it has named on this connection before.
fn admit(
    turn: &mut Turn,
    conn: Conn,
    node: NodeId,
    disk: &DiskIdentity,
    replaces: Option<TrustId>,
) -> Result<(NodeId, DiskId, TrustId), Offence> {
    let NodeContext { peers, copy_guard, .. } = &mut *turn.host;
    // Taking it for the latest copy would stop the one that the managers have accepted.
    if disk.address.is_some_and(|it| peers.is_elsewhere(node, it))
        && copy_guard.history.is_restored(node, disk)
    {
        Err(Offence::LeftBehind)
    } else if copy_guard.admit(conn, node, disk, replaces) {
        Ok((node, disk.disk, disk.trust))
    } else {
        Err(Offence::Overtaken)
    }
}

/// Changes without a payload add to the journal too, and only this holds them back.
fn is_journal_behind(turn: &Turn) -> bool {
    turn.host.store.journal_backlog().is_half_full()
}

fn next_frame<H: serde::de::DeserializeOwned>(
    turn: &mut Turn,
    conn: Conn,
    held: &mut Option<Box<Frame<H>>>,
) -> Result<Option<Frame<H>>, FrameError> {
    if let Some(frame) = held.take() {
        return Ok(Some(*frame));
    }
    let frame = parvol_wire::receive(turn.net, conn)?;
    if let Some(Frame { payload, .. }) = frame.as_ref().filter(|frame| !frame.payload.is_empty()) {
        turn.net.set_class(conn, payload.class());
    }
    Ok(frame)
}

fn from_peer(
    turn: &mut Turn,
    replicas: &mut Replicas,
    conn: Conn,
    caller: &mut (NodeId, DiskId, TrustId),
    frame: Frame<PeerMessage>,
) -> Result<(), Offence> {
    let (node, disk, trust) = *caller;
    let recognition = turn.host.copy_guard.recognise(node, disk, trust);
    let is_old_copy = recognition == Recognition::Superseded;
    match frame.header {
        PeerMessage::Ping(_) | PeerMessage::Prove
            if turn.net.unsent_bytes(conn) as u64 > SMALL_WRITE_BYTES =>
        {
            return Err(Offence::Deaf);
        }
        PeerMessage::Ping(claim) => {
            let host = &mut *turn.host;
            host.peers.continuity.on_ping(conn, node, host.now);
            let grant = if host.peers.knows(node) && !is_old_copy {
                host.space.grant(&host.store, node, claim, host.peers.count(), host.now)
            } else {
                Grant::default()
            };
            let pong = PeerMessage::Pong {
                node: host.config.id,
                host: host.config.host,
                condition: host.condition(node),
                grant,
                recognition,
            };
            parvol_wire::send(turn.net, conn, &pong);
        }
        PeerMessage::RecallCredit => turn.host.peers.ping_now(node, turn.host.now),
        PeerMessage::Prove => turn.host.peers.continuity.on_asked_to_prove(turn.net, conn),
        PeerMessage::Reopened(identity) => {
            if !is_old_copy || turn.host.copy_guard.history.is_latest(node, disk, identity.trust) {
                *caller = admit(turn, conn, node, &identity, Some(trust))?;
                turn.host.peers.note_lost_messages(node);
            }
        }
        PeerMessage::Pong { .. } | PeerMessage::Proved | PeerMessage::Echo => {
            return Err(FrameError::Malformed.into());
        }
        PeerMessage::Group { .. } if is_old_copy || !turn.host.peers.continuity.admits(conn) => {}
        PeerMessage::Group { chunk, from, to, talk } => {
            let from = ReplicaId { node, serial: from };
            disk_history::deliver(turn, replicas, chunk, (from, to), talk, frame.payload);
        }
    }
    Ok(())
}

fn from_client(
    turn: &mut Turn,
    replicas: &mut Replicas,
    conn: Conn,
    volume: VolumeId,
    frame: Frame<Request>,
) {
    let Request { tag, chunk, ask, expected } = frame.header;
    let client = Client { conn, tag, asked_at: turn.host.now, term: Term(0), is_suspect: false };
    if ask == Ask::Ping {
        let is_busy = !frame.payload.is_empty() && (turn.host.is_behind() || turn.host.peers.is_any_busy());
        let answer = if is_busy { Err(Refusal::Busy) } else { Ok(Answer::Pong) };
        parvol_wire::send_with(turn.net, conn, &client.response(answer), &frame.payload);
    } else if chunk.volume != volume || !access::may_ask(turn.net.standing(conn), &ask) {
        client.answer(turn, Err(Refusal::Invalid));
    } else if !turn.host.peers.continuity.is_isolated()
        && let Some(replica) = replicas.touch(chunk)
    {
        replica.on_request(turn, client, ask, expected, frame.payload);
    } else {
        client.answer(turn, Err(Refusal::NotLeader { leader: None }));
    }
}
