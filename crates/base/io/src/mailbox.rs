//! How threads that may block speak to an event loop, which may not.

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use crate::{Reactor, Waker};

/// Senders wait while this many messages are unread.
const MESSAGES: usize = 4;

/// The sending end of a bounded queue. Each message wakes the loop.
pub struct Mailbox<T> {
    sender: SyncSender<T>,
    waker: Waker,
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}

impl<T: Send + 'static> Mailbox<T> {
    /// The loop reads the receiver after each wait.
    pub fn of(reactor: &Reactor) -> (Self, Receiver<T>) {
        Self::with_waker(reactor.waker())
    }

    /// The same for a loop that has yet to start.
    pub fn with_waker(waker: Waker) -> (Self, Receiver<T>) {
        let (sender, receiver) = mpsc::sync_channel(MESSAGES);
        (Self { sender, waker }, receiver)
    }

    /// For a loop that may be stuck: the message is dropped if the queue is full.
    pub fn try_send(&self, message: T) {
        self.sender.try_send(message).ok();
        self.waker.wake();
    }

    /// Gives whether the loop is still there.
    pub fn send(&self, message: T) -> bool {
        let sent = self.sender.send(message).is_ok();
        self.waker.wake();
        sent
    }

    /// Gives the loop's answer, or `None` once it has gone.
    pub fn ask<A>(&self, question: fn(SyncSender<A>) -> T) -> Option<A> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.send(question(reply));
        answer.recv().ok()
    }
}

/// A thread that lasts as long as the process, or until it has nobody to tell.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(work)?;
    Ok(())
}
