//! Which orders a node obeys (C16).

use parvol_io::virt::{DriveConfig, VirtWitness, World};
use parvol_node::{Config, Disobeyed, Node, Ordering, StoreOptions};
use parvol_types::control::Orders;
use parvol_types::limits::MIB;
use parvol_types::{ClusterId, MetadataVersion, NodeId, TimelineId};

fn obey(node: &mut Node, version: (u64, u64), ancestor: (u64, u64)) -> Result<(), Disobeyed> {
    let [version, ancestor] = [version, ancestor]
        .map(|(timeline, revision)| MetadataVersion { timeline: TimelineId(timeline), revision });
    node.obey(Orders {
        cluster: ClusterId(1),
        disk: node.report().disk,
        version,
        ancestor,
        record: Vec::new(),
        assignments: Vec::new(),
        removals: Vec::new(),
        peers: Vec::new(),
        trusted: None,
        reserve_released: false,
    })
}

#[test]
fn orders_from_metadata_that_lacks_an_obeyed_decision_are_refused_also_after_a_restart() {
    let world = World::new(1);
    let (drive, witness) = (world.drive(DriveConfig::default()), VirtWitness::default());
    let open = |seed| {
        let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, seed) };
        let config = Config::new(NodeId(1), Ordering::Parallel);
        Node::open(config, drive.open(), witness.clone(), options, world.now()).unwrap()
    };
    let mut node = open(1);
    assert_eq!(obey(&mut node, (7, 10), (0, 0)), Ok(()));
    node.close().unwrap();

    let mut node = open(2);
    assert_eq!(obey(&mut node, (7, 9), (0, 0)), Err(Disobeyed::Stale));
    // A backup from revision 9, whose manager has since counted far past 10.
    assert_eq!(obey(&mut node, (8, 500), (7, 9)), Err(Disobeyed::Stale));
    assert_eq!(obey(&mut node, (9, 11), (7, 10)), Ok(()));
    assert_eq!(obey(&mut node, (7, 10), (0, 0)), Err(Disobeyed::Stale));
}
