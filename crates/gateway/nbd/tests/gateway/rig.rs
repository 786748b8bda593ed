//! A gateway between scripted nodes and clients that send any bytes.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use parvol_client::{Options, State, Volume};
use parvol_gateway::{DataPath, FrontEnd};
use parvol_io::virt::VirtNet;
use parvol_io::{Conn, Net};
use parvol_nbd::{Endpoint, Server, Writers};
use parvol_types::Epoch;
use parvol_types::ownership::OwnerReply;

use crate::script::Script;

const ADDRESS: &str = "10.0.1.1:10809";

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const FLUSH: u16 = 3;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;
pub const GO: u32 = 7;
pub const GREETING_BYTES: usize = 18;
pub const FLAGS: [u8; 4] = [0, 0, 0, 3];

pub fn option(code: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

pub fn command(flags: u16, kind: u16, cookie: u64, offset: u64, len: u32) -> Vec<u8> {
    let head = [&0x2560_9513_u32.to_be_bytes()[..], &flags.to_be_bytes(), &kind.to_be_bytes()].concat();
    [&head[..], &cookie.to_be_bytes(), &offset.to_be_bytes(), &len.to_be_bytes()].concat()
}

pub fn write(cookie: u64, offset: u64, len: u32, fill: u8) -> Vec<u8> {
    [command(0, WRITE, cookie, offset, len), vec![fill; len as usize]].concat()
}

pub struct Rig {
    pub script: Script,
    pub gateway: DataPath<Server>,
    pub gateway_net: VirtNet,
    pub clients: VirtNet,
    pub answers_size_queries: bool,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, 3, Writers::Newest)
    }

    pub fn shared(seed: u64) -> Self {
        Self::with(seed, 3, Writers::All)
    }

    pub fn with(seed: u64, chunks: usize, writers: Writers) -> Self {
        let script = Script::new(seed, chunks);
        let volume = Volume::attach(script.layout(chunks), Epoch::new(1), Options::default()).unwrap();
        let gateway_net = script.world.host([10, 0, 1, 1]).listen(10809);
        let clients = script.world.host([10, 0, 2, 1]).start();
        let front_end =
            Server::new("disk", Endpoint::Tcp { address: ADDRESS.parse().unwrap(), tls: false }, writers);
        let mut rig = Self {
            script,
            gateway: DataPath { volume, front_end },
            gateway_net,
            clients,
            answers_size_queries: true,
        };
        // A real gateway accepts no client before this.
        rig.until(|rig| rig.gateway.volume.state() == State::Ready);
        rig.script.log.clear();
        rig
    }

    /// How many connections the gateway has.
    pub fn connections(&self) -> usize {
        self.gateway.front_end.clients()
    }

    pub fn dial(&mut self) -> Conn {
        self.clients.connect(ADDRESS.parse().unwrap())
    }

    /// A client in the transmission phase, with simple replies.
    pub fn connect(&mut self) -> Conn {
        self.connect_to("disk")
    }

    pub fn connect_to(&mut self, export: &str) -> Conn {
        let conn = self.dial();
        self.send(conn, &[&FLAGS[..], &option(1, export.as_bytes())].concat());
        self.take(conn, GREETING_BYTES + 10);
        conn
    }

    pub fn send(&mut self, conn: Conn, bytes: &[u8]) {
        self.clients.send_copy(conn, bytes);
    }

    pub fn take(&mut self, conn: Conn, bytes: usize) -> BytesMut {
        self.clients.expect(conn, bytes);
        self.until(|rig| rig.clients.inbox(conn).unwrap().len() >= bytes);
        self.clients.inbox(conn).unwrap().split_to(bytes)
    }

    /// The next simple reply's cookie and error.
    pub fn reply(&mut self, conn: Conn) -> (u64, u32) {
        let mut reply = self.take(conn, 16);
        assert_eq!(reply.get_u32(), 0x6744_6698);
        let error = reply.get_u32();
        (reply.get_u64(), error)
    }

    /// The next option reply's kind.
    pub fn option_reply(&mut self, conn: Conn) -> u32 {
        let mut head = self.take(conn, 20).split_off(12);
        let (kind, len) = (head.get_u32(), head.get_u32());
        self.take(conn, len as usize);
        kind
    }

    /// Panics unless a write and a read work on the connection.
    pub fn prove_alive(&mut self, conn: Conn, offset: u64) {
        self.send(conn, &write(1, offset, 512, 0xA5));
        assert_eq!(self.reply(conn), (1, 0));
        self.send(conn, &command(0, READ, 2, offset, 512));
        assert_eq!((self.reply(conn), &self.take(conn, 512)[..]), ((2, 0), &[0xA5; 512][..]));
    }

    /// Panics unless the sector at `offset` is filled with `fill`.
    pub fn assert_holds(&mut self, conn: Conn, offset: u64, fill: u8) {
        self.send(conn, &command(0, READ, 9, offset, 512));
        assert_eq!((self.reply(conn), &self.take(conn, 512)[..]), ((9, 0), &[fill; 512][..]), "at {offset}");
    }

    /// Lets time pass, and bytes reach the gateway's sockets, while it does not run.
    pub fn pause_gateway(&mut self, time: Duration) {
        let end = self.script.world.now() + time;
        while self.script.world.now() < end {
            self.script.world.wait(Some(end));
        }
    }

    pub fn until(&mut self, done: impl FnMut(&mut Self) -> bool) {
        assert!(self.run(Duration::from_secs(60), done), "it never happened");
    }

    pub fn pass(&mut self, time: Duration) {
        self.run(time, |_| false);
    }

    fn run(&mut self, time: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.script.world.now() + time;
        loop {
            let now = self.script.world.now();
            self.script.step();
            self.gateway.step(now, &mut self.gateway_net);
            while let Some(query) = self.gateway.volume.poll_manager_query(now) {
                self.gateway.volume.handle_manager_reply(now, Some(OwnerReply::confirming(&query)));
                self.gateway.step(now, &mut self.gateway_net);
            }
            while self.answers_size_queries && self.gateway.front_end.poll_size_query() {
                self.gateway.front_end.handle_size_reply(Some(self.gateway.volume.layout().size_bytes));
                self.gateway.step(now, &mut self.gateway_net);
            }
            if done(self) {
                return true;
            }
            if now >= end {
                return false;
            }
            // Asking for another inbox hands back the one that `done` borrowed.
            self.clients.inbox(Conn(u64::MAX));
            let deadline = self.gateway.deadline();
            assert!(deadline.is_none_or(|deadline| deadline > now), "it would spin");
            self.script.world.wait(Some(deadline.map_or(end, |deadline| deadline.min(end))));
        }
    }
}
