//! A gateway's reports to the managers. They travel with its queries, and a thread sends them while those fail,
//! are slow or have ended.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use parvol_api::remote::Managers;
use parvol_api::{GatewayReport, HEARTBEAT};
use parvol_io::mailbox::Mailbox;
use parvol_types::VolumeId;
use parvol_types::version::Program;

use crate::event_loop::Message;

/// How much a report may be early or late, so as to share a query's request.
const SLACK: Duration = Duration::from_millis(150);

pub(crate) struct Reporter {
    pub mailbox: Mailbox<Message>,
    /// When the last report that a manager took was made.
    reported_at: Mutex<Option<Instant>>,
}

impl Reporter {
    pub fn new(mailbox: Mailbox<Message>) -> Self {
        Self { mailbox, reported_at: Mutex::default() }
    }

    /// A report to go with a query, if one is about due.
    pub fn report_if_due(&self) -> Option<GatewayReport> {
        self.until(HEARTBEAT - SLACK).is_zero().then(|| self.mailbox.ask(Message::Measure))?
    }

    /// Takes a manager's answer to a report.
    pub fn note_answer(&self, made_at: Instant, unseen_chunk: Option<u32>) {
        *self.reported_at.lock().expect("nothing panics with it") = Some(made_at);
        unseen_chunk.map(|chunk| self.mailbox.send(Message::CheckHealth(chunk)));
    }

    /// Sends each report that no query has carried, until the event loop has gone.
    /// The next report makes up for a lost one.
    pub fn run(&self, managers: &Managers, volume: VolumeId) {
        loop {
            let wait = self.until(HEARTBEAT + SLACK);
            if !wait.is_zero() {
                thread::sleep(wait);
                continue;
            }
            let made_at = Instant::now();
            let Some(report) = self.mailbox.ask(Message::Measure) else { return };
            match managers.report(volume, &report) {
                Ok(unseen_chunk) => self.note_answer(made_at, unseen_chunk),
                Err(_) => thread::sleep(HEARTBEAT),
            }
        }
    }

    /// How long it is until the last report has this age.
    fn until(&self, age: Duration) -> Duration {
        let reported_at = *self.reported_at.lock().expect("nothing panics with it");
        reported_at.map_or(Duration::ZERO, |at| age.saturating_sub(at.elapsed()))
    }
}

/// Reports each second for an attachment that owns nothing. It is only listed.
pub(crate) fn run_reader(managers: &Managers, volume: VolumeId, name: String, mailbox: &Mailbox<Message>) {
    let report = parvol_api::ReaderReport { name, token: rand::random(), program: Program::OWN };
    while mailbox.ask(Message::IsAttaching).is_some() {
        managers.report_reader(volume, &report).ok();
        thread::sleep(HEARTBEAT);
    }
}
