//! Notices to systemd, for units of `Type=notify`. Outside such a unit they do nothing.

use std::fmt::Display;

use sd_notify::NotifyState;
use tracing::warn;

/// Lets the units that are ordered after this one start.
pub fn ready(status: &impl Display) {
    notify(NotifyState::Ready, status);
}

/// Stops the units that are bound to this one, without waiting for this process to end.
pub fn stopping(status: &impl Display) {
    notify(NotifyState::Stopping, status);
}

/// Whether this process is in such a unit.
pub fn is_listening() -> bool {
    std::env::var_os("NOTIFY_SOCKET").is_some()
}

fn notify(state: NotifyState, status: &impl Display) {
    let status = status.to_string().replace('\n', " ");
    if let Err(error) = sd_notify::notify(&[state, NotifyState::Status(&status)]) {
        warn!("cannot notify the service manager that NOTIFY_SOCKET names: {error}");
    }
}
