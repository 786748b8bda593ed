//! Two small models of snapshots (C21), each searched whole.
//!
//! They share no code with what ships, and take the consensus protocol as given: each chunk has one log, whose
//! entries are final. [`Layers`] is about one chunk's blocks, and [`Cut`] is about the instant that all chunks share.

mod cut;
mod layers;

use std::fmt::Debug;
use std::hash::Hash;

pub use cut::{Cut, CutMistake};
pub use layers::{LayerMistake, Layers};
use stateright::{Checker, HasDiscoveries, Model};

/// The name of each model's one property.
pub(crate) const HOLDS: &str = "the promise holds";

/// The end of a search.
#[derive(Debug)]
pub struct Verdict {
    /// How many distinct states it saw.
    pub states: usize,
    /// The first state and the steps of a shortest run that breaks the promise, if there is one.
    pub counterexample: Option<String>,
}

/// Visits every state of a model, or stops at the first that breaks the promise.
pub fn search<M>(model: M) -> Verdict
where
    M: Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let counterexample = checker.discovery(HOLDS).map(|path| {
        let first = path.clone().into_states().swap_remove(0);
        format!("{first:?}, then {:?}", path.into_actions())
    });
    Verdict { states: checker.unique_state_count(), counterexample }
}
