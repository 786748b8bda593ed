//! Stalled writes leave room for reads and trims on another connection (C11).

use std::time::Duration;

use parvol_io::{Conn, Net};
use parvol_types::limits::{GATEWAY_REQUESTS, MIB, NBD_REQUESTS};
use parvol_types::request::RequestError;
use parvol_wire::RequestBody;

use crate::rig::*;
use crate::script::{CHUNK, Twist};

const ENOSPC: u32 = 28;
const SECOND: Duration = Duration::from_secs(1);

/// A gateway whose chunks refuse every payload, and a client that has written 0xA5 to the first sector.
fn full() -> (Rig, Conn) {
    let mut rig = Rig::shared(1);
    let conn = rig.connect();
    rig.prove_alive(conn, 0);
    rig.script.set_rule(|_, request| {
        let has_payload =
            matches!(&request.ask, RequestBody::Command(command) if command.op.payload_bytes() > 0);
        has_payload.then_some(Twist::ResponseBody(Err(RequestError::Full)))
    });
    (rig, conn)
}

fn reads_the_first_sector_and_trims(rig: &mut Rig, conn: Conn, offset: u64) {
    rig.send(conn, &command(0, READ, 1, 0, 512));
    assert_eq!((rig.reply(conn), &rig.take(conn, 512)[..]), ((1, 0), &[0xA5; 512][..]));
    rig.send(conn, &command(0, TRIM, 2, offset, 512));
    assert_eq!(rig.reply(conn), (2, 0));
}

#[test]
fn as_many_stalled_writes_as_the_gateway_takes_leave_room() {
    let (mut rig, other) = full();
    for client in 0..(GATEWAY_REQUESTS / NBD_REQUESTS) as u64 {
        let (conn, base) = (rig.connect(), CHUNK + client * MIB);
        (0..NBD_REQUESTS as u64).for_each(|at| rig.send(conn, &write(at, base + at * 512, 512, 1)));
    }
    rig.pass(SECOND);
    reads_the_first_sector_and_trims(&mut rig, other, 512);
}

#[test]
fn the_stalled_requests_of_a_closed_connection_hold_up_nothing() {
    let (mut rig, other) = full();
    let gone = rig.connect();
    rig.send(gone, &[write(1, 0, 4096, 1), command(0, READ, 2, 0, 4096), write(3, 0, 4096, 2)].concat());
    rig.pass(SECOND);
    rig.clients.close(gone);
    reads_the_first_sector_and_trims(&mut rig, other, 512);
    assert!(rig.gateway.is_idle(&rig.gateway_net));
}

#[test]
fn the_stalled_writes_of_a_half_closed_connection_hold_up_nothing() {
    let (mut rig, other) = full();
    let gone = rig.connect();
    rig.send(gone, &write(1, 0, 4096, 1));
    rig.clients.half_close(gone);
    rig.pass(SECOND);
    reads_the_first_sector_and_trims(&mut rig, other, 512);
}

#[test]
fn a_close_is_noticed_behind_commands_that_there_is_no_room_for() {
    let (mut rig, other) = full();
    let gone = rig.connect();
    (0..2 * NBD_REQUESTS as u64).for_each(|at| rig.send(gone, &write(at, at * 512, 512, 1)));
    rig.pass(SECOND);
    rig.clients.close(gone);
    reads_the_first_sector_and_trims(&mut rig, other, 512);
    rig.until(|rig| rig.connections() == 1 && rig.gateway.is_idle(&rig.gateway_net));
}

/// Bug 1581.
#[test]
fn a_trim_across_a_border_that_ends_in_a_stalled_write_gets_enospc() {
    let (mut rig, conn) = full();
    rig.send(conn, &[write(3, CHUNK, 1024, 1), command(0, TRIM, 4, 0, CHUNK as u32 + 512)].concat());
    rig.pass(25 * SECOND);
    assert_eq!(rig.reply(conn), (4, ENOSPC));
    reads_the_first_sector_and_trims(&mut rig, conn, 0);
}
