//! `parvol status`.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parvol_api::{ErrorCode, Health, Repair, Status};

use super::cluster::versions_line;
use super::{Admin, dashboard};
use crate::output::{report, with_sentences, word};
use crate::size::Size;

const POLL: Duration = Duration::from_millis(250);
/// How many polls in a row must find it settled. A failure takes a moment to be reported, and
/// balancing pauses between its rounds.
const CALM_POLLS: usize = 4;
/// For how many volumes the standbys are named.
const NAMED_STANDBYS: usize = 5;

impl Admin {
    pub fn status(&self) -> Result<Health> {
        let status = self.managers.status()?;
        self.report_status(&status).map(|()| status.health)
    }

    /// The id of a cluster that began before 0.4.0 may be too long for jq, so it is also given as a string.
    fn report_status(&self, status: &Status) -> Result<()> {
        let mut value = serde_json::to_value(status)?;
        value["cluster_digits"] = status.cluster.to_string().into();
        report(self.json, &value, |_| describe(status))
    }

    pub fn wait_until_settled(&self, limit: Duration) -> Result<()> {
        let (start, bar, mut calm) = (Instant::now(), repair_bar()?, 0);
        loop {
            let status = self.next_status()?;
            calm = if status.health == Health::Ok && status.repair.is_none() { calm + 1 } else { 0 };
            if calm == CALM_POLLS || (calm == 0 && start.elapsed() >= limit) {
                bar.finish_and_clear();
                self.report_status(&status)?;
                let unsettled = "the cluster has not settled; see to what is wrong, or wait longer";
                ensure!(calm > 0, ErrorCode::Unhealthy.because(unsettled));
                return Ok(());
            }
            let (done, left) = status.repair.map_or((0, 1), |it| (it.bytes_done, it.bytes_left));
            bar.set_length(done.saturating_add(left).max(1));
            bar.set_position(done);
            bar.set_message(
                status.repair.map(progress).or(status.problems.into_iter().next()).unwrap_or_default(),
            );
        }
    }

    /// The status, and then a pause. A manager walks every chunk for it, so a large cluster is asked less often.
    pub(super) fn next_status(&self) -> Result<Status> {
        let start = Instant::now();
        let status = self.managers.status()?;
        thread::sleep((10 * start.elapsed()).clamp(POLL, 8 * POLL));
        Ok(status)
    }
}

/// It shows only at a terminal.
pub fn repair_bar() -> Result<ProgressBar> {
    Ok(ProgressBar::new(1).with_style(ProgressStyle::with_template("{bar:24} {wide_msg}")?))
}

pub fn progress(repair: Repair) -> String {
    let Repair { replicas_done, replicas_left, .. } = repair;
    match replicas_done + replicas_left {
        0 => format!("catching up; {}", forecast(repair)),
        total => format!("{replicas_done} of {total} replicas placed; {}", forecast(repair)),
    }
}

pub fn forecast(repair: Repair) -> String {
    let [left, pace] = [repair.bytes_left, repair.bytes_per_second].map(|bytes| Size(bytes).roughly());
    // Nobody believes the seconds of an estimate of ten minutes.
    let rounded = |seconds: u64| if seconds < 600 { seconds.max(1) } else { seconds / 60 * 60 };
    if let Some(obstacle) = repair.blocked {
        return format!("blocked, because {obstacle}");
    }
    match repair.seconds_left.map(|seconds| humantime::format_duration(Duration::from_secs(rounded(seconds))))
    {
        None => format!("{left} to copy, with no progress to judge the time by"),
        Some(time) if repair.bytes_per_second == 0 => format!("about {time} left"),
        Some(time) => format!("{left} to copy at {pace}/s, about {time} left"),
    }
}

fn promised(status: &Status) -> String {
    let promised =
        format!("{} for three copies of every volume in full", Size(status.promised_bytes).roughly());
    match (100 * u128::from(status.promised_bytes)).checked_div(status.capacity_bytes.into()) {
        Some(percent) => format!("{promised}, {percent}% of the space"),
        None => promised,
    }
}

fn standby_lines(status: &Status) -> Vec<String> {
    let named = status.standbys.iter().take(NAMED_STANDBYS);
    let mut lines =
        Vec::from_iter(named.map(|(volume, names)| format!("standbys   {volume}: {}", names.join(", "))));
    let more = status.standbys.len() - lines.len();
    lines.extend(
        (more > 0).then(|| format!("standbys   of {more} more volumes, which `parvol volume show` names")),
    );
    lines
}

fn describe(status: &Status) -> String {
    let Status { chunks, nodes, .. } = status;
    let [used, capacity] = [status.used_bytes, status.capacity_bytes].map(|bytes| Size(bytes).roughly());
    let unknown = |count| if count > 0 { format!(", {count} unknown") } else { String::new() };
    let mut lines = vec![
        format!("health     {}", word(status.health)),
        format!("nodes      {} up, {} down{}", nodes.up, nodes.down, unknown(nodes.unknown)),
        match status.snapshots {
            0 => format!("volumes    {}", status.volumes),
            1 => format!("volumes    {}, with 1 snapshot", status.volumes),
            snapshots => format!("volumes    {}, with {snapshots} snapshots", status.volumes),
        },
        format!(
            "chunks     {}, of which {} degraded, {} leaderless{}",
            chunks.total,
            chunks.degraded,
            chunks.leaderless,
            unknown(chunks.unknown)
        ),
        format!("space      {used} used of {capacity}"),
        format!("promised   {}", promised(status)),
    ];
    lines.extend(status.repair.map(|repair| format!("repair     {}", progress(repair))));
    for (label, members) in [("managers", &status.managers), ("etcd", &status.etcd)] {
        let up = members.iter().filter(|member| member.up).count();
        lines.extend((members.len() > 1).then(|| format!("{label:11}{up} up, {} down", members.len() - up)));
    }
    lines.extend(standby_lines(status));
    lines.push(format!("version    {}", versions_line(status)));
    lines.push(format!("dashboard  {}", dashboard(status)));
    let warnings = status.warnings.iter().map(|warning| format!("Warning: {warning}"));
    with_sentences(lines.join("\n"), status.problems.iter().cloned().chain(warnings))
}
