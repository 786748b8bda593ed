//! The loss of any one disk must lose nothing, so every applied entry must stay durable on two members.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use parvol_consensus::Action;
use parvol_types::Index;

use super::{HostId, World};
use crate::disk::{Image, span};
use crate::host::Host;
use crate::{Promise, Violation};

impl Host {
    /// Whether it is log-only, and never had the blocks of something that it has lost.
    fn is_log_only_since_a_loss(&self) -> bool {
        let mut lost = self.forgotten.iter().map(|id| id.index).chain([self.forgotten_through]);
        self.disk.durable.state.log_only_after.is_some_and(|after| lost.any(|lost| lost > after))
    }
}

impl World {
    /// The sectors whose last acknowledged write, or a later one, is in an image of this host's disk.
    pub(super) fn acknowledged_sectors(&self, at: HostId, image: &Image) -> BTreeSet<usize> {
        let floors = &self.oracle.floors[self.hosts[at].chunk * image.blocks.len()..];
        let blocks = image.blocks.iter().map(|block| block.write).enumerate();
        let entries = image.records.values().flat_map(|record| {
            let range = if let Action::Command(_, op, _) = record.entry.action { op.range() } else { None };
            span(range.unwrap_or_default()).map(|sector| (sector, record.payload))
        });
        let held = blocks.filter(|_| image.state.log_only_after.is_none()).chain(entries);
        held.filter(|&(sector, write)| floors[sector].0.number > 0 && write >= floors[sector].0)
            .map(|(sector, _)| sector)
            .collect()
    }

    /// The group's own acts leave every acknowledged write on two disks. This goes by what owners were told, and not by
    /// slots, so it holds after a vouch too. A disk that a fault has struck still counts.
    pub(super) fn check_what_was_given_up(
        &self,
        at: HostId,
        held_before: &BTreeSet<usize>,
    ) -> Result<(), Violation> {
        // Any other planted fault is to be caught by the promise that its test names.
        #[cfg(feature = "planted-faults")]
        if self.setup.settings.planted.is_some() && !planted!(self.setup, ResetAnyDiverged) {
            return Ok(());
        }
        for sector in held_before.difference(&self.acknowledged_sectors(at, &self.hosts[at].disk.live)) {
            let holds = |&(other, host): &(HostId, &Host)| {
                host.chunk == self.hosts[at].chunk
                    && (!host.forgotten.is_empty()
                        || host.forgotten_through > Index(0)
                        || self.cloned.as_ref().is_some_and(|cloned| cloned.at == other)
                        || other != at
                            && self.acknowledged_sectors(other, &host.disk.survivors()).contains(sector))
            };
            let holders = self.hosts.iter().map(|host| &**host).enumerate().filter(holds).count();
            Promise::Durable.require(holders >= 2, || {
                format!("host {at} gave up sector {sector}, which {holders} others hold")
            })?;
        }
        Ok(())
    }

    /// Only what a crash would leave counts, and only on members: a replica that has been removed may
    /// be deleted at any time. A copy that a rollback or damage took still counts, since the promises
    /// cover one such loss and not a second.
    pub(super) fn count_copies(&mut self, chunk: usize) -> Result<(), Violation> {
        let history = &self.histories[chunk];
        let members = || history.members.all().map(|id| &*self.hosts[id.serial as usize]);
        // Such a loss can leave two replicas log-only. The chunk then depends on the third disk, whatever they keep.
        let log_only = members().filter(|host| host.disk.durable.state.log_only_after.is_some());
        if log_only.count() > 1 && members().any(Host::is_log_only_since_a_loss) {
            let last = history.slots.last_key_value().map_or(Index(0), |(&last, _)| last);
            self.histories[chunk].on_one_disk_through = last;
            return Ok(());
        }
        let in_blocks = |host: &Host| host.disk.durable.complete_through().max(host.forgotten_through);
        let highest_two =
            |(first, second): (Index, Index), next: Index| (first.max(next), second.max(first.min(next)));
        let (_, in_blocks_twice) = members().map(in_blocks).fold(Default::default(), highest_two);
        let after = in_blocks_twice.max(history.on_one_disk_through);
        for &id in history.slots.range((Excluded(after), Unbounded)).flat_map(|(_, id)| id) {
            let holds = |host: &&Host| {
                id.index <= in_blocks(host) || host.disk.would_recover(id) || host.forgotten.contains(&id)
            };
            Promise::Durable.require(members().filter(holds).nth(1).is_some(), || {
                let holders: Vec<u32> = members().filter(holds).map(|host| host.id.node.0).collect();
                format!("{id:?} is applied, and durable only on hosts {holders:?}")
            })?;
        }
        Ok(())
    }
}
