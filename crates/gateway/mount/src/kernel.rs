//! The kernel's NBD driver, set up by nbd-client.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Error, Result, anyhow, ensure};
use tracing::warn;

use crate::tool::{MODPROBE, NBD_CLIENT, run};
use crate::{Device, Guard};

pub fn is_present() -> bool {
    Path::new("/sys/module/nbd").exists() || MODPROBE.command().and_then(|mut it| run(it.arg("nbd"))).is_ok()
}

pub fn check() -> Result<()> {
    ensure!(is_present(), "this kernel has no NBD driver; use --driver fuse");
    NBD_CLIENT.find().map(drop)
}

pub struct Nbd {
    path: PathBuf,
    /// `None` once it has been run.
    disconnect: Option<Command>,
    /// While it holds the device, the kernel gives that to nobody else, even after a disconnection. It disconnects
    /// the device if this process is killed, since the requests in progress would otherwise wait for ever.
    guard: Guard,
}

impl Nbd {
    pub fn connect(socket: &Path) -> Result<Self> {
        // Only with one connection and no timeout does the driver wait for a late answer. With a second
        // connection it gives up after 30 s, whatever timeout was asked for.
        let patient = ["-connections", "1", "-timeout", "0"];
        let said = run(NBD_CLIENT.command()?.arg("-unix").arg(socket).args(patient).args(["-b", "512"]))?;
        let path = said.split_whitespace().find(|word| word.starts_with("/dev/nbd"));
        let path = PathBuf::from(path.context("nbd-client named no device; install version 3.18 or later")?);
        let mut disconnect = NBD_CLIENT.command()?;
        disconnect.arg("-d").arg(&path);
        let guard = Guard::holding(&path, Some(&disconnect)).inspect_err(|_| _ = run(&mut disconnect));
        let guard = guard.with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, disconnect: Some(disconnect), guard })
    }
}

impl Device for Nbd {
    fn path(&self) -> &Path {
        &self.path
    }

    fn check(&mut self) -> Result<()> {
        self.guard.check_holding(&self.path)
    }

    fn explain_disconnection(&mut self) -> Error {
        anyhow!("{} lost its connection, and `dmesg` says why", self.path.display())
    }

    fn is_held(&mut self) -> bool {
        self.guard.check_holding(&self.path).is_ok()
    }

    fn disconnect(&mut self) {
        if let Some(Err(error)) = self.disconnect.take().as_mut().map(run) {
            warn!("{error}; free the device with `nbd-client -d {}`", self.path.display());
        }
    }
}

impl Drop for Nbd {
    fn drop(&mut self) {
        // Otherwise the guard does it.
        if !self.is_held() {
            self.disconnect();
        }
    }
}
