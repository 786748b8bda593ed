//! `parvol node`, apart from running one.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{AdminState, ErrorCode, HEARTBEAT, NodeState, NodeView, Reserve};
use parvol_types::NodeId;
use serde_json::json;

use super::{Admin, status};
use crate::cli::{Evacuation, Nodes, ReserveCommand};
use crate::output::{list, one_or_list, report, table, word};
use crate::size::Size;

/// After this long without progress, the cluster's problems are shown.
const STUCK: Duration = Duration::from_secs(15);
/// They outlast a node's wait for its peers and the managers after a start.
const TRUST_TRIES: u32 = 6;

/// A node's state, and whether it is short of space, slow or not durable.
pub fn state(node: &NodeView) -> String {
    let space = match (node.full, node.nearly_full) {
        (true, _) => ", full",
        (false, true) => ", nearly full",
        (false, false) => "",
    };
    let volatile = if node.volatile { ", in memory" } else { "" };
    word(node.state)
        + space
        + if node.reserve == Reserve::Released { ", reserve released" } else { "" }
        + if node.slow { ", slow" } else { "" }
        + if node.maintenance_seconds.is_some() { ", in maintenance" } else { "" }
        + volatile
}

/// The disks of each server follow its first.
fn by_host(nodes: &[NodeView]) -> Vec<&NodeView> {
    let mut first_ids = BTreeMap::new();
    nodes.iter().for_each(|node| _ = first_ids.entry(&node.location.host).or_insert(node.id));
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|node| first_ids[&node.location.host]);
    nodes
}

type TrustCall = fn(&Managers, NodeId) -> Result<(), CallError>;

impl Admin {
    pub fn list_nodes(&self) -> Result<()> {
        report(self.json, &self.managers.nodes()?, |nodes| {
            let rows = by_host(nodes).into_iter().map(|node| {
                [
                    node.id.to_string(),
                    state(node),
                    node.location.address.to_string(),
                    node.location.host.clone(),
                    list(&node.location.rack),
                    node.replicas.to_string(),
                    node.leaders.to_string(),
                    Size(node.used_bytes).roughly(),
                    Size(node.capacity_bytes).roughly(),
                    node.waiver.map_or("safe".into(), |waiver| format!("waived ({waiver})")),
                ]
            });
            table(
                ["ID", "STATE", "ADDRESS", "HOST", "RACK", "REPLICAS", "LEADERS", "USED", "CAPACITY", "MODE"],
                rows,
            )
        })
    }

    pub fn drain(&self, evacuation: &Evacuation) -> Result<()> {
        self.evacuate(evacuation, AdminState::Drain, "is drained, and can be stopped")
    }

    pub fn remove(&self, evacuation: &Evacuation) -> Result<()> {
        self.evacuate(evacuation, AdminState::Leave, "is removed")
    }

    pub fn resume(&self, nodes: &Nodes) -> Result<()> {
        let ids = self.set_admin_states(nodes, AdminState::Serve)?;
        let reports = one_or_list(ids.iter().map(|id| json!({ "id": id })).collect());
        report(self.json, &reports, |_| format!("Node {} may hold replicas again.", list(&ids)))
    }

    pub fn set_reserves(&self, command: &ReserveCommand) -> Result<()> {
        let (reserve, ids) = match command {
            ReserveCommand::Release { ids } => (Reserve::Released, ids),
            ReserveCommand::Hold { ids } => (Reserve::Held, ids),
        };
        let mut ids: Vec<_> = ids.iter().copied().map(NodeId).collect();
        if ids.is_empty() {
            ids.extend(self.managers.nodes()?.iter().map(|node| node.id));
        }
        ids.iter().try_for_each(|&id| self.managers.set_reserve(id, reserve))?;
        let nodes = self.managers.nodes()?.into_iter();
        let released: Vec<_> =
            nodes.filter(|node| node.reserve == Reserve::Released).map(|node| node.id).collect();
        report(self.json, &json!({ "released": released }), |_| match (&released[..], reserve) {
            ([], Reserve::Held) => "Every node holds its reserve.".into(),
            ([], Reserve::Released) => {
                "Nothing was released: only a node that is over 85% full needs its reserve.".into()
            }
            _ => {
                format!("Writes may use the reserve of node {}, until it is under 85% full.", list(&released))
            }
        })
    }

    pub fn discard_lost_writes(&self, id: u32) -> Result<()> {
        self.managers.discard_lost_writes(NodeId(id))?;
        report(self.json, &json!({ "node": id }), |_| {
            format!("Node {id} gives up any lost writes that it has kept.")
        })
    }

    pub fn trust(&self, ids: &[u32], word: TrustCall) -> Result<()> {
        ids.iter().try_for_each(|&id| self.trust_node(NodeId(id), word))?;
        report(self.json, &json!({ "trusted": ids }), |_| {
            format!("Vouched for the disk of node {}.", list(ids))
        })
    }

    /// The word is for one run of the node. One that has just started begins another as soon as it reaches a peer.
    fn trust_node(&self, id: NodeId, word: TrustCall) -> Result<(), CallError> {
        for _ in 1..TRUST_TRIES {
            match word(&self.managers, id) {
                Err(CallError::Changed(_) | CallError::Rejected(_, ErrorCode::NotYet)) => {
                    thread::sleep(HEARTBEAT / 2)
                }
                answer => return answer,
            }
        }
        word(&self.managers, id)
    }

    /// Trusts no more nodes than the waiting chunks need, since each may be a mistake.
    pub fn trust_without(&self, absent: &[u32], word: TrustCall) -> Result<()> {
        absent.iter().try_for_each(|&id| self.managers.node(NodeId(id)).map(drop))?;
        let waiting = self.managers.status()?.waiting.into_iter().filter(|it| absent.contains(&it.node.0));
        let untrusted: BTreeSet<_> = waiting.flat_map(|it| it.untrusted).map(|node| node.0).collect();
        ensure!(
            !untrusted.is_empty(),
            "no chunk waits for node {} that trust would help, so no node was trusted; see `parvol status`",
            list(absent)
        );
        self.trust(&Vec::from_iter(untrusted), word)
    }

    fn evacuate(&self, evacuation: &Evacuation, admin_state: AdminState, done: &str) -> Result<()> {
        let ids = self.set_admin_states(&evacuation.nodes, admin_state)?;
        if !evacuation.no_wait {
            self.watch_them_empty(&ids)?;
        }
        let (mut reports, mut sentences) = (Vec::new(), Vec::new());
        for id in ids {
            let left = self.replicas_left(id)?;
            reports.push(json!({ "id": id, "replicas": left }));
            sentences.push(match left {
                0 => format!("Node {id} {done}."),
                _ => {
                    format!("Node {id} has {left} replicas to hand over; `parvol status` shows the progress.")
                }
            });
        }
        report(self.json, &one_or_list(reports), |_| sentences.join("\n"))
    }

    /// If one node is refused, those before it are set back, so that no server is left half drained.
    fn set_admin_states(&self, nodes: &Nodes, admin_state: AdminState) -> Result<Vec<NodeId>> {
        let nodes = self.select(nodes)?;
        for (at, node) in nodes.iter().enumerate() {
            let Err(refusal) = self.managers.set_admin_state(node.id, admin_state) else { continue };
            for NodeView { id, state, .. } in &nodes[..at] {
                let before = match state {
                    NodeState::Draining | NodeState::Drained => AdminState::Drain,
                    NodeState::Removing | NodeState::Removed => AdminState::Leave,
                    NodeState::Up | NodeState::Down | NodeState::Unknown | NodeState::Failing => {
                        AdminState::Serve
                    }
                };
                let undone = self.managers.set_admin_state(*id, before);
                undone.context("only some of the nodes were changed, which `parvol node list` shows")?;
            }
            return Err(refusal.into());
        }
        Ok(nodes.iter().map(|node| node.id).collect())
    }

    pub(super) fn select(&self, nodes: &Nodes) -> Result<Vec<NodeView>> {
        let Some(host) = &nodes.host else {
            let ids = BTreeSet::from_iter(&nodes.ids).into_iter();
            return ids.map(|&id| Ok(self.managers.node(NodeId(id))?)).collect();
        };
        let mut found = self.managers.nodes()?;
        found.retain(|node| node.location.host == *host);
        ensure!(
            !found.is_empty(),
            ErrorCode::NotFound
                .because(format!("no node has the host {host:?}; `parvol node list` shows those that exist"))
        );
        Ok(found)
    }

    fn watch_them_empty(&self, ids: &[NodeId]) -> Result<()> {
        let all_left = || ids.iter().map(|&id| self.replicas_left(id)).sum::<Result<usize>>();
        let total = all_left()?;
        let bar = status::repair_bar()?;
        bar.set_length(total as u64);
        let (mut left, mut progressed) = (total, Instant::now());
        while left > 0 {
            thread::sleep(Duration::from_millis(100));
            let before = std::mem::replace(&mut left, all_left()?);
            bar.set_position(total.saturating_sub(left) as u64);
            if !bar.is_hidden() {
                let forecast = self.next_status()?.repair.map(status::forecast).unwrap_or_default();
                bar.set_message(format!("{left} replicas to move; {forecast}"));
            }
            if left != before {
                progressed = Instant::now();
            } else if progressed.elapsed() > STUCK {
                let problems = self.managers.status()?.problems.join(" ");
                bar.suspend(|| eprintln!("{problems}"));
                progressed = Instant::now();
            }
        }
        bar.finish_and_clear();
        Ok(())
    }

    fn replicas_left(&self, id: NodeId) -> Result<usize> {
        let node = self.managers.node(id)?;
        ensure!(!matches!(node.state, NodeState::Up | NodeState::Failing), "node {id} was resumed meanwhile");
        Ok(node.replicas)
    }
}
