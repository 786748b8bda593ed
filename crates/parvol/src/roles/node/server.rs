//! A server's main thread, which starts and stops a thread for each disk and never touches a disk itself.
//!
//! A node that fails stays down until a reload. The process ends with its last node, and in the same way, so a
//! server of one disk leaves every decision to its service manager. But a reload never ends the process: if a node that it starts
//! fails before it has served, the server waits for the next reload.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parvol_io::mailbox;
use parvol_tls::Credential;
use parvol_types::NodeId;
use signal_hook::consts::SIGHUP;
use tracing::{error, error_span, info, warn};

use super::control::Request;
use super::handle::{self, NodeHandle, STOP_TIMEOUT};
use super::plan::{NodePlan, Shared};
use super::preflight::{self, CheckGuard};
use super::retirement::RetiredDisks;
use crate::cli::Global;
use crate::config::ServerConfig;
use crate::process::{self, PidFile};
use crate::roles::metrics;
use crate::{log, output, security};

/// A node that crashes twice within this long is not restarted again.
const CRASH_LOOP: Duration = Duration::from_secs(60);

type RunNode = fn(&NodeHandle, Receiver<Request>) -> Result<()>;

enum Event {
    Stop,
    Reload,
    Measure(SyncSender<BTreeMap<NodeId, Option<Arc<NodeHandle>>>>),
    /// The node's `data` now leads to another disk.
    Swapped(Arc<NodeHandle>, CheckGuard),
    Ended(Arc<NodeHandle>, Outcome),
}

enum Outcome {
    Stopped,
    Failed(anyhow::Error),
    Panicked,
}

pub fn run(global: &Global, replace: bool, retired_dir: Option<&Path>) -> Result<()> {
    let mut signals = process::stop_signals(global.supervised)?;
    signals.add_signal(SIGHUP)?;
    let (config, base) = global.load::<ServerConfig>()?;
    let shared = Shared::new(&config, RetiredDisks::new(retired_dir, base));
    let mut plans = NodePlan::all(global, &shared, &config, base)?;
    plans.iter_mut().for_each(|plan| plan.replace = replace);
    let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;

    let mut server = Server::new(super::run_node);
    let events = server.sender.clone();
    mailbox::spawn("signals", move || {
        for signal in signals.forever() {
            events.send(if signal == SIGHUP { Event::Reload } else { Event::Stop }).ok();
        }
    })?;
    if let Some(address) = config.metrics {
        let events = server.sender.clone();
        let credential = plans[0].credential.as_ref().map(Credential::acting_as_server);
        security::watch(credential.as_ref())?;
        metrics::export(global, address, metrics::IfTaken::Wait, credential.as_ref(), move || {
            let (reply, nodes) = mpsc::sync_channel(1);
            events.send(Event::Measure(reply)).ok()?;
            nodes.recv().ok().map(handle::measure)
        })?;
    }
    server.reconcile(plans);
    match server.supervise(|| reload(global, &shared)) {
        Outcome::Stopped => Ok(()),
        Outcome::Failed(error) => Err(error),
        Outcome::Panicked => {
            log::finish();
            std::process::abort()
        }
    }
}

/// What the log says before the reason, when a node fails and its server goes on.
pub fn has_ended(id: NodeId) -> String {
    format!("node {id} has ended, and stays down until its server is reloaded: ")
}

fn reload(global: &Global, shared: &Arc<Shared>) -> Result<Vec<NodePlan>> {
    let (config, base) = global.load::<ServerConfig>()?;
    let plans = NodePlan::all(global, shared, &config, base)?;
    if config.fixed_keys() != shared.config {
        warn!("a reload changes only the disks; the other changes to the configuration wait for a restart");
    }
    Ok(plans)
}

struct Server {
    run_node: RunNode,
    /// The nodes of the configuration. There are none once the server is stopping.
    wanted: BTreeMap<NodeId, NodePlan>,
    /// Those to start as soon as nothing blocks them.
    due: BTreeSet<NodeId>,
    running: BTreeMap<NodeId, Arc<NodeHandle>>,
    crashed_at: BTreeMap<NodeId, Instant>,
    /// The nodes that a reload has started or will start, until they end after having served.
    reloaded: BTreeSet<NodeId>,
    /// How the process will end.
    outcome: Outcome,
    sender: Sender<Event>,
    events: Receiver<Event>,
}

impl Server {
    fn new(run_node: RunNode) -> Self {
        let ((sender, events), (wanted, due, running, crashed_at, reloaded)) =
            (mpsc::channel(), Default::default());
        Self {
            run_node,
            wanted,
            due,
            running,
            crashed_at,
            reloaded,
            outcome: Outcome::Stopped,
            sender,
            events,
        }
    }

    /// Returns once no node runs or waits for another reload.
    fn supervise(mut self, reload: impl Fn() -> Result<Vec<NodePlan>>) -> Outcome {
        while self.step(&reload) {}
        self.outcome
    }

    /// Waits for one event and acts on it. Gives whether there can be another.
    fn step(&mut self, reload: impl Fn() -> Result<Vec<NodePlan>>) -> bool {
        self.abandon_overdue();
        self.start_due();
        if self.running.is_empty() && self.reloaded.is_empty() {
            return false;
        }
        let timeout = self.running.values().filter_map(|node| node.time_left()).min();
        match self.events.recv_timeout(timeout.unwrap_or(Duration::MAX)) {
            Ok(Event::Stop) => self.reconcile(Vec::new()),
            Ok(Event::Reload) if !self.wanted.is_empty() => {
                match reload().and_then(|plans| self.check(plans)) {
                    Ok(plans) => {
                        self.reconcile(plans);
                        self.reloaded.extend(&self.due);
                    }
                    Err(error) => error!("nothing was reloaded: {error:#}"),
                }
            }
            Ok(Event::Measure(reply)) => {
                reply.send(self.wanted.keys().map(|id| (*id, self.running.get(id).cloned())).collect()).ok();
            }
            Ok(Event::Swapped(node, _guard)) if self.is_current(&node) && !node.is_stopping() => {
                node.stop();
                self.due.insert(node.plan.disk.id);
                self.reloaded.insert(node.plan.disk.id);
            }
            Ok(Event::Ended(node, outcome)) if self.is_current(&node) => {
                let id = node.plan.disk.id;
                self.running.remove(&id);
                if node.has_served() && !self.due.contains(&id) {
                    self.reloaded.remove(&id);
                }
                self.on_ended(id, outcome);
            }
            _ => {}
        }
        true
    }

    fn check(&self, plans: Vec<NodePlan>) -> Result<Vec<NodePlan>> {
        preflight::check(&plans, &Vec::from_iter(self.running.values().cloned()))?;
        info!("reloaded: this server runs node {}", output::list(plans.iter().map(|plan| plan.disk.id)));
        Ok(plans)
    }

    /// Makes these the nodes that run. One that already runs on the same disk with the same keys is left alone.
    fn reconcile(&mut self, plans: Vec<NodePlan>) {
        self.wanted = plans.into_iter().map(|plan| (plan.disk.id, plan)).collect();
        self.due = self.wanted.keys().copied().collect();
        self.reloaded.retain(|id| self.wanted.contains_key(id));
        for (id, node) in &self.running {
            if self.wanted.get(id).is_none_or(|plan| plan.disk != node.plan.disk) {
                node.stop();
            } else if !node.is_stopping() {
                self.due.remove(id);
                let (node, events) = (node.clone(), self.sender.clone());
                let (plan, running) =
                    (self.wanted[id].clone(), Vec::from_iter(self.running.values().cloned()));
                let check = move || match preflight::check_swapped(&node, &plan, &running) {
                    Ok(Some(guard)) => _ = events.send(Event::Swapped(node, guard)),
                    Ok(None) => {}
                    Err(error) => error!("node {} stays on its old disk: {error:#}", plan.disk.id),
                };
                mailbox::spawn("check disk", check)
                    .unwrap_or_else(|error| warn!("cannot check whether node {id} has a new disk: {error}"));
            }
        }
    }

    fn is_current(&self, node: &Arc<NodeHandle>) -> bool {
        self.running.get(&node.plan.disk.id).is_some_and(|current| Arc::ptr_eq(current, node))
    }

    /// Such a thread keeps its store locked for as long as it lasts, so no successor can write beside it.
    fn abandon_overdue(&mut self) {
        self.running.retain(|id, node| {
            let is_overdue = node.is_overdue();
            if is_overdue {
                let data = node.plan.disk.data.display();
                warn!("node {id} has not stopped within {STOP_TIMEOUT:?}, so {data} is left behind as hung");
            }
            !is_overdue
        });
    }

    fn start_due(&mut self) {
        while let Some(&id) = self.due.iter().find(|id| !self.is_blocked(id)) {
            self.due.remove(&id);
            if let Err(error) = self.start(id).context("cannot start the node's thread") {
                self.on_ended(id, Outcome::Failed(error));
            }
        }
    }

    /// Whether a node that is still stopping has this one's id, port or disk.
    fn is_blocked(&self, id: &NodeId) -> bool {
        let Some(plan) = self.wanted.get(id) else { return false };
        self.running.values().any(|node| node.plan.disk.conflict(&plan.disk).is_some())
    }

    fn start(&mut self, id: NodeId) -> Result<()> {
        let Some(plan) = self.wanted.get_mut(&id) else { return Ok(()) };
        let (node, requests) = NodeHandle::new(plan.clone())?;
        plan.replace = false;
        let (handle, run_node, events) = (node.clone(), self.run_node, self.sender.clone());
        mailbox::spawn(&format!("node {id}"), move || {
            let _span = error_span!("node", %id).entered();
            let outcome = match process::contain_panic(|| run_node(&handle, requests)) {
                Some(Ok(())) => Outcome::Stopped,
                Some(Err(error)) => Outcome::Failed(error),
                None => Outcome::Panicked,
            };
            events.send(Event::Ended(handle, outcome)).ok();
        })?;
        self.running.insert(id, node);
        Ok(())
    }

    fn on_ended(&mut self, id: NodeId, outcome: Outcome) {
        let is_last = self.running.is_empty() && self.due.is_empty() && self.reloaded.is_empty();
        match outcome {
            Outcome::Stopped => {}
            _ if (is_last || self.wanted.is_empty()) && matches!(self.outcome, Outcome::Stopped) => {
                self.outcome = outcome;
            }
            Outcome::Failed(error) if self.due.contains(&id) || !self.wanted.contains_key(&id) => {
                warn!("node {id} did not stop cleanly: {error:#}");
            }
            Outcome::Failed(error) => error!("{}{error:#}", has_ended(id)),
            Outcome::Panicked => {
                if self.crashed_at.insert(id, Instant::now()).is_some_and(|last| last.elapsed() < CRASH_LOOP)
                {
                    error!("{}it has crashed twice within {CRASH_LOOP:?}", has_ended(id));
                } else {
                    error!("node {id} has crashed, and is started again");
                    self.due.insert(id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
