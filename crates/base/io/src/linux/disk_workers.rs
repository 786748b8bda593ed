//! Threads that copy and checksum a disk's bulk, so that no urgent write waits for that on the event loop.
//!
//! They never wait for the device, and never poll. One starts when it is first needed, and ends with its disk.

use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use super::Waker;
use crate::mailbox;

const THREAD_NAME: &str = "disk-worker";

type Job<T> = Box<dyn FnOnce() -> T + Send>;

/// Whether this thread works for a disk. Its panic is passed on to the thread that owns that disk.
pub fn is_disk_worker() -> bool {
    thread::current().name() == Some(THREAD_NAME)
}

/// Which worker may run a job.
#[derive(Clone, Copy)]
pub enum Affinity {
    Any,
    /// Such jobs run one at a time, in order.
    First,
}

struct Worker<T> {
    jobs: Sender<Job<T>>,
    unfinished: usize,
}

pub struct DiskWorkers<T> {
    /// The most threads, and whom they wake. Without it, every job runs on the spot.
    pub allowed: Option<(usize, Waker)>,
    workers: Vec<Worker<T>>,
    sender: Sender<(usize, thread::Result<T>)>,
    results: Receiver<(usize, thread::Result<T>)>,
}

impl<T> Default for DiskWorkers<T> {
    fn default() -> Self {
        let (sender, results) = mpsc::channel();
        Self { allowed: None, workers: Vec::new(), sender, results }
    }
}

impl<T: Send + 'static> DiskWorkers<T> {
    /// Returns the result if no thread could take the job.
    pub fn run(&mut self, affinity: Affinity, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let Some(worker) = self.choose(affinity) else { return Some(job()) };
        worker.unfinished += 1;
        worker.jobs.send(Box::new(job)).expect("a worker outlives its queue");
        None
    }

    fn choose(&mut self, affinity: Affinity) -> Option<&mut Worker<T>> {
        let (threads, owner) = self.allowed.as_ref()?;
        let most = match affinity {
            Affinity::Any => *threads,
            Affinity::First => 1.min(*threads),
        };
        if self.workers.len() < most && self.workers.iter().all(|it| it.unfinished > 0) {
            let (index, results, owner) = (self.workers.len(), self.sender.clone(), owner.clone());
            let (jobs, queue) = mpsc::channel::<Job<T>>();
            let started = mailbox::spawn(THREAD_NAME, move || {
                for job in queue {
                    results.send((index, panic::catch_unwind(AssertUnwindSafe(job)))).ok();
                    owner.wake();
                }
            });
            self.workers.extend(started.ok().map(|()| Worker { jobs, unfinished: 0 }));
        }
        self.workers.iter_mut().take(most).min_by_key(|it| it.unfinished)
    }
}

impl<T> DiskWorkers<T> {
    pub fn is_busy(&self) -> bool {
        self.workers.iter().any(|it| it.unfinished > 0)
    }

    pub fn poll(&mut self) -> Option<T> {
        let result = self.is_busy().then(|| self.results.try_recv().ok())??;
        Some(self.count(result).unwrap_or_else(|panic| panic::resume_unwind(panic)))
    }

    /// Blocks for a result, unless no job is unfinished.
    pub fn wait(&mut self) -> Option<T> {
        Some(self.receive()?.unwrap_or_else(|panic| panic::resume_unwind(panic)))
    }

    fn receive(&mut self) -> Option<thread::Result<T>> {
        let result = self.is_busy().then(|| self.results.recv().expect("it holds a sender itself"))?;
        Some(self.count(result))
    }

    fn count(&mut self, (index, result): (usize, thread::Result<T>)) -> thread::Result<T> {
        self.workers[index].unfinished -= 1;
        result
    }
}

impl<T> Drop for DiskWorkers<T> {
    /// A job may write to the file, which must not happen once another owner can open it.
    fn drop(&mut self) {
        while self.receive().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jobs_panic_reaches_the_thread_that_owns_the_disk() {
        let mut workers = DiskWorkers::default();
        workers.allowed = Some((1, Waker::new().unwrap()));
        assert_eq!(workers.run(Affinity::Any, || assert!(!is_disk_worker())), None);
        assert!(panic::catch_unwind(AssertUnwindSafe(|| workers.wait())).is_err());
        assert!(!workers.is_busy());
    }
}
