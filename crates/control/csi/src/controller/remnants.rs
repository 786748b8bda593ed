//! CSI's snapshots outlive their volume, and parvol's do not. So a volume that is deleted while it has some is only renamed,
//! and that *remnant* goes with the last of them.
//!
//! Its name only says where to look for the snapshots. An admin may have given a volume that name, or put a remnant back to
//! work, so it is deleted only by the managers' mark, which any use ends.

use anyhow::Result;
use parvol_api::remote::Managers;
use parvol_api::{Rename, VolumeSummary};
use parvol_types::version::Level;
use tracing::info;

use crate::attacher::{await_fence, identity};

const SUFFIX: &str = ".deleted";

/// The name that a volume had before it became a remnant.
pub fn original(name: &str) -> &str {
    name.trim_end_matches(SUFFIX)
}

/// Whether `holder` is this volume or its remnant. One that was put back to work and deleted again has two suffixes.
pub fn descends(holder: &str, volume: &str) -> bool {
    holder.strip_prefix(volume).is_some_and(|suffixes| original(suffixes).is_empty())
}

/// Makes a volume a remnant. Below level 4 it cannot be marked, and stays until an admin deletes it.
pub fn keep(managers: &Managers, volume: &VolumeSummary) -> Result<()> {
    let is_disposable = managers.versions()?.level >= Level::FOURTH;
    let request = Rename { name: format!("{}{SUFFIX}", volume.name), is_disposable };
    Ok(await_fence(|| managers.rename(&volume.name, identity(volume), &request))?)
}

/// Deletes the volume's remnant, if that has no snapshots and nobody wants it. `is_claimed` gives whether a PersistentVolume
/// has this name as its handle, whose pod may have yet to start.
pub fn collect(managers: &Managers, volume: &str, is_claimed: impl Fn(&str) -> Result<bool>) -> Result<()> {
    let is_spent = |it: &&VolumeSummary| it.is_disposable && it.snapshots == 0 && descends(&it.name, volume);
    for remnant in managers.volumes()?.iter().filter(is_spent) {
        if !is_claimed(&remnant.name)? {
            info!("deleting {}, whose last snapshot has gone", remnant.name);
            managers.delete_unused(&remnant.name, identity(remnant))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use parvol_testbed::{Dev, memory_dir};

    use super::*;
    use crate::cluster::Cluster;

    #[test]
    fn only_suffixes_make_a_remnant() {
        assert!(["db", "db.deleted", "db.deleted.deleted"].iter().all(|it| descends(it, "db")));
        assert!(
            !["db2", "db2.deleted", "d"].iter().any(|it| descends(it, "db")) && !descends("db", "db.deleted")
        );
    }

    /// Bug 2624.
    #[test]
    fn a_remnant_goes_with_its_last_snapshot_unless_it_is_wanted() -> Result<()> {
        let dir = memory_dir("remnants")?;
        let parvol = std::env::current_exe()?.with_file_name("../parvol");
        let dev = Dev::start(parvol, "", dir.path().join("cluster"), dir.path())?;
        let managers = &Cluster::new(&dev.path("client.toml"))?.managers;
        let run = |line: &str| parvol_testbed::run(&mut dev.command(line));
        let assign = "volume assign NAME.deleted node1";
        let uses: [(&str, &[&str]); 7] = [
            ("spent", &[]),
            ("claimed", &[]),
            ("assigned", &[assign]),
            ("unassigned", &[assign, "volume unassign NAME.deleted node1"]),
            ("rolled-back", &["volume rollback NAME.deleted@a --yes"]),
            ("renamed", &["volume rename NAME.deleted NAME", "volume rename NAME NAME.deleted"]),
            ("admins", &[]),
        ];
        for (name, commands) in uses {
            run(&format!("volume create {name} --size 64M"))?;
            run(&format!("snapshot create {name}@a"))?;
            match name {
                "admins" => _ = run("volume rename admins admins.deleted")?,
                _ => keep(managers, &managers.volume(name)?.summary)?,
            }
            let collect = || collect(managers, name, |it| Ok(it == "claimed.deleted"));
            collect()?;
            commands.iter().try_for_each(|line| run(&line.replace("NAME", name)).map(drop))?;
            run(&format!("snapshot delete {name}.deleted@a --yes"))?;
            collect()?;
            let is_kept = managers.volumes()?.iter().any(|it| descends(&it.name, name));
            assert_eq!(is_kept, name != "spent", "{name}");
        }
        Ok(())
    }
}
