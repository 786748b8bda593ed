//! Hands each message of another replica to the group, or to the component that it is for.

use parvol_consensus::{Body, IndexSet, Message};
use parvol_types::limits::space_for_entry;
use parvol_types::{Index, Range, ReplicaId};
use parvol_wire::Payload;

use super::{Replica, note_change};
use crate::context::Turn;
use crate::peers::Channel;
use crate::resync::IncomingPass;
use crate::space::{allowance, spare_bytes};
use crate::{BlockRepairMessage, GroupMessage, ResyncMessage, layers};

impl Replica {
    pub fn on_group_message(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        group_message: GroupMessage,
        payload: Payload,
    ) {
        if !self.assignment.check_sender(turn, &self.spec, &self.group, from, &group_message) {
            return;
        }
        match group_message {
            GroupMessage::Consensus(message) => self.on_message(turn, from, message, &payload),
            GroupMessage::Resync(id, message) => {
                self.on_resync_message(turn, from, id, message, None, &payload)
            }
            GroupMessage::ResyncShowing(id, message, shown) => {
                self.on_resync_message(turn, from, id, message, Some(&shown), &payload)
            }
            GroupMessage::ResyncComparing(id, message, hashes) => {
                if let ResyncMessage::Begin { term, .. } = message {
                    self.group.compare_before_resync(term, &hashes);
                    self.on_resync_message(turn, from, id, message, None, &payload)
                }
            }
            GroupMessage::Repair(id, message) => {
                let data = match message {
                    BlockRepairMessage::Ask(range, through, after) => {
                        return self.repair.on_request(turn, &self.group, from, id, range, (through, after));
                    }
                    BlockRepairMessage::Data(stamp, source) => Some((stamp, source.into())),
                    BlockRepairMessage::DataShowing(stamp, source) => Some((stamp, source)),
                    BlockRepairMessage::Refused => None,
                };
                let data = data.and_then(|(stamp, source)| {
                    let is_admitted = self.repair.awaits(id) && self.group.admit_repair(source);
                    self.store_payload(turn, &Payload::EMPTY);
                    is_admitted.then_some((stamp, payload.bytes()))
                });
                if let Some((layer, repaired)) = self.repair.on_reply(turn.context, from, id, data) {
                    self.note_own_change(layer, repaired);
                }
            }
            GroupMessage::Assignment(message) => {
                self.assignment.on_message(turn, &self.spec, &self.group, from, message)
            }
        }
    }

    fn on_resync_message(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        id: u64,
        message: ResyncMessage,
        shown: Option<&IndexSet<Index>>,
        payload: &Payload,
    ) {
        match message {
            // Whatever can be applied from the log need not be sent.
            ResyncMessage::Begin { .. } => self.poll(turn),
            // Effects of earlier events come first, as they would have on any other disk.
            ResyncMessage::Trim(..) | ResyncMessage::Piece(_) => {
                self.resync_receiver.note_stamps(
                    turn.context,
                    &mut self.group,
                    IncomingPass { from, id },
                    &message,
                    shown,
                );
                self.store_payload(turn, &Payload::EMPTY);
            }
            _ => {}
        }
        let Self { group, resync_sender: sender, resync_receiver: receiver, repair, .. } = self;
        let (context, pass) = (&mut *turn.context, IncomingPass { from, id });
        let on_change = |layer, range| note_change(sender, repair, layer, range);
        let reply = match message {
            ResyncMessage::Begin { term, through, resumes, snapshots } => {
                let reply = receiver.on_begin(context, group, pass, (term, through), &snapshots, resumes);
                if reply != ResyncMessage::Refused {
                    // A repair that was asked for before may bring older blocks than an earlier pass has.
                    repair.note_change(Index(0), Range::ALL);
                    sender.forget_interrupted();
                    // The group has noted where the layers come from, which is saved before they change.
                    self.store_payload(turn, &Payload::EMPTY);
                    layers::keep_only(&mut turn.context.store, self.chunk, &snapshots, through);
                    layers::freeze(&mut turn.context.store, self.chunk, &snapshots);
                }
                reply
            }
            ResyncMessage::ListChanges { since, layer, is_top } => receiver.on_list_changes(
                context,
                group,
                pass,
                since,
                layer..=if is_top { layers::TOP } else { layer },
            ),
            ResyncMessage::Trim(layer, ranges) => {
                receiver.on_trim(context, group, pass, layer, &ranges, on_change)
            }
            ResyncMessage::Probe(piece, hash) => {
                let Some(reply) = receiver.on_probe(context, group, pass, piece, hash) else { return };
                reply
            }
            ResyncMessage::Piece(piece) => {
                receiver.on_piece(context, group, pass, &piece, payload, on_change)
            }
            ResyncMessage::IntentPart(offset) => {
                receiver.on_intent_part(group, pass, offset, payload, context.now)
            }
            ResyncMessage::End(checkpoint) => {
                let reply = receiver.on_end(context, group, pass, *checkpoint, payload);
                let intent = (reply == ResyncMessage::Done).then(|| receiver.take_intent(payload));
                self.store_payload(turn, &intent.unwrap_or(Payload::EMPTY));
                reply
            }
            ResyncMessage::CutShort(checkpoint, _, held_twice_through) => {
                let reply = receiver.on_cut_short(group, pass, *checkpoint, held_twice_through, context.now);
                self.store_payload(turn, &Payload::EMPTY);
                reply
            }
            reply => return sender.on_reply(context, from, id, &reply),
        };
        self.resync_receiver.reply(turn, &mut self.group, pass, reply);
    }

    fn on_message(&mut self, turn: &mut Turn, from: ReplicaId, message: Message, payload: &Payload) {
        let context = &mut *turn.context;
        let bytes = payload.len() as u64;
        if bytes != message.entry().map_or(0, |entry| entry.payload_bytes()) {
            return;
        }
        if matches!(message.body, Body::PreVote(_) | Body::RequestVote(_)) {
            self.quorum.update(context, self.chunk, &self.group);
        }
        self.timer.note_message(&message);
        if message.entry().is_some() && self.group.ignores(from, &message.body, &turn.links(self.chunk)) {
            return;
        }
        if message
            .entry()
            .is_some_and(|entry| !allowance::may_accept(turn, &self.info(), &mut self.group, entry))
        {
            return;
        }
        let context = &mut *turn.context;
        if let Some(entry) = message.entry() {
            // The sender has reserved room for it, or it comes with a vote. So it may use all headroom.
            if !context.store.has_room(bytes) {
                return;
            }
            // While the node can keep its promises, the holes have their room, whatever their size.
            if context.space.is_overcommitted(&context.store)
                && self
                    .group
                    .would_leave_holes(&message, spare_bytes(&context.store) / space_for_entry(bytes))
            {
                return;
            }
            context.space.note_entry(from.node, bytes);
            context.scheduler.background.note_foreground(context.now);
            if Channel::for_payload(payload) == Channel::Urgent && self.group.has_stored(entry.id) {
                context.peers.divert_acks(from.node, context.now);
            }
        }
        if matches!(&message.body, Body::Announce(chain, _) if self.group.has_echoed(chain)) {
            context.peers.divert_acks(from.node, context.now);
        }
        if let Body::Echo(voter) = &message.body {
            self.note_echo(context);
            if !voter.abstains && self.unconfirmed.is_in_time(voter.echo.edge.0, context.now) {
                context.peers.table.note_echo(from.node, false);
            }
        }
        if matches!(message.body, Body::PreVote(_)) && !self.group.is_leader() {
            self.quorum.note_poller(context, from);
        } else if matches!(message.body, Body::Trusted) {
            self.quorum.on_voter_trusted();
        }
        self.pass_on_proposal(turn, from.node, &message);
        self.group.borrow_buffer(&mut turn.context.effects);
        self.group.handle_message(from, message, &turn.links(self.chunk));
        self.store_payload(turn, payload);
    }
}
