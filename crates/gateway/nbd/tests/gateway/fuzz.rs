//! Random and nearly valid streams, against the parser alone and against the whole gateway.

use std::time::Duration;

use bytes::Buf;
use parvol_io::Net;
use parvol_nbd::parse::{self, Choice};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::rig::*;
use crate::script::CHUNK;

fn seeded(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), ..Default::default() }
}

/// Mostly zeroes, so that the lengths inside are often plausible.
fn option_data() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![12 => Just(0), 3 => 0..4u8, 1 => any::<u8>()], 0..20)
}

/// Flags, kind, offset and length. All that is in range lies below the last chunk.
fn commands() -> impl Strategy<Value = Vec<(u16, u16, u64, u32)>> {
    let flags = prop_oneof![6 => Just(0), 2 => 0..32u16, 1 => any::<u16>()];
    let kind = prop_oneof![8 => 0..2u16, 8 => 3..8u16, 1 => any::<u16>()]
        .prop_filter("", |kind| *kind != DISCONNECT);
    let near_border = (0..32u64).prop_map(|sector| CHUNK - 8192 + sector * 512);
    let offset = prop_oneof![8 => near_border, 1 => any::<u64>(), 1 => Just(u64::MAX - 511)];
    let len = prop_oneof![8 => (0..24u32).prop_map(|sectors| sectors * 512), 1 => 0..2000u32];
    vec((flags, kind, offset, len), 0..30)
}

fn stream(options: &[Vec<u8>], commands: &[(u16, u16, u64, u32)]) -> Vec<u8> {
    let mut stream = [&FLAGS[..], &options.concat()].concat();
    for (cookie, &(flags, kind, offset, len)) in (0..).zip(commands) {
        stream.extend(command(flags, kind, cookie, offset, len));
        stream.resize(stream.len() + if kind == WRITE { len as usize } else { 0 }, 1);
    }
    stream
}

fn full_handshake() -> Vec<Vec<u8>> {
    vec![option(8, b""), option(10, b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation"), option(GO, &[0; 6])]
}

proptest! {
    #![proptest_config(seeded(50_000))]

    #[test]
    fn an_option_is_accepted_only_if_its_lengths_add_up(code in 0..12u32, data in option_data()) {
        match parse::choice(code, &data) {
            Choice::Info { name, .. } => {
                prop_assert_eq!(data.len(), 6 + name.len() + 2 * usize::from((&data[4 + name.len()..]).get_u16()));
            }
            Choice::MetaContext { name, queries, .. } => {
                prop_assert_eq!(data.len(), 8 + name.len() + queries.iter().map(|it| 4 + it.len()).sum::<usize>());
            }
            Choice::List | Choice::StructuredReply => prop_assert!(data.is_empty()),
            _ => {}
        }
    }

    #[test]
    fn a_command_is_read_whole_or_not_at_all(fields: (u16, u8, u64, u64, u32), cut in 0..parse::COMMAND_BYTES) {
        let (flags, kind, cookie, offset, len) = fields;
        let bytes = command(flags, u16::from(kind % 10), cookie, offset, len);
        prop_assert_eq!(parse::command(&bytes[..cut]), Ok(None));
        let parsed = parse::command(&bytes)?.unwrap();
        prop_assert_eq!((parsed.cookie, parsed.offset, parsed.len), (cookie, offset, len));
        prop_assert_eq!(parsed.data_bytes, if kind % 10 == 1 { len } else { 0 });
    }
}

proptest! {
    #![proptest_config(seeded(1500))]

    #[test]
    fn every_well_framed_command_gets_one_well_framed_reply(seed: u64, commands in commands()) {
        let mut rig = Rig::new(seed);
        let conn = rig.dial();
        rig.send(conn, &stream(&full_handshake(), &commands));
        rig.take(conn, GREETING_BYTES);
        (0..3).for_each(|_| while rig.option_reply(conn) != 1 {});
        let mut cookies = Vec::new();
        for _ in &commands {
            let mut head = rig.take(conn, 16);
            let (magic, _, cookie) = (head.get_u32(), head.get_u32(), head.get_u64());
            if magic != 0x6744_6698 {
                prop_assert_eq!(magic, 0x668e_33ef);
                let len = rig.take(conn, 4).get_u32();
                rig.take(conn, len as usize);
            }
            cookies.push(cookie);
        }
        cookies.sort_unstable();
        prop_assert_eq!(cookies, (0..commands.len() as u64).collect::<Vec<_>>());
        rig.pass(Duration::from_secs(1));
        prop_assert!(rig.clients.inbox(conn).unwrap().is_empty());
    }

    #[test]
    fn a_mangled_stream_disturbs_no_other_client(
        seed: u64,
        options in vec((0..12u32, option_data()), 0..3),
        commands in commands(),
        damage in vec((any::<Index>(), 1..=u8::MAX, any::<bool>()), 1..4),
    ) {
        let options: Vec<_> = options.iter().map(|(code, data)| option(*code, data)).chain(full_handshake()).collect();
        let mut bytes = stream(&options, &commands);
        for (at, bits, early) in damage {
            let at = at.index(if early { bytes.len().min(200) } else { bytes.len() });
            bytes[at] ^= bits;
        }
        let mut rig = Rig::shared(seed);
        let (bystander, vandal) = (rig.connect(), rig.dial());
        rig.send(vandal, &bytes);
        rig.pass(Duration::from_secs(1));
        rig.prove_alive(bystander, 2 * CHUNK);
        rig.clients.close(vandal);
        rig.until(|rig| rig.connections() == 1 && rig.gateway.is_idle(&rig.gateway_net));

        // With one writer, a valid change in the stream may rightly replace it. So this bystander only reads.
        let mut rig = Rig::new(seed);
        let (reader, vandal) = (rig.connect(), rig.dial());
        rig.send(vandal, &bytes);
        rig.pass(Duration::from_secs(1));
        let successor = rig.connect();
        rig.prove_alive(successor, 2 * CHUNK);
        rig.clients.close(vandal);
        rig.until(|rig| rig.connections() == 2 && rig.gateway.is_idle(&rig.gateway_net));
        rig.assert_holds(reader, 2 * CHUNK, 0xA5);
    }
}
