//! Objects that are damaged, missing, or from a later release.

use parvol_backup::{Error, Objects, Progress, Repository, State};

use crate::memory::Memory;
use crate::volume::{Image, Target};
use crate::{KIB, assert_sound, create, delete, losses, name, restore};

/// Calls `check` with each object lost in each way.
fn with_each_loss(sound: &Memory, check: impl Fn(&Memory, &str)) {
    let all = sound.all();
    for (path, bytes) in &all {
        let flipped = |at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat().into();
        let same_kind =
            |other: &&String| *other != path && other.rsplit('.').next() == path.rsplit('.').next();
        let swapped = all.keys().find(same_kind).map(|other| all[other].clone());
        let damaged = [0, bytes.len() / 2, bytes.len() - 1].map(flipped).into_iter();
        let damaged = damaged.chain([bytes.slice(..0), bytes.slice(..bytes.len() - 1)]).chain(swapped);
        for replacement in damaged.map(Some).chain([None]) {
            let memory = sound.copy();
            replacement.map_or_else(|| memory.delete(vec![path.clone()]), |it| memory.put(path, it)).unwrap();
            check(&memory, path);
        }
    }
}

#[test]
fn verify_names_each_lost_object_and_restore_never_uses_one() {
    let (memory, [a, b, _]) = (Memory::default(), Image::three());
    [&a, &b].into_iter().for_each(|image| _ = create(&memory, image).unwrap());
    with_each_loss(&memory, |memory, path| {
        let mut is_found = false;
        for image in [&a, &b] {
            let (losses, target) = (losses(memory, image.name()), Target::default());
            assert!(
                losses.iter().all(|loss| loss.contains(path) || loss.contains("is unfinished")),
                "{losses:?}"
            );
            is_found |= !losses.is_empty();
            match restore(memory, image.name(), &target) {
                Ok(()) => target.assert_holds(image),
                Err(error) => assert_eq!(losses, [error.to_string()]),
            }
        }
        assert!(is_found, "{path}");
    });
}

#[test]
fn a_deletion_beside_a_lost_object_takes_nothing_that_is_needed() {
    let (sound, [a, b, c]) = (Memory::default(), Image::three());
    [&a, &b, &c].into_iter().for_each(|image| _ = create(&sound, image).unwrap());
    with_each_loss(&sound, |memory, path| {
        if let Err(error) = delete(memory, "a") {
            assert!(matches!(error, Error::UnknownNeeds { .. }), "{error}");
        }
        // The operator finds the object again.
        memory.put(path, sound.get(path, 0).unwrap()).unwrap();
        [&b, &c].into_iter().for_each(|image| assert_sound(memory, image));
    });
}

#[test]
fn backups_with_lost_objects_can_all_be_deleted() {
    let (sound, [a, b, _]) = (Memory::default(), Image::three());
    [&a, &b].into_iter().for_each(|image| _ = create(&sound, image).unwrap());
    with_each_loss(&sound, |memory, path| {
        Repository::new(memory).delete(&name("a")).unwrap();
        delete(memory, "b").unwrap();
        assert!(memory.all().is_empty(), "{path}");
    });
}

#[test]
fn a_new_backup_uploads_again_what_its_base_has_visibly_lost() {
    let (sound, [a, b, _]) = (Memory::default(), Image::three());
    create(&sound, &a).unwrap();
    with_each_loss(&sound, |memory, path| {
        let length = |memory: &Memory| memory.get(path, 0).ok().map(|bytes| bytes.len());
        let is_hidden = path.ends_with(".pack") && length(memory) == length(&sound);
        Repository::new(memory).create(&name("b"), &b, is_hidden, &Progress::default()).unwrap();
        assert_sound(memory, &b);
    });
}

#[test]
fn a_later_format_is_refused_and_left_unharmed() {
    let (memory, [a, b, c]) = (Memory::default(), Image::three());
    [&a, &b].into_iter().for_each(|image| _ = create(&memory, image).unwrap());
    let path = memory.all().into_keys().find(|it| it.contains("/b.") && it.ends_with(".manifest")).unwrap();
    let json = r#"{"version": 2, "anything": []}"#;
    let hash = blake3::hash(format!("{path}\n{json}").as_bytes());
    memory.put(&path, format!("parvol backup {hash}\n{json}").into()).unwrap();
    let before = memory.all();
    let errors =
        [delete(&memory, "a").err(), delete(&memory, "b").err(), create(&memory, &c.write(0, KIB)).err()];
    for error in errors.into_iter().chain([restore(&memory, "b", &Target::default()).err()]) {
        assert!(matches!(error, Some(Error::Newer { version: 2, .. })), "{error:?}");
    }
    assert_eq!(memory.all(), before);
    let states = Repository::new(&memory).list().unwrap().into_iter().map(|it| it.state);
    assert_eq!(Vec::from_iter(states), [State::Newer, State::Complete]);
    assert_sound(&memory, &a);
}
