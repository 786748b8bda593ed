//! This owner's dealings with each chunk: which claims may go, and the numbering of commands.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parvol_types::client_note::ClientNote;
use parvol_types::limits::{SESSION_COMMANDS, SESSION_WRITES};
use parvol_types::request::{Command, Op};
use parvol_types::version::Level;
use parvol_types::{Epoch, Range, Seq, Time};
use parvol_wire::{Payload, RequestBody};

use crate::RequestId;
use crate::issued::fingerprint;
use crate::nonce::Nonces;
use crate::overlap::{Access, Overlaps, Predecessors};
use crate::router::{CallId, Router};

/// Numbers kept back for the later steps of cross-chunk writes, which must not wait once they have begun.
/// A chunk has two borders, and each has at most one write in progress.
const CROSS_CHUNK_STEPS: u64 = 4;
/// The window of every chunk while too many commands are overdue, since any may be the next to stall.
const SHORT_WINDOW: u64 = 16 + CROSS_CHUNK_STEPS;
/// How long changes go on without a note that a node has refused, before it is sent again.
const NOTE_RETRY: Duration = Duration::from_millis(500);

/// What a request would add to the commands that a stalled chunk makes the gateway remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteKind {
    Data,
    /// Kept apart from `Data`, because a full disk stalls writes and is cured by trimming (C11).
    Zeroes,
}

#[derive(Debug)]
struct Session {
    overlaps: Overlaps,
    /// Whether requests may use the chunk: it is fenced, and so is the rest of the volume.
    open: bool,
    /// The oldest unanswered command, or the next if all are answered.
    oldest: Seq,
    /// Whether each command from `oldest` on has been answered.
    answered: VecDeque<bool>,
    /// For each `WriteKind`, how many commands go on although their callers timed out.
    overdue: [usize; 2],
    /// Claims that are clear, but whose commands the chunk has no room for.
    held: BTreeSet<RequestId>,
    has_short_window: bool,
}

/// One session for each chunk, and the router that carries what they say.
#[derive(Debug)]
pub(crate) struct Sessions {
    pub router: Router,
    /// The time of the volume's present step.
    pub now: Time,
    pub nonces: Nonces,
    epoch: Epoch,
    sessions: Vec<Session>,
    /// The chunks in which some claim may have become clear.
    ready: VecDeque<usize>,
    has_short_windows: bool,
    notes: Notes,
}

/// A note goes to the chunks that changes wait for, so a chunk that stalls holds up no other (C7).
#[derive(Debug, Default)]
struct Notes {
    /// The latest, until some chunk has stored it.
    unstored: Option<ClientNote>,
    /// Each chunk is sent one at a time.
    unanswered: BTreeMap<usize, ClientNote>,
    /// Where it goes if no change follows, as after a client's goodbye.
    last_chunk: Option<usize>,
    /// Set while it rests after a refusal.
    retry_at: Option<Time>,
}

impl Sessions {
    pub fn new(router: Router, epoch: Epoch) -> Self {
        Self {
            router,
            now: Time::default(),
            nonces: Nonces::default(),
            epoch,
            sessions: Vec::new(),
            ready: VecDeque::new(),
            has_short_windows: false,
            notes: Notes::default(),
        }
    }

    /// Starts the session with one more chunk. An owner fences it.
    pub fn add_chunk(&mut self) {
        let open = self.router.is_read_only();
        if !open {
            self.router.call(None, self.sessions.len(), RequestBody::Fence(self.epoch), Payload::EMPTY);
        }
        self.sessions.push(Session {
            overlaps: Overlaps::default(),
            open,
            oldest: Seq(1),
            answered: VecDeque::new(),
            overdue: [0; 2],
            held: BTreeSet::new(),
            has_short_window: self.has_short_windows,
        });
    }

    pub fn set_short_windows(&mut self, are_short: bool) {
        if std::mem::replace(&mut self.has_short_windows, are_short) == are_short {
            return;
        }
        for chunk in 0..self.sessions.len() {
            let session = self.mark_ready(chunk);
            session.has_short_window = are_short;
            session.offer_held();
        }
    }

    pub fn open(&mut self, chunk: usize) {
        self.mark_ready(chunk).open = true;
    }

    pub fn claim(&mut self, chunk: usize, id: RequestId, range: Range, access: Access) {
        self.mark_ready(chunk).overlaps.add(id, range, access);
    }

    pub fn release(&mut self, chunk: usize, id: RequestId) {
        let session = self.mark_ready(chunk);
        session.held.remove(&id);
        session.overlaps.remove(id);
    }

    /// See [`Overlaps::yield_to`].
    pub fn yield_to(&mut self, chunk: usize, id: RequestId, freeze: RequestId) {
        self.sessions[chunk].overlaps.yield_to(id, freeze);
    }

    /// The claims in a chunk.
    pub fn overlaps(&self, chunk: usize) -> &Overlaps {
        &self.sessions[chunk].overlaps
    }

    /// Whether `next_clear` has anything to look at.
    pub fn is_marked_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// A claim that nothing earlier stands in the way of.
    pub fn next_clear(&mut self) -> Option<(usize, RequestId, Predecessors)> {
        while let Some(&chunk) = self.ready.front() {
            let session = &mut self.sessions[chunk];
            if session.open
                && let Some((id, after)) = session.overlaps.next_clear()
            {
                return Some((chunk, id, after));
            }
            self.ready.pop_front();
        }
        None
    }

    /// Whether a clear claim may become a command. If not, `next_clear` returns it again later.
    ///
    /// A command can never be taken back, while a request that waits can time out and free its
    /// memory. So a chunk that has let one time out gets no more of the kind until it answers.
    pub fn admit(&mut self, chunk: usize, id: RequestId, write_kind: WriteKind) -> bool {
        let session = &self.sessions[chunk];
        let room = session.overdue[write_kind as usize] == 0 && !session.is_window_full(write_kind);
        let may_go = room && self.due_note().is_none();
        if !may_go {
            self.sessions[chunk].held.insert(id);
            self.send_note(chunk);
        } else if self.notes.unstored.is_some() {
            self.notes.last_chunk = Some(chunk);
        }
        may_go
    }

    /// It is kept until some chunk has stored it.
    pub fn leave_note(&mut self, note: ClientNote) {
        (self.notes.unstored, self.notes.retry_at) = (Some(note), None);
    }

    /// The note that changes wait for. They do not while the nodes cannot store it (C12, C20).
    fn due_note(&self) -> Option<ClientNote> {
        let can_be_stored = self.router.machine.level >= Some(Level::FOURTH) && self.notes.retry_at.is_none();
        self.notes.unstored.filter(|_| can_be_stored)
    }

    /// Sends a note that is due, although no change may wait for it.
    pub fn advance_note(&mut self) {
        self.notes.retry_at.take_if(|at| *at <= self.now);
        self.notes.last_chunk.into_iter().for_each(|chunk| self.send_note(chunk));
    }

    pub fn note_deadline(&self) -> Option<Time> {
        self.notes.retry_at
    }

    fn send_note(&mut self, chunk: usize) {
        if let Some(note) = self.due_note()
            && !self.notes.unanswered.contains_key(&chunk)
            && !self.sessions[chunk].is_window_full(WriteKind::Zeroes)
        {
            self.notes.unanswered.insert(chunk, note);
            self.command(chunk, None, Op::Note(note), Predecessors::new(), Payload::EMPTY);
        }
    }

    /// A note that was cancelled does not count as stored.
    pub fn note_answered(&mut self, chunk: usize, is_stored: bool) {
        self.notes.last_chunk = Some(chunk);
        if self.notes.unanswered.remove(&chunk) == self.notes.unstored {
            self.notes.unstored.take_if(|_| is_stored);
            self.notes.retry_at = (!is_stored).then(|| self.now + NOTE_RETRY);
        }
        self.send_note(chunk);
        for chunk in 0..self.sessions.len() {
            if !self.sessions[chunk].held.is_empty() {
                self.mark_ready(chunk).offer_held();
            }
        }
    }

    /// Hands back a claim that was clear and did not go ahead, for `next_clear` to return again.
    pub fn recheck(&mut self, chunk: usize, id: RequestId) {
        self.mark_ready(chunk).overlaps.recheck(id);
    }

    /// The number that the chunk's next command gets.
    pub fn next_seq(&self, chunk: usize) -> Seq {
        let session = &self.sessions[chunk];
        Seq(session.oldest.0 + session.answered.len() as u64)
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Issues a command. `id` is the request that it serves, unless it is part of the takeover.
    pub fn command(
        &mut self,
        chunk: usize,
        id: Option<RequestId>,
        op: Op,
        after: Predecessors,
        payload: Payload,
    ) -> CallId {
        let seq = self.next_seq(chunk);
        let session = &mut self.sessions[chunk];
        session.answered.push_back(false);
        assert!(session.answered.len() as u64 <= SESSION_COMMANDS);
        if let (Some(id), Op::Write(_) | Op::Zero(_)) = (id, op) {
            session.overlaps.numbered(id, seq);
        }
        let nonce = if planted!(self.router, TimelessFingerprints) { 0 } else { self.nonces.get(self.now) };
        let command =
            Command { epoch: self.epoch, seq, after, op, fingerprint: fingerprint(nonce, seq, op, &payload) };
        self.router.call(id, chunk, RequestBody::Command(command), payload)
    }

    pub fn answered(&mut self, chunk: usize, seq: Seq) {
        let session = self.mark_ready(chunk);
        let were_full = session.full_windows();
        session.answered[(seq.0 - session.oldest.0) as usize] = true;
        while session.answered.front() == Some(&true) {
            session.answered.pop_front();
            session.oldest = session.oldest.next();
        }
        if session.full_windows() != were_full {
            session.offer_held();
        }
    }

    /// The request has timed out, and its command goes on (C5).
    pub fn begin_overdue(&mut self, chunk: usize, id: RequestId, write_kind: WriteKind) {
        let session = &mut self.sessions[chunk];
        session.overlaps.make_exclusive(id);
        session.overdue[write_kind as usize] += 1;
    }

    pub fn end_overdue(&mut self, chunk: usize, write_kind: WriteKind) {
        let session = self.mark_ready(chunk);
        session.overdue[write_kind as usize] -= 1;
        if session.overdue[write_kind as usize] == 0 {
            session.offer_held();
        }
    }

    fn mark_ready(&mut self, chunk: usize) -> &mut Session {
        if self.ready.back() != Some(&chunk) {
            self.ready.push_back(chunk);
        }
        &mut self.sessions[chunk]
    }
}

impl Session {
    fn is_window_full(&self, write_kind: WriteKind) -> bool {
        let window = match write_kind {
            _ if self.has_short_window => SHORT_WINDOW,
            WriteKind::Data => SESSION_WRITES,
            WriteKind::Zeroes => SESSION_COMMANDS,
        };
        self.answered.len() as u64 + CROSS_CHUNK_STEPS >= window
    }

    fn full_windows(&self) -> [bool; 2] {
        [WriteKind::Data, WriteKind::Zeroes].map(|write_kind| self.is_window_full(write_kind))
    }

    fn offer_held(&mut self) {
        for id in std::mem::take(&mut self.held) {
            self.overlaps.recheck(id);
        }
    }
}
