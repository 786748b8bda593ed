//! A node's threads that speak to the managers: one reports, one waits for node specs, one asks about owners, and one
//! relays their handovers.
//!
//! Each report is asked of the event loop, so a loop that is stuck falls silent and is seen to be down.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parvol_api::remote::{CallError, Managers};
use parvol_api::reporter::Reporter;
use parvol_api::server_link::NodeLink;
use parvol_api::{Heartbeat, HeartbeatReply, WatchCursor};
use parvol_io::mailbox::{self, Mailbox};
use parvol_types::control::{Inventory, NodeReport, NodeSpec};
use parvol_types::set_back::Cookie;
use parvol_types::watermark::{Handover, OwnerGone, OwnerQuestion, in_batches};
use parvol_types::{Epoch, NodeId, VolumeId};
use tracing::{Span, info, warn};

/// The least pause between two reports, in which changes gather.
const PAUSE: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(200);
/// How long each manager may hold up a shutdown.
const LAST_TIMEOUT: Duration = Duration::from_secs(1);

/// What the event loop is asked.
pub enum Request {
    /// Drop the sender once the node has taken the node spec.
    Reconcile(Box<NodeSpec>, SyncSender<()>),
    /// Answer with [`Control::deliver`].
    Report,
    /// The same, for a scrape.
    Measure(SyncSender<NodeReport>),
    /// The manager's reply had this.
    Keep(Cookie),
    /// The manager has said this in answer to [`Control::ask`].
    OwnersGone(Vec<OwnerGone>),
    /// The same, to [`Control::relay`].
    Relayed(Vec<(VolumeId, Epoch)>),
    /// For a recovery of the metadata.
    Inventory(SyncSender<Inventory>),
    /// The manager knows another copy of this disk as the node. Stop at once.
    Replaced,
    /// The node is running at that address, so this process is a duplicate. Stop at once.
    Duplicate(SocketAddr),
}

/// The event loop's end. It never blocks, and dropping it ends the reports.
pub struct Control {
    changed: SyncSender<()>,
    reports: SyncSender<NodeReport>,
    questions: Sender<(NodeId, Vec<OwnerQuestion>)>,
    handovers: Sender<Vec<(VolumeId, Handover)>>,
}

impl Control {
    pub fn start(
        node: NodeId,
        link: Arc<NodeLink>,
        reporter: Reporter,
        mailbox: Mailbox<Request>,
    ) -> Result<Self> {
        let ((changed, changes), (reports, delivered)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let ((questions, asked), callee, told) = (mpsc::channel(), link.clone(), mailbox.clone());
        spawn("owners", move || ask_about_owners(&callee, &asked, &told))?;
        let ((handovers, held), callee, told) = (mpsc::channel(), link.clone(), mailbox.clone());
        spawn("relay", move || relay(node, &callee, &held, &told))?;
        spawn("report", move || report(&link, reporter, &mailbox, &changes, &delivered))?;
        Ok(Self { changed, reports, questions, handovers })
    }

    /// Says that the report has news.
    pub fn announce(&self) {
        self.changed.try_send(()).ok();
    }

    /// Goes with each report, so a question that gets no answer is asked again.
    pub fn ask(&self, node: NodeId, questions: Vec<OwnerQuestion>) {
        if !questions.is_empty() {
            self.questions.send((node, questions)).ok();
        }
    }

    /// Unless there are none, it is answered once a manager has had them all.
    pub fn relay(&self, handovers: Vec<(VolumeId, Handover)>) {
        if !handovers.is_empty() {
            self.handovers.send(handovers).ok();
        }
    }

    pub fn deliver(&self, report: NodeReport) {
        self.reports.try_send(report).ok();
    }
}

/// Its lines in the log name the same node as this thread's.
fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let span = Span::current();
    mailbox::spawn(name, move || span.in_scope(work))
}

/// Sends a report as a heartbeat, in full if the manager asks for that.
pub fn send(
    call: impl Fn(&Heartbeat) -> Result<HeartbeatReply, CallError>,
    reporter: &mut Reporter,
    report: NodeReport,
) -> Result<HeartbeatReply, CallError> {
    let beat = reporter.next(report);
    match call(&beat)? {
        HeartbeatReply::Resend => call(&reporter.complete(beat)),
        heard => Ok(heard),
    }
}

/// Tells the managers that the node has stopped, so that they need not wait to find out. Nothing depends on it.
pub fn send_last(managers: &Managers, mut reporter: Reporter, report: NodeReport) {
    let beat = Heartbeat { is_last: true, ..reporter.next(report) };
    managers.with_timeout(LAST_TIMEOUT).heartbeat(&reporter.complete(beat)).ok();
}

/// Why a node that is told to wait does.
pub fn may_be_running(address: SocketAddr) -> String {
    format!("this node may still be running at {address}")
}

fn report(
    link: &Arc<NodeLink>,
    mut reporter: Reporter,
    mailbox: &Mailbox<Request>,
    changes: &Receiver<()>,
    delivered: &Receiver<NodeReport>,
) {
    let (mut following, mut trouble) = (None::<SyncSender<()>>, None);
    while mailbox.send(Request::Report)
        && let Ok(report) = delivered.recv()
    {
        let id = report.node;
        let error = match send(|beat| link.heartbeat(beat), &mut reporter, report) {
            Ok(HeartbeatReply::Current(Some(cookie))) => {
                mailbox.send(Request::Keep(cookie));
                None
            }
            Ok(HeartbeatReply::Superseded) => {
                mailbox.send(Request::Replaced);
                return;
            }
            Ok(HeartbeatReply::Duplicate(address)) => {
                mailbox.send(Request::Duplicate(address));
                return;
            }
            Ok(HeartbeatReply::Wait(address)) => Some(CallError::TooEarly(may_be_running(address))),
            Ok(HeartbeatReply::SendInventory) => mailbox
                .ask(Request::Inventory)
                .and_then(|inventory| link.managers().send_inventory(reporter.location(), &inventory).err()),
            heard => heard.err(),
        };
        match (&trouble, &error) {
            (None, Some(error)) => warn!("serving on alone, since {error}"),
            (Some(CallError::Unreachable(_)), Some(error @ CallError::Rejected(..))) => warn!("{error}"),
            (Some(_), None) => info!("a manager hears this node again"),
            _ => {}
        }
        trouble = error;
        if trouble.is_some() {
            thread::sleep(RETRY);
            continue;
        }
        // Only now does the manager know this disk.
        if let Some(heard) = &following {
            heard.try_send(()).ok();
        } else {
            let (link, mailbox, (heard, hearings)) = (link.clone(), mailbox.clone(), mpsc::sync_channel(1));
            let spawned = spawn("node spec", move || follow(&link, id, &mailbox, &hearings));
            following = spawned.is_ok().then_some(heard);
        }
        thread::sleep(PAUSE);
        if changes.recv_timeout(link.until_next_heartbeat()) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// An answer waits for the metadata, which must not hold up a report.
fn ask_about_owners(
    link: &NodeLink,
    asked: &Receiver<(NodeId, Vec<OwnerQuestion>)>,
    mailbox: &Mailbox<Request>,
) {
    while let Ok(oldest) = asked.recv() {
        let (node, questions) = asked.try_iter().last().unwrap_or(oldest);
        for batch in in_batches(questions) {
            let Ok(answers) = link.managers().ask_about_owners(node, &batch) else { break };
            mailbox.send(Request::OwnersGone(answers));
        }
    }
}

fn relay(
    node: NodeId,
    link: &NodeLink,
    held: &Receiver<Vec<(VolumeId, Handover)>>,
    mailbox: &Mailbox<Request>,
) {
    while let Ok(handovers) = held.recv() {
        let latest = loop {
            match link.managers().relay_handovers(node, &handovers) {
                Err(CallError::Unreachable(_) | CallError::TooEarly(_)) => {}
                answer => break answer.unwrap_or_default(),
            }
            // Nothing else is sent before the answer.
            if held.recv_timeout(RETRY) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        };
        mailbox.send(Request::Relayed(latest));
    }
}

/// `hearings` tells of each report that a manager has taken. A new manager is then asked at once, since
/// only its node spec lets this node notice if the metadata is later set back (C16).
fn follow(link: &NodeLink, id: NodeId, mailbox: &Mailbox<Request>, hearings: &Receiver<()>) {
    let mut seen = WatchCursor::default();
    loop {
        match link.node_spec(id, seen) {
            Ok(None) if hearings.try_recv() == Err(TryRecvError::Disconnected) => return,
            Ok(None) => {}
            Ok(Some((tag, node_spec))) => {
                seen = tag;
                let (pending, taken) = mpsc::sync_channel(0);
                if !mailbox.send(Request::Reconcile(Box::new(node_spec), pending)) {
                    return;
                }
                // Changes gather at the manager meanwhile, so node specs come no faster than the disk saves them.
                taken.recv().ok();
            }
            Err(_) if hearings.recv_timeout(RETRY) == Err(RecvTimeoutError::Disconnected) => return,
            Err(_) => {}
        }
    }
}
