//! Restores (C8, C9). Each scenario must pass as it is, and must give a wrong answer once its condition is removed.
//!
//! In all of them A leads at first, and C misses what B is about to forget.
#![cfg(feature = "planted-faults")]

mod common;

use std::time::Duration;

use parvol_client::{Fault as OwnerFault, Request};
use parvol_consensus::{Fault as NodeFault, Settings};
use parvol_sim::{Fault, MetadataMistake, Mode, Plan, Probe, Rollback, Simulation, Soak, Violation, soak};
use parvol_types::limits::{KIB, MIN_CHUNK_BYTES};
use parvol_types::{NodeId, Range};
use parvol_wire::RequestBody;

use self::common::{CHUNK, LONG, Outcome, PAGE, VOLUME, cut, start, write};

/// Long enough for a restore to be noticed, and for a vouch and an election after it.
const A_WHILE: Duration = Duration::from_secs(10);
const SEEDS: u64 = 4;
/// For the tests of rules that stand behind the witnesses.
const NO_WITNESSES: &[NodeFault] = &[NodeFault::SendWithoutWitnesses, NodeFault::LeadWithoutWitnesses];

/// Bugs 47, 45, 44 and 65.
#[test]
fn the_rule_that_trusts_a_witness_is_caught() {
    for rollback in
        [Rollback::Memory, Rollback::DiskAndMetadata, Rollback::MovedStore, Rollback::ReplacedDisk]
    {
        let draw = |seed| {
            let mut plan = Plan { rounds: 0, ..Plan::draw(seed) };
            // These rules stand behind that one, and hide nearly all its harm to a disk that was replaced.
            if rollback == Rollback::ReplacedDisk {
                use NodeFault::{
                    IgnorePositions, LeadWithoutWitnesses, PromoteUninformed, SendWithoutWitnesses,
                };
                plan.node.group.also_planted =
                    &[IgnorePositions, PromoteUninformed, SendWithoutWitnesses, LeadWithoutWitnesses];
            }
            plan
        };
        let plans = (0..).map(draw).filter(|plan| plan.rollback == Some(rollback)).take(300).map(|plan| {
            let trusting = Settings { planted: Some(NodeFault::UntrustedVotes), ..plan.node.group };
            Plan { witnessed_settings: Some(trusting), ..plan }
        });
        let wrong =
            |soak: &Soak| soak.failed.iter().find(|it| it.1.is_wrong_answer()).map(ToString::to_string);
        let soak = soak(plans, 4, |soak| wrong(soak).is_none());
        let found = wrong(&soak).unwrap_or_else(|| panic!("{rollback:?} was missed"));
        println!("{rollback:?}, after {} seeds: {found}", soak.passed.len());
        let seeds = Vec::from_iter(soak.failed.iter().filter(|it| it.1.is_wrong_answer()).map(|it| it.0));
        let without = parvol_sim::soak(seeds.into_iter().map(draw), 1, |_| true);
        assert_eq!(wrong(&without), None, "{rollback:?} gives a wrong answer without the mistake");
    }
}

#[derive(Clone, Copy, Debug)]
enum Mistake {
    Node(NodeFault),
    NodeAlso(&'static [NodeFault]),
    /// Also in the runs that must pass.
    Always(&'static [NodeFault]),
    Owner(OwnerFault),
    Manager(MetadataMistake),
}

fn guards<const NODES: usize>(
    mistakes: &[Mistake],
    scenario: impl Fn(&mut Simulation, [NodeId; NODES]) -> Outcome,
) {
    guards_in(Mode::Safe, mistakes, scenario);
}

/// For mistakes that the safe mode would hide. The scenario must pass in that mode too.
fn guards_in<const NODES: usize>(
    mode: Mode,
    mistakes: &[Mistake],
    scenario: impl Fn(&mut Simulation, [NodeId; NODES]) -> Outcome,
) {
    let run = |seed, mode, mistakes: &[Mistake]| {
        let mut plan =
            Plan { mode, faults: vec![Fault::RestoreMemory, Fault::RestoreGateways], ..Plan::plain(seed) };
        // Only a drain moves a replica.
        plan.policy.repair_wait = 100 * LONG;
        for &mistake in mistakes {
            match mistake {
                Mistake::Node(fault) => plan.node.group.planted = Some(fault),
                Mistake::NodeAlso(faults) | Mistake::Always(faults) => plan.node.group.also_planted = faults,
                Mistake::Owner(fault) => plan.owner_mistake = Some(fault),
                Mistake::Manager(mistake) => plan.metadata_mistake = Some(mistake),
            }
        }
        let (mut cluster, nodes) = start(plan)?;
        // This opens the connections that later writes take.
        (0..4).try_for_each(|_| write(&mut cluster, PAGE))?;
        cluster.run_for(A_WHILE)?;
        scenario(&mut cluster, nodes)
    };
    let always = Vec::from_iter(mistakes.iter().copied().filter(|it| matches!(it, Mistake::Always(_))));
    for mode in [mode].into_iter().chain((mode != Mode::Safe).then_some(Mode::Safe)) {
        (0..SEEDS).for_each(|seed| {
            run(seed, mode, &always).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
        });
    }
    let mut violations =
        (0..SEEDS).filter_map(|seed| run(seed, mode, mistakes).err()).inspect(|it| println!("{it}"));
    assert!(violations.any(|violation| violation.is_wrong_answer()), "{mistakes:?} was missed");
}

fn restore_disk(cluster: &mut Simulation, node: NodeId) {
    cluster.inflict(Fault::RollBack, node);
    cluster.cure(Fault::RollBack, node);
}

/// B forgets all that `forgotten` does while C is down. Then A is down, and C is back.
fn forget(
    cluster: &mut Simulation,
    [a, b, c]: [NodeId; 3],
    forgotten: impl FnOnce(&mut Simulation) -> Outcome,
) -> Outcome {
    cluster.inflict(Fault::Kill, c);
    cluster.inflict(Fault::BackUp, b);
    forgotten(cluster)?;
    cluster.inflict(Fault::Kill, a);
    restore_disk(cluster, b);
    cluster.cure(Fault::Kill, c);
    Ok(())
}

/// The latest owner reads, if it can.
fn read(cluster: &mut Simulation) -> Outcome {
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    cluster.run_for(A_WHILE)
}

/// A new owner, who knows of no write, reads if it can.
fn take_over(cluster: &mut Simulation) -> Outcome {
    cluster.detach(VOLUME);
    cluster.demand("an attachment", |cluster| cluster.attach(VOLUME, None).is_some())?;
    read(cluster)
}

fn heal_and_audit(cluster: &mut Simulation) -> Outcome {
    cluster.heal()?;
    cluster.audit()
}

fn serves(cluster: &Simulation, node: NodeId) -> bool {
    cluster.group(node, CHUNK).is_some_and(|group| group.is_serving())
}

#[test]
fn a_node_that_starts_is_untrusted() {
    guards(&[Mistake::Node(NodeFault::TrustAfterRestart)], |cluster, nodes| {
        forget(cluster, nodes, |cluster| write(cluster, PAGE))?;
        take_over(cluster)?;
        heal_and_audit(cluster)
    });
}

/// B is restored with its memory, and finds C again before it has given up on A.
fn restore_memory(cluster: &mut Simulation, [a, b, c, _]: [NodeId; 4]) -> Outcome {
    cut(cluster, a, c);
    cluster.inflict(Fault::SaveMemory, b);
    write(cluster, PAGE)?;
    [a, b].into_iter().for_each(|node| cluster.inflict(Fault::PowerLoss, node));
    cluster.run_for(A_WHILE)?;
    cluster.resume(b, true);
    take_over(cluster)?;
    heal_and_audit(cluster)
}

#[test]
fn a_new_connection_proves_nothing() {
    guards(&[Mistake::Node(NodeFault::NewConnectionProves)], restore_memory);
}

#[test]
fn a_node_that_has_lost_every_proved_connection_is_untrusted() {
    guards(&[Mistake::Node(NodeFault::TrustAfterIsolation)], restore_memory);
}

/// No byte passes between B and C from B's snapshot until it may go on from there, and A is lost meanwhile.
fn forget_unseen(cluster: &mut Simulation, [a, b, c]: [NodeId; 3]) -> Outcome {
    [a, b].into_iter().for_each(|node| cut(cluster, node, c));
    cluster.inflict(Fault::SaveMemory, b);
    write(cluster, PAGE)?;
    [a, b].into_iter().for_each(|node| cluster.inflict(Fault::PowerLoss, node));
    cluster.run_for(LONG)
}

fn reconnect(cluster: &Simulation, one: NodeId, other: NodeId) {
    cluster.host(one).reconnect_to(&cluster.host(other));
    cluster.host(other).reconnect_to(&cluster.host(one));
}

#[test]
fn a_silent_peers_connections_are_closed() {
    guards(&[Mistake::Node(NodeFault::KeepSilentConnections)], |cluster, [a, b, c, _]| {
        forget_unseen(cluster, [a, b, c])?;
        cluster.resume(b, true);
        reconnect(cluster, b, c);
        take_over(cluster)?;
        heal_and_audit(cluster)
    });
}

/// C and D are frozen with their clocks, so only B's own clock can tell.
#[test]
fn a_node_that_was_held_up_hangs_up_on_every_peer() {
    guards(&[Mistake::Node(NodeFault::ForgiveHoldUp)], |cluster, [a, b, c, d]| {
        for node in [c, d] {
            cluster.inflict(Fault::Pause, node);
            cluster.inflict(Fault::SaveMemory, node);
        }
        forget_unseen(cluster, [a, b, c])?;
        [b, c, d].into_iter().for_each(|node| cluster.resume(node, node != b));
        reconnect(cluster, b, c);
        take_over(cluster)?;
        heal_and_audit(cluster)
    });
}

/// This restore is the one that C8 excepts, so only the owner that lives on is protected.
#[test]
fn a_leader_that_no_peer_saw_restored_does_not_serve_its_owner() {
    guards(
        &[Mistake::Node(NodeFault::ServeWithoutAcked), Mistake::NodeAlso(NO_WITNESSES)],
        |cluster, [a, b, c]| {
            cut(cluster, a, c);
            cluster.inflict(Fault::SaveMemory, a);
            write(cluster, PAGE)?;
            cluster.inflict(Fault::Kill, b);
            cluster.resume(a, true);
            reconnect(cluster, a, c);
            read(cluster)
        },
    );
}

#[test]
fn a_pair_that_lacks_an_acknowledged_write_waits() {
    guards(&[Mistake::Node(NodeFault::VouchWithoutAcked)], |cluster, nodes| {
        forget(cluster, nodes, |cluster| write(cluster, PAGE))?;
        read(cluster)?;
        take_over(cluster)?;
        heal_and_audit(cluster)
    });
}

#[test]
fn a_pair_on_an_earlier_term_history_waits() {
    guards(
        &[Mistake::Node(NodeFault::VouchWithoutHeard), Mistake::NodeAlso(&[NodeFault::IgnorePositions])],
        |cluster, [a, b, c]| {
            // C alone stores a write and the second owner's fence.
            cluster.inflict(Fault::BackUp, a);
            cluster.inflict(Fault::StallDisk, a);
            cluster.inflict(Fault::Kill, b);
            cluster.write(VOLUME, PAGE)?;
            cluster.run_for(Duration::from_millis(20))?;
            cluster.detach(VOLUME);
            cluster.attach(VOLUME, None);
            cluster.run_for(Duration::from_millis(100))?;
            forget(cluster, [a, b, c], |cluster| {
                // A has synced neither, so the operator is right. The second owner finds the write absent.
                restore_disk(cluster, a);
                cluster.cure(Fault::StallDisk, a);
                cluster.cure(Fault::Kill, b);
                cluster.run_for(A_WHILE)?;
                [a, b].into_iter().try_for_each(|node| cluster.trust_node(node))?;
                read(cluster)?;
                cluster.demand_answers()
            })?;
            read(cluster)?;
            heal_and_audit(cluster)
        },
    );
}

/// The owner and C hear nothing of some elections.
fn elect_unheard(cluster: &mut Simulation, [a, b]: [NodeId; 2]) -> Outcome {
    cluster.owner_host(VOLUME).isolate(true);
    let mut probe = Probe::new(cluster, VOLUME);
    for node in [b, a].repeat(3) {
        probe.ask(cluster, node, CHUNK, RequestBody::Lead)?;
        cluster.run_for(Duration::from_secs(1))?;
    }
    cluster.inflict(Fault::Kill, a);
    cluster.owner_host(VOLUME).isolate(false);
    Ok(())
}

#[test]
fn a_vouched_leader_outranks_one_that_a_forgotten_vote_elected() {
    guards_in(
        Mode::Waived,
        &[
            // The manager would know that B's disk is old, and no owner would vouch for it.
            Mistake::Always(&[NodeFault::IgnorePositions]),
            Mistake::Node(NodeFault::VouchWithoutJump),
            Mistake::NodeAlso(&[NodeFault::IgnorePositions, NodeFault::ChallengesForWitnesses]),
            Mistake::Owner(OwnerFault::VouchWithoutFloor),
        ],
        |cluster, nodes @ [a, b, _]| {
            forget(cluster, nodes, |cluster| elect_unheard(cluster, [a, b]))?;
            write(cluster, PAGE)?;
            nodes.into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
            cluster.heal()?;
            take_over(cluster)?;
            cluster.audit()
        },
    );
}

/// A applies a write with B's help, and its answer is held up. B forgets, and elects a leader with C.
fn drop_an_applied_write(cluster: &mut Simulation, [a, b, c, _]: [NodeId; 4]) -> Outcome {
    let owner = cluster.owner_host(VOLUME);
    cut(cluster, a, c);
    cluster.host(a).cut_to(&owner);
    [b, c].into_iter().for_each(|node| owner.cut_large_packets_to(&cluster.host(node)));
    cluster.inflict(Fault::BackUp, b);
    cluster.write(VOLUME, PAGE)?;
    cluster.run_for(Duration::from_millis(20))?;
    cut(cluster, a, b);
    restore_disk(cluster, b);
    cluster.demand("a vouched election", |cluster| serves(cluster, b) || serves(cluster, c))
}

#[test]
fn an_answer_that_comes_after_the_vouch_does_not_count() {
    guards_in(
        Mode::Waived,
        &[Mistake::Owner(OwnerFault::VouchWithoutFloor)],
        |cluster, nodes @ [a, _, _, _]| {
            drop_an_applied_write(cluster, nodes)?;
            cluster.host(a).reconnect_to(&cluster.owner_host(VOLUME));
            cluster.run_for(A_WHILE)?;
            take_over(cluster)?;
            heal_and_audit(cluster)
        },
    );
}

#[test]
fn a_replica_that_applied_a_dropped_write_is_reset() {
    guards_in(
        Mode::Waived,
        &[Mistake::Node(NodeFault::JoinDespiteDivergence), Mistake::NodeAlso(NodeFault::NO_FORK_REPAIR)],
        |cluster, nodes| {
            drop_an_applied_write(cluster, nodes)?;
            take_over(cluster)?;
            heal_and_audit(cluster)
        },
    );
}

/// The first owner reaches no node while a second one attaches and writes, and B forgets that.
fn forget_a_takeover(cluster: &mut Simulation, nodes: [NodeId; 3]) -> Outcome {
    forget(cluster, nodes, |cluster| {
        cluster.inflict(Fault::TakeOverFromPaused, nodes[0]);
        write(cluster, PAGE)
    })
}

/// The second owner's objection would stop the first too, and hide the rule that is tested.
const NO_WATERMARKS: Mistake = Mistake::Always(&[NodeFault::ServeBelowWatermark]);

fn wake_the_first_owner(cluster: &mut Simulation) -> Outcome {
    cluster.cure(Fault::TakeOverFromPaused, NodeId(1));
    cluster.burst(10);
    cluster.run_for(LONG)
}

#[test]
fn a_fenced_owner_cannot_vouch() {
    guards(&[Mistake::Manager(MetadataMistake::AnyOwnerConfirmed), NO_WATERMARKS], |cluster, nodes| {
        forget_a_takeover(cluster, nodes)?;
        wake_the_first_owner(cluster)?;
        heal_and_audit(cluster)
    });
}

#[test]
fn nor_can_it_with_a_manager_that_has_forgotten_the_takeover() {
    guards(&[Mistake::Owner(OwnerFault::VouchUnarmed), NO_WATERMARKS], |cluster, nodes| {
        let metadata = cluster.back_up_metadata();
        forget_a_takeover(cluster, nodes)?;
        cluster.restore_metadata(metadata);
        wake_the_first_owner(cluster)
    });
}

/// D takes the place of C, which is down.
fn replace_c(cluster: &mut Simulation, [a, _, c, _]: [NodeId; 4]) -> Outcome {
    cluster.inflict(Fault::Drain, c);
    cluster.demand("the move", |cluster| {
        cluster.group(a, CHUNK).unwrap().chunk_state().members.all().all(|member| member.node != c)
    })?;
    cluster.run_for(A_WHILE)
}

/// If B and C served a write now, A and D would miss it. They have forgotten nothing, so the operator is right.
fn write_to_the_old_members(cluster: &mut Simulation, [a, b, c, d]: [NodeId; 4]) -> Outcome {
    cluster.write(VOLUME, PAGE)?;
    cluster.run_for(LONG)?;
    [b, c].into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
    [a, d].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    cluster.detach(VOLUME);
    cluster.hide_from_manager(&[]);
    Ok(())
}

fn read_from_the_new_members(cluster: &mut Simulation, [a, _, _, d]: [NodeId; 4]) -> Outcome {
    cluster.run_for(A_WHILE)?;
    [a, d].into_iter().try_for_each(|node| cluster.trust_node(node))?;
    take_over(cluster)?;
    cluster.demand_answers()
}

#[test]
fn a_voter_that_may_have_been_removed_does_not_count() {
    let mistakes =
        [Mistake::Node(NodeFault::VouchOutsideTarget), Mistake::NodeAlso(&[NodeFault::IgnorePositions])];
    guards(&mistakes, |cluster, nodes @ [a, b, c, d]| {
        forget(cluster, [a, b, c], |cluster| {
            // The owner's layout stays the one that lists all four.
            cluster.inflict(Fault::Pause, d);
            cluster.inflict(Fault::Drain, c);
            cluster.run_for(Duration::from_secs(1))?;
            cluster.withhold_layouts(true);
            cluster.cure(Fault::Pause, d);
            replace_c(cluster, nodes)
        })?;
        cluster.hide_from_manager(&[b, c]);
        [b, c].into_iter().for_each(|node| cut(cluster, node, d));
        write_to_the_old_members(cluster, nodes)?;
        read_from_the_new_members(cluster, nodes)
    });
}

#[test]
fn nor_does_one_in_the_target_of_restored_metadata() {
    guards(&[Mistake::Node(NodeFault::VouchForAnyGeneration)], |cluster, nodes @ [a, b, c, d]| {
        let (old, mut current) = (cluster.back_up_metadata(), None);
        forget(cluster, [a, b, c], |cluster| {
            replace_c(cluster, nodes)?;
            current = Some(cluster.back_up_metadata());
            cluster.hide_from_manager(&nodes);
            cluster.restore_metadata(old);
            cluster.run_for(LONG)
        })?;
        cluster.inflict(Fault::Kill, d);
        cluster.hide_from_manager(&[]);
        write_to_the_old_members(cluster, nodes)?;
        cluster.restore_metadata(current.unwrap());
        read_from_the_new_members(cluster, nodes)
    });
}

/// Bug 135. A and B are frozen while a clone of B's disk serves with C.
#[test]
fn the_original_of_a_vouched_clone_serves_no_owner() {
    guards(&[Mistake::Node(NodeFault::TrustedInEveryEra)], |cluster, [a, b, c]| {
        [a, b].into_iter().for_each(|node| cluster.inflict(Fault::SaveMemory, node));
        [a, b].into_iter().for_each(|node| cluster.inflict(Fault::PowerLoss, node));
        cluster.cure(Fault::PowerLoss, b);
        cluster.owner_host(VOLUME).cut_to(&cluster.host(a));
        write(cluster, PAGE)?;
        cluster.inflict(Fault::PowerLoss, c);
        cluster.hide_from_manager(&[b]);
        [b, a].into_iter().for_each(|node| cluster.resume(node, true));
        take_over(cluster)?;
        cluster.hide_from_manager(&[]);
        heal_and_audit(cluster)
    });
}

/// It writes as often as it has forgotten, so the numbers alone do not tell.
#[test]
fn a_restored_gateway_is_not_told_that_another_write_was_its_own() {
    guards(&[Mistake::Owner(OwnerFault::IgnoreFingerprints)], |cluster, [a, _, _]| {
        cluster.inflict(Fault::SaveGateways, a);
        write(cluster, PAGE)?;
        cluster.inflict(Fault::RestoreGateways, a);
        write(cluster, Range::new(64 * KIB, PAGE.len))?;
        cluster.read_everything()?;
        cluster.audit()
    });
}

/// Bug 150. The machine of B and the gateway is lost between two queries of the manager, and restored much later.
#[test]
fn a_restored_gateway_cannot_vouch_although_its_session_token_is_unused() -> Result<(), Violation> {
    for seed in 0..SEEDS {
        let (mut cluster, nodes @ [_, b, _]) =
            start(Plan { faults: vec![Fault::RestoreGateways], ..Plan::plain(seed) })?;
        cluster.inflict(Fault::SaveGateways, b);
        forget(&mut cluster, nodes, |cluster| write(cluster, PAGE))?;
        cluster.inflict(Fault::RestoreGateways, b);
        cluster.run_for(A_WHILE)?;
        read(&mut cluster)?;
        heal_and_audit(&mut cluster)?;
    }
    Ok(())
}

/// Bug 151. The chunk has a forgotten command under the second of three numbers, and none under the first.
#[test]
fn a_restored_gateways_writes_keep_their_order_around_a_forgotten_number() -> Outcome {
    let (mut cluster, [leader, _, _]) =
        start(Plan { faults: vec![Fault::RestoreGateways], ..Plan::plain(1) })?;
    let (owner, leaders_host) = (cluster.owner_host(VOLUME), cluster.host(leader));
    let (large, small) = (Range::new(0, 256 * KIB), Range::new(0, 512));
    cluster.inflict(Fault::SaveGateways, leader);
    owner.cut_large_packets_to(&leaders_host);
    cluster.write(VOLUME, large)?;
    cluster.write(VOLUME, Range::new(large.end(), small.len))?;
    cluster.run_for(Duration::from_millis(20))?;

    cluster.inflict(Fault::RestoreGateways, leader);
    [large, small, small].into_iter().try_for_each(|range| cluster.write(VOLUME, range))?;
    cluster.run_for(Duration::from_secs(1))?;
    owner.reconnect_to(&leaders_host);
    cluster.run_for(A_WHILE)?;
    cluster.read_everything()
}

const LARGE: Range = Range::new(0, 256 * KIB);
const SMALL: Range = Range::new(0, 512);
const ELSEWHERE: Range = Range::new(512 * KIB, 512);
const MOMENT: Duration = Duration::from_millis(2);

/// Bug 153. The scenario begins at the gateway's snapshot, and the next owner reads what it leaves.
fn guards_against_forgotten_commands(
    fault: NodeFault,
    scenario: impl Fn(&mut Simulation, [NodeId; 3]) -> Outcome,
) -> Outcome {
    let run = |planted| {
        let mut plan = Plan { faults: vec![Fault::RestoreGateways], ..Plan::plain(1) };
        plan.node.group.planted = planted;
        let (mut cluster, nodes) = start(plan)?;
        cluster.inflict(Fault::SaveGateways, nodes[0]);
        // Once its session token is used, it can be restored at once.
        cluster.run_for(A_WHILE / 5)?;
        scenario(&mut cluster, nodes)?;
        cluster.run_for(A_WHILE)?;
        take_over(&mut cluster)?;
        heal_and_audit(&mut cluster)
    };
    assert!(run(Some(fault)).is_err_and(|it| it.is_wrong_answer()), "{fault:?} was missed");
    run(None)
}

/// A large write is lost, so the change of `SMALL` that follows it still waits at the leader after the restore.
fn forget_behind_a_hole(
    cluster: &mut Simulation,
    leader: NodeId,
    change: impl FnOnce(&mut Simulation) -> Outcome,
) -> Outcome {
    cluster.owner_host(VOLUME).cut_large_packets_to(&cluster.host(leader));
    cluster.write(VOLUME, LARGE)?;
    change(cluster)?;
    cluster.run_for(MOMENT)?;
    cluster.inflict(Fault::RestoreGateways, leader);
    Ok(())
}

#[test]
fn a_write_that_was_sent_before_a_gateways_restore_does_not_land_on_a_later_one() -> Outcome {
    guards_against_forgotten_commands(NodeFault::AdmitOutdated, |cluster, [a, _, _]| {
        forget_behind_a_hole(cluster, a, |cluster| cluster.write(VOLUME, SMALL))?;
        write(cluster, SMALL)
    })
}

#[test]
fn a_forgotten_trim_does_not_land_on_a_later_write() -> Outcome {
    guards_against_forgotten_commands(NodeFault::AdmitOutdated, |cluster, [a, _, _]| {
        forget_behind_a_hole(cluster, a, |cluster| cluster.submit(VOLUME, Request::Zero(SMALL)))?;
        write(cluster, SMALL)
    })
}

#[test]
fn a_forgotten_write_does_not_land_on_a_later_trim() -> Outcome {
    guards_against_forgotten_commands(NodeFault::AdmitOutdated, |cluster, [a, _, _]| {
        forget_behind_a_hole(cluster, a, |cluster| cluster.write(VOLUME, SMALL))?;
        cluster.submit(VOLUME, Request::Zero(SMALL))
    })
}

#[test]
fn a_forgotten_write_that_was_read_as_absent_does_not_land() -> Outcome {
    guards_against_forgotten_commands(NodeFault::AdmitOutdated, |cluster, [a, _, _]| {
        forget_behind_a_hole(cluster, a, |cluster| cluster.write(VOLUME, SMALL))?;
        cluster.submit(VOLUME, Request::Read(SMALL))?;
        cluster.run_for(10 * MOMENT)?;
        write(cluster, ELSEWHERE)
    })
}

#[test]
fn a_read_waits_for_a_forgotten_write_that_is_undecided() -> Outcome {
    guards_against_forgotten_commands(NodeFault::ReadPastUndecided, |cluster, [a, b, c]| {
        [b, c].into_iter().for_each(|node| cluster.inflict(Fault::StallDisk, node));
        cluster.write(VOLUME, SMALL)?;
        cluster.run_for(MOMENT)?;
        cluster.inflict(Fault::RestoreGateways, a);
        cluster.submit(VOLUME, Request::Read(SMALL))?;
        cluster.run_for(50 * MOMENT)?;
        [b, c].into_iter().for_each(|node| cluster.cure(Fault::StallDisk, node));
        Ok(())
    })
}

/// The nodes are paused while both lives of a gateway send requests of every kind around a border, so they take those
/// in any order. Some seeds then change a leader.
#[test]
fn the_requests_of_a_gateways_two_lives_may_arrive_in_any_order() {
    let run = |seed, planted| {
        let mut plan = Plan { faults: vec![Fault::RestoreGateways], ..Plan::plain(seed) };
        plan.node.group.planted = planted;
        (plan.workload.crossing, plan.workload.reach_bytes) = (0.1, 64 * KIB);
        let (mut cluster, nodes) = (Simulation::start(plan)?, [1, 2, 3].map(NodeId));
        cluster.demand_answers()?;
        cluster.run_for(A_WHILE)?;
        cluster.inflict(Fault::SaveGateways, nodes[0]);
        cluster.run_for(A_WHILE / 5)?;
        cluster.burst(2 + seed % 11);
        cluster.run_for(Duration::from_micros(seed % 7 * 200))?;
        nodes.into_iter().for_each(|node| cluster.inflict(Fault::Pause, node));
        cluster.run_for(MOMENT)?;
        cluster.inflict(Fault::RestoreGateways, nodes[0]);
        cluster.burst(1 + seed % 13);
        cluster.run_for(MOMENT)?;
        nodes.into_iter().for_each(|node| cluster.cure(Fault::Pause, node));
        if let Some(&node) = nodes.get(seed as usize % 9) {
            cluster.run_for(MOMENT / 10)?;
            cluster.inflict(Fault::Kill, node);
        }
        cluster.run_for(A_WHILE / 5)?;
        heal_and_audit(&mut cluster)
    };
    (0..200).for_each(|seed| run(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    let is_caught = |seed| run(seed, Some(NodeFault::AdmitOutdated)).is_err_and(|it| it.is_wrong_answer());
    assert!((0..200).any(is_caught));
}

/// Bugs 265 and 266.
#[test]
fn restores_that_a_peer_does_not_notice_give_no_wrong_answer() {
    let play = |planted: Option<NodeFault>, seeds| {
        let plans =
            (0..).map(Plan::draw).filter(|plan| plan.has_unnoticed_restore).take(seeds).map(|mut plan| {
                (plan.rounds, plan.node.group.planted) = (0, planted);
                plan.node.group.also_planted = if planted.is_some() { NO_WITNESSES } else { &[] };
                plan
            });
        soak(plans, 4, |soak| planted.is_none() || soak.failed.iter().all(|it| !it.1.is_wrong_answer()))
    };
    let played = play(None, 200);
    assert!(played.failed.is_empty(), "{}", played.failed[0]);
    for fault in [NodeFault::FenceWithoutRollCall, NodeFault::IgnoreForks] {
        assert!(
            play(Some(fault), 1000).failed.iter().any(|it| it.1.is_wrong_answer()),
            "{fault:?} was missed"
        );
    }
}

/// Bug 266. C applies writes whose answers are lost, and is away while A, resumed, fills their slots again and releases them.
fn resync_a_fork(planted: Option<NodeFault>) -> Outcome {
    let mut plan = Plan { faults: vec![Fault::RestoreMemory], ..Plan::plain(0) };
    (plan.node.group.retain_entries, plan.node.group.planted) = (2, planted);
    (plan.node.group.checkpoint_entries, plan.policy.repair_wait) = (1, 100 * LONG);
    // Otherwise C is set aside, as it is not at level 3.
    plan.node.group.also_planted = [NO_WITNESSES, &[NodeFault::ResyncUnseen]].concat().leak();
    // The audit must not overwrite the difference.
    plan.workload.kinds = [0, 100, 0, 0];
    let (mut cluster, [a, b, c, _]) = start(plan)?;
    let sector = |n: u64| Range::new(n * 512, 512);
    write(&mut cluster, PAGE)?;
    cluster.run_for(A_WHILE)?;
    (0..4).try_for_each(|_| write(&mut cluster, sector(20)))?;
    cluster.inflict(Fault::SaveMemory, a);
    cut(&cluster, a, b);
    cluster.host(a).cut_to(&cluster.owner_host(VOLUME));
    for n in 0..8 {
        cluster.write(VOLUME, sector(n))?;
        cluster.run_for(Duration::from_millis(2))?;
    }
    cluster.detach(VOLUME);
    cluster.resume(a, true);
    cluster.heal()?;
    cluster.inflict(Fault::Isolate, c);
    cluster.attach(VOLUME, None).expect("the manager is up");
    (0..30).try_for_each(|_| write(&mut cluster, Range::new(MIN_CHUNK_BYTES - PAGE.len, PAGE.len)))?;
    cluster.run_for(A_WHILE)?;
    heal_and_audit(&mut cluster)
}

#[test]
fn a_resync_replaces_what_a_follower_applied_on_a_forgotten_branch() -> Outcome {
    let planted = resync_a_fork(Some(NodeFault::ResyncAfterApplied));
    assert!(planted.as_ref().is_err_and(|it| it.is_wrong_answer()), "{planted:?}");
    resync_a_fork(None)
}

/// Bug 284. A is resumed at once to before a takeover. The old owner's writes then take the slots of the fence and those
/// after it, and reach the followers on connections that the first life did not use.
fn write_behind_a_forgotten_fence(planted: &'static [NodeFault]) -> Outcome {
    for (seed, is_c_slow, is_b_lost) in (0..16).map(|n| (n / 4, n % 2 == 1, n % 4 >= 2)) {
        let mut plan = Plan { faults: vec![Fault::RestoreMemory], ..Plan::plain(seed) };
        (plan.workload.kinds, plan.node.group.also_planted) = ([100, 0, 0, 0], planted);
        let (mut cluster, [a, b, c]) = start(plan)?;
        (0..4).try_for_each(|_| write(&mut cluster, PAGE))?;
        cluster.burst(40);
        cluster.run_for(A_WHILE)?;
        is_c_slow.then(|| cluster.inflict(Fault::StallDisk, c));
        cluster.inflict(Fault::SaveMemory, a);
        cluster.inflict(Fault::TakeOverFromPaused, a);
        write(&mut cluster, PAGE)?;
        is_b_lost.then(|| cluster.inflict(Fault::Kill, b));
        cluster.inflict(Fault::PowerLoss, a);
        cluster.resume(a, seed % 2 == 0);
        cluster.cure(Fault::TakeOverFromPaused, a);
        cluster.burst(20);
        cluster.run_for(MOMENT)?;
        cluster.cure(Fault::StallDisk, c);
        cluster.run_for(A_WHILE)?;
        heal_and_audit(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn an_ack_for_a_leaders_first_life_commits_nothing_in_its_second() -> Outcome {
    let planted = write_behind_a_forgotten_fence(&[
        NodeFault::CountAcksBySlot,
        NodeFault::ChainNoEntries,
        NodeFault::SendWithoutWitnesses,
    ]);
    assert!(planted.is_err_and(|it| it.is_wrong_answer()));
    write_behind_a_forgotten_fence(&[])
}

#[test]
#[should_panic(expected = "commands that its owner did not send")]
fn a_follower_that_stored_those_writes_would_apply_them_as_the_next_owners() {
    write_behind_a_forgotten_fence(&[
        NodeFault::ChallengesForWitnesses,
        NodeFault::AppendPastForgottenFence,
        NodeFault::ChainNoEntries,
        NodeFault::MergeAnyBranches,
    ])
    .ok();
}

/// Bug 641.
#[test]
fn no_election_outwaits_a_voter_on_a_rival_branch() -> Outcome {
    keeps_rival_branches(None)
}

#[test]
fn nor_one_whose_disk_then_hangs() -> Outcome {
    [Fault::StallDisk, Fault::HangReads].into_iter().try_for_each(|it| keeps_rival_branches(Some(it)))
}

/// A takes a write with B, is resumed with its gateway, and takes another with C. Then the fault befalls B.
fn keeps_rival_branches(fault: Option<Fault>) -> Outcome {
    let mut plan = Plan { faults: vec![Fault::RestoreMemory, Fault::RestoreGateways], ..Plan::plain(0) };
    plan.policy.repair_wait = A_WHILE;
    let (mut cluster, [a, b, c, _]) = start(plan)?;
    let has_rivals = |cluster: &Simulation| {
        let pair = cluster.group(a, CHUNK).zip(cluster.group(b, CHUNK));
        pair.is_some_and(|(one, other)| one.is_on_a_rival_branch_to(other) || other.marks().has_lost_writes)
    };
    (0..4).try_for_each(|_| write(&mut cluster, PAGE))?;
    cluster.run_for(A_WHILE)?;
    [Fault::SaveMemory, Fault::SaveGateways].into_iter().for_each(|it| cluster.inflict(it, a));
    cut(&cluster, a, c);
    write(&mut cluster, PAGE)?;
    cluster.inflict(Fault::PowerLoss, a);
    cluster.resume(a, true);
    cluster.inflict(Fault::RestoreGateways, a);
    cluster.heal()?;
    // B's objection must come after C's echo, or A would not write its own copy.
    cluster.host(b).cut_to(&cluster.host(a));
    cluster.write(VOLUME, ELSEWHERE)?;
    cluster.run_for(10 * MOMENT)?;
    cluster.host(b).reconnect_to(&cluster.host(a));
    cluster.run_for(A_WHILE / 2)?;
    assert!(has_rivals(&cluster), "the logs did not fork");
    assert!(![a, b, c].into_iter().any(|node| serves(&cluster, node)), "no election is needed");
    fault.into_iter().for_each(|it| cluster.inflict(it, b));
    cluster.run_for(10 * LONG)?;
    assert!(has_rivals(&cluster), "a branch was given up");
    Ok(())
}

/// Bug 700. A and B have a write that C lacks. A has also applied one that B forgets, and C can vote but not catch up.
fn return_diverged_beside_a_laggard(planted: Option<NodeFault>) -> Outcome {
    // The owner is cut off from A, and so could be no witness.
    let mut plan = Plan { mode: Mode::Waived, ..Plan::plain(0) };
    plan.node.group.planted = planted;
    let (mut cluster, [a, b, c]) = start(plan)?;
    cluster.inflict(Fault::Kill, c);
    write(&mut cluster, PAGE)?;
    cluster.run_for(A_WHILE)?;
    (0..4).try_for_each(|_| write(&mut cluster, PAGE))?;
    cluster.inflict(Fault::BackUp, b);
    cluster.host(a).cut_to(&cluster.owner_host(VOLUME));
    cluster.write(VOLUME, Range::new(PAGE.end(), PAGE.len))?;
    cluster.run_for(Duration::from_millis(100))?;
    cluster.inflict(Fault::Pause, a);
    cluster.inflict(Fault::RollBack, b);
    cluster.host(b).cut_large_packets_to(&cluster.host(c));
    [b, c].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    assert!(cluster.run_until(LONG, |it| it.group(b, CHUNK).is_some_and(|group| group.is_leader()))?);
    cluster.cure(Fault::Pause, a);
    cluster.run_for(Duration::from_millis(100))?;
    cluster.inflict(Fault::Kill, c);
    cluster.run_for(A_WHILE)?;
    heal_and_audit(&mut cluster)
}

#[test]
fn no_replica_is_erased_while_it_has_the_only_second_copy() -> Outcome {
    let planted = return_diverged_beside_a_laggard(Some(NodeFault::ResetAnyDiverged));
    assert!(matches!(planted, Err(Violation::OneCopy { .. })), "{planted:?}");
    return_diverged_beside_a_laggard(None)
}
