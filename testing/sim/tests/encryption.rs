//! Encrypted volumes among the faults (C27).

use parvol_sim::{Plan, Simulation, Violation, demand_promises};

/// It has snapshots, readers, and metadata that is set back and recovered.
const SEED: u64 = Plan::FIRST_ENCRYPTED + Plan::FIRST_WITH_SNAPSHOTS + 7;

#[test]
fn encrypted_volumes_keep_every_promise() {
    let plan = Plan::draw(SEED);
    assert!(plan.has_readers && plan.sets_metadata_back);
    let soak = demand_promises("encryption", [plan].into_iter(), 1);
    for what in
        ["drives searched for plain text", "reads of snapshots checked", "reads across a border by readers"]
    {
        assert!(soak.reached.get(what).is_some_and(|&times| times > 0), "never reached: {what}");
    }
}

#[test]
fn the_search_finds_the_data_of_a_volume_that_is_not_encrypted() {
    let mut simulation = Simulation::start(Plan { is_encrypted: false, ..Plan::draw(SEED) }).unwrap();
    simulation.burst(100);
    simulation.run_for(std::time::Duration::from_secs(2)).unwrap();
    assert!(matches!(simulation.search_for_plain_text(), Err(Violation::PlainText(..))));
}
