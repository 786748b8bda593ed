//! Counts what a run reached, and prints its story on request.
//!
//! Every line that the shipping code logs counts as reached, so a branch needs no more than a log
//! line for a test to prove that it was taken.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};

use parvol_types::Time;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};

/// How often each thing happened.
pub type Reached = BTreeMap<String, u64>;

thread_local! {
    static REACHED: RefCell<Reached> = RefCell::default();
    static NOW: Cell<Time> = Cell::default();
    static ACTOR: Cell<(&'static str, u64)> = Cell::default();
    static PRINTS: Cell<bool> = Cell::default();
}

/// Runs something on this thread and counts what it reaches. If it `prints`, that is all that is logged.
pub fn record<T>(prints: bool, run: impl FnOnce() -> T) -> (T, Reached) {
    // A subscriber for each thread would race with the others to say which lines are wanted.
    tracing::subscriber::set_global_default(Recorder).ok();
    PRINTS.set(prints);
    REACHED.take();
    (run(), REACHED.take())
}

/// Has this thread print all that is logged if `SIM_TRACE` is set, which tells the story of a scenario.
pub(crate) fn print_if_asked() {
    if std::env::var_os("SIM_TRACE").is_some() {
        record(true, || ());
    }
}

/// Runs something that has been counted and printed once already.
pub(crate) fn silently<T>(run: impl FnOnce() -> T) -> T {
    let (prints, reached) = (PRINTS.replace(false), REACHED.take());
    let result = run();
    PRINTS.set(prints);
    REACHED.set(reached);
    result
}

pub(crate) fn count(what: &str, times: u64) {
    REACHED.with_borrow_mut(|reached| match reached.get_mut(what) {
        Some(total) => *total += times,
        None => drop(reached.insert(what.into(), times)),
    });
}

pub(crate) fn set_time(now: Time) {
    NOW.set(now);
}

/// Says whose lines the next ones are.
pub(crate) fn act_as(role: &'static str, number: u64) {
    ACTOR.set((role, number));
}

struct Recorder;

impl Subscriber for Recorder {
    fn register_callsite(&self, _: &Metadata<'_>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && (PRINTS.get() || *metadata.level() < Level::TRACE)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = Line::default();
        event.record(&mut line);
        if PRINTS.get() {
            let ((role, number), seconds) = (ACTOR.get(), NOW.get().nanos as f64 / 1e9);
            println!("{seconds:11.6} {role} {number}: {}{}", line.message, line.fields);
        }
        if *event.metadata().level() < Level::TRACE {
            count(&format!("logged: {}", line.message), 1);
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        unreachable!("only events are enabled")
    }
    fn record(&self, _: &Id, _: &Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

#[derive(Default)]
struct Line {
    message: String,
    fields: String,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        if field.name() == "message" {
            _ = write!(self.message, "{value:?}");
        } else if PRINTS.get() {
            _ = write!(self.fields, " {field}={value:?}");
        }
    }
}
