//! Keeps a silent address from holding up a call that another manager could answer.
//!
//! A call goes only to an address that answered the last time. Any other is first asked for its version, in a thread of
//! its own. So a change is still sent to one manager at a time, and a caller that knows the active one starts no thread.

use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use parvol_types::version::Program;
use ureq::http::Method;

use super::Managers;

/// How long a probe may take before the call goes on to the next address.
const HEAD_START: Duration = Duration::from_millis(100);
/// While a probe is out, the others are asked again this often. One of them may be about to become active.
const ASK_AGAIN: Duration = Duration::from_millis(250);

/// What is known of an address.
pub(super) enum Reach {
    /// The call can be sent there.
    Answers,
    /// Pass over it.
    Unknown,
    OtherVersion(Option<Program>),
    Failed(ureq::Error),
}

enum Probe {
    None,
    Out,
    Ended(Reach),
}

/// The probes of one call. Those that outlive it end at their timeouts.
pub(super) struct Probes<'a> {
    managers: &'a Managers,
    /// One for each address.
    probes: Vec<Probe>,
    sender: Sender<(usize, Reach)>,
    results: Receiver<(usize, Reach)>,
}

impl<'a> Probes<'a> {
    pub fn new(managers: &'a Managers) -> Self {
        let (sender, results) = channel();
        Self { managers, probes: managers.addresses.iter().map(|_| Probe::None).collect(), sender, results }
    }

    /// Gives each probe's result once. If `may_start`, an address that has not answered is probed again.
    pub fn check(&mut self, turn: usize, may_start: bool) -> Reach {
        if matches!(self.probes[turn], Probe::None) {
            if self.probes.len() == 1 || self.managers.is_compatible[turn].load(Ordering::Relaxed) {
                return Reach::Answers;
            } else if !may_start {
                return Reach::Unknown;
            } else if self.start(turn).is_err() {
                // Without a thread, the call itself waits.
                return Reach::Answers;
            }
            let end = Instant::now() + HEAD_START;
            while matches!(self.probes[turn], Probe::Out)
                && self.receive(end.saturating_duration_since(Instant::now()))
            {}
        }
        match std::mem::replace(&mut self.probes[turn], Probe::None) {
            Probe::Ended(reach) => reach,
            out => {
                self.probes[turn] = out;
                Reach::Unknown
            }
        }
    }

    /// Gives whether some probe has yet to be [checked](Self::check), after waiting a little for one to end.
    pub fn wait(&mut self) -> bool {
        let has_ended = self.probes.iter().any(|it| matches!(it, Probe::Ended(_)));
        let is_out = self.probes.iter().any(|it| matches!(it, Probe::Out));
        if is_out && !has_ended {
            self.receive(ASK_AGAIN);
        }
        is_out || has_ended
    }

    fn start(&mut self, turn: usize) -> std::io::Result<()> {
        let (managers, sender) = (self.managers.clone(), self.sender.clone());
        thread::Builder::new().name("probe".into()).spawn(move || {
            let reach = match managers.attempt_if_compatible(turn, &Method::GET, "/v1/cluster", None) {
                Ok(Ok(_)) => Reach::Answers,
                Ok(Err(program)) => Reach::OtherVersion(program),
                Err(error) => Reach::Failed(error),
            };
            sender.send((turn, reach)).ok();
        })?;
        self.probes[turn] = Probe::Out;
        Ok(())
    }

    fn receive(&mut self, timeout: Duration) -> bool {
        self.results
            .recv_timeout(timeout)
            .map(|(turn, reach)| self.probes[turn] = Probe::Ended(reach))
            .is_ok()
    }
}
