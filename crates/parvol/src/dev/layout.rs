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
use crate::config::{self, DiskConfig, ManagerConfig, Ordering, ServerConfig};
use crate::size::Size;

/// Below the ports that the kernel hands out, so that no connection takes that of a node that is down.
const PORTS: Range<u16> = 10_000..32_000;
const NODE_CAPACITY: Size = Size(32 * GIB);
/// Between the ids of one server's disks. It is more than there can be servers, so both numbers can grow later.
const DISK_ID_STEP: u32 = 10_000;

/// The processes of the cluster, by the stem of their files.
pub struct Layout {
    pub managers: Vec<String>,
    pub manager_addresses: Vec<String>,
    pub nodes: Vec<String>,
    /// The ids of the disks of each of those.
    pub node_ids: Vec<BTreeSet<NodeId>>,
    pub admin_credential: Option<PathBuf>,
    _reserved_ports: Vec<OwnedFd>,
}

pub fn write(dir: &Path, options: &Dev) -> Result<Layout> {
    let mut managers: Vec<ManagerConfig> = existing(dir, manager_name)?;
    let mut nodes: Vec<ServerConfig> = existing(dir, node_name)?;
    let mut reserved = Vec::new();
    let mut taken: BTreeSet<_> = managers.iter().map(|manager| manager.listen).collect();
    for server in &nodes {
        taken.extend(server.disks(dir)?.iter().map(|disk| disk.listen));
    }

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
    let fewest_disks =
        nodes.iter().map(|server| server.more_disks.len() as u32 + u32::from(server.id.is_some())).min();
    let disks = options.disks.or(fewest_disks).unwrap_or(1);
    for id in nodes.len() as u32 + 1..=options.nodes.unwrap_or(3) {
        nodes.push(ServerConfig {
            id: Some(NodeId(id)),
            listen: Some(free_address(&mut taken, &mut reserved)?),
            data: Some(node_name(id).into()),
            capacity: nodes.first().and_then(|first| first.capacity).or(Some(NODE_CAPACITY)),
            host: Some(node_name(id)),
            ordering: nodes.first().map_or(Ordering::Parallel, |first| first.ordering),
            pid_file: Some(format!("{}.pid", node_name(id)).into()),
            ..ServerConfig::default()
        });
    }
    for (number, server) in (1..).zip(&mut nodes) {
        add_disks(server, number, disks, || free_address(&mut taken, &mut reserved))?;
    }

    let credentials = Credentials::open(dir, options.tls)?;
    let absolute = |path: &Option<PathBuf>| path.as_deref().map(path::absolute).transpose();
    let layout = Layout {
        _reserved_ports: reserved,
        admin_credential: credentials.ensure("admin", Role::Admin)?,
        managers: (1..=managers.len() as u32).map(manager_name).collect(),
        manager_addresses: managers.iter().map(|manager| manager.listen.to_string()).collect(),
        nodes: (1..=nodes.len() as u32).map(node_name).collect(),
        node_ids: nodes.iter().map(node_ids).collect::<Result<_>>()?,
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
        node.credential = credentials.ensure(name, Role::Node(node_ids(&node)?))?;
        node.capacity = options.node_capacity.or(node.capacity);
        node.peer_timeout = options.peer_timeout.or(node.peer_timeout);
        node.scrub_pause = options.scrub_pause.or(node.scrub_pause);
        node.ordering = options.ordering.unwrap_or(node.ordering);
        node.rack = options.racks.map(|racks| format!("rack-{}", position % racks + 1)).or(node.rack);
        config::write(&dir.join(format!("{name}.toml")), &node)?;
    }
    Ok(layout)
}

/// Gives the server with this number at least so many disks.
fn add_disks(
    server: &mut ServerConfig,
    number: u32,
    disks: u32,
    mut free_address: impl FnMut() -> Result<SocketAddr>,
) -> Result<()> {
    let present = node_ids(server)?;
    let unused = (1..).map(|at| NodeId(at * DISK_ID_STEP + number)).filter(|id| !present.contains(id));
    for id in unused.take((disks as usize).saturating_sub(present.len())) {
        let (listen, data) = (free_address()?, node_name(id.0).into());
        server.more_disks.push(DiskConfig { id, listen, advertise: None, data, capacity: None });
    }
    Ok(())
}

fn node_ids(server: &ServerConfig) -> Result<BTreeSet<NodeId>> {
    Ok(server.disks(Path::new(""))?.iter().map(|disk| disk.id).collect())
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
