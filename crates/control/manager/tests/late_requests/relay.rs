//! An HTTP relay that keeps a copy of each request for a change, to deliver it again later.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;

pub struct Relay {
    pub address: String,
    /// While it is set, requests for changes are kept and not delivered.
    pub withholds: AtomicBool,
    /// The first bytes of this value that pass, in either direction, become the second.
    pub damage: Mutex<Option<(&'static str, &'static str)>>,
    target: String,
    kept: Mutex<Vec<Vec<u8>>>,
}

impl Relay {
    pub fn to(target: &str) -> Arc<Self> {
        let (listener, address) = crate::listen();
        let relay = Arc::new(Self {
            address,
            withholds: false.into(),
            damage: Mutex::default(),
            target: target.into(),
            kept: Mutex::default(),
        });
        let shared = relay.clone();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let relay = shared.clone();
                thread::spawn(move || relay.serve(BufReader::new(caller)));
            }
        });
        relay
    }

    /// Delivers the requests that were kept since the last call, and waits for their answers.
    pub fn deliver_late(&self) {
        let kept = std::mem::take(&mut *self.kept.lock().unwrap());
        assert!(!kept.is_empty());
        kept.iter().for_each(|request| drop(send(&self.target, request)));
    }

    fn serve(&self, mut caller: BufReader<TcpStream>) {
        while let Some(request) = read_message(&mut caller) {
            if !request.starts_with(b"GET") {
                self.kept.lock().unwrap().push(request.clone());
                if self.withholds.load(Ordering::SeqCst) {
                    return;
                }
            }
            caller.get_mut().write_all(&self.carry(send(&self.target, &self.carry(request)))).ok();
        }
    }

    fn carry(&self, mut message: Vec<u8>) -> Vec<u8> {
        let mut damage = self.damage.lock().unwrap();
        if let Some((sound, damaged)) = *damage
            && let Some(at) = message.windows(sound.len()).position(|bytes| bytes == sound.as_bytes())
        {
            message[at..at + sound.len()].copy_from_slice(damaged.as_bytes());
            *damage = None;
        }
        message
    }
}

/// Gives the answer, with its head.
pub fn send(address: &str, request: &[u8]) -> Vec<u8> {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(request).unwrap();
    read_message(&mut BufReader::new(stream)).unwrap()
}

pub fn read_message(stream: &mut BufReader<TcpStream>) -> Option<Vec<u8>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).ok().filter(|&read| read > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    stream.read_exact(&mut body).ok()?;
    Some([head.into_bytes(), body].concat())
}
