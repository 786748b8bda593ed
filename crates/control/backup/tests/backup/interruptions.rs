//! A process is killed at each of its steps, and the command is repeated.

use std::sync::atomic::Ordering;

use parvol_backup::{Error, Progress, Repository, Sink, copy};

use crate::memory::Memory;
use crate::volume::{Image, Target};
use crate::{GIB, KIB, MIB, assert_sound, create, delete, name, restore};

fn data_objects(memory: &Memory) -> usize {
    memory.all().keys().filter(|path| !path.contains("/records/")).count()
}

#[test]
fn a_backup_resumes_and_uploads_no_pack_twice() {
    let (before, [a, b, _]) = (Memory::default(), Image::three());
    let b = b.write(MIB, 9 * MIB);
    create(&before, &a).unwrap();
    let whole = before.copy();
    create(&whole, &b).unwrap();
    let whole_bytes = whole.take_uploaded_bytes();
    let mut has_skipped_reads = false;
    for steps in 0.. {
        let (memory, progress) = (before.copy(), Progress::default());
        if create(&memory.failing_after(steps), &b).is_ok() {
            break;
        }
        match restore(&memory, "b", &Target::default()) {
            Ok(()) => assert_sound(&memory, &b),
            Err(error) => assert!(matches!(error, Error::NotFound(_) | Error::Unfinished(_)), "{error}"),
        }
        let created = Repository::new(&memory).create(&name("b"), &b, false, &progress).unwrap();
        has_skipped_reads |= !created.existed && progress.transferred_bytes() == 0;
        assert_sound(&memory, &b);
        assert!(memory.take_uploaded_bytes() < whole_bytes + KIB, "after {steps} steps");
        assert_eq!(memory.all().len(), whole.all().len());
    }
    assert!(has_skipped_reads);
}

#[test]
fn an_interrupted_backup_survives_the_deletion_of_its_base_and_leaves_nothing_when_it_is_deleted() {
    let (before, [a, b, _]) = (Memory::default(), Image::three());
    create(&before, &a).unwrap();
    for steps in 0.. {
        let memory = before.copy();
        if create(&memory.failing_after(steps), &b).is_ok() {
            break;
        }
        delete(&memory, "a").unwrap();
        let given_up = memory.copy();
        assert!(matches!(delete(&given_up, "b"), Ok(_) | Err(Error::NotFound(_))));
        assert_eq!(given_up.all_but_tombstone_of("b"), [""; 0]);
        let has_finished =
            memory.all().keys().any(|path| path.contains("/b.") && path.ends_with(".manifest"));
        assert!(given_up.all().len() <= usize::from(!has_finished));
        create(&memory, &b).unwrap();
        assert_sound(&memory, &b);
    }
}

#[test]
fn repeating_a_deletion_frees_the_rest() {
    let (before, [a, b, _]) = (Memory::default(), Image::three());
    [&a, &b].into_iter().for_each(|image| _ = create(&before, image).unwrap());
    for (deleted, other) in [("a", Some(&b)), ("b", None)] {
        let start = before.copy();
        assert!(delete(&before, deleted).unwrap() > 0);
        for steps in 0.. {
            let memory = start.copy();
            if delete(&memory.failing_after(steps), deleted).is_ok() {
                break;
            }
            other.inspect(|other| assert_sound(&memory, other));
            assert!(matches!(delete(&memory, deleted), Ok(_) | Err(Error::NotFound(_))));
            assert_eq!(data_objects(&memory), data_objects(&before), "after {steps} steps");
        }
    }
}

#[test]
fn a_restore_and_a_copy_resume_at_the_segment_that_failed() {
    let image = (0..12).fold(Image::new("a", 24 * GIB), |image, at| image.write(2 * at * GIB, 8 * KIB));
    let memory = Memory::default();
    create(&memory, &image).unwrap();
    let restore = |target: &Target| restore(&memory, "a", target);
    let copy = |target: &Target| copy(&image, target, &Progress::default());
    for fill in [&restore as &dyn Fn(&Target) -> Result<(), Error>, &copy] {
        let mut target = Target::default();
        target.fails_from = Some(16 * GIB);
        assert_eq!(fill(&target).unwrap_err().to_string(), "the volume failed");
        assert!([15 * GIB, 16 * GIB].contains(&target.filled_bytes()));
        let target = target.resumed();
        fill(&target).unwrap();
        target.assert_holds(&image);
        assert_eq!(target.written_bytes.load(Ordering::Relaxed), 4 * 8 * KIB);
    }
}
