//! The command line. Its comments are the help text.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::error::{ContextKind, ErrorKind};
use clap::{ArgGroup, Args, CommandFactory, FromArgMatches, Parser, Subcommand, ValueEnum};
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, SERVER_DISKS};

use crate::config::{self, Ordering};
use crate::examples;
use crate::keys::{KeyFile, KeyToCheck};
use crate::setting::{duration, timeout};
use crate::size::{NewSize, Size};

/// A replicated block volume for databases
#[derive(Debug, Parser)]
#[command(name = "parvol", version)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub global: Global,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Common options")]
pub struct Global {
    /// The file that names the cluster's managers, or that describes the node or manager to run
    #[arg(long, global = true, env = "PARVOL_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Report in JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Allow listening, or calling etcd, beyond loopback without TLS, although anyone who can connect can then read and write
    #[arg(long, global = true)]
    pub insecure: bool,
    /// How much to log: error, warn, info, debug or trace
    #[arg(long, global = true, env = "PARVOL_LOG", default_value = "info", value_name = "LEVEL")]
    pub log: tracing::Level,
    /// Leave Ctrl-C to `parvol dev`, which stops its processes in order
    #[arg(long, global = true, hide = true)]
    pub supervised: bool,
}

impl Global {
    /// The options that make a child process find the same cluster, and log alike.
    pub fn for_child(&self) -> Vec<OsString> {
        let mut options = vec![format!("--log={}", self.log).into()];
        options.extend(self.config.iter().flat_map(|config| ["--config".into(), config.into()]));
        options.extend(self.insecure.then(|| "--insecure".into()));
        options
    }
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine, in the foreground
    Dev(Dev),
    /// Say whether anything is wrong, what is being done about it and how long that will take
    Status {
        /// First wait up to this long for health to be ok and for copying to end, and fail otherwise
        #[arg(long, value_name = "DURATION", value_parser = duration)]
        wait: Option<Duration>,
        /// Exit with 0 if health is ok, 1 if degraded, 2 if unavailable, and 3 if unknown or no manager answers
        #[arg(long, conflicts_with = "wait")]
        check: bool,
    },
    /// Watch the rates and latencies of volumes and nodes, until Ctrl-C
    Top {
        /// Print all of them once, as it does anyway without a terminal
        #[arg(long)]
        once: bool,
    },
    /// List who created, deleted, resized, took over, trusted or drained what
    Events(Events),
    /// Make, inspect and delete volumes
    #[command(subcommand)]
    Volume(VolumeCommand),
    /// Take, list and delete snapshots
    #[command(subcommand)]
    Snapshot(crate::admin::SnapshotCommand),
    /// Back snapshots up to a directory or to S3, and restore them
    #[command(subcommand)]
    Backup(crate::admin::backups::BackupCommand),
    /// Own a volume and serve it over NBD, in the foreground
    Attach(Attach),
    /// Own a volume and mount its file system, in the foreground; a signal unmounts it
    Mount(Mount),
    /// Tell a running mount which processes use it
    #[command(subcommand)]
    Cgroup(CgroupCommand),
    /// Be the first process of the PID namespace of a mount's command
    #[command(hide = true)]
    MountInit(MountInit),
    /// Carry the I/O of a mount, which runs this in a child process
    #[command(hide = true)]
    MountGateway(MountGateway),
    /// Shut down the file system of a mount that has lost its volume or been killed, and kill its writers
    #[command(hide = true)]
    MountEvict(MountEvict),
    /// Copy a new file system to a mount's device
    #[command(hide = true)]
    MountFormat {
        /// What mkfs has written
        image: PathBuf,
        /// The device
        device: PathBuf,
        /// Copy the first block, which is otherwise left out
        #[arg(long)]
        finish: bool,
    },
    /// Wait for the death of a mount, and then do the same
    #[command(hide = true)]
    MountSentinel,
    /// Give a mount's NBD device a new size
    #[command(hide = true)]
    MountResize {
        /// The device
        device: PathBuf,
        /// Its new size
        bytes: u64,
    },
    /// Run and operate storage nodes
    #[command(subcommand)]
    Node(NodeCommand),
    /// Show who runs which version, and finish an upgrade
    #[command(subcommand)]
    Cluster(crate::admin::ClusterCommand),
    /// Run a manager
    #[command(subcommand)]
    Manager(ManagerCommand),
    /// Show the dashboard to a browser on this machine, which needs no credential of its own
    Dashboard {
        /// The port on loopback [default: any that is free]
        #[arg(long)]
        port: Option<u16>,
    },
    /// Make a cluster's authority, and issue and revoke credentials
    #[command(subcommand)]
    Tls(TlsCommand),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write a manual page for each command
    ManPages {
        /// Where to put them; it is made if it is missing
        dir: PathBuf,
    },
}

impl Command {
    /// Whether it runs a node, a manager or a gateway.
    pub fn is_role(&self) -> bool {
        matches!(
            self,
            Self::Attach(_)
                | Self::Mount(_)
                | Self::Node(NodeCommand::Run { .. })
                | Self::Manager(ManagerCommand::Run)
        )
    }
}

#[derive(Debug, Args)]
pub struct Events {
    /// Only those of this kind, such as delete or takeover
    #[arg(long)]
    pub kind: Option<String>,
    /// Only those about this volume, or about a node as 'node 7'
    #[arg(long)]
    pub subject: Option<String>,
    /// The first ones with a higher id [default: the latest ones]
    #[arg(long, value_name = "ID")]
    pub after: Option<u64>,
    /// At most so many; 0 lists all
    #[arg(long, value_name = "N", default_value_t = 50)]
    pub limit: usize,
}

/// A setting that is left out keeps the value that it had in the directory.
#[derive(Debug, Args)]
pub struct Dev {
    /// Where everything is kept; run again on it to bring the data back
    #[arg(long)]
    pub dir: PathBuf,
    /// How many servers; give a larger number later to add some [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..=4000))]
    pub nodes: Option<u32>,
    /// How many disks each server has, each a node of its own; give a larger number later to add some [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=SERVER_DISKS as i64))]
    pub disks: Option<u32>,
    /// The most that each node's file may grow to [default: 32G]
    #[arg(long, value_name = "SIZE")]
    pub node_capacity: Option<Size>,
    /// Whether replicas acknowledge out of order [default: parallel]
    #[arg(long)]
    pub ordering: Option<Ordering>,
    /// Deal the nodes over this many racks [default: each node is its own]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub racks: Option<u32>,
    /// How long a node is down before its replicas are rebuilt elsewhere [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    pub repair_wait: Option<Duration>,
    /// Whether healthy replicas move to even out the nodes [default: true]
    #[arg(long, value_name = "BOOL")]
    pub rebalance: Option<bool>,
    /// How long a node's peers wait for it before they elect new leaders
    #[arg(long, value_name = "DURATION", value_parser = timeout)]
    pub peer_timeout: Option<Duration>,
    /// How long a node rests before each pass of its scrub
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    pub scrub_pause: Option<Duration>,
    /// Keep the metadata in this running etcd, and not in a file
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// The credential to show etcd: a directory with ca-cert.pem, client-cert.pem and client-key.pem
    #[arg(long, value_name = "DIR")]
    pub etcd_credential: Option<PathBuf>,
    /// Use mutual TLS everywhere, with an authority and credentials made under DIR/tls
    #[arg(long)]
    pub tls: bool,
    /// How many managers; more than one needs --etcd [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=9))]
    pub managers: Option<u32>,
    /// Also make a volume of this name, if there is none, and attach it at DIR/NAME.sock
    #[arg(long, value_name = "NAME")]
    pub attach: Option<String>,
}

#[derive(Debug, Default, Args)]
#[command(group(ArgGroup::new("endpoint").required(true)))]
pub struct Attach {
    /// The volume, or VOLUME@SNAPSHOT to read a snapshot; it is also the name of the NBD export
    pub name: String,
    /// Serve on this Unix socket, which accepts once the volume is ready
    #[arg(long, value_name = "PATH", group = "endpoint")]
    pub socket: Option<PathBuf>,
    /// Serve on this TCP address, such as 127.0.0.1:10809; in a cluster with TLS, clients need a credential
    #[arg(long, value_name = "ADDR", group = "endpoint")]
    pub listen: Option<SocketAddr>,
    /// Take the volume from its present owner, whose reads and writes are refused from then on
    #[arg(long)]
    pub force: bool,
    /// With --force: a mount that has no cgroup and does not answer may be replaced, since you know that its host is off
    #[arg(long, requires = "force")]
    pub host_is_off: bool,
    /// Take the volume back if its owner was a process of this host and is dead, as after a power cut
    #[arg(long, conflicts_with = "force")]
    pub resume: bool,
    /// Only read, beside the volume's owner if it has one; every read shows what that has been promised
    #[arg(long, conflicts_with_all = ["force", "resume", "shared"])]
    pub read_only: bool,
    /// Let several connections write at once, as fio's jobs do [default: a newer writer disconnects the older]
    #[arg(long)]
    pub shared: bool,
    /// Let the NBD clients that earlier gateways here have replaced write again, since you know that all of them have ended
    #[arg(long, conflicts_with = "read_only")]
    pub forget_clients: bool,
    #[command(flatten)]
    pub key: KeyFile,
    /// Fail a request that has waited this long, such as 30s [default: wait for ever]
    #[arg(long, value_name = "DURATION", value_parser = timeout)]
    pub io_timeout: Option<Duration>,
    /// Serve /metrics for Prometheus on this address; the active manager relays them in any case
    #[arg(long, value_name = "ADDR")]
    pub metrics: Option<SocketAddr>,
    /// Write this process's id to a file
    #[arg(long, value_name = "FILE")]
    pub pid_file: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct Mount {
    /// The volume, or VOLUME@SNAPSHOT to mount a snapshot read-only
    pub name: String,
    /// Where to mount it: an empty directory, which is made if it is missing
    pub mountpoint: PathBuf,
    /// Make a file system first if the volume is blank; one that holds anything is never formatted
    #[arg(long)]
    pub format: bool,
    /// With --format: which file system to make [default: ext4]
    #[arg(long, requires = "format", value_name = "TYPE")]
    pub fs_type: Option<FsType>,
    /// Has no effect, since --format starts an interrupted format again by itself
    #[arg(long, requires = "format", hide = true)]
    pub redo_format: bool,
    /// Take the volume from its present owner, whose reads and writes are refused from then on
    #[arg(long)]
    pub force: bool,
    /// With --force: a mount that has no cgroup and does not answer may be replaced, since you know that its host is off
    #[arg(long, requires = "force")]
    pub host_is_off: bool,
    /// Take the volume back if its owner was a process of this host and is dead, as after a power cut
    #[arg(long, conflicts_with = "force")]
    pub resume: bool,
    /// Wait until the owner is gone and take over, and wait again after losing the volume; one that is free at the start is mounted
    #[arg(long, conflicts_with = "force")]
    pub standby: bool,
    /// With --standby: for how long neither a manager nor a node must have heard the owner [default: 5s]
    #[arg(long, requires = "standby", value_name = "DURATION", value_parser = silence)]
    pub after: Option<Duration>,
    /// With --standby: a further volume of the same database, which is taken over, moved and lost together with the first
    #[arg(long, requires = "standby", value_name = "NAME=MOUNTPOINT", value_parser = further_volume)]
    pub with: Vec<(String, PathBuf)>,
    /// With --standby: the signal that stops the command for a planned move [default: term]
    #[arg(long, requires = "standby", value_name = "SIGNAL", ignore_case = true)]
    pub stop_signal: Option<StopSignal>,
    /// From the standby that has started this mount
    #[arg(long, hide = true, conflicts_with_all = ["standby", "force", "resume"])]
    pub assignment: Option<crate::mount::standby::Assignment>,
    #[command(flatten)]
    pub key: KeyFile,
    /// Leave the file system's size alone [default: it grows with the volume]
    #[arg(long)]
    pub no_grow: bool,
    /// Options for the file system, as for `mount -o`
    #[arg(long, short, value_name = "LIST")]
    pub options: Option<String>,
    /// What becomes of writers outside the mount's cgroups when the volume is taken over, or lost in another way
    #[arg(long, default_value = "stop", value_name = "ACTION")]
    pub on_fence: OnFence,
    /// How the kernel reaches the volume [default: nbd if the kernel has it]
    #[arg(long)]
    pub driver: Option<Driver>,
    /// Serve /metrics for Prometheus on this address; the active manager relays them in any case
    #[arg(long, value_name = "ADDR")]
    pub metrics: Option<SocketAddr>,
    /// Write this process's id to a file
    #[arg(long, value_name = "FILE")]
    pub pid_file: Option<PathBuf>,
    /// A cgroup that the database runs in; it is frozen while the mount may not own the volume, and killed at a loss
    #[arg(long, value_name = "PATH")]
    pub cgroup: Vec<PathBuf>,
    /// Run the database in a cgroup of its own once the volume is mounted, and unmount when it ends
    #[arg(last = true, value_name = "COMMAND")]
    pub command: Vec<OsString>,
}

#[derive(Debug, Subcommand)]
pub enum CgroupCommand {
    /// Give a running mount a further cgroup, as `mount --cgroup` does
    Add(AddCgroup),
    /// Have a running mount forget a cgroup that is empty or has gone, unless it is its last
    Remove {
        /// Where the volume is mounted
        mountpoint: PathBuf,
        /// The cgroup's directory
        cgroup: PathBuf,
    },
}

#[derive(Debug, Args)]
#[command(group(ArgGroup::new("which").required(true)))]
pub struct AddCgroup {
    /// Where the volume is mounted
    pub mountpoint: PathBuf,
    /// The cgroup's directory, or its path as /proc/PID/cgroup shows it
    #[arg(group = "which")]
    pub cgroup: Option<PathBuf>,
    /// The cgroup that this command runs in, as in a unit's ExecStartPre
    #[arg(long, group = "which")]
    pub own: bool,
}

#[derive(Debug, Args)]
pub struct MountInit {
    /// The command's cgroup
    #[arg(long)]
    pub cgroup: PathBuf,
    /// Each volume that it needs
    #[arg(long, num_args = 2, value_names = ["DEVICE", "MOUNTPOINT"])]
    pub volume: Vec<PathBuf>,
    /// Its umask
    #[arg(long)]
    pub umask: u32,
    /// Its soft limit of open files [default: none]
    #[arg(long)]
    pub files: Option<u64>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    pub command: Vec<OsString>,
}

#[derive(Debug, Args)]
pub struct MountEvict {
    /// Where the volume was mounted
    pub mountpoint: PathBuf,
    /// Its device [default: the one that is mounted there]
    #[arg(long, requires = "number")]
    pub device: Option<PathBuf>,
    /// The file system's device number in the table of mounts
    #[arg(long, requires = "device")]
    pub number: Option<u64>,
    /// What becomes of the writers
    #[arg(long, value_enum, default_value = "stop")]
    pub on_fence: OnFence,
}

#[derive(Debug, Args)]
pub struct MountGateway {
    /// The volume
    pub name: String,
    /// The version of what the mount and its gateway say to each other
    #[arg(long)]
    pub protocol: u32,
    /// Fail at the start unless a manager answers
    #[arg(long)]
    pub check_managers: bool,
    /// Serve /metrics for Prometheus on this address
    #[arg(long, value_name = "ADDR")]
    pub metrics: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum OnFence {
    /// Kill the processes that have its files open for writing
    Stop,
    /// Kill nothing; a database can then answer with old data from its cache until it is stopped
    Wait,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum StopSignal {
    /// SIGTERM
    Term,
    /// SIGINT, which is PostgreSQL's fast shutdown
    Int,
}

impl From<StopSignal> for i32 {
    fn from(signal: StopSignal) -> Self {
        match signal {
            StopSignal::Term => signal_hook::consts::SIGTERM,
            StopSignal::Int => signal_hook::consts::SIGINT,
        }
    }
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Driver {
    /// The kernel's NBD driver
    Nbd,
    /// FUSE and a loop device with direct I/O
    Fuse,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum FsType {
    Ext4,
    Xfs,
}

impl Mount {
    /// What to make on a blank volume.
    pub fn new_file_system(&self) -> Option<parvol_mount::format::Format> {
        self.format.then_some(match self.fs_type {
            None | Some(FsType::Ext4) => parvol_mount::format::Format::Ext4,
            Some(FsType::Xfs) => parvol_mount::format::Format::Xfs,
        })
    }
}

impl From<Driver> for parvol_mount::Driver {
    fn from(driver: Driver) -> Self {
        match driver {
            Driver::Nbd => Self::Nbd,
            Driver::Fuse => Self::Fuse,
        }
    }
}

#[derive(Debug, Subcommand)]
pub enum VolumeCommand {
    /// Make a volume, which takes no room until it is written and reads as zeroes
    Create {
        /// Its name
        name: String,
        /// Its size; sizes are binary, so 10G is 10 GiB
        #[arg(long)]
        size: Size,
        /// How much of it one group of three replicas holds, from 64M up
        #[arg(long, value_name = "SIZE", default_value_t = Size(DEFAULT_CHUNK_BYTES))]
        chunk_size: Size,
        /// Encrypt it on the host that attaches it; without the key, nobody can ever read it
        #[arg(long)]
        encrypt: bool,
        /// With --encrypt: 32 or more random bytes, as from `openssl rand -hex 32` [default: run key_command]
        #[arg(long, value_name = "FILE", requires = "encrypt")]
        key_file: Option<PathBuf>,
        /// Succeed if a volume of that name exists, and is at least that large with that size of chunks and that key
        #[arg(long)]
        if_not_exists: bool,
    },
    /// List the volumes
    List,
    /// Show a volume, and where its chunks are
    Show {
        /// The volume
        name: String,
    },
    /// Grow a volume
    Resize {
        /// The volume
        name: String,
        /// Its new size, or how much to add, as in +500G
        #[arg(long)]
        size: NewSize,
    },
    /// Limit a volume's reads and writes; it may be in use meanwhile
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        /// The volume
        name: String,
        /// The most requests a second; 0 lifts the limit
        #[arg(long, value_name = "N", group = "limits")]
        iops: Option<u64>,
        /// The most bytes a second, from 64K up; 0 lifts the limit
        #[arg(long, value_name = "SIZE", group = "limits")]
        bandwidth: Option<Size>,
    },
    /// Give an encrypted volume another key; it may be in use meanwhile
    ///
    /// No data is rewritten. To replace the data key too, run `parvol volume clone --encrypt`.
    Rekey {
        /// The volume
        name: String,
        #[command(flatten)]
        key: KeyFile,
        /// The new key
        #[arg(long, value_name = "FILE")]
        new_key_file: PathBuf,
    },
    /// Compare the contents of a volume's replicas; it may be in use meanwhile
    Verify {
        /// The volume
        name: String,
    },
    /// Make a new volume from a snapshot, by copying its data; repeat the command to resume
    Clone {
        /// The snapshot
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: parvol_backup::Name,
        /// The name of the new volume
        new: String,
        /// The most bytes to copy in a second, from 64K up [default: no limit]
        #[arg(long, value_name = "SIZE")]
        bandwidth: Option<Size>,
        #[command(flatten)]
        encryption: CloneEncryption,
    },
    /// Set detached volumes back to snapshots, in place; all that was written since is lost
    ///
    /// Name every volume of a database in one command. If it is interrupted, repeat it.
    Rollback {
        /// The snapshot of each volume
        #[arg(value_name = "VOLUME@SNAPSHOT", required = true)]
        snapshots: Vec<String>,
        /// Delete the snapshots that were taken after those; otherwise a volume that has one is refused
        #[arg(long)]
        delete_later_snapshots: bool,
        /// Accept snapshots that were not taken together, which would damage a database that is on several of the volumes
        #[arg(long)]
        different_instants: bool,
        /// Do not ask first; without a terminal, nothing is changed unless this is given
        #[arg(long, short)]
        yes: bool,
    },
    /// Give a detached volume another name; its id, its snapshots and the credentials for it stay
    Rename {
        /// The volume
        name: String,
        /// Its new name
        new: String,
    },
    /// Copy a volume that has lost majorities into a new one, from whichever replicas are left
    ///
    /// It lists the ranges that may lack acknowledged writes, and leaves the volume as it is. Repeat it to resume.
    Salvage {
        /// The volume
        name: String,
        /// The name of the copy
        new: String,
        #[command(flatten)]
        key: KeyToCheck,
        /// Do not ask first; without a terminal, nothing is copied unless this is given
        #[arg(long, short)]
        yes: bool,
    },
    /// Stop a volume's database, and start it on a standby host
    ///
    /// The owner must have been started with `mount --standby`, and then stands by itself. A volume that has no owner is just
    /// mounted. The volumes that were given with `--with` move too.
    Move {
        /// The volume
        name: String,
        /// The standby's host, or its whole name as `parvol status` shows it [default: any]
        #[arg(long, value_name = "HOST")]
        to: Option<String>,
    },
    /// Let a host's credential attach a volume
    Assign {
        /// The volume
        name: String,
        /// The name that was given to `parvol tls issue host`
        host: String,
    },
    /// Take a volume from the host that it is assigned to, and shut that host out
    Unassign {
        /// The volume
        name: String,
        /// That host; nothing changes if the volume has another or none
        host: String,
        /// Even if the volume is attached
        #[arg(long)]
        force: bool,
    },
    /// Fence an owner that has died, and leave the volume with none
    Detach {
        /// The volume
        name: String,
        /// Even if the owner is running; its reads and writes are refused from then on
        #[arg(long)]
        force: bool,
        /// Even if the owner is a mount that has no cgroup and does not answer, since you know that its host is off
        #[arg(long)]
        host_is_off: bool,
    },
    /// Delete a volume and all its data
    Delete {
        /// The volume
        name: String,
        /// Even if it is attached, or has snapshots
        #[arg(long)]
        force: bool,
        /// Do not ask first; without a terminal, nothing is deleted unless this is given
        #[arg(long, short)]
        yes: bool,
        /// Succeed if there is no such volume
        #[arg(long)]
        if_exists: bool,
    },
}

#[derive(Debug, Args)]
pub struct CloneEncryption {
    /// Encrypt the new volume with a data key of its own [default: it is encrypted as its source is, and needs no key]
    #[arg(long)]
    pub encrypt: bool,
    /// The key of the source if that is encrypted, and with --encrypt of the new volume [default: run key_command]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// With --encrypt: another key for the new volume
    #[arg(long, value_name = "FILE", requires = "encrypt")]
    pub new_key_file: Option<PathBuf>,
}

#[derive(Debug, Subcommand)]
pub enum NodeCommand {
    /// Run a node for each disk that --config describes, in the foreground
    ///
    /// SIGHUP makes it read the file again, start the disks that are not running, and stop those that are left out.
    Run {
        /// Where to note that a disk has failed, so that it is refused from then on; by default beside the configuration
        #[arg(long, value_name = "DIR")]
        retired_dir: Option<PathBuf>,
        /// Start on a disk that was refused as a duplicate of the node, now that the other process has stopped for good
        #[arg(long)]
        replace: bool,
    },
    /// Make an empty store on each disk that --config describes; a block device needs this, a directory does not
    ///
    /// It refuses a disk on which it finds a file system, a partition table, a store or any other data.
    Format {
        /// The nodes, on a server with several disks [default: all, except with --force]
        ids: Vec<u32>,
        /// Destroy what the disk holds; one that is mounted or in use is still refused
        #[arg(long)]
        force: bool,
    },
    /// List the nodes
    List,
    /// Succeed only if these nodes can be stopped together, now, without stalling any chunk
    ///
    /// If they are all of a host's, a manager and a majority of etcd must be left without that host too.
    /// Replicas that are down, untrusted, catching up or on a full node do not count. Nothing is reserved, so ask
    /// from one place, and stop the nodes before you ask about others.
    OkToStop(Nodes),
    /// Move the leaders off these nodes, and rebuild nothing of theirs elsewhere while they are down
    ///
    /// Balancing gives them no replicas meanwhile. Their chunks have only two copies for as long as they are down.
    Maintenance {
        #[command(flatten)]
        nodes: Nodes,
        /// How long it lasts from now, up to 7d; 0 ends it
        #[arg(long = "for", value_name = "DURATION", value_parser = maintenance_length)]
        length: Duration,
    },
    /// Move all of a node's replicas to other nodes, and give it no more
    Drain(Evacuation),
    /// Rebuild a node's replicas elsewhere now, whether it is up or not, and forget it
    Remove(Evacuation),
    /// Let a node that was drained or removed hold replicas again
    Resume(Nodes),
    /// Let writes use the space that nodes keep back, to end a stall in a full cluster
    #[command(subcommand)]
    Reserve(ReserveCommand),
    /// Vouch that these nodes' disks were not restored from older copies, so that they may vote
    ///
    /// A node that has restarted, or was paused or cut off, cannot prove that its disk is current. If another
    /// replica is down as well and no attached owner can vouch for the two, their chunks wait for this.
    /// Vouching for a disk that is in fact old can lose acknowledged writes.
    Trust {
        /// The nodes
        #[arg(required_unless_present = "without", conflicts_with = "without")]
        ids: Vec<u32>,
        /// Vouch for every node that shares a waiting chunk with these absent ones
        #[arg(long, value_name = "ID", num_args = 1..)]
        without: Vec<u32>,
        /// Also vouch that each node's old disk has not served since its new one took over. Use it only when `status` asks
        #[arg(long, conflicts_with = "without")]
        new_disk: bool,
        /// Also trust replicas that have dropped torn or damaged data, which may lose acknowledged writes
        #[arg(long, conflicts_with = "new_disk")]
        accept_loss: bool,
    },
    /// Let a node give up writes that were lost to a mistaken `node trust`
    ///
    /// A replica that returns with such writes keeps them, and takes no part in its chunk. This destroys their last
    /// copy, and the chunk then has three replicas again.
    DiscardLostWrites {
        /// The node that `status` names
        id: u32,
    },
}

#[derive(Debug, Subcommand)]
pub enum ReserveCommand {
    /// Release the reserves of nodes that are nearly full
    ///
    /// Stop whatever is filling the cluster first, or it will use up the reserves too. Then delete and
    /// trim. A node holds its reserve again by itself once it is under 85% full.
    Release {
        /// The nodes [default: all]
        ids: Vec<u32>,
    },
    /// Keep the reserves from writes again now
    Hold {
        /// The nodes [default: all]
        ids: Vec<u32>,
    },
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
pub struct Nodes {
    /// The nodes
    #[arg(value_name = "ID")]
    pub ids: Vec<u32>,
    /// Every node of this host, as `parvol node list` names it
    #[arg(long)]
    pub host: Option<String>,
}

#[derive(Debug, Args)]
pub struct Evacuation {
    #[command(flatten)]
    pub nodes: Nodes,
    /// Return at once; the work goes on either way
    #[arg(long)]
    pub no_wait: bool,
}

#[derive(Debug, Subcommand)]
pub enum ManagerCommand {
    /// Run the manager that --config describes, in the foreground
    Run,
    /// Rebuild lost, damaged or old metadata from the nodes, with every manager stopped
    Recover(Recover),
    /// Stop missing a manager that has been retired
    Forget {
        /// Its address, as `parvol status` gives it
        address: String,
    },
    /// Open a metadata file and exit, as the other two commands do in a child process
    #[command(hide = true)]
    OpenFile { path: PathBuf },
}

#[derive(Debug, Args)]
pub struct Recover {
    /// How long to wait for nodes that do not report
    #[arg(long, default_value = "15s", value_parser = duration, value_name = "DURATION")]
    pub wait: Duration,
    /// Vouch that the nodes that do not report are gone for good. A chunk of which no replica is found is
    /// then made again, and reads as zeroes
    #[arg(long)]
    pub no_other_nodes: bool,
}

#[derive(Debug, Subcommand)]
pub enum TlsCommand {
    /// Make the authority that issues one cluster's credentials
    Init {
        /// Where to keep it
        dir: PathBuf,
    },
    /// Issue a credential, or renew one
    Issue(Issue),
    /// List the credentials that are in use or revoked
    List {
        /// Also those that this authority has issued
        #[arg(long, env = "PARVOL_AUTHORITY", value_name = "DIR")]
        authority: Option<PathBuf>,
    },
    /// Refuse credentials for good, everywhere, and close their connections
    Revoke(Revoke),
}

#[derive(Debug, Args)]
pub struct Revoke {
    /// Each by its id, its directory or its certificate's file
    #[arg(value_name = "CREDENTIAL", required_unless_present = "name")]
    pub credentials: Vec<PathBuf>,
    /// All that the authority has issued under this name, the latest included
    #[arg(long, requires = "authority")]
    pub name: Option<String>,
    /// The directory that `parvol tls init` made
    #[arg(long, env = "PARVOL_AUTHORITY", value_name = "DIR")]
    pub authority: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct Issue {
    #[command(subcommand)]
    pub holder: Holder,
    /// The directory that `parvol tls init` made
    #[arg(long, global = true, env = "PARVOL_AUTHORITY", value_name = "DIR")]
    pub authority: Option<PathBuf>,
    /// The directory to write, which a configuration then names as its `credential`
    #[arg(long, global = true, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Whose it is, as `parvol events` will say [default: for an admin, a viewer or a client, the directory's name]
    #[arg(long, global = true)]
    pub name: Option<String>,
    /// How long it lasts [default: 365d]
    #[arg(long, global = true, value_name = "DURATION", value_parser = duration)]
    pub valid_for: Option<Duration>,
    /// A name or address by which other programs, such as libnbd or curl, will call its holder
    #[arg(long, global = true, value_name = "HOST")]
    pub host: Vec<String>,
}

#[derive(Debug, Subcommand)]
pub enum Holder {
    /// For a storage server, which may act as these nodes and no others
    Node {
        /// The node of each of its disks
        #[arg(required = true)]
        ids: Vec<u32>,
    },
    /// For a manager
    Manager,
    /// For an operator, who may use every command and every volume
    Admin,
    /// For a dashboard or a monitor, which may look at the cluster and at no data
    Viewer,
    /// For a machine, which may attach the volumes that `parvol volume assign` gives it
    Host {
        /// Its name; under Kubernetes, that of its Node
        #[arg(value_name = "NAME")]
        machine: String,
    },
    /// For a gateway or an NBD client, which may use these volumes and no later ones of the same names
    Client {
        /// Each by name, which is looked up through --config, or as CLUSTER/ID
        #[arg(required = true)]
        volumes: Vec<String>,
        /// Let it only read them and their snapshots, and back those up
        #[arg(long)]
        read_only: bool,
    },
}

/// A mistake is one sentence like any other failure. A request for help is answered here, and exits.
pub fn parse() -> Result<Cli> {
    let matches = examples::add(Cli::command()).try_get_matches();
    matches.and_then(|matches| Cli::from_arg_matches(&matches)).map_err(|error| {
        if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
            error.exit();
        }
        let argument = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
        if let Some(removal) = config::explain_removal(&argument) {
            return anyhow!("{removal}; delete it from the command or the unit");
        }
        let text = error.to_string();
        let paragraph = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
        anyhow!("{}; see --help", paragraph.split_whitespace().collect::<Vec<_>>().join(" "))
    })
}

fn silence(text: &str) -> Result<Duration, &'static str> {
    let allowed = parvol_api::GATEWAY_SILENCE..=Duration::from_secs(24 * 3600);
    duration(text).ok().filter(|it| allowed.contains(it)).ok_or("write a duration from 4s to 24h")
}

fn further_volume(text: &str) -> Result<(String, PathBuf), &'static str> {
    let pair = text.split_once('=').filter(|(name, point)| !name.is_empty() && !point.is_empty());
    pair.map(|(name, point)| (name.into(), point.into())).ok_or("write it like wal=/srv/wal")
}

fn maintenance_length(text: &str) -> Result<Duration, &'static str> {
    let is_allowed = |it: &Duration| it.subsec_nanos() == 0 && *it <= parvol_api::LONGEST_MAINTENANCE;
    humantime::parse_duration(text)
        .ok()
        .filter(is_allowed)
        .ok_or("write a duration from 1s to 7d, or 0 to end it")
}
