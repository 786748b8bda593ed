//! One sector of one chunk, on replicas that apply a log, restart from a checkpoint, resync and repair each other.
//!
//! Every log of a given length is tried. A replica that has applied all of it must show the right value in each
//! snapshot that is left, and in its top layer. Any replica may send to any that is behind it, as a leader does
//! before its seal. Stamps are coarse in the store, so a piece may be sent although nothing has changed.
//!
//! A rollback (C26) empties the layers above a snapshot and stamps them with its slot, so to a resync it is a write.

use stateright::{Model, Property};

use super::HOLDS;

/// The slot that names the top layer.
const TOP: u8 = u8::MAX;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayerMistake {
    /// A resync sends the sector as it is now, and the follower puts it in its top layer.
    ResyncIgnoresLayers,
    /// A pass reads the leader's top layer even after the leader has frozen the one that it began with.
    PassFollowsTheTop,
    /// A pass sends the newest layer first.
    NewestLayerFirst,
    /// An entry is applied to the top layer, whatever its slot.
    ReplayIntoTheTop,
    /// A repair takes blocks that have changed since the damaged layer was frozen, as it may in a top layer.
    RepairFromAfterTheLayer,
    /// A repair takes a layer that was frozen before the last change that the damaged one shows.
    RepairFromAnOlderLayer,
    /// A repair takes blocks from before the layer began, which then hide what is replayed below it.
    RepairFromBeforeTheLayer,
    /// A repair takes a layer back to its freeze, although it has shown later changes since another replica deleted it.
    RepairUndoesALaterChange,
    /// A rollback leaves no stamp on what it empties.
    RollbackLeavesNoStamp,
    /// A replica applies a rollback although it has taken blocks or layers from one that is past it.
    RollbackAfterACopy,
    /// A follower inherits from a layer that shows entries from after its freeze.
    InheritFromAFuzzyLayer,
    /// A follower that inherits a piece does not keep its stamp.
    InheritWithoutTheStamp,
    /// A follower that is sent later entries than a layer should show does not note how far the sender's blocks reach.
    CopyHidesItsSource,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Layers {
    /// The length of the logs.
    pub entries: u8,
    /// How many replicas there are.
    pub replicas: usize,
    /// How many passes, repairs and restarts a run has in all.
    pub upsets: u8,
    /// Whether each log has a rollback. Otherwise none has.
    pub rolls_back: bool,
    /// The rule to leave out.
    pub mistake: Option<LayerMistake>,
}

/// A write stores its own slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Write,
    Trim,
    Freeze,
    Delete(u8),
    /// To the snapshot of this slot. It deletes the later ones.
    Rollback(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Layer {
    slot: u8,
    /// Absent if the layer below shows through.
    value: Option<u8>,
    stamp: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    applied: u8,
    checkpoint: u8,
    log_only_after: Option<u8>,
    /// The last slot that another replica's blocks or layers have shown it. Only rollbacks need it.
    foreign: u8,
    /// Oldest first.
    layers: Vec<Layer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pass {
    from: usize,
    to: usize,
    through: u8,
    /// Each layer that is left, and the slot after which its changes are wanted. The next one is last.
    layers: Vec<(u8, u8)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Entry>,
    replicas: Vec<Replica>,
    pass: Option<Pass>,
    upsets: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Apply(usize),
    Restart(usize),
    Begin { from: usize, to: usize },
    Piece { even_if_unchanged: bool },
    End,
    CutShort,
    Abandon,
    Repair { from: usize, to: usize, layer: usize },
}

/// The slots of the snapshots that exist after these entries.
fn snapshots(log: &[Entry]) -> Vec<u8> {
    (1..).zip(log).fold(Vec::new(), |mut kept, (slot, entry)| {
        match *entry {
            Entry::Freeze => kept.push(slot),
            Entry::Delete(deleted) => kept.retain(|&it| it != deleted),
            Entry::Rollback(to) => kept.retain(|&it| it <= to),
            Entry::Write | Entry::Trim => {}
        }
        kept
    })
}

fn true_value(log: &[Entry], through: u8) -> u8 {
    (1..=through).zip(log).fold(0, |value, (slot, entry)| match *entry {
        Entry::Write => slot,
        Entry::Trim => 0,
        Entry::Rollback(to) => true_value(log, to),
        Entry::Freeze | Entry::Delete(_) => value,
    })
}

impl Replica {
    /// The first layer that was frozen at or after a slot.
    fn layer_of(&self, slot: u8) -> usize {
        self.layers.iter().position(|layer| layer.slot >= slot).expect("the top follows every slot")
    }

    fn read(&self, at: usize) -> u8 {
        self.layers[..=at].iter().rev().find_map(|layer| layer.value).unwrap_or(0)
    }

    fn stamp(&self, at: usize) -> u8 {
        self.layers[..=at].iter().map(|layer| layer.stamp).max().unwrap_or(0)
    }

    fn blocks_through(&self) -> u8 {
        self.log_only_after.unwrap_or(self.applied)
    }

    fn put(&mut self, at: usize, value: u8, stamp: u8) {
        self.layers[at].value = Some(value);
        self.layers[at].stamp = self.layers[at].stamp.max(stamp);
        self.drop_needless_zero(at);
    }

    /// The store keeps a zero only where a layer below has something to hide.
    fn drop_needless_zero(&mut self, at: usize) {
        if self.layers[..at].iter().all(|layer| layer.value.is_none()) {
            self.layers[at].value.take_if(|value| *value == 0);
        }
    }

    fn freeze(&mut self, slot: u8) {
        if self.layers.iter().all(|layer| layer.slot < slot || layer.slot == TOP) {
            self.layers.last_mut().expect("there is a top").slot = slot;
            self.layers.push(Layer { slot: TOP, value: None, stamp: 0 });
        }
    }

    /// Merges away the layers up to a slot that are not among those that exist there.
    fn keep_only(&mut self, kept: &[u8], through: u8) {
        while let Some(at) = self.layers.iter().position(|it| it.slot <= through && !kept.contains(&it.slot))
        {
            let parent = self.layers.remove(at);
            let child = &mut self.layers[at];
            (child.value, child.stamp) = (child.value.or(parent.value), child.stamp.max(parent.stamp));
            self.drop_needless_zero(at);
        }
    }
}

impl Layers {
    fn makes(&self, mistake: LayerMistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn apply(&self, replica: &mut Replica, log: &[Entry]) {
        replica.applied += 1;
        let slot = replica.applied;
        let at = replica.layer_of(if self.makes(LayerMistake::ReplayIntoTheTop) { TOP } else { slot });
        let may_hold_data = replica.layers[..=at].iter().any(|layer| layer.value > Some(0));
        match log[usize::from(slot) - 1] {
            Entry::Write if replica.log_only_after.is_none() => replica.put(at, slot, slot),
            Entry::Trim if may_hold_data => replica.put(at, 0, slot),
            Entry::Write | Entry::Trim => {}
            Entry::Freeze => replica.freeze(slot),
            entry @ (Entry::Delete(_) | Entry::Rollback(_)) => {
                if let Entry::Rollback(to) = entry {
                    self.roll_back(replica, to, slot);
                }
                replica.checkpoint = slot;
                replica.keep_only(&snapshots(&log[..slot.into()]), slot);
            }
        }
    }

    fn roll_back(&self, replica: &mut Replica, to: u8, slot: u8) {
        if replica.foreign >= slot && !self.makes(LayerMistake::RollbackAfterACopy) {
            replica.log_only_after = replica.log_only_after.or(Some(slot - 1));
        }
        let (base, last) = (replica.layer_of(to), replica.layer_of(slot));
        if replica.layers[base].slot == to {
            for layer in replica.layers[base + 1..=last].iter_mut() {
                if layer.value.take().is_some() && !self.makes(LayerMistake::RollbackLeavesNoStamp) {
                    layer.stamp = layer.stamp.max(slot);
                }
            }
        }
    }

    fn note_foreign(&self, replica: &mut Replica, slot: u8) {
        replica.foreign = replica.foreign.max(if self.rolls_back { slot } else { 0 });
    }

    fn begin(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let (through, since) = (state.replicas[from].applied, state.replicas[to].blocks_through());
        (since < through && state.replicas[to].applied <= through).then_some(())?;
        let frozen = snapshots(&state.log[..through.into()]);
        let mut layers = vec![(TOP, since)];
        if !self.makes(LayerMistake::ResyncIgnoresLayers) {
            let own = state.replicas[to].layers.iter().map(|it| it.slot).filter(|&slot| slot <= through);
            if !own.eq(frozen.iter().copied()) {
                self.note_foreign(&mut state.replicas[to], through);
            }
            state.replicas[to].keep_only(&frozen, through);
            frozen.iter().for_each(|&slot| state.replicas[to].freeze(slot));
            let last = if self.makes(LayerMistake::PassFollowsTheTop) { TOP } else { through + 1 };
            let slots: Vec<u8> = frozen.into_iter().filter(|&slot| slot > since).chain([last]).collect();
            layers = slots.iter().copied().zip([since].into_iter().chain(slots.clone())).collect();
        }
        if !self.makes(LayerMistake::NewestLayerFirst) {
            layers.reverse();
        }
        state.pass = Some(Pass { from, to, through, layers });
        Some(())
    }

    fn send_piece(&self, state: &mut State, even_if_unchanged: bool) -> Option<()> {
        let pass = state.pass.as_mut()?;
        let (slot, since) = pass.layers.pop()?;
        let source = &state.replicas[pass.from];
        let at = source.layer_of(slot);
        let (value, stamp) = (source.read(at), source.stamp(at));
        let is_inherited = value > 0 && source.layers[at].value.is_none() && slot != TOP;
        // The source may have merged this layer for a replica that is past a rollback.
        let is_from_later = stamp > slot && !self.makes(LayerMistake::CopyHidesItsSource);
        let shown = if is_from_later { source.foreign.max(source.applied).max(stamp) } else { stamp };
        if stamp > since || even_if_unchanged {
            let sink = &mut state.replicas[pass.to];
            let at = sink.layer_of(slot);
            let is_fuzzy = at > 0
                && sink.stamp(at - 1) > sink.layers[at - 1].slot
                && !self.makes(LayerMistake::InheritFromAFuzzyLayer);
            let is_shadowed = self.rolls_back && (sink.layers[at].value.is_some() || is_fuzzy);
            self.note_foreign(sink, shown);
            if !is_inherited || is_shadowed {
                sink.put(at, value, stamp);
            } else if self.rolls_back && !self.makes(LayerMistake::InheritWithoutTheStamp) {
                sink.layers[at].stamp = sink.layers[at].stamp.max(stamp);
            }
        }
        Some(())
    }

    fn end(state: &mut State, is_whole: bool) -> Option<()> {
        let Pass { to, through, .. } = state.pass.take().filter(|pass| pass.layers.is_empty() == is_whole)?;
        let sink = &mut state.replicas[to];
        sink.log_only_after = (!is_whole).then(|| sink.blocks_through());
        (sink.applied, sink.checkpoint) = (through, through);
        Some(())
    }

    fn repair(&self, state: &mut State, from: usize, to: usize, at: usize) -> Option<()> {
        let (source, sink) = (&state.replicas[from], &state.replicas[to]);
        let is_receiving = state.pass.as_ref().is_some_and(|pass| pass.to == to);
        let latest =
            if self.makes(LayerMistake::RepairUndoesALaterChange) { sink.layers[at].slot } else { TOP };
        let through = sink.stamp(at).min(latest).min(if is_receiving { TOP } else { sink.applied });
        let below = at.checked_sub(1).map_or(0, |below| sink.layers[below].slot);
        let through =
            if self.makes(LayerMistake::RepairFromBeforeTheLayer) { through } else { through.max(below) };
        let found = source.layer_of(below + 1);
        let is_too_old =
            source.layers[found].slot < through && !self.makes(LayerMistake::RepairFromAnOlderLayer);
        (source.blocks_through() >= through && !is_too_old).then_some(())?;
        let (value, stamp) = (source.read(found), source.stamp(found));
        (stamp <= sink.layers[at].slot || self.makes(LayerMistake::RepairFromAfterTheLayer)).then_some(())?;
        let shown = source.applied.max(source.foreign).max(stamp);
        self.note_foreign(&mut state.replicas[to], shown);
        state.replicas[to].put(at, value, stamp);
        Some(())
    }
}

impl Model for Layers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let longer = |log: Vec<Entry>| {
            let deletions = snapshots(&log).into_iter().map(Entry::Delete);
            let entries = [Entry::Write, Entry::Trim, Entry::Freeze].into_iter().chain(deletions);
            let rollbacks = snapshots(&log).into_iter().filter(|_| self.rolls_back).map(Entry::Rollback);
            let entries = entries.chain(rollbacks);
            entries.map(move |entry| [&log[..], &[entry]].concat())
        };
        let logs =
            (0..self.entries).fold(vec![Vec::new()], |logs, _| logs.into_iter().flat_map(longer).collect());
        let layers = vec![Layer { slot: TOP, value: None, stamp: 0 }];
        let replicas = vec![
            Replica { applied: 0, checkpoint: 0, log_only_after: None, foreign: 0, layers };
            self.replicas
        ];
        let start = |log| State { log, replicas: replicas.clone(), pass: None, upsets: self.upsets };
        let is_wanted = |entry: &Entry| {
            matches!(entry, Entry::Rollback(_)) || *entry == Entry::Freeze && !self.rolls_back
        };
        logs.into_iter().filter(|log| log.iter().any(is_wanted)).map(start).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([false, true].map(|even_if_unchanged| Step::Piece { even_if_unchanged }));
        steps.extend([Step::End, Step::CutShort, Step::Abandon]);
        for to in 0..self.replicas {
            steps.extend([Step::Apply(to), Step::Restart(to)]);
            for from in (0..self.replicas).filter(|&from| from != to) {
                steps.push(Step::Begin { from, to });
                steps.extend((0..state.replicas[to].layers.len()).map(|layer| Step::Repair {
                    from,
                    to,
                    layer,
                }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        if let Step::Restart(_) | Step::Begin { .. } | Step::Repair { .. } = step {
            state.upsets = state.upsets.checked_sub(1)?;
        }
        match step {
            Step::Apply(at) => {
                let is_receiving = state.pass.as_ref().is_some_and(|pass| pass.to == at);
                (state.replicas[at].applied < self.entries && !is_receiving).then_some(())?;
                self.apply(&mut state.replicas[at], &state.log);
            }
            Step::Restart(at) => {
                state.replicas[at].applied = state.replicas[at].checkpoint;
                state.pass.take_if(|pass| pass.from == at || pass.to == at);
            }
            Step::Begin { from, to } => {
                (state.pass.is_none() && state.replicas[from].log_only_after.is_none()).then_some(())?;
                self.begin(&mut state, from, to)?;
            }
            Step::Piece { even_if_unchanged } => self.send_piece(&mut state, even_if_unchanged)?,
            Step::End => Self::end(&mut state, true)?,
            Step::CutShort => Self::end(&mut state, false)?,
            Step::Abandon => drop(state.pass.take()?),
            Step::Repair { from, to, layer } => self.repair(&mut state, from, to, layer)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(HOLDS, |model: &Self, State { log, replicas, .. }| {
            let mut finished = replicas.iter().filter(|replica| replica.blocks_through() == model.entries);
            finished.all(|replica| {
                let mut slots = snapshots(log).into_iter().chain([TOP]);
                slots.all(|slot| replica.read(replica.layer_of(slot)) == true_value(log, slot))
            })
        })]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 301, which only the largest search reaches.
    #[test]
    fn a_second_repair_does_not_bring_back_what_a_trim_found_gone() {
        let holds = |mistake| {
            let model = Layers { entries: 4, replicas: 3, upsets: 2, rolls_back: false, mistake };
            let log = [Entry::Write, Entry::Freeze, Entry::Trim, Entry::Delete(2)];
            let start = model.init_states().into_iter().find(|state| state.log == log).unwrap();
            let (repair, apply) = (|from| Step::Repair { from, to: 2, layer: 0 }, Step::Apply(2));
            let steps = [0, 0, 0, 0, 1, 1, 2].map(Step::Apply).into_iter();
            let steps = steps.chain([repair(0), apply, apply, repair(1), apply]);
            let end = steps.fold(start, |state, step| model.next_state(&state, step).unwrap_or(state));
            (model.properties()[0].condition)(&model, &end)
        };
        assert!(holds(None) && !holds(Some(LayerMistake::RepairUndoesALaterChange)));
    }

    /// Whether the promise holds after those of these steps that are possible, once replica 2 has applied the rest.
    fn holds_after(log: &[Entry], steps: &[Step], mistake: Option<LayerMistake>) -> bool {
        let model = Layers { entries: log.len() as u8, replicas: 3, upsets: 9, rolls_back: true, mistake };
        let start = model.init_states().into_iter().find(|state| state.log == log).unwrap();
        let state = steps.iter().fold(start, |state, &step| model.next_state(&state, step).unwrap_or(state));
        let end =
            log.iter().fold(state, |state, _| model.next_state(&state, Step::Apply(2)).unwrap_or(state));
        (model.properties()[0].condition)(&model, &end)
    }

    const PIECE: Step = Step::Piece { even_if_unchanged: false };

    /// The search with three replicas found it.
    #[test]
    fn a_resynced_replica_is_not_repaired_with_what_a_rollback_has_undone() {
        let log = [Entry::Write, Entry::Freeze, Entry::Trim, Entry::Rollback(2)];
        let resync = [Step::Begin { from: 0, to: 2 }, PIECE, PIECE, Step::End];
        let steps = [&[0, 0, 0, 0, 1, 1, 1].map(Step::Apply)[..], &resync].concat();
        let repaired = [&steps[..], &[Step::Repair { from: 1, to: 2, layer: 1 }]].concat();
        assert!(!holds_after(&log, &repaired, Some(LayerMistake::InheritWithoutTheStamp)));
        assert!(holds_after(&log, &repaired, None));
    }

    /// So did this. Replica 1 merges the snapshot's layer for replica 0, and then resyncs replica 2.
    #[test]
    fn a_layer_that_was_copied_from_a_merged_one_is_not_gone_back_to() {
        let log = [Entry::Freeze, Entry::Write, Entry::Rollback(1), Entry::Delete(1)];
        let resyncs = [
            Step::Begin { from: 0, to: 1 },
            Step::Abandon,
            Step::Begin { from: 1, to: 2 },
            PIECE,
            PIECE,
            Step::End,
        ];
        let steps = [&[0, 0, 0, 0, 1, 1].map(Step::Apply)[..], &resyncs].concat();
        assert!(holds_after(&log, &steps, None));
        assert!(!holds_after(&log, &steps, Some(LayerMistake::CopyHidesItsSource)));
    }

    /// It takes more upsets than any search has. Replica 2 merges the snapshot's layer, and a replay freezes it again.
    #[test]
    fn a_layer_that_was_frozen_twice_does_not_bring_an_undone_write_back() {
        let log = [Entry::Write, Entry::Freeze, Entry::Write, Entry::Rollback(2), Entry::Delete(2)];
        let begin = |from| Step::Begin { from, to: 2 };
        let steps = [
            &[Step::Apply(0), begin(0), PIECE, Step::End][..],
            &[0, 0, 0, 0, 1, 1, 1, 1, 2, 2].map(Step::Apply),
            &[Step::Restart(2), begin(0), Step::Abandon, Step::Apply(2), begin(1), PIECE, Step::End],
        ]
        .concat();
        assert!(holds_after(&log, &steps, None));
        assert!(!holds_after(&log, &steps, Some(LayerMistake::InheritFromAFuzzyLayer)));
    }
}
