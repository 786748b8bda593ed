//! One snapshot of a volume of two chunks, beside writes, a takeover and the manager's change of mind.
//!
//! Each request goes through its commands one at a time. A command that has been sent may land at any later moment,
//! also after its gateway has died, and its answer may take as long again. A detached volume is the run in which the
//! first gateway dies and the second takes the snapshot.

use stateright::{Model, Property};

use super::HOLDS;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutMistake {
    /// A later write does not wait for its chunk's freeze.
    WritePassesFreeze,
    /// A freeze does not wait for the earlier writes of its chunk.
    FreezePassesWrite,
    /// A new owner freezes before it has resolved the last one's cross-chunk write.
    FreezeBeforeResolving,
    /// A new owner finishes the last one's snapshot.
    SuccessorFinishes,
    /// A chunk keeps no trace of a deletion, so a freeze can arrive after it.
    DeletionLeavesNoTrace,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    /// How many writes the clients send.
    pub writes: usize,
    /// The rule to leave out.
    pub mistake: Option<CutMistake>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Write(usize),
    /// A prepare in chunk 0, a decision in chunk 1, and a resolution in chunk 0.
    Across,
    Freeze(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    kind: Kind,
    epoch: u8,
    /// Each command takes three steps: it is sent, it lands, and it is answered.
    steps: u8,
    /// The set of requests that had been answered when it was submitted.
    follows: u8,
}

/// Its blocks and its snapshot are sets of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Chunk {
    epoch: u8,
    blocks: u8,
    snapshot: Option<u8>,
    has_deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    None,
    Creating {
        epoch: u8,
    },
    Ready,
    Deleting,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    requests: Vec<Request>,
    chunks: [Chunk; 2],
    intent: Option<usize>,
    /// The epoch of the gateway that lives.
    epoch: u8,
    /// Whether that gateway has resolved what the last one left.
    has_resolved: bool,
    record: Record,
    /// The requests that had been answered when the snapshot was asked for.
    required: u8,
    /// How many had been submitted when it was declared made.
    allowed: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Submit(Kind),
    Advance(usize),
    Ask,
    Cut,
    Report,
    GiveUp,
    Delete(usize),
    TakeOver,
    Fence(usize),
    Resolve,
}

impl Request {
    fn is_answered(&self) -> bool {
        self.steps == if self.kind == Kind::Across { 9 } else { 3 }
    }

    fn is_freeze(&self) -> bool {
        matches!(self.kind, Kind::Freeze(_))
    }

    fn touches(&self, chunk: usize) -> bool {
        [Kind::Across, Kind::Write(chunk), Kind::Freeze(chunk)].contains(&self.kind)
    }

    /// The chunk of its present command.
    fn chunk(&self) -> usize {
        match self.kind {
            Kind::Write(chunk) | Kind::Freeze(chunk) => chunk,
            Kind::Across => usize::from(self.steps / 3 == 1),
        }
    }
}

impl State {
    fn answered_writes(&self) -> u8 {
        let writes = (0..).zip(&self.requests).filter(|(_, it)| it.is_answered() && !it.is_freeze());
        writes.map(|(id, _)| 1 << id).sum()
    }

    fn submit(&mut self, kind: Kind) {
        self.requests.push(Request { kind, epoch: self.epoch, steps: 0, follows: self.answered_writes() });
    }

    fn own_freezes(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|it| it.is_freeze() && it.epoch == self.epoch)
    }

    fn is_fenced(&self) -> bool {
        self.chunks.iter().all(|chunk| chunk.epoch == self.epoch)
    }

    fn is_one_instant(&self) -> bool {
        let [Some(lower), Some(upper)] = self.chunks.map(|chunk| chunk.snapshot) else { return false };
        let held = lower | upper;
        let is_sound = |(id, request): (usize, &Request)| {
            let is_whole = request.kind != Kind::Across || (lower & upper) >> id & 1 == 1;
            held >> id & 1 == 0 || is_whole && request.follows & !held == 0 && id < self.allowed
        };
        self.required & !held == 0 && self.requests.iter().enumerate().all(is_sound)
    }
}

impl Cut {
    fn makes(&self, mistake: CutMistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn may_send(&self, state: &State, id: usize) -> bool {
        let request = state.requests[id];
        let waits_for = |earlier: &Request| match (request.kind, earlier.kind) {
            (Kind::Across, Kind::Across) => true,
            (Kind::Freeze(chunk), _) => earlier.touches(chunk) && !self.makes(CutMistake::FreezePassesWrite),
            (_, Kind::Freeze(chunk)) => request.touches(chunk) && !self.makes(CutMistake::WritePassesFreeze),
            _ => false,
        };
        let mut open =
            state.requests[..id].iter().filter(|it| it.epoch == request.epoch && !it.is_answered());
        let is_settled = state.epoch == 0
            || state.has_resolved
            || request.is_freeze() && self.makes(CutMistake::FreezeBeforeResolving);
        state.is_fenced() && is_settled && !open.any(waits_for)
    }

    fn advance(&self, state: &mut State, id: usize) -> Option<()> {
        let request = state.requests[id];
        let is_alive = request.epoch == state.epoch;
        match request.steps % 3 {
            0 => (is_alive && !request.is_answered() && self.may_send(state, id)).then_some(())?,
            1 => {
                let chunk =
                    Some(&mut state.chunks[request.chunk()]).filter(|it| it.epoch == request.epoch)?;
                match (request.kind, request.steps / 3) {
                    (Kind::Freeze(_), _)
                        if chunk.has_deleted && !self.makes(CutMistake::DeletionLeavesNoTrace) => {}
                    (Kind::Freeze(_), _) => chunk.snapshot = chunk.snapshot.or(Some(chunk.blocks)),
                    (Kind::Across, 0) => state.intent = Some(id),
                    (Kind::Across, 2) => (chunk.blocks, state.intent) = (chunk.blocks | 1 << id, None),
                    _ => chunk.blocks |= 1 << id,
                }
            }
            _ => is_alive.then_some(())?,
        }
        state.requests[id].steps += 1;
        Some(())
    }
}

impl Model for Cut {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..state.requests.len()).map(Step::Advance));
        if state.requests.iter().filter(|it| !it.is_freeze()).count() < self.writes {
            steps.extend([Kind::Write(0), Kind::Write(1), Kind::Across].map(Step::Submit));
        }
        match state.record {
            Record::None => steps.push(Step::Ask),
            Record::Creating { epoch }
                if epoch == state.epoch || self.makes(CutMistake::SuccessorFinishes) =>
            {
                steps.extend(state.own_freezes().next().is_none().then_some(Step::Cut));
                let frozen = state.own_freezes().filter(|it| it.is_answered()).count();
                steps.extend((frozen == 2).then_some(Step::Report));
                steps.push(Step::GiveUp);
            }
            Record::Creating { .. } => steps.push(Step::GiveUp),
            Record::Ready => {}
            Record::Deleting => steps.extend([0, 1].map(Step::Delete)),
        }
        match state.epoch {
            0 => steps.push(Step::TakeOver),
            _ if !state.is_fenced() => steps.extend([0, 1].map(Step::Fence)),
            _ => steps.push(Step::Resolve),
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Submit(kind) => state.submit(kind),
            Step::Advance(id) => self.advance(&mut state, id)?,
            Step::Ask => {
                (state.record, state.required) =
                    (Record::Creating { epoch: state.epoch }, state.answered_writes())
            }
            Step::Cut => (0..2).for_each(|chunk| state.submit(Kind::Freeze(chunk))),
            Step::Report => (state.record, state.allowed) = (Record::Ready, state.requests.len()),
            Step::GiveUp => state.record = Record::Deleting,
            Step::Delete(chunk) => {
                (state.chunks[chunk].snapshot, state.chunks[chunk].has_deleted) = (None, true)
            }
            Step::TakeOver => state.epoch += 1,
            Step::Fence(chunk) => state.chunks[chunk].epoch = state.epoch,
            Step::Resolve if state.has_resolved => return None,
            Step::Resolve => {
                let decided = state.intent.take().map_or(0, |id| state.chunks[1].blocks & 1 << id);
                (state.chunks[0].blocks, state.has_resolved) = (state.chunks[0].blocks | decided, true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(HOLDS, |_, state: &State| {
            (state.record != Record::Ready || state.is_one_instant())
                && state.chunks.iter().all(|chunk| !chunk.has_deleted || chunk.snapshot.is_none())
        })]
    }
}
