//! Three managers and three members of etcd on loopback, with mutual TLS throughout.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use parvol_api::remote::Managers;
use parvol_testbed::ports::free_port;
use parvol_testbed::{Etcd, Process, memory_dir, wait_until};
use parvol_tls::{Authority, Credential, Role, Terms};
use tempfile::TempDir;

const MEMBERS: usize = 3;
const CREDENTIAL_LIFE: Duration = Duration::from_secs(365 * 24 * 3600);

pub struct Control {
    /// Those that should be running, with their addresses.
    running: Vec<(String, Process)>,
    addresses: Vec<String>,
    admin: Credential,
    authority: Authority,
    pub etcd: Etcd,
    dir: TempDir,
}

impl Control {
    pub fn start(parvol: &Path) -> Result<Self> {
        let dir = memory_dir("fleet")?;
        let authority = Authority::create(&dir.path().join("ca"))?;
        let for_etcd =
            issue(&Authority::create(&dir.path().join("etcd-ca"))?, Role::Viewer, dir.path(), "etcd")?;
        let etcd = Etcd::start_with(MEMBERS, Some(&for_etcd));
        let urls = etcd.urls();
        let urls: Vec<_> = urls.split(',').collect();
        let mut running = Vec::new();
        for index in 0..MEMBERS {
            let (name, address) = (format!("manager-{index}"), format!("127.0.0.1:{}", free_port()));
            let config = issue(&authority, Role::Manager, dir.path(), &name)?.with_extension("toml");
            let settings = format!(
                "listen = '{address}'\ncredential = '{name}'\netcd = {urls:?}\netcd_credential = 'etcd'"
            );
            fs::write(&config, settings)?;
            let mut command = Command::new(parvol);
            command.args(["manager", "run", "--config"]).arg(&config);
            running.push((address, Process::spawn(&mut command, &config.with_extension("log"))?));
        }
        let addresses = running.iter().map(|(address, _)| address.clone()).collect();
        let admin = Credential::load(&issue(&authority, Role::Admin, dir.path(), "admin")?)?;
        let mut control = Self { running, addresses, admin, authority, etcd, dir };
        control.active()?;
        Ok(control)
    }

    pub fn credential(&self, role: Role, name: &str) -> Result<Credential> {
        Ok(Credential::load(&issue(&self.authority, role, self.dir.path(), name)?)?)
    }

    /// A client with connections of its own.
    pub fn client(&self, credential: &Credential) -> Managers {
        Managers::new(self.addresses.clone()).with_credential(Some(credential.clone()))
    }

    pub fn admin(&self) -> Managers {
        self.client(&self.admin)
    }

    /// Waits until a manager is active, and gives its process.
    pub fn active(&mut self) -> Result<&mut Process> {
        let mut found = None;
        wait_until("a manager is active", || {
            self.ensure_running()?;
            let alone = |address: &String| Managers::new(vec![address.clone()]);
            found = self.running.iter().position(|(address, _)| {
                alone(address).with_credential(Some(self.admin.clone())).ping().is_ok()
            });
            Ok(found.is_some())
        })?;
        Ok(&mut self.running[found.context("it was waited for")?].1)
    }

    pub fn kill_active(&mut self) -> Result<()> {
        let active = self.active()?;
        let pid = active.pid();
        active.kill();
        self.running.retain(|(_, process)| process.pid() != pid);
        Ok(())
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.running.iter_mut().try_for_each(|(_, process)| process.ensure_running())
    }
}

fn issue(authority: &Authority, role: Role, dir: &Path, name: &str) -> Result<PathBuf> {
    let (hosts, expires) = (vec!["127.0.0.1".into()], SystemTime::now() + CREDENTIAL_LIFE);
    authority.issue(&Terms { role, name: None, hosts, expires }, &dir.join(name))?;
    Ok(dir.join(name))
}
