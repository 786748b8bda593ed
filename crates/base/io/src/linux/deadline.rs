//! Timers by which the kernel holds this process to a deadline, even while it cannot run.
#![allow(unsafe_code)]

use std::os::fd::OwnedFd;
use std::time::Duration;
use std::{io, mem, ptr};

use parvol_types::Time;
use rustix::io::retry_on_intr;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

use crate::now;

/// How often a process that is past its deadline is continued, if the kernel repeats a signal that has no handler.
const REPEAT: Duration = Duration::from_millis(100);
/// How long before the kill its [notice](Deadline::notice) comes.
const NOTICE: Duration = Duration::from_millis(250);

/// Continues this process at the deadline if it is stopped, and kills it a little later. It is cleared at first.
///
/// The first process of a PID namespace is not killed, and one that cgroups of version 1 have frozen only at its thaw.
pub struct Deadline {
    resume: Timer,
    kill: Timer,
    notice: OwnedFd,
}

impl Deadline {
    /// Fails at the limit of pending signals.
    pub fn new() -> io::Result<Self> {
        // The time for which a host sleeps is no lateness: the process gets its turn as soon as any other.
        Ok(Self {
            resume: Timer::new(libc::CLOCK_BOOTTIME, libc::SIGCONT)?,
            kill: Timer::new(libc::CLOCK_MONOTONIC, libc::SIGKILL)?,
            notice: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
        })
    }

    /// Replaces the last one.
    pub fn set(&self, at: Time, grace: Duration) {
        // In this order, a pause between the two readings makes the deadline earlier.
        let awake = Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("it is not negative");
        let kill_at = awake + (at.max(now()) - now()) + grace;
        self.kill.set(kill_at, Duration::ZERO);
        self.set_notice(kill_at.saturating_sub(NOTICE));
        self.resume.set(Duration::from_nanos(at.nanos), REPEAT);
    }

    /// The work has been done.
    pub fn clear(&self) {
        [&self.kill, &self.resume].into_iter().for_each(|timer| timer.set(Duration::ZERO, Duration::ZERO));
        self.set_notice(Duration::ZERO);
    }

    /// Gives a function that waits until the kill is about to come. It takes no lock, and allocates nothing.
    pub fn notice(&self) -> io::Result<impl FnOnce() + Send + use<>> {
        let timer = self.notice.try_clone()?;
        Ok(move || _ = retry_on_intr(|| rustix::io::read(&timer, &mut [0; 8])).expect("it is a timer"))
    }

    fn set_notice(&self, at: Duration) {
        let value =
            Itimerspec { it_value: at.try_into().expect("it is near"), it_interval: Timespec::default() };
        timerfd_settime(&self.notice, TimerfdTimerFlags::ABSTIME, &value)
            .expect("the timer and its time are valid");
    }
}

struct Timer(libc::timer_t);

// SAFETY: a timer belongs to the whole process, and its id is never dereferenced.
unsafe impl Send for Timer {}

impl Timer {
    fn new(clock: libc::clockid_t, signal: i32) -> io::Result<Self> {
        // SAFETY: all zeroes is a valid `sigevent`.
        let mut event: libc::sigevent = unsafe { mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, signal);
        let mut id = ptr::null_mut();
        // SAFETY: both pointers are valid for the call.
        match unsafe { libc::timer_create(clock, &raw mut event, &raw mut id) } {
            0 => Ok(Self(id)),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// `at` is by the timer's clock, and zero clears it.
    fn set(&self, at: Duration, repeat: Duration) {
        let spec =
            |it: Duration| libc::timespec { tv_sec: it.as_secs() as _, tv_nsec: it.subsec_nanos().into() };
        let value = libc::itimerspec { it_value: spec(at), it_interval: spec(repeat) };
        // SAFETY: the timer exists, and the pointer is valid for the call.
        let result =
            unsafe { libc::timer_settime(self.0, libc::TIMER_ABSTIME, &raw const value, ptr::null_mut()) };
        assert_eq!(result, 0, "the timer and its time are valid");
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}
