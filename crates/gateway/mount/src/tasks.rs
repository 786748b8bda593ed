//! Looks at other processes' files, each on a thread of its own, since any may meet a file system that hangs.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

/// How long one task may hold up the start of the next.
const TASK_WAIT: Duration = Duration::from_millis(20);

/// Tasks by the path that each examines. A task's end closes its channel.
#[derive(Default)]
pub struct Tasks {
    of_this_round: BTreeMap<PathBuf, Receiver<()>>,
    unfinished: BTreeMap<PathBuf, Receiver<()>>,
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
        // At the limit of tasks, the risk of waiting for another file system is better than sparing every writer.
        if thread::Builder::new().name("examine".into()).spawn(run.clone()).is_ok() {
            drop(run);
        } else {
            run();
        }
        task.recv_timeout(TASK_WAIT).ok();
        self.of_this_round.insert(path, task);
    }

    /// Waits at most this long for the tasks that were slow.
    pub fn end_round(&mut self, wait: Duration) {
        let deadline = Instant::now() + wait;
        for task in self.of_this_round.values() {
            task.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        }
        self.unfinished.append(&mut self.of_this_round);
        self.unfinished.retain(|_, task| is_running(task));
    }

    /// The same for those of all rounds.
    pub fn await_unfinished(&mut self, wait: Duration) {
        self.of_this_round.append(&mut self.unfinished);
        self.end_round(wait);
    }
}

fn is_running(task: &Receiver<()>) -> bool {
    task.try_recv() == Err(TryRecvError::Empty)
}
