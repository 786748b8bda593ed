//! The control plane: the manager's own decisions, with a list for a metadata store and late
//! deliveries for HTTP.

use parvol_manager::api::{Attach, Attachment, Create, Farewell, HEARTBEAT, Heard, Heartbeat, Owner};
use parvol_manager::cluster::{Change, Cluster, Policy, Rejection, Topic};
use parvol_node::CleanMark;
use parvol_types::{ClusterId, NodeId, Time, VolumeId};
use rand::Rng as _;

use crate::Rng;
use crate::gateway::Gateway;
use crate::machine::Machine;
use crate::recorder::{act_as, count};

pub(crate) const CLUSTER: ClusterId = ClusterId(7);

pub(crate) struct Control {
    policy: Policy,
    stored: Vec<Vec<Change>>,
    /// Absent while the manager is down.
    pub cluster: Option<Cluster>,
    tenure: u64,
    balanced_at: Option<u64>,
}

impl Control {
    pub fn new(policy: Policy) -> Self {
        let cluster = Some(Cluster::new(CLUSTER, policy, Time::default()));
        Self { policy, stored: Vec::new(), cluster, tenure: 1, balanced_at: None }
    }

    /// Starts a manager that knows only what was stored.
    pub fn restart(&mut self, now: Time) {
        if self.cluster.is_none() {
            let mut cluster = Cluster::new(CLUSTER, self.policy, now);
            (1..).zip(&self.stored).for_each(|(revision, changes)| cluster.apply(revision, changes.clone()));
            (self.cluster, self.tenure, self.balanced_at) = (Some(cluster), self.tenure + 1, None);
        }
    }

    /// Makes a decision and stores it, unless it is rejected or the manager is down.
    pub fn decide(
        &mut self,
        decide: impl FnOnce(&Cluster) -> Result<Vec<Change>, Rejection>,
    ) -> Option<&mut Cluster> {
        let cluster = self.cluster.as_mut()?;
        let changes = decide(cluster).ok()?;
        if !changes.is_empty() {
            act_as("manager", 1);
            tracing::trace!(?changes, "decided");
            self.stored.push(changes.clone());
            cluster.apply(self.stored.len() as u64, changes);
        }
        Some(cluster)
    }

    /// Volumes are named by their numbers, which the manager hands out in order.
    pub fn create(&mut self, now: Time, volume: VolumeId, chunks: u64, chunk_bytes: u64) -> Option<()> {
        let request = Create {
            name: volume.to_string(),
            size: chunks * chunk_bytes,
            chunk_size: chunk_bytes,
            token: 0,
        };
        let cluster = self.decide(|cluster| cluster.create(now, &request))?;
        assert_eq!(cluster.lookup(&request.name), Ok(volume));
        Some(())
    }

    pub fn attach(&mut self, now: Time, volume: VolumeId) -> Option<Attachment> {
        let request =
            Attach { owner: Owner { name: "gateway".into(), token: self.stored.len() as u64 }, force: true };
        self.decide(|cluster| cluster.attach(&volume.to_string(), &request))?.attachment(now, volume).ok()
    }

    pub fn attachment(&self, now: Time, volume: VolumeId) -> Option<Attachment> {
        self.cluster.as_ref()?.attachment(now, volume).ok()
    }

    /// Returns whether the manager took the mark.
    pub fn keep_farewell(&mut self, node: NodeId, farewell: Farewell) -> bool {
        self.decide(|cluster| cluster.keep_farewell(node, farewell)).is_some()
    }

    pub fn take_farewell(&mut self, node: NodeId) -> Option<CleanMark> {
        let (changes, farewell) = self.cluster.as_ref()?.take_farewell(node);
        self.decide(|_| Ok(changes));
        Some(CleanMark(farewell?.mark.try_into().ok()?))
    }

    /// One round of reports, planning, orders and layouts. Anyone may be left out of it.
    pub fn tick(&mut self, now: Time, machines: &mut [Machine], gateways: &mut [Gateway], rng: &mut Rng) {
        for machine in machines.iter_mut().filter(|machine| !machine.is_isolated && rng.random_ratio(3, 4)) {
            self.visit(now, machine);
        }
        self.plan(now);
        for topic in self.cluster.as_mut().map(Cluster::take_news).unwrap_or_default() {
            if let Topic::Orders(node) = topic
                && let Some(running) = &mut machines[node.0 as usize - 1].running
            {
                running.wants_orders = true;
            }
        }
        for gateway in
            gateways.iter_mut().filter(|gateway| !gateway.process.is_paused && rng.random_ratio(1, 4))
        {
            if let Some(attachment) = self.attachment(now, gateway.id) {
                gateway.follow(attachment);
            }
        }
    }

    fn visit(&mut self, now: Time, machine: &mut Machine) {
        let Some(running) = machine.running.as_mut().filter(|running| !running.process.is_paused) else {
            return;
        };
        act_as("node", machine.id.0.into());
        if let Some(orders) = running.orders.take() {
            running.node.obey(orders).ok();
            running.process.wake();
        }
        let version = running.node.report_version();
        if running.reported.is_none_or(|(reported, at)| reported != version || now - at >= HEARTBEAT) {
            let beat = running.reporter.next(running.node.report());
            count("reports of a full disk", beat.report.full.into());
            let heard = match self.hear(now, beat.clone()) {
                Some(Heard::Resend) => self.hear(now, running.reporter.complete(beat)),
                heard => heard,
            };
            let is_refused = matches!(heard, Some(Heard::Superseded | Heard::Duplicate(_)));
            assert!(!is_refused, "node {} has one witness, so it cannot return to a trust id", machine.id);
            running.reported = heard.map(|_| (version, now));
        }
        if let Some(cluster) =
            self.cluster.as_ref().filter(|_| running.wants_orders && running.reported.is_some())
        {
            let since = if running.ordered.0 == self.tenure { running.ordered.1 } else { 0 };
            (running.orders, running.wants_orders) = (cluster.orders(machine.id, since), false);
            running.ordered =
                (self.tenure, running.orders.as_ref().map_or(0, |orders| orders.version.revision));
        }
    }

    fn hear(&mut self, now: Time, beat: Heartbeat) -> Option<Heard> {
        self.decide(|cluster| cluster.admit(now, &beat)).map(|cluster| cluster.hear(now, beat))
    }

    fn plan(&mut self, now: Time) {
        let Some(cluster) = self.cluster.as_ref().filter(|cluster| !cluster.is_warming_up(now)) else {
            return;
        };
        let mut changes = cluster.repair(now);
        count("steps of repair", changes.len() as u64);
        if changes.is_empty() && self.balanced_at.replace(cluster.stirs()) != Some(cluster.stirs()) {
            changes = cluster.balance(now);
            count("steps of balancing", changes.len() as u64);
        }
        self.decide(|_| Ok(changes));
    }
}
