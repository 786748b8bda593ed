//! What the node's replicas [ask a manager](OwnerQuestion) about their owners.

use parvol_types::version::Level;
use parvol_types::watermark::{OwnerGone, OwnerQuestion};

use crate::Node;

impl Node {
    /// What to ask with each report. The [version](Self::report_version) of that changes with a new question.
    pub fn owner_questions(&self) -> Vec<OwnerQuestion> {
        let replicas = self.replicas.iter().filter(|_| self.context.store.level() >= Level::THIRD);
        replicas.filter_map(|replica| replica.owner_question(self.context.now)).collect()
    }

    /// Takes the answers to some of them. The next step acts on them.
    pub fn on_owners_gone(&mut self, answers: Vec<OwnerGone>) {
        for OwnerGone { chunk, id, watermark } in answers {
            if let Some(replica) = self.replicas.touch(chunk) {
                replica.on_owner_gone(&self.context, id, &watermark);
            }
        }
    }
}
