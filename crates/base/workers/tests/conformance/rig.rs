//! Two event loops on one thread, and the connections between them.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use parvol_io::{Conn, NetEvent, Polling, Reactor, Remote, now};
use parvol_testbed::rng;
use parvol_tls::{Authority, Callers, Credential, Role, Terms, TlsTransport};
use parvol_types::{ClusterId, NodeId, TrafficClass, VolumeId};
use parvol_wire::{self as wire, Caller, Frame, Hello, Payload, Transport};
use parvol_workers::{Policy, ThreadedNet, ThreadedTransport};
use rand::{Rng, RngCore};
use tempfile::TempDir;

pub const CALLER: NodeId = NodeId(1);
pub const CALLEE: NodeId = NodeId(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Inline,
    /// Every connection that may be offloaded is.
    Threaded,
    /// The same, and they are taken back every few turns.
    Moving,
}

/// Runs a test in every mode, with and without TLS.
pub fn in_every_mode(test: impl Fn(&mut Rig)) {
    for mode in [Mode::Inline, Mode::Threaded, Mode::Moving] {
        for tls in [false, true] {
            eprintln!("{mode:?}, TLS: {tls}");
            test(&mut Rig::new(mode, tls, eager(if mode == Mode::Inline { 0 } else { usize::MAX })));
        }
    }
}

pub fn eager(process_threads: usize) -> Policy {
    let period = Duration::from_nanos(1);
    Policy {
        process_threads,
        loop_threads: 2,
        overloaded_percent: 0,
        streamed_bytes: 0,
        period,
        ..Policy::for_cores(1)
    }
}

pub fn random_payload(bytes: usize) -> Payload {
    let mut data = vec![0; bytes];
    rng().fill_bytes(&mut data);
    Payload::new(data.into()).with_class(TrafficClass::Bulk)
}

pub fn encode(header: u64, payload: &Payload) -> Vec<u8> {
    [&wire::encode_head(&header, payload)[..], payload.bytes()].concat()
}

pub fn hello() -> Hello {
    Hello::new(ClusterId::default(), Caller::Client { volume: VolumeId::default() })
}

pub struct End {
    pub reactor: Reactor,
    pub transport: ThreadedTransport,
    pub events: Vec<NetEvent>,
    /// The connections whose frames are taken, as an owner does: only when `Received` says so.
    pub reading: Vec<Conn>,
    pub frames: Vec<(Conn, Frame<u64>)>,
    pub errors: Vec<wire::FrameError>,
    /// How many frames had been taken when `Received` told of the end of a half-closed connection.
    pub finished_after: Option<usize>,
    pub credential: Option<Credential>,
    mode: Mode,
}

impl End {
    pub fn new(mode: Mode, credential: Option<Credential>, policy: Policy) -> Self {
        let mut reactor = Reactor::new().unwrap();
        reactor.set_polling(Polling::Never);
        let transport =
            ThreadedTransport::new(TlsTransport::new(credential.clone(), None, Callers::Cluster), policy)
                .with_digester(wire::payload_digester(|bytes| {
                    bytes.iter().take(3).map(|&byte| byte.into()).collect()
                }));
        let (events, reading, frames, errors) = Default::default();
        Self { reactor, transport, events, reading, frames, errors, finished_after: None, credential, mode }
    }

    pub fn net(&mut self) -> ThreadedNet<'_> {
        self.transport.over(self.reactor.net())
    }

    pub fn start_reading(&mut self, conn: Conn) {
        self.reading.push(conn);
        self.read(conn);
    }

    fn read(&mut self, conn: Conn) {
        while let Some(frame) = wire::receive(&mut self.net(), conn).transpose() {
            match frame {
                Ok(frame) => {
                    let mut pairs = frame.payload.digest().iter().zip(frame.payload.bytes());
                    assert!(
                        pairs.all(|(&hash, &byte)| hash == u64::from(byte)),
                        "it has another frame's digest"
                    );
                    self.frames.push((conn, frame));
                }
                Err(error) => {
                    self.errors.push(error);
                    self.net().close(conn);
                }
            }
        }
    }

    pub fn turn(&mut self) {
        if self.mode == Mode::Moving && rng().random_ratio(1, 4) {
            self.transport.recall_all(self.reactor.net());
        }
        self.transport.wait(&mut self.reactor, Some(now() + Duration::from_micros(100)));
        while let Some(event) = self.net().poll() {
            self.events.push(event);
            if let NetEvent::Received(conn) = event
                && self.reading.contains(&conn)
            {
                self.read(conn);
                if parvol_io::Net::remote(&self.net(), conn) == Remote::Finished {
                    self.finished_after.get_or_insert(self.frames.len());
                }
            }
        }
    }
}

pub struct Rig {
    pub caller: End,
    pub callee: End,
    pub tls: bool,
    address: SocketAddr,
}

impl Rig {
    pub fn new(mode: Mode, tls: bool, policy: Policy) -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let [caller, mut callee] = [CALLER, CALLEE].map(|id| {
            let (dir, expires) = (TempDir::new().unwrap(), SystemTime::now() + Duration::from_secs(3600));
            authority
                .issue(
                    &Terms { role: Role::Node([id].into()), name: None, hosts: Vec::new(), expires },
                    dir.path(),
                )
                .unwrap();
            End::new(mode, tls.then(|| Credential::load(dir.path()).unwrap()), policy)
        });
        let address = callee.reactor.net().listen_tcp("127.0.0.1:0".parse().unwrap()).unwrap();
        Self { caller, callee, tls, address }
    }

    /// The caller's and the callee's names for a new connection, on which nothing has been said.
    pub fn dial(&mut self) -> (Conn, Conn) {
        let dialled = self.caller.net().connect_node(CALLEE, self.address);
        self.callee.events.clear();
        let accepted =
            |rig: &Self| rig.callee.events.iter().find(|it| matches!(it, NetEvent::Accepted(_))).copied();
        self.until(|rig| accepted(rig).is_some());
        (dialled, accepted(self).unwrap().conn())
    }

    /// The same after its hello.
    pub fn connect(&mut self) -> (Conn, Conn) {
        let (dialled, accepted) = self.dial();
        wire::send(&mut self.caller.net(), dialled, &hello());
        self.until(|rig| rig.callee.net().receive_hello(accepted).unwrap().is_some());
        self.until(|rig| rig.caller.net().unsent_bytes(dialled) == 0);
        self.turns(2);
        for end in [&mut self.caller, &mut self.callee] {
            end.events.clear();
        }
        (dialled, accepted)
    }

    pub fn turns(&mut self, count: usize) {
        for _ in 0..count {
            self.caller.turn();
            self.callee.turn();
        }
    }

    #[track_caller]
    pub fn until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(start.elapsed() < Duration::from_secs(60), "it never happened");
            self.turns(1);
        }
    }
}
