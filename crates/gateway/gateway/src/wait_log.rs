//! A gateway's thread that logs why its attachment waits. Only a manager knows the cause and the remedy.

use std::thread;
use std::time::Duration;

use parvol_api::Health;
use parvol_api::remote::Managers;
use parvol_io::mailbox::Mailbox;
use tracing::warn;

use crate::event_loop::Message;

/// Longer than an attachment takes beside an election.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Runs until the attachment is ready or has ended.
pub(crate) fn run(managers: &Managers, name: &str, mailbox: &Mailbox<Message>) {
    let mut logged = None;
    loop {
        thread::sleep(ASK_EVERY);
        if mailbox.ask(Message::IsAttaching) != Some(true) {
            return;
        }
        if let Ok(volume) = managers.volume(name)
            && volume.chunks.iter().any(|chunk| chunk.health == Health::Unavailable)
            && let Some(worst) = volume.summary.problems.into_iter().next()
            && logged.as_ref() != Some(&worst)
        {
            warn!("{worst}");
            logged = Some(worst);
        }
    }
}
