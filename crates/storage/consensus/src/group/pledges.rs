//! Witnesses without their round trip (C8).
//!
//! An owner that knows the end of the leader's chain can tell which slot its next command will get, and agrees to that in
//! its request: a [`Pledge`]. If the command gets that slot, its entry has one witness, and leaves at once. Each follower
//! stores it only if it agrees too, which makes two. The leader writes its own copy at the first echo. So the rule of
//! `witnesses` holds as before: no disk has an entry to which two witnesses have not agreed.
//!
//! A pledge that is broken leaves the two voters as the only witnesses. So a leader invites pledges only while both are
//! in sync, and recalls that before it makes an entry of its own. If it has lost a voter and needs the owner all the same,
//! it gives way to a new term.

use parvol_types::request::Command;
use parvol_types::witness::{ChainEnd, Pledge, chain_after_command};
use parvol_types::{Index, ReplicaId};

use super::echoes::chain_after;
use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::{Body, CommitInfo, Entry, Links, Round, Stage};

/// What a leader has of its owner's pledges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pledges {
    /// Whether the owner's last word was that of a witness, and not of a stand-in.
    pub would_count: bool,
    /// The last slot that has gone to the command for which it was pledged.
    pub kept: Index,
    /// Through this slot, any one trusted follower makes the second witness.
    pub sendable: Index,
    pub invitation: Invitation,
}

/// Whether the owner may have pledged slots that the leader has yet to fill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Invitation {
    #[default]
    None,
    Open,
    /// The leader wants a slot for an entry of its own. Any announcement ends the pledges.
    Recalled {
        is_announced: bool,
        timeouts: u8,
    },
}

/// The owner may be gone. The first may come at once, since a busy leader's timer never stops.
const TIMEOUTS_OF_A_RECALL: u8 = 2;

impl Pledges {
    pub fn is_recalled(&self) -> bool {
        matches!(self.invitation, Invitation::Recalled { .. })
    }

    /// Whether an entry of the leader's own would break no pledge. If it might, the invitation is recalled.
    pub fn make_way(&mut self) -> bool {
        if self.invitation == Invitation::Open && self.kept > Index(0) {
            self.invitation = Invitation::Recalled { is_announced: false, timeouts: 0 };
        }
        !self.is_recalled()
    }

    /// Whether the owner must be sent an announcement for that reason alone.
    pub fn take_recall(&mut self) -> bool {
        let Invitation::Recalled { is_announced, .. } = &mut self.invitation else { return false };
        !std::mem::replace(is_announced, true)
    }

    pub fn count_timeout(&mut self) {
        if let Invitation::Recalled { timeouts, .. } = &mut self.invitation {
            *timeouts += 1;
            if *timeouts == TIMEOUTS_OF_A_RECALL {
                self.invitation = Invitation::None;
            }
        }
    }

    /// Lets the pledged entries go. Returns whether there were any.
    pub fn release(&mut self) -> bool {
        std::mem::replace(&mut self.sendable, self.kept) < self.kept
    }
}

impl Leader {
    /// The last slot whose entry may have left this replica.
    pub fn last_sendable(&self) -> Index {
        self.witnesses.as_ref().map_or(self.last, |it| it.agreed.slot.max(it.pledges.sendable))
    }

    /// The same for one follower, as far as it has room. Only a trusted voter can be the second witness.
    pub fn last_to_send(&self, peer: &Progress) -> Index {
        let is_witness = peer.counts() && self.members.has_voter(peer.id);
        peer.reserved.min(if is_witness { self.last_sendable() } else { self.last_witnessed() })
    }

    /// The message for such an entry.
    pub fn append(&self, entry: &Entry, commit_info: CommitInfo) -> Body {
        match self.witnesses.as_ref().filter(|it| it.agreed.slot < entry.id.index) {
            None => Body::Append(entry.clone(), commit_info),
            Some(witnesses) => {
                assert!(entry.id.index <= witnesses.pledges.sendable, "an entry leaves with a witness");
                let chain = witnesses.chain.through(entry.id.index).expect("it covers what lacks witnesses");
                Body::AppendPledged(entry.clone(), commit_info, Box::new(chain))
            }
        }
    }
}

impl Group {
    pub(super) fn last_sendable(&self) -> Index {
        match &self.role {
            Role::Leader(leader) => leader.last_sendable(),
            Role::Follower(_) | Role::Candidate(_) => Index(u64::MAX),
        }
    }

    /// Whether this replica and either follower are a majority, and only the owner's commands are likely to get slots.
    pub(super) fn wants_pledges(&self, links: &impl Links) -> bool {
        let Ok(leader) = self.serving_leader() else { return false };
        leader.witnesses.as_ref().is_some_and(|it| it.pledges.would_count && !it.pledges.is_recalled())
            && leader.epoch == self.chunk_state.epoch
            && leader.members.index == self.chunk_state.members.index
            && leader.members.has_voter(self.me)
            && leader.followers.len() == 2
            && leader.voters().filter(|peer| peer.is_in_sync(links, self.log.base)).count() == 2
            && !leader.was_short
    }

    /// Whether this command has overtaken one whose slot is pledged. To admit it now would break that pledge.
    pub fn is_out_of_turn(&self, command: &Command, pledge: Pledge) -> bool {
        let Ok(Leader { last, witnesses: Some(witnesses), .. }) = self.serving_leader() else { return false };
        let value = chain_after_command(witnesses.last_value(), command.seq, command.op, command.fingerprint);
        pledge.edge.0 > *last
            && pledge.edge != (last.next(), value)
            && !witnesses.is_waived
            && pledge.term == self.term
            && self.is_new(command)
    }

    pub(super) fn on_append_pledged(
        &mut self,
        from: ReplicaId,
        entry: Entry,
        commit_info: &CommitInfo,
        chain: &ChainEnd,
    ) {
        self.on_announce(from, chain, Round(0));
        let Role::Follower(follower) = &self.role else { return };
        // A later chain may have overtaken this one. Only this voter's word can have set the pledge aside, though.
        let has_agreed =
            follower.echoed.allows(chain) && is_on(chain, &entry) && self.holds_no_rival_of(chain)
                || planted!(self.settings, StoreAnyPledged);
        let is_witness = !self.untrusted || planted!(self.settings, StorePledgedUntrusted);
        if self.stage() == Stage::Joined && has_agreed && is_witness {
            self.on_append(from, entry, commit_info);
        } else if let Role::Follower(follower) = &mut self.role {
            // It may be a copy of an entry whose ack was lost.
            follower.owes_ack = true;
        }
    }

    /// Whether all that it holds past the chain's witnessed slot is on that chain.
    pub(super) fn holds_only(&self, chain: &ChainEnd) -> bool {
        let last = self.log.accepted.known.last();
        (last <= chain.witnessed || chain.at(last).is_some()) && self.holds_no_rival_of(chain)
    }

    /// The same for the slots that the chain covers.
    fn holds_no_rival_of(&self, chain: &ChainEnd) -> bool {
        let mut held = chain.edges().skip(1).filter(|edge| self.log.accepted.known.contains(edge.0));
        held.all(|(slot, _)| self.log.at(slot).is_some_and(|entry| is_on(chain, entry)))
    }
}

fn is_on(chain: &ChainEnd, entry: &Entry) -> bool {
    let before = entry.id.index.0.checked_sub(1).and_then(|slot| chain.at(Index(slot)));
    before.is_some_and(|before| chain.at(entry.id.index) == Some(chain_after(before, entry)))
}
