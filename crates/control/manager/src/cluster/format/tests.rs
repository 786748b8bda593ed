//! The bytes of each record: version 3 as 0.1.0 writes it, and version 4. They must never be edited.

use parvol_types::format::assert_golden;

use super::*;

const VOLUME: VolumeId = VolumeId(1 << 50);
const CHUNK: ChunkId = ChunkId { volume: VOLUME, index: 300 };
const EPOCH: Epoch = Epoch { number: 301, timeline: TimelineId(302) };

#[track_caller]
fn assert_golden_in_both(record: impl Record + Clone + std::fmt::Debug, hex: &str) {
    assert_golden(V3, record.clone(), hex);
    assert_golden(V4, record, hex);
}

fn volume() -> VolumeRecord {
    VolumeRecord {
        name: "db".into(),
        size_bytes: 2 << 40,
        chunk_bytes: 10 << 30,
        assigned_chunks: 205,
        epoch: EPOCH,
        owner: Some(Owner { name: "sql".into(), token: 303, process: None }),
        token: 304,
        created: 305,
        renamed_at: RenamedAt(None),
        filled_with: FilledWith(None),
        grown_from_bytes: None,
        limits: IoLimits::default(),
        limits_revision: 0,
        encryption: Encryption(None),
        fill: None,
        last_backup: None,
    }
}

fn chunk() -> ChunkRecord {
    let replica = |serial| ReplicaId { node: NodeId(200 + serial), serial };
    let member = |serial| Member { replica: replica(serial), disk: DiskId(306), trust: TrustId(307) };
    ChunkRecord {
        initial_config: InitialConfig { voters: [1, 2, 3].map(replica).into(), epoch: EPOCH },
        generation: 308,
        target: [2, 3, 4].map(member).into(),
        leaving: vec![member(1)],
        preferred_leader: replica(2),
        vouched_successor: Some(replica(4)),
        unverified: true,
        floor: Term(0),
        last_trust: LastTrust::default(),
    }
}

#[test]
fn records_of_the_cluster() {
    let (cluster, timeline) = (ClusterId(u64::MAX), TimelineId(309));
    assert_golden_in_both(
        Holder { cluster, address: "127.0.0.1:7000".into(), timeline },
        "ffffffffffffffffff010e3132372e302e302e313a37303030b502",
    );
    assert_golden_in_both(Head { cluster, revision: 310, digest: 311 }, "ffffffffffffffffff01b602b702");
    assert_golden_in_both(
        Change::Timeline(Timeline { id: timeline, first_revision: 312, is_recovery: true }),
        "05b502b80201",
    );
    assert_golden_in_both(Change::Outdated(NodeId(313)), "06b902");
    let version = MetadataVersion { timeline, revision: 312 };
    assert_golden(V4, Change::Compared(NodeId(313), DiskId(314), version), "0bb902ba02b502b802");
    let notes = EpochNotes {
        filled_with: FilledWith(None),
        disposable_in: DisposableIn(None),
        rolled_back: RolledBack(None),
        snapshot: Some((EPOCH, Epoch::default())),
        filled_in: Some(EPOCH),
        takeovers: vec![3, 4],
    };
    assert_golden(V4, Change::EpochNotes(VolumeId(2), notes.clone()), "0c0201ad02ae02000001ad02ae02020304");
    let rolled_back = RolledBack(Some(LastRollback { epoch: EPOCH, snapshot: SnapshotId(5), size: 6 }));
    assert_golden(
        V4,
        Change::EpochNotes(VolumeId(2), EpochNotes { rolled_back, ..notes.clone() }),
        "0c0201ad02ae02000004ad02ae02050601ad02ae02020304",
    );
    let marked = EpochNotes { disposable_in: DisposableIn(Some(EPOCH)), ..notes.clone() };
    assert_golden(
        V4,
        Change::EpochNotes(VolumeId(2), marked),
        "0c0201ad02ae02000003ad02ae0201ad02ae02020304",
    );
    let notes = EpochNotes { filled_with: FilledWith(Some((EPOCH, 9))), ..notes };
    assert_golden(
        V4,
        Change::EpochNotes(VolumeId(2), notes),
        "0c0201ad02ae02000002ad02ae020901ad02ae02020304",
    );
    let acked = [(1, (Epoch::new(3), IndexSet::through(Seq(66))))].into();
    let record = WatermarkRecord { acked, given_up: [(4, (Epoch::new(5), 6))].into() };
    assert_golden(V4, Change::Watermarks(VolumeId(2), record), "0d02010103000101030104050006");
    let position = DiskPosition { generation: 4, run: TrustId(5), journal: 6 };
    assert_golden(V4, Change::Position(NodeId(2), DiskId(3), position), "0e0203040506");
    assert_golden(V4, Change::Positions(7, vec![(NodeId(2), (DiskId(3), position))]), "0f07010203040506");
}

#[test]
fn records_of_who_did_what() {
    let [by, kind, subject, detail] = ["a", "k", "s", "d"].map(String::from);
    let event =
        AuditEvent { id: 2, unix_millis: 3, by, credential: Some(CredentialId(4)), kind, subject, detail };
    assert_golden(V4, Change::Audited(1, event), "0701020301610104016b01730164");
    let (id, holder, state) = (CredentialId(2), Some("a".into()), CredentialState::Revoked);
    let credentials = vec![CredentialView { id, holder, expires_unix_seconds: Some(3), state }];
    assert_golden(V4, Change::Revoked(RevocationList { revision: 1, credentials }), "080101020101610103");
    assert_golden(V4, Change::Level(Level(2)), "0a02");
    assert_golden(V4, Change::Maintenance(NodeId(2), Some(3)), "14020103");
    assert_golden(V4, Change::Managers(vec!["a".into()]), "15010161");
}

#[test]
fn records_of_a_node() {
    let node = NodeRecord {
        location: Location {
            address: "127.0.0.1:7001".parse().unwrap(),
            host: "h".into(),
            rack: Some("r".into()),
        },
        cell: 314,
        admin_state: AdminState::Leave,
        reserve: Reserve::Released,
        capacity_bytes: 4 << 40,
        disk: DiskId(315),
        trust: TrustId(316),
        trusted: OperatorsWord::Trust(TrustId(317)),
        unproved_move: UnprovedMove(false),
        older_copy: OlderCopy(false),
        trust_revision: TrustRevision(0),
        trusted_at: 0,
        revision: 318,
        earlier: vec![(DiskId(319), TrustId(320))],
        program: None,
    };
    let levels = parvol_types::version::Levels { oldest: Level(4), newest: Level(5) };
    let program = Some(Program { version: "1.2.3".parse().unwrap(), levels });
    assert_golden(
        V4,
        Change::Node(NodeId(321), NodeRecord { trusted_at: 322, program, ..node.clone() }),
        "00c102007f000001d9360168010172ba02020180808080808001bb02bc0201bd02be0201bf02c002c202010102030405",
    );
    // An optional suffix, so a part of the record is a whole one, which `assert_golden` refuses.
    let mut suffix = Vec::new();
    Codec::<V4>::encode(&TrustRevision(322), &mut suffix);
    assert_eq!(suffix, [3, 0xc2, 2]);
    assert_eq!(Codec::<V4>::decode(&mut &suffix[..]), Some(TrustRevision(322)));
    assert_golden(
        V3,
        Change::Node(NodeId(321), node),
        "00c102007f000001d9360168010172ba02020180808080808001bb02bc0201bd02000000be0201bf02c002",
    );
    assert_golden_in_both(Reserve::Held, "00");
    assert_golden_in_both(NodeCopy { cell: 314, admin_state: AdminState::Serve }, "ba0200");
    assert_golden_in_both(NodeCopy { cell: 0, admin_state: AdminState::Drain }, "0001");
}

#[test]
fn records_of_a_volume() {
    assert_golden(
        V3,
        Change::Volume(VOLUME, volume()),
        "0180808080808080020264628080808080408080808028cd01ad02ae02010373716caf02b002b102",
    );
    assert_golden(
        V3,
        ChunkCopy { volume: volume(), chunk: chunk(), snapshots: Default::default() },
        "0264628080808080408080808028cd01ad02ae02010373716caf02b002b10203c90101ca0102cb0103ad02ae02b4\
         0203ca0102b202b302cb0103b202b302cc0104b202b30201c90101b202b302ca010201cc010401",
    );
    let limits = IoLimits { iops: 324, bandwidth: 1 << 21 };
    let grown = VolumeRecord { grown_from_bytes: Some(1 << 40), limits, limits_revision: 9, ..volume() };
    let process = Some(OwnerProcess { host: 5, pid: 6, start: 7 });
    assert_golden(V4, Owner { name: "sql".into(), token: 303, process }, "0373716caf0201050607");
    assert_golden(
        V4,
        Change::Volume(VOLUME, grown),
        "0180808080808080020264628080808080408080808028cd01ad02ae02010373716caf0200b002b1020180808080\
         8020c40280808001090000",
    );
    let key = parvol_types::WrappedKey { id: "ab".into(), revision: 7, sealed: "CD".into() };
    assert_golden(
        V4,
        Change::Volume(VOLUME, VolumeRecord { encryption: Encryption(Some(key)), ..volume() }),
        "0180808080808080020264628080808080408080808028cd01ad02ae02010373716caf0200b002b10200000000\
         02026162070243440000",
    );
    assert_golden(
        V4,
        Change::Volume(VOLUME, VolumeRecord { renamed_at: RenamedAt(Some(306)), ..volume() }),
        "0180808080808080020264628080808080408080808028cd01ad02ae02010373716caf0200b002b10200000000\
         03b2020000",
    );
    assert_golden(
        V4,
        Change::Volume(VOLUME, VolumeRecord { filled_with: FilledWith(Some((EPOCH, 9))), ..volume() }),
        "0180808080808080020264628080808080408080808028cd01ad02ae02010373716caf0200b002b10200000000\
         04ad02ae02090000",
    );
    let fill = Fill { source: "db".into(), contents: 1, token: 2, epoch: EPOCH, filled_bytes: 3 };
    assert_golden(V4, Some(fill), "010264620102ad02ae0203");
    assert_golden(
        V3,
        Change::Founded(CHUNK, vec![chunk()]),
        "028080808080808002ac020103c90101ca0102cb0103ad02ae02b40203ca0102b202b302cb0103b202b302cc0104\
         b202b30201c90101b202b302ca010201cc010401",
    );
    assert_golden(
        V3,
        Change::Chunk(CHUNK, chunk()),
        "038080808080808002ac0203c90101ca0102cb0103ad02ae02b40203ca0102b202b302cb0103b202b302cc0104b2\
         02b30201c90101b202b302ca010201cc010401",
    );
    let vouched = ChunkRecord { floor: Term(323), ..chunk() };
    assert_golden(
        V4,
        Change::Founded(CHUNK, vec![vouched.clone()]),
        "028080808080808002ac020103c90101ca0102cb0103ad02ae02b40203ca0102b202b302cb0103b202b302cc0104\
         b202b30201c90101b202b302ca010201cc010401c302",
    );
    assert_golden(
        V4,
        Change::Chunk(CHUNK, vouched),
        "038080808080808002ac0203c90101ca0102cb0103ad02ae02b40203ca0102b202b302cb0103b202b302cc0104b2\
         02b30201c90101b202b302ca010201cc010401c302",
    );
    let last_trust = LastTrust { period: Term(324), revision: 325 };
    assert_golden(
        V4,
        Change::Chunk(CHUNK, ChunkRecord { last_trust, ..chunk() }),
        "038080808080808002ac0203c90101ca0102cb0103ad02ae02b40203ca0102b202b302cb0103b202b302cc0104b2\
         02b30201c90101b202b302ca010201cc010402c402c5020100",
    );
    assert_golden_in_both(Change::Deleted(VOLUME, 304), "048080808080808002b002");
}

#[test]
fn copies_on_nodes_are_read_with_a_version_and_without() {
    let copy = ChunkCopy { volume: volume(), chunk: chunk(), snapshots: Default::default() };
    let current = ChunkCopy::encode(&copy.volume, &copy.chunk, Default::default());
    assert_eq!(current, encode_after::<V4, _>(&[0, 4], &copy));
    assert_eq!(ChunkCopy::decode(&current), Some(copy.clone()));
    assert_eq!(ChunkCopy::decode(&encode_after::<V3, _>(&[], &copy)), Some(copy.clone()));
    assert_eq!(ChunkCopy::decode(&encode(&[0, CURRENT + 1], &copy)), None);
    for (cell, admin_state) in
        [0, 1, 128].into_iter().flat_map(|cell| [(cell, AdminState::Serve), (cell, AdminState::Leave)])
    {
        let copy = NodeCopy { cell, admin_state };
        assert_eq!(NodeCopy::decode(&encode_after::<V3, _>(&[], &copy)), Some(copy));
        assert_eq!(NodeCopy::decode(&encode(&[0, CURRENT], &copy)), Some(copy));
    }
}

#[test]
fn snapshots_in_each_stage() {
    let record = |stage| SnapshotRecord {
        id: SnapshotId(5),
        name: "s".into(),
        token: 6,
        unix_seconds: 7,
        size_bytes: 8,
        stage,
    };
    let failures = [
        SnapshotFailure::WriteStalled(9),
        SnapshotFailure::Unanswered(9),
        SnapshotFailure::Refused(9),
        SnapshotFailure::OwnerLost,
    ];
    for (failure, hex) in failures.into_iter().zip(["02010009", "02010109", "02010209", "020103"]) {
        assert_golden(V4, Stage::Deleting(Some(failure)), hex);
    }
    let stages = [Stage::Creating { epoch: Epoch::new(3), is_by_manager: true }, Stage::Ready];
    let list = SnapshotList { revision: 4, records: stages.map(record).into() };
    assert_golden(V4, Change::Snapshots(VolumeId(2), list), "090204020501730607080003000105017306070801");
}
