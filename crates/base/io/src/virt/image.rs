//! The contents of a virtual drive.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;

const PAGE_BYTES: usize = 4096;
static ZEROES: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// A sparse file. Zeroes take no memory, and clones share their pages until one is written.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Image {
    pages: BTreeMap<u64, Rc<[u8; PAGE_BYTES]>>,
    size_bytes: u64,
}

impl Image {
    /// The size of the file.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The stretches that hold something other than zeroes, a page at a time.
    pub fn written(&self) -> impl Iterator<Item = Range<u64>> {
        self.pages.keys().map(|&start| start..self.size_bytes.min(start + PAGE_BYTES as u64))
    }

    /// Fills `into`, with zeroes past the end.
    pub fn read(&self, offset: u64, into: &mut [u8]) {
        for (start, within, part) in pieces(offset, into.len()) {
            let page = self.pages.get(&start).map_or(&ZEROES, |page| page);
            into[part].copy_from_slice(&page[within]);
        }
    }

    /// Writes at any alignment, growing the file if need be.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.grow(offset + bytes.len() as u64);
        for (start, within, part) in pieces(offset, bytes.len()) {
            let blank = bytes[part.clone()] == ZEROES[within.clone()];
            if blank && !self.pages.contains_key(&start) {
                continue;
            }
            let page = Rc::make_mut(self.pages.entry(start).or_insert_with(|| Rc::new(ZEROES)));
            page[within].copy_from_slice(&bytes[part]);
            if blank && *page == ZEROES {
                self.pages.remove(&start);
            }
        }
    }

    /// Extends the file with zeroes, if it is shorter.
    pub fn grow(&mut self, size_bytes: u64) {
        self.size_bytes = self.size_bytes.max(size_bytes);
    }
}

impl fmt::Debug for Image {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Image({} bytes, {} pages written)", self.size_bytes, self.pages.len())
    }
}

/// Cuts a transfer at page borders: each page's start, the part of it, and the part of the transfer.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let skip = (at % PAGE_BYTES as u64) as usize;
        let take = (PAGE_BYTES - skip).min(len - done);
        done += take;
        (take > 0).then(|| (at - skip as u64, skip..skip + take, done - take..done))
    })
}
