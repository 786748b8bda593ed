//! Ranking and reading made-up replicas of a chunk of four sectors.

use parvol_types::{EntryId, Range, Term};

use super::*;
use crate::salvage::Doubts;
use crate::salvage::nodes::Answer;
use crate::salvage::reader::ChunkReader;

const SECTOR: u64 = 512;
const CHUNK: Range = Range::new(0, 4 * SECTOR);
const UNWRITTEN: u8 = b'.';
const DAMAGED: u8 = b'!';

/// A sector is one character.
#[derive(Clone, Copy, Default)]
struct Fake {
    blocks: &'static str,
    term: u64,
    last: u64,
    is_log_only: bool,
    has_holes: bool,
    /// What its last entry writes to the first sector.
    logged: Option<u8>,
}

fn fake(blocks: &'static str, last: u64) -> Fake {
    Fake { blocks, last, ..Fake::default() }
}

impl Fake {
    fn surveyed(self, node: NodeId) -> Replica {
        let (term, index) = (Term(self.term), Index(self.last));
        let patch = Patch { index, range: Range::new(0, SECTOR), payload: Some(EntryId { index, term }) };
        let holdings = Holdings {
            is_serving: false,
            is_log_only: self.is_log_only,
            has_holes: self.has_holes,
            term,
            last: index,
            epoch: Epoch::new(1),
            commands: Fingerprint(self.last),
            has_patches: self.logged.is_some(),
            intent: None,
            decision: None,
            etag: Etag(0),
        };
        Replica { node, holdings, patches: Vec::from_iter(self.logged.map(|_| patch)), is_readable: true }
    }
}

impl<const N: usize> AskReplica for [Fake; N] {
    fn ask(&self, node: NodeId, _: u32, ask: SalvageRequest) -> Result<Answer, Unserved> {
        let fake = self[node.0 as usize];
        let (range, content) = match ask {
            SalvageRequest::Extents(_, range) | SalvageRequest::Blocks(_, range) => {
                (range, fake.blocks.as_bytes())
            }
            SalvageRequest::Payload(_, patch) => (patch.range, fake.logged.as_slice()),
            _ => unreachable!(),
        };
        let sectors =
            (0..).map(|at| Range::new(at * SECTOR, SECTOR)).zip(content).filter(|it| range.covers(it.0));
        let those =
            |test: fn(u8) -> bool| Vec::from_iter(sectors.clone().filter(|it| test(*it.1)).map(|it| it.0));
        let (written, damaged) = (those(|it| it != UNWRITTEN), those(|it| it == DAMAGED));
        let body = match ask {
            SalvageRequest::Extents(..) => ResponseBody::Extents { written, through: range.end() },
            _ if damaged.is_empty() => ResponseBody::Data,
            _ => ResponseBody::Damaged(damaged),
        };
        Ok((
            body,
            sectors.flat_map(|(_, &it)| [if it == UNWRITTEN { 0 } else { it }; SECTOR as usize]).collect(),
        ))
    }
}

/// Gives the copy, and for each sector `L` if it is listed as lost, `O` if as outdated, and otherwise `-`.
fn salvage<const N: usize>(fakes: [Fake; N]) -> [String; 2] {
    let mut replicas = Vec::from_iter((0..).zip(fakes).map(|(node, it)| it.surveyed(NodeId(node))));
    rank(&mut replicas);
    let reader = ChunkReader { nodes: &fakes, index: 0, replicas: &replicas };
    let ((allocated, mut doubts), mut copy) = (reader.allocated(CHUNK).unwrap(), vec![UNWRITTEN; 4]);
    for range in allocated {
        let answer = fakes.ask(replicas[0].node, 0, SalvageRequest::Blocks(Etag(0), range)).unwrap();
        let (bytes, more) = reader.read(range, answer).unwrap();
        for (at, sector) in (range.offset / SECTOR..).zip(bytes.chunks(SECTOR as usize)) {
            copy[at as usize] = if sector[0] == 0 { UNWRITTEN } else { sector[0] };
        }
        doubts.add(0, more);
    }
    let Doubts { lost, outdated, .. } = doubts.normalized();
    let mark = |at| {
        let has = |list: &[Range]| list.iter().any(|it| it.covers(Range::new(at * SECTOR, SECTOR)));
        [(has(&lost), 'L'), (has(&outdated), 'O')].into_iter().find(|it| it.0).map_or('-', |it| it.1)
    };
    [String::from_utf8(copy).unwrap(), (0..4).map(mark).collect()]
}

#[test]
fn space_that_a_half_built_replica_has_not_written_is_no_data() {
    assert_eq!(salvage([fake("ab..", 0)]), ["ab..", "OOLL"]);
    assert_eq!(salvage([fake("ab..", 0), fake("A!!.", 9)]), ["Ab..", "-OL-"]);
}

#[test]
fn incomplete_replicas_fill_each_others_gaps() {
    assert_eq!(salvage([fake("ab..", 0), Fake { is_log_only: true, ..fake(".BC.", 9) }]), ["aBC.", "OOOL"]);
}

#[test]
fn damage_is_listed_unless_a_twin_has_those_blocks() {
    assert_eq!(salvage([fake("A!!D", 9), fake("!B.D", 9)]), ["AB.D", "----"]);
    assert_eq!(salvage([fake("A!!D", 9), fake("ab.d", 5)]), ["Ab.D", "-OL-"]);
}

#[test]
fn a_damaged_payload_is_read_from_a_twin_or_listed() {
    let damaged = Fake { logged: Some(DAMAGED), ..fake("aBCD", 9) };
    assert_eq!(salvage([damaged, fake("ABCD", 9)]), ["ABCD", "----"]);
    assert_eq!(salvage([damaged]), ["aBCD", "O---"]);
    assert_eq!(salvage([Fake { logged: Some(b'A'), ..fake("!BCD", 9) }]), ["ABCD", "----"]);
}

#[test]
fn a_later_term_counts_only_in_a_replica_that_has_caught_up() {
    assert_eq!(salvage([Fake { term: 3, ..fake("a...", 2) }, fake("ABCD", 900)])[0], "ABCD");
    let deposed = Fake { logged: Some(b'x'), ..fake("abCD", 900) };
    assert_eq!(salvage([deposed, Fake { term: 3, ..fake("aBCD", 900) }])[0], "aBCD");
}

#[test]
fn of_two_equally_long_logs_the_one_without_holes_is_read() {
    assert_eq!(salvage([Fake { has_holes: true, ..fake("aBCD", 9) }, fake("ABCD", 9)])[0], "ABCD");
}

#[test]
fn a_trim_of_three_chunks_is_whole_or_absent() {
    let border =
        |seq| parvol_types::request::CrossChunkId { epoch: Epoch::new(1), seq: parvol_types::Seq(seq) };
    let patch = Patch { index: Index(1), range: CHUNK, payload: None };
    for decision in [Decision::Commit, Decision::Abort] {
        let mut replicas = [(); 3].map(|()| fake("aaaa", 1).surveyed(NodeId(0)));
        replicas[0].holdings.intent = Some((border(9), patch));
        replicas[1].holdings.intent = Some((border(4), patch));
        replicas[2].holdings.decision = Some((border(4), decision));
        let mut chunks = replicas.map(|replica| Chunk { replicas: vec![replica], ..Chunk::default() });
        resolve_intents(&mut chunks);
        let trims = usize::from(decision == Decision::Commit);
        assert_eq!(chunks.map(|chunk| chunk.replicas[0].patches.len()), [trims, trims, 0]);
    }
}
