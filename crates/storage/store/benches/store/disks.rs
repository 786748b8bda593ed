//! Disks for measuring with.

use parvol_io::{Completion, DirectDisk, Disk, DiskOp};

/// A real disk that counts what it is asked to do.
pub struct Counted {
    pub disk: DirectDisk,
    pub ops: u64,
    pub written_bytes: u64,
}

impl Disk for Counted {
    fn sector_bytes(&self) -> u64 {
        self.disk.sector_bytes()
    }

    fn size_bytes(&self) -> u64 {
        self.disk.size_bytes()
    }

    fn available_bytes(&self) -> u64 {
        self.disk.available_bytes()
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        self.ops += 1;
        if let DiskOp::Write { bytes, .. } = &op {
            self.written_bytes += bytes.len() as u64;
        }
        self.disk.submit(token, op);
    }

    fn poll(&mut self) -> Option<Completion> {
        self.disk.poll()
    }

    fn wait(&mut self) -> Option<Completion> {
        self.disk.wait()
    }
}
