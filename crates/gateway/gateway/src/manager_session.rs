//! A gateway's thread that carries the volume's queries to the managers, and their replies back.

use std::sync::mpsc::Receiver;

use parvol_api::remote::Managers;
use parvol_io::mailbox::Mailbox;
use parvol_types::VolumeId;
use parvol_types::ownership::OwnerQuery;
use tracing::debug;

use crate::event_loop::Message;

/// Runs until the event loop has gone. The volume itself tells from the replies whether its session is unbroken.
pub(crate) fn run(
    managers: Managers,
    volume: VolumeId,
    queries: Receiver<OwnerQuery>,
    mailbox: &Mailbox<Message>,
) {
    for query in queries {
        let reply = managers.query_as_owner(volume, &query);
        mailbox.send(Message::ManagerReply(
            reply.inspect_err(|error| debug!("no session with a manager: {error}")).ok(),
        ));
    }
}
