//! Measures the event loop alone: an NBD sink that answers each write after two of three synced
//! copies, with no consensus, checksum or index. What is written cannot be read back.
//!
//! `relay DIRECTORY [adaptive | never | MICROSECONDS]` serves `nbd+unix:///?socket=DIRECTORY/relay.sock`
//! from four threads, each with its own reactor: a gateway, a leader and two followers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parvol_io::{Buffer, Conn, DirectDisk, Disk, DiskOp, Net, NetEvent, Polling, Reactor};

const FILE_BYTES: u64 = 1 << 30;
const BATCH_BYTES: usize = 256 << 10;
const BATCHES: usize = 4;
const REQUEST_BYTES: usize = 28;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().expect("a directory"));
    let polling = match arguments.next().as_deref() {
        None | Some("adaptive") => Polling::Adaptive,
        Some("never") => Polling::Never,
        Some(micros) => Polling::Fixed(Duration::from_micros(micros.parse().expect("microseconds"))),
    };
    let followers = ["b", "c"].map(|name| start_node(directory.join(name), Vec::new(), polling));
    let leader = start_node(directory.join("a"), followers.to_vec(), polling);
    gateway(&directory.join("relay.sock"), leader, polling);
}

/// Splits off one NBD request with its payload.
fn request(net: &mut impl Net, conn: Conn) -> Option<BytesMut> {
    let inbox = net.inbox(conn).filter(|inbox| inbox.len() >= REQUEST_BYTES)?;
    let len = REQUEST_BYTES + (&inbox[24..]).get_u32() as usize;
    let whole = (inbox.len() >= len).then(|| inbox.split_to(len));
    net.expect(conn, len);
    whole
}

fn ack(net: &mut impl Net, conn: Conn) -> Option<u64> {
    net.inbox(conn)?.try_get_u64().ok()
}

/// Answers the client's options. True once it has said GO.
fn negotiate(net: &mut impl Net, conn: Conn) -> bool {
    // The client's flags stay at the front of the inbox until then.
    let Some(inbox) = net.inbox(conn).filter(|inbox| inbox.len() >= 20) else { return false };
    let (option, len) = ((&inbox[12..]).get_u32(), 16 + (&inbox[16..]).get_u32() as usize);
    if inbox.len() < 4 + len {
        return false;
    }
    let go = option == 7;
    inbox.advance(len + if go { 4 } else { 0 });
    let mut reply = |kind: u32, body: &[u8]| {
        let mut bytes = 0x0003_e889_0455_65a9_u64.to_be_bytes().to_vec();
        [option, kind, body.len() as u32].into_iter().for_each(|word| bytes.put_u32(word));
        bytes.put_slice(body);
        net.send_copy(conn, &bytes);
    };
    if go {
        reply(3, &[&[0, 0][..], &(4u64 << 30).to_be_bytes(), &[0, 1]].concat());
    }
    reply(if go { 1 } else { 0x8000_0001 }, &[]);
    go
}

fn gateway(socket: &Path, leader: SocketAddr, polling: Polling) {
    let mut reactor = Reactor::new().unwrap();
    reactor.set_polling(polling);
    reactor.net().listen_unix(socket).unwrap();
    let leader = reactor.net().connect(leader);
    let (mut serving, mut asked, mut ids) = (BTreeSet::new(), BTreeMap::new(), 0u64..);
    loop {
        reactor.wait(None);
        let net = reactor.net();
        while let Some(event) = net.poll() {
            match event {
                NetEvent::Accepted(conn) => net.send_copy(conn, b"NBDMAGICIHAVEOPT\0\x03"),
                NetEvent::Received(conn) if conn == leader => {
                    while let Some((client, cookie)) = ack(net, leader).and_then(|id| asked.remove(&id)) {
                        net.send_copy(client, &(0x6744_6698_u128 << 96 | u128::from(cookie)).to_be_bytes());
                    }
                }
                NetEvent::Received(conn) if serving.contains(&conn) => {
                    while let Some((mut write, id)) = request(net, conn).zip(ids.next()) {
                        if write[7] != 1 {
                            net.close(conn);
                            break;
                        }
                        asked.insert(id, (conn, (&write[8..]).get_u64()));
                        (&mut write[8..]).put_u64(id);
                        net.send(leader, write.freeze());
                    }
                }
                NetEvent::Received(conn) => serving.extend(negotiate(net, conn).then_some(conn)),
                NetEvent::Drained(_) | NetEvent::Closed(_) => {}
            }
        }
    }
}

fn start_node(path: PathBuf, followers: Vec<SocketAddr>, polling: Polling) -> SocketAddr {
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut reactor = Reactor::new().unwrap();
        reactor.set_polling(polling);
        let log = Log::new(reactor.open_disk(&path).unwrap());
        tell.send(reactor.net().listen_tcp(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
        let followers: Vec<_> = followers.into_iter().map(|it| reactor.net().connect(it)).collect();
        node(reactor, log, &followers);
    });
    told.recv().unwrap()
}

fn node(mut reactor: Reactor, mut log: Log, followers: &[Conn]) {
    let (mut upstream, mut copies) = (None, BTreeMap::<u64, usize>::new());
    loop {
        reactor.wait(None);
        let (net, mut durable) = (reactor.net(), log.finished());
        while let Some(event) = net.poll() {
            let NetEvent::Received(conn) = event else { continue };
            if followers.contains(&conn) {
                durable.extend(std::iter::from_fn(|| ack(net, conn)));
                continue;
            }
            upstream = Some(conn);
            while let Some(write) = request(net, conn).map(BytesMut::freeze) {
                followers.iter().for_each(|&follower| net.send(follower, write.clone()));
                log.waiting.push_back(write);
            }
        }
        for id in durable {
            let count = *copies.entry(id).and_modify(|count| *count += 1).or_insert(1);
            if count == followers.len() / 2 + 1 {
                net.send_copy(upstream.expect("it sent the write"), &id.to_be_bytes());
            }
            if count > followers.len() {
                copies.remove(&id);
            }
        }
        net.flush();
        log.write();
    }
}

struct Log {
    disk: DirectDisk,
    head: u64,
    waiting: VecDeque<Bytes>,
    /// The writes in each batch, by its offset.
    flying: BTreeMap<u64, Vec<u64>>,
}

impl Log {
    fn new(mut disk: DirectDisk) -> Self {
        let zeroes = Bytes::from_owner(Buffer::zeroed(16 << 20));
        while disk.size_bytes() < FILE_BYTES {
            disk.submit(0, DiskOp::Write { offset: disk.size_bytes(), bytes: zeroes.clone(), sync: true });
            disk.wait().unwrap().result.unwrap();
        }
        Self { disk, head: 0, waiting: VecDeque::new(), flying: BTreeMap::new() }
    }

    fn write(&mut self) {
        while self.flying.len() < BATCHES && !self.waiting.is_empty() {
            let (mut len, mut writes) = (0, Vec::new());
            while len < BATCH_BYTES
                && let Some(write) = self.waiting.pop_front()
            {
                len += write.len();
                writes.push(write);
            }
            let mut buffer = Buffer::zeroed(len.next_multiple_of(4096));
            let mut rest = &mut buffer[..];
            writes.iter().for_each(|write| rest.put_slice(write));
            let offset = if self.head + buffer.len() as u64 > FILE_BYTES { 0 } else { self.head };
            self.head = offset + buffer.len() as u64;
            self.flying.insert(offset, writes.iter().map(|write| (&write[8..]).get_u64()).collect());
            self.disk.submit(offset, DiskOp::Write { offset, bytes: Bytes::from_owner(buffer), sync: true });
        }
    }

    fn finished(&mut self) -> Vec<u64> {
        let mut ids = Vec::new();
        while let Some(done) = self.disk.poll() {
            done.result.unwrap();
            ids.extend(self.flying.remove(&done.token).expect("in flight"));
        }
        ids
    }
}
