//! Takes what a host has done to the network, the owners and the checks.

use std::collections::BTreeMap;

use parvol_consensus::{Asked, HardState, Members};
use parvol_types::limits::REPLICAS;
use parvol_types::{EntryId, Index, Range, Term};

use super::{Envelope, HostId, World};
use crate::disk::span;
use crate::host::{Event, Outbox};
use crate::shared::Shared;
use crate::{Packet, Promise, Sight, Violation};

/// What has been decided in one group, as no replica could know it.
#[derive(Clone, Debug, Hash)]
pub(super) struct History {
    /// The terms that have had a leader, in rising order.
    terms: Vec<Term>,
    pub slots: BTreeMap<Index, Option<EntryId>>,
    /// The latest that any replica has applied.
    pub members: Members,
    /// The last slot that was applied while a loss had left only one replica complete.
    pub on_one_disk_through: Index,
}

impl History {
    pub fn new(chunk: usize) -> Self {
        let members = HardState::initial_config(&super::initial_config(chunk)).checkpoint.chunk_state.members;
        Self { terms: Vec::new(), slots: BTreeMap::new(), members, on_one_disk_through: Index(0) }
    }
}

impl World {
    pub(super) fn take_outbox(&mut self, at: HostId, out: Outbox) -> Result<(), Violation> {
        self.group(at).inspect(|group| group.check_invariants());
        self.sights |= out.sights;
        self.sights.note(Sight::NeedlessReset, out.sights.contains(Sight::Reset) && !self.setup.black_box);
        let chunk = self.hosts[at].chunk;
        for event in out.events {
            match event {
                Event::Send(to, _)
                    if self.hosts[at].is_unproved || self.is_superseded(at, to.serial as usize) => {}
                Event::Send(to, packet) => {
                    self.network.push(Shared::new(Envelope { from: at, to: to.serial as usize, packet }));
                }
                Event::AskOwner(term, announcement) => self.ask_owners(at, term, &announcement),
                Event::AskManager(question) => self.post_to_itself(at, Packet::ToManager(question)),
                Event::Wrote(entry) => self.watch_entry(at, &entry)?,
                Event::Saved => self.watch_term_history(at)?,
                Event::Answer(term, asked, answer) => {
                    let answer = self.receive_answer((chunk, term), asked, answer);
                    let third = self.histories[chunk].terms.get(2).copied();
                    let late = third.is_some_and(|third| self.group(at).is_some_and(|it| it.term() >= third));
                    self.sights.note(
                        Sight::ThirdTerm,
                        late && answer.is_ok() && matches!(asked, Asked::Command(..)),
                    );
                    self.owners.answer(chunk, asked, answer, &mut self.oracle, &mut self.sights)?;
                }
                Event::Read(term, reading, found) => {
                    // A vouch covers only answered writes. So an owner that vouches orders its reads and writes.
                    let is_awaited = |&write| self.owners.awaits(reading.epoch, write);
                    let overlaps_a_write = self.vouching.is_some() && found.iter().any(is_awaited);
                    if !overlaps_a_write && self.accepts(reading.epoch, chunk, term) {
                        self.sights.note(Sight::Read, true);
                        self.oracle.end_read(&reading, &found)?;
                    }
                }
                Event::Checked(term, reading, session, status) => {
                    if self.accepts(reading.epoch, chunk, term) {
                        self.oracle.end_read(&reading, &[])?;
                        self.arm(reading.epoch, chunk, session, &status);
                    }
                }
                Event::Missing(id) => {
                    Promise::Invariant.require(false, || format!("host {at} lacks {id:?}"))?
                }
                // A run that turns into a black box must not take a deposed leader for the latest.
                Event::Elected(term) if !self.setup.black_box || !self.histories[chunk].terms.is_empty() => {
                    let terms = &mut self.histories[chunk].terms;
                    Promise::Invariant
                        .require(!terms.contains(&term), || format!("{term:?} has two leaders"))?;
                    terms.insert(terms.partition_point(|&other| other < term), term);
                }
                Event::Elected(_) => {}
                _ if self.setup.black_box => {}
                Event::Applied(index, entry) => self.watch_slot(at, index, entry)?,
                Event::Reordered(earlier, later) => {
                    Promise::Ordered
                        .require(false, || format!("leader {at} put {earlier:?} over {later:?}"))?;
                }
            }
        }
        Ok(())
    }

    /// A slot is first applied, and so answered, only with enough synced copies. It never changes.
    fn watch_slot(&mut self, at: HostId, index: Index, entry: Option<EntryId>) -> Result<(), Violation> {
        let chunk = self.hosts[at].chunk;
        if let Some(&first) = self.histories[chunk].slots.get(&index) {
            return Promise::Final
                .require(first == entry, || format!("host {at} applied {entry:?} for {first:?}"));
        }
        self.histories[chunk].slots.insert(index, entry);
        let members = self.group(at).map(|group| &group.chunk_state().members);
        if let Some(members) = members.filter(|members| members.index == index).cloned() {
            self.histories[chunk].members = members;
        }
        let Some(id) = entry else { return Ok(()) };
        let hosts = self.hosts.iter().filter(|host| host.chunk == chunk);
        let copies = hosts.filter(|host| host.disk.has_synced(id) || host.forgotten.contains(&id)).count();
        Promise::Durable.require(copies > REPLICAS / 2, || format!("{id:?} was applied with {copies} synced"))
    }

    /// A follower that has joined a serving leader shows nothing that the leader has not applied, and lacks
    /// nothing through its own applied prefix. Later writes would hide a difference before the disks are compared.
    pub(super) fn watch_follower(&self, at: HostId) -> Result<(), Violation> {
        let (host, image) = (&self.hosts[at], &self.hosts[at].disk.live);
        let Some(group) = host.group().filter(|it| !self.vouches().is_empty() && !it.is_set_aside()) else {
            return Ok(());
        };
        let is_joined = |&leader: &HostId| {
            self.group(leader).is_some_and(|it| it.term() == image.state.term_history.term())
        };
        let leader = self
            .leaders(host.chunk)
            .find(is_joined)
            .filter(|_| group.term() == image.state.term_history.term());
        let Some(leader) = leader.filter(|&leader| !self.hosts[leader].forgetful) else { return Ok(()) };
        let pairs = image.blocks.iter().zip(&self.hosts[leader].disk.live.blocks);
        let through = group.blocks_through();
        let differing = pairs.enumerate().position(|(sector, (own, led))| {
            // A log-only replica may keep a write that a vouched election has dropped. It serves no read, salvage lists
            // what it takes from it as outdated, and its resync replaces each block that has such a stamp.
            let may_be_dropped_write =
                group.is_log_only() && own.stamp > through && self.is_unchanged_since_joining(at, sector);
            own != led && led.stamp <= own.stamp.max(through) && !may_be_dropped_write
        });
        Promise::Final.require(differing.is_none(), || {
            format!("host {at} differs from leader {leader} in sector {differing:?}")
        })
    }

    /// The latest leader could be read at any moment, so its blocks must always be good enough.
    pub(super) fn watch_leader(&mut self, at: HostId) -> Result<(), Violation> {
        let host = &self.hosts[at];
        let Some(group) = host.group().filter(|group| group.is_serving() && !host.is_set_back) else {
            return Ok(());
        };
        let voters = &group.chunk_state().members.voters;
        let replaced = voters.len() == REPLICAS && *voters != super::initial_config(host.chunk).voters;
        self.sights.note(Sight::Replaced, replaced);
        if self.histories[host.chunk].terms.last() != Some(&group.term()) {
            return Ok(());
        }
        let blocks = &host.disk.live.blocks;
        let unreadable = span(group.chunk_state().intent.map_or(Range::default(), |intent| intent.range));
        let floors = &self.oracle.floors[host.chunk * blocks.len()..];
        for (sector, (block, &(least, promise))) in blocks.iter().zip(floors).enumerate() {
            promise.require(block.write >= least || unreadable.contains(&sector), || {
                format!("leader {at} would read sector {sector} as {:?} after {least:?}", block.write)
            })?;
        }
        Ok(())
    }
}
