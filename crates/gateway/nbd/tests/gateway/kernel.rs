//! A new session goes on with the kernel's socket wherever the last one stopped.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::{env, io};

use parvol_client::{Reply, Request};
use parvol_gateway::kernel::{self, Connection, Intake as _, Session as _, Slot as _};
use parvol_nbd::kernel::{Session, socket_pair};

use crate::rig::{DISCONNECT, READ, TRIM, WRITE, command, write};

const SUCCESS: &[u8] = b"\x67\x44\x66\x98\0\0\0\0";

fn connect() -> (Connection, UnixStream) {
    let (connection, driver) = socket_pair().unwrap();
    (connection, driver.into())
}

fn copy(Connection { device, requests }: &Connection) -> Connection {
    Connection { device: device.try_clone().unwrap(), requests: requests.try_clone().unwrap() }
}

fn decode<S: kernel::Session>(session: &mut S, slot: S::Slot) -> (S::Slot, Request) {
    let (slot, kind, range) = session.decode(slot, 0).unwrap();
    let request = slot.request(kind, range);
    (slot, request)
}

#[test]
fn requests_stay_whole_and_in_order_if_each_byte_goes_to_another_session() {
    let (connection, mut driver) = connect();
    for byte in [write(1, 1024, 512, 7), command(0, TRIM, 2, 512, 512), write(3, 0, 512, 9)].concat() {
        driver.write_all(&[byte]).unwrap();
        let (_, mut intake, _) = Session::open(copy(&connection)).unwrap();
        while intake.receive().is_ok() {}
    }
    let (mut session, _, unanswered) = Session::open(copy(&connection)).unwrap();
    let requests = unanswered.into_iter().map(|slot| match decode(&mut session, slot).1 {
        Request::Write { offset, data } => (offset, data.to_vec()),
        other => (other.range().offset, Vec::new()),
    });
    assert_eq!(requests.collect::<Vec<_>>(), [(1024, vec![7; 512]), (512, Vec::new()), (0, vec![9; 512])]);

    driver.write_all(&command(0, DISCONNECT, 4, 0, 0)).unwrap();
    for _ in 0..2 {
        let error = Session::open(copy(&connection)).unwrap().1.receive().unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionAborted);
    }
}

#[test]
fn each_byte_of_a_reply_is_sent_once() {
    let (connection, mut driver) = connect();
    rustix::net::sockopt::set_socket_send_buffer_size(&connection.device, 4096).unwrap();
    let (mut session, mut intake, _) = Session::open(copy(&connection)).unwrap();
    let slots = [1, 2, 3].map(|cookie: u64| {
        driver.write_all(&command(0, READ, cookie, 0, 65536)).unwrap();
        (cookie, intake.receive().unwrap())
    });
    let mut expected = Vec::new();
    for (cookie, slot) in slots.into_iter().rev() {
        let data: Vec<_> = (0..65536).map(|at| (at * cookie % 251) as u8).collect();
        expected.extend([SUCCESS, &cookie.to_be_bytes(), &data].concat());
        session.answer(slot, Ok(Reply::Data(data.into())));
    }
    let (mut received, mut sessions) = (Vec::new(), 0);
    while session.has_unsent_replies() {
        let unanswered;
        (session, intake, unanswered) = Session::open(copy(&connection)).unwrap();
        assert!(unanswered.is_empty());
        session.flush();
        sessions += 1;
        (&driver).take(1000).read_to_end(&mut received).unwrap();
    }
    drop((session, intake, connection));
    driver.read_to_end(&mut received).unwrap();
    assert!(received == expected && sessions > 10);
}

fn pattern(offset: u64, len: usize) -> Vec<u8> {
    (offset..).take(len).map(|at| (at % 251) as u8).collect()
}

/// Serves its standard input as a disk that holds the pattern and takes nothing else. It never sleeps, so that a
/// signal can find it anywhere.
fn serve_pattern(requests: &str) {
    let device = io::stdin().as_fd().try_clone_to_owned().unwrap();
    let requests = File::options().read(true).write(true).open(requests).unwrap().into();
    let (mut session, mut intake, mut slots) = Session::open(Connection { device, requests }).unwrap();
    loop {
        for slot in slots.drain(..) {
            let (slot, request) = decode(&mut session, slot);
            let expected = pattern(request.range().offset, request.range().len as usize);
            let result = match request {
                Request::Read(_) => Ok(Reply::Data(expected.into())),
                Request::Write { data, .. } if data == expected => Ok(Reply::Done),
                _ => Err(rustix::io::Errno::IO),
            };
            session.answer(slot, result);
        }
        session.flush();
        match intake.receive() {
            Ok(slot) => slots.push(slot),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(_) => return,
        }
    }
}

#[test]
fn each_request_gets_one_right_reply_while_servers_are_killed() {
    const REQUESTS: &str = "PARVOL_TEST_REQUESTS";
    const BYTES: u32 = 16384;
    if let Ok(requests) = env::var(REQUESTS) {
        return serve_pattern(&requests);
    }
    let (connection, mut driver) = connect();
    driver.set_read_timeout(Some(std::time::Duration::from_secs(90))).unwrap();
    let mut server = Command::new(env::current_exe().unwrap());
    server.arg("while_servers_are_killed").stdin(connection.device).stdout(Stdio::null());
    server.env(REQUESTS, format!("/proc/{}/fd/{}", std::process::id(), connection.requests.as_raw_fd()));
    let request = |number: u64| {
        let data = if number.is_multiple_of(2) { Vec::new() } else { pattern(number, BYTES as usize) };
        [command(0, if data.is_empty() { READ } else { WRITE }, number, number, BYTES), data].concat()
    };
    let (mut sent, mut answered) = (0, 0_u64);
    for round in 0..300 {
        let mut process = server.spawn().unwrap();
        for _ in 0..9 + round % 16 {
            while sent < answered + 8 {
                driver.write_all(&request(sent)).unwrap();
                sent += 1;
            }
            let data = pattern(answered, if answered.is_multiple_of(2) { BYTES as usize } else { 0 });
            let expected = [SUCCESS, &answered.to_be_bytes(), &data].concat();
            let mut reply = vec![0; expected.len()];
            driver.read_exact(&mut reply).unwrap();
            assert!(reply == expected, "reply {answered} in round {round}");
            answered += 1;
        }
        process.kill().unwrap();
        process.wait().unwrap();
    }
}
