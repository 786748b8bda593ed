//! What is measured at each size, and the table that it makes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One row of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gauge {
    Chunks,
    Writes,
    Killed,
    Paused,
    Rack,
    Create,
    ColdStart,
    Status,
    IdleCpu,
    IdleMemory,
    Store,
    Replicas,
    Leaders,
    RepairedReplicas,
    RepairedLeaders,
    Repair,
    NodeCpu,
    GatewayCpu,
    ManagerCpu,
    ManagerMemory,
    Elections,
    Judged,
}

/// What the table's first cell says.
pub const HEADING: &str = "Nodes";

impl Gauge {
    /// Its name with its unit, and the most that it should be.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Self::Chunks => ("Chunks", ""),
            Self::Writes => ("Writes a second", ""),
            Self::Killed => ("Node killed, ms", "1000"),
            Self::Paused => ("Node paused, ms", "1000"),
            Self::Rack => ("Rack lost, ms", "3000"),
            Self::Create => ("Create and attach, ms", "1000"),
            Self::ColdStart => ("Cold start, s", "60"),
            Self::Status => ("Status, ms", "1000"),
            Self::IdleCpu => ("Idle node, % of a core", "0.5"),
            Self::IdleMemory => ("Idle node, MiB", "32"),
            Self::Store => ("A store, MiB", "100"),
            Self::Replicas => ("Most replicas, % over the mean", "15"),
            Self::Leaders => ("Most leaders, % over the mean", "15"),
            Self::RepairedReplicas => ("Most replicas after repair, %", "15"),
            Self::RepairedLeaders => ("Most leaders after repair, %", "15"),
            Self::Repair => ("Rack rebuilt, s", ""),
            Self::NodeCpu => ("Nodes' CPU a write, µs", "1.5x"),
            Self::GatewayCpu => ("Gateway's CPU a write, µs", ""),
            Self::ManagerCpu => ("Idle managers, % of a core", ""),
            Self::ManagerMemory => ("Active manager, MiB", ""),
            Self::Elections => ("Needless elections", "5"),
            Self::Judged => ("Requests judged", ""),
        }
    }
}

/// The figures of one size.
#[derive(Debug, Serialize, Deserialize)]
pub struct Readings {
    nodes: u32,
    values: BTreeMap<Gauge, f64>,
}

impl Readings {
    pub(super) fn new(nodes: u32) -> Self {
        Self { nodes, values: BTreeMap::new() }
    }

    /// Prints a reading. Of several, the greatest is kept.
    pub(super) fn note(&mut self, gauge: Gauge, value: f64) {
        println!("{:>5} nodes  {:<32}{:>8}", self.nodes, gauge.describe().0, rounded(value));
        self.values.entry(gauge).and_modify(|worst| *worst = worst.max(value)).or_insert(value);
    }
}

/// In Markdown, with a column for each size.
pub fn table(sizes: &[Readings]) -> String {
    let row = |name: &str, cell: &dyn Fn(&Readings) -> String, target: &str| {
        format!("| {name} | {} | {target} |\n", sizes.iter().map(cell).collect::<Vec<_>>().join(" | "))
    };
    let mut table = row(HEADING, &|size| size.nodes.to_string(), "Target");
    table += &format!("|---|{}---:|\n", "---:|".repeat(sizes.len()));
    for gauge in sizes.iter().flat_map(|size| size.values.keys()).collect::<std::collections::BTreeSet<_>>() {
        let (name, target) = gauge.describe();
        table += &row(name, &|size| size.values.get(gauge).copied().map(rounded).unwrap_or_default(), target);
    }
    table
}

fn rounded(value: f64) -> String {
    let decimals =
        if value.fract() == 0.0 { 0 } else { usize::from(value < 100.0) + usize::from(value < 1.0) };
    format!("{value:.decimals$}")
}
