//! The limits of C11 that `docs/guarantees.md` states, and what the operator does at each.
//!
//! At each, a chunk needs a full replica that cannot stand in. A stall is put down to one only after it
//! has lasted as long as any other may, and only if the limit's exact condition holds.

use parvol_consensus::{Group, Members};
use parvol_types::control::ReplicaReport;
use parvol_types::limits::{EXTENT_BYTES, KIB, REPLICAS};
use parvol_types::{ChunkId, Index, NodeId, ReplicaId, VolumeId};

use crate::capacity::Occupancy;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// A node with less spare room than this has used up its headroom.
const LEAST_SPARE_BYTES: u64 = 16 * KIB;

impl Simulation {
    /// Takes the operator's next step if a stall is at a limit. Returns whether there was one.
    pub(crate) fn relieve_exhaustion(&mut self) -> Result<bool, Violation> {
        let stalled = self.stalled_chunks();
        if self.untrusted_replicas_beside(self.broken).iter().any(|it| stalled.contains(&it.chunk))
            && self.control.cluster.is_none()
        {
            count("limit of C12: an untrusted replica needed a manager", 1);
            self.cure(Fault::StopManager, NodeId(1));
            return Ok(true);
        }
        if self.end_permitted_waits(self.broken)? {
            return Ok(true);
        }
        let blocked = self.blocked_volume();
        if blocked.is_none() && !self.is_short_trim_refused() {
            return Ok(false);
        }
        if self.broken.is_some() && !self.is_broken_for_good {
            count("limit of C11: the broken node had to return", 1);
            self.broken = None;
            return self.heal().map(|()| true);
        }
        self.cure(Fault::StopManager, NodeId(1));
        self.demand_manager()?;
        let Some(volume) = blocked else {
            count("limit of C11: short trims found no headroom", 1);
            self.replace_owners()?;
            return Ok(true);
        };
        if !self.untrusted_replicas_of(volume).is_empty() {
            count("limit of C11: the operator had to vouch for disks", 1);
            self.trust(self.untrusted_replicas_of(volume))?;
        } else {
            self.require_every_write(volume)?;
            count("limit of C11: a volume was blocked until a node is enlarged", 1);
            self.enlarge_every_node()?;
        }
        Ok(true)
    }

    /// A blocked volume's applied writes must all be on undamaged disks. Reading them back would not show
    /// that, since the damage may have spared them.
    fn require_every_write(&self, volume: VolumeId) -> Result<(), Violation> {
        for (&chunk, holders) in self.holders().iter().filter(|(chunk, _)| chunk.volume == volume) {
            let groups = || holders.iter().filter_map(|&node| self.group(node, chunk));
            let sound = || groups().filter(|it| !self.is_damaged(it.id().node));
            let in_blocks = sound().map(Group::blocks_through).max().unwrap_or_default();
            // A hole before the last write may never have been committed.
            let applied = groups().map(|it| it.applied().prefix().min(it.chunk_state().last_write)).max();
            let mut later = (in_blocks.0 + 1..=applied.unwrap_or_default().0).map(Index);
            if let Some(slot) = later.find(|&slot| !sound().any(|it| it.holds(slot))) {
                return Err(Violation::Lost { chunk, slot });
            }
        }
        Ok(())
    }

    /// A volume with a chunk that a request waits for, and that needs a full voter. Another voter cannot
    /// vote, and the full one has no room for the entries that were in flight, or is behind while another is
    /// already incomplete.
    /// In the second case it is enough that the third replica, the only current one, is damaged.
    fn blocked_volume(&self) -> Option<VolumeId> {
        let occupancy = self.occupancy();
        let is_blocked = |chunk: ChunkId, holders: &[NodeId]| {
            let groups = || holders.iter().filter_map(|&node| self.group(node, chunk));
            let in_flight_bytes = groups().map(|group| group.unapplied_bytes()).max().unwrap_or(0);
            let can_vote = |voter: &ReplicaId| {
                self.broken != Some(voter.node)
                    && self.group(voter.node, chunk).is_some_and(|it| it.id() == *voter && !it.is_untrusted())
            };
            let members = groups().map(|group| group.latest_members()).max_by_key(|members| members.index);
            let voters = || members.into_iter().flat_map(|members| &members.voters);
            let lacks_a_write = |it: &Group| lacks_a_write(it, groups());
            // Until the latest members are committed, a candidate may count by the applied ones.
            let applied =
                groups().map(|group| &group.chunk_state().members).max_by_key(|members| members.index);
            let is_voter = |id| members.into_iter().chain(applied).any(|members| members.has_voter(id));
            let is_second_behind = |node| {
                let is_behind = |it: &Group| it.is_receiving_resync() || lacks_a_write(it);
                self.group(node, chunk).is_some_and(|it| is_behind(it) && !it.is_log_only())
                    && groups().any(|group| group.is_log_only() && is_voter(group.id()))
            };
            groups().map(Group::id).filter(|&id| is_voter(id)).any(|ReplicaId { node: full, .. }| {
                let lacks_headroom =
                    self.spare_bytes(full).is_some_and(|spare| spare < in_flight_bytes + LEAST_SPARE_BYTES);
                let others = || voters().filter(|voter| voter.node != full);
                let is_the_only_source = |voter: &ReplicaId| {
                    self.group(voter.node, chunk).is_some_and(|it| !it.is_log_only() && !lacks_a_write(it))
                        && is_second_behind(full)
                };
                !occupancy.has_room(full)
                    && ((lacks_headroom || is_second_behind(full)) && others().any(|voter| !can_vote(voter))
                        || others().any(|voter| is_the_only_source(voter) && self.is_damaged(voter.node)))
            })
        };
        let mut chunks = occupancy.holders.iter().filter(|(chunk, _)| self.is_awaited(**chunk, &occupancy));
        let blocked =
            chunks.find(|(chunk, holders)| is_blocked(**chunk, &Vec::from_iter(holders.iter().copied())));
        blocked.map(|(chunk, _)| chunk.volume)
    }

    /// Whether a trim waits at a chunk that has a replica without headroom, and no majority
    /// without that replica. A long one does so only if that replica is incomplete.
    fn is_short_trim_refused(&self) -> bool {
        let occupancy = self.occupancy();
        self.gateways.iter().any(|gateway| {
            let chunk_bytes = self.plan.workload.chunk_bytes;
            let parts = gateway.waiting_trims().flat_map(|trim| {
                let border = trim.offset.next_multiple_of(chunk_bytes).clamp(trim.offset, trim.end());
                [(trim.offset, border - trim.offset), (border, trim.end() - border)]
            });
            parts.filter(|&(_, len)| len > 0).any(|(offset, len)| {
                let chunk = ChunkId { volume: gateway.id, index: (offset / chunk_bytes) as u32 };
                let holders = || occupancy.holders.get(&chunk).into_iter().flatten();
                let groups = || holders().filter_map(|&node| self.group(node, chunk));
                let is_second_behind = |node| {
                    !occupancy.has_room(node)
                        && self
                            .group(node, chunk)
                            .is_some_and(|it| !it.is_log_only() && lacks_a_write(it, groups()))
                        && groups().any(|it| it.is_log_only() && it.latest_members().has_voter(it.id()))
                };
                let can_store = |node: NodeId| {
                    self.broken != Some(node)
                        && !is_second_behind(node)
                        && self.group(node, chunk).is_some_and(|it| !it.is_untrusted())
                        && self.spare_bytes(node).is_some_and(|it| it >= LEAST_SPARE_BYTES)
                };
                // A trim needs a majority of the first three voters, and of those that remain if there is a fourth.
                let lacks_majority = |members: &Members| {
                    members.voters[REPLICAS - 1..].iter().any(|third| {
                        let voters = members.voters[..REPLICAS - 1].iter().chain([third]);
                        voters.filter(|voter| can_store(voter.node)).count() <= REPLICAS / 2
                    })
                };
                let latest = groups().map(Group::latest_members).max_by_key(|members| members.index);
                let applied =
                    groups().map(|it| &it.chunk_state().members).max_by_key(|members| members.index);
                self.is_awaited(chunk, &occupancy)
                    && latest.into_iter().chain(applied).any(lacks_majority)
                    && holders().any(|&node| {
                        !occupancy.has_room(node)
                            && (len < EXTENT_BYTES
                                || self.group(node, chunk).is_some_and(|it| it.is_log_only()))
                            && self.spare_bytes(node).is_some_and(|it| it < LEAST_SPARE_BYTES)
                    })
            })
        })
    }

    /// Whether a request that may not stall waits for this chunk.
    fn is_awaited(&self, chunk: ChunkId, occupancy: &Occupancy) -> bool {
        self.histories.contains_key(&chunk.volume)
            && self.gateways.iter().any(|it| it.is_owed_by(chunk, |other| occupancy.may_stall(other)))
    }

    fn untrusted_replicas_of(&self, volume: VolumeId) -> Vec<ReplicaReport> {
        let replicas = self.groups().into_values().flatten();
        replicas
            .filter(|it| it.chunk.volume == volume && it.untrusted && Some(it.replica.node) != self.restored)
            .collect()
    }

    /// The stall was put down to a lack of room, so room must end it, and every byte must then be read back.
    fn enlarge_every_node(&mut self) -> Result<(), Violation> {
        let now = self.now();
        self.machines.iter_mut().for_each(|machine| machine.enlarge(now));
        self.demand_answers_to("answers once every node has room")?;
        self.read_everything()
    }

    fn is_damaged(&self, node: NodeId) -> bool {
        self.machines[node.0 as usize - 1].is_damaged
    }

    fn spare_bytes(&self, node: NodeId) -> Option<u64> {
        Some(self.machines[node.0 as usize - 1].running.as_ref()?.node.spare_bytes())
    }
}

/// Whether a replica lacks a write that one of `groups` has applied.
fn lacks_a_write<'a>(replica: &Group, groups: impl Iterator<Item = &'a Group>) -> bool {
    let last_write = groups.map(|group| group.chunk_state().last_write).max().unwrap_or_default();
    (replica.blocks_through().0 + 1..=last_write.0).any(|slot| !replica.holds(Index(slot)))
}
