//! A child process that ends with its owner, and tidies up even if this process is killed.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Result, ensure};

use crate::tool::SH;

/// A shell that waits for the end of a pipe. Dropping it closes the pipe, and waits for the shell.
pub struct Guard(Child);

impl Guard {
    /// Removes a directory and all in it when it ends.
    pub fn removing(directory: &Path) -> Result<Self> {
        let mut shell = SH.command()?;
        shell.args(["-c", r#"read -r _; rm -rf -- "$0""#]).arg(directory);
        Ok(Self(shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    /// Keeps a device open until it ends, and runs a last command then. This process must not hold the device,
    /// because the last close waits for I/O.
    pub(crate) fn holding(device: &Path, last: Option<&Command>) -> Result<Self> {
        let mut shell = SH.command()?;
        shell.args(["-c", r#"read -r _; "$@""#, "sh"]).stdout(File::open(device)?);
        if let Some(last) = last {
            shell.arg(last.get_program()).args(last.get_args());
        }
        Ok(Self(shell.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?))
    }

    pub(crate) fn check_holding(&mut self, device: &Path) -> Result<()> {
        ensure!(
            matches!(self.0.try_wait(), Ok(None)),
            "the process that holds {} open has ended",
            device.display()
        );
        Ok(())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // This closes the pipe first.
        self.0.wait().ok();
    }
}
