//! Snapshots of a process's memory, without copying it.
//!
//! A node or a gateway is deterministic. So it is enough to record every call that is made to one, and every
//! result that its disk and its network give it. Replaying a prefix of that record builds the process as it
//! was then, with its random state, its timers and its half-read frames.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Deref;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};

use super::{VirtDisk, VirtNet};
use crate::{Completion, Conn, Disk, DiskOp, Net, NetEvent, Remote};

type Call<T> = Rc<dyn Fn(&mut T, &mut RecordedNet)>;

/// A process's state and its network. Only [`Self::call`] can change the state.
pub struct Recorded<T> {
    state: T,
    net: RecordedNet,
    calls: Vec<Call<T>>,
}

/// All that a process had been told at one moment.
pub struct Recording<T> {
    calls: Vec<Call<T>>,
    results: Vec<Rc<dyn Any>>,
}

impl<T> Recorded<T> {
    /// If `state` has a disk, that must be recorded in the same `inputs`.
    pub fn new(state: T, net: VirtNet, inputs: Inputs) -> Self {
        let net = RecordedNet { net, inputs, streams: BTreeMap::new() };
        Self { state, net, calls: Vec::new() }
    }

    /// Changes the state. `call` must depend on nothing but its arguments and what it owns.
    pub fn call<R>(&mut self, call: impl FnOnce(&mut T, &mut RecordedNet) -> R + Clone + 'static) -> R {
        if self.net.inputs.0.is_some() {
            let call = call.clone();
            self.calls.push(Rc::new(move |state, net| drop(call.clone()(state, net))));
        }
        call(&mut self.state, &mut self.net)
    }

    /// The network, for whatever is not the process's own doing.
    pub fn net(&mut self) -> &mut VirtNet {
        &mut self.net.net
    }

    /// Takes a snapshot. Panics unless the inputs are recorded.
    pub fn recording(&self) -> Recording<T> {
        let log = self.net.inputs.0.as_ref().expect("the plan allows snapshots of memory").borrow();
        Recording { calls: self.calls.clone(), results: log.results.clone() }
    }

    /// Ends the process, and closes its connections.
    pub fn into_inner(self) -> T {
        self.state
    }
}

impl<T> Deref for Recorded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.state
    }
}

impl<T> Recording<T> {
    /// `start` must build the state as it was first built. The replay touches neither disk nor network.
    pub fn replay(&self, net: VirtNet, start: impl FnOnce(&Inputs) -> T) -> Recorded<T> {
        let log = Rc::new(RefCell::new(Log { results: self.results.clone(), replayed: Some(0) }));
        let inputs = Inputs(Some(log.clone()));
        let mut process = Recorded::new(start(&inputs), net, inputs);
        self.calls.iter().for_each(|call| call(&mut process.state, &mut process.net));
        let replayed = log.borrow_mut().replayed.take();
        assert_eq!(replayed, Some(self.results.len()), "a process is not deterministic");
        Recorded { calls: self.calls.clone(), ..process }
    }
}

/// The results of one process's I/O, if they are recorded. Clones share them.
#[derive(Clone)]
pub struct Inputs(Option<Rc<RefCell<Log>>>);

#[derive(Default)]
struct Log {
    results: Vec<Rc<dyn Any>>,
    /// How many of them a replay has used, while there is one.
    replayed: Option<usize>,
}

impl Inputs {
    /// A record keeps every byte that the process reads, so keep one only if a snapshot may be taken.
    pub fn new(is_recorded: bool) -> Self {
        Self(is_recorded.then(Rc::default))
    }

    /// Makes a disk's results part of the record.
    pub fn disk(&self, disk: VirtDisk) -> impl Disk + 'static {
        RecordedDisk { disk, inputs: self.clone() }
    }

    /// Does some I/O and records its result, or gives the recorded result during a replay.
    fn input<R: Clone + 'static>(&self, io: impl FnOnce() -> R) -> R {
        let Some(log) = &self.0 else { return io() };
        let Log { results, replayed } = &mut *log.borrow_mut();
        let Some(replayed) = replayed else {
            let result = io();
            results.push(Rc::new(result.clone()));
            return result;
        };
        *replayed += 1;
        let result = results.get(*replayed - 1).and_then(|result| result.downcast_ref());
        R::clone(result.expect("a process is not deterministic"))
    }

    /// Does some I/O that has no result, except during a replay.
    fn output(&self, io: impl FnOnce()) {
        if !self.is_replaying() {
            io();
        }
    }

    fn is_replaying(&self) -> bool {
        self.0.as_ref().is_some_and(|log| log.borrow().replayed.is_some())
    }
}

struct RecordedDisk {
    disk: VirtDisk,
    inputs: Inputs,
}

impl Disk for RecordedDisk {
    fn sector_bytes(&self) -> u64 {
        self.disk.sector_bytes()
    }

    fn size_bytes(&self) -> u64 {
        self.inputs.input(|| self.disk.size_bytes())
    }

    fn available_bytes(&self) -> u64 {
        self.inputs.input(|| self.disk.available_bytes())
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        self.inputs.output(|| self.disk.submit(token, op));
    }

    fn offload(&mut self, token: u64, task: crate::Task) -> bool {
        // The task changes the process's memory, so a replay runs it too.
        task();
        self.inputs.output(|| _ = self.disk.offload(token, Box::new(|| {})));
        true
    }

    fn poll(&mut self) -> Option<Completion> {
        self.inputs.input(|| self.disk.poll())
    }

    fn wait(&mut self) -> Option<Completion> {
        self.inputs.input(|| self.disk.wait())
    }
}

/// The network as a recorded process sees it.
pub struct RecordedNet {
    net: VirtNet,
    inputs: Inputs,
    streams: BTreeMap<Conn, Stream>,
}

/// What a process has been shown of one connection's input.
#[derive(Default)]
struct Stream {
    shown_bytes: u64,
    /// Stands in for the network's inbox during a replay.
    inbox: BytesMut,
}

impl Net for RecordedNet {
    fn connect(&mut self, address: SocketAddr) -> Conn {
        self.inputs.input(|| self.net.connect(address))
    }

    fn send_copy(&mut self, conn: Conn, bytes: &[u8]) {
        self.inputs.output(|| self.net.send_copy(conn, bytes));
    }

    fn send(&mut self, conn: Conn, bytes: Bytes) {
        self.inputs.output(|| self.net.send(conn, bytes));
    }

    fn flush(&mut self) {
        self.inputs.output(|| self.net.flush());
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.inputs.input(|| self.net.unsent_bytes(conn))
    }

    /// Records each byte once, however often the process looks at it.
    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut> {
        if self.inputs.0.is_none() {
            return self.net.inbox(conn);
        }
        let stream = self.streams.entry(conn).or_default();
        let new = self.inputs.input(|| {
            let new_bytes = (self.net.received_bytes(conn)? - stream.shown_bytes) as usize;
            self.net.inbox(conn).map(|inbox| Bytes::copy_from_slice(&inbox[inbox.len() - new_bytes..]))
        })?;
        stream.shown_bytes += new.len() as u64;
        if !self.inputs.is_replaying() {
            return self.net.inbox(conn);
        }
        stream.inbox.extend_from_slice(&new);
        Some(&mut stream.inbox)
    }

    fn expect(&mut self, conn: Conn, bytes: usize) {
        self.inputs.output(|| self.net.expect(conn, bytes));
    }

    fn has_unread_input(&mut self, conn: Conn) -> bool {
        self.inputs.input(|| self.net.has_unread_input(conn))
    }

    fn remote(&self, conn: Conn) -> Remote {
        self.inputs.input(|| self.net.remote(conn))
    }

    fn allow_half_close(&mut self, conn: Conn) {
        self.inputs.output(|| self.net.allow_half_close(conn));
    }

    fn close(&mut self, conn: Conn) {
        self.inputs.output(|| self.net.close(conn));
    }

    fn poll(&mut self) -> Option<NetEvent> {
        self.inputs.input(|| self.net.poll())
    }
}
