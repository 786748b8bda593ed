//! An owner's read that has no round of its own, and that a call to any chunk confirms (C2, C8).
//!
//! The consensus protocol is taken as given: a call with a round succeeds only if its chunk had no later fence at some
//! instant between its sending and its answer. The read may be served by any leader that its chunk has ever had, deposed or
//! resumed from an image, as it was at any time.

use stateright::{Model, Property};

use crate::snapshots::HOLDS;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingMistake {
    /// A call that was made before the read confirms it.
    EarlierCallConfirms,
    /// A leader serves without the commands that the owner was answered.
    ServesWithoutAcked,
    /// The successor writes before it has fenced every chunk.
    WritesBeforeAllFences,
    /// An owner shares rounds although it has been resumed.
    SharesAfterAResume,
}

/// The rule to leave out, if any.
#[derive(Clone, Copy, Debug)]
pub struct SharedRead(pub Option<SharingMistake>);

const MOST_WRITES: u8 = 3;

/// Chunk 0 is read. Its data is the count of its writes, of which the first owner's come first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_fenced: [bool; 2],
    writes: u8,
    first_owners_writes: u8,
    /// What the first owner remembers, and what its image does.
    acked: u8,
    image: Option<u8>,
    is_resumed: bool,
    /// How many writes had been answered when the read was made.
    read: Option<u8>,
    data: Option<u8>,
    /// Whether the unanswered call was made after the read, and whether a majority has confirmed it.
    call: Option<(bool, bool)>,
    is_confirmed: bool,
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each name says it")]
pub enum Step {
    FirstOwnerWrites,
    Fence(usize),
    SuccessorWrites,
    TakeImage,
    Resume,
    Read,
    /// By a leader that has this many writes, and no later fence.
    Serve(u8),
    Call,
    ConfirmIn(usize),
    AnswerCall,
}

impl Model for SharedRead {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use SharingMistake::*;
        let makes = |mistake| self.0 == Some(mistake);
        let may_write = state.writes < MOST_WRITES;
        let has_fenced = state.is_fenced[0] && (state.is_fenced[1] || makes(WritesBeforeAllFences));
        let may_read = state.read.is_none() && (!state.is_resumed || makes(SharesAfterAResume));
        steps.extend(
            (may_write && !state.is_fenced[0] && !state.is_resumed).then_some(Step::FirstOwnerWrites),
        );
        steps.extend((may_write && has_fenced).then_some(Step::SuccessorWrites));
        steps.extend([Step::Fence(0), Step::Fence(1), Step::TakeImage, Step::Resume]);
        steps.extend(may_read.then_some(Step::Read));
        if state.read.is_some() && state.data.is_none() {
            let least = if makes(ServesWithoutAcked) { 0 } else { state.acked };
            steps.extend((least..=state.first_owners_writes).map(Step::Serve));
        }
        match state.call {
            None => steps.push(Step::Call),
            Some((_, false)) => steps.extend((0..2).filter(|&it| !state.is_fenced[it]).map(Step::ConfirmIn)),
            Some((_, true)) => steps.push(Step::AnswerCall),
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::FirstOwnerWrites => {
                state.writes += 1;
                (state.first_owners_writes, state.acked) = (state.writes, state.writes);
            }
            Step::Fence(chunk) => state.is_fenced[chunk] = true,
            Step::SuccessorWrites => state.writes += 1,
            Step::TakeImage => state.image = Some(state.acked),
            // A read that is not in the image ends with the life that made it.
            Step::Resume if state.read.is_some_and(|writes| Some(writes) > state.image) => return None,
            Step::Resume => (state.acked, state.is_resumed) = (state.image?, true),
            Step::Read => state.read = Some(state.writes),
            Step::Serve(writes) => state.data = Some(writes),
            Step::Call => state.call = Some((state.read.is_some(), false)),
            Step::ConfirmIn(_) => state.call.as_mut()?.1 = true,
            Step::AnswerCall => {
                let is_later = state.call.take()?.0;
                state.is_confirmed |=
                    is_later || state.read.is_some() && self.0 == Some(SharingMistake::EarlierCallConfirms);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(HOLDS, |_, state: &State| {
            !state.is_confirmed || state.data.is_none_or(|data| Some(data) >= state.read)
        })]
    }
}
