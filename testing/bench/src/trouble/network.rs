//! A loopback of our own that can carry Ethernet's small packets, and lose some as they arrive.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;

const ISOLATED: &str = "PARVOL_BENCH_ISOLATED";

/// Starts this program again as root in namespaces of its own, unless that is done. So it never
/// touches the machine's firewall, and its mounts end with it.
pub fn isolate(has_own_network: bool) -> Result<()> {
    if env::var_os(ISOLATED).is_some() {
        if !has_own_network {
            return Ok(());
        }
        let is_new = run("ip", &["-o", "link", "show", "up"])?.is_empty();
        ensure!(is_new, "this is not a new network namespace: unset {ISOLATED}");
        return run("ip", &["link", "set", "lo", "up"]).map(drop);
    }
    let mut command = Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" });
    command.arg("unshare").args(has_own_network.then_some("--net"));
    command.args(["--mount", "env", &format!("{ISOLATED}=1")]);
    Err(command.arg(env::current_exe()?).args(env::args_os().skip(1)).exec()).context("cannot become root")
}

/// Otherwise one packet is a whole page, or several. Open connections follow the change.
fn use_small_packets(are_small: bool) -> Result<()> {
    let (mtu, offload) = if are_small { ("1500", "off") } else { ("65536", "on") };
    run("ip", &["link", "set", "lo", "mtu", mtu])?;
    run("ethtool", &["--offload", "lo", "tso", offload, "gso", offload, "gro", offload]).map(drop)
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Packets {
    pub arrived: u64,
    pub dropped: u64,
}

/// While `work` runs, packets are small, and some are dropped at random and counted.
/// A packet dropped on its way out
/// would not do: TCP is told of that, and sends it again at once.
pub fn with_loss<T>(per_thousand: u32, work: impl FnOnce() -> Result<T>) -> Result<(T, Packets)> {
    // Without loss the rules still run, so that every condition pays for them.
    let rules = format!(
        "table inet loss {{
            counter arrived {{}}
            counter dropped {{}}
            chain input {{
                type filter hook input priority 0
                meta l4proto tcp counter name arrived numgen random mod 1000 < {per_thousand} counter name dropped drop
            }}
        }}"
    );
    use_small_packets(true)?;
    run("nft", &[&rules])?;
    let done = work();
    let packets = Packets { arrived: count("arrived")?, dropped: count("dropped")? };
    run("nft", &["delete table inet loss"])?;
    use_small_packets(false)?;
    Ok((done?, packets))
}

fn count(counter: &str) -> Result<u64> {
    let listing: Value = serde_json::from_str(&run("nft", &["--json", "list counter inet loss", counter])?)?;
    listing["nftables"][1]["counter"]["packets"].as_u64().context("nft lists counters in an unknown form")
}

fn run(program: &str, arguments: &[&str]) -> Result<String> {
    parvol_testbed::run(Command::new(program).args(arguments))
}
