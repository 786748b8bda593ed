//! Bug 191: two log-only replicas could never serve, and their election could make the only complete one diverge.

use parvol_consensus::{Body, Group, HardState, Identity, Message, Ordering, Receipts, Settings, Voter};
use parvol_types::control::{InitialConfig, Target};
use parvol_types::{Epoch, Incarnation, Index, NodeId, ReplicaId, Term};

#[test]
fn a_vouch_elects_only_if_one_of_its_voters_has_its_blocks() {
    let (epoch, incarnation) = (Epoch::new(1), Incarnation(1));
    let voters = Vec::from([0, 1, 2].map(|serial| ReplicaId { node: NodeId(serial), serial }));
    let state = HardState::initial_config(&InitialConfig { voters: voters.clone(), epoch });
    let state = HardState { untrusted: true, log_only_after: Some(Index(0)), ..state };
    let open = |at: usize| {
        Group::open(
            Settings::new(1 << 20, Ordering::Parallel),
            voters[at],
            incarnation,
            state.clone(),
            Vec::new(),
        )
    };
    for is_log_only in [false, true] {
        let (mut group, mut receipts) = (open(0), Receipts::default());
        assert!(receipts.accept(Term(1)));
        let target = Target { generation: 0, voters: voters.clone() };
        let known_to = Vec::from_iter(voters.iter().map(|voter| voter.node));
        let identities = [0, 1].map(|at| Identity { known_to: known_to.clone(), ..open(at).identity() });
        group.vouch(receipts.vouch(epoch, &identities, &target, &[]).unwrap()).unwrap();
        let voter =
            Voter { incarnation, untrusted: true, is_log_only, latest_epoch: epoch, prefix: Index(0) };
        group.handle_message(
            voters[1],
            Message { term: Term(0), body: Body::PreVoteReply(voter) },
            &crate::stage::Up([true; 4], None, None),
        );
        assert_eq!(group.awaits_votes(), !is_log_only);
    }
}
