//! Which commands an owner pledges a slot for, to save the witnesses' round trip (C8).
//!
//! A pledge fixes the order of a chunk's commands. That costs nothing while they share one connection. But a log's append
//! must be free to overtake pages. So in a chunk that has both, only appends are pledged, whenever no page is on its way.

use std::time::Duration;

use parvol_types::Time;

use super::call::Call;
use crate::links::Channel;
use crate::vouching::Vouching;

/// A chunk's writes are of one kind once they have kept to one connection for this long.
const MIXED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Pledging {
    last_channel: Option<Channel>,
    mixed_until: Time,
}

impl Pledging {
    /// Takes each of the chunk's calls in order, before it is first sent.
    pub fn see_to(&mut self, now: Time, call: &mut Call, vouching: &mut Vouching) {
        let Some(command) = call.command() else { return };
        if self.last_channel.replace(call.channel).is_some_and(|last| last != call.channel) {
            self.mixed_until = now + MIXED_FOR;
        }
        // The leader's own copy of a long write would wait until a follower has received all of it.
        let is_wanted =
            call.channel == Channel::Urgent || call.channel == Channel::Pages && now >= self.mixed_until;
        call.pledge = vouching.pledge(call.chunk(), is_wanted.then_some(command));
    }
}
