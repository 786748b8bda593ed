//! C27: a volume that is encrypted throughout a round of faults.

use anyhow::{Result, ensure};

use crate::history::Verb;
use crate::lab::admin;
use crate::lab::process::shell;
use crate::rig::{Rig, VOLUME};

/// Makes a key, which every later command uses.
pub fn configure() -> Result<()> {
    shell("head -c 32 /dev/urandom > volume.key; echo \"key_command = 'cat volume.key'\" >> client.toml")
}

/// Changes the key under the owner, and looks for a page's plain text on every disk. The next owner has only the new key.
pub fn check(rig: &mut Rig) -> Result<()> {
    rig.settle()?;
    shell("head -c 32 /dev/urandom > next.key")?;
    admin::run(&format!("volume rekey {VOLUME} --new-key-file next.key"))?;
    shell("mv next.key volume.key")?;
    let write = rig.probe(Verb::Write, [0])?.served()?[0].sent;
    for node in rig.cluster.ids() {
        let found = rig.cluster.disk(node).find_sectors(&write.0.to_le_bytes())?;
        ensure!(found.is_empty(), "C27: node {node} stores plain text at {found:?}");
    }
    rig.tally.add("rounds on an encrypted volume", 1);
    let _old_owner = rig.attach()?;
    rig.settle()
}
