//! What a reader beside the owner is held to (C22).
//!
//! Its read is one step in each chunk, and shows no change in part. It does not wait for a change that was left open, so
//! for it such a change may land until the next owner is reached.

use std::collections::HashMap;

use super::{Breach, Violation};
use crate::history::{Answer, Content, Exchange, History, Moment, READER, Request, Verb, overlap};

/// Only what the owners saw.
pub fn without_readers(history: &History) -> History {
    let exchanges = history.exchanges.iter().filter(|exchange| exchange.owner != READER).cloned().collect();
    with_only(history, exchanges)
}

fn with_only(history: &History, exchanges: Vec<Exchange>) -> History {
    History { exchanges, owners: history.owners.clone(), snapshots: Vec::new(), ..*history }
}

/// The history that must be linearizable with the readers' reads in it.
pub fn with_readers(history: &History) -> Result<History, Violation> {
    let writes = history.exchanges.iter().filter(|exchange| exchange.request.0 == Verb::Write);
    let writes: HashMap<Moment, &Exchange> = writes.map(|write| (write.sent, write)).collect();
    let mut exchanges = Vec::new();
    for exchange in &history.exchanges {
        match (exchange.owner, &exchange.answer) {
            (READER, Answer::Data(_)) => {
                let parts = split(exchange, history.chunk);
                if parts.len() > 1 {
                    check_whole(history, &writes, exchange)?;
                    check_trims_whole(history, exchange)?;
                }
                exchanges.extend(parts);
            }
            (READER, Answer::Silence) => {}
            (READER, _) => return Err(Breach::Failed.shown_by("it was a reader's", [exchange])),
            // Each chunk orders its own part. The owner cannot tell, and is held to one step without the readers.
            (_, Answer::Data(_)) => exchanges.extend(split(exchange, history.chunk)),
            (_, Answer::Silence | Answer::Error(_)) => {
                exchanges.push(Exchange { ended: Moment(u64::MAX), ..exchange.clone() })
            }
            _ => exchanges.push(exchange.clone()),
        }
    }
    Ok(with_only(history, exchanges))
}

fn split(read: &Exchange, chunk: u64) -> Vec<Exchange> {
    let part = |span: std::ops::Range<u64>| {
        let runs = read.runs().filter(|(run, _)| overlap(run, &span));
        let runs =
            runs.map(|(run, content)| (run.end.min(span.end) - run.start.max(span.start), content)).collect();
        Exchange { request: Request(Verb::Read, span), answer: Answer::Data(runs), ..read.clone() }
    };
    super::steps::by_chunk(read.span(), chunk).map(part).collect()
}

/// Wherever a write that the read shows has sectors, the read must show it or something later.
fn check_whole(
    history: &History,
    writes: &HashMap<Moment, &Exchange>,
    read: &Exchange,
) -> Result<(), Violation> {
    let shown = read
        .runs()
        .filter_map(|(_, content)| if let Content::Of(name) = content { writes.get(&name) } else { None });
    for &write in shown.filter(|it| it.span().start / history.chunk != (it.span().end - 1) / history.chunk) {
        let may_have_trimmed = |sector| {
            let is_trim = |it: &&Exchange| matches!(it.request.0, Verb::Trim | Verb::Zero);
            let mut trims = history.exchanges.iter().filter(is_trim);
            trims
                .any(|trim| write.sent < trim.sent && trim.sent < read.ended && trim.span().contains(&sector))
        };
        let is_older = |(run, content): (std::ops::Range<u64>, Content)| match content {
            _ if !overlap(&run, &write.span()) => false,
            Content::Of(other) => other < write.sent,
            _ => ![run.start.max(write.span().start), run.end.min(write.span().end) - 1]
                .into_iter()
                .all(may_have_trimmed),
        };
        if read.runs().any(is_older) {
            return Err(
                Breach::Torn.shown_by("a reader saw it on one side of the border only", [read, write])
            );
        }
    }
    Ok(())
}

/// Where a write meets zeroes at a border, some trim that may have made those zeroes must have spared the write.
fn check_trims_whole(history: &History, read: &Exchange) -> Result<(), Violation> {
    let border = (read.span().end - 1) / history.chunk * history.chunk;
    let shown = |sector| read.runs().find(|(run, _)| run.contains(&sector)).map(|(_, content)| content);
    let (zeroed, kept, write) = match (shown(border - 1), shown(border)) {
        (Some(Content::Zeroes), Some(Content::Of(write))) => (border - 1, border, write),
        (Some(Content::Of(write)), Some(Content::Zeroes)) => (border, border - 1, write),
        _ => return Ok(()),
    };
    let there = || history.exchanges.iter().filter(|it| it.span().contains(&zeroed) && it.sent < read.ended);
    let is_in = |it: &&Exchange| it.sent == write || it.answer.is_success() && it.ended < read.sent;
    let written = there().filter(|it| it.request.0 == Verb::Write).filter(is_in).map(|it| it.sent).max();
    let is_trim = |it: &&Exchange| matches!(it.request.0, Verb::Trim | Verb::Zero);
    let trims = Vec::from_iter(there().filter(is_trim).filter(|it| written.is_some_and(|at| at < it.sent)));
    if trims.is_empty() || trims.iter().any(|trim| trim.sent < write || !trim.span().contains(&kept)) {
        return Ok(());
    }
    Err(Breach::Torn.shown_by("a reader saw it on one side of the border only", [read, trims[0]]))
}
