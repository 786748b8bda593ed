//! Owners that vouch for replicas, and the manager that confirms their epochs and the targets.
//!
//! Like a request, a vouch that was once made may reach any replica at any later time.

use std::collections::BTreeMap;

use parvol_consensus::{Asked, ChunkStatus, Expected, Identity, Receipts, Vouch};
use parvol_types::control::Target;
use parvol_types::request::{Outcome, RequestError};
use parvol_types::vouch::{MAX_EARLIER_TARGETS, terms_of};
use parvol_types::watermark::Watermark;
use parvol_types::witness::{Announcement, OwnerEcho};
use parvol_types::{Epoch, Term};

use super::{HostId, Step, World};
use crate::disk::Block;
use crate::shared::Shared;
use crate::{Sight, Violation};

/// What one owner knows of one chunk.
#[derive(Clone, Debug, Default, Hash)]
struct Knowledge {
    receipts: Receipts,
    /// The session with the manager in which the chunk last gave its status.
    armed_in: Option<u64>,
    identities: BTreeMap<HostId, Identity>,
    /// The highest term of the replicas that it has vouched for.
    highest_named: Term,
    is_fenced: bool,
    /// Whether the chunk has answered its own fence.
    has_fenced: bool,
}

/// What the manager tells owners.
#[derive(Clone, Debug, Hash)]
struct Metadata {
    owner: Epoch,
    /// Present if they may be older than those that the groups were given.
    targets: Option<Vec<Target>>,
    /// The term of each chunk's last vouch.
    floors: [Term; 2],
    watermarks: [Option<Box<Watermark>>; 2],
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Vouching {
    knowledge: BTreeMap<(Epoch, usize), Knowledge>,
    /// What they knew when their machine was imaged.
    imaged: BTreeMap<(Epoch, usize), Knowledge>,
    /// Each with its chunk.
    pub vouches: Vec<(usize, Vouch)>,
    /// For each chunk, the term of the last vouch that was made while a host had forgotten something.
    after_rollback: BTreeMap<usize, Term>,
    /// What each host of such a chunk last showed before it joined that term.
    blocks_before_joining: BTreeMap<HostId, Vec<Block>>,
    metadata: Metadata,
    backup: Option<Metadata>,
    /// The targets that each chunk had before its present one. Only the manager's memory holds them.
    earlier_targets: [Vec<Target>; 2],
    /// Numbers the owners' sessions with the manager. A restore ends them all.
    pub session: u64,
}

impl Vouching {
    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    fn of(&mut self, epoch: Epoch, chunk: usize) -> &mut Knowledge {
        self.knowledge.entry((epoch, chunk)).or_default()
    }
}

impl World {
    /// From now on every start makes an untrusted replica, and owners may vouch. Until then [`Step::Start`] includes the
    /// operator's trust in a disk that is current.
    pub fn distrust_every_start(&mut self) {
        self.vouching = Some(Shared::new(Vouching {
            knowledge: BTreeMap::new(),
            imaged: BTreeMap::new(),
            vouches: Vec::new(),
            after_rollback: BTreeMap::new(),
            blocks_before_joining: BTreeMap::new(),
            metadata: Metadata {
                owner: self.owners.latest(),
                targets: None,
                floors: Default::default(),
                watermarks: Default::default(),
            },
            backup: None,
            earlier_targets: Default::default(),
            session: 0,
        }));
    }

    /// Every vouch so far, with its chunk.
    pub fn vouches(&self) -> &[(usize, Vouch)] {
        self.vouching.as_ref().map_or(&[], |vouching| &vouching.vouches)
    }

    pub(super) fn take_vouching_step(&mut self, step: Step) -> Result<(), Violation> {
        let identity = if let Step::Identify(_, at) = step { self.identity(at) } else { None };
        let Some(vouching) = &mut self.vouching else { return Ok(()) };
        match step {
            Step::TellFloor(at) => {
                let floor = self.stored_floor(self.hosts[at].chunk);
                return self.on_process(at, |process| process.group.raise_term(floor));
            }
            Step::Identify(epoch, at) => {
                vouching.of(epoch, self.hosts[at].chunk).identities.extend(identity.map(|it| (at, it)));
            }
            Step::AskManager(epoch, chunk) => self.ask_manager(epoch, chunk),
            Step::HandOver(epoch) if self.owners.is_attached(epoch) => {
                for chunk in 0..self.setup.chunks {
                    let acked = vouching.of(epoch, chunk).receipts.expected().acked;
                    let (handed, stored) = (
                        Watermark { epoch, acked, voter_serial: 0 },
                        &mut vouching.metadata.watermarks[chunk],
                    );
                    if stored.as_ref().is_none_or(|stored| handed.reaches(stored)) {
                        *stored = Some(Box::new(handed));
                    }
                }
            }
            Step::HandOver(_) => {}
            Step::Vouch(n, at) => {
                let vouch = vouching.vouches[n].1.clone();
                return self.on_process(at, |process| process.group.vouch(vouch).expect("it is well formed"));
            }
            Step::BackUpMetadata => {
                let targets = vouching.metadata.targets.clone().or_else(|| Some(self.targets.to_vec()));
                vouching.backup = Some(Metadata { targets, ..vouching.metadata.clone() });
            }
            Step::RestoreMetadata => {
                if let Some(backup) = vouching.backup.take() {
                    (vouching.metadata, vouching.session) = (backup, vouching.session + 1);
                    vouching.earlier_targets = Default::default();
                }
            }
            _ => unreachable!("{step:?} has nothing to do with vouching"),
        }
        Ok(())
    }

    fn ask_manager(&mut self, epoch: Epoch, chunk: usize) {
        let may_vouch = self.may_vouch(epoch, chunk);
        let Some(vouching) = &mut self.vouching else { return };
        let target = vouching.metadata.targets.as_ref().unwrap_or(&self.targets)[chunk].clone();
        let earlier = vouching.earlier_targets[chunk].clone();
        let knowledge = vouching.of(epoch, chunk);
        let identities: Vec<_> = std::mem::take(&mut knowledge.identities).into_values().collect();
        if may_vouch && let Some(vouch) = knowledge.receipts.vouch(epoch, &identities, &target, &earlier) {
            knowledge.highest_named =
                identities.iter().map(|it| it.term).fold(knowledge.highest_named, Term::max);
            let term = vouch.term;
            vouching.vouches.push((chunk, vouch));
            if !planted!(self.setup, VouchWithoutJump) && vouching.metadata.owner == epoch {
                vouching.metadata.floors[chunk] = term.max(vouching.metadata.floors[chunk]);
            }
            // An applied slot may now change, as long as no owner can tell.
            if self.hosts.iter().any(|host| host.chunk == chunk && host.forgetful) {
                self.setup.black_box = true;
                vouching.after_rollback.insert(chunk, term);
                let hosts = self.hosts.iter().enumerate().filter(|(_, host)| host.chunk == chunk);
                vouching
                    .blocks_before_joining
                    .extend(hosts.map(|(at, host)| (at, host.disk.live.blocks.to_vec())));
            }
        }
    }

    /// Whether the manager would confirm the owner's epoch, in a session in which the chunk has given its status.
    pub(crate) fn may_vouch(&self, epoch: Epoch, chunk: usize) -> bool {
        let Some(vouching) = &self.vouching else { return false };
        let Some(knowledge) = vouching.knowledge.get(&(epoch, chunk)) else { return false };
        !knowledge.is_fenced
            && (vouching.metadata.owner == epoch || planted!(self.setup, VouchWithoutEpoch))
            && (knowledge.armed_in == Some(vouching.session) || planted!(self.setup, VouchUnarmed))
    }

    /// Whether a rollback may yet cost this host its data, because it has joined no term history since the vouch.
    pub(super) fn may_have_diverged(&self, at: HostId) -> bool {
        let host = &self.hosts[at];
        let vouched = self.vouching.as_ref().and_then(|vouching| vouching.after_rollback.get(&host.chunk));
        vouched.is_some_and(|&term| host.disk.durable.state.term_history.term() < term)
    }

    /// Notes the blocks of a host that has yet to join the term of a vouch after a rollback.
    pub(super) fn note_blocks_before_joining(&mut self, at: HostId) {
        let (host, image) = (&self.hosts[at], &self.hosts[at].disk.live);
        if let Some(vouching) = &mut self.vouching
            && vouching
                .after_rollback
                .get(&host.chunk)
                .is_some_and(|&term| image.state.term_history.term() < term)
        {
            vouching.blocks_before_joining.insert(at, image.blocks.to_vec());
        }
    }

    /// Whether a sector of this host is as it was before the host joined such a term.
    pub(super) fn is_unchanged_since_joining(&self, at: HostId, sector: usize) -> bool {
        let before = self.vouching.as_ref().and_then(|vouching| vouching.blocks_before_joining.get(&at));
        before.is_some_and(|blocks| blocks[sector] == self.hosts[at].disk.live.blocks[sector])
    }

    /// The manager has issued an epoch, perhaps from metadata that was restored.
    pub(super) fn name_owner(&mut self, epoch: Epoch, was_restored: bool) {
        if let Some(vouching) = &mut self.vouching {
            vouching.metadata.owner = epoch;
            vouching.session += u64::from(was_restored);
            for chunk in 0..self.setup.chunks {
                // Metadata that has forgotten an owner has forgotten its vouches.
                let floor = &mut vouching.metadata.floors[chunk];
                if was_restored && *floor >= terms_of(epoch).start
                    || planted!(self.setup, TakeOverWithoutFloor)
                {
                    *floor = Term(0);
                }
                let knowledge = Knowledge { receipts: Receipts::new(*floor), ..Knowledge::default() };
                vouching.knowledge.entry((epoch, chunk)).or_insert(knowledge);
            }
        }
    }

    pub(super) fn stored_floor(&self, chunk: usize) -> Term {
        self.vouching.as_ref().map_or(Term(0), |vouching| vouching.metadata.floors[chunk])
    }

    /// The manager is about to replace this chunk's target.
    pub(super) fn remember_target(&mut self, chunk: usize) {
        if let Some(vouching) = &mut self.vouching {
            let earlier = &mut vouching.earlier_targets[chunk];
            earlier.push(self.targets[chunk].clone());
            earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_TARGETS));
        }
    }

    /// The manager learns the latest targets from the nodes.
    pub(super) fn recover_targets(&mut self) {
        self.vouching.iter_mut().for_each(|vouching| vouching.metadata.targets = None);
    }

    /// What an owner would send with a request now.
    pub(super) fn expected(&self, epoch: Epoch, chunk: usize) -> Expected {
        let knowledge = self.vouching.as_ref().and_then(|vouching| vouching.knowledge.get(&(epoch, chunk)));
        let watermark = self.stored_watermark(chunk).filter(|_| !self.owners.is_attached(epoch));
        Expected { watermark, ..knowledge.map(|knowledge| knowledge.receipts.expected()).unwrap_or_default() }
    }

    pub(super) fn stored_watermark(&self, chunk: usize) -> Option<Box<Watermark>> {
        self.vouching.as_ref().and_then(|vouching| vouching.metadata.watermarks[chunk].clone())
    }

    /// An owner's answer as a witness.
    pub(super) fn echo(
        &mut self,
        epoch: Epoch,
        chunk: usize,
        term: Term,
        it: &Announcement,
    ) -> Option<OwnerEcho> {
        let Knowledge { receipts, has_fenced, .. } = self.vouching.as_mut()?.of(epoch, chunk);
        // The volume was founded with the first epoch.
        receipts.echo((epoch, *has_fenced || epoch == Epoch::new(1)), term, it)
    }

    /// Records what the owners have heard and agreed to.
    pub fn image_owners(&mut self) {
        self.vouching.iter_mut().for_each(|vouching| vouching.imaged = vouching.knowledge.clone());
    }

    /// They forget what they have heard and agreed to since the image, but not which commands they have made.
    pub(super) fn resume_owners(&mut self) {
        let Some(vouching) = &mut self.vouching else { return };
        for (key, imaged) in std::mem::take(&mut vouching.imaged) {
            vouching.of(key.0, key.1).receipts = imaged.receipts;
        }
    }

    /// Whether an owner takes an answer of this term.
    pub(super) fn accepts(&mut self, epoch: Epoch, chunk: usize, term: Term) -> bool {
        let Some(vouching) = &mut self.vouching else { return true };
        let Knowledge { receipts, highest_named, .. } = vouching.of(epoch, chunk);
        let is_next_term = planted!(self.setup, VouchWithoutJump) && term > *highest_named;
        let stays = planted!(self.setup, OwnerStaysInOldTerm) && term >= receipts.vouched_term();
        let counts =
            receipts.accept(term) || stays || planted!(self.setup, VouchWithoutFloor) || is_next_term;
        self.sights.note(Sight::Vouched, counts && receipts.vouched_term() > Term(0));
        self.sights.note(Sight::BelowFloor, !counts);
        counts
    }

    /// What an owner makes of the answer to a request.
    pub(super) fn receive_answer(
        &mut self,
        (chunk, term): (usize, Term),
        asked: Asked,
        answer: Result<Outcome, RequestError>,
    ) -> Result<Outcome, RequestError> {
        let (Asked::Fence(epoch) | Asked::Command(epoch, _)) = asked;
        let is_below_floor = term < self.expected(epoch, chunk).floor;
        if answer.is_ok() && !self.accepts(epoch, chunk, term) {
            return Err(RequestError::Busy);
        }
        let Some(vouching) = &mut self.vouching else { return answer };
        if let (Asked::Fence(_), Ok(_), true) = (asked, answer, self.has_witnesses) {
            vouching.of(epoch, chunk).has_fenced = true;
        }
        match (asked, answer) {
            // A takeover returns only if the manager still names its epoch.
            (Asked::Fence(_), Ok(_)) if vouching.metadata.owner != epoch => return Err(RequestError::Busy),
            (Asked::Command(_, seq), Ok(_)) => vouching.of(epoch, chunk).receipts.acknowledge(seq),
            (_, Err(RequestError::Fenced { by, certain })) => {
                vouching.of(epoch, chunk).is_fenced = true;
                return Err(RequestError::Fenced { by, certain: certain && !is_below_floor });
            }
            _ => {}
        }
        answer
    }

    /// An owner has a chunk's status, which it asked for in this session with the manager.
    pub(super) fn arm(&mut self, epoch: Epoch, chunk: usize, session: u64, status: &ChunkStatus) {
        if let Some(vouching) = &mut self.vouching {
            let knowledge = vouching.of(epoch, chunk);
            knowledge.receipts.acknowledge_all(status);
            knowledge.armed_in = knowledge.armed_in.max(Some(session));
        }
    }
}
