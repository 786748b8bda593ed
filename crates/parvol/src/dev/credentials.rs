//! The authority and the credentials of `parvol dev --tls`, under DIR/tls.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use parvol_tls::{Authority, Credential, Role, Terms};

use crate::security::YEAR;

pub struct Credentials {
    dir: PathBuf,
    authority: Option<Authority>,
}

impl Credentials {
    /// A directory that has had TLS keeps it.
    pub fn open(dir: &Path, wanted: bool) -> Result<Self> {
        let home = dir.join("tls/authority");
        let authority = if home.exists() {
            Some(Authority::open(&home)?)
        } else {
            wanted.then(|| Authority::create(&home)).transpose()?
        };
        Ok(Self { dir: dir.to_owned(), authority })
    }

    /// Issues a credential unless there is one of that name and role, and gives its path for a configuration.
    pub fn ensure(&self, name: &str, role: Role) -> Result<Option<PathBuf>> {
        let Some(authority) = &self.authority else { return Ok(None) };
        let path = Path::new("tls").join(name);
        let is_outgrown = |old: Credential| old.role().as_ref() != Some(&role);
        if !self.dir.join(&path).exists() || Credential::load(&self.dir.join(&path)).is_ok_and(is_outgrown) {
            let hosts = vec!["localhost".into(), "127.0.0.1".into()];
            authority.issue(
                &Terms {
                    name: (role == Role::Admin).then(|| "dev".into()),
                    role,
                    hosts,
                    expires: SystemTime::now() + 10 * YEAR,
                },
                &self.dir.join(&path),
            )?;
        }
        Ok(Some(path))
    }
}
