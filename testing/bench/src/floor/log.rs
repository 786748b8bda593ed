//! One connection's writes to the file of a node of the floor. Each batch is one direct, synced write, which
//! follows the last.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parvol_io::{ALIGN_BYTES, Disk, DiskOp, Reactor};

use super::files::{NodeFiles, OpenFile};
use super::link::{Cookie, Link, WRITE_BYTES};

const BATCHES: usize = 4;
/// A batch takes no further write once it is this long.
const BATCH_BYTES: usize = 256 << 10;
/// One huge page. A disk takes such a buffer as one segment, and small pages as hundreds.
pub const BUFFER_BYTES: usize = 2 * WRITE_BYTES;

struct Buffer {
    memory: MmapMut,
    start: usize,
}

impl Buffer {
    fn new() -> Result<Self> {
        let memory = MmapMut::map_anon(2 * BUFFER_BYTES)?;
        // A kernel without huge pages has none for parvol either.
        memory.advise(Advice::HugePage).ok();
        Ok(Self { start: memory.as_ptr().align_offset(BUFFER_BYTES), memory })
    }
}

struct Batch {
    buffer: Arc<Buffer>,
    /// Empty unless it is in flight.
    cookies: Vec<Cookie>,
    is_append: bool,
}

/// Lends a batch's buffer to the disk, so that no memory is allocated for a batch.
struct Lent(Arc<Buffer>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0.memory[self.0.start..]
    }
}

pub struct Log<'a> {
    /// Opened at the first write, which shows what the connection carries.
    file: Option<OpenFile<'a>>,
    /// It has no sockets, and only starts the disk's writes.
    reactor: Reactor,
    files: &'a NodeFiles,
    batches: Vec<Batch>,
    /// Where the database's log begins. Knowing that, the floor never mistakes a page for an append.
    appends_offset: u64,
}

impl<'a> Log<'a> {
    pub fn open(files: &'a NodeFiles, appends_offset: u64) -> Result<Self> {
        let batch = |_| Ok(Batch { buffer: Buffer::new()?.into(), cookies: Vec::new(), is_append: false });
        let batches = (0..BATCHES).map(batch).collect::<Result<_>>()?;
        Ok(Self { file: None, reactor: Reactor::new()?, files, batches, appends_offset })
    }

    pub fn collect_synced(&mut self, synced: &mut Vec<Cookie>) -> Result<()> {
        while let Some(done) = self.file.as_mut().and_then(|file| file.disk.poll()) {
            done.result?;
            let batch = &mut self.batches[done.token as usize];
            synced.append(&mut batch.cookies);
            if std::mem::take(&mut batch.is_append) {
                self.files.appends.fetch_sub(1, Relaxed);
            }
        }
        Ok(())
    }

    /// Starts as many batches as it may, from the writes that have arrived.
    pub fn write_from(&mut self, link: &mut Link) -> Result<()> {
        for (token, batch) in (0..).zip(&mut self.batches).filter(|(_, batch)| batch.cookies.is_empty()) {
            let Some(first) = link.write_at(0)? else { break };
            batch.is_append = first.offset >= self.appends_offset;
            if batch.is_append {
                self.files.appends.fetch_add(1, Relaxed);
            } else if self.files.appends.load(Relaxed) > 0 {
                break;
            }
            let mut len = 0;
            while len < BATCH_BYTES
                && let Some(write) = link.write_at(len)?
            {
                batch.cookies.push(write.cookie);
                len += write.len;
            }
            let buffer = Arc::get_mut(&mut batch.buffer).expect("its last write has finished");
            buffer.memory[buffer.start..][..len].copy_from_slice(link.consume(len));

            let bytes =
                Bytes::from_owner(Lent(batch.buffer.clone())).slice(..len.next_multiple_of(ALIGN_BYTES));
            let file = match &mut self.file {
                Some(file) => file,
                None => self.file.insert(self.files.open(&mut self.reactor, batch.is_append)?),
            };
            let offset = file.take_place(bytes.len() as u64);
            file.disk.submit(token, DiskOp::Write { offset, bytes, sync: true });
            self.reactor.wait(Some(parvol_io::now()));
        }
        // Starts again a write that the kernel did not finish.
        self.file.iter_mut().for_each(|file| file.disk.hurry());
        Ok(())
    }
}

impl Drop for Log<'_> {
    /// The third copy of a client's last write may be in flight, and must not hold back the next client.
    fn drop(&mut self) {
        self.files.appends.fetch_sub(self.batches.iter().filter(|batch| batch.is_append).count(), Relaxed);
    }
}
