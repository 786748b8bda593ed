//! The managers' copy of the file of clients, for a gateway on another host to which this one's address moves (C3).
//!
//! A new writer waits for that copy, but only for a moment: the data path needs no manager (C12). It is stored when one is back,
//! and until then a [note](parvol_types::client_note) stands in for it. Below level 3 it is offered until the level has risen.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use parvol_api::ErrorCode;
use parvol_api::nbd_clients::{CLIENT_LIST_BYTES, ClientList, StoreClients};
use parvol_api::remote::{CallError, Managers};
use parvol_gateway::AttachmentId;
use parvol_io::mailbox;
use parvol_tls::Credential;
use tracing::warn;

const STORE_WAIT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(500);

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ClusterCopy(Arc<Mutex<Option<Loaded>>>);

#[derive(Debug)]
struct Loaded {
    lists: Vec<ClientList>,
    to_store: Sender<ClientList>,
    /// What has become of the lists, which are numbered from 1.
    outcomes: Receiver<(u64, Progress)>,
    sent: u64,
    answered: (u64, Progress),
    /// Until when the last is waited for.
    due: Instant,
}

/// What has become of the last list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Stored,
    Awaited,
    Overdue,
    /// The managers answer, and cannot store it yet.
    Postponed,
    /// A later owner has read the copy already.
    Refused,
}

impl ClusterCopy {
    /// Call it once the attachment has its epoch, from when no earlier gateway can change the copy. Nobody can
    /// write without it, so it waits for a manager as the attachment itself has, unless the gateway `is_stopped`.
    pub fn load(&self, managers: &Managers, id: AttachmentId, is_stopped: impl Fn() -> bool) {
        let mut storing = managers.clone();
        let store = move |serial, list| {
            let stored = storing.store_clients(id.volume, &StoreClients { epoch: id.epoch, serial, list });
            if let Some(renewed) =
                storing.credential().filter(|_| stored.is_err()).and_then(Credential::renewed)
            {
                storing = storing.clone().with_credential(Some(renewed));
            }
            stored
        };
        let lists = loop {
            match managers.client_lists(id.volume) {
                Err(error) if error.is_unknown_call() => break Ok(Vec::new()),
                Err(error @ (CallError::Unreachable(_) | CallError::TooEarly(_))) if !is_stopped() => {
                    warn!("waiting to learn which NBD clients were replaced: {error}");
                    std::thread::sleep(RETRY);
                }
                answer => break answer,
            }
        };
        let loaded = lists.map_err(io::Error::other).and_then(|lists| Loaded::start(lists, store));
        *self.lock() = loaded
            .inspect_err(|error| warn!("cannot ask which NBD clients were replaced, so none may write until a restart can: {error}"))
            .ok();
    }

    /// `None` unless it has been loaded.
    pub(crate) fn lines(&self, port: u16) -> Option<String> {
        Some(
            self.lock()
                .as_ref()?
                .lists
                .iter()
                .filter(|it| it.port == port)
                .map(|it| it.lines.as_str())
                .collect(),
        )
    }

    /// Begins to store the lines. The first is kept, and as many of the last as fit.
    pub(crate) fn store(&self, port: u16, lines: &str) {
        // If an earlier list is overdue, no manager answers, and this one is not waited for.
        let is_overdue = self.progress() == Progress::Overdue;
        if let Some(loaded) = self.lock().as_mut() {
            loaded.to_store.send(ClientList { port, lines: shortened(lines) }).ok();
            loaded.sent += 1;
            loaded.due = Instant::now() + if is_overdue { Duration::ZERO } else { STORE_WAIT };
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        let mut guard = self.lock();
        let Some(loaded) = guard.as_mut() else { return Progress::Refused };
        for outcome in loaded.outcomes.try_iter() {
            if loaded.answered.1 != Progress::Refused {
                loaded.answered = outcome;
            }
        }
        match loaded.answered {
            (serial, progress) if serial == loaded.sent || progress == Progress::Refused => progress,
            _ if Instant::now() < loaded.due => Progress::Awaited,
            _ => Progress::Overdue,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Loaded>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Loaded {
    fn start(
        lists: Vec<ClientList>,
        store: impl FnMut(u64, ClientList) -> Result<(), CallError> + Send + 'static,
    ) -> io::Result<Self> {
        let ((to_store, queue), (tell, outcomes)) = (mpsc::channel(), mpsc::channel());
        mailbox::spawn("clients", move || keep_stored(store, &queue, &tell))?;
        Ok(Self { lists, to_store, outcomes, sent: 0, answered: (0, Progress::Stored), due: Instant::now() })
    }
}

pub(crate) fn shortened(lines: &str) -> String {
    let mut lines = Vec::from_iter(lines.split_inclusive('\n'));
    let mut bytes: usize = lines.iter().map(|line| line.len()).sum();
    let mut dropped = 0;
    while bytes > CLIENT_LIST_BYTES {
        dropped += 1;
        bytes -= lines[dropped].len();
    }
    lines.drain(1.min(lines.len())..(1 + dropped).min(lines.len()));
    lines.concat()
}

/// Offers the latest list until it is stored, or the volume has a later owner.
fn keep_stored(
    mut store: impl FnMut(u64, ClientList) -> Result<(), CallError>,
    queue: &Receiver<ClientList>,
    outcomes: &Sender<(u64, Progress)>,
) {
    let (mut serial, mut answered, mut owed) = (0, 0, None);
    loop {
        let next = if owed.is_some() { queue.recv_timeout(RETRY) } else { queue.recv().map_err(Into::into) };
        if next == Err(RecvTimeoutError::Disconnected) {
            return;
        }
        next.into_iter().chain(queue.try_iter()).for_each(|list| (owed, serial) = (Some(list), serial + 1));
        let Some(list) = owed.clone() else { continue };
        let progress = match store(serial, list) {
            Ok(()) => Progress::Stored,
            Err(CallError::Changed(_)) => Progress::Refused,
            Err(error) if error.code() == ErrorCode::Refused || error.is_unknown_call() => {
                Progress::Postponed
            }
            Err(_) => continue,
        };
        owed.take_if(|_| progress != Progress::Postponed);
        // A writer that has been let in learns of a later owner from the fence.
        if serial > answered || progress == Progress::Stored {
            outcomes.send((serial, progress)).ok();
        }
        answered = serial;
    }
}

#[cfg(test)]
impl ClusterCopy {
    /// Of managers that have these lines for port 1, and answer as `store` does.
    pub(crate) fn scripted(
        lines: &str,
        store: impl FnMut(u64, ClientList) -> Result<(), CallError> + Send + 'static,
    ) -> Self {
        let lists = vec![ClientList { port: 1, lines: lines.into() }];
        Self(Arc::new(Mutex::new(Some(Loaded::start(lists, store).unwrap()))))
    }
}

#[cfg(test)]
mod tests {
    use parvol_api::Rejection;
    use parvol_types::version::Level;

    use super::*;

    /// Bug 2570. No writer waits meanwhile.
    #[test]
    fn a_list_is_offered_until_the_managers_can_store_it() {
        let too_old = CallError::Rejected("the manager does not have this call".into(), ErrorCode::NotFound);
        let mut refusals = [too_old, Rejection::NeedsLevel("it", Level::THIRD).into()].into_iter();
        let ((to_store, queue), (tell, outcomes)) = (mpsc::channel(), mpsc::channel());
        let list = ClientList { port: 1, lines: "writer unknown\n".into() };
        to_store.send(list.clone()).unwrap();
        let store = move |_, offered| {
            assert_eq!(offered, list);
            refusals.next().map_or(Ok(()), Err)
        };
        std::thread::spawn(move || keep_stored(store, &queue, &tell));
        assert_eq!(outcomes.recv(), Ok((1, Progress::Postponed)));
        assert_eq!(outcomes.recv_timeout(Duration::from_secs(120)), Ok((1, Progress::Stored)));
    }

    #[test]
    fn a_long_list_keeps_the_writer_and_the_latest_replaced() {
        let line = |index| format!("replaced name {index:04}\n");
        let short = shortened(&format!("writer unknown\n{}", String::from_iter((0..4096).map(line))));
        assert!(short.starts_with("writer unknown\n") && short.ends_with(&line(4095)));
        assert!((CLIENT_LIST_BYTES - line(0).len()..=CLIENT_LIST_BYTES).contains(&short.len()));
        assert_eq!((shortened(""), shortened(&line(1))), (String::new(), line(1)));
    }
}
