//! Relaying the [handovers](parvol_types::watermark) of owners that may reach no manager (C8).
//!
//! One outlasts its owner's connection, since an owner's last is the one that matters most.

use std::collections::BTreeMap;

use parvol_types::request::RequestError;
use parvol_types::watermark::Handover;
use parvol_types::{Epoch, VolumeId};
use parvol_wire::Transport;

use crate::Node;
use crate::replica::Client;

#[derive(Default)]
pub(crate) struct Relays {
    /// The latest of each volume.
    held: BTreeMap<VolumeId, (Client, Handover)>,
    /// The senders of those that are on their way to a manager.
    sent: BTreeMap<VolumeId, (Client, Epoch)>,
}

impl Relays {
    pub fn hold(&mut self, volume: VolumeId, client: Client, handover: &Handover) {
        if self.held.get(&volume).is_none_or(|(_, held)| held.epoch <= handover.epoch) {
            self.held.insert(volume, (client, handover.clone().bounded()));
        }
    }
}

impl Node {
    /// What to take to a manager, however long that lasts. There is no more until [`Self::on_relayed`].
    pub fn take_handovers(&mut self) -> Vec<(VolumeId, Handover)> {
        let Relays { held, sent } = &mut self.context.relays;
        if !sent.is_empty() || held.is_empty() {
            return Vec::new();
        }
        sent.extend(held.iter().map(|(&volume, (client, handover))| (volume, (*client, handover.epoch))));
        std::mem::take(held).into_iter().map(|(volume, (_, handover))| (volume, handover)).collect()
    }

    /// Takes the volumes' latest epochs, as the manager gave them, and tells the owners that have been replaced.
    pub fn on_relayed(&mut self, net: &mut dyn Transport, latest: &[(VolumeId, Epoch)]) {
        let sent = std::mem::take(&mut self.context.relays.sent);
        for &(volume, by) in latest {
            if let Some((client, _)) = sent.get(&volume).filter(|(_, epoch)| *epoch < by) {
                let refusal = client.response(Err(RequestError::Fenced { by, certain: false }));
                parvol_wire::send(net, client.conn, &refusal);
            }
        }
    }
}
