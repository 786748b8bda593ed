//! What the roles say to each other is pinned in `golden/`, so that no change breaks a neighbouring version unseen (C20).

use std::fmt::{Debug, Write};
use std::net::TcpListener;
use std::sync::Arc;

use parvol_api::remote::Managers;
use parvol_api::server_link::{NewNodeSpec, NodeSpecPoll};
use parvol_api::{
    Attach, Edition, GatewayReport, Heartbeat, HeartbeatReply, Location, ReaderReport, checksum,
};
use parvol_manager::metadata::Embedded;
use parvol_manager::server::Server;
use parvol_node::PeerMessage;
use parvol_testbed::golden::{assert_file, json_samples, samples};
use parvol_testbed::{TEST_TIMEOUT, memory_dir};
use parvol_tls::Grant;
use parvol_types::Term;
use parvol_types::TrafficClass;
use parvol_types::control::Inventory;
use parvol_types::lineage::DiskPosition;
use parvol_types::ownership::{CutOrder, CutStage, OwnerQuery, OwnerReply};
use parvol_types::watermark::{Handover, OwnerGone, OwnerQuestion, Watermarks};
use parvol_types::{DiskId, NodeId, SnapshotId};
use parvol_wire::{Hello, Payload, Request, Response, encode_head};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// `make golden` does not rewrite these, so it cannot hide a change to a message that the last release knows.
fn assert_reads_the_last_release<T: Serialize + DeserializeOwned>(title: &str) {
    let lines = include_str!("../golden/last-release.txt").lines();
    for (variant, sent) in lines.filter_map(|it| it.strip_prefix(title)?.strip_prefix(": ")?.split_once(": "))
    {
        let byte = |at| u8::from_str_radix(&sent[at..at + 2], 16).unwrap();
        let value = postcard::from_bytes::<T>(&Vec::from_iter((0..sent.len()).step_by(2).map(byte)));
        let again = value.map(|it| hex(&postcard::to_stdvec(&it).unwrap()));
        assert_eq!(again.as_deref(), Ok(sent), "{title}: {variant} is no longer what the last release sends");
    }
}

/// Each variant's sample, and its bytes.
fn packed<T: Serialize + DeserializeOwned + Debug>(title: &str) -> String {
    assert_reads_the_last_release::<T>(title);
    let describe = |(variant, value): (String, T)| {
        let bytes = postcard::to_stdvec(&value).unwrap();
        assert_eq!(format!("{:?}", postcard::from_bytes::<T>(&bytes).unwrap()), format!("{value:?}"));
        format!("# {title}: {variant}\n# {value:?}\n{}\n", hex(&bytes))
    };
    samples().into_iter().map(describe).collect()
}

#[test]
fn golden_frames() {
    let frame = |class| {
        let head = encode_head(&7u8, &Payload::new("payload".into()).with_class(class));
        format!("# the head of a frame: {class:?}\n{}\n", hex(&head))
    };
    let parts = [
        [TrafficClass::Urgent, TrafficClass::Bulk, TrafficClass::Demoted].map(frame).concat(),
        packed::<Grant>("grant"),
        packed::<Hello>("hello"),
        packed::<Request>("request"),
        packed::<Response>("response"),
        packed::<PeerMessage>("between nodes"),
    ];
    assert_file("frames.txt", &parts.concat());
}

#[test]
fn a_comparison_without_trusts_has_the_bytes_of_level_2() {
    for (_, it) in samples::<parvol_consensus::Comparison>() {
        let it = parvol_consensus::Comparison { trusts: Default::default(), ..it };
        let level_2 = (&it.summary, it.has_forked, &it.shared, &it.acknowledged);
        assert_eq!(postcard::to_stdvec(&it).unwrap(), postcard::to_stdvec(&level_2).unwrap());
    }
}

#[test]
fn golden_bodies_of_calls() {
    let parts = [
        format!(
            "{}: {:?}\n",
            checksum::HEADER,
            checksum::of_request(&Default::default(), "/path?query", b"body")
        ),
        format!("{}: {:?}\n", checksum::HEADER, checksum::of_answer(Default::default(), b"body")),
        packed::<Heartbeat>("heartbeat"),
        packed::<HeartbeatReply>("answer to heartbeat"),
        packed::<NodeSpecPoll>("poll for node specs"),
        packed::<Vec<NewNodeSpec>>("answer to poll for node specs"),
        packed::<(Location, Inventory)>("inventory"),
        packed::<GatewayReport>("gateway's report"),
        packed::<(OwnerQuery, Option<GatewayReport>)>("owner's session"),
        packed::<(OwnerReply, Option<u32>)>("answer to owner's session"),
        packed::<(OwnerQuery, Option<GatewayReport>, Option<u64>, Option<(SnapshotId, CutStage)>)>(
            "owner's resumable session",
        ),
        packed::<bool>("appended to that: whether the owner has served"),
        packed::<(OwnerReply, Option<u32>, Option<u64>, Option<CutOrder>)>(
            "answer to owner's resumable session",
        ),
        packed::<Handover>("handover"),
        packed::<Vec<(parvol_types::VolumeId, Handover)>>("relayed handover"),
        packed::<Option<parvol_types::Epoch>>("answer to relayed handover"),
        packed::<(Vec<(u32, Term)>, Option<Watermarks>, Vec<(NodeId, DiskId, DiskPosition)>)>(
            "floors for a reader",
        ),
        packed::<OwnerQuestion>("question about an owner"),
        packed::<OwnerGone>("answer to question about an owner"),
        json_samples::<Attach>("attach"),
        json_samples::<Edition>("layout"),
        json_samples::<ReaderReport>("reader"),
    ];
    assert_file("bodies.txt", &parts.concat());
}

/// Every call, parameter and JSON type, a line each.
#[test]
fn golden_api() {
    let (dir, listener) = (memory_dir("golden").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let store = Arc::new(Embedded::open(&dir.path().join("metadata")).unwrap());
    let _server = Server::start(listener, address.clone(), store, Default::default(), None).unwrap();
    let page = Managers::new(vec![address]).with_retry_for(TEST_TIMEOUT).page("/v1/openapi.json").unwrap();
    let mut api: Value = serde_json::from_slice(page.body()).unwrap();
    remove_prose(&mut api);
    api.sort_all_objects();
    let mut text = String::new();
    for (name, item) in
        [&api["paths"], &api["components"]["schemas"]].iter().flat_map(|it| it.as_object().unwrap())
    {
        writeln!(text, "{name} {item}").unwrap();
    }
    assert_file("api.txt", &text);
}

fn remove_prose(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|name, field| {
                field.is_object()
                    || !["description", "summary", "operationId", "tags"].contains(&name.as_str())
            });
            fields.values_mut().for_each(remove_prose);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_prose),
        _ => {}
    }
}
