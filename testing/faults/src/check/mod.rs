//! Judges a history: is the whole volume one linearizable register of sectors?
//!
//! A history passes only if the checker finds a single order of its requests in which
//! - each comes between its sending and its answer, and before the next owner's takeover returned;
//! - overlapping requests on one connection come as they were sent, unless both are reads;
//! - a change is one step, however long and across whatever border;
//! - a change that was not acknowledged comes in the same way or not at all, and a refused one not at all;
//! - every read returns just what the steps before it left.
//!
//! That is linearizability with more demanded. A general checker searches for the order, which takes
//! time exponential in the 64 requests in flight. Here every sector names its write and the order of
//! overlapping changes is promised, so the order can be derived:
//!
//! | Module | What it does |
//! |---|---|
//! | `steps` | decides which requests took effect, and by when |
//! | `open_trims` | guesses that for each trim that was not acknowledged |
//! | `sightings` | turns what each read saw into demands on the order |
//! | `order` | meets the demands, or finds the read that makes that impossible |
//! | `readers` | says what is different for a read-only attachment |
//! | `replay` | runs the order on a plain array, so that a mistake above cannot let a history pass |
//! | `snapshots` | holds each snapshot against the history, apart from all that |

mod open_trims;
mod order;
mod readers;
mod replay;
mod sectors;
mod sightings;
mod snapshots;
mod steps;

use std::collections::BTreeSet;
use std::time::Duration;

use self::open_trims::OpenTrim;
use crate::Tally;
use crate::history::{Answer, Exchange, History, Moment, READER, Verb};
use crate::nbd::{EIO, ENOSPC};

/// Which promise a history breaks. One wrong read may break several; this is the likeliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    /// C1.
    #[error("C1: an acknowledged write was lost")]
    Lost,
    /// C2.
    #[error("C2: a read was stale")]
    Stale,
    /// C3.
    #[error("C3: overlapping writes took effect out of order")]
    Swapped,
    /// C4.
    #[error("C4: a read showed part of a write")]
    Torn,
    /// C5.
    #[error("C5: an unacknowledged write was seen both present and absent")]
    Flipped,
    /// C6.
    #[error("C6: a fenced owner's request took effect")]
    Fenced,
    /// C7.
    #[error("C7: a request of the volume's last owner got an error instead of waiting")]
    Failed,
    /// C10.
    #[error("C10: a read returned bytes that nobody had written there")]
    Garbage,
    /// C21.
    #[error("C21: a snapshot is not one instant of the volume")]
    WrongSnapshot,
    /// The history is of no use, and so does not pass.
    #[error("the history cannot be judged")]
    Unjudgeable,
}

/// A breach, and the requests that show it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{breach}: {evidence}")]
pub struct Violation {
    /// The promise.
    pub breach: Breach,
    /// For a person to read.
    pub evidence: String,
    /// The parts of open trims without which there might be no breach, likeliest first.
    suspects: Vec<OpenTrim>,
}

impl Breach {
    fn shown_by<'a>(self, what: &str, exchanges: impl IntoIterator<Item = &'a Exchange>) -> Violation {
        let evidence = exchanges.into_iter().fold(what.to_owned(), |text, each| format!("{text}\n  {each}"));
        Violation { breach: self, evidence, suspects: Vec::new() }
    }
}

/// Judges the data that a history shows, and counts the cases that it reached.
pub fn judge(history: &History) -> Result<Tally, Violation> {
    snapshots::judge(history)?;
    let by_readers = history.exchanges.iter().filter(|it| it.owner == READER);
    if by_readers.clone().next().is_none() {
        return judge_order(history);
    }
    let mut tally = judge_order(&readers::without_readers(history))?;
    judge_order(&readers::with_readers(history)?)?;
    for read in by_readers.filter(|read| read.answer.is_success()) {
        let is_across = read.span().start / history.chunk != (read.span().end - 1) / history.chunk;
        tally.add(
            if is_across { "readers' reads across a border" } else { "readers' reads within a chunk" },
            1,
        );
    }
    Ok(tally)
}

fn judge_order(history: &History) -> Result<Tally, Violation> {
    open_trims::search(|vanished| judge_without(history, vanished))
}

fn judge_without(history: &History, vanished: &BTreeSet<OpenTrim>) -> Result<Tally, Violation> {
    let steps = steps::of(history, vanished)?;
    let mut order = order::Order::new(&steps);
    let demands = sightings::collect(&steps, &mut order)?;
    order.meet(demands)?;
    replay::run(&steps, &order.sequence())?;
    Ok(count(history, &steps))
}

/// For a history whose takeovers began at unknown times: without `--io-timeout`, its last owner gives no errors.
pub fn judge_errors(history: &History) -> Result<(), Violation> {
    let last = history.owners.iter().max();
    first_error(history, |exchange| Some(&exchange.owner) != last)
}

/// An owner gives errors only once a later one has begun to attach, or to a request that has waited for `io_timeout`.
/// A reader gives none.
pub fn judge_errors_amid(
    history: &History,
    takeovers: &[Moment],
    io_timeout: Option<Duration>,
) -> Result<(), Violation> {
    first_error(history, |exchange| {
        let waited = Duration::from_nanos(exchange.ended.0 - exchange.sent.0);
        let has_timed_out = matches!(exchange.answer, Answer::Error(EIO | ENOSPC))
            && io_timeout.is_some_and(|it| waited >= it);
        has_timed_out || takeovers.iter().any(|&began| exchange.owner < began && began < exchange.ended)
    })
}

fn first_error(history: &History, is_excused: impl Fn(&Exchange) -> bool) -> Result<(), Violation> {
    let mut errors =
        history.exchanges.iter().filter(|it| matches!(it.answer, Answer::Error(_) | Answer::Refused));
    let first = errors.find(|exchange| !is_excused(exchange));
    first.map_or(Ok(()), |exchange| Err(Breach::Failed.shown_by("the first is", [exchange])))
}

fn count(history: &History, steps: &[steps::Step]) -> Tally {
    let mut tally = Tally::default();
    for exchange in &history.exchanges {
        let (span, verb) = (exchange.span(), exchange.request.0);
        let across = span.start / history.chunk != (span.end - 1) / history.chunk;
        let name = match (&exchange.answer, verb) {
            (Answer::Data(_), _) => "reads judged",
            (Answer::Done, Verb::Write) if across => "writes acknowledged across a border",
            (Answer::Done, Verb::Write) => "writes acknowledged within a chunk",
            (Answer::Done, _) => "trims acknowledged",
            (Answer::Refused, _) => "requests refused to a fenced owner",
            (_, Verb::Write) if across => "writes left open across a border",
            (_, Verb::Write) => "writes left open within a chunk",
            _ => "reads and trims left open",
        };
        tally.add(name, 1);
    }
    let landed = |step: &&steps::Step| step.verb() == Verb::Write && !step.exchange.answer.is_success();
    tally.add("writes left open that were seen to have landed", steps.iter().filter(landed).count() as u64);
    tally
}
