//! The configuration files. A relative path in one is relative to the file.

use std::fs::{self, File};
use std::io::Read;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parvol_api::ErrorCode;
use parvol_api::remote::Managers;
use parvol_manager::cluster::Policy;
use parvol_tls::Credential;
use parvol_types::NodeId;
use parvol_types::limits::{MIB, SERVER_DISKS};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cli::Global;
use crate::setting::{read_duration, read_path, read_rate, read_timeout};
use crate::size::Size;

/// For commands and gateways. A node's file serves as one too.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClientConfig {
    /// Each as `host:port`.
    pub managers: Vec<String>,
    /// A directory from `parvol tls issue`, if the cluster uses TLS.
    #[serde(default, deserialize_with = "read_path")]
    pub credential: Option<PathBuf>,
    /// See [`ServerConfig::never_restored`].
    pub never_restored: Option<bool>,
    /// Prints the key of an encrypted volume.
    pub key_command: Option<crate::keys::CommandSetting>,
}

/// A server, which runs a node for each of its disks. The first may be described here, without a `[[disk]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    pub id: Option<NodeId>,
    pub listen: Option<SocketAddr>,
    pub advertise: Option<SocketAddr>,
    pub managers: Vec<String>,
    /// A directory from `parvol tls issue node ID...`. With it, every connection needs mutual TLS.
    #[serde(default, deserialize_with = "read_path")]
    pub credential: Option<PathBuf>,
    #[serde(default, deserialize_with = "read_path")]
    pub data: Option<PathBuf>,
    /// Whether `data` may be in memory, where nothing is durable.
    #[serde(default)]
    pub allow_volatile_store: bool,
    /// Whether a directory `data` may be on a file system other than ext4 or XFS. `allow_volatile_store` implies it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_any_file_system: bool,
    /// The operator's word that this machine's disks and memory never come back from an image, or that they may
    /// without a signal. By default the machine is asked.
    pub never_restored: Option<bool>,
    /// Whether that word also stands for `parvol node trust`, as it does by default.
    pub auto_trust: Option<bool>,
    /// Also of each `[[disk]]` that gives none.
    pub capacity: Option<Size>,
    /// The size of a new store. As it grows, it keeps at least a quarter of this free.
    pub initial_size: Option<Size>,
    /// About the most memory that the index of its blocks may take.
    pub index_memory: Option<Size>,
    /// By default the machine's name.
    pub host: Option<String>,
    pub rack: Option<String>,
    #[serde(default)]
    pub ordering: Ordering,
    /// A peer that leaves a ping unanswered this long is taken to be down.
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "read_timeout")]
    pub peer_timeout: Option<Duration>,
    /// While a write has been in flight this long, the node's peers do without it.
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "read_timeout")]
    pub disk_timeout: Option<Duration>,
    /// How much it copies in a second while it also serves clients.
    #[serde(default, deserialize_with = "read_rate")]
    pub copy_rate: Option<Size>,
    /// How much the scrub reads in a second.
    #[serde(default, deserialize_with = "read_rate")]
    pub scrub_rate: Option<Size>,
    /// The rest before each pass of the scrub.
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "read_duration")]
    pub scrub_pause: Option<Duration>,
    /// A port of its own for Prometheus. The active manager relays its metrics in any case.
    pub metrics: Option<SocketAddr>,
    #[serde(default, deserialize_with = "read_path")]
    pub pid_file: Option<PathBuf>,
    #[serde(default, rename = "disk", skip_serializing_if = "Vec::is_empty")]
    pub more_disks: Vec<DiskConfig<Option<Size>>>,
}

/// One disk of a server. The file may leave its capacity to the server's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskConfig<Capacity = Size> {
    pub id: NodeId,
    pub listen: SocketAddr,
    /// Where others reach it, if not at `listen`.
    pub advertise: Option<SocketAddr>,
    /// A directory for all of its data, or a block device.
    #[serde(deserialize_with = "read_path")]
    pub data: PathBuf,
    pub capacity: Capacity,
}

impl DiskConfig {
    /// A key that keeps the two from running at once.
    pub fn conflict(&self, other: &Self) -> Option<&'static str> {
        let keys = [
            ("id", self.id == other.id),
            ("listen", self.listen == other.listen),
            ("advertise", self.advertise.unwrap_or(self.listen) == other.advertise.unwrap_or(other.listen)),
            ("data", self.data == other.data),
        ];
        keys.into_iter().find_map(|(key, is_same)| is_same.then_some(key))
    }
}

impl ServerConfig {
    /// Every disk, with its `data` joined to `base`. There is at least one, and no two have anything in common.
    pub fn disks(&self, base: &Path) -> Result<Vec<DiskConfig>> {
        ensure!(
            self.auto_trust != Some(true) || self.never_restored == Some(true),
            "`auto_trust = true` needs `never_restored = true`; add that if it is so, or remove `auto_trust`"
        );
        let mut disks = Vec::<DiskConfig>::new();
        for DiskConfig { id, listen, advertise, data, capacity } in
            self.first_disk()?.into_iter().chain(self.more_disks.iter().cloned())
        {
            ensure!(disks.len() < SERVER_DISKS, "a server has at most {SERVER_DISKS} disks; configure fewer");
            let capacity = capacity
                .or(self.capacity)
                .with_context(|| format!("node {id} has no `capacity`; add that to the configuration"))?;
            let disk = DiskConfig { id, listen, advertise, data: base.join(data), capacity };
            if let Some((other, key)) =
                disks.iter().find_map(|other| Some((other.id, other.conflict(&disk)?)))
            {
                bail!("node {other} and node {id} have the same `{key}`; give each disk its own");
            }
            disks.push(disk);
        }
        Ok(disks)
    }

    fn first_disk(&self) -> Result<Option<DiskConfig<Option<Size>>>> {
        match (self.id, self.listen, self.data.clone(), self.advertise) {
            (Some(id), Some(listen), Some(data), advertise) => {
                Ok(Some(DiskConfig { id, listen, advertise, data, capacity: None }))
            }
            (None, None, None, None) if !self.more_disks.is_empty() => Ok(None),
            _ => bail!(
                "a disk needs `id`, `listen` and `data`; give all three at the top of the configuration, or in each \
                 `[[disk]]` together with its `advertise`"
            ),
        }
    }

    /// The keys that a reload cannot change.
    pub fn fixed_keys(&self) -> Self {
        let (id, listen, advertise, data, capacity, credential, more_disks) = Default::default();
        Self { id, listen, advertise, data, capacity, credential, more_disks, ..self.clone() }
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerConfig {
    pub listen: SocketAddr,
    /// Where others reach it, if not at `listen`.
    pub advertise: Option<SocketAddr>,
    /// A directory from `parvol tls issue manager`. With it, every caller needs a credential.
    #[serde(default, deserialize_with = "read_path")]
    pub credential: Option<PathBuf>,
    /// The metadata file, for a cluster with one manager and no etcd.
    #[serde(default, deserialize_with = "read_path")]
    pub metadata: Option<PathBuf>,
    /// The URLs of etcd's members.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub etcd: Vec<String>,
    /// What this cluster's keys in etcd start with; by default `/parvol`.
    pub etcd_prefix: Option<String>,
    /// A directory like `credential`, of etcd's own authority.
    #[serde(default, deserialize_with = "read_path")]
    pub etcd_credential: Option<PathBuf>,
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "read_duration")]
    pub repair_wait: Option<Duration>,
    pub copies_per_node: Option<std::num::NonZeroUsize>,
    pub rebalance: Option<bool>,
    pub allow_shared_hosts: Option<bool>,
    #[serde(default, deserialize_with = "read_path")]
    pub pid_file: Option<PathBuf>,
}

impl ManagerConfig {
    pub fn policy(&self) -> Policy {
        let default = Policy::default();
        Policy {
            repair_wait: self.repair_wait.unwrap_or(default.repair_wait),
            copies_per_node: self.copies_per_node.map_or(default.copies_per_node, usize::from),
            rebalance: self.rebalance.unwrap_or(default.rebalance),
            allow_shared_hosts: self.allow_shared_hosts.unwrap_or(default.allow_shared_hosts),
            ..default
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Ordering {
    /// Entries are acknowledged, committed and applied as they arrive
    #[default]
    Parallel,
    /// In log order, as in Raft; for comparison
    Strict,
}

impl Global {
    /// The configuration, and the directory that its paths are relative to.
    pub fn load<T: DeserializeOwned>(&self) -> Result<(T, &Path)> {
        let missing = "no configuration was given; pass --config FILE or set PARVOL_CONFIG";
        let path = self.config.as_deref().context(ErrorCode::Invalid.because(missing))?;
        let config = read(path).map_err(|error| ErrorCode::Invalid.because(format!("{error:#}")))?;
        Ok((config, path.parent().unwrap_or(Path::new(""))))
    }

    /// Nothing listens beyond loopback without TLS, unless the operator says so (C14).
    pub fn check_exposure(&self, listen: SocketAddr, credential: Option<&Credential>) -> Result<()> {
        ensure!(
            listen.ip().to_canonical().is_loopback() || credential.is_some() || self.insecure,
            "listening on {listen} would let anyone who can reach it read and change data; set a `credential` \
             (see `parvol tls`), listen on loopback, or pass --insecure if the network is trusted"
        );
        Ok(())
    }
}

/// The address that others are told.
pub fn advertised(listen: SocketAddr, advertise: Option<SocketAddr>) -> Result<SocketAddr> {
    let address = advertise.unwrap_or(listen);
    ensure!(
        !address.ip().is_unspecified() && address.port() != 0,
        "others cannot connect to {address}; set `advertise` to an address of this machine"
    );
    Ok(address)
}

pub fn managers(addresses: Vec<String>, credential: Option<Credential>) -> Result<Managers> {
    let has_port =
        |address: &String| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(
        !addresses.is_empty()
            && addresses
                .iter()
                .all(|address| has_port(address) && !address.contains(['/', '?', '#', '@', ' '])),
        "`managers` must list at least one address, each written as \"host:port\""
    );
    Ok(Managers::new(addresses).with_credential(credential))
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let mut text = String::new();
    File::open(path)
        .and_then(|file| file.take(MIB).read_to_string(&mut text))
        .with_context(|| format!("cannot read the configuration {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        let line = error.span().map_or(0, |span| text[..span.start].matches('\n').count()) + 1;
        let mut problem = error.message().trim().replace('\n', ", ");
        let unknown = problem.strip_prefix("unknown field `").and_then(|rest| rest.split('`').next());
        if let Some(removal) = unknown.and_then(explain_removal) {
            problem = format!("{removal}; delete that line");
        }
        anyhow!("correct line {line} of {}: {problem}", path.display())
    })
}

/// Why a key or an option of an earlier release is refused.
pub fn explain_removal(name: &str) -> Option<String> {
    let reason = match name {
        "witness_dir" | "--witness-dir" => "a node keeps no witness now",
        "--without-manager" => "a node that was shut down needs no manager to start now",
        _ => return None,
    };
    Some(format!("`{name}` was removed in 0.2.0, since {reason}"))
}

/// Nobody sees half of the file.
pub fn write(path: &Path, config: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, toml::to_string(config)?)
        .and_then(|()| fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
