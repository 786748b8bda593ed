//! Once a backup has brought a volume's new key, that opens all the volume's backups there.

use parvol_backup::{Backup, Objects, Repository, State};
use parvol_types::WrappedKey;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::memory::Memory;
use crate::volume::Image;
use crate::{KIB, create, create_as, delete, losses, name, start_only, with};

fn key(revision: u32) -> WrappedKey {
    WrappedKey { id: "a".repeat(32), revision, sealed: format!("{revision:096}") }
}

fn keyed(image: &Image, revision: u32) -> Image {
    let mut image = image.clone();
    image.key = Some(key(revision));
    image
}

fn open<'a>(memory: &'a Memory, snapshot: &str) -> Backup<'a> {
    Repository::new(memory).open(&name(snapshot)).unwrap()
}

/// The revisions that a restore finds without a search.
fn revisions(memory: &Memory, snapshot: &str) -> Vec<u32> {
    open(memory, snapshot).wrapped_keys().unwrap().iter().map(|it| it.revision).collect()
}

fn key_records(memory: &Memory) -> Vec<String> {
    memory.all().into_keys().filter(|path| path.starts_with("_keys/")).collect()
}

/// Bugs 2601 to 2603.
#[test]
fn the_new_key_opens_every_backup_whatever_is_then_deleted_renamed_resumed_or_interrupted() {
    for seed in 0..150 {
        let (mut random, memory) = (ChaCha8Rng::seed_from_u64(seed), Memory::default());
        let mut images = vec![Image::new("s0", 64 * KIB).write(0, 8 * KIB)];
        let (mut volume, mut revision, mut brought) = ("db", 0, Vec::new());
        let repository = Repository::new(&memory);
        for _ in 0..25 {
            let process =
                memory.failing_after(if random.random() { usize::MAX } else { random.random_range(0..90) });
            match random.random_range(0..8) {
                0 => revision += 1,
                1 => volume = ["db", "orders", "old"].choose(&mut random).unwrap(),
                2 => images
                    .push(images[images.len() - 1].next(&format!("s{}", images.len())).write(0, 4 * KIB)),
                3 | 4 => {
                    let listed = repository.list().unwrap();
                    listed.choose(&mut random).inspect(|it| _ = Repository::new(&process).delete(&it.name));
                }
                _ => {
                    let mut image = keyed(images.choose(&mut random).unwrap(), revision);
                    revision += u32::from(random.random_ratio(1, 5));
                    image.later_key = Some(key(revision));
                    let complete =
                        || repository.list().unwrap().iter().filter(|it| it.state == State::Complete).count();
                    let before = complete();
                    if (create_as(&process, volume, &image).is_ok() || complete() > before) && revision > 0 {
                        brought.push(key(revision));
                    }
                }
            }
            for backup in repository.list().unwrap().iter().filter(|it| it.state == State::Complete) {
                let found = repository.open(&backup.name).unwrap().wrapped_keys().unwrap();
                assert!(brought.iter().all(|key| found.contains(key)), "seed {seed}: {}", backup.name);
                assert!(brought.iter().all(|key| key.revision <= found[0].revision), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_resumed_backup_has_the_new_key_in_its_manifest_which_is_where_the_last_release_looks() {
    let (memory, [a, ..]) = (Memory::default(), Image::three_small());
    start_only(&memory, &keyed(&a, 0));
    create(&memory, &keyed(&a, 1)).unwrap();
    assert_eq!(open(&memory, "a").snapshot().wrapped_key, Some(key(1)));
}

/// Release 0.4.0 wrote the same, but for the key records.
#[test]
fn a_wrapping_that_only_a_deleted_backup_of_another_name_has_is_found_and_outlasts_its_records() {
    let [a, b, c] = Image::three_small();
    let before = with(&[&keyed(&a, 0)]);
    create_as(&before, "orders", &keyed(&b, 1)).unwrap();
    create_as(&before, "orders", &keyed(&c, 2)).unwrap();
    let delete = |objects: &dyn Objects, name: &str| {
        Repository::new(objects).delete(&name.parse().unwrap())?.freed_bytes
    };
    delete(&before, "orders@b").unwrap();
    before.delete(key_records(&before)).unwrap();
    for steps in 0.. {
        let memory = before.copy();
        let has_ended = delete(&memory.failing_after(steps), "orders@c").is_ok();
        assert_eq!(
            open(&memory, "a").search_wrapped_keys().unwrap(),
            [2, 1, 0].map(key),
            "after {steps} steps"
        );
        if has_ended {
            assert!(memory.all().keys().all(|path| !path.starts_with("orders/")));
            return assert_eq!(revisions(&memory, "a"), [2, 1, 0]);
        }
    }
}

#[test]
fn a_copys_key_opens_a_backup_too_but_is_not_taken_unasked() {
    let [a, b, _] = Image::three_small();
    let (memory, mut copy) = (with(&[&keyed(&a, 0), &keyed(&b, 1)]), keyed(&b, 5));
    copy.cluster = 1;
    create_as(&memory, "staging", &copy).unwrap();
    assert_eq!(revisions(&memory, "a"), [1, 0, 5]);
}

#[test]
fn a_damaged_key_record_is_reported_and_the_next_backup_writes_it_again() {
    let [a, b, c] = Image::three_small();
    let memory = with(&[&keyed(&a, 0), &keyed(&b, 1)]);
    delete(&memory, "b").unwrap();
    let [path] = key_records(&memory).try_into().unwrap();
    memory.put(&path, "rot".into()).unwrap();
    assert_eq!(losses(&memory, "a"), [format!("the object {path} is damaged")]);
    assert_eq!(revisions(&memory, "a"), [0]);
    create(&memory, &keyed(&c, 1)).unwrap();
    assert_eq!(losses(&memory, "a"), [""; 0]);
}
