//! A host's credential opens only the volumes that are assigned to it.

use parvol_api::ErrorCode;
use parvol_api::remote::{CallError, Managers};
use parvol_tls::Grant;
use parvol_types::Range;
use parvol_types::request::RequestError;
use parvol_wire::RequestBody;

use crate::harness::{Cluster, wait_until};
use crate::intruder::{Intruder, as_user_of, load};

#[track_caller]
fn assert_fails<T: std::fmt::Debug>(result: Result<T, CallError>, code: ErrorCode) {
    assert_eq!(result.unwrap_err().code(), code);
}

fn admin(cluster: &Cluster) -> Managers {
    cluster.managers(&cluster.path("tls/admin"))
}

fn assigned() -> Cluster {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create db --size 64M");
    cluster.run("volume assign db a");
    cluster
}

#[test]
fn a_host_gets_only_the_volumes_that_are_assigned_to_it() {
    let cluster = assigned();
    cluster.run("volume create other --size 64M");
    let (a, b, key) = (cluster.issue("a", "host a"), cluster.issue("b", "host b"), cluster.key("db"));
    let seen = admin(&cluster).identify("db").unwrap();
    for (credential, volume) in [(&b, "db"), (&a, "other"), (&a, "missing")] {
        assert_fails(cluster.take(credential, volume), ErrorCode::Forbidden);
        assert_fails(cluster.managers(credential).volume(volume), ErrorCode::Forbidden);
    }
    assert_fails(cluster.managers(&b).layout(key.volume, Default::default()), ErrorCode::Forbidden);
    assert_fails(cluster.managers(&b).detach("db", seen, true), ErrorCode::Forbidden);
    assert_fails(cluster.managers(&a).volumes(), ErrorCode::Forbidden);
    for (method, path) in [
        ("POST", "/v1/volumes/other/assign"),
        ("POST", "/v1/volumes/db/unassign"),
        ("DELETE", "/v1/volumes/db"),
    ] {
        assert_eq!(cluster.curl(Some(&a), method, path), 403, "{path}");
    }
    assert_eq!(cluster.curl(Some(&a), "POST", &format!("/v1/layouts/{}/read-grant", key.volume)), 403);

    let grant = cluster.take(&a, "db").unwrap().grant;
    let enters = |credential, grant: &Option<Grant>| {
        Intruder::call(&cluster, load(credential).client_config(), grant.as_ref(), as_user_of(key)).gets_in()
    };
    assert!(enters(&a, &grant) && !enters(&b, &grant) && !enters(&a, &None));
    assert!(!enters(
        &a,
        &Grant::sign(&load(&cluster.path("tls/manager")), key, Grant::READER, load(&a).certificate())
    ));
    assert!(cluster.fail("volume assign db b").contains("is assigned to host a"));
    assert!(cluster.fail("volume assign other a/b").contains("a host's name"));
}

#[test]
fn the_grant_of_a_host_ends_with_its_assignment_even_after_a_release() {
    let cluster = assigned();
    let (a, key) = (cluster.issue("a", "host a"), cluster.key("db"));
    let attachment = cluster.take(&a, "db").unwrap();
    assert!(cluster.fail("volume unassign db a").contains("--force"));
    cluster.managers(&a).release(key.volume, attachment.epoch).unwrap();
    assert_eq!(cluster.json("volume unassign db b")["host"], "a");
    let volume = cluster.json("volume unassign db a");
    assert!(volume["host"].is_null() && volume["owner"].is_null(), "{volume}");

    assert_fails(cluster.take(&a, "db"), ErrorCode::Forbidden);
    let read = RequestBody::Read { epoch: attachment.epoch, range: Range::new(0, 512) };
    let (tls, grant) = (load(&a).client_config(), attachment.grant.as_ref());
    wait_until("the leader refuses the old epoch", || {
        (1..=3).any(|node| {
            let mut old = Intruder::call_node(&cluster, node, tls.clone(), grant, as_user_of(key));
            let answer = old.ask(key.volume, read.clone());
            assert!(!matches!(answer, Some(Ok(_))), "{answer:?}");
            matches!(answer, Some(Err(RequestError::Fenced { .. })))
        })
    });
}

#[test]
fn a_late_request_changes_no_later_assignment_and_a_restart_keeps_it() {
    let mut cluster = assigned();
    let early = admin(&cluster).identify("db").unwrap();
    cluster.run("volume unassign db a");
    assert_fails(admin(&cluster).assign("db", early, "a"), ErrorCode::Changed);
    cluster.run("volume assign db a");
    assert_fails(admin(&cluster).unassign("db", early, "a", true), ErrorCode::Changed);
    cluster.stop();
    cluster.start_again("--tls");
    cluster.wait_healthy();
    assert_eq!(cluster.json("volume show db")["host"], "a");
}
