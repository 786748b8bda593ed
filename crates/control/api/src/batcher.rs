//! Combines calls that several threads make at about the same time into one.

use std::mem;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

const POISONED: &str = "nothing panics while it holds a batch";

/// The first caller of each batch sends it, so there is no thread for that.
#[derive(Debug)]
pub(crate) struct Batcher<Request, Reply> {
    open: Mutex<Vec<(Request, SyncSender<Reply>)>>,
    filled: Condvar,
    /// How long the first caller waits for the others.
    linger: Duration,
    /// Held while a batch is out, if only one may be.
    turn: Option<Mutex<()>>,
}

impl<Request, Reply> Batcher<Request, Reply> {
    /// Any number of batches may be out at once.
    pub fn concurrent(linger: Duration) -> Self {
        Self { open: Mutex::default(), filled: Condvar::new(), linger, turn: None }
    }

    /// A batch stays open until the one before it has been answered, so a slow server gets fewer and larger ones.
    pub fn serial(linger: Duration) -> Self {
        Self { turn: Some(Mutex::default()), ..Self::concurrent(linger) }
    }

    /// A batch that has `callers` requests does not linger. `send` gives one reply for each request, in order.
    pub fn call(
        &self,
        request: Request,
        callers: usize,
        send: impl FnOnce(Vec<Request>) -> Vec<Reply>,
    ) -> Reply {
        let (sender, reply) = mpsc::sync_channel(1);
        let mut open = self.open.lock().expect(POISONED);
        open.push((request, sender));
        let count = open.len();
        drop(open);
        if count == 1 {
            let _turn = self.turn.as_ref().map(|turn| turn.lock().expect(POISONED));
            let open = self.open.lock().expect(POISONED);
            let waited = self.filled.wait_timeout_while(open, self.linger, |open| open.len() < callers);
            let batch = mem::take(&mut *waited.expect(POISONED).0);
            let (requests, senders): (_, Vec<_>) = batch.into_iter().unzip();
            senders.iter().zip(send(requests)).for_each(|(sender, reply)| _ = sender.send(reply));
        } else if count >= callers {
            self.filled.notify_one();
        }
        reply.recv().expect("each request of a batch has a reply")
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn callers_share_a_batch_and_each_gets_its_own_reply() {
        let batcher = &Batcher::serial(Duration::from_secs(3600));
        let send = |all: Vec<usize>| Vec::from_iter(all.iter().map(|&it| (it, all.len())));
        thread::scope(|scope| {
            for caller in 0..8 {
                scope.spawn(move || {
                    (0..100).for_each(|_| assert_eq!(batcher.call(caller, 8, send), (caller, 8)))
                });
            }
        });
    }

    #[test]
    fn a_latecomer_waits_neither_for_the_batch_that_is_out_nor_for_its_callers() {
        let batcher = Batcher::concurrent(Duration::from_millis(1));
        let send_after_another = |first: Vec<u8>| vec![first[0] + batcher.call(2, 2, |second| second)];
        assert_eq!(batcher.call(1, 2, send_after_another), 3);
    }
}
