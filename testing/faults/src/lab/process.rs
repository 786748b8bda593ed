//! Running the machine's tools, and parvol's processes.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
pub use parvol_testbed::Process;

use super::machine;
use super::network::Host;

/// The variable that names the program under test.
pub const BINARY: &str = "PARVOL_UNDER_TEST";

/// Runs a line of shell, which must succeed.
pub fn shell(line: &str) -> Result<()> {
    shell_output(line).map(drop)
}

pub fn shell_output(line: &str) -> Result<String> {
    let output = Command::new("sh").args(["-ec", line]).stdin(Stdio::null()).output()?;
    ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}

pub fn binary() -> Result<String> {
    std::env::var(BINARY).context("the program under test is not named")
}

/// Starts a `parvol` on a host of the lab's network.
pub fn start_on(host: Host, arguments: &str) -> Result<Process> {
    spawn(&host.to_string(), machine::enter(host)?.arg(binary()?).args(arguments.split_whitespace()))
}

/// Starts a `parvol` on the sandbox's own loopback.
pub fn start_here(name: &str, arguments: &str) -> Result<Process> {
    spawn(name, Command::new(binary()?).args(arguments.split_whitespace()))
}

/// Its output is added to `NAME.log`.
pub fn spawn(name: &str, command: &mut Command) -> Result<Process> {
    Process::spawn(command.env("RUST_BACKTRACE", "1"), format!("{name}.log").as_ref())
}
