//! The kernel's NBD driver, set up by nbd-client.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tracing::warn;

use crate::Device;
use crate::guard::Reservation;
use crate::tool::{MODPROBE, NBD_CLIENT, run};

pub fn is_present() -> bool {
    Path::new("/sys/module/nbd").exists() || MODPROBE.command().and_then(|mut it| run(it.arg("nbd"))).is_ok()
}

pub fn check() -> Result<()> {
    ensure!(is_present(), "this kernel has no NBD driver; use --driver fuse");
    NBD_CLIENT.find().map(drop)
}

pub struct Nbd {
    /// It also disconnects the device if this process is killed, since the requests in progress would otherwise wait
    /// for ever.
    reservation: Reservation,
    is_connected: bool,
}

impl Nbd {
    pub fn connect(socket: &Path) -> Result<Self> {
        // Only with one connection and no timeout does the driver wait for a late answer. With a second
        // connection it gives up after 30 s, whatever timeout was asked for.
        let patient = ["-connections", "1", "-timeout", "0"];
        let said = run(NBD_CLIENT.command()?.arg("-unix").arg(socket).args(patient).args(["-b", "512"]))?;
        let path = said.split_whitespace().find(|word| word.starts_with("/dev/nbd"));
        let path = PathBuf::from(path.context("nbd-client named no device; install version 3.18 or later")?);
        let disconnect = disconnect_command(&path)?;
        Ok(Self { reservation: Reservation::new(path, disconnect)?, is_connected: true })
    }
}

impl Device for Nbd {
    fn path(&self) -> &Path {
        self.reservation.path()
    }

    fn check(&mut self) -> Result<()> {
        self.reservation.check()
    }

    fn disconnect(&mut self) {
        if std::mem::take(&mut self.is_connected)
            && let Err(error) = disconnect_command(self.path()).and_then(|mut command| run(&mut command))
        {
            warn!("{error}; free the device with `nbd-client -d {}`", self.path().display());
        }
    }
}

fn disconnect_command(device: &Path) -> Result<Command> {
    let mut command = NBD_CLIENT.command()?;
    command.arg("-d").arg(device);
    Ok(command)
}
