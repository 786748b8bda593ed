//! Owners as witnesses, and the manager that stands in for one that is gone.
//!
//! Their packets travel from a host to itself, so they can be lost, repeated and held like any other.

use parvol_consensus::Entry;
use parvol_types::witness::Announcement;
use parvol_types::{Epoch, Term};

use super::{Envelope, HostId, World};
use crate::shared::Shared;
use crate::{Packet, Promise, Sight, Violation};

impl World {
    /// From now on nothing is waived, as on virtual machines that cannot tell a resume from a pause.
    pub fn require_witnesses(&mut self) {
        if self.vouching.is_none() {
            self.distrust_every_start();
        }
        self.call_rolls();
        self.has_witnesses = true;
    }

    /// From now on replicas keep owners' objections. Those cover for other rules, so most runs do without them.
    pub fn keep_objections(&mut self) {
        self.keeps_objections = true;
    }

    /// From now on a leader asks the owner about a write only at a timeout, or if a voter is down, as a node does for pages.
    pub fn take_writes_for_pages(&mut self) {
        self.has_pages = true;
    }

    /// The owners run on this host's machine. An image of it holds what they have heard and agreed to.
    pub fn put_owners_beside(&mut self, at: HostId) {
        self.owners_host = Some(at);
    }

    pub(super) fn ask_owners(&mut self, at: HostId, term: Term, announcement: &Announcement) {
        let since = self.group(at).map(|group| group.chunk_state().epoch).unwrap_or_default();
        // Those between have hung up.
        let newest = self.owners.epochs().rev().take(2).filter(|&epoch| epoch > since);
        for epoch in Vec::from_iter(newest.chain([since])) {
            self.post_to_itself(at, Packet::ToOwner(epoch, term, announcement.clone()));
        }
    }

    pub(super) fn reach_owner(&mut self, at: HostId, epoch: Epoch, term: Term, announcement: &Announcement) {
        let chunk = self.hosts[at].chunk;
        if !self.is_owner_gone
            && let Some(echo) = self.echo(epoch, chunk, term, announcement)
        {
            let expected = self.expected(epoch, chunk);
            self.post_to_itself(at, Packet::FromOwner(echo, expected));
        }
    }

    pub(super) fn reach_manager(&mut self, at: HostId, question: u64) {
        self.sights.note(Sight::OwnerGone, self.is_owner_gone);
        if self.is_owner_gone {
            let watermark = self.stored_watermark(self.hosts[at].chunk).unwrap_or_default();
            self.post_to_itself(at, Packet::FromManager(question, watermark));
        }
    }

    pub(super) fn post_to_itself(&mut self, at: HostId, packet: Packet) {
        self.network.push(Shared::new(Envelope { from: at, to: at, packet }));
    }

    /// No two disks ever hold different entries under one name.
    pub(super) fn watch_entry(&self, at: HostId, entry: &Entry) -> Result<(), Violation> {
        self.hosts_of(self.hosts[at].chunk).into_iter().try_for_each(|other| {
            let theirs = self.hosts[other].disk.live.records.get(&entry.id);
            Promise::Unforked.require(theirs.is_none_or(|it| it.entry.action == entry.action), || {
                format!("hosts {at} and {other} hold different entries as {:?}", entry.id)
            })
        })
    }

    /// Nor do they end the same term differently.
    pub(super) fn watch_term_history(&self, at: HostId) -> Result<(), Violation> {
        let mine = &self.hosts[at].disk.live.state.term_history;
        self.hosts_of(self.hosts[at].chunk).into_iter().try_for_each(|other| {
            let theirs = &self.hosts[other].disk.live.state.term_history;
            Promise::Unforked.require(mine.term() != theirs.term() || mine.is_same_as(theirs), || {
                format!("hosts {at} and {other} have different term histories for {:?}", mine.term())
            })
        })
    }
}
