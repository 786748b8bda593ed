//! The connections to one peer: which carries what, and how much each has queued.

use parvol_io::Conn;
use parvol_types::limits::{PAGE_CHANNEL_BYTES, PEER_BACKLOG_BYTES, SMALL_WRITE_BYTES, SPARE_BACKLOG_BYTES};
use parvol_types::timing::STUCK;
use parvol_types::{ChunkId, Time, TrafficClass};
use parvol_wire::{Payload, Transport};

use super::spare_route::SpareRoute;
use super::turns::Turns;
use crate::PeerMessage;

/// TCP delivers in order, so each kind of traffic has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Channel {
    /// Everything without a payload. The receiver never pushes back on it.
    Control,
    Urgent,
    Page,
    Large,
    Repair,
    /// Where acks go during a [`SpareRoute`].
    SpareAcks,
    /// The same for urgent entries.
    SpareUrgent,
}

const CHANNELS: usize = Channel::SpareUrgent as usize + 1;

impl Channel {
    pub fn for_payload(payload: &Payload) -> Self {
        match (Self::by_size(payload.len() as u64), payload.class()) {
            (Self::Control, _) => Self::Control,
            (_, TrafficClass::Urgent) => Self::Urgent,
            (Self::Urgent, _) => Self::Page,
            (channel, _) => channel,
        }
    }

    pub(super) fn spare(self, message: &PeerMessage) -> Option<Self> {
        match self {
            Self::Control if message.is_ack() => Some(Self::SpareAcks),
            Self::Urgent => Some(Self::SpareUrgent),
            _ => None,
        }
    }

    /// The channel on which room is reserved for an entry. A group does not know its entries' classes.
    fn by_size(bytes: u64) -> Self {
        match bytes {
            0 => Self::Control,
            _ if bytes <= SMALL_WRITE_BYTES => Self::Urgent,
            _ if bytes <= PAGE_CHANNEL_BYTES => Self::Page,
            _ => Self::Large,
        }
    }
}

/// Where a method takes `unsent`, that gives the bytes that wait on a connection, or 0 if there is none.
#[derive(Default)]
pub(super) struct PeerChannels {
    conns: [Option<Conn>; CHANNELS],
    acks: SpareRoute,
    urgent_entries: SpareRoute,
    /// The payload of entries that groups were allowed to send and that is not yet queued.
    reserved: [u64; CHANNELS],
    /// The last step in which any was reserved, and how much was reserved when it began.
    reserved_before: (Time, u64),
    turns: [Turns; CHANNELS],
    /// The payload that each has been given.
    queued_bytes: [u64; CHANNELS],
    /// The connections that had a queue at the last look, and how much of that payload had left.
    backed_up: [Option<(Conn, u64)>; CHANNELS],
    /// Since when each has owed the answer to a keep-alive. That outlasts a connection, since the next may fare no better.
    mute_since: [Option<Time>; CHANNELS],
}

impl PeerChannels {
    pub fn conn(&self, channel: Channel) -> Option<Conn> {
        self.conns[channel as usize]
    }

    pub fn conns(&self) -> impl Iterator<Item = Conn> + use<> {
        self.conns.into_iter().flatten()
    }

    pub fn conn_or_dial(&mut self, channel: Channel, dial: impl FnOnce() -> Conn) -> Conn {
        *self.conns[channel as usize].get_or_insert_with(dial)
    }

    /// Forgets all connections, and returns them to be closed.
    pub fn take_all(&mut self) -> impl Iterator<Item = Conn> + use<> {
        self.mute_since = Default::default();
        std::mem::take(&mut self.conns).into_iter().flatten()
    }

    /// The same for all but the one that carries pings.
    pub fn take_all_but_control(&mut self) -> impl Iterator<Item = Conn> + use<> {
        let control = self.conns[Channel::Control as usize].take();
        let others = std::mem::take(&mut self.conns).into_iter().flatten();
        self.conns[Channel::Control as usize] = control;
        others
    }

    /// Forgets a connection that has closed. Returns whether it was one of these.
    pub fn forget(&mut self, conn: Conn) -> bool {
        self.conns.iter_mut().any(|open| open.take_if(|open| *open == conn).is_some())
    }

    /// The channels for entries that are open or mute. Each then owes an answer.
    pub fn expect_keep_alives(&mut self, now: Time) -> Vec<Channel> {
        let mut channels = vec![Channel::Urgent, Channel::Page, Channel::Large, Channel::SpareUrgent];
        channels.retain(|&it| self.conn(it).is_some() || self.mute_since[it as usize].is_some());
        channels.iter().for_each(|&it| _ = self.mute_since[it as usize].get_or_insert(now));
        channels
    }

    pub fn on_keep_alive(&mut self, conn: Conn) {
        if let Some(channel) = self.conns.iter().position(|&it| it == Some(conn)) {
            self.mute_since[channel] = None;
        }
    }

    pub fn is_any_mute(&self, now: Time) -> bool {
        self.mute_since.iter().flatten().any(|&since| now - since >= STUCK)
    }

    /// Chooses between a channel and its spare for a message, and counts the payload as queued there.
    pub fn route(
        &mut self,
        channel: Channel,
        message: &PeerMessage,
        payload: &Payload,
        unsent: impl Fn(Option<Conn>) -> u64,
        now: Time,
    ) -> Channel {
        let spare_route = if channel == Channel::Control { &self.acks } else { &self.urgent_entries };
        let spare = channel.spare(message).filter(|_| spare_route.is_taken(now));
        let chosen =
            spare.filter(|&spare| unsent(self.conn(spare)) <= SPARE_BACKLOG_BYTES).unwrap_or(channel);
        self.queued_bytes[chosen as usize] += payload.len() as u64;
        chosen
    }

    /// The channel for an entry that has room reserved: that of its class, unless that one is backed up.
    pub fn channel_for_entry(&self, payload: &Payload, unsent: impl Fn(Option<Conn>) -> u64) -> Channel {
        let channel = Channel::for_payload(payload);
        if unsent(self.conn(channel)) >= PEER_BACKLOG_BYTES {
            Channel::by_size(payload.len() as u64)
        } else {
            channel
        }
    }

    pub fn divert_entries(&mut self, now: Time) {
        self.urgent_entries.switch(now);
    }

    pub fn divert_acks(&mut self, now: Time) {
        self.acks.switch(now);
    }

    pub fn reserve(
        &mut self,
        chunk: ChunkId,
        payload_bytes: u64,
        unsent: impl Fn(Option<Conn>) -> u64,
        now: Time,
    ) -> bool {
        let channel = Channel::by_size(payload_bytes) as usize;
        let fits =
            self.turns[channel].admit(chunk, unsent(self.conns[channel]) + self.reserved[channel], now);
        if fits {
            if self.reserved_before.0 != now {
                self.reserved_before = (now, self.all_reserved_bytes());
            }
            self.reserved[channel] += payload_bytes;
        }
        fits
    }

    /// Some entries are sent without a reservation, so there may be less to give back.
    pub fn unreserve(&mut self, payload_bytes: u64) {
        let reserved = &mut self.reserved[Channel::by_size(payload_bytes) as usize];
        *reserved = reserved.saturating_sub(payload_bytes);
    }

    pub fn reserved_bytes(&self, payload_bytes: u64) -> u64 {
        self.reserved[Channel::by_size(payload_bytes) as usize]
    }

    pub fn newly_reserved_bytes(&self, now: Time) -> u64 {
        let (step, before) = self.reserved_before;
        if step == now { self.all_reserved_bytes().saturating_sub(before) } else { 0 }
    }

    pub fn all_reserved_bytes(&self) -> u64 {
        self.reserved.iter().sum()
    }

    pub fn is_drained(&self, is_backed_up: impl Fn(Conn) -> bool) -> bool {
        self.reserved == [0; CHANNELS]
            && !self.conns[..Channel::Repair as usize].iter().flatten().any(|&conn| is_backed_up(conn))
    }

    /// Whether a connection that had a queue at the last call still has one, and has sent some of it.
    pub fn has_moving_queue(&mut self, net: &dyn Transport) -> bool {
        let mut has_moved = false;
        for (channel, conn) in self.conns.iter().enumerate() {
            let unsent_bytes = conn.map_or(0, |conn| net.unsent_bytes(conn) as u64);
            let sent_bytes = self.queued_bytes[channel].saturating_sub(unsent_bytes);
            // A socket takes the first bytes whether or not any get through, so it must have been full before.
            let after = conn.filter(|&conn| net.is_backed_up(conn)).map(|conn| (conn, sent_bytes));
            let before = std::mem::replace(&mut self.backed_up[channel], after);
            has_moved |=
                before.zip(after).is_some_and(|(before, after)| before.0 == after.0 && before.1 < after.1);
        }
        has_moved
    }
}
