//! A witness in a virtual machine's memory.

use std::cell::Cell;
use std::rc::Rc;

use crate::{WITNESS_WORDS, Witness};

/// Clones share one mark: keep one, and give one to each run of the process.
#[derive(Clone, Debug, Default)]
pub struct VirtWitness(Rc<Cell<Option<[u64; WITNESS_WORDS]>>>);

impl VirtWitness {
    /// A separate witness with the same mark, as in a snapshot of the machine's memory.
    pub fn snapshot(&self) -> Self {
        Self(Rc::new(Cell::new(self.0.get())))
    }

    /// Forgets the mark, as a reboot or power loss does.
    pub fn clear(&self) {
        self.0.set(None);
    }
}

impl Witness for VirtWitness {
    fn get(&self) -> Option<[u64; WITNESS_WORDS]> {
        self.0.get()
    }

    fn set(&mut self, mark: [u64; WITNESS_WORDS]) {
        self.0.set(Some(mark));
    }
}
