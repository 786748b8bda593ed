//! Child processes that a request to stop or to reload does not end.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// Makes the program start with SIGTERM, SIGINT, SIGHUP and SIGUSR1 blocked, so that no handler of its own sees them.
pub fn block_stop_signals(command: &mut Command) {
    let block = || {
        let mut set = MaybeUninit::uninit();
        // SAFETY: `sigemptyset` initialises the set before the other calls read it.
        unsafe {
            libc::sigemptyset(set.as_mut_ptr());
            for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGUSR1] {
                libc::sigaddset(set.as_mut_ptr(), signal);
            }
            libc::sigprocmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
        }
        Ok(())
    };
    // SAFETY: those functions are async-signal-safe, so they may be called between fork and exec.
    unsafe { command.pre_exec(block) };
}
