//! Relaying the [handovers](parvol_types::watermark) of owners that may reach no manager (C8).
//!
//! An owner's last is kept in memory, and repeated to each new manager, whose metadata may have lost it (C16).

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::request::RequestError;
use parvol_types::watermark::Handover;
use parvol_types::{Epoch, TimelineId, VolumeId};
use parvol_wire::Transport;

use crate::Node;
use crate::replica::Client;

#[derive(Default)]
pub(crate) struct Relays {
    /// The latest of each volume. One that is repeated has no sender.
    held: BTreeMap<VolumeId, (Option<Client>, Handover)>,
    /// The senders of those that are on their way to a manager.
    sent: BTreeMap<VolumeId, (Option<Client>, Epoch)>,
    /// The last of each volume's last owner, and the timeline whose manager has been sent them.
    kept: BTreeMap<VolumeId, Handover>,
    timeline: TimelineId,
}

impl Relays {
    pub fn hold(&mut self, volume: VolumeId, client: Client, handover: &Handover) {
        if self.held.get(&volume).is_none_or(|(_, held)| held.epoch <= handover.epoch) {
            self.held.insert(volume, (Some(client), handover.clone().bounded()));
        }
    }
}

impl Node {
    /// What to take to a manager, however long that lasts. There is no more until [`Self::on_relayed`].
    pub fn take_handovers(&mut self) -> Vec<(VolumeId, Handover)> {
        let Relays { held, sent, kept, timeline } = &mut self.context.relays;
        let present = self.saved.as_ref().map(|saved| saved.version.timeline).unwrap_or_default();
        if std::mem::replace(timeline, present) != present {
            for (&volume, handover) in kept.iter() {
                held.entry(volume).or_insert_with(|| (None, handover.clone()));
            }
        }
        if !sent.is_empty() || held.is_empty() {
            return Vec::new();
        }
        let count = kept.len();
        for (&volume, (client, handover)) in held.iter() {
            sent.insert(volume, (*client, handover.epoch));
            let is_latest = kept.get(&volume).is_none_or(|it| it.epoch <= handover.epoch);
            if handover.is_last && is_latest && !handover.acked.is_empty() {
                kept.insert(volume, handover.clone());
            }
        }
        if kept.len() > count {
            let volumes = BTreeSet::from_iter(self.replicas.iter().map(|replica| replica.chunk().volume));
            kept.retain(|volume, _| volumes.contains(volume));
        }
        std::mem::take(held).into_iter().map(|(volume, (_, handover))| (volume, handover)).collect()
    }

    /// Takes the volumes' latest epochs, as the manager gave them, and tells the owners that have been replaced.
    pub fn on_relayed(&mut self, net: &mut dyn Transport, latest: &[(VolumeId, Epoch)]) {
        let sent = std::mem::take(&mut self.context.relays.sent);
        for &(volume, by) in latest {
            if let Some((Some(client), _)) = sent.get(&volume).filter(|(_, epoch)| *epoch < by) {
                let refusal = client.response(Err(RequestError::Fenced { by, certain: false }));
                parvol_wire::send(net, client.conn, &refusal);
            }
        }
    }
}
