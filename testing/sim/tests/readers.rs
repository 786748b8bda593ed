//! A reader beside the owner (C22).

use std::time::Duration;

use parvol_sim::{Plan, Simulation, Violation, demand_promises};
use parvol_types::{Range, VolumeId};

const VOLUME: VolumeId = VolumeId(1);

/// The owner writes across the border, and dies so many microseconds later. No other comes.
fn read_after_the_owner_died(plan: Plan, micros: u64) -> Result<(), Violation> {
    let across = Range::new(plan.workload.chunk_bytes - 8192, 16384);
    let mut cluster = Simulation::start(plan)?;
    cluster.write(VOLUME, across)?;
    cluster.demand_answers()?;
    cluster.write(VOLUME, across)?;
    cluster.run_for(Duration::from_micros(micros))?;
    cluster.detach(VOLUME);
    cluster.burst_readers(300);
    cluster.demand_answers_to_readers()
}

fn beside_border_writes(plan: Plan) -> Result<(), Violation> {
    let workload = parvol_sim::Workload { crossing: 0.9, skew: 1.0, kinds: [1, 0, 0, 0], ..plan.workload };
    let mut cluster = Simulation::start(Plan { workload, ..plan })?;
    cluster.demand_answers()?;
    cluster.burst(1_000_000);
    cluster.run_for(Duration::from_millis(300))
}

fn plain(seed: u64) -> Plan {
    Plan { has_readers: true, ..Plan::plain(seed) }
}

#[test]
fn a_reader_needs_no_owner_to_resolve_a_write_across_a_border() {
    (0..40).for_each(|step| read_after_the_owner_died(plain(step), step * 50).unwrap());
}

/// The owner trims parts of four chunks, and dies so many microseconds later.
fn read_after_the_owner_died_trimming(plan: Plan, micros: u64) -> Result<(), Violation> {
    let plan = Plan { volumes: vec![4], ..plan };
    let chunk_bytes = plan.workload.chunk_bytes;
    let workload = parvol_sim::Workload { crossing: 0.5, skew: 0.0, ..plan.workload };
    let mut cluster = Simulation::start(Plan { workload, ..plan })?;
    (1..4).try_for_each(|chunk| cluster.write(VOLUME, Range::new(chunk * chunk_bytes - 8192, 16384)))?;
    cluster.demand_answers()?;
    let range = Range::new(chunk_bytes - 8192, 2 * chunk_bytes + 16384);
    cluster.submit(VOLUME, parvol_client::Request::Zero(range))?;
    cluster.run_for(Duration::from_micros(micros))?;
    cluster.detach(VOLUME);
    cluster.burst_readers(300);
    cluster.demand_answers_to_readers()
}

/// Bug 1152.
#[test]
fn a_reader_needs_no_owner_to_resolve_a_trim_across_borders() {
    (0..60).for_each(|step| read_after_the_owner_died_trimming(plain(step), step * 100).unwrap());
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_reader_that_shows_part_of_an_unanswered_trim_is_caught() {
    let plan = |seed| Plan { owner_mistake: Some(parvol_client::Fault::ReaderIgnoresIntents), ..plain(seed) };
    let mut results = (0..60).map(|step| read_after_the_owner_died_trimming(plan(step), step * 100));
    assert!(results.any(|result| matches!(result, Err(Violation::Reader { .. }))));
}

#[test]
fn reads_across_a_border_end_while_writes_across_it_never_do() {
    let (result, reached) = parvol_sim::record(false, || beside_border_writes(plain(1)));
    result.unwrap();
    assert!(reached["reads across a border by readers"] > 100, "{reached:?}");
}

#[test]
fn storms_with_readers_keep_every_promise() {
    let plans = (Plan::FIRST_WITH_READERS..).map(Plan::draw).filter(|plan| plan.has_readers).take(60);
    let soak = demand_promises("readers", plans, 4);
    assert!(soak.reached["answers to readers"] > 10_000);
    assert!(
        soak.reached["outages that readers outlasted"] > 0 && soak.reached["readers paused or cut off"] > 0
    );
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_reader_that_shows_part_of_a_write_is_caught() {
    use parvol_client::Fault::{ReaderIgnoresIntents, ReaderJoinsAnyHalves};

    let with = |mistake, seed| Plan { owner_mistake: Some(mistake), ..plain(seed) };
    let is_caught = |result| matches!(result, Err(Violation::Reader { .. }));
    assert!(is_caught(beside_border_writes(with(ReaderJoinsAnyHalves, 1))));
    assert!(
        (0..40).any(|step| is_caught(read_after_the_owner_died(with(ReaderIgnoresIntents, step), step * 50)))
    );
}
