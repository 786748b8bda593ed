use super::*;

#[test]
fn bulk_gives_way_but_is_never_put_off_for_long() {
    let mut ration = Ration::default();
    assert!(ration.may_receive(false));
    let mut turn = |short_bytes, is_passing_on| {
        ration.begin_turn();
        ration.note(short_bytes, false);
        ration.may_receive(is_passing_on)
    };
    assert_eq!([(); 5].map(|()| turn(0, true)), [false, false, false, false, true]);
    assert_eq!([turn(4096, false), turn(0, false)], [false, true]);
}

#[test]
fn a_crowd_of_short_messages_leaves_bulk_an_equal_share() {
    let mut ration = Ration::default();
    ration.note(BULK_TURN_BYTES, true);
    assert!(!ration.has_more());
    assert_eq!([(); 5].map(|()| ration.may_write()), [false, false, false, false, true]);

    ration.begin_turn();
    (0..1000).for_each(|_| ration.note(4096, false));
    ration.note(1000 * 4096, true);
    assert!(ration.has_more());
}
