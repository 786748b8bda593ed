//! What is wrong with the cluster and what is being done about it, in plain words.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_api::{AdminState, GatewayState, HEARTBEAT, Health, Location, NodeCounts, Reserve, Status};
use parvol_types::limits::REPLICAS;
use parvol_types::{DiskId, NodeId, Time, VolumeId};

use super::health::{Affected, Assessment, Fault, Findings};
use super::nodes::{DOWN_AFTER, Node};
use super::{Cluster, lost_writes, waiting};

/// How many sentences of one kind fit on a screen beside the others.
const SENTENCES: usize = 4;
pub(super) const MAKE_ROOM: &str = "trim, delete volumes or add nodes";

impl Cluster {
    /// The cluster on one screen.
    pub fn status(&self, now: Time, dashboard: String) -> Status {
        let assessment = Assessment::new(self, now);
        let findings = assessment.findings(self.volumes.keys().copied());
        let present = || self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let live = || present().filter_map(|(_, node)| node.live(now));
        let (total, up) = (present().count(), live().count());
        let unknown = present().filter(|&(&id, _)| assessment.is_unknown(id)).count();

        let mut problems = abridge(self.holders_of_lost_writes(now), lost_writes::explain);
        let older_copies = self
            .explain_rolled_back_chunks(now)
            .or_else(|| self.explain_older_copy().filter(|_| findings.health() == Health::Ok));
        let health =
            findings.health().max(if older_copies.is_some() { Health::Degraded } else { Health::Ok });
        problems.extend(older_copies);
        problems.extend(abridge(self.holders_of_unexamined(now), lost_writes::explain_unexamined));
        problems.extend(abridge(self.explain_forks(now), |sentence| sentence));
        problems.extend(self.explain(now, &findings));
        if up == 0 && unknown > 0 {
            problems
                .push("No node reports. Either all are down, or the manager is cut off from them.".into());
        } else {
            problems.extend(abridge(self.outages(&assessment), |sentence| sentence));
            let troubled = present().filter(|(_, node)| self.is_troubled(now, node));
            problems.extend(abridge(troubled, |(&id, node)| self.explain_node(&assessment, id, node)));
        }
        let waiting = waiting::awaited_nodes(&findings);
        let untrusted = waiting.iter().flat_map(|it| &it.untrusted).copied();
        problems.extend(self.explain_evidence(now, untrusted.clone()));
        problems.extend(self.explain_unvouched_moves(untrusted));
        problems.extend(self.explain_waiting_moves(now));
        problems.extend(self.explain_reserves());
        if total < REPLICAS {
            problems.push(format!("The cluster has {}, and a volume needs three.", plural(total, "node")));
        }
        if findings.chunks.moving > 0 {
            problems.push(format!("Copying {} to new nodes.", plural(findings.chunks.moving, "chunk")));
        }
        problems.extend(abridge(self.explain_fills(now, true), |sentence| sentence));
        let mut status = Status {
            health,
            dashboard,
            cluster: self.id,
            level: self.level,
            programs: self.programs(now),
            chunks: findings.chunks,
            nodes: NodeCounts { total, up, down: total - up - unknown, unknown },
            volumes: self.volumes.len(),
            snapshots: self.volumes.values().map(|volume| volume.snapshots.ready_count()).sum(),
            capacity_bytes: live().map(|heard| heard.report.capacity_bytes).fold(0, u64::saturating_add),
            used_bytes: live().map(|heard| heard.report.used_bytes).fold(0, u64::saturating_add),
            promised_bytes: self.promised_bytes(),
            copy_bytes_left: findings.copy_bytes_left,
            repair: None,
            problems,
            warnings: self.warnings(now),
            waiting,
            standbys: self.waiting_standbys(now),
            managers: self.manager_views(now),
            etcd: self.etcd_views(),
        };
        status.warnings.extend(abridge(self.explain_fills(now, false), |sentence| sentence));
        status.warnings.extend(abridge(self.droppers_of_writes(now), lost_writes::explain_dropped));
        status.warnings.extend(abridge(self.explain_rollbacks(), |sentence| sentence));
        self.add_unserved_problems(now, &mut status);
        self.add_metadata_problem(now, &mut status);
        status
    }

    /// A sentence for each of the worst findings, the worst first.
    pub(super) fn explain(&self, now: Time, findings: &Findings) -> Vec<String> {
        let waiting = waiting::explain(findings);
        let mut sentences = Vec::from_iter(
            waiting.map(|(chunks, clause)| format!("{} stalled: {clause}.", self.subject(chunks))),
        );
        let has_command = !sentences.is_empty();
        let mut gateways = findings.gateways.clone();
        gateways.sort_by_key(|&(_, _, time)| Reverse(time));
        for health in [Health::Unavailable, Health::Unknown, Health::Degraded] {
            let faults = findings.faults.iter().filter(|(fault, _)| fault.health() == health);
            let faults = faults.filter_map(|(fault, &chunks)| self.explain_fault(fault, chunks, has_command));
            sentences.extend(abridge(faults, |sentence| sentence));
            let gateways = gateways.iter().filter(|(_, state, _)| state.health() == health);
            sentences
                .extend(abridge(gateways, |&(id, state, time)| self.explain_gateway(now, id, state, time)));
        }
        sentences
    }

    /// The start of a sentence about these chunks, with its verb.
    fn subject(&self, Affected { first, count }: Affected) -> String {
        let first = format!("{}/{}", self.volumes[&first.volume].record.name, first.index);
        match count {
            1 => format!("Chunk {first} is"),
            count => format!("Chunk {first} and {} more are", count - 1),
        }
    }

    /// `None` for the faults that [`waiting::explain`] covers together. If that `has_command`, no other trust is advised.
    fn explain_fault(&self, fault: &Fault, chunks: Affected, has_command: bool) -> Option<String> {
        let (which, count) = (self.subject(chunks), chunks.count);
        Some(match fault {
            Fault::NotFound => format!("{which} on no node that reported to the last recovery."),
            Fault::Lost(lost) => format!(
                "{which} stalled: two nodes run on other disks now, and one of the old disks must come back: {}. \
                 If both are destroyed, `parvol volume salvage` copies what is left.",
                name_disks(lost)
            ),
            Fault::BothDisks(node) => format!(
                "{which} stalled: a node was lost just as the new disk of node {node} took over from its old one; \
                 bring the lost node back, or run `parvol node trust {node} --new-disk` if the old disk has not served \
                 with it since."
            ),
            Fault::LostAndDown { lost, down } => format!(
                "{which} stalled without a majority, waiting for {}, or for {}, which runs on another disk now.",
                name_nodes(down),
                name_disks(lost)
            ),
            Fault::ShortOfWatermark(node) => format!(
                "{which} stalled: node {node} lacks writes that an earlier owner was promised, or a finished move, so a \
                 machine or a disk has gone back in time. Bring back every node that has held the chunk. If you cannot, \
                 `parvol node trust {node} --accept-loss` goes on, and loses those writes; an owner that was promised \
                 them must then be stopped."
            ),
            Fault::Untrusted(_) => return None,
            Fault::Isolated(nodes) => format!(
                "{which} stalled without a majority, since no peer answers {}; if that lasts, check the network \
                 between the nodes.",
                name_nodes(nodes)
            ),
            Fault::Down(nodes) => {
                format!("{which} stalled without a majority, waiting for {}.", name_nodes(nodes))
            }
            Fault::NoRoom(nodes) => {
                format!("{which} stalled for writes, for lack of room on {}.", name_nodes(nodes))
            }
            Fault::Electing { has_untrusted: true } if !has_command => format!(
                "{which} waiting for a leader to be elected. That needs all three nodes, since one cannot prove that \
                 nothing was forgotten. If this lasts, repair the network between them, or run \
                 `parvol node trust ID...` for two that reach each other if no disk was restored from an older copy."
            ),
            Fault::Electing { .. } => format!("{which} waiting for a leader to be elected."),
            Fault::Unseen => {
                format!("{which} in an unknown state: a node that does not report may be leading.")
            }
            Fault::ChangingLeaders => {
                format!("{which} changing leaders, and the new one has not reported yet.")
            }
            Fault::New => format!("{which} new, and electing a first leader."),
            Fault::Unassigned => format!(
                "{which} not in use yet: the volume keeps its old size until most nodes of its chunk 0 have reported the new one."
            ),
            Fault::OutOfSync => {
                format!("{} can serve, but with fewer than three replicas in sync.", plural(count, "chunk"))
            }
            Fault::OnFullNode => format!("{which} held by a node that has no room for new writes."),
            Fault::OnSilentNode => format!("{which} held by a node that does not report."),
            Fault::OnOneHost(host) => format!(
                "{which} kept twice on host {host}, and would not survive its loss. Replicas are spread once \
                 nodes with room run on three hosts."
            ),
        })
    }

    fn explain_gateway(&self, now: Time, volume: VolumeId, state: GatewayState, time: Duration) -> String {
        let record = self.with_reported_owner(volume);
        let (name, owner) = (&record.name, record.owner.as_ref().map_or("", |owner| &owner.name));
        let time = roughly(time);
        match state {
            GatewayState::Serving => format!("Volume {name} serves."),
            GatewayState::Slow => format!("Volume {name} is slow: requests wait for seconds, or time out."),
            GatewayState::Failing => format!("Requests to volume {name} keep failing or timing out."),
            GatewayState::Silent if record.rollback_target().is_some() => {
                format!("Volume {name} is not served until its rollback has ended.")
            }
            GatewayState::Silent
                if matches!(self.owner_presence(now, volume), super::OwnerPresence::HeardBy(_)) =>
            {
                format!(
                    "The owner of volume {name} ({owner}) has not reported for {time}, but the nodes hear it; check that it \
                 reaches the managers."
                )
            }
            GatewayState::Silent => format!(
                "The owner of volume {name} ({owner}) has not reported for {time}; if it is dead, take the volume \
                 over with --force, or run `parvol volume detach {name}`."
            ),
            GatewayState::Stalled => format!(
                "Volume {name} is stalled: a request has waited {time}. If no node is down or full, check that its \
                 owner ({owner}) reaches the nodes, and look for damage in their logs."
            ),
            GatewayState::Broken => format!(
                "Volume {name} fails every request, because a node refused a command as invalid; check that all \
                 run one version of parvol, and attach it again."
            ),
        }
    }

    /// A whole rack or server that is down has one cause, which a list of its nodes would hide.
    fn outages(&self, assessment: &Assessment) -> impl Iterator<Item = String> {
        let racks = self.wholly_down(assessment, |location| location.rack.as_deref());
        let hosts = self.wholly_down(assessment, |location| {
            location.rack.as_deref().is_none_or(|rack| !racks.contains_key(rack)).then_some(&location.host)
        });
        let racks = racks.into_iter().map(|(rack, nodes)| {
            format!("All {nodes} nodes of {rack} are down; check its power and its switch.")
        });
        racks.chain(hosts.into_iter().map(|(host, nodes)| {
            format!("All {nodes} nodes of host {host} are down; check that the machine and its server run.")
        }))
    }

    /// The groups of several nodes that are all down, with their sizes.
    fn wholly_down(
        &self,
        assessment: &Assessment,
        group_of: impl Fn(&Location) -> Option<&str>,
    ) -> BTreeMap<&str, usize> {
        let mut groups = BTreeMap::<&str, (usize, bool)>::new();
        for (&id, node) in self.nodes.iter().filter(|(_, node)| !node.is_removed()) {
            let Some(group) = group_of(&node.record.location) else { continue };
            let (nodes, any_up) = groups.entry(group).or_default();
            *nodes += 1;
            *any_up |= node.live(assessment.now).is_some() || assessment.is_unknown(id);
        }
        let down = groups.into_iter().filter(|&(_, (nodes, any_up))| nodes > 1 && !any_up);
        down.map(|(group, (nodes, _))| (group, nodes)).collect()
    }

    /// Whether the node's process has gone on reporting for other disks without it.
    fn is_outlived_by_its_server(&self, now: Time, node: &Node) -> bool {
        let (Some(server), Some(last)) = (node.server(), &node.heard) else { return false };
        let mut live = self.nodes.values().filter_map(|other| other.live(now));
        live.any(|heard| heard.report.server == Some(server) && heard.at > last.at + 2 * HEARTBEAT)
    }

    fn is_troubled(&self, now: Time, node: &Node) -> bool {
        node.live(now).is_none()
            || node.is_draining()
            || node.is_full(now)
            || node.lost() > 0
            || self.does_no_work(now, node)
    }

    fn does_no_work(&self, now: Time, node: &Node) -> bool {
        node.is_failing() || self.stuck_members(now, node) > 0
    }

    /// For a node that [`Self::does_no_work`].
    fn explain_stuck_node(&self, now: Time, id: NodeId, node: &Node) -> String {
        const CHECK: &str =
            "check its disk, and that other nodes reach its data port with packets of full size";
        let stuck = plural(self.stuck_members(now, node), "replica");
        let lasting = format!("Node {id} reports, but has {stuck} out of sync and not catching up");
        if self.stuck_members(now, node) == 0 {
            let next = if node.stuck.outlasts_restarts() {
                ". Restarts have not helped, so it is only tried again every ten minutes"
            } else {
                ", and then restart it"
            };
            format!("Node {id} did not keep its replicas in sync, and is avoided; {CHECK}{next}.")
        } else if let Some(obstacle) = self.obstacle_to_replacing(now, &[id]) {
            format!("{lasting}; {CHECK}. A rebuild is not possible: {obstacle}.")
        } else {
            format!(
                "{lasting}; {CHECK}. Such replicas are rebuilt elsewhere after {}.",
                roughly(self.policy.repair_wait)
            )
        }
    }

    /// An untrusted replica is readmitted only with every voter's help. So it is stuck if another's disk hangs. If
    /// that one is also full, it is taken to vote, and the chunk to have a majority.
    fn advise_stuck_node(&self, now: Time, id: NodeId, node: &Node) -> String {
        let is_untrusted = |chunk| {
            let mut own = self.chunk(chunk).members().filter(|member| member.replica.node == id);
            own.any(|member| self.word_of(now, chunk, member).is_some_and(|word| word.untrusted))
        };
        if self.stuck_members(now, node) == 0 || !node.chunks.keys().copied().any(is_untrusted) {
            return String::new();
        }
        format!(
            " It also cannot prove that nothing was forgotten until the other nodes work. If requests wait, repair them, \
             or run `parvol node trust {id}` if no disk was restored from an older copy."
        )
    }

    /// For a node that [`Self::is_troubled`].
    fn explain_node(&self, assessment: &Assessment, id: NodeId, node: &Node) -> String {
        let replicas = plural(node.chunks.len(), "replica");
        let Some(downtime) = self.downtime(assessment.now, node) else {
            return if node.is_draining() {
                format!("Node {id} is draining, with {replicas} left.")
            } else if self.does_no_work(assessment.now, node) {
                self.explain_stuck_node(assessment.now, id, node)
                    + &self.advise_stuck_node(assessment.now, id, node)
            } else if node.is_full(assessment.now) {
                let reserve = match node.record.reserve {
                    Reserve::Released => "",
                    _ => " If a mount hangs, `parvol node reserve release` lets it write again.",
                };
                format!("Node {id} is full and turns writes away; {MAKE_ROOM}.{reserve}")
            } else {
                format!("Node {id} has a new disk, with {} left to rebuild.", plural(node.lost(), "replica"))
            };
        };
        let (time, wait) = (roughly(downtime), self.policy.repair_wait.saturating_sub(downtime));
        let wait = wait.max(self.maintenance_left(assessment.now, node).unwrap_or_default());
        let mut down = format!("Node {id} has been down for {time}");
        if self.is_outlived_by_its_server(assessment.now, node) {
            let host = &node.record.location.host;
            down += &format!(" (the other disks of {host} run, and its log says why this one does not)");
        }
        if node.foreign_at.is_some_and(|at| assessment.now - at < DOWN_AFTER) {
            format!(
                "Node {id} runs, and is refused because its disk belongs to another cluster. If that disk was new when \
                 the metadata was lost, and the node logs that it holds 0 replicas, stop the node, run `parvol node \
                 format {id} --force` there, and start it. Otherwise check its `data` and `managers`."
            )
        } else if assessment.is_unknown(id) {
            format!(
                "Node {id} has not reported for {time} and may be running; check that it reaches the manager."
            )
        } else if node.chunks.is_empty() && self.may_keep_lost_writes(id) {
            format!(
                "{down}, and may have the last copy of lost writes; start it, or remove it if it is gone for good."
            )
        } else if node.chunks.is_empty() {
            format!("{down} and holds nothing; start it, or run `parvol node remove {id}`.")
        } else if let Some(obstacle) = self.obstacle_to_replacing(assessment.now, &[id]) {
            format!("{down}, and its {replicas} cannot all be rebuilt: {obstacle}.")
        } else if wait.is_zero() || node.record.admin_state != AdminState::Serve {
            format!("{down}; rebuilding its {replicas} elsewhere.")
        } else {
            format!("{down}; its {replicas} will be rebuilt elsewhere in {}.", roughly(wait))
        }
    }
}

/// A sentence for each of the first few subjects, and one that counts the rest.
pub(super) fn abridge<T>(
    mut subjects: impl Iterator<Item = T>,
    sentence: impl Fn(T) -> String,
) -> Vec<String> {
    let mut kept: Vec<_> = subjects.by_ref().take(SENTENCES).map(sentence).collect();
    match subjects.count() {
        0 => {}
        more => kept.push(format!("... and {more} more of the kind.")),
    }
    kept
}

pub(crate) fn plural(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn name_disks(disks: &[(NodeId, DiskId)]) -> String {
    let names: Vec<_> =
        disks.iter().map(|(node, disk)| format!("disk {:016x} of node {node}", disk.0)).collect();
    names.join(" or ")
}

fn name_nodes(nodes: &[NodeId]) -> String {
    nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(" and ")
}

/// Names a few nodes, and counts many.
pub(super) fn name_some_nodes(nodes: &BTreeSet<NodeId>) -> String {
    let nodes = Vec::from_iter(nodes.iter().copied());
    match nodes.len() {
        ..=REPLICAS => name_nodes(&nodes),
        count => format!("node {} and {} more", nodes[0], count - 1),
    }
}

pub(crate) fn roughly(duration: Duration) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(duration.as_secs()))
}
