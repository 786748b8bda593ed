//! A hypervisor's snapshot of a gateway's machine.

use std::time::Duration;

use parvol_api::Attachment;
use parvol_client::{Options, State, Volume};
use parvol_io::virt::{Inputs, Recorded, Recording, SuspendedNet};
use parvol_types::ownership::SESSION_LAPSE;
use parvol_types::{ChunkId, Time};
use rand::Rng as _;

use super::Gateway;
use crate::machine::{Machine, Running};
use crate::process::Process;
use crate::recorder::{count, silently};

/// Longer than a node keeps a request that it can neither admit nor refuse.
const PARKED_AT_MOST: Duration = Duration::from_secs(2);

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
        let mut resume_at = if snapshot.is_token_used { now } else { snapshot.taken_at + SESSION_LAPSE };
        // Bug 153: none of its requests may still be on its way when it goes on.
        if !self.volume.is_idle() {
            self.host.reset_all();
            resume_at = resume_at.max(now + PARKED_AT_MOST);
        }
        self.resume_at = Some(resume_at);
        self.host.lose_power();
        (self.noticed_restore_at, self.has_exited) = (None, false);
        self.in_flight.clear();
        self.overdue_trims.clear();
        (self.stalled, self.vouches_for_chunks, self.late_reply) = (0, 0, None);
    }

    /// Bug 153: if a node may yet decide one of its forgotten commands, the operator attaches the volume anew.
    pub fn boots_instead(&mut self, now: Time, machines: &[Machine]) -> bool {
        let may_decide = |running: &Running| {
            let chunks =
                (0..self.layout().chunks.len() as u32).map(|index| ChunkId { volume: self.id, index });
            let mut leaders =
                chunks.filter_map(|chunk| running.node.group(chunk)).filter(|it| it.is_leader());
            leaders.any(|it| running.process.is_paused || it.applied().prefix().next() < it.held_slots().end)
        };
        let boots = self.resume_at.is_some()
            && !self.volume.is_idle()
            && machines.iter().filter_map(|machine| machine.running.as_ref()).any(may_decide);
        if boots {
            (self.has_exited, self.resume_at) = (true, Some(now + PARKED_AT_MOST));
        }
        boots
    }

    /// Its client draws other requests than it did the first time.
    pub(super) fn resume(&mut self, now: Time) {
        count("gateways restored with their memory", 1);
        let snapshot = self.snapshot.as_ref().expect("it is being restored");
        // Dropping the old process later would end the resumed one, which has the same id.
        self.volume = Recorded::new(attach(&self.attached_with), self.host.start(), Inputs::new(false));
        let net = self.host.resume(&snapshot.net);
        self.volume = silently(|| snapshot.volume.replay(net, |_| attach(&self.attached_with)));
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
