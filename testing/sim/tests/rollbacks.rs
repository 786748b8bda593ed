//! Restores of a disk, of a disk with its memory, and of a disk with the metadata.

use parvol_sim::{Plan, Rollback, Violation, soak};

/// Bugs 44, 45, 47 and 65.
#[test]
fn known_issue_all_rollbacks_but_that_of_a_disk_alone_give_wrong_answers() {
    for rollback in Rollback::ALL {
        let plans = (0..).map(Plan::draw).filter(|plan| plan.rollback == Some(rollback)).take(100);
        let soak = soak(plans.map(|plan| Plan { rounds: 0, ..plan }), 6, |_| true);
        let is_wrong = |violation: &Violation| {
            matches!(violation, Violation::Missed { .. } | Violation::Flipped { .. } | Violation::Unfenced(_))
        };
        soak.failed.iter().for_each(|failed| println!("{rollback:?}: {failed}"));
        assert_eq!(soak.failed.iter().any(|failed| is_wrong(&failed.1)), rollback != Rollback::Disk);
    }
}
