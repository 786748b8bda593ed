//! Events, found as the differences between two glances. What happens to many at once is one sentence.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parvol_api::{Event, GatewayState, Health, NodeState, Tone};
use parvol_types::NodeId;
use parvol_types::control::{NodeCounters, NodeReport};
use parvol_types::limits::RECENT_EVENTS;

use crate::cluster::{ClusterSummary, VolumeSummary, plural, roughly};

/// How many nodes or volumes a sentence names.
const NAMED: usize = 4;
/// Elections are told of at most this often, since balancing holds some every second.
const ELECTIONS_EVERY_MILLIS: u64 = 15_000;

#[derive(Default)]
pub(super) struct EventLog {
    events: VecDeque<Event>,
    health: Option<Health>,
    /// Each node's last report, also of one that is down.
    reports: BTreeMap<NodeId, NodeReport>,
    /// Elections and filled holes that are yet to be told, and when some last were.
    elections: (u64, u64),
    told_of_elections: u64,
}

/// The subjects of each piece of news.
type SubjectsByEvent = BTreeMap<(Tone, String), Vec<String>>;

impl EventLog {
    pub fn latest_first(&self) -> Vec<Event> {
        self.events.iter().rev().cloned().collect()
    }

    pub fn observe(
        &mut self,
        unix_millis: u64,
        before: &ClusterSummary,
        cluster_summary: &ClusterSummary,
        health: Health,
        placed: Option<(usize, Duration)>,
    ) {
        let mut told = Vec::new();
        let nodes = self.news_of_nodes(before, cluster_summary);
        let Some(was) = self.health.replace(health) else {
            return self.tell(unix_millis, Tone::Plain, "This manager became the active one.".into());
        };
        told.extend(
            sentences("Node", nodes).chain(sentences("Volume", news_of_volumes(before, cluster_summary))),
        );
        if self.elections.0 > 0 && unix_millis.abs_diff(self.told_of_elections) >= ELECTIONS_EVERY_MILLIS {
            let (elections, holes) = std::mem::take(&mut self.elections);
            let filling = if holes > 0 {
                format!(", filling {}", plural(holes as usize, "hole"))
            } else {
                String::new()
            };
            told.push((
                Tone::Plain,
                format!("Elected {}{filling}.", plural(elections as usize, "new leader")),
            ));
            self.told_of_elections = unix_millis;
        }
        if before.backlog.replicas == 0 && cluster_summary.backlog.replicas > 0 {
            told.push((
                Tone::Plain,
                format!("Began to place {} anew.", plural(cluster_summary.backlog.replicas, "replica")),
            ));
        }
        if let Some((replicas, took)) = placed {
            told.push((
                Tone::Good,
                format!("Placed {} anew in {}.", plural(replicas, "replica"), roughly(took)),
            ));
        }
        match health {
            _ if health == was => {}
            Health::Ok => told.push((Tone::Good, "The cluster is healthy.".into())),
            Health::Degraded if was == Health::Ok => {
                told.push((Tone::Bad, "The cluster is degraded.".into()))
            }
            Health::Degraded => told.push((Tone::Good, "Every volume is served again.".into())),
            Health::Unknown => told.push((Tone::Bad, "The cluster's health is unknown.".into())),
            Health::Unavailable => told.push((Tone::Bad, "Some I/O is not served.".into())),
        }
        told.into_iter().for_each(|(tone, text)| self.tell(unix_millis, tone, text));
    }

    fn tell(&mut self, unix_millis: u64, tone: Tone, text: String) {
        if self.events.len() == RECENT_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(Event { unix_millis, tone, text });
    }

    fn news_of_nodes(
        &mut self,
        before: &ClusterSummary,
        cluster_summary: &ClusterSummary,
    ) -> SubjectsByEvent {
        let mut news = SubjectsByEvent::new();
        for (&id, (state, report)) in &cluster_summary.nodes {
            let mut say =
                |tone, what: &str| news.entry((tone, what.into())).or_default().push(id.to_string());
            let was = before.nodes.get(&id).map(|(state, _)| *state);
            match (was, state) {
                _ if was == Some(*state) => {}
                (None | Some(NodeState::Removed), _) => say(Tone::Good, "joined"),
                (Some(NodeState::Down | NodeState::Unknown), NodeState::Up | NodeState::Draining) => {
                    say(Tone::Good, "came back")
                }
                (_, NodeState::Up) => say(Tone::Plain, "went back to work"),
                (_, NodeState::Down) => say(Tone::Bad, "went down"),
                (_, NodeState::Failing) => say(Tone::Bad, "stopped keeping replicas in sync"),
                (_, NodeState::Unknown) => say(Tone::Bad, "stopped reporting"),
                (_, NodeState::Draining) => say(Tone::Plain, "began to drain"),
                (_, NodeState::Removing) => say(Tone::Plain, "began to leave"),
                (_, NodeState::Drained) => say(Tone::Good, "finished draining"),
                (_, NodeState::Removed) => say(Tone::Plain, "left the cluster"),
            }
            if let Some(chunks) = cluster_summary.lost_writes.get(&id)
                && !before.lost_writes.contains_key(&id)
            {
                say(Tone::Bad, &format!("returned with lost writes to {chunks}"));
            }
            if let Some(chunks) = cluster_summary.dropped_writes.get(&id)
                && before.dropped_writes.get(&id) != Some(chunks)
            {
                say(Tone::Bad, &format!("dropped writes to {chunks} that a trust had left out"));
            }
            let Some(report) = report else { continue };
            let Some(old) = self.reports.insert(id, report.clone()) else { continue };
            let restarted = report.meters.uptime < old.meters.uptime;
            if report.disk != old.disk {
                say(Tone::Plain, "got a new disk");
            } else if restarted && was == Some(*state) {
                say(Tone::Plain, "restarted");
            }
            if report.full && !old.full {
                say(Tone::Bad, "ran out of space");
            }
            let (new, old) =
                (report.counters, if restarted { NodeCounters::default() } else { old.counters });
            if new.damage_found > old.damage_found {
                say(Tone::Bad, "found damage on disk");
            }
            if new.damage_repaired > old.damage_repaired {
                say(Tone::Good, "repaired damage from another replica");
            }
            self.elections.0 = self.elections.0.saturating_add(new.elections.saturating_sub(old.elections));
            self.elections.1 =
                self.elections.1.saturating_add(new.holes_filled.saturating_sub(old.holes_filled));
        }
        news
    }
}

fn news_of_volumes(before: &ClusterSummary, cluster_summary: &ClusterSummary) -> SubjectsByEvent {
    let mut news = SubjectsByEvent::new();
    let mut say = |volume: &VolumeSummary, what: String| {
        news.entry((Tone::Plain, what)).or_default().push(volume.name.clone());
    };
    for (id, volume) in &cluster_summary.volumes {
        let was = before.volumes.get(id);
        if was.is_none() {
            say(volume, "was created".into());
        } else if was.is_some_and(|was| was.size_bytes != volume.size_bytes) {
            say(volume, "grew".into());
        }
        let (had_owner, epoch) = was.map(|was| (was.owner.is_some(), was.epoch)).unwrap_or_default();
        match &volume.owner {
            Some(owner) if had_owner && epoch != volume.epoch => {
                say(volume, format!("was taken over by {owner}"))
            }
            Some(_) if !had_owner => say(volume, "was attached".into()),
            None if had_owner => say(volume, "was released".into()),
            _ => {}
        }
    }
    let gone = before.volumes.iter().filter(|(id, _)| !cluster_summary.volumes.contains_key(id));
    gone.for_each(|(_, volume)| say(volume, "was deleted".into()));
    for (id, volume) in &cluster_summary.volumes {
        let was = before.volumes.get(id).filter(|was| was.epoch == volume.epoch).and_then(|was| was.gateway);
        let (tone, what) = match (was, volume.gateway) {
            (was, is) if was == is => continue,
            (_, Some(GatewayState::Stalled)) => (Tone::Bad, "stalled"),
            (_, Some(GatewayState::Silent)) => (Tone::Bad, "stopped reporting"),
            (Some(GatewayState::Stalled), Some(_)) => (Tone::Good, "resumed"),
            _ => continue,
        };
        news.entry((tone, what.into())).or_default().push(volume.name.clone());
    }
    news
}

fn sentences(noun: &str, news: SubjectsByEvent) -> impl Iterator<Item = (Tone, String)> {
    news.into_iter().map(move |((tone, what), mut subjects)| {
        if subjects.len() > NAMED {
            let more = subjects.split_off(NAMED - 1).len();
            subjects.push(format!("{more} more"));
        }
        let text = match subjects.split_last().expect("news has a subject") {
            (only, []) => format!("{noun} {only} {what}."),
            (last, others) => {
                let what = what.strip_prefix("was ").map_or(what.clone(), |done| format!("were {done}"));
                format!("{noun}s {} and {last} {what}.", others.join(", "))
            }
        };
        (tone, text)
    })
}
