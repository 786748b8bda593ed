//! Format 1, as `tests/format-1` holds it. Those files never change (C19).

use std::collections::BTreeMap;
use std::path::Path;

use parvol_backup::{Bucket, Objects, Repository, S3Settings, State};

use crate::memory::Memory;
use crate::volume::Image;
use crate::{GIB, KIB, assert_sound, create, delete, start_only};

/// `a` was deleted after `b` was made, and `c` is unfinished.
fn images() -> [Image; 3] {
    let text = |word: &str, kib: usize| word.repeat(kib * 1024 / word.len()).into();
    let a = Image::new("a", 2 * GIB + 512)
        .write_bytes(0, text("zero", 16))
        .write_bytes(GIB + KIB, text("one!", 4));
    let b = a.next("b").write_bytes(4 * KIB, text("more", 4)).trim(12 * KIB, 4 * KIB).write(2 * GIB, 512);
    let c = b.next("c").write_bytes(0, text("last", 4));
    [a, b, c]
}

fn golden() -> Memory {
    fn load(bucket: &Bucket, directory: &str, memory: &Memory) {
        let listing = bucket.list(directory).unwrap();
        for path in listing.files.iter().map(|(file, _)| format!("{directory}/{file}")) {
            memory.put(&path, bucket.get(&path, u64::MAX).unwrap()).unwrap();
        }
        listing.directories.iter().for_each(|name| load(bucket, &format!("{directory}/{name}"), memory));
    }
    let url = url::Url::from_file_path(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1")).unwrap();
    let memory = Memory::default();
    load(&Bucket::open(url.as_str(), &S3Settings::default(), false).unwrap(), "db", &memory);
    memory
}

fn write_anew(memory: &Memory) {
    let [a, b, c] = images();
    [&a, &b].into_iter().for_each(|image| _ = create(memory, image).unwrap());
    delete(memory, "a").unwrap();
    start_only(memory, &c);
}

#[test]
fn format_1_is_restored_resumed_and_deleted() {
    let (memory, [_, b, c]) = (golden(), images());
    let listed = Repository::new(&memory).list().unwrap();
    let listed = Vec::from_iter(listed.iter().map(|it| (it.name.snapshot(), it.state, it.taken_at)));
    assert_eq!(
        listed,
        [("b", State::Complete, Some(1_800_000_002)), ("c", State::Unfinished, Some(1_800_000_003))]
    );
    assert_sound(&memory, &b);
    assert_eq!(create(&memory, &c).unwrap().base.unwrap().snapshot(), "b");
    delete(&memory, "b").unwrap();
    assert_sound(&memory, &c);
    delete(&memory, "c").unwrap();
    assert!(memory.all().is_empty());
}

/// Ids are random, and another zstd may compress differently. So this compares each kind's lengths before compression,
/// and the records' fields.
#[test]
fn format_1_is_what_is_written() {
    let outline = |memory: &Memory| {
        let mut outline = BTreeMap::<String, Vec<String>>::new();
        for (path, bytes) in memory.all() {
            let kind = format!("{} {}", path.rsplit_once('/').unwrap().0, path.rsplit_once('.').unwrap().1);
            let shape = match zstd::decode_all(&bytes[..]) {
                Ok(raw) => raw.len().to_string(),
                Err(_) => String::from_utf8_lossy(&bytes).replace(|c: char| c.is_ascii_hexdigit(), ""),
            };
            outline.entry(kind).or_default().push(shape);
        }
        outline.values_mut().for_each(|shapes| shapes.sort());
        outline
    };
    let memory = Memory::default();
    write_anew(&memory);
    assert_eq!(outline(&memory), outline(&golden()));
}
