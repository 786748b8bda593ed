//! Scenarios run in the safe mode, or with `SCENARIO_MODE=waived` in the waived one.

use parvol_node::Config;
use parvol_types::resumes::Waiver;

/// That of each node, unless its scenario says otherwise.
pub fn waiver() -> Option<Waiver> {
    match std::env::var("SCENARIO_MODE").as_deref() {
        Err(_) | Ok("safe") => None,
        Ok("waived") => Some(Waiver::Vmclock),
        Ok(other) => panic!("SCENARIO_MODE is safe or waived, and not {other}"),
    }
}

/// For a scenario about the safe mode itself.
pub fn safe(config: &mut Config) {
    config.waiver = None;
}

/// For one that resumes machines. They give no signal unless it does.
pub fn safe_and(tune: impl FnOnce(&mut Config)) -> impl FnOnce(&mut Config) {
    |config| {
        safe(config);
        tune(config);
    }
}
