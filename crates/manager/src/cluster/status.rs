//! What is wrong with the cluster and what is being done about it, in plain words.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId, Time};

use super::nodes::Node;
use super::records::Member;
use super::views::nodes_of;
use super::{ChunkRecord, Cluster};
use crate::api::{ChunkCounts, Duty, Health, NodeCounts, Status};

/// How many sentences of one kind fit on a screen beside the others.
const SENTENCES: usize = 4;

/// Why a chunk has no leader, the worst first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Stall {
    /// A majority's disks were replaced.
    Lost(Vec<NodeId>),
    /// A majority is up, but not a majority that may vote (C9).
    Suspect {
        suspects: Vec<NodeId>,
        down: Vec<NodeId>,
    },
    Down(Vec<NodeId>),
    Electing,
}

impl Cluster {
    /// The cluster on one screen. This walks every chunk.
    pub fn status(&self, now: Time, dashboard: String) -> Status {
        let mut chunks = ChunkCounts { moving: self.moving.len(), ..ChunkCounts::default() };
        let mut stalls = BTreeMap::<Stall, Vec<ChunkId>>::new();
        let mut copy_bytes_left = 0u64;
        for (chunk, record) in self.chunks() {
            chunks.total += 1;
            if let Some(serving) = self.serving(now, chunk, record) {
                chunks.degraded += usize::from(serving.in_sync < REPLICAS);
                copy_bytes_left = copy_bytes_left.saturating_add(serving.report.copy_bytes_left);
            } else {
                chunks.leaderless += 1;
                stalls.entry(self.stall(now, chunk, record)).or_default().push(chunk);
            }
        }
        let present = || self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let live = || present().filter_map(|(_, node)| node.live(now));
        let (total, up) = (present().count(), live().count());

        let mut problems = abridge(stalls.iter().map(|(stall, chunks)| self.explain_stall(stall, chunks)));
        if chunks.degraded > 0 {
            let count = plural(chunks.degraded, "chunk");
            problems.push(format!("{count} can serve, but with fewer than three replicas in sync."));
        }
        problems.extend(abridge(self.explain_racks(now)));
        problems.extend(abridge(present().filter_map(|(&id, node)| self.explain_node(now, id, node))));
        problems.extend(self.explain_reserves());
        if total < REPLICAS {
            problems.push(format!("The cluster has {}, and a volume needs three.", plural(total, "node")));
        }
        if chunks.moving > 0 {
            problems.push(format!("Copying {} to new nodes.", plural(chunks.moving, "chunk")));
        }
        let missed = |node: &Node| node.live(now).is_none() && !node.chunks.is_empty();
        let ailing = present().any(|(_, node)| missed(node)) || live().any(|heard| heard.report.full);
        let mut status = Status {
            health: match chunks {
                ChunkCounts { leaderless: 1.., .. } => Health::Unavailable,
                ChunkCounts { degraded: 0, .. } if !ailing => Health::Ok,
                _ => Health::Degraded,
            },
            dashboard,
            cluster: self.id,
            chunks,
            nodes: NodeCounts { total, up, down: total - up },
            volumes: self.volumes.len(),
            capacity_bytes: live().map(|heard| heard.report.capacity_bytes).fold(0, u64::saturating_add),
            used_bytes: live().map(|heard| heard.report.used_bytes).fold(0, u64::saturating_add),
            copy_bytes_left,
            repair: None,
            problems,
        };
        self.add_metadata_problem(now, &mut status);
        status
    }

    fn stall(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> Stall {
        // While a replica is being replaced, its successor is most likely still a learner.
        let joining = |member: &&Member| !record.leaving.is_empty() && *member == record.newest();
        let voters = || record.members().filter(|member| !joining(member));
        let lost = nodes_of(voters().filter(|member| self.is_lost(member)));
        let down = voters().filter(|m| !self.is_lost(m) && self.nodes[&m.replica.node].live(now).is_none());
        let down = nodes_of(down);
        let suspects =
            nodes_of(voters().filter(|m| self.word_of(now, chunk, m).is_some_and(|word| word.suspect)));
        let (absent, spare) = (lost.len() + down.len(), voters().count().saturating_sub(REPLICAS / 2 + 1));
        if lost.len() > spare {
            Stall::Lost(lost)
        } else if absent > spare {
            Stall::Down(down)
        } else if absent > 0 && absent + suspects.len() > spare {
            Stall::Suspect { suspects, down }
        } else {
            Stall::Electing
        }
    }

    fn explain_stall(&self, stall: &Stall, chunks: &[ChunkId]) -> String {
        let first = format!("{}/{}", self.volumes[&chunks[0].volume].record.name, chunks[0].index);
        let which = match chunks.len() {
            1 => format!("Chunk {first} is"),
            count => format!("Chunk {first} and {} more are", count - 1),
        };
        match stall {
            Stall::Lost(nodes) => format!(
                "{which} stalled: the disks of {} were replaced, and one of the old disks must come back.",
                name_nodes(nodes)
            ),
            Stall::Suspect { suspects, down } => {
                let ids: Vec<_> = suspects.iter().map(NodeId::to_string).collect();
                let start =
                    if down.is_empty() { String::new() } else { format!("start {}, or ", name_nodes(down)) };
                format!(
                    "{which} stalled: {} cannot prove that nothing was forgotten while down; {start}run \
                     `parvol node trust {}` if no disk was restored from an older copy.",
                    name_nodes(suspects),
                    ids.join(" ")
                )
            }
            Stall::Down(nodes) => {
                format!("{which} stalled without a majority, waiting for {}.", name_nodes(nodes))
            }
            Stall::Electing => format!("{which} waiting for a leader to be elected."),
        }
    }

    /// A whole rack that is down has one cause, which a list of its nodes would hide.
    fn explain_racks(&self, now: Time) -> impl Iterator<Item = String> {
        let mut racks = BTreeMap::<&str, (usize, bool)>::new();
        for node in self.nodes.values().filter(|node| !node.is_removed()) {
            let Some(rack) = &node.record.location.rack else { continue };
            let (nodes, any_up) = racks.entry(rack).or_default();
            (*nodes, *any_up) = (*nodes + 1, *any_up || node.live(now).is_some());
        }
        let dark = racks.into_iter().filter(|&(_, (nodes, any_up))| nodes > 1 && !any_up);
        dark.map(|(rack, (nodes, _))| {
            format!("All {nodes} nodes of {rack} are down; check its power and its switch.")
        })
    }

    fn explain_node(&self, now: Time, id: NodeId, node: &Node) -> Option<String> {
        let replicas = plural(node.chunks.len(), "replica");
        let Some(downtime) = self.downtime(now, node) else {
            return if node.record.duty != Duty::Serve && !node.chunks.is_empty() {
                Some(format!("Node {id} is draining, with {replicas} left."))
            } else if node.lost() > 0 {
                Some(format!(
                    "Node {id} has a new disk, with {} left to rebuild.",
                    plural(node.lost(), "replica")
                ))
            } else {
                let full = node.live(now)?.report.full;
                full.then(|| {
                    format!("Node {id} is full and turns writes away; trim, delete volumes or add nodes.")
                })
            };
        };
        let down = format!("Node {id} has been down for {}", roughly(downtime));
        let wait = self.policy.repair_wait.saturating_sub(downtime);
        Some(if node.chunks.is_empty() {
            format!("{down} and holds nothing; start it, or run `parvol node remove {id}`.")
        } else if !self.can_spare(id, |other| other.live(now).is_some()) {
            format!("{down}, and no other node can take its {replicas}; start it, or add a node.")
        } else if wait.is_zero() || node.record.duty != Duty::Serve {
            format!("{down}; rebuilding its {replicas} elsewhere.")
        } else {
            format!("{down}; its {replicas} will be rebuilt elsewhere in {}.", roughly(wait))
        })
    }
}

fn abridge(mut sentences: impl Iterator<Item = String>) -> Vec<String> {
    let mut kept: Vec<_> = sentences.by_ref().take(SENTENCES).collect();
    match sentences.count() {
        0 => {}
        more => kept.push(format!("... and {more} more of the kind.")),
    }
    kept
}

pub(crate) fn plural(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn name_nodes(nodes: &[NodeId]) -> String {
    nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(" and ")
}

pub(crate) fn roughly(duration: Duration) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(duration.as_secs()))
}
