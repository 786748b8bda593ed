//! What a standby and a mount that it has started say to each other, on the socket that is the mount's standard input.
//!
//! Both run the same program. The mount does not act on a signal to stop: it passes that on, and the standby ends the
//! command before any mount.

use std::ffi::OsString;
use std::io::stdin;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use parvol_api::standby::Claim;
use parvol_encryption::KeySource;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::mount::control;
use crate::mount::signals::Request;

const ORPHANED: &str = "the standby that started this mount has ended";

/// What a standby tells a mount on its command line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub(super) parent: u32,
    pub claim: Claim,
}

/// From the standby, after the keys.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    Reload,
    /// The command is stopping, which it cannot do on a frozen file system.
    Thaw,
    /// Unmount once the file system is free.
    Unmount,
    /// The same, but do not wait long for whatever else uses it.
    Vacate,
    CutOff,
}

/// From the mount.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Mounted {
        device: OsString,
        point: OsString,
    },
    /// It has been sent a signal.
    Asked(Request),
    /// Its file system has failed for good.
    Lost,
}

impl Assignment {
    /// Makes this process die with its standby, which other standbys then see as one death.
    pub fn follow_parent(&self) -> Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(Pid::as_raw(getppid()) as u32 == self.parent, ORPHANED);
        Ok(())
    }

    /// They are not among the arguments, which any user can read.
    pub fn receive_keys(&self) -> Result<KeySource> {
        Ok(control::receive(stdin()).context(ORPHANED)?.0)
    }

    /// Waits for each.
    pub fn orders(self) -> impl Iterator<Item = Order> {
        std::iter::from_fn(|| Some(control::receive(stdin())?.0))
    }

    pub fn tell(&self, notice: &Notice) {
        control::send(stdin(), notice, &[]);
    }
}

impl FromStr for Assignment {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(text)
    }
}
