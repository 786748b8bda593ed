//! A voter whose log lacks a whole move must elect the member that the move brought in.

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::control::NodeSpec;
use parvol_types::trust::OperatorsWord;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};

const BEHIND: usize = 2;
const NEWCOMER: usize = 3;

/// One founder is down while another is replaced, and then the third is lost.
fn lose_the_leader_after_a_missed_move() -> Cluster {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    cluster.kill(BEHIND);
    cluster.start_move(1);
    cluster.finish_move(1);
    cluster.write([1]);
    cluster.kill(0);
    cluster
}

#[track_caller]
fn assert_serves_once_trusted(cluster: &mut Cluster) {
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(PAGE, PAGE)));
    assert!(cluster.reply_within(10 * SECOND).is_none(), "a restarted voter counted on its own word");
    for at in [BEHIND, NEWCOMER] {
        // They are told nothing of the members.
        let (spec, trusted) = (
            cluster.node_spec(at, &cluster.layout()).unwrap(),
            OperatorsWord::Trust(cluster.report(at).trust),
        );
        cluster.reconcile(at, NodeSpec { assignments: Vec::new(), trusted: trusted.into(), ..spec });
    }
    let reply = cluster.reply_within(10 * SECOND);
    assert!(reply == Some(Reply::Data(cluster.page(1))), "two sound voters do not serve");
    cluster.write([2]);
    cluster.read_back();
}

/// Neither the log nor the target of the voter that is behind names the other voter.
#[test]
fn a_voter_that_missed_a_move_elects_a_newcomer_that_is_already_leaving() {
    let mut cluster = lose_the_leader_after_a_missed_move();
    cluster.start_move(NEWCOMER);
    cluster.boot(BEHIND);
    assert_serves_once_trusted(&mut cluster);
}

#[test]
fn a_voter_that_was_told_of_a_move_elects_the_newcomer_after_a_restart_with_no_manager() {
    let mut cluster = lose_the_leader_after_a_missed_move();
    cluster.kill(NEWCOMER);
    cluster.boot(BEHIND);
    cluster.run_within(SECOND, |_| false);
    cluster.kill(BEHIND);

    cluster.has_manager = false;
    cluster.boot(BEHIND);
    cluster.boot(NEWCOMER);
    assert_serves_once_trusted(&mut cluster);
}
