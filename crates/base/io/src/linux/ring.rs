//! One file's operations, through an io_uring of its own.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use io_uring::types::{Fd, FsyncFlags, Timespec};
use io_uring::{IoUring, opcode, squeue};
use parvol_types::limits::{BULK_TURN_BYTES, DISK_DEPTH, DISK_WORKER_BYTES};
use slab::Slab;

use super::Waker;
use super::disk_workers::{Affinity, DiskWorkers};
use super::io_budget::{self, IoBudget};
use crate::{Completion, DiskOp, Task};

/// Small, because a ring counts against `ulimit -l`, which all of a user's nodes share.
const SUBMISSION_SLOTS: u32 = 64;

/// On tmpfs, up to this much is copied by the loop or its workers. io_uring would wake a thread for each transfer.
const COPY_INLINE_BYTES: usize = 1 << 20;

/// An allocation locks the file against writes. On tmpfs it takes 0.2 to 0.4 ms for each MiB, so it goes in steps.
const MEMORY_ALLOCATION_STEP_BYTES: u64 = 1 << 20;

/// How long an operation that the kernel did not carry out waits before it is submitted again.
static RETRY_PAUSE: Timespec = Timespec::new().nsec(1_000_000);
/// After about half a minute of that, the error is reported. Peers do without the node much sooner.
const MOST_RETRIES: u32 = 30_000;

struct Job {
    token: u64,
    op: DiskOp,
    /// A short transfer is continued, which either finishes it or brings out the reason.
    done_bytes: usize,
    /// How much of an allocation its earlier steps have made.
    allocated_bytes: u64,
    retries: u32,
    /// Whether its entry is the pause before a retry. A pause in the ring wakes the loop as any
    /// completion does, and keeps it from spinning.
    is_pausing: bool,
}

impl Job {
    fn new(token: u64, op: DiskOp) -> Self {
        Self { token, op, done_bytes: 0, allocated_bytes: 0, retries: 0, is_pausing: false }
    }

    /// Whether an error says only that the kernel did not carry the operation out: it was interrupted, was
    /// short of resources, or could not start a worker thread (ECANCELED).
    ///
    /// A write is repeated with its data, so its success is real. A sync has no data to repeat, and the
    /// kernel reports a failed write-back only once. io_uring always runs a sync where it may block, so
    /// its EAGAIN comes from the file system or the device, and counts as a failed sync (C10).
    fn may_retry(&self, errno: i32) -> bool {
        let is_transient = match errno {
            libc::EINTR | libc::ECANCELED => true,
            libc::EAGAIN => !matches!(self.op, DiskOp::Sync),
            _ => false,
        };
        is_transient && self.retries < MOST_RETRIES
    }

    fn has_another_step(&self) -> bool {
        matches!(self.op, DiskOp::Allocate { len, .. } if len - self.allocated_bytes > MEMORY_ALLOCATION_STEP_BYTES)
    }

    fn len(&self) -> usize {
        match &self.op {
            DiskOp::Read { buffer, .. } => buffer.len(),
            DiskOp::Write { bytes, .. } => bytes.len(),
            DiskOp::Allocate { .. } | DiskOp::Sync => 0,
        }
    }

    /// Carries it out on a file in memory.
    fn copy(mut self, file: &File) -> Progress {
        let result = match &mut self.op {
            DiskOp::Read { offset, buffer } => file.read_exact_at(buffer, *offset),
            // A write holds the file's lock, for which an urgent one may be waiting.
            DiskOp::Write { offset, bytes, .. } => {
                (bytes.chunks(BULK_TURN_BYTES).zip((*offset..).step_by(BULK_TURN_BYTES)))
                    .try_for_each(|(part, offset)| file.write_all_at(part, offset))
            }
            DiskOp::Sync => Ok(()),
            DiskOp::Allocate { .. } => unreachable!("an allocation is left to the kernel's threads"),
        };
        Progress::Copied(self, result)
    }

    fn entry(&mut self, fd: Fd, in_memory: bool) -> squeue::Entry {
        if self.is_pausing {
            return opcode::Timeout::new(&RETRY_PAUSE).build();
        }
        let done = self.done_bytes;
        let len = u32::try_from(self.len() - done).unwrap_or(1 << 30);
        match &mut self.op {
            DiskOp::Read { offset, buffer } => {
                opcode::Read::new(fd, buffer[done..].as_mut_ptr(), len).offset(*offset + done as u64).build()
            }
            DiskOp::Write { offset, bytes, sync } => opcode::Write::new(fd, bytes[done..].as_ptr(), len)
                .offset(*offset + done as u64)
                .rw_flags(if *sync { libc::RWF_DSYNC } else { 0 })
                .build(),
            DiskOp::Allocate { offset, len } => {
                let rest = *len - self.allocated_bytes;
                let step = if in_memory { rest.min(MEMORY_ALLOCATION_STEP_BYTES) } else { rest };
                opcode::Fallocate::new(fd, step).offset(*offset + self.allocated_bytes).build()
            }
            DiskOp::Sync => opcode::Fsync::new(fd).flags(FsyncFlags::DATASYNC).build(),
        }
    }
}

/// What a worker has done.
enum Progress {
    Prepared(u64, DiskOp),
    Copied(Job, io::Result<()>),
    Ran(u64),
}

pub struct Ring {
    workers: DiskWorkers<Vec<Progress>>,
    workers_take_writes: bool,
    ring: IoUring,
    file: Arc<File>,
    size_bytes: u64,
    in_memory: bool,
    waiting: VecDeque<Job>,
    /// They join `waiting` when the loop's ration allows.
    long_writes: Vec<Job>,
    /// Owns the memory that the kernel is using.
    flying: Slab<Job>,
    done: VecDeque<Completion>,
}

impl Ring {
    pub fn new(file: File, size_bytes: u64, in_memory: bool) -> io::Result<Self> {
        let mut builder = IoUring::builder();
        builder.setup_cqsize(DISK_DEPTH as u32);
        // The loop makes system calls all the time, so a completion need not interrupt it. Kernels
        // before 5.19 cannot be told so.
        let cooperative = builder.clone().setup_coop_taskrun().build(SUBMISSION_SLOTS);
        let ring = cooperative.or_else(|_| builder.build(SUBMISSION_SLOTS))?;
        let (waiting, long_writes, flying, done, workers, workers_take_writes) = Default::default();
        Ok(Self {
            workers,
            workers_take_writes,
            ring,
            file: file.into(),
            size_bytes,
            in_memory,
            waiting,
            long_writes,
            flying,
            done,
        })
    }

    /// As of the writes that have finished. Asking the kernel would make it stamp the next write
    /// with a finer time, which takes that write through the file system's journal.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn truncate(&mut self) -> io::Result<()> {
        self.file.set_len(0)?;
        self.size_bytes = 0;
        Ok(())
    }

    /// The kernel closes a ring's registered files only after the ring's last operation has ended.
    pub fn keep_open(&mut self, fd: OwnedFd) -> io::Result<()> {
        self.ring.submitter().register_files(&[fd.as_raw_fd()])
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn available_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.file).map_or(0, |system| system.f_bavail.saturating_mul(system.f_frsize))
    }

    pub fn queue(&mut self, token: u64, op: DiskOp) {
        let job = Job::new(token, op);
        if matches!(job.op, DiskOp::Write { .. }) && io_budget::is_bulk(job.len()) {
            self.long_writes.push(job);
        } else {
            self.waiting.push_back(job);
        }
    }

    pub fn set_workers(&mut self, threads: usize, take_writes: bool, owner: Waker) {
        (self.workers.allowed, self.workers_take_writes) = (Some((threads, owner)), take_writes);
    }

    pub fn queue_prepared<I: Iterator<Item = (u64, DiskOp)>>(
        &mut self,
        prepare: impl FnOnce() -> I + Send + 'static,
    ) {
        if !self.workers_take_writes {
            return prepare().for_each(|(token, op)| self.queue(token, op));
        }
        let in_memory = self.in_memory.then(|| self.file.clone());
        self.delegate(Affinity::First, move || {
            let advance = |(token, op)| match &in_memory {
                Some(file) => Job::new(token, op).copy(file),
                None => Progress::Prepared(token, op),
            };
            prepare().map(advance).collect()
        });
    }

    pub fn offload(&mut self, token: u64, task: Task) {
        self.delegate(Affinity::Any, move || {
            task();
            vec![Progress::Ran(token)]
        });
    }

    fn delegate(&mut self, affinity: Affinity, work: impl FnOnce() -> Vec<Progress> + Send + 'static) {
        self.workers.run(affinity, work).into_iter().flatten().for_each(|it| self.note(it));
    }

    fn note(&mut self, progress: Progress) {
        match progress {
            Progress::Prepared(token, op) => self.queue(token, op),
            Progress::Copied(job, result) => self.finish(job, result),
            Progress::Ran(token) => self.done.push_back(Completion { token, result: Ok(None) }),
        }
    }

    /// Gives the waiting reads of a file in memory to the workers, if they are long together.
    fn delegate_reads(&mut self) {
        let is_read = |job: &Job| matches!(job.op, DiskOp::Read { .. });
        if self.waiting.iter().filter(|job| is_read(job)).map(Job::len).sum::<usize>() < DISK_WORKER_BYTES {
            return;
        }
        let mut reads: VecDeque<_>;
        (reads, self.waiting) = self.waiting.drain(..).partition(is_read);
        while !reads.is_empty() {
            let (file, mut bytes) = (self.file.clone(), 0);
            let jobs = Vec::from_iter(std::iter::from_fn(|| {
                (bytes < COPY_INLINE_BYTES).then(|| reads.pop_front())?.inspect(|job| bytes += job.len())
            }));
            self.delegate(Affinity::Any, move || jobs.into_iter().map(|job| job.copy(&file)).collect());
        }
    }

    pub fn has_long_writes(&self) -> bool {
        !self.long_writes.is_empty()
    }

    /// Lets the next turn start the long writes, unless the loop has done enough bulk for now.
    pub fn admit_long_writes(&mut self, io_budget: &mut IoBudget) {
        if self.has_long_writes() && io_budget.may_write() {
            io_budget.note(self.long_writes.iter().map(Job::len).sum(), true);
            self.admit_all_writes();
        }
    }

    pub fn admit_all_writes(&mut self) {
        self.waiting.extend(self.long_writes.drain(..));
    }

    pub fn is_busy(&self) -> bool {
        !self.flying.is_empty()
    }

    /// Starts what is waiting. True if there is a completion to poll.
    pub fn turn(&mut self) -> bool {
        self.reap();
        if self.in_memory {
            self.delegate_reads();
        }
        while self.flying.len() < DISK_DEPTH && !self.waiting.is_empty() {
            self.fill();
            self.enter(0);
            self.reap();
        }
        !self.done.is_empty()
    }

    pub fn poll(&mut self) -> Option<Completion> {
        if self.done.is_empty() {
            self.reap();
        }
        self.done.pop_front()
    }

    pub fn wait(&mut self) -> Option<Completion> {
        loop {
            self.admit_all_writes();
            if self.turn() {
                return self.done.pop_front();
            } else if let Some(progress) = self.workers.wait() {
                progress.into_iter().for_each(|it| self.note(it));
            } else if !self.has_long_writes() {
                self.is_busy().then(|| self.enter(1))?;
            }
        }
    }

    fn fill(&mut self) {
        while self.flying.len() < DISK_DEPTH
            && !self.ring.submission().is_full()
            && let Some(job) = self.waiting.pop_front()
        {
            if self.in_memory && job.len() <= COPY_INLINE_BYTES && !matches!(job.op, DiskOp::Allocate { .. })
            {
                self.note(job.copy(&self.file));
                continue;
            }
            let key = self.flying.insert(job);
            let entry =
                self.flying[key].entry(Fd(self.file.as_raw_fd()), self.in_memory).user_data(key as u64);
            // SAFETY: the entry points at a static, or into heap memory that `flying` owns and nothing touches
            // or frees until its completion has been reaped; `drop` waits for that.
            unsafe { self.ring.submission().push(&entry) }.expect("the queue is not full");
        }
    }

    /// Submits everything, and blocks until that many completions are there.
    fn enter(&mut self, completions: usize) {
        loop {
            match self.ring.submit_and_wait(completions) {
                Ok(_) if self.ring.submission().is_empty() => return,
                Ok(_) => {}
                Err(error) if matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN)) => {}
                Err(error) => panic!("io_uring refused a well-formed call: {error}"),
            }
        }
    }

    fn reap(&mut self) {
        while let Some(progress) = self.workers.poll() {
            progress.into_iter().for_each(|it| self.note(it));
        }
        loop {
            let Some(entry) = self.ring.completion().next() else { return };
            let job = self.flying.remove(entry.user_data() as usize);
            self.complete(job, entry.result());
        }
    }

    /// Finishes a job or queues its next step, given the number of bytes moved or a negated errno.
    fn complete(&mut self, mut job: Job, result: i32) {
        let is_read = matches!(job.op, DiskOp::Read { .. });
        match usize::try_from(result) {
            _ if job.is_pausing => job.is_pausing = false,
            Err(_) if job.may_retry(-result) => (job.is_pausing, job.retries) = (true, job.retries + 1),
            Err(_) if -result == libc::EOPNOTSUPP => {
                return self.finish(job, Err(io::ErrorKind::Unsupported.into()));
            }
            Err(_) => return self.finish(job, Err(io::Error::from_raw_os_error(-result))),
            Ok(_) if self.in_memory && job.has_another_step() => {
                job.allocated_bytes += MEMORY_ALLOCATION_STEP_BYTES
            }
            Ok(len) if job.done_bytes + len == job.len() => return self.finish(job, Ok(())),
            Ok(len) if is_read && (len == 0 || len % 512 != 0) => {
                return self.finish(job, Err(io::ErrorKind::UnexpectedEof.into()));
            }
            Ok(0) => return self.finish(job, Err(io::ErrorKind::WriteZero.into())),
            Ok(len) => job.done_bytes += len,
        }
        self.waiting.push_front(job);
    }

    fn finish(&mut self, job: Job, result: io::Result<()>) {
        let result = result.map(|()| match job.op {
            DiskOp::Read { buffer, .. } => Some(buffer),
            DiskOp::Write { offset, bytes, .. } => {
                self.size_bytes = self.size_bytes.max(offset + bytes.len() as u64);
                None
            }
            DiskOp::Allocate { offset, len } => {
                self.size_bytes = self.size_bytes.max(offset + len);
                None
            }
            DiskOp::Sync => None,
        });
        self.done.push_back(Completion { token: job.token, result });
    }
}

impl AsFd for Ring {
    /// Readable when there is a completion.
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the ring keeps its descriptor open for as long as it is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // Should `enter` panic, the buffers leak rather than being freed under the kernel.
        let mut flying = std::mem::ManuallyDrop::new(std::mem::take(&mut self.flying));
        while !flying.is_empty() {
            self.enter(1);
            self.ring.completion().for_each(|entry| drop(flying.remove(entry.user_data() as usize)));
        }
        drop(std::mem::ManuallyDrop::into_inner(flying));
        // Sooner than the kernel would. This fails if there are none.
        self.ring.submitter().unregister_files().ok();
    }
}

#[cfg(test)]
#[path = "ring_tests.rs"]
mod tests;
