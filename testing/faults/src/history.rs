//! What clients sent and what they got back, as a file of JSON lines.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Nanoseconds on the load's clock, which never gives the same reading twice. So the moment at which a
/// request was sent is also its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment(pub u64);

/// Stands for the owner in the requests of a read-only attachment.
pub const READER: Moment = Moment(u64::MAX);

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// `NBD_CMD_READ`.
    Read,
    /// `NBD_CMD_WRITE`.
    Write,
    /// `NBD_CMD_TRIM`, after which a parvol volume reads as zeroes.
    Trim,
    /// `NBD_CMD_WRITE_ZEROES`.
    Zero,
}

/// A verb and its sectors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request(pub Verb, pub Range<u64>);

/// What a sector held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Nothing but zeroes.
    Zeroes,
    /// Exactly what this write sent for this sector.
    Of(Moment),
    /// Anything else.
    Garbage,
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A change was acknowledged.
    Done,
    /// A read returned these runs of sectors.
    Data(Vec<(u64, Content)>),
    /// `EPERM`: the gateway was fenced, and nothing changed.
    Refused,
    /// Any other error, which leaves the outcome open.
    Error(u32),
    /// The connection ended first.
    Silence,
}

/// One request and its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// Before its first byte left.
    pub sent: Moment,
    /// After its answer came.
    pub ended: Moment,
    /// When its attachment was first reached.
    pub owner: Moment,
    /// Which of that attachment's connections it took.
    pub connection: u8,
    /// What was asked.
    pub request: Request,
    /// What came of it.
    pub answer: Answer,
}

/// One reading of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Before it was asked for. This is also its name.
    pub asked: Moment,
    /// After it was reported as made.
    pub made: Moment,
    /// What was read, in order and without overlap.
    pub runs: Vec<(Range<u64>, Content)>,
}

/// One line of the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// The volume's chunks have this many sectors.
    Chunk(u64),
    /// A new owner's gateway finished its first handshake, so its takeover had returned.
    Attached(Moment),
    /// A request ended.
    Ended(Exchange),
    /// A snapshot was read.
    Snapshot(Snapshot),
}

/// All that one load saw of one volume, which read as zeroes before.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The size of a chunk.
    pub chunk: u64,
    /// When each owner was first reached.
    pub owners: Vec<Moment>,
    /// In any order.
    pub exchanges: Vec<Exchange>,
    /// A snapshot may have been read more than once.
    pub snapshots: Vec<Snapshot>,
}

impl History {
    /// Reads what a load recorded.
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut history = Self::default();
        for (line, number) in BufReader::new(file).lines().zip(1..) {
            match serde_json::from_str(&line?).with_context(|| format!("line {number} is not a record"))? {
                Record::Chunk(sectors) => history.chunk = sectors,
                Record::Attached(at) => history.owners.push(at),
                Record::Ended(exchange) => history.exchanges.push(exchange),
                Record::Snapshot(snapshot) => history.snapshots.push(snapshot),
            }
        }
        anyhow::ensure!(history.chunk > 0, "{} does not give the size of a chunk", path.display());
        Ok(history)
    }
}

impl Answer {
    /// Whether the request was served.
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Done | Self::Data(_))
    }
}

impl Exchange {
    /// The sectors.
    pub fn span(&self) -> Range<u64> {
        self.request.1.clone()
    }

    /// Whether the two went down one wire, and so reached the gateway in the order of sending.
    pub fn shares_connection(&self, other: &Self) -> bool {
        (self.owner, self.connection) == (other.owner, other.connection)
    }

    /// What a read returned, and where. Nothing for any other request.
    pub fn runs(&self) -> impl Iterator<Item = (Range<u64>, Content)> {
        let runs = if let Answer::Data(runs) = &self.answer { runs.as_slice() } else { &[] };
        runs.iter().scan(self.span().start, |next, &(sectors, content)| {
            *next += sectors;
            Some((*next - sectors..*next, content))
        })
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { sent, ended, owner, connection, request: Request(verb, span), answer } = self;
        write!(
            out,
            "{verb:?} {} of sectors {span:?} (owner {}, connection {connection}), ",
            sent.0, owner.0
        )?;
        match answer {
            Answer::Data(_) => write!(out, "answered at {}", ended.0),
            _ => write!(out, "{answer:?} at {}", ended.0),
        }
    }
}

/// Whether two spans share a sector.
pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
