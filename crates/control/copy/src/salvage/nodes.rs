//! Blocking calls of particular replicas, over an event loop on a thread of its own.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use parvol_api::LastRollback;
use parvol_backup::VolumeError;
use parvol_client::{CallResult, ReplicaCalls};
use parvol_io::mailbox::{self, Mailbox};
use parvol_io::{Reactor, now};
use parvol_tls::{Callers, Credential, TlsTransport};
use parvol_types::control::Layout;
use parvol_types::salvage::{SalvageRequest, SalvageView};
use parvol_types::{ChunkId, NodeId, VolumeId};
use parvol_wire::{Request, RequestBody, ResponseBody};

/// For a node that answers pings and not the request, as with a hung disk.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How many requests one caller has in flight.
const WINDOW: usize = 256;

pub(super) type Answer = (ResponseBody, Bytes);
/// Where a result goes, and its place among the others.
type Caller = (Sender<(usize, CallResult)>, usize);

/// A replica is out of reach, gone, or no longer as it was surveyed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("node {0} keeps failing to serve its replica; check that node, and repeat the command to go on")]
pub(super) struct Unserved(pub NodeId);

pub(super) trait AskReplica {
    fn ask(&self, node: NodeId, chunk: u32, ask: SalvageRequest) -> Result<Answer, Unserved>;
}

struct Batch {
    requests: Vec<(NodeId, Request)>,
    timeout: Duration,
    results: Sender<(usize, CallResult)>,
}

pub(super) struct Nodes {
    volume: VolumeId,
    chunk_bytes: u64,
    /// Its snapshot is read in place of the latest data, since a replica may have missed it.
    pub rollback: Option<LastRollback>,
    /// The replicas that have had a later owner, and are read as they are.
    past_rollback: BTreeSet<(NodeId, u32)>,
    batches: Mailbox<Batch>,
}

impl Nodes {
    pub fn connect(
        layout: &Layout,
        rollback: Option<LastRollback>,
        credential: Option<Credential>,
    ) -> Result<Self, VolumeError> {
        let (calls, (started, starting)) = (ReplicaCalls::new(layout), mpsc::channel());
        mailbox::spawn("salvage", move || match Reactor::new() {
            Ok(reactor) => {
                let (mailbox, batches) = Mailbox::of(&reactor);
                started.send(Ok(mailbox)).ok();
                run(reactor, TlsTransport::new(credential, None, Callers::Anyone), calls, &batches);
            }
            Err(error) => _ = started.send(Err(error)),
        })?;
        Ok(Self {
            volume: layout.volume,
            chunk_bytes: layout.chunk_bytes,
            rollback,
            past_rollback: BTreeSet::new(),
            batches: starting.recv()??,
        })
    }

    /// Asks replicas what they hold, and thereby settles which view of each is read.
    pub fn ask_holdings(&mut self, replicas: &[(NodeId, u32)]) -> Vec<Result<Answer, Unserved>> {
        let ask = |&(node, chunk): &(NodeId, u32)| (node, chunk, SalvageRequest::Holdings);
        let mut answers = self.ask_all(replicas.iter().map(ask));
        let Some(rollback) = self.rollback else { return answers };
        let past = Vec::from_iter((0..replicas.len()).filter(
            |&at| matches!(&answers[at], Ok((ResponseBody::Holdings(it), _)) if it.epoch > rollback.epoch),
        ));
        self.past_rollback.extend(past.iter().map(|&at| replicas[at]));
        for (&at, latest) in past.iter().zip(self.ask_all(past.iter().map(|&at| ask(&replicas[at])))) {
            answers[at] = latest;
        }
        answers
    }

    pub fn request(&self, chunk: u32, ask: RequestBody) -> Request {
        Request::new(0, ChunkId { volume: self.volume, index: chunk }, ask)
    }

    pub fn call_all(&self, requests: Vec<(NodeId, Request)>, timeout: Duration) -> Vec<CallResult> {
        let mut all = vec![None; requests.len()];
        for (requests, window) in requests.chunks(WINDOW).zip(all.chunks_mut(WINDOW)) {
            let (results, received) = mpsc::channel();
            self.batches.send(Batch { requests: requests.to_vec(), timeout, results });
            received.into_iter().for_each(|(at, result)| window[at] = result);
        }
        all
    }

    pub fn ask_all(
        &self,
        asks: impl Iterator<Item = (NodeId, u32, SalvageRequest)>,
    ) -> Vec<Result<Answer, Unserved>> {
        let body =
            |node, chunk, ask| match self.rollback.filter(|_| !self.past_rollback.contains(&(node, chunk))) {
                None => RequestBody::Salvage(ask),
                Some(it) if u64::from(chunk) * self.chunk_bytes >= it.size => {
                    RequestBody::SalvageOf(SalvageView::Empty, ask)
                }
                Some(it) => RequestBody::SalvageOf(SalvageView::Snapshot(it.snapshot), ask),
            };
        let requests = Vec::from_iter(
            asks.map(|(node, chunk, ask)| (node, self.request(chunk, body(node, chunk, ask)))),
        );
        let nodes = Vec::from_iter(requests.iter().map(|(node, _)| *node));
        let answer = |(node, result): (NodeId, CallResult)| {
            let (response, payload) = result.ok_or(Unserved(node))?;
            Ok((response.answer.map_err(|_| Unserved(node))?, payload))
        };
        nodes.into_iter().zip(self.call_all(requests, TIMEOUT)).map(answer).collect()
    }
}

impl AskReplica for Nodes {
    fn ask(&self, node: NodeId, chunk: u32, ask: SalvageRequest) -> Result<Answer, Unserved> {
        self.ask_all([(node, chunk, ask)].into_iter()).pop().expect("each request has a result")
    }
}

pub(super) fn nonsense(node: NodeId) -> VolumeError {
    format!("node {node} gave an answer that makes no sense; check that it runs this version of parvol")
        .into()
}

fn run(
    mut reactor: Reactor,
    mut tls: TlsTransport,
    mut calls: ReplicaCalls<Caller>,
    batches: &Receiver<Batch>,
) {
    loop {
        loop {
            let Batch { requests, timeout, results } = match batches.try_recv() {
                Ok(batch) => batch,
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            };
            for (at, (node, request)) in requests.into_iter().enumerate() {
                calls.submit((results.clone(), at), node, request, now() + timeout);
            }
        }
        calls.step(now(), &mut tls.over(reactor.net()));
        while let Some(((results, at), result)) = calls.poll() {
            results.send((at, result)).ok();
        }
        tls.wait(&mut reactor, calls.deadline());
    }
}
