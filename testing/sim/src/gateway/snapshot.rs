//! A hypervisor's snapshot of a gateway's machine.

use parvol_api::Attachment;
use parvol_client::{Options, State, Volume};
use parvol_io::virt::{Inputs, Recorded, Recording, SuspendedNet};
use parvol_types::Time;
use parvol_types::ownership::SESSION_LAPSE;
use rand::Rng as _;

use super::Gateway;
use crate::process::Process;
use crate::recorder::{count, silently};

pub(super) struct Snapshot {
    taken_at: Time,
    net: SuspendedNet,
    volume: Recording<Volume>,
    process: Process,
    /// Whether the manager has answered the gateway since.
    pub is_token_used: bool,
}

impl Gateway {
    /// Takes a snapshot if no request is in flight. One that is would be issued twice, which no history can order.
    pub fn save_memory(&mut self, now: Time) {
        if self.resume_at.is_none()
            && self.volume.is_idle()
            && self.volume.state() == State::Ready
            && self.late_reply.is_none()
        {
            self.snapshot = Some(Snapshot {
                taken_at: now,
                net: self.volume.net().suspend(),
                volume: self.volume.recording(),
                process: self.process.clone(),
                is_token_used: false,
            });
        }
    }

    /// Turns it off, to go on from its snapshot if it has one. C8 excepts a restore that the manager cannot
    /// notice, so it stays off for exactly as long as its session would go on.
    pub fn restore_memory(&mut self, now: Time) {
        let Some(snapshot) = &self.snapshot else { return };
        let resume_at = if snapshot.is_token_used { now } else { snapshot.taken_at + SESSION_LAPSE };
        self.resume_at = Some(resume_at);
        self.host.lose_power();
        (self.noticed_restore_at, self.has_exited) = (None, false);
        self.in_flight.clear();
        self.overdue_trims.clear();
        self.wanted_snapshot = None;
        (self.stalled, self.vouches_for_chunks, self.late_reply) = (0, 0, None);
    }

    /// Its client draws other requests than it did the first time.
    pub(super) fn resume(&mut self, now: Time) {
        count("gateways restored with their memory", 1);
        let snapshot = self.snapshot.as_ref().expect("it is being restored");
        // Dropping the old process later would end the resumed one, which has the same id.
        self.volume = Recorded::new(attach(&self.attached_with), self.host.start(), Inputs::new(false));
        let net = self.host.resume(&snapshot.net);
        self.volume = silently(|| snapshot.volume.replay(net, |_| attach(&self.attached_with)));
        self.volume.call(move |volume, _| volume.set_fresh_seeds(move || now.nanos));
        self.process = snapshot.process.clone();
        self.process.is_paused = false;
        if self.rng.random_ratio(3, 4) {
            self.process.set_clock_back(snapshot.taken_at, now);
        }
        self.is_restored = true;
    }
}

pub(super) fn attach((attachment, options): &(Attachment, Options)) -> Volume {
    Volume::attach(attachment.layout.clone(), attachment.epoch, *options)
        .expect("the manager's layouts are sound")
}
