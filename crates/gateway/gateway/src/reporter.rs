//! A gateway's thread that reports to the managers.

use std::thread;

use parvol_api::HEARTBEAT;
use parvol_api::remote::Managers;
use parvol_io::mailbox::Mailbox;
use parvol_types::VolumeId;
use parvol_types::version::Program;

use crate::event_loop::Message;

/// Reports for a gateway each second, until its event loop has gone.
/// The next report makes up for a lost one.
pub(crate) fn run(managers: Managers, volume: VolumeId, mailbox: &Mailbox<Message>) {
    while let Some(report) = mailbox.ask(Message::Measure) {
        if let Ok(Some(unseen_chunk)) = managers.report(volume, &report) {
            mailbox.send(Message::CheckHealth(unseen_chunk));
        }
        thread::sleep(HEARTBEAT);
    }
}

/// The same for an attachment that owns nothing. It is only listed.
pub(crate) fn run_reader(managers: &Managers, volume: VolumeId, name: String, mailbox: &Mailbox<Message>) {
    let report = parvol_api::ReaderReport { name, token: rand::random(), program: Program::OWN };
    while mailbox.ask(Message::IsAttaching).is_some() {
        managers.report_reader(volume, &report).ok();
        thread::sleep(HEARTBEAT);
    }
}
