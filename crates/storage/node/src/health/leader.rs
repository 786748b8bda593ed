//! Who should lead a group. This is the only place where a node gives up a leadership for its health or for balance.

use parvol_consensus::Group;
use parvol_types::timing::{HICCUP, HOLD_DOWN, MEMORY, OVERDUE, RETRANSMIT, STUCK};
use parvol_types::{ChunkId, NodeId, ReplicaId, Term, Time};

use super::Grade;
use crate::context::{NodeContext, Turn};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Choice {
    Stay,
    HandTo(ReplicaId),
    /// A transfer would need the leader to catch its successor up, which it cannot.
    Resign,
}

/// `followers` are those that could take over at once. `spread` shares one node's groups among them.
fn choose_leader(
    leader: Grade,
    followers: &[(ReplicaId, Grade)],
    preferred: Option<ReplicaId>,
    spread: usize,
) -> Choice {
    let good: Vec<_> = followers.iter().filter(|it| it.1 == Grade::Good).map(|it| it.0).collect();
    match (leader, preferred.filter(|preferred| good.contains(preferred))) {
        (Grade::Stuck | Grade::Down, _) => Choice::Resign,
        (_, Some(preferred)) => Choice::HandTo(preferred),
        (Grade::Slow, None) if !good.is_empty() => Choice::HandTo(good[spread % good.len()]),
        (Grade::Good | Grade::Slow, None) => Choice::Stay,
    }
}

/// Asks [`choose_leader`] from time to time, and does as it says.
pub(crate) struct LeaderChoice {
    /// The replica that the manager wants to lead.
    preferred: Option<ReplicaId>,
    /// The leader's grade at the last choice. Another is made as soon as that has changed, or at `choose_at`.
    grade: Grade,
    choose_at: Time,
    /// A leader first answers the requests that have waited for it to serve. One that a gateway has asked for stays much
    /// longer, and the gateway asks again while it cannot use the last one.
    stays_until: Time,
    was_serving: bool,
    /// Until then a new group's other members leave its first election to the preferred leader, whose orders may come
    /// later than theirs. If one of them won, it would only have to hand over.
    head_start_ends: Time,
}

impl LeaderChoice {
    pub fn new(now: Time) -> Self {
        let (choose_at, stays_until) = Default::default();
        Self {
            preferred: None,
            grade: Grade::Good,
            choose_at,
            stays_until,
            was_serving: false,
            head_start_ends: now + STUCK,
        }
    }

    pub fn preferred(&self) -> Option<ReplicaId> {
        self.preferred
    }

    pub fn prefer(&mut self, preferred: Option<ReplicaId>) {
        self.preferred = preferred;
    }

    /// A node must have been back, and a leader in office, for a while before the leadership is evened out.
    pub fn postpone(&mut self, context: &mut NodeContext) {
        self.choose_at = self.choose_at.max(context.jittered(HOLD_DOWN.first));
    }

    pub fn on_elected(&mut self, context: &mut NodeContext) {
        self.grade = Grade::Good;
        self.postpone(context);
    }

    pub fn on_peer_changed(&mut self, context: &mut NodeContext, node: NodeId) {
        if self.preferred.is_some_and(|preferred| preferred.node == node) {
            self.postpone(context);
        }
    }

    /// Asks for the leadership, whoever is preferred, because a gateway cannot use the leader. This replica may be
    /// unfit to take over, so it also checks the path to the leader: if that fails, it helps to elect another.
    pub fn request_lead(&mut self, context: &mut NodeContext, group: &mut Group) {
        self.stays_until = context.now + MEMORY;
        if let Some(leader) = group.leader().filter(|&leader| leader != group.id()) {
            context.peers.table.check_path(leader.node, context.now);
        }
        group.request_lead();
    }

    /// Requests have waited for an election, or a fence for its roll call. A successor would make them wait again.
    pub fn stay_for_a_while(&mut self, now: Time) {
        self.stays_until = self.stays_until.max(now + OVERDUE);
    }

    /// Whether the group's first election is still another replica's to start.
    pub fn has_head_start(&self, context: &NodeContext, group: &Group) -> bool {
        group.term() == Term(0) && context.now < self.head_start_ends && self.prefers_another(context, group)
    }

    /// `grade` is this node's, as this group's leader.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        chunk: ChunkId,
        group: &mut Group,
        grade: Grade,
        is_resyncing: bool,
    ) {
        let now = turn.context.now;
        if !std::mem::replace(&mut self.was_serving, group.is_serving()) {
            self.stay_for_a_while(now);
        }
        if grade != Grade::Stuck && self.deadline(turn.context, group).is_none_or(|due| now < due) {
            return;
        }
        self.grade = grade;
        let in_sync = group.report(&turn.links(chunk)).map_or(Vec::new(), |report| report.in_sync);
        let context = &mut *turn.context;
        // A transfer ends every resync, and would make a long one start again. A full successor would hand back.
        let could_lead = |id: &ReplicaId| {
            *id != group.id()
                && !context.peers.table.is_full(id.node)
                && !(is_resyncing && grade == Grade::Good)
        };
        let graded = |id: ReplicaId| (id, context.peers.table.health(id.node).grade_as_successor(now));
        let followers: Vec<_> = in_sync.into_iter().filter(could_lead).map(graded).collect();
        match choose_leader(grade, &followers, self.preferred, chunk.index as usize) {
            Choice::Resign => {
                tracing::warn!(%chunk, "giving up the lead, since nothing commits");
                group.resign();
                context.health.note_resignation(now);
            }
            Choice::HandTo(successor) if grade == Grade::Slow => {
                group.transfer(successor);
                self.choose_at = now + HICCUP;
            }
            // Balance is not worth that wait. The next look finds the outcome of the probe that this one has asked for.
            Choice::HandTo(_)
                if group.counted_voters().iter().any(|&voter| {
                    voter != group.id() && context.peers.may_hold_up_election(voter.node, now)
                }) =>
            {
                self.choose_at = now + OVERDUE / 2;
            }
            Choice::HandTo(successor)
                if !context.peers.table.health(successor.node).path_check.has_passed(now) =>
            {
                context.peers.table.check_path(successor.node, now);
                context.peers.table.ping_now(successor.node, now);
                self.choose_at = now + RETRANSMIT;
            }
            Choice::HandTo(successor) => {
                group.transfer(successor);
                self.postpone(context);
            }
            Choice::Stay if grade == Grade::Slow => self.choose_at = now + HICCUP,
            Choice::Stay => self.postpone(context),
        }
    }

    /// Absent while the choice can only be to stay.
    pub fn deadline(&self, context: &NodeContext, group: &Group) -> Option<Time> {
        let grade = context.health.grade();
        let due = if grade > self.grade { context.now } else { self.choose_at };
        ((grade != Grade::Good || self.prefers_another(context, group)) && group.is_serving())
            .then(|| due.max(self.stays_until))
    }

    fn prefers_another(&self, context: &NodeContext, group: &Group) -> bool {
        self.preferred.is_some_and(|other| other != group.id() && context.peers.table.is_up(other.node))
    }
}

#[cfg(test)]
mod tests {
    use super::Grade::{Down, Good, Slow, Stuck};
    use super::*;

    #[test]
    fn a_leadership_goes_only_to_a_good_follower() {
        let [a, b] = [1, 2].map(|serial| ReplicaId { node: NodeId(serial), serial });
        for (leader, [of_a, of_b], preferred, choices) in [
            (Good, [Good, Good], None, [Choice::Stay; 2]),
            (Good, [Good, Good], Some(b), [Choice::HandTo(b); 2]),
            (Good, [Good, Slow], Some(b), [Choice::Stay; 2]),
            (Slow, [Good, Good], None, [Choice::HandTo(a), Choice::HandTo(b)]),
            (Slow, [Good, Good], Some(b), [Choice::HandTo(b); 2]),
            (Slow, [Good, Stuck], Some(b), [Choice::HandTo(a); 2]),
            (Slow, [Slow, Down], Some(a), [Choice::Stay; 2]),
            (Stuck, [Slow, Slow], None, [Choice::Resign; 2]),
        ] {
            let chosen =
                [0, 1].map(|spread| choose_leader(leader, &[(a, of_a), (b, of_b)], preferred, spread));
            assert_eq!(chosen, choices, "{leader:?} beside {of_a:?} and {of_b:?}");
        }
    }
}
