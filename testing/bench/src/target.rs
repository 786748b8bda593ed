//! The things that are measured.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};

use crate::ceph::Ceph;
use crate::cluster::{Cluster, Cpu};
use crate::floor::Floor;
use crate::options::{Build, Options};
use crate::replay::Destination;
use crate::verify::{Contents, Issued};

/// The two targets that every ratio is to.
pub const LOCAL: &str = "local";
pub const FLOOR: &str = "floor";
pub const PARVOL: &str = "parvol";
pub const CEPH: &str = "ceph";
/// Ends the name of a cluster with TLS.
pub const TLS: &str = "-tls";
/// Ends the name of a cluster that was started for one run.
pub const NEW: &str = "-new";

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
    Ceph {
        ceph: Ceph,
        contents: Contents,
    },
}

impl Target {
    /// The local file, the floor, a cluster of each binary, each export, and Ceph.
    pub fn all(options: &Options, data: &Path, scratch: &Path, durable: bool) -> Result<Vec<Self>> {
        let mut targets = Self::own(options, data, scratch, durable)?;
        if !options.volume_only {
            eprintln!("starting the {FLOOR}");
            let floor = Floor::start(options, &data.join(FLOOR), scratch)?;
            let fio_arguments = nbd_arguments(&floor.uri);
            targets.insert(1, Self { name: FLOOR.into(), fio_arguments, kind: Kind::Floor(floor) });
        }
        targets.extend(
            numbered("export", options.uri.clone())
                .map(|(name, uri)| Self::export(name, uri, options.size, None)),
        );
        if options.ceph {
            eprintln!("starting {CEPH}");
            let ceph = Ceph::start(options.size, &data.join(CEPH), scratch.join(CEPH))?;
            let kind = Kind::Ceph { ceph, contents: Contents::unknown(options.size).unordered() };
            targets.push(Self { name: CEPH.into(), fio_arguments: Ceph::fio_arguments(), kind });
        }
        Ok(targets)
    }

    /// The local file and a cluster of each binary, none of them written yet.
    pub fn own(options: &Options, data: &Path, scratch: &Path, durable: bool) -> Result<Vec<Self>> {
        let local = (!options.volume_only).then(|| Ok(Self::local(&data.join(LOCAL), durable)));
        let clusters = options.builds().into_iter().map(|build| Self::parvol(options, build, data, scratch));
        local.into_iter().chain(clusters).collect()
    }

    pub fn parvol(options: &Options, build: Build, data: &Path, scratch: &Path) -> Result<Self> {
        let Build { name, binary, tls } = build;
        let cluster = Cluster::start(options, binary, tls, data.join(&name), scratch.join(&name))?;
        Ok(Self::export(name, cluster.uri.clone(), options.size, Some(cluster)))
    }

    /// For a new volume that is measured without being filled.
    pub fn unfilled(mut self) -> Self {
        self.name += NEW;
        if let Kind::Export { contents, .. } = &mut self.kind {
            contents.expect_zeroes();
        }
        self
    }

    fn local(file: &Path, durable: bool) -> Self {
        let fio_arguments = vec![
            // To fio a colon separates two files.
            format!("--filename={}", file.display()).replace(':', "\\:"),
            "--ioengine=io_uring".into(),
            "--sync=dsync".into(),
            format!("--direct={}", u8::from(durable)),
        ];
        Self { name: LOCAL.into(), fio_arguments, kind: Kind::Local(file.into()) }
    }

    pub fn export(name: String, uri: String, size_bytes: u64, cluster: Option<Cluster>) -> Self {
        let fio_arguments = nbd_arguments(&uri);
        Self {
            name,
            fio_arguments,
            kind: Kind::Export {
                uri,
                contents: Contents::unknown(size_bytes),
                cluster: cluster.map(Box::new),
            },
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
        let Kind::Export { cluster, .. } = &self.kind else { return None };
        cluster.as_deref()
    }

    pub fn check(&mut self, issued: &Issued) -> Result<()> {
        match &mut self.kind {
            Kind::Local(_) => Ok(()),
            Kind::Floor(floor) => floor.ensure_running(),
            Kind::Export { uri, contents, .. } => {
                contents.check(Command::new("nbdcopy").args(["--request-size=4194304", uri, "-"]), issued)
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

fn nbd_arguments(uri: &str) -> Vec<String> {
    vec!["--ioengine=nbd".into(), format!("--uri={uri}")]
}

/// Names things, with numbers if there are several.
pub fn numbered<T>(name: &str, things: Vec<T>) -> impl Iterator<Item = (String, T)> {
    let alone = things.len() == 1;
    (1..).map(move |number| if alone { name.into() } else { format!("{name}-{number}") }).zip(things)
}
