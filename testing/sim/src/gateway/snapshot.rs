//! A hypervisor's snapshot of a gateway's machine.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::Attachment;
use parvol_client::{Options, RequestId, Volume};
use parvol_io::virt::{Inputs, Recorded, Recording, SuspendedNet};
use parvol_types::ownership::{OwnerReply, SESSION_LAPSE};
use parvol_types::resumes::ResumeWatch;
use parvol_types::{Range, SnapshotId, Time};
use rand::Rng as _;

use super::{Gateway, InFlight};
use crate::History;
use crate::process::Process;
use crate::recorder::{count, silently};

pub(super) struct Snapshot {
    taken_at: Time,
    net: SuspendedNet,
    volume: Recording<Volume>,
    process: Process,
    in_flight: BTreeMap<RequestId, InFlight>,
    overdue_trims: Vec<Range>,
    crossed_chunks: BTreeSet<u32>,
    last_cut: Option<(SnapshotId, RequestId)>,
    late_reply: Option<Option<OwnerReply>>,
    /// Whether the manager has answered the gateway since.
    pub is_token_used: bool,
}

impl Gateway {
    /// Takes a snapshot, whatever it is doing.
    pub fn save_memory(&mut self, now: Time) {
        if self.has_power() {
            self.snapshot = Some(Snapshot {
                taken_at: now,
                net: self.volume.net().suspend(),
                volume: self.volume.recording(),
                process: self.process.clone(),
                in_flight: self.in_flight.clone(),
                overdue_trims: self.overdue_trims.clone(),
                crossed_chunks: self.crossed_chunks.clone(),
                last_cut: self.last_cut,
                late_reply: self.late_reply.clone(),
                is_token_used: false,
            });
        }
    }

    /// Turns it off, to go on from its snapshot if it has one. C8 excepts a restore that the manager cannot
    /// notice, so one that gets no signal stays off for exactly as long as its session would go on.
    pub fn restore_memory(&mut self, now: Time) {
        let Some(snapshot) = &self.snapshot else { return };
        let is_noticed = snapshot.is_token_used || self.mode.waiver(self.server()).is_some();
        let resume_at = if is_noticed { now } else { snapshot.taken_at + SESSION_LAPSE };
        self.lose_power();
        self.resume_at = Some(resume_at);
    }

    pub(super) fn saved_at(&self) -> Option<Time> {
        self.snapshot.as_ref().map(|snapshot| snapshot.taken_at)
    }

    pub(super) fn lose_power(&mut self) {
        self.host.lose_power();
        (self.resume_at, self.running_since) = (None, None);
        (self.noticed_restore_at, self.has_exited) = (None, false);
        self.in_flight.clear();
        self.overdue_trims.clear();
        self.wanted_snapshot = None;
        (self.stalled, self.vouches_for_chunks, self.late_reply) = (0, 0, None);
    }

    /// Its client draws other requests than it did the first time.
    pub(super) fn resume(&mut self, now: Time, history: &mut History) {
        tracing::trace!("is restored");
        count("gateways restored with their memory", 1);
        let snapshot = self.snapshot.as_ref().expect("it is being restored");
        // Dropping the old process later would end the resumed one, which has the same id.
        self.volume = Recorded::new(attach(&self.attached_with), self.host.start(), Inputs::new(false));
        let net = self.host.resume(&snapshot.net);
        self.volume = silently(|| snapshot.volume.replay(net, |_| attach(&self.attached_with)));
        self.volume.call(move |volume, _| volume.set_fresh_seeds(move || now.nanos));
        if let waiver @ Some(_) = self.mode.waiver(self.server()) {
            count("resumes of gateways that were signalled", 1);
            self.volume
                .call(move |volume, _| volume.watch_resumes(ResumeWatch::new(move || now.nanos), waiver));
        }
        let last = std::mem::replace(&mut self.process, snapshot.process.clone());
        self.process.is_paused = false;
        if self.server.is_some() {
            self.process.share_clock(&last);
        } else if self.rng.random_ratio(3, 4) {
            self.process.set_clock_back(snapshot.taken_at, now);
        }
        (self.in_flight, self.overdue_trims) = (snapshot.in_flight.clone(), snapshot.overdue_trims.clone());
        (self.last_cut, self.late_reply) = (snapshot.last_cut, snapshot.late_reply.clone());
        self.in_flight.values_mut().for_each(|request| request.repeat = Some(history.repeat(request.turn)));
        self.crossed_chunks = snapshot.crossed_chunks.clone();
        self.is_restored = true;
    }
}

pub(super) fn attach((attachment, options): &(Attachment, Options)) -> Volume {
    let volume = Volume::attach(attachment.layout.clone(), attachment.epoch, *options);
    crate::encryption::unlock(volume.expect("the manager's layouts are sound"), &attachment.wrapped_key)
}
