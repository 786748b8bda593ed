//! Managers of another version or another cluster.

use std::io::{BufReader, Write};
use std::sync::mpsc;
use std::thread;

use parvol_api::remote::CallError;
use parvol_api::{HeartbeatReply, checksum};

use crate::late_requests::Rig;
use crate::late_requests::relay::{Relay, read_message, send};
use crate::{create, heartbeat, listen, reach, takeover};

#[test]
fn no_change_is_sent_to_a_manager_of_another_version() {
    for version in ["", "parvol-version: 99\r\n", "parvol-version: 9.0.0 98-99\r\n"] {
        let ((listener, address), (sender, requests)) = (listen(), mpsc::channel());
        thread::spawn(move || {
            for mut caller in listener.incoming().flatten().map(BufReader::new) {
                while let Some(request) = read_message(&mut caller) {
                    sender.send(request).unwrap();
                    write!(caller.get_mut(), "HTTP/1.1 200 OK\r\n{version}content-length: 1\r\n\r\n1").ok();
                }
            }
        });
        let managers = reach(&[&address]);
        let errors = [managers.attach("db", &takeover(1)).err(), managers.heartbeat(&heartbeat(1)).err()];
        assert!(requests.try_iter().all(|request| request.starts_with(b"GET")));
        for error in errors {
            assert!(
                matches!(error, Some(CallError::Rejected(why, _)) if why.contains("versions cannot be mixed"))
            );
        }
    }
}

#[test]
fn a_caller_of_another_version_changes_nothing() {
    let rig = Rig::new();
    create(&rig.direct, "db", 1).unwrap();
    for version in ["user-agent: ureq/3.1.0", "parvol-version: 99"] {
        let request =
            format!("DELETE /v1/volumes/db?force=true HTTP/1.1\r\nhost: localhost\r\n{version}\r\n\r\n");
        let answer = String::from_utf8(send(&rig.address, request.as_bytes())).unwrap();
        assert!(answer.contains("versions cannot be mixed"), "{answer}");
    }
    rig.direct.volume("db").unwrap();
}

#[test]
fn a_newer_caller_is_served_if_it_works_at_the_clusters_level_and_is_told_of_a_call_that_is_missing() {
    let rig = Rig::new();
    let get = |path: &str, levels: &str| {
        let checksum = checksum::of_request(&Default::default(), path, b"");
        let headers =
            format!("parvol-version: 9.0.0 {levels}\r\n{}: {}", checksum::HEADER, checksum.to_str().unwrap());
        let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n");
        String::from_utf8(send(&rig.address, request.as_bytes())).unwrap()
    };
    assert!(get("/v1/cluster", "1-99 and more").starts_with("HTTP/1.1 200"));
    assert!(get("/v1/cluster", "98-99").contains("this is parvol 9.0.0, which works at levels 98 to 99"));
    assert!(get("/v1/later", "1-99").contains("does not have this call; upgrade the managers"));
}

#[test]
fn only_a_newer_caller_may_append_to_a_report() {
    let rig = Rig::new();
    let body = postcard::to_stdvec(&(heartbeat(1), 7u8)).unwrap();
    for (version, status) in [("99.0.0", 200), (env!("CARGO_PKG_VERSION"), 400)] {
        let headers = format!("parvol-version: {version} 1-99\r\ncontent-length: {}", body.len());
        let head = format!("POST /v1/heartbeats HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n");
        let answer = send(&rig.address, &[head.as_bytes(), &body].concat());
        assert!(answer.starts_with(format!("HTTP/1.1 {status}").as_bytes()));
    }
}

#[test]
fn a_node_passes_over_a_manager_of_another_cluster() {
    let (other, own) = (Rig::new(), Rig::new());
    let mut beat = heartbeat(1);
    beat.report.cluster = Some(own.direct.cluster().unwrap());
    let refusal = other.direct.heartbeat(&beat).unwrap_err();
    assert!(matches!(refusal, CallError::Rejected(why, _) if why.contains("another cluster")));
    assert!(matches!(
        reach(&[&other.address, &own.address]).heartbeat(&beat),
        Ok(HeartbeatReply::Current(_))
    ));
}

#[test]
fn a_caller_waits_for_its_own_manager_beside_one_of_another_cluster() {
    let (other, own) = (Rig::new(), Rig::new());
    let mut beat = heartbeat(1);
    beat.report.cluster = Some(own.direct.cluster().unwrap());
    let relay = Relay::to(&own.address);
    // The first request to the cluster's own manager fails, and must be sent again.
    *relay.damage.lock().unwrap() = Some(("heartbeats", "heartbeatr"));
    assert!(matches!(
        reach(&[&other.address, &relay.address]).heartbeat(&beat),
        Ok(HeartbeatReply::Current(_))
    ));
    assert!(relay.damage.lock().unwrap().is_none());
}

#[test]
fn a_proxy_whose_manager_is_down_is_not_taken_for_another_version() {
    let (listener, proxy) = listen();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten().map(BufReader::new) {
            while read_message(&mut caller).is_some() {
                caller
                    .get_mut()
                    .write_all(b"HTTP/1.1 502 Bad Gateway\r\ncontent-length: 6\r\n\r\n<html>")
                    .ok();
            }
        }
    });
    let error = parvol_api::remote::Managers::new(vec![proxy]).status().unwrap_err();
    assert!(matches!(&error, CallError::Unreachable(why) if why.contains("502")), "{error}");
}
