//! Fixed seeds in the waived mode, whose machines are resumed at any moment and signal that.

use std::num::NonZero;
use std::thread::available_parallelism;

use parvol_sim::{Mode, Plan, Rollback, Soak, demand_promises};

fn plans() -> impl Iterator<Item = Plan> + Send {
    (Plan::FIRST_WAIVED..).map(Plan::draw)
}

fn play(set: &str, plans: impl Iterator<Item = Plan> + Send) -> Soak {
    demand_promises(set, plans, available_parallelism().map_or(1, NonZero::get).min(8))
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    assert!(plans().take(100).any(|plan| plan.mode == Mode::Mixed));
    play("waived", plans().take(100));
}

#[test]
fn signalled_resumes_keep_every_promise() {
    let any = plans().skip(100).filter(|plan| plan.has_unnoticed_restore || plan.rollback.is_some());
    // Few of those resume a machine that holds a gateway.
    let shared = plans()
        .skip(10_000)
        .filter(|it| it.has_shared_machines && it.rollback == Some(Rollback::MemoryAndGateways));
    let soak = play("signalled-resumes", any.take(60).chain(shared.take(12)));
    for what in [
        "resumes of nodes that were signalled",
        "resumes of gateways that were signalled",
        "gateways restored with a node",
        "restores that a peer did not notice",
        "logged: this machine has been resumed from an image of its memory, migrated or suspended",
    ] {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}
