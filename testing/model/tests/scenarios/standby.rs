//! With any one voter gone and no free space anywhere, the others serve a takeover, reads and a trim (C11).

use parvol_consensus::{Ordering, Settings};
use parvol_model::walk::{ONE_SMALL_DISK, Walk};
use parvol_model::{HostId, Link, Setup, Step, Violation, World};

use super::{A, B, C, carries, sectors};

const WRITES: u64 = 5;

fn world_with_room_on_c(writes: usize) -> Result<World, Violation> {
    let settings = Settings::new(sectors(0, WRITES).end(), Ordering::Parallel);
    let capacities = [None, None, Some(writes), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.has_least_standby_room = true;
    world.elect(A, 1, &[A, B, C])?;
    Ok(world)
}

/// Offers every write but the first at once, and makes the check after every step. Slot 1 reaches nobody else.
fn check_every_step(world: &mut World, hosts: &[HostId]) -> Result<(), Violation> {
    let writes: Vec<_> = (1..WRITES).map(|at| world.write(A, sectors(at, 1))).collect::<Result<_, _>>()?;
    for &write in &writes {
        world.step(Step::Submit(write, A))?;
        loop {
            world.try_losing_each_voter_while_full()?;
            let packet = world.network().position(|it| hosts.contains(&it.to) && !carries(it, 1));
            let on_disk = hosts.iter().find_map(|&at| world.next_on_disk(at));
            let Some(step) = on_disk.or(packet.map(Step::Deliver)) else { break };
            world.step(step)?;
        }
    }
    assert!(world.is_answered(writes[0]));
    Ok(())
}

/// Bug 88.
#[test]
fn a_full_follower_can_stand_in_after_every_step() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    world.write(A, sectors(0, 1))?;
    world.drain()?;
    world.step(Step::Link(A, C, Link::Down))?;
    check_every_step(&mut world, &[A, B])
}

/// Bug 75. C has the only second copy of slot 1, and is then away.
#[test]
fn a_follower_with_the_only_second_copy_of_a_write_misses_no_more_than_it_could_store()
-> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    let first = world.write(A, sectors(0, 1))?;
    world.run_among(&[A, C])?;
    assert!(world.is_answered(first));
    world.step(Step::Link(A, C, Link::Down))?;
    check_every_step(&mut world, &[A, B])
}

/// What is left of bugs 75, 76 and 88. `journal/standby-room.md` has the kinds of state in which it fails.
#[test]
#[should_panic(expected = "liveness: with full disks and without host")]
fn known_issue_walks_reach_states_in_which_a_full_voter_cannot_stand_in() {
    for seed in ONE_SMALL_DISK..ONE_SMALL_DISK + 100 {
        let mut walk = Walk::new(seed, |setup| {
            (setup.chunks, setup.settings.checkpoint_entries) = (1, 1);
            setup.settings.term_history_items = parvol_types::limits::TERM_HISTORY_ITEMS;
        });
        (walk.turns_between_full_disks, walk.world.has_least_standby_room) = (Some(50), true);
        walk.wander().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
