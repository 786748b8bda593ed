//! One read by a reader beside the owner, while that writes across a border again and again (C22).
//!
//! The reader is the shipping [`Attempts`]. The consensus protocol is taken as given, so each chunk serves a request at
//! one instant between its sending and its answer. The walks from [`READERS`](crate::walk::READERS) on check that part.

use parvol_types::reader::{Attempts, Borders, LastDecision};
use parvol_types::request::{CrossChunkId, Decision};
use parvol_types::{Epoch, Seq};
use stateright::{Model, Property};

use crate::snapshots::HOLDS;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderMistake {
    /// The first answers are passed on.
    TakesAnyAnswers,
    /// An ordered attempt asks both chunks at once.
    AsksOutOfOrder,
    /// The lower chunk is never told that its intent has been committed.
    HidesTheCommit,
    /// A new leader says that it shows what its predecessor last said.
    InheritsWhatIsShown,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct BorderRead {
    /// How many writes the owners make.
    pub writes: u64,
    /// The rule to leave out.
    pub mistake: Option<ReaderMistake>,
}

/// A side's data is the number of the last committed write that it shows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    prepared: u64,
    intent: Option<u64>,
    last_resolved: Option<u64>,
    decision: LastDecision,
    data: [u64; 2],
    crosses: bool,
    attempts: Attempts,
    /// With whether the answer had every write that was committed then.
    lower: Option<(Borders, u64, bool)>,
    upper: Option<(LastDecision, u64)>,
    /// Since anything else happened.
    failed_attempts: u8,
    is_right: Option<bool>,
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each name says it")]
pub enum Step {
    Prepare,
    Decide(Decision),
    Resolve,
    /// The lower chunk's next leader resolves any decided intent before it serves.
    Elect,
    ReadLower,
    ReadUpper,
}

fn id(write: u64) -> CrossChunkId {
    CrossChunkId { epoch: Epoch::new(1), seq: Seq(write) }
}

impl State {
    fn fate_of_intent(&self) -> Option<Decision> {
        self.decision.filter(|&(decided, _)| Some(decided) == self.intent.map(id)).map(|(_, fate)| fate)
    }

    fn resolve(&mut self) -> Option<u64> {
        if self.fate_of_intent()? == Decision::Commit {
            self.data[0] = self.prepared;
        }
        self.intent.take()
    }
}

impl BorderRead {
    fn makes(&self, mistake: ReaderMistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn read_lower(&self, state: &mut State) {
        let committed = state.attempts.committed().filter(|_| !self.makes(ReaderMistake::HidesTheCommit));
        let shown = state.intent.filter(|&intent| Some(id(intent)) == committed);
        let passed = state.intent.filter(|_| shown.is_none()).map(id);
        let borders = Borders { shown: shown.or(state.last_resolved).map(id), passed, decision: None };
        let data = shown.unwrap_or(state.data[0]);
        state.lower = Some((borders, data, data == state.data[1]));
    }

    fn judge(&self, state: &mut State) {
        let Some((borders, lower, is_fresh)) = state.lower else { return };
        if !state.attempts.needs_upper(&borders) {
            state.is_right = Some(is_fresh);
        } else if let Some((decision, upper)) = state.upper {
            if state.attempts.accept(&borders, decision) || self.makes(ReaderMistake::TakesAnyAnswers) {
                state.is_right = Some(is_fresh && (!state.crosses || lower == upper));
            }
            (state.lower, state.upper) = (None, None);
            state.failed_attempts += u8::from(state.is_right.is_none());
        }
    }
}

impl Model for BorderRead {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let begin = |crosses| State {
            prepared: 0,
            intent: None,
            last_resolved: None,
            decision: None,
            data: [0; 2],
            crosses,
            attempts: Attempts::new(crosses),
            lower: None,
            upper: None,
            failed_attempts: 0,
            is_right: None,
        };
        vec![begin(false), begin(true)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_right.is_some() || state.failed_attempts > MOST_FAILURES {
            return;
        }
        steps.extend([Step::Resolve, Step::Elect]);
        match state.intent {
            None => steps.extend((state.prepared < self.writes).then_some(Step::Prepare)),
            Some(_) if state.fate_of_intent().is_none() => {
                steps.extend([Decision::Commit, Decision::Abort].map(Step::Decide))
            }
            Some(_) => {}
        }
        let must_wait = state.attempts.is_ordered()
            && state.lower.is_none()
            && !self.makes(ReaderMistake::AsksOutOfOrder);
        steps.extend(state.lower.is_none().then_some(Step::ReadLower));
        steps.extend((state.upper.is_none() && !must_wait).then_some(Step::ReadUpper));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Prepare => (state.prepared, state.intent) = (state.prepared + 1, Some(state.prepared + 1)),
            Step::Decide(fate) => {
                state.decision = Some((id(state.prepared), fate));
                state.data[1] = if fate == Decision::Commit { state.prepared } else { state.data[1] };
            }
            Step::Resolve => state.last_resolved = Some(state.resolve()?),
            Step::Elect => {
                state.resolve();
                state.last_resolved.take_if(|_| !self.makes(ReaderMistake::InheritsWhatIsShown));
            }
            Step::ReadLower => self.read_lower(&mut state),
            Step::ReadUpper => state.upper = Some((state.decision, state.data[1])),
        }
        if matches!(step, Step::ReadLower | Step::ReadUpper) {
            self.judge(&mut state);
        } else {
            state.failed_attempts = 0;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(HOLDS, |_, state: &State| {
            state.is_right != Some(false) && state.failed_attempts <= MOST_FAILURES
        })]
    }
}

/// Once the owner stands still, dead or idle: the attempt under way, one that learns the decision, and one out of turn.
const MOST_FAILURES: u8 = 3;
