//! Keeps a volume within its [`IoLimits`]. `journal/volume-limits.md` has the reasons.
//!
//! A request that waits here keeps its claims, so whatever overlaps it waits too (C3), and it counts against the
//! volume's room like any other.
//!
//! Every request is charged to the volume's token bucket, and bulk waits while that is empty. An urgent write waits
//! only while a second bucket is empty, which fills as fast and is charged for urgent writes alone. So no debt that
//! bulk has run up can delay it.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::control::IoLimits;
use parvol_types::{Time, TrafficClass};
use smallvec::SmallVec;

use crate::session::Sessions;
use crate::{Request, RequestId};

/// What a full bucket holds, as time at the limit.
const BURST: Duration = Duration::from_millis(100);
/// The share of the limit that urgent writes get if they ask for more than all of it while bulk waits.
const URGENT_PERCENT: u64 = 90;

/// Tokens for requests and for bytes. Any request passes unless it is empty, and may leave it in debt.
#[derive(Debug, Default)]
struct TokenBucket {
    /// When each kind of token will be full again.
    full_at: [Time; 2],
}

impl TokenBucket {
    fn ready_at(&self) -> Time {
        let full_at = self.full_at[0].max(self.full_at[1]);
        Time { nanos: full_at.nanos.saturating_sub(BURST.as_nanos() as u64) }
    }

    /// Charges one request, whose tokens come back at `percent` of the limits.
    fn charge(&mut self, now: Time, bytes: u64, limits: IoLimits, percent: u64) {
        let amounts = [(1, limits.iops), (bytes, limits.bandwidth)];
        for (full_at, (amount, per_second)) in self.full_at.iter_mut().zip(amounts) {
            if per_second > 0 {
                let nanos = (amount * 1_000_000_000).div_ceil(per_second) * 100 / percent;
                *full_at = now.max(*full_at) + Duration::from_nanos(nanos);
            }
        }
    }
}

#[derive(Debug)]
struct Waiting {
    bytes: u64,
    /// The chunks in which nothing else stands in its way.
    clear_in: SmallVec<[usize; 2]>,
}

#[derive(Debug, Default)]
struct Queue {
    bucket: TokenBucket,
    waiting: BTreeMap<RequestId, Waiting>,
}

impl Queue {
    fn deadline(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then(|| self.bucket.ready_at())
    }

    /// Lets the oldest request go if the bucket allows it, and gives the bytes to charge.
    fn release_one(&mut self, now: Time, sessions: &mut Sessions) -> Option<u64> {
        self.deadline().filter(|&due| due <= now)?;
        self.release(*self.waiting.keys().next()?, sessions)
    }

    fn release(&mut self, id: RequestId, sessions: &mut Sessions) -> Option<u64> {
        let Waiting { bytes, clear_in } = self.waiting.remove(&id)?;
        clear_in.into_iter().for_each(|chunk| sessions.recheck(chunk, id));
        Some(bytes)
    }
}

/// Without limits its queues stay empty.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    limits: IoLimits,
    urgent: Queue,
    /// All but urgent writes. Its bucket is the volume's.
    bulk: Queue,
    /// Whether urgent writes had to wait at the last release.
    has_urgent_backlog: bool,
    first_unlimited: RequestId,
}

impl Throttle {
    /// New limits start with full buckets, since a debt under a mistaken limit could take hours to repay.
    pub fn set_limits(&mut self, limits: IoLimits) {
        if std::mem::replace(&mut self.limits, limits) != limits {
            (self.urgent.bucket, self.bulk.bucket) = Default::default();
        }
    }

    /// No request from this one on was made under a limit.
    pub fn first_unlimited(&self) -> RequestId {
        self.first_unlimited
    }

    /// Queues a new request, if there is a limit.
    pub fn add(&mut self, id: RequestId, request: &Request, class: TrafficClass) {
        if self.limits == IoLimits::default() {
            return;
        }
        let (queue, bytes) = match request {
            Request::Write { .. } if class == TrafficClass::Urgent => (&mut self.urgent, request.range().len),
            Request::Write { .. } | Request::Read(_) => (&mut self.bulk, request.range().len),
            Request::Zero(_) | Request::Extents(_) | Request::Changes { .. } => (&mut self.bulk, 0),
        };
        queue.waiting.insert(id, Waiting { bytes, clear_in: SmallVec::new() });
        self.first_unlimited = RequestId(id.0 + 1);
    }

    /// Forgets a request that has ended. One that never left costs nothing.
    pub fn remove(&mut self, id: RequestId) {
        if id < self.first_unlimited {
            self.urgent.waiting.remove(&id);
            self.bulk.waiting.remove(&id);
        }
    }

    /// Whether a clear claim may go ahead. If not, `Sessions::next_clear` returns it again after its release.
    pub fn admit(&mut self, chunk: usize, id: RequestId) -> bool {
        if id >= self.first_unlimited {
            return true;
        }
        let Some(waiting) = self.urgent.waiting.get_mut(&id).or(self.bulk.waiting.get_mut(&id)) else {
            return true;
        };
        waiting.clear_in.push(chunk);
        false
    }

    /// Whether the request waits here, so that none of it has been sent.
    pub fn holds(&self, id: RequestId) -> bool {
        self.urgent.waiting.contains_key(&id) || self.bulk.waiting.contains_key(&id)
    }

    /// Lets a request go before its turn, if it waits here. The volume is charged for it.
    pub fn release_early(&mut self, now: Time, id: RequestId, sessions: &mut Sessions) {
        if let Some(bytes) = self.urgent.release(id, sessions).or_else(|| self.bulk.release(id, sessions)) {
            self.bulk.bucket.charge(now, bytes, self.limits, 100);
        }
    }

    /// Lets go all that the limits allow by now.
    pub fn release(&mut self, now: Time, sessions: &mut Sessions) {
        let is_contended = self.has_urgent_backlog && !self.bulk.waiting.is_empty();
        while let Some(bytes) = self.urgent.release_one(now, sessions) {
            self.urgent.bucket.charge(
                now,
                bytes,
                self.limits,
                if is_contended { URGENT_PERCENT } else { 100 },
            );
            self.bulk.bucket.charge(now, bytes, self.limits, 100);
        }
        self.has_urgent_backlog = !self.urgent.waiting.is_empty();
        while let Some(bytes) = self.bulk.release_one(now, sessions) {
            self.bulk.bucket.charge(now, bytes, self.limits, 100);
        }
    }

    /// When the next request can be released.
    pub fn deadline(&self) -> Option<Time> {
        self.urgent.deadline().into_iter().chain(self.bulk.deadline()).min()
    }
}
