//! A host whose disk is copied and started while the original runs. Others reach one of the two at a time.
//!
//! The node's `disk_history` is modelled here. A peer that has met the clone hears nothing from the original, and
//! neither copy is readmitted without a vouch unless every other voter takes it for the latest.

use parvol_consensus::{Body, Identity};
use parvol_types::vouch::era;

use super::{Envelope, HostId, Step, World};
use crate::host::{Host, Outbox};
use crate::shared::Shared;
use crate::{Sight, Violation};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Cloned {
    pub at: HostId,
    /// The copy that nobody reaches now.
    hidden: Shared<Host>,
    is_original_hidden: bool,
    /// One bit for each peer that has met the clone.
    known_to: u64,
}

impl World {
    pub(super) fn start_clone(&mut self, at: HostId, known_to: Option<HostId>) -> Result<(), Violation> {
        if self.cloned.is_some() || self.group(at).is_none() || self.hosts[at].is_set_back {
            return Ok(());
        }
        let (hidden, known_to) = (self.hosts[at].clone(), known_to.map_or(0, |peer| 1 << peer));
        self.hosts[at].become_clone(&mut Outbox::default());
        // Two disks now stand for one host, so copies cannot be counted.
        self.setup.black_box = true;
        self.cloned = Some(Cloned { at, hidden, is_original_hidden: true, known_to });
        self.take(Step::Start(at))
    }

    pub(super) fn switch_copies(&mut self) {
        self.network.clone().iter().for_each(|envelope| self.note_call(envelope.from, envelope.to));
        if let Some(cloned) = &mut self.cloned {
            std::mem::swap(&mut self.hosts[cloned.at], &mut cloned.hidden);
            cloned.is_original_hidden ^= true;
            self.sights.note(Sight::Cloned, true);
        }
    }

    /// Both copies stop, and the original is erased.
    pub(super) fn erase_original(&mut self) -> Result<(), Violation> {
        let Some(Cloned { at, mut hidden, is_original_hidden, .. }) = self.cloned.take() else {
            return Ok(());
        };
        if is_original_hidden {
            std::mem::swap(&mut self.hosts[at], &mut hidden);
        }
        self.hosts[at].starts = hidden.starts;
        self.hosts[at].backup = Some(hidden.disk.survivors());
        self.take(Step::Restore(at))
    }

    /// Whether the receiver takes the sender for an old copy.
    pub(super) fn is_superseded(&self, from: HostId, to: HostId) -> bool {
        self.cloned
            .as_ref()
            .is_some_and(|it| it.at == from && !it.is_original_hidden && it.known_to >> to & 1 == 1)
    }

    fn note_call(&mut self, from: HostId, to: HostId) {
        if let Some(cloned) = self.cloned.as_mut().filter(|it| it.at == from && it.is_original_hidden) {
            cloned.known_to |= 1 << to;
        }
    }

    /// Prepares the answers of the peers that have met the clone, for a host that has not.
    pub(super) fn ask_about_copies(&mut self, at: HostId) {
        let unmet = self.cloned.iter().filter(|it| it.at != at && it.known_to >> at & 1 == 0);
        let answers = Vec::from_iter(unmet.flat_map(|it| {
            let peers = self.hosts.iter().enumerate().filter(|(peer, _)| it.known_to >> peer & 1 == 1);
            peers.map(|(_, host)| (host.id.node, self.hosts[it.at].id.node))
        }));
        if self.hosts[at].process.as_ref().is_some_and(|it| it.links.know_later_copies != answers)
            && let Some(process) = &mut self.hosts[at].process
        {
            process.links.know_later_copies = answers;
        }
    }

    /// A member hears of the clone from a leader that has met it, or is it.
    pub(super) fn tell_of_copies(&mut self, at: HostId) {
        if self.hosts[at].process.as_ref().is_none_or(|it| it.links.told_of_copies.is_empty()) {
            return;
        }
        let told = self.hosts[at].process.as_mut().map(|it| std::mem::take(&mut it.links.told_of_copies));
        let Some(cloned) = &mut self.cloned else { return };
        let knows = cloned.known_to >> at & 1 == 1 || cloned.at == at && cloned.is_original_hidden;
        for (member, third) in told.into_iter().flatten() {
            if knows && third == self.hosts[cloned.at].id.node {
                let on_that_node = self.hosts.iter().enumerate().filter(|(_, host)| host.id.node == member);
                on_that_node.for_each(|(peer, _)| cloned.known_to |= 1 << peer);
            }
        }
    }

    /// Whether the receiver's node passes this on to its replica. The clone first calls every peer if it must,
    /// except that a learner does without a voter that is leaving.
    pub(super) fn passes_disk_history(&mut self, envelope: &Envelope) -> bool {
        let at = envelope.to;
        self.note_call(envelope.from, at);
        let is_cloned = self.cloned.as_ref().is_some_and(|it| it.at == at);
        let Some(group) = self.group(at).filter(|_| is_cloned) else { return true };
        let me = group.identity();
        let is_vouched_for = self.vouches().iter().any(|(_, vouch)| {
            era(vouch.term) == era(me.term) && vouch.replicas.contains(&(me.replica, me.incarnation))
        });
        if is_vouched_for || !me.untrusted || !matches!(envelope.body(), Some(Body::Readmit(_))) {
            return true;
        }
        let is_voter = group.latest_members().has_voter(me.replica);
        let leaving = Vec::from_iter(
            group
                .latest_members()
                .voters
                .iter()
                .filter(|&&id| group.is_leaving(id))
                .map(|id| id.serial as usize),
        );
        self.other_voters(at).into_iter().filter(|peer| is_voter || !leaving.contains(peer)).all(|peer| {
            self.note_call(at, peer);
            !self.is_superseded(at, peer)
        })
    }

    /// What a host tells an owner. Every node has stored its trust id, unless it is a clone.
    pub(super) fn identity(&self, at: HostId) -> Option<Identity> {
        let clone = self.cloned.as_ref().filter(|it| it.at == at && it.is_original_hidden);
        let has_met = |peer: &HostId| {
            clone.is_none_or(|it| it.known_to >> peer & 1 == 1) || planted!(self.setup, VouchForUnknownClone)
        };
        let known_to = (0..self.hosts.len()).filter(has_met).map(|peer| self.hosts[peer].id.node).collect();
        Some(Identity { known_to, ..self.group(at)?.identity() })
    }

    fn other_voters(&self, at: HostId) -> Vec<HostId> {
        let voters = self.group(at).into_iter().flat_map(|group| &group.latest_members().voters);
        voters.map(|voter| voter.serial as usize).filter(|&peer| peer != at).collect()
    }
}
