//! Tests that run at the same time never take each other's ports.

use std::net::{Ipv4Addr, TcpListener};

use crate::harness::ports::claim;
use crate::harness::{Cluster, free_port};

#[test]
fn a_port_is_not_offered_again_before_its_server_has_started() {
    let port = free_port();
    assert!(claim(port).is_none(), "another test could take port {port}");
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
}

#[test]
fn a_stopped_cluster_keeps_its_ports() {
    let mut cluster = Cluster::start("");
    cluster.stop();
    let addresses = cluster.addresses();
    assert_eq!(addresses.len(), 4);
    for address in addresses {
        assert!(claim(address.port()).is_none(), "another cluster could take {address}");
    }
    cluster.start_again("");
}
