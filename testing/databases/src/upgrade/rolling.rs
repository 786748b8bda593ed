//! Rolling upgrades under load (C20): from the last release, and to a program with `testing/compat/next-level.patch`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parvol_testbed::{DevDir, wait_until};
use rustix::process::Signal;

use super::machines::Version::{self, Newer, Older};
use super::machines::{MANAGERS, Machines, NODES};
use super::raw_volume::RawVolume;
use crate::cluster::Host;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::loaded::{Loaded, check_receipts};
use crate::site::Site;

const OWN_LEVEL: u64 = 4;
/// The patched program logs this when it opens a store that holds what only its new message brings.
const HAS_NEW_STATE: &str = "the fullest peer used";

struct Upgrade<'a> {
    loaded: Loaded<'a>,
    raw: RawVolume,
    machines: Machines<'a>,
    /// The path by which the mount was started.
    installed: PathBuf,
    /// The one that the newer program adds.
    level: u64,
}

pub fn from_last(site: &Site, engine: &dyn Engine, last: &Path) -> Result<()> {
    let mut machines = Machines::start(site, last, &site.options.binary()?)?;
    machines.spread_over_virtual_machines()?;
    run(machines, engine, OWN_LEVEL)
}

pub fn to_next(site: &Site, engine: &dyn Engine, next: &Path) -> Result<()> {
    run(Machines::start(site, &site.options.binary()?, next)?, engine, OWN_LEVEL + 1)
}

fn run(machines: Machines, engine: &dyn Engine, level: u64) -> Result<()> {
    let site = machines.site;
    let installed = site.fresh("parvol");
    symlink(machines.binary(Older), &installed)?;
    let host = Host::mount(site, &DevDir::new(&installed, machines.path("")), "db", "--format")?;
    Database::create(site, engine, host.path())?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    let (loaded, raw) = (Loaded::start(site, host, database, 0)?, RawVolume::start(&machines)?);
    let mut upgrade = Upgrade { loaded, raw, machines, installed, level };

    upgrade.goes_on("all is of the older version")?;
    upgrade.go_there_and_back()?;
    upgrade.replace_everything()?;
    upgrade.raise_the_level()?;
    upgrade.bring_back_the_absent()?;
    upgrade.try_to_go_back()?;
    upgrade.lose_the_metadata()?;

    let (confirmed, requests) = (upgrade.loaded.crash()?, upgrade.raw.finish()?);
    let machines = upgrade.machines;
    let host = Host::mount(site, &machines.dir(Newer), "db", "--force")?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    check_receipts(&database, 0, &confirmed)?;
    database.check()?;
    database.stop()?;
    host.unmount()?;
    ["db", "raw"].into_iter().try_for_each(|volume| machines.compare_replicas(volume))?;
    let commits = confirmed.values().sum::<u64>();
    println!(
        "{}: upgraded with all {commits} commits, and {requests} checked requests beside them",
        engine.name()
    );
    Ok(())
}

impl Upgrade<'_> {
    /// Whether the newer program has the patch's command, record and message.
    fn has_patch(&self) -> bool {
        self.level > OWN_LEVEL
    }

    /// What the older program says of what the newer one has stored.
    fn upgraded(&self) -> String {
        format!("the cluster has been upgraded to level {}", self.level)
    }

    /// What a manager says to the older program.
    fn too_old(&self) -> String {
        format!("the cluster is at level {}", self.level)
    }

    /// Each role runs the newer version under an older manager and the reverse, and then goes back.
    fn go_there_and_back(&mut self) -> Result<()> {
        self.restart_node("node-1", Newer)?;
        self.reload_mount(Newer, "is the gateway now")?;
        self.use_commands()?;
        if self.has_patch() {
            self.machines.refuses(Newer, "cluster note early", "does not have this call")?;
        }
        self.machines.refuses(Older, "cluster upgrade", "the active manager")?;

        MANAGERS.into_iter().try_for_each(|manager| self.restart_manager(manager, Newer))?;
        self.use_commands()?;
        if self.has_patch() {
            self.machines.refuses(Newer, "cluster note early", "that needs level 5")?;
        }

        self.restart_node("node-1", Older)?;
        self.reload_mount(Older, "is the gateway now")?;
        MANAGERS.into_iter().try_for_each(|manager| self.restart_manager(manager, Older))?;
        wait_until("one version is left", || {
            let status = self.machines.ask(Older, "status")?;
            Ok(status["level"] == self.level - 1
                && status["programs"].as_array().is_some_and(|it| it.len() == 1))
        })
    }

    /// Both versions' commands work in a mixed cluster, and say that it is one.
    fn use_commands(&self) -> Result<()> {
        for version in [Older, Newer] {
            for command in [
                "volume create new --size 64M --chunk-size 64M",
                "snapshot create db@now",
                "node list",
                "volume list",
                "events",
                "snapshot delete db@now --yes",
                "volume delete new --yes",
            ] {
                self.machines.ask(version, command)?;
            }
            let status = self.machines.ask(version, "status")?;
            ensure!(status["warnings"].to_string().contains("Versions are mixed"), "no warning: {status}");
        }
        Ok(())
    }

    fn replace_everything(&mut self) -> Result<()> {
        MANAGERS.into_iter().try_for_each(|manager| self.restart_manager(manager, Newer))?;
        NODES.into_iter().try_for_each(|node| self.restart_node(node, Newer))?;
        self.upgrade_waits_for(&["gateway db", "gateway raw", "reader raw"], "the gateway of db")?;
        self.reload_mount(Newer, "is the gateway now")?;
        self.raw.restart_writer(&self.machines, Newer)?;
        self.upgrade_waits_for(&["reader raw"], "a reader of raw")?;
        self.raw.restart_reader(&self.machines, Newer)?;
        self.goes_on("the NBD gateways are Newer")?;

        // A manager that has never heard the node must know what it ran.
        self.restart_node("node-3", Older)?;
        self.stop_node("node-3")?;
        MANAGERS.into_iter().try_for_each(|manager| self.restart_manager(manager, Newer))?;
        self.upgrade_waits_for(&["node 3"], "node 3 on node-3")?;
        self.start_node("node-3", Newer)
    }

    /// Meanwhile a node of the newer version is down, and a standby of the older one is paused.
    fn raise_the_level(&mut self) -> Result<()> {
        self.restart_manager("manager-2", Older)?;
        self.upgrade_waits_for(&["manager"], "the standby manager")?;
        self.machines.signal("manager-2", Signal::STOP)?;
        self.await_behind(&[])?;
        self.stop_node("node-2")?;
        for _ in 0..2 {
            let raised = self.machines.ask(Newer, "cluster upgrade")?;
            let is_pending =
                raised["pending_nodes"].as_array().is_some_and(|nodes| nodes.contains(&2.into()));
            ensure!(raised["level"] == self.level && is_pending, "the level was not raised: {raised}");
        }
        self.goes_on("the level was raised")
    }

    /// Neither has seen the new level, so nothing on its own machine stops the older program.
    fn bring_back_the_absent(&mut self) -> Result<()> {
        let (old, new) = (self.level - 1, self.level);
        self.machines.signal("manager-2", Signal::CONT)?;
        self.machines.await_log("manager-2", &self.upgraded())?;
        self.machines.run("node-2", Older)?;
        self.machines.await_log("node-2", &self.too_old())?;
        self.machines
            .await_log("node-2", &format!("it works at level {new}, and this node at level {old}"))?;
        self.machines
            .await_log("node-1", &format!("it works at level {old}, and this node at level {new}"))?;
        self.goes_on("an older node and standby were refused")?;

        self.restart_manager("manager-2", Newer)?;
        self.machines.stop("node-2")?;
        self.start_node("node-2", Newer)?;
        wait_until("every node has stored the level", || {
            Ok(self.machines.ask(Newer, "cluster versions")?["pending_nodes"][0].is_null())
        })?;
        let events = self.machines.ask(Newer, "events --kind upgrade")?;
        ensure!(
            events[0]["detail"] == format!("from level {old} to {new}") && events[1].is_null(),
            "wrong events: {events}"
        );
        if self.has_patch() {
            parvol_testbed::run(&mut self.machines.command(Newer, "cluster note upgraded"))?;
        }
        self.goes_on("the new record was stored")
    }

    /// With no manager running, so that each refusal comes from what was stored.
    fn try_to_go_back(&mut self) -> Result<()> {
        self.machines.refuses(Older, "volume delete db --force --yes", &self.too_old())?;
        self.machines.refuses(Older, "attach db --force --socket old.sock", &self.too_old())?;
        self.reload_mount(Older, &self.too_old())?;

        self.stop_node("node-1")?;
        MANAGERS.into_iter().try_for_each(|manager| self.machines.stop(manager))?;
        self.machines.check_store_is_refused("node-1", &self.upgraded())?;
        self.machines.refuses(Older, "manager run --config manager.toml", &self.upgraded())?;
        self.machines.refuses(Older, "manager recover --config manager.toml", &self.upgraded())?;
        self.machines.run("node-1", Newer)?;
        if self.has_patch() {
            self.machines.await_log("node-1", HAS_NEW_STATE)?;
        }
        self.goes_on("the older program was refused")?;

        MANAGERS.into_iter().try_for_each(|manager| self.machines.run(manager, Newer))?;
        self.machines.settle(Newer)?;
        if self.has_patch() {
            ensure!(self.machines.ask(Newer, "status")?["note"] == "upgraded", "the new record is lost");
        }
        Ok(())
    }

    /// Then only the nodes know the level.
    fn lose_the_metadata(&mut self) -> Result<()> {
        for manager in MANAGERS {
            self.machines.stop(manager)?;
            let path = self.machines.path(&format!("{manager}.toml"));
            fs::write(
                &path,
                fs::read_to_string(&path)?.replace("etcd_prefix = \"", "etcd_prefix = \"/empty"),
            )?;
        }
        self.machines.refuses(Older, "manager recover --config manager.toml", &self.upgraded())?;
        ensure!(self.machines.ask(Newer, "manager recover --config manager.toml")?["rebuilt"] == true);
        MANAGERS.into_iter().try_for_each(|manager| self.machines.run(manager, Newer))?;
        self.machines.settle(Newer)?;
        ensure!(
            self.machines.ask(Newer, "status")?["level"] == self.level,
            "the recovery has lost the level"
        );
        self.goes_on("the metadata was recovered")
    }

    /// Checks that the upgrade is refused with these words, for just these roles and names.
    fn upgrade_waits_for(&self, expected: &[&str], words: &str) -> Result<()> {
        self.await_behind(expected)?;
        let said = self.machines.refuses(Newer, "cluster upgrade --json", words)?;
        ensure!(said.matches("\"is_behind\": true").count() == expected.len(), "a wrong report: {said}");
        Ok(())
    }

    fn await_behind(&self, expected: &[&str]) -> Result<()> {
        wait_until(&format!("only {expected:?} are behind"), || {
            let versions = self.machines.ask(Older, "cluster versions")?;
            let members = versions["members"].as_array().context("no members")?.iter();
            let behind = members.filter(|member| member["is_behind"] == true);
            let behind =
                Vec::from_iter(behind.map(|it| format!("{} {}", it["role"], it["name"]).replace('"', "")));
            Ok(behind.len() == expected.len()
                && behind.iter().zip(expected).all(|(it, name)| it.starts_with(name)))
        })
    }

    fn restart_node(&mut self, node: &str, version: Version) -> Result<()> {
        self.stop_node(node)?;
        self.start_node(node, version)
    }

    /// The other two then serve alone, so both take part in every write.
    fn stop_node(&mut self, node: &str) -> Result<()> {
        let question = format!("node ok-to-stop --host {node}");
        wait_until(&format!("{node} may stop"), || Ok(self.machines.ask(Newer, &question).is_ok()))?;
        self.machines.stop(node)?;
        self.goes_on(&format!("{node} was stopped"))
    }

    fn start_node(&mut self, node: &str, version: Version) -> Result<()> {
        self.machines.run(node, version)?;
        self.machines.settle(Newer)?;
        self.goes_on(&format!("{node} is {version:?}"))
    }

    /// It comes back as the standby, so the other one loads what it has stored.
    fn restart_manager(&mut self, manager: &str, version: Version) -> Result<()> {
        self.machines.stop(manager)?;
        wait_until("the other manager is active", || Ok(self.machines.ask(Newer, "status").is_ok()))?;
        self.machines.run(manager, version)?;
        self.goes_on(&format!("{manager} is {version:?}"))
    }

    /// Does what `systemctl reload` does, and waits until the mount logs these words.
    fn reload_mount(&mut self, version: Version, words: &str) -> Result<()> {
        fs::remove_file(&self.installed)?;
        symlink(self.machines.binary(version), &self.installed)?;
        let mount = &mut self.loaded.host.process;
        let before = mount.log().len();
        mount.signal(Signal::USR1)?;
        mount.await_that(&format!("the mount logs `{words}`"), |it| it.log()[before..].contains(words))?;
        self.goes_on(&format!("the mount was reloaded as {version:?}"))
    }

    fn goes_on(&mut self, step: &str) -> Result<()> {
        let context = || format!("after {step}");
        let (commit, request) =
            (self.loaded.goes_on().with_context(context)?, self.raw.goes_on().with_context(context)?);
        println!("{step}: the longest commit took {commit:.0?}, and the longest request {request:.0?}");
        Ok(())
    }
}
