//! The settings of a device's queue in the block layer. `journal/fuse-front-end.md`,
//! `journal/database-speed.md` and `journal/log-through-a-mount.md` say what each gains.

use std::fs;
use std::path::{Path, PathBuf};

/// Each file under `queue/`, and its value.
const SETTINGS: [(&str, &str); 6] = [
    // The nodes order requests. A scheduler also gives a request a new tag when a signal interrupts its sending, and the
    // NBD driver of some kernels then refuses the reply.
    ("scheduler", "none"),
    // A write is durable when it is answered (C1), so the kernel need not send flushes.
    ("write_cache", "write through"),
    // The longest request through FUSE, and the longest write that can be urgent.
    ("max_sectors_kb", "256"),
    // Write-back throttling serves writers in turn, so a buffered log would wait with the checkpoint that it slows down.
    ("wbt_lat_usec", "0"),
    // A request ends on the core that made it. Otherwise the gateway gives its own core to ksoftirqd for each answer, and
    // then to the thread that this wakes.
    ("rq_affinity", "2"),
    // A scan gets about two such windows in a round trip.
    ("read_ahead_kb", "1024"),
];

/// One setting of one device.
pub struct Setting {
    pub file: PathBuf,
    pub before: String,
    wanted: &'static str,
}

impl Setting {
    /// Those that this kernel has, and that must change. Writing "write through" back to a device that its driver had
    /// made so would keep it so for its next user.
    pub fn all(device: &Path) -> Vec<Self> {
        let read = |(name, wanted)| {
            let file = sysfs(device).join("queue").join(name);
            let text = fs::read_to_string(&file).ok()?;
            // A list of choices has the present one in brackets.
            let before = text.split(['[', ']']).nth(1).unwrap_or(text.trim()).to_owned();
            Some(Self { file, before, wanted })
        };
        SETTINGS.into_iter().filter_map(read).filter(|it| it.before != it.wanted).collect()
    }

    /// A refusal, as in a container whose `/sys` is read-only, costs only speed. The NBD driver has another
    /// defence against a scheduler.
    pub fn apply(&self) {
        fs::write(&self.file, self.wanted).ok();
    }
}

/// A device's directory in `/sys`.
pub fn sysfs(device: &Path) -> PathBuf {
    Path::new("/sys/block").join(device.file_name().unwrap_or_default())
}
