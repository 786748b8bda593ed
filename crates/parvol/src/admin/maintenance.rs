//! `parvol node maintenance` and `parvol manager forget`.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;

use super::Admin;
use crate::cli::Nodes;
use crate::output::{list, report};

/// How long the nodes are given to hand over what they lead. A chunk that has no other replica in sync takes longer.
const HANDOVER_WAIT: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(200);

impl Admin {
    pub fn set_maintenance(&self, nodes: &Nodes, length: Duration) -> Result<()> {
        let ids = Vec::from_iter(self.select(nodes)?.iter().map(|node| node.id));
        ids.iter().try_for_each(|&id| self.managers.set_maintenance(id, length))?;
        let deadline = Instant::now() + HANDOVER_WAIT;
        let leaders = loop {
            let leaders: usize = self.select(nodes)?.iter().map(|node| node.leaders).sum();
            if leaders == 0 || length.is_zero() || Instant::now() >= deadline {
                break leaders;
            }
            thread::sleep(POLL);
        };
        report(self.json, &json!({ "ids": ids, "seconds": length.as_secs(), "leaders": leaders }), |_| {
            let (ids, shown) = (list(&ids), humantime::format_duration(length));
            let state = match leaders {
                _ if length.is_zero() => return format!("Node {ids} is not in maintenance."),
                0 => "leads nothing".into(),
                _ => format!("still leads {leaders} chunks that no other node can take yet"),
            };
            format!(
                "Node {ids} is in maintenance for {shown}, and {state}. Ask `parvol node ok-to-stop` before you stop it."
            )
        })
    }

    pub fn forget_manager(&self, address: &str) -> Result<()> {
        self.managers.forget_manager(address)?;
        report(self.json, &json!({ "address": address, "forgotten": true }), |_| {
            format!("The manager at {address} is no longer missed.")
        })
    }
}
