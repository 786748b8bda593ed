//! A volume and its front end, over one network.

use parvol_client::Volume;
use parvol_io::Net;
use parvol_types::Time;

use crate::FrontEnd;

/// Moves requests from a front end to a volume, and completions back.
///
/// Call [`step`](Self::step) when the event loop wakes, and no later than the [`deadline`](Self::deadline).
#[derive(Debug)]
pub struct DataPath<F> {
    /// Only the front end may submit requests to it.
    pub volume: Volume,
    /// Where the requests come from.
    pub front_end: F,
}

impl<F: FrontEnd> DataPath<F> {
    /// Takes all the network's events, does all that is due, and flushes.
    pub fn step(&mut self, now: Time, net: &mut impl Net) {
        let Self { volume, front_end } = self;
        while let Some(event) = net.poll() {
            if !front_end.handle(now, net, volume, event) {
                volume.handle(now, net, event);
            }
        }
        front_end.advance(now, net, volume);
        loop {
            volume.advance(now, net);
            while let Some(completion) = volume.poll() {
                front_end.complete(net, completion);
            }
            net.flush();
            if !front_end.resume(now, net, volume) {
                break;
            }
        }
    }

    /// When it next needs a step, if nothing happens before then. `None` while it is idle.
    pub fn deadline(&self) -> Option<Time> {
        self.front_end.deadline().into_iter().chain(self.volume.deadline()).min()
    }

    /// Whether no request is in progress and every reply has left, so that exiting loses nothing.
    pub fn is_idle(&self, net: &impl Net) -> bool {
        self.volume.is_idle() && !self.front_end.has_unsent_replies(net)
    }
}
