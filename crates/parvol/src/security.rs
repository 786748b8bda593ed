//! `parvol tls`, and loading a process's own credential.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_seconds;
use parvol_tls::{Authority, Credential, Identity, RENEW_WITHIN, Revocations, Role, Terms};
use parvol_types::NodeId;
use parvol_types::access::VolumeKey;
use parvol_types::limits::{MAX_CREDENTIAL_NAME_BYTES, SERVER_DISKS};
use parvol_types::text::printable;
use serde_json::json;

use crate::admin::Admin;
use crate::cli::{Global, Holder, Issue};
use crate::output::report;

pub const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

pub fn init(global: &Global, dir: &Path) -> Result<()> {
    Authority::create(dir)?;
    report(global.json, &json!({ "authority": dir }), |_| {
        format!("Made an authority in {}. Keep it off the cluster's machines.", dir.display())
    })
}

pub fn issue(global: &Global, options: &Issue) -> Result<()> {
    let (Some(authority), Some(out)) = (&options.authority, &options.out) else {
        anyhow::bail!("say who issues and where to; pass --authority DIR and --out DIR");
    };
    let authority = Authority::open(authority)?;
    let role = match &options.holder {
        Holder::Node { ids } => {
            ensure!(ids.len() <= SERVER_DISKS, "a server has at most {SERVER_DISKS} disks; name fewer nodes");
            Role::Node(ids.iter().copied().map(NodeId).collect())
        }
        Holder::Manager => Role::Manager,
        Holder::Admin => Role::Admin,
        Holder::Viewer => Role::Viewer,
        Holder::Host { machine } => {
            parvol_api::check_host_name(machine).map(|()| Role::Host(machine.clone()))?
        }
        Holder::Client { volumes, read_only } => {
            let keys = volumes.iter().map(|volume| volume_key(global, volume)).collect::<Result<_>>()?;
            if *read_only { Role::Reader(keys) } else { Role::Client(keys) }
        }
    };
    let expires = SystemTime::now() + options.valid_for.unwrap_or(YEAR).min(20 * YEAR);
    let name = name_for(&role, options, out)?;
    authority.issue(&Terms { role, name, hosts: options.host.clone(), expires }, out)?;
    let issued = Identity::read(out)?;
    let (Identity { id, role, name, .. }, expires) = (&issued, format_rfc3339_seconds(expires).to_string());
    let outcome =
        json!({ "credential": out, "id": id, "role": role.to_string(), "name": name, "expires": expires });
    report(global.json, &outcome, |_| {
        format!(
            "Issued the credential {} to {issued}, with the id {id}, valid until {expires}.",
            out.display()
        )
    })
}

fn name_for(role: &Role, options: &Issue, out: &Path) -> Result<Option<String>> {
    let shown = |name: &str| printable(name, MAX_CREDENTIAL_NAME_BYTES);
    match (&options.name, role) {
        (Some(name), _) => {
            ensure!(
                !name.is_empty() && shown(name) == *name,
                "a name must be 1 to {MAX_CREDENTIAL_NAME_BYTES} bytes of printable text; give another --name"
            );
            Ok(Some(name.clone()))
        }
        (None, Role::Node(_) | Role::Manager | Role::Host(_)) => Ok(None),
        (None, _) => Ok(std::path::absolute(out)?.file_name().map(|name| shown(&name.to_string_lossy()))),
    }
}

/// A credential names a volume by number, so that it does not open a later one of the same name.
fn volume_key(global: &Global, volume: &str) -> Result<VolumeKey> {
    if let Some(key) = Role::volume_key(volume) {
        return Ok(key);
    }
    let managers = Admin::connect(global)?.managers;
    Ok(VolumeKey { cluster: managers.cluster()?, volume: managers.volume(volume)?.summary.id })
}

/// The credential that a configuration names, if any. Others would refuse one that has expired, and
/// say less about why.
pub fn load(base: &Path, dir: Option<&Path>) -> Result<Option<Credential>> {
    load_with(base, dir, Revocations::default())
}

/// See [`Credential::load_with`].
pub fn load_with(base: &Path, dir: Option<&Path>, revocations: Revocations) -> Result<Option<Credential>> {
    let Some(dir) = dir.map(|dir| base.join(dir)) else { return Ok(None) };
    let credential = Credential::load_with(&dir, revocations)?;
    let (dir, expires) = (dir.display(), format_rfc3339_seconds(credential.expires()));
    let left = credential.expires().duration_since(SystemTime::now()).ok().with_context(|| {
        format!("the credential {dir} expired at {expires}; renew it with `parvol tls issue`")
    })?;
    if left < RENEW_WITHIN {
        tracing::warn!("the credential {dir} expires at {expires}; renew it with `parvol tls issue`");
    }
    Ok(Some(credential))
}

/// Has the process take up each renewal of its credential. A gateway does that by itself, since it needs a grant first.
pub fn watch(credential: Option<&Credential>) -> Result<()> {
    credential.map_or(Ok(()), Credential::watch).context("cannot watch the credential for renewals")
}

/// As [`load`], for a process that must be just this.
pub fn load_as(role: &Role, base: &Path, dir: Option<&Path>) -> Result<Option<Credential>> {
    let credential = load(base, dir)?;
    ensure!(
        credential.as_ref().is_none_or(|credential| credential.role().as_ref() == Some(role)),
        "the credential was issued to someone else; make one with `parvol tls issue {role}`"
    );
    Ok(credential)
}
