//! A front end with a descriptor of its own, as FUSE has. The pipe and the reactor are real, and the nodes are scripted.

#[path = "../../client/tests/script/mod.rs"]
mod script;

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::time::Duration;

use parvol_client::{Completion, Options, Reply, Request, Volume};
use parvol_gateway::{DataPath, FrontEnd};
use parvol_io::virt::VirtNet;
use parvol_io::{Net, Polling, Reactor, Watched, now};
use parvol_types::limits::GATEWAY_WRITES;
use parvol_types::ownership::OwnerReply;
use parvol_types::{Epoch, Time};

use crate::script::Script;

/// Fills the next sector with each byte that comes down a pipe.
#[derive(Default)]
struct PipeFrontEnd {
    unopened: Option<PipeReader>,
    pipe: Option<Watched<PipeReader>>,
    submitted: usize,
    completed: usize,
}

impl FrontEnd for PipeFrontEnd {
    fn open(&mut self, reactor: &mut Reactor) -> io::Result<String> {
        let pipe = self.unopened.take().unwrap();
        rustix::io::ioctl_fionbio(&pipe, true)?;
        self.pipe = Some(reactor.watch(pipe)?);
        Ok("pipe:".into())
    }

    fn advance(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) {
        self.resume(now, net, volume);
    }

    fn complete(&mut self, _: &mut impl Net, completion: Completion) {
        assert_eq!(completion.result, Ok(Reply::Done));
        self.completed += 1;
    }

    fn resume(&mut self, now: Time, _: &mut impl Net, volume: &mut Volume) -> bool {
        let (before, mut fill) = (self.submitted, [0]);
        while let Some(pipe) = self.pipe.as_mut().filter(|_| volume.has_room(512))
            && pipe.try_read(|mut pipe| pipe.read(&mut fill)).unwrap() == Some(1)
        {
            let offset = 512 * self.submitted as u64;
            volume.submit(now, Request::Write { offset, data: vec![fill[0]; 512].into() }).unwrap();
            self.submitted += 1;
        }
        self.submitted > before
    }

    fn clients(&self) -> usize {
        self.pipe.iter().count()
    }

    fn shut_down(&mut self) {
        self.pipe = None;
    }

    fn has_unsent_replies(&self, _: &impl Net) -> bool {
        false
    }
}

struct Rig {
    script: Script,
    net: VirtNet,
    reactor: Reactor,
    data_path: DataPath<PipeFrontEnd>,
    client: PipeWriter,
}

impl Rig {
    fn new() -> Self {
        let (script, mut reactor) = (Script::new(1, 1), Reactor::new().unwrap());
        reactor.set_polling(Polling::Never);
        let (pipe, client) = io::pipe().unwrap();
        let mut front_end = PipeFrontEnd { unopened: Some(pipe), ..PipeFrontEnd::default() };
        front_end.open(&mut reactor).unwrap();
        let volume = Volume::attach(script.layout(1), Epoch::new(1), Options::default()).unwrap();
        let net = script.world.host([10, 0, 1, 1]).start();
        Self { script, net, reactor, data_path: DataPath { volume, front_end }, client }
    }

    fn step(&mut self) {
        let now = self.script.world.now();
        self.data_path.step(now, &mut self.net);
        while let Some(query) = self.data_path.volume.poll_manager_query(now) {
            self.data_path.volume.handle_manager_reply(now, Some(OwnerReply::confirming(&query)));
            self.data_path.step(now, &mut self.net);
        }
    }

    fn run_until_idle(&mut self) {
        let end = self.script.world.now() + Duration::from_secs(60);
        self.step();
        while !self.data_path.is_idle(&self.net) {
            assert!(self.script.world.now() < end, "the requests never ended");
            self.script.world.wait(self.data_path.deadline());
            self.script.step();
            self.step();
        }
    }

    fn is_woken_within(&mut self, time: Duration) -> bool {
        let deadline = now() + time;
        self.reactor.wait(Some(deadline));
        now() < deadline
    }
}

#[test]
fn each_new_input_wakes_the_reactor_and_is_served() {
    let mut rig = Rig::new();
    rig.step();
    for count in 1..=3 {
        rig.client.write_all(&[7]).unwrap();
        assert!(rig.is_woken_within(Duration::from_secs(60)));
        rig.run_until_idle();
        assert_eq!(rig.data_path.front_end.completed, count);
    }
}

#[test]
fn input_that_waits_for_room_wakes_nothing_and_is_served_when_there_is_room() {
    let mut rig = Rig::new();
    rig.client.write_all(&[7; GATEWAY_WRITES + 10]).unwrap();
    assert!(rig.is_woken_within(Duration::from_secs(60)));
    rig.step();
    assert_eq!(rig.data_path.front_end.submitted, GATEWAY_WRITES);
    assert!(!rig.is_woken_within(Duration::from_millis(20)), "the loop would spin");
    rig.run_until_idle();
    assert_eq!(rig.data_path.front_end.completed, GATEWAY_WRITES + 10);
}

#[test]
fn a_watch_ends_although_a_copy_of_its_descriptor_is_still_open() {
    let mut rig = Rig::new();
    let _copy = rig.data_path.front_end.pipe.as_ref().unwrap().get_ref().try_clone().unwrap();
    rig.data_path.front_end.shut_down();
    let (successor, _silent_client) = io::pipe().unwrap();
    let _successor = rig.reactor.watch(successor).unwrap();
    rig.client.write_all(&[7]).unwrap();
    assert!(!rig.is_woken_within(Duration::from_millis(20)));
}
