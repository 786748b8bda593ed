//! The model check: every run within a [`Budget`], by stateright.
//!
//! Three terms of the real code have far too many interleavings to list, so most searches bound
//! the departures from a plain schedule, in which disks finish first and packets arrive in order.
//! Owners, elections and crashes act when all is calm, or spend an interruption. A search with
//! `any_order` has no plain schedule, and so has to be small.

mod catalogue;
mod moves;

use std::fmt;
use std::time::{Duration, Instant};

use parvol_types::Epoch;
use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::catalogue::{large, quick};
use self::moves::{Move, Position};
use crate::{HostId, Job, Promise, Setup, Sight, Violation, World};

/// A budget that is never used up.
pub const ANY: u8 = u8::MAX;

/// How often each thing may happen in one run.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    /// Any replica stands, in a new term or in the one after its own.
    pub elections: u8,
    /// A group is split in two, in any way, until all is calm again.
    pub cuts: u8,
    /// A packet is lost.
    pub losses: u8,
    /// A packet or a sync is put off for any length of time.
    pub delays: u8,
    /// A packet arrives, and may arrive again at any later time.
    pub duplicates: u8,
    /// A host restarts with any part of its unsynced writes that the disk's rule allows.
    pub crashes: u8,
    /// A host's disk is imaged, and at any later time goes back to the image.
    pub rollbacks: u8,
    /// The same with its memory. It reopens its replica at any time after that.
    pub setbacks: u8,
    /// The same for the manager's metadata.
    pub metadata_rollbacks: u8,
    /// Of a host and its clone, everyone now reaches the other.
    pub switches: u8,
    /// Any owner that may vouches for any two hosts. Either may then stand with that vouch, as one of the elections.
    pub vouches: u8,
    /// An entry rots.
    pub damages: u8,
    /// A leader's timer runs out.
    pub timeouts: u8,
    /// A replica's roll calls give up on the silent. That counts only in a search that [calls rolls](Search::calls_rolls).
    pub deadlines: u8,
    /// Any owner reads a whole chunk at any replica that believes it serves.
    pub reads: u8,
    /// Something that would wait for calm happens in the midst of things.
    pub interruptions: u8,
}

/// What owners and the manager do, in this order, each at any time. Retries are not scripted: any
/// request may be put again, any number of times, to any replica that believes it serves.
#[derive(Clone, Copy, Debug)]
pub enum Deed {
    /// An owner starts a job.
    Issue(Epoch, Job),
    /// The next owner starts to attach.
    TakeOver,
    /// See [`crate::Step::TakeOverFromBackup`].
    TakeOverFromBackup(u64),
    /// The manager wants this host replaced.
    Replace(HostId),
    /// It wants the one back that this host was to replace.
    Reinstate(HostId),
}

/// One configuration of the model check.
#[derive(Clone, Debug)]
pub struct Search {
    /// Its name in `docs/internals/proof.md`.
    pub name: &'static str,
    /// The world, in which the first host of each chunk leads term 1.
    pub setup: Setup,
    /// Takes it to where the search starts.
    pub opening: fn(&mut World) -> Result<(), Violation>,
    /// See [`World::call_rolls`].
    pub calls_rolls: bool,
    /// What is asked of it.
    pub script: Vec<Deed>,
    /// What may go wrong.
    pub budget: Budget,
    /// If so, only this host's disk is rolled back. That splits a search which is too long for one run.
    pub imaged: Option<HostId>,
    /// Whether anything may happen next, at no cost. That includes never delivering a packet.
    pub any_order: bool,
    /// What it must reach to be worth anything.
    pub sights: Vec<Sight>,
    /// If so, only this promise counts, and a run that breaks another merely ends.
    pub quarry: Option<Promise>,
}

/// How a search ended.
#[derive(Debug)]
pub struct Searched {
    /// Distinct states at which there was a choice.
    pub states: usize,
    /// Whether it gave up on a run that seemed to have no end.
    pub cut_short: bool,
    /// How long it took.
    pub time: Duration,
    /// The sights that it was meant to reach, and did not.
    pub missed: Vec<Sight>,
    /// A failed check, and the steps that lead to it.
    pub violation: Option<(Violation, Vec<String>)>,
}

/// The budgets end every run long before it has made this many choices.
const ENDLESS: usize = 300;

const KEPT: &str = "every promise is kept";

impl Search {
    /// Visits every state, or stops at the first violation.
    pub fn run(&self, threads: usize) -> Searched {
        let start = Instant::now();
        let checker = self.clone().checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.target_max_depth(ENDLESS).spawn_dfs().join();
        let mut found = checker.discoveries();
        Searched {
            states: checker.unique_state_count(),
            cut_short: checker.max_depth() >= ENDLESS,
            time: start.elapsed(),
            missed: self.sights.iter().copied().filter(|sight| !found.contains_key(sight.text())).collect(),
            violation: found.remove(KEPT).map(|path| self.replay(&path.into_actions())),
        }
    }

    fn replay(&self, moves: &[Move]) -> (Violation, Vec<String>) {
        let (mut position, mut transcript) = (self.start(), Vec::new());
        for &next in moves {
            transcript.push(format!("{next:?}"));
            position = self.make(&position, next, Some(&mut transcript)).expect("a path can be replayed");
        }
        let Position::Broken(violation) = position else { unreachable!("the path ends in a violation") };
        (violation, transcript)
    }
}

impl Searched {
    /// Whether it visited every state, found nothing wrong, and reached all that it was meant to.
    pub fn passed(&self) -> bool {
        self.violation.is_none() && !self.cut_short && self.missed.is_empty()
    }
}

impl fmt::Display for Searched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states in {:.0?}", self.states, self.time)?;
        if let Some((violation, transcript)) = &self.violation {
            return write!(f, "\n{}\n{violation}", transcript.join("\n"));
        }
        f.write_str(if self.cut_short { ", cut short" } else { ", exhaustive" })?;
        self.missed.iter().try_for_each(|sight| write!(f, "\nnever reached: {}", sight.text()))
    }
}

impl Model for Search {
    type State = Position;
    type Action = Move;

    fn init_states(&self) -> Vec<Position> {
        vec![self.start()]
    }

    fn actions(&self, position: &Position, moves: &mut Vec<Move>) {
        match position {
            Position::Open(game) => self.list_moves(game, moves),
            Position::Healing(_) => moves.push(Move::Heal),
            Position::Healed | Position::Broken(_) => {}
        }
    }

    fn next_state(&self, position: &Position, next: Move) -> Option<Position> {
        self.make(position, next, None)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let kept = Property::always(KEPT, |search: &Self, position| match position {
            Position::Broken(violation) => search.quarry.is_some_and(|quarry| quarry != violation.promise),
            _ => true,
        });
        let conditions =
            [saw::<0>, saw::<1>, saw::<2>, saw::<3>, saw::<4>, saw::<5>, saw::<6>, saw::<7>, saw::<8>];
        let sights = self.sights.iter().enumerate();
        sights.map(|(n, sight)| Property::sometimes(sight.text(), conditions[n])).chain([kept]).collect()
    }
}

/// Stateright takes no closures, so each place in the list of sights has a function.
fn saw<const N: usize>(search: &Search, position: &Position) -> bool {
    matches!(position, Position::Open(game) if game.world.sights.contains(search.sights[N]))
}
