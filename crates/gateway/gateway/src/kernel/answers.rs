//! A thread that answers the kernel.
//!
//! Within the call that answers through FUSE, the kernel ends the block device's request and interrupts the core that made it.
//! That takes as long as all else that the event loop does for a page.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};

use parvol_client::Reply;
use parvol_io::{Waker, mailbox};
use rustix::io::Errno;

use super::Session;

/// Names an answer that the thread was given.
#[derive(Clone, Copy)]
pub(super) struct Ticket(u64);

type Answer<S> = (<S as Session>::Slot, Result<Reply, Errno>);

/// The thread ends when this is dropped, once it has sent what it was given.
pub(super) struct Answers<S: Session> {
    batches: Sender<Vec<Answer<S>>>,
    batch: Vec<Answer<S>>,
    given: u64,
    sent: Arc<AtomicU64>,
}

impl<S: Session> Answers<S> {
    /// It wakes the loop after each batch.
    pub fn start(mut session: S, event_loop: Waker) -> io::Result<Self> {
        let ((batches, received), sent) = (mpsc::channel::<Vec<Answer<S>>>(), Arc::new(AtomicU64::new(0)));
        let count = sent.clone();
        mailbox::spawn("kernel-answers", move || {
            for batch in received {
                let len = batch.len() as u64;
                batch.into_iter().for_each(|(slot, result)| session.answer(slot, result));
                count.fetch_add(len, Ordering::Release);
                event_loop.wake();
            }
        })?;
        Ok(Self { batches, batch: Vec::new(), given: 0, sent })
    }

    /// It leaves with the next [flush](Self::flush).
    pub fn give(&mut self, slot: S::Slot, result: Result<Reply, Errno>) -> Ticket {
        self.batch.push((slot, result));
        self.given += 1;
        Ticket(self.given)
    }

    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            self.batches.send(std::mem::take(&mut self.batch)).expect("the thread outlives its queue");
        }
    }

    /// Tells which answers the kernel has had by now.
    pub fn sent(&self) -> impl Fn(Ticket) -> bool + use<S> {
        let sent = self.sent.load(Ordering::Acquire);
        move |Ticket(number)| number <= sent
    }
}
