//! Which backups expire.

use parvol_backup::{Description, Error, Objects, Pruning, Repository, Retention, State};

use crate::memory::Memory;
use crate::volume::Image;
use crate::{KIB, assert_sound, create, create_as, delete, start_only, with};

/// For the volume of cluster 0, whose snapshots are in the order of their names' last letters.
fn plan<'a>(objects: &'a dyn Objects, keep: usize, prefix: &str) -> Result<Pruning<'a>, Error> {
    plan_of(objects, ("db", 0), keep, prefix)
}

/// An image's `cluster` stands for its volume here, and snapshots of one name are one instant.
fn plan_of<'a>(
    objects: &'a dyn Objects,
    (volume, id): (&str, u32),
    keep: usize,
    prefix: &str,
) -> Result<Pruning<'a>, Error> {
    let position =
        |it: &Description| it.identity.strip_prefix(&format!("{id}/"))?.bytes().last().map(u64::from);
    let are_one_instant = &|one: &Description, other: &Description| one.identity[1..] == other.identity[1..];
    let retention =
        Retention { volume, position: &position, are_one_instant, prefix, keep: keep.try_into().unwrap() };
    Repository::new(objects).plan_pruning(&retention)
}

/// Gives the names of the snapshots whose backups it has deleted, joined.
pub fn prune(objects: &dyn Objects, keep: usize, prefix: &str) -> Result<String, Error> {
    let pruning = plan(objects, keep, prefix)?;
    pruning.run()?.freed_bytes?;
    Ok(pruning.expired().iter().map(|name| name.snapshot()).collect())
}

fn nights(names: &str) -> Vec<Image> {
    let mut image = Image::new("first", 64 * KIB).write(0, 16 * KIB);
    let next = |name| {
        image = image.next(name).write(0, 4 * KIB);
        image.clone()
    };
    names.split(' ').map(next).collect()
}

/// Bug 740.
#[test]
fn failed_nights_do_not_count_and_expire_like_the_others() {
    let (memory, nights) = (Memory::default(), nights("a b c d e f g h i"));
    let mut expired = Vec::new();
    for image in &nights {
        if "def".contains(image.name()) {
            start_only(&memory, image)
        } else {
            _ = create(&memory, image).unwrap()
        }
        expired.push(prune(&memory, 3, "").unwrap());
    }
    assert_eq!(expired, ["", "", "", "", "", "", "a", "b", "cdef"]);
    nights[6..].iter().for_each(|image| assert_sound(&memory, image));
}

/// Bug 749.
#[test]
fn backups_of_another_volume_or_with_another_prefix_neither_count_nor_expire() {
    let mut nights = nights("2a yearly-b 2c 2d 2e 2f yearly-g");
    [0, 5].into_iter().for_each(|night| nights[night].cluster = 1);
    assert_eq!(prune(&with(&Vec::from_iter(&nights)), 2, "2").unwrap(), "2c");
}

#[test]
fn a_backup_that_has_lost_an_object_does_not_count() {
    let [a, b, _] = Image::three();
    let sound = with(&[&a]);
    let of_a = sound.all();
    create(&sound, &b).unwrap();
    for path in sound.all().into_keys().filter(|path| !of_a.contains_key(path)) {
        let memory = sound.copy();
        memory.delete(vec![path.clone()]).unwrap();
        assert_eq!(plan(&memory, 1, "").unwrap().expired().len(), 0, "{path}");
    }
    assert_eq!(prune(&sound, 1, "").unwrap(), "a");
}

#[test]
fn twins_count_once() {
    let [a, b, _] = Image::three();
    let memory = with(&[&a, &b]);
    with(&[&b]).all().into_iter().for_each(|(path, bytes)| memory.put(&path, bytes).unwrap());
    assert_eq!(Repository::new(&memory).list().unwrap().len(), 3);
    assert_eq!(prune(&memory, 2, "").unwrap(), "");
}

#[test]
fn nothing_expires_while_the_clock_and_the_history_disagree() {
    assert_eq!(prune(&with(&Vec::from_iter(&nights("b a"))), 1, "").unwrap(), "");
}

#[test]
fn a_plan_is_void_once_a_backup_that_it_keeps_is_deleted() {
    let [a, b, _] = Image::three();
    let memory = with(&[&a, &b]);
    let pruning = plan(&memory, 1, "").unwrap();
    delete(&memory, "b").unwrap();
    assert!(matches!(pruning.run(), Err(Error::Unsettled(_))));
    assert_sound(&memory, &a);
}

/// Bug 1242. A restore reads only the full one of two twins.
#[test]
fn an_increment_does_not_count_for_its_broken_full_twin() {
    let [a, b, _] = Image::three();
    let (memory, full) = (with(&[&a, &b]), with(&[&b]));
    for (path, bytes) in full.all().into_iter().filter(|(path, _)| !path.ends_with("pack")) {
        memory.put(&path, bytes).unwrap();
    }
    assert_eq!(prune(&memory, 1, "").unwrap(), "");
    assert_sound(&memory, &a);
}

/// Bug 2607. Each night ends in one of four ways, and the volumes are pruned after it in either order.
#[test]
fn a_group_always_keeps_as_many_whole_nights_as_it_was_told_to_and_no_more() {
    let (nights, volumes) = (nights("a b c d e f g"), [("db", 0), ("wal", 1)]);
    for case in 0..128 {
        let (memory, mut whole) = (Memory::default(), Vec::new());
        let repository = Repository::new(&memory);
        for (night, db) in nights.iter().enumerate() {
            let mut wal = db.clone();
            wal.cluster = 1;
            let ending = if (2..5).contains(&night) { case >> (2 * night - 3) & 3 } else { 0 };
            wal.is_unreadable = ending == 1;
            (ending != 2).then(|| create(&memory, db).unwrap());
            (ending != 3).then(|| create_as(&memory, "wal", &wal).ok());
            whole.extend((ending == 0).then_some(db.name()));
            for volume in [volumes[case % 2], volumes[1 - case % 2]] {
                plan_of(&memory, volume, 2, "").unwrap().run().unwrap().freed_bytes.unwrap();
            }
            let listed = repository.list().unwrap();
            let complete = |night| {
                listed.iter().filter(|it| it.name.snapshot() == night && it.state == State::Complete).count()
            };
            assert!(whole.iter().rev().take(2).all(|&night| complete(night) == 2), "case {case}: {listed:?}");
        }
        assert_eq!(repository.list().unwrap().len(), 4, "case {case}");
    }
}

/// Bug 2761. Release 0.4.0 recorded no group, and a backup may fail before it has any record.
#[test]
fn whole_nights_stay_while_the_backups_of_a_volume_that_has_joined_fail() {
    for (is_recorded, has_begun) in [(true, true), (true, false), (false, true)] {
        let memory = Memory::default();
        let mut pruned = Vec::new();
        for (night, mut db) in nights("a b c d e f").into_iter().enumerate() {
            let (has_joined, fails) = (night >= 2, night < 4);
            db.group = Vec::from_iter((has_joined && is_recorded).then(|| format!("wal@{}", db.name())));
            create(&memory, &db).unwrap();
            if has_joined && (has_begun || !fails) {
                let mut wal = db.clone();
                (wal.cluster, wal.is_unreadable) = (1, fails);
                assert_eq!(create_as(&memory, "wal", &wal).is_err(), fails);
            }
            pruned.push(prune(&memory, 2, "").unwrap());
        }
        // The two latest whole nights stay: a and b, then b and e, then e and f.
        let expected = if has_begun { ["", "", "", "", "a", "bcd"] } else { ["", "", "", "", "ac", "bd"] };
        assert_eq!(pruned, expected, "{is_recorded} {has_begun}");
    }
}

#[test]
fn a_volume_whose_group_is_always_backed_up_elsewhere_is_pruned() {
    let memory = Memory::default();
    for mut db in nights("a b c") {
        db.group = vec![format!("wal@{}", db.name())];
        create(&memory, &db).unwrap();
    }
    assert_eq!(prune(&memory, 1, "").unwrap(), "ab");
}

#[test]
fn a_plan_is_void_once_the_other_half_of_a_night_that_it_keeps_is_deleted() {
    let memory = Memory::default();
    for mut image in nights("a b") {
        create(&memory, &image).unwrap();
        image.cluster = 1;
        create_as(&memory, "wal", &image).unwrap();
    }
    let pruning = plan(&memory, 1, "").unwrap();
    Repository::new(&memory).delete(&"wal@b".parse().unwrap()).unwrap();
    assert!(matches!(pruning.run(), Err(Error::Unsettled(_))));
}

/// Bug 2608.
#[test]
fn backups_under_an_earlier_name_count_and_expire_also_if_pruning_is_interrupted() {
    let (before, nights) = (Memory::default(), nights("a b c"));
    nights[..2].iter().for_each(|image| _ = create_as(&before, "old", image).unwrap());
    nights[1..].iter().for_each(|image| _ = create(&before, image).unwrap());
    assert_eq!(prune(&before.copy(), 3, "").unwrap(), "", "one snapshot under two names counts once");
    assert_eq!(prune(&before.copy(), 2, "").unwrap(), "a");
    for steps in 0.. {
        let memory = before.copy();
        let has_ended = prune(&memory.failing_after(steps), 1, "").is_ok();
        prune(&memory, 1, "").unwrap();
        assert!(memory.all().keys().all(|it| !it.starts_with("old/") || it.contains("/records/")), "{steps}");
        assert_sound(&memory, &nights[2]);
        if has_ended {
            break;
        }
    }
}
