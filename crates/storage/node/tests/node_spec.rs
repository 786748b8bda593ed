//! Which orders a node obeys (C16).

use parvol_io::virt::{DriveConfig, World};
use parvol_node::{Config, Node, Ordering, SpecError, StoreOptions};
use parvol_types::control::{NodeAddress, NodeSpec};
use parvol_types::limits::MIB;
use parvol_types::version::Level;
use parvol_types::{ClusterId, MetadataVersion, NodeId, TimelineId};

fn node_spec(node: &Node, version: (u64, u64), ancestor: (u64, u64)) -> NodeSpec {
    let [version, ancestor] = [version, ancestor]
        .map(|(timeline, revision)| MetadataVersion { timeline: TimelineId(timeline), revision });
    NodeSpec {
        level: Level::NEWEST,
        cluster: ClusterId(1),
        disk: node.report().disk,
        version,
        ancestor,
        record: Vec::new(),
        assignments: Vec::new(),
        removals: Vec::new(),
        peers: Vec::new(),
        trusted: Default::default(),
        trusted_at: 0,
        reserve_released: false,
        revoked: Vec::new(),
        keep_peers: false,
        is_first: false,
        contact: None,
    }
}

fn reconcile(node: &mut Node, version: (u64, u64), ancestor: (u64, u64)) -> Result<(), SpecError> {
    node.reconcile(node_spec(node, version, ancestor))
}

#[test]
fn node_spec_from_metadata_that_lacks_a_reconciled_decision_are_refused_also_after_a_restart() {
    let world = World::new(1);
    let drive = world.drive(DriveConfig::default());
    let open = |seed| {
        let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, seed) };
        let config = Config::new(NodeId(1), Ordering::Parallel);
        Node::open(config, drive.open(), options, world.now()).unwrap()
    };
    let mut node = open(1);
    assert_eq!(reconcile(&mut node, (7, 10), (0, 0)), Ok(()));
    assert!(node.report().is_saving_node_spec);
    node.stop().unwrap();

    let mut node = open(2);
    assert!(!node.report().is_saving_node_spec);
    assert_eq!(reconcile(&mut node, (7, 9), (0, 0)), Err(SpecError::Stale));
    // A backup from revision 9, whose manager has since counted far past 10.
    assert_eq!(reconcile(&mut node, (8, 500), (7, 9)), Err(SpecError::Stale));
    assert_eq!(reconcile(&mut node, (9, 11), (7, 10)), Ok(()));
    assert_eq!(reconcile(&mut node, (7, 10), (0, 0)), Err(SpecError::Stale));
}

#[test]
fn a_node_keeps_the_peers_that_its_node_spec_leave_out_only_if_told_to() {
    let world = World::new(1);
    let (drive, config) = (world.drive(DriveConfig::default()), Config::new(NodeId(1), Ordering::Parallel));
    let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, 1) };
    let mut node = Node::open(config, drive.open(), options, world.now()).unwrap();
    let peer = |id| NodeAddress { node: NodeId(id), address: ([10, 0, 0, id as u8], 1).into() };
    for (id, keep_peers, expected) in [(2, false, vec![2]), (3, true, vec![2, 3]), (4, false, vec![4])] {
        node.reconcile(NodeSpec { peers: vec![peer(id)], keep_peers, ..node_spec(&node, (7, 1), (0, 0)) })
            .unwrap();
        assert_eq!(node.inventory().peers, expected.into_iter().map(peer).collect::<Vec<_>>());
    }
}

/// Bug 1540.
#[test]
fn an_inventory_names_the_address_at_which_the_last_node_spec_was_applied() {
    let world = World::new(1);
    let drive = world.drive(DriveConfig::default());
    let own = |host| NodeAddress { node: NodeId(1), address: ([10, 0, 0, host], 1).into() };
    let open = |host| {
        let options = StoreOptions { initial_bytes: 8 * MIB, ..StoreOptions::new(64 * MIB, u64::from(host)) };
        let config =
            Config { address: Some(own(host).address), ..Config::new(NodeId(1), Ordering::Parallel) };
        Node::open(config, drive.open(), options, world.now()).unwrap()
    };
    let mut node = open(1);
    reconcile(&mut node, (7, 1), (0, 0)).unwrap();
    node.stop().unwrap();
    let mut node = open(2);
    assert_eq!(node.inventory().peers, [own(1)]);
    reconcile(&mut node, (7, 2), (0, 0)).unwrap();
    assert_eq!(node.inventory().peers, [own(2)]);
}
