//! `parvol manager run` and `parvol manager recover`.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parvol_manager::cluster::Findings;
use parvol_manager::metadata::{Embedded, Etcd, Store, StoreError};
use parvol_manager::server::{Recovery, Server};
use parvol_tls::{Credential, Grant, Role};
use serde_json::json;

use crate::cli::{Global, Recover};
use crate::config::{self, ManagerConfig};
use crate::output::{list, report};
use crate::process::{self, PidFile};
use crate::security;

/// Where the metadata is kept.
enum Place {
    File(PathBuf),
    Etcd(Etcd),
}

/// What both commands need.
struct Setup {
    config: ManagerConfig,
    credential: Option<Credential>,
    address: String,
    place: Place,
    listener: TcpListener,
    _pid_file: Option<PidFile>,
}

impl Setup {
    fn new(global: &Global) -> Result<Self> {
        let (config, base) = global.load::<ManagerConfig>()?;
        let credential = security::load_as(&Role::Manager, base, config.credential.as_deref())?;
        ensure!(
            credential.as_ref().is_none_or(Grant::can_sign),
            "a manager needs a P-256 key to sign grants; make one with `parvol tls issue manager`"
        );
        global.check_exposure(config.listen, credential.as_ref())?;
        let address = config::advertised(config.listen, config.advertise)?.to_string();
        let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;
        let place = match (&config.metadata, config.etcd.as_slice()) {
            (Some(path), []) => Place::File(base.join(path)),
            (None, [_, ..]) => Place::Etcd(etcd(&config, base, credential.as_ref())?),
            _ => bail!("a manager keeps its metadata in one place; set either `metadata` or `etcd`"),
        };
        let listener = TcpListener::bind(config.listen)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        // The usual backlog of 128 would let a burst of callers cost each other a second.
        rustix::net::listen(&listener, i32::MAX)?;
        Ok(Self { config, credential, address, place, listener, _pid_file })
    }
}

pub fn run(global: &Global) -> Result<()> {
    let mut signals = process::stop_signals(global.supervised)?;
    let Setup { config, credential, address, place, listener, _pid_file } = Setup::new(global)?;
    let store: Arc<dyn Store> = match place {
        Place::File(path) => Arc::new(open_file(&path)?),
        Place::Etcd(etcd) => Arc::new(etcd),
    };
    let _server = Server::start(listener, address, store, config.policy(), credential)?;
    signals.forever().next();
    Ok(())
}

pub fn recover(global: &Global, options: &Recover) -> Result<()> {
    let Setup { credential, address, place, listener, _pid_file, .. } = Setup::new(global)?;
    let recovery = match &place {
        Place::Etcd(etcd) => Recovery::gather(listener, address, credential, Some(etcd), options.wait)?,
        Place::File(path) => {
            let old = path.exists().then(|| open_file(path).ok()).flatten();
            Recovery::gather(listener, address, credential, old.as_ref().map(|old| old as _), options.wait)?
        }
    };
    if recovery.is_needless() && !options.no_other_nodes {
        let sentence = "The metadata has all that the nodes know, and was left as it is.";
        return report(global.json, &json!({ "rebuilt": false }), |_| sentence.into());
    }
    let findings = match &place {
        Place::Etcd(etcd) => recovery.write(etcd, options.no_other_nodes)?,
        Place::File(path) => replace_file(path, |new| Ok(recovery.write(new, options.no_other_nodes)?))?,
    };
    report(global.json, &json!({ "rebuilt": true, "found": findings }), |_| describe(&findings))
}

/// redb reads a few pages before it verifies them, and can panic if they are damaged. So a child process
/// opens the file first.
fn open_file(path: &Path) -> Result<Embedded> {
    let child = Command::new("/proc/self/exe").args(["manager", "open-file", "--"]).arg(path).output();
    match child.context("cannot start a child process")?.status.code() {
        Some(0 | 1) => Ok(Embedded::open(path)?),
        _ => Err(StoreError::damaged(format_args!("{} cannot be read", path.display())).into()),
    }
}

/// Writes a new file, and keeps the old one beside it.
fn replace_file(path: &Path, write: impl FnOnce(&Embedded) -> Result<Findings>) -> Result<Findings> {
    let beside = |suffix| PathBuf::from(OsString::from_iter([path.as_os_str(), OsStr::new(suffix)]));
    let if_present = |result: std::io::Result<()>| match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot replace {}", path.display())),
    };
    let new = beside(".new");
    if_present(fs::remove_file(&new))?;
    let written = write(&Embedded::open(&new)?);
    let findings = written.inspect_err(|_| _ = fs::remove_file(&new))?;
    if_present(fs::rename(path, beside(".before-recovery")))?;
    fs::rename(&new, path)?;
    File::open(path.canonicalize()?.parent().expect("a file is in a directory"))?.sync_all()?;
    Ok(findings)
}

fn describe(found: &Findings) -> String {
    let Findings { nodes, silent_nodes, volumes, incomplete_volumes, renamed_volumes } = found;
    let mut lines =
        vec![format!("Rebuilt the metadata from {} nodes. Volumes found: {}.", nodes.len(), volumes.len())];
    if !silent_nodes.is_empty() {
        lines.push(format!(
            "These nodes did not report: {}. If one returns with something newer, `parvol status` says so.",
            list(silent_nodes.iter())
        ));
    }
    if !incomplete_volumes.is_empty() {
        lines.push(format!(
            "These volumes have a chunk of which no replica was found, and cannot be attached: {}.",
            list(incomplete_volumes.iter())
        ));
    }
    if !renamed_volumes.is_empty() {
        lines.push(format!(
            "These volumes were renamed, because a later volume has their name; they were probably deleted: {}.",
            list(renamed_volumes.iter())
        ));
    }
    lines.push("Start the managers.".into());
    lines.join("\n")
}

fn etcd(config: &ManagerConfig, base: &Path, own: Option<&Credential>) -> Result<Etcd> {
    let credential = security::load(base, config.etcd_credential.as_deref())?;
    ensure!(
        credential.is_some() || !config.etcd.iter().any(|url| url.starts_with("https:")),
        "an etcd at https:// needs a credential; set `etcd_credential`"
    );
    ensure!(
        !own.zip(credential.as_ref()).is_some_and(|(own, etcds)| own.shares_authority_with(etcds)),
        "an etcd that trusts the cluster's authority lets every client change the metadata; give etcd an \
         authority of its own"
    );
    Ok(Etcd::new(&config.etcd, config.etcd_prefix.as_deref().unwrap_or("/parvol"), credential.as_ref()))
}
