//! How a process learns that its machine was resumed from an image of its memory (C8).

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Why no resume of a machine can go unnoticed. Where nothing says so, writes wait for witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Waiver {
    /// Its only images are those of hibernation, which its clocks show.
    BareMetal,
    /// Its hypervisor changes a counter before the guest runs again.
    Vmclock,
    /// The operator has said that it never comes back from an image, and lets the managers trust its disks for that reason.
    NeverRestored,
    /// The same, but only the operator's command trusts its disks.
    NeverResumed,
}

impl fmt::Display for Waiver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::BareMetal => "bare metal",
            Self::Vmclock => "VMClock",
            Self::NeverRestored => "never_restored",
            Self::NeverResumed => "never_restored, no auto_trust",
        })
    }
}

/// Compares a machine's signals with what they last were. The default has none.
#[derive(Clone, Default)]
pub struct ResumeWatch {
    signals: Option<Arc<dyn Fn() -> u64 + Send + Sync>>,
    seen: u64,
}

impl ResumeWatch {
    /// `signals` gives 0 until the first resume of this process, and another number after each.
    pub fn new(signals: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { signals: Some(Arc::new(signals)), seen: 0 }
    }

    /// Whether there has been a resume since the last [`Self::take`]. If not, and the machine has a [`Waiver`], all
    /// that the process has decided until now is in any image from which it is resumed later.
    pub fn has_resumed(&self) -> bool {
        self.read() != self.seen
    }

    /// The same, for a caller that acts on the resume.
    pub fn take(&mut self) -> bool {
        let signals = self.read();
        std::mem::replace(&mut self.seen, signals) != signals
    }

    fn read(&self) -> u64 {
        self.signals.as_ref().map_or(0, |signals| signals())
    }
}

impl fmt::Debug for ResumeWatch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("ResumeWatch").field("seen", &self.seen).finish_non_exhaustive()
    }
}
