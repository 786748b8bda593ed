//! Shorthand for runs that are spelt out by hand.

use parvol_consensus::Body;
use parvol_types::{Index, Range, Term};

use super::{Envelope, HostId, Step, World};
use crate::shared::Shared;
use crate::{Job, Packet, RequestId, Violation};

impl Envelope {
    /// What its message says, unless it is part of a copy.
    pub fn body(&self) -> Option<&Body> {
        if let Packet::Message(message, _) = &self.packet { Some(&message.body) } else { None }
    }

    /// The slot of the entry that it brings from a leader.
    pub fn slot(&self) -> Option<Index> {
        if let Body::Append(entry, _) = self.body()? { Some(entry.id.index) } else { None }
    }
}

impl World {
    /// The latest owner issues a write and puts it to a host.
    pub fn write(&mut self, at: HostId, range: Range) -> Result<RequestId, Violation> {
        let id = self.owners.requests.len();
        self.step(Step::Issue(self.owners.latest(), Job::Write(range)))?;
        self.step(Step::Submit(id, at)).map(|()| id)
    }

    /// The latest owner is resumed from a snapshot of its memory that was taken before its first command.
    /// It forgets what it has heard and agreed to since [`Self::image_owners`].
    pub fn resume_owner(&mut self) {
        self.owners.resume();
        self.resume_owners();
    }

    /// A host stands in a term, and only `among` hear of it.
    pub fn elect(&mut self, at: HostId, term: u64, among: &[HostId]) -> Result<(), Violation> {
        self.step(Step::Stand(at, Term(term)))?;
        self.run_among(among)
    }

    /// The latest owner vouches for these hosts of one chunk, if it may, and the vouch reaches them.
    pub fn vouch_for(&mut self, hosts: &[HostId]) -> Result<(), Violation> {
        let (epoch, n) = (self.owners.latest(), self.vouches().len());
        hosts.iter().try_for_each(|&at| self.step(Step::Identify(epoch, at)))?;
        self.step(Step::AskManager(epoch, self.hosts[hosts[0]].chunk))?;
        let is_made = n < self.vouches().len();
        hosts.iter().filter(|_| is_made).try_for_each(|&at| self.step(Step::Vouch(n, at)))
    }

    /// Runs until all is calm. What is not between two of these hosts is lost.
    pub fn run_among(&mut self, hosts: &[HostId]) -> Result<(), Violation> {
        self.run_if(|envelope| hosts.contains(&envelope.from) && hosts.contains(&envelope.to)).map(drop)
    }

    /// Runs until all is calm, and returns the packets that did not pass.
    pub fn run_if(&mut self, passes: impl Fn(&Envelope) -> bool) -> Result<Vec<Envelope>, Violation> {
        let mut stopped = Vec::new();
        self.run(|world| {
            stopped.extend(world.network.extract_if(.., |it| !passes(it)).map(|it| (*it).clone()));
        })?;
        Ok(stopped)
    }

    /// Lands every change on a host's disk, also those that nobody waits for.
    pub fn flush(&mut self, at: HostId) -> Result<(), Violation> {
        loop {
            let Some(n) = self.hosts[at].disk.unsynced().next() else { return Ok(()) };
            self.step(Step::Sync(at, n))?;
        }
    }

    /// Puts a packet in flight, ahead of the others.
    pub fn post(&mut self, envelope: Envelope) {
        self.network.insert(0, Shared::new(envelope));
    }

    /// Whether the owner has had its answer.
    pub fn is_answered(&self, id: RequestId) -> bool {
        self.owners.unanswered().all(|open| open != id)
    }

    /// The write that each of a host's sectors holds. They are numbered from 1 as they are issued.
    pub fn blocks(&self, at: HostId) -> Vec<usize> {
        self.hosts[at].disk.live.blocks.iter().map(|block| block.write.number).collect()
    }
}
