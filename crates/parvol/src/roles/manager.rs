//! `parvol manager run` and `parvol manager recover`.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parvol_manager::cluster::Findings;
use parvol_manager::metadata::{Embedded, Etcd, MetadataStore, StoreError, check_version};
use parvol_manager::server::{Recovery, Server};
use parvol_tls::{Credential, Grant, Role};
use serde_json::json;
use signal_hook::consts::SIGABRT;

use crate::cli::{Global, Recover};
use crate::config::{self, ManagerConfig};
use crate::output::{list, report};
use crate::process::{self, PidFile};
use crate::{address, security};

/// How a Rust program ends after a panic, unless it aborts.
const PANIC_EXIT_CODE: i32 = 101;
/// Bounds the search for a name under which to keep the old file.
const SAVED_FILES: u32 = 10_000;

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
    /// Waits for its address, and gives `None` if `go_on` ends that wait.
    fn new(global: &Global, go_on: impl FnMut() -> bool) -> Result<Option<Self>> {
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
            (None, [_, ..]) => Place::Etcd(etcd(global, &config, base, credential.as_ref())?),
            _ => bail!("a manager keeps its metadata in one place; set either `metadata` or `etcd`"),
        };
        if !address::wait_for(config.listen, go_on) {
            return Ok(None);
        }
        let listener = TcpListener::bind(config.listen)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        // The usual backlog of 128 would let a burst of callers cost each other a second.
        rustix::net::listen(&listener, i32::MAX)?;
        Ok(Some(Self { config, credential, address, place, listener, _pid_file }))
    }
}

pub fn run(global: &Global) -> Result<()> {
    let mut signals = process::stop_signals(global.supervised)?;
    let Some(setup) = Setup::new(global, || signals.pending().next().is_none())? else { return Ok(()) };
    let Setup { config, credential, address, place, listener, _pid_file } = setup;
    let store: Arc<dyn MetadataStore> = match place {
        Place::File(path) => Arc::new(open_file(&path)?),
        Place::Etcd(etcd) => Arc::new(etcd),
    };
    // An etcd that is out of reach is waited for, and its version is then checked with the first read.
    if let Err(error @ (StoreError::OtherVersion { .. } | StoreError::Level(_))) = check_version(&*store) {
        bail!(error);
    }
    security::watch(credential.as_ref())?;
    let _server = Server::start(listener, address, store, config.policy(), credential)?;
    signals.forever().next();
    Ok(())
}

pub fn recover(global: &Global, options: &Recover) -> Result<()> {
    let setup = Setup::new(global, || true)?.expect("nothing ends its wait");
    let Setup { credential, address, place, listener, _pid_file, .. } = setup;
    let recovery = match &place {
        Place::Etcd(etcd) => Recovery::gather(listener, address, credential, Some(etcd), options.wait)?,
        Place::File(path) => {
            let old = open_unless_damaged(path)?;
            Recovery::gather(listener, address, credential, old.as_ref().map(|old| old as _), options.wait)?
        }
    };
    if recovery.is_needless() && !options.no_other_nodes {
        let sentence = "The metadata has all that the nodes know, and was left as it is.";
        return report(global.json, &json!({ "rebuilt": false }), |_| sentence.into());
    }
    let (findings, saved) = match &place {
        Place::Etcd(etcd) => (recovery.write(etcd, options.no_other_nodes)?, None),
        Place::File(path) => replace_file(path, |new| Ok(recovery.write(new, options.no_other_nodes)?))?,
    };
    let saved = saved.map(|path| path.display().to_string());
    let outcome = json!({ "rebuilt": true, "found": findings, "old_file": saved });
    report(global.json, &outcome, |_| describe(&findings, saved.as_deref()))
}

/// redb reads a few pages before it verifies them, and can panic if they are damaged. So a child process
/// opens the file first.
fn open_file(path: &Path) -> Result<Embedded, StoreError> {
    let failed = |why: String| StoreError::Failed(format!("cannot check {}: {why}", path.display()));
    let child = Command::new("/proc/self/exe").args(["manager", "open-file", "--"]).arg(path).output();
    let status = child.map_err(|error| failed(error.to_string()))?.status;
    if status.code() == Some(PANIC_EXIT_CODE) || status.signal() == Some(SIGABRT) {
        return Err(StoreError::damaged(format_args!("{} cannot be read", path.display())));
    }
    match status.code() {
        Some(0 | 1) => Embedded::open(path),
        _ => Err(failed(format!("the child process ended with {status}"))),
    }
}

/// Gives `None` if the file is missing or damaged. After any other error it may be sound, and a recovery
/// without it would lose the deletions and could replace another cluster's metadata.
fn open_unless_damaged(path: &Path) -> Result<Option<Embedded>> {
    if is_absent(path) {
        return Ok(None);
    }
    match open_file(path) {
        Ok(old) => Ok(Some(old)),
        Err(StoreError::Damaged(_)) => Ok(None),
        Err(error) => {
            bail!("{error}; correct that, or move the file away if it can never be read, and run this again")
        }
    }
}

fn is_absent(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Writes a new file. Keeps the old one beside it under a name that is not in use, and gives that name.
fn replace_file(
    path: &Path,
    write: impl FnOnce(&Embedded) -> Result<Findings>,
) -> Result<(Findings, Option<PathBuf>)> {
    let beside = |suffix: &str| PathBuf::from(OsString::from_iter([path.as_os_str(), OsStr::new(suffix)]));
    let cannot = || format!("cannot replace {}", path.display());
    let new = beside(".new");
    if !is_absent(&new) {
        fs::remove_file(&new).with_context(cannot)?;
    }
    let written = write(&Embedded::open(&new)?);
    let findings = written.inspect_err(|_| _ = fs::remove_file(&new))?;
    let mut saved = None;
    if !is_absent(path) {
        let mut names = (1..SAVED_FILES).map(|number| match number {
            1 => beside(".before-recovery"),
            _ => beside(&format!(".before-recovery-{number}")),
        });
        let name = names.find(|name| is_absent(name)).context("no name is free for the old file");
        fs::rename(path, saved.insert(name.with_context(cannot)?)).with_context(cannot)?;
    }
    fs::rename(&new, path).with_context(cannot)?;
    File::open(path.canonicalize()?.parent().expect("a file is in a directory"))?.sync_all()?;
    Ok((findings, saved))
}

fn describe(found: &Findings, old_file: Option<&str>) -> String {
    let Findings { nodes, silent_nodes, volumes, .. } = found;
    let mut lines =
        vec![format!("Rebuilt the metadata from {} nodes. Volumes found: {}.", nodes.len(), volumes.len())];
    if !silent_nodes.is_empty() {
        lines.push(format!(
            "These nodes did not report: {}. If one returns with something newer, `parvol status` says so.",
            list(silent_nodes.iter())
        ));
    }
    let remarks = [
        (
            &found.missing_volumes,
            "The old metadata had these volumes, of which no replica was found",
            " Unless they have been deleted, start their nodes and run this again.",
        ),
        (
            &found.incomplete_volumes,
            "These volumes have a chunk of which no replica was found, and cannot be attached",
            "",
        ),
        (
            &found.renamed_volumes,
            "These volumes were renamed, because another volume has their name",
            " A node has missed a deletion or a rename, so look at both volumes before you delete either.",
        ),
        (
            &found.undeleted_volumes,
            "The old metadata had deleted these volumes, perhaps by a name that was another's, so they are kept",
            " Delete those that are not wanted.",
        ),
        (&found.unassigned_volumes, "These volumes were assigned to hosts, and no longer are", ""),
    ];
    let remarks = remarks.into_iter().filter(|(names, ..)| !names.is_empty());
    lines.extend(remarks.map(|(names, what, advice)| format!("{what}: {}.{advice}", list(names.iter()))));
    lines.extend(old_file.map(|path| format!("The old file is kept as {path}.")));
    lines.push("Start the managers.".into());
    lines.join("\n")
}

fn etcd(global: &Global, config: &ManagerConfig, base: &Path, own: Option<&Credential>) -> Result<Etcd> {
    let credential = security::load(base, config.etcd_credential.as_deref())?;
    ensure!(
        credential.is_some() || !config.etcd.iter().any(|url| url.starts_with("https:")),
        "an etcd at https:// needs a credential; set `etcd_credential`"
    );
    ensure!(
        !own.zip(credential.as_ref())
            .is_some_and(|(own, etcds)| own.shares_authority_with(etcds) || own.trusts(etcds)),
        "an etcd that trusts the cluster's authority lets every client change the metadata; give etcd an \
         authority of its own"
    );
    security::watch(credential.as_ref())?;
    let etcd =
        Etcd::new(&config.etcd, config.etcd_prefix.as_deref().unwrap_or("/parvol"), credential.as_ref());
    if credential.is_none()
        && !global.insecure
        && let Some(member) = etcd.remote_member()
    {
        bail!(
            "the metadata would cross the network to {member} unprotected; use https:// and set `etcd_credential`, \
             or pass --insecure if the network is trusted"
        );
    }
    if let Some((own, etcds)) = own.cloned().zip(credential) {
        etcd.check_closed_to(move || etcds.latest().calling_as(&own.latest()))?;
    }
    Ok(etcd)
}
