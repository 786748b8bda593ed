//! Which requests took effect, and by when.
//!
//! A change that was left open has until its error, or the end of its connection: whoever asks after
//! that must wait for its outcome (C5). Every request has until the next owner was reached (C6).

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use super::open_trims::OpenTrim;
use super::{Breach, Violation};
use crate::history::{Answer, Content, Exchange, History, Moment, Verb, overlap};

/// A place in the list of steps, which is in the order of sending.
pub type StepId = u32;

/// Something that happened at one instant between `exchange.sent` and `by`.
pub struct Step<'a> {
    pub exchange: &'a Exchange,
    pub span: Range<u64>,
    pub by: Moment,
}

impl Step<'_> {
    pub fn verb(&self) -> Verb {
        self.exchange.request.0
    }

    pub fn sent(&self) -> Moment {
        self.exchange.sent
    }

    /// What a change leaves in its sectors.
    pub fn content(&self) -> Content {
        if self.verb() == Verb::Write { Content::Of(self.sent()) } else { Content::Zeroes }
    }
}

/// `vanished` names the parts of open trims that are taken not to have landed.
pub fn of<'a>(history: &'a History, vanished: &BTreeSet<OpenTrim>) -> Result<Vec<Step<'a>>, Violation> {
    let mut exchanges: Vec<_> = history.exchanges.iter().collect();
    exchanges.sort_unstable_by_key(|exchange| exchange.sent);
    let seen = writes_seen(&exchanges)?;
    let successor = |owner| history.owners.iter().copied().filter(|&other| other > owner).min();
    let successors: HashMap<_, _> = history.owners.iter().map(|&owner| (owner, successor(owner))).collect();

    let mut steps = Vec::new();
    for (position, &exchange) in exchanges.iter().enumerate() {
        let fence = successors.get(&exchange.owner).copied().flatten().unwrap_or(Moment(u64::MAX));
        let barred = exchange.answer == Answer::Refused || fence < exchange.sent;
        // A write that nobody saw and nobody acknowledged explains nothing, so it may as well have vanished.
        let certain = exchange.answer.is_success() || seen.contains(&exchange.sent);
        if barred && certain {
            let what = format!("it was acknowledged or read; the next owner was reached at {}", fence.0);
            return Err(Breach::Fenced.shown_by(&what, [exchange]));
        }
        let step = |span| Step { exchange, span, by: exchange.ended.min(fence) };
        match exchange.request.0 {
            Verb::Read | Verb::Write => steps.extend(certain.then(|| step(exchange.span()))),
            Verb::Trim | Verb::Zero if barred => {}
            Verb::Trim | Verb::Zero => {
                let trim = step(exchange.span());
                let is_gone = OpenTrim::of(&trim)
                    .is_some_and(|it| vanished.contains(&it) || was_missed(&trim, &exchanges[position..]));
                steps.extend((!is_gone).then_some(trim));
            }
        }
    }
    Ok(steps)
}

/// The writes that some read returned.
fn writes_seen(exchanges: &[&Exchange]) -> Result<HashSet<Moment>, Violation> {
    let mut seen = HashSet::new();
    for &read in exchanges {
        for (span, content) in read.runs() {
            let explains = |write: &Exchange| {
                let covers = write.span().start <= span.start && span.end <= write.span().end;
                write.request.0 == Verb::Write && covers && write.sent < read.ended
            };
            let find = |name| exchanges.binary_search_by_key(&name, |exchange| exchange.sent);
            match content {
                Content::Zeroes => {}
                Content::Of(name) if find(name).is_ok_and(|at| explains(exchanges[at])) => {
                    _ = seen.insert(name)
                }
                _ => return Err(Breach::Garbage.shown_by(&format!("{content:?} in {span:?} of"), [read])),
            }
        }
    }
    Ok(seen)
}

pub fn by_chunk(Range { start, end }: Range<u64>, chunk: u64) -> impl Iterator<Item = Range<u64>> {
    (start / chunk..end.div_ceil(chunk))
        .map(move |index| start.max(index * chunk)..end.min((index + 1) * chunk))
}

/// Zeroes do not name their trim. One that was left open is taken to have landed, unless a read that had
/// to follow it found older data. A wrong guess can only fail a history.
fn was_missed(trim: &Step, later: &[&Exchange]) -> bool {
    later.iter().any(|read| {
        let found = |wanted: &dyn Fn(Moment) -> bool| {
            let is_wanted = |content| matches!(content, Content::Of(write) if wanted(write));
            read.runs().any(|(span, content)| overlap(&span, &trim.span) && is_wanted(content))
        };
        overlap(&read.span(), &trim.span)
            && found(&|write| write < trim.sent())
            && (trim.by < read.sent
                || read.shares_connection(trim.exchange)
                || found(&|write| write > trim.sent()))
    })
}
