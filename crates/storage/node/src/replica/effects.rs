//! Carries out what a group asks for: messages, and changes to the store.

use parvol_consensus::{Body, Effect, Message};
use parvol_types::{Index, Range, ReplicaId};
use parvol_wire::Payload;

use super::{Replica, drop_deleted_layers, note_change, unconfirmed};
use crate::context::{NodeContext, Turn};
use crate::links::GroupLinks;
use crate::peers::Channel;
use crate::saved::{self, SavedReplica};
use crate::schedule::ReadPurpose;
use crate::{GroupMessage, layers};

impl Replica {
    pub(super) fn poll(&mut self, turn: &mut Turn) {
        let mut effects = std::mem::take(&mut turn.context.effects);
        let catch_up = Some(self.resync_sender.catch_up());
        let fresh_bytes = self.fresh.iter().map(|(_, payload)| payload.len() as u64).sum::<u64>()
            + self.unconfirmed.unsent_bytes();
        let echoes_due = self.unconfirmed.echoes_due().filter(|_| self.unconfirmed.are_pages());
        self.group.poll(
            &mut GroupLinks { catch_up, fresh_bytes, echoes_due, ..turn.links(self.chunk) },
            &mut effects,
        );
        self.note_debts(turn.context);
        self.unconfirmed.write_confirmed(turn.context, self.chunk, &self.group, &mut self.fresh);
        effects.drain(..).for_each(|effect| self.carry_out_own(turn, effect, &Payload::EMPTY));
        turn.context.effects = effects;
    }

    pub(super) fn note_debts(&self, context: &mut NodeContext) {
        context.reservations.note_group(self.chunk, &self.group, context.now);
    }

    /// Carries out the effects of the event that brought `payload`, while the store has room for it.
    pub(super) fn store_payload(&mut self, turn: &mut Turn, payload: &Payload) {
        let mut effects = std::mem::take(&mut turn.context.effects);
        self.group.take_effects(&mut effects);
        if !effects.is_empty() {
            self.unconfirmed.write_confirmed(turn.context, self.chunk, &self.group, &mut self.fresh);
        }
        effects.drain(..).for_each(|effect| self.carry_out(turn, effect, payload));
        turn.context.effects = effects;
    }

    /// The same for a request that the group has just given a slot.
    pub(super) fn store_own_payload(&mut self, turn: &mut Turn, payload: &Payload) {
        let mut effects = std::mem::take(&mut turn.context.effects);
        self.group.take_effects(&mut effects);
        effects.drain(..).for_each(|effect| self.carry_out_own(turn, effect, payload));
        turn.context.effects = effects;
    }

    /// Carries out an effect that no peer's message has caused, so that any entry is of this replica's making.
    fn carry_out_own(&mut self, turn: &mut Turn, effect: Effect, payload: &Payload) {
        match effect {
            Effect::Append(entry)
                if self.unconfirmed.is_empty()
                    && (self.group.is_witnessed(entry.id) || turn.context.waives_wait(&self.group)) =>
            {
                super::unconfirmed::append(turn.context, self.chunk, &entry, payload)
            }
            Effect::Append(entry) => {
                self.unconfirmed.push(turn.context, self.chunk, &self.group, entry, payload)
            }
            effect => self.carry_out(turn, effect, payload),
        }
    }

    fn carry_out(&mut self, turn: &mut Turn, effect: Effect, payload: &Payload) {
        let (chunk, store) = (self.chunk, &mut turn.context.store);
        match effect {
            Effect::Send { to, message } => self.send_message(turn, to, message),
            Effect::Append(entry) => {
                turn.context.has_peers_entry = true;
                if Channel::for_payload(payload) == Channel::Urgent
                    && self.group.uses_witnesses()
                    && !turn.context.waives_wait(&self.group)
                {
                    turn.context.precedence.note_news(chunk);
                }
                unconfirmed::append(turn.context, chunk, &entry, payload)
            }
            Effect::MarkApplied(id, is_applied) => store.mark_applied(chunk, id, is_applied),
            Effect::Store { entry, range, stamp } => {
                assert!(
                    range.is_sectors_within(self.chunk_bytes),
                    "a group applies only well-formed entries"
                );
                let view = layers::view(store, chunk, stamp);
                store.apply(view, entry, range.offset, stamp);
                self.note_applied(layers::end_of(view), range);
            }
            Effect::Zero { range, stamp } => {
                // Where nothing is written, the stamp would take space and tell a copy nothing: an
                // earlier trim's stamp already covers any data that another replica has there.
                let view = layers::view(store, chunk, stamp);
                if store.may_hold_data(view, range) {
                    store.zero(view, range, stamp);
                    self.resync_sender.note_trim(range);
                }
                self.note_applied(layers::end_of(view), range);
            }
            Effect::Freeze(slot) => layers::freeze(store, chunk, &[slot]),
            Effect::Rollback { base, stamp } => {
                layers::roll_back(store, chunk, base, stamp);
                self.note_applied(Index(0), Range::new(0, self.chunk_bytes));
            }
            Effect::Erase => {
                tracing::warn!(%chunk, "erasing a replica that has diverged from its chunk and will be copied again, or that has moved away");
                store.erase(chunk);
                self.note_applied(Index(0), Range::new(0, self.chunk_bytes));
            }
            Effect::Release(id) => {
                if !self.unconfirmed.discard(turn.context, |other| other == id) {
                    turn.context.store.release(chunk, id);
                }
            }
            Effect::Save { state, urgent } => {
                let saved = SavedReplica {
                    id: self.group.id(),
                    chunk_bytes: self.chunk_bytes,
                    trust: turn.context.trust,
                    state: *state,
                    metadata: self.spec.metadata().clone(),
                };
                let ticket = store.save(chunk, saved::encode_replica(&saved, store.level()), urgent);
                self.urgent_saves.extend(urgent.then_some(ticket));
                if drop_deleted_layers(turn.context, chunk, &saved.state.checkpoint) {
                    self.resync_sender.on_snapshot_deleted();
                }
            }
            Effect::Answer { asked, outcome } => {
                let known = (self.group.chunk_state(), self.assignment.volume_bytes(&self.spec));
                self.requests.on_answer(turn, known, asked, outcome)
            }
            Effect::AskOwner(term, announcement) => self.ask_owner(turn, self.id().node, term, announcement),
            Effect::Confirmed(round) => self.requests.on_confirmed(turn, round),
            Effect::Agreed(round, by_all) => self.requests.on_agreed(turn, round, by_all),
            Effect::Resync { to, .. } => self.resync_sender.start(to, turn.context.now),
            Effect::Elected { filled, skipped } => {
                tracing::debug!(%chunk, term = %self.group.term(), filled, skipped, "elected");
                turn.context.meters.record_election(filled, skipped);
                self.leader_choice.on_elected(turn.context);
                turn.context.peers.table.on_elected();
            }
            Effect::SetBack => turn.context.peers.cookies.note_set_back(turn.context.now.nanos),
            Effect::DroppedWrites(ranges) => {
                let bytes = Vec::from_iter(ranges.iter().map(|range| range.offset..range.end()));
                tracing::warn!(%chunk, ?bytes, "dropping writes that a trust left out; see `parvol status`");
            }
            Effect::Deposed => {
                self.requests.on_deposed(turn, self.group.leader().map(|leader| leader.node));
                self.resync_sender.on_deposed(turn.context, &self.group);
            }
        }
    }

    fn send_message(&mut self, turn: &mut Turn, to: ReplicaId, message: Message) {
        let Some((id, bytes)) =
            message.entry().map(|entry| (entry.id, entry.payload_bytes())).filter(|&(_, bytes)| bytes > 0)
        else {
            // Its connection tells the follower that the entry is urgent. A repeat goes round that connection.
            let is_urgent = matches!(message.body, Body::Announce(..))
                && self.fresh.iter().any(|(_, payload)| Channel::for_payload(payload) == Channel::Urgent)
                && turn.context.peers.is_clear(turn.net, to.node, Channel::Urgent);
            let channel = if is_urgent { Channel::Urgent } else { Channel::Control };
            return self.send(turn, to, channel, message, &Payload::EMPTY);
        };
        let fresh = self.fresh.binary_search_by_key(&id, |(id, _)| *id).ok().map(|at| &self.fresh[at].1);
        if let Some(payload) = fresh.or_else(|| self.unconfirmed.payload(id)) {
            turn.context.peers.unreserve(to.node, bytes);
            let channel = turn.context.peers.channel_for_entry(turn.net, to.node, payload);
            self.send(turn, to, channel, message, payload);
        } else {
            self.info().read_entry(turn.context, id, bytes, ReadPurpose::Entry { to, message });
        }
    }

    /// Sends a message of the consensus protocol.
    pub(super) fn send(
        &self,
        turn: &mut Turn,
        to: ReplicaId,
        channel: Channel,
        message: Message,
        payload: &Payload,
    ) {
        self.info().send(turn, to, channel, GroupMessage::Consensus(message), payload);
    }

    /// An entry has changed a range of the layer that ends at a slot.
    fn note_applied(&mut self, layer: Index, range: Range) {
        note_change(&mut self.resync_sender, &mut self.repair, layer, range);
        self.note_own_change(layer, range);
    }

    /// An entry or a block repair has changed it, which matters to a resync that is resumed.
    pub(super) fn note_own_change(&mut self, layer: Index, range: Range) {
        self.resync_sender.note_own_change(range);
        self.resync_receiver.note_own_change(layer, range);
    }
}
