//! A sequence kept in short vectors of one size.
//!
//! Millions of plain vectors that all grow a little at a time leave the heap a third holes, each too
//! small for the next request. These leave none, and have next to no spare capacity.

use std::ops::Range;

const PART: usize = 32;
/// How much the last part grows at once.
const STEP: usize = 4;

/// Every part but the last is full, and none is empty.
pub struct Row<T>(Vec<Vec<T>>);

impl<T: Copy> Row<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * PART + last.len())
    }

    pub fn get(&self, place: usize) -> T {
        self.0[place / PART][place % PART]
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }

    /// As for a slice.
    pub fn partition_point(&self, before: impl Fn(T) -> bool) -> usize {
        let whole = self.0.partition_point(|part| before(part[part.len() - 1]));
        self.0.get(whole).map_or(self.len(), |part| whole * PART + part.partition_point(|&item| before(item)))
    }

    /// Puts `new` in the place of `old`.
    pub fn splice(&mut self, old: Range<usize>, new: &[T]) {
        for (place, &item) in (old.start..).zip(new) {
            if place < old.end { self.set(place, item) } else { self.insert(place, item) }
        }
        if new.len() < old.len() {
            self.remove(old.start + new.len()..old.end);
        }
    }

    fn set(&mut self, place: usize, item: T) {
        self.0[place / PART][place % PART] = item;
    }

    fn insert(&mut self, place: usize, mut item: T) {
        if self.len().is_multiple_of(PART) {
            self.0.push(Vec::new());
        }
        let mut at = place % PART;
        for part in &mut self.0[place / PART..] {
            let spilt = if part.len() == PART { part.pop() } else { None };
            if part.len() == part.capacity() {
                part.reserve_exact(STEP);
            }
            part.insert(std::mem::take(&mut at), item);
            item = spilt.unwrap_or(item);
        }
    }

    fn remove(&mut self, places: Range<usize>) {
        let len = self.len() - places.len();
        for place in places.start..len {
            self.set(place, self.get(place + places.len()));
        }
        self.0.truncate(len.div_ceil(PART));
        if let Some(last) = self.0.last_mut() {
            last.truncate((len - 1) % PART + 1);
        }
    }
}
