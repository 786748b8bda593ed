//! One request in progress: a piece for each chunk that it touches.
//!
//! The pieces of a read go their own ways, so that a stalled chunk holds up no other. Those of a change go
//! together (C4): a `Prepare` in each chunk but the last, a `Decide` in that one, and a `Resolve` in each of the
//! others. If a write's `Prepare` or `Decide` is cancelled, the `Resolve` follows.
//!
//! Only a later chunk can release an intent, and a trim's may cover whole chunks. So a trim first probes all its chunks,
//! and can be withdrawn until each has answered (C7).

use std::collections::BTreeSet;
use std::mem::take;

use parvol_io::Digest;
use parvol_types::control::Layout;
use parvol_types::limits::{MIB, space_for_trim};
use parvol_types::meters::VolumeMeters;
use parvol_types::request::{Command, CrossChunkId, Decision, Op, Outcome, RequestError};
use parvol_types::{Range, Seq, SnapshotId, Time, TrafficClass};
use parvol_wire::{Payload, RequestBody, ResponseBody};
use smallvec::SmallVec;

use crate::cover::Cover;
use crate::digest::payload_of;
use crate::live_read::LiveRead;
use crate::overlap::{Access, Predecessors};
use crate::router::{Answered, CallId, View};
use crate::session::{Sessions, WriteKind};
use crate::{Failure, Reply, Request, RequestId, layout};

/// A trim that holds up less than this in each chunk is not worth an error, and waits as a write would.
const WITHHELD_BYTES: u64 = MIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Read,
    /// Those that are written, or those that have changed since a snapshot.
    Extents(Option<SnapshotId>),
    Write,
    CrossChunkWrite,
    Zero,
    CrossChunkZero,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Waiting,
    /// A piece of a cross-chunk change, or of a reader's read, that is clear, and waits for the others.
    Clear,
    /// A piece of a cross-chunk trim whose chunk has yet to show that it has a majority.
    Probing(CallId),
    /// One whose chunk has shown that, and that waits for the others.
    Probed,
    /// All pieces of a cross-chunk change name the call of its present step.
    Issued(CallId),
    /// The job's [`LiveRead`] makes the calls.
    Live,
    Ended {
        served: bool,
    },
}

#[derive(Debug)]
struct Piece {
    range: Range,
    stage: Stage,
    /// Whether it is part of a trim, and its command has been cancelled.
    is_cancelled: bool,
    /// The number of its `Prepare`, once that has been issued.
    prepare: Seq,
    /// What is yet to be written, or has been read.
    data: Payload,
}

#[derive(Debug)]
pub(crate) struct Job {
    pub submitted: Time,
    /// The memory that it holds until it ends.
    pub data_bytes: u64,
    id: RequestId,
    kind: Kind,
    pub class: TrafficClass,
    first_chunk: usize,
    /// The offset of that chunk in the volume.
    base: u64,
    pieces: SmallVec<[Piece; 1]>,
    live: Option<Box<LiveRead>>,
    /// Counts the pieces that have not ended.
    unended: usize,
    /// Counts the trims that it waits for because it was cancelled for them.
    awaited_covers: usize,
    /// Whether it was cancelled because trims cover it.
    covered: bool,
    /// Whether its caller has gone, and is to be told nothing.
    abandoned: bool,
    /// Whether its caller has timed out, and it goes on only because commands cannot be taken back.
    overdue: bool,
    /// Whether it has changed, or may have changed, any byte.
    touched: bool,
    result: Result<Reply, Failure>,
}

impl Job {
    /// Claims the ranges of a request that is known to be valid.
    pub fn new(
        id: RequestId,
        request: Request,
        digest: Digest,
        class: TrafficClass,
        &Layout { chunk_bytes, .. }: &Layout,
        now: Time,
        sessions: &mut Sessions,
    ) -> Self {
        let range = request.range();
        let first_chunk = range.offset / chunk_bytes;
        let crosses = range.end() > (first_chunk + 1) * chunk_bytes;
        let (kind, access, data) = match request {
            Request::Read(_) => (Kind::Read, Access::Read, None),
            Request::Extents(_) => (Kind::Extents(None), Access::Read, None),
            Request::Changes { since, .. } => (Kind::Extents(Some(since)), Access::Read, None),
            Request::Zero(_) if crosses => (Kind::CrossChunkZero, Access::Exclusive, None),
            Request::Zero(_) => (Kind::Zero, Access::Trim, None),
            Request::Write { data, .. } if crosses => (Kind::CrossChunkWrite, Access::Exclusive, Some(data)),
            Request::Write { data, .. } => (Kind::Write, Access::Change, Some(data)),
        };
        let mut data = data.unwrap_or_default();
        let data_bytes = data.len() as u64;
        let most_pieces = if matches!(kind, Kind::Extents(_)) { 1 } else { usize::MAX };
        let mut pieces = SmallVec::new();
        for (chunk, range) in layout::split(range, chunk_bytes).take(most_pieces) {
            sessions.claim(chunk, id, range, access);
            let digest = if crosses { Digest::new() } else { digest.clone() };
            let data =
                payload_of(data.split_to(data.len().min(range.len as usize)), digest).with_class(class);
            pieces.push(Piece { range, stage: Stage::Waiting, is_cancelled: false, prepare: Seq(0), data });
        }
        Self {
            submitted: now,
            data_bytes,
            id,
            kind,
            class,
            first_chunk: first_chunk as usize,
            base: first_chunk * chunk_bytes,
            unended: pieces.len(),
            live: None,
            pieces,
            awaited_covers: 0,
            covered: false,
            abandoned: false,
            overdue: false,
            touched: false,
            result: Ok(Reply::Done),
        }
    }

    /// Nothing earlier stands in the way of the piece in `chunk`.
    pub fn start(&mut self, chunk: usize, after: Predecessors, sessions: &mut Sessions) {
        if self.write_kind().is_some_and(|write_kind| !sessions.admit(chunk, self.id, write_kind)) {
            return;
        }
        let id = Some(self.id);
        let piece = &mut self.pieces[chunk - self.first_chunk];
        let range = piece.range;
        piece.stage = Stage::Issued(match self.kind {
            Kind::Read if sessions.router.view == View::Live => return self.start_live(chunk, sessions),
            Kind::Read => sessions.router.call(id, chunk, sessions.router.ask_data(range), Payload::EMPTY),
            Kind::Extents(since) => {
                sessions.router.call(id, chunk, sessions.router.ask_extents(since, range), Payload::EMPTY)
            }
            Kind::Write => sessions.command(chunk, id, Op::Write(range), after, take(&mut piece.data)),
            Kind::Zero => sessions.command(chunk, id, Op::Zero(range), after, Payload::EMPTY),
            Kind::CrossChunkWrite | Kind::CrossChunkZero => {
                piece.stage = Stage::Clear;
                if self.pieces.iter().all(|piece| piece.stage == Stage::Clear) {
                    if self.is_trim() { self.probe(sessions) } else { self.prepare_or_decide(0, sessions) }
                }
                return;
            }
        });
    }

    fn probe(&mut self, sessions: &mut Sessions) {
        let router = &mut sessions.router;
        for (chunk, piece) in self.chunks().zip(&mut self.pieces) {
            piece.stage =
                Stage::Probing(router.call(Some(self.id), chunk, router.ask_probe(), Payload::EMPTY));
        }
    }

    fn probe_answered(&mut self, at: usize, refusal: Option<RequestError>, sessions: &mut Sessions) {
        self.pieces[at].stage = Stage::Probed;
        if let Some(refusal) = refusal {
            self.refused(refusal, false);
        }
        if let Err(failure) = self.result {
            self.fail_unissued(failure, sessions);
        } else if self.pieces.iter().all(|piece| piece.stage == Stage::Probed) {
            self.prepare_or_decide(0, sessions);
        }
    }

    /// The chunks in which it could free space, if it is a trim that waits for its turn in another.
    /// In those of `unblocked` it need not have had its turn yet.
    pub fn withheld_chunks(&self, unblocked: &BTreeSet<usize>) -> Vec<usize> {
        let withheld = self.chunks().zip(&self.pieces).filter(|(chunk, piece)| {
            self.kind == Kind::CrossChunkZero
                && piece.range.len >= WITHHELD_BYTES
                && (piece.stage == Stage::Clear || piece.stage == Stage::Waiting && unblocked.contains(chunk))
        });
        withheld.map(|(chunk, _)| chunk).collect()
    }

    fn start_live(&mut self, chunk: usize, sessions: &mut Sessions) {
        self.pieces[chunk - self.first_chunk].stage = Stage::Clear;
        if self.pieces.iter().all(|piece| piece.stage == Stage::Clear) {
            let ranges = (self.pieces[0].range, self.pieces.get(1).map(|upper| upper.range));
            self.live =
                Some(Box::new(LiveRead::start(self.id, self.first_chunk, ranges, &mut sessions.router)));
            self.pieces.iter_mut().for_each(|piece| piece.stage = Stage::Live);
        }
    }

    /// Ends a reader's read, if it has begun.
    fn end_live(&mut self, result: Result<Reply, Failure>, sessions: &mut Sessions) {
        if let Some(mut read) = self.live.take() {
            read.forget(&mut sessions.router);
            self.result = result;
            (0..self.pieces.len()).for_each(|at| self.end_piece(at, self.result.is_ok(), sessions));
        }
    }

    /// One of its calls has its final answer.
    pub fn answered(
        &mut self,
        Answered { chunk, ask, result, landed_earlier, payload, .. }: Answered,
        sessions: &mut Sessions,
    ) {
        if let Some(read) = &mut self.live {
            let borders = match result {
                Ok(ResponseBody::LiveData(borders)) => borders,
                Err(RequestError::Fenced { .. }) => {
                    return self.end_live(Err(Failure::Fenced { certain: true }), sessions);
                }
                _ => return self.end_live(Err(Failure::Refused), sessions),
            };
            if let Some(data) = read.answered(chunk, *borders, payload.into_bytes(), &mut sessions.router) {
                self.end_live(Ok(Reply::Data(data)), sessions);
            }
            return;
        }
        if let Stage::Probing(_) = self.pieces[chunk - self.first_chunk].stage {
            return self.probe_answered(chunk - self.first_chunk, result.err(), sessions);
        }
        if let (true, RequestBody::Command(command)) = (self.has_two_phases(), &ask) {
            return self.cross_chunk_answered(
                chunk - self.first_chunk,
                command,
                result,
                landed_earlier,
                sessions,
            );
        }
        let (at, served) =
            (chunk - self.first_chunk, result.as_ref().is_ok_and(|it| *it != ResponseBody::NoSuchSnapshot));
        match result {
            Ok(ResponseBody::Data) => self.pieces[at].data = payload,
            Ok(ResponseBody::Extents { mut written, through }) => {
                written.iter_mut().for_each(|range| range.offset += self.base);
                self.result = Ok(Reply::Extents { written, through: self.base + through });
            }
            Ok(ResponseBody::NoSuchSnapshot) => self.result = Err(Failure::SnapshotDeleted),
            Ok(_) => self.touched = true,
            Err(refusal) => self.refused(refusal, self.write_kind().is_some()),
        }
        self.end_piece(at, served, sessions);
    }

    fn cross_chunk_answered(
        &mut self,
        at: usize,
        command: &Command,
        result: Result<ResponseBody, RequestError>,
        landed_earlier: bool,
        sessions: &mut Sessions,
    ) {
        let Command { epoch, seq, op, .. } = *command;
        match (op, result) {
            (_, Ok(_)) if op.prepares() => return self.prepare_or_decide(at + 1, sessions),
            // The `Prepare` took effect in its place, so a life of this gateway that it has forgotten may have sent the `Decide`.
            (Op::Cancel(_), Ok(_)) if landed_earlier => {
                return self.cross_chunk_step(1, Op::Abort(CrossChunkId { epoch, seq }), sessions);
            }
            (Op::Cancel(_), Ok(_)) => {
                return self.cross_chunk_step(
                    0,
                    Op::Resolve(CrossChunkId { epoch, seq }, Decision::Abort),
                    sessions,
                );
            }
            (
                Op::Decide(border, _) | Op::DecideZero(border, _) | Op::Abort(border),
                Ok(ResponseBody::Outcome(Outcome::Decided(decision))),
            ) => {
                match decision {
                    Decision::Commit => self.touched = true,
                    Decision::Abort if op == Op::Abort(border) => {}
                    // A later owner has aborted it.
                    Decision::Abort => self.result = Err(Failure::Fenced { certain: true }),
                }
                return self.cross_chunk_step(at - 1, Op::Resolve(border, decision), sessions);
            }
            (Op::Resolve(_, decision), Ok(_)) if at > 0 => {
                let border = CrossChunkId { epoch, seq: self.pieces[at - 1].prepare };
                return self.cross_chunk_step(at - 1, Op::Resolve(border, decision), sessions);
            }
            // The decision stands: the new owner resolves the intent before it reads.
            (_, Ok(_)) | (Op::Resolve(..), Err(RequestError::Fenced { .. })) => {}
            // Whatever became of a `Prepare`, it is aborted unless a `Decide` took effect.
            (_, Err(refusal)) => self.refused(refusal, op.decides().is_some()),
        }
        (0..self.pieces.len()).for_each(|at| self.end_piece(at, self.result.is_ok(), sessions));
    }

    /// Issues the first command of a piece, once all before it are prepared.
    fn prepare_or_decide(&mut self, at: usize, sessions: &mut Sessions) {
        let (epoch, seq) = (sessions.epoch(), sessions.next_seq(self.first_chunk + at));
        let (range, lower) = (self.pieces[at].range, at.checked_sub(1).map(|it| self.pieces[it].prepare));
        let decided = lower.filter(|_| at + 1 == self.pieces.len());
        let op = match (decided, self.is_trim()) {
            (None, false) => Op::Prepare(CrossChunkId { epoch, seq }, range),
            (None, true) => Op::PrepareZero(CrossChunkId { epoch, seq }, range, lower),
            (Some(seq), false) => Op::Decide(CrossChunkId { epoch, seq }, range),
            (Some(seq), true) => Op::DecideZero(CrossChunkId { epoch, seq }, range),
        };
        self.pieces[at].prepare = seq;
        self.cross_chunk_step(at, op, sessions);
    }

    fn cross_chunk_step(&mut self, at: usize, op: Op, sessions: &mut Sessions) {
        let data = if op.payload_bytes() > 0 { take(&mut self.pieces[at].data) } else { Payload::EMPTY };
        let call = sessions.command(self.first_chunk + at, Some(self.id), op, Predecessors::new(), data);
        self.pieces.iter_mut().for_each(|piece| piece.stage = Stage::Issued(call));
    }

    fn refused(&mut self, refusal: RequestError, changes: bool) {
        self.result = Err(match refusal {
            RequestError::Fenced { certain, .. } => {
                self.touched |= changes && !certain;
                Failure::Fenced { certain: true }
            }
            _ => Failure::Refused,
        });
    }

    /// Fails the pieces that have not been issued. The others go on to their true answers.
    pub fn fail_unissued(&mut self, failure: Failure, sessions: &mut Sessions) {
        for at in 0..self.pieces.len() {
            match self.pieces[at].stage {
                Stage::Waiting | Stage::Clear | Stage::Probed => self.end_piece(at, false, sessions),
                // It ends with its answer, which the router may hold already.
                Stage::Probing(_) => {}
                Stage::Issued(_) | Stage::Live | Stage::Ended { .. } => continue,
            }
            self.result = Err(failure);
        }
    }

    /// Withdraws all that can be withdrawn, and says what to tell the caller.
    pub fn time_out(&mut self, sessions: &mut Sessions) -> Failure {
        self.fail_unissued(Failure::TimedOut { certain: true }, sessions);
        self.end_live(Err(Failure::TimedOut { certain: true }), sessions);
        for at in 0..self.pieces.len() {
            let stage @ (Stage::Issued(call) | Stage::Probing(call)) = self.pieces[at].stage else {
                continue;
            };
            if let Some(write_kind) = self.overdue_write_kind() {
                sessions.begin_overdue(self.first_chunk + at, self.id, write_kind);
            } else if self.write_kind().is_none() || stage == Stage::Probing(call) {
                sessions.router.forget(call);
                self.end_piece(at, false, sessions);
            }
        }
        self.overdue = true;
        Failure::TimedOut { certain: self.has_ended() && !self.touched }
    }

    /// Its caller has gone. A read ends at once, and a change goes on.
    pub fn abandon(&mut self, sessions: &mut Sessions) {
        self.abandoned = true;
        self.end_live(Ok(Reply::Done), sessions);
        if self.write_kind().is_some() {
            return;
        }
        for at in 0..self.pieces.len() {
            match self.pieces[at].stage {
                Stage::Ended { .. } => continue,
                Stage::Issued(call) | Stage::Probing(call) => sessions.router.forget(call),
                Stage::Waiting | Stage::Clear | Stage::Probed | Stage::Live => {}
            }
            self.end_piece(at, false, sessions);
        }
    }

    /// The trim that covers each piece that would be cancelled with its command in `stalled_chunk`, if each has one.
    pub fn covers(
        &self,
        stalled_chunk: usize,
        sessions: &Sessions,
        can_cover: impl Fn(RequestId, usize) -> bool,
    ) -> Option<Vec<Cover>> {
        let cover = |chunk| {
            // A short trim may well go through by itself, so it must not come to wait for some other write.
            let overlaps = sessions.overlaps(chunk);
            let is_safe = |later| !self.is_trim() || overlaps.covers_all_before(later);
            let trim = overlaps.covering_trim(self.id, |later| can_cover(later, chunk) && is_safe(later))?;
            Some(Cover { trim, chunk, write: self.id })
        };
        self.chunks().filter(|&chunk| !self.is_trim() || chunk == stalled_chunk).map(cover).collect()
    }

    /// Replaces its stalled command in `chunk` with the cancelled one.
    pub fn cancel(&mut self, chunk: usize, sessions: &mut Sessions) {
        let is_trim = self.is_trim();
        let piece = &mut self.pieces[chunk - self.first_chunk];
        let Stage::Issued(call) = piece.stage else { unreachable!("a stalled command has been issued") };
        piece.is_cancelled = is_trim;
        sessions.router.cancel_write(call);
    }

    /// Frees the data of a write that has timed out, by cancelling it. It still lands or vanishes as a whole (C5).
    pub fn drop_data(&mut self, sessions: &mut Sessions) {
        if take(&mut self.data_bytes) == 0 {
            return;
        }
        for piece in &mut self.pieces {
            piece.data = Payload::EMPTY;
            if let Stage::Issued(call) = piece.stage
                && sessions.router.has_payload(call)
            {
                sessions.router.cancel_write(call);
            }
        }
    }

    /// Keeps a cancelled write from ending until [`cover_ended`](Self::cover_ended) is called.
    pub fn await_cover(&mut self) {
        self.awaited_covers += 1;
        self.covered = true;
    }

    /// If the trim has failed, nobody knows whether the write or its cancellation took effect.
    pub fn cover_ended(&mut self, outcome: Result<(), Failure>) {
        self.awaited_covers -= 1;
        if let Err(failure) = outcome {
            (self.result, self.touched) = (Err(failure), true);
        }
    }

    /// How its piece in `chunk` has ended, if it has. One that was cancelled for a trim ends as that does.
    pub fn outcome_in(&self, chunk: usize) -> Option<Result<(), Failure>> {
        let piece = &self.pieces[chunk - self.first_chunk];
        let Stage::Ended { served } = piece.stage else { return None };
        if piece.is_cancelled {
            return (self.awaited_covers == 0)
                .then(|| self.result.as_ref().map(drop).map_err(|&failure| failure));
        }
        Some(if served { Ok(()) } else { Err(*self.result.as_ref().expect_err("a piece has failed")) })
    }

    /// Gives its data memory of its own. See [`Payload::detach`].
    pub fn detach(&mut self, sessions: &mut Sessions) {
        for piece in &mut self.pieces {
            piece.data.detach();
            if let Stage::Issued(call) = piece.stage {
                sessions.router.detach(call);
            }
        }
    }

    pub fn has_ended(&self) -> bool {
        self.unended == 0 && self.awaited_covers == 0
    }

    pub fn is_overdue(&self) -> bool {
        self.overdue
    }

    /// Whether a caller waits for its completion.
    pub fn has_caller(&self) -> bool {
        !self.overdue && !self.abandoned
    }

    /// Where it begins in the volume.
    pub fn offset(&self) -> u64 {
        self.base + self.pieces[0].range.offset
    }

    pub fn chunks(&self) -> std::ops::Range<usize> {
        self.first_chunk..self.first_chunk + self.pieces.len()
    }

    pub fn is_cross_chunk_write(&self) -> bool {
        self.kind == Kind::CrossChunkWrite
    }

    pub fn is_trim(&self) -> bool {
        matches!(self.kind, Kind::Zero | Kind::CrossChunkZero)
    }

    pub fn has_two_phases(&self) -> bool {
        matches!(self.kind, Kind::CrossChunkWrite | Kind::CrossChunkZero)
    }

    /// Whether it is a trim that has not been cancelled in `chunk`.
    pub fn can_cover(&self, chunk: usize) -> bool {
        self.is_trim() && !self.pieces[chunk - self.first_chunk].is_cancelled
    }

    /// Whether it is a change that needs space in each of its chunks, as a long trim does not.
    pub fn needs_space(&self) -> bool {
        self.data_bytes > 0
            || self.kind == Kind::Zero && self.pieces.iter().all(|piece| space_for_trim(piece.range) > 0)
    }

    /// Counts it, if it has just been served and its caller still waits.
    pub fn record_success(&self, now: Time, meters: &mut VolumeMeters) {
        if !self.has_ended() || !self.has_caller() || self.covered || self.result.is_err() {
            return;
        }
        match self.kind {
            Kind::Extents(_) => {}
            Kind::Read => {
                meters.reads.record(now - self.submitted);
                meters.read_bytes += self.pieces.iter().map(|piece| piece.range.len).sum::<u64>();
            }
            Kind::Write | Kind::CrossChunkWrite | Kind::Zero | Kind::CrossChunkZero => {
                meters.writes.record(now - self.submitted);
                meters.write_bytes += self.data_bytes;
                if self.class == TrafficClass::Urgent && !self.is_trim() {
                    meters.urgent_writes.record(now - self.submitted);
                    meters.urgent_write_bytes += self.data_bytes;
                }
            }
        }
    }

    /// What to tell the caller of a job that has ended.
    pub fn into_result(mut self) -> Result<Reply, Failure> {
        match (self.result, self.kind, &mut self.pieces[..]) {
            (Err(Failure::Fenced { .. }), ..) => Err(Failure::Fenced { certain: !self.touched }),
            (Err(Failure::Blocked { .. }), ..) => Err(Failure::Blocked { certain: !self.touched }),
            (Ok(Reply::Done), Kind::Read, [only]) => Ok(Reply::Data(take(&mut only.data).into_bytes())),
            (Ok(Reply::Done), Kind::Read, [lower, upper]) => {
                Ok(Reply::Data([&lower.data.bytes()[..], upper.data.bytes()].concat().into()))
            }
            (result, ..) => result,
        }
    }

    fn end_piece(&mut self, at: usize, served: bool, sessions: &mut Sessions) {
        self.pieces[at].stage = Stage::Ended { served };
        self.unended -= 1;
        sessions.release(self.first_chunk + at, self.id);
        if self.overdue
            && let Some(write_kind) = self.overdue_write_kind()
        {
            sessions.end_overdue(self.first_chunk + at, write_kind);
        }
    }

    /// What its chunks are sent no more of while it is overdue. A write across a border holds back nothing else,
    /// since one of its chunks may be healthy. Its claims are exclusive already, so each border has at most one.
    fn overdue_write_kind(&self) -> Option<WriteKind> {
        self.write_kind().filter(|_| !self.has_two_phases())
    }

    fn write_kind(&self) -> Option<WriteKind> {
        match self.kind {
            Kind::Read | Kind::Extents(_) => None,
            Kind::Write | Kind::CrossChunkWrite => Some(WriteKind::Data),
            Kind::Zero | Kind::CrossChunkZero => Some(WriteKind::Zeroes),
        }
    }
}
