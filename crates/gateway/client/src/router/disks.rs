//! What the managers know of the replicas' disks, which fences and a reader's reads carry (C9).
//!
//! Older copies of a chunk's disks may reach nobody but this client who could tell them so. A reader's knowledge may be as
//! old as they are, so a leader has it ask a manager again whenever most voters have started since.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::control::Layout;
use parvol_types::lineage::{DiskPosition, KnownDisk};
use parvol_types::version::Level;
use parvol_types::{DiskId, NodeId, Time, TrustId};

/// How long reads wait for a manager that does not answer. They then go on, as after a power cut they must (C12).
const MANAGER_WAIT: Duration = Duration::from_secs(1);

/// A run that no manager has answered about.
#[derive(Debug)]
struct Question {
    run: TrustId,
    /// Until when reads wait for the answer. Absent once they have gone on without.
    wait_until: Option<Time>,
    /// Whether the unanswered query was made since the run was heard of.
    is_asked: bool,
}

#[derive(Debug, Default)]
pub(crate) struct KnownDisks {
    disks: BTreeMap<NodeId, KnownDisk>,
    /// Each chunk's nodes. It is empty below level 3.
    chunks: Vec<Vec<NodeId>>,
    questions: BTreeMap<NodeId, Question>,
}

impl KnownDisks {
    pub fn set_layout(&mut self, layout: &Layout) {
        if layout.level >= Level::THIRD {
            self.chunks.clone_from(&layout.chunks);
            self.learn(&layout.positions);
        }
    }

    /// A layout may be older than the last answer to a query, so no position goes back.
    fn learn(&mut self, positions: &[(NodeId, DiskId, DiskPosition)]) {
        for &(node, disk, position) in positions {
            let known = self.known(node);
            if known.position.is_none_or(|kept| kept.0 != disk || position.follows(kept.1)) {
                // A manager that has heard this run has all that the earlier ones reported.
                (known.position, known.run) = (Some((disk, position)), Some(position.run));
            }
        }
    }

    fn known(&mut self, node: NodeId) -> &mut KnownDisk {
        self.disks.entry(node).or_insert(KnownDisk { node, position: None, run: None })
    }

    pub fn of(&self, chunk: usize) -> Vec<KnownDisk> {
        let known =
            |&node| self.disks.get(&node).copied().unwrap_or(KnownDisk { node, position: None, run: None });
        self.chunks.get(chunk).into_iter().flatten().map(known).collect()
    }

    /// A leader has named these runs.
    pub fn note_runs(&mut self, now: Time, chunk: usize, runs: &[(NodeId, TrustId)]) {
        for KnownDisk { node, run: known_run, .. } in self.of(chunk) {
            let Some(&(_, run)) = runs.iter().find(|it| it.0 == node && known_run != Some(it.1)) else {
                continue;
            };
            if self.questions.get(&node).is_none_or(|it| it.run != run || it.wait_until.is_none()) {
                let wait_until = Some(now + MANAGER_WAIT);
                self.questions.insert(node, Question { run, wait_until, is_asked: false });
            }
        }
    }

    /// It does until one answers, also once reads have gone on.
    pub fn wants_manager(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn begin_query(&mut self) {
        self.questions.values_mut().for_each(|question| question.is_asked = true);
    }

    /// `positions` is absent if the query failed.
    pub fn end_query(&mut self, positions: Option<&[(NodeId, DiskId, DiskPosition)]>) {
        self.learn(positions.unwrap_or_default());
        self.end_waits(|question| question.is_asked);
        self.questions.retain(|_, it| !std::mem::take(&mut it.is_asked) || positions.is_none());
    }

    pub fn advance(&mut self, now: Time) {
        self.end_waits(|question| question.wait_until.is_some_and(|until| until <= now));
    }

    fn end_waits(&mut self, is_over: impl Fn(&Question) -> bool) {
        let mut ended = Vec::new();
        for (&node, question) in self.questions.iter_mut().filter(|it| is_over(it.1)) {
            question.wait_until = None;
            ended.push((node, question.run));
        }
        ended.into_iter().for_each(|(node, run)| self.known(node).run = Some(run));
    }
}
