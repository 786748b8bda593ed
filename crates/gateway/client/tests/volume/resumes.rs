//! A gateway that is resumed from an image of its memory, and gets the answer to a request that it has forgotten (C8).

use parvol_types::request::Outcome;
use parvol_wire::ResponseBody;

use crate::rig::*;
use crate::script::Twist;

/// Both lives are the same run up to here, as after one image.
fn life(seed: u64) -> Rig {
    let mut rig = Rig::new(1, 1, None);
    assert_eq!(rig.ask(write(0, 4096, 1)), DONE);
    rig.owner.volume.set_fresh_seeds(move || seed);
    rig
}

/// The first life has sent `forgotten`. The second's next request is answered as that one was.
fn second_life(forgotten: parvol_client::Request, answer: ResponseBody, bytes: Vec<u8>) -> Rig {
    let mut first = life(1);
    first.ask(forgotten).unwrap();
    let mut replay = Some(Twist::Replayed(first.script.log.last().unwrap().request.tag, answer, bytes));
    let mut second = life(2);
    second.script.set_rule(move |_, _| replay.take());
    second
}

/// Bug 2726.
#[test]
fn a_read_never_gets_the_bytes_of_a_forgotten_one() {
    let mut rig = second_life(read(0, 4096), ResponseBody::Data, vec![1; 4096]);
    assert_eq!(rig.ask(read(8192, 4096)), data(4096, 0));
}

/// Bug 2726.
#[test]
fn a_write_is_never_acknowledged_by_the_answer_to_a_forgotten_one() {
    let mut rig = second_life(write(0, 4096, 2), ResponseBody::Outcome(Outcome::Done), Vec::new());
    assert_eq!(rig.ask(write(8192, 4096, 3)), DONE);
    assert_eq!(rig.ask(read(8192, 4096)), data(4096, 3));
}
