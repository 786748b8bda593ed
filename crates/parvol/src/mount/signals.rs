//! What signals do to a mount: the first goes to its command if it has one, and unmounts it once it is free, and
//! a later one cuts it off. SIGUSR1 replaces its gateway.

use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_mount::{Message, SIGNAL_ECHO};
use signal_hook::consts::SIGUSR1;
use signal_hook::iterator::Signals;
use tracing::warn;

use super::{command, gateways};
use crate::process;

/// How long stopping may take before the operator is told how to end the wait.
const LONG: Duration = Duration::from_secs(10);

/// From now on these signals do not kill the process. They wait for [`forward`].
pub fn catch() -> Result<Signals> {
    let signals = process::stop_signals(false)?;
    signals.add_signal(SIGUSR1)?;
    Ok(signals)
}

/// Whether one of the signals so far asks for a stop. It takes them all.
pub fn take_stop(signals: &mut Signals) -> bool {
    signals.pending().any(|signal| signal != SIGUSR1)
}

/// The first signal also calls `stop_waiting`, for a mount whose volume is not ready yet. A repeated one also aborts
/// the gateway, because the supervisor may be waiting for a chunk that has no majority.
pub fn forward(
    mut signals: Signals,
    supervisor: Sender<Message>,
    stop_waiting: impl Fn() + Send + 'static,
    gateways: gateways::Handle,
    command: Option<command::Handle>,
) -> Result<()> {
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut first = None;
        for signal in signals.forever() {
            if signal == SIGUSR1 {
                gateways.reload();
                continue;
            }
            if first.is_none() {
                // The stop goes on without this advice if no thread can be had.
                _ = thread::Builder::new().spawn(|| {
                    thread::sleep(LONG);
                    warn!("still stopping; another signal cuts the file system off as a crash would");
                });
            }
            if first.get_or_insert_with(Instant::now).elapsed() < SIGNAL_ECHO {
                let has_command = command.as_ref().is_some_and(|command| command.stop(signal));
                supervisor.send(if has_command { Message::CommandStopping } else { Message::Stop }).ok();
                stop_waiting();
            } else {
                supervisor.send(Message::CutOff).ok();
                gateways.abort();
            }
        }
    })?;
    Ok(())
}
