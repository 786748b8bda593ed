//! Carries a group's announcements to the volume's owner, and its echoes back (C8).
//!
//! A node cannot call a gateway. So it uses the connection on which that last sent something small about any chunk.

use std::collections::BTreeMap;

use parvol_consensus::{Body, Expected, Message};
use parvol_io::Conn;
use parvol_types::freshness::Freshness;
use parvol_types::limits::SMALL_WRITE_BYTES;
use parvol_types::witness::{Announcement, OwnerEcho};
use parvol_types::{Epoch, NodeId, Term, VolumeId};
use parvol_wire::{RequestBody, Response, ResponseBody};

use super::Replica;
use crate::context::{NodeContext, Turn};

/// One connection of each owner, past or present, that has any to this node.
#[derive(Default)]
pub(crate) struct OwnerConnections(BTreeMap<(VolumeId, Epoch), Conn>);

impl OwnerConnections {
    /// An announcement would wait behind the answers to reads.
    pub fn note_request(&mut self, conn: Conn, volume: VolumeId, ask: &RequestBody) {
        let Some(epoch) = ask.epoch() else { return };
        match self.0.get_mut(&(volume, epoch)) {
            Some(_) if ask.data_range().is_some() => {}
            Some(known) => *known = conn,
            None => {
                self.on_closed(conn);
                self.0.insert((volume, epoch), conn);
            }
        }
    }

    pub fn on_closed(&mut self, conn: Conn) {
        self.0.retain(|_, known| *known != conn);
    }

    pub fn has(&self, volume: VolumeId, epoch: Epoch) -> bool {
        self.0.contains_key(&(volume, epoch))
    }

    fn since(&self, volume: VolumeId, epoch: Epoch) -> impl Iterator<Item = Conn> {
        self.0.range((volume, epoch)..).take_while(move |(key, _)| key.0 == volume).map(|(_, &conn)| conn)
    }
}

impl Replica {
    /// One that is lost is repeated at a timeout, or when the owner repeats a request.
    pub(super) fn ask_owner(&self, turn: &mut Turn, maker: NodeId, term: Term, announcement: Announcement) {
        let answer = Ok(ResponseBody::Announcement(maker, self.chunk.index, Box::new(announcement)));
        let response = Response { tag: 0, term, ticks: None, is_untrusted: false, applied: None, answer };
        for conn in turn.context.owners.since(self.chunk.volume, self.group.chunk_state().epoch) {
            if turn.net.unsent_bytes(conn) as u64 <= SMALL_WRITE_BYTES {
                parvol_wire::send(turn.net, conn, &response);
            }
        }
    }

    /// A candidate that lacks a voter needs the owner, which may be idle and have no connection to it.
    pub(super) fn pass_on_proposal(&self, turn: &mut Turn, from: NodeId, message: &Message) {
        if let Body::Propose(proposal) = &message.body
            && self.group.term() == message.term
            && self.group.peers().any(|peer| !turn.context.is_up_for(self.chunk, peer.node))
        {
            self.ask_owner(turn, from, message.term, Announcement::TermHistory(proposal.hash));
        }
    }

    /// A witness has answered.
    pub(super) fn note_echo(&self, context: &mut NodeContext) {
        if self.unconfirmed.has_urgent() {
            context.precedence.note_news(self.chunk);
        }
    }

    pub(super) fn on_owner_echo(
        &mut self,
        turn: &mut Turn,
        echo: &OwnerEcho,
        expected: &Expected,
        freshness: Option<&Freshness>,
    ) {
        self.note_echo(turn.context);
        let is_beside_a_voter = self.is_beside_a_voter(turn.context, freshness);
        let watermark = self.with_objection(turn.context, Some(echo.epoch), expected.watermark.as_deref());
        match watermark.map(Box::new) {
            None => self.group.on_owner_echo(echo, expected, is_beside_a_voter),
            watermark => {
                self.group.on_owner_echo(echo, &Expected { watermark, ..expected.clone() }, is_beside_a_voter)
            }
        }
    }
}
