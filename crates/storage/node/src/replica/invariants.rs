//! A replica's part of [`Node::check_invariants`](crate::Node::check_invariants).

use parvol_types::Time;

use super::Replica;
use crate::context::NodeContext;

impl Replica {
    /// The memory that its waiting requests hold.
    pub fn request_bytes(&self) -> u64 {
        self.requests.held_bytes()
    }

    pub fn active_passes(&self) -> usize {
        self.resync_sender.active_passes()
    }

    pub fn check_invariants(&self, context: &NodeContext) {
        self.requests.check_invariants(&context.scheduler);
        self.resync_sender.check_invariants(&context.scheduler);
        self.repair.check_invariants();
    }

    /// Checks what holds once the replica has been advanced, until its next event. `wakeup` is its next turn.
    pub fn check_advanced(&self, context: &NodeContext, wakeup: Option<Time>) {
        let Self { chunk, group, requests, resync_sender: sender, resync_receiver: receiver, .. } = self;
        assert!(self.fresh.is_empty(), "{chunk} keeps a payload beyond its step");
        assert!(group.is_leader() || !sender.is_active(), "{chunk} sends a resync without leading");
        assert!(
            group.is_leader() || !requests.awaits_group(),
            "{chunk} owes an answer that only a leader gives"
        );
        assert!(
            !group.is_receiving_resync() || receiver.is_active(),
            "{chunk} waits for a resync that has ended"
        );
        for due in [self.timer.deadline(), receiver.deadline(), self.repair.deadline()].into_iter().flatten()
        {
            assert!(wakeup.is_some_and(|wakeup| wakeup <= due), "{chunk} will sleep through a deadline");
        }
        let has_work = sender.is_active() || requests.deadline(context.now).is_some();
        assert!(wakeup.is_some() || !has_work, "{chunk} sleeps with work to do");
    }
}
