//! Objects that are damaged, missing, or from a later release.

use parvol_backup::{Error, Objects, Progress, Repository, State};

use crate::memory::Memory;
use crate::volume::{Image, Target};
use crate::{GIB, KIB, assert_sound, create, create_full, delete, losses, name, restore, start_only, with};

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
        // Without its manifest, a backup looks as if it might still be running.
        let unfinished = path.strip_suffix("manifest").filter(|_| memory.get(path, 0).is_err());
        let tombstone = unfinished.map(|stem| format!("{stem}deleted"));
        Repository::new(memory).delete(&name("a")).unwrap();
        delete(memory, "b").unwrap();
        assert_eq!(Vec::from_iter(memory.all().into_keys()), Vec::from_iter(tombstone), "{path}");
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

/// Bug 754.
#[test]
fn verify_names_every_loss_however_many_there_are() {
    let image = (0..120).fold(Image::new("a", 120 * GIB), |image, at| image.write(at * GIB, 4 * KIB));
    let memory = with(&[&image]);
    memory.rot_packs();
    assert_eq!(losses(&memory, "a").len(), 120);
}

/// Bug 742.
#[test]
fn a_full_backup_shares_nothing_with_an_increment_of_the_same_snapshot() {
    let [a, b, c] = Image::three();
    let memory = with(&[&a, &b]);
    memory.rot_packs();
    let refusal = create_full(&memory, &b).unwrap_err().to_string();
    assert!(refusal.contains("not in full"), "{refusal}");
    start_only(&memory, &c);
    assert_eq!(create_full(&memory, &c).unwrap().base, None);
    assert_sound(&memory, &c);
    assert!(create_full(&memory, &c).unwrap().existed);
}

#[test]
fn a_backup_that_has_lost_an_object_is_not_called_backed_up_already() {
    let [a, ..] = Image::three();
    let sound = with(&[&a]);
    for path in sound.all().into_keys().filter(|path| !path.ends_with(".manifest")) {
        let memory = sound.copy();
        memory.delete(vec![path.clone()]).unwrap();
        assert!(create(&memory, &a).unwrap_err().to_string().contains(&path));
    }
}

#[test]
fn a_deletion_spares_a_backup_whose_records_it_cannot_see() {
    let [a, b, _] = Image::three();
    let memory = with(&[&a, &b]);
    let hidden = Vec::from_iter(memory.all().into_iter().filter(|(path, _)| path.contains("/records/b.")));
    memory.delete(hidden.iter().map(|(path, _)| path.clone()).collect()).unwrap();
    delete(&memory, "a").unwrap();
    hidden.into_iter().for_each(|(path, bytes)| memory.put(&path, bytes).unwrap());
    assert_sound(&memory, &b);
}

#[test]
fn a_later_format_is_refused_and_left_unharmed() {
    let (memory, [a, b, c]) = (Memory::default(), Image::three());
    [&a, &b].into_iter().for_each(|image| _ = create(&memory, image).unwrap());
    let resumed = c.next("d");
    start_only(&memory, &resumed);
    let path = memory.all().into_keys().find(|it| it.contains("/b.") && it.ends_with(".manifest")).unwrap();
    let json = r#"{"version": 3, "anything": []}"#;
    let hash = blake3::hash(format!("{path}\n{json}").as_bytes());
    memory.put(&path, format!("parvol backup {hash}\n{json}").into()).unwrap();
    let before = memory.all();
    let errors =
        [delete(&memory, "a").err(), delete(&memory, "b").err(), create(&memory, &c.write(0, KIB)).err()];
    for error in errors
        .into_iter()
        .chain([create(&memory, &resumed).err(), restore(&memory, "b", &Target::default()).err()])
    {
        assert!(matches!(error, Some(Error::Newer { version: 3, .. })), "{error:?}");
    }
    assert_eq!(memory.all(), before);
    let states = Repository::new(&memory).list().unwrap().into_iter().map(|it| it.state);
    assert_eq!(Vec::from_iter(states), [State::Newer, State::Complete, State::Unfinished]);
    assert_sound(&memory, &a);
}
