//! Decides the health of nodes, chunks and volumes (C18). Every view is made from an [`Assessment`].
//!
//! Silence alone proves nothing, since the data path needs no manager (C12). So a node that does not
//! report is down only if its peers miss it too, and I/O is unavailable only on the word of a gateway or
//! of the chunk's own nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_api::{AdminState, ChunkCounts, GatewayState, Health, NodeState};
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, DiskId, NodeId, Time, VolumeId};
use rustc_hash::FxHashSet;

use super::groups::Serving;
use super::nodes::{DOWN_AFTER, Node};
use super::records::Member;
use super::space::Space;
use super::succession::Voters;
use super::views::nodes_of;
use super::waiting::{Absence, Wait};
use super::{ChunkRecord, Cluster};

const MAJORITY: usize = REPLICAS / 2 + 1;
/// From this share of its space for writes on, a node is nearly full. `monitoring/alerts.yml` has the same figure.
const NEARLY_FULL_PERCENT: u64 = 80;

/// Why a chunk is not ok, the worst first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fault {
    /// The last recovery found no replica of it.
    NotFound,
    /// A majority's disks were replaced.
    Lost(Vec<(NodeId, DiskId)>),
    /// It has a voter on both the old and the new disk of this node, and lacks one of its other two.
    BothDisks(NodeId),
    /// One voter's disk was replaced, and another voter is down.
    LostAndDown {
        lost: Vec<(NodeId, DiskId)>,
        down: Vec<NodeId>,
    },
    /// The replica on this node leads or stands, and lacks something that the chunk is known to have had (C8).
    ShortOfWatermark(NodeId),
    /// A majority is up, but not a majority that may vote (C9).
    Untrusted(Wait),
    Down(Vec<NodeId>),
    /// A majority is up, but not without these nodes, which reach none of their peers.
    Isolated(Vec<NodeId>),
    /// It has a leader, and too few followers with room to keep up.
    NoRoom(Vec<NodeId>),
    /// All its voters report. An untrusted one counts only if all three reach each other (C9).
    Electing {
        has_untrusted: bool,
    },
    /// A node that does not report may be leading it.
    Unseen,
    /// It served a moment ago, and its next leader may have yet to report.
    ChangingLeaders,
    /// It has just been made, and its first leader has yet to report.
    New,
    /// A growth added it, and it is not made until that is confirmed. No gateway knows of it.
    Unassigned,
    /// It serves with fewer than three replicas in sync.
    OutOfSync,
    /// It serves, and a replica is on a node that has no room for new writes.
    OnFullNode,
    /// It serves, and a replica is on a node that does not report.
    OnSilentNode,
    /// It serves, and would have no majority without this host.
    OnOneHost(String),
}

impl Fault {
    pub fn health(&self) -> Health {
        match self {
            Self::New
            | Self::Unassigned
            | Self::OutOfSync
            | Self::OnFullNode
            | Self::OnSilentNode
            | Self::OnOneHost(_) => Health::Degraded,
            Self::Unseen | Self::ChangingLeaders => Health::Unknown,
            _ => Health::Unavailable,
        }
    }
}

/// The chunks that share a fault.
#[derive(Clone, Copy)]
pub(super) struct Affected {
    pub first: ChunkId,
    pub count: usize,
}

/// What is known of one volume, or of several together.
#[derive(Default)]
pub(super) struct Findings {
    pub chunks: ChunkCounts,
    pub faults: BTreeMap<Fault, Affected>,
    /// The gateways that are not simply serving, each with its silence or its oldest request's wait.
    pub gateways: Vec<(VolumeId, GatewayState, Duration)>,
    pub copy_bytes_left: u64,
}

impl Findings {
    pub fn health(&self) -> Health {
        let gateways = self.gateways.iter().map(|(_, state, _)| state.health());
        self.faults.keys().map(Fault::health).chain(gateways).max().unwrap_or(Health::Ok)
    }
}

/// The cluster at one moment.
pub(super) struct Assessment<'a> {
    pub cluster: &'a Cluster,
    pub now: Time,
    /// The nodes that do not report and may be running.
    unknown: BTreeSet<NodeId>,
    /// The nodes that hold replicas, and are absent or full.
    troubled: FxHashSet<NodeId>,
}

impl<'a> Assessment<'a> {
    pub fn new(cluster: &'a Cluster, now: Time) -> Self {
        let any_reports = cluster.nodes.values().any(|node| node.live(now).is_some());
        let may_be_running = |id: &NodeId, node: &Node| {
            let mut peers = node.peers.keys().filter_map(|peer| cluster.nodes[peer].live(now)).peekable();
            match peers.peek() {
                Some(_) => peers.any(|peer| peer.report.reachable_peers.contains(id)),
                None => node.is_silent(now) && !(any_reports && node.peers.is_empty()),
            }
        };
        // A node that shut down may have been started without a manager. Its peers need a moment to miss it.
        let has_been_missed = |node| cluster.downtime(now, node).is_some_and(|down| down >= DOWN_AFTER);
        let silent = cluster.nodes.iter().filter(|(_, node)| node.is_silent(now) || has_been_missed(node));
        let unknown = silent.filter(|(id, node)| may_be_running(id, node)).map(|(&id, _)| id).collect();
        let full = cluster.nodes.iter().filter(|(_, node)| node.is_full(now) && !node.chunks.is_empty());
        let troubled = cluster.presence.absent(now).chain(full.map(|(&id, _)| id)).collect();
        Self { cluster, now, unknown, troubled }
    }

    pub fn is_unknown(&self, id: NodeId) -> bool {
        self.unknown.contains(&id)
    }

    pub fn node_state(&self, id: NodeId, node: &Node) -> NodeState {
        match node.record.admin_state {
            AdminState::Leave if node.is_removed() => NodeState::Removed,
            AdminState::Leave => NodeState::Removing,
            AdminState::Drain if node.chunks.is_empty() => NodeState::Drained,
            _ if self.is_unknown(id) => NodeState::Unknown,
            _ if node.live(self.now).is_none() => NodeState::Down,
            AdminState::Drain => NodeState::Draining,
            AdminState::Serve if node.is_failing() => NodeState::Failing,
            AdminState::Serve => NodeState::Up,
        }
    }

    /// The volume's chunks of which there may be anything to say.
    pub fn doubtful_chunks(&self, volume: VolumeId) -> impl Iterator<Item = ChunkId> {
        let is_troubled = |node: &NodeId| self.troubled.contains(node);
        let short = BTreeSet::from_iter(self.cluster.chunks_with_shortfall(volume));
        let indexed =
            self.cluster.doubtful_chunks(volume, (!self.troubled.is_empty()).then_some(is_troubled));
        short.clone().into_iter().chain(indexed.filter(move |chunk| !short.contains(chunk)))
    }

    pub fn findings(&self, volumes: impl IntoIterator<Item = VolumeId>) -> Findings {
        let mut found = Findings::default();
        for volume in volumes {
            let gateway = self.cluster.gateway(self.now, volume);
            let troubled = gateway.filter(|(state, _)| *state != GatewayState::Serving);
            found.gateways.extend(troubled.map(|(state, time)| (volume, state, time)));
            found.chunks.total += self.cluster.volumes[&volume].chunks.len();
            for chunk in self.doubtful_chunks(volume) {
                let record = self.cluster.chunk(chunk);
                let (serving, fault) = self.chunk(chunk, record);
                let copying = serving.map_or(0, |serving| serving.report.copy_bytes_left);
                found.copy_bytes_left = found.copy_bytes_left.saturating_add(copying);
                found.chunks.moving += usize::from(!record.leaving.is_empty());
                let Some(fault) = fault else { continue };
                found.chunks.leaderless += usize::from(fault.health() == Health::Unavailable);
                found.chunks.unknown += usize::from(fault.health() == Health::Unknown);
                found.chunks.degraded += usize::from(fault == Fault::OutOfSync);
                found.faults.entry(fault).or_insert(Affected { first: chunk, count: 0 }).count += 1;
            }
        }
        found
    }

    /// The chunk's leader if it has a majority, and what is wrong with the chunk.
    pub fn chunk(&self, chunk: ChunkId, record: &ChunkRecord) -> (Option<Serving<'a>>, Option<Fault>) {
        let Self { cluster, now, .. } = *self;
        let serving = cluster.serving(now, chunk, record);
        let reports = record.members().map(|member| cluster.nodes[&member.replica.node].live(now));
        let is_withheld = chunk.index >= cluster.volumes[&chunk.volume].record.assigned_chunks;
        let short = cluster.short_of_watermark(now, chunk).map(Fault::ShortOfWatermark);
        let fault = match serving {
            _ if short.is_some() => short,
            None if is_withheld && !record.unverified => Some(Fault::Unassigned),
            None if self.may_serve_unseen(chunk, record) => Some(Fault::Unseen),
            None if record.is_unknown() => Some(Fault::NotFound),
            None => Some(match self.stall(chunk, record) {
                Fault::Electing { .. } if cluster.handovers.may_have_new_leader(now, chunk) => {
                    Fault::ChangingLeaders
                }
                Fault::Electing { .. } if cluster.handovers.is_new(now, chunk) => Fault::New,
                fault => fault,
            }),
            Some(serving) if serving.in_sync < REPLICAS => Some(Fault::OutOfSync),
            Some(serving) => reports
                .filter_map(|heard| match heard {
                    Some(heard) => heard.report.full.then_some(Fault::OnFullNode),
                    None => Some(Fault::OnSilentNode),
                })
                .min()
                .or_else(|| cluster.indispensable_host(serving).map(Fault::OnOneHost)),
        };
        (serving, fault)
    }

    /// Whether a chunk that no reporting node leads may be served all the same.
    fn may_serve_unseen(&self, chunk: ChunkId, record: &ChunkRecord) -> bool {
        let Self { cluster, now, .. } = *self;
        let present = || record.members().filter(|member| !cluster.is_lost(member));
        let running = present().map(|member| member.replica.node);
        let running = running.filter(|&id| self.is_unknown(id) || cluster.nodes[&id].live(now).is_some());
        let (unknown, up): (Vec<_>, Vec<_>) = running.partition(|&id| self.is_unknown(id));
        // A majority that everyone else misses may be across a partition, together with the gateway.
        let gateway_may_reach = cluster.has_silent_majority(now, record)
            && cluster.gateway(now, chunk.volume).is_some_and(|(state, _)| state != GatewayState::Stalled);
        gateway_may_reach || (!unknown.is_empty() && unknown.len() + up.len() >= MAJORITY)
    }

    fn stall(&self, chunk: ChunkId, record: &ChunkRecord) -> Fault {
        let Self { cluster, now, .. } = *self;
        if cluster.awaits_word(now, chunk, record) {
            return Fault::BothDisks(record.newest().replica.node);
        }
        let mut oldest: Vec<_> = record.members().copied().collect();
        oldest.sort_by_key(|member| member.replica.serial);
        oldest.truncate(REPLICAS);
        let (old, new) = (|| self.stall_among(chunk, &oldest), || self.stall_among(chunk, &record.target));
        let fault = match cluster.voters(now, chunk, record) {
            Voters::Old => old(),
            Voters::New => new(),
            // What the new three lack is named first, since the old voter may be gone for good.
            Voters::Both => match (new(), old()) {
                (mild @ (Fault::NoRoom(_) | Fault::Electing { .. }), old) => mild.min(old),
                // No trust makes up for old voters that are absent.
                (
                    Fault::Untrusted(_),
                    old @ (Fault::Lost(_) | Fault::LostAndDown { .. } | Fault::Down(_) | Fault::Isolated(_)),
                ) => old,
                (fault, _) => fault,
            },
        };
        match (&fault, cluster.called_off_voters(now, chunk, record)) {
            (Fault::Electing { .. }, Some(voters)) => fault.min(self.stall_among(chunk, &voters)),
            _ => fault,
        }
    }

    /// What keeps these three voters from being a majority that serves.
    fn stall_among(&self, chunk: ChunkId, voters: &[Member]) -> Fault {
        let Self { cluster, now, .. } = *self;
        let voters = || voters.iter();
        let node = |member: &Member| &cluster.nodes[&member.replica.node];
        let word = |member: &Member| cluster.word_of(now, chunk, member);
        let lost = voters().filter(|member| cluster.is_lost(member));
        let lost = Vec::from_iter(BTreeSet::from_iter(lost.map(|member| (member.replica.node, member.disk))));
        let down = nodes_of(voters().filter(|m| !cluster.is_lost(m) && node(m).live(now).is_none()));
        let is_isolated = |member: &Member| node(member).live(now).is_some_and(|it| it.report.is_isolated);
        let isolated = nodes_of(voters().filter(|m| !cluster.is_lost(m) && is_isolated(m)));
        let untrusted = nodes_of(voters().filter(|member| word(member).is_some_and(|word| word.untrusted)));
        let is_doubted = |member: &Member| {
            node(member).record.older_copy.0
                || cluster.may_have_forgotten_move(now, member.replica.node, chunk)
        };
        let forgetful = nodes_of(voters().filter(|m| {
            word(m).is_some_and(|it| it.marks.may_have_forgotten || it.untrusted && is_doubted(m))
        }));
        let keepers = nodes_of(voters().filter(|m| word(m).is_some_and(|it| it.marks.has_lost_writes)));
        let full = nodes_of(voters().filter(|member| node(member).is_full(now)));
        let is_led = voters().filter_map(word).any(|word| word.is_leading);
        let (absent, spare) = (lost.len() + down.len(), voters().count().saturating_sub(MAJORITY));
        let wait_for = |node: Option<&NodeId>, absence| Wait::new(*node?, absence, &untrusted, &forgetful);
        let wait = wait_for(lost.first().map(|(node, _)| node), Absence::OtherDisk)
            .or_else(|| wait_for(down.first(), Absence::Down))
            .or_else(|| wait_for(isolated.first(), Absence::Isolated))
            .or_else(|| wait_for(keepers.first(), Absence::KeepsLostWrites));
        if lost.len() > spare {
            Fault::Lost(lost)
        } else if absent > spare && down.len() <= spare {
            Fault::LostAndDown { lost, down }
        } else if absent + keepers.len() > spare && !down.is_empty() {
            Fault::Down(down)
        } else if absent + isolated.len() > spare {
            Fault::Isolated(isolated)
        } else if let Some(wait) = wait {
            Fault::Untrusted(wait)
        } else if is_led && absent + full.len() > spare && untrusted.len() <= spare {
            Fault::NoRoom(full)
        } else if let Some(wait) = full.iter().find_map(|node| wait_for(Some(node), Absence::Full)) {
            Fault::Untrusted(wait)
        } else {
            Fault::Electing { has_untrusted: !untrusted.is_empty() }
        }
    }
}

impl Cluster {
    /// A host without which the group's voters have no majority, unless the operator has accepted that.
    pub(super) fn indispensable_host(&self, serving: Serving) -> Option<String> {
        let nodes = || serving.report.voters.iter().filter_map(|voter| self.nodes.get(&voter.node));
        // Of four voters, the first two are a majority, so the last two may share a host.
        let shares_its_host = |node: &&Node| nodes().filter(|other| other.host == node.host).count() > 1;
        let node = nodes().take(REPLICAS - 1).find(shares_its_host)?;
        (!self.policy.allow_shared_hosts).then(|| node.record.location.host.clone())
    }

    /// A chunk of the volume that only its gateway can tell the health of.
    pub fn unseen_chunk(&self, now: Time, volume: VolumeId) -> Option<u32> {
        self.presence.absent(now).filter(|node| self.nodes[node].is_silent(now)).nth(MAJORITY - 1)?;
        let mut doubtful =
            self.doubtful_chunks(volume, Some(|&node: &NodeId| self.presence.is_absent(now, node)));
        doubtful.find(|&chunk| self.has_silent_majority(now, self.chunk(chunk))).map(|chunk| chunk.index)
    }

    fn has_silent_majority(&self, now: Time, record: &ChunkRecord) -> bool {
        let is_silent = |m: &&Member| !self.is_lost(m) && self.nodes[&m.replica.node].is_silent(now);
        // The members of a chunk that a recovery did not find are among the nodes that did not report to it.
        record.is_unknown() || record.members().filter(is_silent).count() >= MAJORITY
    }
}

impl Node {
    /// Whether it does not report, and has not said that it was shutting down.
    fn is_silent(&self, now: Time) -> bool {
        self.live(now).is_none() && self.heard.as_ref().is_none_or(|heard| !heard.stopped)
    }

    /// How much of its space for writes it uses, if it is up and that deserves a warning. This goes by its
    /// room, so the warning comes before the node is full however large its reserve is.
    pub fn nearly_full_percent(&self, now: Time) -> Option<u64> {
        let percent = (100.0 * Space::of(&self.live(now)?.report).fill()) as u64;
        (percent >= NEARLY_FULL_PERCENT).then_some(percent)
    }
}
