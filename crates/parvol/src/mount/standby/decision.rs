//! When a standby that waits takes its volumes.
//!
//! It takes them all or none. One must be gone or offered, and the rest may be free. Volumes that are all free have been
//! stopped on purpose, so they are taken only by a standby that has just been started, or whose planned move has failed.

use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use parvol_api::standby::{StandbyAdvice, Verdict};
use tracing::warn;

/// How long the target of a planned move has to take the volumes.
const MOVE_WAIT: Duration = Duration::from_secs(10);
/// How long a standby that has failed leaves the volumes to the others.
const FAILURE_WAIT: Duration = Duration::from_secs(3);

pub struct Decider {
    if_free: IfFree,
    /// How long after its last tenure it leaves the volumes to the others.
    rest: Duration,
    /// When its last tenure ended, and the number of each volume's last epoch then.
    last: Option<(Instant, Vec<u64>)>,
}

/// What to do about free volumes that nobody else has had since this standby started or served.
enum IfFree {
    Take,
    TakeBack,
    Fail(Error),
    Leave,
}

impl Default for Decider {
    fn default() -> Self {
        Self { if_free: IfFree::Take, rest: Duration::ZERO, last: None }
    }
}

impl Decider {
    pub fn after_move(now: Instant, epochs: Vec<u64>) -> Self {
        Self { if_free: IfFree::TakeBack, rest: Duration::ZERO, last: Some((now, epochs)) }
    }

    pub fn after_failure(now: Instant, epochs: Vec<u64>, error: Error) -> Self {
        warn!("{error:#}");
        Self { if_free: IfFree::Fail(error), rest: FAILURE_WAIT, last: Some((now, epochs)) }
    }

    /// Fails if this standby's mount has failed by itself, and has released the volumes. Nobody would start the database again.
    pub fn should_take(&mut self, now: Instant, advice: &[StandbyAdvice]) -> Result<bool> {
        let (has_other_owner, idle_for) = match &self.last {
            Some((at, epochs)) => {
                (advice.iter().zip(epochs).any(|(it, &own)| it.last_owned_epoch > own), now - *at)
            }
            None => (
                advice.iter().any(|it| matches!(it.verdict, Verdict::Owned | Verdict::Unsupported)),
                Duration::MAX,
            ),
        };
        // A mount that releases its volume does so before it ends. If it has lost a race, the next epoch is the winner's.
        let is_still_owned =
            matches!(self.if_free, IfFree::Fail(_)) && advice.iter().any(|it| it.verdict != Verdict::Free);
        if has_other_owner || is_still_owned {
            self.if_free = IfFree::Leave;
        } else if matches!(self.if_free, IfFree::Fail(_)) && self.has_lost_to_a_snapshot(advice) {
            self.if_free = IfFree::Take;
        }
        let is_due = |it: &StandbyAdvice| matches!(it.verdict, Verdict::Gone | Verdict::Offered);
        if !advice.iter().all(|it| is_due(it) || it.verdict == Verdict::Free) {
            return Ok(false);
        } else if advice.iter().any(is_due) {
            return Ok(idle_for >= self.rest);
        }
        match std::mem::replace(&mut self.if_free, IfFree::Leave) {
            IfFree::Take => Ok(true),
            IfFree::TakeBack => {
                self.if_free = IfFree::TakeBack;
                Ok(idle_for >= MOVE_WAIT)
            }
            IfFree::Fail(error) => Err(error),
            IfFree::Leave => Ok(false),
        }
    }

    /// Whether a snapshot has taken the epoch that one of its mounts asked for.
    fn has_lost_to_a_snapshot(&self, advice: &[StandbyAdvice]) -> bool {
        let epochs = self.last.iter().flat_map(|(_, epochs)| epochs);
        advice.iter().zip(epochs).any(|(it, &own)| it.last_owned_epoch < own && own <= it.epoch)
    }
}

#[cfg(test)]
mod tests {
    use Verdict::{Free, Gone, Offered, Owned, Unsupported};

    use super::*;

    fn takes(decider: &mut Decider, now: Instant, epoch: u64, verdicts: &[Verdict]) -> Result<bool> {
        let advice = |&verdict| StandbyAdvice {
            name: "db".into(),
            epoch,
            last_owned_epoch: epoch,
            owner: None,
            verdict,
        };
        decider.should_take(now, &Vec::from_iter(verdicts.iter().map(advice)))
    }

    #[test]
    fn it_takes_all_volumes_or_none_and_free_ones_only_at_its_start() {
        let now = Instant::now();
        assert!(takes(&mut Decider::default(), now, 1, &[Free, Free]).unwrap());
        for owned in [Owned, Unsupported] {
            let decider = &mut Decider::default();
            let cases = [
                ([Gone, owned], false),
                ([Free, Free], false),
                ([Free, Gone], true),
                ([Offered, Free], true),
            ];
            for (verdicts, expected) in cases {
                assert_eq!(takes(decider, now, 1, &verdicts).unwrap(), expected, "{verdicts:?}");
            }
        }
    }

    #[test]
    fn it_takes_back_what_no_target_has_taken() {
        let now = Instant::now();
        let decider = &mut Decider::after_move(now, vec![4]);
        assert!(!takes(decider, now, 4, &[Free]).unwrap());
        assert!(takes(decider, now + MOVE_WAIT, 4, &[Free]).unwrap());
        assert!(!takes(decider, now + MOVE_WAIT, 5, &[Free]).unwrap());
    }

    /// Bug 2461.
    #[test]
    fn a_snapshot_is_no_other_owner() {
        let now = Instant::now();
        let snapshot = |last_owned_epoch| {
            [StandbyAdvice { name: "db".into(), epoch: 5, last_owned_epoch, owner: None, verdict: Free }]
        };
        assert!(Decider::after_move(now, vec![4]).should_take(now + MOVE_WAIT, &snapshot(4)).unwrap());
        let failed = |own| Decider::after_failure(now, vec![own], anyhow::anyhow!("refused"));
        assert!(failed(5).should_take(now, &snapshot(4)).unwrap());
        failed(4).should_take(now, &snapshot(4)).unwrap_err();
    }

    /// Bug 2241.
    #[test]
    fn the_loser_of_a_race_outlasts_the_winners_clean_stop() {
        let now = Instant::now();
        let decider = &mut Decider::after_failure(now, vec![4], anyhow::anyhow!("refused"));
        assert!(!takes(decider, now, 4, &[Owned]).unwrap());
        assert!(!takes(decider, now + MOVE_WAIT, 4, &[Free]).unwrap());
    }

    #[test]
    fn a_failure_ends_it_unless_the_volume_was_taken_away() {
        let now = Instant::now();
        let failed = || Decider::after_failure(now, vec![4], anyhow::anyhow!("no file system"));
        takes(&mut failed(), now, 4, &[Free]).unwrap_err();
        assert!(!takes(&mut failed(), now, 5, &[Free]).unwrap());
        assert!(!takes(&mut failed(), now, 4, &[Gone]).unwrap());
        assert!(takes(&mut failed(), now + FAILURE_WAIT, 4, &[Gone]).unwrap());
    }
}
