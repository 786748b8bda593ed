//! Which damage may keep a store from opening: that of both superblocks, or of both copies of a journal page.
//!
//! It reads the disk as `docs/internals/format.md` describes it, and uses none of the store's code.

use std::ops::Range;

use parvol_io::virt::Image;

const SUPERBLOCK: &[u8] = b"parvolst";
const JOURNAL_PAGE: &[u8] = b"parvoljp";
/// Both magics, and a page's number, lie within so many bytes of the block's start.
const HEAD_BYTES: usize = 32;

/// The superblocks and journal pages of one disk that faults have hit.
#[derive(Default)]
pub(crate) struct Damage(Vec<Hit>);

struct Hit {
    block: Range<u64>,
    /// What both copies have in common.
    name: Vec<u8>,
    /// What the block held afterwards. The damage is gone once it holds anything else.
    contents: Vec<u8>,
}

impl Damage {
    pub fn note(&mut self, block: Range<u64>, before: &Image, after: &Image) {
        let head = &read(before, &block)[..HEAD_BYTES];
        let has = |magic: &[u8]| head.windows(magic.len()).any(|it| it == magic);
        let name = has(SUPERBLOCK).then_some(SUPERBLOCK).or(has(JOURNAL_PAGE).then_some(head));
        self.0.extend(name.map(|name| Hit { name: name.to_vec(), contents: read(after, &block), block }));
    }

    pub fn may_be_fatal(&self, disk: &Image) -> bool {
        let lasting = Vec::from_iter(
            self.0
                .iter()
                .filter(|hit| hit.block.end <= disk.size_bytes() && read(disk, &hit.block) == hit.contents),
        );
        lasting
            .iter()
            .any(|one| lasting.iter().any(|other| one.name == other.name && one.block != other.block))
    }
}

fn read(disk: &Image, block: &Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; (block.end - block.start) as usize];
    disk.read(block.start, &mut bytes);
    bytes
}
