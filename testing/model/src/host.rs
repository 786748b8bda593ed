//! The least host that a group needs: it carries out effects, and does what their comments say.

mod copy;

use parvol_consensus::{
    Action, Admission, Asked, Body, ChunkStatus, Demand, Effect, Entry, Expected, Group, HardState, IndexSet,
    Links, Message, Recovered, RollCall, Room, Round, Settings,
};
use parvol_types::limits::{SECTOR_BYTES, space_for_entry};
use parvol_types::request::{Op, Outcome, RequestError};
use parvol_types::version::Level;
use parvol_types::vouch::era;
use parvol_types::watermark::{Objection, Watermark};
use parvol_types::witness::{Announcement, OwnerEcho};
use parvol_types::{EntryId, Epoch, Incarnation, Index, NodeId, Range, ReplicaId, Term};

use self::copy::{Incoming, Outgoing, Piece, Stream};
use crate::disk::{Block, Change, Completion, Disk, HEADROOM, Image, Record, span};
use crate::oracle::{Reading, WriteId};
use crate::owners::Request;
use crate::shared::Shared;
use crate::{Sight, Sights};

/// How long a roll call waits for a host that seems to be up.
pub(crate) const LOST_AFTER_TIMEOUTS: u64 = 8;

/// What one host sends another.
#[derive(Clone, Debug, Hash)]
#[allow(clippy::large_enum_variant, reason = "most packets are messages")]
pub enum Packet {
    /// A message, and the payload of its entry.
    Message(Message, WriteId),
    /// The numbered piece of a copy.
    Piece(Stream, usize, Piece),
    /// The receiver of a copy asks for this piece of what has changed after a slot, or for no more. The list is of the
    /// sectors that it has changed after that slot itself.
    Next(Stream, Option<(usize, Index, Vec<usize>)>),
    /// The receiver of a copy has no room for the last piece.
    NoRoom(Stream),
    /// An announcement of this term, on its way to the owner of this epoch.
    ToOwner(Epoch, Term, Announcement),
    /// The answer.
    FromOwner(OwnerEcho, Expected),
    /// Asks whether the owner is gone.
    ToManager(u64),
    /// It is.
    FromManager(u64, Box<Watermark>),
}

/// What a host believes of the way to another, rightly or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// It works.
    Up,
    /// Its backlog has no room.
    Full,
    /// The other seems dead.
    Down,
    /// The other answers, and seems unable to work.
    Stalled,
}

/// What a host believes of each node.
#[derive(Clone, Debug, Default, Hash)]
pub struct Beliefs {
    /// One bit for each.
    down: u64,
    stalled: u64,
    full: u64,
    /// For how many more payloads each has room. It is empty if no disk can fill.
    pub rooms: Vec<usize>,
    pub has_least_standby_room: bool,
    pub is_unconfirmed: bool,
    /// How many timeouts it has had. Absent where every peer notices a restore.
    pub clock: Option<u64>,
    /// How often it has been resumed without a peer noticing.
    pub lives: u64,
    /// One bit for each node that is gone for good. A probe finds that out, whatever else the host believes.
    pub gone: u64,
    pub loses_the_silent: bool,
    pub has_witnesses: bool,
    pub is_owner_beside_a_voter: bool,
    /// Whether it takes writes for pages, and whether one has come since its last timeout. Its echoes are then not late.
    pub has_pages: bool,
    pub awaits_echoes: bool,
    /// Whether the owners are connected, so that an objection stands.
    pub keeps_objections: bool,
    /// Each peer that the present poll has told of the old copies of a third node's disk, and that node.
    pub told_of_copies: Vec<(NodeId, NodeId)>,
    /// Each peer that has met a clone which this host has not, and the clone's node.
    pub know_later_copies: Vec<(NodeId, NodeId)>,
}

/// How many payloads this much reserved space stands for. A trim takes no space here.
pub fn payloads_in(bytes: u64) -> usize {
    (bytes / space_for_entry(SECTOR_BYTES)) as usize
}

impl Beliefs {
    pub fn reset(&mut self) {
        *self = Self {
            clock: self.clock,
            lives: self.lives,
            has_witnesses: self.has_witnesses,
            ..Self::default()
        };
    }

    pub fn set(&mut self, node: NodeId, link: Link) {
        self.down =
            self.down & !(1 << node.0) | u64::from(matches!(link, Link::Down | Link::Stalled)) << node.0;
        self.stalled = self.stalled & !(1 << node.0) | u64::from(link == Link::Stalled) << node.0;
        self.full = self.full & !(1 << node.0) | u64::from(link == Link::Full) << node.0;
    }
}

impl Links for Beliefs {
    fn is_confirmed(&self, _decision: u64) -> bool {
        !self.is_unconfirmed
    }

    fn is_wait_waived(&self, _peers: impl Iterator<Item = NodeId>) -> bool {
        !self.has_witnesses && self.clock.is_some()
    }

    fn can_await_echo(&mut self, node: NodeId) -> bool {
        self.awaits_echoes && self.is_up(node)
    }

    fn clock(&self) -> Option<u64> {
        self.clock
    }

    fn nonce(&self) -> u64 {
        self.lives
    }

    fn is_lost(&mut self, node: NodeId, call: RollCall) -> bool {
        !self.is_up(node)
            || self.gone >> node.0 & 1 == 1
            || self.loses_the_silent && self.clock >= Some(call.began + LOST_AFTER_TIMEOUTS)
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.down.checked_shr(node.0).is_some_and(|bits| bits & 1 == 0)
    }

    fn is_stalled(&self, node: NodeId) -> bool {
        self.stalled.checked_shr(node.0).is_some_and(|bits| bits & 1 == 1)
    }

    fn refuses_old_copies(&mut self, learner: NodeId, voter: NodeId) -> bool {
        self.told_of_copies.push((learner, voter));
        true
    }

    fn agrees_on_copies(&mut self, peer: NodeId, third: NodeId) -> bool {
        // The clone calls it, if it has not.
        let answers = self.is_up(peer) || self.is_stalled(peer);
        self.told_of_copies.extend(answers.then_some((peer, third)));
        answers && !self.know_later_copies.contains(&(peer, third))
    }

    fn is_drained(&self, node: NodeId) -> bool {
        self.full.checked_shr(node.0).is_none_or(|bits| bits & 1 == 0)
    }

    fn reserve(&mut self, node: NodeId, _payload_bytes: u64) -> bool {
        self.is_drained(node)
    }

    fn room(&mut self, node: NodeId, demand: Demand) -> Room {
        let kept = if matches!(demand, Demand::Write(_)) { HEADROOM } else { 0 };
        let fits = |&room: &usize| room >= kept + payloads_in(demand.bytes());
        if self.rooms.get(node.0 as usize).is_none_or(fits) { Room::Yes } else { Room::No }
    }

    fn has_standby_room(&mut self, node: NodeId, debt_bytes: u64, write_bytes: u64) -> bool {
        let (debt, write) = (payloads_in(debt_bytes), payloads_in(write_bytes));
        let Some(&room) = self.rooms.get(node.0 as usize) else { return true };
        match self.has_least_standby_room {
            true => debt == 0 || debt + write <= room.min(HEADROOM),
            false => debt == 0 || debt + write <= room || !self.is_up(node),
        }
    }

    fn is_standby_room_scarce(&self, _node: NodeId) -> bool {
        self.has_least_standby_room || !self.rooms.is_empty()
    }

    fn is_full(&self, node: NodeId) -> bool {
        self.rooms.get(node.0 as usize).is_some_and(|&room| room <= HEADROOM)
    }

    fn take_room(&mut self, node: NodeId, demand: Demand) {
        if let Some(room) = self.rooms.get_mut(node.0 as usize) {
            let payloads = payloads_in(demand.bytes());
            // Only short trims that already have a slot may take more than is left, and they take headroom.
            assert!(payloads <= *room || matches!(demand, Demand::Headroom(_)), "a write took absent room");
            *room = room.saturating_sub(payloads);
        }
    }
}

/// What the rest of the world learns from a host.
#[derive(Debug)]
pub enum Event {
    Send(ReplicaId, Packet),
    AskOwner(Term, Announcement),
    AskManager(u64),
    /// These two come only where replicas need witnesses.
    Wrote(Entry),
    Saved,
    Answer(Term, Asked, Result<Outcome, RequestError>),
    Read(Term, Reading, Vec<WriteId>),
    /// The answer to a check that was sent in this session with the manager.
    Checked(Term, Reading, u64, ChunkStatus),
    Elected(Term),
    /// A slot was applied, as this entry or as a no-op.
    Applied(Index, Option<EntryId>),
    /// A serving leader put the first write over the second, which was issued later.
    Reordered(WriteId, WriteId),
    /// An effect named an entry that the host had never been given, or had been told to forget.
    Missing(EntryId),
}

#[derive(Default)]
pub struct Outbox {
    pub events: Vec<Event>,
    pub sights: Sights,
}

#[derive(Clone, Debug, Hash)]
struct PendingRead {
    reading: Reading,
    range: Range,
    round: Round,
    term: Term,
    /// For a check: the owner's session with the manager, and the answer.
    status: Option<(u64, ChunkStatus)>,
    found: Option<Vec<WriteId>>,
}

/// All that a crash takes away.
#[derive(Clone, Debug, Hash)]
pub struct Process {
    pub group: Group,
    pub links: Beliefs,
    pub waiting: Vec<Asked>,
    /// The payloads that have come since the last poll.
    arrived: Vec<(EntryId, WriteId)>,
    reads: Vec<PendingRead>,
    /// What the effects since the last poll have shown.
    confirmed: Option<Round>,
    /// Readers' reads that have yet to take their blocks.
    unwitnessed_reads: Vec<(Round, Reading, Range)>,
    /// The last round of theirs that has its witnesses.
    agreed: Round,
    /// What it has asked the manager since its last timeout.
    pub question: Option<u64>,
    objection: Objection,
    damaged: Vec<EntryId>,
    outgoing: Vec<Outgoing>,
    incoming: Option<Incoming>,
}

#[derive(Clone, Debug, Hash)]
pub struct Host {
    pub id: ReplicaId,
    pub chunk: usize,
    pub disk: Disk,
    pub process: Option<Process>,
    pub starts: u64,
    /// Whether its peers have yet to notice that it restarted.
    pub unannounced: bool,
    pub backup: Option<Shared<Image>>,
    /// Its disk and its memory at one instant.
    pub snapshot: Option<Shared<(Disk, Process)>>,
    /// Whether it was set back with its memory and has yet to reopen its replica. Owners reach it, and no peer does.
    pub is_unproved: bool,
    /// The same, whether or not its peers have noticed.
    pub is_set_back: bool,
    /// The entries in its snapshot, while it is unproved. No peer confirms a later one, so that is never written.
    pub made_before_setback: Option<Vec<EntryId>>,
    /// Whether it was rolled back and is not yet readmitted.
    pub forgetful: bool,
    /// Whether a rollback took blocks that its image, of a log-only replica, lacks, and no copy has finished
    /// since. Readmission it does not bring them back.
    pub lost_its_blocks: bool,
    /// The synced entries that it has lost to a rollback or to damage, and the slot through which it had blocks.
    pub forgotten: Vec<EntryId>,
    pub forgotten_through: Index,
    /// The host whose place it was made to take.
    pub successor_to: Option<ReplicaId>,
    pub retired: bool,
}

impl Host {
    pub fn new(
        id: ReplicaId,
        chunk: usize,
        state: HardState,
        settings: Settings,
        capacity: Option<usize>,
    ) -> Self {
        let blocks = vec![Block::default(); span(Range::new(0, settings.chunk_bytes)).len()];
        let image = Image { state: Shared::new(state), records: Default::default(), blocks };
        Self {
            id,
            chunk,
            disk: Disk::holding(Shared::new(image), capacity),
            process: None,
            starts: 0,
            unannounced: false,
            backup: None,
            snapshot: None,
            is_unproved: false,
            is_set_back: false,
            made_before_setback: None,
            forgetful: false,
            lost_its_blocks: false,
            forgotten: Vec::new(),
            forgotten_through: Index(0),
            successor_to: None,
            retired: false,
        }
    }

    pub fn group(&self) -> Option<&Group> {
        self.process.as_ref().map(|process| &process.group)
    }

    pub fn crash(&mut self, out: &mut Outbox) {
        out.sights.note(Sight::LostInCrash, self.disk.awaited().next().is_some());
        let mut image = self.disk.survivors();
        if let Some(written) = self.made_before_setback.take() {
            image.records.retain(|id, _| written.contains(id));
        }
        self.disk = Disk::holding(image, self.disk.capacity);
        (self.process, self.is_unproved, self.is_set_back) = (None, false, false);
    }

    /// Puts the backup in the place of a stopped host's disk.
    pub fn restore(&mut self, out: &mut Outbox) {
        let Some(mut backup) = self.backup.take() else { return };
        backup.state.untrusted = true;
        self.note_loss(&backup, out);
        self.disk = Disk::holding(backup, self.disk.capacity);
    }

    /// Makes it a copy of its disk, which has yet to start.
    pub fn become_clone(&mut self, out: &mut Outbox) {
        self.crash(out);
        self.forgetful = true;
        self.disk.durable.state.untrusted = true;
    }

    /// Puts the snapshot in the place of a stopped host.
    pub fn resume(&mut self, out: &mut Outbox) {
        let Some(snapshot) = self.snapshot.take() else { return };
        let (disk, process) = (*snapshot).clone();
        self.note_loss(&disk.durable, out);
        self.made_before_setback = Some(disk.durable_or_queued().collect());
        out.sights.note(Sight::Resumed, true);
        (self.disk, self.process, self.is_unproved, self.is_set_back) = (disk, Some(process), true, true);
    }

    /// Whether it has all that it has ever synced, or has made up for it.
    pub fn is_whole(&self) -> bool {
        !self.forgetful
            && !self.lost_its_blocks
            && self.disk.durable.records.values().all(|record| !record.damaged)
    }

    fn note_loss(&mut self, backup: &Image, out: &mut Outbox) {
        let before = self.forgotten.len();
        let lost = &self.disk.durable;
        let is_lost =
            |id: &&EntryId| !backup.records.contains_key(id) || lost.keeps(**id) && !backup.keeps(**id);
        self.forgotten.extend(lost.records.keys().filter(is_lost));
        self.forgotten_through = self.forgotten_through.max(lost.complete_through());
        out.sights.note(Sight::Forgot, self.forgotten.len() > before);
        self.lost_its_blocks =
            backup.state.log_only_after.is_some_and(|after| after < self.forgotten_through);
        self.forgetful = true;
    }

    pub fn rot(&mut self, id: EntryId) {
        self.disk.damage(id);
        self.forgotten.push(id);
    }

    pub fn start(&mut self, settings: Settings, untrusted: bool) {
        let mut image = self.disk.survivors();
        image.state.untrusted |= untrusted;
        let found = image.records.values();
        let found = found.map(|record| Recovered {
            entry: record.entry.clone(),
            damaged: record.damaged,
            is_applied: record.is_applied,
        });
        let incarnation = Incarnation(self.starts << 32);
        let mut group = Group::open(settings, self.id, incarnation, (*image.state).clone(), found.collect());
        group.note_highest_stamp(image.blocks.iter().map(|block| block.stamp).max().unwrap_or_default());
        self.process = Some(Process {
            group,
            links: Beliefs::default(),
            waiting: Vec::new(),
            arrived: Vec::new(),
            reads: Vec::new(),
            confirmed: None,
            unwitnessed_reads: Vec::new(),
            agreed: Round(0),
            question: None,
            objection: Objection::default(),
            damaged: Vec::new(),
            outgoing: Vec::new(),
            incoming: None,
        });
        self.disk = Disk::holding(image, self.disk.capacity);
        self.unannounced = self.starts > 0;
        self.starts += 1;
    }

    pub fn receive(&mut self, from: ReplicaId, packet: Packet, out: &mut Outbox) {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_unproved) else { return };
        match packet {
            Packet::Message(message, payload)
                if message.entry().is_some_and(|entry| entry.payload_bytes() > 0)
                    && !self.disk.has_room_for(payload, 0) => {}
            Packet::Message(message, payload) => {
                // Two branches have different payloads under one id.
                let id = message.entry().map(|entry| entry.id);
                if process.arrived.iter().any(|&(other, its)| Some(other) == id && its != payload) {
                    process.carry_out_effects(&mut self.disk, out);
                }
                process.arrived.extend(id.map(|id| (id, payload)));
                let was_untrusted = process.group.is_untrusted();
                let (is_reset, before) = (matches!(message.body, Body::Reset(_)), process.group.identity());
                if process.links.has_pages && matches!(message.body, Body::Announce(..) | Body::Echo(_)) {
                    out.sights.note(Sight::PollSaved, process.saves_a_poll(from, message.clone()));
                }
                process.group.handle_message(from, message, &process.links);
                out.sights.note(Sight::Readmitted, was_untrusted && !process.group.is_untrusted());
                if is_reset && process.group.identity().incarnation != before.incarnation {
                    out.sights.note(Sight::Reset, true);
                    (self.forgetful, self.lost_its_blocks) = (true, true);
                }
            }
            Packet::FromOwner(echo, expected) => {
                out.sights.note(Sight::OwnerEchoed, true);
                process.note_objection(echo.epoch, &expected);
                let watermark = process.watermark_for(Some(echo.epoch), expected.watermark.as_deref());
                let expected = Expected { watermark: watermark.map(Box::new), ..expected };
                process.group.on_owner_echo(&echo, &expected, process.links.is_owner_beside_a_voter)
            }
            Packet::FromManager(question, watermark) => {
                let watermark = process.watermark_for(None, Some(&watermark)).expect("one is carried");
                process.group.on_owner_gone(question, &watermark)
            }
            Packet::ToOwner(..) | Packet::ToManager(_) => {}
            Packet::Piece(stream, n, piece) => process.on_piece(&mut self.disk, from, stream, n, piece, out),
            Packet::Next(stream, n) => process.on_next(&self.disk, from, stream, n, out),
            Packet::NoRoom(stream) => process.pause_resyncs(Some((from, stream))),
        }
    }

    pub fn report(&mut self, n: usize, out: &mut Outbox) {
        let (completion, Some(process)) = (self.disk.unreported.remove(n), &mut self.process) else { return };
        match completion {
            Completion::Appended(id) => {
                let term = process.group.term();
                out.sights.note(Sight::LateCompletion, id.term < term && process.group.leader().is_some());
                process.group.handle_appended(id);
            }
            Completion::Saved => process.group.handle_saved(),
        }
    }

    /// Takes a request. The answer, now or later, reaches the owner only if it is `heard`.
    pub fn submit(&mut self, request: &Request, expected: &Expected, heard: bool, out: &mut Outbox) {
        let Some(process) = &mut self.process else { return };
        process.note_objection(request.epoch, expected);
        let carried = expected.watermark.as_deref();
        let raised =
            process.watermark_for(Some(request.epoch), carried).filter(|_| request.command.is_none());
        if process.group.is_short_of(raised.as_ref().or(carried)) {
            return;
        }
        let admission =
            process.group.check_owner(request.epoch, expected).and_then(|()| match &request.command {
                Some(command) => process.group.submit(command, &mut process.links),
                None => process.group.fence(request.epoch, &mut process.links),
            });
        let term = process.group.term();
        let (asked, repeated) = (request.asked(), matches!(admission, Ok(Admission::Answered(_))));
        out.sights.note(Sight::Duplicate, repeated && request.command.is_some());
        let is_short = process.links.rooms.iter().any(|&room| room <= HEADROOM);
        out.sights.note(
            Sight::NoRoom,
            is_short && matches!(admission, Err(RequestError::Busy | RequestError::Full)),
        );
        if let Ok(Admission::Appended(id)) = admission {
            process.arrived.push((id, request.write));
            process.links.awaits_echoes = process.links.has_pages && request.command.is_some();
        }
        match admission {
            _ if !heard => {}
            Ok(Admission::Answered(outcome)) => out.events.push(Event::Answer(term, asked, Ok(outcome))),
            Ok(_) => {
                if let Err(at) = process.waiting.binary_search(&asked) {
                    process.waiting.insert(at, asked);
                }
            }
            Err(refusal) => out.events.push(Event::Answer(term, asked, Err(refusal))),
        }
    }

    /// With the owner's `session` with the manager, it is a check, whose answer is the chunk's status.
    pub fn read(&mut self, reading: Reading, range: Range, expected: &Expected, session: Option<u64>) {
        self.process.iter_mut().for_each(|process| process.note_objection(reading.epoch, expected));
        if let Some(process) = &mut self.process
            && process.group.check_owner(reading.epoch, expected).is_ok()
            && !(process.links.is_owner_beside_a_voter && process.group.is_undecided(reading.epoch, range))
            && let Ok(round) = process.group.read(reading.epoch, range)
        {
            let (term, status) =
                (process.group.term(), session.map(|session| (session, process.group.status())));
            if process.links.is_owner_beside_a_voter {
                process.group.start_full_round().expect("it serves");
            }
            process.reads.push(PendingRead { reading, range, round, term, status, found: None });
        }
    }

    /// A read that has passed an intent needs the next chunk's word, which `readers` models.
    pub fn read_live(&mut self, reading: Reading, range: Range) {
        let Some(process) = &mut self.process else { return };
        if process.group.is_short_of(process.watermark_for(None, None).as_ref()) {
            return;
        }
        if !process.links.has_witnesses {
            process.start_live_read(reading, range, None);
        } else if let Ok(round) = process.group.watch_round() {
            process.unwitnessed_reads.push((round, reading, range));
        }
    }

    pub fn poll(&mut self, out: &mut Outbox) {
        let (is_untrusted, is_log_only) =
            self.group().map_or((true, false), |it| (it.is_untrusted(), it.is_log_only()));
        // A vouch lets it give up blocks that it does not know it had.
        self.lost_its_blocks |=
            self.forgetful && is_log_only && self.group().is_some_and(|it| era(it.term()) > 0);
        self.forgetful &= self.disk.durable.state.untrusted || is_untrusted || self.is_set_back;
        self.lost_its_blocks &= self.disk.durable.state.log_only_after.is_some() || is_log_only;
        if let Some(process) = &mut self.process {
            while process.poll(&mut self.disk, out) {}
            if self.disk.room() <= HEADROOM && process.group.can_compact() {
                process.group.make_room(&process.links);
                while process.poll(&mut self.disk, out) {}
            }
            process.cut_resyncs_short(out);
        }
    }
}

impl Process {
    fn note_objection(&mut self, epoch: Epoch, expected: &Expected) {
        let state = self.group.chunk_state();
        if self.links.keeps_objections {
            self.objection.note((epoch, &expected.acked), (state.epoch, &state.done), |_| true);
        }
    }

    /// Whether a node would not poll its group for this announcement or echo. A poll must then have nothing to do.
    fn saves_a_poll(&self, from: ReplicaId, message: Message) -> bool {
        let (mut group, mut links, mut effects) = (self.group.clone(), self.links.clone(), Vec::new());
        // The first may find the witnesses to a change of members, whose write brings a second.
        (0..2).for_each(|_| group.poll(&mut links, &mut effects));
        let mut unaware = group.clone();
        group.handle_message(from, message, &links);
        if (group.term(), group.leader()) != (unaware.term(), unaware.leader()) || group.has_echoes_to_count()
        {
            return false;
        }
        group.take_effects(&mut effects);
        let [with, without] = [&mut group, &mut unaware].map(|group| {
            let (timer, mut effects) = (group.timer(&links), Vec::new());
            group.poll(&mut links.clone(), &mut effects);
            (effects, timer)
        });
        assert_eq!(with, without, "a poll that a node saves has something to conclude");
        true
    }

    /// The `carried` watermark, with the objection of any owner but the `sender`.
    fn watermark_for(&self, sender: Option<Epoch>, carried: Option<&Watermark>) -> Option<Watermark> {
        self.objection.raise(sender, carried, |_| self.links.keeps_objections).or_else(|| carried.cloned())
    }

    /// Whether it has nothing under way.
    pub fn is_idle(&self) -> bool {
        self.group.timer(&self.links).is_none()
            && self.waiting.is_empty()
            && self.reads.is_empty()
            && !self.is_resyncing()
    }

    /// Returns whether it found damage, and so has more to do.
    fn poll(&mut self, disk: &mut Disk, out: &mut Outbox) -> bool {
        let before = self.group.applied().clone();
        let (serving, untrusted) = (self.group.is_serving(), self.group.is_untrusted());
        let mut effects = Vec::new();
        self.group.poll(&mut self.links, &mut effects);
        out.sights.note(Sight::UntrustedElected, untrusted && !self.group.is_untrusted());

        out.sights.note(Sight::SetAside, self.group.is_set_aside());
        out.sights.note(Sight::OwnerSpared, self.group.spares_owner());
        self.carry_out(effects, disk, serving, out);
        let question = self.group.owner_question();
        if std::mem::replace(&mut self.question, question) != question {
            out.events.extend(question.map(Event::AskManager));
        }
        self.arrived.clear();
        self.note_applied(disk, &before, out);
        self.answer_reads(disk, out);
        let damaged = std::mem::take(&mut self.damaged);
        damaged.iter().for_each(|&id| self.group.handle_damaged(id));
        !damaged.is_empty()
    }

    /// Carries out a follower's effects so far, without a poll.
    fn carry_out_effects(&mut self, disk: &mut Disk, out: &mut Outbox) {
        let mut effects = Vec::new();
        self.group.take_effects(&mut effects);
        self.carry_out(effects, disk, false, out);
    }

    fn carry_out(&mut self, effects: Vec<Effect>, disk: &mut Disk, serving: bool, out: &mut Outbox) {
        for record in
            Vec::from_iter(disk.unwitnessed.extract_if(.., |it| self.group.is_witnessed(it.entry.id)))
        {
            self.write(disk, Change::Append(record), out);
        }
        for effect in effects {
            match effect {
                Effect::Release(id) if disk.unwitnessed.iter().any(|it| it.entry.id == id) => {
                    out.sights.note(Sight::Unwitnessed, true);
                    disk.unwitnessed.retain(|it| it.entry.id != id);
                }
                Effect::Send { to, message } => self.damaged.extend(send(disk, to, message, out)),
                Effect::Confirmed(round) => self.confirmed = Some(round),
                Effect::AskOwner(term, announcement) => out.events.push(Event::AskOwner(term, announcement)),
                Effect::Agreed(round, _) => self.agreed = round,
                Effect::Answer { asked, outcome } => {
                    if let Ok(at) = self.waiting.binary_search(&asked) {
                        out.events.push(Event::Answer(
                            self.group.term(),
                            self.waiting.remove(at),
                            Ok(outcome),
                        ));
                    }
                }
                Effect::Resync { to, since } => self.start_resync(disk, to, since, out),
                Effect::Elected { filled, skipped } => {
                    out.sights.note(Sight::Filled, filled > 0);
                    out.sights.note(Sight::Skipped, skipped > 0);
                    out.events.push(Event::Elected(self.group.term()));
                }
                Effect::Deposed => {
                    (self.waiting, self.reads, self.outgoing, self.unwitnessed_reads, self.agreed) =
                        Default::default()
                }
                Effect::SetBack | Effect::DroppedWrites(_) => {}
                Effect::MarkApplied(..) if !self.keeps_marks() => {}
                effect => match self.change_for(disk, effect, serving, out) {
                    Ok(Change::Append(record))
                        if self.links.has_witnesses && !self.group.is_witnessed(record.entry.id) =>
                    {
                        disk.unwitnessed.push(record)
                    }
                    Ok(change) => self.write(disk, change, out),
                    Err(id) => out.events.push(Event::Missing(id)),
                },
            }
        }
    }

    fn keeps_marks(&self) -> bool {
        self.group.settings().level >= Level::THIRD
    }

    fn write(&self, disk: &mut Disk, change: Change, out: &mut Outbox) {
        match &change {
            _ if !self.links.has_witnesses => {}
            Change::Append(record) => out.events.push(Event::Wrote(record.entry.clone())),
            Change::Save { .. } => out.events.push(Event::Saved),
            _ => {}
        }
        disk.write(change);
    }

    fn change_for(
        &self,
        disk: &Disk,
        effect: Effect,
        serving: bool,
        out: &mut Outbox,
    ) -> Result<Change, EntryId> {
        let Image { records, blocks, state: saved } = &*disk.live;
        // A damaged payload is stored as if sound: repairing blocks is the node's work.
        let mut put = |record: &Record, range, stamp| {
            let newer = blocks[span(range)].iter().find(|block| serving && block.write > record.payload);
            out.events.extend(newer.map(|newer| Event::Reordered(record.payload, newer.write)));
            Change::Put(
                range,
                Block { write: record.payload, stamp, takes_space: record.entry.payload_bytes() > 0 },
            )
        };
        Ok(match effect {
            Effect::Store { entry, range, stamp } => put(records.get(&entry).ok_or(entry)?, range, stamp),
            Effect::MarkApplied(id, is_applied) => {
                records.get(&id).map(|_| Change::Mark(id, is_applied)).ok_or(id)?
            }
            Effect::Erase => Change::Put(crate::sectors(0, blocks.len() as u64), Block::default()),
            Effect::Zero { range, stamp } => {
                let is_it = |it: &&Shared<Record>| matches!(it.entry.action, Action::Command(_, Op::Zero(its), _) if its == range);
                let in_slot = records.values().filter(is_it).find(|record| record.entry.id.index == stamp);
                put(in_slot.ok_or(EntryId { index: stamp, term: Term(0) })?, range, stamp)
            }
            Effect::Append(entry) => {
                let id = entry.id;
                out.sights.note(Sight::Repaired, records.get(&id).is_some_and(|record| record.damaged));
                let in_slot = self.arrived.iter().filter(|(other, _)| other.index == id.index);
                let payload = in_slot.max_by_key(|(other, _)| *other == id).map(|arrived| arrived.1);
                let payload = payload.or((entry.payload_bytes() == 0).then(WriteId::default)).ok_or(id)?;
                Change::Append(Record {
                    entry,
                    payload,
                    damaged: false,
                    is_applied: self.keeps_marks().then_some(false),
                })
            }
            Effect::Release(id) => {
                out.sights.note(Sight::Released, saved.term_history.keeps(id));
                Change::Release(id)
            }
            Effect::Save { state, urgent } => {
                let dropped = records.iter().any(|(&id, record)| {
                    let ahead = id.index > state.base && !record.damaged;
                    ahead && saved.term_history.keeps(id) && !state.term_history.keeps(id)
                });
                let leading = self.group.leader() == Some(self.group.id());
                out.sights.note(if leading { Sight::CascadedSkip } else { Sight::Orphan }, dropped);
                Change::Save { state: Shared::new(*state), urgent }
            }
            _ => unreachable!("{effect:?} is not for the disk"),
        })
    }

    fn note_applied(&self, disk: &Disk, before: &IndexSet<Index>, out: &mut Outbox) {
        let (applied, term_history) = (self.group.applied(), &disk.live.state.term_history);
        let mut after = term_history.base();
        while let Some(index) = applied.next_not_in(before, after) {
            out.sights.note(Sight::OutOfOrderApply, index > applied.prefix());
            out.events.push(Event::Applied(index, term_history.entry_at(index)));
            after = index;
        }
    }

    fn start_live_read(&mut self, reading: Reading, range: Range, witnessed: Option<Round>) {
        if let Ok((round, borders, _)) = self.group.read_live(range, None)
            && borders.passed.is_none()
        {
            let (round, term) = (witnessed.unwrap_or(round), self.group.term());
            self.reads.push(PendingRead { reading, range, round, term, status: None, found: None });
        }
    }

    fn answer_reads(&mut self, disk: &Disk, out: &mut Outbox) {
        let mut confirmed = self.confirmed.take();
        for (round, reading, range) in
            Vec::from_iter(self.unwitnessed_reads.extract_if(.., |it| it.0 <= self.agreed))
        {
            self.start_live_read(reading, range, Some(round));
            confirmed = confirmed.max(Some(round).filter(|&round| self.group.has_confirmed(round)));
        }
        for read in self.reads.iter_mut().filter(|read| read.found.is_none()) {
            read.found = Some(disk.live.blocks[span(read.range)].iter().map(|block| block.write).collect());
        }
        let answered = self.reads.extract_if(.., |read| Some(read.round) <= confirmed);
        out.events.extend(answered.filter_map(|read| match read.status {
            Some((session, status)) => Some(Event::Checked(read.term, read.reading, session, status)),
            None => Some(Event::Read(read.term, read.reading, read.found?)),
        }));
    }
}

/// Sends a message with its payload, or returns the entry whose payload turns out to be damaged.
fn send(disk: &Disk, to: ReplicaId, message: Message, out: &mut Outbox) -> Option<EntryId> {
    let mut payload = WriteId::default();
    if let Some(entry) = message.entry() {
        match disk.live.records.get(&entry.id) {
            Some(record) if record.damaged => return Some(entry.id),
            Some(record) => payload = record.payload,
            None => out.events.push(Event::Missing(entry.id)),
        }
    }
    match &message.body {
        Body::Compare(_, it) | Body::CompareReply(_, Some(it)) => out.sights.note(Sight::Fork, it.has_forked),
        Body::Ack(ack) => out.sights.note(Sight::Hole, ack.stored.last() > ack.stored.prefix()),
        body => out.sights.note(Sight::HandedOver, *body == Body::TimeoutNow),
    }
    out.events.push(Event::Send(to, Packet::Message(message, payload)));
    None
}
