//! The signs that this machine was resumed from an image of its memory (C8).
//!
//! | Sign | Shows | Is in time |
//! |---|---|---|
//! | [`vmclock`] | a hypervisor's resume, and a live migration | always |
//! | [`sleep`] | hibernation, and a suspend | always |
//! | [`kernel_log`] | a hypervisor's resume that changes the VM generation id | mostly, so it waives nothing |

mod hardware;
mod kernel_log;
mod sleep;
#[cfg(test)]
mod tests;
mod vmclock;

use std::path::Path;
use std::sync::LazyLock;

use parvol_types::resumes::{ResumeWatch, Waiver};

use self::kernel_log::KernelLog;
use self::sleep::Sleep;
use self::vmclock::VmClock;

static OWN: LazyLock<ResumeSignals> = LazyLock::new(|| ResumeSignals::open(Path::new("/")));

/// What a machine shows of its resumes.
pub struct ResumeSignals {
    vmclock: Option<VmClock>,
    sleep: Sleep,
    kernel_log: Option<KernelLog>,
    waiver: Result<Waiver, &'static str>,
}

impl ResumeSignals {
    /// This machine's, since the first call.
    pub fn own() -> &'static Self {
        &OWN
    }

    fn open(root: &Path) -> Self {
        let vmclock = VmClock::open(&root.join("dev/vmclock0"));
        let waiver = match &vmclock {
            _ if hardware::may_be_container(root) => Err("it may be in a container"),
            Ok(clock) if clock.counts_resumes() => Ok(Waiver::Vmclock),
            Ok(_) => Err("its hypervisor's VMClock does not count resumes"),
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err("it cannot map /dev/vmclock0"),
            Err(_) => hardware::check_bare_metal(root).map(|()| Waiver::BareMetal),
        };
        let kernel_log = KernelLog::follow(&root.join("dev/kmsg")).ok();
        Self { vmclock: vmclock.ok(), sleep: Sleep::new(), kernel_log, waiver }
    }

    /// Why no resume can go unnoticed, or else why one may. The operator's word, either way, overrules the machine.
    pub fn waiver(&self, never_restored: Option<bool>) -> Result<Waiver, &'static str> {
        match never_restored {
            Some(true) => Ok(Waiver::NeverRestored),
            Some(false) => Err("its configuration has `never_restored = false`"),
            None => self.waiver,
        }
    }

    /// The mode and its reason, for the log.
    pub fn describe(&self, never_restored: Option<bool>) -> String {
        let unread = "; without CAP_SYSLOG it cannot see a new VM generation id in /dev/kmsg";
        let unread = if self.kernel_log.is_some() { "" } else { unread };
        match self.waiver(never_restored) {
            Ok(waiver) => format!("running in the waived mode ({waiver})"),
            Err(doubt) => format!("running in the safe mode, since {doubt}{unread}"),
        }
    }

    /// Each look at it reads memory and the clock, and takes no system call.
    pub fn watch(&'static self) -> ResumeWatch {
        ResumeWatch::new(|| self.read())
    }

    fn read(&self) -> u64 {
        let vmclock = self.vmclock.as_ref().map_or(0, VmClock::changes);
        let logged = self.kernel_log.as_ref().map_or(0, KernelLog::resumes);
        vmclock ^ (self.sleep.count() << 16).wrapping_add(logged << 48)
    }
}
