//! Suspending another process with `ptrace`. Unlike SIGSTOP, its parent does not see that, and SIGCONT does not end it.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;

use libc::{c_int, c_long, pid_t};

/// Some threads of one process. The kernel ties them to the calling thread, and lets go of them when that ends.
#[derive(Debug)]
pub struct Suspension {
    /// Each that has stopped has the signal that it was about to take, or zero.
    threads: BTreeMap<pid_t, Option<c_int>>,
    options: c_int,
    on_one_thread: PhantomData<*const ()>,
}

impl Suspension {
    /// If the calling thread ends without having resumed the process, that is killed or else runs on.
    pub fn new(kills_if_abandoned: bool) -> Self {
        let options = if kills_if_abandoned { libc::PTRACE_O_EXITKILL } else { 0 };
        Self { threads: BTreeMap::new(), options, on_one_thread: PhantomData }
    }

    /// The thread runs no more of its program. One that waits for a disk stops when that wait ends.
    pub fn add(&mut self, thread: pid_t) -> io::Result<()> {
        if self.threads.contains_key(&thread) {
            return Ok(());
        }
        // SAFETY: this request takes no pointer.
        if unsafe { libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, c_long::from(self.options)) } == -1 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: nor does this one. It fails only if the thread has ended.
        unsafe { libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) };
        self.threads.insert(thread, None);
        Ok(())
    }

    /// Call it often: until then, a killed process's parent is not told of its end.
    pub fn poll(&mut self) {
        self.threads.retain(|&thread, stop| {
            let mut status = 0;
            // SAFETY: `status` outlives the call.
            match unsafe { libc::waitpid(thread, &mut status, libc::WNOHANG | libc::__WALL) } {
                0 => true,
                1.. if libc::WIFSTOPPED(status) => {
                    let is_signal = status >> 16 == 0;
                    *stop = Some(if is_signal { libc::WSTOPSIG(status) } else { 0 });
                    true
                }
                _ => false,
            }
        });
    }

    /// Resumes those that have stopped, and gives whether none is left.
    pub fn resume(&mut self) -> bool {
        self.poll();
        self.threads.retain(|&thread, stop| {
            // SAFETY: this request takes no pointer.
            let detach =
                |signal: c_long| unsafe { libc::ptrace(libc::PTRACE_DETACH, thread, 0usize, signal) };
            stop.take().is_none_or(|signal| detach(c_long::from(signal)) == -1)
        });
        self.threads.is_empty()
    }
}
