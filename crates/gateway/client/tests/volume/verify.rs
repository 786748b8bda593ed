//! The verifier against replicas that agree, differ, lag and vanish.

use parvol_client::{Finding, Verifier};
use parvol_types::limits::MIB;
use parvol_types::request::RequestError;
use parvol_types::{Index, NodeId, Range, ReplicaId};
use parvol_wire::{RequestBody, ResponseBody};

use crate::script::{CHUNK, NODES, Script, Twist};

/// The one written sector of each chunk, beyond the first range that is compared.
const WRITTEN: Range = Range::new(40 * MIB, 512);

/// `account` gives a replica's digest of the written sector, and how far it has applied. That sector
/// was last written by the entry with the digest's number.
fn verify(
    mut script: Script,
    mut account: impl FnMut(NodeId, u32, Range) -> (u64, u64) + 'static,
) -> (Verifier, Script) {
    script.set_rule(move |node, request| {
        let RequestBody::Digest { range } = request.ask else { panic!("{request:?}") };
        let (digest, applied) = account(node, request.chunk.index, range);
        let digest = if range.overlaps(WRITTEN) { digest } else { 0 };
        let next_written = (range.end() <= WRITTEN.offset).then_some(WRITTEN.offset);
        Some(Twist::ResponseBody(Ok(ResponseBody::Digest {
            replica: ReplicaId { node, serial: 1 },
            digest: digest.into(),
            applied: Index(applied),
            stamp: Index(digest),
            next_written,
        })))
    });
    let mut verifier = Verifier::new(script.layout(script.chunks.len())).unwrap();
    run(&mut verifier, &mut script);
    (verifier, script)
}

fn run(verifier: &mut Verifier, script: &mut Script) {
    let mut net = script.world.host([10, 0, 1, 1]).start();
    while !verifier.is_done() {
        script.world.wait(verifier.deadline());
        script.step();
        verifier.step(script.world.now(), &mut net);
    }
    assert_eq!(verifier.progress().done_bytes, verifier.progress().total_bytes);
}

#[test]
fn equal_replicas_pass_and_unwritten_space_is_skipped() {
    let (verifier, _) = verify(Script::new(1, 9), |_, _, _| (5, 9));
    assert_eq!(verifier.findings(), []);
    assert_eq!(verifier.progress().equal_bytes, 9 * (32 + 24) * MIB);
}

#[test]
fn a_replica_that_has_applied_everything_and_differs_is_reported() {
    let (verifier, _) =
        verify(Script::new(1, 9), |node, chunk, _| (if (node, chunk) == (NODES[1], 7) { 4 } else { 5 }, 5));
    let (range, digests) =
        (Range::new(7 * CHUNK + 40 * MIB, 24 * MIB), NODES.into_iter().zip([5, 4, 5]).collect());
    assert_eq!(verifier.findings(), [Finding::Difference { chunk: 7, range, digests }]);
}

#[test]
fn a_write_on_its_way_is_no_difference() {
    let mut behind = 20;
    let (verifier, _) = verify(Script::new(1, 1), move |node, _, range| {
        let lags = node == NODES[2] && behind > 0;
        behind -= i32::from(lags && range.len <= 4096);
        if lags { (4, 4) } else { (5, 5) }
    });
    assert_eq!(verifier.findings(), []);
    assert_eq!(verifier.progress().equal_bytes, (32 + 24) * MIB);
}

#[test]
fn a_replica_that_never_catches_up_does_not_pass() {
    let (verifier, _) =
        verify(Script::new(1, 1), |node, _, _| if node == NODES[2] { (4, 4) } else { (5, 5) });
    assert_eq!(verifier.findings(), [Finding::Unsettled { chunk: 0, range: Range::new(40 * MIB, 4096) }]);
}

#[test]
fn dead_and_silent_nodes_are_reported_and_waited_for_once() {
    let mut script = Script::new(1, 50);
    script.kill(NODES[0]);
    script.paused.insert(NODES[1]);
    let (verifier, script) = verify(script, |_, _, _| (5, 5));
    for (chunk, node) in (0..50).flat_map(|chunk| [(chunk, NODES[0]), (chunk, NODES[1])]) {
        assert!(verifier.findings().contains(&Finding::Unreachable { chunk, node }));
    }
    assert_eq!(verifier.findings().len(), 100);
    assert!(script.world.now().nanos < 5_000_000_000);
}

fn equal_digest(replica: ReplicaId) -> ResponseBody {
    ResponseBody::Digest { replica, digest: 5, applied: Index(5), stamp: Index(5), next_written: None }
}

#[test]
fn a_digest_from_another_node_or_another_replica_does_not_count() {
    let voters = NODES.map(|node| ReplicaId { node, serial: 1 });
    for impostor in [voters[1], ReplicaId { serial: 4, ..voters[2] }] {
        let mut script = Script::new(1, 1);
        script.set_rule(move |node, _| {
            let replica = if node == NODES[2] { impostor } else { ReplicaId { node, serial: 1 } };
            Some(Twist::ResponseBody(Ok(equal_digest(replica))))
        });
        let mut verifier = Verifier::new(script.layout(1)).unwrap();
        verifier.set_voters(script.world.now(), &script.layout(1), &[voters.into()]).unwrap();
        run(&mut verifier, &mut script);
        assert_eq!(verifier.findings(), [Finding::Unreachable { chunk: 0, node: NODES[2] }]);
    }
}

#[test]
fn a_replica_that_moves_away_is_not_waited_for() {
    let mut script = Script::new(1, 9);
    script.set_rule(|node, _| {
        let digest = equal_digest(ReplicaId { node, serial: 1 });
        Some(Twist::ResponseBody(if node == NODES[2] { Err(RequestError::Busy) } else { Ok(digest) }))
    });
    let mut layout = script.layout(9);
    let mut verifier = Verifier::new(layout.clone()).unwrap();
    let mut net = script.world.host([10, 0, 1, 1]).start();
    layout.chunks.iter_mut().for_each(|nodes| nodes.retain(|&node| node != NODES[2]));
    while !verifier.is_done() {
        script.world.wait(verifier.deadline());
        script.step();
        if script.world.now().nanos > 1_000_000_000 {
            verifier.set_layout(script.world.now(), layout.clone()).unwrap();
        }
        verifier.step(script.world.now(), &mut net);
    }
    assert_eq!(verifier.findings(), []);
    assert_eq!((verifier.progress().done_bytes, verifier.progress().equal_bytes), (9 * CHUNK, 9 * 32 * MIB));
    assert!((1..3).contains(&(script.world.now().nanos / 1_000_000_000)));
}
