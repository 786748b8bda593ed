//! What signals do to a mount: the first goes to its command if it has one, and unmounts it once it is free, and
//! a later one cuts it off. SIGUSR1 replaces its gateway. A standby's mount leaves stopping to its standby.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_io::mailbox;
use parvol_mount::{Message, SIGNAL_ECHO};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGUSR1;
use signal_hook::iterator::Signals;
use tracing::warn;

use super::standby::{Assignment, Notice, Order};
use super::{command, gateways};
use crate::process;

/// How long stopping may take before the operator is told how to end the wait.
const LONG: Duration = Duration::from_secs(10);

/// What a signal asks for. Each process counts only its own, so one signal to them all is never taken for two.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Request {
    Reload,
    /// With the signal's number.
    Stop(i32),
    CutOff,
}

/// From now on these signals do not kill the process. They wait for [`listen`].
pub fn catch() -> Result<Signals> {
    let signals = process::stop_signals(false)?;
    signals.add_signal(SIGUSR1)?;
    Ok(signals)
}

/// Whether one of the signals so far asks for a stop. It takes them all.
pub fn take_stop(signals: &mut Signals) -> bool {
    signals.pending().any(|signal| signal != SIGUSR1)
}

/// Calls `hear` on a thread.
pub fn listen(mut signals: Signals, hear: impl Fn(Request) + Send + 'static) -> Result<()> {
    Ok(mailbox::spawn("signals", move || {
        let mut first = None;
        for signal in signals.forever() {
            if signal == SIGUSR1 {
                hear(Request::Reload);
                continue;
            }
            if first.is_none() {
                // The stop goes on without this advice if no thread can be had.
                _ = thread::Builder::new().spawn(|| {
                    thread::sleep(LONG);
                    warn!("still stopping; another signal cuts the file system off as a crash would");
                });
            }
            let is_first = first.get_or_insert_with(Instant::now).elapsed() < SIGNAL_ECHO;
            hear(if is_first { Request::Stop(signal) } else { Request::CutOff });
        }
    })?)
}

/// Carries out what signals or the mount's standby ask for. A stop also calls `stop_waiting`, for a mount whose volume is
/// not ready yet. A cut also aborts the gateway, because the supervisor may be waiting for a chunk that has no majority.
pub fn forward(
    signals: Signals,
    supervisor: Sender<Message>,
    stop_waiting: impl Fn() + Send + Sync + 'static,
    gateways: gateways::Handle,
    command: Option<command::Handle>,
    standby: Option<Assignment>,
) -> Result<()> {
    let obey = Arc::new(move |order| {
        let message = match order {
            Order::Reload => return gateways.reload(),
            Order::Thaw => Message::CommandStopping,
            Order::Unmount => Message::Stop,
            Order::Vacate => Message::Vacate,
            Order::CutOff => Message::CutOff,
        };
        supervisor.send(message).ok();
        stop_waiting();
        if matches!(order, Order::CutOff) {
            gateways.abort();
        }
    });
    if let Some(standby) = standby {
        let obey = obey.clone();
        mailbox::spawn("orders", move || standby.orders().for_each(&*obey))?;
    }
    listen(signals, move |request| match (request, standby) {
        (Request::Reload, _) => obey(Order::Reload),
        (_, Some(standby)) => standby.tell(&Notice::Asked(request)),
        (Request::Stop(signal), None) if command.as_ref().is_some_and(|it| it.stop(signal)) => {
            obey(Order::Thaw)
        }
        (Request::Stop(_), None) => obey(Order::Unmount),
        (Request::CutOff, None) => obey(Order::CutOff),
    })
}
