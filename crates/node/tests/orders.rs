//! Which orders a node obeys (C16).

use parvol_io::virt::{DriveConfig, World};
use parvol_node::{Config, Disobeyed, Node, Ordering, StoreOptions};
use parvol_types::control::{NodeAddress, Orders};
use parvol_types::limits::MIB;
use parvol_types::{ClusterId, MetadataVersion, NodeId, TimelineId};

fn orders(node: &Node, version: (u64, u64), ancestor: (u64, u64)) -> Orders {
    let [version, ancestor] = [version, ancestor]
        .map(|(timeline, revision)| MetadataVersion { timeline: TimelineId(timeline), revision });
    Orders {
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
        keep_peers: false,
        is_first: false,
    }
}

fn obey(node: &mut Node, version: (u64, u64), ancestor: (u64, u64)) -> Result<(), Disobeyed> {
    node.obey(orders(node, version, ancestor))
}

#[test]
fn orders_from_metadata_that_lacks_an_obeyed_decision_are_refused_also_after_a_restart() {
    let world = World::new(1);
    let drive = world.drive(DriveConfig::default());
    let open = |seed| {
        let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, seed) };
        let config = Config::new(NodeId(1), Ordering::Parallel);
        Node::open(config, drive.open(), options, world.now()).unwrap()
    };
    let mut node = open(1);
    assert_eq!(obey(&mut node, (7, 10), (0, 0)), Ok(()));
    assert!(node.report().is_saving_orders);
    node.stop().unwrap();

    let mut node = open(2);
    assert!(!node.report().is_saving_orders);
    assert_eq!(obey(&mut node, (7, 9), (0, 0)), Err(Disobeyed::Stale));
    // A backup from revision 9, whose manager has since counted far past 10.
    assert_eq!(obey(&mut node, (8, 500), (7, 9)), Err(Disobeyed::Stale));
    assert_eq!(obey(&mut node, (9, 11), (7, 10)), Ok(()));
    assert_eq!(obey(&mut node, (7, 10), (0, 0)), Err(Disobeyed::Stale));
}

#[test]
fn a_node_keeps_the_peers_that_its_orders_leave_out_only_if_told_to() {
    let world = World::new(1);
    let (drive, config) = (world.drive(DriveConfig::default()), Config::new(NodeId(1), Ordering::Parallel));
    let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, 1) };
    let mut node = Node::open(config, drive.open(), options, world.now()).unwrap();
    let peer = |id| NodeAddress { node: NodeId(id), address: ([10, 0, 0, id as u8], 1).into() };
    for (id, keep_peers, expected) in [(2, false, vec![2]), (3, true, vec![2, 3]), (4, false, vec![4])] {
        node.obey(Orders { peers: vec![peer(id)], keep_peers, ..orders(&node, (7, 1), (0, 0)) }).unwrap();
        assert_eq!(node.inventory().peers, expected.into_iter().map(peer).collect::<Vec<_>>());
    }
}
