//! Finds the processes that could answer from a cache of a file system's data. The lease suspends those that this finds,
//! and a loss of the volume kills the writers among them.
//!
//! A user has a file open or mapped. A database's session may have none, so a process also counts as a writer if it has
//! inherited nameless memory that a writer shares. The process that made that memory, such as a postmaster, does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::eviction::is_evictor;
use crate::identity::{Access, Mounts};
use crate::processes::{MemoryId, Process};
use crate::tasks::Tasks;

type Memory = BTreeSet<MemoryId>;

/// What the latest examination of each process has shown.
#[derive(Clone, Default)]
pub struct Users(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// By process id. Only those with some access or memory have one.
    records: BTreeMap<u32, Record>,
    of_writers: Memory,
}

struct Record {
    process: Arc<Process>,
    parent: Option<u32>,
    access: Option<Access>,
    memory: Memory,
}

impl Users {
    /// Starts a task for each process that `is_wanted`. Gives the ids of those that may not be examined.
    pub fn search(
        &self,
        mounts: &Arc<Mounts>,
        tasks: &mut Tasks,
        mut is_wanted: impl FnMut(&Process) -> bool,
    ) -> Vec<u32> {
        let (mut running, mut refused) = (BTreeSet::new(), Vec::new());
        for process in Process::all().filter_map(|it| it.map_err(|id| refused.push(id)).ok()) {
            running.insert(process.id());
            if is_wanted(&process) {
                let (users, process, mounts) = (self.clone(), Arc::new(process), mounts.clone());
                tasks.start(process.directory().to_owned(), move || users.examine(&process, &mounts));
            }
        }
        self.findings().records.retain(|id, _| running.contains(id));
        refused
    }

    /// Those that the tasks have found so far.
    pub fn found(&self) -> Vec<(Arc<Process>, Access)> {
        let Findings { records, of_writers } = &*self.findings();
        let access = |record: &Record| {
            let parent = record.parent.and_then(|id| records.get(&id));
            let is_inherited = |piece| parent.is_some_and(|it| it.memory.contains(piece));
            let is_session = record.memory.intersection(of_writers).any(is_inherited);
            if is_session { Some(Access::Write) } else { record.access }
        };
        records.values().filter_map(|it| Some((it.process.clone(), access(it)?))).collect()
    }

    /// Leaves it out until it is examined again.
    pub fn forget(&self, process: &Process) {
        self.findings().records.remove(&process.id());
    }

    fn examine(&self, process: &Arc<Process>, mounts: &Mounts) {
        let by_files = mounts.access_by_files(process);
        // Reading the mappings may have to wait.
        if by_files > self.findings().records.get(&process.id()).and_then(|it| it.access) {
            let memory = self.findings().records.get(&process.id()).map(|it| it.memory.clone());
            self.record(process, by_files, memory.unwrap_or_default());
        }
        let mappings = process.mappings();
        let shared = mappings.iter().filter(|it| it.is_writable && it.is_nameless);
        let memory = shared.filter_map(|it| process.memory_id(it)).collect();
        self.record(process, by_files.max(mounts.access_by_mappings(process, &mappings)), memory);
    }

    fn record(&self, process: &Arc<Process>, access: Option<Access>, memory: Memory) {
        if access.is_none() && memory.is_empty() || is_evictor(process) {
            return self.forget(process);
        }
        let record = Record { process: process.clone(), parent: process.parent_id(), access, memory };
        let mut findings = self.findings();
        if access == Some(Access::Write) {
            findings.of_writers.extend(&record.memory);
        }
        findings.records.insert(process.id(), record);
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().expect("a panic ends the process")
    }
}
