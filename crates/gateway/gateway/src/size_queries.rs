//! A gateway's thread that asks the managers for the volume's size when its front end wants to know.

use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use parvol_api::remote::Managers;
use parvol_io::mailbox::{self, Mailbox};

use crate::Error;
use crate::event_loop::Message;

/// Returns where to send queries. `name` is `None` for a snapshot, whose size is fixed.
pub(crate) fn start(
    managers: &Managers,
    name: Option<String>,
    mailbox: &Mailbox<Message>,
) -> Result<Sender<()>, Error> {
    let (managers, mailbox) = (managers.with_retry_for(Duration::ZERO), mailbox.clone());
    let (sender, queries) = mpsc::channel();
    let run = move || {
        for () in queries {
            // A layout would not do: it keeps the old size until the nodes have stored the new one.
            let volume = name.as_ref().and_then(|name| managers.volume(name).ok());
            mailbox.send(Message::Size(volume.map(|volume| volume.summary.size)));
        }
    };
    mailbox::spawn("size", run).map_err(Error::Start)?;
    Ok(sender)
}
