//! A handshake waits until the gateway has heard of every resize that came before it.
//!
//! NBD tells a client the size only once. The wait is bounded, since clients must be served without a manager (C12).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::Time;

const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The reply to a query that is already on its way may be too old for it.
    Unasked,
    Asked,
    /// It waits for a layout of this size.
    Told(u64),
    Done,
}

#[derive(Debug, Default)]
pub(crate) struct SizeCheck {
    /// Each with the time at which it stops waiting.
    handshakes: BTreeMap<Conn, (Stage, Time)>,
    is_asking: bool,
}

impl SizeCheck {
    pub fn must_wait(&mut self, now: Time, conn: Conn, size_bytes: u64) -> bool {
        let (stage, until) = self.handshakes.entry(conn).or_insert((Stage::Unasked, now + TIMEOUT));
        if now >= *until || matches!(*stage, Stage::Told(bytes) if bytes <= size_bytes) {
            *stage = Stage::Done;
        }
        *stage != Stage::Done
    }

    pub fn poll_query(&mut self) -> bool {
        let is_due = !self.is_asking && self.advance(Stage::Unasked, Stage::Asked);
        self.is_asking |= is_due;
        is_due
    }

    pub fn handle_reply(&mut self, size_bytes: Option<u64>) {
        self.is_asking = false;
        self.advance(Stage::Asked, size_bytes.map_or(Stage::Done, Stage::Told));
    }

    /// Returns whether any was at `from`.
    fn advance(&mut self, from: Stage, to: Stage) -> bool {
        let mut any = false;
        for (stage, _) in self.handshakes.values_mut().filter(|it| it.0 == from) {
            (*stage, any) = (to, true);
        }
        any
    }

    pub fn retain(&mut self, is_in_handshake: impl Fn(&Conn) -> bool) {
        self.handshakes.retain(|conn, _| is_in_handshake(conn));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.handshakes.values().filter(|it| it.0 != Stage::Done).map(|it| it.1).min()
    }
}
