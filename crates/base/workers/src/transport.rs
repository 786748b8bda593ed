//! Which of a loop's connections are offloaded, and what their workers report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parvol_io::{Conn, Digester, Net, NetEvent, Reactor, Sockets, now, release_idle_buffers};
use parvol_tls::{Credential, Grant, TlsTransport};
use parvol_types::Time;
use parvol_types::limits::PAGE_CHANNEL_BYTES;

use crate::offloaded::Offloaded;
use crate::pool::Pool;
use crate::worker::{Command, Report, Settings};
use crate::{Policy, ThreadedNet};

/// One period may be all a burst, which a loop that is not overloaded works off by itself.
const OVERLOAD_PERIODS: usize = 4;

/// The TLS state and the workers of one event loop. It is used like a [`TlsTransport`].
pub struct ThreadedTransport {
    pub(crate) tls: TlsTransport,
    pub(crate) pool: Pool,
    pub(crate) offloaded: BTreeMap<Conn, Offloaded>,
    pub(crate) events: VecDeque<NetEvent>,
    /// The connections that have carried a long message on this thread since the last review.
    with_long_messages: BTreeSet<Conn>,
    digester: Option<Digester>,
    policy: Policy,
    reviewed_at: Time,
    /// How long the loop was busy in each of the last periods, and how long that was.
    periods: [(Duration, Duration); OVERLOAD_PERIODS],
    /// From when the loop is [overloaded](Policy::overloaded_percent) until it takes its light connections back.
    has_been_overloaded: bool,
    /// When the loop last considered taking its light connections back, and how long it has been busy since.
    light_reviewed_at: Time,
    busy: Duration,
}

impl ThreadedTransport {
    /// It starts no thread yet.
    pub fn new(tls: TlsTransport, policy: Policy) -> Self {
        let (pool, offloaded, events, with_long_messages, digester, busy) = Default::default();
        let (reviewed_at, light_reviewed_at) = (now(), now());
        Self {
            tls,
            pool,
            offloaded,
            events,
            with_long_messages,
            digester,
            policy,
            reviewed_at,
            periods: [(Duration::ZERO, policy.period); OVERLOAD_PERIODS],
            has_been_overloaded: false,
            light_reviewed_at,
            busy,
        }
    }

    /// Has the workers compute a [digest](Net::take_digest) of each message that they receive.
    pub fn with_digester(mut self, digester: Digester) -> Self {
        self.digester = Some(digester);
        self
    }

    /// The network to use in place of `sockets`, which must be the same each time.
    pub fn over<'a>(&'a mut self, sockets: &'a mut Sockets) -> ThreadedNet<'a> {
        ThreadedNet { transport: self, sockets }
    }

    /// How many workers it has now.
    pub fn threads(&self) -> usize {
        self.pool.threads()
    }

    /// Whether the loop should give other work to threads too. That is so while it is overloaded, if there are cores for
    /// all its workers of pages.
    pub fn needs_more_threads(&self) -> bool {
        self.has_been_overloaded && self.policy.process_threads >= self.policy.page_threads
    }

    /// See [`TlsTransport::renew`].
    pub fn renew(&mut self, sockets: &mut Sockets, credential: Credential, grant: Grant) {
        self.recall_all(sockets);
        self.tls.renew(credential, grant);
    }

    /// Takes every connection back. It blocks for a turn of each worker.
    pub fn recall_all(&mut self, sockets: &mut Sockets) {
        for conn in Vec::from_iter(self.offloaded.keys().copied()) {
            self.recall(sockets, conn);
        }
    }

    /// See [`TlsTransport::refresh`].
    pub fn refresh(&mut self, sockets: &mut Sockets) {
        if self.tls.is_outdated() {
            self.recall_all(sockets);
            self.tls.refresh();
        }
    }

    /// In place of [`Reactor::wait`]. It also [refreshes](Self::refresh) the credential.
    pub fn wait(&mut self, reactor: &mut Reactor, deadline: Option<Time>) {
        self.refresh(reactor.net());
        let now = now();
        if now >= self.reviewed_at + self.policy.period {
            self.offload_streaming_connections(now, reactor);
            self.recall_light_connections(now);
            // While the loop keeps up, a write gains nothing from two more hops between threads.
            reactor.set_disk_workers(self.policy.disk_threads, !self.offloaded.is_empty());
            release_idle_buffers(now);
        }
        self.offloaded.values_mut().for_each(|it| it.flush(&self.pool));
        let has_work = !self.events.is_empty() || self.offloaded.values().any(Offloaded::was_held_back);
        self.tls.wait(reactor, if has_work { Some(now) } else { deadline });
        for (&conn, it) in &mut self.offloaded {
            // With the copying done elsewhere, twice as much takes the loop as long.
            if it.begin_turn(2 * reactor.turn_bytes()) {
                self.events.push_back(NetEvent::Received(conn));
            }
        }
        while let Some((conn, report)) = self.pool.poll() {
            self.take_report(reactor.net(), conn, report);
        }
    }

    /// Blocks until a connection is back or has closed. Returns whether it was offloaded.
    pub(crate) fn recall(&mut self, sockets: &mut Sockets, conn: Conn) -> bool {
        let Some(it) = self.offloaded.get_mut(&conn) else { return false };
        it.recall(&self.pool);
        while let Some(it) = self.offloaded.get(&conn).filter(|it| !it.is_closed()) {
            let (about, report) = self.pool.await_report(it.worker);
            self.take_report(sockets, about, report);
        }
        true
    }

    pub(crate) fn note_message(&mut self, conn: Conn, bytes: usize) {
        if bytes as u64 > PAGE_CHANNEL_BYTES {
            self.with_long_messages.insert(conn);
        }
    }

    pub(crate) fn forget(&mut self, conn: Conn) -> Option<Offloaded> {
        self.offloaded.remove(&conn).inspect(|it| self.pool.release(it.worker))
    }

    fn offload_streaming_connections(&mut self, now: Time, reactor: &mut Reactor) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let busy = elapsed.saturating_sub(reactor.take_idle_time());
        self.busy += busy;
        self.periods.rotate_right(1);
        self.periods[0] = (busy, elapsed);
        let is_busy = |periods: &[(Duration, Duration)], percent: u32| {
            periods.iter().map(|it| it.0 * 100).sum::<Duration>()
                >= periods.iter().map(|it| it.1 * percent).sum::<Duration>()
        };
        let is_half_busy = is_busy(&self.periods[..1], self.policy.busy_percent);
        let is_overloaded = is_busy(&self.periods, self.policy.overloaded_percent);
        self.has_been_overloaded |= is_overloaded;
        let heavy_bytes = self.policy.streamed_bytes_in(elapsed);
        let streaming =
            reactor.net().take_streaming(if is_overloaded { heavy_bytes.min(1) } else { heavy_bytes });
        let with_long_messages = std::mem::take(&mut self.with_long_messages);
        for (conn, framing, bytes) in streaming {
            if self.tls.is_distrusted(conn) {
                continue;
            }
            let has_long_messages = with_long_messages.contains(&conn);
            let is_light = bytes < heavy_bytes;
            let is_saturated = is_overloaded || is_half_busy && self.tls.is_encrypted(conn);
            let as_heavy = || self.policy.least_bytes(bytes, elapsed, has_long_messages, is_saturated);
            let Some(least_bytes) = is_light.then_some(self.policy.light_bytes).or_else(as_heavy) else {
                continue;
            };
            let most_threads = self.policy.most_threads(has_long_messages);
            let Some(worker) = self.pool.assign(&self.policy, most_threads, reactor.waker()) else { return };
            self.offloaded
                .insert(conn, Offloaded::new(&self.tls.over(reactor.net()), conn, worker, is_light));
            let detached = self.tls.detach(reactor.net(), conn).expect("it was just seen to be open");
            let settings = Settings { framing, digester: self.digester.clone(), least_bytes };
            self.pool.send(worker, Command::Attach(conn, detached.into(), settings));
        }
    }

    fn recall_light_connections(&mut self, now: Time) {
        let elapsed = now - self.light_reviewed_at;
        if elapsed < self.policy.linger {
            return;
        }
        self.light_reviewed_at = now;
        if std::mem::take(&mut self.busy) * 300 < elapsed * self.policy.overloaded_percent {
            self.has_been_overloaded = false;
            self.offloaded.values_mut().filter(|it| it.is_light).for_each(|it| it.recall(&self.pool));
        }
    }

    fn take_report(&mut self, sockets: &mut Sockets, conn: Conn, report: Report) {
        // Its owner may have closed it.
        let Some(it) = self.offloaded.get_mut(&conn) else { return };
        match report {
            Report::Messages(batch) => {
                it.on_messages(batch);
                self.announce(NetEvent::Received(conn));
            }
            Report::Partial => self.announce(NetEvent::Received(conn)),
            Report::Progress(queued_bytes, status) => {
                if it.on_progress(queued_bytes, status) {
                    self.announce(NetEvent::Drained(conn));
                }
            }
            Report::WantsReturn => it.recall(&self.pool),
            Report::Returned(detached) => {
                self.tls.attach(sockets, conn, *detached);
                if self.forget(conn).is_some_and(|it| it.restore(&mut self.tls.over(sockets))) {
                    self.announce(NetEvent::Received(conn));
                }
                self.tls.over(sockets).flush();
            }
            Report::Closed => {
                if it.on_closed() {
                    self.announce(NetEvent::Received(conn));
                }
                self.announce(NetEvent::Closed(conn));
            }
        }
    }

    fn announce(&mut self, event: NetEvent) {
        if !self.events.contains(&event) {
            self.events.push_back(event);
        }
    }
}
