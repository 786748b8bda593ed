//! The configurations. `docs/internals/proof.md` lists them with their sizes.

use parvol_consensus::{Ordering, Settings};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{Epoch, Index, Term, TimelineId};

use super::{ANY, Budget, Deed, Search};
use crate::{HostId, Job, Setup, Sight, Step, Violation, World, sectors};

const NONE: Budget = Budget {
    elections: 0,
    cuts: 0,
    losses: 0,
    delays: 0,
    duplicates: 0,
    crashes: 0,
    rollbacks: 0,
    setbacks: 0,
    metadata_rollbacks: 0,
    switches: 0,
    vouches: 0,
    damages: 0,
    timeouts: 0,
    deadlines: 0,
    reads: 0,
    interruptions: 0,
};

/// One vouch, and the election that it is for.
const VOUCH: Budget = Budget { vouches: 1, elections: 1, ..NONE };

const fn write(epoch: u64, first: u64, count: u64) -> Deed {
    Deed::Issue(Epoch::new(epoch), Job::Write(sectors(first, count)))
}

/// The second is disjoint from the first, and the third overlaps it.
const WRITES: [Deed; 3] = [write(1, 0, 1), write(1, 1, 1), write(1, 0, 1)];

/// The searches of `make test`.
pub fn quick() -> Vec<Search> {
    vec![
        terms("terms", Budget { elections: 2, cuts: 2, losses: 1, ..NONE }),
        terms("terms-lossy", Budget { elections: 2, losses: 4, ..NONE }),
        unruly("unruly", Budget { elections: 1, losses: 1, delays: 1, duplicates: 1, ..NONE }),
        crashes("crashes", Budget { elections: 1, cuts: 1, delays: 1, crashes: 1, ..NONE }),
        strict("strict", Budget { elections: 2, cuts: 1, losses: 1, ..NONE }),
        owners("owners", Budget { elections: 2, cuts: 2, reads: 1, ..NONE }),
        old_metadata("old-metadata", Budget { elections: 1, cuts: 2, reads: 1, ..NONE }),
        old_metadata_at_a_border("old-metadata-border", Budget { cuts: 1, reads: 1, ..NONE }),
        checkpoints("checkpoints", Budget { elections: 1, cuts: 1, crashes: 1, interruptions: 1, ..NONE }),
        members("members", Budget { elections: 1, cuts: 3, losses: 1, ..NONE }),
        rollback("rollback", Budget { elections: 1, cuts: ANY, rollbacks: 1, reads: 1, ..NONE }),
        vouching("vouching", &[WRITES[0], Deed::TakeOver], Budget { cuts: 2, rollbacks: 1, ..VOUCH }),
        setback(
            "setback",
            &[WRITES[0], Deed::TakeOver],
            Budget { vouches: 0, cuts: 2, setbacks: 1, ..VOUCH },
        ),
        vouching_owners(
            "vouching-owners",
            Budget { cuts: 2, rollbacks: 1, metadata_rollbacks: 1, reads: 1, ..VOUCH },
        ),
        clone("clone", Budget { cuts: ANY, switches: 1, reads: 1, deadlines: 1, ..NONE }),
        fork("fork", Budget { cuts: 2, elections: 1, ..NONE }),
        resume("resume", Budget { cuts: 2, elections: 1, ..NONE }),
        promotion("promotion", Budget { elections: 1, cuts: 1, losses: 1, delays: 1, ..NONE }),
        damage("damage", Budget { elections: 2, cuts: 2, damages: 1, ..NONE }),
        border("border", Budget { elections: 1, cuts: 2, ..NONE }),
        full("full", Budget { elections: 2, cuts: 2, ..NONE }),
        log_only("incomplete", Budget { elections: 2, cuts: 2, reads: 1, deadlines: 1, ..NONE }),
        any_writes("any-order-writes", 2, Budget { duplicates: 1, ..NONE }),
        any_merge("any-order-merge", Budget { elections: 1, duplicates: 1, deadlines: 1, ..NONE }),
    ]
}

/// The searches of `make prove`.
pub fn large() -> Vec<Search> {
    vec![
        terms("terms-any-cut", Budget { elections: 2, cuts: ANY, losses: 1, ..NONE }),
        terms("terms-any-loss", Budget { elections: 2, losses: ANY, ..NONE }),
        terms("four-terms", Budget { elections: 3, cuts: 2, losses: 1, ..NONE }),
        terms("terms-mixed", Budget { elections: 2, losses: 2, crashes: 1, timeouts: 1, ..NONE }),
        unruly("unruly-large", Budget { elections: 2, losses: 1, delays: 1, duplicates: 1, ..NONE }),
        crashes("crashes-large", Budget { elections: 2, delays: 1, crashes: 2, interruptions: 1, ..NONE }),
        owners("owners-large", Budget { elections: 2, cuts: 2, losses: 1, reads: 1, ..NONE }),
        checkpoints(
            "checkpoints-large",
            Budget { elections: 2, cuts: 2, crashes: 1, interruptions: 1, ..NONE },
        ),
        members("members-large", Budget { elections: 2, cuts: 3, losses: 1, ..NONE }),
        members("members-crash", Budget { elections: 1, cuts: 2, losses: 1, crashes: 1, ..NONE }),
        members("members-rollback", Budget { elections: 2, cuts: 2, rollbacks: 1, ..NONE }),
        rollback("rollback-large", Budget { elections: 2, cuts: 1, delays: 1, rollbacks: 1, ..NONE }),
        vouching("vouching-large", &WRITES[..2], Budget { cuts: 3, rollbacks: 1, ..VOUCH }),
        vouching("vouching-terms", &WRITES[..1], Budget { elections: 2, cuts: 3, rollbacks: 1, ..VOUCH }),
        vouching_twice("vouching-twice-0", 0),
        vouching_twice("vouching-twice-1", 1),
        vouching_twice("vouching-twice-2", 2),
        vouching(
            "vouching-takeover",
            &[WRITES[0], Deed::TakeOver],
            Budget { cuts: 3, rollbacks: 1, reads: 1, ..VOUCH },
        ),
        vouching(
            "vouching-members",
            &[Deed::Replace(2), WRITES[0]],
            Budget { cuts: 2, rollbacks: 1, ..VOUCH },
        ),
        redirected("vouching-redirected", Deed::Replace(3), Budget { cuts: 2, rollbacks: 1, ..VOUCH }),
        redirected("vouching-taken-back", Deed::Reinstate(3), Budget { cuts: 2, rollbacks: 1, ..VOUCH }),
        vouching_copies("vouching-copies", Budget { cuts: 2, losses: 1, rollbacks: 1, ..VOUCH }),
        setback("setback-large", &WRITES[..2], Budget { cuts: 2, setbacks: 1, ..VOUCH }),
        clone("clone-large", Budget { cuts: ANY, switches: 1, reads: 1, ..VOUCH }),
        resume("resume-lossy", Budget { cuts: 1, losses: 1, elections: 1, reads: 1, ..NONE }),
        promotion("promotion-large", Budget { elections: 2, cuts: 1, losses: 1, delays: 1, ..NONE }),
        border("border-large", Budget { elections: 2, cuts: 2, reads: 1, ..NONE }),
        border("border-crash", Budget { elections: 1, cuts: 2, crashes: 1, ..NONE }),
        full("full-large", Budget { elections: 2, cuts: 2, losses: 1, ..NONE }),
        log_only("incomplete-large", Budget { elections: 2, cuts: 2, losses: 1, reads: 1, ..NONE }),
        any_writes("any-order-writes-large", 3, NONE),
        any_writes("any-order-crash", 2, Budget { crashes: 1, ..NONE }),
        any_merge("any-order-merge-large", Budget { elections: 2, ..NONE }),
    ]
}

/// One chunk of two sectors, with the settings that ship.
fn search(name: &'static str, script: &[Deed], budget: Budget, sights: &[Sight]) -> Search {
    let settings = Settings::new(2 * SECTOR_BYTES, Ordering::Parallel);
    Search {
        name,
        setup: Setup { chunks: 1, settings, black_box: false, capacities: [None; 5] },
        opening: |_| Ok(()),
        script: script.to_vec(),
        budget,
        imaged: None,
        calls_rolls: false,
        any_order: false,
        sights: sights.to_vec(),
        quarry: None,
    }
}

fn terms(name: &'static str, budget: Budget) -> Search {
    use Sight::{CascadedSkip, Duplicate, Filled, Hole, Orphan, OutOfOrderApply, Skipped, ThirdTerm};
    let sights = [Hole, OutOfOrderApply, Filled, Skipped, CascadedSkip, Orphan, ThirdTerm, Duplicate];
    search(name, &WRITES, budget, &sights)
}

fn unruly(name: &'static str, budget: Budget) -> Search {
    search(
        name,
        &WRITES,
        budget,
        &[Sight::Hole, Sight::OutOfOrderApply, Sight::Filled, Sight::LateCompletion],
    )
}

fn crashes(name: &'static str, budget: Budget) -> Search {
    search(name, &WRITES[..2], budget, &[Sight::LostInCrash, Sight::LateCompletion, Sight::Hole])
}

fn strict(name: &'static str, budget: Budget) -> Search {
    let mut search = search(name, &WRITES, budget, &[Sight::Hole, Sight::Skipped, Sight::ThirdTerm]);
    search.setup.settings.ordering = Ordering::Strict;
    search
}

/// The old owner goes on writing while the new one attaches.
fn owners(name: &'static str, budget: Budget) -> Search {
    let script = [write(1, 0, 1), Deed::TakeOver, write(1, 0, 2), write(2, 1, 1)];
    search(name, &script, budget, &[Sight::TakenOver, Sight::Refused, Sight::Read, Sight::Orphan])
}

/// The owner that follows the first, with the same number.
const REPEATED: Epoch = Epoch { number: 1, timeline: TimelineId(1) };

/// Old metadata repeats the number of an epoch whose owner goes on writing.
fn old_metadata(name: &'static str, budget: Budget) -> Search {
    let by_new_owner = Deed::Issue(REPEATED, Job::Write(sectors(1, 1)));
    let script = [write(1, 0, 1), Deed::TakeOverFromBackup(1), by_new_owner, write(1, 0, 2)];
    search(name, &script, budget, &[Sight::TakenOver, Sight::Refused, Sight::Read])
}

/// Two takeovers race over two chunks and a write across their border. The later has the lower epoch.
fn old_metadata_at_a_border(name: &'static str, budget: Budget) -> Search {
    let script = [write(1, 1, 2), Deed::TakeOver, Deed::TakeOverFromBackup(2)];
    let mut search = search(
        name,
        &script,
        budget,
        &[Sight::CrossChunkCommitted, Sight::CrossChunkAborted, Sight::TakenOver],
    );
    search.setup.chunks = 2;
    search
}

/// Every entry is released as soon as it is applied.
fn checkpoints(name: &'static str, budget: Budget) -> Search {
    let mut search = search(name, &WRITES, budget, &[Sight::Released, Sight::Copied, Sight::FuzzyResync]);
    (search.setup.settings.checkpoint_entries, search.setup.settings.retain_entries) = (1, 0);
    search
}

fn members(name: &'static str, budget: Budget) -> Search {
    let script = [WRITES[0], Deed::Replace(2), WRITES[1]];
    search(name, &script, budget, &[Sight::Replaced, Sight::Hole, Sight::HandedOver, Sight::Orphan])
}

fn rollback(name: &'static str, budget: Budget) -> Search {
    search(name, &WRITES[..2], budget, &[Sight::Forgot, Sight::Readmitted, Sight::UntrustedElected])
}

/// Every start makes an untrusted replica, and the owner may vouch.
fn vouching(name: &'static str, script: &[Deed], budget: Budget) -> Search {
    let sights = [Sight::Forgot, Sight::Vouched, Sight::BelowFloor, Sight::Reset];
    Search { opening: arm_the_owner, ..search(name, script, budget, &sights) }
}

/// A rollback and a crash give the owner cause for two vouches.
fn vouching_twice(name: &'static str, imaged: HostId) -> Search {
    let budget = Budget { vouches: 2, elections: 2, cuts: 2, rollbacks: 1, crashes: 1, ..NONE };
    Search { imaged: Some(imaged), ..vouching(name, &WRITES[..1], budget) }
}

/// The manager changes its mind during a move.
fn redirected(name: &'static str, second: Deed, budget: Budget) -> Search {
    Search {
        sights: vec![Sight::Forgot, Sight::Vouched, Sight::Replaced],
        ..vouching(name, &[Deed::Replace(2), second, WRITES[0]], budget)
    }
}

fn setback(name: &'static str, script: &[Deed], budget: Budget) -> Search {
    Search {
        sights: vec![Sight::Forgot, Sight::Resumed, Sight::Readmitted],
        ..vouching(name, script, budget)
    }
}

/// Any writes reach each life of a leader, in any order, and no peer notices its restore.
fn fork(name: &'static str, budget: Budget) -> Search {
    let mut search = search(name, &[], budget, &[Sight::Fork, Sight::SetAside]);
    (search.opening, search.setup.black_box) = (image_the_leader, true);
    search
}

/// Any writes reach each life of a leader, in any order. Nobody notices that it is resumed, and it needs witnesses.
fn resume(name: &'static str, budget: Budget) -> Search {
    let mut search = search(name, &[], budget, &[Sight::Forgot, Sight::OwnerEchoed, Sight::Unwitnessed]);
    search.opening = |world| {
        world.require_witnesses();
        image_the_leader(world)
    };
    search.setup.black_box = true;
    search
}

/// A host and its clone both run, through a write and a takeover.
fn clone(name: &'static str, budget: Budget) -> Search {
    Search {
        opening: vouch_for_a_clone,
        sights: vec![Sight::Cloned, Sight::Vouched, Sight::TakenOver],
        ..vouching(name, &[WRITES[0], Deed::TakeOver], budget)
    }
}

/// Either of two owners vouches, and the disk and the metadata may forget the second.
fn vouching_owners(name: &'static str, budget: Budget) -> Search {
    Search {
        sights: vec![Sight::Forgot, Sight::TakenOver, Sight::Vouched],
        ..vouching(name, &[Deed::TakeOver], budget)
    }
}

/// Every entry is released as soon as it is applied.
fn vouching_copies(name: &'static str, budget: Budget) -> Search {
    let mut search = vouching(name, &WRITES[..2], budget);
    search.sights.push(Sight::Copied);
    Search { setup: checkpoints(name, budget).setup, ..search }
}

/// A rollback in the midst of a change of members.
fn promotion(name: &'static str, budget: Budget) -> Search {
    let sights = [Sight::Forgot, Sight::Readmitted, Sight::UntrustedElected];
    Search { opening: promote_in_secret, ..search(name, &WRITES[..1], budget, &sights) }
}

fn damage(name: &'static str, budget: Budget) -> Search {
    search(name, &WRITES[..2], budget, &[Sight::Repaired, Sight::Skipped, Sight::ThirdTerm])
}

/// Two groups, and a write across their border that races a takeover.
fn border(name: &'static str, budget: Budget) -> Search {
    let sights = [Sight::CrossChunkCommitted, Sight::CrossChunkAborted, Sight::Refused, Sight::TakenOver];
    let mut search = search(name, &[write(1, 1, 2), Deed::TakeOver], budget, &sights);
    search.setup.chunks = 2;
    search
}

/// The leader has room for every write, and its followers for one and for two, beside their headroom.
fn full(name: &'static str, budget: Budget) -> Search {
    let script = [write(1, 0, 1), write(1, 1, 1), write(1, 2, 1), write(1, 3, 1)];
    let mut search = search(name, &script, budget, &[Sight::NoRoom, Sight::HandedOver]);
    search.setup.settings.chunk_bytes = 4 * SECTOR_BYTES;
    search.setup.capacities = [None, Some(1), Some(2), None, None];
    search
}

/// One follower has room for only the first of two writes, so the group may need it while it is behind.
fn log_only(name: &'static str, budget: Budget) -> Search {
    let mut search =
        search(name, &[WRITES[0], WRITES[1], Deed::TakeOver], budget, &[Sight::CutShort, Sight::Read]);
    search.setup.capacities[2] = Some(1);
    search
}

fn any_writes(name: &'static str, writes: usize, budget: Budget) -> Search {
    Search {
        any_order: true,
        ..search(name, &WRITES[..writes], budget, &[Sight::Hole, Sight::OutOfOrderApply])
    }
}

/// An election among logs with holes.
fn any_merge(name: &'static str, budget: Budget) -> Search {
    let sights = [Sight::Filled, Sight::Skipped, Sight::CascadedSkip, Sight::Orphan];
    Search { any_order: true, opening: make_holes, ..search(name, &[], budget, &sights) }
}

fn arm_the_owner(world: &mut World) -> Result<(), Violation> {
    world.distrust_every_start();
    world.step(Step::Check(Epoch::new(1), 0))?;
    world.drain()
}

/// Three writes are on their way when the image is taken.
fn image_the_leader(world: &mut World) -> Result<(), Violation> {
    world.call_rolls();
    world.may_fork = true;
    world.elect(1, 2, &[0, 1, 2])?;
    world.elect(0, 3, &[0, 1, 2])?;
    arm_the_owner(world)?;
    world.step(Step::Snapshot(0))?;
    [0, 1, 0]
        .into_iter()
        .try_for_each(|at| world.step(Step::Issue(Epoch::new(1), Job::Write(sectors(at, 1)))))
}

/// Host 2 leads with a clone of host 1. Host 0 and the original have heard nothing of that.
fn vouch_for_a_clone(world: &mut World) -> Result<(), Violation> {
    arm_the_owner(world)?;
    world.step(Step::StartClone(1, Some(2)))?;
    world.vouch_for(&[1, 2])?;
    world.run_among(&[])?;
    world.elect(2, world.vouches()[0].1.term.0 + 1, &[1, 2])
}

/// Leaves the first write on no follower, the second on host 1 and the third on host 2. Then their
/// leader dies.
fn make_holes(world: &mut World) -> Result<(), Violation> {
    for (sector, holder) in [(0, 0), (1, 1), (0, 2)] {
        world.write(0, sectors(sector, 1))?;
        world.run_if(|envelope| envelope.to == holder || envelope.slot().is_none())?;
    }
    world.step(Step::Crash(0))
}

/// Images the leader before it promotes host 3. Only that one hears of it. It stands, host 0 votes,
/// and the request for host 1's vote is still on its way.
fn promote_in_secret(world: &mut World) -> Result<(), Violation> {
    world.step(Step::Replace(2))?;
    let to_learner = world.run_if(|envelope| envelope.to != 3)?;
    world.step(Step::Backup(0))?;
    to_learner.into_iter().for_each(|envelope| world.post(envelope));
    world.run_if(|envelope| envelope.to == 3 || envelope.slot() != Some(Index(2)))?;
    world.step(Step::Stand(3, Term(3)))?;
    let unheard = world.run_if(|envelope| envelope.from == 0 || envelope.to == 0)?;
    unheard.into_iter().filter(|envelope| envelope.to == 1).for_each(|envelope| world.post(envelope));
    Ok(())
}
