//! Finds out whether anything has been written to a volume, before its front end opens.

use parvol_client::{Reply, Request, State, Volume};
use parvol_io::Net;
use parvol_types::{Range, Time};

#[derive(Debug, Default)]
pub(crate) struct BlankCheck {
    /// Everything before this offset reads as zeroes.
    blank_through: u64,
}

impl BlankCheck {
    /// Steps the volume in place of the data path, until it gives whether every byte is known to be zero.
    pub fn step(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) -> Option<bool> {
        volume.step(now, net);
        match volume.poll().map(|completion| completion.result) {
            Some(Ok(Reply::Extents { written, through })) if written.is_empty() => {
                self.blank_through = through
            }
            Some(_) => return Some(false),
            None => {}
        }
        if volume.state() != State::Ready || !volume.is_idle() {
            return None;
        }
        let rest = Range::new(self.blank_through, volume.layout().size_bytes - self.blank_through);
        if rest.len == 0 {
            return Some(true);
        }
        volume.submit(now, Request::Extents(rest)).expect("the volume is ready, and the range is within it");
        volume.advance(now, net);
        net.flush();
        None
    }
}
