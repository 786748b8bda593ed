//! Runs one plan, or many on several threads.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, thread};

use crate::{Plan, Reached, Simulation, Violation, record};

/// What one plan came to.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    /// The [fingerprint](Simulation::fingerprint) at the end, and the virtual time.
    pub result: Result<(u64, Duration), Violation>,
    /// What it reached.
    pub reached: Reached,
}

/// Plays a plan. If it `prints`, it tells all that happens.
pub fn run(plan: Plan, prints: bool) -> Run {
    run_unless(Arc::default(), plan, prints)
}

fn run_unless(is_cancelled: Arc<AtomicBool>, plan: Plan, prints: bool) -> Run {
    let play = || {
        let mut simulation = Simulation::start(plan)?;
        simulation.is_cancelled = is_cancelled;
        simulation.play().map_err(|violation| simulation.look_past(violation))?;
        if simulation.plan.is_encrypted {
            simulation.search_for_plain_text()?;
        }
        Ok((simulation.fingerprint(), Duration::from_nanos(simulation.now().nanos)))
    };
    let (result, reached) = record(prints, || catch_unwind(AssertUnwindSafe(play)));
    let result = result.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        Err(Violation::Panic(text.or_else(|| panic.downcast_ref::<String>().cloned()).unwrap_or_default()))
    });
    Run { result, reached }
}

/// A seed, and the promise that it broke.
#[derive(Debug)]
pub struct Failed(pub u64, pub Violation);

impl fmt::Display for Failed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(seed, violation) = self;
        write!(f, "seed {seed}: {violation}\n  to see it again: cargo run -p parvol-sim -- replay {seed}")
    }
}

/// What many plans came to.
#[derive(Debug, Default)]
pub struct Soak {
    /// The seeds that broke no promise, each with its [fingerprint](Simulation::fingerprint).
    pub passed: BTreeMap<u64, u64>,
    /// The others.
    pub failed: Vec<Failed>,
    /// The virtual time of those that passed.
    pub simulated: Duration,
    /// What all of them reached.
    pub reached: Reached,
}

/// Plays plans until they run out or `goes_on` says no. That is asked after each one. Those still under way are then cancelled.
pub fn soak(
    plans: impl Iterator<Item = Plan> + Send,
    threads: usize,
    goes_on: impl FnMut(&Soak) -> bool + Send,
) -> Soak {
    let shared = Mutex::new((plans, Soak::default(), goes_on));
    let lock = || shared.lock().expect("a plan is played without the lock");
    let is_cancelled = Arc::<AtomicBool>::default();
    let next = || lock().0.next().filter(|_| !is_cancelled.load(Ordering::Relaxed));
    let work = || {
        while let Some(plan) = next() {
            let (seed, Run { result, reached }) = (plan.seed, run_unless(is_cancelled.clone(), plan, false));
            let (_, soak, goes_on) = &mut *lock();
            reached.into_iter().for_each(|(what, times)| *soak.reached.entry(what).or_default() += times);
            match result {
                Ok((fingerprint, simulated)) => {
                    soak.passed.insert(seed, fingerprint);
                    soak.simulated += simulated;
                }
                Err(Violation::Cancelled) => return,
                Err(violation) => soak.failed.push(Failed(seed, violation)),
            }
            if !goes_on(soak) {
                is_cancelled.store(true, Ordering::Relaxed);
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    shared.into_inner().expect("a plan is played without the lock").1
}
