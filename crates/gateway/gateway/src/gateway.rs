//! One attachment from start to end: take the volume, serve it, and release it.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use parvol_api::remote::Managers;
use parvol_api::standby::Claim;
use parvol_api::{Attachment, GatewayReport, Owner, OwnerProcess, split_snapshot_name};
use parvol_client::{Options, Volume, recorded_handovers};
use parvol_encryption::{DataKey, KeySource};
use parvol_io::mailbox::{self, Mailbox};
use parvol_io::{Reactor, ResumeSignals, SharedMemory};
use parvol_tls::{Callers, Grant, TlsTransport};
use parvol_types::access::VolumeKey;
use parvol_types::control::IoLimits;
use parvol_types::ownership::OwnerQuery;
use parvol_types::watermark::Handover;
use parvol_types::{Epoch, VolumeId, WrappedKey};
use parvol_workers::{Policy, ThreadedTransport};
use tracing::warn;

use crate::event_loop::{EventLoop, Message};
use crate::last_attachment::{Access, LastAttachment, start_relay};
use crate::layout_watcher::LayoutWatcher;
use crate::ownership::{self, TAKEOVER_TIMEOUT, Taken};
use crate::reporter::Reporter;
use crate::{
    AttachmentId, DataPath, Error, FrontEnd, Lease, Loss, manager_session, reader, reporter, size_queries,
    wait_log,
};

/// Which volume to attach, and how.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The volume's name. With `VOLUME@SNAPSHOT` the gateway serves that snapshot, read-only, and owns nothing.
    pub name: String,
    /// What opens it if it is encrypted. That is checked before the volume is taken from anyone.
    pub keys: KeySource,
    /// How the managers describe this owner to whoever else wants the volume.
    pub owner: String,
    /// The process whose end shows that this attachment is dead.
    pub process: Option<OwnerProcess>,
    /// See [`Owner::token`]. `None` draws one. One may be used again only if it has led to no [`Event::Attached`].
    pub token: Option<u64>,
    /// Whether to read the volume beside its owner, and own nothing (C22).
    pub is_read_only: bool,
    /// What an attachment that owns nothing keeps to. The volume's own limits are for its owner.
    pub read_limits: IoLimits,
    /// Whether to take the volume from its present owner.
    pub force: bool,
    /// With `force`: the operator's word that the users of a silent mount have stopped.
    pub host_is_off: bool,
    /// While this is set, the volume is not released at the end. A mount's users may outlive its gateway.
    pub withholds_release: Arc<AtomicBool>,
    /// Whether to take it from an owner that was a process of this host, and is dead.
    pub resume: bool,
    /// Takes the volume as a standby does: only if it is still free, or its owner is still gone (C25).
    pub claim: Option<Claim>,
    /// With `resume`, this must be the volume's latest attachment, whether it was released or not.
    pub resumes_only: Option<AttachmentId>,
    /// Those that have tried to resume that. One may have become the owner, and ended before it was told.
    pub earlier_processes: Vec<OwnerProcess>,
    /// The attachment whose clients this one goes on serving. It needs no `force`, and is fenced from the start if the
    /// volume has had another owner since.
    pub succeeds: Option<AttachmentId>,
    /// The lease of the mount that it serves, which it renews.
    pub lease: Option<Lease>,
    /// The operator's word on whether this machine never comes back from an image.
    pub never_restored: Option<bool>,
    /// Whether to find out if the volume is blank. An interrupted format is then erased, if the volume holds nothing else.
    pub checks_blank: bool,
    /// How long a request may take before it fails. `None` waits for ever (C7).
    pub io_timeout: Option<Duration>,
}

/// What becomes of an attachment.
#[derive(Debug)]
pub enum Event {
    /// The volume is encrypted with this key, which a successor can be given. It comes just before `Attached`.
    Unlocked(DataKey),
    /// The managers have given it an epoch, which no node has been sent yet.
    Attached(AttachmentId),
    /// Every earlier owner is fenced, and the front end accepts clients.
    Ready {
        /// What [`FrontEnd::open`] returned.
        uri: String,
        /// The volume's size.
        size_bytes: u64,
        /// See [`Attachment::reserve_bytes`].
        reserve_bytes: u64,
        /// Whether every byte is known to be zero. That needs [`Config::checks_blank`].
        is_blank: bool,
    },
    /// The volume has grown to this size since it was ready, and the new part can be used.
    Grown(u64),
    /// [`Attachment::reserve_bytes`] has changed since it was ready.
    Reserve(u64),
    /// The volume can no longer be used, and clients are still connected.
    Lost(Loss),
    /// It is asking a chunk whether the volume has a later owner, as it does several times a second once it is ready, and
    /// no chunk is stalled.
    Checking,
    /// The front end had clients, and now has none.
    LastClientLeft,
}

/// An attachment that has yet to begin. It stays on the thread that made it.
pub struct Gateway {
    managers: Managers,
    config: Config,
    reactor: Reactor,
    mailbox: Mailbox<Message>,
    messages: Receiver<Message>,
    command_record: Option<SharedMemory>,
    last_attachment: Option<File>,
}

/// Reaches a [`Gateway`] from another thread. Its calls may wait for the gateway's own.
#[derive(Clone)]
pub struct Handle(Mailbox<Message>);

impl Handle {
    /// Stops the gateway once the requests in progress have ended. A second call does not wait for them.
    pub fn stop(&self) {
        self.0.send(Message::Stop);
    }

    /// What the gateway has measured. `None` before it has an epoch, and after it has ended.
    pub fn measure(&self) -> Option<GatewayReport> {
        self.0.ask(Message::Measure)
    }
}

impl Gateway {
    /// Asks nothing of the managers yet.
    pub fn new(managers: Managers, config: Config) -> Result<Self, Error> {
        let reactor = Reactor::new().map_err(Error::Start)?;
        let (mailbox, messages) = Mailbox::of(&reactor);
        Ok(Self { managers, config, reactor, mailbox, messages, command_record: None, last_attachment: None })
    }

    /// See [`Volume::record_commands`]. Every gateway that [succeeds](Config::succeeds) another, or may be succeeded, needs it.
    pub fn record_commands(&mut self, memory: SharedMemory) {
        self.command_record = Some(memory);
    }

    /// Gives it a file in memory that passes from each gateway of a mount to the next, and is empty at first. With that, one
    /// that finds no manager can still hand over for its predecessor.
    pub fn record_attachment(&mut self, file: File) {
        self.last_attachment = Some(file);
    }

    /// For other threads.
    pub fn handle(&self) -> Handle {
        Handle(self.mailbox.clone())
    }

    /// Attaches the volume and serves it until it is [stopped](Handle::stop) or lost. `tell` must not block.
    pub fn serve(self, front_end: impl FrontEnd, tell: &dyn Fn(Event)) -> Result<(), Error> {
        // Without a credential, TLS would be off and every client would be admitted.
        assert!(!front_end.requires_tls() || self.managers.credential().is_some(), "TLS needs a credential");
        if self.config.is_read_only || split_snapshot_name(&self.config.name).is_some() {
            return self.serve_reader(front_end, tell);
        }
        let Self { managers, config, reactor, mailbox, messages, command_record, last_attachment } = self;
        let signals = ResumeSignals::own();
        if config.force {
            front_end.check().map_err(Error::FrontEnd)?;
        }
        let token = config.token.unwrap_or_else(rand::random);
        let owner = Owner { name: config.owner.clone(), token, process: config.process };
        let is_stopped = || messages.try_iter().any(|message| matches!(message, Message::Stop));
        let inherited = command_record.as_deref().map(recorded_handovers).unwrap_or_default();
        let relay =
            last_attachment.as_ref().and_then(|file| start_relay(file, &inherited, managers.credential()));
        let Some(Taken {
            attachment: Attachment { epoch, layout, limits, grant, reserve_bytes, revoked, wrapped_key, .. },
            keys,
            is_takeover,
            is_leased,
            owner,
        }) = ownership::take(&managers, &config, (&owner, &inherited), is_stopped, TAKEOVER_TIMEOUT)?
        else {
            return Ok(());
        };
        drop(relay);
        let last_attachment = last_attachment.map(|file| {
            LastAttachment::new(file, Access { epoch, layout: layout.clone(), grant: grant.clone() })
        });
        let data_key = unlock(&keys, &config.name, wrapped_key, tell);
        tell(Event::Attached(AttachmentId {
            cluster: layout.cluster,
            volume: layout.volume,
            epoch,
            snapshot: None,
        }));
        let key = VolumeKey { cluster: layout.cluster, volume: layout.volume };
        managers.credential().inspect(|credential| credential.revocations().extend(&revoked));
        let transport = transport(&managers, Callers::UsersOf(key), grant, &front_end);
        // An earlier owner may go on working until every chunk is fenced, so the volume must not be left with none.
        let (mut may_release, mut handover) = (!is_takeover, None);
        let served = start_threads(
            &managers,
            config.name.clone(),
            key,
            (owner, epoch, last_attachment),
            mailbox.clone(),
        )
        .and_then(|queries| {
            let size_queries = size_queries::start(&managers, Some(config.name.clone()), &mailbox)?;
            let mut volume = Volume::attach(layout, epoch, Options { io_timeout: config.io_timeout })?;
            data_key?.inspect(|key| volume.set_key(key));
            volume.set_limits(limits);
            volume.set_machine(parvol_io::boot_id());
            volume.watch_resumes(signals.watch(), signals.waiver(config.never_restored).ok());
            volume.set_fresh_seeds(parvol_io::fresh_seed);
            if let Some(memory) = command_record {
                volume.record_commands(memory);
            }
            let data_path = DataPath { volume, front_end };
            let mut event_loop = EventLoop::new(&config, epoch, reserve_bytes, reactor, transport, data_path);
            if is_leased {
                event_loop.outlast_lease();
            }
            event_loop.hand_over_to(start_handovers(&managers, key.volume)?);
            let served = event_loop.run(&messages, queries, size_queries, tell);
            handover = event_loop.last_handover();
            may_release |= event_loop.was_ready();
            served
        });
        if !may_release {
            handover.inspect(|it| ownership::hand_over(&managers, key.volume, it, || true));
            warn!(
                "the takeover did not finish and the old owner may still be working, so the next attach will need --force"
            );
        } else if config.withholds_release.load(Ordering::SeqCst) {
            handover.inspect(|it| ownership::hand_over(&managers, key.volume, it, || true));
        } else if let Err(error) =
            ownership::release(&managers, (key.volume, epoch), handover.as_slice(), || {
                served.is_err() || is_stopped()
            })
        {
            warn!("the volume was not released, so the next attach will need --force: {error}");
        }
        served
    }

    fn serve_reader(self, front_end: impl FrontEnd, tell: &dyn Fn(Event)) -> Result<(), Error> {
        let Self { managers, config, reactor, mailbox, messages, .. } = self;
        let is_stopped = || messages.try_iter().any(|message| matches!(message, Message::Stop));
        let Some((found, attachment)) = reader::find(&managers, &config, is_stopped)? else {
            return Ok(());
        };
        let id = reader::id_of(found.as_ref(), &attachment);
        let Attachment { epoch, layout, grant, reserve_bytes, revoked, wrapped_key, .. } = attachment;
        let data_key = unlock(&config.keys, &config.name, wrapped_key, tell)?;
        tell(Event::Attached(id));
        let key = VolumeKey { cluster: id.cluster, volume: id.volume };
        managers.credential().inspect(|credential| credential.revocations().extend(&revoked));
        let transport = transport(&managers, Callers::ReadersOf(key), grant, &front_end);
        let managers = managers.with_retry_for(Duration::ZERO);
        let (callee, asked, name) =
            (managers.clone(), mailbox.clone(), reader::name(&config, found.as_ref()));
        mailbox::spawn("report", move || reporter::run_reader(&callee, key.volume, name, &asked))
            .map_err(Error::Start)?;
        let ((queries, received), callee, told) = (mpsc::channel(), managers.clone(), mailbox.clone());
        mailbox::spawn("floors", move || reader::carry_queries(&callee, key.volume, received, &told))
            .map_err(Error::Start)?;
        let size_queries =
            size_queries::start(&managers, found.is_none().then(|| config.name.clone()), &mailbox)?;
        let watcher = LayoutWatcher {
            managers,
            volume: key,
            owner: None,
            mailbox,
            last_attachment: None,
            layouts: None,
        };
        mailbox::spawn("layout", move || watcher.run()).map_err(Error::Start)?;
        let options = Options { io_timeout: config.io_timeout };
        let mut volume = match found {
            Some(snapshot) => Volume::open_snapshot(layout, snapshot.id, snapshot.size, options)?,
            None => Volume::open_read_only(layout, options)?,
        };
        data_key.inspect(|key| volume.set_key(key));
        volume.set_opened_in(epoch);
        volume.set_limits(config.read_limits);
        volume.set_fresh_seeds(parvol_io::fresh_seed);
        EventLoop::new(&config, id.epoch, reserve_bytes, reactor, transport, DataPath { volume, front_end })
            .run(&messages, queries, size_queries, tell)
    }
}

fn unlock(
    keys: &KeySource,
    name: &str,
    wrapped_key: Option<WrappedKey>,
    tell: &dyn Fn(Event),
) -> Result<Option<DataKey>, Error> {
    Ok(keys.unlock(name, wrapped_key.as_ref())?.inspect(|key| tell(Event::Unlocked(key.clone()))))
}

fn transport(
    managers: &Managers,
    callers: Callers,
    grant: Option<Grant>,
    front_end: &impl FrontEnd,
) -> ThreadedTransport {
    let callers = if front_end.requires_tls() { callers } else { Callers::Anyone };
    let tls = TlsTransport::new(managers.credential().cloned(), grant, callers);
    // Otherwise no append passes through a worker, and the cores that they would poll on are the database's.
    let policy = Policy { may_poll: front_end.has_network_clients(), ..Policy::for_this_machine() };
    ThreadedTransport::new(tls, policy).with_digester(Arc::new(front_end.digester()))
}

/// Starts the thread that hands over while the event loop runs.
fn start_handovers(managers: &Managers, volume: VolumeId) -> Result<Sender<Handover>, Error> {
    let (managers, (handovers, received)) = (managers.clone(), mpsc::channel());
    let carry = move || received.iter().for_each(|it| ownership::hand_over(&managers, volume, &it, || false));
    mailbox::spawn("handover", carry).map_err(Error::Start)?;
    Ok(handovers)
}

/// Starts the threads that talk to the managers. Each ends when it finds that the event loop has gone.
/// Returns where to send the volume's queries.
fn start_threads(
    managers: &Managers,
    name: String,
    volume: VolumeKey,
    (owner, epoch, last_attachment): (Owner, Epoch, Option<LastAttachment>),
    mailbox: Mailbox<Message>,
) -> Result<Sender<OwnerQuery>, Error> {
    let managers = managers.with_retry_for(Duration::ZERO);
    let ((layouts, to_measure), callee) = (mpsc::channel(), managers.clone());
    mailbox::spawn("distances", move || crate::distances::run(&callee, volume.volume, epoch, &to_measure))
        .map_err(Error::Start)?;
    let watcher = LayoutWatcher {
        managers: managers.clone(),
        volume,
        owner: Some(owner),
        mailbox: mailbox.clone(),
        layouts: Some(layouts),
        last_attachment,
    };
    mailbox::spawn("layout", move || watcher.run()).map_err(Error::Start)?;
    let (queries, to_carry) = mpsc::channel();
    let reporter = Arc::new(Reporter::new(mailbox.clone()));
    let (callee, replies) = (managers.clone(), reporter.clone());
    mailbox::spawn("session", move || manager_session::run(callee, volume.volume, to_carry, &replies))
        .map_err(Error::Start)?;
    let callee = managers.clone();
    mailbox::spawn("wait log", move || wait_log::run(&callee, &name, &mailbox)).map_err(Error::Start)?;
    mailbox::spawn("report", move || reporter.run(&managers, volume.volume)).map_err(Error::Start)?;
    Ok(queries)
}
