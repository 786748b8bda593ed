//! Commands whose fields lie outside what an owner may do.

use parvol_types::limits::{MIB, MIN_CHUNK_BYTES};
use parvol_types::request::{CrossChunkId, Decision, Op, RequestError};
use parvol_types::{Epoch, Range, Seq};
use parvol_wire::RequestBody;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::owner::HostileOwner;
use crate::SECOND;

const FIRST_SECTOR: Range = Range::new(0, 512);
const LAST_SECTOR: Range = Range::new(MIN_CHUNK_BYTES - 512, 512);

fn with_chunks(chunks: u64) -> HostileOwner {
    HostileOwner::start([64; 3], chunks * MIN_CHUNK_BYTES)
}

fn border(epoch: Epoch, seq: u64) -> CrossChunkId {
    CrossChunkId { epoch, seq: Seq(seq) }
}

#[test]
fn a_decision_for_a_later_epoch_does_not_block_the_next_owners_cross_chunk_writes() {
    let mut owner = with_chunks(3);
    let greatest = border(Epoch::new(u64::MAX), u64::MAX);
    let abort = (1, owner.command(1, Op::Abort(greatest)));
    let decide = (2, owner.command(1, Op::Decide(greatest, FIRST_SECTOR)));
    owner.ask(&[abort, decide], SECOND);
    owner.check();
}

#[test]
fn an_intent_that_no_decision_can_match_does_not_block_the_next_owner() {
    let mut owner = with_chunks(3);
    let epoch = owner.epoch;
    let asks = [
        (0, owner.command(1, Op::Prepare(border(epoch, 1), LAST_SECTOR))),
        (1, owner.command(1, Op::Abort(border(epoch, u64::MAX)))),
        (1, owner.command(2, Op::Prepare(border(Epoch::new(u64::MAX), 2), LAST_SECTOR))),
    ];
    owner.ask(&asks, SECOND);
    owner.check();
}

#[test]
fn an_intent_in_the_last_chunk_does_not_block_the_next_owner() {
    let mut owner = with_chunks(1);
    owner.ask(&[(0, owner.command(1, Op::Prepare(border(owner.epoch, 1), LAST_SECTOR)))], SECOND);
    owner.check();
}

#[test]
fn nothing_is_stored_past_the_end_of_a_volume() {
    let mut owner = HostileOwner::start([64; 3], MIB);
    let write = |seq| (0, owner.command(seq, Op::Write(Range::new(seq * MIB - 512, MIB))));
    let answers = owner.ask(&(1..9).map(write).collect::<Vec<_>>(), SECOND);
    assert_eq!(answers, vec![Some(Err(RequestError::Busy)); 8]);
    owner.check();
}

#[test]
fn a_leader_that_has_missed_a_resize_learns_of_it_from_a_follower() {
    let mut owner = HostileOwner::start([64; 3], MIB);
    owner.resize(2 * MIB, [2]);
    let answers = owner.insist(&[(0, owner.command(1, Op::Write(Range::new(MIB, MIB))))], SECOND);
    assert!(matches!(answers[..], [Some(Ok(_))]), "{answers:?}");
    owner.check();
}

/// A leader remembers the caller of each command until it has answered.
#[test]
fn a_decision_that_a_later_one_has_overtaken_is_answered() {
    let mut owner = with_chunks(2);
    let abort = |seq| (1, owner.command(seq, Op::Abort(border(owner.epoch, 100 - seq))));
    let answers = owner.ask(&(1..50).map(abort).collect::<Vec<_>>(), 5 * SECOND);
    assert!(answers.iter().all(Option::is_some), "some commands are never answered");
    owner.check();
}

#[test]
fn commands_with_extreme_fields_are_all_answered_and_stay_within_the_volume() {
    for seed in 0..24 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let tail_bytes = *[MIB, MIN_CHUNK_BYTES].choose(rng).unwrap();
        let mut owner = HostileOwner::start([16; 3], 2 * MIN_CHUNK_BYTES + tail_bytes);
        if seed % 4 == 0 {
            owner.fill_nodes();
        }
        for _ in 0..3 {
            owner.fence();
            let asks: Vec<_> = (1..150).map(|seq| extreme_command(&owner, seq, rng)).collect();
            for ((chunk, ask), answer) in asks.iter().zip(owner.ask(&asks, 5 * SECOND)) {
                let RequestBody::Command(command) = ask else { unreachable!() };
                let answer = answer.unwrap_or_else(|| panic!("seed {seed}: no answer to {command:?}"));
                let end = u64::from(*chunk) * MIN_CHUNK_BYTES + command.op.range().unwrap_or_default().end();
                assert!(answer.is_err() || end <= owner.layout.size_bytes, "seed {seed}: took {command:?}");
            }
            owner.restart(rng.random_range(0..3));
        }
        owner.check();
    }
}

fn extreme_command(owner: &HostileOwner, seq: u64, rng: &mut ChaCha8Rng) -> (u32, RequestBody) {
    let epoch = owner.epoch;
    let epochs = [epoch, epoch, epoch, Epoch::new(epoch.number - 1), epoch.next(), Epoch::new(u64::MAX)];
    let border = border(*epochs.choose(rng).unwrap(), *[seq, seq, seq - 1, 0, u64::MAX].choose(rng).unwrap());
    let ranges = [FIRST_SECTOR, LAST_SECTOR, Range::new(MIB - 512, 1024), Range::new(MIN_CHUNK_BYTES, 512)];
    let range = *ranges.choose(rng).unwrap();
    let ops = [
        Op::Write(range),
        Op::Zero(range),
        Op::Cancel(range),
        Op::Prepare(border, range),
        Op::Decide(border, range),
        Op::Abort(border),
        Op::Resolve(border, Decision::Commit),
        Op::Resolve(border, Decision::Abort),
    ];
    (rng.random_range(owner.chunks()), owner.command(seq, *ops.choose(rng).unwrap()))
}

#[test]
#[should_panic(expected = "the added space takes no write")]
fn known_issue_a_majority_that_has_missed_a_resize_needs_a_manager_to_write_the_added_space() {
    let mut owner = HostileOwner::start([64; 3], MIN_CHUNK_BYTES + MIB);
    owner.resize(2 * MIN_CHUNK_BYTES, [2]);
    owner.cluster.kill(2);
    let answers = owner.insist(&[(1, owner.command(1, Op::Write(LAST_SECTOR)))], 5 * SECOND);
    assert!(matches!(answers[..], [Some(Ok(_))]), "the added space takes no write: {answers:?}");
}
