//! The newest connection that has sent a change is the only one that may.

use parvol_nbd::Writers;

use super::*;

#[test]
fn the_late_write_of_a_replaced_client_is_not_taken() {
    let mut rig = Rig::new(1);
    let (replaced, successor) = (rig.connect(), rig.connect());
    rig.prove_alive(replaced, 512);
    rig.prove_alive(successor, 0);
    rig.send(replaced, &write(3, 0, 512, OLD));
    rig.pass(SECOND);
    rig.assert_holds(successor, 0, NEW);
    // Its connection was idle, and so is left open for a goodbye.
    assert_eq!(replies(&mut rig, replaced), [(3, EPERM)]);
}

#[test]
fn an_older_connection_reads_but_changes_nothing_even_after_the_writer_has_left() {
    let mut rig = Rig::new(1);
    let (older, writer) = (rig.connect(), rig.connect());
    rig.prove_alive(writer, 0);
    for _ in 0..2 {
        for change in
            [write(3, 0, 512, OLD), command(0, TRIM, 3, 0, 512), command(0, WRITE_ZEROES, 3, 0, 512)]
        {
            rig.send(older, &change);
            assert_eq!(rig.reply(older), (3, EPERM));
            rig.assert_holds(older, 0, NEW);
        }
        rig.clients.close(writer);
        rig.until(|rig| rig.connections() == 1);
    }
}

#[test]
fn reads_flushes_and_invalid_changes_replace_no_writer() {
    let mut rig = Rig::new(1);
    let (writer, newer) = (rig.connect(), rig.connect());
    rig.prove_alive(writer, 0);
    rig.assert_holds(newer, 0, NEW);
    for (bytes, error) in [
        (command(0, FLUSH, 3, 0, 0), 0),
        (command(0, TRIM, 3, 0, 0), 22),
        (write(3, 1, 512, OLD), 22),
        (write(3, 3 * CHUNK, 512, OLD), 28),
        (write(3, 0, 33 << 20, OLD), 22),
    ] {
        rig.send(newer, &bytes);
        assert_eq!(rig.reply(newer), (3, error));
        rig.prove_alive(writer, 512);
    }
}

#[test]
fn a_replaced_writers_submitted_writes_keep_their_places_and_its_others_are_dropped() {
    let mut rig = Rig::new(1);
    let (replaced, successor) = (rig.connect(), rig.connect());
    stall(&mut rig, replaced);
    rig.send(replaced, &write(1, 0, 1024, OLD));
    rig.send(successor, &write(3, CHUNK, 512, NEW));
    rig.prove_alive(successor, 0);
    end_stall(&mut rig);
    assert_eq!((rig.reply(successor), replies(&mut rig, replaced)), ((3, 0), vec![]));
    for (offset, fill) in [(0, NEW), (512, 0), (CHUNK, NEW), (CHUNK + 512, OLD)] {
        rig.assert_holds(successor, offset, fill);
    }
}

#[test]
fn an_earlier_write_does_not_win_after_thousands_of_segments() {
    let mut rig = Rig::new(1);
    let (bulk, first, second) = (rig.connect(), rig.connect(), rig.connect());
    rig.script.leaders[1] = None;
    while rig.gateway.volume.has_room(512) {
        rig.send(bulk, &write(u64::MAX, CHUNK, 16 * MIB as u32, OLD));
        rig.pass(SECOND);
    }
    for segment in filler(128 << 10).chunks(16) {
        rig.send(second, segment);
        rig.pass(SECOND / 200);
    }
    for (conn, fill) in [(first, OLD), (second, NEW)] {
        rig.send(conn, &write(1, 0, 512, fill));
        rig.pass(2 * SECOND);
    }
    end_stall(&mut rig);
    assert!(replies(&mut rig, second).contains(&(1, 0)));
    rig.assert_holds(second, 0, NEW);
    assert_eq!(rig.reply(first), (1, EPERM));
}

#[test]
fn a_change_that_waited_at_a_limit_while_the_writer_wrote_is_refused() {
    let mut rig = Rig::new(1);
    let (writer, newer) = (rig.connect(), rig.connect());
    rig.script.leaders[1] = None;
    rig.send(newer, &[command(0, READ, 3, CHUNK, 512).repeat(NBD_REQUESTS), write(4, 0, 512, OLD)].concat());
    rig.pass(SECOND);
    rig.prove_alive(writer, 0);
    end_stall(&mut rig);
    for _ in 0..=LIMIT {
        match rig.reply(newer) {
            (3, 0) => _ = rig.take(newer, 512),
            reply => assert_eq!(reply, (4, EPERM)),
        }
    }
    rig.assert_holds(writer, 0, NEW);
    // It has caught up, so what it sends now is new.
    rig.prove_alive(newer, 512);
}

/// Two connections send these in turn while the gateway is paused. `0` and `1` are writes to one sector on the
/// older and the newer, and `a` and `b` are flushes. One of them may then hang up.
fn take_turns(turns: &str, gap: Duration, leaving: Option<usize>) {
    let mut rig = Rig::new(1);
    let conns = [rig.connect(), rig.connect()];
    for (at, turn) in (0..).zip(turns.chars()) {
        let bytes = if turn.is_numeric() { write(at, 0, 512, at as u8) } else { command(0, FLUSH, at, 0, 0) };
        rig.send(conns[usize::from(matches!(turn, '1' | 'b'))], &bytes);
        rig.pause_gateway(gap);
    }
    leaving.inspect(|&at| rig.clients.half_close(conns[at]));
    rig.pause_gateway(gap);
    rig.pass(SECOND);
    let is_write = |at: u64| turns.as_bytes()[at as usize].is_ascii_digit();
    let replies = conns.map(|conn| replies(&mut rig, conn)).concat();
    let last = replies.into_iter().filter(|&(at, error)| is_write(at) && error == 0).max().unwrap().0;
    assert_eq!(Some(last as usize), turns.rfind('1'), "the last write to be acknowledged in {turns}");
    let reader = rig.connect();
    rig.assert_holds(reader, 0, last as u8);
}

#[test]
fn no_earlier_write_wins_however_connections_take_turns_during_a_pause() {
    for number in 0..4usize.pow(5) {
        let turns: String = (0..5).map(|at| ['0', '1', 'a', 'b'][number >> (2 * at) & 3]).collect();
        if turns.contains('0') && turns.contains('1') {
            for (gap, leaving) in [(SECOND / 100, None), (SECOND, None), (SECOND, Some(0)), (SECOND, Some(1))]
            {
                take_turns(&turns, gap, leaving);
            }
        }
    }
}

#[test]
fn a_write_whose_data_ends_late_does_not_undo_its_successors() {
    for wait in [Rig::pause_gateway, Rig::pass] {
        let mut rig = Rig::new(1);
        let (slow, successor) = (rig.connect(), rig.connect());
        let mut begun = [command(0, FLUSH, 1, 0, 0), write(2, 0, 512, OLD)].concat();
        let rest = begun.split_off(begun.len() - 256);
        for (conn, bytes) in [(slow, begun), (successor, write(3, 0, 512, NEW)), (slow, rest)] {
            rig.send(conn, &bytes);
            wait(&mut rig, SECOND);
        }
        assert_eq!(rig.reply(successor), (3, 0));
        rig.pass(SECOND);
        rig.assert_holds(successor, 0, NEW);
    }
}

#[test]
fn a_writer_that_waits_at_its_limit_is_served_however_many_ranges_others_read() {
    const BATCH: u64 = 64;
    const RANGES: u64 = (1 << 19) + 2 * BATCH;
    let mut rig = Rig::with(1, 3 + (RANGES * 1024 / CHUNK) as usize, Writers::Newest);
    let (waiting, reader) = (rig.connect(), rig.connect());
    stall(&mut rig, waiting);
    rig.send(waiting, &write(1, 2 * CHUNK, 512, OLD));
    for first in (0..RANGES).step_by(BATCH as usize) {
        let reads = (first..first + BATCH).flat_map(|at| command(0, READ, at, 2 * CHUNK + at * 1024, 512));
        rig.send(reader, &reads.collect::<Vec<_>>());
        rig.take(reader, BATCH as usize * (16 + 512));
        assert_eq!(rig.connections(), 2, "the client that waits was closed");
    }
    end_stall(&mut rig);
    assert_eq!(error_of(&mut rig, waiting, 1), 0);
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
    assert_eq!(rig.reply(hasty), (1, EPERM));
    rig.prove_alive(hasty, 512);
    rig.assert_holds(hasty, 0, NEW);
}
