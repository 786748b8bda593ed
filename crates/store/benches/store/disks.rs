//! Disks for measuring with.

use std::collections::VecDeque;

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

/// Keeps nothing, so that the index of terabytes can be built where there is no such disk.
#[derive(Default)]
pub struct Void(VecDeque<Completion>);

impl Disk for Void {
    fn sector_bytes(&self) -> u64 {
        512
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn available_bytes(&self) -> u64 {
        u64::MAX
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        assert!(!matches!(op, DiskOp::Read { .. }), "nothing was kept");
        self.0.push_back(Completion { token, result: Ok(None) });
    }

    fn poll(&mut self) -> Option<Completion> {
        self.0.pop_front()
    }

    fn wait(&mut self) -> Option<Completion> {
        self.poll()
    }
}
