//! An owner and the scripted nodes, stepped together.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Failure, Options, Reply, Request, RequestId, State, Volume};
use parvol_io::virt::{Host, VirtNet};
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::request::Op;
pub use parvol_types::version::Level;
use parvol_types::{Epoch, Range, Time};
use parvol_wire::{self as wire, RequestBody};

use crate::script::Script;

pub type Ending = Result<Reply, Failure>;
type Manager = Box<dyn FnMut(&OwnerQuery) -> Option<OwnerReply>>;
pub const DONE: Ending = Ok(Reply::Done);

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn write(offset: u64, len: u64, fill: u8) -> Request {
    Request::Write { offset, data: vec![fill; len as usize].into() }
}

pub fn read(offset: u64, len: u64) -> Request {
    Request::Read(Range::new(offset, len))
}

pub fn data(len: u64, fill: u8) -> Ending {
    Ok(Reply::Data(Bytes::from(vec![fill; len as usize])))
}

pub fn op_of(request: &wire::Request) -> Option<Op> {
    if let RequestBody::Command(command) = &request.ask { Some(command.op) } else { None }
}

pub struct Owner {
    pub volume: Volume,
    pub host: Host,
    pub ended: BTreeMap<RequestId, Ending>,
    /// Answers each query at once.
    pub manager: Manager,
    net: VirtNet,
}

pub struct Rig {
    pub script: Script,
    /// The latest owner, and the one before if it is still running.
    pub owner: Owner,
    pub old: Option<Owner>,
    epoch: Epoch,
}

impl Owner {
    fn new(script: &Script, chunks: usize, epoch: Epoch, options: Options) -> Self {
        let host = script.world.host([10, 0, 1, epoch.number as u8]);
        let volume = Volume::attach(script.layout(chunks), epoch, options).unwrap();
        let manager: Manager = Box::new(|query| Some(OwnerReply::confirming(query)));
        Self { volume, manager, net: host.start(), host, ended: BTreeMap::new() }
    }
}

impl Rig {
    /// An owner that is ready.
    pub fn new(seed: u64, chunks: usize, io_timeout: Option<Duration>) -> Self {
        Self::at_level(Level::NEWEST, seed, chunks, io_timeout)
    }

    pub fn at_level(level: Level, seed: u64, chunks: usize, io_timeout: Option<Duration>) -> Self {
        let mut script = Script::new(seed, chunks);
        script.level = level;
        Self::with_script(script, io_timeout)
    }

    pub fn with_script(script: Script, io_timeout: Option<Duration>) -> Self {
        let owner = Owner::new(&script, script.chunks.len(), Epoch::new(1), Options { io_timeout });
        let mut rig = Self { script, owner, old: None, epoch: Epoch::new(1) };
        rig.until_ready();
        rig
    }

    /// Starts the next owner, with a layout of so many chunks.
    pub fn take_over(&mut self, chunks: usize) {
        self.epoch = self.epoch.next();
        let owner = Owner::new(&self.script, chunks, self.epoch, Options::default());
        self.old = Some(std::mem::replace(&mut self.owner, owner));
    }

    pub fn now(&self) -> Time {
        self.script.world.now()
    }

    pub fn submit(&mut self, request: Request) -> RequestId {
        self.owner.volume.submit(self.script.world.now(), request).unwrap()
    }

    pub fn ending(&mut self, id: RequestId) -> Ending {
        self.until(|rig| rig.owner.ended.contains_key(&id));
        self.owner.ended[&id].clone()
    }

    pub fn ask(&mut self, request: Request) -> Ending {
        let id = self.submit(request);
        self.ending(id)
    }

    pub fn until_ready(&mut self) {
        self.until(|rig| rig.owner.volume.state() == State::Ready);
    }

    /// Runs until `done`, and says how long that took.
    pub fn until(&mut self, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now();
        assert!(self.run(start + Duration::from_secs(120), done), "it never happened");
        self.now() - start
    }

    pub fn pass(&mut self, time: Duration) {
        self.run(self.now() + time, |_| false);
    }

    /// How many of the requests that arrived are such.
    pub fn count(&self, such: impl Fn(&wire::Request) -> bool) -> usize {
        self.script.log.iter().filter(|arrival| such(&arrival.request)).count()
    }

    /// An owner is stepped only at its own deadline or an event, so a forgotten timer shows.
    fn run(&mut self, end: Time, done: impl Fn(&Self) -> bool) -> bool {
        loop {
            let (now, mut wake) = (self.now(), end);
            self.script.step();
            for owner in self.old.iter_mut().chain([&mut self.owner]) {
                owner.volume.step(now, &mut owner.net);
                while let Some(query) = owner.volume.poll_manager_query(now) {
                    owner.volume.handle_manager_reply(now, (owner.manager)(&query));
                    owner.volume.step(now, &mut owner.net);
                }
                while let Some(completion) = owner.volume.poll() {
                    assert!(owner.ended.insert(completion.id, completion.result).is_none(), "it ended twice");
                }
                let deadline = owner.volume.deadline();
                assert!(deadline.is_none_or(|deadline| deadline > now), "it would spin");
                wake = deadline.into_iter().chain(owner.volume.manager_deadline()).fold(wake, Time::min);
            }
            if done(self) || now >= end {
                return done(self);
            }
            self.script.world.wait(Some(wake));
        }
    }
}
