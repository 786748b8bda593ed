//! An array of which few places are filled.

use std::ops::Range;

const GROUP_PLACES: usize = u64::BITS as usize;

/// The values of 64 neighbouring places, in order, and a bit for each place that has one.
#[derive(Clone, Default)]
struct Group<T> {
    filled: u64,
    values: Vec<T>,
}

impl<T> Group<T> {
    /// Where the value of a place is, or would go.
    fn find(&self, place: usize) -> Result<usize, usize> {
        let bit = 1 << (place % GROUP_PLACES);
        let at = (self.filled & (bit - 1)).count_ones() as usize;
        if self.filled & bit == 0 { Err(at) } else { Ok(at) }
    }
}

/// Every operation takes constant time, and an empty place costs one bit.
#[derive(Clone, Default)]
pub struct SparseArray<T>(Vec<Option<Box<Group<T>>>>);

impl<T: Default> SparseArray<T> {
    pub fn get(&self, place: usize) -> Option<&T> {
        let group = self.0.get(place / GROUP_PLACES)?.as_ref()?;
        group.find(place).ok().map(|at| &group.values[at])
    }

    pub fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        let group = self.0.get_mut(place / GROUP_PLACES)?.as_mut()?;
        group.find(place).ok().map(|at| &mut group.values[at])
    }

    pub fn get_or_default(&mut self, place: usize) -> &mut T {
        if place / GROUP_PLACES >= self.0.len() {
            self.0.resize_with(place / GROUP_PLACES + 1, || None);
        }
        let group = self.0[place / GROUP_PLACES].get_or_insert_default();
        let at = group.find(place).unwrap_or_else(|at| {
            group.filled |= 1 << (place % GROUP_PLACES);
            group.values.insert(at, T::default());
            at
        });
        &mut group.values[at]
    }

    /// The place must be filled.
    pub fn remove(&mut self, place: usize) {
        let slot = &mut self.0[place / GROUP_PLACES];
        let group = slot.as_mut().expect("the place is filled");
        group.values.remove(group.find(place).expect("the place is filled"));
        group.filled &= !(1 << (place % GROUP_PLACES));
        slot.take_if(|group| group.filled == 0);
    }

    /// The filled places in a range, in order.
    pub fn range(&self, places: Range<usize>) -> impl Iterator<Item = (usize, &T)> {
        let groups = places.start / GROUP_PLACES..places.end.div_ceil(GROUP_PLACES).min(self.0.len());
        let starts = groups.filter(|&group| self.0[group].is_some()).map(|group| group * GROUP_PLACES);
        starts
            .flat_map(move |start| start.max(places.start)..(start + GROUP_PLACES).min(places.end))
            .filter_map(|place| Some((place, self.get(place)?)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_a_tree_does_and_frees_its_empty_groups() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut array, mut tree) = (SparseArray::<u64>::default(), BTreeMap::new());
        for step in 0..5000 {
            let place = rng.random_range(0..300);
            assert_eq!(array.get_mut(place), tree.get_mut(&place));
            if rng.random_bool(0.3) {
                *array.get_or_default(place) += step;
                *tree.entry(place).or_default() += step;
            } else if tree.remove(&place).is_some() {
                array.remove(place);
            }
            let places = place..place + rng.random_range(0..200);
            assert!(array.range(places.clone()).eq(tree.range(places).map(|(&place, it)| (place, it))));
        }
        tree.into_keys().for_each(|place| array.remove(place));
        assert!(array.0.iter().all(Option::is_none));
    }
}
