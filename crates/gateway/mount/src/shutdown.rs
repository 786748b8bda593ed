//! Finds a way into a file system that has lost its volume, and shuts it down.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use crate::identity::Mounts;
use crate::processes::Process;
use crate::tasks::Tasks;

/// Starts tasks that try its mounts, and then each process, until one has found a way.
pub fn start(mounts: &Arc<Mounts>, tasks: &mut Tasks, on_progress: &dyn Fn()) {
    let has_begun = Arc::new(OnceLock::new());
    for root in mounts.of_target.values() {
        let (root, mounts, has_begun) = (root.clone(), mounts.clone(), has_begun.clone());
        tasks.start(root.clone(), move || _ = mounts.enter(&root, |path| through(path, &has_begun)));
    }
    tasks.await_recent(0);
    for user in Process::all().flatten().take_while(|_| has_begun.get().is_none()) {
        let (mounts, has_begun) = (mounts.clone(), has_begun.clone());
        tasks.start(user.directory().to_owned(), move || {
            _ = mounts.enter_as(&user, |path| through(path, &has_begun))
        });
        on_progress();
    }
    tasks.await_recent(0);
}

fn through(path: &Path, has_begun: &OnceLock<()>) -> Option<()> {
    has_begun.get().copied().or_else(|| {
        let file = File::open(path).ok()?;
        has_begun.set(()).ok();
        parvol_io::shut_down_file_system(&file).ok()
    })
}
