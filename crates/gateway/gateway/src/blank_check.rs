//! Finds out whether a volume is blank, before its front end opens. One that holds nothing but an interrupted format is
//! made blank again, by one request that lands whole or not at all (C4).

use std::collections::VecDeque;

use parvol_client::{Reply, Request, State, Volume};
use parvol_io::Net;
use parvol_types::limits::MIB;
use parvol_types::{Range, Time};
use tracing::{info, warn};

use crate::format_mark::{BLOCK_BYTES, FormatMark};

#[derive(Debug, Default)]
pub(crate) struct BlankCheck {
    /// The extents before this offset are known.
    listed_through: u64,
    /// The written ones that are yet to be read.
    unread: VecDeque<Range>,
    /// Where the last read began and ended.
    read: Range,
    /// From the first block, less what has been read since.
    mark: Option<FormatMark>,
}

impl BlankCheck {
    /// Steps the volume in place of the data path, until it gives whether every byte is known to be zero.
    pub fn step(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) -> Option<bool> {
        volume.step(now, net);
        match volume.poll().map(|completion| completion.result) {
            Some(Ok(Reply::Extents { written, through })) => {
                (self.unread, self.listed_through) = (written.into(), through)
            }
            Some(Ok(Reply::Data(bytes))) if self.account_for(&bytes).is_none() => return Some(false),
            Some(Ok(Reply::Done)) => return Some(true),
            Some(Err(failure)) => {
                warn!("cannot tell whether the volume is blank: {failure}");
                return Some(false);
            }
            Some(Ok(Reply::Data(_))) | None => {}
        }
        if volume.state() != State::Ready || !volume.is_idle() {
            return None;
        }
        let rest = Range::new(self.listed_through, volume.layout().size_bytes - self.listed_through);
        let request = match (self.unread.pop_front(), &self.mark) {
            (Some(first), None) if first.offset > 0 || first.len < BLOCK_BYTES as u64 => return Some(false),
            (Some(extent), mark) => {
                let most = if mark.is_some() { MIB } else { BLOCK_BYTES as u64 };
                self.read = Range::new(extent.offset, extent.len.min(most));
                if extent.len > most {
                    self.unread.push_front(Range::new(self.read.end(), extent.len - most));
                }
                Request::Read(self.read)
            }
            (None, _) if rest.len > 0 => Request::Extents(rest),
            (None, None) => return Some(true),
            (None, Some(mark)) if !mark.is_balanced() => return Some(false),
            (None, Some(_)) => {
                info!("the volume holds only an interrupted format, which is being erased");
                Request::Zero(Range::new(0, self.read.end()))
            }
        };
        volume.submit(now, request).expect("the volume is ready, and the range is within it");
        volume.advance(now, net);
        net.flush();
        None
    }

    /// `None` if the bytes of the last read are not a format's.
    fn account_for(&mut self, bytes: &[u8]) -> Option<()> {
        match &mut self.mark {
            Some(mark) => mark.strike_off(self.read.offset, bytes),
            None => FormatMark::decode(bytes).map(|mark| self.mark = Some(mark)),
        }
    }
}
