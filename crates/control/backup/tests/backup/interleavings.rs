//! One command is paused at each of its steps while others run.

use std::sync::{Condvar, Mutex};
use std::thread;

use parvol_backup::{Error, Objects, Repository, State};

use crate::memory::Memory;
use crate::volume::Image;
use crate::{KIB, assert_sound, create, create_full, delete, losses, with};

/// Runs `meanwhile` before each step of `paused` in turn, and then `check` with the result of `paused`.
fn interleave<T>(
    before: &Memory,
    paused: impl Fn(&dyn Objects) -> T,
    meanwhile: impl Fn(&Memory) + Sync,
    check: impl Fn(&Memory, T),
) {
    for pause in 0.. {
        let memory = before.copy();
        let hooked = memory.hooked(|step| {
            if step == pause {
                meanwhile(&memory);
            }
            Ok(())
        });
        let result = paused(&hooked);
        if hooked.steps() <= pause {
            return assert!(pause > 5);
        }
        check(&memory, result);
    }
}

fn assert_only(memory: &Memory, image: &Image) {
    assert_sound(memory, image);
    // Twins may have finished both.
    let listed = Repository::new(memory).list().unwrap();
    assert!(
        listed.iter().all(|it| (it.name.snapshot(), it.state) == (image.name(), State::Complete)),
        "{listed:?}"
    );
    // Only the record of a twin that was given up may stay.
    let before = memory.all();
    delete(memory, image.name()).unwrap();
    assert!(memory.all().keys().all(|path| before.contains_key(path)));
    assert_eq!(memory.all_but_tombstone_of(image.name()), [""; 0]);
}

#[test]
fn the_base_is_deleted_beside_a_running_backup() {
    let [a, b, _] = Image::three();
    let check = |memory: &Memory, ()| assert_only(memory, &b);
    interleave(&with(&[&a]), |it| _ = create(it, &b).unwrap(), |it| _ = delete(it, "a").unwrap(), check);
    interleave(&with(&[&a]), |it| _ = delete(it, "a").unwrap(), |it| _ = create(it, &b).unwrap(), check);
}

#[test]
fn a_deletion_does_not_miss_a_backup_that_takes_the_place_of_its_base_during_a_listing() {
    let [a, b, c] = Image::three();
    let replace = |memory: &Memory| _ = (create(memory, &c).unwrap(), delete(memory, "b").unwrap());
    interleave(&with(&[&a, &b]), |it| _ = delete(it, "a").unwrap(), replace, |it, ()| assert_only(it, &c));
}

#[test]
fn a_running_backup_that_is_deleted_says_so_and_leaves_nothing() {
    let [a, b, _] = Image::three();
    for before in [with(&[]), with(&[&a])] {
        let had_base = !before.all().is_empty();
        interleave(
            &before,
            |it| create(it, &b),
            |it| _ = delete(it, "b"),
            |memory, created| {
                let is_gone = losses(memory, "b").iter().any(|loss| loss.contains("there is no backup"));
                match created {
                    Err(error) => assert!(matches!(error, Error::DeletedMeanwhile(_)) && is_gone, "{error}"),
                    Ok(_) if is_gone => {}
                    Ok(_) => _ = (assert_sound(memory, &b), delete(memory, "b").unwrap()),
                }
                if had_base {
                    assert_sound(memory, &a);
                    let listed = Repository::new(memory).list().unwrap();
                    assert!(matches!(&listed[..], [only] if only.state == State::Complete), "{listed:?}");
                    delete(memory, "a").unwrap();
                }
                assert_eq!(memory.all_but_tombstone_of("b"), [""; 0]);
            },
        );
    }
}

#[test]
fn two_processes_make_one_backup_while_its_base_is_deleted() {
    let [a, b, _] = Image::three();
    // This one cannot compare, so it uses none of the base's objects, and they are collected when it finishes.
    let mut twin = b.clone();
    twin.deleted.push("a".into());
    let overtake = |memory: &Memory| _ = (create(memory, &twin).unwrap(), delete(memory, "a").unwrap());
    interleave(&with(&[&a]), |it| create(it, &b), overtake, |memory, _| assert_only(memory, &b));
}

#[test]
fn of_two_snapshots_with_one_name_only_one_is_backed_up() {
    let [a, ..] = Image::three();
    let mut other = a.clone().write(0, KIB);
    other.cluster = 2;
    let has_won = Mutex::new(false);
    let compete = |memory: &Memory| *has_won.lock().unwrap() = create(memory, &other).is_ok();
    interleave(
        &with(&[]),
        |it| create(it, &a),
        compete,
        |memory, created| {
            assert_ne!(created.is_ok(), *has_won.lock().unwrap());
            assert_only(memory, if created.is_ok() { &a } else { &other });
        },
    );
}

/// The first command runs up to one step, the second up to one of its own, the first to its end, and then the second.
fn overtake<A, B: Send>(
    memory: &Memory,
    (first_pause, first): (usize, impl FnOnce(&dyn Objects) -> A),
    (second_pause, second): (usize, impl FnOnce(&dyn Objects) -> B + Send),
) -> (A, B) {
    let (stage, changed) = (Mutex::new(0), Condvar::new());
    let reach = |next: u32, awaited: u32| {
        let mut stage = stage.lock().unwrap();
        *stage = next.max(*stage);
        changed.notify_all();
        drop(changed.wait_while(stage, |stage| *stage < awaited));
    };
    let pausing =
        |pause, next| memory.hooked(move |step| Ok(_ = (step == pause).then(|| reach(next, next + 1))));
    thread::scope(|scope| {
        let second = scope.spawn(|| (reach(0, 1), second(&pausing(second_pause, 2)), reach(2, 0)).1);
        ((first(&pausing(first_pause, 1)), reach(3, 0)).0, second.join().unwrap())
    })
}

#[test]
fn a_backup_and_the_deletion_of_its_base_overtake_each_other() {
    let [a, b, _] = Image::three_small();
    let before = with(&[&a]);
    for deletion_pause in 0..50 {
        for backup_pause in 0..50 {
            let memory = before.copy();
            let (created, deleted) = overtake(
                &memory,
                (backup_pause, |it| create(it, &b)),
                (deletion_pause, |it| delete(it, "a")),
            );
            created.and(deleted).unwrap();
            assert_only(&memory, &b);
        }
    }
}

/// Bug 744. The second command finds the base deleted, and then fails, since its snapshot is gone.
#[test]
fn a_second_command_never_deletes_the_backup_that_the_first_has_confirmed() {
    let [a, b, _] = Image::three_small();
    let (before, mut gone) = (with(&[&a]), b.clone());
    gone.is_unreadable = true;
    for second_pause in 0..90 {
        for first_pause in 0..50 {
            let memory = before.copy();
            let second = |it: &dyn Objects| (delete(it, "a"), create(it, &gone));
            overtake(&memory, (first_pause, |it| create(it, &b)), (second_pause, second)).0.unwrap();
            assert_sound(&memory, &b);
        }
    }
}

/// Bug 742.
#[test]
fn an_increment_never_takes_the_place_of_a_full_backup_that_runs_beside_it() {
    let [a, b, _] = Image::three_small();
    let before = with(&[&a]);
    before.rot_packs();
    for full_pause in 0..50 {
        for increment_pause in 0..50 {
            let memory = before.copy();
            let (full, _) = overtake(
                &memory,
                (full_pause, |it| create_full(it, &b)),
                (increment_pause, |it| create(it, &b)),
            );
            match full {
                Ok(_) => assert_sound(&memory, &b),
                Err(error) => assert!(matches!(error, Error::NotFull(_)), "{error}"),
            }
        }
    }
}

/// Bugs 747 and 753.
#[test]
fn a_running_backup_that_is_deleted_and_then_killed_neither_returns_nor_keeps_its_space() {
    let [a, ..] = Image::three_small();
    for killed_at in 0..30 {
        for deleted_at in 0..killed_at {
            let memory = Memory::default();
            let hook = |step| {
                _ = (step == deleted_at).then(|| delete(&memory, "a"));
                if step < killed_at { Ok(()) } else { Err(Error::Invalid("killed".into())) }
            };
            _ = create(&memory.hooked(hook), &a);
            create(&memory, &a).unwrap();
            assert_only(&memory, &a);
        }
    }
}

/// Bug 1061.
#[test]
fn an_increment_builds_on_the_full_one_of_two_twins() {
    let [a, b, c] = Image::three_small();
    let before = with(&[&a]);
    before.rot_packs();
    for increment_pause in 0..30 {
        for full_pause in 0..30 {
            let memory = before.copy();
            let increment = (increment_pause, |it: &dyn Objects| create(it, &b));
            if overtake(&memory, increment, (full_pause, |it| create_full(it, &b))).1.is_ok() {
                create(&memory, &c).unwrap();
                assert_sound(&memory, &c);
            }
        }
    }
}
