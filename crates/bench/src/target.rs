//! The things that are measured.

use std::path::Path;

use anyhow::Result;

use crate::cluster::{Cluster, Cpu};
use crate::options::Options;
use crate::verify::{Contents, Issued};

/// The target that every ratio is to.
pub const LOCAL: &str = "local";

pub struct Target {
    pub name: String,
    pub fio_arguments: Vec<String>,
    /// Its URI and what it holds, unless it is the local file, which promises no order among overlaps.
    export: Option<(String, Contents)>,
    cluster: Option<Cluster>,
}

impl Target {
    /// The local file, a cluster of each binary, and each export.
    pub fn all(options: &Options, data: &Path, scratch: &Path, durable: bool) -> Result<Vec<Self>> {
        let mut targets = vec![Self::local(&data.join(LOCAL), durable)];
        for (name, binary) in numbered("parvol", options.binaries()) {
            let with_tls = options.tls.then(|| (format!("{name}-tls"), true));
            for (name, tls) in [(name, false)].into_iter().chain(with_tls) {
                let cluster =
                    Cluster::start(options, binary.clone(), tls, data.join(&name), scratch.join(&name))?;
                targets.push(Self::export(name, cluster.uri.clone(), options.size, Some(cluster)));
            }
        }
        targets.extend(
            numbered("export", options.uri.clone())
                .map(|(name, uri)| Self::export(name, uri, options.size, None)),
        );
        Ok(targets)
    }

    fn local(file: &Path, durable: bool) -> Self {
        let fio_arguments = vec![
            // To fio a colon separates two files.
            format!("--filename={}", file.display()).replace(':', "\\:"),
            "--ioengine=io_uring".into(),
            "--sync=dsync".into(),
            format!("--direct={}", u8::from(durable)),
        ];
        Self { name: LOCAL.into(), fio_arguments, export: None, cluster: None }
    }

    pub fn export(name: String, uri: String, size_bytes: u64, cluster: Option<Cluster>) -> Self {
        let fio_arguments = vec!["--ioengine=nbd".into(), format!("--uri={uri}")];
        Self { name, fio_arguments, export: Some((uri, Contents::unknown(size_bytes))), cluster }
    }

    pub fn check(&mut self, issued: &Issued) -> Result<()> {
        self.export.as_mut().map_or(Ok(()), |(uri, contents)| contents.check(uri, issued))
    }

    pub fn cpu(&self) -> Result<Option<Cpu>> {
        self.cluster.as_ref().map(Cluster::cpu).transpose()
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.cluster.as_ref().map_or(Ok(()), Cluster::compare_replicas)
    }
}

/// Names things, with numbers if there are several.
fn numbered<T>(name: &str, things: Vec<T>) -> impl Iterator<Item = (String, T)> {
    let alone = things.len() == 1;
    (1..).map(move |number| if alone { name.into() } else { format!("{name}-{number}") }).zip(things)
}
