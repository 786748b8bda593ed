//! Which of the kernel's overlapping requests are in progress together, and the order of their replies.

use std::collections::BTreeSet;
use std::io::Read;
use std::time::Duration;

use parvol_types::Range;
use parvol_wire::RequestBody;

use crate::rig::{READ, command, write};

type Rig = crate::kernel_rig::Rig<parvol_nbd::kernel::Session>;

#[test]
fn rewrites_of_a_page_are_sent_together_and_answered_in_order() {
    for seed in 0..20 {
        // The short one is urgent, so its answer comes on another connection and may be the first.
        let mut rig =
            Rig::holding(seed, &[write(1, 0, 16384, 1), write(2, 0, 16384, 2), write(3, 512, 512, 3)]);
        assert_eq!(rig.writes_sent(), 3);
        rig.release();
        assert_eq!([rig.reply(), rig.reply(), rig.reply()], [1, 2, 3]);
        assert_eq!(rig.script.chunks[0].read(Range::new(0, 1024)), [[2; 512], [3; 512]].concat());
    }
}

#[test]
fn an_urgent_write_is_answered_ahead_of_pages_that_ended_before_it() {
    let pages = Vec::from_iter((0..20).map(|page| write(page, page * 16384, 16384, 1)));
    let mut rig = Rig::holding(0, &pages[..10]);
    rig.send(&[pages[10..].concat(), write(20, 20 * 16384, 512, 2)]);
    assert_eq!(rig.writes_sent(), 21);
    rig.script.hold(|_| false);
    let end = rig.script.world.now() + Duration::from_millis(20);
    while rig.script.world.now() < end {
        rig.script.step();
        rig.script.world.wait(Some(end));
    }
    rig.run();
    assert_eq!(rig.reply(), 20);
    assert_eq!(BTreeSet::from_iter((0..20).map(|_| rig.reply())), (0..20).collect());
}

#[test]
fn an_append_passes_the_pages_that_came_before_it_unless_it_overlaps_one() {
    const LOG: u64 = 512 << 10;
    for (last_page, place) in [(9 * 16384, 0), (LOG + 1024, 10)] {
        let mut rig = Rig::holding(0, &[]);
        rig.release();
        for block in 0..4 {
            rig.send(&[write(block, LOG + block * 512, 512, 1)]);
            assert_eq!(rig.reply(), block);
        }
        rig.script.log.clear();
        let offsets = (0..9).map(|page| page * 16384).chain([last_page]);
        let pages = offsets.map(|offset| write(offset, offset, 16384, 2));
        rig.send(&Vec::from_iter(pages.chain([write(10, LOG + 4 * 512, 512, 3)])));
        let commands = rig.script.log.iter().filter_map(|arrival| match &arrival.request.ask {
            RequestBody::Command(command) => Some((command.seq, command.op.payload_bytes())),
            _ => None,
        });
        let lengths = BTreeSet::from_iter(commands).into_iter().map(|(_, bytes)| bytes);
        assert_eq!(Vec::from_iter(lengths).iter().position(|&bytes| bytes == 512), Some(place));
        assert_eq!(rig.script.chunks[0].read(Range::new(LOG + 4 * 512, 512)), [3; 512].to_vec());
    }
}

#[test]
fn a_write_waits_for_an_earlier_one_that_would_tear_it_if_repeated() {
    let mut rig = Rig::holding(0, &[write(1, 0, 1024, 1), write(2, 512, 1024, 2), write(3, 1024, 512, 3)]);
    assert_eq!(rig.writes_sent(), 1);
    rig.release();
    assert_eq!([rig.reply(), rig.reply(), rig.reply()], [1, 2, 3]);
    assert_eq!(rig.script.chunks[0].read(Range::new(0, 1536)), [[1; 512], [2; 512], [3; 512]].concat());
}

#[test]
fn a_rewrite_waits_for_a_read_that_came_before_it() {
    let mut rig = Rig::holding(0, &[write(1, 0, 512, 1), command(0, READ, 2, 0, 512), write(3, 0, 512, 3)]);
    assert_eq!(rig.writes_sent(), 1);
    rig.release();
    assert_eq!([rig.reply(), rig.reply()], [1, 2]);
    let mut data = [0; 512];
    rig.driver.read_exact(&mut data).unwrap();
    assert_eq!((data, rig.reply()), ([1; 512], 3));
}
