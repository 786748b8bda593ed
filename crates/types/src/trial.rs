//! Switches and counters for trials. The switches are the numbers in `$PARVOL_TRIAL/knobs`, read every 10 ms.
//!
//! 0: the cost of a portion of pages; 1 to 3: no holding or gathering; 4: batches in flight; 5: their bytes;
//! 6: most synced writes; 7: the shortest run claimed, in percent of the longest; 8: headers of one block;
//! 9: poll under a stream of pages; 10: bytes of bulk in a turn; 11: batches that may wait while pages are paced;
//! 12: gather from this depth; 13: huge pages; 14: submit writes from this many KiB on a worker; 15: no reuse of headers.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static KNOBS: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
static COUNTS: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
pub fn knob(n: usize) -> u64 {
    KNOBS[n].load(Relaxed)
}
pub fn or(n: usize, default: u64) -> u64 {
    match knob(n) {
        0 => default,
        v => v,
    }
}
pub fn count(n: usize, by: u64) {
    COUNTS[n].fetch_add(by, Relaxed);
}
pub fn start() {
    let Ok(dir) = std::env::var("PARVOL_TRIAL") else { return };
    std::thread::spawn(move || {
        loop {
            if let Ok(text) = std::fs::read_to_string(format!("{dir}/knobs")) {
                for (k, v) in KNOBS.iter().zip(text.split_whitespace()) {
                    k.store(v.parse().unwrap(), Relaxed);
                }
            }
            let text: String = COUNTS.iter().map(|c| format!("{} ", c.load(Relaxed))).collect();
            let path = format!("{dir}/counts.{}", std::process::id());
            let _ = std::fs::write(format!("{path}.new"), text);
            let _ = std::fs::rename(format!("{path}.new"), path);
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}
