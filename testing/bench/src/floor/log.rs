//! The file of one node of the floor for one connection. Each batch is one direct, synced write, which
//! follows the last.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use bytes::Bytes;
use parvol_io::{ALIGN_BYTES, Buffer, DirectDisk, Disk, DiskOp, Reactor};

use super::link::{Cookie, Link, WRITE_BYTES};

const BATCHES: usize = 2;
/// A batch takes no further write once it is this long.
const BATCH_BYTES: usize = 512 << 10;
pub const BUFFER_BYTES: usize = 2 * WRITE_BYTES;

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
        &self.0
    }
}

pub struct Log<'a> {
    disk: DirectDisk,
    /// It has no sockets, and only starts the disk's writes.
    reactor: Reactor,
    head: u64,
    batches: [Batch; BATCHES],
    /// The node's batches of log appends in flight, for all connections. Pages wait until there is none.
    appends: &'a AtomicUsize,
    /// Where the database's log begins. Knowing that, the floor never mistakes a page for an append.
    appends_offset: u64,
}

impl<'a> Log<'a> {
    pub fn open(path: &Path, appends: &'a AtomicUsize, appends_offset: u64) -> Result<Self> {
        let mut reactor = Reactor::new()?;
        let batch =
            |_| Batch { buffer: Buffer::zeroed(BUFFER_BYTES).into(), cookies: Vec::new(), is_append: false };
        let (disk, batches) = (reactor.open_disk(path)?, std::array::from_fn(batch));
        Ok(Self { disk, reactor, head: 0, batches, appends, appends_offset })
    }

    pub fn collect_synced(&mut self, synced: &mut Vec<Cookie>) -> Result<()> {
        while let Some(done) = self.disk.poll() {
            done.result?;
            let batch = &mut self.batches[done.token as usize];
            synced.append(&mut batch.cookies);
            if std::mem::take(&mut batch.is_append) {
                self.appends.fetch_sub(1, Relaxed);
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
                self.appends.fetch_add(1, Relaxed);
            } else if self.appends.load(Relaxed) > 0 {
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
            buffer[..len].copy_from_slice(link.consume(len));

            let bytes =
                Bytes::from_owner(Lent(batch.buffer.clone())).slice(..len.next_multiple_of(ALIGN_BYTES));
            let offset = if self.head + bytes.len() as u64 > self.disk.size_bytes() { 0 } else { self.head };
            self.head = offset + bytes.len() as u64;
            self.disk.submit(token, DiskOp::Write { offset, bytes, sync: true });
            self.reactor.wait(Some(parvol_io::now()));
        }
        // Starts again a write that the kernel did not finish.
        self.disk.hurry();
        Ok(())
    }
}

impl Drop for Log<'_> {
    /// The third copy of a client's last write may be in flight, and must not hold back the next client.
    fn drop(&mut self) {
        self.appends.fetch_sub(self.batches.iter().filter(|batch| batch.is_append).count(), Relaxed);
    }
}
