//! Nodes that believe that they are on separate machines. On one they skip the defences against resumed machines.

use std::fmt;

use anyhow::Result;
use rustix::process::Signal;

use crate::{Dev, wait_until};

/// What the nodes and the gateway take their machines for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Machines {
    /// Separate ones that are never resumed from an image, as on bare metal
    Metal,
    /// Separate virtual machines, which run in the safe mode
    Vm,
    /// One and the same
    One,
}

impl fmt::Display for Machines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Metal => "bare metal",
            Self::Vm => "virtual machines",
            Self::One => "one machine",
        })
    }
}

impl Dev {
    /// Restarts each node as such a machine, which takes root. Later gateways are on a further one.
    pub fn spread_over(&mut self, machines: Machines) -> Result<()> {
        if machines == Machines::One {
            return Ok(());
        }
        let nodes = self.ask("node list")?;
        self.set_never_restored("client", machines == Machines::Metal)?;
        for node in 1..=nodes.as_array().map_or(0, Vec::len) as u32 {
            let name = format!("node-{node}");
            self.set_never_restored(&name, machines == Machines::Metal)?;
            self.give_own_machine(&name)?;
            self.signal(node, Signal::TERM)?;
            wait_until("the node has stopped", || Ok(self.pid(&name).is_none()))?;
            let process = self.restart(node, &self.scratch.join(format!("{name}.log")))?;
            self.restarted.push(process.with_grace());
        }
        wait_until("every node is up", || {
            Ok(self.ask("node list")?.as_array().into_iter().flatten().all(|node| node["state"] == "up"))
        })
    }
}
