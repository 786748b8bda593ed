//! `never_restored` stands for `node trust` where a chunk needs it, and nowhere else (C9).

use std::time::Duration;

use parvol_api::{Attach, GatewayReport, Heartbeat, Owner};
use parvol_manager::cluster::Planner;
use parvol_types::lineage::{DiskPosition, Lineage};
use parvol_types::ownership::OwnerQuery;
use parvol_types::resumes::Waiver;
use parvol_types::trust::OperatorsWord;
use parvol_types::vouch::period_after;
use parvol_types::{NodeId, Term, TrustId};

use crate::world::{World, location};
use crate::{A_WHILE, ask, assert_says, with_volume};

const WORD: Option<Waiver> = Some(Waiver::NeverRestored);

struct Outage {
    world: World,
    planner: Planner,
}

impl Outage {
    /// Node 1 has long been down, and the other two have just restarted.
    fn new(waiver: Option<Waiver>) -> Self {
        let mut world = with_volume(3, 2);
        world.node(1).up = false;
        world.pass(A_WHILE);
        for id in 2..=3 {
            let node = world.node(id);
            (node.untrusted, node.waiver, node.trust) = (true, waiver, TrustId(100));
        }
        Self { world, planner: Planner::default() }
    }

    /// Node 2's reports are `changed`, and any owner reports too.
    fn pass(&mut self, seconds: u32, changed: impl Fn(&mut Heartbeat)) {
        let Self { world, planner } = self;
        for _ in 0..seconds {
            world.now = world.now + Duration::from_secs(1);
            for id in Vec::from_iter((1..=3).filter(|&id| world.nodes[&NodeId(id)].up)) {
                let mut beat = world.heartbeat(NodeId(id));
                beat.report.replicas.iter_mut().for_each(|it| it.term = Term(5));
                if id == 2 {
                    changed(&mut beat);
                }
                ask(world, &beat);
            }
            let volume = world.cluster.lookup("db").unwrap();
            let report =
                GatewayReport { epoch: world.cluster.latest_epoch(volume).unwrap(), ..Default::default() };
            world.cluster.hear_gateway(world.now, volume, &report);
            world.plan(planner);
        }
    }

    fn trusted(&self) -> Vec<u32> {
        let word = |id| self.world.cluster.node_spec(NodeId(id), 0).unwrap().trusted.word;
        (1..=3).filter(|&id| word(id) != OperatorsWord::None).collect()
    }

    fn trusts(&self) -> usize {
        self.world.cluster.events(&Default::default()).iter().filter(|it| it.kind == "auto-trust").count()
    }
}

#[test]
fn a_majority_that_is_up_is_trusted_at_once_if_no_owner_could_vouch() {
    let mut outage = Outage::new(WORD);
    outage.pass(1, |_| {});
    assert_eq!((outage.trusted(), outage.trusts()), (vec![2, 3], 2));
    let node_spec = outage.world.cluster.node_spec(NodeId(3), 0).unwrap();
    assert_eq!(node_spec.trusted.word, OperatorsWord::Trust(TrustId(100)));
    assert!(node_spec.assignments.iter().all(|it| it.floor > Term(5)), "no period was reserved");
}

#[test]
fn no_other_waiver_says_anything_of_a_disk() {
    for waiver in [None, Some(Waiver::BareMetal), Some(Waiver::Vmclock), Some(Waiver::NeverResumed)] {
        let mut outage = Outage::new(waiver);
        outage.pass(20, |_| {});
        assert_eq!(outage.trusts(), 0);
        assert_says(&outage.world, "`parvol node trust --without 1`");
    }
}

#[test]
fn an_owner_gets_its_turn_first() {
    let mut outage = Outage::new(WORD);
    let request = Attach { owner: Owner { name: "gateway".into(), token: 1, process: None }, force: true };
    outage.world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
    outage.pass(3, |_| {});
    assert_eq!(outage.trusts(), 0);
    outage.pass(1, |_| {});
    assert_eq!(outage.trusted(), [2, 3]);
}

/// Bug 2387.
#[test]
fn a_vouch_that_elects_nobody_outweighs_the_word_and_one_that_has_served_does_not() {
    const VOUCH: Term = Term((1 << 36) + (1 << 20));
    // The last is bug 2580: the vouch has served, and a later trust has yet to elect anybody.
    for (term, has_older_history, trusted) in [
        (VOUCH.next(), true, vec![]),
        (VOUCH.next(), false, vec![2, 3]),
        (period_after(VOUCH), true, vec![2, 3]),
    ] {
        let mut outage = Outage::new(WORD);
        let request =
            Attach { owner: Owner { name: "gateway".into(), token: 1, process: None }, force: true };
        outage.world.decide(|cluster, _| cluster.attach("db", &request)).unwrap();
        let volume = outage.world.cluster.lookup("db").unwrap();
        let epoch = outage.world.cluster.latest_epoch(volume).unwrap();
        let query = OwnerQuery { epoch, floors: vec![(0, VOUCH), (1, VOUCH)], ..Default::default() };
        outage.world.decide(|cluster, _| Ok(cluster.raise_floors(volume, &query))).unwrap();
        outage.pass(20, |beat| {
            for replica in &mut beat.report.replicas {
                (replica.term, replica.marks.has_older_history) = (term, has_older_history);
            }
        });
        assert_eq!(outage.trusted(), trusted);
        if trusted.is_empty() {
            assert_says(&outage.world, "has an owner's vouch that has elected nobody");
        }
    }
}

#[test]
fn so_does_an_election_of_all_three_and_a_chunk_that_serves_needs_no_trust() {
    for (is_hung, trusted) in [(true, vec![2, 3]), (false, vec![])] {
        let mut outage = Outage::new(WORD);
        (outage.world.node(1).up, outage.world.node(1).hung) = (true, is_hung);
        outage.world.node(3).untrusted = is_hung;
        outage.pass(4, |_| {});
        assert_eq!(outage.trusts(), 0);
        outage.pass(10, |_| {});
        assert_eq!(outage.trusted(), trusted);
    }
}

#[test]
fn a_disk_that_is_old_has_dropped_a_write_or_has_moved_waits_and_status_says_which() {
    type Change = fn(&mut Heartbeat);
    let cases: [(Change, &str); 3] = [
        (
            |it| {
                it.report.store.lineage = Some((Lineage { is_older_copy: true, ..Default::default() }, None))
            },
            "The disk of node 2 lacks writes",
        ),
        (
            |it| it.report.replicas.iter_mut().for_each(|it| it.marks.may_have_forgotten = true),
            "The disk of node 2 has dropped a write",
        ),
        (|it| it.location.address = location(9, None).address, "The disk of node 2 may have moved"),
    ];
    for (change, evidence) in cases {
        let mut outage = Outage::new(WORD);
        outage.pass(20, change);
        assert_eq!(outage.trusts(), 0, "{evidence}");
        assert_says(&outage.world, evidence);
    }
}

#[test]
fn status_tells_a_disk_that_has_reached_its_last_position_from_one_without_any() {
    let mut outage = Outage::new(None);
    let (lineage, run) = (Lineage { running: Some(TrustId(100)), ..Default::default() }, TrustId(100));
    let position = DiskPosition { generation: 0, run, journal: 0 };
    outage.pass(2, |it| it.report.store.lineage = Some((lineage.clone(), Some(position))));
    assert_says(&outage.world, "The disk of node 2 has all that the managers and its running peers know");
    assert_says(&outage.world, "The disk of node 3 cannot be checked");
}

#[test]
fn a_trust_that_does_not_help_is_repeated_ever_more_rarely() {
    let mut outage = Outage::new(WORD);
    outage.pass(50, |_| {});
    assert_eq!(outage.trusts(), 2 * 4);
}
