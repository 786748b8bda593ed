//! Notices that a leader gets no work done, although its peers answer pings.
//!
//! The remedies come in the order of their cost. A follower that stores nothing has its path checked, which
//! finds most causes and marks the link as down on both sides. Then its connections are replaced. If nothing
//! commits even so, or the leader does not get to serve, it is stuck. Only the checks are made while a follower is
//! busy, and none of this concerns one that is full: a successor would wait just as long.

use parvol_consensus::Group;
use parvol_types::timing::{GIVE_UP, OVERDUE, STUCK};
use parvol_types::{ChunkId, Index, NodeId, ReplicaId, Time};

use crate::context::{NodeContext, Turn};
use crate::resync::ResyncSender;

const HUNG_AFTER_PERIODS: u32 = STUCK.div_duration_f32(OVERDUE) as u32;
const RECONNECT_AFTER_PERIODS: u32 = 4;
const RESIGN_AFTER_PERIODS: u32 = GIVE_UP.div_duration_f32(OVERDUE) as u32;

#[derive(Default)]
pub(crate) struct Watchdog {
    next_look: Time,
    awaited: Vec<Awaited>,
    has_hung_follower: bool,
    applied: Index,
    periods_without_commit: u32,
}

/// A follower that lacked entries at the last look.
struct Awaited {
    node: NodeId,
    stored: Index,
    /// For how many periods it has stored nothing, and for how many without being busy.
    unchanged_periods: u32,
    idle_periods: u32,
    is_hung: bool,
}

impl Watchdog {
    /// Returns whether the leader is stuck.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        chunk: ChunkId,
        group: &Group,
        resyncs: &ResyncSender,
    ) -> bool {
        if turn.context.now < self.next_look {
            return false;
        }
        self.next_look = turn.context.now + OVERDUE;
        check_paths_of_resyncs(turn, group, resyncs);
        let is_any_storing = self.watch_followers(turn, group);
        self.has_hung_follower = self.awaited.iter().any(|it| it.is_hung);

        let applied = group.applied().prefix();
        let is_stuck = std::mem::replace(&mut self.applied, applied) == applied
            && !is_any_storing
            && holds_up_sound_voters(turn, chunk, group)
            && !has_reason_to_wait(turn.context, group, resyncs);
        let periods = &mut self.periods_without_commit;
        *periods = if is_stuck { *periods + 1 } else { 0 };
        *periods >= RESIGN_AFTER_PERIODS && std::mem::take(periods) > 0
    }

    /// The group's own timer does not run for a voter that is down, or that is being resynced.
    pub fn deadline(&self, turn: &mut Turn, chunk: ChunkId, group: &Group) -> Option<Time> {
        (self.periods_without_commit > 0 || holds_up_sound_voters(turn, chunk, group))
            .then_some(self.next_look)
    }

    /// Whether a follower is stalled, and has long stored nothing. A group that needs it still takes it to be up.
    pub fn is_hung(&self, group: &Group, follower: ReplicaId) -> bool {
        self.awaited
            .iter()
            .any(|it| it.is_hung && it.node == follower.node && group.stored_by(follower) == Some(it.stored))
    }

    /// Whether that held for any at the last look.
    pub fn has_hung_follower(&self) -> bool {
        self.has_hung_follower
    }

    /// Returns whether an awaited follower has got further since the last look.
    fn watch_followers(&mut self, turn: &mut Turn, group: &Group) -> bool {
        let (before, peers) = (std::mem::take(&mut self.awaited), &mut turn.context.peers);
        let mut is_any_storing = false;
        for (node, stored) in group.awaited_followers() {
            let (mut unchanged_periods, mut idle_periods) = (0, 0);
            match before.iter().find(|earlier| earlier.node == node) {
                Some(earlier) if earlier.stored == stored => {
                    peers.table.check_path(node, turn.context.now);
                    peers.send_keep_alives(turn.net, turn.context.now, node);
                    // A quiet link's pongs are too rare to say whether the peer is busy.
                    peers.table.ping_now(node, turn.context.now);
                    unchanged_periods = earlier.unchanged_periods.saturating_add(1);
                    idle_periods =
                        if peers.table.health(node).is_busy() { 0 } else { earlier.idle_periods + 1 };
                }
                earlier => is_any_storing |= earlier.is_some(),
            }
            if idle_periods > 0 && idle_periods % RECONNECT_AFTER_PERIODS == 0 && peers.table.is_up(node) {
                // The group then asks the follower where it stands, and one that is mute is no longer in sync.
                peers.reconnect(turn.net, turn.context.now, node);
            }
            let is_hung = unchanged_periods >= HUNG_AFTER_PERIODS && peers.table.is_stalled(node);
            self.awaited.push(Awaited { node, stored, unchanged_periods, idle_periods, is_hung });
        }
        is_any_storing
    }
}

fn holds_up_sound_voters(turn: &mut Turn, chunk: ChunkId, group: &Group) -> bool {
    let links = turn.links(chunk);
    // A voter that is not up may be at fault itself, or cut off from this node alone. The leader finds out only
    // by resigning, so it must have no slow start to repeat, and for a silent voter no reads that it serves.
    let (context, is_serving) = (&*links.context, group.is_serving());
    let may_try = group.is_untrusted() || !context.is_behind();
    let may_take_part = |node| {
        context.is_up_for(chunk, node) || may_try && (!is_serving || context.peers.table.is_reachable(node))
    };
    group.holds_up_sound_voters(may_take_part, &links)
}

/// Whether a successor would wait just as long: for a voter's resync, for room, or for a busy peer.
fn has_reason_to_wait(context: &NodeContext, group: &Group, resyncs: &ResyncSender) -> bool {
    let peers = &context.peers;
    let has_path = |node| peers.table.is_reachable(node) && !peers.table.health(node).is_path_down();
    let is_resync_slow = |to: ReplicaId| {
        group.latest_members().has_voter(to)
            && (resyncs.is_catching_up(context, to) || has_path(to.node) && peers.table.is_full(to.node))
    };
    // An untrusted replica that lacks a path to a voter would not serve however fast the others were.
    let could_serve = !group.is_untrusted() || group.has_quorum(has_path);
    let is_busy =
        |peer: ReplicaId| peers.table.is_reachable(peer.node) && peers.table.health(peer.node).is_busy();
    resyncs.followers().any(is_resync_slow) || could_serve && group.peers().any(is_busy)
}

/// A path that is down may be this node's fault. A follower that is being resynced cannot be handed the lead,
/// and helps to elect another only once its own path is down too.
fn check_paths_of_resyncs(turn: &mut Turn, group: &Group, resyncs: &ResyncSender) {
    let peers = &mut turn.context.peers;
    if resyncs.is_active() && group.peers().any(|peer| peers.table.health(peer.node).is_path_down()) {
        resyncs.followers().for_each(|to| peers.table.check_path(to.node, turn.context.now));
    }
}
