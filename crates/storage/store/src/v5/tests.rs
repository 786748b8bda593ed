//! The bytes that 0.1.0 writes for each record. They must never be edited.

use parvol_types::format::assert_golden;
use parvol_types::{Term, VolumeId};

use super::*;

const CHUNK: ChunkId = ChunkId { volume: VolumeId(1 << 50), index: 300 };
const ID: EntryId = EntryId { index: Index(1 << 33), term: Term(301) };
const LAYER: LayerId = LayerId(302);
const KEY: LeafKey = LeafKey { layer: LAYER, first: 8192 };
const PIECE: Piece = Piece { block: 70_000, sectors: 200, checksum: [0xf1, 2, 3, 4, 5, 6, 7, 8] };
const EXTENT: Extent = Extent { start: 303, len: 304, skip: 201, piece: PIECE, stamp: Index(305) };
const OPAQUE: &[u8] = b"\xaa\xbb";

#[test]
fn a_summary() {
    let summary = Summary {
        session: u64::MAX,
        trust: TrustId(301),
        position: Position(302),
        blocks: 303,
        written: 304,
        first_batch: 305,
        reserved_space: vec![306, 7],
    };
    assert_golden(V5, summary, "ffffffffffffffffff0100ad02ae02af02b002b10202b20207");
}

#[test]
fn records_of_states_and_entries() {
    assert_golden(V5, Record::Save { chunk: None, state: OPAQUE.into() }, "000002aabb");
    assert_golden(
        V5,
        Record::Save { chunk: Some((CHUNK, LAYER)), state: OPAQUE.into() },
        "00018080808080808002ac02ae0202aabb",
    );
    let entry = Entry { chunk: CHUNK, id: ID, header: OPAQUE.into(), pieces: vec![PIECE].into() };
    assert_golden(
        V5,
        Record::HoldMarked(entry.clone(), true),
        "0c8080808080808002ac028080808020ad0202aabb01f0a204c8f10203040506070801",
    );
    let mark = Record::Mark { chunk: CHUNK, id: ID, is_applied: true };
    assert_golden(V5, mark, "0d8080808080808002ac028080808020ad0201");
    assert_golden(
        V5,
        Record::Hold(entry),
        "018080808080808002ac028080808020ad0202aabb01f0a204c8f102030405060708",
    );
    assert_golden(V5, Record::Release { chunk: CHUNK, id: ID }, "028080808080808002ac028080808020ad02");
    assert_golden(V5, Record::Remove { chunk: CHUNK }, "068080808080808002ac02");
}

#[test]
fn records_of_the_index() {
    let (layer, stamp) = (LAYER, Index(306));
    assert_golden(
        V5,
        Record::Put { layer, extents: vec![EXTENT].into() },
        "03ae0201af02b002c9f0a204c8f102030405060708b102",
    );
    assert_golden(V5, Record::Zero { layer, span: 400..500, stamp }, "04ae029003f403b202");
    assert_golden(V5, Record::Zeroed { layer, span: 400..500, stamp }, "05ae029003f403b202");
    assert_golden(
        V5,
        Record::Hide { layer, span: 400..9000, stamp, leaves: vec![0, 8192] },
        "0bae029003a846b20202008040",
    );
    let parent = Parent { layer: LayerId(200), snapshot: Some(LayerName(307)) };
    assert_golden(V5, Record::Parent { layer, parent: Some(parent) }, "0aae0201c80101b302");
    assert_golden(V5, Record::Parent { layer, parent: None }, "0aae0200");
    let references = References { first_word: 512, bits: OPAQUE.into(), shared: vec![(308, 2)] };
    assert_golden(V5, Record::References(references), "09800402aabb01b40202");

    let occupancy = Occupancy { data_bytes: 309, waste_sectors: 310 };
    let page = LeafPage { pieces: vec![PIECE].into(), split: 202, extents: 311, base_stamp: 312, occupancy };
    let changes = vec![LeafChange::Put(EXTENT), LeafChange::Zero(400..500)];
    let leaf = SavedLeaf { page: Some(page), changes, top_stamp: stamp };
    let references = vec![(Run { start: 313, len: 314 }, 315)];
    assert_golden(
        V5,
        Record::Leaf { key: KEY, leaf, references },
        "08ae0280400101f0a204c8f102030405060708cab702b802b502b6020200af02b002c9f0a204c8f1020304050607\
         08b102019003f403b20201b902ba02bb02",
    );
}

#[test]
fn a_checkpoint_and_each_cursor() {
    let start = Link { number: 316, blocks: [317, 318], previous: PIECE.checksum };
    let progress = Progress { start, cursor: Cursor::Done };
    assert_golden(
        V5,
        Record::Checkpoint { progress, records: OPAQUE.into() },
        "07bc02bd02be02f1020304050607080702aabb",
    );
    assert_golden(V5, Cursor::Node, "00");
    assert_golden(V5, Cursor::ChunkAfter(Some(CHUNK)), "01018080808080808002ac02");
    assert_golden(V5, Cursor::EntryAfter(CHUNK, Some(ID)), "028080808080808002ac02018080808020ad02");
    assert_golden(V5, Cursor::LayerFrom(LAYER), "03ae02");
    assert_golden(V5, Cursor::ZeroedFrom(LAYER, 319), "04ae02bf02");
    assert_golden(V5, Cursor::LeafFrom(KEY), "05ae028040");
    assert_golden(V5, Cursor::ReferencesFrom(320), "06c002");
    assert_golden(V5, Cursor::ParentFrom(LAYER), "08ae02");
}
