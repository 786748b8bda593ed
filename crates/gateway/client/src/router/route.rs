//! Who leads a chunk, and how to find out.
//!
//! A search asks all the replicas at once, in rounds. Asking a follower also makes it check on its
//! leader, which is how a gateway wakes a sleeping group. The rounds come at a fixed fraction of the
//! time already waited: a failover is noticed within an eighth of what it took, and a long stall
//! costs a few small messages a second.
//!
//! A replica holds a probe while it elects a leader, and answers when it has one. Rounds pass over it meanwhile, since
//! their probes would pile up there and slow the elections.

use std::time::Duration;

use parvol_types::freshness::Tick;
use parvol_types::timing::{ELECTION, IDLE_PING, RETRANSMIT, RETRY, SILENCE, TICK};
use parvol_types::witness::OwnerEcho;
use parvol_types::{NodeId, Time};
use parvol_wire::{Payload, Request, Transport};

use super::CallId;
use crate::links::{Channel, Links};

/// Holds the repeats of refused payloads to 100 MB/s.
const REST_NANOS_PER_BYTE: u64 = 10;

#[derive(Debug)]
pub(super) struct Route {
    pub last_echo: Option<OwnerEcho>,
    replicas: Vec<NodeId>,
    leader: Option<NodeId>,
    /// The last node said to lead, which the layout may not know as a replica yet.
    hint: Option<NodeId>,
    /// The latest that a leader has sent.
    tick: Tick,
    last_answer: Time,
    /// The chunk's oldest call, and since when it has been that.
    oldest: Option<(CallId, Time)>,
    next_round: Time,
    /// The nodes that owe the answer to a probe, and when each was sent it.
    unanswered: Vec<(NodeId, Time)>,
    /// A leader that we cannot reach, since when replicas have named it, and when one last did.
    cut_off_since: Option<(NodeId, Time)>,
    last_cut_off: Time,
    /// Whether a call is overdue at a leader whose path has failed its check.
    is_stuck: bool,
    /// Calls that were refused as busy wait until then, and go together so that they keep their order.
    resume_at: Time,
    /// Those without a payload also go then, so that reads and trims do not wait as long as writes (C11).
    resume_without_payload_at: Time,
    /// Follows the median of what small calls take. A mean would rise with every lost packet, and
    /// blunt the reaction to the next.
    small_latency: Duration,
}

impl Route {
    pub fn new(replicas: &[NodeId]) -> Self {
        Self {
            last_echo: None,
            replicas: replicas.to_vec(),
            leader: replicas.first().copied(),
            hint: None,
            tick: Tick::default(),
            last_answer: Time::default(),
            oldest: None,
            next_round: Time::default(),
            unanswered: Vec::new(),
            cut_off_since: None,
            last_cut_off: Time::default(),
            is_stuck: false,
            resume_at: Time::default(),
            resume_without_payload_at: Time::default(),
            small_latency: 2 * TICK,
        }
    }

    pub fn set_replicas(&mut self, replicas: &[NodeId]) {
        if self.replicas != replicas {
            self.replicas = replicas.to_vec();
            self.next_round = Time::default();
        }
    }

    /// Where calls go, unless they must wait for a search.
    pub fn leader(&self, now: Time, links: &Links) -> Option<NodeId> {
        self.leader.filter(|leader| links.is_reachable(now, *leader))
    }

    /// The chunk's nodes that are in reach.
    pub fn reachable(&self, now: Time, links: &Links) -> Vec<NodeId> {
        self.replicas.iter().copied().filter(|&node| links.is_reachable(now, node)).collect()
    }

    pub fn replicas(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied()
    }

    /// For how long the chunk has answered no call, if its oldest was made at that time.
    pub fn silence(&self, now: Time, oldest_made: Time) -> Duration {
        now - oldest_made.max(self.last_answer)
    }

    /// For how long this call has been the chunk's oldest. Until then it was only waiting for its turn.
    pub fn wait_as_oldest(&mut self, now: Time, id: CallId, made: Time) -> Duration {
        self.oldest.take_if(|oldest| oldest.0 != id);
        now - self.oldest.get_or_insert((id, made.max(self.last_answer))).1
    }

    /// Says whether the chunk has an overdue call.
    pub fn note_overdue(&mut self, is_overdue: bool, links: &Links) {
        self.is_stuck = is_overdue && self.leader.is_some_and(|leader| links.has_failed_path_check(leader));
    }

    /// A call has its final answer.
    pub fn answered(&mut self, now: Time, small_latency: Option<Duration>) {
        self.last_answer = now;
        self.cut_off_since.take_if(|_| !self.is_stuck);
        if let Some(latency) = small_latency {
            let usual = self.small_latency;
            self.small_latency = latency.clamp(usual * 7 / 8, usual * 9 / 8).max(TICK / 10);
        }
    }

    /// How long a small call waits before it is taken for lost.
    pub fn small_timeout(&self) -> Duration {
        (self.small_latency * 4).max(2 * TICK)
    }

    /// A node has said that it does not lead.
    pub fn disowned(&mut self, node: NodeId, hint: Option<NodeId>) {
        self.leader.take_if(|leader| *leader == node);
        self.hint = hint.or(self.hint);
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    pub fn hear(&mut self, tick: Option<Tick>) {
        self.tick = self.tick.max(tick.unwrap_or_default());
    }

    /// A leader wants to be sent this tick, which is an earlier one if that leader was restored.
    pub fn outdated(&mut self, tick: Option<Tick>) {
        self.tick = tick.unwrap_or(self.tick);
    }

    /// A node has answered a probe in any way.
    pub fn note_probe_answered(&mut self, node: NodeId) {
        self.unanswered.retain(|&(other, _)| other != node);
    }

    /// A node has answered a probe as the leader.
    pub fn found(&mut self, node: NodeId) {
        if self.leader.replace(node) != Some(node) {
            self.resume_at = Time::default();
        }
        self.cut_off_since = None;
    }

    /// A node has answered a probe as a follower. Returns whether to ask it to take the lead, which is once the
    /// followers have stood by a leader that we cannot use for as long as an election would take.
    pub fn hinted(&mut self, now: Time, node: NodeId, hint: Option<NodeId>, links: &Links) -> bool {
        self.hint = hint.or(self.hint);
        // If the fault is on our own side, every path fails and no other leader would help.
        let is_better = |leader| {
            self.is_stuck
                && Some(leader) == self.leader
                && links.has_passed_path_check_like(now, node, leader)
        };
        match hint {
            Some(leader) if leader != node && (is_better(leader) || !links.is_reachable(now, leader)) => {
                let is_old = now - std::mem::replace(&mut self.last_cut_off, now) > IDLE_PING;
                self.cut_off_since.take_if(|(named, _)| is_old || *named != leader);
                self.cut_off_since.get_or_insert((leader, now));
                self.cut_off_since.take_if(|(_, since)| now - *since >= ELECTION).is_some()
            }
            Some(_) => {
                self.cut_off_since.take_if(|_| !self.is_stuck);
                false
            }
            None => false,
        }
    }

    /// The leader has turned away a call of this age and size. Returns when to try again.
    pub fn busy(&mut self, now: Time, age: Duration, payload_bytes: usize) -> Time {
        let rested = now + RETRY.clamp(age / 4);
        if self.resume_at <= now {
            self.resume_at = rested;
        }
        if payload_bytes == 0 && self.resume_without_payload_at <= now {
            self.resume_without_payload_at = rested;
        }
        self.resume_at = self.resume_at + Duration::from_nanos(payload_bytes as u64 * REST_NANOS_PER_BYTE);
        self.resumes_at(payload_bytes)
    }

    pub fn resting_until(&self, now: Time, payload_bytes: usize) -> Option<Time> {
        Some(self.resumes_at(payload_bytes)).filter(|&resume_at| now < resume_at)
    }

    fn resumes_at(&self, payload_bytes: usize) -> Time {
        if payload_bytes == 0 { self.resume_at.min(self.resume_without_payload_at) } else { self.resume_at }
    }

    /// Probes the replicas if the leader is unknown or in doubt, and says when the next round is.
    /// `waited` is the age of the chunk's oldest call.
    pub fn search(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        links: &mut Links,
        waited: Duration,
        probe: &Request,
    ) -> Option<Time> {
        let leader = self.leader(now, links);
        // Small calls may be answered while large ones are stuck.
        let waited = if self.is_stuck { waited } else { waited.min(now - self.last_answer) };
        if leader.is_some() && waited < links.call_timeout(now, leader, SILENCE) {
            return None;
        }
        // A round planned during a long stall must not delay the search after the next failure.
        let interval = RETRY.clamp(waited / 8).max(2 * TICK);
        if now >= self.next_round || self.next_round - now > interval {
            self.next_round = now + interval;
            self.unanswered.retain(|&(node, sent)| now - sent < RETRANSMIT && links.is_reachable(now, node));
            let stranger = self.hint.filter(|hint| !self.replicas.contains(hint));
            for node in self.replicas.iter().copied().chain(stranger).filter(|node| Some(*node) != leader) {
                if self.is_stuck {
                    links.check_path_like(now, net, node, self.leader.unwrap_or(node));
                }
                let is_asked = self.unanswered.iter().any(|&(other, _)| other == node);
                if !is_asked && (links.is_reachable(now, node) || links.may_redial(now, node)) {
                    self.unanswered.push((node, now));
                    links.send(now, net, (node, Channel::Control), probe, &Payload::EMPTY);
                } else if let Some(redial_at) = links.redial_at(node).filter(|_| Some(node) == self.leader) {
                    // The next round might otherwise find it cut off for long, although it had never been called again.
                    self.next_round = self.next_round.min(redial_at);
                }
            }
        }
        Some(self.next_round)
    }
}
