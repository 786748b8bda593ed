//! `parvol attach`: owns a volume and serves it over NBD. Once attached, it needs no manager (C12).

use std::fs;
use std::io;
use std::mem::discriminant;
use std::net::SocketAddr;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attachment, GatewayReport, Owner};
use parvol_client::{Options, State, Volume};
use parvol_io::{Reactor, now};
use parvol_manager::metrics::Page;
use parvol_nbd::Gateway;
use parvol_tls::{Callers, Credential, Shield};
use parvol_types::access::VolumeKey;
use parvol_types::{Epoch, Time, VolumeId};
use rustix::net::{AddressFamily, SocketType};
use serde_json::json;
use tracing::{error, info, warn};

use super::follower::{Follower, News};
use super::metrics;
use crate::admin::Admin;
use crate::cli::{Attach, Global};
use crate::mailbox::{self, Mailbox};
use crate::output::{list, report};
use crate::process::{self, PidFile};

/// How long chunks keep the gateway waiting before it names them, and how often it looks.
const COMPLAIN_AFTER: Duration = Duration::from_secs(1);
/// How long requests in progress have to end after a signal. The next owner decides any that are left.
const DRAIN: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(250);
/// How long a takeover waits for a manager. One that was forgotten must not fence an owner that came long after it.
const TAKEOVER_PATIENCE: Duration = Duration::from_secs(60);

/// What becomes of an attachment.
pub enum Event {
    Ready {
        uri: String,
        /// See [`Attachment::reserve_bytes`].
        reserve_bytes: u64,
    },
    /// The volume can no longer be used, for this reason, and clients are still connected.
    Lost(String),
}

struct Session<'a> {
    options: &'a Attach,
    tell: &'a dyn Fn(Event),
    reactor: Reactor,
    shield: Shield,
    gateway: Gateway,
    news: Receiver<News>,
    epoch: Epoch,
    reserve_bytes: u64,
    began: Time,
    state: State,
    /// The chunks that the operator was last told of, and when to look again.
    awaited: (Vec<u32>, Time),
    /// The chunk whose turn it last was for a health check.
    checked_chunk: u32,
    stop_by: Option<Time>,
    /// Whether every earlier owner has been fenced.
    was_ready: bool,
}

pub fn run(global: &Global, options: &Attach) -> Result<()> {
    let (name, mut signals) = (&options.name, process::stop_signals(global.supervised)?);
    let stops = std::iter::from_fn(move || signals.forever().next().map(drop));
    serve(global, options, stops, &|event| match event {
        Event::Ready { uri, .. } => {
            let ready = json!({ "name": name, "uri": uri });
            report(global.json, &ready, |_| format!("{name} is ready at {uri}")).ok();
        }
        Event::Lost(reason) => error!("{reason}"),
    })
}

/// Serves until the first of `stops` and the requests then in progress, or until the second.
pub fn serve(
    global: &Global,
    options: &Attach,
    stops: impl Iterator<Item = ()> + Send + 'static,
    tell: &dyn Fn(Event),
) -> Result<()> {
    let managers = Admin::connect(global)?.managers;
    options.listen.map(|address| global.check_exposure(address, managers.credential())).transpose()?;
    let _pid_file = options.pid_file.as_deref().map(PidFile::claim).transpose()?;
    let reactor = Reactor::new().context("cannot start the event loop")?;
    let (mailbox, news) = Mailbox::of(&reactor);
    let stopper = mailbox.clone();
    mailbox::spawn("stops", move || stops.for_each(|()| _ = stopper.send(News::Stop)))?;
    if let Some(address) = options.metrics {
        let (mailbox, name) = (mailbox.clone(), options.name.clone());
        metrics::export(global, address, managers.credential(), move || {
            let meters = metrics::ask(&mailbox, News::Measure)?.meters;
            Some(Page { gateways: vec![(name.clone(), meters)], ..Page::default() })
        })?;
    }
    if options.force {
        check_endpoint(options)?;
    }

    let name = format!("process {} on {}", std::process::id(), process::host_name());
    let request = parvol_api::Attach { owner: Owner { name, token: rand::random() }, force: options.force };
    let Some(Attachment { epoch, layout, grant, reserve_bytes, .. }) =
        take_epoch(&managers, options, &request, &news, TAKEOVER_PATIENCE)?
    else {
        return Ok(());
    };
    let volume = VolumeKey { cluster: layout.cluster, volume: layout.volume };
    // A Unix socket is private to its owner, whereas anyone on the machine can reach a port.
    let is_guarded = options.listen.is_some() && !global.insecure;
    let callers = if is_guarded { Callers::UsersOf(volume) } else { Callers::Anyone };
    let shield = Shield::new(managers.credential().cloned(), grant, callers);
    let reporting = (managers.with_patience(Duration::ZERO), mailbox.clone());
    let follower =
        Follower { managers: managers.with_patience(Duration::ZERO), volume, owner: request.owner, mailbox };
    // An earlier owner may go on working until every chunk is fenced, so the volume must not be left with none.
    let mut may_release = !options.force;
    let served = mailbox::spawn("layout", move || follower.run()).and_then(|()| {
        mailbox::spawn("report", move || metrics::report(reporting.0, volume.volume, &reporting.1))?;
        let volume = Volume::attach(layout, epoch, Options { io_timeout: options.io_timeout })?;
        let (gateway, state) = (Gateway::new(&options.name, volume), State::Attaching);
        let awaited = (Vec::new(), now() + COMPLAIN_AFTER);
        let mut session = Session {
            options,
            tell,
            reactor,
            shield,
            gateway,
            news,
            epoch,
            reserve_bytes,
            began: now(),
            state,
            awaited,
            checked_chunk: 0,
            stop_by: None,
            was_ready: false,
        };
        let served = session.serve();
        may_release |= session.was_ready;
        served
    });
    if !may_release {
        warn!(
            "the takeover did not finish and the old owner may still be working, so the next attach will need --force"
        );
    } else if let Err(error) = release(&managers, volume.volume, epoch) {
        warn!("the volume was not released, so the next attach will need --force: {error}");
    }
    served
}

/// The credential that the gateway began with may have expired, or its authority may have been replaced.
fn release(managers: &Managers, volume: VolumeId, epoch: Epoch) -> Result<(), CallError> {
    let release = |managers: &Managers| managers.with_patience(Duration::from_secs(2)).release(volume, epoch);
    match managers.credential().and_then(Credential::renewed) {
        Some(renewed) => release(&managers.with_credential(Some(renewed))).or_else(|_| release(managers)),
        None => release(managers),
    }
}

/// Waits for a manager, and for as long as that waits for the volume's nodes. Gives `None` if told to stop first.
fn take_epoch(
    managers: &Managers,
    options: &Attach,
    request: &parvol_api::Attach,
    news: &Receiver<News>,
    takeover_patience: Duration,
) -> Result<Option<Attachment>> {
    let (mut warned_of, mut last_heard) = (None, now());
    let may_fence_anyone = options.force && options.replaces.is_none();
    while !news.try_iter().any(|news| matches!(news, News::Stop)) {
        ensure!(
            !may_fence_anyone || now() - last_heard < takeover_patience,
            "no manager has answered for {takeover_patience:?}, and the volume may have a new owner by now; when one \
             answers, check who owns it and repeat the takeover"
        );
        let answer = match options.replaces {
            Some(seen) => managers.attach_exactly(&options.name, seen, request),
            None => managers.attach(&options.name, request),
        };
        if let Err(CallError::TooEarly(_)) = answer {
            last_heard = now();
        }
        match answer {
            Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))) => {
                if warned_of.replace(discriminant(&reason)) != warned_of {
                    warn!("the attachment waits: {reason}");
                }
            }
            attachment => return Ok(Some(attachment?)),
        }
    }
    Ok(None)
}

impl Session<'_> {
    fn serve(&mut self) -> Result<()> {
        loop {
            let now = now();
            while let Ok(news) = self.news.try_recv() {
                self.take(now, news)?;
            }
            self.gateway.step(now, &mut self.shield.over(self.reactor.net()));
            if self.gateway.volume().state() != self.state {
                self.change_state()?;
            }
            if now >= self.awaited.1 {
                self.name_awaited_chunks(now);
            }
            let drained = |by| now >= by || self.gateway.is_idle(&self.shield.over(self.reactor.net()));
            let stopped = self.stop_by.is_some_and(drained);
            // Clients of a lost volume get errors for as long as they stay.
            match self.loss() {
                Some(loss) if stopped || self.gateway.clients() == 0 => bail!(loss),
                None if stopped => return Ok(()),
                _ => {}
            }
            let busy = self.gateway.deadline().map(|due| due.min(self.awaited.1));
            let look = (!self.awaited.0.is_empty()).then_some(self.awaited.1);
            self.shield.wait(&mut self.reactor, [busy, look, self.stop_by].into_iter().flatten().min());
        }
    }

    fn take(&mut self, now: Time, news: News) -> Result<()> {
        match news {
            News::Layout(attachment) => {
                self.gateway.volume_mut().set_owner(attachment.epoch);
                if let Err(error) = self.gateway.volume_mut().set_layout(attachment.layout) {
                    warn!("ignoring a layout from the manager: {error}");
                }
            }
            News::Renewed(credential, grant) => self.shield.renew(credential, *grant),
            News::Deleted => bail!("volume {} has been deleted", self.options.name),
            News::Measure(reply) => {
                let meters = self.gateway.volume().meters(now);
                let (uptime, broken) = (now - self.began, matches!(self.state, State::Broken { .. }));
                reply.send(GatewayReport { epoch: self.epoch, uptime, broken, meters }).ok();
            }
            News::CheckHealth(unseen_chunk) => {
                let volume = self.gateway.volume_mut();
                self.checked_chunk = (self.checked_chunk + 1) % volume.layout().chunks.len() as u32;
                let chunks = unseen_chunk.into_iter().chain([self.checked_chunk]);
                chunks.for_each(|chunk| volume.check_health(chunk));
            }
            News::Stop => {
                self.reactor.net().stop_listening();
                self.gateway.shut_down();
                self.stop_by = Some(if self.stop_by.is_some() { now } else { now + DRAIN });
            }
        }
        Ok(())
    }

    fn change_state(&mut self) -> Result<()> {
        self.state = self.gateway.volume().state();
        self.was_ready |= self.state == State::Ready;
        if let Some(loss) = self.loss() {
            self.reactor.net().stop_listening();
            if self.gateway.clients() > 0 {
                (self.tell)(Event::Lost(loss));
            }
        } else if self.state == State::Ready && self.stop_by.is_none() {
            let uri = self.listen()?;
            (self.tell)(Event::Ready { uri, reserve_bytes: self.reserve_bytes });
        }
        Ok(())
    }

    /// Gives the volume's URI.
    fn listen(&mut self) -> Result<String> {
        let (name, net) = (&self.options.name, self.reactor.net());
        let scheme = if self.shield.callers() == Callers::Anyone { "nbd" } else { "nbds" };
        let uri = match (&self.options.socket, self.options.listen) {
            (Some(path), _) => {
                net.listen_unix(path).map(|()| format!("nbd+unix:///{name}?socket={}", path.display()))
            }
            (None, Some(address)) => {
                net.listen_tcp_for_clients(address).map(|bound| format!("{scheme}://{bound}/{name}"))
            }
            (None, None) => unreachable!("the command line demands one"),
        };
        uri.map_err(cannot_listen)
    }

    /// Why the volume can no longer be used.
    fn loss(&self) -> Option<String> {
        let name = &self.options.name;
        match self.state {
            State::Attaching | State::Ready => None,
            State::Fenced { by } => Some(format!(
                "this attachment was fenced: {name} was taken over in epoch {by}, and `parvol volume show {name}` \
                 names its owner"
            )),
            State::Broken { chunk } => Some(format!(
                "chunk {chunk} of {name} refused a request as invalid; check that every node runs this version \
                 of parvol, and attach again"
            )),
        }
    }

    fn name_awaited_chunks(&mut self, now: Time) {
        let volume = self.gateway.volume();
        let (mut chunks, what) = match self.state {
            State::Attaching => (volume.awaited_chunks(), "the attachment waits"),
            _ => (volume.stalled_chunks(now, COMPLAIN_AFTER), "I/O is stalled, waiting"),
        };
        chunks.sort_unstable();
        if chunks != self.awaited.0 {
            let more = chunks
                .len()
                .checked_sub(33)
                .map(|more| format!(" and {} more", more + 1))
                .unwrap_or_default();
            match chunks.len() {
                0 => info!("every chunk answers again"),
                _ => warn!(
                    "{what} for chunks {}{more}; `parvol status` says why",
                    list(chunks.iter().take(32))
                ),
            }
        }
        self.awaited = (chunks, now + COMPLAIN_AFTER);
    }
}

/// A takeover cannot be undone, so it is not begun if there is nowhere to serve the volume. Nothing
/// listens there yet. A gateway that was just killed is given a moment to go.
fn check_endpoint(options: &Attach) -> Result<()> {
    let check = || match (&options.socket, options.listen) {
        (Some(path), _) => check_socket(path),
        (None, address) => address.map_or(Ok(()), check_port),
    };
    for _ in 0..20 {
        match check() {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => thread::sleep(RETRY / 5),
            _ => break,
        }
    }
    check().map_err(cannot_listen)
}

fn check_socket(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(found) if !found.file_type().is_socket() => Err(io::ErrorKind::AlreadyExists.into()),
        Ok(_) => UnixStream::connect(path).map_or(Ok(()), |_| Err(io::ErrorKind::AddrInUse.into())),
        Err(_) => {
            std::os::unix::net::SocketAddr::from_pathname(path)?;
            let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
            Ok(rustix::fs::access(directory, rustix::fs::Access::WRITE_OK)?)
        }
    }
}

fn check_port(address: SocketAddr) -> io::Result<()> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket(family, SocketType::STREAM, None)?;
    rustix::net::sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(rustix::net::bind(&socket, &address)?)
}

fn cannot_listen(error: io::Error) -> anyhow::Error {
    anyhow!("cannot listen there ({error}); choose another socket or address")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_takeover_gives_up_when_no_manager_answers() {
        let options = Attach { name: "db".into(), force: true, ..Attach::default() };
        let request = parvol_api::Attach { owner: Owner { name: "test".into(), token: 1 }, force: true };
        let (stop, news) = mpsc::channel();
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(30));
            stop.send(News::Stop).ok();
        });
        let managers = Managers::new(vec!["127.0.0.1:1".into()]);
        let error = take_epoch(&managers, &options, &request, &news, RETRY).expect_err("it went on waiting");
        assert!(error.to_string().contains("repeat the takeover"), "{error}");
    }
}
