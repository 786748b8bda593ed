//! The definition of a correct volume, run on the order that was found.

use super::sectors::Sectors;
use super::steps::{Step, StepId};
use super::{Breach, Violation};
use crate::history::{Content, Moment, Verb};

pub fn run(steps: &[Step], sequence: &[StepId]) -> Result<(), Violation> {
    let (mut volume, mut now) = (Sectors::default(), Moment(0));
    let mut left = vec![true; steps.len()];
    for &id in sequence {
        let step = &steps[id as usize];
        now = now.max(step.sent());
        let mut right = std::mem::take(&mut left[id as usize]) && now < step.by;
        if step.verb() == Verb::Read {
            let content =
                |change: Option<StepId>| change.map_or(Content::Zeroes, |it| steps[it as usize].content());
            let seen = step.exchange.runs().flat_map(|(span, content)| span.map(move |_| content));
            right &= volume.get(&step.span).into_iter().map(content).eq(seen);
        } else {
            volume.update(&step.span, |latest| right &= latest.replace(id) < Some(id));
        }
        if !right {
            return Err(Breach::Unjudgeable.shown_by("the order that was found is wrong at", [step.exchange]));
        }
    }
    let omitted = left.iter().position(|&left| left).map(|id| steps[id].exchange);
    omitted.map_or(Ok(()), |it| Err(Breach::Unjudgeable.shown_by("the order that was found omits", [it])))
}
