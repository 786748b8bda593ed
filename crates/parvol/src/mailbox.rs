//! How threads that may block speak to an event loop, which may not.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::Result;
use parvol_io::{Reactor, Waker};
use signal_hook::iterator::Signals;

/// Senders wait while this many messages are unread.
const MESSAGES: usize = 4;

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
    pub fn of(reactor: &Reactor) -> (Self, Receiver<T>) {
        let (sender, receiver) = mpsc::sync_channel(MESSAGES);
        (Self { sender, waker: reactor.waker() }, receiver)
    }

    /// Gives whether the loop is still there.
    pub fn send(&self, message: T) -> bool {
        let sent = self.sender.send(message).is_ok();
        self.waker.wake();
        sent
    }

    /// Sends a message for each of these signals.
    pub fn forward(&self, mut signals: Signals, message: fn() -> T) -> Result<()> {
        let mailbox = self.clone();
        spawn("signals", move || signals.forever().for_each(|_| _ = mailbox.send(message())))
    }
}

/// A thread that lasts as long as the process, or until it has nobody to tell.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<()> {
    thread::Builder::new().name(name.into()).spawn(work)?;
    Ok(())
}
