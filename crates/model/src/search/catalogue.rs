//! The configurations.

use parvol_consensus::{Ordering, Settings};
use parvol_types::Epoch;
use parvol_types::limits::SECTOR_BYTES;

use super::{ANY, Budget, Deed, Search};
use crate::Sight::*;
use crate::{Job, Setup, Sight, sectors};

const fn write(epoch: u64, first: u64, count: u64) -> Deed {
    Deed::Issue(Epoch(epoch), Job::Write(sectors(first, count)))
}

/// One chunk of two sectors, with the settings that ship.
fn search(name: &'static str, script: &[Deed], sights: &[Sight], budget: Budget) -> Search {
    let settings = Settings { patience: 0, ..Settings::new(2 * SECTOR_BYTES, Ordering::Parallel) };
    Search {
        name,
        setup: Setup { chunks: 1, settings, black_box: false },
        opening: |_| Ok(()),
        script: script.to_vec(),
        budget,
        any_order: false,
        sights: sights.to_vec(),
    }
}

/// The searches of `make test`.
pub fn quick() -> Vec<Search> {
    let none = Budget::default();
    let www = [write(1, 0, 1), write(1, 1, 1), write(1, 0, 1)];
    let mut v = vec![
        search("terms", &www, &[Hole, OutOfOrderApply, Filled, Skipped, CascadedSkip, Orphan, ThirdTerm, Duplicate], Budget { elections: 2, cuts: ANY, ..none }),
        Search { any_order: true, ..search("orders", &www[..2], &[Hole, OutOfOrderApply], none) },
        search("owners", &[www[0], Deed::TakeOver, write(1,0,2), write(2,1,1)], &[TakenOver, Refused, Read], none),
        search("members", &[www[0], Deed::Replace(2), www[1]], &[Replaced], none),
        search("rollback", &www[..2], &[Forgot, Cleared, SuspectElected], Budget{rollbacks: 1, ..none}),
        search("checkpoints", &www, &[Released, Copied, FuzzyCopy], none),
        search("border", &[write(1,1,2), Deed::TakeOver], &[BorderCommitted, BorderAborted, Refused], none),
    ];
    v[5].setup.settings.checkpoint_entries = 1;
    v[5].setup.settings.retain_entries = 0;
    v[6].setup.chunks = 2;
    v
}

/// The searches of `make prove`.
pub fn large() -> Vec<Search> {
    vec![]
}
