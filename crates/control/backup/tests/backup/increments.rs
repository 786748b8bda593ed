//! What a backup holds, and what it costs.

use parvol_backup::{Error, Progress, Repository, Source, State, copy};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory::Memory;
use crate::volume::{Image, Target};
use crate::{GIB, KIB, MIB, assert_sound, create, delete, name};

fn change_pages(image: Image, pages: usize, rng: &mut ChaCha8Rng) -> Image {
    let all = (image.size_bytes() / (16 * KIB)) as usize;
    sample(rng, all, pages)
        .into_iter()
        .fold(image, |image, page| image.write(page as u64 * 16 * KIB, 16 * KIB))
}

#[test]
fn random_histories_restore_and_copy_exactly_whichever_backups_are_deleted() {
    for seed in 0..12 {
        let (memory, rng) = (Memory::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut image, mut kept) = (Image::new("0", 2 * GIB + 1536), Vec::<Image>::new());
        for generation in 1..10 {
            image = image.next(&generation.to_string());
            if rng.random_ratio(1, 4) {
                let size_bytes = image.size_bytes() + 512 * rng.random_range(1..20);
                image = image.grow(size_bytes);
            }
            for _ in 0..rng.random_range(0..80) {
                let near = [0, GIB - 256 * KIB, 2 * GIB - 480 * KIB][rng.random_range(0..3)];
                let offset = (near + 512 * rng.random_range(0..1024)).min(image.size_bytes() - 512);
                let longest = if rng.random_ratio(1, 100) { 12_000 } else { 24 };
                let len = (512 * rng.random_range(1..longest)).min(image.size_bytes() - offset);
                image =
                    if rng.random_ratio(1, 4) { image.trim(offset, len) } else { image.write(offset, len) };
            }
            create(&memory, &image).unwrap();
            kept.push(image.clone());
            if rng.random() {
                delete(&memory, kept.remove(rng.random_range(0..kept.len())).name()).unwrap();
            }
            kept.iter().for_each(|image| assert_sound(&memory, image));
        }
        let (target, progress) = (Target::default(), Progress::default());
        copy(&image, &target, &progress).unwrap();
        target.assert_holds(&image);
        assert_eq!(progress.covered_bytes(), image.size_bytes());
        kept.iter().for_each(|image| _ = delete(&memory, image.name()).unwrap());
        assert_eq!(Vec::from_iter(memory.all().into_keys()), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_change_of_one_page_in_a_hundred_uploads_under_three_percent_every_night_and_storage_stays_bounded() {
    let (memory, rng) = (Memory::default(), &mut ChaCha8Rng::seed_from_u64(1));
    let size = 1600 * 16 * KIB;
    let mut image = Image::new("0", size).write(0, size);
    create(&memory, &image).unwrap();
    assert!(memory.take_uploaded_bytes() >= size);
    let (mut uploads, mut most_stored) = (Vec::new(), 0);
    for night in 1..=400 {
        image = change_pages(image.next(&night.to_string()), 16, rng);
        assert_eq!(create(&memory, &image).unwrap().base, Some(name(&(night - 1).to_string())));
        uploads.push(memory.take_uploaded_bytes() as f64 / size as f64);
        delete(&memory, &(night - 1).to_string()).unwrap();
        most_stored = most_stored.max(memory.stored_bytes());
    }
    let most_uploaded = uploads.iter().copied().fold(0.0, f64::max);
    println!("first {}, most {most_uploaded}, stored {}", uploads[0], most_stored as f64 / size as f64);
    assert!(uploads[0] < 0.011 && most_uploaded < 0.03, "{uploads:?}");
    assert!(most_stored < size * 5 / 2, "{most_stored} of {size}");
    assert_sound(&memory, &image);
}

#[test]
fn data_is_compressed_and_unwritten_space_costs_nothing() {
    let (memory, progress) = (Memory::default(), Progress::default());
    let image = Image::new("a", 64 << 40).write_bytes(5 << 40, b"rows".repeat(4 * MIB as usize).into());
    let created = Repository::new(&memory).create(&name("a"), &image, false, &progress).unwrap();
    assert_eq!((created.data_bytes, progress.transferred_bytes()), (16 * MIB, 16 * MIB));
    assert_eq!(progress.covered_bytes(), 64 << 40);
    assert!(memory.stored_bytes() < 16 * KIB);
    assert_sound(&memory, &image);
}

#[test]
fn a_backup_is_full_if_asked_or_if_no_earlier_snapshot_can_be_compared() {
    let (memory, [a, b, mut c]) = (Memory::default(), Image::three());
    create(&memory, &a).unwrap();
    let is_full = |created: parvol_backup::Created| created.stored_bytes >= created.data_bytes;
    let full = Repository::new(&memory).create(&name("b"), &b, true, &Progress::default()).unwrap();
    assert!(full.base.is_none() && is_full(full));
    c.deleted.push("b".into());
    assert!(is_full(create(&memory, &c).unwrap()));
    let mut elsewhere = c.next("d");
    elsewhere.cluster = 2;
    assert!(is_full(create(&memory, &elsewhere).unwrap()));
    [a, b, c, elsewhere].iter().for_each(|image| assert_sound(&memory, image));
}

#[test]
fn a_name_stays_with_its_snapshot_until_it_is_deleted() {
    let (memory, [a, b, _]) = (Memory::default(), Image::three());
    assert!(!create(&memory, &a).unwrap().existed && create(&memory, &a).unwrap().existed);
    create(&memory, &b).unwrap();
    let mut other = Image::new("a", GIB).write(MIB, 4 * KIB);
    other.cluster = 2;
    assert!(matches!(create(&memory, &other), Err(Error::NameTaken(_))));
    assert_sound(&memory, &a);
    delete(&memory, "a").unwrap();
    create(&memory, &other).unwrap();
    [&other, &b].into_iter().for_each(|image| assert_sound(&memory, image));
    let listed = Repository::new(&memory).list().unwrap();
    let listed =
        Vec::from_iter(listed.iter().map(|it| (it.name.snapshot(), it.state, it.size, it.data_bytes)));
    let (size, complete) = (Some(b.size_bytes()), State::Complete);
    assert_eq!(listed, [("a", complete, Some(GIB), Some(4 * KIB)), ("b", complete, size, Some(28 * KIB))]);
    assert!(matches!(delete(&memory, "c"), Err(Error::NotFound(_))));
}
