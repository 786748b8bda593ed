//! `parvol tls list` and `parvol tls revoke`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use parvol_api::{CredentialState, CredentialView, Revoked};
use parvol_tls::{Authority, Identity};

use super::Admin;
use crate::cli::Revoke;
use crate::output::{date, list, report, table, word};

impl Admin {
    pub fn list_credentials(&self, authority: Option<&Path>) -> Result<()> {
        let all = issued(authority)?.iter().map(view).chain(self.managers.credentials()?).collect::<Vec<_>>();
        let mut all =
            Vec::from_iter(BTreeMap::from_iter(all.into_iter().map(|it| (it.id, it))).into_values());
        all.sort_by_key(|it| (it.holder.clone(), it.expires_unix_seconds));
        report(self.json, &all, |all| {
            let row = |it: &CredentialView| {
                let expires = it.expires_unix_seconds.map(Duration::from_secs);
                let expires = expires.and_then(|since| SystemTime::UNIX_EPOCH.checked_add(since)).map(date);
                [it.id.to_string(), list(&it.holder), list(expires), word(it.state).replace('_', " ")]
            };
            table(["ID", "HOLDER", "EXPIRES", "STATE"], all.iter().map(row))
        })
    }

    pub fn revoke(&self, options: &Revoke) -> Result<()> {
        let issued = issued(options.authority.as_deref())?;
        let mut chosen =
            options.credentials.iter().map(|it| find(it, &issued)).collect::<Result<Vec<_>>>()?;
        if let Some(name) = &options.name {
            chosen.extend(issued.iter().filter(|it| it.name.as_ref() == Some(name)).map(view));
            ensure!(
                chosen.len() > options.credentials.len(),
                "the authority has issued nothing to {name:?}, so nothing was revoked; see `parvol tls list`"
            );
        }
        let mut revoked = Vec::new();
        for CredentialView { id, holder, expires_unix_seconds, .. } in chosen {
            let outcome = self.managers.revoke(id, &parvol_api::Revoke { holder, expires_unix_seconds });
            let count = revoked.len();
            revoked.push(outcome.with_context(|| format!("{count} were revoked, but not {id}"))?);
        }
        report(self.json, &revoked, |revoked| Vec::from_iter(revoked.iter().map(describe)).join("\n"))
    }
}

fn issued(authority: Option<&Path>) -> Result<Vec<Identity>> {
    Ok(authority.map(Authority::issued).transpose()?.unwrap_or_default())
}

fn view(identity: &Identity) -> CredentialView {
    CredentialView::new(identity, CredentialState::Issued)
}

fn find(id_or_path: &Path, issued: &[Identity]) -> Result<CredentialView> {
    let Some(id) = id_or_path.to_str().and_then(|text| text.parse().ok()) else {
        let identity = Identity::read(id_or_path);
        return Ok(view(
            &identity.context("name a credential by its 16 hexadecimal digits, or by its files")?,
        ));
    };
    let unknown =
        CredentialView { id, holder: None, expires_unix_seconds: None, state: CredentialState::Issued };
    Ok(issued.iter().find(|it| it.id == id).map_or(unknown, view))
}

fn describe(Revoked { credential, pending_nodes }: &Revoked) -> String {
    let holder = credential.holder.as_deref().unwrap_or("a holder that is not known here; check the id");
    let pending = match &pending_nodes[..] {
        [] => "Every node has stored that.".into(),
        nodes => format!("Node {} may accept it until it next hears from a manager.", list(nodes)),
    };
    format!("Revoked {}, of {holder}. {pending}", credential.id)
}
