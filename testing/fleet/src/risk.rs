//! The chance that simultaneous failures stall or lose some chunk, counted exactly from a placement.
//!
//! Every set of failed parts of one size is taken to be as likely as any other.

use std::collections::{BTreeMap, BTreeSet, HashSet};

#[derive(Debug, PartialEq)]
pub struct Risk {
    /// That two failures leave some chunk with one replica.
    pub two_stall: f64,
    /// That three leave some chunk with one or none.
    pub three_stall: f64,
    pub three_lose: f64,
    /// How many others a part shares a chunk with, at least and at most.
    pub peers: (usize, usize),
}

impl Risk {
    /// From the three distinct parts that hold each chunk, out of this many.
    pub fn of(chunks: impl Iterator<Item = [u32; 3]>, parts: u32) -> Self {
        let sorted = chunks.map(|mut holders| {
            holders.sort_unstable();
            holders
        });
        let copysets: HashSet<_> = sorted.collect();
        let mut peers = BTreeMap::<u32, BTreeSet<u32>>::new();
        for &[a, b, c] in &copysets {
            for (one, others) in [(a, [b, c]), (b, [a, c]), (c, [a, b])] {
                peers.entry(one).or_default().extend(others);
            }
        }
        let degrees = || peers.values().map(BTreeSet::len);
        let pairs = degrees().sum::<usize>() as f64 / 2.0;
        // Inclusion and exclusion over the three pairs within a triple.
        let paths = degrees().map(|degree| degree * (degree - 1) / 2).sum::<usize>() as f64;
        let common =
            |own: &BTreeSet<u32>| own.iter().map(|it| own.intersection(&peers[it]).count()).sum::<usize>();
        let triangles = peers.values().map(common).sum::<usize>() as f64 / 6.0;
        let n = f64::from(parts);
        let (all_pairs, all_triples) = (n * (n - 1.0) / 2.0, n * (n - 1.0) * (n - 2.0) / 6.0);
        Self {
            two_stall: pairs / all_pairs,
            three_stall: (pairs * (n - 2.0) - paths + triangles) / all_triples,
            three_lose: copysets.len() as f64 / all_triples,
            peers: (degrees().min().unwrap_or(0), degrees().max().unwrap_or(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chances_are_those_of_trying_every_set_of_failures() {
        let chunks = [[0, 1, 2], [2, 1, 0], [1, 2, 3], [0, 3, 4], [5, 6, 7]];
        let share = |failures: u32, replicas: usize| {
            let sets = Vec::from_iter((0u32..1 << 9).filter(|set| set.count_ones() == failures));
            let takes =
                |set: u32, chunk: &[u32; 3]| chunk.iter().filter(|&part| set >> part & 1 == 1).count();
            let harmful =
                sets.iter().filter(|&&set| chunks.iter().any(|chunk| takes(set, chunk) >= replicas));
            harmful.count() as f64 / sets.len() as f64
        };
        assert_eq!(
            Risk::of(chunks.into_iter(), 9),
            Risk { two_stall: share(2, 2), three_stall: share(3, 2), three_lose: share(3, 3), peers: (2, 4) }
        );
    }
}
