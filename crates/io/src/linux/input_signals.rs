//! The order in which input reaches some sockets.
//!
//! Epoll tells only which socket became ready first. With `O_ASYNC`, the kernel queues a real-time signal for
//! every arrival, even while the process is stopped. The signals go to this thread alone, which blocks them.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use libc::{c_int, signalfd_siginfo};

/// From the kernel's `fcntl.h` and `siginfo.h`.
const F_SETSIG: c_int = 10;
const F_SETOWN_EX: c_int = 15;
const F_OWNER_TID: c_int = 0;
const POLL_IN: c_int = 1;

pub enum Signal {
    Input(RawFd),
    /// Some were lost, because `RLIMIT_SIGPENDING` was reached.
    Overflow,
}

/// It must stay on the thread that made it, and be the only one there.
pub struct InputSignals(OwnedFd);

impl InputSignals {
    pub fn new() -> io::Result<Self> {
        // SAFETY: `sigemptyset` initialises the set before the other calls read it, and the descriptor is new.
        unsafe {
            let mut set = std::mem::zeroed();
            libc::sigemptyset(&raw mut set);
            libc::sigaddset(&raw mut set, libc::SIGRTMIN());
            libc::sigaddset(&raw mut set, libc::SIGIO);
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const set, std::ptr::null_mut());
            let fd = checked(libc::signalfd(-1, &raw const set, libc::SFD_NONBLOCK | libc::SFD_CLOEXEC))?;
            Ok(Self(OwnedFd::from_raw_fd(fd)))
        }
    }

    /// Starts or stops the signals of a socket.
    pub fn set(&self, socket: &OwnedFd, is_on: bool) -> io::Result<()> {
        let owner = [F_OWNER_TID, rustix::thread::gettid().as_raw_nonzero().get()];
        let (fd, is_on) = (socket.as_raw_fd(), c_int::from(is_on));
        // SAFETY: `owner` has the layout of `f_owner_ex`, and the kernel reads both pointers only during the calls.
        unsafe {
            checked(libc::fcntl(fd, F_SETOWN_EX, owner.as_ptr()))?;
            checked(libc::fcntl(fd, F_SETSIG, libc::SIGRTMIN()))?;
            checked(libc::ioctl(fd, libc::FIOASYNC, &raw const is_on)).map(drop)
        }
    }

    /// Takes the queued signals, oldest first.
    pub fn drain(&self, mut take: impl FnMut(Signal)) {
        // SAFETY: it holds only integers, for which zero is valid.
        let mut batch: [signalfd_siginfo; 32] = unsafe { std::mem::zeroed() };
        loop {
            // SAFETY: the pointer and length describe `batch`, which the kernel only writes during the call.
            let bytes =
                unsafe { libc::read(self.0.as_raw_fd(), batch.as_mut_ptr().cast(), size_of_val(&batch)) };
            let count = usize::try_from(bytes).unwrap_or(0) / size_of::<signalfd_siginfo>();
            for signal in &batch[..count] {
                if signal.ssi_signo == libc::SIGIO as u32 {
                    take(Signal::Overflow);
                } else if signal.ssi_code == POLL_IN {
                    take(Signal::Input(signal.ssi_fd));
                }
            }
            if count < batch.len() {
                return;
            }
        }
    }
}

fn checked(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
