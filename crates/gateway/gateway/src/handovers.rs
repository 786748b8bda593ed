//! When an owner [hands on](parvol_types::watermark) what it knows, and by which way (C8).
//!
//! | It | Hands over |
//! |---|---|
//! | has lost the volume | at once, and again when the requests in progress have had their answers |
//! | is newer than the manager's metadata | with each reply that shows this |
//! | gets no answer from a chunk | that chunk, with each reply that names it. So the manager knows what an accepted loss gives up |
//! | has no manager | several times a second, through the nodes |
//! | ends | through the nodes too, since it may just have lost the managers |

use std::sync::mpsc::Sender;

use parvol_api::GATEWAY_SILENCE;
use parvol_client::Volume;
use parvol_types::ownership::OwnerReply;
use parvol_types::watermark::{Handover, RELAY_AFTER, RELAY_EVERY};
use parvol_types::{Epoch, Time};

pub(crate) struct Handovers {
    /// The thread that calls the managers.
    direct: Sender<Handover>,
    /// When to hand over through the nodes, unless a manager answers before.
    relay_at: Option<Time>,
    /// Whether the last handover since the loss of the volume had nothing to add.
    was_last: Option<bool>,
}

impl Handovers {
    pub fn new(now: Time, direct: Sender<Handover>) -> Self {
        Self { direct, relay_at: Some(now + RELAY_AFTER), was_last: None }
    }

    /// A manager has answered a query of the owner of this epoch.
    pub fn on_reply(&mut self, now: Time, epoch: Epoch, reply: &OwnerReply, volume: &Volume) {
        let handover = if reply.epoch < epoch {
            volume.handover(false)
        } else {
            self.relay_at =
                self.relay_at.map(|at| if self.was_last.is_none() { now + RELAY_AFTER } else { at });
            volume.handover_of_stalled(now, &reply.leaderless, GATEWAY_SILENCE)
        };
        handover.map(|handover| self.direct.send(handover));
    }

    /// Call it after each step, once the volume is lost.
    pub fn on_lost(&mut self, now: Time, volume: &Volume) {
        let is_last = volume.is_idle();
        if self.was_last < Some(is_last) {
            (self.was_last, self.relay_at) = (Some(is_last), Some(now));
            volume.handover(is_last).map(|handover| self.direct.send(handover));
        }
    }

    /// What to send through the nodes now.
    pub fn poll_relay(&mut self, now: Time, volume: &Volume) -> Option<Handover> {
        self.relay_at.filter(|&at| at <= now)?;
        self.relay_at = (!volume.has_delivered_last_handover()).then_some(now + RELAY_EVERY);
        self.relay_at.and(volume.handover(self.was_last == Some(true)))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.relay_at
    }
}
