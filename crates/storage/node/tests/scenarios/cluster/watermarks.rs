//! Plays the manager's part in what owners hand on.

use parvol_types::watermark::{OwnerGone, OwnerQuestion, Watermarks};

use super::{AdminState, Cluster, holders};

impl Cluster {
    /// Does what an owner does before a release, or when it hears of a takeover.
    pub fn hand_over(&mut self) {
        let handover = self.volume.handover(true).expect("it is an owner at level 3");
        for (chunk, acked) in handover.acked {
            let watermark = self.watermarks.entry(chunk).or_default();
            (watermark.epoch, watermark.acked) = (handover.epoch, acked);
        }
    }

    /// Does what a manager does when it has seen every move end.
    pub fn note_finished_moves(&mut self) {
        for chunk in 0..self.chunks {
            let voters = holders(&self.machines, chunk).filter(|it| it.admin_state == AdminState::Wanted);
            self.watermarks.entry(chunk).or_default().voter_serial =
                voters.map(|it| it.member.serial).max().unwrap();
        }
    }

    /// Does that part of `parvol node trust --accept-loss`.
    pub fn give_up_watermarks(&mut self) {
        self.watermarks.values_mut().for_each(|it| *it = Default::default());
        self.volume.set_layout(self.layout()).unwrap();
    }

    pub(super) fn all_watermarks(&self) -> Option<Watermarks> {
        (!self.watermarks.is_empty()).then(|| self.watermarks.clone().into_iter().collect())
    }

    /// The owner is gone if a scenario says so, or if a reader has taken its place.
    pub(super) fn answer_owner_questions(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        let is_heard = self.has_manager && machine.gets_node_spec && !machine.is_paused;
        let is_gone = self.is_owner_gone || self.volume.is_read_only();
        let Some(node) = machine.running.as_mut().filter(|_| is_heard && is_gone) else { return };
        let answer = |OwnerQuestion { chunk, id, .. }| {
            Some(OwnerGone {
                chunk,
                id: id?,
                watermark: self.watermarks.get(&chunk.index).cloned().unwrap_or_default(),
            })
        };
        let answers = Vec::from_iter(node.owner_questions().into_iter().filter_map(answer));
        if !answers.is_empty() {
            node.call(move |node, _| node.on_owners_gone(answers.clone()));
            machine.step(&self.world);
        }
    }
}
