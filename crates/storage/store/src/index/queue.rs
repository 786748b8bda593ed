//! A first-in, first-out queue that may grow to millions of items.
//!
//! A `VecDeque` moves its items when it grows, which at that size holds up the event loop for
//! milliseconds. This queue keeps them in segments, and never moves more than one segment.

use std::collections::VecDeque;

const SEGMENT_ITEMS: usize = 1024;

#[derive(Default)]
pub struct Queue<T> {
    /// None is empty.
    segments: VecDeque<VecDeque<T>>,
    len: usize,
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push_back(&mut self, item: T) {
        match self.segments.back_mut().filter(|segment| segment.len() < SEGMENT_ITEMS) {
            Some(segment) => segment.push_back(item),
            None => self.segments.push_back([item].into()),
        }
        self.len += 1;
    }

    pub fn front(&self) -> Option<&T> {
        self.segments.front()?.front()
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let segment = self.segments.front_mut()?;
        let item = segment.pop_front()?;
        if segment.is_empty() {
            self.segments.pop_front();
        }
        self.len -= 1;
        Some(item)
    }
}

impl<T> Extend<T> for Queue<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push_back(item));
    }
}
