//! The API never says yes to a request of which it ignores a part.

use parvol_api::{Attach, Create, Owner};
use parvol_types::limits::GIB;
use serde_json::{Value, json};

use crate::late_requests::Rig;
use crate::late_requests::relay::send;
use crate::{create, hear_from_nodes, heartbeat, takeover};

/// Calls the manager as a script would. Gives the status and the body.
fn call(rig: &Rig, method_and_path: &str, body: &[u8]) -> (u16, String) {
    hear_from_nodes(&rig.direct);
    let head = format!(
        "{method_and_path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let answer = send(&rig.address, &[head.as_bytes(), body].concat());
    let answer = String::from_utf8_lossy(&answer);
    (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.to_owned())
}

fn description(rig: &Rig) -> Value {
    serde_json::from_str(&call(rig, "GET /v1/openapi.json", b"").1).unwrap()
}

/// Each operation's method and path, and its part of the description.
fn operations(description: &Value) -> Vec<(String, &Value)> {
    let mut operations = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let parts: Vec<_> =
            path.split('/').map(|part| if part.starts_with('{') { "1" } else { part }).collect();
        for (method, operation) in methods.as_object().unwrap() {
            operations.push((format!("{} {}", method.to_uppercase(), parts.join("/")), operation));
        }
    }
    assert!(operations.len() > 20);
    operations
}

#[test]
fn a_request_for_five_replicas_is_refused_and_makes_nothing() {
    let rig = Rig::new();
    let body = json!({"name": "db", "size": GIB, "chunk_size": GIB, "token": 1, "replica_count": 5});
    let (status, answer) = call(&rig, "POST /v1/volumes", body.to_string().as_bytes());
    assert!(status == 422 && answer.contains("replica_count"), "{status} {answer}");
    assert!(rig.direct.volumes().unwrap().is_empty());
}

/// The description is derived from the same attribute that makes the decoder strict, so this covers new routes too.
#[test]
fn no_object_in_any_request_body_takes_unknown_fields() {
    fn count_strict_objects(schema: &Value, description: &Value) -> usize {
        if let Some(path) = schema["$ref"].as_str() {
            return count_strict_objects(description.pointer(&path[1..]).unwrap(), description);
        }
        let is_object = schema["properties"].is_object();
        assert!(!is_object || schema["additionalProperties"] == false, "{schema}");
        let fields = schema.as_object().into_iter().flat_map(|fields| fields.values());
        let parts = fields.chain(schema.as_array().into_iter().flatten());
        usize::from(is_object) + parts.map(|part| count_strict_objects(part, description)).sum::<usize>()
    }
    let description = description(&Rig::new());
    let count = |(_, operation): (_, &Value)| count_strict_objects(&operation["requestBody"], &description);
    assert!(operations(&description).into_iter().map(count).sum::<usize>() >= 7);
}

#[test]
fn every_operation_refuses_an_unknown_parameter() {
    let rig = Rig::new();
    for (request, _) in operations(&description(&rig)) {
        let (status, answer) = call(&rig, &format!("{request}?dry_run=true"), b"");
        assert!(status == 400 && answer.contains("dry_run"), "{request}: {status} {answer}");
    }
}

#[test]
fn every_operation_that_takes_no_body_refuses_one() {
    let rig = Rig::new();
    let description = description(&rig);
    for (request, _) in operations(&description).into_iter().filter(|(_, it)| it["requestBody"].is_null()) {
        let (status, answer) = call(&rig, &request, br#"{"id": 7}"#);
        assert!(status == 400 && answer.contains("no body"), "{request}: {status} {answer}");
    }
}

#[test]
fn a_packed_request_with_bytes_left_over_is_refused() {
    let rig = Rig::new();
    let beat = postcard::to_stdvec(&heartbeat(1)).unwrap();
    assert_eq!(call(&rig, "POST /v1/heartbeats", &beat).0, 200);
    assert_eq!(call(&rig, "POST /v1/heartbeats", &[&beat[..], &[1]].concat()).0, 400);
}

#[test]
fn a_resize_or_a_delete_that_names_an_epoch_is_refused_after_another_attachment() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    rig.direct.attach("db", &takeover(1)).unwrap();
    let size = json!({"size": 2 * GIB}).to_string();
    assert_eq!(call(&rig, "POST /v1/volumes/db/resize?epoch=0", size.as_bytes()).0, 412);
    assert_eq!(call(&rig, "DELETE /v1/volumes/db?force=true&epoch=0", b"").0, 412);
    assert_eq!(rig.direct.volume("db").unwrap().summary.size, GIB);
    assert_eq!(call(&rig, "DELETE /v1/volumes/db?force=true&epoch=1", b"").0, 200);
}

#[test]
fn a_token_repeats_only_the_same_create_even_after_the_volume_has_grown() {
    let rig = Rig::new();
    let first = Create { name: "db".into(), size: 2 * GIB, chunk_size: GIB, token: 1, wrapped_key: None };
    rig.direct.create(&first).unwrap();
    for size in [2 * GIB, 3 * GIB] {
        hear_from_nodes(&rig.direct);
        rig.direct.resize("db", size).unwrap();
        for other in [
            Create { size: GIB, ..first.clone() },
            Create { size: 3 * GIB, ..first.clone() },
            Create { chunk_size: 2 * GIB, ..first.clone() },
            Create { name: "other".into(), ..first.clone() },
        ] {
            let answer = rig.direct.create(&other);
            assert!(answer.is_err_and(|error| error.to_string().contains("token")), "{other:?}");
        }
        rig.direct.create(&first).unwrap();
        assert!(rig.direct.volumes().unwrap().iter().map(|volume| volume.size).eq([size]));
    }
}

#[test]
fn an_owners_token_is_refused_with_another_name_or_volume() {
    let rig = Rig::new();
    ["db", "other"].into_iter().for_each(|name| create(&rig.direct, name, 1).unwrap());
    let first = rig.direct.attach("db", &takeover(1)).unwrap();
    let renamed = Owner { name: "someone else".into(), token: 1, process: None };
    for error in [
        rig.direct.renew_grant(first.layout.volume, &renamed).err(),
        rig.direct.attach("db", &Attach { owner: renamed, force: true }).err(),
        rig.direct.attach("other", &takeover(1)).err(),
    ] {
        assert!(error.as_ref().is_some_and(|error| error.to_string().contains("token")), "{error:?}");
    }
    assert_eq!(rig.direct.attach("db", &takeover(1)).unwrap().epoch, first.epoch);
}
