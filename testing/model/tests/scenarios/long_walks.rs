//! The walks of `make prove` that stall. Each must stall in the state that its bug describes, and must have lost
//! nothing once every host is back and has room.

use parvol_consensus::Group;
use parvol_model::walk::{VOUCHING, WITNESSES, Walk};
use parvol_model::{Promise, World};
use parvol_types::version::Level;

/// How many of these walks stall. Those without witnesses run at level 2.
fn count_stalls(seeds: &[u64], is_as_described: fn(&World) -> bool) -> usize {
    let stalls = |&&seed: &&u64| {
        let mut walk = Walk::new(seed, |setup| {
            if seed < WITNESSES {
                setup.settings.level = Level::OLDEST
            }
        });
        let Err(violation) = walk.wander().and_then(|()| walk.world.heal()) else { return false };
        let mut world = walk.world;
        assert!(violation.promise == Promise::Live && is_as_described(&world), "seed {seed}: {violation}");
        world.revive_voters();
        assert_eq!(world.give_room_and_trust().and_then(|()| world.heal()), Ok(()), "seed {seed}");
        true
    };
    seeds.iter().filter(stalls).count()
}

/// Bug 705.
#[test]
#[should_panic(expected = "4 walks stall")]
fn known_issue_walks_stall_beside_a_replica_that_has_really_diverged() {
    let seeds = [VOUCHING + 3_270, VOUCHING + 14_469, VOUCHING + 35_185, WITNESSES + 237];
    let stalls = count_stalls(&seeds, |world| world.groups().any(Group::awaits_reset));
    assert!(stalls == 0, "{stalls} walks stall");
}

/// Bug 1821.
#[test]
#[should_panic(expected = "2 walks stall")]
fn known_issue_walks_stall_with_a_disk_of_a_forgotten_term_beside_a_log_only_replica() {
    let seeds = [VOUCHING + 19_590, VOUCHING + 34_515];
    let stalls = count_stalls(&seeds, |world| {
        world.groups().any(Group::awaits_reset) && world.groups().any(Group::is_log_only)
    });
    assert!(stalls == 0, "{stalls} walks stall");
}
