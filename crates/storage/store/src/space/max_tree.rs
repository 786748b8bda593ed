//! An array that quickly finds its first element of at least a given value.

const FAN_OUT: usize = 32;
/// Enough for the segments of the largest store to end in a top level of one element.
const LEVELS: usize = 6;

/// Each element of a level is the maximum of `FAN_OUT` elements of the level below.
#[derive(Default)]
pub struct MaxTree([Vec<u16>; LEVELS]);

impl MaxTree {
    pub fn max(&self) -> u16 {
        self.0[LEVELS - 1].first().copied().unwrap_or(0)
    }

    /// An element that was never set is zero.
    pub fn get(&self, place: usize) -> u16 {
        self.0[0].get(place).copied().unwrap_or(0)
    }

    /// Gives the old value.
    pub fn set(&mut self, mut place: usize, mut value: u16) -> u16 {
        let old = self.get(place);
        for level in &mut self.0 {
            level.resize(level.len().max((place + 1).next_multiple_of(FAN_OUT)), 0);
            if std::mem::replace(&mut level[place], value) == value {
                break;
            }
            place /= FAN_OUT;
            value = level[place * FAN_OUT..][..FAN_OUT].iter().copied().fold(0, u16::max);
        }
        old
    }

    /// `least` must be from 1 to [`max`](Self::max).
    pub fn first_at_least(&self, least: u16) -> usize {
        self.0.iter().rev().fold(0, |above, level| {
            let within = level[above * FAN_OUT..][..FAN_OUT].iter().position(|&value| value >= least);
            above * FAN_OUT + within.expect("the level above says that there is one")
        })
    }
}
