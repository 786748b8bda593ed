//! Relaying the [handovers](parvol_types::watermark) of owners that may reach no manager (C8).
//!
//! An owner's last is also stored, and repeated to each new manager, whose metadata may have lost it (C16).

use std::collections::{BTreeMap, BTreeSet};

use parvol_consensus::V5;
use parvol_store::Ticket;
use parvol_types::format::{decode_all, encode_after};
use parvol_types::limits::{KIB, MAX_STATE_BYTES};
use parvol_types::request::{Outcome, RequestError};
use parvol_types::trust::LossMarks;
use parvol_types::version::Level;
use parvol_types::watermark::{Acked, Handover};
use parvol_types::{ChunkId, Epoch, TimelineId, VolumeId};
use parvol_wire::{ResponseBody, Transport};

use crate::Node;
use crate::context::{Store, Turn};
use crate::replica::Client;
use crate::space::{has_room_for_replica, records};

/// A volume's last handover is the state of a chunk of this index, which no volume has.
pub(crate) const HANDOVER_INDEX: u32 = u32::MAX;
/// That state is this version byte, and then a [`Stored`].
const VERSION: u8 = 5;
/// The store may append marks to any state. They mean nothing here.
type Stored = ((Epoch, Acked), LossMarks);

#[derive(Default)]
pub(crate) struct Relays {
    /// The latest of each volume.
    held: BTreeMap<VolumeId, (Client, Handover)>,
    /// The senders of those that are on their way to a manager. One that is repeated has none.
    sent: BTreeMap<VolumeId, (Option<Client>, Epoch)>,
    /// The last of each volume's last owner, and the timeline whose manager has been sent them.
    kept: BTreeMap<VolumeId, Handover>,
    timeline: Option<TimelineId>,
    /// Those of them that wait for room in the store.
    unstored: BTreeSet<VolumeId>,
    /// The senders that are answered when a save is durable.
    saving: BTreeMap<VolumeId, (Ticket, Client)>,
}

fn place_of(volume: VolumeId) -> ChunkId {
    ChunkId { volume, index: HANDOVER_INDEX }
}

pub(crate) fn on_handover(turn: &mut Turn, volume: VolumeId, client: Client, handover: &Handover) {
    let (relays, handover) = (&mut turn.context.relays, handover.clone().bounded());
    let rank = |it: &Handover| (it.epoch, !it.is_probe());
    let is_kept = handover.is_last
        && !handover.acked.is_empty()
        && relays.kept.get(&volume).is_none_or(|kept| kept.epoch <= handover.epoch && *kept != handover);
    let ticket = is_kept.then(|| {
        relays.kept.insert(volume, handover.clone());
        relays.store(&mut turn.context.store, volume)
    });
    if relays.held.get(&volume).is_none_or(|(_, held)| rank(held) <= rank(&handover)) {
        relays.held.insert(volume, (client, handover));
    }
    match ticket.flatten() {
        Some(ticket) => drop(relays.saving.insert(volume, (ticket, client))),
        None => client.answer(turn, Ok(ResponseBody::Pong)),
    }
}

pub(crate) fn on_saved(turn: &mut Turn, volume: VolumeId, ticket: Ticket) {
    let saving = &mut turn.context.relays.saving;
    if let Some(&(_, client)) = saving.get(&volume).filter(|it| it.0 == ticket) {
        saving.remove(&volume);
        client.answer(turn, Ok(ResponseBody::Pong));
    }
}

impl Relays {
    /// Takes what the store has found.
    pub fn recover(&mut self, store: &mut Store, volume: VolumeId, state: &[u8]) {
        match state.strip_prefix(&[VERSION]).and_then(decode_all::<V5, Stored>) {
            Some(((epoch, acked), _)) => {
                records::charge(store, place_of(volume), state);
                self.kept.insert(volume, Handover { epoch, acked, is_last: true, ..Handover::default() });
            }
            None => store.remove(place_of(volume)),
        }
    }

    fn store(&mut self, store: &mut Store, volume: VolumeId) -> Option<Ticket> {
        let (Handover { epoch, acked, .. }, place) = (self.kept[&volume].clone(), place_of(volume));
        let state = encode_after::<V5, Stored>(&[VERSION], &((epoch, acked), LossMarks::default()));
        let fits = store.level() >= Level::THIRD
            && state.len() + KIB as usize <= MAX_STATE_BYTES
            && (store.contents(place).is_some() || has_room_for_replica(store))
            && records::fits(store, place, &state);
        if !fits {
            self.unstored.insert(volume);
            return None;
        }
        self.unstored.remove(&volume);
        let ticket = store.save(place, state.clone().into(), true);
        records::charge(store, place, &state);
        Some(ticket)
    }

    /// Stores those for which there is room by now.
    pub fn retry_stores(&mut self, store: &mut Store) {
        if has_room_for_replica(store) {
            std::mem::take(&mut self.unstored).into_iter().for_each(|volume| _ = self.store(store, volume));
        }
    }

    /// Drops the volume's last handover.
    pub fn forget(&mut self, store: &mut Store, volume: VolumeId) {
        self.kept.remove(&volume);
        self.unstored.remove(&volume);
        store.remove(place_of(volume));
    }
}

impl Node {
    /// What to take to a manager, however long that lasts. There is no more until [`Self::on_relayed`].
    pub fn take_handovers(&mut self) -> Vec<(VolumeId, Handover)> {
        let Relays { held, sent, kept, timeline, .. } = &mut self.context.relays;
        let present = self.saved.as_ref().map(|saved| saved.version.timeline).unwrap_or_default();
        if !sent.is_empty() || held.is_empty() && *timeline == Some(present) {
            return Vec::new();
        }
        let repeated = kept.iter().take_while(|_| *timeline != Some(present));
        let repeated = Vec::from_iter(repeated.map(|(&volume, it)| (volume, (None, it.clone()))));
        *timeline = Some(present);
        let take = |(volume, (client, handover)): (VolumeId, (Option<Client>, Handover))| {
            sent.insert(volume, (client, handover.epoch));
            (volume, handover)
        };
        let held =
            std::mem::take(held).into_iter().map(|(volume, (client, it))| (volume, (Some(client), it)));
        repeated.into_iter().chain(held).map(take).collect()
    }

    /// Takes the volumes' latest epochs, as the manager gave them, and answers the owners.
    pub fn on_relayed(&mut self, net: &mut dyn Transport, latest: &[(VolumeId, Epoch)]) {
        let (relays, store) = (&mut self.context.relays, &mut self.context.store);
        let sent = std::mem::take(&mut relays.sent);
        for &(volume, by) in latest {
            let Some(&(client, epoch)) = sent.get(&volume) else { continue };
            // An epoch that the manager does not believe would keep out the handovers of real owners.
            if by < epoch && relays.kept.get(&volume).is_some_and(|kept| kept.epoch == epoch) {
                relays.forget(store, volume);
            }
            let answer = match epoch < by {
                true => Err(RequestError::Fenced { by, certain: false }),
                false => Ok(ResponseBody::Outcome(Outcome::Done)),
            };
            client.inspect(|client| parvol_wire::send(net, client.conn, &client.response(answer)));
        }
    }
}
