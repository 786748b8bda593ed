//! Indexes and tables, before compression. Numbers are little-endian.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};

use super::{BLOCK_BYTES, BackupId, Kind, Object, PACK_BYTES, SEGMENT_BLOCKS};

/// A run of blocks that is contiguous both in the segment and in a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub in_segment: u32,
    pub in_pack: u32,
    pub blocks: u32,
}

/// A pack, and what one backup uses of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pack {
    pub object: Object,
    pub stored_bytes: u32,
    /// How many it holds, used or not.
    pub blocks: u32,
    pub extents: Vec<Extent>,
}

impl Pack {
    pub fn used_blocks(&self) -> u32 {
        self.extents.iter().map(|extent| extent.blocks).sum()
    }
}

/// Where each block of one segment is. No two extents overlap, and all else reads as zeroes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    pub packs: Vec<Pack>,
}

impl Index {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for pack in &self.packs {
            put_object(&mut bytes, pack.object);
            let extents = pack.extents.iter().flat_map(|it| [it.in_segment, it.in_pack, it.blocks]);
            let numbers =
                [pack.stored_bytes, pack.blocks, pack.extents.len() as u32].into_iter().chain(extents);
            numbers.for_each(|number| bytes.put_u32_le(number));
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut packs = Vec::new();
        while !bytes.is_empty() {
            let object = get_object(&mut bytes, Kind::Pack)?;
            let [stored_bytes, blocks, count] = get_numbers(&mut bytes)?;
            let (mut extents, mut pack_used) = (Vec::new(), 0);
            for _ in 0..count {
                let [in_segment, in_pack, len] = get_numbers(&mut bytes)?;
                let is_within = len > 0
                    && in_segment.checked_add(len)? <= SEGMENT_BLOCKS
                    && in_pack >= pack_used
                    && in_pack.checked_add(len)? <= blocks;
                extents.push(is_within.then_some(Extent { in_segment, in_pack, blocks: len })?);
                pack_used = in_pack + len;
            }
            let fits = u64::from(blocks) * BLOCK_BYTES <= PACK_BYTES;
            packs.push(fits.then_some(Pack { object, stored_bytes, blocks, extents })?);
        }
        Some(Self { packs })
    }
}

/// The index of each segment that has data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Table {
    pub indexes: BTreeMap<u32, Object>,
}

impl Table {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (&segment, &index) in &self.indexes {
            bytes.put_u32_le(segment);
            put_object(&mut bytes, index);
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut indexes = BTreeMap::new();
        while !bytes.is_empty() {
            let [segment] = get_numbers(&mut bytes)?;
            indexes.insert(segment, get_object(&mut bytes, Kind::Index)?);
        }
        Some(Self { indexes })
    }
}

fn put_object(bytes: &mut Vec<u8>, object: Object) {
    bytes.put_u64_le(object.writer.0);
    bytes.put_slice(&object.hash);
}

fn get_object(bytes: &mut &[u8], kind: Kind) -> Option<Object> {
    let (writer, mut hash) = (BackupId(bytes.try_get_u64_le().ok()?), [0; 32]);
    bytes.try_copy_to_slice(&mut hash).ok()?;
    Some(Object { writer, hash, kind })
}

fn get_numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u32; N]> {
    (bytes.len() >= 4 * N).then(|| [(); N].map(|()| bytes.get_u32_le()))
}
