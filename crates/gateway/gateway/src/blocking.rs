//! An attachment for the program's own use, with calls that block.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use parvol_api::remote::Managers;
use parvol_client::{Completion, Failure, Reply, Request, RequestId, Volume};
use parvol_io::mailbox::Mailbox;
use parvol_io::{Net, Reactor};
use parvol_types::Time;

use crate::{AttachmentId, Config, Error, Event, FrontEnd, Gateway, Handle};

/// Where a request's result goes, and its place among the others of its call.
type Caller = (Sender<(usize, Result<Reply, Failure>)>, usize);
type Call = Vec<(Request, Caller)>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum CallFailure {
    /// One of its requests did.
    #[error(transparent)]
    Request(#[from] Failure),
    /// The attachment has ended.
    #[error(transparent)]
    Ended(Arc<Error>),
}

/// A gateway on a thread of its own. Any number of threads may call it. Dropping it releases the volume.
pub struct BlockingVolume {
    calls: Mailbox<Call>,
    attachment: AttachmentId,
    ended: Arc<OnceLock<Arc<Error>>>,
    handle: Handle,
    thread: Option<JoinHandle<()>>,
}

impl BlockingVolume {
    /// Waits until the volume is ready.
    pub fn attach(managers: Managers, config: Config) -> Result<Self, CallFailure> {
        let (ended, (opened, opening), (told, events)) =
            (Arc::new(OnceLock::new()), mpsc::channel(), mpsc::channel());
        let (outcome, name) = (ended.clone(), config.name.clone());
        let serve = move || {
            let served = Gateway::new(managers, config).and_then(|gateway| {
                let front_end = Calls::new(gateway.handle(), opened);
                gateway.serve(front_end, &|event| _ = told.send(event))
            });
            outcome.set(Arc::new(served.err().unwrap_or(Error::Deleted(name)))).ok();
        };
        let thread = thread::Builder::new().name("gateway".into()).spawn(serve);
        let thread = Some(thread.map_err(|error| CallFailure::Ended(Error::Start(error).into()))?);
        let (calls, handle) = opening.recv().map_err(|_| CallFailure::Ended(ended.wait().clone()))?;
        let attachment =
            events.try_iter().find_map(|it| if let Event::Attached(id) = it { Some(id) } else { None });
        let attachment = attachment.expect("a gateway is attached before it opens its front end");
        Ok(Self { calls, attachment, ended, handle, thread })
    }

    /// Which attachment this is.
    pub fn attachment(&self) -> AttachmentId {
        self.attachment
    }

    /// Submits the requests in order, and waits for them all.
    pub fn call(&self, requests: impl IntoIterator<Item = Request>) -> Result<Vec<Reply>, CallFailure> {
        let (sender, results) = mpsc::channel();
        let call: Call = (0..).zip(requests).map(|(at, request)| (request, (sender.clone(), at))).collect();
        let mut replies = vec![Reply::Done; call.len()];
        drop(sender);
        self.calls.send(call);
        for _ in 0..replies.len() {
            let (at, result) = results.recv().map_err(|_| CallFailure::Ended(self.ended.wait().clone()))?;
            replies[at] = result?;
        }
        Ok(replies)
    }
}

impl Drop for BlockingVolume {
    fn drop(&mut self) {
        self.handle.stop();
        self.thread.take().map(JoinHandle::join);
    }
}

struct Calls {
    handle: Handle,
    opened: Sender<(Mailbox<Call>, Handle)>,
    calls: Option<Receiver<Call>>,
    waiting: VecDeque<(Request, Caller)>,
    submitted: BTreeMap<RequestId, Caller>,
}

impl Calls {
    fn new(handle: Handle, opened: Sender<(Mailbox<Call>, Handle)>) -> Self {
        Self { handle, opened, calls: None, waiting: VecDeque::new(), submitted: BTreeMap::new() }
    }
}

impl FrontEnd for Calls {
    fn open(&mut self, reactor: &mut Reactor) -> io::Result<String> {
        let (mailbox, calls) = Mailbox::of(reactor);
        self.calls = Some(calls);
        self.opened.send((mailbox, self.handle.clone())).ok();
        Ok(String::new())
    }

    fn advance(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) {
        self.waiting.extend(self.calls.iter().flat_map(Receiver::try_iter).flatten());
        self.resume(now, net, volume);
    }

    fn complete(&mut self, _: &mut impl Net, completion: Completion) {
        let (caller, at) = self.submitted.remove(&completion.id).expect("it was submitted here");
        caller.send((at, completion.result)).ok();
    }

    fn resume(&mut self, now: Time, _: &mut impl Net, volume: &mut Volume) -> bool {
        let data_bytes =
            |request: &Request| if let Request::Write { data, .. } = request { data.len() } else { 0 };
        let before = self.waiting.len();
        while self.waiting.front().is_some_and(|(request, _)| volume.has_room(data_bytes(request) as u64)) {
            let (request, (caller, at)) = self.waiting.pop_front().expect("it was just seen");
            match volume.submit(now, request) {
                Ok(id) => _ = self.submitted.insert(id, (caller, at)),
                Err(failure) => _ = caller.send((at, Err(failure))),
            }
        }
        self.waiting.len() < before
    }

    /// So the gateway ends as soon as it loses the volume.
    fn clients(&self) -> usize {
        0
    }

    fn shut_down(&mut self) {}

    fn has_unsent_replies(&self, _: &impl Net) -> bool {
        false
    }
}
