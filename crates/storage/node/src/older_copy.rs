//! Finding out that this node runs on an older copy of its disk, and helping its peers to do the same (C9).
//!
//! Each ping says how far the sender's disk has got. The peer stores that [`DiskPosition`], and shows it back with each
//! pong, as a manager does with each node spec. A disk that lacks one is an older copy until all its replicas vote again.
//! Meanwhile they take neither a vouch nor a plain trust, and do nothing beside a voter on a second older copy.
//!
//! The second may be found only after the first has caught up beside it. So the first stays in [`Doubt`] until a manager
//! has checked the other voters' disks, and until then it stops beside a second older copy although it votes. Peers tell each
//! other of their doubts from level 4 on.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_consensus::{Group, planted};
use parvol_io::Conn;
use parvol_types::limits::{MAX_COUNTER, REPLICAS};
use parvol_types::lineage::{DISKS_PER_NODE, DiskPosition, KnownDisk, Lineage, RunningDisk};
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::{DiskId, NodeId, Time, TrustId};
use parvol_wire::Transport;
use serde::{Deserialize, Serialize};

use crate::context::{NodeContext, Store};
use crate::health::disk_wait;
use crate::{PeerMessage, Recognition};

/// How long a peer's new position may stay unstored while that peer answers.
const STORE_AFTER: Duration = Duration::from_secs(1);
/// How long a node that has started waits for a manager's position before it goes on without (C12).
const MANAGER_WAIT: Duration = Duration::from_secs(1);

/// What speaks against a disk as the source of a catch-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// Nothing.
    #[default]
    None,
    /// No manager has shown it a position since its last break, so it may yet turn out to be an older copy.
    Unchecked,
    /// It is an older copy, and has yet to catch up beside disks that are in no doubt.
    Older,
}

/// What a node stores of its own disk's history and of its peers'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Positions {
    pub own: Lineage,
    /// Of one peer's disks, the latest comes last.
    pub peers: Vec<(NodeId, (DiskId, DiskPosition))>,
}

impl Positions {
    fn of(&self, node: NodeId, disk: DiskId) -> Option<DiskPosition> {
        self.peers.iter().find(|it| (it.0, it.1.0) == (node, disk)).map(|it| it.1.1)
    }

    fn set(&mut self, node: NodeId, disk: DiskId, position: DiskPosition) {
        self.peers.retain(|it| (it.0, it.1.0) != (node, disk));
        let earlier = Vec::from_iter((0..self.peers.len()).filter(|&at| self.peers[at].0 == node));
        if earlier.len() >= DISKS_PER_NODE {
            self.peers.remove(earlier[0]);
        }
        self.peers.push((node, (disk, position)));
    }

    /// Below level 4 a store has only each peer's latest disk.
    fn to_store(&self, level: Level) -> Self {
        let mut stored = self.clone();
        if level < Level::FOURTH {
            stored.peers = BTreeMap::from_iter(stored.peers).into_iter().collect();
        }
        stored
    }
}

pub(crate) struct PositionKeeper {
    positions: Positions,
    /// Only then can the disk be a copy.
    has_run_before: bool,
    /// When those must be given to the store.
    save_by: Option<Time>,
    /// The journal's position of the save that has its own lineage. Absent until that is given to the store.
    lineage_saved_at: Option<u64>,
    /// Whether the last change of that lineage was the end of a catch-up.
    has_caught_up: bool,
    /// Whether a node spec has come since the last break.
    is_checked: bool,
    /// Whether all its replicas vote, and have done so beside disks that were in no doubt.
    has_had_sound_sources: bool,
    /// A position that covers every entry and vote that a trusted replica has stored in this run.
    promised: Option<u64>,
    /// The revision of the operator's last word that it has taken.
    trusted_at: Option<u64>,
    /// Until when it waits for its first node spec.
    awaits_manager_until: Option<Time>,
    /// Until when it waits for the other peers, once one has answered.
    awaits_peers_until: Option<Time>,
}

impl PositionKeeper {
    /// A new disk has no `positions`.
    pub fn new(positions: Option<Positions>, store: &Store, now: Time) -> Self {
        let mut keeper = Self {
            has_run_before: positions.is_some(),
            positions: positions.unwrap_or_default(),
            save_by: None,
            lineage_saved_at: Some(0),
            has_caught_up: false,
            is_checked: false,
            has_had_sound_sources: false,
            promised: None,
            trusted_at: None,
            awaits_manager_until: Some(now + MANAGER_WAIT),
            awaits_peers_until: None,
        };
        keeper.begin_run(store.journal_span().start, now);
        keeper
    }

    /// It says that the disk has caught up only once a crash cannot undo that.
    pub fn report(&self, store: &Store) -> (Lineage, Option<DiskPosition>) {
        let is_older_copy = self.is_older_copy() || self.has_caught_up && !self.is_lineage_durable(store);
        (Lineage { is_older_copy, ..self.lineage().clone() }, self.own_position(store))
    }

    fn is_lineage_durable(&self, store: &Store) -> bool {
        self.lineage_saved_at.is_some_and(|saved_at| saved_at <= store.journal_span().end)
    }

    fn change_lineage(&mut self, now: Time) -> &mut Lineage {
        (self.lineage_saved_at, self.save_by, self.has_caught_up) = (None, Some(now), false);
        &mut self.positions.own
    }

    fn lineage(&self) -> &Lineage {
        &self.positions.own
    }

    /// Whether anything in reach has shown this disk to be old, and it has not caught up since.
    pub fn is_older_copy(&self) -> bool {
        self.positions.own.is_older_copy
    }

    pub fn doubt(&self) -> Doubt {
        match self.is_older_copy() {
            true if !self.has_had_sound_sources => Doubt::Older,
            false if !self.is_checked => Doubt::Unchecked,
            _ => Doubt::None,
        }
    }

    /// The machine may have been restored with its memory, unless the break is that of finding the disk to be older.
    pub fn note_break(&mut self) {
        self.is_checked &= self.is_older_copy();
    }

    /// What a peer is found to be after the catch-up does not count against it.
    pub fn note_sources(&mut self, all_vote: bool, are_sound: bool) {
        self.has_had_sound_sources = all_vote && (are_sound || self.has_had_sound_sources);
    }

    /// What others may be told. A crash cannot take the disk back behind it.
    pub fn own_position(&self, store: &Store) -> Option<DiskPosition> {
        let (Lineage { generation, running, .. }, durable) = (self.lineage(), store.journal_span().end);
        let run = running.filter(|_| self.is_lineage_durable(store))?;
        Some(DiskPosition { generation: *generation, run, journal: self.promised?.min(durable) })
    }

    /// A trusted replica has stored an entry or a vote. Nothing else moves the position, so an idle cluster stays idle.
    pub fn note_promise(&mut self, store: &Store, run: TrustId, now: Time) {
        if store.level() >= Level::THIRD {
            self.promised = Some(store.journal_issued());
            if self.lineage().running.is_none() {
                self.change_lineage(now).running = Some(run);
            }
        }
    }

    /// The node has drawn a new trust id, with its journal at this position. That is saved before the journal moves on.
    pub fn begin_run(&mut self, journal: u64, now: Time) {
        if self.lineage().running.is_some() {
            self.change_lineage(now).end_run(journal);
        }
        (self.promised, self.awaits_peers_until) = (None, None);
    }

    /// Takes a position that a peer or a manager has kept. Returns whether this disk lacks it.
    fn check(&mut self, position: DiskPosition, store: &Store, now: Time) -> bool {
        let lacks =
            position.generation < MAX_COUNTER && self.lineage().lacks(position, store.journal_span().end);
        if lacks {
            self.start_generation(
                Lineage { is_older_copy: true, ..Lineage::after(position.generation) },
                now,
            );
        }
        lacks
    }

    pub fn note_caught_up(&mut self, now: Time) {
        self.change_lineage(now).is_older_copy = false;
        self.has_caught_up = true;
    }

    /// Takes the operator's word for this run, of this revision. False if the disk is known to be what the word denies.
    ///
    /// The word settles the disk's past. A peer that returns with evidence against it finds a chunk that has gone on.
    pub fn take_word(&mut self, word: OperatorsWord, revision: u64, now: Time) -> bool {
        match word {
            OperatorsWord::Trust(_) if self.is_older_copy() => return false,
            OperatorsWord::Trust(_) | OperatorsWord::AcceptLoss(_) if self.trusted_at != Some(revision) => {
                self.trusted_at = Some(revision);
                self.start_generation(Lineage::after(self.lineage().generation), now);
            }
            _ => {}
        }
        true
    }

    fn start_generation(&mut self, lineage: Lineage, now: Time) {
        (*self.change_lineage(now), self.promised, self.has_had_sound_sources) = (lineage, None, false);
    }

    /// A peer sends its position only once it has checked the one that is kept here.
    pub fn keep(&mut self, node: NodeId, disk: DiskId, position: DiskPosition, now: Time) {
        if self.positions.of(node, disk).is_none_or(|kept| position.follows(kept)) {
            self.positions.set(node, disk, position);
            self.save_by.get_or_insert(now + STORE_AFTER);
        }
    }

    fn kept(&self, node: NodeId, disk: DiskId) -> Option<DiskPosition> {
        self.positions.of(node, disk)
    }

    /// A peer has fallen silent, so its position is its last. Or this node is about to stop.
    pub fn hurry_save(&mut self, now: Time) {
        self.save_by = self.save_by.map(|_| now);
    }

    /// What to store now, if anything. The caller's next change to the store must be that save.
    pub fn take_due(
        &mut self,
        store: &Store,
        is_peer: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Option<Positions> {
        self.save_by.take_if(|due| *due <= now && store.level() >= Level::THIRD)?;
        // An election would wait for that write as well as its own. Until then the positions are shown from memory.
        if self.lineage_saved_at.is_some() && disk_wait(store, now) >= STORE_AFTER {
            self.save_by = Some(now + STORE_AFTER);
            return None;
        }
        self.positions.peers.retain(|it| is_peer(it.0));
        self.lineage_saved_at.get_or_insert(store.journal_issued() + 1);
        Some(self.positions.to_store(store.level()))
    }

    pub fn deadline(&self, store: &Store, now: Time) -> Option<Time> {
        let waits = [self.awaits_manager_until, self.awaits_peers_until].into_iter().flatten();
        waits.filter(|&until| until > now).chain(self.save_by).min().filter(|_| store.level() >= Level::THIRD)
    }
}

impl NodeContext {
    /// Compares this disk with a position that someone has kept. An older copy's replicas stop, and reopen as untrusted.
    pub fn check_position(&mut self, position: DiskPosition) {
        if !planted!(self.config.group, IgnorePositions)
            && self.positions.check(position, &self.store, self.now)
        {
            tracing::warn!(
                "this disk lacks what it had stored before, so it is an older copy or is damaged; it will catch up \
                 before it votes"
            );
            self.peers.continuity.isolate();
        }
    }

    /// Goes ahead of a pong. A copy that is superseded would reopen under a new trust id, and supersede the other in turn.
    pub fn show_positions(
        &self,
        net: &mut dyn Transport,
        conn: Conn,
        (node, disk): (NodeId, DiskId),
        recognition: Recognition,
    ) {
        let (yours, is_older_copy) = (self.positions.kept(node, disk), self.positions.is_older_copy());
        let may_be_a_copy = self.positions.has_run_before && self.store.level() >= Level::THIRD;
        if (yours.is_some() || is_older_copy || may_be_a_copy) && recognition != Recognition::Superseded {
            let lineage = self.positions.lineage().clone();
            let own = Box::new(RunningDisk { disk: self.disk, run: self.trust, lineage });
            parvol_wire::send(net, conn, &PeerMessage::KeptPosition { yours, is_older_copy, own });
            let doubt = self.positions.doubt();
            if doubt != Doubt::None && self.store.level() >= Level::FOURTH {
                parvol_wire::send(net, conn, &PeerMessage::Doubt(doubt));
            }
        }
    }

    /// Whether a client knows that this node, or a peer that answers, runs on an older copy. That may be made up, so it
    /// changes nothing, and only that client is refused.
    pub fn lacks_position(&self, known: &KnownDisk) -> bool {
        let lacks = |(disk, position)| match self.peers.table.running_disk(known.node) {
            Some(peers) => peers.lacks((disk, position)),
            None => {
                disk == self.disk && self.positions.lineage().lacks(position, self.store.journal_span().end)
            }
        };
        known.position.is_some_and(lacks) && !planted!(self.config.group, IgnorePositions)
    }

    /// The runs that a reader has not asked a manager about, if there are enough to have been the only holders of a write.
    /// A single older copy catches up, or counts only on a word that comes by way of a manager.
    pub fn runs_unknown_to_reader(&self, disks: &[KnownDisk]) -> Option<Vec<(NodeId, TrustId)>> {
        let new_run = |known: &KnownDisk| {
            let peers = self.peers.table.running_disk(known.node).map(|it| it.run);
            let run = if known.node == self.config.id { self.trust } else { peers? };
            (known.run != Some(run)).then_some((known.node, run))
        };
        Some(Vec::from_iter(disks.iter().filter_map(new_run))).filter(|runs| runs.len() > REPLICAS / 2)
    }

    pub fn note_node_spec(&mut self, position: Option<DiskPosition>) {
        (self.positions.awaits_manager_until, self.positions.is_checked) = (None, true);
        position.into_iter().for_each(|it| self.check_position(it));
    }

    /// Whether an isolated node reaches a peer, and all else in reach has had its chance to show that the disk is old.
    pub fn may_rejoin(&mut self) -> bool {
        let (keeper, now) = (&mut self.positions, self.now);
        let peers_until = keeper.awaits_peers_until.unwrap_or(now + self.config.peer_timeout);
        keeper.awaits_peers_until = self.peers.continuity.can_rejoin().then_some(peers_until);
        let has_heard = keeper.awaits_manager_until.is_none_or(|until| until <= now)
            && (peers_until <= now || self.peers.table.has_tried_all());
        keeper.awaits_peers_until.is_some() && (has_heard || self.store.level() < Level::THIRD)
    }

    /// Whether the replica may have forgotten something that it promised, for all that a vouch or a plain trust says.
    pub fn is_known_to_be_old(&self, group: &Group) -> bool {
        self.positions.is_older_copy() && group.is_untrusted()
    }

    /// Whether nothing speaks against the disks that the replica catches up from.
    pub fn has_sound_sources(&self, group: &Group) -> bool {
        group.latest_members().voters.iter().all(|voter| self.peers.table.doubt(voter.node) == Doubt::None)
    }

    /// Whether two voters may have been the only holders of a write, although one of them may vote again.
    pub fn has_two_older_copies(&self, group: &Group) -> bool {
        let doubt =
            |node| if node == self.config.id { self.positions.doubt() } else { self.peers.table.doubt(node) };
        let voters = group.latest_members().voters.iter();
        voters.filter(|voter| doubt(voter.node) == Doubt::Older).count() > REPLICAS / 2
    }

    /// Whether it and another voter may have been the only holders of a write. The votes of all would then lose that.
    pub fn is_one_of_two_older_copies(&self, group: &Group) -> bool {
        let voters = || group.latest_members().voters.iter();
        self.positions.doubt() == Doubt::Older && self.has_two_older_copies(group)
            || self.is_known_to_be_old(group)
                && voters().any(|voter| self.peers.table.may_be_older_copy(voter.node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2683.
    #[test]
    fn a_peers_disk_is_not_forgotten_when_it_has_run_on_another() {
        let (peer, mut positions) = (NodeId(2), Positions::default());
        let at = |journal| DiskPosition { generation: 0, run: TrustId(1), journal };
        for (disk, journal) in [(1, 500), (2, 7), (2, 8)] {
            positions.set(peer, DiskId(disk), at(journal));
        }
        let stored_at = |level| [1, 2].map(|disk| positions.to_store(level).of(peer, DiskId(disk)));
        assert_eq!(stored_at(Level::FOURTH), [Some(at(500)), Some(at(8))]);
        assert_eq!(stored_at(Level::THIRD), [None, Some(at(8))]);

        (3..100).for_each(|disk| positions.set(peer, DiskId(disk), at(1)));
        assert_eq!(positions.peers.len(), DISKS_PER_NODE);
    }
}
