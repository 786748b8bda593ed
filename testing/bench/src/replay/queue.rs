//! Synced writes in flight to a file or an NBD export. Each is timed by the thread that its completion wakes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_faults::{Address, Connection, raw_header};
use parvol_io::{ALIGN_BYTES, Buffer};
use rand::RngCore;
use rustix::fs::OFlags;

use crate::direct;

const NBD_CMD_WRITE: u32 = 1;

pub enum Destination {
    File(PathBuf),
    Export(Address),
}

/// Data that is aligned for direct I/O, with room before it for an NBD header.
pub struct Payload(Buffer);

impl Payload {
    pub fn random(len: usize) -> Self {
        let mut buffer = Buffer::zeroed(ALIGN_BYTES + len);
        rand::rng().fill_bytes(&mut buffer[ALIGN_BYTES..]);
        Self(buffer)
    }

    pub fn data(&self) -> &[u8] {
        &self.0[ALIGN_BYTES..]
    }

    fn behind(&mut self, header: &[u8]) -> &[u8] {
        let start = ALIGN_BYTES - header.len();
        self.0[start..ALIGN_BYTES].copy_from_slice(header);
        &self.0[start..]
    }
}

pub struct Completion {
    pub at: Instant,
    pub waited: Duration,
}

impl Completion {
    fn since(issued: Instant) -> Self {
        let at = Instant::now();
        Self { at, waited: at - issued }
    }
}

/// Dropping it ends its threads.
pub struct Queue {
    route: Route,
    completions: Receiver<Result<Completion>>,
}

enum Route {
    /// To threads that each write to the file and wait.
    Writers(Sender<(u64, Payload)>),
    /// A request's cookie is the time of its issue, in nanoseconds since the connection was opened.
    Export { connection: Arc<Connection>, opened: Instant },
}

impl Queue {
    pub fn open(destination: &Destination, depth: usize) -> Result<Self> {
        let (report, completions) = mpsc::channel();
        let route = match destination {
            Destination::File(file) => {
                let (writers, writes) = mpsc::channel();
                let writes = Arc::new(Mutex::new(writes));
                for _ in 0..depth {
                    let (file, writes, report) =
                        (direct::open(file, OFlags::DSYNC)?, writes.clone(), report.clone());
                    thread::spawn(move || write_all(&file, &writes, &report));
                }
                Route::Writers(writers)
            }
            Destination::Export(address) => {
                let (connection, opened) = (Arc::new(Connection::open(address)?), Instant::now());
                let replies = connection.clone();
                thread::spawn(move || {
                    loop {
                        let reply = receive(&replies, opened);
                        if reply.is_err() | report.send(reply).is_err() {
                            break;
                        }
                    }
                });
                Route::Export { connection, opened }
            }
        };
        Ok(Self { route, completions })
    }

    pub fn submit(&mut self, offset: u64, mut payload: Payload) -> Result<()> {
        match &self.route {
            Route::Writers(writers) => writers.send((offset, payload)).ok().context("the writers have ended"),
            Route::Export { connection, opened } => {
                let (cookie, len) = (opened.elapsed().as_nanos() as u64, payload.data().len() as u32);
                Ok(connection.send(payload.behind(&raw_header(NBD_CMD_WRITE, cookie, offset, len)))?)
            }
        }
    }

    pub fn await_completion(&mut self) -> Result<Completion> {
        self.completions.recv()?
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        if let Route::Export { connection, .. } = &self.route {
            connection.close();
        }
    }
}

fn write_all(file: &File, writes: &Mutex<Receiver<(u64, Payload)>>, report: &Sender<Result<Completion>>) {
    let next = || writes.lock().expect("a panic ends the process").recv();
    while let Ok((offset, payload)) = next() {
        let issued = Instant::now();
        let written = file.write_all_at(payload.data(), offset).map(|()| Completion::since(issued));
        report.send(written.context("cannot write the file; a trace may need sectors of 512 bytes")).ok();
    }
}

fn receive(connection: &Connection, opened: Instant) -> Result<Completion> {
    let (cookie, error) = connection.receive()?;
    ensure!(error == 0, "a write failed with NBD error {error}");
    Ok(Completion::since(opened + Duration::from_nanos(cookie)))
}
