use super::*;

#[test]
fn bulk_gives_way_but_is_never_put_off_for_long() {
    let mut io_budget = IoBudget::default();
    assert!(io_budget.may_receive(false));
    let mut turn = |short_bytes, is_passing_on| {
        io_budget.begin_turn();
        io_budget.note(short_bytes, false);
        io_budget.may_receive(is_passing_on)
    };
    assert_eq!([(); 5].map(|()| turn(0, true)), [false, false, false, false, true]);
    assert_eq!([turn(4096, false), turn(0, false)], [false, true]);
}

#[test]
fn a_crowd_of_short_messages_leaves_bulk_an_equal_share() {
    let mut io_budget = IoBudget::default();
    io_budget.note(BULK_TURN_BYTES, true);
    assert!(!io_budget.has_more());
    assert_eq!([(); 5].map(|()| io_budget.may_write()), [false, false, false, false, true]);

    io_budget.begin_turn();
    (0..1000).for_each(|_| io_budget.note(4096, false));
    io_budget.note(1000 * 4096, true);
    assert!(io_budget.has_more());
}
