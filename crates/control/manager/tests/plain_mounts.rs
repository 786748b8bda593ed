//! A mount that has no cgroup keeps its volume until its users are known to have stopped.

mod world;

use parvol_api::lease::{REQUEST_LAPSES, ReleaseProgress, RequestRelease, mount_name};
use parvol_api::{Attach, GATEWAY_SILENCE, GatewayReport, Owner, OwnerProcess, Rejection};
use parvol_types::{Epoch, VolumeId};
use world::World;

const VOLUME: VolumeId = VolumeId(1);
const MOUNT: OwnerProcess = OwnerProcess { host: 1, pid: 2, start: 3 };
const OTHER: OwnerProcess = OwnerProcess { host: 4, ..MOUNT };

fn take_over(world: &mut World, token: u64, process: OwnerProcess) -> Result<(), Rejection> {
    let owner = Owner { name: mount_name("a process", false), token, process: Some(process) };
    world.decide(|cluster, _| cluster.attach("db", &Attach { owner: owner.clone(), force: true })).map(drop)
}

fn request(world: &mut World, host_is_off: bool) -> ReleaseProgress {
    world.cluster.request_release(world.now, VOLUME, RequestRelease { host_is_off }).unwrap()
}

fn is_wanted(world: &mut World) -> bool {
    world.cluster.hear_mount(world.now, VOLUME, MOUNT)
}

fn mounted() -> World {
    let mut world = World::new(3);
    world.create("db", 2).unwrap();
    take_over(&mut world, 1, MOUNT).unwrap();
    assert!(!is_wanted(&mut world));
    world
}

#[test]
fn force_replaces_it_only_after_its_release_but_its_own_next_gateway_may() {
    let mut world = mounted();
    assert!(matches!(take_over(&mut world, 2, OTHER), Err(Rejection::UsersMayRun(_))));
    take_over(&mut world, 3, MOUNT).unwrap();
    assert_eq!(request(&mut world, true), ReleaseProgress::Asked);
    assert!(!world.cluster.hear_mount(world.now, VOLUME, OTHER) && is_wanted(&mut world));
    assert!(take_over(&mut world, 2, OTHER).is_err(), "the word does not count while it answers");
    world.decide(|cluster, _| Ok(cluster.release(VOLUME, Epoch::new(2)))).unwrap();
    assert_eq!(request(&mut world, false), ReleaseProgress::Done);
    take_over(&mut world, 2, OTHER).unwrap();
    assert!(!world.cluster.hear_mount(world.now, VOLUME, OTHER), "the request was not for its successor");
}

#[test]
fn a_request_that_is_not_repeated_lapses() {
    let mut world = mounted();
    assert_eq!(request(&mut world, false), ReleaseProgress::Asked);
    world.now = world.now + REQUEST_LAPSES;
    assert!(!is_wanted(&mut world));
}

#[test]
fn the_word_that_its_host_is_off_lasts_only_until_it_calls_again() {
    let mut world = mounted();
    for calls_again in [true, false] {
        world.now = world.now + GATEWAY_SILENCE;
        // Its gateway could not stop its users.
        world.cluster.hear_gateway(
            world.now,
            VOLUME,
            &GatewayReport { epoch: Epoch::new(1), ..GatewayReport::default() },
        );
        assert_eq!(request(&mut world, false), ReleaseProgress::Silent);
        assert!(take_over(&mut world, 2, OTHER).is_err());
        assert_eq!(request(&mut world, true), ReleaseProgress::Silent);
        assert!(!calls_again || !is_wanted(&mut world));
        assert_eq!(take_over(&mut world, 2, OTHER).is_err(), calls_again);
    }
}
