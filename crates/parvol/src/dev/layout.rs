//! The configuration files of a `parvol dev` directory. What an earlier run wrote is kept, ports above all.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parvol_tls::Role;
use parvol_types::NodeId;
use parvol_types::limits::GIB;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use serde::de::DeserializeOwned;

use super::credentials::Credentials;
use crate::cli::Dev;
use crate::config::{self, ManagerConfig, NodeConfig, Ordering};
use crate::size::Size;

/// Below the ports that the kernel hands out, so that no connection takes that of a node that is down.
const PORTS: Range<u16> = 10_000..32_000;
const NODE_CAPACITY: Size = Size(32 * GIB);

/// The processes of the cluster, by the stem of their files.
pub struct Layout {
    pub managers: Vec<String>,
    pub manager_addresses: Vec<String>,
    pub nodes: Vec<String>,
    pub admin_credential: Option<PathBuf>,
    _reserved_ports: Vec<OwnedFd>,
}

pub fn write(dir: &Path, options: &Dev) -> Result<Layout> {
    let mut managers: Vec<ManagerConfig> = existing(dir, manager_name)?;
    let mut nodes: Vec<NodeConfig> = existing(dir, node_name)?;
    let mut reserved = Vec::new();
    let mut taken = managers.iter().map(|m| m.listen).chain(nodes.iter().map(|node| node.listen)).collect();

    let (etcd, etcd_prefix) = match managers.first() {
        Some(first) => (first.etcd.clone(), first.etcd_prefix.clone()),
        None => (options.etcd.clone(), Some(format!("/parvol-dev-{:016x}", rand::random::<u64>()))),
    };
    let embedded = etcd.is_empty();
    ensure!(
        !embedded || options.etcd.is_empty(),
        "this cluster keeps its metadata in a file; use a new --dir with --etcd"
    );
    let manager_count = options.managers.unwrap_or(1);
    ensure!(!embedded || manager_count == 1, "several managers must share their metadata; pass --etcd URL");
    for number in managers.len() as u32 + 1..=manager_count {
        managers.push(ManagerConfig {
            listen: free_address(&mut taken, &mut reserved)?,
            advertise: None,
            credential: None,
            etcd_credential: managers.first().and_then(|first| first.etcd_credential.clone()),
            metadata: embedded.then(|| "manager.redb".into()),
            etcd: etcd.clone(),
            etcd_prefix: etcd_prefix.clone().filter(|_| !embedded),
            repair_wait: managers.first().and_then(|first| first.repair_wait),
            copies_per_node: None,
            rebalance: managers.first().and_then(|first| first.rebalance),
            allow_shared_hosts: None,
            pid_file: Some(format!("{}.pid", manager_name(number)).into()),
        });
    }
    for id in nodes.len() as u32 + 1..=options.nodes.unwrap_or(3) {
        nodes.push(NodeConfig {
            id: NodeId(id),
            listen: free_address(&mut taken, &mut reserved)?,
            advertise: None,
            managers: Vec::new(),
            credential: None,
            data: node_name(id).into(),
            allow_volatile_store: true,
            capacity: nodes.first().map_or(NODE_CAPACITY, |first| first.capacity),
            host: Some(node_name(id)),
            rack: None,
            ordering: nodes.first().map_or(Ordering::Parallel, |first| first.ordering),
            peer_timeout: None,
            disk_timeout: None,
            copy_rate: None,
            scrub_rate: None,
            scrub_pause: None,
            initial_size: None,
            index_memory: None,
            metrics: None,
            pid_file: Some(format!("{}.pid", node_name(id)).into()),
        });
    }

    let credentials = Credentials::open(dir, options.tls)?;
    let absolute = |path: &Option<PathBuf>| path.as_deref().map(path::absolute).transpose();
    let layout = Layout {
        _reserved_ports: reserved,
        admin_credential: credentials.ensure("admin", Role::Admin)?,
        managers: (1..=managers.len() as u32).map(manager_name).collect(),
        manager_addresses: managers.iter().map(|manager| manager.listen.to_string()).collect(),
        nodes: (1..=nodes.len() as u32).map(node_name).collect(),
    };
    for (name, mut manager) in layout.managers.iter().zip(managers) {
        if !options.etcd.is_empty() {
            manager.etcd.clone_from(&options.etcd);
        }
        manager.credential = credentials.ensure(name, Role::Manager)?;
        manager.etcd_credential = absolute(&options.etcd_credential)?.or(manager.etcd_credential);
        manager.repair_wait = options.repair_wait.or(manager.repair_wait);
        manager.rebalance = options.rebalance.or(manager.rebalance);
        config::write(&dir.join(format!("{name}.toml")), &manager)?;
    }
    for ((position, name), mut node) in (0..).zip(&layout.nodes).zip(nodes) {
        node.allow_volatile_store = true;
        node.managers.clone_from(&layout.manager_addresses);
        node.credential = credentials.ensure(name, Role::Node(node.id))?;
        node.capacity = options.node_capacity.unwrap_or(node.capacity);
        node.peer_timeout = options.peer_timeout.or(node.peer_timeout);
        node.scrub_pause = options.scrub_pause.or(node.scrub_pause);
        node.ordering = options.ordering.unwrap_or(node.ordering);
        node.rack = options.racks.map(|racks| format!("rack-{}", position % racks + 1)).or(node.rack);
        config::write(&dir.join(format!("{name}.toml")), &node)?;
    }
    Ok(layout)
}

fn manager_name(number: u32) -> String {
    if number == 1 { "manager".into() } else { format!("manager-{number}") }
}

fn node_name(id: u32) -> String {
    format!("node-{id}")
}

fn existing<T: DeserializeOwned>(dir: &Path, name: fn(u32) -> String) -> Result<Vec<T>> {
    let paths = (1..).map(|number| dir.join(format!("{}.toml", name(number))));
    paths.take_while(|path| path.exists()).map(|path| config::read(&path)).collect()
}

fn free_address(taken: &mut BTreeSet<SocketAddr>, reserved: &mut Vec<OwnedFd>) -> Result<SocketAddr> {
    PORTS
        .map(|_| SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORTS))))
        .find(|&address| {
            taken.insert(address) && reserve(address).map(|socket| reserved.push(socket)).is_ok()
        })
        .context("there is no free port on loopback; stop another cluster first")
}

/// Holds a port against other launchers, which bind as this does, and not against the process that
/// will listen there, which allows reuse.
fn reserve(address: SocketAddr) -> rustix::io::Result<OwnedFd> {
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::bind(&socket, &address)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(socket)
}
