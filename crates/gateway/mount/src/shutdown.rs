//! Finds a way into a file system that has lost its volume, and shuts it down.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parvol_io::AccessGate;
use rustix::fs::{OFlags, fcntl_getfl};

use crate::identity::Mounts;
use crate::processes::Process;
use crate::tasks::Tasks;

/// One attempt, which its tasks share.
#[derive(Clone)]
pub struct Shutdown {
    /// That of an expired lease.
    gate: Option<Arc<AccessGate>>,
    has_begun: Arc<OnceLock<()>>,
}

impl Shutdown {
    pub fn new(gate: Option<AccessGate>) -> Self {
        Self { gate: gate.map(Arc::new), has_begun: Arc::default() }
    }

    /// Tries its mounts, the opens that wait at the gate, and then each process. Only the evictor `may_borrow`, since any
    /// other process would be taken for a writer if it copied a writer's descriptor.
    pub fn start(&self, mounts: &Arc<Mounts>, tasks: &mut Tasks, may_borrow: bool, on_progress: &dyn Fn()) {
        for root in mounts.of_target.values() {
            let (root, mounts, shutdown) = (root.clone(), mounts.clone(), self.clone());
            tasks.start(root.clone(), move || _ = mounts.enter(&root, |path| shutdown.through_path(path)));
        }
        self.refuse_opens(tasks);
        for user in Process::all().flatten().take_while(|_| self.has_begun.get().is_none()) {
            let (mounts, shutdown) = (mounts.clone(), self.clone());
            tasks.start(user.directory().to_owned(), move || {
                if !may_borrow || mounts.borrow_from(&user, |file| shutdown.through(file)).is_none() {
                    mounts.enter_as(&user, |path| shutdown.through_path(path));
                }
            });
            on_progress();
        }
        self.refuse_opens(tasks);
    }

    /// Fails the opens that wait at the gate, which may be those of the other tasks. Their files are a way in too.
    pub fn refuse_opens(&self, tasks: &mut Tasks) {
        tasks.await_recent(0);
        if let Some(gate) = self.gate.clone() {
            let shutdown = self.clone();
            tasks
                .start(PathBuf::new(), move || _ = gate.refuse_waiting().map(|file| shutdown.through(&file)));
            tasks.await_recent(0);
        }
    }

    fn through_path(&self, path: &Path) -> Option<()> {
        self.has_begun.get().copied().or_else(|| self.through(&File::open(path).ok()?))
    }

    fn through(&self, file: &File) -> Option<()> {
        fcntl_getfl(file).ok().filter(|flags| !flags.contains(OFlags::PATH))?;
        self.has_begun.set(()).ok();
        parvol_io::shut_down_file_system(file).ok()
    }
}
