//! How long a group waits for each thing.
//!
//! An election needs one save on the candidate and then one on a voter, and must end however long those take.
//! So no election's timer runs during the replica's own save, and the wait for votes has no fixed limit.

use std::time::Duration;

use parvol_consensus::{Body, Group, Message, Timer};
use parvol_types::timing::{Backoff, ELECTION, RETRANSMIT, SILENCE, STUCK};
use parvol_types::{Term, Time};

use crate::context::NodeContext;

const IDLE_CHECKPOINT: Duration = Duration::from_millis(500);
/// A successor is also awaited for this many writes of the leader's own disk.
const SUCCESSOR_WRITES: u32 = 4;
const MOST_DOUBLINGS: u32 = 12;

#[derive(Default)]
pub(super) struct GroupTimer {
    running: Option<(Timer, Term, Time)>,
    /// The wait for an idle checkpoint, while another timer interrupts it.
    interrupted: Option<(Timer, Term, Time)>,
    /// Timeouts since the group last had a working leader. Each doubles the next wait, up to `STUCK`.
    failures: u32,
    /// Those of them in which it stood and the votes did not come. Each doubles the next wait for votes.
    unanswered_candidacies: u32,
    /// The last term in which a peer stood.
    rival_term: Option<Term>,
    /// How many peers answer pings, while it waits for votes.
    reachable_peers: Option<usize>,
    /// Whether a peer has returned, or become trusted, since the timer was last set.
    has_new_voter: bool,
    /// The candidacy that this has cut short, and to how long. It outlasts a save, which starts the timer again.
    shortened: Option<(Term, Duration)>,
    /// How many waits for votes a returning peer has cut short in this election.
    shortened_waits: u32,
    saving_since: Option<Time>,
    /// How long its last save in this election took. A voter's is likely to take as long.
    save_time: Duration,
}

impl GroupTimer {
    /// The messages of this step may have begun a new term, which the timer of the last one must not end.
    pub fn has_run_out(&mut self, now: Time, term: Term) -> bool {
        let ran_out = self.running.take_if(|(_, set_in, due)| *due <= now && *set_in == term).is_some();
        self.failures = self.failures.saturating_add(ran_out.into());
        ran_out
    }

    pub fn note_timeout(&mut self, group: &Group) {
        self.unanswered_candidacies += u32::from(group.awaits_votes());
    }

    pub fn note_message(&mut self, message: &Message) {
        match message.body {
            Body::RequestVote(_) => self.rival_term = Some(message.term),
            Body::Trusted => {
                self.has_new_voter |= self.reachable_peers.is_some();
                self.on_voter_trusted();
            }
            _ => {}
        }
    }

    /// A peer that returns has not been asked for its vote, so a long wait for another's is cut short.
    pub fn note_reachable_peers(&mut self, count: Option<usize>) {
        let before = std::mem::replace(&mut self.reachable_peers, count);
        self.has_new_voter |= before.is_some_and(|before| Some(before) < count);
    }

    /// Each time it is left twice as long, or a peer that keeps returning would let no slow voter finish.
    fn shorten_wait_for_votes(&mut self, now: Time) {
        let has_new_voter = std::mem::take(&mut self.has_new_voter);
        let Some((Timer::Election, term, due)) = &mut self.running else { return };
        if let Some((_, wait)) = self.shortened.filter(|it| it.0 == *term) {
            *due = (*due).min(now + wait);
        }
        let wait = Backoff::doubling(STUCK, MOST_DOUBLINGS).after(self.shortened_waits);
        if has_new_voter && *due > now + wait {
            (*due, self.shortened) = (now + wait, Some((*term, wait)));
            self.shortened_waits = self.shortened_waits.saturating_add(1);
        }
    }

    /// Says whether an urgent save of the replica is in flight.
    pub fn note_saving(&mut self, now: Time, is_saving: bool) {
        if is_saving {
            self.saving_since.get_or_insert(now);
        } else if let Some(since) = self.saving_since.take() {
            self.save_time = now - since;
        }
    }

    /// Keeps the timer running if it is for the same thing, and returns when it runs out.
    pub fn set(&mut self, context: &mut NodeContext, wanted: Option<Timer>, term: Term) -> Option<Time> {
        if matches!(wanted, None | Some(Timer::Retransmit | Timer::Successor | Timer::IdleCheckpoint(_))) {
            (self.failures, self.unanswered_candidacies, self.save_time) = (0, 0, Duration::ZERO);
            self.shortened_waits = 0;
        } else if self.saving_since.is_some() {
            self.running = None;
            return None;
        }
        if self.running.map(|(timer, term, _)| (timer, term)) != wanted.map(|timer| (timer, term)) {
            if matches!(self.running, Some((Timer::IdleCheckpoint(_), ..))) {
                self.interrupted = self.running;
            }
            let resumed = self.interrupted.take_if(|it| Some(it.0) == wanted && it.1 == term);
            self.running = resumed
                .or_else(|| wanted.map(|timer| (timer, term, context.jittered(self.wait(context, timer)))));
        }
        self.shorten_wait_for_votes(context.now);
        // If the only peer that answers stands in the same term, no vote can come.
        if let Some((Timer::Election, _, due)) = &mut self.running
            && self.rival_term == Some(term)
            && self.reachable_peers == Some(1)
        {
            *due = (*due).min(context.now + RETRANSMIT);
        }
        self.deadline()
    }

    fn wait(&self, context: &NodeContext, timer: Timer) -> Duration {
        let backed_off = |first| Backoff { first, longest: STUCK }.after(self.failures);
        // It is capped because the save may have met a hang that is over.
        let for_a_save = (2 * self.save_time).min(STUCK);
        let wait = match timer {
            // Several of these pass before an entry is sent again.
            Timer::Retransmit => return RETRANSMIT.max(context.peers.table.allowance() / 4),
            Timer::Successor => STUCK + SUCCESSOR_WRITES * context.disk_wait(),
            Timer::IdleCheckpoint(_) => IDLE_CHECKPOINT,
            Timer::PreVote => backed_off(RETRANSMIT),
            Timer::LeaderSilence => backed_off(SILENCE) + for_a_save,
            Timer::Election => {
                let for_votes = Backoff::doubling(ELECTION + for_a_save, MOST_DOUBLINGS)
                    .after(self.unanswered_candidacies);
                for_votes.max(backed_off(ELECTION))
            }
        };
        wait.max(context.peers.table.allowance())
    }

    /// What made the last attempts fail may have changed. A wait that has not backed off runs on, or an owner that
    /// repeats its vouch would start it again for ever.
    pub fn forget_failures(&mut self) {
        if self.failures > 0 && self.running.take_if(|(timer, ..)| *timer == Timer::PreVote).is_some() {
            self.failures = 0;
        }
    }

    /// The attempts that failed for want of that voter have backed off to seconds.
    pub fn on_voter_trusted(&mut self) {
        self.running.take_if(|(timer, ..)| matches!(timer, Timer::PreVote | Timer::LeaderSilence));
        self.failures = 0;
        self.forget_candidacies();
    }

    /// A new vouch changes whose votes suffice, so the waits that grew for other voters start again.
    pub fn forget_candidacies(&mut self) {
        self.unanswered_candidacies = 0;
    }

    pub fn is_set(&self) -> bool {
        self.running.is_some() || self.saving_since.is_some()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.running.map(|(_, _, due)| due)
    }
}
