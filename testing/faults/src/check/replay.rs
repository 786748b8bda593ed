//! The definition of a correct volume, run on the order that was found.

use std::collections::HashMap;

use super::sectors::Sectors;
use super::steps::{Step, StepId};
use super::{Breach, Violation};
use crate::history::{Content, Moment, Verb};

pub fn run(steps: &[Step], sequence: &[StepId]) -> Result<(), Violation> {
    let (mut volume, mut now) = (Sectors::default(), Moment(0));
    let mut latest_reads = HashMap::<_, Sectors>::new();
    let mut left = vec![true; steps.len()];
    for &id in sequence {
        let step = &steps[id as usize];
        now = now.max(step.sent());
        let mut right = std::mem::take(&mut left[id as usize]) && now < step.by;
        let latest_read = latest_reads.entry((step.exchange.owner, step.exchange.connection)).or_default();
        if step.verb() == Verb::Read {
            let changes = volume.get(&step.span);
            let change = |id: &Option<StepId>| id.map(|id| &steps[id as usize]);
            let held = changes.iter().map(|id| change(id).map_or(Content::Zeroes, Step::content));
            right &= held.eq(step.exchange.runs().flat_map(|(span, content)| span.map(move |_| content)));
            right &= !changes
                .iter()
                .filter_map(change)
                .any(|it| it.sent() > step.sent() && it.exchange.shares_connection(step.exchange));
            latest_read.update(&step.span, |latest| *latest = Some(id).max(*latest));
        } else {
            right &= latest_read.get(&step.span).iter().all(|&read| read < Some(id));
            volume.update(&step.span, |latest| right &= latest.replace(id) < Some(id));
        }
        if !right {
            return Err(Breach::Unjudgeable.shown_by("the order that was found is wrong at", [step.exchange]));
        }
    }
    let omitted = left.iter().position(|&left| left).map(|id| steps[id].exchange);
    omitted.map_or(Ok(()), |it| Err(Breach::Unjudgeable.shown_by("the order that was found omits", [it])))
}
