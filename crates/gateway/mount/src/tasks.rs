//! Looks at other processes' files, each on a thread of its own, since any may meet a file system that hangs.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

/// A task is slow once it has run for this long, and then holds up no other.
const TASK_WAIT: Duration = Duration::from_millis(20);
/// How many run side by side, apart from the slow ones.
const AT_ONCE: usize = 16;

/// Asks that this thread and those that it starts run before the processes that they must stop.
pub fn raise_priority() {
    rustix::process::setpriority_process(None, -20).ok();
}

/// Tasks by the path that each examines. A task's end closes its channel.
#[derive(Default)]
pub struct Tasks {
    of_this_round: BTreeMap<PathBuf, Receiver<()>>,
    unfinished: BTreeMap<PathBuf, Receiver<()>>,
    /// The latest of this round, each with the time at which it becomes slow.
    recent: VecDeque<(PathBuf, Instant)>,
}

impl Tasks {
    /// Does nothing while an earlier round's task for this path is still running.
    pub fn start(&mut self, path: PathBuf, work: impl Fn() + Send + Sync + 'static) {
        if self.unfinished.get(&path).is_some_and(is_running) {
            return;
        }
        let ((running, task), work) = (mpsc::channel(), Arc::new(work));
        let run = move || {
            work();
            drop(running);
        };
        let spawn = || thread::Builder::new().name("examine".into()).spawn(run.clone()).is_ok();
        let has_thread = [AT_ONCE - 1, 0].into_iter().any(|others| {
            self.await_recent(others);
            spawn()
        });
        // At the limit of tasks, the risk of waiting for another file system is better than sparing every writer.
        if !has_thread {
            run();
        }
        self.recent.push_back((path.clone(), Instant::now() + TASK_WAIT));
        self.of_this_round.insert(path, task);
    }

    /// Waits until all but the latest `left` have ended, or are slow.
    pub fn await_recent(&mut self, left: usize) {
        for (path, slow_at) in self.recent.drain(..self.recent.len().saturating_sub(left)) {
            self.of_this_round[&path].recv_timeout(slow_at.saturating_duration_since(Instant::now())).ok();
        }
    }

    /// Waits at most this long for the tasks that were slow.
    pub fn end_round(&mut self, wait: Duration) {
        self.await_recent(0);
        let deadline = Instant::now() + wait;
        for task in self.of_this_round.values() {
            task.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        }
        self.unfinished.append(&mut self.of_this_round);
        self.unfinished.retain(|_, task| is_running(task));
    }

    /// The same for those of all rounds. Gives whether none is left.
    pub fn await_unfinished(&mut self, wait: Duration) -> bool {
        self.of_this_round.append(&mut self.unfinished);
        self.end_round(wait);
        self.unfinished.is_empty()
    }
}

fn is_running(task: &Receiver<()>) -> bool {
    task.try_recv() == Err(TryRecvError::Empty)
}
