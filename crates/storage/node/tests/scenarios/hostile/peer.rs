//! A fourth node, which is a peer of the others and holds no replica of the chunk that it speaks of.

use parvol_consensus::{Body, Message};
use parvol_io::virt::VirtNet;
use parvol_io::{Conn, Net, NetEvent};
use parvol_node::{BlockRepairMessage, CreditRequest, GroupMessage, PeerMessage};
use parvol_types::control::NodeAddress;
use parvol_types::{ChunkId, EntryId, Index, NodeId, Range, ReplicaId, Term, VolumeId};
use parvol_wire::{Caller, Hello};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};

const CHUNK: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };
const OUTSIDER: ReplicaId = ReplicaId { node: NodeId(9), serial: 9 };
/// The machine that is spoken to, which is a follower.
const FOLLOWER: usize = 2;

struct Outsider {
    cluster: Cluster,
    net: VirtNet,
    conn: Conn,
    greeted: Vec<Conn>,
}

impl Outsider {
    /// The machines in `told` are given a target that names it.
    fn start(told: &[usize]) -> Self {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.settle();
        let (host, layout) = (cluster.world.host([10, 0, 0, 9]), cluster.layout());
        for at in 0..3 {
            let mut node_spec = cluster.node_spec(at, &layout).unwrap();
            node_spec.peers.push(NodeAddress { node: OUTSIDER.node, address: host.address(7000) });
            if told.contains(&at) {
                node_spec.assignments[0].target.voters[0] = OUTSIDER;
            }
            cluster.reconcile(at, node_spec);
        }
        let mut net = host.listen(7000);
        let conn = net.connect(layout.nodes[FOLLOWER].address);
        let from = Caller::Node { node: OUTSIDER.node, disk: Default::default() };
        parvol_wire::send(&mut net, conn, &Hello::new(layout.cluster, from));
        Self { cluster, net, conn, greeted: Vec::new() }
    }

    /// Says this a few times, and gives all that any replica says in return.
    fn say(&mut self, group_message: GroupMessage) -> Vec<GroupMessage> {
        let Self { cluster, net, conn, greeted } = self;
        let to = cluster.report(FOLLOWER).replicas[0].replica;
        let message = PeerMessage::Group { chunk: CHUNK, from: OUTSIDER.serial, to, group_message };
        let mut heard = Vec::new();
        for _ in 0..3 {
            parvol_wire::send(net, *conn, &message);
            net.flush();
            cluster.run_within(SECOND / 20, |_| {
                while let Some(event) = net.poll() {
                    let NetEvent::Received(conn) = event else { continue };
                    if !greeted.contains(&conn) {
                        greeted.extend(parvol_wire::receive_hello(net, conn).unwrap().map(|_| conn));
                    }
                    while let Some(frame) = parvol_wire::receive::<PeerMessage>(net, conn).unwrap() {
                        match frame.header {
                            PeerMessage::Prove => parvol_wire::send(net, conn, &PeerMessage::Proved),
                            PeerMessage::Group { group_message, .. } => heard.push(group_message),
                            _ => {}
                        }
                    }
                }
                false
            });
        }
        heard
    }
}

fn ask_for_blocks() -> GroupMessage {
    GroupMessage::Repair(1, BlockRepairMessage::Ask(Range::new(0, PAGE), Index(0), Index(0)))
}

#[test]
fn a_peer_that_does_not_hold_a_chunk_can_neither_read_it_nor_take_part_in_its_group() {
    let mut outsider = Outsider::start(&[]);
    assert_eq!(outsider.say(ask_for_blocks()), []);

    let term = outsider.cluster.report(FOLLOWER).replicas[0].term;
    let later = Term(term.0 + 1);
    let want = Body::Fetch(EntryId { index: Index(2), term });
    for (term, body) in [(term, want), (later, Body::Stale), (later, Body::TimeoutNow)] {
        assert_eq!(outsider.say(GroupMessage::Consensus(Message { term, body })), []);
    }
    assert_eq!(outsider.cluster.report(FOLLOWER).replicas[0].term, term);
}

#[test]
fn a_replica_that_has_missed_a_move_hears_the_new_member_on_the_word_of_another() {
    let heard = Outsider::start(&[1]).say(ask_for_blocks());
    assert!(
        matches!(heard[..], [GroupMessage::Repair(_, BlockRepairMessage::DataShowing(..)), ..]),
        "{heard:?}"
    );
}

#[test]
fn a_leaving_member_is_heard_until_the_manager_ends_the_move() {
    let mut outsider = Outsider::start(&[]);
    for leaving in [vec![OUTSIDER], vec![]] {
        let (cluster, is_leaving) = (&mut outsider.cluster, !leaving.is_empty());
        let mut node_spec = cluster.node_spec(FOLLOWER, &cluster.layout()).unwrap();
        (node_spec.assignments[0].leaving, node_spec.keep_peers) = (leaving, true);
        cluster.reconcile(FOLLOWER, node_spec);
        assert_eq!(!outsider.say(ask_for_blocks()).is_empty(), is_leaving);
    }
}

/// The only member that knows of the move dies, so the newcomer and the follower would be the chunk's majority.
#[test]
#[should_panic(expected = "the new member is not heard")]
fn known_issue_a_replica_that_has_missed_a_move_needs_a_manager_or_a_third_member_to_hear_the_new_one() {
    let mut outsider = Outsider::start(&[1]);
    outsider.cluster.kill(1);
    outsider.cluster.run_within(SECOND, |_| false);
    assert!(!outsider.say(ask_for_blocks()).is_empty(), "the new member is not heard");
}

/// Bug 89.
#[test]
fn a_peer_cannot_keep_a_nodes_free_space_by_saying_that_it_has_reserved_it() {
    write_beside_claims(|_, _| Some(CreditRequest { reserved_bytes: u64::MAX, ..Default::default() }));
}

#[test]
fn a_peer_cannot_keep_a_nodes_free_space_by_asking_for_it() {
    write_beside_claims(|_, writable_bytes| {
        Some(CreditRequest { wanted_bytes: writable_bytes, credit_bytes: u64::MAX, ..Default::default() })
    });
}

#[test]
fn a_peer_cannot_keep_a_nodes_free_space_by_never_claiming_again() {
    let claim = CreditRequest { reserved_bytes: u64::MAX, ..Default::default() };
    write_beside_claims(|round, _| (round < 100).then_some(claim));
}

#[test]
fn a_peer_cannot_stop_writes_by_saying_that_it_was_refused() {
    write_beside_claims(|_, _| Some(CreditRequest { refused_bytes: u64::MAX, ..Default::default() }));
}

/// Bug 89. The write comes before the claim has lapsed, and gets a second.
#[test]
fn known_issue_a_peer_holds_a_nodes_free_space_for_seconds() {
    crate::seeds::fails_under_seeds("one peer's claim took the node's room", || {
        let claim = CreditRequest { reserved_bytes: u64::MAX, ..Default::default() };
        write_within_rounds(100..200, |_, _| Some(claim));
    });
}

fn write_beside_claims(claim: impl Fn(usize, u64) -> Option<CreditRequest>) {
    write_within_rounds(500..1000, claim);
}

/// The outsider pings every node 100 times a second. `claim` is given the round, and the room for writes in the last pong.
fn write_within_rounds(rounds: std::ops::Range<usize>, claim: impl Fn(usize, u64) -> Option<CreditRequest>) {
    let Outsider { mut cluster, mut net, .. } = Outsider::start(&[]);
    let (layout, from) = (cluster.layout(), Caller::Node { node: OUTSIDER.node, disk: Default::default() });
    let conns = Vec::from_iter(layout.nodes.iter().map(|node| net.connect(node.address)));
    conns.iter().for_each(|&conn| parvol_wire::send(&mut net, conn, &Hello::new(layout.cluster, from)));
    let mut writable_bytes = std::collections::BTreeMap::new();
    let (mut greeted, mut own_pong) = (conns.clone(), None);
    let is_answered = (0..rounds.end).any(|round| {
        // A claim counts only while its peer answers pings.
        while let Some(event) = net.poll() {
            let NetEvent::Received(conn) = event else { continue };
            if !greeted.contains(&conn) {
                greeted.extend(parvol_wire::receive_hello(&mut net, conn).unwrap().map(|_| conn));
            }
            while let Some(frame) = parvol_wire::receive(&mut net, conn).unwrap() {
                match frame.header {
                    PeerMessage::Pong(mut pong) => {
                        writable_bytes.insert(conn, pong.grant.writable_bytes);
                        pong.node = OUTSIDER.node;
                        own_pong = Some(PeerMessage::Pong(pong));
                    }
                    PeerMessage::Ping { .. } => {
                        own_pong.iter().for_each(|it| parvol_wire::send(&mut net, conn, it))
                    }
                    _ => {}
                }
            }
        }
        for &conn in &conns {
            if let Some(claim) = claim(round, writable_bytes.get(&conn).copied().unwrap_or(0)) {
                let ping = PeerMessage::Ping { claim, cookie: None, is_new: false, measure: None };
                parvol_wire::send(&mut net, conn, &ping);
            }
        }
        net.flush();
        if round == rounds.start {
            cluster.submit(parvol_client::Request::Write { offset: 0, data: vec![7; 1 << 20].into() });
        }
        cluster.reply_within(SECOND / 100).is_some()
    });
    assert!(is_answered, "one peer's claim took the node's room");
}
