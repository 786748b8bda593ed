//! Judges each snapshot against the history (C21).
//!
//! A snapshot must hold every change that was answered before it was asked for, or before any write that it holds was
//! sent, and the whole of each such write. Each sector of those must show that change or one that may follow it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Breach, Violation};
use crate::history::{Answer, Content, Exchange, History, Moment, Snapshot, Verb};

pub fn judge(history: &History) -> Result<(), Violation> {
    let changes =
        history.exchanges.iter().filter(|it| it.request.0 != Verb::Read && it.answer != Answer::Refused);
    let changes = changes.map(|change| (change.sent, change)).collect();
    for (at, snapshot) in history.snapshots.iter().enumerate() {
        judge_one(&changes, snapshot)?;
        for earlier in history.snapshots[..at].iter().filter(|earlier| earlier.asked == snapshot.asked) {
            let differs = |(span, content): &&(Range<u64>, Content)| {
                runs_in(earlier, span).any(|run| run.1 != *content)
            };
            if let Some((span, _)) = snapshot.runs.iter().find(differs) {
                return Err(wrong(snapshot, &format!("has changed in {span:?}"), []));
            }
        }
    }
    Ok(())
}

fn judge_one(changes: &BTreeMap<Moment, &Exchange>, snapshot: &Snapshot) -> Result<(), Violation> {
    let mut held = BTreeSet::new();
    for (span, content) in snapshot.runs.iter().filter(|run| run.1 != Content::Zeroes) {
        let covers = |write: &&&Exchange| {
            write.request.0 == Verb::Write && write.span().start <= span.start && span.end <= write.span().end
        };
        let write = if let Content::Of(name) = content { changes.get(name).filter(covers) } else { None };
        let write = write.ok_or_else(|| wrong(snapshot, &format!("holds {content:?} in {span:?}"), []))?;
        if write.sent > snapshot.made {
            return Err(wrong(snapshot, "holds a write that was sent after it was made", [*write]));
        }
        held.insert(write.sent);
    }
    let horizon = held.last().map_or(snapshot.asked, |&latest| latest.max(snapshot.asked));
    let possible = || changes.range(..snapshot.made).map(|(_, change)| *change);
    let trims: Vec<_> = possible().rev().filter(|change| change.request.0 != Verb::Write).collect();
    for change in
        possible().filter(|it| it.answer.is_success() && it.ended < horizon || held.contains(&it.sent))
    {
        for (span, content) in runs_in(snapshot, &change.span()) {
            let is_explained = match content {
                Content::Of(name) => !is_before(changes[&name], change),
                _ => is_covered(span.clone(), trims.iter().copied().filter(|trim| !is_before(trim, change))),
            };
            if !is_explained {
                return Err(wrong(
                    snapshot,
                    &format!("shows {content:?} in {span:?}, which is older than"),
                    [change],
                ));
            }
        }
    }
    Ok(())
}

/// Whether one of two overlapping changes takes effect first, if it does at all.
fn is_before(first: &Exchange, second: &Exchange) -> bool {
    first.answer.is_success() && first.ended < second.sent
        || first.owner < second.owner
        || (first.owner, first.connection) == (second.owner, second.connection) && first.sent < second.sent
}

fn is_covered<'a>(span: Range<u64>, mut trims: impl Iterator<Item = &'a Exchange>) -> bool {
    let mut left = vec![span];
    trims.any(|trim| {
        let Range { start, end } = trim.span();
        if left.iter().any(|part| part.start < end && start < part.end) {
            let sides =
                left.iter().flat_map(|part| [part.start..part.end.min(start), part.start.max(end)..part.end]);
            left = sides.filter(|part| !part.is_empty()).collect();
        }
        left.is_empty()
    })
}

/// What was read of a span.
fn runs_in(snapshot: &Snapshot, span: &Range<u64>) -> impl Iterator<Item = (Range<u64>, Content)> {
    let Range { start, end } = *span;
    let first = snapshot.runs.partition_point(|run| run.0.end <= start);
    let runs = snapshot.runs[first..].iter().take_while(move |run| run.0.start < end);
    runs.map(move |(run, content)| (run.start.max(start)..run.end.min(end), *content))
}

fn wrong<const N: usize>(snapshot: &Snapshot, what: &str, exchanges: [&Exchange; N]) -> Violation {
    let Snapshot { asked, made, .. } = snapshot;
    Breach::WrongSnapshot.shown_by(&format!("the one taken from {} to {} {what}", asked.0, made.0), exchanges)
}
