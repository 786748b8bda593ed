//! Puts a node at a distance: `distance MICROSECONDS FRONT=BACK...` relays TCP from each front port to
//! its back port, each way after that long. A node then advertises the front port.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, io, thread};

fn main() -> anyhow::Result<()> {
    let delay = Duration::from_micros(env::args().nth(1).unwrap_or_default().parse()?);
    for pair in env::args().skip(2) {
        let (front, back) = pair.split_once('=').unwrap_or_default();
        let (listener, back) = (TcpListener::bind(("127.0.0.1", front.parse()?))?, back.parse()?);
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                if let Ok(far) = TcpStream::connect(("127.0.0.1", back)) {
                    let _ = relay(&near, &far, delay).and_then(|()| relay(&far, &near, delay));
                }
            }
        });
    }
    loop {
        thread::park();
    }
}

fn relay(from: &TcpStream, to: &TcpStream, delay: Duration) -> io::Result<()> {
    let (mut from, mut to) = (from.try_clone()?, to.try_clone()?);
    to.set_nodelay(true)?;
    let (wire, arrivals) = mpsc::sync_channel(1024);
    thread::spawn(move || {
        let mut bytes = vec![0; 256 << 10];
        while let Ok(len @ 1..) = from.read(&mut bytes)
            && wire.send((Instant::now() + delay, bytes[..len].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        let _ = arrivals.iter().try_for_each(|(due, bytes): (Instant, Vec<u8>)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        to.shutdown(Shutdown::Both)
    });
    Ok(())
}
