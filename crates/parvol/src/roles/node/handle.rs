//! What a server shares with the thread of one node. That thread may hang in its disk at any time, so nothing
//! here waits for it without a limit.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_io::Waker;
use parvol_io::mailbox::Mailbox;
use parvol_manager::metrics::{NodeFigures, Page};
use parvol_types::NodeId;

use super::control::Request;
use super::disk::Backing;
use super::plan::NodePlan;

/// How long a node has to stop before the server goes on without it.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const MEASURE_TIMEOUT: Duration = Duration::from_secs(2);

/// One run of one node.
pub struct NodeHandle {
    pub plan: NodePlan,
    mailbox: Mailbox<Request>,
    waker: Waker,
    /// What `data` led to when the node began to open it, and the store that it then opened.
    place: OnceLock<Option<Backing>>,
    backing: OnceLock<Backing>,
    has_served: OnceLock<()>,
    stop_by: OnceLock<Instant>,
}

impl NodeHandle {
    pub fn new(plan: NodePlan) -> Result<(Arc<Self>, Receiver<Request>)> {
        let waker = Waker::new()?;
        let (mailbox, requests) = Mailbox::with_waker(waker.clone());
        let (place, backing, has_served, stop_by) = Default::default();
        Ok((Arc::new(Self { plan, mailbox, waker, place, backing, has_served, stop_by }), requests))
    }

    pub fn mailbox(&self) -> Mailbox<Request> {
        self.mailbox.clone()
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn note_opening(&self) {
        self.place.set(Backing::place_of(&self.plan.disk.data)).ok();
    }

    pub fn note_opened(&self, backing: Backing) {
        self.backing.set(backing).ok();
    }

    pub fn note_serving(&self) {
        self.has_served.set(()).ok();
    }

    pub fn has_served(&self) -> bool {
        self.has_served.get().is_some()
    }

    /// Whether its `data` has been seen to exist.
    pub fn has_found_data(&self) -> bool {
        self.backing.get().is_some() || self.place.get().is_some_and(Option::is_some)
    }

    pub fn has_open(&self, backing: Backing) -> bool {
        self.backing.get() == Some(&backing)
    }

    /// Whether `data` no longer leads to the store that the node has open, or is opening. On a hung disk this may never
    /// return.
    pub fn is_swapped(&self) -> bool {
        let place = Backing::place_of(&self.plan.disk.data);
        if self.place.get().is_none() {
            std::thread::sleep(STOP_TIMEOUT);
        }
        match (self.backing.get(), self.place.get()) {
            (Some(opened), _) => Some(*opened) != Backing::of(&self.plan.disk.data),
            (None, Some(opening)) => opening.is_some() && *opening != place,
            // The node hangs in a lookup that has just worked here.
            (None, None) => true,
        }
    }

    pub fn stop(&self) {
        self.stop_by.set(Instant::now() + STOP_TIMEOUT).ok();
        self.waker.wake();
    }

    pub fn is_stopping(&self) -> bool {
        self.stop_by.get().is_some()
    }

    /// How much longer it may take to stop, if it has been asked to.
    pub fn time_left(&self) -> Option<Duration> {
        self.stop_by.get().map(|stop_by| stop_by.saturating_duration_since(Instant::now()))
    }

    /// Whether it has taken too long to stop. Another disk may then have its id, so it must not report again.
    pub fn is_overdue(&self) -> bool {
        self.time_left() == Some(Duration::ZERO)
    }
}

/// The metrics of a server's nodes, of which those without a handle are not running.
pub fn measure(nodes: BTreeMap<NodeId, Option<Arc<NodeHandle>>>) -> Page {
    let (reply, replies) = mpsc::sync_channel(nodes.len());
    nodes.values().flatten().for_each(|node| node.mailbox.try_send(Request::Measure(reply.clone())));
    drop(reply);
    let deadline = Instant::now() + MEASURE_TIMEOUT;
    let next = || replies.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
    let reports: BTreeMap<_, _> = std::iter::from_fn(next).map(|report| (report.node, report)).collect();
    Page {
        nodes: reports.values().map(|report| NodeFigures::new(report, &report.replicas)).collect(),
        running: nodes.keys().map(|id| (id.to_string(), reports.contains_key(id))).collect(),
        ..Page::default()
    }
}
