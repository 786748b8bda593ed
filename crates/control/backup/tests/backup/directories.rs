//! Directories that fail, move, or hold foreign files.

use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::thread;

use parvol_backup::{Bucket, Error, Objects, Repository, S3Settings};
use parvol_testbed::memory_dir;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use crate::volume::Image;
use crate::{assert_sound, create, delete};

fn open(directory: &Path) -> Bucket {
    Bucket::open(&format!("file://{}", directory.display()), &S3Settings::default(), true).unwrap()
}

/// Permissions then bind root too.
fn without_privileges<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        let none = CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
        set_capabilities(None, none).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

/// Bug 741. A directory that may be read and not searched gives its names, and nothing else of its files.
#[test]
fn records_that_cannot_be_examined_are_not_absent() {
    let (dir, [a, ..]) = (memory_dir("backup").unwrap(), Image::three());
    let (bucket, records) = (open(dir.path()), dir.path().join("db/records"));
    create(&bucket, &a).unwrap();
    fs::set_permissions(&records, Permissions::from_mode(0o400)).unwrap();
    let listed = without_privileges(|| open(dir.path()).list("db/records"));
    fs::set_permissions(&records, Permissions::from_mode(0o700)).unwrap();
    assert!(matches!(listed, Err(Error::Storage { verb: "list", .. })), "{listed:?}");
}

/// A link to itself stands in for an inode that cannot be read.
#[test]
fn a_record_that_cannot_be_examined_stops_a_deletion() {
    let (dir, [a, b, _]) = (memory_dir("backup").unwrap(), Image::three());
    let (bucket, records) = (open(dir.path()), dir.path().join("db/records"));
    [&a, &b].into_iter().for_each(|image| _ = create(&bucket, image).unwrap());
    let mut files = bucket.list("db/records").unwrap().files;
    files.retain(|(file, _)| file.starts_with("b."));
    for (file, _) in &files {
        fs::rename(records.join(file), dir.path().join(file)).unwrap();
        symlink(file, records.join(file)).unwrap();
    }
    assert!(matches!(delete(&bucket, "a"), Err(Error::Storage { verb: "list", .. })));
    files.iter().for_each(|(file, _)| fs::rename(dir.path().join(file), records.join(file)).unwrap());
    [&a, &b].into_iter().for_each(|image| assert_sound(&bucket, image));
}

/// Bug 745. A directory that may be written and not read takes a file, and cannot be synced.
#[test]
fn an_object_whose_directory_cannot_be_synced_is_not_stored() {
    let dir = memory_dir("backup").unwrap();
    let records = dir.path().join("records");
    fs::create_dir(&records).unwrap();
    fs::set_permissions(&records, Permissions::from_mode(0o300)).unwrap();
    let put = |()| open(dir.path()).put_if_absent("records/manifest", "text".into()).is_ok();
    let stored = without_privileges(|| [(); 2].map(put));
    fs::set_permissions(&records, Permissions::from_mode(0o700)).unwrap();
    assert_eq!((stored, records.join("manifest").exists()), ([false; 2], true));
}

/// Bug 746.
#[test]
fn a_backup_stays_in_the_directory_that_it_opened() {
    let (dir, [a, ..]) = (memory_dir("backup").unwrap(), Image::three());
    let [path, moved] = ["backups", "moved"].map(|it| dir.path().join(it));
    let bucket = open(&path);
    fs::rename(&path, &moved).unwrap();
    create(&bucket, &a).unwrap();
    assert!(!path.exists());
    assert_sound(&open(&moved), &a);
}

/// Bug 760.
#[test]
fn foreign_files_are_ignored() {
    let (dir, [a, b, _]) = (memory_dir("backup").unwrap(), Image::three());
    let bucket = open(dir.path());
    create(&bucket, &a).unwrap();
    for directory in ["", "db/records", "db/segments", "db/segments/0"] {
        for name in [&b"Icon\r"[..], b"\xff"] {
            fs::write(dir.path().join(directory).join(OsStr::from_bytes(name)), "").unwrap();
        }
    }
    create(&bucket, &b).unwrap();
    delete(&bucket, "a").unwrap();
    assert_eq!(Repository::new(&bucket).list().unwrap().len(), 1);
    assert_sound(&bucket, &b);
}

/// Bug 766.
#[test]
fn foreign_files_that_resemble_objects_or_cannot_be_examined_are_left_alone() {
    let (dir, [a, b, _]) = (memory_dir("backup").unwrap(), Image::three());
    let bucket = open(dir.path());
    create(&bucket, &a).unwrap();
    let mut foreign = vec!["photos/records".to_owned()];
    for directory in ["db/records", "db/tables", "db/segments/0"] {
        for (name, _) in bucket.list(directory).unwrap().files {
            let copies =
                [format!("{name}#copy"), format!("._{name}"), format!("{name} "), name.to_uppercase()];
            foreign.extend(copies.map(|copy| format!("{directory}/{copy}")));
        }
    }
    fs::create_dir(dir.path().join("photos")).unwrap();
    foreign.iter().for_each(|path| fs::write(dir.path().join(path), "mine").unwrap());
    for directory in ["", "db/records", "db/tables", "db/segments", "db/segments/0"] {
        symlink("a loop", dir.path().join(directory).join("a loop")).unwrap();
    }
    create(&bucket, &b).unwrap();
    delete(&bucket, "a").unwrap();
    assert_eq!(Repository::new(&bucket).list().unwrap().len(), 1);
    assert_sound(&bucket, &b);
    delete(&bucket, "b").unwrap();
    foreign.iter().for_each(|path| assert!(dir.path().join(path).exists(), "{path}"));
}

/// Bug 1060. A link to itself stands for a damaged inode.
#[test]
fn a_pack_that_cannot_be_examined_holds_up_no_other_backup() {
    let (dir, [a, b, _]) = (memory_dir("backup").unwrap(), Image::three_small());
    let bucket = open(dir.path());
    create(&bucket, &a).unwrap();
    let mut files = fs::read_dir(dir.path().join("db/segments/0")).unwrap().map(|it| it.unwrap().path());
    let pack = files.find(|path| path.extension() == Some("pack".as_ref())).unwrap();
    fs::remove_file(&pack).and_then(|()| symlink(&pack, &pack)).unwrap();
    crate::create_full(&bucket, &b).unwrap();
    delete(&bucket, "a").unwrap();
    assert!(!pack.is_symlink());
    assert_sound(&bucket, &b);
}
