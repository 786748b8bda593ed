//! A mount's gateway between a real socket and scripted nodes.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use parvol_client::{Options, State, Volume};
use parvol_gateway::kernel::{Connection, Server, Session};
use parvol_gateway::{DataPath, FrontEnd};
use parvol_io::Reactor;
use parvol_io::virt::VirtNet;
use parvol_nbd::kernel::socket_pair;
use parvol_types::ownership::OwnerReply;
use parvol_types::{Epoch, Time};
use parvol_wire::RequestBody;

use crate::script::Script;

pub struct Rig<S: Session> {
    pub script: Script,
    pub gateway: DataPath<Server<S>>,
    pub connection: Connection,
    pub driver: UnixStream,
    net: VirtNet,
    reactor: Reactor,
}

impl<S: Session> Rig<S> {
    /// A gateway that has taken these requests, none of which the nodes serve yet.
    pub fn holding(seed: u64, requests: &[Vec<u8>]) -> Self {
        let script = Script::new(seed, 1);
        let volume = Volume::attach(script.layout(1), Epoch::new(1), Options::default()).unwrap();
        let (connection, driver) = socket_pair().unwrap();
        let gateway =
            DataPath { volume, front_end: Server::new(connection.try_clone().unwrap(), None).unwrap() };
        let net = script.world.host([10, 0, 1, 1]).start();
        let mut rig = Self {
            script,
            gateway,
            connection,
            driver: driver.into(),
            net,
            reactor: Reactor::new().unwrap(),
        };
        rig.run();
        assert_eq!(rig.gateway.volume.state(), State::Ready);
        rig.gateway.front_end.open(&mut rig.reactor).unwrap();
        rig.script.log.clear();
        rig.script.hold(|request| matches!(request.ask, RequestBody::Command(_) | RequestBody::Read { .. }));
        rig.driver.set_nonblocking(true).unwrap();
        rig.send(requests);
        rig
    }

    pub fn send(&mut self, requests: &[Vec<u8>]) {
        self.driver.write_all(&requests.concat()).unwrap();
        self.run();
    }

    pub fn run(&mut self) {
        self.reactor.wait(Some(Time::default()));
        let end = self.script.world.now() + Duration::from_millis(300);
        while let Some(now) = Some(self.script.world.now()).filter(|&now| now < end) {
            self.script.step();
            self.gateway.step(now, &mut self.net);
            while let Some(query) = self.gateway.volume.poll_manager_query(now) {
                self.gateway.volume.handle_manager_reply(now, Some(OwnerReply::confirming(&query)));
                self.gateway.step(now, &mut self.net);
            }
            self.script.world.wait(Some(self.gateway.deadline().map_or(end, |deadline| deadline.min(end))));
        }
    }

    /// For what other threads do, in real time.
    pub fn run_until(&mut self, what: &str, mut is_so: impl FnMut(&mut Self) -> bool) {
        let began = Instant::now();
        while !is_so(self) {
            assert!(began.elapsed() < Duration::from_secs(60), "not so: {what}");
            self.reactor.wait(Some(parvol_io::now() + Duration::from_millis(1)));
            self.run();
        }
    }

    /// How many different writes have reached the nodes.
    pub fn writes_sent(&self) -> usize {
        let seqs = self.script.log.iter().filter_map(|arrival| match &arrival.request.ask {
            RequestBody::Command(command) => Some(command.seq),
            _ => None,
        });
        seqs.collect::<BTreeSet<_>>().len()
    }

    pub fn release(&mut self) {
        self.script.hold(|_| false);
        self.run();
    }

    /// The cookie of the next reply, which must be a success.
    pub fn reply(&mut self) -> u64 {
        self.try_reply().expect("a reply")
    }

    pub fn try_reply(&mut self) -> Option<u64> {
        let mut reply = [0; 16];
        self.driver.read_exact(&mut reply).ok()?;
        assert_eq!(reply[4..8], [0; 4]);
        Some(u64::from_be_bytes(*reply.last_chunk().unwrap()))
    }
}
