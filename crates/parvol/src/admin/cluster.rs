//! `parvol cluster`.

use anyhow::Result;
use clap::Subcommand;
use parvol_api::{ClusterMember, ProgramCount, Status, Versions};

use super::Admin;
use crate::cli::Events;
use crate::output::{list, report, table, word};

#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Show the cluster's level, and the version of every manager, node, gateway and reader
    Versions,
    /// Raise the cluster's level once everything runs the new version; no machine can go back after that
    Upgrade,
    /// The same as `parvol events`
    Events(Events),
}

impl Admin {
    pub fn cluster(&self, command: &ClusterCommand) -> Result<()> {
        match command {
            ClusterCommand::Versions => report(self.json, &self.managers.versions()?, describe),
            ClusterCommand::Upgrade => self.upgrade(),
            ClusterCommand::Events(options) => self.events(options),
        }
    }

    fn upgrade(&self) -> Result<()> {
        let before = self.managers.versions()?;
        let after = self.managers.upgrade(before.next_level);
        if after.is_err() && self.json {
            report(true, &self.managers.versions()?, describe)?;
        }
        report(self.json, &after?, |Versions { level, pending_nodes, .. }| {
            let mut lines = vec![match *level == before.level {
                true => format!(
                    "The cluster is already at level {level}, the highest at which its version works."
                ),
                false => format!("Raised the cluster from level {} to {level}.", before.level),
            }];
            if !pending_nodes.is_empty() {
                lines
                    .push(format!("Node {} will store that when a manager reaches it.", list(pending_nodes)));
            }
            lines.join("\n")
        })
    }
}

fn describe(versions: &Versions) -> String {
    let Versions { level, next_level, members, .. } = versions;
    let row = |member: &ClusterMember| {
        let ClusterMember { role, name, detail, program, is_behind } = member.clone();
        let version = program.map_or("unknown".into(), |program| program.version.to_string());
        [word(role), name, detail, version, if is_behind { "yes" } else { "no" }.into()]
    };
    let summary = match members.iter().filter(|member| member.is_behind).count() {
        _ if level == next_level => format!("The cluster is at level {level}."),
        0 => format!(
            "The cluster is at level {level}, and `parvol cluster upgrade` would raise it to {next_level}."
        ),
        behind => {
            format!("The cluster is at level {level}, and level {next_level} waits for {behind} of these.")
        }
    };
    format!("{}\n{summary}", table(["ROLE", "NAME", "DETAIL", "VERSION", "BEHIND"], members.iter().map(row)))
}

/// For `parvol status`.
pub(super) fn versions_line(status: &Status) -> String {
    let count = |&ProgramCount { program, managers, nodes, gateways }: &ProgramCount| {
        let roles = [(managers, "manager"), (nodes, "node"), (gateways, "gateway")];
        let roles = roles.into_iter().filter(|&(count, _)| count > 0);
        let roles = roles.map(|(count, role)| format!("{count} {role}{}", if count == 1 { "" } else { "s" }));
        format!("{} ({})", program.version, Vec::from_iter(roles).join(", "))
    };
    let programs = match &status.programs[..] {
        [only] => only.program.version.to_string(),
        mixed => Vec::from_iter(mixed.iter().map(count)).join(" and "),
    };
    format!("{programs}, at level {}", status.level)
}
