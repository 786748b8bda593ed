//! How a manager admits the cuts of snapshots, from level 3 on (C21).
//!
//! An owner *places* a cut among its requests, and holds back the later changes. It freezes nothing until a manager has
//! admitted that very placement. That does two things:
//!
//! - The cuts of a group of volumes are admitted only once all are placed. So no change after one cut is answered before
//!   another cut is placed, and together they are one instant.
//! - An owner that is resumed from an image cannot cut a snapshot again at another instant.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{OwnerQuery, SnapshotFailure};
use crate::{SnapshotId, Time, VolumeId};

/// An owner that has held changes back for this long takes its cut away, and places it again later.
pub const CUT_HOLD: Duration = Duration::from_millis(400);

/// How far an owner has come with a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStage {
    /// It has been asked for it, and holds nothing back.
    Waiting,
    /// It has placed the cut, and drawn this number for the placement.
    Placed(u64),
    /// It was told to freeze, with this number.
    Admitted(u64),
}

/// What a manager answers to that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutOrder {
    /// Every owner of the group is there, so none will have to hold its changes back for long.
    Place,
    /// Every cut is placed. The number stands for all those placements.
    Freeze(u64),
}

#[derive(Clone, Copy, Debug)]
struct Member {
    heard_at: Time,
    stage: CutStage,
    placement: Option<u64>,
    outcome: Option<Result<u64, SnapshotFailure>>,
}

/// What a manager has heard from the owners of the snapshots that have one id. It is not stored: the owners' numbers show
/// any later manager whether they were admitted together.
#[derive(Clone, Debug, Default)]
pub struct Rendezvous(BTreeMap<VolumeId, Member>);

impl Rendezvous {
    /// Takes what an owner says of this snapshot. Its first outcome is final.
    pub fn hear(&mut self, now: Time, snapshot: SnapshotId, volume: VolumeId, query: &OwnerQuery) {
        let stage = query.cut.filter(|it| it.0 == snapshot).map(|it| it.1);
        let outcome = query.snapshot.filter(|it| it.0 == snapshot).map(|it| it.1);
        let last = self.0.get(&volume);
        if last.is_none_or(|it| it.outcome.is_none()) && (stage.is_some() || outcome.is_some()) {
            let placement = match stage {
                Some(CutStage::Waiting) => None,
                Some(CutStage::Placed(placement)) => Some(placement),
                Some(CutStage::Admitted(_)) | None => last.and_then(|it| it.placement),
            };
            let stage = stage.unwrap_or(CutStage::Waiting);
            self.0.insert(volume, Member { heard_at: now, stage, placement, outcome });
        }
    }

    /// The answer to the query that has just been heard. `group` has all the volumes, in order.
    pub fn order(&self, now: Time, group: &[VolumeId], volume: VolumeId) -> Option<CutOrder> {
        let is_there = |it: &Member| it.admission().is_none() && now - it.heard_at < CUT_HOLD;
        match self.0.get(&volume).filter(|it| it.outcome.is_none())?.stage {
            CutStage::Waiting => self.members(group)?.iter().all(is_there).then_some(CutOrder::Place),
            CutStage::Placed(_) => self.admission(group).map(CutOrder::Freeze),
            CutStage::Admitted(_) => None,
        }
    }

    /// The size of each of the group's snapshots, or why there are none. Absent while that is open.
    pub fn verdict(&self, group: &[VolumeId]) -> Option<Result<Vec<u64>, SnapshotFailure>> {
        if let Some(failure) = self.0.values().find_map(|it| it.outcome?.err()) {
            return Some(Err(failure));
        }
        let members = self.members(group)?;
        let admission = members.iter().find_map(Member::admission);
        // One has let later changes go, and another has taken its cut away.
        let is_split = |it: &Member| admission.is_some() && it.stage == CutStage::Waiting;
        if members.iter().any(is_split) {
            return Some(Err(SnapshotFailure::NotAdmitted));
        }
        let sizes = members.iter().map(|it| it.outcome?.ok()).collect::<Option<_>>()?;
        // Below level 3 an owner asks for no admission, and there are no groups.
        let is_one_instant = (admission.is_some() || group.len() == 1)
            && members.iter().all(|it| it.admission() == admission)
            && self.admission(group).is_none_or(|latest| admission == Some(latest));
        Some(if is_one_instant { Ok(sizes) } else { Err(SnapshotFailure::NotAdmitted) })
    }

    fn members(&self, group: &[VolumeId]) -> Option<Vec<Member>> {
        group.iter().map(|volume| self.0.get(volume).copied()).collect()
    }

    fn admission(&self, group: &[VolumeId]) -> Option<u64> {
        let mut hasher = DefaultHasher::new();
        for member in self.members(group)? {
            member.placement?.hash(&mut hasher);
        }
        Some(hasher.finish())
    }
}

impl Member {
    fn admission(&self) -> Option<u64> {
        if let CutStage::Admitted(number) = self.stage { Some(number) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::CutStage::{Admitted, Placed, Waiting};
    use super::*;

    const SNAPSHOT: SnapshotId = SnapshotId(7);
    const GROUP: [VolumeId; 2] = [VolumeId(0), VolumeId(1)];

    fn say(manager: &mut Rendezvous, group: &[VolumeId], at: usize, stage: CutStage) -> Option<CutOrder> {
        let snapshot = matches!(stage, Admitted(_)).then_some((SNAPSHOT, Ok(512)));
        let query = OwnerQuery { cut: Some((SNAPSHOT, stage)), snapshot, ..OwnerQuery::default() };
        manager.hear(Time::default(), SNAPSHOT, group[at], &query);
        manager.order(Time::default(), group, group[at])
    }

    fn admit(manager: &mut Rendezvous, group: &[VolumeId], at: usize, placement: u64) -> CutStage {
        match say(manager, group, at, Placed(placement)) {
            Some(CutOrder::Freeze(number)) => Admitted(number),
            order => panic!("{order:?}"),
        }
    }

    #[test]
    fn nobody_holds_changes_back_until_all_are_there_and_nobody_freezes_until_all_do() {
        let manager = &mut Rendezvous::default();
        assert_eq!(say(manager, &GROUP, 0, Waiting), None);
        assert_eq!(say(manager, &GROUP, 1, Waiting), Some(CutOrder::Place));
        assert_eq!(manager.order(Time::default() + CUT_HOLD, &GROUP, GROUP[1]), None);
        assert_eq!(say(manager, &GROUP, 1, Placed(11)), None);
        let admitted = [admit(manager, &GROUP, 0, 10), admit(manager, &GROUP, 1, 11)];
        // Another manager needs only their outcomes.
        let manager = &mut Rendezvous::default();
        say(manager, &GROUP, 0, admitted[0]);
        assert_eq!(manager.verdict(&GROUP), None);
        say(manager, &GROUP, 1, admitted[1]);
        assert_eq!(manager.verdict(&GROUP), Some(Ok(vec![512, 512])));
    }

    #[test]
    fn a_cut_that_is_placed_again_after_another_has_let_changes_go_fails_the_group() {
        let manager = &mut Rendezvous::default();
        say(manager, &GROUP, 1, Placed(11));
        let first = admit(manager, &GROUP, 0, 10);
        let second = admit(manager, &GROUP, 1, 12);
        for manager in [manager, &mut Rendezvous::default()] {
            say(manager, &GROUP, 0, first);
            say(manager, &GROUP, 1, second);
            assert_eq!(manager.verdict(&GROUP), Some(Err(SnapshotFailure::NotAdmitted)));
        }
    }

    #[test]
    fn of_two_lives_of_an_owner_only_the_last_to_be_admitted_makes_the_snapshot() {
        let (manager, group) = (&mut Rendezvous::default(), &GROUP[..1]);
        let lives = [admit(manager, group, 0, 10), admit(manager, group, 0, 11)];
        for (life, verdict) in lives.into_iter().zip([Err(SnapshotFailure::NotAdmitted), Ok(vec![512])]) {
            let manager = &mut manager.clone();
            say(manager, group, 0, life);
            assert_eq!(manager.verdict(group), Some(verdict));
            assert_eq!(say(manager, group, 0, Placed(12)), None);
        }
    }
}
