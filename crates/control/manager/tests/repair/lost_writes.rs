//! What the manager does about replicas that know of lost writes (bugs 706 and 707).

use parvol_api::{AdminState, Heartbeat, Rejection};
use parvol_types::trust::OperatorsWord;
use parvol_types::vouch::period_after;
use parvol_types::{NodeId, Term, TrustId};

use crate::world::{REPAIR_WAIT, World};
use crate::{A_WHILE, ask, assert_says, with_volume};

/// The first term of a vouch.
const VOUCH: Term = Term(1 << 20);

#[test]
fn a_replica_with_lost_writes_is_named_and_not_destroyed_although_it_was_replaced() {
    let mut world = with_volume(4, 1);
    let mut beat =
        (1..=4).map(|id| world.heartbeat(NodeId(id))).find(|it| !it.report.replicas.is_empty()).unwrap();
    let id = beat.report.node;
    world.node(id.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    world.settle();

    (beat.report.replicas[0].marks.has_lost_writes, beat.report.replicas[0].leading) = (true, None);
    ask(&mut world, &beat);
    assert_says(&world, &format!("`parvol node discard-lost-writes {id}`"));
    assert!(world.cluster.cluster_summary(world.now).lost_writes.contains_key(&id));
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals, []);

    world.decide(|cluster, now| cluster.discard_lost_writes(now, id)).unwrap();
    let word = world.cluster.node_spec(id, 0).unwrap().trusted.word;
    assert_eq!(word, OperatorsWord::DiscardLostWrites(beat.report.trust));
    beat.report.replicas[0].marks.has_lost_writes = false;
    ask(&mut world, &beat);
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals.len(), 1);
}

/// Bug 2803.
#[test]
fn a_replica_that_has_dropped_writes_which_a_trust_left_out_is_named() {
    let mut world = with_volume(3, 1);
    let mut beat = world.heartbeat(NodeId(2));
    for has_dropped_writes in [true, false] {
        beat.report.replicas[0].marks.has_dropped_writes = has_dropped_writes;
        ask(&mut world, &postcard::from_bytes(&postcard::to_stdvec(&beat).unwrap()).unwrap());
        let warnings = world.status().warnings.concat();
        assert_eq!(
            warnings.contains("Node 2 returned with writes to chunk db/0"),
            has_dropped_writes,
            "{warnings}"
        );
        let summary = world.cluster.cluster_summary(world.now);
        assert_eq!(summary.dropped_writes.contains_key(&NodeId(2)), has_dropped_writes);
    }
}

/// Bug 1126. No leader offers it a term history any more, so it cannot find out whether it has lost writes.
#[test]
fn a_replica_that_was_replaced_after_a_trust_is_kept_until_the_operator_discards_it() {
    replace_after_a_trust(&[period_after(Term(1))]);
}

/// Bug 1126.
#[test]
fn it_is_kept_although_a_vouch_has_followed_that_trust() {
    replace_after_a_trust(&[period_after(Term(1)), VOUCH]);
}

/// Bug 1860.
#[test]
fn it_is_kept_although_no_leader_has_reported_the_period_of_that_trust() {
    replace_after_a_trust(&[VOUCH]);
}

/// Bug 1860. A node's restart ends the operator's word.
#[test]
fn an_unreported_trust_outlasts_restarts_and_counts_for_one_vouch() {
    for takes_part_in_first_vouch in [false, true] {
        let mut world = with_volume(4, 1);
        let (mut beat, trusted) = trust_without_first_replica(&mut world);
        let absent = beat.report.node;
        world.node(trusted.0).trust = TrustId(77);
        world.settle();
        assert_eq!(world.cluster.node_spec(trusted, 0).unwrap().trusted.word, OperatorsWord::None);
        world.restart_manager();
        replace_and_report(&mut world, absent, &[VOUCH, Term(2 * VOUCH.0)]);
        beat.report.replicas[0].term = if takes_part_in_first_vouch { VOUCH } else { Term(1) };
        ask(&mut world, &beat);
        let removals = world.cluster.node_spec(absent, 0).unwrap().removals;
        assert_eq!(removals.len(), usize::from(takes_part_in_first_vouch));
    }
}

/// Replaces the chunk's first replica after a trust without it, and gives the report with which that one returns.
/// The chunk's leader reports these terms meanwhile.
fn return_after_a_trust(world: &mut World, terms: &[Term]) -> Heartbeat {
    let (beat, _) = trust_without_first_replica(world);
    replace_and_report(world, beat.report.node, terms);
    ask(world, &beat);
    beat
}

/// Gives the absent node's report, and the trusted node.
fn trust_without_first_replica(world: &mut World) -> (Heartbeat, NodeId) {
    let [absent, trusted, _] = world.chunks("db")[0].replicas[..] else {
        panic!("a chunk has three replicas")
    };
    let mut beat = world.heartbeat(absent);
    (beat.report.replicas[0].term, beat.report.replicas[0].leading) = (Term(1), None);
    world.node(absent.0).up = false;
    world.decide(|cluster, now| cluster.trust(now, trusted)).unwrap();
    (beat, trusted)
}

fn replace_and_report(world: &mut World, absent: NodeId, terms: &[Term]) {
    world.pass(2 * REPAIR_WAIT);
    let leads = |it: &Heartbeat| it.report.node != absent && it.report.replicas[0].leading.is_some();
    let mut leader = (1..=4).map(|id| world.heartbeat(NodeId(id))).find(leads).unwrap();
    for &term in terms {
        leader.report.replicas[0].term = term;
        ask(world, &leader);
        world.settle();
    }
}

fn replace_after_a_trust(terms: &[Term]) {
    let mut world = with_volume(4, 1);
    let absent = return_after_a_trust(&mut world, terms).report.node;
    assert_eq!(world.cluster.node_spec(absent, 0).unwrap().removals, [], "it is destroyed unexamined");
    assert_says(&world, &format!("`parvol node discard-lost-writes {absent}`"));
    // Bug 1981. The node's other chunks may need a trust, which must not reach this replica.
    world.decide(|cluster, now| cluster.trust(now, absent)).unwrap();
    let node_spec = world.cluster.node_spec(absent, 0).unwrap();
    assert!(matches!(node_spec.trusted.word, OperatorsWord::Trust(_)) && node_spec.removals.is_empty());
    assert_eq!(node_spec.trusted.except, [world.heartbeat(absent).report.replicas[0].chunk]);
    world.decide(|cluster, now| cluster.discard_lost_writes(now, absent)).unwrap();
    assert_eq!(world.cluster.node_spec(absent, 0).unwrap().removals.len(), 1);
}

/// Bug 1720. The replaced replica is all that its node holds, so no peer talks to that node.
#[test]
fn a_node_without_peers_can_discard_its_replaced_replica() {
    let mut world = with_volume(4, 1);
    let mut beat = return_after_a_trust(&mut world, &[period_after(Term(1))]);
    let id = beat.report.node;
    beat.report.is_isolated = true;
    ask(&mut world, &beat);
    assert_eq!(world.cluster.trust(world.now, id), Err(Rejection::NodeIsolated(id)));
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals, []);
    world.decide(|cluster, now| cluster.discard_lost_writes(now, id)).unwrap();
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals.len(), 1);
}

/// Bug 1612.
#[test]
fn an_earlier_discard_covers_no_later_loss() {
    let mut world = with_volume(4, 1);
    let id = world.chunks("db")[0].replicas[0];
    world.decide(|cluster, now| cluster.discard_lost_writes(now, id)).unwrap();
    return_after_a_trust(&mut world, &[period_after(Term(1))]);
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals, [], "the earlier command destroys it");
    world.decide(|cluster, now| cluster.discard_lost_writes(now, id)).unwrap();
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals.len(), 1);
}

/// Bug 1613.
#[test]
fn removing_a_node_does_not_give_up_its_kept_replica() {
    let mut world = with_volume(4, 1);
    let beat = return_after_a_trust(&mut world, &[period_after(Term(1))]);
    let id = beat.report.node;
    assert_says(&world, &format!("Node {id} keeps a replica"));
    let removal = world.cluster.set_admin_state(id, AdminState::Leave);
    assert!(removal.is_err(), "its running keeper can be removed");

    world.pass(A_WHILE);
    assert_says(&world, "may have the last copy of lost writes");
    world.decide(|cluster, _| cluster.set_admin_state(id, AdminState::Leave)).unwrap();
    assert_eq!(world.status().problems, [""; 0]);
    ask(&mut world, &beat);
    assert_says(&world, &format!("Node {id} keeps a replica"));
    assert_eq!(world.cluster.node_spec(id, 0).unwrap().removals, []);
}

/// Bug 1615.
#[test]
fn no_chunk_is_rebuilt_on_a_node_that_keeps_a_replica_of_it() {
    let mut world = with_volume(4, 1);
    let beat = return_after_a_trust(&mut world, &[period_after(Term(1))]);
    let (keeper, members) = (beat.report.node, world.chunks("db").remove(0).replicas);
    assert!(!members.contains(&keeper));
    world.node(members[0].0).up = false;
    world.pass(2 * REPAIR_WAIT);
    ask(&mut world, &beat);
    world.settle();
    assert_says(&world, &format!("Node {keeper} keeps a replica"));
    let members = world.chunks("db").remove(0).replicas;
    assert!(!members.contains(&keeper), "the rebuild goes to a node that cannot take it");
    assert_says(&world, "cannot be rebuilt on this node");
    assert_says(&world, "no other node can take the replicas");
    world.decide(|cluster, now| cluster.discard_lost_writes(now, keeper)).unwrap();
    world.settle();
    assert!(world.chunks("db")[0].replicas.contains(&keeper));
}

#[test]
fn status_does_not_call_trust_safe_for_a_replica_that_dropped_a_write() {
    let mut world = with_volume(3, 1);
    (world.node(1).up, world.node(2).untrusted) = (false, true);
    world.pass(A_WHILE);
    assert_says(&world, "`parvol node trust --without 1` if no disk was restored");
    let mut beat = world.heartbeat(NodeId(2));
    beat.report.replicas[0].marks.may_have_forgotten = true;
    ask(&mut world, &beat);
    assert_says(&world, "`parvol node trust --without 1 --accept-loss` goes on, and may lose");
    assert!(world.status().problems.iter().all(|it| !it.contains("if no disk was restored")));
}

/// Bug 1272.
#[test]
fn status_advises_trust_for_a_chunk_that_waits_for_the_keeper_of_lost_writes() {
    let mut world = with_volume(3, 1);
    world.node(2).untrusted = true;
    for _ in 0..A_WHILE.as_secs() {
        world.now = world.now + std::time::Duration::from_secs(1);
        for id in 1..=3 {
            let mut beat = world.heartbeat(NodeId(id));
            (beat.report.replicas[0].marks.has_lost_writes, beat.report.replicas[0].leading) =
                (id == 1, None);
            ask(&mut world, &beat);
        }
    }
    assert_says(&world, "cut off; run `parvol node trust --without 1` if no disk was restored");
}

/// Bug 1273.
#[test]
fn the_keeper_of_lost_writes_is_removed_only_while_it_is_down_and_is_then_not_named() {
    let mut world = with_volume(4, 1);
    let mut beat =
        (1..=4).map(|id| world.heartbeat(NodeId(id))).find(|it| !it.report.replicas.is_empty()).unwrap();
    let id = beat.report.node;
    world.node(id.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    world.settle();
    (beat.report.replicas[0].marks.has_lost_writes, beat.report.replicas[0].leading) = (true, None);
    ask(&mut world, &beat);
    let refusal = world.cluster.set_admin_state(id, AdminState::Leave);
    assert!(matches!(refusal, Err(Rejection::KeepsLostWrites { .. })), "{refusal:?}");

    world.pass(A_WHILE);
    world.decide(|cluster, _| cluster.set_admin_state(id, AdminState::Leave)).unwrap();
    assert!(world.status().problems.iter().all(|it| !it.contains("discard-lost-writes")));
    ask(&mut world, &beat);
    assert_says(&world, "discard-lost-writes");
    world.cluster.discard_lost_writes(world.now, id).unwrap();
}

/// Bug 1100.
#[test]
fn the_node_whose_log_has_forked_from_both_others_is_named() {
    let mut world = with_volume(3, 1);
    for (id, rival) in [(1, 2), (2, 3), (3, 2)] {
        let mut beat = world.heartbeat(NodeId(id));
        beat.report.replicas[0].marks.forked_from = Some(NodeId(rival));
        ask(&mut world, &beat);
    }
    assert_says(&world, "If this lasts, stop node 2,");
}

/// Bug 1741.
#[test]
fn a_volume_grows_beside_stray_replicas_of_its_next_chunk() {
    let mut world = with_volume(3, 1);
    for id in 1..=3 {
        let mut beat = world.heartbeat(NodeId(id));
        let mut stray = beat.report.replicas[0].clone();
        (stray.chunk.index, stray.leading) = (1, None);
        beat.report.replicas.push(stray);
        ask(&mut world, &beat);
    }
    world.decide(|cluster, now| cluster.resize(now, "db", 20 << 30)).unwrap();
    assert_eq!(world.chunks("db").len(), 2);
}

/// Bug 1982. It returned while it was still a member, entered the floor of its assignment, and was offered nothing.
#[test]
fn a_replica_that_has_only_entered_the_period_of_the_trust_is_kept_too() {
    for has_older_history in [true, false] {
        let (mut world, period) = (with_volume(4, 1), period_after(Term(1)));
        let mut beat = return_after_a_trust(&mut world, &[period]);
        (beat.report.replicas[0].term, beat.report.replicas[0].marks.has_older_history) =
            (period, has_older_history);
        ask(&mut world, &beat);
        let removals = world.cluster.node_spec(beat.report.node, 0).unwrap().removals;
        assert_eq!(removals.is_empty(), has_older_history);
    }
}
