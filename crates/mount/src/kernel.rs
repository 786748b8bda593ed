//! The kernel's NBD driver, set up by nbd-client.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tracing::warn;

use crate::Device;
use crate::tool::{MODPROBE, NBD_CLIENT, run};

pub fn is_present() -> bool {
    Path::new("/sys/module/nbd").exists() || MODPROBE.command().and_then(|mut it| run(it.arg("nbd"))).is_ok()
}

pub fn check() -> Result<()> {
    ensure!(is_present(), "this kernel has no NBD driver; use --driver fuse");
    NBD_CLIENT.find().map(drop)
}

pub struct Nbd {
    path: PathBuf,
}

impl Nbd {
    pub fn connect(socket: &Path) -> Result<Self> {
        // Only with one connection and no timeout does the driver wait for a late answer. With a second
        // connection it gives up after 30 s, whatever timeout was asked for.
        let patient = ["-connections", "1", "-timeout", "0"];
        let said = run(NBD_CLIENT.command()?.arg("-unix").arg(socket).args(patient).args(["-b", "512"]))?;
        let path = said.split_whitespace().find(|word| word.starts_with("/dev/nbd"));
        Ok(Self { path: path.context("nbd-client named no device; install version 3.18 or later")?.into() })
    }
}

impl Device for Nbd {
    fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Nbd {
    fn drop(&mut self) {
        if let Err(error) = NBD_CLIENT.command().and_then(|mut it| run(it.arg("-d").arg(&self.path))) {
            warn!("{error}; free the device with `nbd-client -d {}`", self.path.display());
        }
    }
}
