//! Checks against a replica's assignment: how far its volume reaches, and which nodes hold its chunk.
//!
//! A node that cannot reach a manager may have missed a resize or a move, and must serve all the same (C12).
//! So before it goes on refusing a command or a peer, a replica asks the members that it knows.

use std::time::Duration;

use parvol_consensus::{Body, Group, Message, VoterEcho};
use parvol_types::request::{Command, RequestError};
use parvol_types::version::Level;
use parvol_types::{NodeId, ReplicaId, Time};
use parvol_wire::Payload;

use super::ReplicaInfo;
use super::spec::ReplicaSpec;
use crate::context::Turn;
use crate::peers::Channel;
use crate::{AssignmentMessage, GroupMessage};

/// Commands past the end of the volume make a leader ask for its size at most this often.
const ASK_SIZE_EVERY: Duration = Duration::from_millis(100);
/// How long another member's word for a node holds. By then that node leads, or is a member in the log.
const CONFIRMED_FOR: Duration = Duration::from_secs(10);

/// What other members have said. It is not saved, since they can be asked again.
pub(super) struct AssignmentCheck {
    replica: ReplicaInfo,
    volume_bytes: u64,
    ask_size_at: Time,
    /// Nodes that hold the chunk, and until when that is believed.
    holders: Vec<(NodeId, Time)>,
}

impl AssignmentCheck {
    pub fn new(replica: ReplicaInfo) -> Self {
        Self { replica, volume_bytes: 0, ask_size_at: Time::default(), holders: Vec::new() }
    }

    /// Refuses a command that reaches outside the volume. That is never final, because the volume may have grown.
    pub fn check_within_volume(
        &mut self,
        turn: &mut Turn,
        spec: &ReplicaSpec,
        group: &Group,
        command: &Command,
    ) -> Result<(), RequestError> {
        let ReplicaInfo { chunk, chunk_bytes, .. } = self.replica;
        let end = match command.op {
            // Only the next chunk can decide an intent, so it must exist.
            op if op.prepares() => chunk_bytes + 1,
            op => op.range().map_or(0, |range| range.end()),
        };
        let start = u64::from(chunk.index) * chunk_bytes;
        if end <= self.volume_bytes(spec).saturating_sub(start) || !is_for_admission(group, command) {
            return Ok(());
        }
        if turn.context.now >= self.ask_size_at {
            self.ask_size_at = turn.context.now + ASK_SIZE_EVERY;
            self.ask(turn, members(spec, group), AssignmentMessage::AskSize);
        }
        Err(RequestError::Busy)
    }

    /// The answer to a fence has the volume's size, which only a majority of chunk 0 is sure to know. The followers tell it
    /// while they store the fence.
    pub fn refresh_size(&self, turn: &mut Turn, spec: &ReplicaSpec, group: &Group) {
        if self.replica.chunk.index == 0 && turn.context.store.level() >= Level::FOURTH {
            self.ask(turn, members(spec, group), AssignmentMessage::AskSize);
        }
    }

    /// Whether a message is from a node that holds this chunk. No other is heard, since even one that changes
    /// nothing can be answered with data.
    pub fn check_sender(
        &self,
        turn: &mut Turn,
        spec: &ReplicaSpec,
        group: &Group,
        sender: ReplicaId,
        group_message: &GroupMessage,
    ) -> bool {
        // A node answers a roll call even for a replica that it no longer has.
        let is_answer = matches!(
            group_message,
            GroupMessage::Consensus(Message {
                body: Body::CompareReply { .. } | Body::Echo(VoterEcho { abstains: true, .. }),
                ..
            })
        );
        if is_retired(spec, sender) && !is_answer {
            return false;
        }
        let (now, node) = (turn.context.now, sender.node);
        let is_holder = members(spec, group).any(|member| member.node == node)
            || self.holders.iter().any(|&(holder, until)| holder == node && now < until);
        // Asking about the sender of a question could go round in a circle.
        if !is_holder && !matches!(group_message, GroupMessage::Assignment(_)) {
            self.ask(turn, members(spec, group), AssignmentMessage::AskHolder(node));
        }
        is_holder
    }

    pub fn on_message(
        &mut self,
        turn: &mut Turn,
        spec: &ReplicaSpec,
        group: &Group,
        from: ReplicaId,
        message: AssignmentMessage,
    ) {
        let now = turn.context.now;
        match message {
            AssignmentMessage::AskSize => {
                self.tell(turn, from, AssignmentMessage::Size(self.volume_bytes(spec)))
            }
            AssignmentMessage::Size(bytes) => self.volume_bytes = self.volume_bytes(spec).max(bytes),
            AssignmentMessage::AskHolder(node) if members(spec, group).any(|member| member.node == node) => {
                self.tell(turn, from, AssignmentMessage::Holder(node));
            }
            AssignmentMessage::AskHolder(_) => {}
            AssignmentMessage::Holder(node) if turn.context.peers.table.knows(node) => {
                self.holders.retain(|&(holder, until)| holder != node && now < until);
                self.holders.push((node, now + CONFIRMED_FOR));
            }
            AssignmentMessage::Holder(_) => {}
        }
    }

    pub fn volume_bytes(&self, spec: &ReplicaSpec) -> u64 {
        spec.metadata().volume_bytes.max(self.volume_bytes)
    }

    fn ask(&self, turn: &mut Turn, members: impl Iterator<Item = ReplicaId>, question: AssignmentMessage) {
        let mut members: Vec<_> =
            members.filter(|member| turn.context.peers.table.is_up(member.node)).collect();
        members.sort_unstable();
        members.dedup();
        members.into_iter().for_each(|member| self.tell(turn, member, question));
    }

    fn tell(&self, turn: &mut Turn, to: ReplicaId, message: AssignmentMessage) {
        self.replica.send(turn, to, Channel::Control, GroupMessage::Assignment(message), &Payload::EMPTY);
    }
}

/// The other replicas that the last assignment or the log names, and the leader. Some come more than once.
///
/// A voter's log may be any number of moves behind, so only the assignment is sure to name every other voter.
fn members(spec: &ReplicaSpec, group: &Group) -> impl Iterator<Item = ReplicaId> {
    let assigned = spec.metadata().members.iter().copied().filter(|&member| member != group.id());
    assigned.chain(group.peers())
}

/// Whether a later member has taken this one's place, and a manager has seen that move end. A log that has forgotten
/// the move still names it, and the two would be a majority beside the present members (C9).
fn is_retired(spec: &ReplicaSpec, replica: ReplicaId) -> bool {
    let serials = spec.metadata().members.iter().map(|member| member.serial);
    serials.filter(|&serial| serial >= replica.serial).min().is_some_and(|next| next > replica.serial)
}

/// False if the group is sure to refuse the command, and has a better reason to give.
fn is_for_admission(group: &Group, command: &Command) -> bool {
    group.is_serving() && command.epoch >= group.chunk_state().epoch && group.is_well_formed(command)
}
