//! A command that reached the gateway first never takes effect over a later one on another connection (C3).

use std::time::Duration;

use parvol_io::{Conn, Net};
use parvol_types::limits::{
    GATEWAY_WRITES, INBOX_BYTES, MIB, NBD_REPLY_BYTES, NBD_REQUESTS, NBD_USAGE_ENTRIES,
};

use crate::rig::*;
use crate::script::{CHUNK, NODES};

const SECOND: Duration = Duration::from_secs(1);
const ESHUTDOWN: u32 = 108;
const LIMIT: u64 = NBD_REQUESTS as u64;
const OLD: u8 = 0x11;
/// What `prove_alive` writes.
const NEW: u8 = 0xA5;

/// Writes of this many bytes in all, away from the sectors that the tests look at.
fn filler(bytes: usize) -> Vec<u8> {
    write(u64::MAX, 2 * CHUNK, bytes as u32, OLD)
}

/// Uses up the connection's requests with writes to chunk 1, which has no leader.
fn stall(rig: &mut Rig, conn: Conn) {
    rig.script.leaders[1] = None;
    (0..LIMIT).for_each(|at| rig.send(conn, &write(u64::MAX, CHUNK + at * 512, 512, OLD)));
    rig.pass(SECOND);
}

fn end_stall(rig: &mut Rig) {
    rig.script.leaders[1] = Some(NODES[1]);
    rig.pass(5 * SECOND);
}

/// The error of the command with this cookie. No reply before it may carry data.
fn error_of(rig: &mut Rig, conn: Conn, cookie: u64) -> u32 {
    loop {
        match rig.reply(conn) {
            (found, error) if found == cookie => return error,
            (_, error) => assert_eq!(error, 0),
        }
    }
}

#[test]
fn closing_a_client_that_reads_no_replies_does_not_apply_its_old_write() {
    let mut rig = Rig::new(1);
    let (hung, successor) = (rig.connect(), rig.connect());
    (0..NBD_REPLY_BYTES / MIB + 6).for_each(|at| rig.send(hung, &command(0, READ, at, 0, MIB as u32)));
    rig.send(hung, &[write(1, 0, 512, OLD), filler(MIB as usize)].concat());
    rig.pass(SECOND);
    rig.prove_alive(successor, 0);
    // Room appears, as it does on Linux when a send fails.
    rig.clients.expect(hung, 16 * MIB as usize);
    rig.pass(SECOND);
    rig.clients.close(hung);
    rig.pass(SECOND);
    rig.assert_holds(successor, 0, NEW);
}

#[test]
fn an_overtaken_change_is_refused_and_no_other() {
    // The changes wait in the inbox, or behind it in the socket.
    for ahead in [512, INBOX_BYTES] {
        let mut rig = Rig::new(1);
        let (slow, other) = (rig.connect(), rig.connect());
        stall(&mut rig, slow);
        let changes = [write(1, 0, 1024, OLD), write(2, 1024, 512, OLD), command(0, TRIM, 3, 2048, 512)];
        rig.send(slow, &[filler(ahead), changes.concat(), write(4, 4096, 512, OLD)].concat());
        rig.pass(SECOND / 10);
        rig.prove_alive(other, 512);
        rig.prove_alive(other, 2048);
        rig.assert_holds(other, 4096, 0);
        // This one follows the other connection's reply, as a client with several connections may do.
        rig.prove_alive(other, 8192);
        rig.send(slow, &write(5, 8192, 512, 5));
        end_stall(&mut rig);
        let mut errors: Vec<_> = (0..LIMIT + 6).map(|_| rig.reply(slow)).collect();
        errors.sort_unstable();
        assert_eq!(errors[..5], [(1, ESHUTDOWN), (2, 0), (3, ESHUTDOWN), (4, ESHUTDOWN), (5, 0)]);
        for (offset, fill) in [(0, 0), (512, NEW), (1024, OLD), (2048, NEW), (4096, 0), (8192, 5)] {
            rig.assert_holds(other, offset, fill);
        }
    }
}

#[test]
fn a_write_in_an_old_connections_send_buffer_does_not_undo_a_new_connections() {
    let mut rig = Rig::new(1);
    let old = rig.connect();
    stall(&mut rig, old);
    rig.send(old, &[filler(2 * MIB as usize), write(1, 0, 512, OLD)].concat());
    rig.pass(SECOND);
    assert!(rig.clients.unsent_bytes(old) > 1024);
    let successor = rig.connect();
    rig.prove_alive(successor, 0);
    end_stall(&mut rig);
    assert_eq!(error_of(&mut rig, old, 1), ESHUTDOWN);
    rig.assert_holds(successor, 0, NEW);
}

#[test]
fn a_paused_gateway_takes_what_is_in_its_sockets_in_order() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        let mut conns = [rig.connect(), rig.connect()];
        conns.rotate_left(seed as usize % 2);
        rig.send(conns[0], &[filler(INBOX_BYTES), write(1, 0, 512, OLD)].concat());
        rig.pause_gateway(SECOND);
        rig.send(conns[1], &write(2, 0, 512, NEW));
        rig.pause_gateway(SECOND);
        assert_eq!((error_of(&mut rig, conns[0], 1), error_of(&mut rig, conns[1], 2)), (0, 0));
        rig.assert_holds(conns[1], 0, NEW);
    }
}

#[test]
fn the_data_of_a_write_that_has_been_served_gives_its_connection_no_place_in_the_order() {
    let mut rig = Rig::new(1);
    let (dead, successor) = (rig.connect(), rig.connect());
    for part in write(1, 8192, 512, NEW).chunks(300) {
        rig.send(successor, part);
        rig.pass(SECOND / 10);
    }
    assert_eq!(rig.reply(successor), (1, 0));
    for (conn, fill) in [(dead, OLD), (successor, NEW)] {
        rig.send(conn, &write(2, 0, 512, fill));
        rig.pause_gateway(SECOND);
    }
    assert_eq!((rig.reply(dead), rig.reply(successor)), ((2, 0), (2, 0)));
    rig.assert_holds(successor, 0, NEW);
}

#[test]
fn a_write_that_has_partly_arrived_is_waited_for_and_then_overtaken() {
    for (delay, error) in [(SECOND / 2, 0), (5 * SECOND, ESHUTDOWN)] {
        let mut rig = Rig::new(1);
        let (slow, other) = (rig.connect(), rig.connect());
        let old = write(1, 0, 8192, OLD);
        rig.send(slow, &old[..5000]);
        rig.pass(SECOND / 100);
        let began = rig.script.world.now();
        rig.prove_alive(other, 8192);
        assert!(rig.script.world.now() - began < SECOND / 10, "other blocks wait for nothing");
        rig.send(other, &write(2, 0, 512, NEW));
        rig.pass(delay);
        rig.send(slow, &old[5000..]);
        assert_eq!((rig.reply(slow), rig.reply(other)), ((1, error), (2, 0)));
        rig.assert_holds(other, 0, NEW);
    }
}

#[test]
fn slow_writers_to_one_block_hold_up_the_others_for_a_second_at_most() {
    // Each has sent part of a write, with or without a whole one before it.
    for (whole_writes, longest) in [(0, SECOND / 10), (1, 3 * SECOND / 2)] {
        let mut rig = Rig::new(1);
        let (sound, slow) = (rig.connect(), [(); 30].map(|()| rig.connect()));
        for conn in slow {
            rig.send(
                conn,
                &[write(1, 0, 512, OLD).repeat(whole_writes), write(2, 0, 8192, OLD)[..100].into()].concat(),
            );
            rig.pass(SECOND / 1000);
        }
        for (offset, longest) in [(MIB, longest), (0, 5 * SECOND / 2)] {
            let began = rig.script.world.now();
            rig.prove_alive(sound, offset);
            let waited = rig.script.world.now() - began;
            assert!(waited < longest, "it waited {waited:?} at {offset}");
        }
    }
}

#[test]
fn the_time_for_which_the_gateway_is_paused_counts_against_no_client() {
    let mut rig = Rig::new(1);
    let (first, second) = (rig.connect(), rig.connect());
    let old = write(1, 0, 4 * MIB as u32, OLD);
    rig.send(first, &old[..5000]);
    rig.pass(SECOND / 100);
    rig.send(second, &write(2, 0, 512, NEW));
    rig.pass(SECOND / 100);
    rig.pause_gateway(5 * SECOND);
    rig.send(first, &old[5000..]);
    assert_eq!((rig.reply(first), rig.reply(second)), ((1, 0), (2, 0)));
    rig.assert_holds(second, 0, NEW);
}

#[test]
fn writes_that_wait_for_the_gateways_room_keep_their_order_however_long() {
    let mut rig = Rig::new(1);
    let conns = [rig.connect(), rig.connect()];
    for _ in 0..GATEWAY_WRITES / NBD_REQUESTS {
        let conn = rig.connect();
        stall(&mut rig, conn);
    }
    for turn in 0..6 {
        rig.send(conns[turn as usize % 2], &write(turn, 0, 512, turn as u8));
        rig.pass(SECOND);
    }
    end_stall(&mut rig);
    (0..6).for_each(|turn| assert_eq!(rig.reply(conns[turn % 2]).1, 0));
    rig.assert_holds(conns[0], 0, 5);
}

#[test]
fn busy_clients_that_write_the_same_blocks_get_no_errors() {
    for seed in 0..10 {
        let mut rig = Rig::new(seed);
        let conns = [rig.connect(), rig.connect(), rig.connect()];
        for at in 0..90 {
            rig.send(conns[at % 3], &write(1, 0, 512 << (at % 11), at as u8));
        }
        (0..90).for_each(|at| assert_eq!(rig.reply(conns[at % 3]), (1, 0)));
    }
}

#[test]
fn a_write_that_was_sent_before_the_handshake_ended_does_not_undo_a_later_one() {
    let mut rig = Rig::new(1);
    let successor = rig.connect();
    rig.prove_alive(successor, 0);
    // The gateway cannot tell for how long this has been in its accept queue.
    let hasty = rig.dial();
    rig.send(hasty, &[&FLAGS[..], &option(1, b"disk"), &write(1, 0, 512, OLD)].concat());
    rig.pause_gateway(SECOND);
    rig.take(hasty, GREETING_BYTES + 10);
    assert_eq!(rig.reply(hasty), (1, ESHUTDOWN));
    rig.prove_alive(hasty, 512);
    rig.assert_holds(successor, 0, NEW);
}

#[test]
fn a_paused_gateway_orders_two_connections_that_took_turns() {
    let mut rig = Rig::new(1);
    let (dead, successor) = (rig.connect(), rig.connect());
    for (conn, bytes) in [
        (successor, command(0, FLUSH, 1, 0, 0)),
        (dead, write(2, 0, 512, OLD)),
        (successor, write(3, 0, 512, NEW)),
    ] {
        rig.send(conn, &bytes);
        rig.pause_gateway(SECOND);
    }
    assert_eq!(error_of(&mut rig, successor, 3), 0);
    rig.pass(SECOND);
    rig.send(successor, &command(0, READ, 4, 0, 512));
    assert_eq!(rig.reply(successor), (4, 0));
    assert_eq!(rig.take(successor, 512)[0], NEW, "the earlier write won");
}

/// Two connections send these commands in turn, `gap` apart, while the gateway is paused. `0` and `1` are
/// writes to one sector on the first and the second, and `a` and `b` are flushes. Gives the errors of the writes,
/// once it has checked that the sector holds the last that succeeded.
fn take_turns(turns: &str, gap: Duration) -> Vec<u32> {
    let mut rig = Rig::new(1);
    let conns = [rig.connect(), rig.connect()];
    rig.pass(5 * SECOND);
    let conn_of = |turn| conns[usize::from(matches!(turn, '1' | 'b'))];
    for (at, turn) in (0..).zip(turns.chars()) {
        let bytes = if turn.is_numeric() { write(at, 0, 512, at as u8) } else { command(0, FLUSH, at, 0, 0) };
        rig.send(conn_of(turn), &bytes);
        rig.pause_gateway(gap);
    }
    let mut replies: Vec<_> = turns.chars().map(|turn| rig.reply(conn_of(turn))).collect();
    replies.sort_unstable();
    replies.retain(|&(at, _)| turns.as_bytes()[at as usize].is_ascii_digit());
    let (last, _) = replies.iter().rfind(|(_, error)| *error == 0).expect("the first to be taken succeeds");
    rig.send(conns[0], &command(0, READ, 9, 0, 512));
    assert_eq!(rig.reply(conns[0]), (9, 0));
    assert_eq!(rig.take(conns[0], 512)[0], *last as u8, "an earlier write won in {turns}");
    replies.into_iter().map(|(_, error)| error).collect()
}

#[test]
fn no_earlier_write_wins_however_connections_take_turns_during_a_pause() {
    for number in 0..4usize.pow(5) {
        let turns: String = (0..5).map(|at| ['0', '1', 'a', 'b'][number >> (2 * at) & 3]).collect();
        if turns.contains('0') && turns.contains('1') {
            take_turns(&turns, SECOND);
        }
    }
    assert_eq!(take_turns("b01b", SECOND), [0, ESHUTDOWN]);
    assert_eq!(take_turns("b11ab", SECOND), [0, 0], "a connection's own writes are in order");
}

#[test]
fn a_client_that_has_fallen_silent_comes_first_however_short_the_pause() {
    for turns in ["b01", "b01b", "ab0a1b", "ba001b", "01a"] {
        assert!(take_turns(turns, SECOND / 100).iter().all(|&error| error == 0), "{turns}");
    }
}

#[test]
fn a_write_that_is_repeated_after_its_connection_was_given_up_is_not_refused_for_a_pause() {
    let mut rig = Rig::new(1);
    let (given_up, other) = (rig.connect(), rig.connect());
    rig.send(other, &command(0, FLUSH, 1, 0, 0));
    rig.pause_gateway(SECOND);
    rig.send(given_up, &write(2, 0, 512, OLD));
    rig.pause_gateway(SECOND);
    rig.clients.half_close(given_up);
    rig.send(other, &[write(3, 0, 512, NEW), write(4, 512, 512, NEW)].concat());
    rig.pause_gateway(SECOND);
    assert_eq!([(); 3].map(|()| rig.reply(other).1), [0; 3]);
    rig.assert_holds(other, 0, NEW);
}

#[test]
#[should_panic(expected = "an earlier write won")]
fn known_issue_a_short_pause_misorders_a_write_whose_client_goes_on_sending() {
    take_turns("a01a", SECOND / 100);
}

#[test]
#[should_panic(expected = "an earlier write won")]
fn known_issue_a_long_pause_misorders_a_write_whose_client_hangs_up() {
    let mut rig = Rig::new(1);
    let (leaving, other) = (rig.connect(), rig.connect());
    for (conn, bytes) in [
        (leaving, command(0, FLUSH, 1, 0, 0)),
        (other, write(2, 0, 512, OLD)),
        (leaving, write(3, 0, 512, NEW)),
    ] {
        rig.send(conn, &bytes);
        rig.pause_gateway(SECOND);
    }
    rig.clients.half_close(leaving);
    rig.pause_gateway(SECOND);
    assert_eq!((error_of(&mut rig, leaving, 3), error_of(&mut rig, other, 2)), (0, 0));
    rig.send(other, &command(0, READ, 4, 0, 512));
    assert_eq!(rig.reply(other), (4, 0));
    assert_eq!(rig.take(other, 512)[0], NEW, "an earlier write won");
}

#[test]
#[should_panic(expected = "an earlier write won")]
fn known_issue_a_long_pause_misorders_a_write_whose_data_ends_late() {
    let mut rig = Rig::new(1);
    let (slow, other) = (rig.connect(), rig.connect());
    let mut begun = [command(0, FLUSH, 1, 0, 0), write(2, 0, 512, OLD)].concat();
    let rest = begun.split_off(begun.len() - 256);
    for (conn, bytes) in [(slow, begun), (other, write(3, 0, 512, NEW)), (slow, rest)] {
        rig.send(conn, &bytes);
        rig.pause_gateway(SECOND);
    }
    assert_eq!((error_of(&mut rig, slow, 2), error_of(&mut rig, other, 3)), (0, 0));
    rig.send(other, &command(0, READ, 4, 0, 512));
    assert_eq!(rig.reply(other), (4, 0));
    assert_eq!(rig.take(other, 512)[0], NEW, "an earlier write won");
}

#[test]
#[should_panic(expected = "the client that waits was closed")]
fn known_issue_a_client_that_waits_at_its_limit_is_closed_once_others_have_used_too_many_ranges() {
    const BATCH: u64 = 64;
    let mut rig = Rig::with_chunks(1, 3 + NBD_USAGE_ENTRIES * 512 / CHUNK as usize);
    let (waiting, reader) = (rig.connect(), rig.connect());
    stall(&mut rig, waiting);
    rig.send(waiting, &write(1, 0, 512, OLD));
    // Every other sector, none of which the first client uses.
    for first in (0..NBD_USAGE_ENTRIES as u64 / 2 + 2 * BATCH).step_by(BATCH as usize) {
        let reads = (first..first + BATCH).flat_map(|at| command(0, READ, at, 2 * CHUNK + at * 1024, 512));
        rig.send(reader, &reads.collect::<Vec<_>>());
        rig.take(reader, BATCH as usize * (16 + 512));
        assert_eq!(rig.connections(), 2, "the client that waits was closed");
    }
}
