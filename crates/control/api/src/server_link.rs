//! How the nodes of one server share their connections and requests to the managers.
//!
//! Each node still makes its own calls and gets its own replies, so one that hangs falls silent alone. Calls that come
//! together travel together, and the server's clock makes the routine ones come together. A batch is only a shortcut:
//! whatever a manager does not grant in one, the node asks again by itself.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use parvol_types::NodeId;
use parvol_types::control::NodeSpec;
use parvol_types::limits::{MAX_CONTROL_BYTES, SERVER_DISKS};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::batcher::Batcher;
use crate::remote::{CallError, Managers};
use crate::{HEARTBEAT, Heartbeat, HeartbeatReply, LONG_POLL, WatchCursor};

/// How long a call waits for those of the server's other nodes.
const LINGER: Duration = Duration::from_millis(10);
/// A longer heartbeat goes alone, so that no batch is too long for a manager.
const MAX_BATCHED_BYTES: usize = MAX_CONTROL_BYTES / (SERVER_DISKS + 1);

/// Waits until any of several nodes has a new node spec.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpecPoll {
    /// Each node, and the cursor of its last node spec.
    pub seen: Vec<(NodeId, WatchCursor)>,
    /// How long to wait, up to [`LONG_POLL`].
    pub wait: Duration,
}

/// A node spec and its cursor, or `None` if there is no new one.
pub type NewNodeSpec = Option<(WatchCursor, NodeSpec)>;

/// What a server's nodes share.
#[derive(Debug)]
pub struct ServerLink {
    began: Instant,
    /// Each node's own client.
    nodes: Mutex<Vec<Arc<Client>>>,
}

/// One credential's connections and batches. If a batch mixed credentials, one that is refused would fail it for all.
#[derive(Debug)]
struct Client {
    managers: Arc<Managers>,
    heartbeats: Batcher<Heartbeat, Result<Option<HeartbeatReply>, CallError>>,
    polls: Batcher<(NodeId, WatchCursor), Result<NewNodeSpec, CallError>>,
}

impl Client {
    fn has_credential_of(&self, other: &Self) -> bool {
        let both = self.managers.credential().zip(other.managers.credential());
        both.is_none_or(|(own, other)| own.latest().certificate() == other.latest().certificate())
    }
}

impl ServerLink {
    /// With no nodes.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { began: Instant::now(), nodes: Mutex::default() })
    }

    /// Adds a node, which has the credential of `own`, until its link is dropped.
    pub fn join(self: &Arc<Self>, own: Managers) -> NodeLink {
        let (heartbeats, polls) = (Batcher::serial(LINGER), Batcher::concurrent(LINGER));
        let own = Arc::new(Client { managers: Arc::new(own), heartbeats, polls });
        self.nodes().push(own.clone());
        NodeLink { server: self.clone(), own }
    }

    fn nodes(&self) -> MutexGuard<'_, Vec<Arc<Client>>> {
        self.nodes.lock().expect("nothing panics while it holds the nodes")
    }

    fn until_multiple_of(&self, period: Duration) -> Duration {
        period - Duration::from_nanos((self.began.elapsed().as_nanos() % period.as_nanos()) as u64)
    }
}

/// Gives `None` if the manager refuses the batch, which may be for the sake of another node in it.
fn call<Request, Reply>(
    batcher: &Batcher<Request, Result<Reply, CallError>>,
    request: Request,
    callers: usize,
    send: impl FnOnce(Vec<Request>) -> Result<Vec<Reply>, CallError>,
) -> Result<Option<Reply>, CallError> {
    let send = |requests: Vec<_>| match (requests.len(), send(requests)) {
        (_, Ok(replies)) => replies.into_iter().map(Ok).collect(),
        (count, Err(error)) => (0..count).map(|_| Err(error.clone())).collect(),
    };
    match batcher.call(request, callers, send) {
        Err(error @ CallError::Unreachable(_)) => Err(error),
        reply => Ok(reply.ok()),
    }
}

/// One node's way to the managers.
#[derive(Debug)]
pub struct NodeLink {
    server: Arc<ServerLink>,
    own: Arc<Client>,
}

impl NodeLink {
    /// For calls that are not batched.
    pub fn managers(&self) -> Arc<Managers> {
        self.shared_client().0.managers.clone()
    }

    /// The client of the first node that has this one's credential, and how many have it. That is nearly always the whole
    /// server, but a node keeps an old credential if the new one does not name it.
    fn shared_client(&self) -> (Arc<Client>, usize) {
        let nodes = self.server.nodes();
        let mut alike = nodes.iter().filter(|other| other.has_credential_of(&self.own));
        (alike.next().unwrap_or(&self.own).clone(), 1 + alike.count())
    }

    /// When a node that has no news should next report.
    pub fn until_next_heartbeat(&self) -> Duration {
        self.server.until_multiple_of(HEARTBEAT)
    }

    /// See [`Managers::heartbeat`].
    pub fn heartbeat(&self, beat: &Heartbeat) -> Result<HeartbeatReply, CallError> {
        let bytes = postcard::serialize_with_flavor(beat, Size::default()).expect("requests serialise");
        let (client, callers) = self.shared_client();
        let send = |beats: Vec<_>| client.managers.heartbeats(&beats);
        if bytes <= MAX_BATCHED_BYTES
            && let Some(Some(reply)) = call(&client.heartbeats, beat.clone(), callers, send)?
        {
            return Ok(reply);
        }
        client.managers.heartbeat(beat)
    }

    /// See [`Managers::node_spec`]. It also ends when another node of the server gets one.
    pub fn node_spec(&self, node: NodeId, seen: WatchCursor) -> Result<NewNodeSpec, CallError> {
        // All the server's polls end together, so a node that missed a batch is in the next.
        let wait = || self.server.until_multiple_of(LONG_POLL);
        let (client, callers) = self.shared_client();
        let send = |seen| client.managers.node_specs(&NodeSpecPoll { seen, wait: wait() });
        match call(&client.polls, (node, seen), callers, send)? {
            Some(reply) => Ok(reply),
            None => client.managers.node_spec(node, seen),
        }
    }
}

impl Drop for NodeLink {
    fn drop(&mut self) {
        self.server.nodes().retain(|node| !Arc::ptr_eq(node, &self.own));
    }
}
