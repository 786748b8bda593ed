//! The one place where an event loop waits.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use parvol_types::Time;
use rustix::event::EventfdFlags;
use rustix::time::ClockId;

use super::polling::Poller;
use super::ring::Ring;
use super::{DirectDisk, OpenError, Polling, Sockets, Watched};
use crate::Net;

/// The monotonic clock, the same in every thread.
pub fn now() -> Time {
    let time = rustix::time::clock_gettime(ClockId::Boottime);
    Time { nanos: time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64 }
}

/// One thread's sockets and disks. It stays on the thread that made it.
///
/// ```no_run
/// # use parvol_io::{Net, Reactor};
/// # struct Node;
/// # impl Node {
/// #     fn new(_: parvol_io::DirectDisk) -> Self { Self }
/// #     fn step(&mut self, _: parvol_types::Time, _: &mut impl Net) {}
/// #     fn deadline(&self) -> Option<parvol_types::Time> { None }
/// # }
/// let mut reactor = Reactor::new()?;
/// reactor.net().listen_tcp("127.0.0.1:7000".parse()?)?;
/// let mut node = Node::new(reactor.open_disk("data/log".as_ref())?);
/// loop {
///     node.step(parvol_io::now(), reactor.net());
///     reactor.wait(node.deadline());
/// }
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Reactor {
    sockets: Sockets,
    rings: Vec<Weak<RefCell<Ring>>>,
    waker: Waker,
    poller: Poller,
    idle: Duration,
    turned_at: Time,
    turn_time: Duration,
}

impl Reactor {
    /// One with no sockets or disks yet.
    pub fn new() -> io::Result<Self> {
        Self::with_waker(Waker::new()?)
    }

    /// One that answers to a waker made before its thread was. A waker serves one reactor.
    pub fn with_waker(waker: Waker) -> io::Result<Self> {
        Ok(Self::for_thread(waker)?())
    }

    /// The same in two steps: it does all that can fail, and leaves another thread to finish.
    pub fn for_thread(waker: Waker) -> io::Result<impl FnOnce() -> Self + Send> {
        let epoll = Sockets::create_epoll(&waker.0.eventfd)?;
        Ok(|| Self {
            sockets: Sockets::new(epoll),
            rings: Vec::new(),
            waker,
            poller: Poller::new(),
            idle: Duration::ZERO,
            turned_at: now(),
            turn_time: Duration::ZERO,
        })
    }

    /// Its connections and listeners.
    pub fn net(&mut self) -> &mut Sockets {
        &mut self.sockets
    }

    /// Opens a block device, or a file, which is created if it is missing, for this process alone.
    /// What an earlier process wrote may not be durable until the caller has synced it.
    pub fn open_disk(&mut self, path: &Path) -> Result<DirectDisk, OpenError> {
        let disk = DirectDisk::open(path)?;
        self.sockets.wake_on(&*disk.ring.borrow()).map_err(OpenError::at(path))?;
        self.rings.retain(|ring| ring.strong_count() > 0);
        self.rings.push(Rc::downgrade(&disk.ring));
        Ok(disk)
    }

    /// Makes new input on a descriptor end [`Self::wait`]. The caller makes it non-blocking, and reads it.
    pub fn watch<T: AsFd>(&mut self, source: T) -> io::Result<Watched<T>> {
        self.sockets.watch(source)
    }

    /// For other threads.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Changes when it polls.
    pub fn set_polling(&mut self, policy: Polling) {
        self.poller.policy = policy;
    }

    /// Whether to move more bulk between looks for short transfers. That takes fewer system calls, and
    /// keeps a short transfer waiting longer.
    pub fn set_long_turns(&mut self, are_long: bool) {
        self.sockets.io_budget.is_long = are_long;
    }

    /// Lets each of its disks start this many threads for long reads, and says whether they also copy bulk writes.
    pub fn set_disk_workers(&mut self, threads: usize, take_writes: bool) {
        for ring in self.rings.iter().filter_map(Weak::upgrade) {
            ring.borrow_mut().set_workers(threads, take_writes, self.waker());
        }
    }

    /// How much bulk it takes from one connection in a turn.
    pub fn turn_bytes(&self) -> usize {
        self.sockets.io_budget.turn_bytes()
    }

    /// The time between its last two looks at its sockets.
    pub fn turn_time(&self) -> Duration {
        self.turn_time
    }

    /// How long it has polled or slept since the last call.
    pub fn take_idle_time(&mut self) -> Duration {
        std::mem::take(&mut self.idle)
    }

    /// Sends and starts what is queued, bulk a ration at a time, until the net or a disk has something
    /// to poll, a watched descriptor has new input, the waker is used, or the deadline has passed. With a
    /// deadline that has passed, it still takes in what has arrived.
    pub fn wait(&mut self, deadline: Option<Time>) {
        self.send_and_write();
        let (mut poll_until, mut idle_since) = (None, None);
        let mut timeout = Some(Duration::ZERO);
        loop {
            let may_sleep = timeout != Some(Duration::ZERO) && self.waker.prepare_to_sleep();
            self.sockets.wait(if may_sleep { timeout } else { Some(Duration::ZERO) });
            if let Some(since) = &mut idle_since {
                let now = now();
                self.idle += now - std::mem::replace(since, now);
            }
            let has_long_writes = self.any_disk(Ring::has_long_writes);
            let news =
                self.sockets.turn(has_long_writes, self.turn_time) | self.turn_disks() | self.waker.take();
            let now = now();
            self.turn_time = now - std::mem::replace(&mut self.turned_at, now);
            self.sockets.abandon_dead_paths(now);
            if self.sockets.io_budget.has_urgent_input {
                self.poller.note_urgent_input(now);
            }
            if news {
                return self.poller.note_event(now);
            }
            if deadline.is_some_and(|deadline| deadline <= now) {
                return;
            }
            let poll_until = *poll_until.get_or_insert_with(|| now + self.poller.window(now));
            let has_work = has_long_writes || self.sockets.has_work();
            idle_since = idle_since.or(Some(now)).filter(|_| !has_work);
            timeout = if has_work {
                self.send_and_write();
                Some(Duration::ZERO)
            } else if now < poll_until {
                std::thread::yield_now();
                self.poller.note_yield(now, self::now());
                Some(Duration::ZERO)
            } else {
                deadline.map(|deadline| deadline - now)
            };
        }
    }

    /// The net first: a follower's copy has further to go than our own.
    fn send_and_write(&mut self) {
        self.sockets.flush();
        for ring in self.rings.iter().filter_map(Weak::upgrade) {
            ring.borrow_mut().admit_long_writes(&mut self.sockets.io_budget);
        }
        self.turn_disks();
    }

    fn any_disk(&self, is_so: impl Fn(&Ring) -> bool) -> bool {
        self.rings.iter().filter_map(Weak::upgrade).any(|ring| is_so(&ring.borrow()))
    }

    fn turn_disks(&self) -> bool {
        self.rings.iter().filter_map(Weak::upgrade).fold(false, |news, ring| ring.borrow_mut().turn() | news)
    }
}

/// Ends a reactor's present or next wait, from any thread or a signal handler.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Bell>);

/// A loop that is awake looks at the state by itself, so waking it takes no system call.
const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const RUNG: u8 = 2;

#[derive(Debug)]
struct Bell {
    state: AtomicU8,
    /// Never read: each write is a new edge.
    eventfd: OwnedFd,
}

impl Waker {
    /// For [`Reactor::with_waker`].
    pub fn new() -> io::Result<Self> {
        let eventfd = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Bell { state: AtomicU8::new(AWAKE), eventfd })))
    }

    /// What the caller did before this is visible to the loop once its wait has ended.
    pub fn wake(&self) {
        if self.0.state.swap(RUNG, Ordering::AcqRel) == ASLEEP {
            rustix::io::write(&self.0.eventfd, &1u64.to_ne_bytes()).expect("the counter has 64 bits");
        }
    }

    /// False if it has been used since the last [`Self::take`].
    fn prepare_to_sleep(&self) -> bool {
        self.0.state.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    fn take(&self) -> bool {
        // A loop that polls must not keep taking the cache line from the threads that wake it.
        self.0.state.load(Ordering::Relaxed) != AWAKE && self.0.state.swap(AWAKE, Ordering::AcqRel) == RUNG
    }
}
