//! An address that answers nothing, as that of a machine without power. Bug 2388.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::TcpListener;
use std::thread;

use parvol_api::HeartbeatReply;
use parvol_api::remote::{CallError, Managers};

use crate::late_requests::Rig;
use crate::late_requests::relay::{read_message, send};
use crate::{TIMEOUT, heartbeat, listen};

/// Fails if the caller has waited for this listener until it gave up, or has sent it a change.
#[track_caller]
fn assert_is_still_asked(silent: &TcpListener) {
    let mut caller = BufReader::new(silent.accept().unwrap().0);
    assert!(read_message(&mut caller).unwrap().starts_with(b"GET"));
    caller.get_ref().set_nonblocking(true).unwrap();
    let more = caller.read(&mut [0]).map_err(|error| error.kind());
    assert_eq!(more, Err(ErrorKind::WouldBlock), "the call waited for a timeout");
}

#[test]
fn a_call_does_not_wait_for_silent_addresses_that_come_first() {
    let (rig, silent) = (Rig::new(), [listen(), listen()]);
    let addresses = vec![silent[0].1.clone(), silent[1].1.clone(), rig.address.clone()];
    let managers = Managers::new(addresses).with_timeout(TIMEOUT);
    assert!(matches!(managers.heartbeat(&heartbeat(1)), Ok(HeartbeatReply::Current(_))));
    managers.status().unwrap();
    for (listener, _) in &silent {
        assert_is_still_asked(listener);
        listener.set_nonblocking(true).unwrap();
        assert!(listener.accept().is_err(), "a later call asked it again");
    }
}

#[test]
fn a_manager_that_becomes_active_is_found_while_another_address_is_silent() {
    let (rig, (silent, silent_address), (listener, standby)) = (Rig::new(), listen(), listen());
    let (active, mut refusals) = (rig.address.clone(), 0..2);
    thread::spawn(move || {
        let body = r#"{"error":"standing by"}"#;
        let head = format!("parvol-version: 9.0.0 1-99\r\ncontent-length: {}", body.len());
        let refusal = format!("HTTP/1.1 307 Temporary Redirect\r\n{head}\r\n\r\n{body}").into_bytes();
        for mut caller in listener.incoming().flatten().map(BufReader::new) {
            while let Some(request) = read_message(&mut caller) {
                let answer = refusals.next().map_or_else(|| send(&active, &request), |_| refusal.clone());
                caller.get_mut().write_all(&answer).ok();
            }
        }
    });
    Managers::new(vec![standby, silent_address]).with_timeout(TIMEOUT).status().unwrap();
    assert_is_still_asked(&silent);
}

#[test]
fn a_call_that_nobody_answers_ends_and_names_every_address() {
    let silent = [listen(), listen()];
    let addresses = Vec::from_iter(silent.iter().map(|it| it.1.clone()));
    let error = Managers::new(addresses.clone()).ping().unwrap_err();
    assert!(
        matches!(&error, CallError::Unreachable(why) if addresses.iter().all(|it| why.contains(it))),
        "{error}"
    );
}
