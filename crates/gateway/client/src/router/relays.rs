//! Handing over through the nodes, for an owner that may reach no manager (C8).
//!
//! Three nodes get each handover, and say when a manager has taken it. While none does, every other node of the volume is
//! sent a [probe](Handover::probe). So a round finds any node that can relay, however many the volume has.

use std::collections::{BTreeMap, VecDeque};

use parvol_types::limits::REPLICAS;
use parvol_types::request::RequestError;
use parvol_types::timing::SILENCE;
use parvol_types::watermark::{Handover, RELAY_EVERY};
use parvol_types::{Epoch, NodeId, Time};
use parvol_wire::{Payload, Request, RequestBody, ResponseBody, Transport};

use super::Router;
use crate::links::Channel;

/// Marks the tag of a handover or a probe. The bits below the next two count the rounds.
pub(super) const RELAY_TAG: u64 = 1 << 61;
const PROBE_BIT: u64 = 1 << 60;
const LAST_BIT: u64 = 1 << 59;

#[derive(Debug, Default)]
pub(crate) struct Relays {
    rounds: u64,
    /// That of the present round.
    handover: Handover,
    /// A chunk that each node holds, by which it is addressed.
    chunks: BTreeMap<NodeId, usize>,
    /// The nodes that have been sent it.
    told: Vec<NodeId>,
    /// How many of those have yet to say that they have it.
    pub awaited: usize,
    /// The nodes that have reached a manager, the latest first.
    proven: VecDeque<NodeId>,
    /// When a manager last took a handover.
    delivered_at: Option<Time>,
    pub has_delivered_last: bool,
    /// What a node has heard from the manager.
    pub later_owner: Option<Epoch>,
}

impl Relays {
    fn tag(&self) -> u64 {
        RELAY_TAG | self.rounds | if self.handover.is_last { LAST_BIT } else { 0 }
    }

    /// Whether the last round got through.
    fn has_route(&self, now: Time) -> bool {
        self.delivered_at.is_some_and(|at| now - at < RELAY_EVERY + SILENCE)
    }
}

impl Router {
    pub fn reaches_majority(&self, now: Time, chunk: u32) -> bool {
        self.routes[chunk as usize].reachable(now, &self.links).len() > REPLICAS / 2
    }

    /// Begins a round.
    pub fn relay(&mut self, now: Time, net: &mut impl Transport, handover: Handover) {
        self.links.watch(now, net);
        let Self { relays, links, routes, .. } = self;
        // An owner that ends nearly always has a manager, so it probes only from its second try on.
        let must_probe = !relays.has_route(now) && (!handover.is_last || relays.handover.is_last);
        (relays.rounds, relays.handover) = (relays.rounds + 1, handover.bounded());
        (relays.told, relays.awaited) = (Vec::new(), 0);
        let replicas =
            routes.iter().enumerate().flat_map(|(at, it)| it.replicas().map(move |node| (node, at)));
        relays.chunks = BTreeMap::new();
        replicas.for_each(|(node, chunk)| _ = relays.chunks.entry(node).or_insert(chunk));
        let mut nodes = Vec::from_iter(relays.chunks.iter().map(|(&node, &chunk)| (node, chunk)));
        nodes.retain(|&(node, _)| links.is_reachable(now, node) || links.may_redial(now, node));
        nodes.sort_by_cached_key(|&(node, chunk)| {
            (!links.is_reachable(now, node), !relays.proven.contains(&node), chunk)
        });
        let probe = RequestBody::Handover(Box::new(relays.handover.probe()));
        for (nth, (node, chunk)) in nodes.into_iter().enumerate() {
            if nth < REPLICAS {
                self.send_handover(now, net, node);
            } else if must_probe {
                let request = Request::new(RELAY_TAG | PROBE_BIT, self.chunk_id(chunk), probe.clone());
                self.links.send(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
            }
        }
    }

    fn send_handover(&mut self, now: Time, net: &mut impl Transport, node: NodeId) {
        let Some(&chunk) = self.relays.chunks.get(&node) else { return };
        self.relays.told.push(node);
        self.relays.awaited += usize::from(self.links.is_reachable(now, node));
        let ask = RequestBody::Handover(Box::new(self.relays.handover.clone()));
        let request = Request::new(self.relays.tag(), self.chunk_id(chunk), ask);
        self.links.send(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
    }

    pub(super) fn relay_answered(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (node, tag): (NodeId, u64),
        answer: &Result<ResponseBody, RequestError>,
    ) {
        let relays = &mut self.relays;
        match *answer {
            Ok(ResponseBody::Outcome(_)) => {}
            Err(RequestError::Fenced { by, .. }) => relays.later_owner = Some(by),
            _ => return relays.awaited = relays.awaited.saturating_sub(usize::from(tag == relays.tag())),
        }
        relays.proven.retain(|&other| other != node);
        relays.proven.push_front(node);
        relays.proven.truncate(REPLICAS);
        if tag & PROBE_BIT == 0 {
            relays.delivered_at = Some(now);
            relays.has_delivered_last |= tag & LAST_BIT != 0;
        } else if !relays.has_route(now) && relays.told.len() < 2 * REPLICAS && !relays.told.contains(&node) {
            self.send_handover(now, net, node);
        }
    }
}
