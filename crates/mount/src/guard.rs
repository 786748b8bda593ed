//! A child process that ends with its owner, and tidies up even if this process is killed.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::Result;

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

    /// Keeps a device open until it ends. This process must not, because the last close waits for I/O.
    pub(crate) fn holding(device: &Path) -> Result<Self> {
        let mut shell = SH.command()?;
        shell.args(["-c", "read -r _"]).stdout(File::open(device)?);
        Ok(Self(shell.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?))
    }

    pub(crate) fn has_ended(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // This closes the pipe first.
        self.0.wait().ok();
    }
}
