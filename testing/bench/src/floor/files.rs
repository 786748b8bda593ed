//! The files of one node of the floor: one for pages and two for logs. Each is written in a circle.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use parvol_io::{DirectDisk, Disk, Reactor};

use super::log::BUFFER_BYTES;

struct Circle {
    path: PathBuf,
    head: u64,
}

pub struct NodeFiles {
    pages: [Mutex<Circle>; 1],
    logs: [Mutex<Circle>; 2],
    /// The batches of log appends in flight. Pages wait until there is none.
    pub appends: AtomicUsize,
}

pub struct OpenFile<'a> {
    // Closed before another connection may open it.
    pub disk: DirectDisk,
    circle: MutexGuard<'a, Circle>,
}

impl NodeFiles {
    /// Together they have `bytes`.
    pub fn create(stem: &Path, bytes: u64) -> Result<Self> {
        let create = |name, sixteenths: u64| {
            let path = stem.with_extension(name);
            crate::direct::write_file(&path, (bytes / 16 * sixteenths).max(BUFFER_BYTES as u64))?;
            anyhow::Ok(Mutex::new(Circle { path, head: 0 }))
        };
        let (pages, logs) = ([create("pages", 14)?], [create("log", 1)?, create("second-log", 1)?]);
        Ok(Self { pages, logs, appends: AtomicUsize::new(0) })
    }

    /// Waits while all files of that kind are in use, as by a client that has only just left.
    pub fn open(&self, reactor: &mut Reactor, is_log: bool) -> Result<OpenFile<'_>> {
        let circles = if is_log { &self.logs[..] } else { &self.pages };
        loop {
            if let Some(circle) = circles.iter().find_map(|circle| circle.try_lock().ok()) {
                return Ok(OpenFile { disk: reactor.open_disk(&circle.path)?, circle });
            }
            std::thread::yield_now();
        }
    }
}

impl OpenFile<'_> {
    pub fn take_place(&mut self, len: u64) -> u64 {
        let offset = if self.circle.head + len > self.disk.size_bytes() { 0 } else { self.circle.head };
        self.circle.head = offset + len;
        offset
    }
}
