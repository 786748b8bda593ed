//! A worker's thread: it sends what its loop has queued, and passes on whole messages. It decides nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use bytes::BytesMut;
use parvol_io::{
    Conn, Digest, Digester, Framing, Net, NetEvent, Outbox, Polling, Reactor, Remote, Scan, Waker, now,
};
use parvol_tls::{Detached, TlsTransport};
use parvol_types::Time;
use parvol_types::limits::{BULK_TURN_BYTES, OFFLOAD_WINDOW_BYTES, WORKER_KEPT_RECEIVE_BYTES};

use crate::Policy;

/// How often the loop hears that a long message is still arriving.
const PARTIAL_EVERY: Duration = Duration::from_millis(1);

/// How much of the window a batch takes. Even a short one keeps a whole receive block alive.
pub fn window_bytes(batch_bytes: usize) -> usize {
    batch_bytes.max(OFFLOAD_WINDOW_BYTES / 64)
}

/// From a loop to its worker. Connections go by the loop's names. The owner of a connection bounds what it sends.
pub enum Command {
    Attach(Conn, Box<Detached>, Settings),
    Send(Conn, Outbox),
    /// This much of the window is free again.
    Taken(Conn, usize),
    /// Answered by `Returned`, unless `Closed` is on its way.
    Return(Conn),
    Close(Conn),
    Stop,
}

pub struct Settings {
    pub framing: Framing,
    pub digester: Option<Digester>,
    /// The connection goes back if it streams less in one [`Policy::linger`].
    pub least_bytes: usize,
}

/// Whole messages, each of which has passed the framing.
#[derive(Default)]
pub struct Batch {
    pub bytes: BytesMut,
    /// In order, each with the offset at which its message ends.
    pub digests: VecDeque<(usize, Digest)>,
}

/// From a worker to its loop.
pub enum Report {
    Messages(Batch),
    /// A part of a message has arrived.
    Partial,
    /// The worker has queued this many more bytes, and this is the state after that.
    Progress(usize, Status),
    WantsReturn,
    Returned(Box<Detached>),
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Status {
    pub unsent_bytes: usize,
    pub remote: Remote,
}

struct Connection {
    /// The loop's name for it.
    name: Conn,
    settings: Settings,
    attached_at: Time,
    reported_input_at: Time,
    /// Passed on, and not yet taken.
    untaken_bytes: usize,
    /// Queued since the last `Progress`.
    queued_bytes: usize,
    reported: Option<Status>,
}

struct Reports {
    sender: Sender<(Conn, Report)>,
    owner: Waker,
}

impl Reports {
    fn send(&self, name: Conn, report: Report) {
        // If the loop has gone, `Stop` is on its way.
        self.sender.send((name, report)).ok();
        self.owner.wake();
    }
}

pub struct Worker {
    reactor: Reactor,
    tls: TlsTransport,
    policy: Policy,
    reports: Reports,
    /// By this thread's names.
    connections: BTreeMap<Conn, Connection>,
    /// This thread's name for each of the loop's.
    local_names: BTreeMap<Conn, Conn>,
    reviewed_at: Time,
}

impl Worker {
    pub fn new(mut reactor: Reactor, policy: Policy, sender: Sender<(Conn, Report)>, owner: Waker) -> Self {
        reactor.set_long_turns(true);
        let mut tls = TlsTransport::default();
        for blocks in [reactor.net().blocks(), tls.blocks()] {
            blocks.kept_bytes = WORKER_KEPT_RECEIVE_BYTES;
        }
        let (connections, local_names) = Default::default();
        Self {
            reactor,
            tls,
            policy,
            reports: Reports { sender, owner },
            connections,
            local_names,
            reviewed_at: now(),
        }
    }

    pub fn run(mut self, commands: &Receiver<Command>) {
        loop {
            let now = now();
            // Events come first, so that every connection that a command finds is open.
            while let Some(event) = self.net().poll() {
                self.handle(now, event);
            }
            if commands.try_iter().try_for_each(|command| self.execute(now, command)).is_break() {
                return;
            }
            self.net().flush();
            self.report_progress();
            if now >= self.reviewed_at + self.policy.linger {
                self.give_up_quiet_connections(now);
            }
            // Few connections mean few groups, whose every hop would wait for a wake-up. With many, polling would
            // double a node's processor time for each write and gain little.
            self.reactor.set_polling(if self.policy.may_poll && self.connections.len() == 1 {
                Polling::Adaptive
            } else {
                Polling::Never
            });
            self.tls.wait(&mut self.reactor, Some(self.reviewed_at + self.policy.linger));
        }
    }

    fn net(&mut self) -> parvol_tls::TlsNet<'_, parvol_io::Sockets> {
        self.tls.over(self.reactor.net())
    }

    fn handle(&mut self, now: Time, event: NetEvent) {
        match event {
            NetEvent::Received(conn) => {
                self.pass_on_messages(now, conn);
                let it = self.connections.get_mut(&conn).expect("a closed connection has no events");
                if now >= it.reported_input_at + PARTIAL_EVERY {
                    it.reported_input_at = now;
                    self.reports.send(it.name, Report::Partial);
                }
            }
            NetEvent::Closed(conn) => {
                let name = self.connections[&conn].name;
                self.forget(name);
                self.reports.send(name, Report::Closed);
            }
            NetEvent::Accepted(_) | NetEvent::Drained(_) => {}
        }
    }

    fn execute(&mut self, now: Time, command: Command) -> ControlFlow<()> {
        match command {
            Command::Attach(name, detached, settings) => self.attach(now, name, *detached, settings),
            Command::Send(name, outbox) => {
                if let Some((conn, it)) = self.find(name) {
                    it.queued_bytes += outbox.len();
                    outbox.queue_on(&mut self.net(), conn);
                }
            }
            Command::Taken(name, bytes) => {
                if let Some((conn, it)) = self.find(name) {
                    it.untaken_bytes -= bytes;
                    let is_full = it.is_window_full();
                    self.reactor.net().set_paused(conn, is_full);
                }
            }
            Command::Return(name) => {
                if let Some(conn) = self.forget(name) {
                    let detached = self.tls.detach(self.reactor.net(), conn);
                    self.net().close(conn);
                    self.reports
                        .send(name, detached.map_or(Report::Closed, |it| Report::Returned(it.into())));
                }
            }
            Command::Close(name) => {
                if let Some(conn) = self.forget(name) {
                    self.net().close(conn);
                }
            }
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn attach(&mut self, now: Time, name: Conn, detached: Detached, settings: Settings) {
        let conn = self.reactor.net().reserve();
        self.tls.attach(self.reactor.net(), conn, detached);
        let (reported_input_at, untaken_bytes, queued_bytes, reported) = Default::default();
        self.local_names.insert(name, conn);
        self.connections.insert(
            conn,
            Connection {
                name,
                settings,
                attached_at: now,
                reported_input_at,
                untaken_bytes,
                queued_bytes,
                reported,
            },
        );
        self.pass_on_messages(now, conn);
    }

    fn find(&mut self, name: Conn) -> Option<(Conn, &mut Connection)> {
        let &conn = self.local_names.get(&name)?;
        Some((conn, self.connections.get_mut(&conn)?))
    }

    fn forget(&mut self, name: Conn) -> Option<Conn> {
        self.local_names.remove(&name).inspect(|conn| _ = self.connections.remove(conn))
    }

    /// Leaves no whole message in the inbox, where a close would take it away.
    fn pass_on_messages(&mut self, now: Time, conn: Conn) {
        let it = self.connections.get_mut(&conn).expect("it is attached");
        let mut net = self.tls.over(self.reactor.net());
        let inbox = net.inbox(conn).expect("it is open");
        let (mut whole_bytes, mut digests) = (0, VecDeque::new());
        let next = loop {
            let next = (it.settings.framing)(&inbox[whole_bytes..]);
            let next_bytes = if let Some(Scan::Whole(bytes)) = next { bytes } else { 0 };
            if let Some(digester) = it.settings.digester.as_ref().filter(|_| next_bytes > 0) {
                let digest = digester(&inbox[whole_bytes..][..next_bytes]);
                digests.extend((!digest.is_empty()).then_some((whole_bytes + next_bytes, digest)));
            }
            whole_bytes += next_bytes;
            // The loop takes a batch in one turn, so a long one would keep urgent writes waiting.
            if whole_bytes >= BULK_TURN_BYTES || next_bytes == 0 && whole_bytes > 0 {
                it.untaken_bytes += window_bytes(whole_bytes);
                it.reported_input_at = now;
                let bytes = inbox.split_to(std::mem::take(&mut whole_bytes));
                self.reports
                    .send(it.name, Report::Messages(Batch { bytes, digests: std::mem::take(&mut digests) }));
            }
            if next_bytes == 0 {
                break next;
            }
        };
        match next {
            Some(Scan::Needs(bytes)) if net.remote(conn) != Remote::Finished => net.expect(conn, bytes),
            _ => self.reports.send(it.name, Report::WantsReturn),
        }
        self.reactor.net().set_paused(conn, it.is_window_full());
    }

    fn report_progress(&mut self) {
        let net = self.tls.over(self.reactor.net());
        for (&conn, it) in &mut self.connections {
            let status = Status { unsent_bytes: net.unsent_bytes(conn), remote: net.remote(conn) };
            if it.reported.replace(status) != Some(status) || it.queued_bytes > 0 {
                self.reports.send(it.name, Report::Progress(std::mem::take(&mut it.queued_bytes), status));
            }
        }
    }

    fn give_up_quiet_connections(&mut self, now: Time) {
        let since = std::mem::replace(&mut self.reviewed_at, now);
        let streaming = self.reactor.net().take_streaming(0);
        for (conn, it) in &self.connections {
            let is_busy =
                streaming.iter().any(|&(of, _, bytes)| of == *conn && bytes >= it.settings.least_bytes);
            if it.attached_at <= since && !is_busy {
                self.reports.send(it.name, Report::WantsReturn);
            }
        }
    }
}

impl Connection {
    fn is_window_full(&self) -> bool {
        self.untaken_bytes >= OFFLOAD_WINDOW_BYTES
    }
}
