//! The bytes that 0.1.0 writes for each entry and for a state. They must never be edited.

use parvol_types::format::assert_golden;
use parvol_types::{NodeId, TimelineId};

use super::*;

const ID: EntryId = EntryId { index: Index(1 << 33), term: Term(300) };
const EPOCH: Epoch = Epoch { number: 301, timeline: TimelineId(1 << 50) };
const WRITE: CrossChunkId = CrossChunkId { epoch: EPOCH, seq: Seq(302) };
const RANGE: Range = Range { offset: 1 << 32, len: 16_384 };

fn replica(serial: u32) -> ReplicaId {
    ReplicaId { node: NodeId(200 + serial), serial }
}

fn members() -> Members {
    Members {
        index: Index(303),
        generation: 304,
        voters: [1, 2, 3].map(replica).into(),
        learners: vec![replica(4)],
    }
}

#[test]
fn an_entry_and_each_action() {
    let look_behind = LookBehind { depth: 305, overlaps: [1, 306, 0] };
    assert_golden(
        V3,
        Entry {
            id: ID,
            look_behind,
            preconditions: None,
            action: Action::Command(Seq(307), Op::Write(RANGE), Default::default()),
        },
        "8080808020ac02b10201b2020000b302008080808010808001",
    );
    assert_golden(V3, Action::Fence(EPOCH), "01ad028080808080808002");
    assert_golden(V3, Action::Members(members().into()), "02af02b00203c90101ca0102cb010301cc0104");
    assert_golden(V3, Op::Zero(RANGE), "018080808010808001");
    assert_golden(V3, Op::Prepare(WRITE, RANGE), "02ad028080808080808002ae028080808010808001");
    assert_golden(V3, Op::Decide(WRITE, RANGE), "03ad028080808080808002ae028080808010808001");
    assert_golden(V3, Op::Abort(WRITE), "04ad028080808080808002ae02");
    assert_golden(V3, Op::Resolve(WRITE, Decision::Commit), "05ad028080808080808002ae0200");
    assert_golden(V3, Op::Resolve(WRITE, Decision::Abort), "05ad028080808080808002ae0201");
    assert_golden(V3, Op::Cancel(RANGE), "068080808010808001");
}

#[test]
fn a_state() {
    let mut done = IndexSet::through(Seq(130));
    done.insert(Seq(200));
    let chunk_state = ChunkState {
        notes: Default::default(),
        readers_fenced_by: None,
        epoch: EPOCH.next(),
        done,
        previous: Some((EPOCH, IndexSet::through(Seq(5)))),
        intent: Some(Intent {
            border: WRITE,
            range: RANGE,
            entry: ID,
            fingerprint: Default::default(),
            kind: Default::default(),
        }),
        decision: Some((WRITE, Decision::Abort)),
        digest: Default::default(),
        previous_digest: Default::default(),
        snapshots: Default::default(),
        ahead: Default::default(),
        last_write: Index(308),
        members: members(),
    };
    let state = HardState {
        foreign: None,
        unforked: Default::default(),
        marks: Default::default(),
        term: Term(309),
        untrusted: true,
        term_history: TermHistory {
            terms: vec![(Term(2), Index(3)), (Term(300), Index(310))],
            skipped: vec![Index(7)],
            trusts: Default::default(),
        },
        base: Index(311),
        checkpoint: Checkpoint { index: Index(313), chunk_state },
        log_only_after: Some(Index(312)),
        peer_copies: PeerCopies(vec![(replica(2), Index(314))]),
    };
    assert_golden(
        V3,
        state,
        "b50201020203ac02b6020107b702b902ae028080808080808002020203800101ad02808080808080800200011f01\
         ad028080808080808002ae0280808080108080018080808020ac0201ad028080808080808002ae0201b402af02b0\
         0203c90101ca0102cb010301cc010401b80201ca0102ba02",
    );
}
