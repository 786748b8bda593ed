//! What the scenarios begin with.

use std::time::Duration;

use parvol_sim::{Plan, Simulation, Violation};
use parvol_types::limits::KIB;
use parvol_types::{ChunkId, NodeId, Range, VolumeId};

pub type Outcome = Result<(), Violation>;

pub const VOLUME: VolumeId = VolumeId(1);
pub const CHUNK: ChunkId = ChunkId { volume: VOLUME, index: 0 };
pub const PAGE: Range = Range::new(0, 16 * KIB);
pub const LONG: Duration = Duration::from_secs(30);

/// A quiet cluster with one attached chunk. The nodes are that chunk's leader, its followers, and any others.
///
/// If there are others, a detached volume makes all nodes peers. So one that is cut off from the rest of the chunk
/// can still prove that it has run without a break.
pub fn start<const NODES: usize>(plan: Plan) -> Result<(Simulation, [NodeId; NODES]), Violation> {
    let volumes = if NODES > 3 { vec![1, 4] } else { vec![1] };
    let mut cluster = Simulation::start(Plan { nodes: NODES, volumes, ..plan })?;
    cluster.demand_answers()?;
    cluster.detach(VolumeId(2));
    cluster.run_for(LONG)?;
    let mut nodes = std::array::from_fn(|at| NodeId(at as u32 + 1));
    nodes.sort_by_key(|&node| cluster.group(node, CHUNK).map_or(2, |group| u8::from(!group.is_serving())));
    Ok((cluster, nodes))
}

/// Returns as soon as the write is answered.
pub fn write(cluster: &mut Simulation, range: Range) -> Outcome {
    cluster.write(VOLUME, range)?;
    let end = cluster.now() + 2 * LONG;
    while !cluster.is_idle() {
        assert!(cluster.now() < end, "a write was not answered");
        cluster.run_for(Duration::from_micros(100))?;
    }
    Ok(())
}

pub fn cut(cluster: &Simulation, one: NodeId, other: NodeId) {
    cluster.host(one).cut_to(&cluster.host(other));
    cluster.host(other).cut_to(&cluster.host(one));
}
