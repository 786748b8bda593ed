//! Promises that chance would seldom test, and bugs that seeds have found, played by hand.

#[path = "../common/mod.rs"]
mod common;
mod damage;
mod full_disks;
mod moves;
mod partial_faults;
mod restarts;
mod stale_replicas;

use parvol_sim::{Plan, Simulation, Violation};
use parvol_types::{NodeId, Range};

use self::common::{Outcome, PAGE, write};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn start(plan: Plan) -> Result<(Simulation, [NodeId; 3]), Violation> {
    common::start(plan)
}

fn write_pages(cluster: &mut Simulation, pages: u64) -> Outcome {
    (0..pages).try_for_each(|page| write(cluster, Range::new(page * PAGE.len, PAGE.len)))
}
