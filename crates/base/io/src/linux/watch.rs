//! Descriptors that the reactor waits for, and that their owners read.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::{Rc, Weak};

use rustix::event::epoll::{self, EventData, EventFlags};

use super::connection::READABLE;

/// The epoll token of the first watched descriptor. `sockets` uses those below it, and those of connections are far above.
const FIRST_TOKEN: u64 = 2;

/// A descriptor that was given to [`Reactor::watch`](super::Reactor::watch). Dropping this ends the watch.
///
/// The reactor's wait ends when new input arrives, and not for input that was left unread. So an owner that has no
/// room simply stops reading, and must try again by itself once it has.
pub struct Watched<T: AsFd> {
    source: T,
    is_readable: Rc<Cell<bool>>,
    epoll: Rc<OwnedFd>,
    token: EventData,
}

impl<T: AsFd> Watched<T> {
    /// The descriptor, for anything but reading.
    pub fn get_ref(&self) -> &T {
        &self.source
    }

    /// Whether to ignore new input, as while another thread reads it.
    pub fn set_paused(&mut self, is_paused: bool) {
        let events = if is_paused { EventFlags::ET } else { READABLE };
        epoll::modify(&*self.epoll, &self.source, self.token, events).expect("it is being watched");
        self.is_readable.set(true);
    }

    /// Calls `read`, which must not block, and gives `None` if there is no input. After that it makes no system
    /// call until the reactor has seen more arrive.
    pub fn try_read<R>(&mut self, read: impl FnOnce(&T) -> io::Result<R>) -> io::Result<Option<R>> {
        match self.is_readable.get().then(|| read(&self.source)).transpose() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable.set(false);
                Ok(None)
            }
            result => result,
        }
    }
}

impl<T: AsFd> Drop for Watched<T> {
    /// Closing is not enough: epoll goes on reporting a descriptor of which another process holds a copy.
    fn drop(&mut self) {
        epoll::delete(&*self.epoll, &self.source).ok();
    }
}

/// The reactor's side of every [`Watched`].
#[derive(Default)]
pub(super) struct Watches {
    is_readable: Vec<Weak<Cell<bool>>>,
    has_new_input: bool,
}

impl Watches {
    pub fn add<T: AsFd>(&mut self, epoll: &Rc<OwnedFd>, source: T) -> io::Result<Watched<T>> {
        let slot = self.is_readable.iter().position(|flag| flag.strong_count() == 0).unwrap_or_else(|| {
            self.is_readable.push(Weak::new());
            self.is_readable.len() - 1
        });
        let token = EventData::new_u64(FIRST_TOKEN + slot as u64);
        epoll::add(&**epoll, &source, token, READABLE)?;
        let is_readable = Rc::new(Cell::new(true));
        self.is_readable[slot] = Rc::downgrade(&is_readable);
        Ok(Watched { source, is_readable, epoll: epoll.clone(), token })
    }

    /// Takes a report of epoll's. One about anything but a watched descriptor is ignored.
    pub fn note(&mut self, token: u64) {
        let flag = token.checked_sub(FIRST_TOKEN).and_then(|slot| self.is_readable.get(slot as usize));
        if let Some(is_readable) = flag.and_then(Weak::upgrade) {
            is_readable.set(true);
            self.has_new_input = true;
        }
    }

    /// Whether any has had input since the last call.
    pub fn take_new_input(&mut self) -> bool {
        std::mem::take(&mut self.has_new_input)
    }
}
