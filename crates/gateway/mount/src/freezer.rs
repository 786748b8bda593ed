//! Keeps a mount's cgroups from running whenever it may not own its volume (C6), and harms nothing in an outage (C7).
//!
//! | When | What happens to them | Who does it |
//! |---|---|---|
//! | The [`Lease`] expires, and is renewed | They are frozen and [pinned](Pin), and thawed | A thread of the mount |
//! | The volume is lost | They are frozen and killed | The same |
//! | That thread is late, or cannot freeze or pin one | The mount is continued if it is stopped, and otherwise killed | The kernel, by a [`Deadline`] |
//! | The mount dies | They are frozen and killed, and thawed once the file system is shut down | A [`Guard`] |

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_gateway::Lease;
use parvol_io::{Deadline, mailbox, now};
use rustix::thread::{ClockId, clock_nanosleep_absolute};
use tracing::{info, warn};

use crate::anchor::{Anchor, Anchors};
use crate::cgroup::{Cgroup, Hold};
use crate::guard::Guard;
use crate::pin::Pin;
use crate::{escape, strays, tasks};

/// How late the freezing may be. A successor waits 2 s beyond the lease, and the rest of that is the guard's.
const GRACE: Duration = Duration::from_millis(1500);
/// How often the lease is read while it runs, and the guard is looked at.
const SLOW_POLL: Duration = Duration::from_millis(500);
/// How often it is read while it has expired.
const POLL: Duration = Duration::from_millis(100);

/// A mount's cgroups. It starts nothing until it has one.
#[derive(Clone)]
pub struct Freezer(Arc<Shared>);

struct Shared {
    /// A snapshot has none.
    lease: Option<Lease>,
    state: Mutex<State>,
    /// See [`Freezer::lifeline`]. It is dropped before the guard, which waits for its end.
    lifeline: (PipeReader, PipeWriter),
    /// It has a lock of its own, so that starting a process does not hold up the freezing.
    guard: Mutex<Option<Guard>>,
}

#[derive(Default)]
struct State {
    cgroups: Vec<Member>,
    /// From the first cgroup on.
    deadline: Option<Deadline>,
    is_lost: bool,
    is_closed: bool,
}

struct Member {
    cgroup: Cgroup,
    /// While it is frozen.
    hold: Option<Hold>,
    /// A command's cgroup needs none, and nor does any once the file system gives no more old data.
    pin: Option<Pin>,
}

impl Freezer {
    /// `lease` has been renewed by the time of the first [`add`](Self::add).
    pub fn new(lease: Option<Lease>) -> io::Result<Self> {
        let (state, guard) = Default::default();
        Ok(Self(Arc::new(Shared { lease, state, lifeline: io::pipe()?, guard })))
    }

    /// If this process dies, the cgroups stay frozen until every copy of this is closed. It is for whoever then shuts
    /// the file system down.
    pub fn lifeline(&self) -> BorrowedFd<'_> {
        self.0.lifeline.1.as_fd()
    }

    /// Whether it has been given a cgroup. It then has one for as long as it has a lease.
    pub fn has_cgroup(&self) -> bool {
        self.state().deadline.is_some()
    }

    /// Takes on a cgroup that has been [checked](Cgroup::check). If the lease has expired, that is frozen at once.
    /// The calling thread must last as long as the mount.
    pub fn add(&self, cgroup: Cgroup) -> Result<()> {
        let mut guard = self.guard();
        let mut all = self.cgroups();
        let is_new = !all.contains(&cgroup);
        if is_new {
            all.push(cgroup.clone());
        }
        self.state().check_open()?;
        let needs_pin = is_new && self.0.lease.is_some() && !cgroup.is_commands();
        let pin = needs_pin.then(|| Pin::new(&cgroup)).transpose()?;
        if is_new {
            // The last mount may have died since the check.
            cgroup.take_over()?;
            guard.replace(Guard::killing(&all, &self.0.lifeline.0)?).into_iter().for_each(Guard::dismiss);
        }
        let mut state = self.state();
        if state.deadline.is_none() {
            let deadline = Deadline::new().context("cannot make a timer")?;
            escape::die_when_paused(&deadline)?;
            let ((changes, changed), freezer, keeper) = (mpsc::channel(), self.clone(), self.clone());
            mailbox::spawn("keep guard", move || keeper.keep_guard(&changed))?;
            mailbox::spawn("freezer", move || freezer.follow_lease(&changes))?;
            state.deadline = Some(deadline);
        }
        if is_new {
            state.cgroups.push(Member { cgroup, hold: None, pin });
        }
        self.step(&mut state);
        state.check_open()
    }

    /// Forgets a cgroup that is empty or has gone, unless it is the last. A repeat succeeds.
    pub fn remove(&self, path: &Path) -> Result<()> {
        let (mut guard, mut others) = (self.guard(), self.cgroups());
        let Some(place) = others.iter().position(|it| it.path() == path) else { return Ok(()) };
        ensure!(
            others.remove(place).is_empty(),
            "{} has processes, which may have the volume's data; end them first",
            path.display()
        );
        ensure!(
            !others.is_empty() || self.0.lease.is_none(),
            "{} is the mount's only cgroup, and other hosts rely on it to stop the database; add the database's new \
             cgroup first, or mount the volume again",
            path.display()
        );
        let successor = Guard::killing(&others, &self.0.lifeline.0)?;
        guard.replace(successor).into_iter().for_each(Guard::dismiss);
        let mut member = self.state().cgroups.remove(place);
        member.thaw();
        member.pin.into_iter().for_each(Pin::end);
        Ok(())
    }

    /// The volume is lost. Whatever is in the cgroups, or enters them, is killed until they are [let go](Self::let_go).
    pub fn kill(&self) {
        let mut state = self.state();
        let is_news = !std::mem::replace(&mut state.is_lost, true);
        self.step(&mut state);
        drop(state);
        if is_news {
            self.cgroups().iter().for_each(|it| warn!("killed the processes in {}", it.path().display()));
        }
    }

    /// After a loss, once the file system gives no more old data: thaws and forgets the cgroups if all are empty, so that
    /// another mount can use them.
    pub fn let_go(&self) {
        self.state().drop_pins();
        if self.cgroups().iter().all(Cgroup::is_empty) {
            self.close();
        }
    }

    /// The mount ends. After a loss, a process that could not be killed stays frozen.
    pub fn close(&self) {
        let mut guard = self.guard();
        self.state().drop_pins();
        let is_lost = self.state().is_lost;
        let mut survivors = self.cgroups();
        survivors.retain(|cgroup| is_lost && !cgroup.await_empty());
        let mut state = self.state();
        state.is_closed = true;
        state.cgroups.drain(..).filter(|it| !survivors.contains(&it.cgroup)).for_each(|mut it| it.thaw());
        state.deadline.iter().for_each(Deadline::clear);
        drop(state);
        guard.take().into_iter().for_each(Guard::dismiss);
        for cgroup in survivors {
            warn!(
                "{} stays frozen, since a process there has not ended; kill that from outside its PID namespace",
                cgroup.path().display()
            );
        }
    }

    /// Tells of each change, and leaves the logging to another thread, since that may block.
    fn follow_lease(&self, changes: &Sender<bool>) {
        tasks::raise_priority();
        let mut was_expired = false;
        loop {
            let mut state = self.state();
            if state.is_closed {
                return;
            }
            let (left, is_lost) = (self.step(&mut state), state.is_lost);
            drop(state);
            if !is_lost && std::mem::replace(&mut was_expired, left.is_none()) != was_expired {
                changes.send(was_expired).ok();
            }
            // This clock counts the time for which the host sleeps, as the lease's does.
            let wake = Duration::from_nanos((now() + left.map_or(POLL, |left| left.min(SLOW_POLL))).nanos);
            clock_nanosleep_absolute(ClockId::Boottime, &wake.try_into().expect("it is near")).ok();
        }
    }

    /// Brings the cgroups into line with the lease. Gives for how long they may run, if at all.
    fn step(&self, state: &mut State) -> Option<Duration> {
        let State { cgroups, deadline: Some(deadline), is_lost, is_closed: false } = state else {
            return None;
        };
        let (end, now) = (self.0.lease.as_ref().map(Lease::end), now());
        let has_expired = end.is_some_and(|end| now >= end);
        if !*is_lost && !has_expired {
            // The deadline comes first, so that no pause can leave them thawed without one.
            end.inspect(|&end| deadline.set(end, GRACE));
            cgroups.iter_mut().for_each(Member::thaw);
            return Some(end.map_or(SLOW_POLL, |end| end - now));
        }
        // Pinning may take a while, so all are frozen first.
        let mut are_stopped = cgroups.iter_mut().fold(true, |all, it| it.freeze() & all);
        // No takeover returns before the lease has expired.
        if has_expired {
            are_stopped = cgroups.iter_mut().fold(true, |all, it| it.pin_and_freeze() & all);
        }
        are_stopped = cgroups.iter().fold(are_stopped, |all, it| strays::put_back(&it.cgroup) & all);
        if *is_lost {
            cgroups.iter().for_each(|it| _ = it.cgroup.kill());
        }
        if are_stopped {
            deadline.clear();
        }
        None
    }

    fn keep_guard(&self, changes: &Receiver<bool>) {
        loop {
            match changes.recv_timeout(SLOW_POLL) {
                Ok(true) => warn!(
                    "nobody confirms that this mount still owns its volume, so its cgroups are frozen until somebody does"
                ),
                Ok(false) => info!("this mount still owns its volume, and its users go on"),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let mut guard = self.guard();
            if guard.as_mut().is_some_and(Guard::has_ended)
                && let Ok(successor) = Guard::killing(&self.cgroups(), &self.0.lifeline.0)
            {
                *guard = Some(successor);
                warn!("the process that guards the cgroups has ended, and another replaces it");
            }
            drop(guard);
            self.start_spare_anchors();
        }
    }

    /// The state is not locked while a process starts.
    fn start_spare_anchors(&self) {
        let is_needed = || self.state().anchors_without_spare().is_some();
        while is_needed()
            && let Ok(spare) = Anchor::new()
        {
            if let Some(anchors) = self.state().anchors_without_spare() {
                anchors.spare = Some(spare);
            }
        }
    }

    fn cgroups(&self) -> Vec<Cgroup> {
        self.state().cgroups.iter().map(|it| it.cgroup.clone()).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("a panic ends the process")
    }

    fn guard(&self) -> MutexGuard<'_, Option<Guard>> {
        self.0.guard.lock().expect("a panic ends the process")
    }
}

impl Member {
    /// Gives whether it is frozen or does not exist.
    fn freeze(&mut self) -> bool {
        self.cgroup.freeze().map(|hold| self.hold = hold).is_ok() || self.hold.is_some()
    }

    /// Gives whether it is frozen, and will stay so.
    fn pin_and_freeze(&mut self) -> bool {
        let is_pinned = self.pin.as_mut().is_none_or(|pin| pin.insert(&self.cgroup));
        // It may be new, and may be thawed until it is protected.
        let is_protected = self.freeze() && self.pin.as_mut().is_none_or(|pin| pin.protection.apply());
        is_pinned & is_protected & self.freeze()
    }

    fn thaw(&mut self) {
        self.pin.iter_mut().for_each(Pin::pull);
        self.hold.take().into_iter().for_each(|hold| self.cgroup.thaw(hold));
    }
}

impl State {
    fn drop_pins(&mut self) {
        self.cgroups.iter_mut().for_each(|it| it.pin = None);
    }

    fn anchors_without_spare(&mut self) -> Option<&mut Anchors> {
        let mut all = self.cgroups.iter_mut().filter_map(|it| Some(&mut it.pin.as_mut()?.anchors));
        all.find_map(|it| it.lacks_spare().then_some(it))
    }

    fn check_open(&self) -> Result<()> {
        ensure!(
            !self.is_lost && !self.is_closed,
            "the mount has lost its volume or is ending; mount it again"
        );
        Ok(())
    }
}
