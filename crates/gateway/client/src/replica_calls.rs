//! Requests for particular replicas, whether or not they lead, from a tool that does not own the volume.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parvol_io::{Conn, NetEvent};
use parvol_types::control::Layout;
use parvol_types::request::RequestError;
use parvol_types::timing::{BEAT, POLL, STUCK};
use parvol_types::{NodeId, Time};
use parvol_wire::{Payload, Request, Response, Transport};

use crate::links::{Channel, Links};

/// The response and its payload, or `None` if the node was out of reach or gave none in time.
pub type CallResult = Option<(Response, Bytes)>;

#[derive(Debug)]
struct Call<T> {
    caller: T,
    node: NodeId,
    request: Request,
    sent_on: Option<Conn>,
    send_at: Time,
    give_up_at: Time,
}

/// Repeats each request while its connection is lost or its node is busy. `T` names the caller.
#[derive(Debug)]
pub struct ReplicaCalls<T> {
    links: Links,
    calls: BTreeMap<u64, Call<T>>,
    last_tag: u64,
    /// When each node that cannot be reached was first found so.
    missed_since: BTreeMap<NodeId, Time>,
    ended: VecDeque<(T, CallResult)>,
    step_at: Time,
}

impl<T> ReplicaCalls<T> {
    /// It can call the nodes that `layout` has addresses for.
    pub fn new(layout: &Layout) -> Self {
        let (calls, missed_since, ended) = Default::default();
        Self { links: Links::new(layout), calls, last_tag: 0, missed_since, ended, step_at: Time::default() }
    }

    /// The request leaves with the next step, under a tag of its own.
    pub fn submit(&mut self, caller: T, node: NodeId, request: Request, give_up_at: Time) {
        self.last_tag += 1;
        let request = Request { tag: self.last_tag, ..request };
        let call = Call { caller, node, request, sent_on: None, send_at: Time::default(), give_up_at };
        self.calls.insert(self.last_tag, call);
    }

    /// Takes all the network's news, and sends what is due.
    pub fn step(&mut self, now: Time, net: &mut impl Transport) {
        while let Some(event) = net.poll() {
            self.handle(now, net, event);
        }
        self.links.watch(now, net);
        self.step_at = now + BEAT;
        let mut failed = Vec::new();
        for (&tag, call) in &mut self.calls {
            let is_reachable = self.links.is_reachable(now, call.node);
            let is_lost = !is_reachable && now - *self.missed_since.entry(call.node).or_insert(now) >= STUCK;
            if is_lost || now >= call.give_up_at {
                failed.push(tag);
            } else if call.sent_on.is_some_and(|conn| self.links.node_of(conn).is_some()) {
                self.links.await_answer(now, call.node);
            } else if now < call.send_at {
                self.step_at = self.step_at.min(call.send_at);
            } else if is_reachable || self.links.may_redial(now, call.node) {
                let to = (call.node, Channel::Bulk);
                call.sent_on = Some(self.links.send(now, net, to, &call.request, &Payload::EMPTY));
            }
        }
        failed.into_iter().for_each(|tag| self.end(tag, None));
        net.flush();
    }

    /// The next call that has ended.
    pub fn poll(&mut self) -> Option<(T, CallResult)> {
        self.ended.pop_front()
    }

    /// When it next needs a step, if there is no news before then.
    pub fn deadline(&self) -> Option<Time> {
        (!self.calls.is_empty()).then_some(self.step_at)
    }

    fn handle(&mut self, now: Time, net: &mut impl Transport, event: NetEvent) {
        match event {
            NetEvent::Received(conn) => {
                while let Some((node, frame)) = self.links.receive(now, net, conn) {
                    self.missed_since.remove(&node);
                    let tag = frame.header.tag;
                    let Some(call) = self.calls.get_mut(&tag).filter(|call| call.node == node) else {
                        continue;
                    };
                    if frame.header.answer == Err(RequestError::Busy) {
                        (call.sent_on, call.send_at) = (None, now + POLL);
                    } else {
                        self.end(tag, Some((frame.header, frame.payload.into_bytes())));
                    }
                }
            }
            NetEvent::Closed(conn) => {
                if let Some(node) = self.links.node_of(conn) {
                    self.links.hang_up(now, net, node);
                }
            }
            NetEvent::Accepted(_) | NetEvent::Drained(_) => {}
        }
    }

    fn end(&mut self, tag: u64, result: CallResult) {
        self.ended.extend(self.calls.remove(&tag).map(|call| (call.caller, result)));
    }
}
