//! A test of whether data can be exchanged with a node.
//!
//! Pings are small and use a connection that is already open, so they are answered by a node that is
//! behind a wrong MTU or has no file descriptors left. A check opens a new connection and has a large
//! payload echoed on it. The node's event loop does that at once, so a busy node passes.
//! A fault may spare that payload and lose longer ones, so a check can be [lengthened](PathCheck::lengthen).

use parvol_io::Conn;
use parvol_types::Time;
use parvol_types::limits::ECHO_BYTES;
use parvol_types::timing::{HANG_UP, IDLE_PING, MEMORY, SILENCE};

use crate::{Payload, Transport};

/// The checks of the path to one node.
#[derive(Debug, Default)]
pub struct PathCheck {
    attempt: Option<Attempt>,
    /// When the last check ended.
    ended: Option<Time>,
    has_failed: bool,
    checked_bytes: usize,
    /// The length of the next checks, until this time or until one of them passes. A slow link fails every long check,
    /// and must come to be judged by a short one again.
    long: Option<(usize, Time)>,
}

#[derive(Debug)]
struct Attempt {
    bytes: usize,
    conn: Option<Conn>,
    dial_at: Time,
    fails_at: Time,
}

impl PathCheck {
    /// Starts a check, unless one is running or one that was as long has just ended.
    pub fn request(&mut self, now: Time) {
        let bytes = self.next_bytes(now);
        if self.attempt.is_none() && (!self.is_recent(now) || self.checked_bytes < bytes) {
            self.attempt = Some(Attempt { bytes, conn: None, dial_at: now, fails_at: now + HANG_UP });
        }
    }

    /// Makes the next checks echo at least this much, which must fit in a payload.
    pub fn lengthen(&mut self, now: Time, bytes: usize) {
        if bytes > ECHO_BYTES {
            self.long = Some((bytes.max(self.next_bytes(now)), now + MEMORY));
        }
    }

    /// The length of the last check that has ended.
    pub fn checked_bytes(&self) -> usize {
        self.checked_bytes
    }

    /// Whether a check has just passed.
    pub fn has_passed(&self, now: Time) -> bool {
        !self.has_failed && self.is_recent(now)
    }

    /// Whether a lengthened check has just failed, as it also does on a path that is only slow.
    pub fn has_failed_lengthened(&self, now: Time) -> bool {
        self.has_failed && self.is_recent(now) && self.checked_bytes > ECHO_BYTES
    }

    /// Whether the last check failed, however long ago.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// The connection on which the echo is awaited.
    pub fn conn(&self) -> Option<Conn> {
        self.attempt.as_ref()?.conn
    }

    /// When to call [`Self::advance`].
    pub fn deadline(&self) -> Option<Time> {
        self.attempt
            .as_ref()
            .map(|it| if it.conn.is_some() { it.fails_at } else { it.dial_at.min(it.fails_at) })
    }

    /// Does what is due. `dial` must open a connection, and ask on it for an echo of the payload.
    pub fn advance<N: Transport + ?Sized>(
        &mut self,
        now: Time,
        net: &mut N,
        dial: impl FnOnce(&mut N, &Payload) -> Conn,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        if attempt.fails_at <= now {
            (self.ended, self.has_failed, self.checked_bytes) = (Some(now), true, attempt.bytes);
            self.cancel(net);
        } else if attempt.conn.is_none() && attempt.dial_at <= now {
            attempt.conn = Some(dial(net, &Payload::new(vec![0; attempt.bytes].into())));
        }
    }

    /// Takes a frame that has arrived on the check's connection.
    pub fn on_echo(&mut self, now: Time, net: &mut (impl Transport + ?Sized), echo: &Payload) {
        if self.attempt.as_ref().is_some_and(|attempt| attempt.bytes == echo.len()) {
            self.cancel(net);
            (self.ended, self.has_failed, self.checked_bytes) = (Some(now), false, echo.len());
            self.long.take_if(|&mut (bytes, _)| bytes <= echo.len());
        }
    }

    /// The check's connection was refused or has broken. One such loss does not fail the check.
    pub fn on_closed(&mut self, now: Time) {
        if let Some(attempt) = &mut self.attempt {
            (attempt.conn, attempt.dial_at) = (None, now + SILENCE);
        }
    }

    /// Ends a running check without a result.
    pub fn cancel(&mut self, net: &mut (impl Transport + ?Sized)) {
        if let Some(conn) = self.attempt.take().and_then(|attempt| attempt.conn) {
            net.close(conn);
        }
    }

    fn next_bytes(&self, now: Time) -> usize {
        self.long.filter(|&(_, until)| now < until).map_or(ECHO_BYTES, |(bytes, _)| bytes)
    }

    fn is_recent(&self, now: Time) -> bool {
        self.ended.is_some_and(|ended| now - ended < IDLE_PING)
    }
}
