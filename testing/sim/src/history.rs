//! Judges every answer that a volume's owners get (C1 to C6).
//!
//! The guarantees leave no order to search for: owners follow each other, and one owner's overlapping
//! requests take effect as issued. All that is open is whether each unanswered change is in or out.
//! So a read must show, in each sector, the last earlier change that is in. Answers and reads settle
//! those outcomes, and no outcome may be settled both ways. A stale read, a lost or torn write, a
//! swapped overlap and a revived write all come down to that.

mod live_reads;
mod repeats;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use parvol_client::{Failure, Reply, Request};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{Epoch, Range, SnapshotId, VolumeId};

pub use self::live_reads::LiveRead;
use crate::sectors::{self, Content};
use crate::{Violation, WriteId};

/// The unit in which a store takes space.
const BLOCK_BYTES: u64 = 4096;

/// A request's place in the order of its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    epoch: Epoch,
    number: u64,
    range: Range,
    /// Whether it was issued after a later owner's takeover had returned.
    is_late: bool,
}

impl Turn {
    pub(crate) fn range(self) -> Range {
        self.range
    }
}

impl fmt::Display for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, number, range: Range { offset, len }, .. } = self;
        write!(f, "request {number} (epoch {epoch}, {len} bytes at {offset})")
    }
}

/// Why an outcome is known.
#[derive(Clone, Copy, Debug)]
enum Outcome {
    Acknowledged,
    SeenBy(Turn),
    SeenByReader,
    Refused,
    Late,
    MissedBy(Turn),
}

impl Outcome {
    fn is_in(self) -> bool {
        matches!(self, Self::Acknowledged | Self::SeenBy(_) | Self::SeenByReader)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Acknowledged => write!(f, "it was acknowledged"),
            Self::SeenBy(read) => write!(f, "{read} saw it"),
            Self::SeenByReader => write!(f, "a reader saw it"),
            Self::Refused => write!(f, "it was said to have changed nothing"),
            Self::Late => write!(f, "it was issued after a takeover had returned"),
            Self::MissedBy(read) => write!(f, "{read} saw that it was absent"),
        }
    }
}

/// What is atomic: a write or a trim.
#[derive(Clone)]
struct Change {
    turn: Turn,
    range: Range,
    content: Content,
    outcome: Option<Outcome>,
    /// The change that it repeats, which may have landed in its place.
    original: Option<Turn>,
}

impl Change {
    fn settle(&mut self, outcome: Outcome) -> Result<(), Violation> {
        let before = *self.outcome.get_or_insert(outcome);
        if before.is_in() == outcome.is_in() {
            return Ok(());
        }
        Err(Violation::Flipped {
            change: self.turn,
            before: before.to_string().into(),
            after: outcome.to_string().into(),
        })
    }
}

/// One sector of a read, on the way back through the changes.
#[derive(Clone, Copy)]
enum Sector {
    Explained,
    Shows(Content),
    /// Zeroes, which an unsettled trim may have made. If only one could have, this is its place.
    Trimmed(Option<usize>),
}

/// All that was asked of one volume.
#[derive(Clone)]
pub struct History {
    volume: VolumeId,
    chunk_bytes: u64,
    /// In the order of their turns.
    changes: Vec<Change>,
    issued: u64,
    owner: Epoch,
    /// The turn of each snapshot. If a restored gateway took it again, reads must all agree with one of its turns.
    cuts: BTreeMap<SnapshotId, Vec<Turn>>,
}

impl History {
    /// The history of a new volume.
    pub fn new(volume: VolumeId, chunk_bytes: u64) -> Self {
        Self {
            volume,
            chunk_bytes,
            changes: Vec::new(),
            issued: 0,
            owner: Epoch::new(0),
            cuts: BTreeMap::new(),
        }
    }

    /// A takeover has returned.
    pub fn owned(&mut self, epoch: Epoch) {
        self.owner = self.owner.max(epoch);
    }

    /// Whether any takeover has returned.
    pub fn was_owned(&self) -> bool {
        self.owner != Epoch::default()
    }

    /// The name that the next request's data must carry, if it is a write.
    pub fn next_write(&self) -> WriteId {
        WriteId(self.issued)
    }

    /// An owner issues a request.
    pub fn issue(&mut self, epoch: Epoch, request: &Request) -> Turn {
        let turn = Turn { epoch, number: self.issued, range: request.range(), is_late: epoch < self.owner };
        self.issued += 1;
        let change = |range, content| Change {
            turn,
            range,
            content,
            outcome: turn.is_late.then_some(Outcome::Late),
            original: None,
        };
        let at = self.place_of(turn);
        match *request {
            Request::Write { .. } => {
                self.changes.insert(at, change(turn.range, Content::Written(WriteId(turn.number))));
            }
            Request::Zero(range) => self.changes.insert(at, change(range, Content::Zeroes)),
            Request::Read(_) | Request::Extents(_) | Request::Changes { .. } => {}
        }
        turn
    }

    /// A request has its answer.
    pub fn answer(&mut self, turn: Turn, answer: &Result<Reply, Failure>) -> Result<(), Violation> {
        match answer {
            Ok(_) if turn.is_late => Err(Violation::Unfenced(turn)),
            Ok(Reply::Done) => self.settle(turn, Outcome::Acknowledged),
            Ok(Reply::Data(data)) => {
                assert_eq!(data.len() as u64, turn.range.len, "{turn} has an answer of another length");
                let sectors = offsets(turn.range).zip(data.chunks(SECTOR_BYTES as usize));
                let shown = sectors
                    .map(|(offset, bytes)| Sector::Shows(sectors::identify(self.volume, offset, bytes)));
                self.explain(turn, shown.collect())
            }
            Ok(Reply::Extents { written, through }) => {
                let described = Range::new(turn.range.offset, through - turn.range.offset);
                let mut shown = vec![Sector::Shows(Content::Zeroes); offsets(described).count()];
                written.iter().for_each(|&part| shown[places(described, part)].fill(Sector::Explained));
                self.explain(turn, shown)
            }
            Err(Failure::Blocked { certain }) if !self.may_be_blocked(turn, *certain) => {
                Err(Violation::Refused(turn))
            }
            Err(
                Failure::Fenced { certain: true }
                | Failure::TimedOut { certain: true }
                | Failure::Blocked { certain: true },
            ) => self.settle(turn, Outcome::Refused),
            Err(Failure::Fenced { .. } | Failure::TimedOut { .. } | Failure::Blocked { .. }) => Ok(()),
            Err(
                Failure::Malformed
                | Failure::BeyondEnd
                | Failure::Refused
                | Failure::ReadOnly
                | Failure::SnapshotDeleted,
            ) => Err(Violation::Refused(turn)),
        }
    }

    /// C11 lets a gateway refuse a trim across a border that waits for an earlier change. The changes that were
    /// cancelled for that trim fail with it, and so do those that were cancelled for them.
    fn may_be_blocked(&self, turn: Turn, certain: bool) -> bool {
        let is_open = |it: &&Change| it.turn.epoch == turn.epoch && !it.outcome.is_some_and(Outcome::is_in);
        let is_waiting_trim = |trim: &Change| {
            let mut earlier = self.changes[..self.place_of(trim.turn)].iter().filter(is_open);
            trim.content == Content::Zeroes
                && trim.range.offset / self.chunk_bytes != (trim.range.end() - 1) / self.chunk_bytes
                && earlier.any(|it| it.range.overlaps(trim.range))
        };
        let Some((own, later)) = self.changes[self.place_of(turn)..].split_first() else { return false };
        let mut covers = later.iter().filter(is_open).filter(|it| it.range.overlaps(own.range));
        own.turn == turn && if certain { is_waiting_trim(own) } else { covers.any(is_waiting_trim) }
    }

    /// The whole blocks that may hold data, now or when the writes in flight end. No range crosses a border.
    pub(crate) fn occupied(&self) -> Vec<Range> {
        occupied_by(&self.changes, self.chunk_bytes)
    }

    fn place_of(&self, turn: Turn) -> usize {
        self.changes.partition_point(|change| change.turn < turn)
    }

    fn settle(&mut self, turn: Turn, outcome: Outcome) -> Result<(), Violation> {
        let at = self.place_of(turn);
        let mut own = self.changes[at..].iter_mut().take_while(|change| change.turn == turn);
        own.try_for_each(|change| change.settle(outcome))
    }

    /// Goes back through the changes before a read, until each sector has met the one that it shows.
    fn explain(&mut self, read: Turn, mut sectors: Vec<Sector>) -> Result<(), Violation> {
        let span = Range::new(read.range.offset, sectors.len() as u64 * SECTOR_BYTES);
        let offset_of = |place: usize| span.offset + place as u64 * SECTOR_BYTES;
        if let Some(place) =
            sectors.iter().position(|sector| matches!(sector, Sector::Shows(Content::Garbage)))
        {
            return Err(Violation::Garbage { read, offset: offset_of(place) });
        }
        let mut open = sectors.iter().filter(|sector| !matches!(sector, Sector::Explained)).count();
        for at in (0..self.place_of(read)).rev() {
            if open == 0 {
                return Ok(());
            }
            for place in places(span, self.changes[at].range) {
                if !matches!(sectors[place], Sector::Explained) {
                    sectors[place] = self.meet(read, offset_of(place), sectors[place], at)?;
                    open -= usize::from(matches!(sectors[place], Sector::Explained));
                }
            }
        }
        sectors.iter().enumerate().try_for_each(|(place, sector)| match *sector {
            Sector::Shows(Content::Written(found)) => {
                Err(Violation::Premature { read, offset: offset_of(place), found })
            }
            _ => Ok(()),
        })
    }

    /// What follows from a sector that no change later than the one at `at` explains.
    fn meet(&mut self, read: Turn, offset: u64, sector: Sector, at: usize) -> Result<Sector, Violation> {
        if self.may_show_either_copy(sector, offset, at) {
            return Ok(Sector::Explained);
        }
        let change = &mut self.changes[at];
        let is_trim = change.content == Content::Zeroes;
        match (sector, change.outcome) {
            (Sector::Shows(content), _)
                if content == change.content && !is_trim && !change.is_void_repeat() =>
            {
                change.settle(Outcome::SeenBy(read)).map(|()| Sector::Explained)
            }
            (_, Some(outcome)) if !outcome.is_in() => Ok(sector),
            (Sector::Shows(Content::Zeroes) | Sector::Trimmed(_), Some(_)) if is_trim => {
                Ok(Sector::Explained)
            }
            (Sector::Shows(Content::Zeroes), None) if is_trim => Ok(Sector::Trimmed(Some(at))),
            (Sector::Trimmed(_), None) if is_trim => Ok(Sector::Trimmed(None)),
            (Sector::Trimmed(Some(trim)), Some(_)) => {
                self.changes[trim].settle(Outcome::SeenBy(read)).map(|()| Sector::Explained)
            }
            (Sector::Trimmed(None), Some(_)) | (Sector::Explained, _) => Ok(Sector::Explained),
            (Sector::Trimmed(_), None) => Ok(sector),
            (Sector::Shows(_), None) => change.settle(Outcome::MissedBy(read)).map(|()| sector),
            (Sector::Shows(content), Some(known)) => {
                let found = if let Content::Written(write) = content { Some(write) } else { None };
                Err(Violation::Missed {
                    read,
                    offset,
                    missed: change.turn.into(),
                    found,
                    known: known.to_string().into(),
                })
            }
        }
    }
}

fn occupied_by(changes: &[Change], chunk_bytes: u64) -> Vec<Range> {
    let mut blocks = BTreeSet::new();
    for Change { range, content, outcome, .. } in changes {
        match (content, outcome.map(Outcome::is_in)) {
            (Content::Written(_), None | Some(true)) => {
                blocks.extend(range.offset / BLOCK_BYTES..range.end().div_ceil(BLOCK_BYTES));
            }
            (Content::Zeroes, Some(true)) => {
                let (first, end) = (range.offset.div_ceil(BLOCK_BYTES), range.end() / BLOCK_BYTES);
                let freed: Vec<u64> = blocks.range(first..end.max(first)).copied().collect();
                freed.iter().for_each(|block| _ = blocks.remove(block));
            }
            _ => {}
        }
    }
    let mut ranges = Vec::<Range>::new();
    for offset in blocks.into_iter().map(|block| block * BLOCK_BYTES) {
        match ranges.last_mut() {
            Some(last) if last.end() == offset && offset % chunk_bytes != 0 => last.len += BLOCK_BYTES,
            _ => ranges.push(Range::new(offset, BLOCK_BYTES)),
        }
    }
    ranges
}

fn offsets(range: Range) -> impl Iterator<Item = u64> {
    (range.offset..range.end()).step_by(SECTOR_BYTES as usize)
}

pub(crate) fn common(a: Range, b: Range) -> Range {
    let offset = a.offset.max(b.offset);
    Range::new(offset, a.end().min(b.end()).saturating_sub(offset))
}

/// Which of the sectors of `span` are in `part`.
fn places(span: Range, part: Range) -> std::ops::Range<usize> {
    let both = common(span, part);
    let first = ((both.offset - span.offset) / SECTOR_BYTES) as usize;
    first..first + (both.len / SECTOR_BYTES) as usize
}
