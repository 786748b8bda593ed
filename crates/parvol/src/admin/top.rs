//! `parvol top`.

use std::cmp::Reverse;
use std::io::{self, IsTerminal, Write};
use std::thread;

use anyhow::Result;
use parvol_api::{HEARTBEAT, NodeRow, NodeState, Overview, Rate, VolumeRow};

use super::{Admin, nodes, status};
use crate::output::{report, table, word};
use crate::size::Size;

/// The lines of a screen that are not a volume's or a node's.
const OTHER_LINES: usize = 11;

const HOME: &str = "\x1b[H";
const CLEAR_LINE: &str = "\x1b[K";
const CLEAR_BELOW: &str = "\x1b[J";

impl Admin {
    /// It changes no mode of the terminal, so there is nothing to undo however it is stopped.
    pub fn top(&self, once: bool) -> Result<()> {
        if once || self.json || !io::stdout().is_terminal() {
            return report(self.json, &self.managers.overview()?, |overview| screen(overview, usize::MAX));
        }
        loop {
            let size = rustix::termios::tcgetwinsize(io::stdout()).ok().filter(|size| size.ws_row > 0);
            let (height, width) = size.map_or((24, 80), |size| (size.ws_row.into(), size.ws_col.into()));
            let text = match self.managers.overview() {
                Ok(overview) => screen(&overview, usize::saturating_sub(height, OTHER_LINES)),
                Err(error) => error.to_string(),
            };
            let cut = |line: &str| line.chars().take(usize::saturating_sub(width, 1)).collect::<String>();
            let lines: String = text.lines().map(|line| format!("{}{CLEAR_LINE}\n", cut(line))).collect();
            write!(io::stdout(), "{HOME}{lines}{CLEAR_BELOW}").and_then(|()| io::stdout().flush())?;
            thread::sleep(HEARTBEAT);
        }
    }
}

/// At most `rows` volumes and nodes: the ailing first, and then the busiest.
fn screen(overview: &Overview, rows: usize) -> String {
    let Overview { status, .. } = overview;
    let traffic = |writes: &Rate, reads: &Rate| writes.per_second.saturating_add(reads.per_second);
    let (mut volumes, mut nodes) = (Vec::from_iter(&overview.volumes), Vec::from_iter(&overview.nodes));
    volumes.sort_by_key(|row| Reverse((row.volume.health, traffic(&row.writes, &row.reads))));
    nodes.sort_by_key(|row| {
        Reverse((row.node.state != NodeState::Up, row.node.full, traffic(&row.writes, &row.reads)))
    });
    volumes.truncate(rows.saturating_sub(nodes.len()).max(rows / 2));
    nodes.truncate(rows - volumes.len());

    let (writes, urgent_writes, reads) =
        overview.history.last().map(|now| (now.writes, now.urgent_writes, now.reads)).unwrap_or_default();
    let total = |name: &str, rate: Rate| {
        let (bytes, p50, p99) =
            (Size(rate.bytes_per_second).roughly(), time(rate.p50_micros), time(rate.p99_micros));
        format!("{name}  {}/s, {bytes}/s, p50 {p50}, p99 {p99}", rate.per_second)
    };
    let (up, all, count) = (status.nodes.up, status.nodes.total, status.volumes);
    let volume_heads = [
        "VOLUME", "HEALTH", "WRITES/S", "P99", "URGENT/S", "P99", "READS/S", "P99", "BYTES/S", "QUEUE",
        "OLDEST",
    ];
    let node_heads = ["NODE", "STATE", "WRITES/S", "P99", "READS/S", "P99", "DISK/S", "P99", "COPY/S"];
    [
        format!("health  {}; nodes up: {up} of {all}; volumes: {count}", word(status.health)),
        total("writes", writes),
        total("urgent", urgent_writes),
        total("reads ", reads),
        format!("repair  {}", status.repair.map_or("none".into(), status::progress)),
        String::new(),
        table(volume_heads, volumes.into_iter().map(volume_cells)),
        String::new(),
        table(node_heads, nodes.into_iter().map(node_cells)),
    ]
    .join("\n")
}

fn volume_cells(row: &VolumeRow) -> [String; 11] {
    [
        row.volume.name.clone(),
        word(row.volume.health),
        row.writes.per_second.to_string(),
        time(row.writes.p99_micros),
        row.urgent_writes.per_second.to_string(),
        time(row.urgent_writes.p99_micros),
        row.reads.per_second.to_string(),
        time(row.reads.p99_micros),
        Size(row.writes.bytes_per_second.saturating_add(row.reads.bytes_per_second)).roughly(),
        row.in_flight.map_or("-".into(), |requests| requests.to_string()),
        time(Some(row.oldest_wait_micros).filter(|&wait| wait > 0)),
    ]
}

fn node_cells(row: &NodeRow) -> [String; 9] {
    [
        row.node.id.to_string(),
        nodes::state(&row.node),
        row.writes.per_second.to_string(),
        time(row.writes.p99_micros),
        row.reads.per_second.to_string(),
        time(row.reads.p99_micros),
        Size(row.disk.bytes_per_second).roughly(),
        time(row.disk.p99_micros),
        Size(row.copy_bytes_per_second).roughly(),
    ]
}

fn time(micros: Option<u64>) -> String {
    match micros {
        None => "-".into(),
        Some(micros @ ..1_000) => format!("{micros}µs"),
        Some(micros @ ..1_000_000) => format!("{:.1}ms", micros as f64 / 1e3),
        Some(micros) => format!("{:.1}s", micros as f64 / 1e6),
    }
}
