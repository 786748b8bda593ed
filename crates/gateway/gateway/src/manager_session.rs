//! A gateway's thread that carries the volume's queries to the managers, and their replies back.

use std::sync::mpsc::Receiver;
use std::time::Instant;

use parvol_api::remote::Managers;
use parvol_types::VolumeId;
use parvol_types::ownership::OwnerQuery;
use tracing::debug;

use crate::event_loop::Message;
use crate::reporter::Reporter;

/// Runs until the event loop has gone. The volume itself tells from the replies whether its session is unbroken.
pub(crate) fn run(managers: Managers, volume: VolumeId, queries: Receiver<OwnerQuery>, reporter: &Reporter) {
    for query in queries {
        let (made_at, report) = (Instant::now(), reporter.report_if_due());
        let answer = managers.query_and_report(volume, &query, report.as_ref());
        let (reply, unseen_chunk) =
            answer.inspect_err(|error| debug!("no session with a manager: {error}")).ok().unzip();
        reporter.mailbox.send(Message::ManagerReply(reply));
        if let Some(unseen_chunk) = report.and(unseen_chunk) {
            reporter.note_answer(made_at, unseen_chunk);
        }
    }
}
