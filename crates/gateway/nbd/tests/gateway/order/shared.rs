//! On a shared export, every connection that stays open may write.

use super::*;

#[test]
fn busy_clients_that_write_the_same_blocks_get_no_errors() {
    for seed in 0..10 {
        let mut rig = Rig::shared(seed);
        let conns = [rig.connect(), rig.connect(), rig.connect()];
        for at in 0..90 {
            rig.send(conns[at % 3], &write(1, 0, 512 << (at % 11), at as u8));
        }
        (0..90).for_each(|at| assert_eq!(rig.reply(conns[at % 3]), (1, 0)));
    }
}

#[test]
fn slow_writers_to_one_block_hold_up_the_others_for_a_second_at_most() {
    // Each has sent part of a write, with or without a whole one before it.
    for (whole_writes, longest) in [(0, SECOND / 10), (1, 3 * SECOND / 2)] {
        let mut rig = Rig::shared(1);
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
fn a_write_that_is_repeated_after_its_connection_was_given_up_is_not_refused_for_a_pause() {
    let mut rig = Rig::shared(1);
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
fn writes_that_wait_at_a_limit_are_served_whatever_others_do_meanwhile() {
    let mut rig = Rig::shared(1);
    let (slow, other) = (rig.connect(), rig.connect());
    stall(&mut rig, slow);
    rig.send(slow, &write(1, 512, 512, OLD));
    rig.prove_alive(other, 0);
    rig.send(slow, &write(2, 0, 512, 5));
    end_stall(&mut rig);
    let errors: Vec<_> = replies(&mut rig, slow).into_iter().map(|(_, error)| error).collect();
    assert_eq!(errors, [0; NBD_REQUESTS + 2]);
    rig.assert_holds(other, 0, 5);
    rig.assert_holds(other, 512, OLD);
}

#[test]
fn connections_take_turns_at_the_gateways_room() {
    let mut rig = Rig::shared(1);
    let floods = [(); GATEWAY_REQUESTS / NBD_REQUESTS + 1].map(|()| rig.connect());
    let modest = rig.connect();
    floods.into_iter().chain([modest]).for_each(|conn| rig.prove_alive(conn, 0));
    rig.script.leaders[1] = None;
    for conn in floods {
        rig.send(conn, &command(0, READ, 1, CHUNK, 512).repeat(32 * NBD_REQUESTS));
    }
    rig.until(|rig| !rig.gateway.volume.has_room(512));
    rig.send(modest, &write(3, 0, 512, NEW));
    rig.pass(SECOND / 100);
    rig.script.leaders[1] = Some(NODES[1]);
    assert_eq!(rig.reply(modest), (3, 0));
    assert!(floods.iter().all(|&conn| rig.clients.unsent_bytes(conn) > 0), "it waited for a flood to end");
}
