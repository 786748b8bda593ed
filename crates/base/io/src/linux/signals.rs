//! Signal masks, of this thread and of child processes.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// Makes the program start with SIGTERM, SIGINT, SIGHUP and SIGUSR1 blocked, so that no handler of its own sees them.
pub fn block_stop_signals(command: &mut Command) {
    change_mask_of(command, libc::SIG_BLOCK, &[libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGUSR1]);
}

/// Makes the program start with no signal blocked.
pub fn unblock_signals(command: &mut Command) {
    change_mask_of(command, libc::SIG_SETMASK, &[]);
}

/// Blocks these signals in this thread, and gives each as it comes.
pub fn take_signals(signals: &[i32]) -> impl Iterator<Item = i32> + use<> {
    let set = set_of(signals);
    change_mask(libc::SIG_BLOCK, &set);
    std::iter::from_fn(move || {
        let mut signal = 0;
        // SAFETY: both pointers are valid for the call.
        (unsafe { libc::sigwait(&raw const set, &raw mut signal) } == 0).then_some(signal)
    })
}

fn change_mask_of(command: &mut Command, how: i32, signals: &[i32]) {
    let set = set_of(signals);
    let change = move || {
        change_mask(how, &set);
        Ok(())
    };
    // SAFETY: `sigprocmask` is async-signal-safe, so it may be called between fork and exec.
    unsafe { command.pre_exec(change) };
}

fn change_mask(how: i32, set: &libc::sigset_t) {
    // SAFETY: the set is valid for the call.
    unsafe { libc::sigprocmask(how, set, std::ptr::null_mut()) };
}

fn set_of(signals: &[i32]) -> libc::sigset_t {
    let mut set = MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initialises the set before anything reads it.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        signals.iter().for_each(|&signal| _ = libc::sigaddset(set.as_mut_ptr(), signal));
        set.assume_init()
    }
}
