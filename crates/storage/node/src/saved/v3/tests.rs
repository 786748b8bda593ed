//! The bytes that 0.1.0 and 0.2.0 write after the version byte. They must never be edited.

use parvol_types::control::InitialConfig;
use parvol_types::format::assert_golden;
use parvol_types::{Epoch, TimelineId, VolumeId};

use super::*;

#[test]
fn a_node() {
    let peer = |node, address: &str| NodeAddress { node: NodeId(node), address: address.parse().unwrap() };
    let node = SavedNode {
        marks: Default::default(),
        id: NodeId(300),
        cluster: ClusterId(u64::MAX),
        peers: vec![peer(301, "127.0.0.2:7001"), peer(302, "[::1]:7002")],
        version: MetadataVersion { timeline: TimelineId(1 << 50), revision: 303 },
        record: vec![0xaa, 0xbb],
        disks: DiskHistory([(NodeId(301), vec![(DiskId(304), TrustId(305))])].into()),
        registered_as: ("127.0.0.1:7000".parse().ok(), TrustId(306)),
        scrub: ScrubProgress::default(),
        revoked: Vec::new(),
        positions: Positions::default(),
    };
    let scrub = ScrubProgress::Reading { chunk: ChunkId { volume: VolumeId(5), index: 6 }, offset: 307 };
    assert_golden(V4, ScrubProgress::Pausing { seconds: 308 }, "00b402");
    assert_golden(
        V4,
        SavedNode { scrub, revoked: vec![CredentialId(9)], ..node.clone() },
        "ac02ffffffffffffffffff0102ad02007f000002d936ae020100000000000000000000000000000001da36808080\
         8080808002af0202aabb01ad0201b002b10201007f000001d836b202010506b3020109",
    );
    assert_golden(
        V3,
        node,
        "ac02ffffffffffffffffff0102ad02007f000002d936ae020100000000000000000000000000000001da36808080\
         8080808002af0202aabb01ad0201b002b10201007f000001d836b202",
    );
}

#[test]
fn a_replica() {
    let voters = Vec::from([1, 2, 3].map(|serial| ReplicaId { node: NodeId(200 + serial), serial }));
    let replica = SavedReplica {
        id: voters[1],
        chunk_bytes: 10 << 30,
        trust: TrustId(300),
        state: HardState::initial_config(&InitialConfig { voters: voters.clone(), epoch: Epoch::new(301) }),
        metadata: MetadataCopy { volume_bytes: 2 << 40, record: vec![0xaa, 0xbb], members: voters },
    };
    assert_golden(
        V3,
        replica,
        "ca01028080808028ac020000010000000000ad0200000000000000000003c90101ca0102cb010300000080808080\
         804002aabb03c90101ca0102cb0103",
    );
}
