//! Runs the data path on real sockets, and passes it what the other threads learn.

use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::Duration;

use parvol_api::lease::LEASE_WAIT;
use parvol_api::{Attachment, GatewayReport};
use parvol_client::State;
use parvol_io::{Reactor, ResumeSignals, now};
use parvol_tls::{Credential, Grant};
use parvol_types::control::IoLimits;
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::timing::SILENCE;
use parvol_types::version::Program;
use parvol_types::watermark::{Handover, RELAY_EVERY};
use parvol_types::{Epoch, Time};
use parvol_workers::ThreadedTransport;
use tracing::{info, warn};

use crate::blank_check::BlankCheck;
use crate::handovers::Handovers;
use crate::idle_polling::IdlePolling;
use crate::stall_log::StallLog;
use crate::{Config, DataPath, Error, Event, FrontEnd, Lease, Loss};

/// How long requests in progress have to end after a stop. The next owner decides any that are left.
const DRAIN: Duration = Duration::from_secs(5);
/// How often one chunk, in turn, is checked. Every chunk knows of a takeover, so an idle gateway learns of one within a
/// second even if no manager answers.
pub(crate) const CHECK_EVERY: Duration = Duration::from_millis(400);

/// What the other threads tell the event loop.
pub(crate) enum Message {
    Layout(Box<Attachment>),
    /// What to show on later connections.
    Renewed(Credential, Box<Grant>),
    /// Whether the managers refuse this gateway as revoked, so that it hears of no other revocation.
    IsRevoked(bool),
    Deleted,
    /// To the last query, or `None` if the call failed.
    ManagerReply(Option<OwnerReply>),
    /// The same, to a query about the size.
    Size(Option<u64>),
    Measure(SyncSender<GatewayReport>),
    IsAttaching(SyncSender<bool>),
    /// Check the health of this chunk, which the manager cannot see.
    CheckHealth(u32),
    Stop,
}

pub(crate) struct EventLoop<F> {
    name: String,
    /// What the log says of an owner's mode, once it serves.
    mode: Option<String>,
    epoch: Epoch,
    reserve_bytes: u64,
    reactor: Reactor,
    transport: ThreadedTransport,
    data_path: DataPath<F>,
    /// While there is one, the front end stays closed.
    blank_check: Option<BlankCheck>,
    is_blank: bool,
    /// How long the front end stays closed once every chunk is fenced.
    opening_delay: Duration,
    opens_at: Option<Time>,
    lease: Option<Lease>,
    began: Time,
    state: State,
    stall_log: StallLog,
    idle_polling: IdlePolling,
    /// The chunk whose turn it last was for a health check.
    checked_chunk: u32,
    next_check: Time,
    stop_by: Option<Time>,
    was_ready: bool,
    /// A reader has none.
    handovers: Option<Handovers>,
}

impl<F: FrontEnd> EventLoop<F> {
    pub fn new(
        config: &Config,
        epoch: Epoch,
        reserve_bytes: u64,
        reactor: Reactor,
        transport: ThreadedTransport,
        data_path: DataPath<F>,
    ) -> Self {
        Self {
            name: config.name.clone(),
            mode: (!data_path.volume.is_read_only())
                .then(|| ResumeSignals::own().describe(config.never_restored)),
            epoch,
            reserve_bytes,
            reactor,
            transport,
            data_path,
            blank_check: config.checks_blank.then(BlankCheck::default),
            is_blank: false,
            opening_delay: Duration::ZERO,
            opens_at: None,
            lease: config.lease.clone(),
            began: now(),
            state: State::Attaching,
            stall_log: StallLog::new(now()),
            idle_polling: IdlePolling::default(),
            checked_chunk: 0,
            next_check: now() + CHECK_EVERY,
            stop_by: None,
            was_ready: false,
            handovers: None,
        }
    }

    /// Makes it serve only when an earlier owner's lease has expired.
    pub fn outlast_lease(&mut self) {
        self.opening_delay = LEASE_WAIT;
    }

    /// Whether every earlier owner has been fenced, and has no lease left.
    pub fn was_ready(&self) -> bool {
        self.was_ready
    }

    pub fn hand_over_to(&mut self, handovers: Sender<Handover>) {
        self.handovers = Some(Handovers::new(now(), handovers));
    }

    /// For after [`Self::run`]. It leaves a copy with some nodes, and looks for one that reaches a manager if those do not.
    pub fn last_handover(&mut self) -> Option<Handover> {
        let volume = &mut self.data_path.volume;
        for _ in 0..2 {
            let (began, handover) = (now(), volume.handover(true)?);
            volume.relay(began, &mut self.transport.over(self.reactor.net()), handover);
            loop {
                volume.step(now(), &mut self.transport.over(self.reactor.net()));
                let is_delivered = volume.has_delivered_last_handover();
                let deadline = began + if is_delivered { SILENCE } else { RELAY_EVERY };
                if is_delivered && (volume.has_relayed() || now() >= deadline) {
                    return volume.handover(true);
                } else if now() >= deadline {
                    break;
                }
                self.transport.wait(&mut self.reactor, Some(deadline));
            }
        }
        volume.handover(true)
    }

    fn relay_if_due(&mut self, now: Time) {
        let volume = &mut self.data_path.volume;
        if let Some(handover) = self.handovers.as_mut().and_then(|it| it.poll_relay(now, volume)) {
            volume.relay(now, &mut self.transport.over(self.reactor.net()), handover);
        }
    }

    pub fn run(
        &mut self,
        messages: &Receiver<Message>,
        queries: Sender<OwnerQuery>,
        size_queries: Sender<()>,
        tell: &dyn Fn(Event),
    ) -> Result<(), Error> {
        loop {
            let now = now();
            while let Ok(message) = messages.try_recv() {
                self.take(now, message, tell)?;
            }
            self.check_next_chunk_if_due(now, tell);
            self.relay_if_due(now);
            self.data_path.front_end.set_threaded(self.transport.needs_more_threads());
            let had_clients = self.data_path.front_end.clients() > 0;
            self.step(now, tell)?;
            if let Some(query) = self.data_path.volume.poll_manager_query(now) {
                let query = OwnerQuery { has_served: self.was_ready, ..query };
                queries.send(query).expect("the thread that carries queries outlives the event loop");
            }
            if self.data_path.front_end.poll_size_query() {
                size_queries.send(()).expect("the thread that carries queries outlives the event loop");
            }
            if had_clients && self.data_path.front_end.clients() == 0 {
                tell(Event::LastClientLeft);
            }
            self.stall_log.update(now, &self.data_path.volume);
            let drained = |by| now >= by || self.data_path.is_idle(&self.transport.over(self.reactor.net()));
            let stopped = self.stop_by.is_some_and(drained);
            // Clients of a lost volume get errors for as long as they stay.
            match self.loss() {
                Some(loss) if stopped || self.data_path.front_end.clients() == 0 => return Err(loss.into()),
                Some(_) => self.handovers.iter_mut().for_each(|it| it.on_lost(now, &self.data_path.volume)),
                None if stopped => return Ok(()),
                None => {}
            }
            let due = self.data_path.deadline();
            let deadlines = [
                due,
                self.data_path.volume.manager_deadline(),
                self.stall_log.deadline(due.is_some()),
                self.stop_by,
                self.opens_at,
                self.handovers.as_ref().and_then(Handovers::deadline),
                Some(self.next_check),
            ];
            self.reactor.set_polling(self.idle_polling.policy(now, self.data_path.volume.is_idle()));
            self.transport.wait(&mut self.reactor, deadlines.into_iter().flatten().min());
        }
    }

    fn step(&mut self, now: Time, tell: &dyn Fn(Event)) -> Result<(), Error> {
        let is_blank = {
            let net = &mut self.transport.over(self.reactor.net());
            if let Some(check) = &mut self.blank_check {
                check.step(now, net, &mut self.data_path.volume)
            } else {
                self.data_path.step(now, net);
                None
            }
        };
        if self.data_path.volume.state() != self.state {
            self.change_state(tell);
        }
        if self.opens_at.take_if(|at| parvol_io::now() >= *at).is_some() {
            self.was_ready = true;
            self.open_if_ready(tell)?;
        }
        if let Some(is_blank) = is_blank {
            (self.blank_check, self.is_blank) = (None, is_blank);
            self.open_if_ready(tell)?;
        }
        Ok(())
    }

    fn take(&mut self, now: Time, message: Message, tell: &dyn Fn(Event)) -> Result<(), Error> {
        let volume = &mut self.data_path.volume;
        match message {
            Message::Layout(attachment) => {
                volume.set_owner(attachment.epoch);
                if self.stop_by.is_none() && !volume.is_read_only() {
                    volume.set_limits(attachment.limits);
                }
                let size_before = volume.layout().size_bytes;
                if let Err(error) = volume.set_layout(attachment.layout) {
                    warn!("ignoring a layout from the manager: {error}");
                    return Ok(());
                }
                if self.was_ready && volume.layout().size_bytes > size_before {
                    tell(Event::Grown(volume.layout().size_bytes));
                }
                let reserve_before = std::mem::replace(&mut self.reserve_bytes, attachment.reserve_bytes);
                if self.was_ready && self.reserve_bytes != reserve_before {
                    tell(Event::Reserve(self.reserve_bytes));
                }
                if let Some(snapshot) = attachment.snapshot.filter(|_| attachment.epoch == self.epoch) {
                    volume.ask_for_snapshot(now, snapshot);
                }
            }
            Message::Renewed(credential, grant) => {
                self.transport.renew(self.reactor.net(), credential, *grant)
            }
            Message::IsRevoked(is_revoked) => {
                if is_revoked {
                    warn!("this gateway's credential is revoked, and requests wait until it is renewed");
                }
                self.transport.refresh(self.reactor.net());
                self.data_path.front_end.set_suspended(is_revoked);
            }
            Message::Deleted => return Err(Error::Deleted(self.name.clone())),
            Message::ManagerReply(reply) => {
                if let Some((handovers, reply)) = self.handovers.as_mut().zip(reply.as_ref()) {
                    handovers.on_reply(now, self.epoch, reply, volume);
                }
                volume.handle_manager_reply(now, reply);
            }
            Message::Size(size_bytes) => self.data_path.front_end.handle_size_reply(size_bytes),
            Message::Measure(reply) => {
                let (uptime, broken) =
                    (now - self.began, matches!(self.state, State::Broken { .. } | State::Restored { .. }));
                let (epoch, pid) = (self.epoch, Some(std::process::id()));
                let (program, meters) = (Some(Program::OWN), volume.meters(now));
                reply.send(GatewayReport { epoch, pid, program, uptime, broken, meters }).ok();
            }
            Message::IsAttaching(reply) => _ = reply.send(self.state == State::Attaching),
            Message::CheckHealth(chunk) => volume.check_health(chunk),
            Message::Stop => {
                // What has been accepted must end within `DRAIN`.
                volume.set_limits(IoLimits::default());
                self.leave_endpoint();
                self.data_path.front_end.shut_down();
                self.stop_by = Some(if self.stop_by.is_some() { now } else { now + DRAIN });
            }
        }
        Ok(())
    }

    fn check_next_chunk_if_due(&mut self, now: Time, tell: &dyn Fn(Event)) {
        if now >= self.next_check {
            let volume = &mut self.data_path.volume;
            self.checked_chunk = (self.checked_chunk + 1) % volume.layout().chunks.len() as u32;
            volume.check_health(self.checked_chunk);
            self.lease.iter().for_each(|lease| lease.renew(volume.confirmed_at()));
            self.next_check = now + CHECK_EVERY;
            if self.state == State::Ready && volume.stalled_chunks(now, CHECK_EVERY / 2).is_empty() {
                tell(Event::Checking);
            }
        }
    }

    fn change_state(&mut self, tell: &dyn Fn(Event)) {
        self.state = self.data_path.volume.state();
        self.opens_at = (self.state == State::Ready).then(|| now() + self.opening_delay);
        if self.opens_at.is_some() && !self.opening_delay.is_zero() {
            info!(
                "waiting {:?}, until the mount that had {} has stopped its users",
                self.opening_delay, self.name
            );
        }
        if let Some(loss) = self.loss() {
            self.leave_endpoint();
            if self.data_path.front_end.clients() > 0 {
                tell(Event::Lost(loss));
            }
        }
    }

    fn leave_endpoint(&mut self) {
        self.data_path.front_end.leave_endpoint();
        self.reactor.net().stop_listening();
    }

    fn open_if_ready(&mut self, tell: &dyn Fn(Event)) -> Result<(), Error> {
        let is_waiting = self.opens_at.is_some() || self.blank_check.is_some();
        if self.state == State::Ready && !is_waiting && self.stop_by.is_none() {
            let uri = self.data_path.front_end.open(&mut self.reactor).map_err(Error::FrontEnd)?;
            self.mode.take().inspect(|mode| info!("{mode}"));
            let size_bytes = self.data_path.volume.layout().size_bytes;
            self.lease.iter().for_each(|lease| lease.renew(self.data_path.volume.confirmed_at()));
            tell(Event::Ready {
                uri,
                size_bytes,
                reserve_bytes: self.reserve_bytes,
                is_blank: self.is_blank,
            });
        }
        Ok(())
    }

    fn loss(&self) -> Option<Loss> {
        match self.state {
            State::Attaching | State::Ready => None,
            State::SnapshotDeleted => Some(Loss::SnapshotDeleted { name: self.name.clone() }),
            State::Fenced { .. } if self.data_path.volume.is_read_only() => {
                Some(Loss::RolledBack { name: self.name.clone() })
            }
            State::Fenced { by } => Some(Loss::Fenced { name: self.name.clone(), by }),
            State::Restored { chunk } => Some(Loss::Restored { name: self.name.clone(), chunk }),
            State::Broken { chunk } => Some(Loss::Broken { name: self.name.clone(), chunk }),
        }
    }
}
