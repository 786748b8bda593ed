//! Connections that others opened: who is calling, and how fast they may talk.

mod admission;
mod ration;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::control::FadingOwner;
use parvol_types::limits::{NODE_CONNECTIONS, SMALL_WRITE_BYTES, UNAUTHENTICATED_CALLERS};
use parvol_types::request::RequestError;
use parvol_types::salvage::SalvageView;
use parvol_types::timing::SILENCE;
use parvol_types::version::{Level, Levels};
use parvol_types::{
    ChunkId, ClusterId, DiskId, Epoch, NodeId, ReplicaId, Term, Time, TrafficClass, TrustId, VolumeId,
};
use parvol_wire::{Caller, DiskIdentity, Frame, FrameError, Request, RequestBody, ResponseBody, Transport};

use self::ration::Ration;
use crate::access::{self, Quotas};
use crate::context::{NodeContext, Turn};
use crate::disk_history;
use crate::fading_owners::FadingOwners;
use crate::health::Grade;
use crate::replica::Client;
use crate::replicas::Replicas;
use crate::roll_call;
use crate::{CreditGrant, CreditRequest, Measurement, OldCopies, PeerMessage, Pong, Recognition};

const HELLO_WITHIN: Duration = Duration::from_secs(10);
/// A running gateway checks some chunk of its volume several times in this time, and the node reports twice.
const OWNER_HEARD_FOR: Duration = Duration::from_secs(2);
/// A caller of another version calls again at once, and must not fill the log.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// A connection's caller, and a frame of theirs that there is no room for yet. While one is held the
/// rest stays unread, which is how TCP comes to push back.
enum InboundState {
    Unauthenticated,
    Peer((NodeId, DiskId, TrustId), Option<Box<Frame<PeerMessage>>>),
    /// Also when it last checked the health of a chunk, and in which epoch; its levels; and whether those were too old at its hello.
    Client(VolumeId, Option<Box<Frame<Request>>>, Option<(Time, Epoch)>, Levels, bool),
    /// A peer that has had its echo. No message is lost when it hangs up.
    Echoed,
}

/// A connection that is not being read, for lack of room.
struct Held {
    /// When it last had its turn. Room goes to the one that has waited longest.
    since: Time,
    /// Absent for a peer.
    volume: Option<VolumeId>,
}

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("it works at {caller}, and this node at {own}")]
    Level { caller: Levels, own: Levels },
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
    connections: BTreeMap<Conn, InboundState>,
    /// When each is given up on. The oldest comes first.
    unauthenticated_callers: BTreeMap<Conn, Time>,
    quotas: Quotas,
    held: BTreeMap<Conn, Held>,
    /// The class of the last payload on each.
    classes: BTreeMap<Conn, Option<TrafficClass>>,
    /// Those with pages that an urgent write has [passed](crate::schedule::Precedence).
    deferred: Vec<Conn>,
    ration: Ration,
    fading_owners: FadingOwners,
    next_warning: Time,
    next_keep_alive: Time,
    next_reader_check: Time,
}

impl Inbound {
    pub fn on_accepted(&mut self, turn: &mut Turn, conn: Conn) {
        if self.unauthenticated_callers.len() >= UNAUTHENTICATED_CALLERS
            || self.connections.len() >= NODE_CONNECTIONS
        {
            // An honest caller is an unauthenticated caller only for a moment, so the oldest is the least likely one.
            let Some((&oldest, _)) = self.unauthenticated_callers.first_key_value() else {
                return turn.net.close(conn);
            };
            self.close(turn, oldest);
        }
        self.connections.insert(conn, InboundState::Unauthenticated);
        self.unauthenticated_callers.insert(conn, turn.context.now + HELLO_WITHIN);
    }

    fn close(&mut self, turn: &mut Turn, conn: Conn) {
        turn.net.close(conn);
        self.on_closed(turn, conn);
    }

    pub fn close_all(&mut self, turn: &mut Turn) {
        while let Some((&conn, _)) = self.connections.first_key_value() {
            self.close(turn, conn);
        }
    }

    pub fn on_closed(&mut self, turn: &mut Turn, conn: Conn) {
        self.held.remove(&conn);
        self.classes.remove(&conn);
        self.unauthenticated_callers.remove(&conn);
        self.quotas.leave(conn);
        turn.context.peers.continuity.on_closed(conn);
        turn.context.owners.on_closed(conn);
        match self.connections.remove(&conn) {
            Some(InboundState::Peer((node, ..), _)) => turn.context.peers.on_call_ended(conn, node),
            Some(InboundState::Client(volume, _, Some((at, epoch)), ..)) => {
                self.fading_owners.note_close(turn.context.now, (volume, epoch), at)
            }
            _ => {}
        }
    }

    pub fn on_received(
        &mut self,
        turn: &mut Turn,
        replicas: &mut Replicas,
        cluster: Option<ClusterId>,
        conn: Conn,
    ) {
        let Some(inbound_state) = self.connections.get_mut(&conn) else { return };
        turn.context.peers.supplies.on_bytes(conn, turn.context.now);
        let class = self.classes.entry(conn).or_default();
        // One that is held must not miss its turn for room.
        if class.is_some_and(|it| it != TrafficClass::Urgent)
            && !self.held.contains_key(&conn)
            && turn.context.precedence.defer()
        {
            if !self.deferred.contains(&conn) {
                self.deferred.push(conn);
            }
            return;
        }
        match inbound_state.listen(turn, replicas, cluster, (conn, class), &self.held, &mut self.ration) {
            Ok(Flow::Drained) => drop(self.held.remove(&conn)),
            Ok(Flow::Held { had_turn: false }) if self.held.contains_key(&conn) => {}
            Ok(Flow::Held { .. }) => {
                let volume =
                    if let InboundState::Client(volume, ..) = *inbound_state { Some(volume) } else { None };
                self.held.insert(conn, Held { since: turn.context.now, volume });
            }
            Ok(Flow::Introduced(caller)) => {
                self.unauthenticated_callers.remove(&conn);
                if let Some(surplus) = self.quotas.enter(conn, turn.net.principal(conn), *caller) {
                    if let Caller::Reader { volume } = *caller
                        && self.next_warning <= turn.context.now
                    {
                        self.next_warning = turn.context.now + WARN_EVERY;
                        tracing::warn!(%volume, "refusing a reader, since this volume's have all the connections that they may; stop some");
                    }
                    self.close(turn, surplus);
                }
                self.on_received(turn, replicas, cluster, conn);
            }
            Err(close_reason) => {
                if matches!(
                    close_reason,
                    CloseReason::Frame(FrameError::Version(_)) | CloseReason::Level { .. }
                ) && self.next_warning <= turn.context.now
                {
                    tracing::warn!(
                        "refusing a caller, since {close_reason}; install the newer version of parvol at the end that lacks it"
                    );
                    self.next_warning = turn.context.now + WARN_EVERY;
                }
                tracing::debug!(%close_reason, "closing a connection");
                self.close(turn, conn);
            }
        }
    }

    /// Call it after the step's events, which may defer them again.
    pub fn read_deferred(&mut self, turn: &mut Turn, replicas: &mut Replicas, cluster: Option<ClusterId>) {
        for conn in std::mem::take(&mut self.deferred) {
            self.on_received(turn, replicas, cluster, conn);
        }
    }

    /// Goes on with held connections. What frees them, a finished write or a drained socket, also
    /// wakes the loop.
    pub fn advance(&mut self, turn: &mut Turn, replicas: &mut Replicas, cluster: Option<ClusterId>) {
        for conn in turn.context.peers.continuity.take_expired(turn.context.now) {
            self.close(turn, conn);
        }
        self.close_overfull_readers(turn);
        if self.ration.begin_step(turn.context.now, replicas.open_commands()) {
            turn.context.health.note_overload(turn.context.now);
        }
        let mut queue: Vec<_> = self.held.iter().map(|(&conn, held)| (held.since, conn)).collect();
        queue.sort_unstable();
        for (_, conn) in queue {
            self.on_received(turn, replicas, cluster, conn);
        }
        // To its sender, a connection that is held back looks the same as one that loses its packets.
        if !self.held.is_empty() && self.next_keep_alive <= turn.context.now {
            self.next_keep_alive = turn.context.now + SILENCE;
            let is_peer = |conn: &&Conn| matches!(self.connections[conn], InboundState::Peer(..));
            self.held.keys().filter(is_peer).for_each(|&conn| keep_alive(turn, conn));
        }
        while let Some((&conn, &expires)) = self.unauthenticated_callers.first_key_value()
            && expires <= turn.context.now
        {
            self.close(turn, conn);
        }
    }

    fn close_overfull_readers(&mut self, turn: &mut Turn) {
        if turn.context.now < self.next_reader_check {
            return;
        }
        self.next_reader_check = turn.context.now + SILENCE;
        let overfull = self.quotas.overfull_readers(|conn| {
            let held_bytes = match &self.connections[&conn] {
                InboundState::Client(_, Some(frame), ..) => frame.payload.len(),
                _ => 0,
            };
            (held_bytes + turn.net.untaken_bytes(conn) + turn.net.unsent_bytes(conn)) as u64
        });
        overfull.into_iter().for_each(|conn| self.close(turn, conn));
    }

    /// The attachments that have lately shown that they run.
    pub fn running_owners(&self, now: Time) -> Vec<(VolumeId, Epoch)> {
        let running = self.owners().filter(|&(_, at)| now - at < OWNER_HEARD_FOR);
        running.map(|(owner, _)| owner).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The other attachments that it has heard of late.
    pub fn fading_owners(&self, now: Time) -> Vec<FadingOwner> {
        self.fading_owners.list(now, self.owners(), &self.running_owners(now))
    }

    /// The attachment on each open connection, and when it last showed that it runs.
    fn owners(&self) -> impl Iterator<Item = ((VolumeId, Epoch), Time)> {
        self.connections.values().filter_map(|state| match *state {
            InboundState::Client(volume, _, Some((at, epoch)), ..) => Some(((volume, epoch), at)),
            _ => None,
        })
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        let hello_due = || self.unauthenticated_callers.first_key_value().map(|(_, &expires)| expires);
        self.ration.has_put_off().then(Time::default).or_else(hello_due)
    }

    pub fn check_invariants(&self) {
        assert!(self.connections.len() <= NODE_CONNECTIONS, "too many connections");
        let those = |are_strangers| {
            self.connections
                .iter()
                .filter(move |(_, state)| matches!(state, InboundState::Unauthenticated) == are_strangers)
                .map(|(conn, _)| conn)
        };
        assert!(
            self.unauthenticated_callers.keys().eq(those(true)),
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
    Introduced(Box<Caller>),
}

impl InboundState {
    /// Takes the hello, if it has come.
    fn greet(
        &mut self,
        turn: &mut Turn,
        cluster: Option<ClusterId>,
        conn: Conn,
    ) -> Result<Flow, CloseReason> {
        let Some(hello) = parvol_wire::receive_hello(turn.net, conn)? else {
            return Ok(Flow::Drained);
        };
        // A duplicate of this node calls to learn that it runs, which it does before it has joined too.
        let is_duplicate = matches!(hello.from, Caller::Node { node, .. } if node == turn.context.config.id);
        if cluster.map_or(!is_duplicate, |own| own != hello.cluster) {
            return Err(CloseReason::Cluster);
        }
        if !access::may_greet(turn.net.principal(conn), &hello) {
            return Err(CloseReason::Impostor);
        }
        let own = Levels::own_from(turn.context.store.level());
        let too_old = !own.overlaps(hello.levels);
        let may_be_a_mount = matches!(hello.from, Caller::Client { .. })
            && (Levels::OWN.oldest..own.oldest).contains(&hello.levels.newest);
        if too_old && !may_be_a_mount {
            return Err(CloseReason::Level { caller: hello.levels, own });
        }
        *self = match hello.from {
            Caller::Client { volume } | Caller::Reader { volume } => {
                turn.context.peers.continuity.on_client_hello(conn);
                Self::Client(volume, None, None, hello.levels, too_old)
            }
            Caller::Node { node, disk } => {
                let caller = admit(turn, conn, node, &disk, None)?;
                // This node may have missed an upgrade, and reach no manager (C12).
                turn.context.store.raise_level(hello.levels.oldest);
                turn.context.peers.on_hello(conn, node, turn.context.now);
                Self::Peer(caller, None)
            }
        };
        Ok(Flow::Introduced(Box::new(hello.from)))
    }

    fn listen(
        &mut self,
        turn: &mut Turn,
        replicas: &mut Replicas,
        cluster: Option<ClusterId>,
        (conn, class): (Conn, &mut Option<TrafficClass>),
        all_held: &BTreeMap<Conn, Held>,
        ration: &mut Ration,
    ) -> Result<Flow, CloseReason> {
        let (mut had_turn, mut transfers) = (false, 0);
        loop {
            match self {
                Self::Unauthenticated => return self.greet(turn, cluster, conn),
                // What a frame makes the node save must be durable no earlier than the caller's trust id.
                Self::Peer(..) if turn.context.stale_disk_detector.is_unsaved && cluster.is_some() => {
                    return Ok(Flow::Held { had_turn });
                }
                Self::Peer(caller, held) => {
                    let Some(frame) = next_frame(turn, conn, held, class)? else { return Ok(Flow::Drained) };
                    if frame.header == PeerMessage::Echo {
                        parvol_wire::send_with(turn.net, conn, &frame.header, &frame.payload);
                        turn.context.peers.continuity.end_lease(conn, caller.0);
                        // A probe says that the caller hears nothing, so this node's connections to it may be dead.
                        if frame.payload.is_empty() {
                            turn.context.peers.table.ping_now(caller.0, turn.context.now);
                        }
                        *self = Self::Echoed;
                        return Ok(Flow::Drained);
                    }
                    if !admission::admit_from_peer(turn.context, replicas, caller.0, &frame) {
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    if frame.header.is_fetch_reply() {
                        turn.context.peers.supplies.on_entry(
                            conn,
                            caller.0,
                            frame.payload.len() as u64,
                            turn.context.now,
                        );
                    }
                    if let (Some(chunk), Some(TrafficClass::Urgent)) =
                        (frame.header.announced_chunk(), *class)
                    {
                        turn.context.precedence.note_news(chunk);
                    }
                    from_peer(turn, replicas, conn, caller, frame)?;
                }
                Self::Client(volume, held, checked, levels, too_old) => {
                    let Some(mut frame) = next_frame(turn, conn, held, class)? else {
                        return Ok(Flow::Drained);
                    };
                    frame.header.unpack();
                    // A mount's own process outlives a raise, and goes on asking whether its epoch is fenced (C6, C20).
                    if *too_old
                        && !matches!(frame.header.ask, RequestBody::Extents { .. } | RequestBody::Ping)
                    {
                        let own = Levels::own_from(turn.context.store.level());
                        return Err(CloseReason::Level { caller: *levels, own });
                    }
                    if let Some(epoch) = frame.header.ask.epoch() {
                        *checked = Some((turn.context.now, epoch));
                    }
                    let ask = &frame.header.ask;
                    let is_transfer = matches!(ask, RequestBody::Command(_)) || ask.data_range().is_some();
                    if is_transfer
                        && !ration.allows(turn.context.now, transfers, all_held.contains_key(&conn))
                        || !admission::admit_from_client(turn, replicas, (conn, *volume), &mut frame)
                    {
                        *held = Some(Box::new(frame));
                        return Ok(Flow::Held { had_turn });
                    }
                    if is_transfer {
                        ration.take(turn.context.now, *volume);
                        transfers += 1;
                    }
                    from_client(turn, replicas, conn, (*volume, *levels), frame, all_held);
                }
                Self::Echoed => return Ok(Flow::Drained),
            }
            had_turn = true;
        }
    }
}

fn keep_alive(turn: &mut Turn, conn: Conn) {
    if turn.net.unsent_bytes(conn) as u64 <= SMALL_WRITE_BYTES / 2 {
        parvol_wire::send(turn.net, conn, &PeerMessage::KeepAlive);
    }
}

/// Takes in what a peer says of its disk. `replaces` is the trust id that it has named on this connection before.
fn admit(
    turn: &mut Turn,
    conn: Conn,
    node: NodeId,
    disk: &DiskIdentity,
    replaces: Option<TrustId>,
) -> Result<(NodeId, DiskId, TrustId), CloseReason> {
    let NodeContext { peers, stale_disk_detector, .. } = &mut *turn.context;
    // Taking it for the latest copy would stop the one that the managers have accepted.
    if disk.address.is_some_and(|it| peers.table.is_elsewhere(node, it))
        && stale_disk_detector.history.is_restored(node, disk)
    {
        Err(CloseReason::LeftBehind)
    } else if stale_disk_detector.admit(conn, node, disk, replaces) {
        Ok((node, disk.disk, disk.trust))
    } else {
        Err(CloseReason::Overtaken)
    }
}

fn next_frame<H: serde::de::DeserializeOwned>(
    turn: &mut Turn,
    conn: Conn,
    held: &mut Option<Box<Frame<H>>>,
    class: &mut Option<TrafficClass>,
) -> Result<Option<Frame<H>>, FrameError> {
    if let Some(frame) = held.take() {
        return Ok(Some(*frame));
    }
    let frame = parvol_wire::receive(turn.net, conn)?;
    if let Some(Frame { payload, .. }) = frame.as_ref().filter(|frame| !frame.payload.is_empty()) {
        turn.net.set_class(conn, *class.insert(payload.class()));
    }
    Ok(frame)
}

fn from_peer(
    turn: &mut Turn,
    replicas: &mut Replicas,
    conn: Conn,
    caller: &mut (NodeId, DiskId, TrustId),
    frame: Frame<PeerMessage>,
) -> Result<(), CloseReason> {
    let (node, disk, trust) = *caller;
    let recognition = turn.context.stale_disk_detector.recognise(node, disk, trust);
    let is_old_copy = recognition == Recognition::Superseded;
    if !is_old_copy {
        roll_call::answer_if_unable(turn, replicas, (conn, node), &frame.header);
    }
    match frame.header {
        PeerMessage::Ping { .. } | PeerMessage::Prove
            if turn.net.unsent_bytes(conn) as u64 > SMALL_WRITE_BYTES =>
        {
            return Err(CloseReason::Deaf);
        }
        PeerMessage::Ping { claim, cookie, is_new, measure } => {
            let context = &mut *turn.context;
            note_measurement(context, node, measure);
            context.peers.on_ping(conn, node, context.now);
            let grant = if context.peers.table.knows(node) && !is_old_copy {
                grant_room(context, turn.net, (conn, node), claim)
            } else {
                CreditGrant::default()
            };
            let has_called_before = context.peers.has_called_before(node, trust, conn);
            let cookie = cookie.filter(|_| !is_old_copy);
            let shown = context
                .peers
                .table
                .knows(node)
                .then(|| context.peers.cookies.on_ping(context.now, node, cookie));
            context.show_positions(turn.net, conn, (node, disk), recognition);
            let pong = Pong {
                node: context.config.id,
                host: context.config.host,
                boot: context.config.boot,
                server: context.config.server,
                condition: context.condition(node),
                grant,
                recognition,
                has_called_before,
                unnamed: context.stale_disk_detector.unnamed(node),
                shown: shown.flatten(),
                testimony: is_new.then(|| Box::new(context.peers.cookies.testimony(context.now))),
            };
            if context.announced_waiver().is_some() {
                parvol_wire::send(turn.net, conn, &PeerMessage::NoticesResumes);
            }
            parvol_wire::send(turn.net, conn, &PeerMessage::Pong(Box::new(pong)));
        }
        // A peer that has much to read yet asks again.
        PeerMessage::Challenge(_) if turn.net.unsent_bytes(conn) as u64 > SMALL_WRITE_BYTES / 2 => {}
        PeerMessage::Challenge(number) => {
            parvol_wire::send(turn.net, conn, &PeerMessage::ChallengeReply(number))
        }
        PeerMessage::KeepAlive => keep_alive(turn, conn),
        // A group does without a follower that is slow.
        PeerMessage::SlowDown(slowdown) => {
            if !is_old_copy && turn.context.peers.table.health(node).grade() == Grade::Good {
                turn.context.scheduler.on_slowdown(node, slowdown, turn.context.now);
            }
        }
        PeerMessage::StandbyRequest(request) => {
            if turn.context.peers.table.knows(node) && !is_old_copy {
                turn.context.space.lender.on_request(node, request);
            }
        }
        PeerMessage::Position(position) => {
            if turn.context.peers.table.knows(node) && !is_old_copy {
                turn.context.positions.keep(node, disk, position, turn.context.now);
            }
        }
        PeerMessage::OldCopies(..) if is_old_copy => {}
        PeerMessage::OldCopies(chunk, copies, number) => {
            on_old_copies(turn, replicas, (conn, node), chunk, (copies, number))
        }
        PeerMessage::RecallCredit => turn.context.peers.table.ping_now(node, turn.context.now),
        PeerMessage::Prove => turn.context.peers.continuity.on_asked_to_prove(turn.net, conn),
        PeerMessage::Reopened(identity) => {
            if !is_old_copy || turn.context.stale_disk_detector.history.is_latest(node, disk, identity.trust)
            {
                *caller = admit(turn, conn, node, &identity, Some(trust))?;
                if identity.trust != trust {
                    turn.context.peers.table.note_lost_messages(node);
                }
            }
        }
        PeerMessage::Pong(_)
        | PeerMessage::StandbyGrant(_)
        | PeerMessage::NoticesResumes
        | PeerMessage::KeptPosition { .. }
        | PeerMessage::Doubt(_)
        | PeerMessage::ViewOfCopies(..)
        | PeerMessage::Proved
        | PeerMessage::ChallengeReply(_)
        | PeerMessage::Echo => {
            return Err(FrameError::Malformed.into());
        }
        PeerMessage::Group { .. } if is_old_copy || !turn.context.peers.continuity.admits(conn) => {}
        PeerMessage::Group { chunk, from, to, group_message } => {
            let from = ReplicaId { node, serial: from };
            disk_history::deliver(turn, replicas, chunk, (from, to), group_message, frame.payload);
        }
    }
    Ok(())
}

fn note_measurement(context: &mut NodeContext, node: NodeId, measure: Option<Measurement>) {
    if measure.is_some() {
        context.peers.table.watch(node, context.now);
        context.peers.table.watch_references(context.now);
    }
    if measure == Some(Measurement::LinksAndReads) {
        context.health.note_disk_check_wanted(context.now);
    }
}

/// A leader that gets no answer asks again.
fn on_old_copies(
    turn: &mut Turn,
    replicas: &Replicas,
    (conn, node): (Conn, NodeId),
    chunk: ChunkId,
    (copies, number): (Box<OldCopies>, u64),
) {
    let group = replicas.get(chunk).map(|replica| replica.group());
    if turn.net.unsent_bytes(conn) as u64 <= SMALL_WRITE_BYTES / 2
        && let Some(view) =
            disk_history::take_old_copies(&mut turn.context.stale_disk_detector, group, node, &copies, number)
    {
        parvol_wire::send(turn.net, conn, &PeerMessage::ViewOfCopies(copies, view));
    }
}

/// Answers a ping's claim, and sends ahead of the pong what the caller needs to know of the standby room.
fn grant_room(
    context: &mut NodeContext,
    net: &mut dyn Transport,
    (conn, node): (Conn, NodeId),
    claim: CreditRequest,
) -> CreditGrant {
    let grant = context.space.grant(&context.store, node, claim, context.peers.table.count(), context.now);
    let standby = context.space.lend(&context.store, node, context.now);
    let is_needed = standby.lent_bytes > 0
        || standby.kept_bytes > grant.standby_bytes
        || standby.kept_bytes > 0 && context.is_full();
    if is_needed {
        parvol_wire::send(net, conn, &PeerMessage::StandbyGrant(standby));
    }
    grant
}

fn from_client(
    turn: &mut Turn,
    replicas: &mut Replicas,
    conn: Conn,
    (volume, levels): (VolumeId, Levels),
    frame: Frame<Request>,
    held: &BTreeMap<Conn, Held>,
) {
    let Request { tag, chunk, ask, expected, freshness } = frame.header;
    let client = Client {
        conn,
        tag,
        asked_at: turn.context.now,
        term: Term(0),
        ticks: None,
        is_untrusted: false,
        ignores_readers_fence: levels.newest < Level::FOURTH,
    };
    if ask == RequestBody::Ping {
        let is_busy = !frame.payload.is_empty() && explains_silence(held, volume);
        let answer = if is_busy { Err(RequestError::Busy) } else { Ok(ResponseBody::Pong) };
        parvol_wire::send_with(turn.net, conn, &client.response(answer), &frame.payload);
    } else if chunk.volume != volume || !access::may_ask(turn.net.principal(conn), &ask) {
        client.answer(turn, Err(RequestError::Invalid));
    } else if let RequestBody::Salvage(ask) = ask {
        crate::salvage::on_request(turn, replicas.get(chunk), client, SalvageView::Latest, ask);
    } else if let RequestBody::SalvageOf(view, ask) = ask {
        crate::salvage::on_request(turn, replicas.get(chunk), client, view, ask);
    } else if let (RequestBody::Handover(handover), Some(_)) = (&ask, replicas.get(chunk)) {
        crate::relays::on_handover(turn, volume, client, handover);
    } else if !turn.context.peers.continuity.is_isolated()
        && let Some(replica) = replicas.touch(chunk)
    {
        turn.context.owners.note_request(conn, volume, &ask);
        replica.on_request(turn, client, ask, expected, freshness, frame.payload);
    } else {
        client.answer(turn, Err(RequestError::NotLeader { leader: None }));
    }
}

/// Whether a gateway should keep a connection on which nothing moves. It pings on each, so only a connection that is
/// not being read is silent.
fn explains_silence(held: &BTreeMap<Conn, Held>, volume: VolumeId) -> bool {
    held.values().any(|held| held.volume == Some(volume))
}
