//! What reads saw, as demands on the order.
//!
//! The changes to one sector have a known order. A read that saw one of them comes after it and before
//! the next. Only zeroes can leave a choice, when several trims are in flight with writes between them.

use std::ops::Range;

use super::open_trims::OpenTrim;
use super::order::{Demand, Gap, Order};
use super::sectors::Sectors;
use super::steps::{Step, StepId};
use super::{Breach, Violation};
use crate::history::{Content, Verb, overlap};

/// Tells `order` of overlaps on one connection, and gives the reads' demands.
pub fn collect(steps: &[Step], order: &mut Order) -> Result<Vec<Demand>, Violation> {
    // For each sector, the latest change that is certainly over; and the changes that may not be.
    let (mut settled, mut open) = (Sectors::default(), Vec::<StepId>::new());
    let mut demands = Vec::new();
    for (id, step) in (0..).zip(steps) {
        for over in open.extract_if(.., |&mut change| steps[change as usize].by < step.sent()) {
            settled.update(&steps[over as usize].span, |latest| *latest = Some(over).max(*latest));
        }
        let touches = |&change: &StepId| {
            let change = &steps[change as usize];
            change.verb() != Verb::Read && overlap(&change.span, &step.span)
        };
        if step.verb() == Verb::Read {
            let meanwhile =
                (id..steps.len() as StepId).take_while(|&later| steps[later as usize].sent() < step.by);
            let rivals: Vec<_> = open.iter().copied().chain(meanwhile).filter(touches).collect();
            for &rival in rivals
                .iter()
                .filter(|&&rival| steps[rival as usize].exchange.shares_connection(step.exchange))
            {
                order.link(rival.min(id), rival.max(id));
            }
            demands.extend(demands_of(steps, id, &settled.get(&step.span), &rivals)?);
            continue;
        }
        for earlier in open.iter().copied().filter(touches) {
            let first = &steps[earlier as usize];
            if !first.exchange.shares_connection(step.exchange) {
                let race =
                    Breach::Unjudgeable.shown_by("two connections raced", [first.exchange, step.exchange]);
                let suspects = [first, step].into_iter().filter_map(OpenTrim::of).collect();
                return Err(Violation { suspects, ..race });
            }
            order.link(earlier, id);
        }
        open.push(id);
    }
    Ok(demands)
}

/// `settled` has the latest change to each of the read's sectors that was over when it was sent, and
/// `rivals` are the changes that were in flight with it.
fn demands_of(
    steps: &[Step],
    read: StepId,
    settled: &[Option<StepId>],
    rivals: &[StepId],
) -> Result<Vec<Demand>, Violation> {
    let step = |id: StepId| &steps[id as usize];
    let Range { start, .. } = step(read).span;
    let settled_at = |sector| settled[(sector - start) as usize];
    let mut edges: Vec<_> = rivals.iter().flat_map(|&id| [step(id).span.start, step(id).span.end]).collect();
    edges.sort_unstable();

    let mut demands = Vec::new();
    for (span, seen) in step(read).exchange.runs() {
        let differs_from_last = |&sector: &u64| {
            sector == span.start
                || settled_at(sector) != settled_at(sector - 1)
                || edges.binary_search(&sector).is_ok()
        };
        for sector in span.clone().filter(differs_from_last) {
            let floor = settled_at(sector);
            let later =
                rivals.iter().copied().filter(|&id| Some(id) > floor && step(id).span.contains(&sector));
            let versions: Vec<_> = [floor].into_iter().chain(later.map(Some)).collect();
            let gaps =
                gaps(&versions, |version| version.map_or(Content::Zeroes, |id| step(id).content()) == seen);
            if gaps.is_empty() {
                return Err(blame(steps, read, floor, sector, seen));
            }
            demands.push(Demand { read, gaps });
        }
    }
    demands.sort_unstable();
    demands.dedup();
    Ok(demands)
}

/// The stretches of a sector's versions during which it held what was seen.
fn gaps(versions: &[Option<StepId>], matches: impl Fn(Option<StepId>) -> bool) -> Vec<Gap> {
    let stretches: Vec<_> = versions.chunk_by(|&a, &b| matches(a) == matches(b)).map(|all| all[0]).collect();
    let gap = |at: usize| Gap { after: stretches[at], before: stretches.get(at + 1).copied().flatten() };
    (0..stretches.len()).filter(|&at| matches(stretches[at])).map(gap).collect()
}

/// Names the breach when a read found something other than `missed` and the changes after it.
fn blame(steps: &[Step], read: StepId, missed: Option<StepId>, sector: u64, seen: Content) -> Violation {
    let what = format!("sector {sector} held {seen:?}");
    let (since, read) = (&steps[read as usize..], &steps[read as usize]);
    let found = steps.iter().find(|step| step.verb() == Verb::Write && step.content() == seen);
    let Some(missed) =
        missed.map(|id| &steps[id as usize]).filter(|_| found.is_none_or(|it| it.sent() < read.by))
    else {
        return Breach::Fenced.shown_by(&format!("{what}, which a later owner wrote"), [read.exchange]);
    };
    let shows_it = |step: &Step| {
        step.exchange
            .runs()
            .any(|(span, content)| content == missed.content() && overlap(&span, &missed.span))
    };
    let breach = if shows_it(read) {
        Breach::Torn
    } else if !missed.exchange.answer.is_success() {
        Breach::Flipped
    } else if found.is_some_and(|found| missed.sent() < found.by) {
        Breach::Swapped
    } else if since.iter().any(shows_it) {
        Breach::Stale
    } else {
        Breach::Lost
    };
    let involved = [Some(read), Some(missed), found].into_iter().flatten().map(|step| step.exchange);
    breach.shown_by(&format!("{what}; the read, the change that it missed, and what it found"), involved)
}
