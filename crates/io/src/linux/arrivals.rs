//! When each connection's input began and ended between two calls of [`Net::arrivals`](crate::Net::arrivals).

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use parvol_types::Time;

use super::connection::Connection;
use super::input_signals::{InputSignals, Signal};
use crate::Conn;
use crate::net::{InputSpan, list_arrivals};

/// The longest sleep while input is signalled, so that idling does not look like a pause.
pub const LONGEST_SLEEP: Duration = Duration::from_millis(100);
/// Input that may have waited this long is counted before it is read.
const STALE_AFTER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ArrivalLog {
    signals: Option<InputSignals>,
    /// The connections whose input is signalled.
    pub watched: Vec<Conn>,
    /// The numbers of each socket's first and last signal.
    spans: BTreeMap<RawFd, (u64, u64)>,
    last_number: u64,
    has_overflowed: bool,
    /// All input before this time has been counted.
    pub counted_at: Time,
    /// See [`Net::arrival_window`](crate::Net::arrival_window).
    pub window: Duration,
    has_asked_for_count: bool,
}

impl ArrivalLog {
    /// Starts or stops the signals of a connection. Without them, the end of its input is unknown.
    pub fn watch(&mut self, it: &Connection, is_on: bool) {
        let Some(socket) = &it.socket else { return };
        // What came before the signals began stays in epoll's order.
        self.spans.insert(socket.as_raw_fd(), (0, 0));
        let signals = self.signals.take().map_or_else(InputSignals::new, Ok);
        if let Err(error) = signals.and_then(|signals| self.signals.insert(signals).set(socket, is_on)) {
            tracing::warn!("cannot follow the order of a connection's input: {error}");
        }
    }

    pub fn read_signals(&mut self) {
        let Some(signals) = self.signals.as_ref().filter(|_| !self.watched.is_empty()) else { return };
        signals.drain(|signal| match signal {
            Signal::Input(fd) => {
                self.last_number += 1;
                self.spans.entry(fd).or_insert((self.last_number, 0)).1 = self.last_number;
            }
            Signal::Overflow => self.has_overflowed = true,
        });
    }

    /// Whether the owner should count before a socket is read, which it is asked once. Reading a full socket
    /// lets in more, and all that it held would then seem to be as late as that.
    pub fn asks_for_count(&mut self) -> bool {
        super::now() - self.counted_at >= STALE_AFTER
            && !std::mem::replace(&mut self.has_asked_for_count, true)
    }

    /// Ends a count that began at `began`. Each connection comes with the number of epoll's first report of it.
    pub fn list(&mut self, began: Time, mut reports: Vec<(Option<u64>, &Connection)>) -> Vec<(Conn, u64)> {
        self.window = super::now() - std::mem::replace(&mut self.counted_at, began);
        self.has_asked_for_count = false;
        let spans = std::mem::take(&mut self.spans);
        reports.sort_by_key(|&(report, _)| report.unwrap_or(u64::MAX));
        // A second listing says that input ended late, which only a signal can show.
        if std::mem::take(&mut self.has_overflowed) || self.signals.is_none() {
            return reports.into_iter().map(|(_, it)| (Conn(it.id), it.arrived_bytes)).collect();
        }
        // A signal follows epoll's report, and may be left over from input that has been counted. So epoll
        // decides whose input began first, except that a report which may be early holds back no later one
        // that has a signal to place it.
        let (mut earliest, mut latest) = (0, 0);
        let span = |(report, it): (Option<u64>, &Connection)| {
            let signalled = it.socket.as_ref().and_then(|socket| spans.get(&socket.as_raw_fd())).copied();
            let unknown = (if report.is_some() { 0 } else { u64::MAX }, u64::MAX);
            let (first_signal, last) = signalled.unwrap_or(unknown);
            let first = if first_signal == 0 { latest } else { earliest.max(first_signal) };
            latest = latest.max(first);
            if !it.is_report_early {
                earliest = earliest.max(first_signal);
            }
            InputSpan { conn: Conn(it.id), bytes: it.arrived_bytes, first, last: last.max(first) }
        };
        list_arrivals(reports.into_iter().map(span))
    }
}
