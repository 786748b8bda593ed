//! Finds out which of the trims that were left open have landed.
//!
//! Zeroes do not name their trim, so that takes a search. Each trim or write-zeroes lands or vanishes
//! whole (C4, C5). All are first taken to have landed, and those near a conflict are tried as having vanished.
//! No guess can let a wrong history pass: all of it must be put in order, and replayed, under one set of guesses.

use std::collections::{BTreeSet, HashSet};

use super::Violation;
use super::steps::Step;
use crate::history::{Moment, Verb, overlap};

/// How many guesses are taken back before the history fails. Each costs a pass over all of it.
const RETREATS: usize = 200;

/// A trim or write-zeroes that was not acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpenTrim {
    sent: Moment,
}

impl OpenTrim {
    /// `None` for any other step.
    pub fn of(step: &Step) -> Option<Self> {
        let is_open = matches!(step.verb(), Verb::Trim | Verb::Zero) && !step.exchange.answer.is_success();
        is_open.then(|| Self { sent: step.sent() })
    }
}

/// The trims that may be what keeps `read` from coming before `next`, likeliest first.
pub fn suspects(steps: &[Step], read: &Step, next: Option<&Step>) -> Vec<OpenTrim> {
    let meanwhile = steps.iter().filter(|step| step.sent() < read.by && read.sent() < step.by);
    let (from, to) =
        meanwhile.fold((read.sent(), read.by), |(from, to), step| (from.min(step.sent()), to.max(step.by)));
    let near = steps.iter().filter(|step| step.sent() < to && from < step.by);
    let mut near: Vec<_> = near.filter(|step| OpenTrim::of(step).is_some()).collect();
    near.sort_by_key(|step| {
        (OpenTrim::of(step) != next.and_then(OpenTrim::of), !overlap(&step.span, &read.span))
    });
    near.into_iter().filter_map(OpenTrim::of).collect()
}

/// Searches depth first for the trims without which `judge` passes.
///
/// A wrong guess makes violations of its own, so the one reported is that which the most guesses led to.
pub fn search<T>(judge: impl Fn(&BTreeSet<OpenTrim>) -> Result<T, Violation>) -> Result<T, Violation> {
    let (mut untried, mut tried) = (vec![BTreeSet::new()], HashSet::new());
    let mut violations: Vec<Violation> = Vec::new();
    while let Some(vanished) = untried.pop().filter(|vanished| tried.len() <= vanished.len() + RETREATS) {
        if !tried.insert(vanished.clone()) {
            continue;
        }
        let violation = match judge(&vanished) {
            Ok(verdict) => return Ok(verdict),
            Err(violation) => violation,
        };
        untried.extend(violation.suspects.iter().rev().map(|&trim| &vanished | &BTreeSet::from([trim])));
        violations.push(violation);
    }
    let count = |one: &&Violation| violations.iter().filter(|other| other.evidence == one.evidence).count();
    Err(violations.iter().rev().max_by_key(count).expect("the first guess was tried").clone())
}
