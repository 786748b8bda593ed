//! Looks for a later owner of a mounted volume, from outside the gateway, which may be paused, dead or waiting.
//!
//! One thread follows the managers. Another asks the nodes, but only while no gateway says that they answer it, or the
//! lease is overdue, which their answers renew. Neither changes anything in the cluster, and both end once the [`TakeoverWatch`] has been dropped.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::{io, thread};

use parvol_api::Owner;
use parvol_api::layout_follower::LayoutFollower;
use parvol_api::remote::{CallError, Managers};
use parvol_client::ReplicaCalls;
use parvol_io::{Reactor, mailbox, now};
use parvol_tls::{Callers, Credential, Grant, TlsTransport};
use parvol_types::control::Layout;
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::request::RequestError;
use parvol_types::timing::STUCK;
use parvol_types::{ChunkId, Epoch, Range, Time};
use parvol_wire::{Request, RequestBody};
use tracing::debug;

use crate::event_loop::CHECK_EVERY;
use crate::{AttachmentId, Lease};

/// How long after a gateway's last [`Event::Checking`](crate::Event::Checking) the nodes are asked.
const GATEWAY_SILENCE: Duration = CHECK_EVERY.saturating_mul(2);
const RETRY: Duration = Duration::from_millis(250);

/// What a [`TakeoverWatch`] has learnt. An epoch may well be one of the mount's own.
#[derive(Debug)]
pub enum Observation {
    /// The managers have given out this epoch, and name this owner.
    Granted(Epoch, Option<String>),
    /// A chunk has been fenced with this epoch.
    Fenced(Epoch),
    /// The volume no longer exists.
    Deleted,
    /// The credential is revoked and has no successor, so nobody would tell of a takeover.
    Revoked,
}

/// Watches one volume, through all the gateways of one mount.
pub struct TakeoverWatch(Arc<Mutex<State>>);

struct State {
    /// The latest attachment's epoch, and who asked for it.
    attachment: (Epoch, Owner),
    layout: Option<Arc<Layout>>,
    access: Option<Arc<Access>>,
    gateway_heard_at: Time,
    lease: Lease,
}

/// What the nodes are asked with. That of an earlier attachment serves too, since a refusal names the chunk's epoch.
struct Access {
    epoch: Epoch,
    credential: Option<Credential>,
    grant: Option<Grant>,
}

type Connect = dyn Fn() -> Option<Managers> + Send;

impl TakeoverWatch {
    /// `connect` reads the configuration and the credential afresh. `tell` must not block.
    pub fn start(
        id: AttachmentId,
        owner: Owner,
        lease: Lease,
        connect: impl Fn() -> Option<Managers> + Send + 'static,
        tell: impl Fn(Observation) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let state = State {
            attachment: (id.epoch, owner),
            layout: None,
            access: None,
            gateway_heard_at: now(),
            lease,
        };
        let state = Arc::new(Mutex::new(state));
        let of_nodes = Watcher { id, state: Arc::downgrade(&state), tell: Arc::new(tell) };
        let of_managers = of_nodes.clone();
        mailbox::spawn("watch managers", move || _ = of_managers.follow_managers(&connect))?;
        mailbox::spawn("watch nodes", move || _ = of_nodes.stand_in_for_gateways())?;
        Ok(Self(state))
    }

    /// Another gateway has attached.
    pub fn note_attachment(&self, epoch: Epoch, owner: Owner) {
        lock(&self.0).attachment = (epoch, owner);
    }

    /// A gateway is asking the nodes.
    pub fn note_check(&self) {
        lock(&self.0).gateway_heard_at = now();
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("a panic ends the process")
}

/// Its methods give `None` once the watch has been dropped.
#[derive(Clone)]
struct Watcher {
    id: AttachmentId,
    state: Weak<Mutex<State>>,
    tell: Arc<dyn Fn(Observation) + Send + Sync>,
}

impl Watcher {
    fn with_state<T>(&self, work: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.state.upgrade().map(|state| work(&mut lock(&state)))
    }

    fn follow_managers(&self, connect: &Connect) -> Option<()> {
        let (mut follower, mut present) = (LayoutFollower::new(self.id.volume), connect());
        let (mut signer, mut renewed_for, mut failure) = (None, None, None::<CallError>);
        loop {
            let (epoch, owner) = self.with_state(|state| state.attachment.clone())?;
            let has_new_credential = || present.as_ref().and_then(|it| it.credential()?.renewed()).is_some();
            if failure.is_some() || renewed_for != Some((epoch, signer)) || has_new_credential() {
                let renewed = self.renew(connect(), epoch, &owner).or_else(|error| {
                    // The configuration may be wrong or missing, and the gateway goes on without it.
                    let Some(present) = &present else { return Err(error) };
                    let credential = present.credential().and_then(Credential::renewed).ok_or(error)?;
                    self.renew(Some(present.with_credential(Some(credential))), epoch, &owner)
                });
                match renewed {
                    Ok(managers) => (present, renewed_for) = (Some(managers), Some((epoch, signer))),
                    // A new credential may yet be accepted.
                    Err(error @ (CallError::Unreachable(_) | CallError::TooEarly(_)))
                        if !error.is_revocation() => {}
                    Err(_) if failure.as_ref().is_some_and(CallError::is_revocation) => {
                        (self.tell)(Observation::Revoked)
                    }
                    Err(_) => {}
                }
            }
            failure = None;
            match present.as_ref().map(|managers| (managers, follower.next(managers))) {
                Some((_, Ok(Some(latest)))) if latest.layout.cluster == self.id.cluster => {
                    signer = latest.signer;
                    self.with_state(|state| state.layout = Some(Arc::new(latest.layout.clone())))?;
                    (self.tell)(Observation::Granted(latest.epoch, latest.owner.clone()));
                }
                Some((_, Ok(_))) => {}
                Some((managers, Err(CallError::NotFound(_))))
                    if managers.cluster() == Ok(self.id.cluster) =>
                {
                    (self.tell)(Observation::Deleted);
                    return None;
                }
                failed => {
                    failure = failed.and_then(|(_, answer)| answer.err());
                    thread::sleep(RETRY);
                }
            }
        }
    }

    /// Takes up a configuration and a credential, if the volume's managers accept them.
    fn renew(&self, managers: Option<Managers>, epoch: Epoch, owner: &Owner) -> Result<Managers, CallError> {
        let unusable = || CallError::refused("the configuration does not name the volume's cluster");
        let managers = managers.ok_or_else(unusable)?;
        if managers.cluster()? != self.id.cluster {
            return Err(unusable());
        }
        let credential = managers.credential().cloned();
        let grant = if credential.is_some() { managers.renew_grant(self.id.volume, owner)? } else { None };
        if grant.is_some() || credential.is_none() {
            let access =
                Access { epoch: grant.as_ref().map_or(epoch, |grant| grant.epoch), credential, grant };
            self.with_state(|state| state.access = Some(Arc::new(access)));
        }
        Ok(managers)
    }

    fn stand_in_for_gateways(&self) -> Option<()> {
        let mut turns = 0..;
        loop {
            if let Some((layout, access)) = self.with_state(|state| state.means_if_needed())?
                && let Err(error) = self.ask_nodes(&layout, &access, &mut turns)
            {
                debug!("cannot ask the nodes who owns the volume: {error}");
            }
            thread::sleep(CHECK_EVERY / 2);
        }
    }

    /// Asks each chunk in turn, until a gateway does or there is newer information.
    fn ask_nodes(
        &self,
        layout: &Arc<Layout>,
        access: &Arc<Access>,
        turns: impl Iterator<Item = usize>,
    ) -> io::Result<()> {
        let (mut reactor, mut calls) = (Reactor::new()?, ReplicaCalls::new(layout));
        let mut transport =
            TlsTransport::new(access.credential.clone(), access.grant.clone(), Callers::Anyone);
        let is_needed = |_: &usize| {
            let means = self.with_state(|state| state.means_if_needed()).flatten();
            means.is_some_and(|latest| Arc::ptr_eq(&latest.0, layout) && Arc::ptr_eq(&latest.1, access))
        };
        let mut confirming = None;
        for index in turns.take_while(is_needed).map_while(|turn| turn.checked_rem(layout.chunks.len())) {
            let ask = RequestBody::Extents { epoch: access.epoch, range: Range::new(0, SECTOR_BYTES) };
            // The chunk that answered last is asked again, so that one is enough to keep the lease.
            for index in confirming.take().filter(|&it| it != index).into_iter().chain([index]) {
                let chunk = ChunkId { volume: layout.volume, index: index as u32 };
                for &node in &layout.chunks[index] {
                    calls.submit((index, now()), node, Request::new(0, chunk, ask.clone()), now() + STUCK);
                }
            }
            let next_turn = now() + CHECK_EVERY;
            while now() < next_turn {
                calls.step(now(), &mut transport.over(reactor.net()));
                while let Some(((index, asked_at), result)) = calls.poll() {
                    match result.map(|(response, _)| response.answer) {
                        Some(Err(RequestError::Fenced { by, .. })) => (self.tell)(Observation::Fenced(by)),
                        Some(Ok(_)) => {
                            confirming = Some(index);
                            self.with_state(|state| state.lease.renew(asked_at));
                        }
                        _ => {}
                    }
                }
                transport
                    .wait(&mut reactor, Some(calls.deadline().map_or(next_turn, |due| due.min(next_turn))));
            }
            // One node's word must not stop a database.
            if transport.nodes_that_call_us_revoked() > 1
                && access.credential.as_ref().and_then(Credential::renewed).is_none()
            {
                (self.tell)(Observation::Revoked);
            }
        }
        Ok(())
    }
}

impl State {
    fn means_if_needed(&self) -> Option<(Arc<Layout>, Arc<Access>)> {
        self.layout
            .clone()
            .zip(self.access.clone())
            .filter(|_| now() - self.gateway_heard_at >= GATEWAY_SILENCE || self.lease.is_overdue())
    }
}
