//! The proof that a disk has forgotten nothing that it reported durable (C9).

use std::collections::BTreeSet;

use parvol_io::WITNESS_WORDS;
use parvol_types::TrustId;
use parvol_types::limits::{BATCHES_IN_FLIGHT, INTAKE_SEGMENTS};

use crate::CleanMark;
use crate::layout::SEGMENT_BLOCKS;
use crate::record::{Position, Summary};

/// The words of a mark before its list of batches, which has four 16-bit ages in each word.
const FIXED_WORDS: usize = 3;
const _: () = assert!(BATCHES_IN_FLIGHT <= 4 * (WITNESS_WORDS - FIXED_WORDS));
// The journal cannot pass a batch in flight, so every later one has a block of the intake to itself.
const _: () = assert!(INTAKE_SEGMENTS * SEGMENT_BLOCKS as usize <= u16::MAX as usize);
/// A bit of the position's word that no position reaches.
const CLOSED: u64 = 1 << 63;

/// Who is writing.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    /// Random for each open, so that no two histories that part from one image can be confused.
    pub session: u64,
    /// The session that the witness names, until it names this one.
    pub heir_of: Option<u64>,
    pub trust: TrustId,
}

/// Exactly what a session may have reported durable. Batches land in any order, so a count would not do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub session: u64,
    pub durable: Position,
    /// Every batch below this number, except those in flight.
    next_batch: u64,
    in_flight: BTreeSet<u64>,
    /// The session ended by issuing a clean mark. Another copy of the disk may have used that since, on
    /// any machine, so this proves nothing any more.
    pub closed: bool,
}

pub fn encode(
    session: u64,
    durable: Position,
    next_batch: u64,
    in_flight: impl Iterator<Item = u64>,
) -> [u64; WITNESS_WORDS] {
    let mut words = [0; WITNESS_WORDS];
    words[..FIXED_WORDS].copy_from_slice(&[session, durable.0, next_batch]);
    for (place, number) in in_flight.enumerate() {
        let age = u16::try_from(next_batch - number).expect("the intake bounds the age of a batch");
        words[FIXED_WORDS + place / 4] |= u64::from(age) << (16 * (place % 4));
    }
    words
}

pub fn encode_closed(session: u64, durable: Position) -> [u64; WITNESS_WORDS] {
    encode(session, Position(durable.0 | CLOSED), 0, std::iter::empty())
}

pub fn clean_mark(session: u64, durable: Position) -> CleanMark {
    // The mark leaves the node, and a session must not be known to anyone who can write payloads. By
    // then this one has ended, and a clean close leaves no segment to search for its batches.
    CleanMark([session, durable.0])
}

impl Mark {
    pub fn decode(words: [u64; WITNESS_WORDS]) -> Self {
        let next_batch = words[2];
        let ages =
            words[FIXED_WORDS..].iter().flat_map(|word| [0, 16, 32, 48].map(|shift| word >> shift & 0xffff));
        let in_flight = ages.filter(|&age| age > 0).filter_map(|age| next_batch.checked_sub(age)).collect();
        let (durable, closed) = (Position(words[1] & !CLOSED), words[1] & CLOSED != 0);
        Self { session: words[0], durable, next_batch, in_flight, closed }
    }

    pub fn reported(&self, session: u64, batch: u64) -> bool {
        session == self.session && batch < self.next_batch && !self.in_flight.contains(&batch)
    }

    /// Whether a disk whose last commit is `last`, and which has the later `batches`, holds it all.
    pub fn is_met_by(&self, last: &Summary, batches: &BTreeSet<u64>) -> bool {
        if self.closed {
            return false;
        }
        if self.session != last.session {
            // A session that is still an heir crashed while opening, and reported nothing.
            return last.heir_of == Some(self.session);
        }
        let found = |batch| {
            batches.contains(&batch) || self.in_flight.contains(&batch) || planted!(WitnessIgnoresBatches)
        };
        self.durable <= last.position && (last.first_batch..self.next_batch).all(found)
    }
}
