//! The loss of any one disk must lose nothing, so every applied entry must stay durable on two members.

use std::ops::Bound::{Excluded, Unbounded};

use parvol_types::Index;

use super::World;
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
