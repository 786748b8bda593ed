//! Opens connections to peers, says on each who is calling, and remembers whose each is.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parvol_io::Conn;
use parvol_types::{NodeId, TrafficClass};
use parvol_wire::{Caller, DiskIdentity, Hello, Payload, Transport};

use super::Channel;
use super::peer::Peer;
use crate::PeerMessage;
use crate::continuity::Continuity;

#[derive(Default)]
pub(super) struct Dialer {
    /// Nothing is dialled until the node knows its cluster.
    hello: Option<Hello>,
    channels: BTreeMap<Conn, NodeId>,
}

impl Dialer {
    /// Keeps the displaced trust ids of the last one.
    pub fn set_hello(&mut self, hello: Hello) {
        let displaced = self.identity().map(|disk| disk.displaced).unwrap_or_default();
        self.hello = Some(hello);
        self.identity().expect("a node calls as a node").displaced = displaced;
    }

    pub fn identity(&mut self) -> Option<&mut DiskIdentity> {
        match &mut self.hello.as_mut()?.from {
            Caller::Node { disk, .. } => Some(disk),
            Caller::Client { .. } | Caller::Reader { .. } => None,
        }
    }

    /// A channel's connection, which is dialled if there is none.
    pub fn open(
        &mut self,
        net: &mut dyn Transport,
        continuity: &mut Continuity,
        peer: &mut Peer,
        channel: Channel,
    ) -> Option<Conn> {
        let hello = self.hello.as_ref()?;
        Some(peer.channels.conn_or_dial(channel, || {
            let conn = net.connect_node(peer.id, peer.address);
            if matches!(channel, Channel::Urgent | Channel::SpareUrgent) {
                net.set_class(conn, TrafficClass::Urgent);
            }
            parvol_wire::send(net, conn, hello);
            continuity.on_dialled(net, conn);
            self.channels.insert(conn, peer.id);
            conn
        }))
    }

    /// Asks a peer to send a payload back, on a new connection that the caller owns.
    pub fn echo(
        &self,
        net: &mut dyn Transport,
        node: NodeId,
        address: SocketAddr,
        payload: &Payload,
    ) -> Conn {
        let hello = self.hello.as_ref().expect("a node that has peers knows its cluster");
        let conn = net.connect_node(node, address);
        parvol_wire::send(net, conn, hello);
        parvol_wire::send_with(net, conn, &PeerMessage::Echo, payload);
        conn
    }

    /// The peer to which a channel's connection leads.
    pub fn peer_on(&self, conn: Conn) -> Option<NodeId> {
        self.channels.get(&conn).copied()
    }

    /// The same for one that is closed.
    pub fn forget(&mut self, conn: Conn) -> Option<NodeId> {
        self.channels.remove(&conn)
    }

    pub fn open_channels(&self) -> usize {
        self.channels.len()
    }
}
