//! Compares the reactor's sockets with socket operations through io_uring.
//!
//! `echo reactor|single|multishot poll|sleep BYTES CONNECTIONS`: two threads bounce one message on
//! each connection for a second.
#![allow(unsafe_code)]

use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use io_uring::{IoUring, cqueue, opcode, squeue, types::Fd};
use parvol_io::{Net, NetEvent, Polling, Reactor};

const SLOT: usize = 64 << 10;
const OTHER: u64 = u64::MAX;

fn reactor_loop(mut reactor: Reactor, poll: bool, len: usize, until: Instant) -> u64 {
    reactor.set_polling(if poll { Polling::Fixed(Duration::from_secs(1)) } else { Polling::Never });
    let mut count = 0;
    while Instant::now() < until {
        reactor.wait(None);
        while let Some(event) = reactor.net().poll() {
            if let NetEvent::Received(conn) = event
                && reactor.net().inbox(conn).unwrap().len() == len
            {
                let message = reactor.net().inbox(conn).unwrap().split().freeze();
                reactor.net().send(conn, message);
                count += 1;
            }
        }
    }
    count
}

fn ring_loop(
    streams: &[TcpStream],
    multishot: bool,
    poll: bool,
    len: usize,
    first: bool,
    until: Instant,
) -> u64 {
    let mut ring: IoUring = IoUring::builder()
        .setup_single_issuer()
        .setup_defer_taskrun()
        .setup_coop_taskrun()
        .setup_taskrun_flag()
        .build(256)
        .unwrap();
    let (memory, message) = (vec![0u8; 64 * SLOT].leak().as_mut_ptr(), vec![1u8; len].leak().as_ptr());
    let fd = |index: usize| Fd(streams[index].as_raw_fd());
    let slot = |index: usize| memory.wrapping_add(index * SLOT);
    let quiet = |entry: squeue::Entry| entry.user_data(OTHER).flags(squeue::Flags::SKIP_SUCCESS);
    let send = |index| quiet(opcode::Send::new(fd(index), message, len as u32).build());
    let provide =
        |id: usize| quiet(opcode::ProvideBuffers::new(slot(id), SLOT as i32, 1, 0, id as u16).build());
    let receive = |index| {
        if multishot {
            opcode::RecvMulti::new(fd(index), 0).build()
        } else {
            opcode::Recv::new(fd(index), slot(index), SLOT as u32).ioprio(1).build()
        }
        .user_data(index as u64)
    };
    let mut entries: Vec<_> = (0..64).filter(|_| multishot).map(provide).collect();
    entries.extend((0..streams.len()).map(receive));
    entries.extend((0..streams.len()).filter(|_| first).map(send));
    let (mut got, mut count) = (vec![0; streams.len()], 0);
    while Instant::now() < until {
        // SAFETY: all the memory that entries name is leaked.
        unsafe { ring.submission().push_multiple(&std::mem::take(&mut entries)) }.unwrap();
        let (queued, work) = {
            let queue = ring.submission();
            (queue.len() as u32, queue.taskrun())
        };
        if !poll || queued > 0 || work {
            // SAFETY: no argument is passed.
            unsafe { ring.submitter().enter::<()>(queued, u32::from(!poll), 1, None) }.unwrap();
        }
        for done in ring.completion() {
            if done.result() <= 0 {
                return count;
            }
            let index = done.user_data() as usize;
            got[index] += done.result() as usize;
            if got[index] == len {
                (got[index], count) = (0, count + 1);
                entries.push(send(index));
            }
            entries.extend(cqueue::buffer_select(done.flags()).map(|id| provide(id.into())));
            entries.extend((!cqueue::more(done.flags())).then(|| receive(index)));
        }
    }
    count
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (poll, multishot) = (arguments[2] == "poll", arguments[1] == "multishot");
    let (len, conns): (usize, usize) = (arguments[3].parse().unwrap(), arguments[4].parse().unwrap());
    let (until, later) = (Instant::now() + Duration::from_secs(1), Instant::now() + Duration::from_secs(9));
    let count = if arguments[1] == "reactor" {
        let (tell, told) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let mut reactor = Reactor::new().unwrap();
            tell.send(reactor.net().listen_tcp(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
            reactor_loop(reactor, poll, len, later)
        });
        let (address, mut reactor) = (told.recv().unwrap(), Reactor::new().unwrap());
        for _ in 0..conns {
            let conn = reactor.net().connect(address);
            reactor.net().send_copy(conn, &vec![1; len]);
        }
        reactor_loop(reactor, poll, len, until)
    } else {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let pair =
            |_| (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        let (ours, theirs): (Vec<_>, Vec<_>) = (0..conns).map(pair).unzip();
        ours.iter().chain(&theirs).for_each(|stream| stream.set_nodelay(true).unwrap());
        std::thread::spawn(move || ring_loop(&theirs, multishot, poll, len, false, later));
        ring_loop(&ours, multishot, poll, len, true, until)
    };
    println!("{:.2}", 1e6 / count as f64);
}
