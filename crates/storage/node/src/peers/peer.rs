//! What a node knows of one peer, and what a pong changes of that.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::lineage::RunningDisk;
use parvol_types::timing::{OVERDUE, STUCK};
use parvol_types::{BootId, ChunkId, NodeId, Time};
use parvol_wire::Transport;

use super::channels::{Channel, PeerChannels};
use super::dialer::Dialer;
use super::pings::PingSchedule;
use crate::Doubt;
use crate::health::{PeerChange, PeerHealth, RoundTrips};
use crate::space::{Borrower, Credit};
use crate::{HostId, OldCopies, Pong, Recognition, ViewOfCopies};

pub(super) struct Peer {
    pub id: NodeId,
    pub address: SocketAddr,
    pub channels: PeerChannels,
    pub pings: PingSchedule,
    pub health: PeerHealth,
    pub credit: Credit,
    pub standby: Borrower,
    /// The last two, each from when its ping was due.
    round_trips: [Duration; 2],
    /// As of its last pong.
    pub boot: Option<BootId>,
    /// Whether it has said that it notices every resume: with its last pong, and for the next.
    pub notices_resumes: bool,
    pub has_claimed_waiver: bool,
    /// Whether it is on this host, so that the link to it says nothing of the network.
    is_local: bool,
    /// Whether its last pong said that it has durably stored this disk's trust id.
    pub has_stored_trust_id: bool,
    /// Whether it has said that its disk is an older copy, ahead of the next pong and of the last.
    pub says_older_copy: bool,
    pub is_older_copy: bool,
    /// What goes with its next pong, and what it last said.
    pub says_doubt: Doubt,
    pub doubt: Doubt,
    /// As of its last pong.
    pub running_disk: Option<Box<RunningDisk>>,
    /// What it must be told with the next ping, by the node that it is about.
    pub untold_copies: BTreeMap<NodeId, (ChunkId, OldCopies, u64)>,
    /// What it has said on this connection of them, likewise.
    pub views_of_copies: BTreeMap<NodeId, (OldCopies, ViewOfCopies)>,
    /// Whether the next pong was asked for early, to prove a connection.
    pub is_asked_for_proof: bool,
    /// Whether the unanswered ping left before this node drew that id, or had it rechecked.
    was_asked_too_early: bool,
    may_reconnect_at: Time,
    next_keep_alives: Time,
    /// Whether an echo of its has been late, and none has come in time since.
    pub echoes_late: bool,
    /// The connection on which it last pinged this node, while that seems to be open.
    pub pinged_on: Option<Conn>,
}

impl Peer {
    pub fn new(node: NodeId, address: SocketAddr, now: Time) -> Self {
        Self {
            id: node,
            address,
            channels: PeerChannels::default(),
            pings: PingSchedule::new(now),
            health: PeerHealth::new(node),
            credit: Credit::default(),
            standby: Borrower::default(),
            round_trips: Default::default(),
            boot: None,
            echoes_late: false,
            notices_resumes: false,
            has_claimed_waiver: false,
            is_local: false,
            has_stored_trust_id: false,
            says_older_copy: false,
            is_older_copy: false,
            says_doubt: Doubt::None,
            doubt: Doubt::Unchecked,
            running_disk: None,
            untold_copies: BTreeMap::new(),
            views_of_copies: BTreeMap::new(),
            is_asked_for_proof: false,
            was_asked_too_early: false,
            may_reconnect_at: now,
            next_keep_alives: now,
            pinged_on: None,
        }
    }

    pub fn time_round_trip(&mut self, trips: &mut RoundTrips, now: Time) {
        let Some(due) = self.pings.due_since() else { return };
        self.health.link.on_pong(due, now);
        self.round_trips = [self.round_trips[1], now - due];
        trips.on_any_link = trips.on_any_link.max(now - due);
        if self.pings.is_hot(now) {
            trips.on_busy_links = trips.on_busy_links.max(now - due);
        }
    }

    /// A round trip that two pings in a row have taken, so that one pause of this node does not count.
    pub fn repeated_delay(&self) -> Duration {
        self.round_trips[0].min(self.round_trips[1])
    }

    pub fn is_comparable(&self) -> bool {
        self.health.is_reachable() && !self.is_local
    }

    pub fn forget_recognition(&mut self) {
        self.has_stored_trust_id = false;
        self.was_asked_too_early = self.pings.unanswered_since().is_some();
    }

    pub fn due(&self, timeout: Duration) -> Time {
        self.pings.due(timeout, self.health.is_reachable())
    }

    pub fn on_ping_sent(&mut self, now: Time) {
        self.pings.on_ping_sent(now);
        self.was_asked_too_early = false;
    }

    /// What a pong says of this disk's present trust id, if its ping left late enough to tell.
    pub fn recognition(&self, pong: &Pong) -> Option<Recognition> {
        Some(pong.recognition).filter(|_| !self.was_asked_too_early)
    }

    /// `own_wait` is how long this node's disk takes.
    pub fn on_pong(
        &mut self,
        net: &dyn Transport,
        pong: &Pong,
        own_host: Option<HostId>,
        own_wait: Duration,
        now: Time,
    ) -> Option<PeerChange> {
        (self.boot, self.is_local) = (pong.boot, pong.host.is_some() && pong.host == own_host);
        self.notices_resumes = std::mem::take(&mut self.has_claimed_waiver);
        self.health.has_mute_connection =
            now < self.next_keep_alives + OVERDUE && self.channels.is_any_mute(now);
        self.is_older_copy = std::mem::take(&mut self.says_older_copy);
        self.doubt = std::mem::take(&mut self.says_doubt);
        self.credit.on_grant(pong.grant);
        self.standby.on_pong(pong.grant);
        if let Some(recognition) = self.recognition(pong) {
            self.has_stored_trust_id = recognition == Recognition::Stored;
        }
        let is_stalled = pong.condition.stalled_for.is_some() || self.health.is_stalled();
        let is_unsettled = self.credit.is_unsettled() || self.standby.is_unsettled();
        self.pings.on_pong(is_stalled || is_unsettled || !self.has_stored_trust_id, now);
        // A proof comes just as a new socket fills, which says nothing of whether its bytes get through.
        let has_moving_queue =
            !std::mem::take(&mut self.is_asked_for_proof) && self.channels.has_moving_queue(net);
        self.health.on_pong(pong.condition, has_moving_queue, own_wait, now)
    }

    /// The channels on which to send keep-alives now. There are none if that has just been done.
    pub fn start_keep_alives(&mut self, now: Time) -> Vec<Channel> {
        if !self.health.is_reachable() || now < self.next_keep_alives {
            return Vec::new();
        }
        self.next_keep_alives = now + OVERDUE;
        self.channels.expect_keep_alives(now)
    }

    /// False if the connections have just been replaced.
    pub fn start_reconnect(&mut self, now: Time) -> bool {
        let is_due = self.may_reconnect_at <= now;
        if is_due {
            self.may_reconnect_at = now + STUCK;
        }
        is_due
    }

    pub fn advance_path_check(&mut self, net: &mut dyn Transport, dialer: &Dialer, now: Time) {
        if !self.health.is_reachable() {
            // The check would fail for that reason alone, and hold up the peer's return.
            self.health.path_check.cancel(net);
        }
        let had_failed = self.health.path_check.has_failed();
        self.health
            .path_check
            .advance(now, net, |net, payload| dialer.echo(net, self.id, self.address, payload));
        if self.health.path_check.has_failed() && !had_failed {
            tracing::warn!(peer = %self.id, "a peer answers pings, but no large message on a new connection");
            self.pings.hurry(now);
        }
    }
}
