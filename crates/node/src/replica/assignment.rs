//! Checks against a replica's assignment: how far its volume reaches, and which nodes hold its chunk.
//!
//! A node that cannot reach a manager may have missed a resize or a move, and must serve all the same (C12).
//! So before it goes on refusing a command or a peer, a replica asks the members that it knows.

use std::time::Duration;

use parvol_consensus::Group;
use parvol_types::request::{Command, Op, Refusal};
use parvol_types::{NodeId, ReplicaId, Time};
use parvol_wire::Payload;

use super::Replica;
use crate::context::Turn;
use crate::peers::Lane;
use crate::{AssignmentMessage, Talk};

/// Commands past the end of the volume make a leader ask for its size at most this often.
const ASK_SIZE_EVERY: Duration = Duration::from_millis(100);
/// How long another member's word for a node holds. By then that node leads, or is a member in the log.
const CONFIRMED_FOR: Duration = Duration::from_secs(10);

/// What other members have said. It is not saved, since they can be asked again.
#[derive(Default)]
pub(super) struct FromPeers {
    volume_bytes: u64,
    ask_size_at: Time,
    /// Nodes that hold the chunk, and until when that is believed.
    holders: Vec<(NodeId, Time)>,
}

impl Replica {
    /// Refuses a command that reaches outside the volume. That is never final, because the volume may have grown.
    pub(super) fn check_within_volume(&mut self, turn: &mut Turn, command: &Command) -> Result<(), Refusal> {
        let end = match command.op {
            // Only the next chunk can decide an intent, so it must exist.
            Op::Prepare(..) => self.chunk_bytes + 1,
            op => op.range().map_or(0, |range| range.end()),
        };
        let start = u64::from(self.chunk.index) * self.chunk_bytes;
        if end <= self.volume_bytes().saturating_sub(start) || !is_for_admission(&self.group, command) {
            return Ok(());
        }
        if turn.host.now >= self.from_peers.ask_size_at {
            self.from_peers.ask_size_at = turn.host.now + ASK_SIZE_EVERY;
            self.ask_members(turn, AssignmentMessage::AskSize);
        }
        Err(Refusal::Busy)
    }

    /// Whether a message is from a node that holds this chunk. No other is heard, since even one that changes
    /// nothing can be answered with data.
    pub(super) fn check_sender(&mut self, turn: &mut Turn, node: NodeId, talk: &Talk) -> bool {
        let now = turn.host.now;
        let is_holder = self.members().any(|member| member.node == node)
            || self.from_peers.holders.iter().any(|&(holder, until)| holder == node && now < until);
        // Asking about the sender of a question could go round in a circle.
        if !is_holder && !matches!(talk, Talk::Assignment(_)) {
            self.ask_members(turn, AssignmentMessage::AskHolder(node));
        }
        is_holder
    }

    pub(super) fn on_assignment_message(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        message: AssignmentMessage,
    ) {
        let now = turn.host.now;
        match message {
            AssignmentMessage::AskSize => self.tell(turn, from, AssignmentMessage::Size(self.volume_bytes())),
            AssignmentMessage::Size(bytes) => self.from_peers.volume_bytes = self.volume_bytes().max(bytes),
            AssignmentMessage::AskHolder(node) if self.members().any(|member| member.node == node) => {
                self.tell(turn, from, AssignmentMessage::Holder(node));
            }
            AssignmentMessage::AskHolder(_) => {}
            AssignmentMessage::Holder(node) if turn.host.peers.knows(node) => {
                self.from_peers.holders.retain(|&(holder, until)| holder != node && now < until);
                self.from_peers.holders.push((node, now + CONFIRMED_FOR));
            }
            AssignmentMessage::Holder(_) => {}
        }
    }

    fn volume_bytes(&self) -> u64 {
        self.metadata().volume_bytes.max(self.from_peers.volume_bytes)
    }

    /// The other replicas that its last assignment or its log names, and its leader. Some come more than once.
    ///
    /// A voter's log may be any number of moves behind, so only the assignment is sure to name every other voter.
    fn members(&self) -> impl Iterator<Item = ReplicaId> {
        let assigned = self.metadata().members.iter().copied().filter(|&member| member != self.id());
        assigned.chain(self.group.peers())
    }

    fn ask_members(&self, turn: &mut Turn, question: AssignmentMessage) {
        let mut members: Vec<_> =
            self.members().filter(|member| turn.host.peers.is_up(member.node)).collect();
        members.sort_unstable();
        members.dedup();
        members.into_iter().for_each(|member| self.tell(turn, member, question));
    }

    fn tell(&self, turn: &mut Turn, to: ReplicaId, message: AssignmentMessage) {
        self.send(turn, to, Lane::Control, Talk::Assignment(message), &Payload::EMPTY);
    }
}

/// False if the group is sure to refuse the command, and has a better reason to give.
fn is_for_admission(group: &Group, command: &Command) -> bool {
    group.is_serving() && command.epoch >= group.ledger().epoch && group.is_well_formed(command)
}
