//! One block of the journal. The pages form a chain, and each is written to two places.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Checksum, Key, Role};
use crate::layout::{BLOCK_BYTES, UNUSED_BLOCK};
use crate::superblock::MAX_COUNT;

pub const BODY_BYTES: usize = BLOCK_BYTES as usize - size_of::<Header>();
const MAGIC: [u8; 8] = *b"parvoljp";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    checksum: Checksum,
    magic: [u8; 8],
    previous: Checksum,
    number: U64,
    next: [U32; 2],
    len: U16,
    ends_commit: U16,
}

/// Where a page is, and all that it must say to be that page and no older or misplaced one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub number: u64,
    pub blocks: [u32; 2],
    /// The checksum of the page before.
    pub previous: Checksum,
}

pub struct Page<'a> {
    pub body: &'a [u8],
    pub ends_commit: bool,
    pub next: Link,
}

/// Makes `block`, which is zeroes, the page at `link`. Gives the link to the page after it, at `next`.
pub fn encode(
    key: &Key,
    link: Link,
    body: &[u8],
    ends_commit: bool,
    next: [u32; 2],
    block: &mut [u8],
) -> Link {
    let header = Header {
        checksum: [0; 8],
        previous: link.previous,
        magic: MAGIC,
        number: link.number.into(),
        next: next.map(U32::new),
        len: (body.len() as u16).into(),
        ends_commit: u16::from(ends_commit).into(),
    };
    let (head, rest) = block.split_at_mut(size_of::<Header>());
    head.copy_from_slice(header.as_bytes());
    rest[..body.len()].copy_from_slice(body);
    let previous = checksum(key, link, block);
    block[..previous.len()].copy_from_slice(&previous);
    Link { number: link.number + 1, blocks: next, previous }
}

/// The page at `link`, if that is what `block` is.
pub fn decode<'a>(key: &Key, link: Link, block: &'a [u8]) -> Option<Page<'a>> {
    let (header, body) = Header::ref_from_prefix(block).ok()?;
    let expected = header.magic == MAGIC && header.number == link.number && header.previous == link.previous;
    if !expected || header.checksum != checksum(key, link, block) {
        return None;
    }
    let next = Link { number: link.number + 1, blocks: header.next.map(U32::get), previous: header.checksum };
    Some(Page { body: body.get(..header.len.get().into())?, ends_commit: header.ends_commit != 0, next })
}

/// Any sound page of this store whose number is at least `least`, and the link that leads to it, less its blocks.
pub fn decode_from<'a>(key: &Key, least: u64, block: &'a [u8]) -> Option<(Link, Page<'a>)> {
    let (header, _) = Header::ref_from_prefix(block).ok()?;
    let link = Link { number: header.number.get(), blocks: [UNUSED_BLOCK; 2], previous: header.previous };
    let link = Some(link).filter(|link| (least..MAX_COUNT).contains(&link.number))?;
    Some((link, decode(key, link, block)?))
}

/// Whether `block` claims to be the first page of some store's journal. Without its key, no more is known.
pub fn is_first(block: &[u8]) -> bool {
    Header::ref_from_prefix(block).is_ok_and(|(header, _)| header.magic == MAGIC && header.number == 0)
}

fn checksum(key: &Key, link: Link, block: &[u8]) -> Checksum {
    key.checksum(Role::JournalPage { number: link.number }, &block[size_of::<Checksum>()..])
}
