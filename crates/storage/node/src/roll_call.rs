//! Answers a roll call, or abstains as a witness, for a replica that cannot do so itself (C8).
//!
//! It may be absent, or stopped, or its node may be unable to call the asker. It would hold the roll call up for seconds,
//! and then count as lost although it knows. So this answer goes back along the asker's own connection.

use parvol_consensus::{Body, Group, Message};
use parvol_io::Conn;
use parvol_types::limits::SMALL_WRITE_BYTES;
use parvol_types::{NodeId, ReplicaId};
use parvol_wire::Payload;

use crate::context::Turn;
use crate::peers::Channel;
use crate::replicas::Replicas;
use crate::{GroupMessage, PeerMessage, disk_history};

/// Does nothing for any other message, or if the replica can answer.
pub(crate) fn answer_if_unable(
    turn: &mut Turn,
    replicas: &Replicas,
    (conn, node): (Conn, NodeId),
    asked: &PeerMessage,
) {
    let &PeerMessage::Group { chunk, from, to, group_message: GroupMessage::Consensus(ref message) } = asked
    else {
        return;
    };
    if !matches!(message.body, Body::Compare(..) | Body::Announce(..) | Body::Propose(_)) {
        return;
    }
    let (peers, now) = (&mut turn.context.peers, turn.context.now);
    if let Body::Compare(..) = message.body {
        // If the replica's own answer is lost, this finds out before the question is repeated.
        peers.table.need_news_of(node, now);
    }
    let can_call = peers.continuity.admits(conn) && peers.table.is_reachable(node);
    let replica = replicas.get(chunk).filter(|replica| replica.id() == to);
    if replica.is_some_and(|replica| can_call || !replica.knows(node)) {
        return;
    }
    let Some(answer) = answer(replica.map(|replica| replica.group()), message) else { return };
    let group_message = GroupMessage::Consensus(answer);
    let reply =
        PeerMessage::Group { chunk, from: to.serial, to: ReplicaId { node, serial: from }, group_message };
    if can_call {
        peers.send(turn.net, now, node, Channel::Control, &reply, &Payload::EMPTY);
    } else if turn.net.unsent_bytes(conn) as u64 <= SMALL_WRITE_BYTES / 4 {
        parvol_wire::send(turn.net, conn, &reply);
    }
}

fn answer(group: Option<&Group>, message: &Message) -> Option<Message> {
    let Body::Compare(question, theirs) = &message.body else { return Group::abstain(group, message) };
    let mine = group.map(|group| Box::new(group.compared_with(theirs)));
    Some(Message { term: group.map_or(message.term, Group::term), body: Body::CompareReply(*question, mine) })
}

/// Hands the replicas the answers that have come back in that way.
pub(crate) fn deliver_answers(turn: &mut Turn, replicas: &mut Replicas) {
    for (node, answer) in std::mem::take(&mut turn.context.peers.roll_call_answers) {
        if let PeerMessage::Group { chunk, from, to, group_message } = answer
            && !turn.context.peers.continuity.is_isolated()
        {
            let from = ReplicaId { node, serial: from };
            disk_history::deliver(turn, replicas, chunk, (from, to), group_message, Payload::EMPTY);
        }
    }
}
