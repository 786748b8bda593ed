//! A volume in which each sector holds the number of the step that last changed it.

use std::collections::HashMap;
use std::ops::Range;

use super::steps::StepId;

const LEAF: u64 = 256;

#[derive(Default)]
pub struct Sectors(HashMap<u64, [Option<StepId>; LEAF as usize]>);

impl Sectors {
    pub fn update(&mut self, span: &Range<u64>, mut change: impl FnMut(&mut Option<StepId>)) {
        for (leaf, within) in leaves(span) {
            self.0.entry(leaf).or_insert([None; _])[within].iter_mut().for_each(&mut change);
        }
    }

    pub fn get(&self, span: &Range<u64>) -> Vec<Option<StepId>> {
        let leaf = |number| self.0.get(&number).unwrap_or(&[None; _]);
        leaves(span).flat_map(|(number, within)| &leaf(number)[within]).copied().collect()
    }
}

fn leaves(&Range { start, end }: &Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    (start / LEAF..end.div_ceil(LEAF)).map(move |leaf| {
        let within = |sector: u64| sector.saturating_sub(leaf * LEAF).min(LEAF) as usize;
        (leaf, within(start)..within(end))
    })
}
