//! A node's two threads that speak to the managers: one reports, and one waits for orders.
//!
//! Each report is asked of the event loop, so a loop that is stuck falls silent and is seen to be down.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parvol_manager::api::{HEARTBEAT, Heard, Heartbeat, Location, Tag};
use parvol_manager::remote::{CallError, Managers};
use parvol_types::control::{NodeReport, Orders, ReplicaReport};
use parvol_types::{Incarnation, NodeId};
use tracing::{info, warn};

use crate::mailbox::{self, Mailbox};

/// The least pause between two reports, in which changes gather.
const PAUSE: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(200);

/// What the event loop is asked.
pub enum Request {
    Obey(Box<Orders>),
    /// Answer with [`Control::deliver`].
    Report,
    Stop,
}

/// The event loop's end. It never blocks, and dropping it ends the reports.
pub struct Control {
    changed: SyncSender<()>,
    reports: SyncSender<NodeReport>,
}

struct Reporter {
    managers: Managers,
    location: Location,
    incarnation: Incarnation,
    mailbox: Mailbox<Request>,
    /// The replicas as last sent, and the version that they were sent under.
    sent: (Vec<ReplicaReport>, u64),
}

impl Control {
    pub fn start(
        managers: Managers,
        location: Location,
        incarnation: Incarnation,
        mailbox: Mailbox<Request>,
    ) -> Result<Self> {
        let ((changed, changes), (reports, delivered)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let reporter = Reporter { managers, location, incarnation, mailbox, sent: (Vec::new(), 0) };
        mailbox::spawn("report", move || reporter.run(&changes, &delivered))?;
        Ok(Self { changed, reports })
    }

    /// Says that the report has news.
    pub fn announce(&self) {
        self.changed.try_send(()).ok();
    }

    pub fn deliver(&self, report: NodeReport) {
        self.reports.try_send(report).ok();
    }
}

impl Reporter {
    fn run(mut self, changes: &Receiver<()>, delivered: &Receiver<NodeReport>) {
        let (mut following, mut trouble) = (false, None);
        while self.mailbox.send(Request::Report)
            && let Ok(report) = delivered.recv()
        {
            let id = report.node;
            let error = self.send(report).err();
            match (&trouble, &error) {
                (None, Some(error)) => warn!("serving on alone, since {error}"),
                (Some(CallError::Unreachable(_)), Some(error @ CallError::Rejected(_))) => warn!("{error}"),
                (Some(_), None) => info!("a manager hears this node again"),
                _ => {}
            }
            trouble = error;
            if trouble.is_some() {
                thread::sleep(RETRY);
                continue;
            }
            // Only now does the manager know this disk.
            if !following {
                let (managers, mailbox) = (self.managers.clone(), self.mailbox.clone());
                following = mailbox::spawn("orders", move || follow(&managers, id, &mailbox)).is_ok();
            }
            thread::sleep(PAUSE);
            if changes.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }

    /// Sends the replicas only if they have changed, or if the manager does not have them.
    fn send(&mut self, mut report: NodeReport) -> Result<(), CallError> {
        let replicas = std::mem::take(&mut report.replicas);
        let changed = replicas != self.sent.0;
        self.sent = (replicas, self.sent.1 + u64::from(changed));
        let (location, incarnation) = (self.location.clone(), self.incarnation);
        let mut beat = Heartbeat { location, incarnation, version: self.sent.1, complete: false, report };
        if changed || self.managers.heartbeat(&beat)? == Heard::Resend {
            beat.complete = true;
            beat.report.replicas.clone_from(&self.sent.0);
            self.managers.heartbeat(&beat)?;
        }
        Ok(())
    }
}

fn follow(managers: &Managers, id: NodeId, mailbox: &Mailbox<Request>) {
    let mut seen = Tag::default();
    loop {
        match managers.orders(id, seen) {
            Ok(None) => {}
            Ok(Some((tag, orders))) => {
                seen = tag;
                if !mailbox.send(Request::Obey(Box::new(orders))) {
                    return;
                }
            }
            Err(_) => thread::sleep(RETRY),
        }
    }
}
