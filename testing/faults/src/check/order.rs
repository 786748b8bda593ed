//! What must come before what: a step that was over before another was sent, and the links added here.

use std::collections::HashSet;

use super::steps::{Step, StepId};
use super::{Breach, Violation, open_trims};
use crate::history::Moment;

/// How many choices are taken back before the search gives up, and the history fails.
const RETREATS: usize = 1_000_000;

/// A stretch of the order, between two changes or open at an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    pub after: Option<StepId>,
    pub before: Option<StepId>,
}

/// The read must lie in one of the gaps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Demand {
    pub read: StepId,
    pub gaps: Vec<Gap>,
}

/// Never has a cycle.
pub struct Order<'a> {
    steps: &'a [Step<'a>],
    followers: Vec<Vec<StepId>>,
    leaders: Vec<Vec<StepId>>,
    /// The first step of each link, oldest first, so that links can be taken back.
    trail: Vec<StepId>,
}

impl<'a> Order<'a> {
    pub fn new(steps: &'a [Step]) -> Self {
        let unlinked = || vec![Vec::new(); steps.len()];
        Self { steps, followers: unlinked(), leaders: unlinked(), trail: Vec::new() }
    }

    /// `second` must not already precede `first`.
    pub fn link(&mut self, first: StepId, second: StepId) {
        self.followers[first as usize].push(second);
        self.leaders[second as usize].push(first);
        self.trail.push(first);
    }

    pub fn meet(&mut self, mut demands: Vec<Demand>) -> Result<(), Violation> {
        // What leaves no choice comes first, and usually leaves none for the rest.
        demands.sort_by_key(|demand| demand.gaps.len() > 1);
        loop {
            let count = demands.len();
            demands = demands
                .into_iter()
                .filter_map(|demand| self.narrow(demand).transpose())
                .collect::<Result<_, _>>()?;
            if demands.len() == count {
                return self.search(&demands);
            }
        }
    }

    /// Meets a demand that can be met in only one way, or gives it back with the gaps that remain.
    fn narrow(&mut self, Demand { read, gaps }: Demand) -> Result<Option<Demand>, Violation> {
        let mut possible = gaps.clone();
        if possible.len() > 1 {
            let mark = self.trail.len();
            possible.retain(|&gap| {
                let fits = self.place(read, gap);
                self.retreat(mark);
                fits
            });
        }
        match possible[..] {
            [_, _, ..] => Ok(Some(Demand { read, gaps: possible })),
            [gap] if self.place(read, gap) => Ok(None),
            _ => Err(self.blame(read, gaps[0])),
        }
    }

    /// Tries every combination of the remaining choices, and blames the demand that none got past.
    fn search(&mut self, demands: &[Demand]) -> Result<(), Violation> {
        let (mut chosen, mut next, mut retreats, mut furthest) = (Vec::new(), 0, 0, 0);
        while let Some(Demand { read, gaps }) = demands.get(chosen.len()) {
            let mark = self.trail.len();
            if let Some(choice) = (next..gaps.len()).find(|&choice| self.place(*read, gaps[choice])) {
                chosen.push((choice, mark));
                (next, furthest) = (0, chosen.len().max(furthest));
            } else if retreats == RETREATS {
                let read = self.steps[*read as usize].exchange;
                return Err(Breach::Unjudgeable.shown_by("too many trims could explain", [read]));
            } else {
                let Demand { read, gaps } = &demands[furthest];
                let (choice, mark) = chosen.pop().ok_or_else(|| self.blame(*read, gaps[0]))?;
                self.retreat(mark);
                (next, retreats) = (choice + 1, retreats + 1);
            }
        }
        Ok(())
    }

    /// Changes nothing if the read cannot lie there.
    fn place(&mut self, read: StepId, gap: Gap) -> bool {
        let mark = self.trail.len();
        let fits = gap.after.is_none_or(|change| self.try_link(change, read))
            && gap.before.is_none_or(|change| self.try_link(read, change));
        if !fits {
            self.retreat(mark);
        }
        fits
    }

    fn try_link(&mut self, first: StepId, second: StepId) -> bool {
        if self.step(first).by < self.step(second).sent() {
            return true;
        }
        let possible = !self.precedes(second, first);
        if possible {
            self.link(first, second);
        }
        possible
    }

    fn retreat(&mut self, mark: usize) {
        for first in self.trail.drain(mark..).rev() {
            let second = self.followers[first as usize].pop().expect("it is on the trail");
            self.leaders[second as usize].pop();
        }
    }

    /// A chain that appeals to the clock twice can be shortened to one that does so once. So it is enough
    /// to follow links forward from `a` and backward from `b`, and to compare the times at the two ends.
    fn precedes(&self, a: StepId, b: StepId) -> bool {
        let after_a = self.reach(a, &self.followers, |step| step.sent() < self.step(b).by);
        let before_b = self.reach(b, &self.leaders, |step| self.step(a).sent() < step.by);
        let a_by = after_a.iter().map(|&id| self.step(id).by).min();
        after_a.contains(&b) || a_by < before_b.iter().map(|&id| self.step(id).sent()).max()
    }

    fn reach(&self, from: StepId, links: &[Vec<StepId>], matters: impl Fn(&Step) -> bool) -> HashSet<StepId> {
        let (mut found, mut frontier) = (HashSet::from([from]), vec![from]);
        while let Some(id) = frontier.pop() {
            frontier.extend(
                links[id as usize].iter().filter(|&&next| matters(self.step(next)) && found.insert(next)),
            );
        }
        found
    }

    /// Every step, each as early as the links allow.
    pub fn sequence(&self) -> Vec<StepId> {
        let mut earliest: Vec<Moment> = self.steps.iter().map(Step::sent).collect();
        let mut awaited: Vec<usize> = self.leaders.iter().map(Vec::len).collect();
        let mut sequence: Vec<_> =
            (0..self.steps.len() as StepId).filter(|&id| awaited[id as usize] == 0).collect();
        let mut done = 0;
        while let Some(&id) = sequence.get(done) {
            for &follower in &self.followers[id as usize] {
                earliest[follower as usize] = earliest[follower as usize].max(earliest[id as usize]);
                awaited[follower as usize] -= 1;
                sequence.extend((awaited[follower as usize] == 0).then_some(follower));
            }
            done += 1;
        }
        sequence.sort_by_key(|&id| earliest[id as usize]);
        sequence
    }

    fn blame(&self, read: StepId, gap: Gap) -> Violation {
        let suspects = open_trims::suspects(self.steps, self.step(read), gap.before.map(|id| self.step(id)));
        let read = self.step(read).exchange;
        let changes = [gap.after, gap.before].into_iter().flatten().map(|id| self.step(id));
        let shows = |change: &Step| read.runs().any(|(_, content)| content == change.content());
        let torn = gap.before.is_some_and(|id| shows(self.step(id)))
            || gap
                .after
                .is_some_and(|id| self.leaders[id as usize].iter().any(|&it| self.step(it).exchange == read));
        let what = "the read cannot come where it must, given the other reads; the changes around that place follow it";
        let breach = if torn { Breach::Torn } else { Breach::Stale };
        let involved = [read].into_iter().chain(changes.map(|change| change.exchange));
        Violation { suspects, ..breach.shown_by(what, involved) }
    }

    fn step(&self, id: StepId) -> &'a Step<'a> {
        &self.steps[id as usize]
    }
}
