//! One attachment of a volume, with the client that uses it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parvol_client::{Failure, Options, Reply, Request, RequestId, State, Volume};
use parvol_io::virt::{Host, VirtNet};
use parvol_manager::api::Attachment;
use parvol_types::{Epoch, Time, VolumeId};
use rand::{Rng as _, SeedableRng};

use crate::process::Process;
use crate::recorder::{act_as, count};
use crate::workload::cost;
use crate::{History, Plan, Rng, Turn, Violation, Workload};

pub(crate) struct Gateway {
    pub id: VolumeId,
    pub epoch: Epoch,
    pub host: Host,
    pub process: Process,
    /// How much more the client wants to do, in units of [`cost`].
    pub appetite: u64,
    /// Requests that go before any drawn from the workload.
    pub script: VecDeque<Request>,
    volume: Volume,
    net: VirtNet,
    rng: Rng,
    workload: Workload,
    /// Whether the manager tells it of later owners. If not, only nodes do.
    hears_of_owners: bool,
    in_flight: BTreeMap<RequestId, Turn>,
}

impl Gateway {
    pub fn attach(
        attachment: Attachment,
        io_timeout: Option<Duration>,
        host: Host,
        plan: &Plan,
        rng: &mut Rng,
    ) -> Self {
        let Attachment { epoch, layout, .. } = attachment;
        Self {
            id: layout.volume,
            epoch,
            process: Process::start(plan, rng),
            appetite: 0,
            script: VecDeque::new(),
            volume: Volume::attach(layout, epoch, Options { io_timeout })
                .expect("the manager's layouts are sound"),
            net: host.start(),
            host,
            rng: Rng::from_rng(rng),
            workload: plan.workload,
            hears_of_owners: rng.random_ratio(1, 4),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn follow(&mut self, attachment: Attachment) {
        let is_news = attachment.layout != *self.volume.layout();
        self.volume.set_layout(attachment.layout).expect("a volume only grows");
        if self.hears_of_owners && attachment.epoch > self.epoch {
            self.volume.set_owner(attachment.epoch);
            self.process.wake();
        } else if is_news {
            self.process.wake();
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.volume.layout().size_bytes
    }

    /// Whether it waits for nothing and wants nothing.
    pub fn is_idle(&self) -> bool {
        self.volume.is_idle() && self.volume.state() != State::Attaching && !self.is_hungry()
    }

    /// Its client goes away without its answers, and another takes its place.
    pub fn disconnect(&mut self) {
        std::mem::take(&mut self.in_flight).into_keys().for_each(|id| self.volume.abandon(id));
        self.process.wake();
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.volume.state(), State::Fenced { .. })
    }

    pub fn describe(&self, now: Time) -> String {
        let (volume, epoch, state) = (self.id, self.epoch, self.volume.state());
        let stalled = self.volume.stalled_chunks(self.process.clock(now), Duration::from_secs(1));
        let (requests, chunks) = (self.in_flight.len(), &self.volume.layout().chunks);
        format!(
            "gateway {volume}@{epoch}: {state:?}, {requests} requests, stalled chunks {stalled:?} of {chunks:?}"
        )
    }

    pub fn next_step(&mut self) -> Option<Time> {
        let may_submit = self.is_hungry() && self.in_flight.len() < self.workload.depth;
        self.process.next_step(self.net.has_news() || may_submit)
    }

    pub fn step(&mut self, now: Time, history: &mut History) -> Result<(), Violation> {
        act_as("gateway", self.id.0 * 1000 + self.epoch.number);
        let clock = self.process.clock(now);
        while self.is_hungry() && self.in_flight.len() < self.workload.depth {
            let request = self.script.pop_front().unwrap_or_else(|| {
                let request = self.workload.request(
                    &mut self.rng,
                    self.id,
                    self.volume.layout().size_bytes,
                    history.next_write(),
                );
                self.appetite = self.appetite.saturating_sub(cost(&request));
                request
            });
            let turn = history.issue(self.epoch, &request);
            tracing::trace!(%turn, kind = kind(&request), "issued");
            match self.volume.submit(clock, request) {
                Ok(id) => drop(self.in_flight.insert(id, turn)),
                Err(failure) => history.answer(turn, &Err(failure))?,
            }
        }
        self.volume.step(clock, &mut self.net);
        match self.volume.state() {
            State::Ready => history.owned(self.epoch),
            State::Broken { chunk } => panic!("a node refused a command for chunk {chunk} as invalid"),
            State::Attaching | State::Fenced { .. } => {}
        }
        while let Some(completion) = self.volume.poll() {
            let turn = self.in_flight.remove(&completion.id).expect("a request ends once");
            tracing::trace!(%turn, outcome = outcome(&completion.result), "answered");
            count(outcome(&completion.result), 1);
            history.answer(turn, &completion.result)?;
        }
        self.process.stepped(now, self.volume.deadline());
        if self.process.is_spinning() { Err(Violation::Spinning(self.describe(now))) } else { Ok(()) }
    }

    fn is_hungry(&self) -> bool {
        self.appetite > 0 || !self.script.is_empty()
    }
}

fn kind(request: &Request) -> &'static str {
    match request {
        Request::Read(_) => "read",
        Request::Write { .. } => "write",
        Request::Zero(_) => "trim",
        Request::Extents(_) => "block status",
    }
}

fn outcome(result: &Result<Reply, Failure>) -> &'static str {
    match result {
        Ok(Reply::Done) => "changes acknowledged",
        Ok(Reply::Data(_)) => "reads checked",
        Ok(Reply::Extents { .. }) => "block status checked",
        Err(Failure::Fenced { .. }) => "requests fenced",
        Err(Failure::TimedOut { .. }) => "requests timed out",
        Err(_) => "requests refused",
    }
}
