//! The workers of one event loop, as that loop sees them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use parvol_io::{Conn, Reactor, Waker, mailbox};

use crate::Policy;
use crate::worker::{Command, Report, Worker};

const ALIVE: &str = "a worker runs until it is told to stop";

/// The workers of all loops.
static THREADS: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(u64);

struct Handle {
    commands: Sender<Command>,
    reports: Receiver<(Conn, Report)>,
    waker: Waker,
    connections: usize,
    _permit: Permit,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.commands.send(Command::Stop).ok();
        self.waker.wake();
    }
}

/// One of the process's threads.
struct Permit(());

impl Permit {
    fn take(most: usize) -> Option<Self> {
        let add = |threads| (threads < most).then(|| threads + 1);
        THREADS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).ok().map(|_| Self(()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        THREADS.fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Pool {
    workers: BTreeMap<WorkerId, Handle>,
    last: WorkerId,
}

impl Pool {
    pub fn threads(&self) -> usize {
        self.workers.len()
    }

    /// Chooses the worker for one more connection: a new one if that is allowed, or else the least loaded.
    pub fn assign(&mut self, policy: &Policy, most_threads: usize, owner: Waker) -> Option<WorkerId> {
        if self.workers.len() < most_threads
            && let Some(permit) = Permit::take(policy.process_threads)
            && let Err(error) = self.start(*policy, owner, permit)
        {
            tracing::debug!("cannot start a worker thread: {error}");
        }
        let (&id, handle) = self.workers.iter_mut().min_by_key(|(_, handle)| handle.connections)?;
        handle.connections += 1;
        Some(id)
    }

    /// One of a worker's connections has closed or come back. It stops with its last.
    pub fn release(&mut self, id: WorkerId) {
        let handle = self.workers.get_mut(&id).expect(ALIVE);
        handle.connections -= 1;
        if handle.connections == 0 {
            self.workers.remove(&id);
        }
    }

    pub fn send(&self, id: WorkerId, command: Command) {
        let handle = &self.workers[&id];
        handle.commands.send(command).expect(ALIVE);
        handle.waker.wake();
    }

    pub fn poll(&self) -> Option<(Conn, Report)> {
        self.workers.values().find_map(|handle| match handle.reports.try_recv() {
            Err(TryRecvError::Empty) => None,
            report => Some(report.expect(ALIVE)),
        })
    }

    /// Blocks until a worker's next report.
    pub fn await_report(&self, id: WorkerId) -> (Conn, Report) {
        self.workers[&id].reports.recv().expect(ALIVE)
    }

    fn start(&mut self, policy: Policy, owner: Waker, permit: Permit) -> io::Result<()> {
        let ((commands, received), (sent, reports)) = (mpsc::channel(), mpsc::channel());
        let waker = Waker::new()?;
        let reactor = Reactor::for_thread(waker.clone())?;
        mailbox::spawn("net-worker", move || Worker::new(reactor(), policy, sent, owner).run(&received))?;
        self.last.0 += 1;
        self.workers.insert(self.last, Handle { commands, reports, waker, connections: 0, _permit: permit });
        Ok(())
    }
}
