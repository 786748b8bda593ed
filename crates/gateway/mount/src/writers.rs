//! Finds the processes that a loss of the volume kills. It cannot find them all, so no takeover relies on it.
//!
//! A writer has a file open for writing, or mapped shared and writable. A database's session may have none, so a process
//! also counts if it has inherited nameless memory that a writer shares. The process that made that memory, such as a
//! postmaster, does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::identity::Mounts;
use crate::processes::{MemoryId, Process};
use crate::tasks::Tasks;

type Memory = BTreeSet<MemoryId>;

/// What the latest examination of each process has shown.
#[derive(Clone, Default)]
pub struct Writers(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// By process id. Only those that write or have such memory have one.
    records: BTreeMap<u32, Record>,
    of_writers: Memory,
}

struct Record {
    process: Arc<Process>,
    parent: Option<u32>,
    writes: bool,
    memory: Memory,
}

impl Writers {
    /// Starts a task for each process. Gives the ids of those that may not be examined.
    pub fn search(&self, mounts: &Arc<Mounts>, tasks: &mut Tasks, on_progress: &dyn Fn()) -> Vec<u32> {
        let (mut running, mut refused) = (BTreeSet::new(), Vec::new());
        for process in Process::all().filter_map(|it| it.map_err(|id| refused.push(id)).ok()) {
            running.insert(process.id());
            on_progress();
            let (writers, process, mounts) = (self.clone(), Arc::new(process), mounts.clone());
            tasks.start(process.directory().to_owned(), move || writers.examine(&process, &mounts));
        }
        self.findings().records.retain(|id, _| running.contains(id));
        refused
    }

    /// Those that the tasks have found so far.
    pub fn found(&self) -> Vec<Arc<Process>> {
        let Findings { records, of_writers } = &*self.findings();
        let is_session = |record: &Record| {
            let parent = record.parent.and_then(|id| records.get(&id));
            record
                .memory
                .intersection(of_writers)
                .any(|piece| parent.is_some_and(|it| it.memory.contains(piece)))
        };
        records.values().filter(|it| it.writes || is_session(it)).map(|it| it.process.clone()).collect()
    }

    /// Leaves it out until it is examined again.
    pub fn forget(&self, process: &Process) {
        self.findings().records.remove(&process.id());
    }

    fn examine(&self, process: &Arc<Process>, mounts: &Mounts) {
        let has_file = mounts.writes_file(process);
        // Reading the mappings may have to wait.
        if has_file {
            let memory = self.findings().records.get(&process.id()).map(|it| it.memory.clone());
            self.record(process, true, memory.unwrap_or_default());
        }
        let mappings = process.mappings();
        let shared = mappings.iter().filter(|it| it.is_writable && it.is_nameless);
        let memory = shared.filter_map(|it| process.memory_id(it)).collect();
        self.record(process, has_file || mounts.writes_mapping(&mappings), memory);
    }

    fn record(&self, process: &Arc<Process>, writes: bool, memory: Memory) {
        if !writes && memory.is_empty() {
            return self.forget(process);
        }
        let record = Record { process: process.clone(), parent: process.parent_id(), writes, memory };
        let mut findings = self.findings();
        if writes {
            findings.of_writers.extend(&record.memory);
        }
        findings.records.insert(process.id(), record);
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().expect("a panic ends the process")
    }
}
