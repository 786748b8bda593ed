//! Looks after a mounted file system until it has gone.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use tracing::{error, warn};

use crate::copies::unmount_from_commands;
use crate::eviction::{Eviction, check_privileges};
use crate::{Device, DirtyLimit, Fence, Growth, Mount, MountPoint, Trimmer, check_readable};

/// How often the mount is looked at.
const POLL: Duration = Duration::from_millis(200);
/// Looking at a busy mount may search all processes. The pause after that is this many times as long, up to a limit.
const REST_RATIO: u32 = 50;
const LONGEST_POLL: Duration = Duration::from_secs(5);
/// How long others may keep a file system busy that is to be [vacated](Message::Vacate).
const VACATE_WAIT: Duration = Duration::from_secs(5);
/// Signals closer together than this are one request: some service managers send each of theirs twice.
pub const SIGNAL_ECHO: Duration = Duration::from_secs(1);

/// What a [`Supervisor`] is told.
pub enum Message {
    /// Unmount as soon as nothing uses the file system.
    Stop,
    /// The same, but the database has ended and another host may be waiting. So whatever else uses the file system for long
    /// is cut off, once everything has been written.
    Vacate,
    /// The mount's command has been told to stop.
    CommandStopping,
    /// It has ended, so unmount as for [`Message::Stop`].
    CommandEnded,
    /// The gateway has been told to stop, whatever uses it.
    CutOff,
    /// The gateway fails all requests from now on, for this reason.
    Lost(Error),
    /// The gateway has no client any more.
    Disconnected,
    /// The volume has this larger size now.
    Grown(u64),
    /// This is now the smallest reserve of the volume's nodes.
    Reserve(u64),
}

/// A mounted file system, and what to do when it loses its volume.
pub struct Supervisor<'a> {
    /// The file system.
    pub mount: &'a Mount,
    /// What it is mounted from.
    pub device: &'a mut dyn Device,
    /// What it is mounted on.
    pub point: &'a MountPoint,
    /// Renewed while all is well.
    pub limit: Option<&'a DirtyLimit>,
    /// Makes both follow the size of the volume.
    pub growth: Growth,
    /// Gives back the space of deleted files, while all is well.
    pub trimmer: Option<Trimmer>,
    /// Shuts the file system down before the device is disconnected.
    pub fence: &'a Fence,
    /// Whether a loss kills the processes that have files open for writing.
    pub kills_writers: bool,
    /// Called once, at a loss. It must close the kernel's connection.
    pub on_loss: &'a dyn Fn(&Error),
}

impl Supervisor<'_> {
    /// Returns when the file system has gone. It is unmounted on request, and when it has lost its volume.
    pub fn run(mut self, messages: &Receiver<Message>) -> Result<()> {
        let (point, mut eviction) =
            (self.point.path().display(), Eviction::new(self.mount.id(), self.kills_writers));
        let (mut stopping, mut loss, mut busy_since, mut advised) = (false, None, None, false);
        let (mut poll, mut vacates) = (POLL, false);
        loop {
            let trouble = match messages.recv_timeout(poll) {
                Ok(Message::Lost(reason)) => Some(reason),
                Ok(Message::Disconnected) => Some(anyhow!(
                    "{} lost its connection, and `dmesg` may say why",
                    self.device.path().display()
                )),
                Ok(Message::CutOff) => return Err(self.cut_off(&mut eviction)),
                Ok(Message::Stop) if loss.is_some() => break,
                Ok(
                    message @ (Message::Stop
                    | Message::Vacate
                    | Message::CommandEnded
                    | Message::CommandStopping),
                ) => {
                    stopping |= !matches!(message, Message::CommandStopping);
                    vacates |= matches!(message, Message::Vacate);
                    // Its users could not stop while their writes wait.
                    if loss.is_none() && self.mount.present_point().is_some() {
                        self.mount.thaw(self.device).ok();
                    }
                    None
                }
                Ok(Message::Grown(size_bytes)) => {
                    self.growth.request(size_bytes);
                    self.device.check().err()
                }
                Ok(Message::Reserve(bytes)) => {
                    self.limit.inspect(|limit| limit.set_reserve(bytes));
                    self.device.check().err()
                }
                Err(_) => self.device.check().err(),
            };
            if let Some(trouble) = trouble.filter(|_| loss.is_none()) {
                error!("{trouble}; nothing more can be read from or written to {point}");
                (self.on_loss)(&trouble);
                loss = Some(trouble);
            }
            let began = Instant::now();
            if loss.is_some() {
                self.evict(&mut eviction);
            } else if !stopping && let Some(point) = self.mount.present_point() {
                self.limit.inspect(|limit| limit.renew());
                self.trimmer.iter_mut().for_each(|trimmer| trimmer.advance(&point));
                self.growth.advance(point, self.device);
                continue;
            }
            if !self.growth.is_running() && self.try_unmount() {
                // An unmount succeeds even if its writes fail.
                loss = loss.or_else(|| check_readable(self.device).err());
                let is_cut_off = messages.try_iter().any(|message| matches!(message, Message::CutOff));
                ensure!(!is_cut_off, self.cut_off(&mut eviction));
                break;
            }
            let busy_for = busy_since.get_or_insert_with(Instant::now).elapsed();
            if vacates && busy_for >= VACATE_WAIT && !self.growth.is_running() {
                if loss.is_none() {
                    self.vacate(&mut eviction)?;
                }
                break;
            }
            if advised {
                poll = (REST_RATIO * began.elapsed()).clamp(POLL, LONGEST_POLL);
            }
            // The advice comes only when another signal would count.
            if busy_for < SIGNAL_ECHO {
                continue;
            }
            // Whoever keeps it busy may freeze it at any time.
            if loss.is_none() && !self.device.is_unused() {
                self.mount.thaw(self.device).ok();
                if self.device.is_unused() {
                    continue;
                }
            }
            if !vacates && !std::mem::replace(&mut advised, true) {
                warn!(
                    "{point} is busy and will be unmounted once it is free: stop what uses it (`fuser -vm {}` \
                     lists that; a container may hold it too), or send another signal to cut it off as a crash would",
                    self.device.path().display()
                );
            }
        }
        loss.map_or(Ok(()), Err)
            .with_context(|| format!("{point} was lost, and kept only what had been synced"))
    }

    /// Gives whether the file system has let go of the device.
    fn try_unmount(&self) -> bool {
        if self.mount.unmount().is_err() {
            return false;
        }
        // Without the privileges, the users would not be seen.
        if !self.device.is_unused() && check_privileges().is_ok() && !self.mount.has_users() {
            unmount_from_commands(self.mount.id());
            self.point.remove().ok();
        }
        self.device.is_unused()
    }

    /// A stall holds it up, so that nothing is lost that was written before it.
    fn vacate(&mut self, eviction: &mut Eviction) -> Result<()> {
        let point = self.point.path().display();
        let synced = self.mount.sync(self.device).and_then(|()| check_readable(self.device));
        let reason = anyhow!("{point} is still busy, although the command has ended");
        warn!("{reason}; cutting off whatever uses it");
        (self.on_loss)(&reason);
        self.evict(eviction);
        synced.with_context(|| format!("{point} was cut off, and kept only what had been synced"))
    }

    fn evict(&mut self, eviction: &mut Eviction) {
        self.fence.shut_down(self.kills_writers);
        self.device.disconnect();
        // Without its guard, the device's number may be another file system's by now, or become so during the round.
        let stand_in = self.device.check().is_err().then(|| self.device.node().open());
        if stand_in.is_none() || self.mount.present_point().is_some() {
            eviction.run_round(&|| ());
        }
        if self.mount.can_shut_down() {
            self.fence.freezer().let_go();
        }
    }

    fn cut_off(&mut self, eviction: &mut Eviction) -> Error {
        self.evict(eviction);
        anyhow!(
            "{} was cut off, and kept only what had been synced; the next mount replays its journal",
            self.point.path().display()
        )
    }
}
