//! The managers' copy of the file of clients, for a gateway on another host to which this one's address moves (C3).
//!
//! A new writer waits for that copy, but only for a moment: the data path needs no manager (C12). It is stored when one is back.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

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
    /// For each list that was sent, whether the volume still had this owner.
    outcomes: Receiver<bool>,
    unanswered: usize,
    /// Until when the last is waited for.
    due: Instant,
    is_refused: bool,
}

/// What has become of the last list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Stored,
    Awaited,
    Overdue,
    /// A later owner has read the copy already.
    Refused,
}

impl ClusterCopy {
    /// Call it once the attachment has its epoch, from when no earlier gateway can change the copy.
    pub fn load(&self, managers: &Managers, id: AttachmentId) {
        let start = |lists| {
            let ((to_store, queue), (tell, outcomes), managers) =
                (mpsc::channel(), mpsc::channel(), managers.clone());
            mailbox::spawn("clients", move || keep_stored(managers, id, &queue, &tell))?;
            Ok(Loaded { lists, to_store, outcomes, unanswered: 0, due: Instant::now(), is_refused: false })
        };
        let lists = managers
            .client_lists(id.volume)
            .or_else(|it| if it.is_unknown_call() { Ok(Vec::new()) } else { Err(it) });
        let loaded: io::Result<_> = lists.map_err(io::Error::other).and_then(start);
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
            loaded.unanswered += 1;
            loaded.due = Instant::now() + if is_overdue { Duration::ZERO } else { STORE_WAIT };
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        let mut guard = self.lock();
        let Some(loaded) = guard.as_mut() else { return Progress::Refused };
        for is_owner in loaded.outcomes.try_iter() {
            loaded.unanswered -= 1;
            loaded.is_refused |= !is_owner;
        }
        match loaded.unanswered {
            _ if loaded.is_refused => Progress::Refused,
            0 => Progress::Stored,
            _ if Instant::now() < loaded.due => Progress::Awaited,
            _ => Progress::Overdue,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Loaded>> {
        self.0.lock().expect("a panic ends the process")
    }
}

fn shortened(lines: &str) -> String {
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

/// Stores the latest list, and answers for those that it has skipped too.
fn keep_stored(
    mut managers: Managers,
    id: AttachmentId,
    queue: &Receiver<ClientList>,
    outcomes: &Sender<bool>,
) {
    let mut serial = 0;
    while let Ok(mut list) = queue.recv() {
        let answered = serial;
        serial += 1;
        let is_owner = loop {
            queue.try_iter().for_each(|later| (list, serial) = (later, serial + 1));
            match managers
                .store_clients(id.volume, &StoreClients { epoch: id.epoch, serial, list: list.clone() })
            {
                Err(CallError::Changed(_)) => break false,
                Err(error) if !error.is_unknown_call() => thread::sleep(RETRY),
                _ => break true,
            }
            if let Some(renewed) = managers.credential().and_then(Credential::renewed) {
                managers = managers.with_credential(Some(renewed));
            }
        };
        (answered..serial).for_each(|_| _ = outcomes.send(is_owner));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_keeps_the_writer_and_the_latest_replaced() {
        let line = |index| format!("replaced name {index:04}\n");
        let short = shortened(&format!("writer unknown\n{}", String::from_iter((0..4096).map(line))));
        assert!(short.starts_with("writer unknown\n") && short.ends_with(&line(4095)));
        assert!((CLIENT_LIST_BYTES - line(0).len()..=CLIENT_LIST_BYTES).contains(&short.len()));
        assert_eq!((shortened(""), shortened(&line(1))), (String::new(), line(1)));
    }
}
