//! Follows the kernel's log, which is the only place where its `vmgenid` driver tells processes of a resume.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A shorter buffer than the kernel's longest record fails the read.
const RECORD_BYTES: usize = 8192;

pub(super) struct KernelLog(Arc<AtomicU64>);

impl KernelLog {
    /// Most systems let only a process with `CAP_SYSLOG` open it.
    pub fn follow(path: &Path) -> io::Result<Self> {
        let mut log = File::open(path)?;
        log.seek(SeekFrom::End(0))?;
        let resumes = Arc::new(AtomicU64::new(0));
        let counted = resumes.clone();
        std::thread::Builder::new().name("kernel log".into()).spawn(move || count(log, &counted))?;
        Ok(Self(resumes))
    }

    pub fn resumes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Each read gives one record.
pub(super) fn count(mut log: impl Read, resumes: &AtomicU64) {
    let mut record = [0; RECORD_BYTES];
    loop {
        match log.read(&mut record) {
            Ok(0) => return,
            Ok(len) => _ = resumes.fetch_add(is_resume(&record[..len]).into(), Ordering::Relaxed),
            // The first means that records were overwritten before they were read.
            Err(error) if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::Interrupted) => {}
            Err(_) => return,
        }
    }
}

/// A record is `PRIORITY,...;TEXT`. Only the kernel's own have a priority below 8.
fn is_resume(record: &[u8]) -> bool {
    matches!(record, [b'0'..=b'7', b',', ..])
        && String::from_utf8_lossy(record)
            .split_once(';')
            .is_some_and(|(_, text)| text.starts_with("random: crng reseeded due to virtual machine fork"))
}
