//! An ordered map for keys that mostly rise, as slots and command numbers do.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::fmt;

use crate::limits::CHECKPOINT_ENTRIES;
use crate::{EntryId, Prefetch, Seq};

/// A busy log fills this much again between two checkpoints, so shrinking it would only copy it twice.
const KEPT_ITEMS: usize = 4 * CHECKPOINT_ENTRIES as usize;

/// A key that is numbered, so that its place in a run without gaps can be worked out.
pub trait Numbered: Copy + Ord {
    /// Only a hint: a map is right whatever this returns.
    fn number(self) -> u64;
}

impl Numbered for u64 {
    fn number(self) -> u64 {
        self
    }
}

impl Numbered for Seq {
    fn number(self) -> u64 {
        self.0
    }
}

impl Numbered for EntryId {
    fn number(self) -> u64 {
        self.index.0
    }
}

/// A sorted ring buffer. A lookup takes constant time if no number is missing between the key and one end, and
/// is a binary search otherwise. An insertion or removal moves the items between it and the nearer end, so the
/// owner must bound how far out of order they come.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct DequeMap<K, V>(VecDeque<(K, V)>);

impl<K: Numbered, V> DequeMap<K, V> {
    /// How many keys it has.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// An empty map holds no memory.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has the key.
    pub fn contains_key(&self, key: &K) -> bool {
        self.find(*key).is_ok()
    }

    /// The key's value.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(*key).ok().map(|at| &self.0[at].1)
    }

    /// The same, to change.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(*key).ok().map(|at| &mut self.0[at].1)
    }

    /// Returns the value that it replaces.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.find(key) {
            Ok(at) => return Some(std::mem::replace(&mut self.0[at].1, value)),
            Err(at) if at == self.0.len() => self.0.push_back((key, value)),
            Err(at) => self.0.insert(at, (key, value)),
        }
        None
    }

    /// Returns the key's value.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (_, value) = match self.find(*key).ok()? {
            0 => self.0.pop_front(),
            at => self.0.remove(at),
        }?;
        self.shrink();
        Some(value)
    }

    /// In the order of the keys, as are all its iterators.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    /// The items from `first` on.
    pub fn iter_from(&self, first: K) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        let (Ok(at) | Err(at)) = self.find(first);
        self.0.range(at..).map(|(key, value)| (key, value))
    }

    /// Its keys.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.0.iter().map(|(key, _)| key)
    }

    /// Its values.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    /// Its last two items.
    pub fn prefetch_end(&self, cache: impl Prefetch) {
        self.0.iter().rev().take(2).for_each(|item| cache.prefetch(item));
    }

    /// It starts at the back, which is the end that is likely to be in the processor's cache.
    fn find(&self, key: K) -> Result<usize, usize> {
        let Some(&(last, _)) = self.0.back().filter(|last| key <= last.0) else { return Err(self.0.len()) };
        let from_back = (self.0.len() - 1).wrapping_sub(last.number().wrapping_sub(key.number()) as usize);
        let from_front = || key.number().saturating_sub(self.0[0].0.number()) as usize;
        self.try_place(key, from_back)
            .or_else(|| self.try_place(key, from_front()))
            .unwrap_or_else(|| self.0.binary_search_by_key(&key, |it| it.0))
    }

    /// The result of a search, if the key is at this place or belongs there.
    fn try_place(&self, key: K, at: usize) -> Option<Result<usize, usize>> {
        match key.cmp(&self.0.get(at)?.0) {
            Ordering::Equal => Some(Ok(at)),
            Ordering::Less if at == 0 || self.0[at - 1].0 < key => Some(Err(at)),
            Ordering::Less | Ordering::Greater => None,
        }
    }

    /// Gives back the memory of a burst, so that an idle group holds little.
    fn shrink(&mut self) {
        if self.0.is_empty() {
            self.0 = VecDeque::new();
        } else if self.0.capacity() > 16 * self.0.len() && self.0.capacity() > KEPT_ITEMS {
            self.0.shrink_to(4 * self.0.len());
        }
    }
}

impl<K, V> Default for DequeMap<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K, V> IntoIterator for DequeMap<K, V> {
    type Item = (K, V);
    type IntoIter = std::collections::vec_deque::IntoIter<(K, V)>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for DequeMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.0.iter().map(|(key, value)| (key, value))).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::{Index, Term};

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn it_behaves_as_a_tree_does(steps in prop::collection::vec((0..3u8, 0..24u64, 1..3u64), 0..300)) {
            let (mut map, mut tree) = (DequeMap::default(), BTreeMap::new());
            for (value, (kind, index, term)) in steps.into_iter().enumerate() {
                // Some numbers are so far apart that their difference wraps.
                let key = EntryId { index: Index(index.wrapping_sub(2)), term: Term(term) };
                prop_assert_eq!(map.get(&key), tree.get(&key));
                match kind {
                    0 => prop_assert_eq!(map.remove(&key), tree.remove(&key)),
                    _ => prop_assert_eq!(map.insert(key, value), tree.insert(key, value)),
                }
                prop_assert!(map.iter().eq(&tree) && map.iter_from(key).eq(tree.range(key..)));
            }
        }
    }

    #[test]
    fn it_gives_back_the_memory_of_a_burst() {
        let mut map = DequeMap::default();
        (0..10_000u64).for_each(|key| _ = map.insert(key, ()));
        (1..10_000).for_each(|key| _ = map.remove(&key));
        assert!(map.0.capacity() <= KEPT_ITEMS);
        map.remove(&0);
        assert_eq!(map.0.capacity(), 0);
    }
}
