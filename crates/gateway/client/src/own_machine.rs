//! What a request says of the gateway's machine, by which a leader decides whether to ask every voter (C8).

use std::collections::BTreeSet;

use parvol_types::BootId;
use parvol_types::resumes::ResumeWatch;
use parvol_types::version::Level;

use crate::router::CallId;

#[derive(Debug, Default)]
pub(crate) struct OwnMachine {
    pub boot: Option<BootId>,
    /// The cluster's.
    pub level: Option<Level>,
    resumes: ResumeWatch,
    has_waiver: bool,
    /// The first call since the last signalled resume, and the chunks that have served that or a later one.
    since_resume: Option<(CallId, BTreeSet<usize>)>,
}

impl OwnMachine {
    pub fn watch(&mut self, resumes: ResumeWatch, has_waiver: bool) {
        (self.resumes, self.has_waiver) = (resumes, has_waiver);
    }

    /// Whether it can rely on its memory of what was answered, and the nodes know reads that do.
    pub fn notices_resumes(&self) -> bool {
        self.has_waiver && self.level >= Some(Level::THIRD)
    }

    /// The machine whose voters may have forgotten the same writes as the gateway, for a call that is being made.
    pub fn name_in(&mut self, call: CallId, chunk: usize) -> Option<BootId> {
        if self.resumes.take() {
            self.since_resume = Some((call, BTreeSet::new()));
        }
        let may_have_forgotten =
            self.since_resume.as_ref().is_some_and(|(_, served)| !served.contains(&chunk));
        if may_have_forgotten && self.level >= Some(Level::THIRD) {
            Some(BootId::ANY)
        } else {
            self.boot.filter(|_| may_have_forgotten || !self.has_waiver)
        }
    }

    /// A chunk has served a call that named a machine, and so holds nothing that the gateway has forgotten.
    pub fn on_served(&mut self, call: CallId, chunk: usize) {
        if let Some((_, served)) = self.since_resume.as_mut().filter(|(first, _)| call >= *first) {
            served.insert(chunk);
        }
    }
}
