//! Makes the lab's hosts pass for separate machines, in the safe or the waived mode.
//!
//! parvol tells machines apart by their boot ids, and a chunk whose replicas share one is always waived.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;

use anyhow::Result;
use clap::ValueEnum;

use super::network::Host;

static MODE: OnceLock<Mode> = OnceLock::new();

/// How a cluster guards against a machine that is resumed from an image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Mode {
    /// As on virtual machines
    #[default]
    Safe,
    /// As on bare metal
    Waived,
}

impl Mode {
    /// For every cluster of this sandbox.
    pub fn choose(self) {
        MODE.set(self).expect("a sandbox has one mode");
    }

    pub(super) fn chosen() -> Self {
        MODE.get().copied().unwrap_or_default()
    }

    /// The line for a node's or a gateway's file. The safe mode needs none on any hardware, since the sandbox
    /// has a PID namespace, and so it can run releases that lack the key.
    pub(super) fn setting(self) -> &'static str {
        match self {
            Self::Safe => "",
            Self::Waived => "never_restored = true\n",
        }
    }

    /// The same for a node. On bare metal nothing trusts a disk unasked, and the lab does restore disks.
    pub(super) fn node_setting(self) -> String {
        self.setting().to_owned() + if self == Self::Waived { "auto_trust = false\n" } else { "" }
    }
}

/// Runs its further arguments on a host's network, and with its boot id. They see the sandbox's later mounts too.
pub(crate) fn enter(host: Host) -> Result<Command> {
    let boot_id = format!("memory/{host}.boot");
    if !Path::new(&boot_id).exists() {
        fs::write(&boot_id, fs::read("/proc/sys/kernel/random/uuid")?)?;
    }
    let mut command = host.enter();
    command.args(["unshare", "--mount", "--propagation", "slave", "sh", "-ec"]);
    command.args([r#"mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@""#, &boot_id]);
    Ok(command)
}
