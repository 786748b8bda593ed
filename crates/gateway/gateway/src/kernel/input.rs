//! Reads the kernel's requests, in their order.
//!
//! The event loop reads them itself, which saves a lone request a hop between threads. While the loop is overloaded it lends
//! the [`Intake`] to a thread, which also copies and hashes the data. Only one of them has it at any time, and it comes back
//! through the same queue as the requests, so no request can pass another.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use bytes::Bytes;
use parvol_client::write_digest;
use parvol_io::{Digest, Reactor, Waker, Watched, mailbox};
use parvol_types::limits::FUSE_REQUEST_BYTES;
use tracing::debug;

use super::{Intake, Slot};

pub(super) struct Received<S> {
    pub slot: S,
    /// A write's data and its digest, if the thread has prepared them.
    pub prepared: Option<(Bytes, Digest)>,
}

pub(super) struct Input<I: Intake> {
    device: Watched<Arc<OwnedFd>>,
    event_loop: Waker,
    reader: Reader<I>,
    /// Whether reading stopped before the requests had run out.
    has_unread: bool,
}

enum Reader<I: Intake> {
    Loop(I),
    Thread(Thread<I>),
}

/// The loop's side of a thread that has started. Dropping it waits for that thread.
struct Thread<I: Intake> {
    reports: Receiver<Report<I>>,
    signals: Arc<Signals>,
    waker: Waker,
}

#[derive(Default)]
struct Signals {
    is_recalled: AtomicBool,
    awaits_room: AtomicBool,
}

enum Report<I: Intake> {
    Request(Received<I::Slot>),
    Returned(I),
    Ended(io::Error),
}

impl<I: Intake> Input<I> {
    pub fn new(intake: I, device: Arc<OwnedFd>, reactor: &mut Reactor) -> io::Result<Self> {
        let (device, event_loop) = (reactor.watch(device)?, reactor.waker());
        Ok(Self { device, event_loop, reader: Reader::Loop(intake), has_unread: true })
    }

    /// The next request, if there is one and it has room. An error means that the connection has ended.
    pub fn receive(&mut self) -> io::Result<Option<Received<I::Slot>>> {
        let received = match &mut self.reader {
            Reader::Loop(intake) if !intake.has_room() => {
                self.has_unread = true;
                return Ok(None);
            }
            Reader::Loop(intake) => {
                self.device.try_read(|_| intake.receive())?.map(|slot| Received { slot, prepared: None })
            }
            Reader::Thread(thread) => match thread.reports.try_recv() {
                Ok(Report::Request(received)) => Some(received),
                Ok(Report::Returned(intake)) => {
                    self.reader = Reader::Loop(intake);
                    self.device.set_paused(false);
                    return self.receive();
                }
                Ok(Report::Ended(error)) => return Err(error),
                Err(TryRecvError::Empty) => None,
                Err(TryRecvError::Disconnected) => panic!("the thread that reads requests has failed"),
            },
        };
        self.has_unread = received.is_some();
        Ok(received)
    }

    /// Whether there may be a request to [receive](Self::receive) that will not wake the loop.
    pub fn is_due(&self) -> bool {
        self.has_unread && !matches!(&self.reader, Reader::Loop(intake) if !intake.has_room())
    }

    /// To be called once requests have been answered.
    pub fn note_room(&self) {
        if let Reader::Thread(thread) = &self.reader
            && thread.signals.awaits_room.load(SeqCst)
        {
            thread.waker.wake();
        }
    }

    /// The loop reads on if no thread can start, or if the last one has yet to return.
    pub fn set_threaded(&mut self, is_threaded: bool) {
        match &self.reader {
            Reader::Thread(thread) if !is_threaded => thread.recall(),
            Reader::Loop(_) if is_threaded => {
                self.lend()
                    .unwrap_or_else(|error| debug!("cannot start a thread that reads requests: {error}"));
            }
            _ => {}
        }
    }

    fn lend(&mut self) -> io::Result<()> {
        let ((sender, reports), (lend, lent)) = (mpsc::channel(), mpsc::channel());
        let (signals, waker) = (Arc::<Signals>::default(), Waker::new()?);
        let (reactor, device) = (Reactor::for_thread(waker.clone())?, self.device.get_ref().clone());
        let reading =
            Reading { reports: sender, signals: signals.clone(), event_loop: self.event_loop.clone() };
        // A thread that cannot start drops what it was given, so the intake follows afterwards.
        mailbox::spawn("kernel-reader", move || {
            reading.run(lent.recv().expect("the loop sends it at once"), reactor(), device)
        })?;
        let thread = Thread { reports, signals, waker };
        if let Reader::Loop(intake) = std::mem::replace(&mut self.reader, Reader::Thread(thread)) {
            lend.send(intake).expect("the thread waits for it");
        }
        self.device.set_paused(true);
        Ok(())
    }
}

impl<I: Intake> Thread<I> {
    fn recall(&self) {
        self.signals.is_recalled.store(true, SeqCst);
        self.waker.wake();
    }
}

impl<I: Intake> Drop for Thread<I> {
    /// The requests that the thread has read stay in their slots, for the next server.
    fn drop(&mut self) {
        self.recall();
        self.reports.iter().take_while(|it| matches!(it, Report::Request(_))).for_each(drop);
    }
}

/// The thread's side.
struct Reading<I: Intake> {
    reports: Sender<Report<I>>,
    signals: Arc<Signals>,
    event_loop: Waker,
}

impl<I: Intake> Reading<I> {
    fn run(self, mut intake: I, mut reactor: Reactor, device: Arc<OwnedFd>) {
        let mut device = match reactor.watch(device) {
            Ok(device) => device,
            Err(_) => return self.report(Report::Returned(intake)),
        };
        while !self.signals.is_recalled.load(SeqCst) {
            match self.has_room(&intake).then(|| device.try_read(|_| intake.receive())) {
                Some(Ok(Some(slot))) => self.report(Report::Request(prepare(slot))),
                Some(Err(error)) => return self.report(Report::Ended(error)),
                Some(Ok(None)) | None => reactor.wait(None),
            }
        }
        self.report(Report::Returned(intake));
    }

    /// If there is none, the loop wakes this thread after each answer.
    fn has_room(&self, intake: &I) -> bool {
        let has_room = intake.has_room() || {
            self.signals.awaits_room.store(true, SeqCst);
            intake.has_room()
        };
        if has_room && self.signals.awaits_room.load(SeqCst) {
            self.signals.awaits_room.store(false, SeqCst);
        }
        has_room
    }

    fn report(&self, report: Report<I>) {
        self.reports.send(report).ok();
        self.event_loop.wake();
    }
}

/// A longer write is copied only once the volume has room for it.
fn prepare<S: Slot>(slot: S) -> Received<S> {
    let data = Some(slot.data()).filter(|data| (1..=FUSE_REQUEST_BYTES).contains(&data.len()));
    Received { prepared: data.map(|data| (Bytes::copy_from_slice(data), write_digest(data))), slot }
}
