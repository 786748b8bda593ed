//! Whether or not the export is shared, nothing of a connection that has hung up follows another's request.

use super::*;

/// Runs a test under each rule, with a successor that writes the first sector and with one that only reads it.
/// The test is given what the sector must hold in the end.
fn each_way(test: impl Fn(Rig, fn(&mut Rig, Conn), u8)) {
    for rig in [Rig::new, Rig::shared] {
        test(rig(1), |rig, conn| rig.prove_alive(conn, 0), NEW);
        test(rig(1), |rig, conn| rig.assert_holds(conn, 0, 0), 0);
    }
}

#[test]
fn closing_a_client_that_reads_no_replies_does_not_apply_its_old_write() {
    each_way(|mut rig, succeed, fill| {
        let (hung, successor) = (rig.connect(), rig.connect());
        (0..NBD_REPLY_BYTES / MIB + 6).for_each(|at| rig.send(hung, &command(0, READ, at, 0, MIB as u32)));
        rig.send(hung, &write(1, 0, 512, OLD));
        rig.pass(SECOND);
        succeed(&mut rig, successor);
        rig.clients.half_close(hung);
        rig.pass(SECOND);
        // Room appears, as it does on Linux when a send fails.
        rig.clients.expect(hung, 16 * MIB as usize);
        rig.pass(SECOND);
        rig.clients.close(hung);
        rig.pass(SECOND);
        rig.assert_holds(successor, 0, fill);
    });
}

#[test]
fn a_close_behind_a_full_send_buffer_is_found_when_a_successor_comes() {
    each_way(|mut rig, succeed, fill| {
        let old = rig.connect();
        stall(&mut rig, old);
        rig.send(old, &[write(1, 0, 512, OLD), filler(2 * MIB as usize), write(2, 0, 512, OLD)].concat());
        rig.pass(SECOND);
        assert!(rig.clients.unsent_bytes(old) > 1024);
        let successor = rig.connect();
        succeed(&mut rig, successor);
        if rig.connections() == 2 {
            // The dead client's kernel sends the close once its send buffer is empty.
            rig.clients.half_close(old);
        }
        rig.pass(SECOND);
        end_stall(&mut rig);
        rig.assert_holds(successor, 0, fill);
    });
}

#[test]
fn a_paused_gateway_takes_the_input_of_a_connection_that_has_hung_up_first() {
    for seed in 0..20 {
        for mut rig in [Rig::new(seed), Rig::shared(seed)] {
            let mut conns = [rig.connect(), rig.connect()];
            conns.into_iter().for_each(|conn| rig.assert_holds(conn, 0, 0));
            conns.rotate_left(seed as usize % 2);
            rig.send(conns[0], &[filler(INBOX_BYTES), write(1, 0, 512, OLD)].concat());
            rig.pause_gateway(SECOND);
            rig.clients.half_close(conns[0]);
            rig.send(conns[1], &command(0, READ, 2, 0, 512));
            rig.pause_gateway(SECOND);
            assert_eq!((rig.reply(conns[1]), rig.take(conns[1], 512)[0]), ((2, 0), OLD));
        }
    }
}

/// Bug 821.
#[test]
fn a_successor_that_half_closes_still_waits_for_a_close_that_is_on_its_way() {
    for seed in 0..20 {
        for mut rig in [Rig::new(seed), Rig::shared(seed)] {
            let old = rig.connect();
            let successor = rig.connect();
            rig.send(old, &[filler(8 * MIB as usize), write(1, 0, 512, OLD)].concat());
            rig.send(successor, &command(0, READ, 2, 0, 512));
            rig.pause_gateway(SECOND);
            assert!(rig.clients.unsent_bytes(old) > 1024);
            rig.clients.half_close(successor);
            rig.pause_gateway(SECOND);
            // The dead client's kernel sends the close once its send buffer is empty.
            rig.until(|rig| rig.clients.unsent_bytes(old) == 0);
            rig.clients.half_close(old);
            rig.pause_gateway(SECOND);
            assert_eq!((rig.reply(successor), rig.take(successor, 512)[0]), ((2, 0), OLD));
        }
    }
}

#[test]
fn a_connection_that_hangs_up_after_its_first_command_comes_before_an_older_one() {
    for seed in 0..20 {
        for mut rig in [Rig::new(seed), Rig::shared(seed)] {
            let (successor, dead) = (rig.connect(), rig.connect());
            rig.send(dead, &write(1, 0, 512, OLD));
            rig.pause_gateway(SECOND);
            rig.clients.half_close(dead);
            rig.send(successor, &command(0, READ, 2, 0, 512));
            rig.pause_gateway(SECOND);
            assert_eq!((rig.reply(successor), rig.take(successor, 512)[0]), ((2, 0), OLD));
        }
    }
}

/// Bug 1011. The gaps are those of a slow link, or of a segment that is lost and sent again.
#[test]
fn a_successor_waits_for_a_close_however_the_commands_before_it_are_spaced() {
    for gaps in [1, 3, 100] {
        for (mut rig, writes) in [(Rig::new(1), false), (Rig::shared(1), false), (Rig::shared(1), true)] {
            let old = rig.connect();
            rig.prove_alive(old, 512);
            let successor = rig.connect();
            rig.send(successor, &if writes { write(2, 0, 512, NEW) } else { command(0, READ, 2, 0, 512) });
            for _ in 0..gaps {
                rig.send(old, &filler(4096));
                rig.pass(SECOND * 9 / 10 / gaps);
            }
            rig.send(old, &write(1, 0, 512, OLD));
            rig.pass(SECOND / 100);
            rig.clients.half_close(old);
            assert_eq!(rig.reply(successor), (2, 0));
            let fill = if writes { NEW } else { rig.take(successor, 512)[0] };
            rig.pass(SECOND);
            rig.assert_holds(successor, 0, fill);
        }
    }
}

/// Times here are simulated, so they show only whether a connection was made to wait.
fn is_served_at_once(rig: &mut Rig, conn: Conn) -> bool {
    let began = rig.script.world.now();
    rig.prove_alive(conn, 0);
    rig.script.world.now() - began < SECOND / 10
}

#[test]
fn a_new_writer_does_not_wait_for_those_that_may_no_longer_write() {
    let mut rig = Rig::new(1);
    let [_idle, replaced, writer] = [(); 3].map(|()| rig.connect());
    assert!(is_served_at_once(&mut rig, replaced) && is_served_at_once(&mut rig, writer));
}

/// Bug 1012.
#[test]
fn a_reader_that_half_closes_while_it_waits_holds_up_nobody() {
    let mut rig = Rig::shared(1);
    let (paused, writer) = (rig.connect(), rig.connect());
    rig.prove_alive(writer, 0);
    rig.send(paused, &filler(8192)[..100]);
    let reader = rig.connect();
    rig.send(reader, &command(0, READ, 2, 512, 512));
    rig.pass(SECOND / 100);
    rig.clients.half_close(reader);
    rig.pass(SECOND / 100);
    assert!(is_served_at_once(&mut rig, writer));
    assert_eq!(rig.reply(reader), (2, 0));
}
