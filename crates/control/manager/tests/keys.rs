//! The wrapped keys of encrypted volumes, among late requests and old records (C27).

mod world;

use parvol_api::{BeginFill, Create, Rejection};
use parvol_manager::cluster::{Change, Survey};
use parvol_types::limits::GIB;
use parvol_types::version::Level;
use parvol_types::{NodeId, WrappedKey};
use world::World;

fn key(id: &str, revision: u32, sealed: &str) -> WrappedKey {
    WrappedKey { id: id.repeat(32), revision, sealed: sealed.repeat(96) }
}

fn request(token: u64, wrapped_key: Option<WrappedKey>) -> Create {
    Create { name: "db".into(), size: GIB, chunk_size: GIB, token, wrapped_key }
}

fn stored(world: &World) -> Option<WrappedKey> {
    world.cluster.volume_view(world.now, "db").unwrap().summary.wrapped_key
}

#[test]
fn no_late_request_brings_an_old_key_back_and_none_changes_the_data_key() {
    let mut world = World::new(3);
    let mut create = |key| world.decide(|cluster, now| cluster.create(now, &request(1, key))).map(drop);
    assert_eq!(create(Some(key("a", 0, "\n"))), Err(Rejection::BadWrappedKey));
    assert_eq!([create(Some(key("a", 0, "A"))), create(Some(key("a", 0, "A")))], [Ok(()), Ok(())]);
    assert_eq!(create(None), Err(Rejection::TokenReused));
    world.settle();
    for (key, outcome) in [
        (key("a", 1, "B"), Ok(())),
        (key("a", 1, "B"), Ok(())),
        (key("a", 1, "C"), Err(Rejection::KeyChanged)),
        (key("b", 2, "C"), Err(Rejection::OtherDataKey("db".into()))),
        (key("a", 2, "C"), Ok(())),
        (key("a", 1, "B"), Err(Rejection::KeyChanged)),
    ] {
        assert_eq!(world.decide(|cluster, _| cluster.rekey("db", &key)).map(drop), outcome, "{key:?}");
    }
    assert_eq!(stored(&world), Some(key("a", 2, "C")));
}

#[test]
fn a_fill_resumes_only_with_its_data_key_and_takes_the_latest_wrapping() {
    let mut world = World::new(3);
    let mut begin = |token, key| {
        let (volume, resumes) = (request(token, key), world.cluster.lookup("db").ok());
        let request = BeginFill { volume, source: "a backup".into(), contents: token, resumes };
        world.decide(|cluster, now| cluster.begin_fill(now, &request)).map(drop)
    };
    begin(1, Some(key("a", 5, "A"))).unwrap();
    for other in [None, Some(key("b", 5, "A"))] {
        assert_eq!(begin(2, other), Err(Rejection::FilledWithOtherKey("db".into())));
    }
    // Bug 2600.
    for no_later in [key("a", 0, "B"), key("a", 5, "B")] {
        assert_eq!(begin(2, Some(no_later)), Err(Rejection::FilledWithOtherKey("db".into())));
    }
    begin(2, Some(key("a", 7, "B"))).unwrap();
    begin(3, Some(key("a", 0, "B"))).unwrap();
    assert_eq!(stored(&world), Some(key("a", 7, "B")));
    world.settle();
    let rekeyed = world.decide(|cluster, _| cluster.rekey("db", &key("a", 8, "C"))).map(drop);
    assert_eq!(rekeyed, Err(Rejection::Unfilled { volume: "db".into(), origin: "a backup".into() }));
}

#[test]
fn a_recovery_takes_the_latest_key_whichever_node_has_missed_it() {
    for behind in 1..=3 {
        let mut world = World::new(3);
        world.decide(|cluster, now| cluster.create(now, &request(1, Some(key("a", 0, "A"))))).unwrap();
        world.settle();
        world.node(behind).cut_off = true;
        world.decide(|cluster, _| cluster.rekey("db", &key("a", 1, "B"))).unwrap();
        world.settle();
        let mut survey = Survey::default();
        (1..=3).for_each(|id| survey.insert(world::location(id, None), world.inventory(NodeId(id))));
        world.recover(&survey);
        assert_eq!(stored(&world), Some(key("a", 1, "B")));
    }
}

#[test]
fn no_volume_is_encrypted_while_the_last_release_may_attach_it() {
    let mut world = World::new(3);
    world.decide(|_, _| Ok(vec![Change::Level(Level::OLDEST)])).unwrap();
    let made = world.decide(|cluster, now| cluster.create(now, &request(1, Some(key("a", 0, "A")))));
    assert_eq!(made.map(drop), Err(Rejection::NeedsLevel("encryption", Level::THIRD)));
}
