//! The commands whose exit code is the answer: `parvol status --check` and `parvol node ok-to-stop`.

use std::fmt;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use parvol_api::{ErrorCode, Health, StopCheck};

use super::Admin;
use crate::cli::Nodes;
use crate::output::{list, report, word};

/// How many volumes a sentence names.
const NAMED: usize = 5;

/// A failure that sets the exit code.
#[derive(Debug)]
pub struct Unhealthy(Health);

impl Unhealthy {
    pub fn exit_code(&self) -> ExitCode {
        self.0.level().into()
    }
}

impl fmt::Display for Unhealthy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the cluster's health is {}", word(self.0))
    }
}

/// A failure to ask must not pass for a cluster that is merely degraded.
pub fn check_health(admin: Result<Admin>) -> Result<()> {
    let health = admin.and_then(|admin| admin.status()).context(Unhealthy(Health::Unknown))?;
    ensure!(health == Health::Ok, Unhealthy(health));
    Ok(())
}

impl Admin {
    pub fn ok_to_stop(&self, nodes: &Nodes) -> Result<()> {
        let ids: Vec<_> = self.select(nodes)?.iter().map(|node| node.id).collect();
        let check = self.managers.check_stop(&ids)?;
        let ids = list(ids);
        if check.ok || self.json {
            report(self.json, &check, |_| {
                format!("Node {ids} can be stopped: every chunk keeps a majority.")
            })?;
        }
        if !check.ok {
            bail!(ErrorCode::Unhealthy.because(format!("without node {ids}, {}", explain(&check))));
        }
        Ok(())
    }
}

fn explain(check: &StopCheck) -> String {
    let StopCheck { chunks, volumes, shared_chunks, unready, control_plane, .. } = check;
    if let Some(loss) = control_plane.as_ref().filter(|_| *chunks == 0) {
        return loss.clone();
    }
    let more =
        if volumes.len() > NAMED { format!(" and {} more", volumes.len() - NAMED) } else { String::new() };
    let remedy = if *shared_chunks > 0 {
        format!("{shared_chunks} of them have two replicas there, so stop fewer nodes at a time")
    } else if unready.is_empty() {
        "they are electing a leader or moving a replica, so ask again shortly; if this lasts, check that their other \
         nodes reach each other".into()
    } else {
        format!("wait for node {}, whose replicas are down, untrusted, catching up or full", list(unready))
    };
    let noun = if *chunks == 1 { "chunk" } else { "chunks" };
    format!("{chunks} {noun} of {}{more} would stall; {remedy}", list(volumes.iter().take(NAMED)))
}
