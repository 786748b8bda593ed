//! The things that are measured.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use parvol_testbed::{DiskLayout, Disks};

use crate::ceph::{Ceph, OSD_DIRS};
use crate::cluster::{Cluster, Cpu, NODE_DIRS};
use crate::floor::Floor;
use crate::options::{Build, Options, Through};
use crate::replay::Destination;
use crate::verify::{Contents, Issued};

/// The two targets that every ratio is to.
pub const LOCAL: &str = "local";
pub const FLOOR: &str = "floor";
pub const PARVOL: &str = "parvol";
pub const CEPH: &str = "ceph";
/// In the name of a cluster whose volume is mounted.
pub const MOUNT: &str = "-mount";
/// In the name of a cluster of virtual machines.
pub const VM: &str = "-vm";
/// Ends the name of a cluster with TLS.
pub const TLS: &str = "-tls";
/// Ends the name of a cluster whose volume is encrypted.
pub const ENCRYPTED: &str = "-xts";
/// Ends the name of a cluster that was started for one run.
pub const NEW: &str = "-new";

/// A target that has yet to be started.
#[derive(Clone)]
pub enum Plan {
    Local,
    Floor,
    Parvol(Build),
    Export { name: String, uri: String },
    Ceph,
}

impl Plan {
    /// The floor, a cluster of each build, each export, and Ceph.
    pub fn all_but_local(options: &Options) -> Vec<Self> {
        let exports = numbered("export", options.uri.clone()).map(|(name, uri)| Self::Export { name, uri });
        let floor = (!options.volume_only).then_some(Self::Floor);
        let clusters = options.builds().into_iter().map(Self::Parvol);
        floor.into_iter().chain(clusters).chain(exports).chain(options.ceph.then_some(Self::Ceph)).collect()
    }

    /// The most that it writes to.
    pub fn disk_bytes(&self, options: &Options) -> u64 {
        match self {
            Self::Local => options.size,
            Self::Floor | Self::Parvol(_) => u64::from(options.nodes()) * options.node_capacity(),
            Self::Export { .. } => 0,
            Self::Ceph => Ceph::disk_bytes(options.size),
        }
    }
}

pub struct Target {
    pub name: String,
    pub fio_arguments: Vec<String>,
    kind: Kind,
}

enum Kind {
    /// It promises no order among overlapping writes, so what it holds is not checked.
    Local(PathBuf),
    /// It cannot be read.
    Floor(Floor),
    Export {
        uri: String,
        contents: Contents,
        cluster: Option<Box<Cluster>>,
    },
    /// A file on a mounted volume.
    Mounted {
        contents: Contents,
        cluster: Box<Cluster>,
    },
    Ceph {
        ceph: Ceph,
        contents: Contents,
    },
}

impl Target {
    /// Nothing is written to it yet.
    pub fn start(plan: &Plan, options: &Options, disks: &Disks, scratch: &Path) -> Result<Self> {
        let contents = Contents::unknown(options.size);
        let (name, fio_arguments, kind) = match plan {
            Plan::Local => {
                let file = disks.local().join(LOCAL);
                // Before Linux 6.6 tmpfs refuses direct I/O, and has no disk to bypass.
                let is_direct = options.disks() == DiskLayout::Each
                    || parvol_io::volatile_backing(disks.local()).is_none();
                (LOCAL, file_arguments(&file, is_direct), Kind::Local(file))
            }
            Plan::Floor => {
                let floor = Floor::start(options, &disks.spread(FLOOR, NODE_DIRS)?, scratch)?;
                (FLOOR, nbd_arguments(&floor.uri), Kind::Floor(floor))
            }
            Plan::Parvol(build @ Build { name, through, .. }) => {
                let cluster =
                    Cluster::start(options, build, disks.spread(name, NODE_DIRS)?, scratch.join(name))?;
                let (uri, cluster) = (cluster.uri.clone(), Box::new(cluster));
                let (arguments, kind) = match through {
                    Through::Nbd => {
                        (nbd_arguments(&uri), Kind::Export { uri, contents, cluster: Some(cluster) })
                    }
                    Through::Mount => (
                        file_arguments(uri.as_ref(), true),
                        Kind::Mounted { contents: contents.unordered(), cluster },
                    ),
                };
                (&**name, arguments, kind)
            }
            Plan::Export { name, uri } => {
                (&**name, nbd_arguments(uri), Kind::Export { uri: uri.clone(), contents, cluster: None })
            }
            Plan::Ceph => {
                let ceph = Ceph::start(options.size, &disks.spread(CEPH, OSD_DIRS)?, scratch.join(CEPH))?;
                (CEPH, Ceph::fio_arguments(), Kind::Ceph { ceph, contents: contents.unordered() })
            }
        };
        Ok(Self { name: name.into(), fio_arguments, kind })
    }

    /// For a new volume that is measured without being filled.
    pub fn leave_unfilled(&mut self) {
        self.name += NEW;
        if let Kind::Export { contents, .. } | Kind::Mounted { contents, .. } = &mut self.kind {
            contents.expect_zeroes();
        }
    }

    pub fn is_readable(&self) -> bool {
        !matches!(self.kind, Kind::Floor(_))
    }

    /// Whether it manages space, so that its history affects its speed.
    pub fn is_volume(&self) -> bool {
        !matches!(self.kind, Kind::Local(_) | Kind::Floor(_))
    }

    /// How to write to it without fio.
    pub fn destination(&self) -> Result<Destination> {
        match &self.kind {
            Kind::Local(file) => Ok(Destination::File(file.clone())),
            Kind::Mounted { cluster, .. } => Ok(Destination::File(cluster.uri.clone().into())),
            Kind::Floor(Floor { uri, .. }) | Kind::Export { uri, .. } => {
                Ok(Destination::Export(uri.parse()?))
            }
            Kind::Ceph { .. } => bail!("a trace is replayed only to a file or an NBD export"),
        }
    }

    pub fn fio_environment(&self) -> Option<(&str, PathBuf)> {
        let Kind::Ceph { ceph, .. } = &self.kind else { return None };
        Some(("CEPH_CONF", ceph.config()))
    }

    pub fn cluster(&self) -> Option<&Cluster> {
        match &self.kind {
            Kind::Export { cluster, .. } => cluster.as_deref(),
            Kind::Mounted { cluster, .. } => Some(cluster),
            _ => None,
        }
    }

    pub fn check(&mut self, issued: &Issued) -> Result<()> {
        match &mut self.kind {
            Kind::Local(_) => Ok(()),
            Kind::Floor(floor) => floor.ensure_running(),
            Kind::Export { uri, contents, .. } => {
                contents.check(Command::new("nbdcopy").args(["--request-size=4194304", uri, "-"]), issued)
            }
            Kind::Mounted { contents, cluster } => {
                let file = format!("if={}", cluster.uri);
                contents
                    .check(Command::new("dd").args([&file, "iflag=direct", "bs=8M", "status=none"]), issued)
            }
            Kind::Ceph { ceph, contents } => {
                ensure!(ceph.is_whole()?, "one of Ceph's OSDs is down");
                contents.check(&mut ceph.reader(), issued)
            }
        }
    }

    pub fn cpu(&self) -> Result<Option<Cpu>> {
        match &self.kind {
            Kind::Ceph { ceph, .. } => ceph.cpu().map(Some),
            _ => self.cluster().map(Cluster::cpu).transpose(),
        }
    }

    /// See [`Cluster::written_bytes`].
    pub fn written_bytes(&self) -> Option<f64> {
        self.cluster()?.written_bytes()
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.cluster().map_or(Ok(()), Cluster::compare_replicas)
    }
}

fn file_arguments(file: &Path, is_direct: bool) -> Vec<String> {
    vec![
        // To fio a colon separates two files.
        format!("--filename={}", file.display()).replace(':', "\\:"),
        "--ioengine=io_uring".into(),
        "--sync=dsync".into(),
        format!("--direct={}", u8::from(is_direct)),
    ]
}

fn nbd_arguments(uri: &str) -> Vec<String> {
    vec!["--ioengine=nbd".into(), format!("--uri={uri}")]
}

/// Names things, with numbers if there are several.
pub fn numbered<T>(name: &str, things: Vec<T>) -> impl Iterator<Item = (String, T)> {
    let alone = things.len() == 1;
    (1..).map(move |number| if alone { name.into() } else { format!("{name}-{number}") }).zip(things)
}
