//! A new session goes on with the kernel's socket wherever the last one stopped.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use parvol_client::{Reply, Request};
use parvol_gateway::kernel::{Connection, Session as _};
use parvol_nbd::kernel::{Session, socket_pair};

use crate::rig::{DISCONNECT, READ, TRIM, command, write};

fn connect() -> (Connection, UnixStream) {
    let (connection, driver) = socket_pair().unwrap();
    (connection, driver.into())
}

fn copy(Connection { device, requests }: &Connection) -> Connection {
    Connection { device: device.try_clone().unwrap(), requests: requests.try_clone().unwrap() }
}

#[test]
fn requests_stay_whole_and_in_order_if_each_byte_goes_to_another_session() {
    let (connection, mut driver) = connect();
    for byte in [write(1, 1024, 512, 7), command(0, TRIM, 2, 512, 512), write(3, 0, 512, 9)].concat() {
        driver.write_all(&[byte]).unwrap();
        let (mut session, _) = Session::open(copy(&connection)).unwrap();
        while session.receive().is_ok() {}
    }
    let (mut session, unanswered) = Session::open(copy(&connection)).unwrap();
    let requests = unanswered.into_iter().map(|slot| match session.decode(slot, 0).unwrap().1 {
        Request::Write { offset, data } => (offset, data.to_vec()),
        other => (other.range().offset, Vec::new()),
    });
    assert_eq!(requests.collect::<Vec<_>>(), [(1024, vec![7; 512]), (512, Vec::new()), (0, vec![9; 512])]);

    driver.write_all(&command(0, DISCONNECT, 4, 0, 0)).unwrap();
    for _ in 0..2 {
        let error = Session::open(copy(&connection)).unwrap().0.receive().unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionAborted);
    }
}

#[test]
fn each_byte_of_a_reply_is_sent_once() {
    let (connection, mut driver) = connect();
    rustix::net::sockopt::set_socket_send_buffer_size(&connection.device, 4096).unwrap();
    let (mut session, _) = Session::open(copy(&connection)).unwrap();
    let slots = [1, 2, 3].map(|cookie: u64| {
        driver.write_all(&command(0, READ, cookie, 0, 65536)).unwrap();
        (cookie, session.receive().unwrap())
    });
    let mut expected = Vec::new();
    for (cookie, slot) in slots.into_iter().rev() {
        let data: Vec<_> = (0..65536).map(|at| (at * cookie % 251) as u8).collect();
        expected.extend([&b"\x67\x44\x66\x98\0\0\0\0"[..], &cookie.to_be_bytes(), &data].concat());
        session.answer(slot, Ok(Reply::Data(data.into())));
    }
    let (mut received, mut sessions) = (Vec::new(), 0);
    while session.has_unsent_replies() {
        let unanswered;
        (session, unanswered) = Session::open(copy(&connection)).unwrap();
        assert!(unanswered.is_empty());
        session.flush();
        sessions += 1;
        (&driver).take(1000).read_to_end(&mut received).unwrap();
    }
    drop((session, connection));
    driver.read_to_end(&mut received).unwrap();
    assert!(received == expected && sessions > 10);
}
