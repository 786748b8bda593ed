//! A request that arrives late or twice changes only what its sender meant (C8).

pub mod relay;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parvol_api::remote::Managers;
use parvol_api::{
    AdminState, Create, CreateSnapshot, GatewayReport, Heartbeat, HeartbeatReply, NodeState, Reserve,
    WatchCursor,
};
use parvol_manager::metadata::Embedded;
use parvol_manager::server::Server;
use parvol_types::control::NodeSpec;
use parvol_types::limits::GIB;
use parvol_types::ownership::OwnerQuery;
use parvol_types::trust::OperatorsWord;
use parvol_types::vouch::terms_of;
use parvol_types::{Incarnation, NodeId, TrustId};
use tempfile::TempDir;

use self::relay::Relay;
use crate::{create, hear_from_nodes, heartbeat, reach, start, takeover};

const NODE: NodeId = NodeId(1);

/// A manager with three nodes.
pub struct Rig {
    pub address: String,
    pub direct: Managers,
    /// What is sent through this can be delivered again.
    relayed: Managers,
    relay: Arc<Relay>,
    _server: (Server, TempDir),
}

impl Rig {
    pub fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let (server, address) = start(Arc::new(Embedded::open(&dir.path().join("metadata")).unwrap()));
        let (direct, relay) = (reach(&[&address]), Relay::to(&address));
        hear_from_nodes(&direct);
        Self { relayed: reach(&[&relay.address]), relay, direct, address, _server: (server, dir) }
    }

    /// Delivers the late requests while the nodes count as up, so that nothing else refuses them.
    fn deliver_late(&self) {
        hear_from_nodes(&self.direct);
        self.relay.deliver_late();
    }

    fn node_spec(&self) -> NodeSpec {
        self.direct.node_spec(NODE, WatchCursor::default()).unwrap().unwrap().1
    }
}

fn run_under(trust: u64) -> Heartbeat {
    let mut beat = heartbeat(NODE.0);
    (beat.incarnation, beat.report.trust) = (Incarnation(trust), TrustId(trust));
    beat
}

#[test]
fn a_late_delete_or_resize_spares_the_next_volume_of_that_name() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    rig.relayed.resize("db", 2 * GIB).unwrap();
    rig.relayed.delete("db", true).unwrap();
    create(&rig.direct, "db", 1).unwrap();
    rig.deliver_late();
    assert_eq!(rig.direct.volume("db").unwrap().summary.size, GIB);
}

#[test]
fn late_limits_do_not_replace_later_ones() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    rig.relayed.set_limits("db", Some(100), Some(GIB)).unwrap();
    rig.direct.set_limits("db", Some(0), None).unwrap();
    rig.deliver_late();
    let limits = rig.direct.volume("db").unwrap().summary.limits;
    assert_eq!((limits.iops, limits.bandwidth), (0, GIB));
}

/// Bug 1122.
#[test]
fn a_late_note_of_a_backup_does_not_credit_the_next_snapshot_of_that_name() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    let attachment = rig.direct.attach("db", &takeover(1)).unwrap();
    let (volume, epoch) = (attachment.layout.volume, attachment.epoch);
    let begin = |token| {
        hear_from_nodes(&rig.direct);
        rig.direct.report(volume, &GatewayReport { epoch, ..Default::default() }).unwrap();
        let request = CreateSnapshot { name: "nightly".into(), token };
        // No gateway takes it, so it stays under way.
        rig.direct.with_retry_for(Duration::ZERO).create_snapshot("db", volume, &request).unwrap_err();
        rig.direct.snapshot("db", "nightly").unwrap()
    };
    let first = begin(1);
    rig.direct.delete_snapshot(&first).unwrap();
    let second = begin(2);
    let last_backup = || rig.direct.volume("db").unwrap().summary.last_backup;
    assert!(rig.direct.note_backup(&first).is_err() && last_backup().is_none());
    rig.direct.note_backup(&second).unwrap();
    assert_eq!(last_backup(), Some(second.created));
}

#[test]
fn a_late_create_does_not_bring_a_deleted_volume_back() {
    let rig = Rig::new();
    create(&rig.relayed, "db", 1).unwrap();
    rig.direct.delete("db", true).unwrap();
    rig.deliver_late();
    assert!(rig.direct.volumes().unwrap().is_empty());
}

#[test]
fn a_late_attach_or_release_spares_the_next_owner() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    let first = rig.relayed.attach("db", &takeover(1)).unwrap();
    rig.relayed.release(first.layout.volume, first.epoch).unwrap();
    let second = rig.direct.attach("db", &takeover(2)).unwrap();
    rig.deliver_late();
    let volume = rig.direct.volume("db").unwrap().summary;
    assert_eq!((volume.epoch, volume.owner), (second.epoch, second.owner));
}

#[test]
fn late_commands_to_a_node_do_not_undo_later_ones() {
    let rig = Rig::new();
    rig.relayed.set_admin_state(NODE, AdminState::Leave).unwrap();
    rig.direct.set_admin_state(NODE, AdminState::Serve).unwrap();
    rig.deliver_late();
    assert_eq!(rig.direct.node(NODE).unwrap().state, NodeState::Up);

    // The first command is not delivered in time, so the second finds nothing to change.
    let mut full = heartbeat(NODE.0);
    full.report.full = true;
    rig.direct.heartbeat(&full).unwrap();
    rig.relay.withholds.store(true, Ordering::SeqCst);
    rig.relayed.with_retry_for(Duration::ZERO).set_reserve(NODE, Reserve::Released).unwrap_err();
    rig.direct.set_reserve(NODE, Reserve::Held).unwrap();
    rig.relay.deliver_late();
    assert_eq!(rig.direct.node(NODE).unwrap().reserve, Reserve::Held);
}

#[test]
fn a_late_trust_does_not_vouch_for_a_later_copy_of_the_disk() {
    let rig = Rig::new();
    rig.relayed.trust(NODE).unwrap();
    rig.direct.heartbeat(&run_under(5)).unwrap();
    rig.relay.deliver_late();
    assert_eq!(rig.node_spec().trusted.word, OperatorsWord::None);
}

#[test]
fn a_late_heartbeat_of_an_ended_run_does_not_stop_the_running_one() {
    let rig = Rig::new();
    rig.relay.withholds.store(true, Ordering::SeqCst);
    rig.relayed.with_retry_for(Duration::ZERO).heartbeat(&run_under(5)).unwrap_err();
    rig.direct.heartbeat(&run_under(6)).unwrap();
    rig.relay.deliver_late();
    assert!(matches!(rig.direct.heartbeat(&run_under(6)), Ok(HeartbeatReply::Current(_))));
}

#[test]
fn a_bit_that_flips_on_the_way_changes_no_request_and_no_answer() {
    let rig = Rig::new();
    let damage = |sound, damaged| *rig.relay.damage.lock().unwrap() = Some((sound, damaged));
    let request = Create { name: "db".into(), size: GIB, chunk_size: GIB, token: 1, wrapped_key: None };
    damage("\"db\"", "\"dc\"");
    rig.relayed.create(&request).unwrap();
    assert_eq!(rig.direct.volumes().unwrap()[0].name, "db");
    damage("1073741824", "1073741825");
    assert_eq!(rig.relayed.volumes().unwrap()[0].size, GIB);
    assert!(rig.relay.damage.lock().unwrap().is_none());
}

/// A gateway takes "not found" to mean that its volume was deleted.
#[test]
fn a_bit_that_flips_in_the_path_does_not_make_a_volume_seem_deleted() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    let volume = rig.direct.attach("db", &takeover(1)).unwrap().layout.volume;
    *rig.relay.damage.lock().unwrap() = Some(("layouts", "layoutr"));
    assert!(rig.relayed.layout(volume, WatchCursor::default()).unwrap().is_some());
    assert!(rig.relay.damage.lock().unwrap().is_none());
}

#[test]
fn each_trust_reaches_the_node_as_a_new_word_and_no_other_command_does() {
    let rig = Rig::new();
    rig.relayed.trust(NODE).unwrap();
    let first = rig.node_spec().trusted_at;
    rig.direct.set_reserve(NODE, Reserve::Held).unwrap();
    rig.deliver_late();
    assert_eq!(rig.node_spec().trusted_at, first);
    rig.direct.trust(NODE).unwrap();
    assert!(rig.node_spec().trusted_at > first);
}

#[test]
fn only_the_latest_owner_raises_a_floor_and_the_next_owner_and_the_nodes_are_told() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    let first = rig.direct.attach("db", &takeover(1)).unwrap();
    let raise = |floors: &[_]| {
        let query = OwnerQuery { epoch: first.epoch, floors: floors.to_vec(), ..OwnerQuery::default() };
        rig.direct.query_as_owner(first.layout.volume, &query).unwrap().floors
    };
    let terms = terms_of(first.epoch);
    let floor = (0, terms.start.next());
    assert_eq!(raise(&[floor, floor, (u32::MAX, terms.start)]), [floor, floor]);
    assert_eq!([raise(&[(0, terms.start)]), raise(&[(0, terms.end)])], [[floor], [floor]]);
    assert_eq!(rig.direct.attach("db", &takeover(2)).unwrap().layout.floors, [floor]);
    assert_eq!(raise(&[(0, floor.1.next())]), []);
    assert_eq!(rig.node_spec().assignments[0].floor, floor.1);
}
